//! Keeps a copy of the cluster from changing the original's long-term storage, even if the original has been idle.
//!
//! A copy has every byte that the original had, so three other things tell them apart:
//!
//! - **Where it runs.** The registry names the log servers' machines and folders. A host changes nothing in the storage until
//!   a log server there has answered it, and then keeps that record up to date. A cluster that starts elsewhere waits for an
//!   operator. With a strict claim, so does any whose log servers have all restarted.
//! - **Who else is there.** A copy of whole disks, in a network of its own, can have the same folders and addresses. So a host
//!   also deletes nothing until it has announced itself in the storage, and no other cluster has objected (`badge::challenge`).
//!   Storage that is full takes no announcement. An earlier host's then counts, if the cluster has been running ever since.
//!   Failing that, the host announces itself by a deletion (`badge::spares`).
//! - **Who else has been there.** Nothing is put or deleted once another cluster has put anything (`badge::receipts`).

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use anabranch_ledger::LogClient;
use anabranch_model::{BootId, Error, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::{LogServerRecord, Salvage, StorageClaim, StorageSpares};
use anabranch_registry::{Registry, Revision};
use anabranch_wire::calls::orders::{ClaimOutcome, ConfirmClaim};
use tokio::sync::{Notify, SetOnce};

use super::badge::Badged;
use crate::tuning::{CHALLENGE_INTERVAL, CHALLENGE_PATIENCE, POLL_INTERVAL};

pub(crate) struct Claim {
    env: Env,
    registry: Registry,
    storage: Arc<Badged>,
    is_at_home: SetOnce<()>,
    is_unopposed: SetOnce<()>,
    /// The challenge has been held up, and nothing has taken its place.
    is_overdue: SetOnce<()>,
}

impl Claim {
    pub fn new(env: &Env, registry: &Registry, storage: &Arc<Badged>) -> Self {
        let (is_at_home, is_unopposed, is_overdue) = Default::default();
        let (env, registry, storage) = (env.clone(), registry.clone(), storage.clone());
        Self { env, registry, storage, is_at_home, is_unopposed, is_overdue }
    }

    /// Nothing may be put or deleted otherwise.
    pub fn require(&self) -> Result<()> {
        let reason = "long-term storage is unclaimed: no log server answers from where this cluster has run before, or \
                      the claim is strict and all have restarted, so this may be a copy of it; see \"Unclaimed storage\" \
                      in the runbook";
        self.is_at_home.get().ok_or_else(|| Error::Unavailable(reason.into()))?;
        self.storage.require_not_overtaken()
    }

    /// This host has taken a container's log over, or begun it.
    pub fn note_log(&self) {
        self.storage.note_log();
    }

    pub fn allows_deletions(&self) -> bool {
        self.is_at_home.initialized() && self.is_unopposed.initialized()
    }

    /// Fails if deletions wait for more than the usual few seconds.
    pub fn explain_wait(&self) -> Result<()> {
        self.require()?;
        let reason = "long-term storage takes no puts, and this host has not been able to make sure in another way that \
                      no other cluster uses it; see \"Deletions that wait\" in the runbook";
        match self.is_overdue.initialized() && !self.allows_deletions() {
            true => Err(Error::Unavailable(reason.into())),
            false => Ok(()),
        }
    }

    pub async fn confirm(&self, request: ConfirmClaim, boot: BootId) -> Result<ClaimOutcome> {
        let is_unopposed =
            request.skips_challenge || self.storage.challenge(&self.registry, boot).await.is_ok();
        Ok(if is_unopposed { ClaimOutcome::Unopposed } else { ClaimOutcome::Opposed })
    }

    /// Looks afresh, as must be done just before objects are deleted.
    pub async fn require_not_overtaken(&self) -> Result<()> {
        self.storage.compare_receipts(&self.registry).await?;
        self.storage.require_not_overtaken()
    }

    /// Fails if another cluster objects. `is_current` is as for the badge's renewal.
    pub async fn keep<F: Future<Output = Result<()>>>(
        &self,
        logs: &LogClient,
        boot: BootId,
        is_current: impl Fn() -> F,
    ) -> Result<Infallible> {
        let Self { env, registry, storage, .. } = self;
        let spares_are_used = Notify::new();
        let challenge = async {
            tokio::select! {
                biased;
                outcome = storage.challenge(registry, boot) => outcome?,
                never = self.pass_without_puts(logs) => match never {},
            }
            self.is_unopposed.set(()).ok();
            self.is_at_home.wait().await;
            Ok(storage.keep_spares(registry, &spares_are_used).await)
        };
        let signal = async {
            // A cluster that can only be read leaves its storage as it is.
            if registry.get_patiently::<Salvage>(Salvage::KEY).await?.is_some() {
                return std::future::pending().await;
            }
            let at_home = async {
                self.is_at_home.wait().await;
                let questions = storage.answer_questions(registry, &spares_are_used);
                futures::join!(questions, storage.keep_receipts(registry, is_current)).0
            };
            tokio::select! {
                biased;
                failed = challenge => failed,
                never = at_home => Ok(never),
            }
        };
        let hold = async {
            await_home(env, registry, logs).await?;
            self.is_at_home.set(()).expect("it is waited for once");
            tokio::select! {
                biased;
                failed = follow_log_servers(env, registry, logs) => failed,
                never = storage.answer_challenges(registry) => Ok(never),
            }
        };
        tokio::select! {
            biased;
            failed = signal => failed,
            failed = hold => failed,
        }
    }

    /// For a host whose own challenge is held up.
    async fn pass_without_puts(&self, logs: &LogClient) -> Infallible {
        loop {
            self.env.sleep(CHALLENGE_PATIENCE).await;
            self.is_at_home.wait().await;
            if self.try_without_puts(logs).await == Ok(true) {
                self.is_unopposed.set(()).ok();
                return self.hand_pass_on(logs).await;
            }
            self.is_overdue.set(()).ok();
        }
    }

    /// A pass counts only while some log server is older than its record, and no badge can be renewed without puts.
    async fn hand_pass_on(&self, logs: &LogClient) -> Infallible {
        let mut covered = Vec::new();
        loop {
            let servers = logs.log_servers();
            if servers != covered && StorageSpares::waive_challenge(&self.registry).await.is_ok() {
                covered = servers;
            }
            self.env.sleep(CHALLENGE_INTERVAL).await;
        }
    }

    async fn try_without_puts(&self, logs: &LogClient) -> Result<bool> {
        let Self { registry, storage, .. } = self;
        if let Some(pass) = Badged::last_pass(registry).await?
            && self.has_run_since(logs, pass).await?
        {
            return Ok(true);
        }
        let Some(found) = registry.get::<StorageSpares>(StorageSpares::KEY).await? else { return Ok(false) };
        let spares = match self.has_run_since(logs, found.revision).await? {
            true => Some(found.value),
            false => storage.take_question(registry, &found).await?,
        };
        match spares {
            Some(spares) => Ok(spares.is_unopposed || storage.ask_by_deletion(spares).await?),
            None => Ok(false),
        }
    }

    /// Whether a log server that takes this host for a member was already running at that revision of the registry. A copy's
    /// log servers register after all that the original wrote there, and the original's refuse its hosts.
    async fn has_run_since(&self, logs: &LogClient, revision: Revision) -> Result<bool> {
        for (name, _) in self.registry.list::<LogServerRecord>().await?.entries {
            let name = name.parse()?;
            // The record is read after the answer, so it is no older than the process that answered.
            if self.env.timeout(CHALLENGE_INTERVAL, logs.is_known_to(&name)).await == Some(true)
                && self.registry.get::<LogServerRecord>(&name).await?.is_some_and(|it| it.revision < revision)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

async fn await_home(env: &Env, registry: &Registry, logs: &LogClient) -> Result<()> {
    let mut backoff = Backoff::new(POLL_INTERVAL, CHALLENGE_INTERVAL);
    loop {
        // A new cluster has no claim yet.
        let Some(claim) = registry.get_patiently::<StorageClaim>(StorageClaim::KEY).await?.map(|it| it.value)
        else {
            return Ok(());
        };
        if logs.is_known_to_any(|server| claim.homes.contains(&claim.home_of(server))).await {
            return Ok(());
        }
        backoff.wait(env).await;
    }
}

async fn follow_log_servers(env: &Env, registry: &Registry, logs: &LogClient) -> Result<Infallible> {
    let mut claimed = Vec::new();
    loop {
        let servers = logs.log_servers();
        if !servers.is_empty() && servers != claimed {
            let is_exact = |claim: &StorageClaim| {
                claim.homes == BTreeSet::from_iter(servers.iter().map(|it| claim.home_of(it)))
            };
            if registry
                .get_patiently::<StorageClaim>(StorageClaim::KEY)
                .await?
                .is_none_or(|it| !is_exact(&it.value))
            {
                StorageClaim::make(registry).await?;
            }
            claimed = servers;
        }
        env.sleep(CHALLENGE_INTERVAL).await;
    }
}
