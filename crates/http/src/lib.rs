//! All that a node serves over HTTP.
//!
//! Every role has [`monitor`]: health, readiness and metrics. A host adds the [`api`], and a controller the status
//! [`page`]. None of it is part of any protocol: the API is a client like any other, and the rest only looks.

mod admission;
pub mod api;
mod connections;
mod failure;
pub mod group_json;
mod guard;
pub mod json;
pub mod monitor;
mod origin;
pub mod page;
mod server;
mod timeouts;

pub use axum::Router;
pub use guard::Guard;
pub use origin::refuse_web_pages;
pub use server::serve;
