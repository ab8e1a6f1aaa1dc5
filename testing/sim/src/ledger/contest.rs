//! One log, its load, and all who have tried to own it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use anabranch_ledger::{LogClient, LogSettings};
use anabranch_model::{LogId, OwnerEpoch};
use anabranch_platform::Env;
use fastrand::Rng;
use parking_lot::Mutex;

use super::history::History;
use super::owner::Owner;
use super::successor::Successor;
use crate::{Chance, Cluster};

/// How many more acknowledgements show that an owner works.
const ACKNOWLEDGEMENTS_REQUIRED: u64 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Storm,
    /// A light load, and no truncation unless a server asks, so that it takes a repair to restore copies.
    Calm,
    /// No load, and all the truncation that there can be.
    Draining,
}

pub struct Contest {
    pub cluster: Arc<Cluster>,
    pub log: LogId,
    pub settings: LogSettings,
    pub has_machine: bool,
    pub longest_gap: Duration,
    pub max_body_bytes: u64,
    /// During the storm it never truncates, so the servers fill up.
    pub hoards: bool,
    pub history: Mutex<History>,
    state: Mutex<State>,
}

struct State {
    phase: Phase,
    epoch: OwnerEpoch,
    /// Those of the latest epoch.
    challengers: Vec<Weak<Owner>>,
    /// What the latest owner had had acknowledged when the phase began.
    acknowledged_before: u64,
}

impl Contest {
    pub fn draw(cluster: &Arc<Cluster>, log: LogId, settings: &LogSettings, rng: &mut Rng) -> Arc<Self> {
        let state = State {
            phase: Phase::Storm,
            epoch: OwnerEpoch(0),
            challengers: Vec::new(),
            acknowledged_before: 0,
        };
        Arc::new(Self {
            cluster: cluster.clone(),
            log,
            settings: settings.clone(),
            has_machine: rng.one_in(3),
            longest_gap: Duration::from_millis(rng.pick(&[100, 300, 2000])),
            max_body_bytes: rng.pick(&[200, 2000, 6000]),
            hoards: rng.one_in(3),
            history: History::new(log).into(),
            state: state.into(),
        })
    }

    pub fn challenge(
        self: &Arc<Self>,
        env: &Env,
        client: LogClient,
        successor: Option<Successor>,
        at_same_epoch: bool,
    ) {
        let mut state = self.state.lock();
        if !at_same_epoch {
            (state.epoch, state.acknowledged_before) = (state.epoch.next(), 0);
            state.challengers.clear();
        }
        let owner = Owner::new(env, self, state.epoch);
        state.challengers.push(Arc::downgrade(&owner));
        env.spawn(owner.run(client, successor)).detach();
    }

    /// Whether everyone of the latest epoch has crashed or stopped.
    pub fn is_abandoned(&self) -> bool {
        self.state.lock().challengers.iter().all(|owner| owner.strong_count() == 0)
    }

    pub fn latest_epoch(&self) -> OwnerEpoch {
        self.state.lock().epoch
    }

    pub fn phase(&self) -> Phase {
        self.state.lock().phase
    }

    pub fn enter(&self, phase: Phase) {
        let mut state = self.state.lock();
        state.phase = phase;
        state.acknowledged_before = self.history.lock().own_acknowledged(state.epoch).unwrap_or(0);
    }

    /// The latest owner has read back all that it inherited, and has had appends acknowledged in this phase.
    pub fn owner_works(&self) -> Result<(), String> {
        let state = self.state.lock();
        let acknowledged = self.history.lock().own_acknowledged(state.epoch).unwrap_or(0);
        let waits: Vec<_> =
            state.challengers.iter().filter_map(Weak::upgrade).map(|owner| owner.waits_for()).collect();
        if acknowledged >= state.acknowledged_before + ACKNOWLEDGEMENTS_REQUIRED && waits.contains(&None) {
            return Ok(());
        }
        Err(format!(
            "owner {} of {} has {acknowledged} acknowledged, and waits for {waits:?}",
            state.epoch, self.log
        ))
    }
}
