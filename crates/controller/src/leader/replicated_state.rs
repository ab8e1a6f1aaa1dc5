//! The state, and the gate on all that is learned from it.
//!
//! The state runs ahead of the log. So an answer is held until the records before it are durable, and one that a
//! deposed leader must not give is held for an entry that was not yet sent when the request arrived.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anabranch_ledger::{BodyPlace, Replicated, SpaceClass, StateMachine};
use anabranch_model::Resource::{MetadataBytes, TransactionBytes};
use anabranch_model::formats::CONTROLLER_LOG;
use anabranch_model::{ContainerId, Error, Lsn, OwnerEpoch, Result, codec};
use anabranch_schema::Migration;
use anabranch_wire::rpc::{Call, Responder};

use crate::policy::Pace;
use crate::state::{Change, Record, State, migration};

impl StateMachine for State {
    const VERSION: u8 = CONTROLLER_LOG.version;
    type Record = Record;

    fn apply(&mut self, record: Record, _: BodyPlace) {
        self.apply(record);
    }

    fn migration(version: u8) -> Option<&'static Migration> {
        (version == migration::RELEASED_VERSION).then(|| &*migration::RELEASED)
    }

    /// A record of a few bytes can begin a transaction, or make thousands of segments.
    fn charged_bytes(&self) -> u64 {
        self.accounts.total(MetadataBytes) + self.accounts.total(TransactionBytes)
    }
}

/// Records are still taken on a full log until they come to this much, so that a moment without room turns no call away.
const GRACE_BYTES: usize = 4096;

type Answer = Box<dyn FnOnce() + Send>;

/// A part of the servers' reserve that an administrator's calls may use, with one entry at a time.
struct ReserveShare {
    space_class: SpaceClass,
    /// Such a call is waiting for the entries before this.
    awaited: Option<Lsn>,
    /// The latest entry to be given the share is before this.
    used: Lsn,
}

pub struct ReplicatedState {
    replicated: Replicated<State>,
    pace: Pace,
    /// The state is durable once every entry before this is.
    proposed: Lsn,
    /// The same, for all but what hosts would tell any later leader again.
    vital: Lsn,
    /// Something waits for the open batch.
    urgent: bool,
    /// A placement has yet to be let into the reserve. Hosts hear of it once all up to that flush is durable.
    placed: bool,
    /// The same for a release of orders, since those may be what makes room.
    released: bool,
    /// What has been proposed since the log last had room.
    bytes_while_full: usize,
    /// The most urgent first.
    shares: [ReserveShare; 2],
    held: VecDeque<(Lsn, Answer)>,
    /// When the log last moved on, or had nothing to do, and how far it had got.
    moved: (Instant, Lsn),
}

impl ReplicatedState {
    pub fn new(replicated: Replicated<State>, writes_per_s: u32, now: Instant) -> Self {
        let durable = replicated.durable();
        let (pace, held) = (Pace::new(writes_per_s, now), VecDeque::new());
        Self {
            replicated,
            pace,
            proposed: durable,
            vital: durable,
            urgent: false,
            placed: false,
            released: false,
            bytes_while_full: 0,
            shares: [SpaceClass::Administration, SpaceClass::Listing].map(|space_class| ReserveShare {
                space_class,
                awaited: None,
                used: durable,
            }),
            held,
            moved: (now, durable),
        }
    }

    pub fn state(&self) -> &State {
        self.replicated.state()
    }

    /// The last leader before this one that the log knows of.
    pub fn predecessor(&self) -> OwnerEpoch {
        self.replicated.log().predecessor()
    }

    /// Every entry before this is durable.
    pub fn durable(&self) -> Lsn {
        self.replicated.durable()
    }

    /// How far the log must be durable for the present state to be, unless some of that has yet to be sent.
    pub fn sent(&self) -> Option<Lsn> {
        (!self.replicated.has_open_batch()).then_some(self.proposed)
    }

    /// Records that no one is waiting for go with the next that someone is. So a commit costs one entry.
    pub fn propose(&mut self, record: Record) {
        let is_note = matches!(
            record,
            Record::Clock(_) | Record::Progress(_) | Record::WithholdOrders(_) | Record::ReleaseOrders(_)
        );
        self.urgent |= !is_note && !matches!(record, Record::HandIn(..) | Record::Close(_));
        self.placed |= matches!(record, Record::Placement(_));
        if self.is_full() {
            self.bytes_while_full += codec::encoded_bytes(&record) as usize;
        }
        self.proposed = self.replicated.propose(record, SpaceClass::Control).next();
        if !is_note || self.state().changes.iter().any(|change| matches!(change, Change::Stream(_))) {
            self.vital = self.proposed;
        }
    }

    /// For a container that has answered in step. A release that no order waits for goes with the next record.
    pub fn release_orders(&mut self, container: ContainerId) {
        if let Some(queue) = self.state().queues.get(container).filter(|queue| queue.is_withheld()) {
            self.released |= queue.last_released() < queue.last();
            self.propose(Record::ReleaseOrders(container));
        }
    }

