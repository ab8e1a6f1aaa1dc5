//! The state, and the gate on all that is learned from it.
//!
//! The state runs ahead of the log. So an answer is held until the records before it are durable. One that a deposed
//! leader must not give is also held until a quorum of log servers has confirmed this leader, after the request arrived.
//! That writes no entry, so reads go on while the log is full.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anabranch_ledger::{BodyPlace, Confirmation, Replicated, SpaceClass, StateMachine};
use anabranch_model::Resource::{MetadataBytes, TransactionBytes};
use anabranch_model::formats::CONTROLLER_LOG;
use anabranch_model::{ContainerId, Error, Lsn, Result};
use anabranch_schema::Migration;
use anabranch_wire::rpc::{Call, Responder};

use crate::policy::Pace;
use crate::state::{Change, PlacementChange, Record, SeatChange, State, migration};
use crate::tuning::UNPACED_ENTRIES;

impl StateMachine for State {
    const VERSION: u8 = CONTROLLER_LOG.version;
    type Record = Record;

    fn apply(&mut self, record: Record, _: BodyPlace) {
        self.apply(record);
    }

    fn migration(version: u8) -> Option<&'static Migration> {
        migration::VERSIONS.migration(version)
    }

    /// A record of a few bytes can begin a transaction, or make thousands of segments.
    fn charged_bytes(&self) -> u64 {
        self.accounts.total(MetadataBytes) + self.accounts.total(TransactionBytes)
    }
}

type Answer = Box<dyn FnOnce() + Send>;

