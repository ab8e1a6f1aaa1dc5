//! The state of the cluster, for people. It does not wait for the log, since it is most wanted when that is stuck.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_ledger::{FailureDomains, KeeperCensus};
use anabranch_model::{ContainerId, Error, LogId, NodeName, Result, codec};
use anabranch_platform::Timing;
use anabranch_registry::records::{HostRecord, LogRecord, LogServerRecord, LostDisk};
use anabranch_wire::calls::control::{
    Cause, GetCheckedStatus, GetStatus, HostStatus, LogServerStatus, LogStatus, Problem, Status,
};
use anabranch_wire::calls::health::Component;
use anabranch_wire::calls::log_server::{GetRegistryFault, GetReplicaStatus};
use anabranch_wire::rpc::{Call, Inbound, Responder};
use futures::future::{join, join_all, try_join4};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt};

use super::backlog::SURVEY_BYTES;
use super::storage_check::check_storage;
use super::zone_status::{Successors, ready_standbys, zone_statuses};
use super::{ControllerContext, Leader, group_problems};
use crate::policy::Observation;

/// Less than callers wait, so that they hear of the registry, and do not blame the leader.
const REGISTRY_ANSWERS_WITHIN: Duration = Duration::from_millis(2500);

impl Leader {
    pub(super) fn get_status(&mut self, mut call: Inbound<GetStatus>) {
        let status = self.status(&mut call.responder, self.problems_of_streams());
        self.context.env.spawn(status.map(|status| call.responder.finish(status))).detach();
    }

    pub(super) fn get_checked_status(&mut self, mut call: Inbound<GetCheckedStatus>) {
        let status = self.status(&mut call.responder, self.problems_of_streams());
        let context = self.context.clone();
        let checked = status.and_then(async move |status| Ok(check_storage(&context, status).await));
        self.context.env.spawn(checked.map(|status| call.responder.finish(status))).detach();
    }

    /// Of those streams, and their groups, that the caller may know of.
    fn problems_of_streams(&self) -> Vec<Problem> {
        let streams = &self.state().streams;
        let stuck = streams.iter().filter_map(|stream| {
            let bytes = || streams.kept_bytes(stream, |segment| self.hosts.meter.length(segment, streams));
            let problem = self.stuck_passes.problem(stream, bytes, self.uptime).or_else(|| {
                let why = streams.why_over_limit(stream, bytes, self.uptime)?;
                Some(Cause::OverLimit.of(format_args!("topic {}", stream.name), why))
            });
            problem.filter(|_| self.shows(|rules| rules.sees(&stream.name)))
        });
        stuck.chain(group_problems::find(self)).collect()
    }

    /// It fails if the registry cannot be read, and says why that is.
    pub(super) fn status<C: Call>(
        &self,
        responder: &mut Responder<C>,
        mut problems: Vec<Problem>,
    ) -> impl Future<Output = Result<Status>> + use<C> {
        let (context, observations) = (self.context.clone(), self.hosts.placer.observations());
        let reports_bytes: usize = observations.values().map(|it| codec::encoded_bytes(&it.containers)).sum();
        responder.charge_more(SURVEY_BYTES + reports_bytes);
        let able =
            observations.iter().filter_map(|(name, it)| Some((name.clone(), it.registry_members.clone()?)));
        let able_hosts = BTreeMap::from_iter(able);
        let open_transactions = self.state().transactions.unfinished() as u64;
        let merge_delay =
            self.state().merge_delays(self.uptime).map(|(_, delay)| delay).max().unwrap_or_default();
        let sick = self.state().placement.sick.clone();
        let read_only = self.salvage.as_ref().map(|salvage| salvage.evidence.clone());
        async move {
            let listings = try_join4(
                survey_log_servers(&context, GetReplicaStatus::of(LogId::Controller)),
                list_hosts(&context, observations),
                list_logs(&context),
                context.logs.read_keepers(),
            );
            let (listings, mut registry) = join(
                context.registry.read_within(REGISTRY_ANSWERS_WITHIN, listings),
                context.registry.check_health(),
            )
            .await;
            let (log_servers, mut hosts, logs, keepers) = listings?;
            // A frozen zone keeps them all waiting.
            let (mut log_servers, standbys, members, keepers, lacking): (Vec<_>, _, _, _, _) = futures::join!(
                log_servers.collect(),
                ready_standbys(&context),
                context.registry.probe_members(),
                context.logs.keeper_census(keepers),
                log_servers_without_registry(&context)
            );
            log_servers.iter_mut().for_each(|it| it.keeper = keepers.standing_of(&it.name));
            problems.extend(too_few_keepers(&keepers));
            let is_drained = |name| log_servers.iter().any(|it| it.name == name && it.draining);
            problems.extend(keepers.stuck().filter(|it| !is_drained((*it).clone())).map(stuck_keeper));
            let ready = Successors { hosts: able_hosts, standbys };
            problems.extend(lacking);
            let is_new = |address| registry.members.iter().all(|(known, _)| known != address);
            let found = Vec::from_iter(members.faults.iter().filter(|(address, _)| is_new(address)).cloned());
            registry.members.extend(found);
            problems.extend(missing_log_servers(&log_servers, &logs));
            log_servers.sort_unstable_by(|a, b| a.name.cmp(&b.name));
            problems.extend(registry.problems());
            hosts.iter_mut().for_each(|it| it.verdict = sick.get(&Component::Host(it.name.clone())).copied());
            log_servers
                .iter_mut()
                .for_each(|it| it.verdict = sick.get(&Component::LogServer(it.name.clone())).copied());
            Ok(Status {
                zones: zone_statuses(&context, &hosts, &log_servers, &logs, &ready, &members, &keepers).await,
                logs: logs.into_iter().map(describe_log).collect(),
                problems,
                commits: context.env.metrics().latencies(Timing::Commit),
                merges: context.env.metrics().latencies(Timing::Merge),
                merge_delay,
                hosts,
                leader_lacks_registry: context.logs.lacks_registry(),
                leader: context.name,
                verdict_on_predecessor: context.verdict_on_predecessor,
                read_only,
                log_servers,
                open_transactions,
            }
            .diagnosed())
        }
    }
}

