//! Real controllers among real hosts, log servers and clients, on simulated machines and in simulated time.

mod calls;
mod cluster;
mod hosts;
mod leadership;
mod members;
mod tills;
