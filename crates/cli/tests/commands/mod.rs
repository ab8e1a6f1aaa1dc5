//! The user's commands, run as processes against real clusters.

mod demo;
mod events;
mod exit_codes;
mod failed_participant;
mod faults;
mod file_store;
mod kafka;
mod ordinary_files;
mod resume;
mod settings_file;
mod shares;
mod streams;
mod tables;
mod transactions;
mod up;
mod versions;
mod ways;
