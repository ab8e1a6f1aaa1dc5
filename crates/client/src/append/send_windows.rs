//! Decides when lanes may send.
//!
//! While a container fails, its lanes are held, and only a *probe* goes out: a copy of one small append, and one at a
//! time. The sender pauses between probes. Once one is taken, or the container has moved, the lanes take turns within a
//! window that doubles with each round trip. So a host that is throttling is not sent the whole backlog for each little
//! that it can take. The lane that has waited longest goes first, so none starves.
//!
//! Writers' lanes also take turns while their container's [congestion window](super::congestion) is full.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anabranch_model::ContainerId;
use anabranch_wire::calls::events::MAX_APPEND_BYTES;

use super::InFlightAppend;
use super::congestion::CongestionWindows;
use crate::transport::Resume;
use crate::tuning::SHORTEST_RETRY_PAUSE;

/// How the sender paces the probes of containers that fail.
pub trait Probing {
    /// Holds back the probe that is due, if one is, and gives since when the container has been failing.
    fn pause(&mut self, container: ContainerId) -> Option<Instant>;
    fn resume(&mut self, container: ContainerId, why: Resume, now: Instant);
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SendLimit {
    All,
    /// The next append. It gives since when the next lane has waited, if there is one.
    One(Option<Instant>),
    Probe,
}

pub struct SendWindows<L> {
    ready: Vec<(ContainerId, L, Instant)>,
    due: Option<Instant>,
    /// A container that is not here has its gate wide open.
    held: BTreeMap<ContainerId, Held<L>>,
    /// `None` for a transaction, whose appends a host may hold on purpose.
    congestion: Option<CongestionWindows>,
}

struct Held<L> {
    /// Each lane, and since when it has waited, in both orders.
    lanes: BTreeMap<L, Instant>,
    turns: BTreeSet<(Instant, L)>,
    gate: Gate,
}

impl<L: Copy + Ord> Held<L> {
    fn new(gate: Gate) -> Self {
        Self { lanes: BTreeMap::new(), turns: BTreeSet::new(), gate }
    }

    fn add(&mut self, lane: L, since: Instant) {
        let since = self.remove(lane).map_or(since, |earlier| earlier.min(since));
        self.lanes.insert(lane, since);
        self.turns.insert((since, lane));
    }

    fn remove(&mut self, lane: L) -> Option<Instant> {
        self.lanes.remove(&lane).inspect(|since| _ = self.turns.remove(&(*since, lane)))
    }
}

enum Gate {
    /// `next_probe` is `None` while one is unanswered, and during the pause after that.
    Shut {
        since: Instant,
        next_probe: Option<Instant>,
    },
    Ajar {
        since: Instant,
        window_bytes: u64,
        flying_bytes: u64,
    },
}

impl Gate {
    fn shut(since: Instant, now: Instant) -> Self {
        Self::Shut { since, next_probe: Some(now + SHORTEST_RETRY_PAUSE) }
    }

    fn ajar(now: Instant) -> Self {
        Self::Ajar { since: now, window_bytes: MAX_APPEND_BYTES as u64, flying_bytes: 0 }
    }

    fn due(&self, is_congested: bool) -> Option<Instant> {
        match self {
            Self::Shut { next_probe, .. } => *next_probe,
            Self::Ajar { since, window_bytes, flying_bytes } => {
                (flying_bytes < window_bytes && !is_congested).then_some(*since)
            }
        }
    }

    fn send_limit(&self, next_since: Option<Instant>) -> SendLimit {
        match self {
            Self::Shut { .. } => SendLimit::Probe,
            Self::Ajar { .. } => SendLimit::One(next_since),
        }
    }

    fn note_sent(&mut self, bytes: u32) {
        match self {
            Self::Shut { next_probe, .. } => *next_probe = None,
            Self::Ajar { flying_bytes, .. } => *flying_bytes += u64::from(bytes),
        }
    }
}

impl<L: Copy + Ord> SendWindows<L> {
    pub fn new() -> Self {
        Self { ready: Vec::new(), due: None, held: BTreeMap::new(), congestion: None }
    }

    /// Every answer must then be given to [`SendWindows::note_round_trip`] too.
    pub fn with_congestion_windows() -> Self {
        Self { congestion: Some(CongestionWindows::default()), ..Self::new() }
    }

