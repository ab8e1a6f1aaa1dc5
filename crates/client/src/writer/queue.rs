//! One writer's unacknowledged events, and the rule that keeps them in order across scales.
//!
//! A writer's lanes never overlap in keys. So a successor gets a lane only when every older segment that overlaps
//! it has given its last word on this writer's events. Until then events for it wait, and then they enter in
//! sequence order. A mark in any segment therefore vouches for all the writer's earlier events in its range.
//!
//! All the events of a named writer also wait while it needs a term, and are then judged by what that has found stored.
//! One whose number is older than that tells of waits for a lookup, and so do all behind it.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use anabranch_model::{Error, Segment, SegmentId, Sequence};
use anabranch_wire::calls::events::MAX_CALL_ITEMS;
use tokio::sync::oneshot;

use super::lane::{Lane, Pending};
use super::numbers::Numbers;
use super::tally::Tally;
use crate::append::{Layout, LookedUp, Lookup, Number, Pass};

pub type Failure = Arc<Fates>;

/// What has become of a writer's events. It outlives the writer's queue.
#[derive(Default)]
pub struct Fates {
    /// Why a writer has stopped, once it has.
    pub cause: OnceLock<Error>,
    /// How many of its events have failed, and cannot have been stored.
    pub unstored: AtomicU64,
    /// How many are in the store.
    pub saved: AtomicU64,
    /// How many a named writer is known to have stored itself, and to have skipped. See [`Tally`].
    pub stored: AtomicU64,
    pub skipped: AtomicU64,
}

impl Fates {
    /// How many events are known to be in the store, or known never to get there.
    pub fn settled(&self) -> u64 {
        self.saved.load(Relaxed) + self.unstored.load(Relaxed)
    }
}

/// What all of a stream's writers know of its segments.
pub struct WriterSegments {
    pub layout: Layout,
    /// Segments of the layout that have been found sealed.
    pub sealed: BTreeSet<SegmentId>,
    pub passes: Pass,
    /// A named writer shares nothing with others, and has this too.
    pub tally: Option<Tally>,
    pub numbers: Numbers,
    /// The number of its latest term, or 0 if it has had none.
    pub term: u64,
    /// While it needs another: the number of the highest that it has heard of.
    pub outbid: Option<u64>,
}

impl WriterSegments {
    fn judge(&self, pending: &Pending) -> Number {
        match (self.layout.named.judge(pending.sequence), &pending.looked_up) {
            (Number::Old, Some((Number::Used, _))) => Number::Used,
            (Number::Old, Some((number, searched))) if searched.term == self.term => *number,
            (number, _) => number,
        }
    }
}

pub struct Queue {
    /// In key order, and none empty.
    lanes: Vec<Lane>,
    /// In sequence order.
    waiting: Vec<Pending>,
    /// One of those has an old number that must be looked up.
    pub needs_lookup: bool,
    /// Worked out once between answers, since that looks at every lane.
    acknowledged: Option<Sequence>,
    failure: Failure,
    /// Dropped with the queue, which ends their waits.
    pub flushes: Vec<oneshot::Sender<()>>,
}

