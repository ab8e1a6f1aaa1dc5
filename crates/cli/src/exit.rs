//! A failure's exit code, which tells a script whether running the command again is safe.

use std::process::ExitCode;

use anabranch_model::{Error, ErrorKind, NodeName};
use anyhow::Context;

use crate::output::joined;

const MISUSED: u8 = 2;
const NOT_APPLIED: u8 = 3;
const UNKNOWN: u8 = 4;

/// Says that a command failed after some of its work may have been done, whatever the kind of the error that stopped it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct PartlyDone(pub String);

/// Marks a bad setting that the parser of flags does not catch itself. The command has not run, so nothing has refused it.
#[derive(Debug, thiserror::Error)]
#[error("wrong settings")]
pub struct WrongSettings;

/// For whatever a command does once it has changed something, such as printing. No failure there is a refusal.
pub fn after_change<T>(rest: anyhow::Result<T>) -> anyhow::Result<T> {
    rest.context(PartlyDone("the command has taken effect, but then failed".into()))
}

/// For a change that holds at a host only once that host has heard of it.
pub fn require_confirmed(change: &str, unconfirmed: &[NodeName]) -> anyhow::Result<()> {
    if unconfirmed.is_empty() {
        return Ok(());
    }
    Err(PartlyDone(format!(
        "{change}, but these hosts have not confirmed it: {}. One that is stopped will hear before it serves again. \
         One that is running but cut off goes on as before, so stop it, or mend its links and run this again",
        joined(unconfirmed, ", ")
    ))
    .into())
}

pub fn code(error: &anyhow::Error) -> ExitCode {
    match error.downcast_ref::<Error>().map(Error::kind) {
        _ if error.is::<PartlyDone>() => UNKNOWN.into(),
        _ if error.is::<WrongSettings>() => MISUSED.into(),
        Some(ErrorKind::Unknown) => UNKNOWN.into(),
        Some(ErrorKind::NotApplied) => NOT_APPLIED.into(),
        Some(ErrorKind::Refused) | None => ExitCode::FAILURE,
    }
}
