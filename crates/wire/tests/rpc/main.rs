//! Calls over simulated connections.

mod calls;
mod raw;
mod rig;
mod silence;
mod strangers;
mod streams;