fn too_few_keepers(census @ KeeperCensus { set, counting, .. }: &KeeperCensus) -> Option<Problem> {
    let detail = format!(
        "only {} of {} count, so no log can change its owner or its servers, or be truncated: {}. Start the others, or run `{}` \
         for one that is gone for good",
        counting.len(),
        set.members.len(),
        census.describe_absent(),
        LostDisk::COMMAND
    );
    (counting.len() < set.majority()).then(|| Cause::NodeDown.of("the keepers", detail))
}

fn stuck_keeper(server: &NodeName) -> Problem {
    let detail = "its disk is full or hangs, so it cannot serve as a keeper. Clear or replace the disk";
    Cause::NodeSick.of(format!("log server {server}"), detail)
}

/// One that has never joined, or has not been replaced, leaves logs as short of a copy as one that is down.
/// One that is drained still counts here, since that is meant.
fn missing_log_servers(servers: &[LogServerStatus], logs: &[(LogId, LogRecord)]) -> Option<Problem> {
    let copies = logs.iter().filter_map(|(_, record)| Some(record.ledgers.last()?.copies)).max()?;
    let domains = FailureDomains::new(copies, servers.iter().map(|it| &it.zone));
    let possible = domains.count(servers.iter().map(|it| (&it.machine, &it.zone)));
    let detail = format!(
        "missing: the machines and zones of those that have joined allow {possible} of {copies} copies"
    );
    (possible < copies).then(|| Cause::NodeDown.of("a log server", detail))
}

/// Such a server still stores entries, but it cannot start again, and the registry's record of its journal falls behind.
async fn log_servers_without_registry(context: &ControllerContext) -> Vec<Problem> {
    let servers = Vec::from_iter(context.registry.follow::<LogServerRecord>().view().values().cloned());
    let ask = |LogServerRecord { name, address, .. }| {
        let problem = move |why| Cause::Registry.of(format_args!("log server {name}"), why);
        context.peers.get(&address).call(&GetRegistryFault).map(|fault| fault.ok()?.map(problem))
    };
    join_all(servers.into_iter().filter(|it| !it.draining).map(ask)).await.into_iter().flatten().collect()
}

/// Every host in the registry. The placer's copies of the records will not do, since it hears of a drain, an undrain or
/// a removal only after that has been answered.
async fn list_hosts(
    context: &ControllerContext,
    mut observations: BTreeMap<NodeName, Observation>,
) -> Result<Vec<HostStatus>> {
    let hosts = context.registry.list::<HostRecord>().await?.entries.into_iter().map(|(_, stored)| {
        let HostRecord { name, machine, zone, address, draining, .. } = stored.value;
        let Observation { up, containers, acknowledgements, outages, .. } =
            observations.remove(&name).unwrap_or_default();
        HostStatus {
            name,
            machine,
            zone,
            address,
            up,
            draining,
            verdict: None,
            containers,
            acknowledgements,
            outages,
        }
    });
    Ok(hosts.collect())
}

/// Every log server in the registry, as each answers or fails to.
pub async fn survey_log_servers(
    context: &ControllerContext,
    request: GetReplicaStatus,
) -> Result<impl Stream<Item = LogServerStatus> + use<>> {
    let servers = context.registry.list::<LogServerRecord>().await?.entries.into_iter();
    let surveys = servers.map(|(_, stored)| {
        let LogServerRecord { name, machine, zone, address, identity, draining, .. } = stored.value;
        let survey = context.peers.get(&address).call(&request);
        survey.map(move |holdings| {
            let own = holdings.ok().filter(|holdings| holdings.identity == identity);
            let (room, scrub) = (own.as_ref().map(|it| it.room), own.map(|it| it.scrub).unwrap_or_default());
            LogServerStatus {
                name,
                machine,
                zone,
                address,
                draining,
                verdict: None,
                room,
                scrub,
                keeper: None,
            }
        })
    });
    Ok(surveys.collect::<FuturesUnordered<_>>())
}

async fn list_logs(context: &ControllerContext) -> Result<Vec<(LogId, LogRecord)>> {
    let records = context.registry.list::<LogRecord>().await?.entries.into_iter();
    let mut logs =
        records.map(|(key, stored)| Ok((log_named(&key)?, stored.value))).collect::<Result<Vec<_>>>()?;
    logs.sort_unstable_by_key(|(log, _)| *log);
    Ok(logs)
}

fn describe_log((log, LogRecord { owner, ledgers, .. }): (LogId, LogRecord)) -> LogStatus {
    let members = ledgers.last().into_iter().flat_map(|ledger| &ledger.members);
    let servers = members.map(|member| member.server.clone()).collect();
    LogStatus { log, owner: owner.node, epoch: owner.epoch, servers }
}

fn log_named(key: &str) -> Result<LogId> {
    let container = key.rsplit_once('-').and_then(|(_, number)| number.parse().ok()).map(ContainerId);
    let log = container.map_or(LogId::Controller, LogId::Container);
    (log.to_string() == key).then_some(log).ok_or_else(|| Error::Malformed(format!("{key:?} names no log")))
}
