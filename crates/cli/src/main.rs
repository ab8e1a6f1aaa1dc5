//! Runs one subcommand, and says what went wrong if it fails.

use std::io::{IsTerminal, stderr};
use std::process::ExitCode;

use anabranch_cli::commands::Command;
use anabranch_cli::exit::WrongSettings;
use anabranch_cli::output::LogFormat;
use anabranch_cli::{exit, output, restart, settings};
use anabranch_memory::allocator;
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

#[cfg(test)]
mod flag_tests {
    use clap::error::{ContextKind, ContextValue, ErrorKind};
    use clap::{Arg, CommandFactory, value_parser};

    /// What these flags are said to need. `None` if they are refused for another reason.
    fn missing(command: &clap::Command, flags: &[&Arg]) -> Option<Vec<String>> {
        let word = |it: &&Arg| {
            format!("--{}{}", it.get_long().unwrap(), if it.get_action().takes_values() { "=1" } else { "" })
        };
        let Err(error) = command.clone().no_binary_name(true).try_get_matches_from(flags.iter().map(word))
        else {
            return Some(Vec::new());
        };
        match (error.kind(), error.get(ContextKind::InvalidArg)) {
            (ErrorKind::MissingRequiredArgument, Some(ContextValue::Strings(names))) => Some(names.clone()),
            _ => None,
        }
    }

    fn waivers(command: &clap::Command) -> Vec<String> {
        let takes_any = |it: Arg| {
            if it.get_action().takes_values() { it.value_parser(value_parser!(String)) } else { it }
        };
        let mut found = Vec::from_iter(command.get_subcommands().flat_map(waivers));
        let mut command = command.clone().mut_args(|it| takes_any(it).required(false));
        command.build();
        let flags = Vec::from_iter(command.get_arguments().filter(|it| it.get_long().is_some()));
        let always = missing(&command, &[]).unwrap_or_default();
        for flag in &flags {
            for needed in missing(&command, &[flag]).iter().flatten().filter(|it| !always.contains(it)) {
                for other in flags.iter().filter(|it| it.to_string() != *needed) {
                    if missing(&command, &[flag, other]).is_some_and(|it| !it.contains(needed)) {
                        found.push(format!("{command} {flag} {other}"));
                    }
                }
            }
        }
        found
    }

    /// Clap stops requiring a flag that conflicts with one that is given.
    #[test]
    fn no_flag_waives_what_another_needs() {
        assert_eq!(waivers(&super::Cli::command()), [""; 0]);
    }
}
