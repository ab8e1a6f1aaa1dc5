//! Decides when to ask a host whether it still holds a write that was sent as a datagram, and when to give up.
//!
//! A lost packet should be found out within a tenth of a second. But a throttled store holds every write for
//! seconds, and asking after them all would fill the network. So each write is asked after at doubling intervals,
//! and enquiries that find a write held are paid for from a budget.

use std::time::{Duration, Instant};

use super::health::Health;
use crate::tuning::{ANSWERS_PER_ENQUIRY, DATAGRAM_TRIES, ENQUIRY_BURST, PROBE_INTERVAL};

/// A token bucket for all a client's writes. Time refills it slowly, and so do answers. So a client asks seldom while
/// nothing moves, and at once about the rest when a backlog is being answered.
#[derive(Default)]
pub struct EnquiryBudget {
    full_at: Option<Instant>,
}

impl EnquiryBudget {
    pub fn on_answer(&mut self) {
        self.earn(PROBE_INTERVAL / ANSWERS_PER_ENQUIRY);
    }

    fn try_spend(&mut self, now: Instant) -> bool {
        let full_at = self.full_at.map_or(now, |at| at.max(now)) + PROBE_INTERVAL;
        let is_allowed = full_at <= now + PROBE_INTERVAL * ENQUIRY_BURST;
        if is_allowed {
            self.full_at = Some(full_at);
        }
        is_allowed
    }

    fn earn(&mut self, credit: Duration) {
        self.full_at = self.full_at.and_then(|at| at.checked_sub(credit));
    }
}

/// Those about one write.
pub struct Enquiries {
    sent: Instant,
    /// When the host was last known to hold it.
    held_at: Instant,
    /// When it was last asked after, or would have been but for the budget.
    asked_at: Instant,
    unanswered: u32,
    /// The last has been paid for, and has not found the write held.
    is_refundable: bool,
}

pub enum Step {
    Ask,
    WaitUntil(Instant),
    /// The host is silent.
    GiveUp,
}

impl Enquiries {
    pub fn new(sent: Instant) -> Self {
        Self { sent, held_at: sent, asked_at: sent, unanswered: 0, is_refundable: false }
    }

    /// `is_held` tells whether the host has said so since the last step.
    pub fn step(&mut self, is_held: bool, health: &Health, budget: &mut EnquiryBudget, now: Instant) -> Step {
        if is_held {
            (self.held_at, self.unanswered, self.is_refundable) = (self.asked_at, 0, false);
        }
        let answered_by = self.asked_at + health.loss_timeout(now);
        let is_last = self.unanswered >= DATAGRAM_TRIES;
        let due = answered_by.max(match is_last {
            true => self.held_at + health.timeout(now),
            false => self.asked_at + (self.asked_at - self.sent).min(PROBE_INTERVAL),
        });
        if now < due {
            return Step::WaitUntil(due);
        }
        self.refund(budget);
        if is_last {
            return Step::GiveUp;
        }
        (self.asked_at, self.is_refundable) = (now, budget.try_spend(now));
        self.unanswered += u32::from(self.is_refundable);
        if self.is_refundable { Step::Ask } else { self.step(false, health, budget, now) }
    }

    /// A host no longer holds a write that it has answered, and its word of that can overtake the answer. So the answer gets
    /// half a round trip more. The enquiry's own says nothing if either side was paused in it.
    pub fn reordering_window(&self, health: &Health, now: Instant) -> Duration {
        ((now - self.asked_at) / 2).min(health.loss_timeout(now))
    }

    pub fn refund(&mut self, budget: &mut EnquiryBudget) {
        if std::mem::take(&mut self.is_refundable) {
            budget.earn(PROBE_INTERVAL);
        }
    }
}
