//! Finds out whether the registry would take a write, even if the cluster is idle and has none to make.

use std::time::{Duration, Instant};

use anabranch_model::{Error, Result};
use anabranch_platform::Task;
use anabranch_wire::calls::health::PROBE_PADDING;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::records::WriteProbe;
use crate::tuning::{HEALTH_CHECK_INTERVAL, HEALTH_CHECK_WAIT};
use crate::{
    MemberId, Membership, Record, Registry, RegistryFault, RegistryFaultKind, RegistryHealth, Revision,
};

/// No key has it, so a write that expects it changes nothing. etcd still checks its quota, its alarms and the caller's
/// rights, and puts the write through its log.
const NO_REVISION: Revision = Revision(i64::MAX as u64);

#[derive(Default)]
pub(crate) struct HealthChecks {
    last: watch::Sender<Check>,
    task: Mutex<Option<Task>>,
}

#[derive(Default)]
struct Check {
    is_running: bool,
    ended: Option<Instant>,
    fault: Option<RegistryFault>,
}

impl Registry {
    /// What etcd's answers to this process have shown so far. It asks nothing.
    pub fn health(&self) -> RegistryHealth {
        self.backend.health()
    }

    /// Asks every member whether it is in touch with a quorum. That costs each two small reads.
    pub async fn probe_members(&self) -> Membership {
        self.backend.probe_members().await
    }

    /// The members that this process could move to. It asks nothing, so one that has fallen silent is listed for some seconds.
    pub fn connected_members(&self) -> Vec<MemberId> {
        self.backend.connected_members()
    }

    /// For reads that a person waits for. If they fail, or outlast `limit`, the error names the registry as the cause.
    pub async fn read_within<T>(&self, limit: Duration, reads: impl Future<Output = Result<T>>) -> Result<T> {
        let answer = self.env.timeout(limit, reads).await;
        let answer = answer.filter(|it| it.as_ref().err().is_none_or(Error::is_refusal));
        answer.unwrap_or_else(|| Err(Error::Unavailable(self.health().why_silent())))
    }

    /// Takes the error of a query to the leader. If none answered, it names the likeliest cause, which is any fault of
    /// the registry, since no controller can start or take over without that.
    pub async fn explain_missing_leader(&self, error: Error) -> Error {
        let symptom = match error {
            Error::NoLeader(symptom) => symptom,
            Error::NotLeader => "the last one no longer leads".into(),
            Error::Unreachable { .. } | Error::ConnectionLost { .. } => error.reason(),
            answer => return answer,
        };
        let health = self.check_health().await;
        Error::NoLeader(if health.fault.is_some() { health.why_silent() } else { symptom })
    }

    /// As [`Registry::health`], after trying a write that changes nothing. Callers that come together share one.
    pub async fn check_health(&self) -> RegistryHealth {
        let HealthChecks { last, task } = &*self.health_checks;
        let is_due = last.send_if_modified(|check| {
            let is_old = check.ended.is_none_or(|ended| self.env.now() > ended + HEALTH_CHECK_INTERVAL);
            is_old && !std::mem::replace(&mut check.is_running, true)
        });
        if is_due {
            let (env, backend, last) = (self.env.clone(), self.backend.clone(), last.clone());
            *task.lock() = Some(self.env.spawn(async move {
                let value = Some(Bytes::from_static(&PROBE_PADDING));
                let failure = backend.swap(WriteProbe::FOLDER, Some(NO_REVISION), value).await.err();
                let fault = failure.map(|error| {
                    let unreachable =
                        RegistryFault { kind: RegistryFaultKind::Unreachable, detail: error.reason() };
                    backend.health().fault.unwrap_or(unreachable)
                });
                last.send_replace(Check { is_running: false, ended: Some(env.now()), fault });
            }));
        }
        let mut checks = last.subscribe();
        let ended = async { checks.wait_for(|check| !check.is_running).await.is_ok() };
        self.env.timeout(HEALTH_CHECK_WAIT, ended).await;
        let RegistryHealth { fault, members } = self.health();
        RegistryHealth { fault: fault.or_else(|| last.borrow().fault.clone()), members }
    }
}
