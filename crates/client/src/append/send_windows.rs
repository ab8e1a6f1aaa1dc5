//! Decides when lanes may send.
//!
//! While a container fails, its lanes are held, and only a *probe* goes out: a copy of one small append, and one at a
//! time. The sender pauses between probes. Once one is taken, or the container has moved, the lanes take turns within a
//! window that doubles with each round trip. So a host that is throttling is not sent the whole backlog for each little
//! that it can take. The lane that has waited longest goes first, so none starves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anabranch_model::ContainerId;
use anabranch_wire::calls::events::MAX_APPEND_BYTES;

use super::InFlightAppend;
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
    /// The next append.
    One,
    Probe,
}

pub struct SendWindows<L> {
    ready: Vec<(ContainerId, L, Instant)>,
    due: Option<Instant>,
    /// A container that is not here has its gate wide open.
    held: BTreeMap<ContainerId, Held<L>>,
}

struct Held<L> {
    /// Each lane, and since when it has waited, in both orders.
    lanes: BTreeMap<L, Instant>,
    turns: BTreeSet<(Instant, L)>,
    gate: Gate,
}

impl<L: Copy + Ord> Held<L> {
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

    fn due(&self) -> Option<Instant> {
        match self {
            Self::Shut { next_probe, .. } => *next_probe,
            Self::Ajar { since, window_bytes, flying_bytes } => {
                (flying_bytes < window_bytes).then_some(*since)
            }
        }
    }

    fn send_limit(&self) -> SendLimit {
        match self {
            Self::Shut { .. } => SendLimit::Probe,
            Self::Ajar { .. } => SendLimit::One,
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
        Self { ready: Vec::new(), due: None, held: BTreeMap::new() }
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
            let mut held = Held { lanes: BTreeMap::new(), turns: BTreeSet::new(), gate: shut() };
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
        self.held.values().filter_map(|held| held.gate.due()).chain(self.due).min()
    }

    /// Has each lane that is due `send`, which gives the bytes sent. A held lane stays until it has nothing to send.
    pub fn release(&mut self, now: Instant, mut send: impl FnMut(L, SendLimit) -> u32) {
        if self.due.take_if(|due| *due <= now).is_some() {
            for (_, lane, _) in self.ready.drain(..) {
                send(lane, SendLimit::All);
            }
        }
        self.held.retain(|_, held| {
            while held.gate.due().is_some_and(|due| due <= now) {
                let Some(&(since, lane)) = held.turns.first() else { return false };
                let send_limit = held.gate.send_limit();
                held.remove(lane);
                if let bytes @ 1.. = send(lane, send_limit) {
                    held.gate.note_sent(bytes);
                    held.add(lane, if send_limit == SendLimit::Probe { since } else { now });
                }
            }
            true
        });
    }
}

impl<L> Probing for SendWindows<L> {
    fn pause(&mut self, container: ContainerId) -> Option<Instant> {
        let Gate::Shut { since, next_probe } = &mut self.held.get_mut(&container)?.gate else { return None };
        next_probe.take().map(|_| *since)
    }

    fn resume(&mut self, container: ContainerId, why: Resume, now: Instant) {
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
            APPEND_BYTES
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
