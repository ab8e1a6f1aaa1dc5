//! Only a stale backup of the registry is left, and the operator follows the runbook's last resort.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{Seek, Write};
use std::process::{Command, Output};
use std::time::Duration;

use anabranch_client::{Error, ReadOptions, Start};
use anabranch_drills::Site;
use anabranch_processes::{Role, wait_for};
use anabranch_registry::Location;
use anabranch_registry::records::Salvage;
use anabranch_wire::calls::orders::ContainerReport;
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::BINARY;
use crate::operators::rig::{copy_folder, pass, start_all, stop_all, wait_until_tiered};

const KEYS: u64 = 20;
const ROUND_EVENTS: u64 = 100;

fn start() -> Result<Site> {
    Site::start(BINARY, |plan| {
        plan.flag(Role::Host, "--tier-after=200ms").flag(Role::LogServer, "--budget=256MB")
    })
}

fn run(site: &Site, input: &str, words: &str) -> Result<Output> {
    let mut stdin = tempfile::tempfile()?;
    stdin.write_all(input.as_bytes())?;
    stdin.rewind()?;
    let mut command = Command::new(BINARY);
    Ok(command.args(words.split(' ')).env("ANABRANCH_CONNECT", site.cluster.hosts()).stdin(stdin).output()?)
}

