//! The runbook's last resort: an offline backup that names what is lost, and saves the rest.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anabranch_processes::{Plan, Role, runbook, wait_for};
use anyhow::{Result, ensure};
use serde_json::Value;

use crate::backups::rig::{Desk, Site};

const KEYS: u64 = 20;
const ROUND_EVENTS: u64 = 100;

fn start(desk: &Desk, tier_after: &str) -> Result<Site> {
    let long_term = Some(desk.path("old-storage"));
    desk.site(|plan| Plan { long_term, ..plan }.flag(Role::Host, format!("--tier-after={tier_after}")))
}

/// Events whose data counts upwards, from round to round.
fn write(site: &Site, round: u64, words: &str) -> Result<()> {
    let Range { start, end } = rounds(round..round + 1);
    let events = format!(r#"awk '{{ print "{{\"key\": \"key-" $1 % {KEYS} "\", \"data\": \"" $1 "\"}}" }}'"#);
    site.run(&format!("seq {start} {} | {events} | anabranch write --json {words}", end - 1)).map(drop)
}

fn rounds(numbers: Range<u64>) -> Range<u64> {
    numbers.start * ROUND_EVENTS..numbers.end * ROUND_EVENTS
}

fn begin(site: &Site, round: u64) -> Result<String> {
    let txn = site.run("anabranch txn begin")?;
    write(site, round, &format!("committed --txn {txn}")).map(|()| txn)
}

/// Requires that the stream has just these counts, each once, and rising within each key.
fn require_counts(site: &Site, stream: &str, wanted: Range<u64>) -> Result<()> {
    let (mut all, mut last) = (Vec::new(), BTreeMap::new());
    for line in site.run(&format!("anabranch read {stream} --json"))?.lines() {
        let event: Value = serde_json::from_str(line)?;
        let count: u64 = event["data"].as_str().unwrap_or_default().parse()?;
        ensure!(last.insert(event["key"].to_string(), count) < Some(count), "{line} is out of order");
        all.push(count);
    }
    all.sort_unstable();
    ensure!(all.iter().copied().eq(wanted), "{stream} has {all:?}");
    Ok(())
}

fn await_tiering(site: &Site) -> Result<()> {
    // A report from before the last write might show no backlog.
    site.run("sleep 1")?;
    wait_for("tiering", || {
        let status: Value = serde_json::from_str(&site.run("anabranch status --json")?)?;
        let hosts = status["hosts"].as_array().into_iter().flatten();
        let mut reports = hosts.flat_map(|it| it["containers"].as_array()).flatten();
        Ok(reports.all(|it| it["backlog_bytes"] == 0).then_some(()))
    })
}

fn objects(site: &Site) -> Result<Vec<String>> {
    Ok(site.run("find $NEW_STORAGE -type f -path '*/stream-*'")?.lines().map(String::from).collect())
}

fn stop(site: &mut Site) -> Result<()> {
    site.cluster.nodes.iter_mut().rev().try_for_each(|node| node.process.kill())
}

/// Follows the runbook, and gives the new site and the gaps. `refusal` is what the backup says unless a loss is accepted.
fn move_on(desk: &Desk, mut old: Site, refusal: Option<&str>) -> Result<(Site, String)> {
    stop(&mut old)?;
    for node in old.cluster.nodes.iter().filter(|it| it.role == Role::LogServer) {
        old.run(&format!("mkdir -p old-logs; ln -s {} old-logs/{}", node.folder.display(), node.index))?;
    }
    let [back_up] = runbook::blocks("An offline backup")?;
    let back_up = format!("OLD_STORAGE=$NEW_STORAGE; rm -rf scratch $BACKUPS; {}", back_up.trim_end());
    let checksums = "find -L old-logs $NEW_STORAGE -type f | sort | xargs cksum";
    let before = old.run(checksums)?;
    if let Some(refusal) = refusal {
        old.refuses(&format!("{back_up} --wait 10s"), refusal);
    }
    let saved: Value = serde_json::from_str(&old.run(&format!("{back_up} --accept-loss --json"))?)?;
    ensure!(old.run(checksums)? == before, "the old cluster has been changed");

    let new = desk.waiting_site(1, "storage")?;
    new.run("anabranch restore $BACKUPS --registry $NEW_REGISTRY --long-term $NEW_STORAGE")?;
    let gaps = saved["gaps"].as_array().into_iter().flatten().filter_map(Value::as_str);
    Ok((new, Vec::from_iter(gaps).join("\n")))
}

/// Nodes restart after the registry has been copied. Later that copy is all that is left, and they are tried on it.
fn leave_a_stale_registry(restarted: impl Fn(Role, usize) -> bool) -> Result<()> {
    let desk = Desk::new(false)?;
    let mut old = start(&desk, "200ms")?;
    let write_round = |site: &Site, round| {
        write(site, round, "plain")?;
        site.run(&format!("anabranch txn commit {} --writes 1", begin(site, round)?))?;
        site.run(&format!("for it in plain committed; do anabranch stream scale $it {}; done", 4 + round))
            .map(drop)
    };
    old.run("for it in plain committed; do anabranch stream create $it --segments 3; done")?;
    (0..2).try_for_each(|round| write_round(&old, round))?;
    await_tiering(&old)?;
    let registry = old.cluster.node(Role::Registry, 0).folder.display().to_string();
    old.cluster.node(Role::Registry, 0).process.kill()?;
    old.run(&format!("cp -a {registry} old-registry"))?;
    old.cluster.node(Role::Registry, 0).restart()?;

    for node in old.cluster.nodes.iter_mut().filter(|node| restarted(node.role, node.index)) {
        node.restart()?;
    }
    old.run("anabranch node wait")?;
    (2..4).try_for_each(|round| write_round(&old, round))?;
    old.run("anabranch stream create later")?;
    write(&old, 7, "later")?;
    await_tiering(&old)?;
    old.run("sleep 3")?;

    stop(&mut old)?;
    old.run(&format!("rm -r {registry}; cp -a old-registry {registry}"))?;
    let refusals =
        old.cluster.nodes.iter_mut().filter(|it| matches!(it.role, Role::Registry | Role::LogServer));
    ensure!(
        refusals.filter_map(|node| node.restart().err()).count() == 3,
        "a log server took the stale registry"
    );

    let (new, gaps) = move_on(&desk, old, None)?;
    ensure!(gaps.is_empty(), "{gaps}");
    require_counts(&new, "plain", rounds(0..4))?;
    require_counts(&new, "committed", rounds(0..4))?;
    require_counts(&new, "later", rounds(7..8))
}

#[test]
fn a_cluster_whose_controller_has_gone_on_since_the_registrys_time_is_saved_whole() -> Result<()> {
    leave_a_stale_registry(|role, _| role == Role::Controller)
}

#[test]
fn a_cluster_in_which_one_container_has_gone_on_since_the_registrys_time_is_saved_whole() -> Result<()> {
    leave_a_stale_registry(|role, index| (role, index) == (Role::Host, 0))
}

#[test]
fn a_cluster_whose_logs_have_all_gone_on_since_the_registrys_time_is_saved_whole() -> Result<()> {
    leave_a_stale_registry(|role, _| matches!(role, Role::Host | Role::Controller))
}

/// Damages every copy of an event, so that its container's log goes back to before it.
fn make_a_hole(site: &mut Site) -> Result<()> {
    site.run("anabranch stream create holed --segments 1; echo 'the hole' | anabranch write holed")?;
    site.run("echo detached | anabranch write holed")?;
    stop(site)?;
    for node in site.cluster.nodes.iter().filter(|it| it.role == Role::LogServer) {
        for file in fs::read_dir(&node.folder)? {
            let path = file?.path();
            if let Some(at) = fs::read(&path)?.windows(8).position(|it| it == b"the hole") {
                fs::File::options().write(true).open(path)?.write_all_at(b"?", at as u64)?;
            }
        }
    }
    Ok(())
}

/// Leaves out the word that the container with the hole has gone back, which every stream gets.
fn gaps_in(gaps: &str, stream: &str) -> usize {
    gaps.lines().filter(|it| it.starts_with(&format!("stream {stream}")) && !it.contains("gone back")).count()
}

/// Runs `scenario` with whole logs, and then with a hole in one, after which only events are saved.
fn with_and_without_a_hole(scenario: impl Fn(&Desk, bool) -> Result<String>) -> Result<()> {
    for has_hole in [false, true] {
        let gaps = scenario(&Desk::new(false)?, has_hole)?;
        ensure!(gaps.contains("only events are saved") == has_hole, "{gaps}");
    }
    Ok(())
}

#[test]
fn an_unreadable_piece_is_given_up_and_the_commits_behind_it_are_saved() -> Result<()> {
    with_and_without_a_hole(|desk, has_hole| {
        let mut old = start(desk, "200ms")?;
        old.run("anabranch stream create committed --segments 1")?;
        let lost = begin(&old, 0)?;
        old.run("anabranch stream scale committed 2")?;
        await_tiering(&old)?;
        for path in objects(&old)? {
            fs::write(&path, vec![0; fs::metadata(&path)?.len() as usize])?;
        }
        old.cluster.nodes.iter_mut().filter(|it| it.role == Role::Host).try_for_each(|it| it.restart())?;
        old.run("anabranch stream create plain --segments 3")?;
        write(&old, 0, "plain")?;
        old.run(&format!("anabranch txn commit {lost} --writes 1"))?;
        old.run(&format!("anabranch txn commit {} --writes 1", begin(&old, 1)?))?;
        if has_hole {
            make_a_hole(&mut old)?;
        }
        let (new, gaps) = move_on(desk, old, Some(if has_hole { "cannot be ruled out" } else { &lost }))?;
        ensure!(gaps.contains(&format!("transaction {lost} cannot be read")), "{gaps}");
        ensure!(gaps_in(&gaps, "committed") == 2, "{gaps}");
        require_counts(&new, "plain", rounds(0..1))?;
        require_counts(&new, "committed", rounds(1..2)).map(|()| gaps)
    })
}

#[test]
fn all_that_lies_beyond_missing_objects_is_saved_and_they_are_named() -> Result<()> {
    with_and_without_a_hole(|desk, has_hole| {
        let mut old = start(desk, "200ms")?;
        old.run("anabranch stream create plain --segments 2")?;
        write(&old, 0, "plain")?;
        await_tiering(&old)?;
        let first_objects = objects(&old)?;
        write(&old, 1, "plain")?;
        await_tiering(&old)?;
        if has_hole { make_a_hole(&mut old) } else { stop(&mut old) }?;
        first_objects.iter().try_for_each(fs::remove_file)?;

        let (new, gaps) =
            move_on(desk, old, Some(if has_hole { "cannot be ruled out" } else { "/stream-" }))?;
        let is_named = |path: &String| path.rsplit_once('/').is_some_and(|(_, name)| gaps.contains(name));
        ensure!(first_objects.iter().all(is_named), "{gaps}");
        require_counts(&new, "plain", rounds(1..2)).map(|()| gaps)
    })
}

#[test]
fn what_compaction_and_retention_have_dropped_is_no_gap() -> Result<()> {
    with_and_without_a_hole(|desk, has_hole| {
        let mut old = start(desk, "200ms")?;
        old.run("anabranch stream create table --segments 3 --compact")?;
        old.run("anabranch stream create brief --segments 1 --retain-for 1s")?;
        write(&old, 0, "table")?;
        write(&old, 0, "brief")?;
        let left = "(anabranch read table; anabranch read brief) | wc -l";
        wait_for("a pass and a truncation", || Ok(old.run(left).ok().filter(|it| *it == KEYS.to_string())))?;
        old.run("anabranch stream scale table 2")?;
        if has_hole {
            make_a_hole(&mut old)?;
        }
        let (new, gaps) = move_on(desk, old, None)?;
        ensure!(gaps_in(&gaps, "table") + gaps_in(&gaps, "brief") == 0, "{gaps}");
        require_counts(&new, "table", ROUND_EVENTS - KEYS..ROUND_EVENTS)?;
        new.run("anabranch stream list --json | grep table | grep -v '\"compaction\":null'")?;
        require_counts(&new, "brief", 0..0).map(|()| gaps)
    })
}
