//! The events of one client instance's writers.
//!
//! Each event picks its writer uniformly, so each instance's events are an independent Poisson process. They are
//! therefore the same however instances are spread over threads and machines.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use rand_distr::weighted::WeightedIndex;

use super::accounts::Accounts;
use super::arrivals::Arrivals;
use super::payload::Header;
use crate::history::{AttemptId, EventId};
use crate::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Planned {
    pub header: Header,
    /// Which of this instance's writers sends it. A new identity takes over its forerunner's slot.
    pub slot: usize,
    pub bytes: u32,
    /// Seeds the bytes after the header.
    pub filler: u64,
}

pub struct Generator {
    workload: Arc<Workload>,
    rng: Rng,
    arrivals: Arrivals,
    accounts: Accounts,
    sizes: WeightedIndex<f64>,
    writers: Vec<Writer>,
    next_event: EventId,
}

struct Writer {
    /// Its number among the writers alive at once, and above that how many came before it.
    identity: u64,
    sequence: u32,
    ends_s: f64,
}

impl Generator {
    pub fn new(workload: Arc<Workload>, client: u32) -> Self {
        let terminals = &workload.terminals;
        let mut rng = Rng::seed_from_u64(workload.draw("client", [client.into(), 0]));
        let writers = (client..terminals.writers).step_by(terminals.clients as usize);
        let writers = writers.map(|number| Writer {
            identity: number.into(),
            sequence: 0,
            ends_s: life_s(&workload, &mut rng),
        });
        let writers: Vec<_> = writers.collect();
        let arrivals =
            Arrivals::new(&workload, writers.len() as f64 / f64::from(terminals.writers), &mut rng);
        let sizes =
            WeightedIndex::new(terminals.event_bytes.iter().map(|row| row.0)).expect("a weight is positive");
        Self {
            accounts: Accounts::new(&workload),
            workload,
            rng,
            arrivals,
            sizes,
            writers,
            next_event: EventId(client),
        }
    }

    /// That of the present writer in each slot.
    pub fn identities(&self) -> Vec<u64> {
        self.writers.iter().map(|writer| writer.identity).collect()
    }

    /// Seldom fewer than it will give.
    pub fn ample_events(&self) -> usize {
        let terminals = &self.workload.terminals;
        let all = terminals.rate.events_before(self.workload.duration.as_secs_f64());
        let mean = all * self.writers.len() as f64 / f64::from(terminals.writers);
        (mean + 5.0 * mean.sqrt()) as usize
    }
}

impl Iterator for Generator {
    type Item = Planned;

    fn next(&mut self) -> Option<Planned> {
        let (workload, rng) = (&*self.workload, &mut self.rng);
        let intended: Duration = self.arrivals.next(workload, rng)?;
        let slot = rng.random_range(0..self.writers.len());
        let writer = &mut self.writers[slot];
        if writer.ends_s <= intended.as_secs_f64() {
            // Lives are memoryless, and the store never hears of an identity that came and went without an event.
            let ends_s = intended.as_secs_f64() + life_s(workload, rng);
            *writer = Writer { identity: writer.identity + (1 << 32), sequence: 0, ends_s };
        }
        writer.sequence += 1;
        let header = Header {
            totals: Default::default(),
            event: self.next_event,
            account: self.accounts.draw(workload, intended, rng),
            writer: writer.identity,
            sequence: writer.sequence,
            amount: rng.random(),
            direct: rng.random_bool(workload.terminals.direct_share),
            intended,
            origin: AttemptId::NONE,
        };
        self.next_event.0 += workload.terminals.clients;
        let sizes = workload.terminals.event_bytes[rng.sample(&self.sizes)].1.clone();
        Some(Planned { header, slot, bytes: rng.random_range(sizes), filler: rng.random() })
    }
}

