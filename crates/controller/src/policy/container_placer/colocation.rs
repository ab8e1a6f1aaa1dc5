//! Brings two containers onto one host if one must pull from the other, and their hosts have no way to each other.
//!
//! The one on the worse host moves, by an order of hosts that every pair shares. So containers gather, and do not swap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anabranch_model::{ContainerId, NodeName};
use anabranch_wire::calls::orders::Phase;

use super::ContainerPlacer;
use super::moves::{doubled, is_fit};
use crate::state::Placement;

const MOST_DOUBLINGS: u32 = 4;

/// How long a container is kept from going home, since the link may still be broken. Each relapse doubles it.
pub(super) struct Stay {
    until: Instant,
    doublings: u32,
}

impl ContainerPlacer {
    pub fn record_failing_pulls(
        &mut self,
        host: &NodeName,
        pulls: BTreeSet<(ContainerId, ContainerId)>,
        now: Instant,
    ) {
        let Some(contact) = self.contacts.get_mut(host) else { return };
        let since = |pull| (pull, contact.failing_pulls.get(&pull).copied().unwrap_or(now));
        contact.failing_pulls = pulls.into_iter().map(since).collect();
    }

    /// The containers that should move, each with the host that it should join.
    pub(super) fn colocations(
        &mut self,
        placement: &Placement,
        now: Instant,
    ) -> BTreeMap<ContainerId, NodeName> {
        let pulls = self.contacts.iter().flat_map(|(host, contact)| {
            contact.failing_pulls.iter().map(move |(&pull, &since)| (host.clone(), pull, since))
        });
        let mut moves = BTreeMap::new();
        for (reporter, pull @ (puller, holder), since) in Vec::from_iter(pulls) {
            let host_of = |container| {
                let seat = placement.seats.get(&container)?;
                (self.phase(container, seat)? == Phase::Serving).then_some(&seat.host)
            };
            // Otherwise the pull fails for want of an owner, or the report is older than a move.
            let hosts = host_of(puller).zip(host_of(holder));
            let Some((here, there)) = hosts.filter(|(here, there)| **here == reporter && here != there)
            else {
                self.contacts.get_mut(&reporter).map(|it| it.failing_pulls.insert(pull, now));
                continue;
            };
            let is_excused = [here, there].iter().any(|host| self.may_overload_explain(host, since, now));
            if is_excused || now - since < self.settings.takeover_timeout {
                continue;
            }
            let rank = |&(container, host): &(ContainerId, &NodeName)| {
                let contact = &self.contacts[host];
                (
                    contact.lacks_registry || contact.missed.contains_key(&container),
                    !is_fit(placement, host),
                    host.clone(),
                )
            };
            let (container, host) = std::cmp::min_by_key((puller, there), (holder, here), rank);
            moves.entry(container).or_insert_with(|| host.clone());
            [puller, holder].into_iter().for_each(|it| self.prolong_stay(it, now));
        }
        moves
    }

    fn prolong_stay(&mut self, container: ContainerId, now: Instant) {
        let span = |doublings| doubled(self.settings.takeover_timeout, doublings, MOST_DOUBLINGS);
        let doublings = match self.stays.get(&container) {
            Some(stay) if now < stay.until => stay.doublings,
            Some(stay) if now < stay.until + span(MOST_DOUBLINGS) => stay.doublings.saturating_add(1),
            _ => 1,
        };
        self.stays.insert(container, Stay { until: now + span(doublings), doublings });
    }

    pub(super) fn must_stay(&self, container: ContainerId, now: Instant) -> bool {
        self.stays.get(&container).is_some_and(|stay| now < stay.until)
    }
}
