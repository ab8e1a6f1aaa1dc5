//! The default registry: one process, with no copies. While it is down, logs keep their owners and go on.
//!
//! [`serve`] answers from memory, and shows a write to no one before its [`Store`] has made it durable.

mod client;
mod disk;
mod memory;
mod server;
mod store;
mod table;

pub use client::Client;
pub use disk::DiskStore;
pub use memory::MemoryStore;
pub use server::serve;
pub use store::{Rows, Store};
