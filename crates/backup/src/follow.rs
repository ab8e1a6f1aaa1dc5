//! A standby: one run that takes backup after backup, and says how far behind it is.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::Client;
use anabranch_host::backup::BackupObject;
use anabranch_model::{Error, Result, Timestamp};
use anabranch_platform::{Env, HealthReport, Metric};
use parking_lot::Mutex;

use crate::contents::Kind;
use crate::progress::Progress;
use crate::prune::{Keep, prune};
use crate::run::{Run, Saved};
use crate::target::Target;
use crate::tuning::STANDBY_PRUNE_INTERVAL;

const LAG: Metric = Metric::new(
    "backup_lag_seconds",
    "The age of the standby's newest backup, rounded up. Until there is one, the time since it started",
);
const BACKUPS: Metric = Metric::new("backups_total", "Backups that this standby has completed");
const COPIED: Metric =
    Metric::new("backup_copied_bytes_total", "Bytes of events that those backups have copied");

#[derive(Clone, Copy, Debug)]
pub struct Following {
    /// From the start of one backup to the start of the next.
    pub interval: Duration,
    /// For how long the first backup of each hour stays.
    pub keep_for: Duration,
}

struct Standing {
    env: Env,
    newest: Timestamp,
    backups: u64,
    copied_bytes: u64,
}

/// Ends only with an error that waiting cannot cure. `on_saved` hears of each backup.
pub async fn follow(
    connect: impl Future<Output = Result<Client>>,
    target: &Target,
    following: Following,
    progress: &Progress,
    on_saved: impl Fn(&Saved),
) -> Result<Infallible> {
    let env = &target.env;
    let standing = Arc::new(Mutex::new(Standing {
        env: env.clone(),
        newest: env.wall_clock(),
        backups: 0,
        copied_bytes: 0,
    }));
    let reported = Arc::downgrade(&standing);
    env.metrics().examine_with(move || Some(reported.upgrade()?.lock().report()));
    if let Some(newest) = target.contents().await?.backups().next_back() {
        standing.lock().newest = newest.time;
    }
    let mut run = Run::start(&connect.await?, target, Kind::Standby, progress).await?;
    let (mut pruning, missing) = (None, Arc::new(Mutex::new(Vec::new())));
    loop {
        run.copy_again(&std::mem::take(&mut *missing.lock()))?;
        let next = env.now() + following.interval;
        match run.back_up().await {
            Ok(saved) => {
                standing.lock().note(&saved);
                on_saved(&saved);
                saved.delete_superseded(target).await?;
                pruning.get_or_insert_with(|| {
                    env.spawn(keep_pruning(target.clone(), following.keep_for, missing.clone()))
                });
            }
            Err(error) if run.can_go_on() && may_pass(&error) => {
                tracing::warn!(%error, "the standby is falling behind")
            }
            Err(error) => return Err(error),
        }
        env.sleep_until(next).await;
    }
}

/// Damage in the cluster may be repaired.
fn may_pass(error: &Error) -> bool {
    !error.is_refusal() || matches!(error, Error::Damaged(_) | Error::Unreadable(_))
}

/// Its listings also show what is `missing`. The standby would otherwise build on that for ever.
async fn keep_pruning(target: Target, younger_than: Duration, missing: Arc<Mutex<Vec<BackupObject>>>) {
    loop {
        let started = target.env.now();
        let keep = Keep { newest: 1, younger_than, all_single: true };
        match prune(&target, keep, &Progress::default()).await {
            Ok(pruned) => *missing.lock() = pruned.missing,
            Err(error) => tracing::warn!(%error, "the standby cannot prune"),
        }
        // So a long history keeps it busy for only a tenth of the time.
        target.env.sleep(STANDBY_PRUNE_INTERVAL.max((target.env.now() - started) * 9)).await;
    }
}

impl Standing {
    fn note(&mut self, saved: &Saved) {
        self.newest = saved.backup.name.time;
        self.backups += 1;
        self.copied_bytes += saved.copied_bytes;
    }

    fn report(&self) -> HealthReport {
        let lag = self.env.wall_clock().since(self.newest).as_secs_f64().ceil() as u64;
        HealthReport {
            obstacles: Vec::from_iter(
                (self.backups == 0).then(|| "it has not completed a backup yet".into()),
            ),
            readings: vec![LAG.is(lag), BACKUPS.is(self.backups), COPIED.is(self.copied_bytes)],
            ..HealthReport::default()
        }
    }
}
