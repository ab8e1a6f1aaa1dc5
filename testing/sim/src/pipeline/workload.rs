//! What the clients of one run do, and how hard.

use std::time::Duration;

use anabranch_client::CommitMode;
use anabranch_model::{Autoscale, Retention, StreamSettings};
use fastrand::Rng;

use super::tuning::millis;
use crate::{Chance, Shape};

/// Terminals write to the first, and each stage turns one into the next.
const CHAIN: [&str; 4] = ["payments", "enriched", "scored", "balances"];
/// Has a retention limit.
pub const TRIMMED: &str = "recent";
/// Is created and deleted again and again.
pub const DOOMED: &str = "scratch";
/// Only administrators use it: they set its size, and their groups read it.
pub const MANAGED: &str = "jobs";

/// What a scenario adds to the plain pipeline.
#[derive(Clone, Copy, PartialEq)]
pub enum Extra {
    Administrators,
    State,
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub clients: usize,
    pub stages: Vec<Stage>,
    pub keys: u32,
    pub most_filler_bytes: u64,
    /// Between one author's events.
    pub longest_gap: Duration,
    /// Between one actor's rounds.
    pub longest_rest: Duration,
    pub most_segments: u32,
    pub retention: Retention,
    /// A worker leaves, dies, hangs or aborts at one tick in this many.
    pub mishap_odds: u32,
    /// Decides which kinds of actor this run leaves out, since each can hide another's bugs.
    pub cast: u64,
    pub has_administrators: bool,
    pub has_state: bool,
    /// Otherwise the stages' outputs stay closed until a writer comes hard on the heels of a commit.
    pub has_terminals_everywhere: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Stage {
    pub source: &'static str,
    pub sink: &'static str,
    pub mode: CommitMode,
    pub commit_every: Duration,
    pub workers_per_client: usize,
}

impl Workload {
    pub fn draw(shape: &Shape, extra: Option<Extra>, rng: &mut Rng) -> Self {
        let (has_administrators, has_state) =
            (extra == Some(Extra::Administrators), extra == Some(Extra::State));
        let stages = rng.pick(&[0, 1, 1, 2, 3]).max(usize::from(has_state));
        let stage = |at: usize| Stage {
            source: CHAIN[at],
            sink: CHAIN[at + 1],
            mode: rng.pick(&[CommitMode::Worker, CommitMode::Aligned, CommitMode::Stage]),
            commit_every: millis(rng, &[10, 100, 400, 1000]),
            workers_per_client: rng.pick(&[1, 1, 1, 3]),
        };
        Self {
            stages: (0..stages).map(stage).collect(),
            clients: rng.pick(&[1, 2, 2, 3]),
            keys: rng.pick(&[2, 8, 40]),
            most_filler_bytes: rng.pick(&[16, 16, 256, shape.budget_bytes / 170]),
            longest_gap: millis(rng, &[100, 500]),
            longest_rest: millis(rng, &[1000, 4000]),
            most_segments: rng.pick(&[2, 4, 8]),
            retention: match rng.bool() {
                true => Retention { age: Some(millis(rng, &[200, 2000])), bytes: None },
                false => Retention { age: None, bytes: Some(rng.pick(&[100, 2000])) },
            },
            mishap_odds: rng.pick(&[3, 10, 1000]),
            cast: rng.u64(..) | rng.u64(..),
            has_administrators,
            has_state,
            has_terminals_everywhere: rng.bool(),
        }
    }

    /// Those that all actors use, and that are never deleted.
    pub fn streams(&self) -> Vec<&'static str> {
        [&CHAIN[..=self.stages.len()], &[TRIMMED]].concat()
    }

    pub fn terminals_streams(&self) -> Vec<&'static str> {
        if self.has_terminals_everywhere { self.streams() } else { vec![CHAIN[0], TRIMMED] }
    }

    pub fn draw_settings(&self, stream: &str, rng: &mut Rng) -> StreamSettings {
        let autoscale =
            Autoscale { min_segments: 1, max_segments: self.most_segments, events_per_s: 3.0, react_s: 3 };
        let retention = if stream == TRIMMED { self.retention } else { Retention::default() };
        StreamSettings { retention, autoscale: rng.one_in(4).then_some(autoscale) }
    }
}
