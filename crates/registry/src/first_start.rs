//! What nodes do until `anabranch init` has created their cluster.
//!
//! An empty registry and an old backup look alike, so no node ever creates a cluster. It waits, and answers the *roll
//! calls* by which `init` finds out who is there. Those go through the registry, so `init` needs to reach nothing else.
//!
//! The cluster's id and the controller's first ledger are one record, and its first keepers are written before that. So every
//! backup that has the id names keepers, who know whether the cluster has gone on, and any earlier backup starts nothing.

use std::collections::BTreeMap;

use anabranch_model::formats::STORED;
use anabranch_model::{BootId, ClusterId, Error, Level, LogId, NodeName, OwnerEpoch, Result};
use anabranch_platform::HealthReport;
use anabranch_wire::calls::keepers::KeeperSet;
use serde::{Deserialize, Serialize};

use crate::records::{Cluster, Founding, LogRecord, LogServerRecord, Owner};
use crate::registry::path;
use crate::tuning::REQUEST_TIMEOUT;
use crate::{Record, Registry, Swap, Watched, choose_keepers};

/// `init` makes one after another, so that it counts only nodes that have answered lately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    /// The id that the cluster will have.
    pub cluster: ClusterId,
    pub round: u64,
    /// For a restore, the nonce of its seeds, which hosts then look for.
    pub seeds: Option<u64>,
}

impl RollCall {
    pub const KEY: &str = "roll-call";
}

impl Record for RollCall {
    const FOLDER: &str = "init/";
    const PRECEDES_CLUSTER: bool = true;
    type Key = str;
}

/// A node writes this before its first answer to each caller. Those of release 0.2.0 write none.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AnsweringBuild {
    /// The call's cluster and seeds.
    caller: (ClusterId, Option<u64>),
    level: Level,
}

impl Record for AnsweringBuild {
    const FOLDER: &str = "answering-builds/";
    type Key = str;
}

/// A node that waits for `init`, with its last answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Waiting<Answer>(pub Option<(RollCall, Answer)>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogServerAnswer {
    /// Its disk and its mark have this identity, so a ledger can be bound to it.
    Unused(LogServerRecord),
    BelongsTo(ClusterId),
}

impl Record for Waiting<LogServerAnswer> {
    const FOLDER: &str = "waiting-log-servers/";
    type Key = NodeName;
}

/// What a host has found in long-term storage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostAnswer {
    Unused,
    /// With that cluster's folder.
    HoldsCluster(String),
    CannotList(String),
    HasSeeds,
}

impl Record for Waiting<HostAnswer> {
    const FOLDER: &str = "waiting-hosts/";
    type Key = NodeName;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControllerAnswer {
    Present,
}

impl Record for Waiting<ControllerAnswer> {
    const FOLDER: &str = "waiting-controllers/";
    type Key = NodeName;
}

/// What a waiting node says in its log and at `/readyz`.
pub const AWAITING_INIT: &str = "the registry holds no cluster. If the cluster is new, run `anabranch init` once. If it \
                                 has run before, do not: check --registry, or restore the registry";

impl Registry {
    /// The cluster's id. Waits for the registry, and for `anabranch init`, for as long as it takes.
    pub async fn cluster(&self) -> Result<ClusterId> {
        let mut record = None;
        loop {
            if let Some(cluster) = self.find_cluster().await? {
                return Ok(cluster);
            }
            record
                .get_or_insert_with(|| self.follow_one::<Cluster>(Cluster::KEY))
                .next_or_outage(REQUEST_TIMEOUT)
                .await;
        }
    }

    /// Gives `None` before `anabranch init`. Waits for the registry for as long as it takes.
    ///
    /// Every node asks this first, so it fails if the cluster's data is in any format that this build cannot read.
    #[anabranch_platform::boxed]
    pub async fn find_cluster(&self) -> Result<Option<ClusterId>> {
        let (cluster, log) = futures::join!(
            self.get_patiently::<Cluster>(Cluster::KEY),
            self.get_patiently::<LogRecord>(&LogId::Controller)
        );
        let Some(cluster) = cluster? else { return Ok(None) };
        self.adopt_level(&cluster.value).await?;
        let Cluster { id, founding, .. } = cluster.value;
        // `init` makes only one write, so whoever comes next puts the first ledger where ledgers are looked for.
        if let (Some(founding), None) = (founding, log?) {
            self.swap(&LogId::Controller, None, &founding.into_log_record()).await?;
        }
        Ok(Some(id))
    }

