//! A log with one owner at a time, whose acknowledged entries survive any minority of its servers.
//!
//! [`Log::take_over`] fences the last owner and gives a [`Log`] to append to. [`Replicated`] keeps a state machine
//! on one. The decisions are in three modules without I/O: `window` says when an entry is acknowledged, `absence`
//! where a fenced ledger ends, and `selection` which servers a ledger should have. The rest drive them.

mod absence;
mod batch;
mod census;
mod client;
mod copier;
mod feed;
#[cfg(test)]
mod fingerprint;
mod heads;
mod log;
mod lost_disk;
mod membership;
mod ownership;
mod preload;
mod ranges;
mod reach;
mod read;
mod rediscover;
mod repair;
mod replay;
mod replicated;
mod roll;
mod salvage;
mod selection;
mod settings;
mod survey;
mod takeover;
mod upkeep;
mod vigil;
mod window;
mod witnesses;

pub use anabranch_wire::calls::log_server::{Entry, LogSpace, Parts, SpaceClass};
pub use client::{LogClient, Node};
pub use log::{Log, Progress};
pub use lost_disk::declare_lost;
pub use ownership::Stopped;
pub use preload::Preload;
pub use read::LogReader;
pub use replicated::{BodyPlace, Replicated, StateMachine};
pub use settings::LogSettings;
pub use takeover::is_wait_for_proof;
