//! Long-term storage falls behind, and writers are slowed rather than anything overflowing.

use std::iter::zip;

use anabranch_client::{Client, Status, Stream, StreamSettings};
use anabranch_drills::{Load, Shape, Site};
use anabranch_model::LogId;
use anabranch_processes::{Plan, Role, wait_for};
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::control::{LogServerStatus, LogStatus};
use anyhow::{Result, ensure};
use futures::future::try_join_all;

use crate::BINARY;

pub const LOG_BYTES: u64 = 256_000_000;
pub const MEMORY_BYTES: u64 = 200_000_000;
const PAYLOAD_BYTES: u64 = 4000;

pub fn with_budgets(plan: Plan) -> Plan {
    plan.flag(Role::LogServer, format!("--budget={LOG_BYTES}"))
        .flag(Role::Host, format!("--memory={MEMORY_BYTES}"))
}

fn start() -> Result<Site> {
    Site::start(BINARY, with_budgets)
}

pub fn require_within_budgets(site: &Site) -> Result<()> {
    for server in site.nodes(Role::LogServer) {
        let bytes: u64 = Site::files(&server.folder)?.iter().map(|(_, bytes)| bytes).sum();
        ensure!(bytes <= LOG_BYTES, "{} holds {bytes} bytes", server.name);
    }
    for host in site.nodes(Role::Host) {
        let bytes = host.process.peak_memory_bytes()?;
        ensure!(bytes <= MEMORY_BYTES, "{} has taken {bytes} bytes of memory", host.name);
    }
    Ok(())
}

/// Writers stop when the fullest server of their log has a 64th of its room left. The others may keep more, since room
/// comes back in whole files, and one that has fallen behind has its entries in another order. But each has the backlog.
fn is_full(status: &Status) -> bool {
    let servers = &status.log_servers;
    let has_under = |server: &LogServerStatus, share| {
        server.room.is_some_and(|room| room.free_bytes < room.total_bytes / share)
    };
    let is_stopped =
        |log: &LogStatus| servers.iter().any(|it| log.servers.contains(&it.name) && has_under(it, 64));
    let reports = status.hosts.iter().flat_map(|host| &host.containers);
    let backlog_bytes: u64 = reports.map(|it| it.backlog_bytes).sum();
    let holds_backlog = |server: &LogServerStatus| {
        server.room.is_some_and(|room| room.total_bytes - room.free_bytes >= backlog_bytes)
    };
    let stopped = status.logs.iter().filter(|it| it.log != LogId::Controller && is_stopped(it));
    stopped.count() == status.hosts.len() && servers.iter().all(|it| has_under(it, 16) || holds_backlog(it))
}

#[test]
fn storage_slows_then_stops_then_everything_restarts_and_the_backlog_drains_unaided() -> Result<()> {
    let mut site = start()?;
    let shape =
        Shape { writers: 50, payload_bytes: PAYLOAD_BYTES as usize, events_per_s: None, events: u64::MAX };
    site.set_storage(Conditions { write_bytes_per_s: Some(10_000_000), ..Conditions::default() })?;
    let load = Load::start(&site, &site.create_stream("events", StreamSettings::default())?, shape);
    site.wait_for_containers("throttling", |all| all.iter().any(|it| it.throttled))?;
    // More than fits in the log, so writers go on at the pace of storage.
    load.reach(LOG_BYTES / PAYLOAD_BYTES)?;
    require_within_budgets(&site)?;

    site.set_storage(Conditions { outage: true, ..Conditions::default() })?;
    site.wait_until("the log to fill", is_full)?;
    require_within_budgets(&site)?;
    site.host(0).kill()?;
    site.wait_until_replaced(0)?;
    site.cluster.node(Role::Host, 0).restart()?;
    site.wait_until_even()?;
    require_within_budgets(&site)?;

    site.restart(&[Role::Registry, Role::LogServer, Role::Host, Role::Controller])?;
    site.wait_for_containers("takeovers with full logs and no storage", |_| true)?;
    require_within_budgets(&site)?;
    site.restart(&[Role::Registry, Role::FileStore, Role::LogServer, Role::Host, Role::Controller])?;
    load.advance(2 * LOG_BYTES / PAYLOAD_BYTES)?;
    site.wait_for_containers("full speed", |all| all.iter().all(|it| !it.throttled))?;

    let written = load.stop(&site)?;
    site.wait_until_tiered(written.events * PAYLOAD_BYTES)?;
    written.check(&site)?;
    require_within_budgets(&site)
}

/// Each client has far more to send than the hosts will queue for it, so most of what it sends could be turned away.
#[test]
fn many_eager_clients_all_get_on_while_storage_is_slow_and_memory_stays_within_budget() -> Result<()> {
    const CLIENTS: u64 = 24;
    let site = start()?;
    site.set_storage(Conditions { write_bytes_per_s: Some(20_000_000), ..Conditions::default() })?;
    let shape =
        Shape { writers: 100, payload_bytes: PAYLOAD_BYTES as usize, events_per_s: None, events: u64::MAX };
    let connect = |index| {
        let client = site.run(Client::connect(&site.cluster.hosts()))?;
        site.create_stream(&format!("events-{index}"), StreamSettings::default())?;
        site.run(client.stream(&format!("events-{index}")))
    };
    let streams = (0..CLIENTS).map(connect).collect::<Result<Vec<_>>>()?;
    let loads: Vec<_> = streams.iter().map(|stream| Load::start(&site, stream, shape)).collect();
    site.wait_for_containers("throttling", |all| all.iter().all(|it| it.throttled))?;

    let before = segment_lengths(&site, &streams)?;
    let gains_once = |what, is_enough: fn(&[u64]) -> bool| {
        wait_for(what, || {
            let lengths = zip(segment_lengths(&site, &streams)?, &before);
            let gains = Vec::from_iter(lengths.map(|(now, before)| now.saturating_sub(*before)));
            Ok(is_enough(&gains).then_some(gains))
        })
    };
    let gains = gains_once("a log's worth more", |gains| gains.iter().sum::<u64>() > LOG_BYTES)?;
    let shares = gains.chunks(gains.len() / streams.len()).map(|segments| segments.iter().sum::<u64>());
    ensure!(shares.min() > Some(LOG_BYTES / CLIENTS / 4), "some starve: {gains:?}");
    gains_once("a gain in every segment", |gains| !gains.contains(&0))?;
    require_within_budgets(&site)?;

    site.set_storage(Conditions::default())?;
    loads.iter().for_each(Load::wind_down);
    loads.into_iter().try_for_each(|load| load.stop(&site)?.check(&site))?;
    require_within_budgets(&site)
}

fn segment_lengths(site: &Site, streams: &[Stream]) -> Result<Vec<u64>> {
    let descriptions = site.run(try_join_all(streams.iter().map(Stream::describe)))?;
    Ok(descriptions.iter().flat_map(|it| &it.segments).map(|it| it.length.0).collect())
}

#[test]
fn a_million_short_lived_writers_stay_within_the_memory_budget() -> Result<()> {
    const WRITERS: u64 = 1_500_000;
    let site = start()?;
    let shape = Shape { writers: WRITERS, payload_bytes: 8, events_per_s: None, events: WRITERS };
    let load = Load::start(&site, &site.create_stream("events", StreamSettings::default())?, shape);
    load.reach(WRITERS)?;
    load.stop(&site)?.check(&site)?;
    require_within_budgets(&site)
}
