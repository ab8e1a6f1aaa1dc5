//! Long-term objects: damage to one is reported, and retention deletes them.

use std::fs;
use std::time::Duration;

use anabranch_client::{Error, Retention, StreamSettings};
use anabranch_drills::{Load, Shape, Site, Written};
use anabranch_processes::{Role, wait_for};
use anyhow::{Result, ensure};

use crate::BINARY;

const PAYLOAD_BYTES: u64 = 4000;

fn start() -> Result<Site> {
    Site::start(BINARY, |plan| plan.flag(Role::Host, "--tier-after=200ms"))
}

fn shape(events: u64) -> Shape {
    Shape { writers: 20, payload_bytes: PAYLOAD_BYTES as usize, events_per_s: Some(1000), events }
}

/// Writes a stream without limits, and waits until it is all in objects.
fn fill(site: &Site, events: u64) -> Result<Written> {
    let load = Load::start(site, &site.create_stream("events", StreamSettings::default())?, shape(events));
    load.reach(events)?;
    site.wait_until_tiered(events * PAYLOAD_BYTES)?;
    load.stop(site)
}

fn stored_bytes(site: &Site) -> Result<u64> {
    Ok(site.objects()?.iter().map(|(_, bytes)| bytes).sum())
}

#[test]
fn a_damaged_object_is_reported_and_never_delivered_until_it_is_restored() -> Result<()> {
    let mut site = start()?;
    let written = fill(&site, 1000)?;
    let objects = site.objects()?;
    let (path, _) = &objects[objects.len() / 2];
    let intact = fs::read(path)?;
    let mut flipped = intact.clone();
    flipped[intact.len() / 2] ^= 1;
    let another = fs::read(&objects[0].0)?;
    for damaged in [&flipped, &intact[..intact.len() - 1], &another, &[]] {
        fs::write(path, damaged)?;
        site.restart(&[Role::Host])?;
        let error = written.check(&site).expect_err("a damaged object was read");
        let names_it = |words: &str| words.contains("long-term object container-");
        ensure!(matches!(error.downcast_ref(), Some(Error::Damaged(words)) if names_it(words)), "{error}");
    }
    fs::write(path, intact)?;
    written.check(&site)
}

#[test]
fn retention_by_age_deletes_every_object_and_leaves_other_streams_alone() -> Result<()> {
    let site = start()?;
    let kept = fill(&site, 500)?;
    let kept_objects = site.objects()?;
    let stream = site.create_stream("brief", StreamSettings::default())?;
    let load = Load::start(&site, &stream, shape(1000));
    load.reach(1000)?;
    site.wait_until_tiered(1500 * PAYLOAD_BYTES)?;

    let retention = Retention { age: Some(Duration::from_secs(1)), bytes: None };
    let of_stream = format!("stream-{}+", stream.id());
    let has_objects =
        || anyhow::Ok(site.objects()?.iter().any(|(path, _)| path.to_string_lossy().contains(&of_stream)));
    ensure!(has_objects()?, "the stream has no objects to delete");
    site.run(stream.configure(StreamSettings { retention, autoscale: None }))?;
    wait_for("objects to be deleted", || Ok((!has_objects()?).then_some(())))?;
    ensure!(kept_objects.iter().all(|(path, _)| path.exists()), "another stream's objects are gone");
    ensure!(load.stop(&site)?.check_remainder(&site)? == 0, "events outlive their objects");
    kept.check(&site)
}

#[test]
fn retention_by_size_deletes_the_oldest_objects_and_keeps_the_newest_events() -> Result<()> {
    const LIMIT_BYTES: u64 = 4_000_000;
    let site = start()?;
    let retention = Retention { age: None, bytes: Some(LIMIT_BYTES) };
    let stream = site.create_stream("events", StreamSettings { retention, autoscale: None })?;
    let load = Load::start(&site, &stream, shape(u64::MAX));
    let (oldest, _) = wait_for("an object", || Ok(site.objects()?.into_iter().next()))?;
    wait_for("the oldest object to be deleted", || Ok((!oldest.exists()).then_some(())))?;

    let written = load.stop(&site)?;
    let left = written.check_remainder(&site)?;
    ensure!(left < written.events, "nothing was truncated");
    ensure!(left * PAYLOAD_BYTES >= LIMIT_BYTES * 9 / 10, "only {left} events are left");
    let most_bytes = (written.events + left) / 2 * PAYLOAD_BYTES;
    wait_for(
        "most that was truncated to be deleted",
        || Ok((stored_bytes(&site)? < most_bytes).then_some(())),
    )
}

/// The logs are small, so they are often short of room. Nothing is tiered for its age.
#[test]
fn objects_stay_large_when_the_log_is_short_of_room() -> Result<()> {
    let site = Site::start(BINARY, |plan| {
        plan.flag(Role::LogServer, "--budget=256MB").flag(Role::Host, "--tier-after=24h")
    })?;
    let shape = Shape { events_per_s: None, ..shape(500_000_000 / PAYLOAD_BYTES) };
    let load = Load::start(&site, &site.create_stream("events", StreamSettings::default())?, shape);
    load.reach(shape.events)?;
    let average_bytes = stored_bytes(&site)? / site.objects()?.len() as u64;
    ensure!(average_bytes >= 8_000_000, "objects average {average_bytes} bytes");
    Ok(())
}
