//! Which nodes are overloaded. Their work stays where it is, since it would overload whichever node took it over.
//!
//! A node must say so itself, and go on saying it, so a dead or frozen one is never taken for overloaded for long.
//!
//! | a node that is busy and late | is |
//! | --- | --- |
//! | has more load than it, or most of its peers, have carried promptly | overloaded |
//! | is not much later than most hosts are | overloaded, along with them |
//! | has been late ever since an overload, which ended less than half its length ago | still overloaded, by the backlog |
//! | any other | left to be found sick, if it is gravely late |

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anabranch_wire::calls::health::{Component, Pressure, TOLERATED_DELAY};

use super::most_slow_nodes;
use crate::tuning::{
    COMMON_PRESSURE_FACTOR, LONGEST_BELIEF, LONGEST_OUTAGE_BY_OVERLOAD, LONGEST_SHORTAGE_GRACE,
    SHORTEST_BELIEF,
};

/// What each node last said of itself.
#[derive(Default)]
pub struct Pressures(BTreeMap<Component, Said>);

struct Said {
    heard: Instant,
    pressure: Option<Pressure>,
    /// When it was first and last found overloaded, since it was last without pressure.
    overloaded: Option<Range<Instant>>,
}

/// The cluster at one moment.
#[derive(Clone, Default)]
pub struct Overload {
    pub nodes: BTreeSet<Component>,
    /// How much longer any node may keep others waiting, because most hosts are under pressure.
    pub grace: Duration,
    /// More hosts are this late than could be relieved at once. So a node is slow only if it is far later.
    pub widespread_delay: Duration,
    /// The nodes that are busy and late, whether or not they are overloaded, with their delays.
    pub pressed: BTreeMap<Component, Duration>,
    /// When each node last gave a sign of life.
    pub heard: BTreeMap<Component, Instant>,
}

impl Said {
    /// The later a node is, the longer its next beacon may take to get through.
    fn believed(&self, now: Instant) -> Option<Pressure> {
        self.pressure
            .filter(|it| now < self.heard + allowance(it.delay).clamp(SHORTEST_BELIEF, LONGEST_BELIEF))
    }

    fn is_overloaded(&mut self, grace: Duration, now: Instant) -> bool {
        let Some(Pressure { delay, is_overloaded }) = self.believed(now) else { return false };
        self.overloaded.take_if(|it| {
            now - it.end > ((it.end - it.start) / 2).clamp(SHORTEST_BELIEF, LONGEST_OUTAGE_BY_OVERLOAD)
        });
        if is_overloaded || delay < longest_common_delay(grace) {
            self.overloaded.get_or_insert(now..now).end = now;
        }
        self.overloaded.is_some()
    }
}

impl Pressures {
    pub fn record(&mut self, node: Component, pressure: Option<Pressure>, now: Instant) {
        let overloaded = pressure.and(self.0.remove(&node)).and_then(|it| it.overloaded);
        self.0.insert(node, Said { heard: now, pressure, overloaded });
    }

    pub fn of(&self, node: &Component, now: Instant) -> Option<Pressure> {
        self.0.get(node)?.believed(now)
    }

    /// `hosts` is how many could have spoken.
    pub fn assess(&mut self, hosts: usize, now: Instant) -> Overload {
        self.0.retain(|_, it| now < it.heard + LONGEST_BELIEF);
        let of_hosts = self.0.iter().filter(|(node, _)| matches!(node, Component::Host(_)));
        let mut delays = Vec::from_iter(of_hosts.filter_map(|(_, it)| Some(it.believed(now)?.delay)));
        delays.sort_unstable();
        let widespread_delay = delays.iter().copied().nth_back(most_slow_nodes(hosts)).unwrap_or_default();
        let common_delay =
            delays.into_iter().nth_back(hosts / 2).filter(|it| *it > TOLERATED_DELAY).unwrap_or_default();
        let grace = allowance(common_delay).min(LONGEST_SHORTAGE_GRACE);
        Overload {
            nodes: self
                .0
                .iter_mut()
                .filter_map(|(node, it)| it.is_overloaded(grace, now).then(|| node.clone()))
                .collect(),
            grace,
            widespread_delay,
            pressed: self
                .0
                .iter()
                .filter_map(|(node, it)| it.believed(now).map(|it| (node.clone(), it.delay)))
                .collect(),
            heard: self.0.iter().map(|(node, it)| (node.clone(), it.heard)).collect(),
        }
    }
}

impl Overload {
    pub fn longest_common_delay(&self) -> Duration {
        longest_common_delay(self.grace)
    }
}

/// Once most hosts' queues are full, it is chance which of them is latest.
fn longest_common_delay(grace: Duration) -> Duration {
    if grace < LONGEST_SHORTAGE_GRACE { grace } else { Duration::MAX }
}

fn allowance(delay: Duration) -> Duration {
    delay.saturating_mul(COMMON_PRESSURE_FACTOR)
}