pub struct ReplicatedState {
    replicated: Replicated<State>,
    pace: Pace,
    /// The state is durable once every entry before this is.
    proposed: Lsn,
    /// The same, for all but what hosts would tell any later leader again.
    vital: Lsn,
    /// Something waits for the open batch.
    urgent: bool,
    /// How long after the last flush the records and answers of the call in hand may wait.
    pub linger: Duration,
    /// When the open batch becomes urgent, if only such calls wait for it.
    lingers_until: Option<Instant>,
    flushed_at: Instant,
    /// A placement has yet to be let into the reserve. Hosts hear of it once all up to that flush is durable.
    placed: bool,
    /// The same for whatever lets orders or pulls reach a container, since those may be what makes room.
    released: bool,
    /// The entries before this may use the administrators' part of the reserve.
    reserved: Lsn,
    held: VecDeque<(Lsn, Answer)>,
    /// Each is held for its entries too, once it is confirmed.
    unconfirmed: VecDeque<(Confirmation, Lsn, Answer)>,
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
            linger: Duration::ZERO,
            lingers_until: None,
            flushed_at: now,
            placed: false,
            released: false,
            reserved: durable,
            unconfirmed: VecDeque::new(),
            held,
            moved: (now, durable),
        }
    }

    pub fn state(&self) -> &State {
        self.replicated.state()
    }

    pub fn recent_leaders(&self) -> anabranch_wire::calls::orders::RecentLeaders {
        self.replicated.log().recent_leaders()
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
            Record::Clock(_)
                | Record::Backlogs(_)
                | Record::RequestIdsIssued { .. }
                | Record::Progress(_)
                | Record::WithholdOrders(_)
                | Record::ReleaseOrders(_)
        );
        self.urge_if(!is_note && !matches!(record, Record::HandIn(..) | Record::Close(_)));
        self.placed |= matches!(record, Record::Placement(_));
        if let Record::Placement(PlacementChange::HostUp { host, .. }) = &record {
            let placement = &self.state().placement;
            self.released |= placement.is_down(host) && !placement.served_by(host).is_empty();
        }
        if let Record::Placement(PlacementChange::Seats(changes)) = &record {
            self.released |= changes.iter().any(|(_, change)| *change == SeatChange::StrandedOwner(None));
        }
        let is_vital = !is_note && !is_observation(&record);
        self.proposed = self.replicated.propose(record, SpaceClass::Control).next();
        if is_vital || self.state().changes.iter().any(|change| matches!(change, Change::Stream(_))) {
            self.vital = self.proposed;
        }
    }

    fn urge_if(&mut self, is_awaited: bool) {
        match is_awaited {
            true if self.linger.is_zero() => self.urgent = true,
            true => {
                let until = self.flushed_at + self.linger;
                self.lingers_until = Some(self.lingers_until.map_or(until, |earlier| earlier.min(until)));
            }
            false => {}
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
        self.urge_if(self.vital > self.replicated.log().next());
        self.held.push_back((self.vital, Box::new(answer)));
    }

    /// As [`ReplicatedState::when_durable`], and also not until this controller is known to have led after now.
    pub fn when_confirmed(&mut self, answer: impl FnOnce() + Send + 'static) {
        // An entry that has yet to be sent will show that anyway.
        if self.vital > self.replicated.log().next() {
            return self.when_durable(answer);
        }
        self.unconfirmed.push_back((self.replicated.log().confirm_ownership(), self.vital, Box::new(answer)));
    }

    /// For an answer that says nothing of the state.
    pub fn when_known_to_lead(&mut self, answer: impl FnOnce() + Send + 'static) {
        self.unconfirmed.push_back((self.replicated.log().confirm_ownership(), Lsn(0), Box::new(answer)));
    }

    /// Once the log is durable that far, this controller is known to have led after now. All later answers wait for it.
    pub fn ask_for_confirmation(&mut self) -> Lsn {
        (self.urgent, self.vital) = (true, self.replicated.barrier().next());
        self.vital
    }

    /// A change is applied only if there is room for it, and must then be logged, since every answer waits for it. On a
    /// full log it is an administrator's, or another log has taken its room meanwhile. Either may use the administrators'
    /// part of the reserve. Returns whether that has just been allowed.
    pub fn use_reserve_if_needed(&mut self) -> bool {
        let is_needed = self.vital > self.reserved.max(self.durable()) && self.is_full();
        if is_needed {
            (self.urgent, self.reserved) =
                (true, self.replicated.barrier_at(SpaceClass::Administration).next());
        }
        is_needed
    }

    /// Has even what no one is waiting for sent.
    pub fn hurry(&mut self) {
        self.urgent |= self.replicated.has_open_batch();
    }

    /// Sends the open batch if that is due, or says when it will be.
    ///
    /// A log that is full or far behind gets no more entries that it cannot take, because the next placement would carry
    /// them all into the servers' reserve. Notes share the open batch meanwhile. So do placements, unless `may_place`.
    pub fn flush(&mut self, now: Instant, may_place: bool) -> Option<Instant> {
        let (is_full, places) = (self.is_full(), self.released || (self.placed && may_place));
        let may_use_reserve = places || self.reserved > self.replicated.log().next();
        if !may_use_reserve && (is_full || !self.is_ready()) {
            return None;
        }
        self.urgent |= places | self.lingers_until.take_if(|until| *until <= now).is_some();
        let (paced_until, in_flight) =
            (self.pace.wait_until(now), self.replicated.log().next() - self.durable());
        let wait = paced_until.filter(|_| self.urgent && in_flight >= UNPACED_ENTRIES);
        if self.urgent && wait.is_none() {
            (self.urgent, self.lingers_until, self.flushed_at) = (false, None, now);
            self.pace.spend(paced_until.is_none().into(), now);
            if places {
                (self.placed, self.released) = (false, false);
                // Only a container that has an owner can free room on the log servers.
                self.replicated.barrier_at(SpaceClass::Reclaim);
            }
            self.replicated.flush();
        }
        wait.or(self.lingers_until)
    }

    pub fn compact(&mut self) {
        self.replicated.compact();
    }

    /// Gives up to `limit` of the answers that are due, and says whether there are more.
    pub fn release(&mut self, limit: usize) -> bool {
        let (durable, confirmed) = (self.durable(), self.replicated.log().progress().confirmed);
        while let Some((_, lsn, answer)) = self.unconfirmed.pop_front_if(|(it, ..)| *it <= confirmed) {
            self.held.insert(
                self.held.partition_point(|(earlier, _)| *earlier <= lsn.max(durable)),
                (lsn, answer),
            );
        }
        let due = self.held.iter().take(limit + 1).take_while(|(lsn, _)| *lsn <= durable).count();
        self.held.drain(..due.min(limit)).for_each(|(_, answer)| answer());
        due > limit
    }

    /// Their callers hear that the outcome is unknown.
    pub fn drop_answers(&mut self) {
        self.held.clear();
        self.unconfirmed.clear();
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
    pub fn quorum_caller(&self) -> super::confirmation::QuorumCaller {
        Box::new(self.replicated.log().quorum_caller())
    }

    pub fn is_full(&self) -> bool {
        self.replicated.log().is_full()
    }

    pub fn is_ready(&self) -> bool {
        self.replicated.log().is_ready()
    }

    /// Whether a change of this class may be applied now, and would leave so many bytes.
    pub fn has_room_for(&self, class: SpaceClass, leaving_bytes: u64) -> bool {
        self.replicated.log().has_room_for(class, self.replicated.open_bytes() as u64 + leaving_bytes)
    }

    pub fn require_room(&self, class: SpaceClass) -> Result<()> {
        if self.has_room_for(class, 0) { self.require_ready() } else { Err(log_is_full()) }
    }

    pub fn require_ready(&self) -> Result<()> {
        self.is_ready()
            .then_some(())
            .ok_or_else(|| Error::Unavailable("the controller's log is far behind".into()))
    }
}

pub fn log_is_full() -> Error {
    Error::Unavailable("the controller's log is far behind, since its servers are full".into())
}

/// Whether it only says what the leader has seen of a node. No answer rests on that, and a full log may hold it back.
fn is_observation(record: &Record) -> bool {
    use PlacementChange::{HostBooted, HostDown, HostUp, Verdict};
    matches!(record, Record::Placement(HostUp { .. } | HostDown(_) | HostBooted(..) | Verdict(..)))
}
