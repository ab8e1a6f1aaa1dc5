//! One writer's unacknowledged events for one segment, and what is known of each one's fate.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Error, Event, Result, Segment, Sequence, Timestamp, WriterId};
use anabranch_wire::calls::events::{Append, MAX_APPEND_BYTES, Opening, Sequenced, Source};
use anabranch_wire::used_numbers::Gaps;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::append::{InFlightAppend, Number, OutgoingAppend, Pass, Searched, SendLimit};
use crate::tuning::{LONGEST_OVERTAKING, SMALL_APPEND_BYTES};

pub struct Pending {
    pub sequence: Sequence,
    /// The event that the writer was given before this one, or 0.
    pub after: Sequence,
    pub event: Event,
    pub accepted_at: Instant,
    /// What a lookup has found of an old number.
    pub looked_up: Option<(Number, Arc<Searched>)>,
    ack: oneshot::Sender<Result<()>>,
    room: Option<OwnedSemaphorePermit>,
    stamp: Timestamp,
    /// How many copies have been sent and not answered.
    unanswered: u32,
    /// The outcome of some copy will never be known.
    in_doubt: bool,
}

impl Pending {
    pub fn new(
        after: Sequence,
        sequence: Sequence,
        event: Event,
        accepted_at: Instant,
        room: Option<OwnedSemaphorePermit>,
    ) -> (Self, oneshot::Receiver<Result<()>>) {
        let (ack, acked) = oneshot::channel();
        let (stamp, unanswered, in_doubt) = (Timestamp::default(), 0, false);
        let looked_up = None;
        (
            Self { sequence, after, event, accepted_at, looked_up, ack, room, stamp, unanswered, in_doubt },
            acked,
        )
    }

    pub fn is_unanswered(&self) -> bool {
        self.unanswered > 0
    }

    pub fn may_be_stored(&self) -> bool {
        self.unanswered > 0 || self.in_doubt
    }

    /// For an event that is now known not to be stored, and whose copies never will be.
    pub fn unstored(self) -> Self {
        Self { unanswered: 0, in_doubt: false, ..self }
    }

    pub fn acknowledge(self) {
        _ = self.ack.send(Ok(()));
    }

    /// Their room is given back in one piece, so that a writer that waits for it is woken once.
    pub fn acknowledge_all(saved: impl IntoIterator<Item = Self>) {
        let rooms = saved.into_iter().filter_map(|mut pending| {
            let room = pending.room.take();
            pending.acknowledge();
            room
        });
        drop(rooms.reduce(|mut all, room| {
            all.merge(room);
            all
        }));
    }

    /// The error's kind is true of this event, whatever it was of the one that caused it.
    pub fn fail(self, cause: &Error) {
        let error = match (self.may_be_stored(), cause) {
            (true, _) => cause.clone().in_doubt(),
            (false, Error::Forgotten(_)) => {
                Error::Unavailable("the writer stopped before this event was stored".into())
            }
            (false, _) => cause.clone().without_effect(),
        };
        _ = self.ack.send(Err(error));
    }
}

pub struct Lane {
    pub segment: Segment,
    /// In sequence order. An event leaves only when its fate in this segment is final.
    pub events: VecDeque<Pending>,
    /// How many of them this pass has sent.
    sent: usize,
    pub pass: Pass,
    /// Appends of earlier passes were another lane's. A map that comes late can bring a segment back for the same events.
    first_pass: Pass,
    /// Appends are no larger than this, unless one event is.
    pub append_bytes: usize,
    /// Its unsent events wait for the answers to those before them.
    is_held_back: bool,
}

impl Lane {
    pub fn new(segment: Segment, pass: Pass) -> Self {
        Self {
            segment,
            events: VecDeque::with_capacity(1),
            sent: 0,
            pass,
            first_pass: pass,
            append_bytes: MAX_APPEND_BYTES,
            is_held_back: false,
        }
    }

    pub fn is_all_sent(&self) -> bool {
        self.sent == self.events.len()
    }

    pub fn unsent_since(&self) -> Option<Instant> {
        self.events.get(self.sent).map(|pending| pending.accepted_at)
    }

    /// For a container that is late. Holds further events back, as Nagle's algorithm does, if a little is unanswered.
    /// They would go by a connection, at three times the packets. Returns whether it has.
    pub fn hold_back(&mut self) -> bool {
        let mut unanswered_bytes = 0;
        self.is_held_back = self.sent > 0
            && self.events.range(..self.sent).all(|pending| {
                unanswered_bytes += pending.event.encoded().len();
                unanswered_bytes < SMALL_APPEND_BYTES
            });
        self.is_held_back
    }

    /// Gives `true` once, when what was held back may go.
    pub fn release(&mut self) -> bool {
        self.sent == 0 && std::mem::take(&mut self.is_held_back)
    }

