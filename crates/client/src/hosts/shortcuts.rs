//! Decides when a small write may go straight to its owner as a datagram.
//!
//! No event is risked on a network that has not answered a probe. A host that lets a write go unanswered gets no more
//! until it has answered a probe too, and each such failure doubles the pause before the next.
//!
//! But when one host after another seems silent, the network is more likely congested, and connections would cost it
//! several times the packets. So answers are then awaited for longer, and each host is given a few tries.

use std::time::{Duration, Instant};

use anabranch_model::{Address, ClusterId};
use rustc_hash::FxHashMap;

use super::wariness::Wariness;

const TRIES_WHILE_WARY: u32 = 3;
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(64);
/// A write that is sent later than this after another was slow is expected to be prompt.
const WAITS_RECALLED_FOR: Duration = Duration::from_secs(5);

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
    wariness: Wariness,
    last_silent: Option<Address>,
    /// The longest that a write has been known to take, halved for each that has been answered since.
    recent_wait: Duration,
    wait_noted_at: Option<Instant>,
}

#[derive(Default)]
struct Doubt {
    /// `None` if the last probe was answered.
    closed_until: Option<Instant>,
    pause: Duration,
    /// Writes in a row that went unanswered, each sent after the last was given up.
    silences: u32,
    given_up_at: Option<Instant>,
}

impl Doubt {
    fn close(&mut self, now: Instant) {
        self.pause = (2 * self.pause).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        (self.closed_until, self.silences) = (Some(now + self.pause), 0);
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

    /// How many times longer than usual to wait for an answer.
    pub fn stretch(&self, now: Instant) -> u32 {
        self.wariness.stretch(now)
    }

    /// How long writes had been taking, for one that is awaited `since` then.
    pub fn recent_wait(&self, since: Instant) -> Duration {
        let is_recent = self.wait_noted_at.is_some_and(|at| since < at + WAITS_RECALLED_FOR);
        if is_recent { self.recent_wait } else { Duration::ZERO }
    }

    pub fn note_held(&mut self, sent: Instant, now: Instant) {
        (self.recent_wait, self.wait_noted_at) = (self.recent_wait(sent).max(now - sent), Some(now));
    }

    pub fn note_answer(&mut self, sent: Instant, now: Instant, is_slow: bool) {
        (self.recent_wait, self.wait_noted_at) = ((self.recent_wait(sent) / 2).max(now - sent), Some(now));
        if is_slow {
            self.wariness.note_slow_call(sent, now, false);
        }
    }

    pub fn note_silence(&mut self, host: &Address, sent: Instant, now: Instant) {
        let is_another =
            self.last_silent.replace(host.clone()).as_ref() != Some(host) || self.wariness.is_calm(sent);
        self.wariness.note_slow_call(sent, now, is_another);
        let doubt = self.doubts.entry(host.clone()).or_default();
        if doubt.given_up_at <= Some(sent) {
            (doubt.silences, doubt.given_up_at) = (doubt.silences + 1, Some(now));
            if doubt.silences >= if self.wariness.stretch(now) > 1 { TRIES_WHILE_WARY } else { 1 } {
                self.note_write_failed(host, now);
            }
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
    fn the_first_silent_host_is_closed_at_once_and_those_that_follow_it_only_after_three_longer_waits() {
        let (mut shortcuts, start, [first, second]) = (Shortcuts::default(), some_instant(), hosts());
        shortcuts.note_probe_answered(&first, CLUSTER);
        let after_silence = [&first, &second, &second, &second].into_iter().zip(0..).map(|(host, at)| {
            let (sent, now) = (start + SECOND * at, start + SECOND * (at + 1));
            // Several that were in flight together count once.
            (0..5).for_each(|_| shortcuts.note_silence(host, sent, now));
            (shortcuts.to(host, now) == Shortcut::Closed, shortcuts.stretch(now))
        });
        assert_eq!(after_silence.collect::<Vec<_>>(), [(true, 1), (false, 2), (false, 2), (true, 2)]);
        assert_eq!(shortcuts.stretch(start + SECOND * 60), 1);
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
