//! The command and whole clusters, as real processes.

mod absent_folder;
mod another_cluster;
mod backups;
mod commands;
mod curl;
mod host_faults;
mod hostile;
mod http;
mod log_faults;
mod log_server;
mod long_histories;
mod maintenance;
mod one_client;
mod operators;
mod registry;
mod saved_text;
mod security;
mod settings;
mod shell;
mod unruly;
mod upgrade;

const BINARY: &str = env!("CARGO_BIN_EXE_anabranch");
