//! Keeps writes out of a backup's cut if they come after the instant that the leader has chosen for it.
//!
//! Containers are measured at different moments. So from that instant until a segment has been measured, its writers wait.
//! A pause lapses, so that a leader which has gone holds no one up. If a write then gets in, the leader takes another cut.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anabranch_container_state::State;
use anabranch_model::{OrderNumber, StreamId};
use anabranch_platform::Env;
use anabranch_wire::calls::events::Append;
use anabranch_wire::calls::orders::{EndPause, PauseWriters};

/// More than there can be backups at once.
const MOST_PAUSES: usize = 16;

pub(crate) struct CutPauses {
    env: Env,
    began: Instant,
    /// By nonce. One that a write has got into is dropped.
    under_way: BTreeMap<u64, Pause>,
    /// Those that have lasted until their measurements.
    kept: VecDeque<u64>,
}

struct Pause {
    from: Duration,
    lapses_at: Duration,
    order: Option<OrderNumber>,
}

impl Pause {
    fn covers(&self, append: &Append, state: &State, clock: Duration) -> bool {
        append.source.is_direct()
            && append.shadow().is_none()
            && self.from <= clock
            && !self.order.is_some_and(|order| state.has_done_in(append.segment, order))
    }
}

impl CutPauses {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), began: env.now(), under_way: BTreeMap::new(), kept: VecDeque::new() }
    }

    pub fn clock(&self) -> Duration {
        self.env.now() - self.began
    }

    pub fn begin(&mut self, &PauseWriters { id, from, lapses_at }: &PauseWriters) {
        if self.under_way.len() >= MOST_PAUSES {
            let clock = self.clock();
            self.under_way.retain(|_, pause| clock < pause.lapses_at);
        }
        if !self.kept.contains(&id.nonce) && self.under_way.len() < MOST_PAUSES {
            self.under_way.entry(id.nonce).or_insert(Pause { from, lapses_at, order: None });
        }
    }

    pub fn end(&mut self, &EndPause { id, order }: &EndPause, state: &State) -> bool {
        self.under_way.entry(id.nonce).and_modify(|pause| pause.order = Some(order));
        self.note_measured(state);
        self.kept.contains(&id.nonce)
    }

    pub fn note_measured(&mut self, state: &State) {
        let measured = self.under_way.extract_if(.., |_, it| it.order.is_some_and(|it| state.has_done(it)));
        self.kept.extend(measured.map(|(nonce, _)| nonce));
        self.kept.drain(..self.kept.len().saturating_sub(MOST_PAUSES));
    }

    pub fn holds(&self, append: &Append, state: &State) -> bool {
        self.under_way.values().any(|pause| {
            let clock = self.clock();
            clock < pause.lapses_at && pause.covers(append, state, clock)
        })
    }

    /// Those whose measurements wait behind merges. Their writers must give up their turns, or would hold up the others.
    pub fn held_streams(&self, state: &State) -> BTreeSet<StreamId> {
        let orders =
            self.under_way.values().filter(|it| self.clock() < it.lapses_at).filter_map(|it| it.order);
        orders.flat_map(|order| state.streams_waiting_in(order)).collect()
    }

    pub fn note_stored(&mut self, append: &Append, state: &State) {
        if !self.under_way.is_empty() {
            let clock = self.clock();
            self.under_way.retain(|_, pause| !pause.covers(append, state, clock));
        }
    }

    pub fn next_lapse(&self, now: Instant) -> Option<Instant> {
        let lapses = self.under_way.values().filter_map(|pause| self.began.checked_add(pause.lapses_at));
        lapses.filter(|&at| at > now).min()
    }
}
