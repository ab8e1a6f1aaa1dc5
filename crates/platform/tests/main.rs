//! The real platform: its sockets, threads and folders.

mod handshakes;
mod lull;
mod overlay;
mod threads;
