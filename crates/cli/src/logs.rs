//! The flags of a role that owns logs.

use std::time::Duration;

use anabranch_ledger::LogSettings;
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};

use crate::units;

#[derive(Args)]
pub struct LogArgs {
    /// How many log servers keep each entry. A majority of them acknowledges it
    #[arg(long, default_value = "3", value_parser = PossibleValuesParser::new(["3", "5"]).try_map(|it| it.parse::<usize>()))]
    copies: usize,

    /// How long a takeover waits for a missing log server before it believes restarted ones, or "never"
    #[arg(long, default_value = "30s", value_name = "DURATION", value_parser = duration_or_never)]
    believe_after: std::option::Option<Duration>,
}

impl LogArgs {
    pub fn settings(&self) -> LogSettings {
        LogSettings { copies: self.copies, believe_after: self.believe_after, ..LogSettings::default() }
    }
}

fn duration_or_never(text: &str) -> Result<Option<Duration>, String> {
    (text != "never").then(|| units::duration(text)).transpose()
}