    pub fn note_round_trip(&mut self, container: ContainerId, bytes: u64, stored_in: Option<Duration>) {
        let Some(congestion) = &mut self.congestion else { return };
        congestion.note_answered(container, bytes, stored_in);
        if !self.held.contains_key(&container) {
            congestion.forget_if_idle(container);
        }
    }

    /// Notes that a lane has something to send. If that is an old event again, `due` is when it was first.
    pub fn enqueue(&mut self, container: ContainerId, lane: L, due: Instant) {
        match self.held.get_mut(&container) {
            Some(held) => held.add(lane, due),
            None => {
                self.ready.push((container, lane, due));
                self.hurry(due);
            }
        }
    }

    /// Forgets a lane that has left its container.
    pub fn withdraw(&mut self, container: ContainerId, lane: L) {
        self.ready.retain(|&(_, other, _)| other != lane);
        self.held.get_mut(&container).map(|held| held.remove(lane));
    }

    pub fn hurry(&mut self, due: Instant) {
        if !self.ready.is_empty() {
            self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
        }
    }

    pub fn shut(&mut self, container: ContainerId, now: Instant) {
        let shut = || Gate::shut(now, now);
        let held = self.held.entry(container).or_insert_with(|| {
            let mut held = Held::new(shut());
            let ready = self.ready.extract_if(.., |(other, ..)| *other == container);
            ready.for_each(|(_, lane, due)| held.add(lane, due));
            held
        });
        if matches!(held.gate, Gate::Ajar { .. }) {
            held.gate = shut();
        }
    }

    /// Notes an answer. `served` says that it came from a container that is taking appends.
    pub fn answered(&mut self, ticket: InFlightAppend, served: bool, now: Instant) {
        let Some(Held { gate, .. }) = self.held.get_mut(&ticket.append.container) else { return };
        let (bytes, is_probe) = (ticket.append.bytes, ticket.is_probe);
        match gate {
            // A throttled host answers what it queued long ago while it refuses all that is new.
            Gate::Shut { .. } if served && is_probe => *gate = Gate::ajar(now),
            Gate::Shut { since, .. } if is_probe => *gate = Gate::shut(*since, now),
            Gate::Ajar { window_bytes, flying_bytes, .. } if !is_probe => {
                *flying_bytes = flying_bytes.saturating_sub(bytes.into());
                *window_bytes += if served { bytes.into() } else { 0 };
            }
            Gate::Shut { .. } | Gate::Ajar { .. } => {}
        }
    }

    pub fn is_wide_open(&self, container: ContainerId) -> bool {
        !self.held.contains_key(&container)
    }

    pub fn ready_lanes(&self) -> usize {
        self.ready.len()
    }

    pub fn due(&self) -> Option<Instant> {
        let gates = self.held.iter().filter_map(|(&it, held)| held.gate.due(is_full(&self.congestion, it)));
        gates.chain(self.due).min()
    }

    /// Has each lane that is due `send`. That gives the bytes sent, and since when the lane has waited if it may have more.
    pub fn release(&mut self, now: Instant, mut send: impl FnMut(L, SendLimit) -> (u32, Option<Instant>)) {
        let Self { ready, held, congestion, .. } = self;
        if self.due.take_if(|due| *due <= now).is_some() {
            for (container, lane, due) in ready.drain(..) {
                if is_full(congestion, container) {
                    held.entry(container).or_insert_with(|| Held::new(Gate::ajar(now))).add(lane, due);
                } else {
                    let (bytes, _) = send(lane, SendLimit::All);
                    congestion.iter_mut().for_each(|it| it.note_sent(container, bytes));
                }
            }
        }
        held.retain(|&container, held| {
            while held.gate.due(is_full(congestion, container)).is_some_and(|due| due <= now) {
                let Some(&(since, lane)) = held.turns.first() else {
                    congestion.iter_mut().for_each(|it| it.forget_if_idle(container));
                    return false;
                };
                held.remove(lane);
                let send_limit = held.gate.send_limit(held.turns.first().map(|(since, _)| *since));
                if let (bytes @ 1.., next_since) = send(lane, send_limit) {
                    held.gate.note_sent(bytes);
                    congestion.iter_mut().for_each(|it| it.note_sent(container, bytes));
                    let since = if send_limit == SendLimit::Probe { Some(since) } else { next_since };
                    since.into_iter().for_each(|since| held.add(lane, since));
                }
            }
            true
        });
    }
}

fn is_full(congestion: &Option<CongestionWindows>, container: ContainerId) -> bool {
    congestion.as_ref().is_some_and(|it| it.is_full(container))
}

impl<L> Probing for SendWindows<L> {
    fn pause(&mut self, container: ContainerId) -> Option<Instant> {
        let Gate::Shut { since, next_probe } = &mut self.held.get_mut(&container)?.gate else { return None };
        next_probe.take().map(|_| *since)
    }

