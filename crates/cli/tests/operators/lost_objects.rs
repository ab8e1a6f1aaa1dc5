//! An object is gone for good, and the operator accepts the loss.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{Seek, Write};
use std::process::{Command, Output};

use anabranch_drills::Site;
use anabranch_processes::Role;
use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::BINARY;
use crate::operators::rig::wait_until_tiered;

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
