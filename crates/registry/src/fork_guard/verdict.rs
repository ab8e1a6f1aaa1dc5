//! What a node makes of a new registry, from the answers of the log servers that it knew. Nothing here does I/O.
//!
//! | the first that holds | the node |
//! | --- | --- |
//! | most of them use this registry | uses it |
//! | one uses another, or still runs though this registry has replaced it | goes on without a registry |
//! | two use this registry, which is the least quorum | uses it |
//! | at least half use it, or have restarted on their own machines and folders | restarts, as after a power cut |
//! | anything else | goes on without a registry |
//!
//! A restart is what keeps the fourth row safe. A copy of whole disks under the original's addresses looks the same, and the
//! new boot is then listed only in that copy.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anabranch_model::{Error, NodeName};
use anabranch_wire::calls::log_server::NonceSearch;

use crate::records::{LEAST_QUORUM, LogServerRecord};
use crate::{RegistryFault, RegistryFaultKind};

pub(super) struct Tally<'a> {
    known: &'a [LogServerRecord],
    answers: BTreeMap<&'a NodeName, NonceSearch>,
}

/// Why a registry is not used.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// This log server shows that there are two registries.
    Copy(NodeName),
    /// With `has_survivors`, enough of the known boots are still listed that they may yet confirm the registry.
    Outage {
        has_survivors: bool,
    },
    Stale(Error),
    /// The log servers are silent, or are listed on other machines or in other folders.
    Unconfirmed,
}

impl<'a> Tally<'a> {
    pub fn new(known: &'a [LogServerRecord]) -> Self {
        Self { known, answers: BTreeMap::new() }
    }

    pub fn unconfirmed(&self) -> Vec<&'a LogServerRecord> {
        self.known.iter().filter(|it| !self.has_confirmed(it)).collect()
    }

    /// A server that has shown there to be two registries has done so for good, even if it is then cut off or stopped.
    pub fn record(&mut self, server: &'a NodeName, answer: Option<NonceSearch>) {
        match (self.answers.get(server), answer) {
            (Some(NonceSearch::Absent), None | Some(NonceSearch::Unknown)) => {}
            (_, Some(answer)) => _ = self.answers.insert(server, answer),
            (_, None) => _ = self.answers.remove(server),
        }
    }

    pub fn has_majority(&self) -> bool {
        2 * self.count(NonceSearch::Found) > self.known.len()
    }

    /// A node that has never known of a quorum has taken part in nothing.
    pub fn is_own(&self) -> bool {
        let is_unopposed = self.count(NonceSearch::Absent) == 0;
        let is_enough = self.count(NonceSearch::Found) >= LEAST_QUORUM || self.known.len() < LEAST_QUORUM;
        self.has_majority() || (is_unopposed && is_enough)
    }

    /// For a registry that [is not the node's own](Self::is_own), and has `listed` these servers.
    pub fn verdict(&self, listed: &[LogServerRecord], declared_lost: &BTreeSet<NodeName>) -> Verdict {
        let (mut remaining, mut present, mut unreplaced) = (0, 0, 0);
        for known in self.known {
            let now = listed.iter().find(|it| it.name == known.name);
            let is_replaced = now.is_some_and(|now| now.identity.boot != known.identity.boot);
            match self.answers.get(&known.name) {
                Some(NonceSearch::Absent) => return Verdict::Copy(known.name.clone()),
                Some(NonceSearch::Unknown) if is_replaced => return Verdict::Copy(known.name.clone()),
                _ => {}
            }
            let Some(now) = now.filter(|it| !declared_lost.contains(&it.name)) else { continue };
            let is_in_place = (now.address.host(), now.folder) == (known.address.host(), known.folder);
            // A server that has been given an empty disk says nothing either way.
            remaining += usize::from(is_in_place || now.identity.lineage == known.identity.lineage);
            present += usize::from(if is_replaced { is_in_place } else { self.has_confirmed(known) });
            unreplaced += usize::from(!is_replaced);
        }
        if present > 0 && 2 * present >= remaining {
            return Verdict::Outage { has_survivors: unreplaced >= LEAST_QUORUM };
        }
        Verdict::Unconfirmed
    }

    fn has_confirmed(&self, server: &LogServerRecord) -> bool {
        self.answers.get(&server.name) == Some(&NonceSearch::Found)
    }

    fn count(&self, answer: NonceSearch) -> usize {
        self.answers.values().filter(|it| **it == answer).count()
    }
}

