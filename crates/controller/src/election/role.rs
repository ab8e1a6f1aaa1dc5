//! What a controller is doing, as its readiness and metrics tell it.

use std::sync::{Arc, Mutex, MutexGuard};

use anabranch_ledger::Wait;
use anabranch_model::LogId;
use anabranch_platform::{Env, HealthReport, Metric};
use anabranch_wire::calls::standby::LeaderStatus;

#[derive(Clone, PartialEq, Eq)]
pub enum ControllerRole {
    Seeking,
    Following,
    /// With what it is waiting for, if it has had to wait.
    TakingOver(Option<Wait>),
    /// It would take over, but lacks the registry or a quorum of log servers.
    OutOfReach,
    Leading(LeaderStatus),
}

pub struct RoleCell(Arc<Mutex<ControllerRole>>);

impl RoleCell {
    pub fn new(env: &Env) -> Self {
        let role = Arc::new(Mutex::new(ControllerRole::Seeking));
        let seen = Arc::downgrade(&role);
        env.metrics().examine_with(move || Some(Self(seen.upgrade()?).role().health_report()));
        Self(role)
    }

    /// Gives whether that is a change.
    pub fn take_up(&self, role: ControllerRole) -> bool {
        std::mem::replace(&mut *self.role(), role.clone()) != role
    }

    /// What its takeover last had to wait for.
    pub fn awaited(&self) -> Option<Wait> {
        if let ControllerRole::TakingOver(what) = &*self.role() { what.clone() } else { None }
    }

    fn role(&self) -> MutexGuard<'_, ControllerRole> {
        self.0.lock().expect("nothing panics with the lock")
    }
}

impl ControllerRole {
    fn health_report(&self) -> HealthReport {
        let obstacle = match self {
            Self::Following
            | Self::Leading(
                LeaderStatus::Sound | LeaderStatus::WithoutOwner | LeaderStatus::WithoutRegistry,
            ) => None,
            Self::Seeking => Some("it hears from no leader".into()),
            Self::TakingOver(None)
            | Self::Leading(LeaderStatus::TakingOver | LeaderStatus::Waiting { .. }) => {
                Some("it is taking over".into())
            }
            Self::OutOfReach => {
                Some("it is taking over, and waiting for the registry and a quorum of log servers".into())
            }
            Self::TakingOver(Some(what)) => Some(format!("it is taking over, and waiting for {what}")),
            Self::Leading(LeaderStatus::WithoutQuorum | LeaderStatus::CannotRoll) => {
                Some("it leads, but has too few log servers".into())
            }
            Self::Leading(LeaderStatus::WithoutHosts) => Some("it leads, but reaches no host".into()),
        };
        let readings = vec![
            Metric::LEADING.is(matches!(self, Self::Leading(_))),
            Metric::RECOVERY_WAITING
                .is(matches!(self, Self::TakingOver(Some(_)) | Self::OutOfReach))
                .of("log", LogId::Controller),
        ];
        HealthReport { obstacles: obstacle.into_iter().collect(), warnings: Vec::new(), readings }
    }
}
