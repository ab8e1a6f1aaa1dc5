//! Keeps a copy of the cluster from adding to the original's long-term storage, wherever the two can be told apart.
//!
//! A copy that slips through still destroys nothing (`state::makers`). But its objects would stop the original's tiering
//! until an operator came, so a host puts nothing until it has asked two questions:
//!
//! - **Is the cluster where it ran before?** The registry names the log servers' machines and folders. A host waits until a
//!   log server there has answered it, and then keeps that record up to date. A cluster that starts elsewhere waits for an
//!   operator. With a strict claim, so does any whose log servers have all restarted.
//! - **Is another cluster running on the storage?** A host announces itself there as it starts, and stops if another cluster
//!   objects (`badge::challenge`). Only the first put after a break waits for the answer.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anabranch_ledger::LogClient;
use anabranch_model::{BootId, Error, NodeName, OwnerEpoch, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::{LogServerRecord, Salvage, StorageClaim};
use anabranch_registry::{Registry, Watched};
use anabranch_wire::calls::orders::{Assign, ClaimOutcome, Continuity};
use tokio::sync::{SetOnce, watch};

use super::badge::{Answer, Badged, Challenge, SLOT_PLACE};
use crate::tuning::{CHALLENGE_INTERVAL, CHALLENGE_READ_INTERVAL, CHALLENGE_READERS, POLL_INTERVAL};

pub struct Claim {
    env: Env,
    registry: Registry,
    storage: Arc<Badged>,
    boot: BootId,
    continuity: watch::Receiver<Continuity>,
    record: Watched<StorageClaim>,
    is_at_home: SetOnce<()>,
    /// How this host's first challenge stands: passed, or held up by an error, or else under way.
    challenge: watch::Sender<Option<Result<()>>>,
    /// The challenge has been passed, or the cluster has proved to need none.
    may_object: SetOnce<()>,
    /// How many sound hosts come before this one by name. What one host can do for all is left to the first few.
    rank: AtomicUsize,
    reason_to_stop: SetOnce<Error>,
}

impl Claim {
    pub fn new(
        env: &Env,
        registry: &Registry,
        storage: &Arc<Badged>,
        boot: BootId,
        continuity: watch::Receiver<Continuity>,
    ) -> Self {
        let record = registry.follow_one(StorageClaim::KEY);
        let (is_at_home, challenge, may_object, rank, reason_to_stop) = Default::default();
        let (env, registry, storage) = (env.clone(), registry.clone(), storage.clone());
        Self {
            env,
            registry,
            storage,
            boot,
            continuity,
            record,
            is_at_home,
            challenge,
            may_object,
            rank,
            reason_to_stop,
        }
    }

    /// Nothing may be put or deleted otherwise.
    pub fn require_home(&self) -> Result<()> {
        let reason = "long-term storage is unclaimed: no log server answers from where this cluster has run before, or \
                      the claim is strict and all have restarted, so this may be a copy of it; see \"Unclaimed storage\" \
                      in the runbook";
        self.is_at_home.get().copied().ok_or_else(|| Error::Unavailable(reason.into()))
    }

    /// Waits for the challenge, unless the cluster `has_resumed` its tiering since its last break.
    pub async fn await_unopposed(&self, has_resumed: impl Fn() -> bool) -> Result<()> {
        let (mut challenge, mut continuity) = (self.challenge.subscribe(), self.continuity.clone());
        loop {
            let standing = challenge.borrow_and_update().clone();
            if standing == Some(Ok(())) || has_resumed() {
                self.may_object.set(()).ok();
                return Ok(());
            }
            if let Some(Err(error)) = standing {
                return self.storage.record_refused_challenge(error).await;
            }
            tokio::select! {
                biased;
                _ = challenge.changed() => {}
                Ok(()) = continuity.changed() => {}
            }
        }
    }

    /// Names the operator's latest `--accept-foreign`.
    pub fn acceptance(&self) -> Option<u64> {
        Some(self.record.view().only()?.value.acceptance?.id)
    }

    /// Returns once the registry has been read, and a leader has said when the last break was.
    pub async fn await_informed(&self) {
        self.read_record().await;
        self.continuity.clone().wait_for(|it| it.unbroken_since.is_some()).await.map(drop).ok();
    }

    pub fn stop_host(&self, reason: Error) {
        self.reason_to_stop.set(reason).ok();
    }

    pub fn on_assignment(&self, assign: &Assign, own: &NodeName) {
        self.rank.store(assign.hosts.iter().filter(|it| !it.is_sick && it.host < *own).count(), Relaxed);
    }

    /// Asks afresh whether another cluster is running on the storage, before an operator's claim releases held objects.
    pub async fn confirm(&self, skips_challenge: bool) -> Result<ClaimOutcome> {
        let shut_out = self.storage.shut_out_builds_without_nonces();
        if skips_challenge || !self.storage.looks_for_copies {
            // The storage may take no put at all.
            self.env.timeout(CHALLENGE_READ_INTERVAL, shut_out).await;
            return Ok(ClaimOutcome::Unopposed);
        }
        // A claim that merely waited for a doubt to end would be granted as soon as the original was stopped for repair.
        match Challenge::new(&self.storage, &self.registry, self.boot).run(|| ()).await? {
            Answer::Silence => shut_out.await.map(|()| ClaimOutcome::Unopposed),
            Answer::Doubt | Answer::Objection => Ok(ClaimOutcome::Opposed),
        }
    }

    /// Fails if the host must stop, because its cluster seems to be a copy.
    pub async fn keep(&self, logs: &LogClient) -> Result<Infallible> {
        let at_home = async {
            self.await_home(logs).await;
            self.is_at_home.set(()).expect("it is waited for once");
            tokio::select! {
                biased;
                failed = self.follow_log_servers(logs) => failed,
                never = self.answer_challenges() => Ok(never),
                never = self.adopt_accepted_badges() => Ok(never),
                never = self.delete_held_badges() => Ok(never),
            }
        };
        tokio::select! {
            biased;
            reason = self.reason_to_stop.wait() => Err(reason.clone()),
            Err(error) = self.announce() => Err(error),
            never = self.keep_watch() => Ok(never),
            failed = at_home => failed,
        }
    }

    /// The first host probes for an idle cluster, which must still notice soon that its storage has gone or been replaced.
    async fn keep_watch(&self) -> Infallible {
        loop {
            if self.rank.load(Relaxed) == 0 {
                self.storage.probe_schedule.probe_soon();
            }
            self.env.sleep(CHALLENGE_READ_INTERVAL).await;
        }
    }

    pub fn storage(&self) -> &Badged {
        &self.storage
    }

    /// See [`Badged::require_puts`].
    pub async fn require_puts(&self, object: &str) -> Result<()> {
        self.require_home()?;
        self.storage.require_puts(object).await
    }

    /// A container has events that it will soon put.
    pub fn expect_puts(&self) {
        self.storage.probe_schedule.probe_soon();
    }

    async fn announce(&self) -> Result<()> {
        // A cluster that can only be read leaves its storage as it is.
        if self.registry.get_patiently::<Salvage>(Salvage::KEY).await?.is_some() {
            return Ok(());
        }
        let mut challenge = Challenge::new(&self.storage, &self.registry, self.boot);
        while self.challenge.borrow().clone() != Some(Ok(())) {
            let outcome = match self.storage.looks_for_copies {
                true => challenge.run(|| drop(self.challenge.send_replace(None))).await,
                false => Ok(Answer::Silence),
            };
            if outcome == Ok(Answer::Objection) {
                return Err(Error::Damaged(
                    "long-term storage is in use by a cluster that is newer than the registry, and does not know this \
                     host. This is a copy of that cluster, and has been given the original's storage; see \
                     \"Storage that is newer than the registry\" in the runbook"
                        .into(),
                ));
            }
            let standing = if outcome == Ok(Answer::Doubt) {
                let doubt = "a host that cannot reach its registry is running on this long-term storage, and may be another \
                             cluster's; see \"Unclaimed storage\" in the runbook";
                tracing::warn!("{doubt}");
                Err(Error::Unavailable(doubt.into()))
            } else {
                outcome.map(drop)
            };
            self.challenge.send_replace(Some(standing));
            self.env.sleep(CHALLENGE_INTERVAL).await;
        }
        self.may_object.set(()).ok();
        Ok(())
    }

    /// A copy that has only just started does not object, or it could stop a host of the original's that starts too.
    async fn answer_challenges(&self) -> Infallible {
        tokio::select! {
            biased;
            () = self.may_object.wait() => {}
            () = self.await_unbroken() => {}
        }
        let mut known = BTreeSet::new();
        loop {
            if self.storage.looks_for_copies
                && self.rank.load(Relaxed) < CHALLENGE_READERS
                && let Err(error) = self.storage.answer_challenge(&self.registry, &mut known).await
            {
                tracing::debug!(%error, "cannot look for a copy of the cluster on its storage just now");
                self.storage.probe_schedule.suspect(SLOT_PLACE);
            }
            self.env.sleep(CHALLENGE_READ_INTERVAL).await;
        }
    }

    /// Returns once the cluster is known to have had no break, or to have been claimed since.
    async fn await_unbroken(&self) {
        if self.continuity.clone().wait_for(|it| it.unbroken_since == Some(OwnerEpoch(0))).await.is_err() {
            std::future::pending().await
        }
    }

    /// This host's last process may have left some.
    async fn delete_held_badges(&self) -> Infallible {
        self.await_unbroken().await;
        if let Err(error) = self.storage.delete_all_retired_badges().await {
            tracing::info!(%error, "leaving replaced badges until another host starts");
        }
        std::future::pending().await
    }

    async fn adopt_accepted_badges(&self) -> Infallible {
        let mut record = self.record.clone();
        loop {
            let acceptance = record.view().only().and_then(|it| it.value.unfinished_acceptance());
            if acceptance.is_none() {
                record.next().await;
                continue;
            }
            let adopt = async {
                self.storage.catch_up(&self.registry).await?;
                StorageClaim::update(&self.registry, |claim| {
                    let adopted = claim.acceptance.as_mut().filter(|it| Some(**it) == acceptance);
                    adopted.into_iter().for_each(|it| it.has_adopted_badge = true);
                })
                .await
            };
            if let Err(error) = adopt.await {
                tracing::warn!(%error, "cannot catch up with the storage's newest badge yet");
            }
            self.env.sleep(CHALLENGE_INTERVAL).await;
        }
    }

    /// A new cluster has none.
    async fn read_record(&self) -> Option<StorageClaim> {
        let mut record = self.record.clone();
        while !record.view().is_read() {
            record.next().await;
        }
        record.view().only().map(|it| it.value.clone())
    }

    async fn await_home(&self, logs: &LogClient) {
        let mut backoff = Backoff::new(POLL_INTERVAL, CHALLENGE_INTERVAL);
        while let Some(claim) = self.read_record().await
            && !logs.is_known_to_any(|server| claim.homes.contains(&claim.home_of(server))).await
        {
            backoff.wait(&self.env).await;
        }
    }

    /// Each host gives those before it a second each, so the record is written once for each change.
    async fn follow_log_servers(&self, logs: &LogClient) -> Result<Infallible> {
        let is_claimed = |servers: &[LogServerRecord]| {
            let is_exact =
                |it: &StorageClaim| it.homes == BTreeSet::from_iter(servers.iter().map(|s| it.home_of(s)));
            servers.is_empty() || self.record.view().values().any(is_exact)
        };
        let (mut claimed, mut waits) = (Vec::new(), 0);
        loop {
            let servers = logs.log_servers();
            waits = if servers == claimed || is_claimed(&servers) { 0 } else { waits + 1 };
            if waits > self.rank.load(Relaxed) {
                StorageClaim::make(&self.registry).await?;
                claimed = servers;
            }
            self.env.sleep(CHALLENGE_INTERVAL).await;
        }
    }
}
