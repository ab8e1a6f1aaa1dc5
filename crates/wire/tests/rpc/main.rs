//! Calls over simulated connections.

mod calls;
mod deferrable;
mod fairness;
mod raw;
mod releases;
mod reserve;
mod rig;
mod silence;
mod strangers;
mod streams;
