//! Keeps each log's record, if this server is one of the *keepers*. Any two majorities of those share one, so no copy of the
//! registry can make a log go back.
//!
//! `state` decides, `file` stores, `upkeep` keeps the set fit, and `change` replaces it. `provenance` judges the files at a start.

mod change;
mod file;
mod provenance;
mod state;
mod upkeep;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use anabranch_platform::{Backoff, Disk, Env, Memo, MemoKind};
use anabranch_wire::calls::keepers::{ChangeKeepers, GetKeeperStatus, KeeperStatus, SetNumber, Vote};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

#[cfg(test)]
pub use self::file::{FILE_NAMES, Frame};
pub use self::file::{FoundKeeperFiles, KeeperFiles, Room};
pub use self::provenance::{KnownHistory, Provenance};
pub use self::state::KeeperState;
pub use self::upkeep::Upkeep;
use crate::tuning::DISK_CHECK_TIMEOUT;

pub struct Keeper {
    state: Mutex<KeeperState>,
    /// Its memo is changed only under the lock on the state.
    disk: Arc<dyn Disk>,
    has_unsaved: Notify,
    /// How many of the state's changes are on the disk.
    saved: watch::Sender<u64>,
    /// The server has been given a later set.
    installed: Notify,
    /// It has been sealed, or another member has missed one.
    alerted: Notify,
    /// What its disk waits for, and what a change of the set does.
    waits: Mutex<[Option<String>; 2]>,
}

#[derive(Clone, Copy)]
enum Waiter {
    Disk,
    Change,
}

impl Keeper {
    pub fn new(state: KeeperState, disk: Arc<dyn Disk>) -> Self {
        Self {
            state: Mutex::new(state),
            disk,
            has_unsaved: Notify::new(),
            saved: watch::Sender::new(0),
            installed: Notify::new(),
            alerted: Notify::new(),
            waits: Mutex::default(),
        }
    }

    /// For an operator.
    pub fn waits(&self) -> Vec<String> {
        self.waits.lock().iter().flatten().cloned().collect()
    }

    /// Logs each new reason.
    fn note_wait(&self, waiter: Waiter, reason: Option<String>) {
        let reason = reason.map(|it| format!("the keeper waits for {it}"));
        if std::mem::replace(&mut self.waits.lock()[waiter as usize], reason.clone()) != reason {
            reason.iter().for_each(|it| tracing::warn!("{it}"));
        }
    }

    /// Returns once it has a later set than this.
    pub async fn await_set_after(&self, number: SetNumber) {
        let mut saved = self.saved.subscribe();
        while self.state.lock().contents().set.as_ref().is_none_or(|it| it.number <= number) {
            saved.changed().await.expect("this holds the sender");
        }
    }

    /// Takes a step at once, and gives its result once all that it has seen is on the disk.
    pub fn step<T, F: FnOnce(&mut KeeperState) -> T>(&self, step: F) -> impl Future<Output = T> + use<T, F> {
        let ((result, changes), mut saved) = (self.apply(step), self.saved.subscribe());
        async move {
            if saved.wait_for(|saved| *saved >= changes).await.is_err() {
                return std::future::pending().await;
            }
            result
        }
    }

    /// Until the disk has the vote, a restart of the process must count as one on an old disk. So the memo is cleared.
    pub fn vote_from_memory(&self, change: ChangeKeepers) -> io::Result<Option<Vote>> {
        let vote = |state: &mut KeeperState| {
            self.disk.set_memo(MemoKind::Keeper, Memo::default())?;
            let vote = state.vote(change);
            state.told_unsaved = state.changes();
            Ok(vote)
        };
        self.apply(vote).0
    }

    /// Also gives how many changes the result rests on.
    fn apply<T>(&self, step: impl FnOnce(&mut KeeperState) -> T) -> (T, u64) {
        let state = &mut *self.state.lock();
        let number = |state: &KeeperState| state.contents().set.as_ref().map(|it| it.number);
        let (before, result) = (number(state), step(state));
        if number(state) != before {
            self.installed.notify_one();
        }
        if state.contents().accepted.is_some() {
            self.alerted.notify_one();
        }
        if state.changes() > *self.saved.borrow() {
            self.has_unsaved.notify_one();
        }
        (result, state.changes())
    }

    pub async fn status(&self, env: &Env, request: GetKeeperStatus) -> Option<KeeperStatus> {
        match request {
            GetKeeperStatus::Plain => {}
            GetKeeperStatus::CheckingDisk => drop(self.step(KeeperState::test_disk)),
            GetKeeperStatus::Alerting => self.alerted.notify_one(),
        }
        env.timeout(DISK_CHECK_TIMEOUT, self.step(|it| it.status())).await
    }

    /// Changes that come during one write share the next. See [`KeeperFiles::make_room`] for `take_room`.
    pub async fn save_changes(
        &self,
        env: &Env,
        mut files: KeeperFiles,
        take_room: impl Fn(u64, bool) -> Room,
    ) -> io::Result<Infallible> {
        loop {
            while self.state.lock().changes() == *self.saved.borrow() {
                self.has_unsaved.notified().await;
            }
            let (changes, frame) = {
                let state = &mut *self.state.lock();
                (state.changes(), files.next_frame(state))
            };
            // A keeper on a full disk falls silent, and is replaced. Its journal has its room already.
            let mut backoff = Backoff::default();
            while let Err(error) = files.make_room(&frame, &take_room).await {
                if error.kind() != io::ErrorKind::StorageFull {
                    return Err(error);
                }
                self.note_wait(
                    Waiter::Disk,
                    Some("room: its files must grow, and the disk or the budget is full".into()),
                );
                backoff.wait(env).await;
            }
            self.note_wait(Waiter::Disk, None);
            let memo = files.write(frame).await?;
            let state = self.state.lock();
            if changes >= state.told_unsaved {
                self.disk.set_memo(MemoKind::Keeper, memo)?;
            }
            self.saved.send_replace(changes);
        }
    }
}
