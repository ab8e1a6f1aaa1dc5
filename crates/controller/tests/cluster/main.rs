//! Real controllers among real hosts, log servers and clients, on simulated machines and in simulated time.

mod callers;
mod calls;
mod cluster;
mod hosts;
mod leadership;
mod members;
mod quotas;
mod rights;
mod tills;
