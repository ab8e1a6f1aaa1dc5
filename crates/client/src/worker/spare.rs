//! The transaction that a worker's last commit began for it, so that its next write need not wait for the controller.
//!
//! A *spare* is an ordinary transaction of the worker's member. It is used only within its *shelf life*, which is added
//! to its timeout, so a stage never has less time than it asked for. One that is left over is aborted. That costs a call,
//! so a worker asks for a spare only if its last transaction began soon enough to have used one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_platform::Task;
use anabranch_wire::calls::control::{Abort, Begin, Enlisted};
use parking_lot::Mutex;

use super::member::Member;
use super::{CommitMode, WorkerOptions};
use crate::transport::{Hosts, Probe};
use crate::tuning::{LONGEST_SHELF_LIFE, SHELF_LIVES_PER_TIMEOUT};

pub struct Spares {
    hosts: Arc<Hosts>,
    /// Zero for workers that share their transactions, since a round is joined only with input.
    shelf_life: Duration,
    timeout: Duration,
    last_commit_at: Option<Instant>,
    is_wanted: bool,
    /// Kept until the commit is settled, so that its repeats begin the same transaction.
    asked: Option<(Begin, Instant)>,
    /// Oldest first. Each transaction uses one and asks for one, so there are two only if commits have overlapped.
    ready: VecDeque<Spare>,
}

struct Spare {
    /// Whichever of the worker and the disposal takes it out has it.
    slot: Arc<Mutex<Option<Enlisted>>>,
    expires_at: Instant,
    /// Aborts it once it has expired.
    disposal: Task,
}

impl Spares {
    pub fn new(hosts: &Arc<Hosts>, options: &WorkerOptions) -> Self {
        let shelf_life = match options.mode {
            CommitMode::Stage => Duration::ZERO,
            _ => LONGEST_SHELF_LIFE.min(options.transaction_timeout / SHELF_LIVES_PER_TIMEOUT),
        };
        Self {
            hosts: hosts.clone(),
            shelf_life,
            timeout: options.transaction_timeout.saturating_add(shelf_life),
            last_commit_at: None,
            is_wanted: false,
            asked: None,
            ready: VecDeque::new(),
        }
    }

    /// What a commit that is about to be sent should begin, if anything.
    pub fn request(&mut self, member: &mut Member) -> Option<Begin> {
        let now = self.hosts.env.now();
        self.last_commit_at = Some(now);
        if self.is_wanted && self.asked.is_none() {
            let (attempt, member) = (member.latest_attempt(), Some(member.membership.clone()));
            self.asked = Some((
                Begin { attempt, timeout: self.timeout, member, round: None, outlasts_keys: false },
                now,
            ));
        }
        self.asked.as_ref().map(|(begin, _)| begin.clone())
    }

    /// For a commit that has been settled, either way, with what it began.
    pub fn on_settled(&mut self, begun: Option<Enlisted>) {
        let Some(((_, asked_at), enlisted)) = self.asked.take().zip(begun) else { return };
        let (hosts, expires_at) = (self.hosts.clone(), asked_at + self.shelf_life);
        let slot = Arc::new(Mutex::new(Some(enlisted)));
        let left_over = slot.clone();
        let disposal = self.hosts.env.spawn(async move {
            hosts.env.sleep_until(expires_at).await;
            let Some(Enlisted { txn, .. }) = left_over.lock().take() else { return };
            hosts.env.count("spare_transaction_unused");
            // If this fails, it times out.
            _ = Box::pin(hosts.call_hedged(&Abort { txn }, Probe::Gateway)).await;
        });
        self.ready.push_back(Spare { slot, expires_at, disposal });
    }

    /// For a worker that needs a transaction now.
    pub fn take(&mut self) -> Option<Enlisted> {
        let now = self.hosts.env.now();
        self.is_wanted = self.last_commit_at.is_some_and(|at| now < at + self.shelf_life);
        while let Some(expired) = self.ready.pop_front_if(|spare| spare.expires_at <= now) {
            expired.disposal.detach();
        }
        let spare = self.ready.pop_front()?;
        spare.slot.lock().take().inspect(|_| self.hosts.env.count("spare_transaction_used"))
    }

    /// Whatever has aborted one of the member's transactions may have aborted these too.
    pub fn discard(&mut self) {
        self.ready.drain(..).for_each(|spare| spare.disposal.detach());
    }
}
