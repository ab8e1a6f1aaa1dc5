//! Poisson arrival times, in order, for a share of the load.
//!
//! Moving a random share of a Poisson process's points leaves two independent Poisson processes. So bursts need no
//! buffer: the calm events are one process, and the others a second one whose periods are squeezed into their bursts.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus as Rng;
use rand_distr::Exp1;

use crate::workload::{Burst, Workload};

pub struct Arrivals([Process; 2]);

struct Process {
    share: f64,
    burst: Option<Burst>,
    /// How many events the whole load was expected to have had by the latest arrival.
    expected: f64,
    next: Option<Duration>,
}

impl Arrivals {
    pub fn new(workload: &Workload, share: f64, rng: &mut Rng) -> Self {
        let burst = workload.terminals.burst;
        let bursting = burst.map_or(0.0, |burst| burst.share);
        Self([(1.0 - bursting, None), (bursting, burst)].map(|(part, burst)| {
            let mut process = Process { share: share * part, burst, expected: 0.0, next: None };
            process.advance(workload, rng);
            process
        }))
    }

    pub fn next(&mut self, workload: &Workload, rng: &mut Rng) -> Option<Duration> {
        let earliest = self.0.iter_mut().min_by_key(|process| process.next.unwrap_or(Duration::MAX))?;
        let at = earliest.next?;
        earliest.advance(workload, rng);
        Some(at)
    }
}

impl Process {
    fn advance(&mut self, workload: &Workload, rng: &mut Rng) {
        let (rate, end_s) = (&workload.terminals.rate, workload.duration.as_secs_f64());
        self.expected += rng.sample::<f64, _>(Exp1) / self.share;
        self.next = (self.expected < rate.events_before(end_s)).then(|| {
            let at_s = rate.time_of(self.expected);
            let Some(burst) = self.burst else { return Duration::from_secs_f64(at_s) };
            let period_s = burst.period.as_secs_f64();
            let start_s = (at_s / period_s).floor() * period_s;
            let [before, after] =
                [start_s, end_s.min(start_s + period_s)].map(|time_s| rate.events_before(time_s));
            let through = (self.expected - before) / (after - before).max(f64::MIN_POSITIVE);
            Duration::from_secs_f64(start_s) + burst.width.mul_f64(through.clamp(0.0, 1.0))
        });
    }
}
