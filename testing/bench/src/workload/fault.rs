//! A fault as the workload asks for it.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::numbers::{Count, Megabytes, Millis, Seconds};
use super::{CONTROLLERS, Workload};

/// A shorter phase of a stutter could not be timed.
const TIMER_STEP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "Fields")]
pub struct Fault {
    /// The earliest start.
    pub at: Duration,
    pub on: Trigger,
    pub role: Role,
    pub action: Action,
    pub count: u32,
    pub lasts: Duration,
    pub cap_bytes_per_s: u64,
    /// Only a stutter has one.
    pub rhythm: Option<Rhythm>,
    pub grace: Grace,
}

/// The target is frozen for the first `stop` of every `every`, counted from the fault's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rhythm {
    pub stop: Duration,
    pub every: Duration,
}

impl Rhythm {
    /// Whether the target is frozen when the fault is `age` old, and the age at which that next changes.
    pub fn phase(self, age: Duration) -> (bool, Duration) {
        let into_period = Duration::from_nanos((age.as_nanos() % self.every.as_nanos()) as u64);
        let frozen = into_period < self.stop;
        (frozen, age - into_period + if frozen { self.stop } else { self.every })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Trigger {
    #[default]
    Time,
    Commit,
    Scale,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Role {
    Owner,
    Log,
    Host,
    Controller,
    Zone,
    All,
    LongTerm,
    Clients,
    Stage(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    Crash,
    Wipe,
    Pause,
    Stutter,
    Isolate,
    Slow,
    Drop,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Grace {
    None,
    #[default]
    Start,
    Outage,
    Pipeline,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    at_s: Seconds,
    #[serde(default)]
    on: Trigger,
    role: Role,
    action: Action,
    count: Option<Count>,
    #[serde(default)]
    for_s: Seconds,
    #[serde(default)]
    mb_s: Megabytes,
    stop_ms: Option<Millis>,
    every_ms: Option<Millis>,
    #[serde(default)]
    grace: Grace,
}

impl TryFrom<Fields> for Fault {
    type Error = anyhow::Error;
    fn try_from(fields: Fields) -> Result<Self> {
        let Fields { at_s, on, role, action, count, for_s, mb_s, stop_ms, every_ms, grace } = fields;
        let stutters = action == Action::Stutter;
        ensure!(stutters || stop_ms.or(every_ms).is_none(), "stop_ms and every_ms are only for stutter");
        let stop = stop_ms.map_or(Duration::from_millis(300), |stop| stop.0);
        let every = every_ms.map_or(Duration::from_millis(500), |every| every.0);
        ensure!(
            stop >= TIMER_STEP && every >= stop + TIMER_STEP,
            "stop_ms must be at least 1, and every_ms at least 1 more"
        );
        let rhythm = stutters.then_some(Rhythm { stop, every });
        let count = count.map_or(1, |count| count.0);
        Ok(Self {
            at: at_s.0,
            on,
            role,
            action,
            count,
            lasts: for_s.0,
            cap_bytes_per_s: mb_s.0,
            rhythm,
            grace,
        })
    }
}

impl Fault {
    /// How long a fault waits for its commit or scale.
    pub const PATIENCE: Duration = Duration::from_secs(15);

    pub(super) fn validate(&self, workload: &Workload) -> Result<()> {
        use Action::{Crash, Drop, Isolate, Pause, Slow, Stutter, Wipe};
        let (actions, most): (&[Action], u32) = match self.role {
            Role::Owner => (&[Crash, Pause, Stutter], workload.hosts),
            Role::Log => (&[Crash, Wipe, Pause, Stutter, Slow], workload.hosts),
            Role::Host => (&[Crash, Wipe, Pause, Stutter, Isolate], workload.hosts),
            Role::Controller => (&[Crash, Pause, Stutter], CONTROLLERS),
            Role::Zone => {
                ensure!(workload.zones >= 3, "the loss of a zone needs zones of 3 or more");
                (&[Crash, Pause, Isolate], 1)
            }
            Role::All => (&[Crash], 1),
            Role::LongTerm => (&[Slow], 1),
            Role::Clients => (&[Drop], workload.terminals.clients),
            Role::Stage(stage) => {
                ensure!((1..=workload.last_stream()).contains(&stage), "there is no stage {stage}");
                (&[Crash, Pause], workload.stage(stage).workers)
            }
        };
        ensure!(actions.contains(&self.action), "the actions for {} are {actions:?}", self.role);
        ensure!(self.count <= most, "count is at most {most} for {}", self.role);
        ensure!(self.action == Slow || self.cap_bytes_per_s == 0, "mb_s is only for slow");
        ensure!(self.action != Isolate || workload.client_machines > 0, "isolate needs client_machines > 0");
        let latest = if self.on == Trigger::Time { self.at } else { self.at + Self::PATIENCE };
        ensure!(latest < workload.drain_deadline(), "the run could be over before it starts");
        Ok(())
    }
}

const ROLES: [(&str, Role); 8] = [
    ("owner", Role::Owner),
    ("log", Role::Log),
    ("host", Role::Host),
    ("controller", Role::Controller),
    ("zone", Role::Zone),
    ("all", Role::All),
    ("long_term", Role::LongTerm),
    ("clients", Role::Clients),
];

impl TryFrom<String> for Role {
    type Error = String;
    fn try_from(text: String) -> Result<Self, String> {
        let named = ROLES.iter().find(|(name, _)| *name == text).map(|(_, role)| *role);
        let stage = || text.strip_prefix("stage")?.parse().ok().map(Self::Stage);
        named.or_else(stage).ok_or_else(|| format!("{text:?} is not a role"))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stage(stage) => write!(f, "stage{stage}"),
            _ => f.write_str(ROLES.iter().find(|(_, role)| role == self).expect("it has a name").0),
        }
    }
}
