//! Notices when slowness follows a container from host to host. Its own load is then the cause, and moving is no cure.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, NodeName};

/// Two hosts in a row may be slow by chance.
const MOST_HOSTS_LEFT: usize = 2;

pub struct HotContainers {
    memory: Duration,
    left: BTreeMap<ContainerId, Flight>,
}

struct Flight {
    /// The slow hosts that the container has been on in a row.
    hosts: Vec<NodeName>,
    /// When it was last on one.
    slow_at: Instant,
    /// When it could last leave one. A slow host that the limit on verdicts spares keeps it, perhaps for ever.
    left_at: Instant,
}

impl HotContainers {
    pub fn new(memory: Duration) -> Self {
        Self { memory, left: BTreeMap::new() }
    }

    /// Records that `host` is slow while it serves `containers`, and returns whether the host is to blame.
    pub fn blames_host(
        &mut self,
        host: &NodeName,
        containers: &[ContainerId],
        may_leave: bool,
        now: Instant,
    ) -> bool {
        self.left.retain(|_, flight| now < flight.slow_at + self.memory);
        // The complaints that such a container has caused outlast its stay.
        let mut is_to_blame = self.left.values().all(|it| it.hosts.get(MOST_HOSTS_LEFT) != Some(host));
        for &container in containers {
            let first = Flight { hosts: Vec::new(), slow_at: now, left_at: now };
            let Flight { hosts, slow_at, left_at } = self.left.entry(container).or_insert(first);
            hosts.push(host.clone());
            hosts.dedup();
            hosts.truncate(MOST_HOSTS_LEFT + 1);
            *slow_at = now;
            if may_leave {
                *left_at = now;
            }
            is_to_blame &= hosts.len() <= MOST_HOSTS_LEFT;
        }
        is_to_blame
    }

    /// Whether a container has left `host` too lately to tell if the slowness has gone with it.
    pub fn is_undecided(&self, host: &NodeName, now: Instant) -> bool {
        let mut recent = self.left.values().filter(|it| now < it.left_at + self.memory);
        recent.any(|Flight { hosts, .. }| hosts.len() <= MOST_HOSTS_LEFT && hosts.contains(host))
    }
}
