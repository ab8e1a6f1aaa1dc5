//! Notices when slowness follows a container from host to host. Its own load is then the cause, and moving is no cure.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, NodeName};

/// Two hosts in a row may be slow by chance.
const MOST_HOSTS_LEFT: usize = 2;

pub struct Flights {
    memory: Duration,
    /// The slow hosts that each container has been on in a row, and when it was last on one.
    left: BTreeMap<ContainerId, (Vec<NodeName>, Instant)>,
}

impl Flights {
    pub fn new(memory: Duration) -> Self {
        Self { memory, left: BTreeMap::new() }
    }

    /// Records that `host` is slow while it serves `containers`, and returns whether the host is to blame.
    pub fn blames_host(&mut self, host: &NodeName, containers: &[ContainerId], now: Instant) -> bool {
        self.left.retain(|_, (_, at)| now < *at + self.memory);
        // The complaints that such a container has caused outlast its stay.
        let mut is_to_blame = self.left.values().all(|(hosts, _)| hosts.get(MOST_HOSTS_LEFT) != Some(host));
        for &container in containers {
            let (hosts, at) = self.left.entry(container).or_insert((Vec::new(), now));
            hosts.push(host.clone());
            hosts.dedup();
            hosts.truncate(MOST_HOSTS_LEFT + 1);
            *at = now;
            is_to_blame &= hosts.len() <= MOST_HOSTS_LEFT;
        }
        is_to_blame
    }

    /// Whether a container has left `host` too lately to tell if the slowness has gone with it.
    pub fn is_undecided(&self, host: &NodeName, now: Instant) -> bool {
        let mut recent = self.left.values().filter(|(_, at)| now < *at + self.memory);
        recent.any(|(hosts, _)| hosts.len() <= MOST_HOSTS_LEFT && hosts.contains(host))
    }
}