impl Verdict {
    pub fn fault(&self) -> RegistryFault {
        RegistryFault { kind: RegistryFaultKind::Unconfirmed, detail: self.to_string() }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Copy(server) => write!(
                f,
                "log server {server} runs with another one, so this may be a copy's. Check where --registry leads"
            ),
            Self::Outage { .. } => {
                f.write_str("the registry has restarted, and too few log servers have kept running to confirm it")
            }
            Self::Stale(error) => error.fmt(f),
            Self::Unconfirmed => f.write_str(
                "too few log servers answer, or have restarted where they were. Start them, or restart this node if \
                 they have moved and this registry is the right one",
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::{BootId, Lineage};
    use anabranch_wire::calls::log_server::Identity;

    use super::*;

    fn server(number: usize) -> LogServerRecord {
        LogServerRecord {
            name: format!("log-{number}").parse().unwrap(),
            machine: format!("log-{number}").parse().unwrap(),
            zone: None,
            address: format!("log-{number}:1").parse().unwrap(),
            identity: Identity { boot: BootId(1), lineage: Lineage(1) },
            folder: 1,
            draining: false,
        }
    }

    /// Each word is one server's answer, and then how the new registry lists it. Gives `None` if that is used.
    fn judge(servers: &str) -> Option<Verdict> {
        let words = Vec::from_iter(servers.split(' ').map(|it| it.split_once('/').unwrap_or((it, ""))));
        let known = Vec::from_iter((0..words.len()).map(server));
        let (mut tally, mut listed, mut lost) = (Tally::new(&known), known.clone(), BTreeSet::new());
        for ((known, now), (answer, listing)) in known.iter().zip(&mut listed).zip(words) {
            let answers = [
                ("found", NonceSearch::Found),
                ("absent", NonceSearch::Absent),
                ("unknown", NonceSearch::Unknown),
            ];
            tally.record(&known.name, answers.iter().find(|it| it.0 == answer).map(|it| it.1));
            now.identity.boot.0 += u64::from(!["", "lost"].contains(&listing));
            match listing {
                "copied" => now.folder += 1,
                "moved" => now.address = "elsewhere:1".parse().unwrap(),
                "emptied" => (now.folder, now.identity.lineage) = (2, Lineage(2)),
                "lost" => _ = lost.insert(now.name.clone()),
                _ => {}
            }
        }
        (!tally.is_own()).then(|| tally.verdict(&listed, &lost))
    }

    #[test]
    fn a_registry_is_used_refused_or_restarted_on_as_the_table_says() {
        let copy = |number| Some(Verdict::Copy(server(number).name));
        let outage = |has_survivors| Some(Verdict::Outage { has_survivors });
        for (servers, expected) in [
            ("found found absent", None),
            ("found found silent silent silent/restarted", None),
            ("found found silent silent absent", copy(4)),
            ("unknown/restarted silent/restarted silent/restarted", copy(0)),
            ("silent/restarted silent/restarted silent", outage(false)),
            ("found silent/restarted silent", outage(true)),
            ("found silent/lost silent/lost", outage(false)),
            ("silent/restarted silent/emptied silent", outage(false)),
            ("found silent silent", Some(Verdict::Unconfirmed)),
            ("silent/restarted silent silent", Some(Verdict::Unconfirmed)),
            ("found silent/copied silent/copied", Some(Verdict::Unconfirmed)),
            ("silent/moved silent/moved silent/moved", Some(Verdict::Unconfirmed)),
            ("silent/emptied silent/emptied silent/emptied", Some(Verdict::Unconfirmed)),
        ] {
            assert_eq!(judge(servers), expected, "{servers}");
        }
    }

    #[test]
    fn a_server_that_has_shown_a_second_registry_counts_after_it_has_gone() {
        let known = Vec::from_iter((0..3).map(server));
        let mut tally = Tally::new(&known);
        tally.record(&known[0].name, Some(NonceSearch::Absent));
        tally.record(&known[0].name, None);
        assert_eq!(tally.verdict(&known, &BTreeSet::new()), Verdict::Copy(server(0).name));
    }
}
