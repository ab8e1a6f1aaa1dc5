//! The `anabranch` command: one subcommand for each role, and one for each thing that a user does.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A stream store for events that must never be lost, repeated or reordered.
#[derive(Parser)]
#[command(name = "anabranch", version)]
struct Cli {}

fn main() {
    Cli::parse();
}
