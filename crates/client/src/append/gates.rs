//! Decides when lanes may send.
//!
//! While a container fails, its lanes are held, and only *probes* go out: copies of one small append. A probe does
//! not wait for the last, which may be stuck at a frozen host. So a backlog is sent once, as soon as it can be taken.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use anabranch_model::ContainerId;

use super::Ticket;
use crate::hosts::Trouble;

const FIRST_PROBE_AFTER: Duration = Duration::from_millis(5);
const SHORTEST_PAUSE: Duration = Duration::from_millis(40);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// Unanswered probes are bounded in bytes, and none counts as less than a 32nd of the bound.
const MAX_PROBING_BYTES: u32 = 8 << 20;
const PROBE_WORTH_BYTES: u32 = MAX_PROBING_BYTES / 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dose {
    All,
    Probe,
}

pub struct Gates<L> {
    ready: Vec<(ContainerId, L)>,
    due: Option<Instant>,
    shut: BTreeMap<ContainerId, Shut<L>>,
}

struct Shut<L> {
    lanes: VecDeque<L>,
    trouble: Trouble,
    probing_bytes: u32,
}

impl<L> Shut<L> {
    fn due(&self) -> Option<Instant> {
        (self.probing_bytes < MAX_PROBING_BYTES).then(|| self.trouble.next_try())
    }
}

impl<L: Copy> Gates<L> {
    pub fn new() -> Self {
        Self { ready: Vec::new(), due: None, shut: BTreeMap::new() }
    }

    /// Notes that a lane has something to send.
    pub fn enqueue(&mut self, container: ContainerId, lane: L, due: Instant) {
        match self.shut.get_mut(&container) {
            Some(shut) => shut.lanes.push_back(lane),
            None => {
                self.ready.push((container, lane));
                self.hurry(due);
            }
        }
    }

    pub fn hurry(&mut self, due: Instant) {
        if !self.ready.is_empty() {
            self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
        }
    }

    pub fn shut(&mut self, container: ContainerId, now: Instant) {
        self.shut.entry(container).or_insert_with(|| Shut {
            lanes: self
                .ready
                .extract_if(.., |(other, _)| *other == container)
                .map(|(_, lane)| lane)
                .collect(),
            trouble: Trouble::new(now, now + FIRST_PROBE_AFTER),
            probing_bytes: 0,
        });
    }

    /// Notes an answer. `served` says that it came from a container that is taking appends.
    pub fn answered(&mut self, ticket: Ticket, served: bool, now: Instant) {
        let container = ticket.append.container;
        if served && let Some(shut) = self.shut.remove(&container) {
            shut.lanes.into_iter().for_each(|lane| self.enqueue(container, lane, now));
        } else if let (None, Some(shut)) = (ticket.pass, self.shut.get_mut(&container)) {
            shut.probing_bytes =
                shut.probing_bytes.saturating_sub(ticket.append.bytes.max(PROBE_WORTH_BYTES));
        }
    }

    pub fn due(&self) -> Option<Instant> {
        self.shut.values().filter_map(Shut::due).chain(self.due).min()
    }

    /// Has each lane that is due `send`, which gives the bytes sent. A lane that probes stays enqueued.
    pub fn release(&mut self, now: Instant, mut send: impl FnMut(L, Dose) -> u32) {
        if self.due.take_if(|due| *due <= now).is_some() {
            for (_, lane) in self.ready.drain(..) {
                send(lane, Dose::All);
            }
        }
        self.shut.retain(|_, shut| {
            if shut.due().is_none_or(|due| now < due) {
                return true;
            }
            shut.trouble.tried(now, SHORTEST_PAUSE, LONGEST_PAUSE);
            while let Some(lane) = shut.lanes.pop_front() {
                if let bytes @ 1.. = send(lane, Dose::Probe) {
                    shut.probing_bytes += bytes.max(PROBE_WORTH_BYTES);
                    shut.lanes.push_back(lane);
                    return true;
                }
            }
            false
        });
    }
}