    /// For a result that the request's own record proves, or that does no harm if it is out of date.
    pub fn answer<C: Call>(&mut self, responder: Responder<C>, result: Result<C::Reply>) {
        match result {
            Ok(reply) => self.when_durable(responder.prepare(Ok(&reply))),
            Err(_) => self.answer_freshly(responder, result),
        }
    }

    /// For a result that must have been true at some time after the request arrived.
    pub fn answer_freshly<C: Call>(&mut self, responder: Responder<C>, result: Result<C::Reply>) {
        self.when_confirmed(responder.prepare(result.as_ref()));
    }

    /// Nothing counts what `answer` holds or does. So a reply of any size must come from [`Responder::prepare`].
    pub fn when_durable(&mut self, answer: impl FnOnce() + Send + 'static) {
        if self.vital <= self.durable() {
            return answer();
        }
        self.urgent |= self.vital > self.replicated.log().next();
        self.held.push_back((self.vital, Box::new(answer)));
    }

    pub fn when_confirmed(&mut self, answer: impl FnOnce() + Send + 'static) {
        let confirmed = self.ask_for_confirmation();
        self.held.push_back((confirmed, Box::new(answer)));
    }

    /// Once the log is durable that far, this controller is known to have led after now.
    pub fn ask_for_confirmation(&mut self) -> Lsn {
        self.urgent = true;
        self.replicated.barrier().next()
    }

    /// Should the log stall short of the answers that are now held, they may have more of the servers' reserve.
    pub fn allow_reserve(&mut self, space_class: SpaceClass) {
        for share in self.shares.iter_mut().filter(|share| share.space_class == space_class) {
            share.awaited = self.held.back().map(|(lsn, _)| *lsn).max(Some(self.vital));
        }
    }

    /// For a log that has stalled. Returns whether it did.
    pub fn use_reserve_if_allowed(&mut self) -> bool {
        let durable = self.durable();
        for share in self.shares.iter_mut().take_while(|share| share.used <= durable) {
            if share.awaited.take().is_some_and(|lsn| lsn > durable) {
                share.used = self.replicated.barrier_at(share.space_class).next();
                self.urgent = true;
                return true;
            }
        }
        false
    }

    /// Has even what no one is waiting for sent.
    pub fn hurry(&mut self) {
        self.urgent |= self.replicated.has_open_batch();
    }

    /// Sends the open batch if that is due, or says when it will be.
    ///
    /// A log that is full or far behind gets no more entries that it cannot take, because the next placement would carry
    /// them all into the servers' reserve. Calls share the open batch meanwhile. So do placements, unless `may_place`.
    pub fn flush(&mut self, now: Instant, may_place: bool) -> Option<Instant> {
        let (is_full, places) = (self.is_full(), self.released || (self.placed && may_place));
        if !is_full {
            self.bytes_while_full = 0;
        }
        let may_use_reserve =
            places || self.shares.iter().any(|share| share.used > self.replicated.log().next());
        if !may_use_reserve && (is_full || !self.is_ready()) {
            return None;
        }
        self.urgent |= places;
        let wait = self.pace.wait_until(now).filter(|_| self.urgent);
        if self.urgent && wait.is_none() {
            self.urgent = false;
            self.pace.spend(1, now);
            if places {
                (self.placed, self.released) = (false, false);
                // Only a container that has an owner can free room on the log servers.
                self.replicated.barrier_at(SpaceClass::Reclaim);
            }
            self.replicated.flush();
        }
        wait
    }

    pub fn compact(&mut self) {
        self.replicated.compact();
    }

    /// Gives up to `limit` of the answers that are due, and says whether there are more.
    pub fn release(&mut self, limit: usize) -> bool {
        let durable = self.durable();
        let due = self.held.iter().take(limit + 1).take_while(|(lsn, _)| *lsn <= durable).count();
        self.held.drain(..due.min(limit)).for_each(|(_, answer)| answer());
        due > limit
    }

    /// Their callers hear that the outcome is unknown.
    pub fn drop_answers(&mut self) {
        self.held.clear();
    }

    /// How long the log has had entries to acknowledge without acknowledging any.
    pub fn stalled_for(&mut self, now: Instant) -> Duration {
        let durable = self.durable();
        let is_idle = durable == self.replicated.log().next() && !self.replicated.is_held_back();
        if durable > self.moved.1 || is_idle {
            self.moved = (now, durable);
        }
        now - self.moved.0
    }

    /// Whether only the part of the servers' reserve that is kept for administrators and takeovers is left.
    pub fn is_full(&self) -> bool {
        self.replicated.log().is_full()
    }

    pub fn is_ready(&self) -> bool {
        self.replicated.log().is_ready()
    }

    pub fn require_room(&self) -> Result<()> {
        if self.bytes_while_full > GRACE_BYTES && self.is_full() {
            return Err(Error::Unavailable(
                "the controller's log is far behind, since its servers are full".into(),
            ));
        }
        self.require_ready()
    }

    pub fn require_ready(&self) -> Result<()> {
        self.is_ready()
            .then_some(())
            .ok_or_else(|| Error::Unavailable("the controller's log is far behind".into()))
    }
}
