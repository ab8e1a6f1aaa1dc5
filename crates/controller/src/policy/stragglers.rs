//! Finds hosts that stay slower than most, though not slow enough for a verdict. Their segments go to quicker ones.
//!
//! One host in 80 has over 1% of the events, so one starved machine sets the cluster's p99. Moving its container would
//! double another host's load, while moving its segments gives a few others one more each.
//!
//! A machine that is a little short of CPU is prompt with half the load, so it loses the rest only if it is not.
//! A host with less load may look well. So it gets its segments back only once it has been prompt for minutes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::NodeName;

use super::most_slow_nodes;
use crate::tuning::{
    GRAVE_STRAGGLER_FACTOR, HOSTS_PER_STRAGGLER, STRAGGLER_FACTOR, STRAGGLER_MARGIN, STRAGGLER_SAMPLES,
    STRAGGLER_SPARED_FOR,
};

/// How much of its even share of segments a host is spared. The value counts halves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Relief {
    Half = 1,
    All = 2,
}

#[derive(Default)]
pub struct Stragglers {
    /// How many more of each host's recent samples were late than prompt, since it was last relieved.
    scores: BTreeMap<NodeName, u32>,
    spared: BTreeMap<NodeName, Spared>,
    slowness: BTreeMap<NodeName, f64>,
}

struct Spared {
    relief: Relief,
    /// As it was when the host was last relieved.
    delay: Duration,
    until: Instant,
}

impl Stragglers {
    pub fn relief(&self, host: &NodeName) -> Option<Relief> {
        self.spared.get(host).map(|it| it.relief)
    }

    /// How many times slower than most a host has lately been. It is never under one, and is one in a small cluster.
    pub fn slowness(&self, host: &NodeName) -> f64 {
        self.slowness.get(host).map_or(1.0, |it| it.max(1.0))
    }

    /// Takes the next sample of every host's delay, and returns the hosts that have just been given more relief.
    pub fn step(&mut self, delays: &BTreeMap<&NodeName, Duration>, now: Instant) -> Vec<(NodeName, Relief)> {
        let mut slowest_last = Vec::from_iter(delays.iter().map(|(&host, &delay)| (delay, host)));
        slowest_last.sort_unstable();
        let Some(&(median, _)) = slowest_last.get(delays.len() / 2) else { return Vec::new() };
        let most_halves = 2 * most_slow_nodes(delays.len()).min(delays.len() / HOSTS_PER_STRAGGLER);
        self.spared.retain(|_, it| now < it.until);
        self.scores.retain(|host, _| delays.contains_key(host));
        let earlier = std::mem::take(&mut self.slowness);
        let mut found = Vec::new();
        for &(delay, host) in slowest_last.iter().rev().filter(|_| most_halves > 0) {
            let ratio = (delay + STRAGGLER_MARGIN).div_duration_f64(median + STRAGGLER_MARGIN);
            let mean = earlier.get(host).copied().unwrap_or(1.0);
            let change = ratio.min(GRAVE_STRAGGLER_FACTOR) - mean;
            self.slowness.insert(host.clone(), mean + change / f64::from(STRAGGLER_SAMPLES));

            let (score, until) = (self.scores.entry(host.clone()).or_default(), now + STRAGGLER_SPARED_FOR);
            if ratio <= STRAGGLER_FACTOR {
                *score = score.saturating_sub(1);
                continue;
            }
            *score = (*score + 1).min(STRAGGLER_SAMPLES);
            let has_lasted = *score == STRAGGLER_SAMPLES;
            self.spared.entry(host.clone()).and_modify(|it| it.until = until);
            let relief = match self.relief(host) {
                Some(Relief::All) => continue,
                None if ratio <= GRAVE_STRAGGLER_FACTOR => Relief::Half,
                _ => Relief::All,
            };
            if has_lasted && self.spare(host, Spared { relief, delay, until }, most_halves) {
                self.scores.remove(host);
                found.push((host.clone(), relief));
            }
        }
        found
    }

    /// At the limit, a host takes the place of others only if it is far slower than they were.
    fn spare(&mut self, host: &NodeName, wanted: Spared, most_halves: usize) -> bool {
        let mut others = Vec::from_iter(self.spared.iter().filter(|(other, _)| *other != host));
        others.sort_by_key(|(_, it)| it.delay);
        let mut halves =
            others.iter().map(|it| it.1).chain([&wanted]).map(|it| it.relief as usize).sum::<usize>();
        let mut displaced = Vec::new();
        for (other, it) in others {
            if halves > most_halves && wanted.delay > it.delay.mul_f64(GRAVE_STRAGGLER_FACTOR) {
                halves -= it.relief as usize;
                displaced.push(other.clone());
            }
        }
        if halves <= most_halves {
            self.spared.retain(|other, _| !displaced.contains(other));
            self.spared.insert(host.clone(), wanted);
        }
        halves <= most_halves
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spared(hosts: u64, seconds: u64, delay_ms: impl Fn(u64, u64) -> u64) -> Vec<u64> {
        relieved(hosts, seconds, delay_ms).into_iter().map(|(host, _)| host).collect()
    }

    /// Gives the hosts that have relief after so many seconds, in each of which a host's delay is `delay_ms`.
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn relieved(hosts: u64, seconds: u64, delay_ms: impl Fn(u64, u64) -> u64) -> Vec<(u64, Relief)> {
        let names = Vec::from_iter((0..hosts).map(|it| format!("host-{it}").parse::<NodeName>().unwrap()));
        let (mut stragglers, start) = (Stragglers::default(), Instant::now());
        for second in 0..seconds {
            let delays = (0..).map(|host| Duration::from_millis(delay_ms(host, second)));
            stragglers.step(&names.iter().zip(delays).collect(), start + Duration::from_secs(second));
        }
        (0..).zip(&names).filter_map(|(host, name)| Some((host, stragglers.relief(name)?))).collect()
    }

    #[test]
    fn a_host_that_is_a_little_late_loses_the_second_half_only_if_it_stays_so() {
        let delay_ms = |host, second| match host {
            1 => 16,
            2 if second < 12 => 16,
            3 => 40,
            _ => 9,
        };
        assert_eq!(relieved(80, 12, delay_ms), [(1, Relief::Half), (2, Relief::Half), (3, Relief::All)]);
        assert_eq!(relieved(80, 30, delay_ms), [(1, Relief::All), (2, Relief::Half), (3, Relief::All)]);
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
