//! Gathers the events of any number of writers to one stream into appends, and acts on their outcomes.
//!
//! A writer with nothing unacknowledged takes no room here.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{
    ContainerId, Epoch, Error, ErrorKind, OpeningId, Segment, SegmentId, Sequence, WriterId,
};
use anabranch_wire::calls::events::{MAX_APPEND_BYTES, Mark, Opening, Outcome, Sequenced, Source, Term};
use anabranch_wire::used_numbers::Series;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::lane::{Lane, Pending};
use super::queue::{Failure, Queue, Terrain};
use super::tally::Tally;
use crate::append::{
    Appender, Bid, Dose, Gates, Layout, LookedUp, Lookup, Parcel, Pass, StoreClock, Stored, Ticket,
    smaller_append_bytes,
};
use crate::tuning::BUSY_WRITER_FACTOR;

pub struct Writers {
    queues: FxHashMap<WriterId, Queue>,
    terrain: Terrain,
    gates: Gates<(WriterId, SegmentId)>,
    /// Each container's own, since one whose clock has been ahead may refuse the others' stamps.
    clocks: FxHashMap<ContainerId, StoreClock>,
    /// For containers that have not answered yet.
    first_clock: StoreClock,
    linger: Duration,
    lingering_bytes: usize,
    /// Each event moves this on, from no earlier than the present. So it runs ahead only while they come fast.
    pace: Option<Instant>,
    /// Stored, and soon to be acknowledged.
    saved: Vec<Pending>,
}

/// What an outcome means for its lane.
enum Verdict {
    GoOn,
    Resend,
    ResendLater,
    /// The segment will store nothing more of it.
    Sealed,
    /// Another opening of the name has begun this term.
    Fenced(Term),
    Fail(Error),
}

impl Writers {
    /// With an `opening`, it serves only that one named writer.
    pub fn new(layout: Layout, opening: Option<OpeningId>, clock: StoreClock, linger: Duration) -> Self {
        let tally = opening.map(|id| Tally::new(id, layout.named.next_counters.clone()));
        let (outbid, (sealed, passes, numbers)) = (layout.named.term_to_outbid, Default::default());
        let terrain = Terrain { layout, sealed, passes, tally, numbers, term: 0, outbid, skip_through: None };
        Self {
            queues: FxHashMap::default(),
            terrain,
            gates: Gates::new(),
            clocks: FxHashMap::default(),
            first_clock: clock,
            linger,
            lingering_bytes: 0,
            pace: None,
            saved: Vec::new(),
        }
    }

    /// Takes an event that is numbered higher than its writer's last. The writer must not have failed.
    pub fn push(&mut self, writer: WriterId, failure: &Failure, pending: Pending) {
        let now = pending.accepted_at;
        if self.terrain.tally.is_some() {
            self.terrain.numbers.push(pending.sequence);
        }
        self.lingering_bytes += pending.event.encoded().len();
        let pace = self.pace.unwrap_or(now).max(now) + self.linger / BUSY_WRITER_FACTOR;
        let busy_at = now + self.linger * BUSY_WRITER_FACTOR;
        self.pace = Some(pace.min(busy_at + self.linger * BUSY_WRITER_FACTOR));
        let is_busy = pace > busy_at;
        let due = if is_busy { now + self.linger } else { now };
        let queue = self.queues.entry(writer).or_insert_with(|| Queue::new(failure.clone()));
        if let Some(segment) = queue.place(pending, &mut self.terrain) {
            self.gates.enqueue(segment.container, (writer, segment.id), due);
        } else if queue.is_empty() {
            self.queues.remove(&writer);
            self.terrain.numbers.acknowledge(Sequence(u64::MAX), &self.terrain.layout.named);
        } else if queue.is_stopped() && !queue.awaits_answers() {
            queue.fail();
            self.queues.remove(&writer);
        }
        if self.lingering_bytes >= MAX_APPEND_BYTES {
            self.gates.hurry(now);
        }
    }

