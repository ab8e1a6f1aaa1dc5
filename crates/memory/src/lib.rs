//! How a program that moves gigabytes gets its memory. The command and the benchmark share it, and both use mimalloc.

pub mod allocator;
#[cfg(target_os = "linux")]
pub mod headroom;
