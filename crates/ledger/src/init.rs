//! Creates a cluster, which nothing else does.
//!
//! It calls the roll until a quorum of log servers has answered, and a host has looked at long-term storage. Then it makes
//! one compare-and-set, with the cluster's id, the servers that answered and the controller's first ledger. A crash before
//! that write leaves no cluster, and one after it leaves a whole one.
//!
//! It refuses if anything shows that these nodes have had a cluster, whose registry would then be the thing to look for.

use std::time::Duration;

use anabranch_model::{ClusterId, Error, LedgerNumber, Lsn, OwnerEpoch, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::Registry;
use anabranch_registry::first_start::{ControllerAnswer, HostAnswer, LogServerAnswer, RollCall};
use anabranch_registry::records::{Founding, Ledger, LogRecord, LogServerRecord, Member};

use crate::FailureDomains;
use crate::LogSettings;
use crate::settings::quorum;

/// How long a roll call waits for nodes that it could do without.
const ROUND: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct Init {
    /// Two clusters must never get the same one.
    pub id: ClusterId,
    /// Of the controller's first ledger.
    pub copies: usize,
    /// Long-term storage may hold other clusters, so no host need look at it.
    pub shares_storage: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Initialised {
    /// With these log servers. Others join by themselves.
    Created(Vec<LogServerRecord>),
    /// The registry holds this cluster, and nothing has been changed.
    Already(ClusterId),
}

/// What a roll call has found so far.
struct Attendance {
    servers: Vec<LogServerRecord>,
    has_every_server: bool,
    /// Why long-term storage is not known to be unused.
    storage_doubt: Option<String>,
    lacks_controller: bool,
}

impl Init {
    pub fn new(env: &Env) -> Self {
        Self {
            id: ClusterId(env.secret().max(1)),
            copies: LogSettings::default().copies,
            shares_storage: false,
        }
    }

    /// It takes as long as it must. `waiting` is told what for.
    pub async fn run(&self, env: &Env, registry: &Registry, waiting: impl Fn(String)) -> Result<Initialised> {
        self.run_with_seeds(env, registry, None, waiting, async { Ok(()) }).await
    }

    /// A restore gives the nonce of its `seeds`. No cluster is then created until a host has found them, and a controller
    /// has answered too, so that it can serve at once.
    /// `last_step` runs once the nodes have answered, and no cluster is created if it fails.
    pub async fn run_with_seeds(
        &self,
        env: &Env,
        registry: &Registry,
        seeds: Option<u64>,
        waiting: impl Fn(String),
        last_step: impl Future<Output = Result<()>>,
    ) -> Result<Initialised> {
        for round in 0.. {
            // Listed first, so that these cannot be the logs of a cluster that someone else is creating.
            let logs = registry.list_patiently::<LogRecord>().await;
            if let Some(existing) = registry.find_cluster().await? {
                return Ok(Initialised::Already(existing));
            }
            if !logs?.entries.is_empty() {
                return Err(refusal(
                    "the registry has a cluster's logs, though not its id",
                    "use an empty registry",
                ));
            }
            let call = RollCall { cluster: self.id, round, seeds };
            let attendance = self.call_roll(env, registry, call).await?;
            let (members, needed) = (self.first_members(&attendance.servers), quorum(self.copies));
            if members.len() < needed {
                waiting(format!("log servers on {needed} machines; {} have answered", members.len()));
            } else if let Some(doubt) = attendance.storage_doubt {
                let task = seeds.map_or("list", |_| "find the backup in its");
                waiting(format!("a host to {task} long-term storage; {doubt}"));
            } else if attendance.lacks_controller {
                waiting("a controller".into());
            } else {
                last_step.await?;
                return self.create(registry, attendance.servers, members).await;
            }
        }
        unreachable!("the rounds do not run out")
    }

    async fn create(
        &self,
        registry: &Registry,
        servers: Vec<LogServerRecord>,
        members: Vec<Member>,
    ) -> Result<Initialised> {
        let number = LedgerNumber::new(OwnerEpoch(0), 1);
        let first_ledger =
            Ledger { number, first: Lsn(0), copies: self.copies, members, stand_ins: Vec::new() };
        let id = registry
            .create_cluster(self.id, Some(Founding { servers: servers.clone(), first_ledger }))
            .await?;
        Ok(if id == self.id { Initialised::Created(servers) } else { Initialised::Already(id) })
    }

    fn first_members(&self, servers: &[LogServerRecord]) -> Vec<Member> {
        let chosen = FailureDomains::machines_only(self.copies).spread(
            Vec::from_iter(servers),
            |it| (&it.machine, &it.zone),
            |_, in_zone| in_zone,
        );
        chosen.into_iter().map(|it| Member { server: it.name.clone(), identity: it.identity }).collect()
    }

    /// Ends early if nothing is left to wait for.
    async fn call_roll(&self, env: &Env, registry: &Registry, call: RollCall) -> Result<Attendance> {
        registry.put(RollCall::KEY, &call).await?;
        let (ends, mut backoff) = (env.now() + ROUND, Backoff::new(ROUND / 400, ROUND / 10));
        loop {
            backoff.wait(env).await;
            let found = self.count_answers(registry, call).await?;
            let is_complete = found.has_every_server
                && found.storage_doubt.is_none()
                && !found.lacks_controller
                && self.first_members(&found.servers).len() == self.copies;
            if is_complete || env.now() >= ends {
                return Ok(found);
            }
        }
    }

    async fn count_answers(&self, registry: &Registry, call: RollCall) -> Result<Attendance> {
        let waiting = registry.answers_to::<LogServerAnswer>(call).await?;
        let (expected, mut servers) = (waiting.len(), Vec::new());
        // A slow server may always be a round behind.
        let is_recent = |to: &RollCall| to.round >= call.round.saturating_sub(1);
        for (name, record) in waiting {
            match record.0.filter(|(to, _)| is_recent(to)) {
                Some((_, LogServerAnswer::Unused(server))) => servers.push(server),
                Some((_, LogServerAnswer::BelongsTo(cluster))) => {
                    let evidence = format!("log server {name} belongs to cluster {cluster}");
                    return Err(refusal(&evidence, "start its log servers on empty folders"));
                }
                None => {}
            }
        }
        let storage_doubt = if self.shares_storage && call.seeds.is_none() {
            None
        } else {
            self.find_storage_doubt(registry, call).await?
        };
        let mut lacks_controller = false;
        if call.seeds.is_some() {
            let answers = registry.answers_to::<ControllerAnswer>(call).await?;
            lacks_controller = !answers.into_iter().filter_map(|(_, it)| it.0).any(|(to, _)| is_recent(&to));
        }
        Ok(Attendance {
            has_every_server: servers.len() == expected,
            servers,
            storage_doubt,
            lacks_controller,
        })
    }

    async fn find_storage_doubt(&self, registry: &Registry, call: RollCall) -> Result<Option<String>> {
        let hosts = registry.answers_to::<HostAnswer>(call).await?.into_iter();
        let answers = hosts.filter_map(|(name, it)| Some((name, it.0?.1)));
        let mut doubt = Some("none has answered".to_owned());
        for (host, answer) in answers {
            match answer {
                HostAnswer::Unused | HostAnswer::HasSeeds => doubt = None,
                HostAnswer::CannotList(reason) => doubt = doubt.and(Some(format!("{host} cannot: {reason}"))),
                HostAnswer::HoldsCluster(folder) => {
                    let evidence = format!("the long-term storage of host {host} holds {folder}");
                    return Err(refusal(
                        &evidence,
                        "give it other storage, or run this with --share-storage",
                    ));
                }
            }
        }
        Ok(doubt)
    }
}

fn refusal(evidence: &str, for_a_new_cluster: &str) -> Error {
    Error::Invalid(format!(
        "no cluster has been created, since {evidence}. If that cluster is the one that you want, check --registry, or \
         restore its registry. For a new cluster, {for_a_new_cluster}"
    ))
}