    /// Has a named writer skip every event up to this one that it has not yet sent, and any that it later finds flushed.
    pub fn skip_through(&mut self, sequence: Sequence) {
        let sequence = sequence.max(self.terrain.layout.named.highest_flushed);
        self.terrain.skip_through = self.terrain.skip_through.max(Some(sequence));
    }

    pub fn used_numbers_bytes(&self) -> usize {
        self.terrain.layout.named.bytes()
    }

    /// Whether a named writer may be given another event.
    pub fn has_room_in_window(&self) -> bool {
        let Some(needed) = self.terrain.numbers.must_be_acknowledged() else { return true };
        self.queues.values().all(|queue| needed <= queue.before_oldest())
    }

    /// For a named writer all of whose events are saved. Gives its id, its last number and the latest series of used ones,
    /// and the containers that may be keeping many of its numbers.
    pub fn note_flushed(
        &mut self,
    ) -> ((OpeningId, Sequence, Option<Series>), BTreeMap<ContainerId, SegmentId>) {
        let Terrain { tally, numbers, layout, .. } = &mut self.terrain;
        let opening = tally.as_ref().expect("the writer is named").id;
        let used = numbers.acknowledge(Sequence(u64::MAX), &layout.named);
        ((opening, numbers.acknowledged(), used), numbers.take_crowded())
    }

    /// Whether the stream has only ever had one segment, as far as is known. Each saved event then stands for a flush.
    pub fn is_undivided(&self) -> bool {
        let map = &self.terrain.layout.map;
        map.epoch == Epoch(0) && map.segments.len() == 1
    }

    /// Gives something that resolves when the writer has nothing unacknowledged, unless that is so already.
    pub fn flush(&mut self, writer: WriterId, now: Instant) -> Option<oneshot::Receiver<()>> {
        let queue = self.queues.get_mut(&writer)?;
        let (flush, flushed) = oneshot::channel();
        queue.flushes.retain(|flush| !flush.is_closed());
        queue.flushes.push(flush);
        self.gates.hurry(now);
        Some(flushed)
    }

    fn carry_out(&mut self, now: Instant, writer: WriterId, segment: Segment, verdict: Verdict) {
        let Self { queues, terrain, gates, saved, .. } = self;
        let queue = queues.get_mut(&writer).expect("the verdict is on this writer");
        let lane = queue.lane(segment.id).expect("the verdict is on this lane");
        match verdict {
            Verdict::GoOn if !lane.events.is_empty() => {}
            Verdict::GoOn | Verdict::Sealed => {
                queue.close_lane(segment);
                if !terrain.layout.has(segment) {
                    place_waiting(writer, queue, terrain, gates, now);
                } else if matches!(verdict, Verdict::Sealed) {
                    terrain.sealed.insert(segment.id);
                }
            }
            Verdict::Resend | Verdict::ResendLater => {
                if matches!(verdict, Verdict::ResendLater) {
                    gates.shut(segment.container, now);
                }
                lane.start_again(terrain.passes.advance());
                let since = lane.events.front().map_or(now, |oldest| oldest.accepted_at);
                gates.enqueue(segment.container, (writer, segment.id), since);
            }
            Verdict::Fenced(term) => {
                queue.abandon_lanes();
                terrain.outbid = Some(term.number);
            }
            Verdict::Fail(cause) => queue.stop(cause),
        }
        // Appends that are on their way may be refused too, and until then their outcome is unknown.
        if queue.is_stopped() && !queue.awaits_answers() {
            queue.fail();
        }
        queue.note_answer();
        if queue.is_empty() {
            // This ends its flushes, and no flush may end before the acknowledgements that it covers.
            Pending::acknowledge_all(saved.drain(..));
            queues.remove(&writer);
        }
    }

    /// Places every event that was waiting for a later epoch, a term or a lookup.
    fn place_all_waiting(&mut self, now: Instant) {
        let Self { queues, terrain, gates, .. } = self;
        queues.retain(|&writer, queue| {
            place_waiting(writer, queue, terrain, gates, now);
            if queue.is_stopped() && !queue.awaits_answers() {
                queue.fail();
            }
            !queue.is_empty()
        });
    }
}