    fn resume(&mut self, container: ContainerId, why: Resume, now: Instant) {
        if why == Resume::Moved {
            self.congestion.iter_mut().for_each(|it| it.open(container));
        }
        if let Some(Held { gate, .. }) = self.held.get_mut(&container)
            && let Gate::Shut { since, .. } = *gate
        {
            *gate = match why {
                Resume::Moved => Gate::ajar(now),
                Resume::Retry => Gate::Shut { since, next_probe: Some(now) },
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::{Offset, SegmentId};
    use anabranch_wire::calls::events::{Append, Source};

    use super::*;
    use crate::append::Pass;
    use crate::testing::{SECOND, some_instant};

    const CONTAINER: ContainerId = ContainerId(0);
    const APPEND_BYTES: u32 = MAX_APPEND_BYTES as u32 / 2;

    fn ticket(pass: Option<Pass>) -> InFlightAppend {
        let source = Source::Shadow {
            txn: Default::default(),
            participant: Default::default(),
            offset: Offset(0),
            permit: Default::default(),
        };
        InFlightAppend {
            append: Append {
                container: CONTAINER,
                segment: SegmentId(0),
                bytes: APPEND_BYTES,
                source,
                caller: Default::default(),
            },
            pass: pass.unwrap_or_default(),
            is_probe: pass.is_none(),
        }
    }

    /// The lanes that send, each of which has no end of appends.
    fn turns(send_windows: &mut SendWindows<char>, now: Instant) -> String {
        let mut turns = String::new();
        send_windows.release(now, |lane, send_limit| {
            assert!(send_limit != SendLimit::All, "the whole backlog was sent");
            turns.push(lane);
            (APPEND_BYTES, Some(now))
        });
        turns
    }

    #[test]
    fn a_probe_waits_for_the_answer_to_the_last_and_then_for_the_end_of_its_pause() {
        let (mut windows, start) = (SendWindows::new(), some_instant());
        windows.shut(CONTAINER, start);
        windows.enqueue(CONTAINER, 'a', start);
        for now in (1..4).map(|turn| start + SECOND * turn) {
            assert_eq!((windows.pause(CONTAINER), windows.due()), (Some(start), None));
            windows.resume(ContainerId(1), Resume::Moved, now);
            assert_eq!(turns(&mut windows, now), "");
            windows.resume(CONTAINER, Resume::Retry, now);
            assert_eq!((turns(&mut windows, now), windows.due()), ("a".into(), None));
            windows.answered(ticket(None), false, now);
        }
    }

    #[test]
    fn after_a_failure_the_lanes_that_have_waited_longest_send_in_a_window_that_doubles() {
        let (mut send_windows, start) = (SendWindows::new(), some_instant());
        let since = |lane: char| start + SECOND * ('z' as u32 - lane as u32);
        ('a'..='p').for_each(|lane| send_windows.enqueue(CONTAINER, lane, since(lane)));
        send_windows.shut(CONTAINER, start);
        let now = start + SECOND * 100;
        assert_eq!(turns(&mut send_windows, now), "p");
        send_windows.answered(ticket(None), true, now);
        for expected in ["po", "nmlk", "jihgfedc"] {
            assert_eq!(turns(&mut send_windows, now), expected);
            assert_eq!(send_windows.due(), None);
            expected.chars().for_each(|_| send_windows.answered(ticket(Some(Pass::default())), true, now));
        }

        send_windows.shut(CONTAINER, now);
        send_windows.enqueue(CONTAINER, 'd', since('d'));
        send_windows.answered(ticket(None), true, now);
        assert_eq!(turns(&mut send_windows, now), "db");
    }
}
