//! Tells every host which containers are answering late. See [`anabranch_wire::delays`].
//!
//! The leader's own machine may be the slow one, so this must cost little. Delays are rounded up, and
//! only one that has grown is told at once. One that has shrunk waits for the next repeat.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::ContainerId;
use anabranch_platform::Env;
use anabranch_wire::calls::health::ExpectDelays;
use anabranch_wire::delays::{ExpectedDelays, REPEAT_INTERVAL};
use anabranch_wire::rpc::Peer;
use tokio::sync::watch;

use crate::tuning::{DELAY_NEWS_PAUSE, LEAST_DELAY_TOLD};

/// One between the client and the host, and one between the host and its log servers.
const ROUND_TRIPS_PER_WRITE: u32 = 2;

#[derive(Default)]
pub struct DelayPublisher {
    /// The longest of each container since the last repeat.
    longest: BTreeMap<ContainerId, Duration>,
    repeat_at: Option<Instant>,
    told: watch::Sender<ExpectedDelays>,
}

impl DelayPublisher {
    pub fn record(&mut self, delays: impl Iterator<Item = (ContainerId, Duration)>, now: Instant) {
        let is_repeat_due = self.repeat_at.take_if(|at| *at <= now).is_some();
        if is_repeat_due {
            self.longest.clear();
        }
        for (container, delay) in delays.filter(|(_, delay)| *delay > LEAST_DELAY_TOLD) {
            let rounded = LEAST_DELAY_TOLD * delay.div_duration_f64(LEAST_DELAY_TOLD).ceil() as u32;
            let longest = self.longest.entry(container).or_default();
            *longest = (ROUND_TRIPS_PER_WRITE * rounded).max(*longest);
        }
        let delays = ExpectedDelays::new(self.longest.iter().map(|(&id, &delay)| (id, delay)));
        if !delays.is_empty() {
            self.repeat_at.get_or_insert(now + REPEAT_INTERVAL);
        }
        if is_repeat_due || delays != *self.told.borrow() {
            self.told.send_replace(delays);
        }
    }

    pub fn keep_told(&self, env: &Env, host: Peer) -> impl Future<Output = ()> + use<> {
        let (env, mut told) = (env.clone(), self.told.subscribe());
        async move {
            while told.changed().await.is_ok() {
                let news = ExpectDelays(told.borrow_and_update().clone());
                env.count("delays_told");
                _ = futures::join!(host.call(&news), env.sleep(DELAY_NEWS_PAUSE));
            }
        }
    }
}