impl Appender for Writers {
    fn due(&self) -> Option<Instant> {
        self.gates.due()
    }

    fn take(&mut self, now: Instant) -> Vec<Parcel> {
        let mut parcels = Vec::new();
        self.gates.release(now, |(writer, segment), dose| {
            let Some(queue) = self.queues.get_mut(&writer).filter(|queue| !queue.is_stopped()) else {
                return 0;
            };
            let acknowledged = queue.acknowledged();
            let Some(lane) = queue.lane(segment) else { return 0 };
            let Terrain { tally, numbers, layout, term, .. } = &mut self.terrain;
            let opening = tally.as_ref().map(|tally| {
                let used = numbers.acknowledge(acknowledged, &layout.named);
                numbers.note_sending(lane.segment);
                Opening { id: tally.id, term: *term, used, ..Opening::default() }
            });
            let stamp = self.clocks.get(&lane.segment.container).unwrap_or(&self.first_clock).stamp(now);
            let appends = std::iter::from_fn(|| lane.send(writer, opening, acknowledged, dose, stamp));
            let before = parcels.len();
            parcels.extend(appends.take(if dose == Dose::All { usize::MAX } else { 1 }));
            parcels[before..].iter().map(|parcel| parcel.ticket.append.bytes).sum()
        });
        if !parcels.is_empty() {
            self.lingering_bytes = 0;
        }
        parcels
    }

    fn answer(&mut self, now: Instant, ticket: Ticket, outcome: Outcome) {
        let Source::Writer(append) = ticket.append.source else {
            unreachable!("only writers' appends are sent")
        };
        self.gates.answered(ticket, matches!(outcome, Outcome::Mark(_) | Outcome::Fenced(_)), now);
        // Its events have left their lanes, and a later term accounts for them.
        if append.opening.is_some_and(|opening| opening.term != self.terrain.term) {
            return;
        }
        let Some(queue) = self.queues.get_mut(&append.writer) else { return };
        let Some(lane) = queue.lane(ticket.append.segment) else { return };
        let (segment, saved_before) = (lane.segment, self.saved.len());
        let verdict = judge(lane, &append, ticket.pass, &outcome, &mut self.saved);
        let saved = &self.saved[saved_before..];
        if let (Some(tally), Outcome::Mark(mark)) = (&mut self.terrain.tally, outcome) {
            tally.note_answer(segment.container, &append, mark, saved);
        }
        queue.note_saved(saved.len(), self.terrain.tally.as_ref());
        self.carry_out(now, append.writer, segment, verdict);
    }

    fn take_errand(&mut self) -> Option<Box<dyn FnOnce()>> {
        // It is taken even if it has been emptied, or an idle writer would keep room for its largest answer.
        let saved = Some(std::mem::take(&mut self.saved)).filter(|saved| !saved.is_empty())?;
        Some(Box::new(|| Pending::acknowledge_all(saved)))
    }

    fn set_clock(&mut self, container: ContainerId, clock: StoreClock) {
        self.clocks.insert(container, clock);
    }

    fn on_routes_changed(&mut self, now: Instant) {
        self.gates.reopen(now);
    }

    fn outdated(&self) -> Option<Epoch> {
        (!self.terrain.sealed.is_empty() && !self.is_idle()).then_some(self.terrain.layout.map.epoch)
    }

    fn adopt(&mut self, now: Instant, layout: Layout) {
        let terrain = &mut self.terrain;
        terrain.sealed.retain(|&id| layout.map.segments.iter().any(|segment| segment.id == id));
        terrain.skip_through = terrain.skip_through.map(|known| known.max(layout.named.highest_flushed));
        if terrain.term > 0 {
            // No one else has stored anything since the term began, or else an append will be told so.
            terrain.layout.map = layout.map;
        } else {
            terrain.outbid = terrain.outbid.max(layout.named.term_to_outbid);
            terrain.layout = layout;
        }
        self.place_all_waiting(now);
    }

