//! A shared store on local disks, which can be made slow or unavailable while it runs.
//!
//! Each object is on one instance, chosen by the hash of its name. [`FileStore`] is the client, and [`serve`]
//! runs an instance on a [`ObjectBackend`]: a real folder, or memory in the simulator.

mod backend;
mod blocks;
mod client;
mod disk;
mod gate;
mod in_place;
mod memory;
mod server;

pub use anabranch_wire::calls::file_store::Conditions;
pub use backend::{Draft, ObjectBackend};
pub use client::FileStore;
pub use disk::DiskBackend;
pub use memory::MemoryBackend;
pub use server::serve;
