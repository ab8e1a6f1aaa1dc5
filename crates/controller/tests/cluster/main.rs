//! Real controllers among real hosts, log servers and clients, on simulated machines and in simulated time.

mod busy_leader;
mod callers;
mod calls;
mod cluster;
mod deletion;
mod floods;
mod gateway;
mod hosts;
mod late_calls;
mod leadership;
mod members;
mod panics;
mod quotas;
mod restarts;
mod reused_addresses;
mod rights;
mod tills;
