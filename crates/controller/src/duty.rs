//! What a controller is doing, as its readiness and metrics tell it.

use std::sync::{Arc, Mutex, MutexGuard};

use anabranch_model::LogId;
use anabranch_platform::{Checkup, Env, Metric};
use anabranch_wire::calls::standby::Standing;

#[derive(Clone, PartialEq, Eq)]
pub enum Duty {
    Seeking,
    Following,
    /// With what it is waiting for, if it has had to wait.
    TakingOver(Option<String>),
    Leading(Standing),
}

pub struct Post(Arc<Mutex<Duty>>);

impl Post {
    pub fn new(env: &Env) -> Self {
        let duty = Arc::new(Mutex::new(Duty::Seeking));
        let seen = Arc::downgrade(&duty);
        env.vitals().examine_with(move || Some(Self(seen.upgrade()?).duty().checkup()));
        Self(duty)
    }

    /// Gives whether that is a change.
    pub fn take_up(&self, duty: Duty) -> bool {
        std::mem::replace(&mut *self.duty(), duty.clone()) != duty
    }

    /// What its takeover last had to wait for.
    pub fn awaited(&self) -> Option<String> {
        if let Duty::TakingOver(what) = &*self.duty() { what.clone() } else { None }
    }

    fn duty(&self) -> MutexGuard<'_, Duty> {
        self.0.lock().expect("nothing panics with the lock")
    }
}

impl Duty {
    fn checkup(&self) -> Checkup {
        let obstacle = match self {
            Self::Following
            | Self::Leading(Standing::Sound | Standing::WithoutOwner | Standing::WithoutRegistry) => None,
            Self::Seeking => Some("it hears from no leader".into()),
            Self::TakingOver(None) | Self::Leading(Standing::TakingOver | Standing::Waiting { .. }) => {
                Some("it is taking over".into())
            }
            Self::TakingOver(Some(what)) => Some(format!("it is taking over, and waiting for {what}")),
            Self::Leading(Standing::WithoutQuorum | Standing::CannotRoll) => {
                Some("it leads, but has too few log servers".into())
            }
            Self::Leading(Standing::WithoutHosts) => Some("it leads, but reaches no host".into()),
        };
        let readings = vec![
            Metric::LEADING.is(matches!(self, Self::Leading(_))),
            Metric::RECOVERY_WAITING
                .is(matches!(self, Self::TakingOver(Some(_))))
                .of("log", LogId::Controller),
        ];
        Checkup { obstacles: obstacle.into_iter().collect(), readings }
    }
}
