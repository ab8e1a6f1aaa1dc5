//! A simulated world of machines, on one thread, in which one seed decides everything.
//!
//! Each [`Node`] gives out an `Env`, so the code that runs here is the code that runs in production. Time
//! passes only when every task waits, so a test may sleep for hours and finish in milliseconds.
//!
//! ```
//! # use std::time::Duration;
//! # use anabranch_world::World;
//! World::run(7, |world| async move {
//!     let server = world.node("server");
//!     let _listener = server.env().listen(&server.address(80)).await.unwrap();
//!     let client = world.node("client").env();
//!     assert!(client.connect(&server.address(80)).await.is_ok());
//!
//!     server.crash();
//!     world.sleep(Duration::from_secs(3600)).await;
//!     assert!(client.connect(&server.address(80)).await.is_err());
//! });
//! ```
//!
//! Set `WORLD_LOG` to a filter such as `debug` to see what the nodes log, with virtual time and node name.

mod clock;
mod congestion;
mod disk;
mod executor;
mod file;
mod impairment;
mod machine;
mod network;
mod node;
mod socket;
mod state;
mod udp;
mod wiretap;
mod world;

pub use disk::{DiskCopy, SimulatedDisk};
pub use impairment::Impairment;
pub use machine::{Machine, Traffic};
pub use network::Conditions;
pub use node::Node;
pub use wiretap::{Direction, Verdict, Wiretap};
pub use world::World;
