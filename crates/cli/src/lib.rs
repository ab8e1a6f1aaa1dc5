//! The `anabranch` command: one subcommand for each role, and one for each thing that a user does.

pub mod commands;
mod compactor;
mod connection;
pub mod event_format;
pub mod exit;
mod import;
mod input;
mod kafka;
mod keyed;
mod logs;
mod memory_limit;
pub mod node;
pub mod output;
mod paths;
mod progress;
pub mod restart;
pub mod settings;
pub mod units;