    pub fn start_again(&mut self, pass: Pass) {
        (self.sent, self.pass) = (0, pass);
    }

    /// The next append, if anything is unsent. An event keeps its stamp for as long as it may have been stored.
    ///
    /// While lanes take turns, it has no event that is much newer than the next lane's backlog.
    pub fn send(
        &mut self,
        writer: WriterId,
        opening: Option<Opening>,
        acknowledged: Sequence,
        send_limit: SendLimit,
        stamp: Timestamp,
    ) -> Option<OutgoingAppend> {
        let (from, most_bytes) =
            if send_limit == SendLimit::Probe { (0, 0) } else { (self.sent, self.append_bytes) };
        let oldest = self.unsent_since()?;
        let newest = match send_limit {
            SendLimit::One(next_since) => next_since.map(|since| since.max(oldest) + LONGEST_OVERTAKING),
            SendLimit::All | SendLimit::Probe => None,
        };
        let has_turn = |pending: &Pending| newest.is_none_or(|newest| pending.accepted_at <= newest);
        let first = self.events[from].sequence;
        let previous = from.checked_sub(1).map_or(Sequence(0), |before| self.events[before].sequence);
        let (mut opening, mut most_events) = (opening, usize::MAX);
        if let Some(opening) = &mut opening {
            let mut bytes = 0;
            let fitting = self.events.range(from..).take_while(|pending| {
                let before = bytes;
                bytes += pending.event.encoded().len();
                before == 0 || (bytes <= most_bytes && has_turn(pending))
            });
            (opening.gaps, most_events) = Gaps::of(fitting.map(|pending| pending.sequence));
        }
        let (oldest_stamp, newest_stamp) = (Timestamp(u64::MAX), Timestamp(0));
        let mut sequenced = Sequenced {
            writer,
            opening,
            previous,
            first,
            last: first,
            acknowledged,
            oldest_stamp,
            newest_stamp,
        };
        let (mut body, mut bytes) = (Vec::with_capacity(1), 0);
        for pending in self.events.range_mut(from..).take(most_events) {
            let encoded = pending.event.encoded();
            if bytes > 0 && (bytes + encoded.len() > most_bytes || !has_turn(pending)) {
                break;
            }
            bytes += encoded.len();
            body.push(encoded.clone());
            if !pending.may_be_stored() {
                pending.stamp = stamp;
            }
            pending.unanswered += 1;
            sequenced.last = pending.sequence;
            sequenced.oldest_stamp = sequenced.oldest_stamp.min(pending.stamp);
            sequenced.newest_stamp = sequenced.newest_stamp.max(pending.stamp);
        }
        let (pass, is_probe) = (self.pass, send_limit == SendLimit::Probe);
        if !is_probe {
            self.sent += body.len();
        }
        let Segment { id: segment, container, .. } = self.segment;
        let source = Source::Writer(sequenced);
        let append = Append { container, segment, bytes: bytes as u32, source, caller: Default::default() };
        Some(OutgoingAppend {
            ticket: InFlightAppend { append, pass, is_probe },
            body,
            max_defer: Duration::ZERO,
        })
    }

    pub fn has_sent(&self, ticket: InFlightAppend) -> bool {
        ticket.pass >= self.first_pass
    }

    /// Notes that an append was answered. Tells whether any of its events is in doubt.
    pub fn answered(&mut self, append: &Sequenced, outcome_unknown: bool) -> bool {
        let from = self.events.partition_point(|pending| pending.sequence < append.first);
        let mut any_in_doubt = false;
        for pending in self.events.range_mut(from..).take_while(|pending| pending.sequence <= append.last) {
            pending.unanswered -= 1;
            pending.in_doubt |= outcome_unknown;
            any_in_doubt |= pending.in_doubt;
        }
        any_in_doubt
    }

    pub fn is_led_by(&self, append: &Sequenced) -> bool {
        self.events.front().is_some_and(|front| front.sequence == append.first)
    }

    pub fn take_through(&mut self, mark: Sequence, saved: &mut Vec<Pending>) {
        let stored = self.events.partition_point(|pending| pending.sequence <= mark);
        saved.extend(self.events.drain(..stored));
        self.sent = self.sent.saturating_sub(stored);
    }

    /// The events that a sealed segment will never store.
    pub fn into_unstored(self) -> impl Iterator<Item = Pending> {
        self.events.into_iter().map(Pending::unstored)
    }

    /// Its events, when no more answers will be heeded.
    pub fn into_abandoned(self) -> impl Iterator<Item = Pending> {
        self.events.into_iter().map(|it| Pending { unanswered: 0, in_doubt: it.may_be_stored(), ..it })
    }
}
