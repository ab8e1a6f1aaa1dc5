//! `anabranch status`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anabranch_client::Status;
use anabranch_model::Error;
use anabranch_registry::records::LostDisk;
use anabranch_wire::calls::control::{KeeperStanding, Problem, ZoneStatus};
use anabranch_wire::calls::health::Verdict;
use anabranch_wire::calls::log_server::ScrubReport;
use anabranch_wire::calls::orders::{ContainerReport, ObjectCheck, Phase};
use anyhow::Result;

use crate::connection::ClientArgs;
use crate::output::{joined, size, table};

/// From when the rest has come, which is worth having without the releases.
const RELEASES_TIMEOUT: Duration = Duration::from_secs(10);
/// During a failure they may never come, and the rest is urgent.
const RELEASES_TIMEOUT_IN_FAILURE: Duration = Duration::from_secs(1);

pub fn run(client: &ClientArgs) -> Result<()> {
    let shown = client.run(async |env, client, output| {
        let asker = client.clone();
        let releases = env.spawn(async move { asker.releases().await });
        let status = client.checked_status().await?;
        let is_failing = status.problems.iter().any(|it| it.cause.is_failure());
        let timeout = if is_failing { RELEASES_TIMEOUT_IN_FAILURE } else { RELEASES_TIMEOUT };
        let releases = env.timeout(timeout, releases).await.and_then(Result::ok);
        let (leader, open) = (&status.leader, status.open_transactions);
        let why = status
            .verdict_on_predecessor
            .map(|it| format!(" (the last leader was sick: {it})"))
            .unwrap_or_default();
        let warning = status.read_only.as_ref().map_or_else(String::new, |evidence| {
            format!("READ-ONLY: {evidence}. See \"A read-only cluster\" in the runbook.\n")
        });
        let summary = format!(
            "{warning}{leader} leads{why}. Open transactions: {open}\n{}{}",
            merges(&status),
            problems(&status)
        );
        let mut json = serde_json::to_value(&status)?;
        json["releases"] = releases.as_ref().map(super::releases::json).into();
        output.show(
            &json,
            joined(
                [summary, hosts(&status), containers(&status), log_servers(&status), logs(&status)]
                    .into_iter()
                    .chain(releases.as_ref().map(super::releases::text))
                    .chain(zones(&status)),
                "\n\n",
            ),
        )
    });
    // Connecting fails in this way too, if the host has started since a controller last led.
    shown.map_err(|error| match error.downcast_ref::<Error>() {
        Some(Error::NoLeader(_)) => error.context(no_leader_advice()),
        _ => error,
    })
}

/// Only a leader gives the status, and the takeover of its own log may be the one that waits.
fn no_leader_advice() -> String {
    format!(
        "no leader has given the status, and none can without the registry. Each controller's log and /readyz say what it waits for; if that is a log server \
         that is gone for good, run `{}`",
        LostDisk::COMMAND
    )
}

fn problems(status: &Status) -> String {
    let line =
        |it: &Problem| format!("\n{}: {it}", if it.cause.is_failure() { "PROBLEM" } else { "Warning" });
    Problem::summarize(&status.problems).iter().map(line).collect()
}

fn merges(status: &Status) -> String {
    let merged: u64 = status.merges.counts.iter().sum();
    let waiting = match status.merge_delay {
        Duration::ZERO => String::new(),
        delay => format!(". The oldest unmerged one has waited {delay:.1?}"),
    };
    format!("Commits merged: {merged}{waiting}{}", unreadable(status))
}

/// One line for each transaction and cause.
fn unreadable(status: &Status) -> String {
    let mut segments: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for it in status.hosts.iter().flat_map(|host| &host.containers).flat_map(|report| &report.unreadable) {
        segments.entry((it.txn, &it.reason)).or_default().insert(it.segment);
    }
    let lines = segments.into_iter().map(|((txn, reason), segments)| {
        let segments = joined(segments, ", ");
        format!("\nUNREADABLE: events of transaction {txn}, for segments {segments}: {reason}")
    });
    lines.collect()
}

fn hosts(status: &Status) -> String {
    let rows = status.hosts.iter().map(|host| {
        let state = if host.up { "up" } else { "DOWN" };
        format!(
            "{}\t{}\t{}\t{state}{}",
            host.name,
            host.machine,
            host.address,
            notes(host.draining, host.verdict)
        )
    });
    table("HOST\tMACHINE\tADDRESS\tSTATE", rows)
}

