//! How long it takes to load a stage's state, and to restore it, at one size and at ten times that: `make bench-large-state`.
//!
//! One worker has the default memory. A load lasts until the worker has joined, and a restore from a replacement's call to
//! join until it has its first batch. Every value is then checked. The arguments are the numbers of keys.

use std::time::Duration;

use anabranch_client::{StateOrigin, Stream, StreamSettings, Worker, WorkerOptions};
use anabranch_drills::Site;
use anyhow::{Result, ensure};

const SEGMENTS: u32 = 8;
const VALUE_BYTES: usize = 200;
/// So many keys are written or checked in one call, since the site takes a long call for a hung one.
const KEYS_PER_STEP: u64 = 500_000;

fn main() -> Result<()> {
    for keys in std::env::args().filter_map(|argument| argument.parse::<u64>().ok()) {
        measure(&Site::start(env!("CARGO_BIN_EXE_anabranch"), |plan| plan)?, keys)?;
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!(
        "peak memory: {}",
        status.lines().find_map(|it| it.strip_prefix("VmHWM:")).unwrap_or("?").trim()
    );
    Ok(())
}

fn measure(site: &Site, keys: u64) -> Result<()> {
    let create = |name| site.run(site.client.create_stream(name, SEGMENTS, StreamSettings::default()));
    let (input, table) = (create("input")?, create("table")?);
    for first in (0..keys).step_by(KEYS_PER_STEP as usize) {
        site.run(import(&table, first..keys.min(first + KEYS_PER_STEP)))?;
    }
    site.run(async { input.writer().write("probe", "").await?.await })?;
    let report = |what: &str, took: Duration| {
        println!("{keys} keys: {what} took {took:.2?}, or {:.2?} for each", took / keys as u32);
    };
    let (from_table, from_first) =
        (StateOrigin::Stream(table.name().clone()), StateOrigin::Group("first".parse()?));
    for (group, origin) in [("first", from_table), ("second", from_first)] {
        let began = site.env.now();
        let worker = site.run(join(&input, group, Some(origin.clone())))?;
        report(&format!("a load from {origin}"), site.env.now() - began);
        site.run(worker.leave())?;
    }
    let began = site.env.now();
    let mut worker = site.run(join(&input, "second", None))?;
    while site
        .run(async { site.env.timeout(Duration::from_secs(10), worker.next_batch()).await.transpose() })?
        .is_none()
    {}
    report("a restore", site.env.now() - began);
    worker.finish_batch();
    let is_right = |(key, value): (Vec<u8>, Vec<u8>)| value == value_of(&key);
    let right =
        worker.state().scan().try_fold(0, |right, found| anyhow::Ok(right + u64::from(is_right(found?))))?;
    ensure!(right == keys, "only {right} keys have their value");
    Ok(())
}

async fn join(
    input: &Stream,
    group: &str,
    state_from: Option<StateOrigin>,
) -> anabranch_client::Result<Worker> {
    input.worker(group, WorkerOptions { state_from, ..WorkerOptions::default() }).await
}

async fn import(table: &Stream, numbers: std::ops::Range<u64>) -> Result<()> {
    let mut writer = table.writer();
    for key in numbers.map(|number| format!("card-{number}")) {
        writer.write(&key, value_of(key.as_bytes())).await?;
    }
    Ok(writer.flush().await?)
}

/// It does not compress.
fn value_of(key: &[u8]) -> Vec<u8> {
    let mut value = vec![0; VALUE_BYTES];
    fastrand::Rng::with_seed(anabranch_client::KeyHash::of(key).0.into()).fill(&mut value);
    value
}