fn life_s(workload: &Workload, rng: &mut Rng) -> f64 {
    workload
        .terminals
        .writer_life
        .map_or(f64::INFINITY, |mean| mean.as_secs_f64() * rng.sample::<f64, _>(Exp1))
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn events(toml: &str) -> Vec<Planned> {
        let workload = Arc::new(Workload::from_toml(&format!("duration_s = 10\n{toml}")).unwrap());
        let of_client = |client| {
            let events: Vec<_> = Generator::new(workload.clone(), client).collect();
            assert!(events.is_sorted_by_key(|event| event.header.intended));
            events
        };
        (0..workload.terminals.clients).flat_map(of_client).collect()
    }

    #[track_caller]
    fn assert_share(events: &[Planned], expected: f64, counts: impl Fn(&Header) -> bool) {
        let share = events.iter().filter(|event| counts(&event.header)).count() as f64 / events.len() as f64;
        assert!((share - expected).abs() < 0.01, "{share} is not near {expected}");
    }

    fn commonest(events: &[Planned], from_s: u64, count: usize) -> BTreeSet<u64> {
        let mut counts = BTreeMap::<u64, u32>::new();
        let in_span =
            events.iter().filter(|event| (from_s..from_s + 2).contains(&event.header.intended.as_secs()));
        in_span.for_each(|event| *counts.entry(event.header.account).or_default() += 1);
        let mut accounts: Vec<_> = counts.keys().copied().collect();
        accounts.sort_by_key(|account| counts[account]);
        accounts.into_iter().rev().take(count).collect()
    }

    #[test]
    fn one_seed_gives_one_set_of_events() {
        assert_eq!(events("load = [[0, 100]]"), events("load = [[0, 100]]"));
        assert_ne!(events("load = [[0, 100]]"), events("load = [[0, 100]]\nseed = 2"));
    }

    #[test]
    fn arrivals_follow_a_ramp_and_spread_evenly_over_writers() {
        let events = events("load = [[0, 0], [10, 20000]]\nwriters = 3\nclients = 2\ndirect_share = 0.2");
        assert!((99_000..101_000).contains(&events.len()));
        assert_eq!(
            events.iter().map(|event| event.header.event).collect::<BTreeSet<_>>().len(),
            events.len()
        );
        assert_share(&events, 0.25, |header| header.intended.as_secs() < 5);
        assert_share(&events, 1.0 / 3.0, |header| header.writer == 1);
        assert_share(&events, 0.2, |header| header.direct);
    }

    #[test]
    fn a_burst_takes_its_share_evenly_over_its_width() {
        let events = events("burst = [1000, 100, 0.5]");
        assert!((99_000..101_000).contains(&events.len()));
        assert_share(&events, 0.55, |header| header.intended.subsec_millis() < 100);
        assert_share(&events, 0.275, |header| header.intended.subsec_millis() < 50);
    }

    #[test]
    fn accounts_follow_zipf() {
        let events = events("accounts = 4\nzipf = 1");
        let first = commonest(&events, 0, 1);
        assert_share(&events, 12.0 / 25.0, |header| first.contains(&header.account));
        assert_eq!(commonest(&events, 0, 9), BTreeSet::from([0, 1, 2, 3]));
    }

    #[test]
    fn hot_accounts_take_their_share_and_drift() {
        let events = events("hot = [[2, 6, 3, 0.5, 2]]");
        let [early, late] = [2, 4].map(|from_s| commonest(&events, from_s, 3));
        assert!(early.is_disjoint(&late));
        assert_share(&events, 0.1, |header| early.contains(&header.account));
        assert_share(&events, 0.1, |header| late.contains(&header.account));
    }

    #[test]
    fn writers_are_replaced_at_the_rate_that_their_lives_imply() {
        let events = events("writers = 100\nwriter_life_s = 1\nevent_bytes = [[3, 64, 65], [1, 900, 900]]");
        let identities: BTreeSet<_> = events.iter().map(|event| event.header.writer).collect();
        assert!((1000..1200).contains(&identities.len()), "{}", identities.len());
        assert_eq!(events.iter().filter(|event| event.header.sequence == 1).count(), identities.len());
        assert!((36_500..38_500).contains(&events.iter().filter(|event| event.bytes == 65).count()));
    }
}
