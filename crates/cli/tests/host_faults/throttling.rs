//! Long-term storage falls behind, and writers are slowed rather than anything overflowing.

use anabranch_client::{Status, StreamSettings};
use anabranch_drills::{Load, Shape, Site};
use anabranch_processes::Role;
use anabranch_storage::file_store::Conditions;
use anyhow::{Result, ensure};

use crate::BINARY;

const LOG_BYTES: u64 = 256_000_000;
const MEMORY_BYTES: u64 = 200_000_000;
const PAYLOAD_BYTES: u64 = 4000;

fn require_within_budgets(site: &Site) -> Result<()> {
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

fn is_nearly_full(status: &Status) -> bool {
    status.log_servers.iter().all(|it| it.room.is_some_and(|room| room.free_bytes < room.total_bytes / 16))
}

#[test]
fn storage_slows_then_stops_then_everything_restarts_and_the_backlog_drains_unaided() -> Result<()> {
    let mut site = Site::start(BINARY, |plan| {
        plan.flag(Role::LogServer, format!("--budget={LOG_BYTES}"))
            .flag(Role::Host, format!("--memory={MEMORY_BYTES}"))
    })?;
    let shape =
        Shape { writers: 50, payload_bytes: PAYLOAD_BYTES as usize, events_per_s: None, events: u64::MAX };
    site.set_storage(Conditions { write_bytes_per_s: Some(10_000_000), ..Conditions::default() })?;
    let load = Load::start(&site, &site.create_stream("events", StreamSettings::default())?, shape);
    site.wait_for_containers("throttling", |all| all.iter().any(|it| it.throttled))?;
    // More than fits in the log, so writers go on at the pace of storage.
    load.reach(LOG_BYTES / PAYLOAD_BYTES)?;
    require_within_budgets(&site)?;

    site.set_storage(Conditions { outage: true, ..Conditions::default() })?;
    site.wait_until("the log to fill", is_nearly_full)?;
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
