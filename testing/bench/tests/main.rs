//! The benchmark, against real processes.

mod kafka;
mod runs;
