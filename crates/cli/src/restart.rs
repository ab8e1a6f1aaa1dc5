//! Starts a node afresh in its own process, so that it needs no supervisor to outlast an outage.
//!
//! The process keeps its id, its program, its name, its arguments and its ports. Nothing in its memory survives, which is the purpose.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anabranch_model::{Address, Error};
use anyhow::Result;
use parking_lot::Mutex;

/// Carries [`BOUND`] to the next program. A variable with the usual prefix would be taken for a setting.
const VARIABLE: &str = "RESTARTED_ANABRANCH_LISTENERS";

/// Its file may have been replaced for an upgrade, in which it is not yet this node's turn.
const RUNNING_PROGRAM: &str = "/proc/self/exe";
/// The kernel names a process after the path that it was run by, and operators' tools look for the former name.
const NAME_VARIABLE: &str = "RESTARTED_ANABRANCH_NAME";
const NAME_FILE: &str = "/proc/self/comm";

/// Each listener's flag and address, as `FLAG=ADDRESS`.
static BOUND: Mutex<Vec<String>> = Mutex::new(Vec::new());

pub(crate) fn has_happened() -> bool {
    std::env::var_os(VARIABLE).is_some()
}

pub fn restore_name() {
    std::env::var(NAME_VARIABLE).map(|name| std::fs::write(NAME_FILE, name.trim_end()).ok()).ok();
}

/// Where the listener of this flag was before the restart. Its flag may have left the port open.
pub(crate) fn former_address(flag: &str) -> Option<Address> {
    let listeners = std::env::var(VARIABLE).ok()?;
    listeners.split(' ').find_map(|it| it.strip_prefix(flag)?.strip_prefix('=')?.parse().ok())
}

pub(crate) fn keep_address(flag: &str, bound: &Address) {
    BOUND.lock().push(format!("{flag}={bound}"));
}

/// Returns only if `outcome` asks for no restart, or the program cannot be run.
pub fn if_asked_for<T>(outcome: Result<T>) -> Result<T> {
    let Some(reason @ Error::MustRestart(_)) = outcome.as_ref().err().and_then(|it| it.downcast_ref()) else {
        return outcome;
    };
    tracing::warn!("{reason}");
    let (mut arguments, mut command) = (std::env::args_os(), Command::new(RUNNING_PROGRAM));
    command.arg0(arguments.next().unwrap_or_default()).args(arguments).env(VARIABLE, BOUND.lock().join(" "));
    command.envs(std::fs::read_to_string(NAME_FILE).map(|name| (NAME_VARIABLE, name)));
    Err(anyhow::Error::new(command.exec()).context(format!("{reason}, and cannot do so by itself")))
}