    fn bid(&self) -> Option<Bid> {
        let (outbid, opening) = (self.terrain.outbid?, self.terrain.tally.as_ref()?.id);
        let oldest = self.queues.values().next()?.oldest()?;
        Some(Bid { opening, above: outbid.max(self.terrain.term), oldest })
    }

    fn begin_term(&mut self, now: Instant, term: Term, stored: Stored) {
        let terrain = &mut self.terrain;
        terrain.tally.iter_mut().for_each(|tally| tally.note_term(&stored.counters));
        terrain.skip_through = terrain.skip_through.map(|known| known.max(stored.highest_flushed));
        (terrain.term, terrain.outbid, terrain.layout.named) = (term.number, None, stored);
        self.place_all_waiting(now);
    }

    fn needs_lookup(&self) -> bool {
        let Terrain { tally, outbid, .. } = &self.terrain;
        tally.is_some() && outbid.is_none() && self.queues.values().any(|queue| queue.needs_lookup)
    }

    fn lookup(&self) -> Option<Lookup> {
        Some(self.queues.values().next().filter(|_| self.needs_lookup())?.lookup(&self.terrain))
    }

    fn note_looked_up(&mut self, now: Instant, found: LookedUp) {
        if let Some(queue) = self.queues.values_mut().next() {
            queue.note_looked_up(found);
        }
        self.place_all_waiting(now);
    }

    fn has_waited_since(&self, cutoff: Instant) -> bool {
        self.queues.values().any(|queue| queue.has_waited_since(cutoff))
    }

    fn give_up(&mut self, cutoff: Instant, cause: &Error) {
        let overdue = self.queues.extract_if(|_, queue| queue.has_waited_since(cutoff));
        for (_, mut queue) in overdue {
            queue.stop(cause.clone());
            queue.fail();
        }
    }

    fn is_idle(&self) -> bool {
        self.queues.is_empty()
    }
}

/// Moves what the outcome proves stored to `saved`, and decides about the rest.
fn judge(
    lane: &mut Lane,
    append: &Sequenced,
    pass: Option<Pass>,
    outcome: &Outcome,
    saved: &mut Vec<Pending>,
) -> Verdict {
    let unknown = matches!(outcome, Outcome::Failed(error) if error.kind() == ErrorKind::Unknown);
    let in_doubt = lane.answered(append, unknown);
    if let Some(append_bytes) = smaller_append_bytes(outcome) {
        lane.append_bytes = append_bytes;
    }
    let (leads, current) = (lane.is_led_by(append), pass == Some(lane.pass));
    match outcome {
        &Outcome::Mark(Mark { sequence, sealed, .. }) => {
            lane.take_through(sequence, saved);
            // A higher mark may have expired. The store rules that out only for this append's own stamps, so the
            // answer speaks for the whole lane only if this append leads it.
            if sealed && leads {
                Verdict::Sealed
            } else if current && sequence < append.last && !lane.events.is_empty() {
                Verdict::Resend
            } else {
                Verdict::GoOn
            }
        }
        &Outcome::Fenced(term) => Verdict::Fenced(term),
        Outcome::Stale if leads && in_doubt => {
            Verdict::Fail(Error::Forgotten("an event whose acknowledgement was lost".into()))
        }
        Outcome::Failed(error) if error.is_refusal() => Verdict::Fail(error.clone()),
        Outcome::Stale | Outcome::Failed(_) if current => Verdict::ResendLater,
        Outcome::Stale | Outcome::Failed(_) => Verdict::GoOn,
        Outcome::Shadow { .. } | Outcome::Ended => {
            Verdict::Fail(Error::Interrupted("a host answered a writer as if it were a transaction".into()))
        }
    }
}

fn place_waiting(
    writer: WriterId,
    queue: &mut Queue,
    terrain: &mut Terrain,
    gates: &mut Gates<(WriterId, SegmentId)>,
    now: Instant,
) {
    for segment in queue.place_waiting(terrain) {
        gates.enqueue(segment.container, (writer, segment.id), now);
    }
}