fn text(site: &Site, input: &str, words: &str) -> Result<String> {
    let output = run(site, input, words)?;
    ensure!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Events whose data counts upwards, from round to round.
fn round(number: u64) -> String {
    let event = |count: u64| json!({ "key": format!("key-{}", count % KEYS), "data": count.to_string() });
    (number * ROUND_EVENTS..(number + 1) * ROUND_EVENTS).map(|count| format!("{}\n", event(count))).collect()
}

/// Each of the two streams gets a round, and is scaled.
fn write_round(site: &Site, number: u64) -> Result<()> {
    text(site, &round(number), "write plain --json")?;
    let txn = text(site, "", "txn begin")?;
    text(site, &round(number), &format!("write committed --json --txn {}", txn.trim()))?;
    text(site, "", &format!("txn commit {} --writes 1", txn.trim()))?;
    for stream in ["plain", "committed"] {
        text(site, "", &format!("stream scale {stream} {}", 4 + number))?;
    }
    Ok(())
}

/// The counts in printed events, which must rise within each key.
fn counts(printed: &str) -> Result<BTreeSet<u64>> {
    let (mut all, mut last) = (BTreeSet::new(), BTreeMap::new());
    for line in printed.lines() {
        let event: Value = serde_json::from_str(line)?;
        let count: u64 = event["data"].as_str().unwrap_or_default().parse()?;
        ensure!(last.insert(event["key"].to_string(), count) < Some(count), "{line} is out of order");
        all.insert(count);
    }
    Ok(all)
}

fn require_read_only(site: &Site) -> Result<()> {
    site.wait_for_containers("the takeovers", |_| true)?;
    for words in
        ["write plain --json", "txn begin", "stream create fresh", "stream delete plain", "read plain"]
    {
        let output = run(site, &round(9), words)?;
        ensure!(!output.status.success(), "`{words}` succeeded after a stale registry was accepted");
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(complaint.contains("read-only"), "{words}: {complaint}");
    }
    ensure!(text(site, "", "status")?.contains("READ-ONLY"));
    let whole = site.run(async {
        let waiting = site.client.wait_until_whole(1, |_| {});
        anyhow::Ok(site.env.timeout(Duration::from_secs(2), waiting).await)
    })?;
    ensure!(whole.is_none(), "waiting for a whole cluster gave {whole:?}");
    Ok(())
}

/// The logs of the nodes that restart after the backup go back to that restart. The others are whole.
fn salvage(restarted: impl Fn(Role, usize) -> bool) -> Result<()> {
    let mut site = start()?;
    text(&site, "", "stream create plain --segments 3")?;
    text(&site, "", "stream create committed --segments 3")?;
    (0..2).try_for_each(|number| write_round(&site, number))?;
    wait_until_tiered(&site)?;
    let (backup, registry) = (TempDir::new()?, site.cluster.node(Role::Registry, 0));
    let folder = registry.folder.clone();
    registry.process.kill()?;
    copy_folder(&folder, backup.path())?;
    registry.restart()?;

    for node in site.cluster.nodes.iter_mut().filter(|node| restarted(node.role, node.index)) {
        node.restart()?;
    }
    site.wait_until_whole()?;
    (2..4).try_for_each(|number| write_round(&site, number))?;
    text(&site, "", "stream create later")?;
    text(&site, &round(7), "write later --json")?;
    wait_until_tiered(&site)?;
    pass(&site, 3)?;

    stop_all(&mut site)?;
    let objects = site.objects()?;
    fs::remove_dir_all(&folder)?;
    copy_folder(backup.path(), &folder)?;
    let mut launcher = site.cluster.launcher.clone();
    launcher.flags.entry(Role::LogServer).or_default().push("--accept-stale-registry".into());
    let mut flagged = Vec::new();
    for node in &mut site.cluster.nodes {
        if node.role == Role::LogServer {
            flagged.push(launcher.start(node.role, node.index, node.address.clone())?);
            flagged.last_mut().expect("it has just been added").wait_until_serving()?;
        } else {
            node.restart()?;
        }
    }
    require_read_only(&site)?;
    let first = counts(&text(&site, "", "salvage plain --json")?)?;

    drop(flagged);
    stop_all(&mut site)?;
    let refusals = start_all(&mut site);
    ensure!(refusals.is_empty(), "these did not start without the flag: {refusals:#?}");
    require_read_only(&site)?;

    let new = start()?;
    for stream in ["plain", "committed"] {
        let saved = text(&site, "", &format!("salvage {stream} --json"))?;
        text(&new, "", &format!("stream create {stream}"))?;
        text(&new, &saved, &format!("write {stream} --json"))?;
        let copied = counts(&text(&new, "", &format!("read {stream} --json"))?)?;
        ensure!(copied == counts(&saved)?, "the copy of {stream} differs");
        ensure!(
            (0..2 * ROUND_EVENTS).all(|it| copied.contains(&it)),
            "{stream} lacks events from before the backup"
        );
        ensure!(copied.last() < Some(&(4 * ROUND_EVENTS)), "{stream} has events that it was never given");
        ensure!(stream != "plain" || copied == first, "a restart has changed what is left");
    }
    ensure!(site.objects()? == objects, "long-term storage has changed");
    ensure!(!run(&new, "", "salvage plain")?.status.success(), "a sound cluster was salvaged");
    Ok(())
}

#[test]
fn a_cluster_whose_controller_has_gone_back_takes_nothing_more_and_is_copied_to_a_new_one() -> Result<()> {
    salvage(|role, _| role == Role::Controller)
}

#[test]
fn a_cluster_in_which_one_container_has_gone_back_takes_nothing_more_and_is_copied_to_a_new_one() -> Result<()>
{
    salvage(|role, index| (role, index) == (Role::Host, 0))
}

#[test]
fn a_cluster_whose_logs_have_all_gone_back_takes_nothing_more_and_is_copied_to_a_new_one() -> Result<()> {
    salvage(|role, _| matches!(role, Role::Host | Role::Controller))
}

/// The cluster delivers no orders, as when it has found its logs out of step.
#[test]
fn a_piece_can_be_given_up_in_a_read_only_cluster_and_the_commits_behind_it_are_salvaged() -> Result<()> {
    let mut site = start()?;
    let begin = |site: &Site, number| {
        let txn = text(site, "", "txn begin")?.trim().to_owned();
        text(site, &round(number), &format!("write committed --json --txn {txn}")).map(|_| txn)
    };
    text(&site, "", "stream create committed --segments 1")?;
    let lost = begin(&site, 0)?;
    text(&site, "", "stream scale committed 2")?;
    wait_until_tiered(&site)?;
    for (path, bytes) in site.objects()? {
        fs::write(path, vec![0; bytes as usize])?;
    }
    site.restart(&[Role::Host])?;
    site.wait_for_containers("the takeovers", |_| true)?;
    text(&site, "", "stream create plain --segments 3")?;
    text(&site, &round(0), "write plain --json")?;
    text(&site, "", &format!("txn commit {lost} --writes 1"))?;
    text(&site, "", &format!("txn commit {} --writes 1", begin(&site, 1)?))?;
    let is_stuck = |all: &[ContainerReport]| all.iter().flat_map(|it| &it.unreadable).count() == 2;
    site.wait_for_containers("unreadable pieces", is_stuck)?;
    pass(&site, 2)?;

    make_read_only(&mut site)?;
    site.wait_for_containers("unreadable pieces", is_stuck)?;
    let output = run(&site, "", "salvage committed --json --wait 5s")?;
    let complaints = String::from_utf8_lossy(&output.stderr);
    ensure!(output.stdout.is_empty() && !output.status.success(), "two commits were left out in silence");
    ensure!(complaints.contains("has yet to merge"), "{complaints}");
    ensure!(counts(&text(&site, "", "salvage plain --json")?)?.into_iter().eq(0..ROUND_EVENTS));

    text(&site, "", &format!("txn give-up {lost}"))?;
    site.wait_for_containers("the merges", |all| all.iter().all(|it| it.unreadable.is_empty()))?;
    let output = run(&site, "", "salvage committed --json")?;
    let complaints = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success() && complaints.matches("given up").count() == 2, "{complaints}");
    ensure!(counts(&String::from_utf8(output.stdout)?)?.into_iter().eq(ROUND_EVENTS..2 * ROUND_EVENTS));
    Ok(())
}