impl Queue {
    pub fn new(failure: Failure) -> Self {
        Self {
            lanes: Vec::with_capacity(1),
            waiting: Vec::new(),
            needs_lookup: false,
            acknowledged: None,
            failure,
            flushes: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty() && self.waiting.is_empty()
    }

    /// Takes the writer's next event. Gives the segment of its lane, if that had nothing else to send.
    pub fn place(&mut self, pending: Pending, writer_segments: &mut WriterSegments) -> Option<Segment> {
        let hash = pending.event.key_hash();
        let number = writer_segments.judge(&pending);
        let may_go = writer_segments.outbid.is_none() && !self.needs_lookup && !self.is_stopped();
        let pending = match number {
            Number::Used => {
                writer_segments.tally.iter_mut().for_each(|tally| tally.note_found_stored(&pending));
                self.note_saved(1, writer_segments.tally.as_ref());
                pending.acknowledge();
                return None;
            }
            Number::Unused if may_go => pending.unstored(),
            Number::Unused | Number::Old => {
                self.needs_lookup |= number == Number::Old;
                self.waiting.push(pending);
                return None;
            }
        };
        let target = *writer_segments.layout.map.segment_for(hash);
        let index = self.first_lane_from(target);
        let overlapping = self.lanes.get(index).filter(|lane| lane.segment.range.overlaps(target.range));
        if writer_segments.sealed.contains(&target.id)
            || overlapping.is_some_and(|lane| lane.segment != target)
        {
            self.waiting.push(pending);
            return None;
        }
        if overlapping.is_none() {
            self.lanes.insert(index, Lane::new(target, writer_segments.passes.advance()));
        }
        let lane = &mut self.lanes[index];
        let woken = lane.is_all_sent().then_some(target);
        lane.events.push_back(pending);
        woken
    }

    /// Gives the segments whose lanes now have something to send.
    pub fn place_waiting(&mut self, writer_segments: &mut WriterSegments) -> Vec<Segment> {
        if writer_segments.outbid.is_some() {
            return Vec::new();
        }
        self.needs_lookup = false;
        let waiting = std::mem::take(&mut self.waiting);
        waiting.into_iter().filter_map(|pending| self.place(pending, writer_segments)).collect()
    }

    /// For its first old numbers: as many as one call can hold, and as have been searched for equally far.
    pub fn lookup(&self, writer_segments: &WriterSegments) -> Lookup {
        let old = || self.waiting.iter().filter(|pending| writer_segments.judge(pending) == Number::Old);
        let (first, term) = (old().next(), writer_segments.term);
        let last_search = |pending: &Pending| pending.looked_up.as_ref().map(|(_, it)| Arc::as_ptr(it));
        let alike = old().take_while(|pending| Some(last_search(pending)) == first.map(last_search));
        let numbers = Vec::from_iter(alike.map(|pending| pending.sequence).take(MAX_CALL_ITEMS));
        let since = |container| first?.looked_up.as_ref()?.1.pages.get(&container).copied();
        let places =
            first.into_iter().flat_map(|first| writer_segments.layout.named.places_for(first.sequence));
        let places = places.map(|place| (place, since(place.0).unwrap_or_default())).collect();
        Lookup { term, numbers, places }
    }

    pub fn note_looked_up(&mut self, LookedUp { numbers, searched }: LookedUp) {
        let searched = Arc::new(searched);
        for (sequence, is_used) in numbers {
            if let Ok(place) = self.waiting.binary_search_by_key(&sequence, |pending| pending.sequence) {
                let number = if is_used { Number::Used } else { Number::Unused };
                self.waiting[place].looked_up = Some((number, searched.clone()));
            }
        }
    }

    /// For a lane that overlaps no other.
    pub fn add_lane(&mut self, lane: Lane) {
        self.lanes.insert(self.first_lane_from(lane.segment), lane);
    }

    pub fn lane(&mut self, segment: SegmentId) -> Option<&mut Lane> {
        self.lanes.iter_mut().find(|lane| lane.segment.id == segment)
    }

    /// Ends a lane that is empty, or whose segment will store no more of it.
    pub fn close_lane(&mut self, segment: Segment) {
        let lane = self.lanes.remove(self.first_lane_from(segment));
        if !lane.events.is_empty() {
            self.waiting.extend(lane.into_unstored());
            self.waiting.sort_by_key(|pending| pending.sequence);
        }
    }

    /// Ends every lane, since their term is over. The next one finds out which of their events were stored.
    pub fn abandon_lanes(&mut self) {
        self.waiting.extend(self.lanes.drain(..).flat_map(Lane::into_abandoned));
        self.waiting.sort_by_key(|pending| pending.sequence);
    }

    pub fn has_waited_since(&self, cutoff: Instant) -> bool {
        self.fronts().any(|pending| pending.accepted_at <= cutoff)
    }

    /// All the writer's events up to this one are stored. One that fails takes the rest of the queue with it.
    pub fn acknowledged(&mut self) -> Sequence {
        *self.acknowledged.insert(self.acknowledged.unwrap_or_else(|| self.before_oldest()))
    }

    pub fn oldest(&self) -> Option<Sequence> {
        self.fronts().map(|pending| pending.sequence).min()
    }

    /// The event before the oldest that is unacknowledged.
    pub fn before_oldest(&self) -> Sequence {
        self.fronts().map(|pending| pending.after).min().unwrap_or_default()
    }

    /// Counts events that are about to be acknowledged.
    pub fn note_saved(&self, events: usize, tally: Option<&Tally>) {
        self.failure.saved.fetch_add(events as u64, Relaxed);
        tally.inspect(|tally| tally.publish(&self.failure));
    }

    pub fn note_answer(&mut self) {
        self.acknowledged = None;
    }

    fn fronts(&self) -> impl Iterator<Item = &Pending> {
        self.lanes.iter().filter_map(|lane| lane.events.front()).chain(self.waiting.first())
    }

    /// Nothing more is sent after this.
    pub fn stop(&mut self, cause: Error) {
        self.failure.cause.get_or_init(|| cause);
    }

    pub fn is_stopped(&self) -> bool {
        self.failure.cause.get().is_some()
    }

    pub fn awaits_answers(&self) -> bool {
        self.lanes.iter().flat_map(|lane| &lane.events).any(Pending::is_unanswered)
    }

    /// Fails all that is left, if the writer has stopped.
    pub fn fail(&mut self) {
        let Some(cause) = self.failure.cause.get() else { return };
        for pending in self.lanes.drain(..).flat_map(|lane| lane.events).chain(self.waiting.drain(..)) {
            self.failure.unstored.fetch_add(u64::from(!pending.may_be_stored()), Relaxed);
            pending.fail(cause);
        }
    }

    fn first_lane_from(&self, segment: Segment) -> usize {
        self.lanes.partition_point(|lane| lane.segment.range.end() <= segment.range.start())
    }
}
