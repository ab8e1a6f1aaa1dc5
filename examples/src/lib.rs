//! A small fraud pipeline.
//!
//! ```text
//! terminals ─▶ payments ─ enrich ─▶ enriched ─ score ─▶ scored ─ settle ─▶ settled ─▶ balances
//!      bank ─▶ cards ────┘ (a join)             (a window)         (balances)
//! ```
//!
//! The application is `terminals.rs`, `stages.rs` and `balances.rs`. It knows nothing of segments, retries or
//! failures. `evening.rs` starts a cluster and gives it a hard time, and `progress.rs` shows what happens.
#![expect(clippy::disallowed_methods, reason = "an application runs in real time")]

mod balances;
mod evening;
mod payment;
mod progress;
mod stages;
mod terminals;

pub use evening::{Pace, demo};

/// Compiles the example in `docs/guides/rust.md`.
#[cfg(doctest)]
#[doc = include_str!("../../docs/guides/rust.md")]
struct RustPage;
