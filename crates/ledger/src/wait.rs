//! What a takeover is waiting for. Its owner decides by the variant, and shows an operator the text.

use std::fmt;

use anabranch_model::{Error, NodeName};
use anabranch_registry::first_start::AWAITING_INIT;
use anabranch_registry::records::LostDisk;

/// Its text reads well after "waiting for".
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wait {
    /// The open ledger's members cannot show where it ends. This says how each of them stands.
    Proof(String),
    /// Too few keepers count. They would not do even with the `silent` ones, if `lacks_quorum`, until those and the others
    /// have chosen a new set.
    Keepers { silent: Vec<NodeName>, lacks_quorum: bool },
    /// The entries that may lack a quorum cannot be read.
    UnreadableTail(Error),
    /// Too few servers took copies of those entries.
    TailCopies,
    /// Too few servers answer for the next ledger. Those that answered but are `drained` do not count.
    Servers { needed: usize, in_two_zones: bool, answered: usize, drained: Vec<NodeName> },
    /// The registry has gone back to before the cluster was created.
    Init,
    /// Earlier entries cannot be read.
    Unreadable(Error),
    /// The log has gone on in ledgers that the registry lacks, as this shows.
    GoneBack(String),
}

impl Wait {
    /// Whether the takeover would wait as long on any node that reaches the same members.
    ///
    /// That is not so for a read, or for keepers that are only silent, since the fault may be in the way to this node.
    pub fn is_for_proof(&self) -> bool {
        matches!(self, Self::Proof(_) | Self::Keepers { lacks_quorum: true, .. })
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let details = match self {
            Self::Proof(members) => members.clone(),
            Self::Keepers { silent, .. } if silent.is_empty() => {
                return f
                    .write_str("the keepers to choose their next set, and to publish it in this registry");
            }
            Self::Keepers { silent, .. } => format!(
                "too few of its keepers have kept running, and it may have gone on with those that are away: {} \
                 (a declaration from before another keeper's restart must be repeated)",
                Vec::from_iter(silent.iter().map(|it| format!("{it} has not answered"))).join(", ")
            ),
            Self::UnreadableTail(error) => format!("its last entries cannot be read ({error})"),
            Self::TailCopies => {
                return f.write_str("a quorum for the log's last entries: too few log servers took copies");
            }
            Self::Servers { needed, in_two_zones, answered, drained } => {
                let zones = if *in_two_zones { ", in two zones" } else { "" };
                write!(f, "log servers on {needed} machines{zones}; {answered} have answered")?;
                return drained.first().map_or(Ok(()), |server| {
                    write!(
                        f,
                        ", but {server} is drained. To use it again, run `anabranch node undrain log-server {server} --direct`"
                    )
                });
            }
            Self::Init => return write!(f, "an operator: {AWAITING_INIT}"),
            Self::Unreadable(error) => return error.fmt(f),
            Self::GoneBack(evidence) => {
                return write!(f, "an operator: {evidence}. See \"A read-only cluster\" in the runbook");
            }
        };
        write!(
            f,
            "proof of where the log ends: {details}. Bring each log server back with its disk, or run `{}` for one that \
             is gone for good",
            LostDisk::COMMAND
        )
    }
}
