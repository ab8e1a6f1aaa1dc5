//! Appends that wait for room, and whose turn it is.
//!
//! Each stream's transactions have a lane, and so do its other appends. The lane that has been given the fewest
//! bytes goes next. So streams share a throttled log evenly, and a stage's burst does not bury the terminals.

use std::collections::{BTreeMap, VecDeque};

use anabranch_model::{Error, StreamId};
use anabranch_platform::Env;
use anabranch_wire::calls::events::{Append, Source};
use bytes::Bytes;

use crate::write::Pending;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lane {
    pub is_direct: bool,
    stream: StreamId,
}

impl Lane {
    pub fn of(stream: StreamId, append: &Append) -> Self {
        Self { is_direct: matches!(append.source, Source::Writer(_)), stream }
    }
}

pub(super) struct Admission {
    /// Only those with appends waiting.
    lanes: BTreeMap<Lane, Queue>,
    /// What the last lane to go had been given. A new lane starts level with it.
    given_bytes: u64,
    /// Empty lanes that have been given more than that. A large append is paid for even if it came alone.
    ahead: BTreeMap<Lane, u64>,
    held_bytes: u64,
    limit_bytes: u64,
}

struct Queue {
    appends: VecDeque<Pending>,
    given_bytes: u64,
    held_bytes: u64,
}

impl Admission {
    pub fn new(limit_bytes: u64) -> Self {
        Self { lanes: BTreeMap::new(), given_bytes: 0, ahead: BTreeMap::new(), held_bytes: 0, limit_bytes }
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    pub fn is_waiting(&self, lane: Lane) -> bool {
        self.lanes.contains_key(&lane)
    }

    /// Queues an append, or fails it if memory is short and its lane has its share. Gives whether the lane is new.
    pub fn push(&mut self, lane: Lane, mut pending: Pending, env: &Env) -> bool {
        let share_bytes = self.limit_bytes / (self.lanes.len() as u64).max(1);
        let given_bytes = self.ahead.remove(&lane).unwrap_or(0).max(self.given_bytes);
        let new_queue = || Queue { appends: VecDeque::new(), given_bytes, held_bytes: 0 };
        let queue = self.lanes.entry(lane).or_insert_with(new_queue);
        if self.held_bytes > self.limit_bytes && queue.held_bytes > share_bytes {
            env.count("append_turned_away");
            pending.slot.fail(Error::Unavailable("the stream is being throttled".into()));
            return false;
        }
        // The rest of its request may be turned away, and it would then keep all of that buffer for itself.
        if self.held_bytes > self.limit_bytes / 2 {
            pending.events = Bytes::copy_from_slice(&pending.events);
        }
        queue.held_bytes += pending.held_bytes();
        self.held_bytes += pending.held_bytes();
        queue.appends.push_back(pending);
        queue.appends.len() == 1
    }

    pub fn pop(&mut self, has_room: impl Fn(Lane, &Pending) -> bool) -> Option<Pending> {
        let open = self.lanes.iter_mut().filter(|(lane, queue)| has_room(**lane, &queue.appends[0]));
        let (&lane, queue) = open.min_by_key(|(_, queue)| queue.given_bytes)?;
        let pending = queue.appends.pop_front().expect("an empty lane is removed");
        self.given_bytes = self.given_bytes.max(queue.given_bytes);
        queue.given_bytes += pending.events.len() as u64;
        queue.held_bytes -= pending.held_bytes();
        self.held_bytes -= pending.held_bytes();
        if queue.appends.is_empty() {
            self.ahead.insert(lane, queue.given_bytes);
            self.ahead.retain(|_, given_bytes| *given_bytes > self.given_bytes);
            self.lanes.remove(&lane);
        }
        Some(pending)
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Pending> + use<> {
        self.held_bytes = 0;
        std::mem::take(&mut self.lanes).into_values().flat_map(|queue| queue.appends)
    }
}
