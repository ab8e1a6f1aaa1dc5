//! One attempt to own a log, and what the two kinds of load have in common.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_ledger::{Entry, IfMissing, Log, LogClient, Parts, Preload, Stopped};
use anabranch_model::{Lsn, OwnerEpoch};
use anabranch_platform::Env;
use fastrand::Rng;
use parking_lot::Mutex;

use super::contest::{Contest, Phase};
use super::successor::Successor;
use super::{entries, machine};
use crate::Chance;

const CALM_GAP: Duration = Duration::from_millis(100);
const READ_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// More than one burst, or a snapshot and a release, can add to a full window.
const OVERSHOOT_BYTES: u64 = 32 << 10;

pub struct Owner {
    pub env: Env,
    pub contest: Arc<Contest>,
    pub epoch: OwnerEpoch,
    /// `None` once it has read back all that it inherited.
    waits_for: Mutex<Option<String>>,
}

impl Owner {
    pub fn new(env: &Env, contest: &Arc<Contest>, epoch: OwnerEpoch) -> Arc<Self> {
        let waits_for = Mutex::new(Some("its takeover".into()));
        Arc::new(Self { env: env.clone(), contest: contest.clone(), epoch, waits_for })
    }

    pub async fn run(self: Arc<Self>, client: LogClient, successor: Option<Successor>) {
        let (id, epoch) = (self.contest.log, self.epoch);
        tracing::info!("taking over {id} at epoch {epoch}");
        self.env.count("takeover_begun");
        let preload = match successor {
            Some(successor) => successor.stop().await,
            None => Preload::default(),
        };
        let stopped = match Log::take_over(&client, id, epoch, IfMissing::Create, &|what| self.wait_for(what))
            .await
        {
            Ok(log) => {
                tracing::info!("owner {epoch} of {id} begins at {}", log.acknowledged());
                let Err(stopped) = if self.contest.has_machine {
                    machine::work(&self, preload, log).await
                } else {
                    entries::work(&self, log).await
                };
                assert!(self.contest.latest_epoch() > epoch, "the latest owner of {id} stopped: {stopped}");
                stopped
            }
            Err(stopped) => {
                self.env.count("takeover_overtaken");
                stopped
            }
        };
        assert!(matches!(stopped, Stopped::Superseded(_)), "owner {epoch} of {id} failed: {stopped}");
    }

    pub fn wait_for(&self, what: impl std::fmt::Display) {
        tracing::debug!("owner {} of {} waits for {what}", self.epoch, self.contest.log);
        if let Some(waits_for) = &mut *self.waits_for.lock() {
            *waits_for = what.to_string();
        }
    }

    pub fn waits_for(&self) -> Option<String> {
        self.waits_for.lock().clone()
    }

    pub fn note_inheritance_checked(&self) {
        *self.waits_for.lock() = None;
    }

    pub fn rng(&self) -> Rng {
        Rng::with_seed(self.env.random())
    }

    /// How long to wait after a burst.
    pub fn gap(&self, rng: &mut Rng) -> Duration {
        if self.contest.phase() == Phase::Storm { rng.span(self.contest.longest_gap) } else { CALM_GAP }
    }

    pub fn burst(&self, rng: &mut Rng) -> u64 {
        match self.contest.phase() {
            Phase::Storm => rng.pick(&[1, 1, 1, 2, 6]),
            Phase::Calm => 1,
            Phase::Draining => 0,
        }
    }

    pub fn body_bytes(&self, rng: &mut Rng) -> usize {
        let most = if self.contest.phase() == Phase::Storm { self.contest.max_body_bytes } else { 100 };
        if rng.one_in(8) { 0 } else { rng.up_to(most, 3) as usize }
    }

    pub fn lets_go(&self, log: &Log, rng: &mut Rng) -> bool {
        let is_asked = log.progress().pinned_before.is_some_and(|lsn| lsn > log.start());
        match self.contest.phase() {
            Phase::Storm => !self.contest.hoards && (is_asked || rng.one_in(40)),
            Phase::Calm => is_asked,
            Phase::Draining => true,
        }
    }

    pub fn note_acknowledged(&self, length: u64) {
        self.contest.history.lock().acknowledged(self.epoch, length);
        self.env.count("owner_heard_acknowledgement");
    }

    pub fn check_memory(&self, log: &Log) {
        let settings = &self.contest.settings;
        let (kept_bytes, limit_bytes) =
            (log.kept_bytes(), settings.max_lag_bytes + settings.max_unacknowledged_bytes);
        assert!(kept_bytes <= limit_bytes + OVERSHOOT_BYTES, "an owner keeps {kept_bytes} bytes in memory");
    }

    /// Reads as much of `entries` as stays untruncated, however long that takes.
    pub async fn read(
        &self,
        log: &Log,
        mut entries: Range<Lsn>,
        parts: Parts,
        mut check: impl FnMut(&Entry),
    ) {
        loop {
            entries.start = entries.start.max(log.start());
            if entries.is_empty() {
                return;
            }
            match log.reader().read(entries.clone(), parts).await {
                Ok(some) => {
                    for entry in some {
                        assert!(
                            entries.contains(&entries.start) && entry.info.lsn == entries.start,
                            "a read strayed"
                        );
                        check(&entry);
                        entries.start += 1;
                    }
                }
                Err(error) => {
                    self.wait_for(format!("a read: {error}"));
                    self.env.sleep(READ_AGAIN_AFTER).await;
                }
            }
        }
    }
}

/// Bytes that follow from `item`, so that a reader can tell whether they are whole.
pub fn filling(item: u64, bytes: usize) -> Vec<u8> {
    let mut filling = vec![0; bytes];
    Rng::with_seed(item).fill(&mut filling);
    filling
}
