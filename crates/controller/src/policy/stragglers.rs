//! Finds hosts that stay slower than most, though not slow enough for a verdict. Their segments are spread over the others.
//!
//! One host in 80 has over 1% of the events, so one starved machine sets the cluster's p99. Moving its container would
//! double another host's load, while moving its segments gives a few others one more each.
//!
//! A host without segments may look well. So it gets them back only once it has been prompt for minutes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::NodeName;

use super::most_slow_nodes;
use crate::tuning::{
    HOSTS_PER_STRAGGLER, STRAGGLER_FACTOR, STRAGGLER_MARGIN, STRAGGLER_SAMPLES, STRAGGLER_SPARED_FOR,
};

#[derive(Default)]
pub struct Stragglers {
    /// How many more of each host's recent samples were late than prompt.
    scores: BTreeMap<NodeName, u32>,
    spared: BTreeMap<NodeName, Spared>,
}

struct Spared {
    /// As it was when the host still had its segments.
    delay: Duration,
    until: Instant,
}

impl Stragglers {
    pub fn contains(&self, host: &NodeName) -> bool {
        self.spared.contains_key(host)
    }

    /// Takes the next sample of every host's delay, and returns the hosts that have just been found.
    pub fn step(&mut self, delays: &BTreeMap<&NodeName, Duration>, now: Instant) -> Vec<NodeName> {
        let mut slowest_last = Vec::from_iter(delays.iter().map(|(&host, &delay)| (delay, host)));
        slowest_last.sort_unstable();
        let Some(&(median, _)) = slowest_last.get(delays.len() / 2) else { return Vec::new() };
        let limit = most_slow_nodes(delays.len()).min(delays.len() / HOSTS_PER_STRAGGLER);
        self.spared.retain(|_, it| now < it.until);
        self.scores.retain(|host, _| delays.contains_key(host));
        let mut found = Vec::new();
        for &(delay, host) in slowest_last.iter().rev() {
            let (score, until) = (self.scores.entry(host.clone()).or_default(), now + STRAGGLER_SPARED_FOR);
            if delay <= STRAGGLER_FACTOR * median + STRAGGLER_MARGIN {
                *score = score.saturating_sub(1);
                continue;
            }
            *score = (*score + 1).min(STRAGGLER_SAMPLES);
            if let Some(spared) = self.spared.get_mut(host) {
                spared.until = until;
            } else if *score == STRAGGLER_SAMPLES && self.make_room(delay, limit) {
                self.spared.insert(host.clone(), Spared { delay, until });
                found.push(host.clone());
            }
        }
        found
    }

    /// At the limit, a host takes the place of another only if it is far slower than that one was.
    fn make_room(&mut self, delay: Duration, limit: usize) -> bool {
        let mildest = self.spared.iter().map(|(host, it)| (it.delay, host.clone())).min();
        if let Some((its_delay, host)) = mildest.filter(|_| self.spared.len() == limit)
            && delay > STRAGGLER_FACTOR * its_delay
        {
            self.spared.remove(&host);
        }
        self.spared.len() < limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the hosts that are spared after so many seconds, in each of which a host's delay is `delay_ms`.
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn spared(hosts: u64, seconds: u64, delay_ms: impl Fn(u64, u64) -> u64) -> Vec<u64> {
        let names = Vec::from_iter((0..hosts).map(|it| format!("host-{it}").parse::<NodeName>().unwrap()));
        let (mut stragglers, start) = (Stragglers::default(), Instant::now());
        for second in 0..seconds {
            let delays = (0..).map(|host| Duration::from_millis(delay_ms(host, second)));
            stragglers.step(&names.iter().zip(delays).collect(), start + Duration::from_secs(second));
        }
        (0..hosts).filter(|it| stragglers.contains(&names[*it as usize])).collect()
    }

    #[test]
    fn a_host_that_stays_late_is_spared_until_it_has_been_prompt_for_minutes() {
        let late_for_20_s = |host, second| if host == 7 && second < 20 { 12 } else { 3 };
        let after = |seconds| spared(80, seconds, late_for_20_s);
        assert_eq!([5, 10, 300, 330].map(after), [vec![], vec![7], vec![7], vec![]]);
    }

    #[test]
    fn none_is_spared_for_hiccups_or_when_most_are_late_or_in_a_small_cluster() {
        assert!(spared(80, 100, |host, second| if host == 7 && second % 10 < 4 { 90 } else { 3 }).is_empty());
        assert!(spared(80, 100, |host, _| if host < 50 { 90 } else { 3 }).is_empty());
        assert!(spared(10, 100, |host, _| if host == 7 { 90 } else { 3 }).is_empty());
    }

    #[test]
    fn only_a_few_are_spared_and_a_far_slower_one_takes_the_place_of_the_mildest() {
        let delay_ms = |host, second| match host {
            0..10 => 20 + host,
            50 if second > 20 => 100,
            _ => 3,
        };
        assert_eq!(spared(80, 20, delay_ms), [4, 5, 6, 7, 8, 9]);
        assert_eq!(spared(80, 40, delay_ms), [5, 6, 7, 8, 9, 50]);
    }
}
