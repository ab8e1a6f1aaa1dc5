//! What clients talk to: it checks their rights, and takes each request to its container, on this host or another.

pub mod access;
mod datagram_answers;
pub mod datagrams;
pub mod delivery;
pub mod delivery_pacer;
pub mod forward;
pub mod reader_budget;
mod refusals;
pub mod relay;
pub mod relay_timer;
pub(crate) mod releases;
pub mod routes;
pub mod subscription;
pub mod tickets;
pub mod unsent;
pub mod write;
