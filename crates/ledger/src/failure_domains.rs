//! Which copies count towards a quorum.
//!
//! Copies that fail together count for less: a machine for one, and in a cluster with three zones or more, a zone for
//! less than a quorum. So no quorum is lost with one machine or one zone. The zones are those of all the cluster's
//! servers, and not of those that answer, since a zone that seems to be alone may be the next to fail.

use std::collections::BTreeSet;

use anabranch_model::{Machine, NodeName, Zone};

use crate::client::Roster;
use crate::settings::quorum;

/// With fewer, the loss of one zone stops the registry anyway.
const LEAST_ZONES: usize = 3;

pub type Place<'a> = (&'a Machine, &'a Option<Zone>);

/// Whether the copies on `holders` make a quorum without those on draining servers. Until they do, no other may be let go.
pub(crate) fn quorum_stays<'a>(
    roster: &Roster,
    copies: usize,
    holders: impl IntoIterator<Item = &'a NodeName>,
) -> bool {
    let staying = holders.into_iter().filter_map(|server| roster.get(server)).filter(|it| !it.draining);
    FailureDomains::new(copies, roster.values().map(|it| &it.zone))
        .is_quorum(staying.map(|it| (&it.machine, &it.zone)))
}

#[derive(Clone, Copy, Debug)]
pub struct FailureDomains {
    pub(crate) copies: usize,
    most_in_a_zone: usize,
}

impl FailureDomains {
    /// `zones` has that of every log server in the registry.
    pub fn new<'a>(copies: usize, zones: impl IntoIterator<Item = &'a Option<Zone>>) -> Self {
        let zones = BTreeSet::from_iter(zones.into_iter().flatten());
        Self { copies, most_in_a_zone: if zones.len() < LEAST_ZONES { copies } else { quorum(copies) - 1 } }
    }

    /// For copies that make no quorum, of which one more in a zone is still a gain.
    pub(crate) fn machines_only(copies: usize) -> Self {
        Self::new(copies, [])
    }

    pub fn limits_zones(self) -> bool {
        self.most_in_a_zone < self.copies
    }

    pub fn quorum(self) -> usize {
        quorum(self.copies)
    }

    /// How many of a ledger's copies could be in these places.
    pub fn count<'a>(self, places: impl IntoIterator<Item = Place<'a>>) -> usize {
        self.spread(Vec::from_iter(places), |place| *place, |_, _| ()).len()
    }

    pub(crate) fn is_quorum<'a>(self, places: impl IntoIterator<Item = Place<'a>>) -> bool {
        self.count(places) >= self.quorum()
    }

    /// Takes as many of `items` as can have a copy. Each time, it takes the first of those with the least `cost`,
    /// which is told how many have been taken in the item's zone.
    pub(crate) fn spread<T, Cost: Ord>(
        self,
        mut items: Vec<T>,
        place: impl Fn(&T) -> Place,
        cost: impl Fn(&T, usize) -> Cost,
    ) -> Vec<T> {
        let mut taken = Vec::new();
        while taken.len() < self.copies {
            let in_zone_of = |item: &T| {
                let (_, zone) = place(item);
                taken.iter().filter(|other| zone.is_some() && place(other).1 == zone).count()
            };
            items.retain(|item| in_zone_of(item) < self.most_in_a_zone);
            let best = (0..items.len()).min_by_key(|&it| cost(&items[it], in_zone_of(&items[it])));
            let Some(best) = best.map(|it| items.remove(it)) else { break };
            items.retain(|item| place(item).0 != place(&best).0);
            taken.push(best);
        }
        taken
    }
}
