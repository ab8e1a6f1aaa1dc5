//! Times how long each container has been refusing every write, so that its answers can say so.
//!
//! A client's pauses grow with the age of its trouble. But thousands of clients meet an outage anew each second, and if
//! each began with quick retries, the host would get ten times its usual traffic. Told the true age, they all pause alike.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::ContainerId;

use crate::tuning::{MAX_REFUSING_CONTAINERS, REFUSALS_REMEMBERED_FOR};

#[derive(Default)]
pub(crate) struct Refusals(BTreeMap<ContainerId, Run>);

#[derive(Clone, Copy)]
struct Run {
    first: Instant,
    latest: Instant,
}

impl Refusals {
    pub fn on_served(&mut self, container: ContainerId) {
        self.0.remove(&container);
    }

    /// Gives for how long the container has served nothing.
    pub fn on_refused(&mut self, container: ContainerId, now: Instant) -> Duration {
        let goes_on = |run: &Run| now < run.latest + REFUSALS_REMEMBERED_FOR + (run.latest - run.first);
        let first = self.0.remove(&container).filter(goes_on).map_or(now, |run| run.first);
        if self.0.len() >= MAX_REFUSING_CONTAINERS {
            // Real containers have the lowest numbers.
            self.0.pop_last();
        }
        self.0.insert(container, Run { first, latest: now });
        now - first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_run_of_refusals_ends_with_a_write_that_is_served_or_with_a_long_gap() {
        let (mut refusals, start) = (Refusals::default(), Instant::now());
        let ages_ms = [0, 500, 1500, 1600, 1700, 1800, 9000].map(|ms| {
            if ms == 1700 {
                refusals.on_served(ContainerId(1));
            }
            refusals.on_served(ContainerId(2));
            refusals.on_refused(ContainerId(1), start + Duration::from_millis(ms)).as_millis()
        });
        assert_eq!(ages_ms, [0, 500, 1500, 1600, 0, 100, 0]);
    }
}
