//! Decides when a small write may go straight to its owner as a datagram.
//!
//! No event is risked on a network that has not answered a probe. A host that lets one go unanswered gets no more
//! until it has answered a probe too, and each such failure doubles the pause before the next.

use std::time::{Duration, Instant};

use anabranch_model::{Address, ClusterId};
use rustc_hash::FxHashMap;

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(64);

#[derive(Debug, PartialEq, Eq)]
pub enum Shortcut {
    Open(ClusterId),
    WorthProbing,
    Closed,
}

#[derive(Default)]
pub struct Shortcuts {
    /// Known from the first answer. Until then, all hosts share one doubt.
    cluster: Option<ClusterId>,
    first_doubt: Doubt,
    doubts: FxHashMap<Address, Doubt>,
}

#[derive(Default)]
struct Doubt {
    /// `None` if the last probe was answered.
    closed_until: Option<Instant>,
    pause: Duration,
}

impl Doubt {
    fn close(&mut self, now: Instant) {
        self.pause = (2 * self.pause).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.closed_until = Some(now + self.pause);
    }
}

impl Shortcuts {
    pub fn to(&mut self, host: &Address, now: Instant) -> Shortcut {
        let doubt = match (self.cluster, self.doubts.get_mut(host)) {
            (None, _) => &mut self.first_doubt,
            (Some(_), Some(doubt)) if doubt.closed_until.is_some() => doubt,
            (Some(cluster), _) => return Shortcut::Open(cluster),
        };
        if doubt.closed_until.is_some_and(|until| now < until) {
            return Shortcut::Closed;
        }
        doubt.close(now);
        Shortcut::WorthProbing
    }

    pub fn note_probe_answered(&mut self, host: &Address, cluster: ClusterId) {
        if *self.cluster.get_or_insert(cluster) == cluster
            && let Some(doubt) = self.doubts.get_mut(host)
        {
            doubt.closed_until = None;
        }
    }

    pub fn note_write_served(&mut self, host: &Address) {
        if self.doubts.get(host).is_some_and(|doubt| doubt.closed_until.is_none()) {
            self.doubts.remove(host);
        }
    }

    pub fn note_write_failed(&mut self, host: &Address, now: Instant) {
        let doubt = self.doubts.entry(host.clone()).or_default();
        if doubt.closed_until.is_none() {
            doubt.close(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SECOND, some_instant};

    const CLUSTER: ClusterId = ClusterId(7);

    fn hosts() -> [Address; 2] {
        ["a:1", "b:1"].map(|address| address.parse().unwrap())
    }

    #[test]
    fn a_network_that_drops_datagrams_is_probed_ever_more_seldom_and_never_given_an_event() {
        let (mut shortcuts, start, hosts) = (Shortcuts::default(), some_instant(), hosts());
        let tries = (0..200).map(|at| (at, shortcuts.to(&hosts[at as usize % 2], start + SECOND * at)));
        let tries: Vec<_> = tries.filter(|(_, shortcut)| *shortcut != Shortcut::Closed).collect();
        assert_eq!(tries, [0, 1, 3, 7, 15, 31, 63, 127, 191].map(|at| (at, Shortcut::WorthProbing)));
    }

    #[test]
    fn a_host_that_answers_probes_but_no_writes_is_tried_ever_more_seldom_and_others_as_before() {
        let (mut shortcuts, start, [bad, good]) = (Shortcuts::default(), some_instant(), hosts());
        shortcuts.note_probe_answered(&good, CLUSTER);
        let mut risked = Vec::new();
        for (at, now) in (0..120).map(|at| (at, start + SECOND * at)) {
            match shortcuts.to(&bad, now) {
                Shortcut::Open(_) => {
                    risked.push(at);
                    shortcuts.note_write_failed(&bad, now);
                }
                Shortcut::WorthProbing => shortcuts.note_probe_answered(&bad, CLUSTER),
                Shortcut::Closed => {}
            }
            assert_eq!(shortcuts.to(&good, now), Shortcut::Open(CLUSTER));
        }
        assert_eq!(risked, [0, 2, 7, 24, 89]);
    }

    #[test]
    fn a_host_of_another_cluster_stays_closed() {
        let (mut shortcuts, now, [ours, stranger]) = (Shortcuts::default(), some_instant(), hosts());
        shortcuts.note_probe_answered(&ours, CLUSTER);
        shortcuts.note_write_failed(&stranger, now);
        shortcuts.note_probe_answered(&stranger, ClusterId(8));
        assert_eq!(shortcuts.to(&stranger, now), Shortcut::Closed);
    }
}
