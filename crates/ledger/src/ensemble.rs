//! Which servers a ledger should have.
//!
//! The servers form a ring, and an owner prefers those that follow its own machine. So one copy needs no network,
//! and with an owner on each machine every server has the same load.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{Machine, NodeName};
use anabranch_registry::records::{LogServerRecord, Member};
use anabranch_wire::calls::log_server::LogSpace;

use crate::settings::quorum;

/// A server with less than this share of its room left is used only for want of others.
const CRAMPED_BELOW: u64 = 8;

/// A server that is answering.
#[derive(Clone, Debug)]
pub(crate) struct Candidate {
    pub member: Member,
    pub machine: Machine,
    pub room: LogSpace,
    /// It is draining, or has lately failed to keep up, so it is used only to make up a quorum.
    pub shunned: bool,
}

pub(crate) fn is_cramped(room: LogSpace) -> bool {
    room.free_bytes <= room.total_bytes / CRAMPED_BELOW
}

/// Every server, in the order that an owner on `machine` prefers.
pub(crate) fn ring<'a>(
    roster: &'a BTreeMap<NodeName, LogServerRecord>,
    machine: &Machine,
) -> Vec<&'a LogServerRecord> {
    let mut ring: Vec<_> = roster.values().collect();
    ring.sort_by_key(|server| (server.machine < *machine, &server.machine));
    ring
}

/// The first of `items` on each machine.
pub(crate) fn on_distinct_machines<T>(
    items: impl IntoIterator<Item = T>,
    machine: impl Fn(&T) -> Machine,
) -> Vec<T> {
    let mut taken = BTreeSet::new();
    items.into_iter().filter(|item| taken.insert(machine(item))).collect()
}

/// The best members among `candidates`, which are in ring order, or `None` if they cannot make a quorum.
pub(crate) fn choose(mut candidates: Vec<Candidate>, copies: usize) -> Option<Vec<Candidate>> {
    candidates.sort_by_key(|candidate| (candidate.shunned, is_cramped(candidate.room)));
    let mut chosen = on_distinct_machines(candidates, |candidate| candidate.machine.clone());
    let fit = chosen.iter().filter(|candidate| !candidate.shunned).count();
    chosen.truncate(fit.clamp(quorum(copies), copies));
    (chosen.len() >= quorum(copies)).then_some(chosen)
}

/// Whether to leave a ledger of `members`, of which `usable` can still be written to, for one on `chosen`.
pub(crate) fn is_better(chosen: &[Candidate], usable: &[Candidate], members: usize, copies: usize) -> bool {
    let fit = |set: &[Candidate]| set.iter().filter(|candidate| !candidate.shunned).count();
    let is_chosen = |old: &Candidate| chosen.iter().any(|new| new.member == old.member);
    let unchanged = members == usable.len() && members == chosen.len() && usable.iter().all(is_chosen);
    // Dropping a failed member is a gain too: an unbound one can witness that an entry is absent.
    let no_worse = fit(chosen) == fit(usable) && fit(chosen) >= quorum(copies);
    usable.len() < quorum(copies) || fit(chosen) > fit(usable) || (no_worse && !unchanged)
}

#[cfg(test)]
mod tests;
