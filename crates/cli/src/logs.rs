//! The flags of a role that owns logs.

use std::time::Duration;

use anabranch_ledger::{LogSettings, Node};
use anabranch_model::{Address, Machine, NodeName, Result, Zone};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};

use crate::units;

#[derive(Args)]
pub struct LogArgs {
    /// Unique among the cluster's nodes of this role
    #[arg(long)]
    name: NodeName,

    /// What it fails together with. It prefers the log server that names the same machine. By default, its name
    #[arg(long)]
    machine: Option<Machine>,

    /// The machines that may fail together with this one, such as an availability zone. Logs spread their copies over zones
    #[arg(long)]
    zone: Option<Zone>,

    #[command(flatten)]
    copies: CopiesArg,

    /// How long a takeover waits for a missing log server before it believes restarted ones. Anything but "never" can lose acknowledged events
    // A limit lets a takeover finish with no operator while a server is missing. It is off because one bad disk and one
    // paused server then lose events. Set it only where uptime matters more than those
    // (journal/bugs/01-believed-after-a-wait.md).
    #[arg(long, default_value = "never", value_name = "DURATION", value_parser = duration_or_never)]
    believe_after: std::option::Option<Duration>,
}

#[derive(Args)]
pub struct CopiesArg {
    /// How many log servers keep each entry. A majority of them acknowledges it
    #[arg(long, default_value = "3", value_parser = PossibleValuesParser::new(["3", "5"]).try_map(|it| it.parse::<usize>()))]
    pub copies: usize,
}

impl LogArgs {
    pub fn owner_at(&self, address: Address) -> Result<Node> {
        let machine = self.machine.clone().map_or_else(|| self.name.as_str().parse(), Ok)?;
        Ok(Node { name: self.name.clone(), machine, zone: self.zone.clone(), address })
    }

    pub fn settings(&self) -> LogSettings {
        LogSettings {
            copies: self.copies.copies,
            believe_after: self.believe_after,
            ..LogSettings::default()
        }
    }
}

fn duration_or_never(text: &str) -> Result<Option<Duration>, String> {
    (text != "never").then(|| units::duration(text)).transpose()
}