#[test]
fn the_events_after_a_lost_object_can_be_read_once_its_loss_is_accepted() -> Result<()> {
    let mut site = start()?;
    text(&site, "", "stream create gap --segments 1")?;
    text(&site, &round(0), "write gap --json")?;
    wait_until_tiered(&site)?;
    for (path, _) in site.objects()? {
        fs::write(path, "gone")?;
    }
    site.restart(&[Role::Host])?;
    site.wait_for_containers("the takeovers", |_| true)?;
    text(&site, &round(1), "write gap --json")?;
    ensure!(text(&site, "", "stream accept-loss gap --dry-run")?.contains("is not intact"));
    ensure!(!run(&site, "", "read gap")?.status.success());
    text(&site, "", "stream accept-loss gap")?;
    ensure!(counts(&text(&site, "", "read gap --json")?)?.into_iter().eq(ROUND_EVENTS..2 * ROUND_EVENTS));
    Ok(())
}

fn make_read_only(site: &mut Site) -> Result<()> {
    let registry = site.cluster.launcher.registry.parse::<Location>()?;
    let salvage = Salvage { evidence: "a test".into(), may_deliver_orders: false };
    site.run(async { salvage.declare(&registry.connect(&site.env)).await })?;
    site.restart(&[Role::Host, Role::Controller])
}

#[test]
fn a_salvage_prints_all_that_lies_beyond_missing_objects_and_then_fails() -> Result<()> {
    let mut site = start()?;
    text(&site, "", "stream create plain --segments 2")?;
    text(&site, &round(0), "write plain --json")?;
    wait_until_tiered(&site)?;
    let first_objects = site.objects()?;
    text(&site, &round(1), "write plain --json")?;
    wait_until_tiered(&site)?;
    make_read_only(&mut site)?;
    site.wait_for_containers("the takeovers", |_| true)?;
    first_objects.into_iter().try_for_each(|(path, _)| fs::remove_file(path))?;

    let output = run(&site, "", "salvage plain --json")?;
    let complaints = String::from_utf8_lossy(&output.stderr);
    ensure!(!output.status.success() && complaints.contains("restore it"), "{complaints}");
    ensure!(
        counts(&String::from_utf8(output.stdout)?)?.into_iter().eq(ROUND_EVENTS..2 * ROUND_EVENTS),
        "{complaints}"
    );
    Ok(())
}

#[test]
fn what_compaction_and_retention_have_dropped_is_no_gap_in_a_salvage() -> Result<()> {
    let mut site = start()?;
    text(&site, "", "stream create table --segments 3 --compact")?;
    text(&site, "", "stream create brief --segments 1 --retain-for 1s")?;
    let brief = site.run(site.client.stream("brief"))?;
    let first_head = site.run(brief.head())?;
    text(&site, &round(0), "write table --json")?;
    wait_for("a pass", || Ok((text(&site, "", "read table")?.lines().count() as u64 == KEYS).then_some(())))?;
    text(&site, &round(0), "write brief --json")?;
    let read_first = async || {
        let options = ReadOptions { from: Start::At(first_head.clone()), ..ReadOptions::default() };
        brief.reader(options).await?.next_batch().await
    };
    let is_truncated = async || anyhow::Ok(matches!(read_first().await, Err(Error::Truncated { .. })));
    wait_for("a truncation", || Ok(site.run(is_truncated())?.then_some(())))?;
    text(&site, "", "stream scale table 2")?;
    make_read_only(&mut site)?;
    site.wait_for_containers("the takeovers", |_| true)?;
    ensure!(
        counts(&text(&site, "", "salvage table --json")?)?.into_iter().eq(ROUND_EVENTS - KEYS..ROUND_EVENTS)
    );
    ensure!(text(&site, "", "salvage brief")?.is_empty());
    Ok(())
}

#[test]
fn a_salvage_of_a_sound_cluster_is_refused_before_it_prints_any_compacted_event() -> Result<()> {
    let site = start()?;
    text(&site, "", "stream create table --segments 3 --compact")?;
    text(&site, &round(0), "write table --json")?;
    wait_for("a pass", || Ok((text(&site, "", "read table")?.lines().count() as u64 == KEYS).then_some(())))?;
    let output = run(&site, "", "salvage table")?;
    ensure!(!output.status.success() && output.stdout.is_empty());
    ensure!(String::from_utf8_lossy(&output.stderr).contains("not read-only"));
    Ok(())
}
