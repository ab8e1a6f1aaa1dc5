//! The path of an append that bypasses the log: held, put in an object, and only then judged, applied and answered.

use std::time::Duration;

use anabranch_ledger::Urgency;
use anabranch_wire::calls::events::Source;

use super::{Core, Waiter, load_of};
use crate::container::bypass::{Held, Party};
use crate::state::{Record, Tiered, Verdict};
use crate::write::Pending;

impl Core {
    /// Keeps an append for an object, or gives it back if it should take the log.
    pub(super) fn hold(&mut self, party: Party, pending: Pending, leisure: Duration) -> Option<Pending> {
        if leisure.is_zero() {
            return Some(pending);
        }
        let now = self.env.now();
        let wait = self.bypass.time_to_ripen(leisure);
        let has_time = self.bypass.holds(party) || wait.is_some();
        let has_room =
            !self.throttle.is_limiting() && self.bypass.held_bytes() < self.settings.bypass_bytes();
        // The answer is how a participant hears of a seal.
        let is_unsealed =
            self.state().segment(pending.append.segment).is_ok_and(|segment| !segment.is_sealed());
        let is_allowed = self.state().require_room_for_shadow(&pending.append, &self.limits).is_ok();
        let may_wait = self.is_serving() && is_unsealed && is_allowed && has_time && has_room;
        let Some(keys) = may_wait.then(|| self.state().keys(&pending.append, &pending.events)).flatten()
        else {
            return Some(pending);
        };
        self.bypass.hold(
            party,
            Held { pending, keys, ripe_at: now + wait.unwrap_or_default(), due: now + leisure, place: None },
        );
        None
    }

    pub(super) fn party(&self, Pending { append, .. }: &Pending) -> Option<Party> {
        let Source::Shadow { txn, participant, .. } = append.source else { return None };
        Some((self.state().segment(append.segment).ok()?.stream, txn, participant))
    }

    /// Sends what a party has held through the log. Gives whether there was anything.
    pub fn divert(&mut self, party: Party) -> bool {
        let was_held = self.bypass.holds(party);
        if was_held {
            self.env.count("bypass_given_up");
            self.bypass.release(party).for_each(|pending| _ = self.take_in(pending));
        }
        was_held
    }

    /// Records an object that has become durable, and the held appends that are in it.
    pub fn note_tiered(&mut self, tiered: Tiered) {
        let stored = tiered.object.map(|(object, _)| self.bypass.take_stored(tiered.stream, object));
        let lsn = self.propose(Record::Tiered(tiered), Urgency::Relief);
        // The room must be freed by this entry alone, since the next may be waiting for it.
        self.expect_oldest_body(lsn.next(), lsn);
        for Held { pending, keys, place, .. } in stored.into_iter().flatten() {
            let place = place.expect("it is in the object");
            let verdict = self.state().judge_bypassing(&pending.append, place, &self.limits);
            let Some(Verdict { record: Some(record), outcome }) =
                verdict.filter(|_| !self.throttle.is_limiting())
            else {
                self.take_in(pending);
                continue;
            };
            self.env.count("log_bypassed");
            if let Some(load) = load_of(&mut self.loads, self.machine.state(), &pending.append) {
                keys.into_iter().for_each(|key| load.note_event(key));
                load.note_bytes(pending.append.bytes);
            }
            let (lsn, outcome) =
                (self.propose(record, Urgency::Data), self.vouched(&pending.append, outcome));
            self.waiters.push_back((lsn, Waiter::Append(pending.slot, outcome)));
        }
    }
}