fn notes(draining: bool, verdict: Option<Verdict>) -> String {
    let sickness = verdict.map(|verdict| format!(", SICK: {verdict}")).unwrap_or_default();
    format!("{}{sickness}", if draining { ", draining" } else { "" })
}

fn containers(status: &Status) -> String {
    let reports =
        status.hosts.iter().flat_map(|host| host.containers.iter().map(move |report| (host, report)));
    let rows = reports.map(|(host, report)| {
        let (segments, backlog) = (report.segments.len(), size(report.backlog_bytes));
        let (container, scrubbed) = (report.container, scrubbed(report.scrub));
        format!("{container}\t{}\t{segments}\t{backlog}\t{scrubbed}\t{}", host.name, state(report))
    });
    table("CONTAINER\tHOST\tSEGMENTS\tNOT YET TIERED\tSCRUBBED\tSTATE", rows)
}

fn state(report: &ContainerReport) -> String {
    let phase = match &report.phase {
        Phase::Serving if report.throttled => "serving, THROTTLED".into(),
        phase => phase.to_string(),
    };
    let tiering = report.tiering_error.as_ref().map(|error| format!(", CANNOT TIER: {error}"));
    let deleting = report.collection_error.as_ref().map(|error| format!(", CANNOT DELETE: {error}"));
    let reading = report.read_error.as_ref().map(|error| format!(", CANNOT READ: {error}"));
    let missing = match &report.object_check {
        ObjectCheck::Missing(what) => format!(", OBJECTS MISSING: {what}"),
        ObjectCheck::Failing(why) => format!(", OBJECTS NOT CHECKED: {why}"),
        ObjectCheck::UnderWay | ObjectCheck::NoneKnownMissing => String::new(),
    };
    let held = (report.held_bytes > 0)
        .then(|| format!(", {} HELD until `node claim-storage`", size(report.held_bytes)));
    phase + &missing + &[tiering, deleting, reading, held].into_iter().flatten().collect::<String>()
}

fn scrubbed(ScrubReport { age, damaged, .. }: ScrubReport) -> String {
    let when = age.map_or("not yet".into(), |it| {
        format!("{} ago", humantime::format_duration(Duration::from_secs(it.as_secs())))
    });
    if damaged == 0 { when } else { format!("{when}, {damaged} DAMAGED") }
}

fn log_servers(status: &Status) -> String {
    let rows = status.log_servers.iter().map(|server| {
        let room = server.room.map(|room| format!("{} of {}", size(room.free_bytes), size(room.total_bytes)));
        let keeper = match server.keeper {
            Some(KeeperStanding::Counts) => "yes",
            Some(KeeperStanding::DoesNotCount) => "DOES NOT COUNT",
            None => "no",
        };
        format!(
            "{}\t{}\t{}\t{keeper}\t{}\t{}{}",
            server.name,
            server.machine,
            server.address,
            scrubbed(server.scrub),
            room.as_deref().unwrap_or("NO ANSWER"),
            notes(server.draining, server.verdict)
        )
    });
    table("LOG SERVER\tMACHINE\tADDRESS\tKEEPER\tSCRUBBED\tFREE", rows)
}

fn logs(status: &Status) -> String {
    let rows = status
        .logs
        .iter()
        .map(|log| format!("{}\t{}\t{}\t{}", log.log, log.owner, log.epoch, joined(&log.servers, ",")));
    table("LOG\tOWNER\tOWNER EPOCH\tCOPIES ON", rows)
}

fn zones(status: &Status) -> Option<String> {
    let rows = status.zones.iter().map(|ZoneStatus { name, risks, is_registry_checked }| {
        let hosts = status.hosts.iter().filter(|it| it.zone.as_ref() == Some(name)).count();
        let log_servers = status.log_servers.iter().filter(|it| it.zone.as_ref() == Some(name)).count();
        let survives = match (risks.is_empty(), is_registry_checked) {
            (true, true) => "yes".into(),
            (true, false) => "yes, if most of the registry's members are elsewhere".into(),
            (false, _) => format!("NO: {}", risks.join("; ")),
        };
        format!("{name}\t{hosts}\t{log_servers}\t{survives}")
    });
    (!status.zones.is_empty()).then(|| table("ZONE\tHOSTS\tLOG SERVERS\tITS LOSS IS SURVIVABLE", rows))
}
