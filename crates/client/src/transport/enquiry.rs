//! Decides when to ask a host whether it still holds a write that was sent as a datagram, and when it is silent.
//!
//! A lost packet should be found out within a tenth of a second. But a slow host makes every write late, and asking after
//! them all would make it slower still. So each write is asked after once early, and then seldom, from the budget.
//! Every wait here is longer by the delay that the cluster has told the client to expect. See [`anabranch_wire::delays`].

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anabranch_model::{Address, ContainerId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Hosts;
use super::budget::{Priority, Purpose, jittered};
use super::datagram_client::SentDatagram;
use crate::tuning::{
    ENQUIRY_SPACING, LATE_AFTER, LATE_FLOOR, PROBE_INTERVAL, SILENT_OWNER_PAUSES, SLOW_PING,
};

/// The enquiries that have gone unanswered since each host was last heard, and since any was.
#[derive(Default)]
pub struct Silences {
    by_host: FxHashMap<Address, Silence>,
    /// A network that has begun to drop all datagrams must not have to be found out host by host.
    of_all: Option<Silence>,
}

#[derive(Clone, Copy)]
struct Silence {
    first_asked: Instant,
    /// Long enough after the first that one burst of loss cannot explain both.
    asked_again: Option<Instant>,
}

impl Silences {
    pub fn on_enquiry(&mut self, host: &Address, now: Instant) {
        let fresh = Silence { first_asked: now, asked_again: None };
        for silence in [self.by_host.entry(host.clone()).or_insert(fresh), self.of_all.get_or_insert(fresh)] {
            if now >= silence.first_asked + ENQUIRY_SPACING {
                silence.asked_again.get_or_insert(now);
            }
        }
    }

    pub fn on_heard(&mut self, host: &Address) {
        if !self.by_host.is_empty() {
            self.by_host.remove(host);
        }
        self.of_all = None;
    }

    pub fn are_all_silent(&self) -> bool {
        self.of_all.is_some_and(|it| it.asked_again.is_some())
    }

    /// When an enquiry was sent that confirms the host's silence if it stays unanswered.
    pub fn asked_again(&self, host: &Address) -> Option<Instant> {
        self.by_host.get(host).into_iter().chain(&self.of_all).filter_map(|it| it.asked_again).min()
    }
}

impl Hosts {
    /// It has a limit, since a host that its peers find silent may yet be serving this client.
    fn expected_delay(&self, container: ContainerId, now: Instant) -> Duration {
        self.delays.get(now).of(container).min(self.state.lock().health.longest_pause() * SILENT_OWNER_PAUSES)
    }

    /// Keeps the time of the latest enquiry in `asked_at`.
    pub(super) async fn keep_enquiring(
        &self,
        write: &SentDatagram,
        container: ContainerId,
        sent: Instant,
        asked_at: &Mutex<Instant>,
    ) -> Infallible {
        let mut is_held = false;
        let share = jittered(PROBE_INTERVAL, &self.env).div_duration_f64(PROBE_INTERVAL);
        loop {
            let (now, last) = (self.env.now(), *asked_at.lock());
            is_held |= self.post.take_held(write);
            let (due, timeout) = {
                let health = &self.state.lock().health;
                let pause = match is_held {
                    true => (last - sent).min(health.longest_pause()).max(PROBE_INTERVAL),
                    false => (3 * (last - sent)).min(health.timeout(now) / 2),
                };
                (last + pause.mul_f64(share).max(health.loss_timeout(now)), health.timeout(now))
            };
            let due = due + self.expected_delay(container, now);
            if now < due {
                // The round trip or the delay may be found to be shorter meanwhile.
                self.env.sleep_until(due.min(now + PROBE_INTERVAL)).await;
                continue;
            }
            if self.budget.spend_by(Purpose::Enquiry, last + timeout, Priority::Normal).await {
                // The answers that have earned it may be the first of a backlog that is clearing.
                self.env.sleep(LATE_FLOOR).await;
            }
            (is_held, *asked_at.lock()) = (false, self.env.now());
            self.env.count("datagram_enquiry");
            self.env.timeout(LATE_AFTER, self.post.enquire(&self.env, write)).await;
        }
    }

    /// Returns once a write that was `sent` then has waited for a timeout, and its host has ignored enquiries for long.
    pub(super) async fn until_silent(&self, host: &Address, container: ContainerId, sent: Instant) {
        loop {
            let now = self.env.now();
            let timeout = self.state.lock().health.timeout(now);
            let confirmed_at = self.post.asked_again(host).map_or(now + SLOW_PING, |at| at + timeout / 2);
            match confirmed_at.max(sent + timeout) + self.expected_delay(container, now) {
                due if due <= now => return,
                due => self.env.sleep_until(due.min(now + PROBE_INTERVAL)).await,
            }
        }
    }
}
