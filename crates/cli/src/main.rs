//! Runs one subcommand, and says what went wrong if it fails.

use std::io::{IsTerminal, stderr};
use std::process::ExitCode;

use anabranch_cli::commands::Command;
use anabranch_cli::exit::WrongSettings;
use anabranch_cli::output::LogFormat;
use anabranch_cli::{allocator, exit, output, restart, settings};
use anyhow::{Context, Result};
use clap::Parser;
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A stream store for events that must never be lost, repeated or reordered.
///
/// Any flag, such as --data-dir, can also be given in the environment (ANABRANCH_DATA_DIR) or in the file that
/// --config names (data-dir = "..."). A flag overrides the environment, which overrides the file.
///
/// A client's command that fails exits with 1 if it was refused, 2 if its settings are wrong, 3 if nothing happened and it may
/// be run again, and 4 if some or all of it may have taken effect, or may yet.
#[derive(Parser)]
#[command(name = "anabranch", version)]
struct Cli {
    /// What to log to stderr: a level, or a filter such as "warn,anabranch_registry=debug"
    #[arg(
        long,
        global = true,
        default_value = "info",
        value_name = "FILTER",
        help_heading = "Common options"
    )]
    log: String,

    /// How to write each line of the log
    #[arg(
        long,
        global = true,
        default_value = "text",
        value_name = "FORMAT",
        help_heading = "Common options"
    )]
    log_format: LogFormat,

    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    allocator::keep_freed_memory();
    abort_on_panic();
    restart::restore_name();
    match run() {
        Ok(code) => code,
        Err(error) if error.is::<output::Closed>() => ExitCode::SUCCESS,
        Err(error) => {
            output::note(format_args!("error: {error:#}"));
            exit::code(&error)
        }
    }
}

fn run() -> Result<ExitCode> {
    let cli: Cli = settings::parse().context(WrongSettings)?;
    let filter =
        EnvFilter::try_new(&cli.log).context("--log is not a valid filter").context(WrongSettings)?;
    // A failure to log would be reported to stderr as well, by a macro that panics if it cannot write.
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| output::LogWriter)
        .log_internal_errors(false);
    match cli.log_format {
        LogFormat::Text => log.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
    match (restart::if_asked_for(cli.command.run()), cli.log_format) {
        // Why a node stopped is the line of its log that matters most.
        (Err(error), LogFormat::Json) if !error.is::<output::Closed>() => {
            tracing::error!(error = format!("{error:#}"), "stopped");
            Ok(exit::code(&error))
        }
        (outcome, _) => outcome.map(|()| ExitCode::SUCCESS),
    }
}

/// A panic is a broken invariant. A node that limped on without the task might break a promise. Only one that is
/// confined to a container is left to unwind.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !anabranch_platform::is_confined() {
            std::process::abort();
        }
    }));
}
