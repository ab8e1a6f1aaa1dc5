//! Keeps a copy of the cluster from changing the original's long-term storage, even if the original has been idle.
//!
//! A copy has every byte that the original has, so two other things tell them apart:
//!
//! - **Where it runs.** The registry names the log servers' machines. A host changes nothing in the storage until a log server
//!   there has answered it, and then keeps that record up to date. A cluster that starts on none of them waits for an operator.
//! - **Who else is there.** A copy in a network of its own can have the same addresses. So a host also deletes nothing until it has
//!   announced itself in the storage, and no other cluster has objected (`badge::challenge`).
//!   Storage that is full takes no announcement. An earlier host's then counts, if the cluster has been running ever since.

use std::convert::Infallible;

use anabranch_ledger::LogClient;
use anabranch_model::{BootId, Error, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::Registry;
use anabranch_registry::records::{LogServerRecord, Salvage, StorageClaim};
use tokio::sync::SetOnce;

use crate::badge::Badged;
use crate::tuning::{CHALLENGE_INTERVAL, CHALLENGE_PATIENCE, POLL_INTERVAL};

#[derive(Default)]
pub(crate) struct Claim {
    is_at_home: SetOnce<()>,
    is_unopposed: SetOnce<()>,
}

impl Claim {
    /// Nothing may be put or deleted otherwise.
    pub fn require(&self) -> Result<()> {
        let reason = "long-term storage is unclaimed: no log server answers from a machine where this cluster has run \
                      before, so this may be a copy of it; see \"Unclaimed storage\" in the runbook";
        self.is_at_home.get().copied().ok_or_else(|| Error::Unavailable(reason.into()))
    }

    pub fn allows_deletions(&self) -> bool {
        self.is_at_home.initialized() && self.is_unopposed.initialized()
    }

    /// Fails if another cluster objects.
    pub async fn keep(
        &self,
        env: &Env,
        registry: &Registry,
        logs: &LogClient,
        storage: &Badged,
        boot: BootId,
    ) -> Result<Infallible> {
        let challenge = async {
            // A cluster that can only be read leaves its storage as it is.
            if registry.get_patiently::<Salvage>(Salvage::KEY).await?.is_none() {
                tokio::select! {
                    biased;
                    outcome = storage.challenge(registry, boot) => outcome?,
                    never = self.inherit_a_pass(env, registry, logs) => match never {},
                }
                self.is_unopposed.set(()).ok();
            }
            std::future::pending().await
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
            failed = challenge => failed,
            failed = hold => failed,
        }
    }

    /// For a host whose own challenge is held up.
    async fn inherit_a_pass(&self, env: &Env, registry: &Registry, logs: &LogClient) -> Infallible {
        loop {
            env.sleep(CHALLENGE_PATIENCE).await;
            if has_run_since_a_pass(env, registry, logs).await == Ok(true) {
                self.is_unopposed.set(()).ok();
                return std::future::pending().await;
            }
        }
    }
}

/// Whether a log server that takes this host for a member was already running when a host that had passed the challenge wrote
/// to this registry. A copy's log servers register after all that the original wrote there, and the original's refuse its hosts.
async fn has_run_since_a_pass(env: &Env, registry: &Registry, logs: &LogClient) -> Result<bool> {
    let Some(pass) = Badged::last_pass(registry).await? else { return Ok(false) };
    for (name, _) in registry.list::<LogServerRecord>().await?.entries {
        let name = name.parse()?;
        // The record is read after the answer, so it is no older than the process that answered.
        if env.timeout(CHALLENGE_INTERVAL, logs.is_known_to(&name)).await == Some(true)
            && registry.get::<LogServerRecord>(&name).await?.is_some_and(|it| it.revision < pass)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn await_home(env: &Env, registry: &Registry, logs: &LogClient) -> Result<()> {
    let mut backoff = Backoff::new(POLL_INTERVAL, CHALLENGE_INTERVAL);
    loop {
        // A new cluster has no claim yet.
        let Some(claim) = registry.get_patiently::<StorageClaim>(StorageClaim::KEY).await? else {
            return Ok(());
        };
        if logs.is_known_on(&claim.value.machines).await {
            return Ok(());
        }
        backoff.wait(env).await;
    }
}

async fn follow_log_servers(env: &Env, registry: &Registry, logs: &LogClient) -> Result<Infallible> {
    let mut claimed = Default::default();
    loop {
        let machines = logs.log_server_machines();
        if !machines.is_empty() && machines != claimed {
            let found = registry.get_patiently::<StorageClaim>(StorageClaim::KEY).await?;
            if found.is_none_or(|it| it.value.machines != machines) {
                StorageClaim::make(registry).await?;
            }
            claimed = machines;
        }
        env.sleep(CHALLENGE_INTERVAL).await;
    }
}