    /// Creates the cluster in one write, unless there is one. Gives the id of the one that there then is.
    ///
    /// Without a `founding` no controller can ever lead, which suits only a log server that is tried by itself.
    pub async fn create_cluster(&self, id: ClusterId, founding: Option<Founding>) -> Result<ClusterId> {
        if let Some(founding) = &founding {
            let members = choose_keepers(&founding.servers, &KeeperSet::default());
            self.publish_keepers(id, &KeeperSet { members, ..KeeperSet::default() }).await?;
        }
        let (level, versions) = (self.env.level().build.level, STORED.map(|format| format.version));
        let cluster = Cluster { id, founding, level, raising_to: None, versions };
        Ok(match self.swap(Cluster::KEY, None, &cluster).await? {
            Swap::Conflict(Some(existing)) => existing.value.id,
            Swap::Written(_) | Swap::Conflict(None) => {
                self.env.level().raise(level);
                id
            }
        })
    }

    /// Says why the node waits, in its log and at `/readyz`.
    pub fn report_no_cluster(&self, obstacle: String) {
        tracing::warn!("waiting: {obstacle}");
        self.env.count("waited_for_init");
        let report = move || HealthReport { obstacles: vec![obstacle.clone()], ..Default::default() };
        self.env.metrics().examine_with(move || Some(report()));
    }

    /// Gives the cluster once there is one, or `None` as soon as `init` calls the roll.
    pub async fn await_cluster_or_roll_call(&self) -> Result<Option<ClusterId>> {
        let mut calls = self.follow_one::<RollCall>(RollCall::KEY);
        tokio::select! {
            biased;
            cluster = self.cluster() => cluster.map(Some),
            _ = next_roll_call(&mut calls, None) => Ok(None),
        }
    }

    /// Answers each roll call, and returns once there is a cluster.
    pub async fn answer_roll_calls<Answer, F>(
        &self,
        name: &NodeName,
        answer: impl Fn(RollCall) -> F,
    ) -> Result<ClusterId>
    where
        F: Future<Output = Answer>,
        Waiting<Answer>: Record<Key = NodeName>,
    {
        let keep_answering = async {
            let (mut calls, mut last) = (self.follow_one::<RollCall>(RollCall::KEY), None);
            let (key, mut shown) = (path::<Waiting<Answer>>(name), None);
            loop {
                let call = *last.insert(next_roll_call(&mut calls, last).await);
                let build = AnsweringBuild {
                    caller: (call.cluster, call.seeds),
                    level: self.env.level().build.level,
                };
                if shown.replace(build) != Some(build) {
                    self.put(key.as_str(), &build).await?;
                }
                self.put(name, &Waiting(Some((call, answer(call).await)))).await?;
            }
        };
        // An answer may take any time, and `init` need not have waited for it.
        tokio::select! {
            biased;
            cluster = self.cluster() => cluster,
            failure = keep_answering => failure,
        }
    }

    /// Each waiting node's last answer, if that was to the maker of this call.
    ///
    /// It fails if one has answered that could not run in the cluster which this build would create.
    pub async fn answers_to<Answer>(&self, call: RollCall) -> Result<Vec<(String, Waiting<Answer>)>>
    where
        Waiting<Answer>: Record<Key = NodeName>,
    {
        let (caller, own) = ((call.cluster, call.seeds), self.env.level().build);
        let waiting = self.list_patiently::<Waiting<Answer>>().await?.entries;
        let builds = BTreeMap::from_iter(self.list_patiently::<AnsweringBuild>().await?.entries);
        let mut answers = Vec::new();
        for (name, record) in waiting {
            let answer = record.value.0.filter(|(to, _)| (to.cluster, to.seeds) == caller);
            let build = builds.get(&format!("{}{name}", Waiting::<Answer>::FOLDER));
            let is_fit = build.is_some_and(|it| {
                it.value.level >= own.level && (it.value.caller == caller || it.revision > record.revision)
            });
            if answer.is_some() && !is_fit {
                return Err(Error::Invalid(format!(
                    "no cluster has been created, since node {name} runs a release before {}; upgrade the waiting \
                     nodes, or use their release's command",
                    own.release
                )));
            }
            answers.push((name, Waiting(answer)));
        }
        Ok(answers)
    }
}

async fn next_roll_call(calls: &mut Watched<RollCall>, last: Option<RollCall>) -> RollCall {
    loop {
        if let Some(call) = calls.next().await.only().map(|it| it.value).filter(|it| Some(*it) != last) {
            return call;
        }
    }
}

impl Founding {
    fn into_log_record(self) -> LogRecord {
        let (node, address) = ("init".parse().expect("it is valid"), "init:0".parse().expect("it is valid"));
        let no_one = Owner { epoch: OwnerEpoch(0), claim: BootId(0), node, address, boot: BootId(0) };
        LogRecord { ledgers: vec![self.first_ledger], ..LogRecord::new(no_one) }
    }
}
