//! The simulated world itself.

mod disk;
mod executor;
mod machines;
mod network;
