//! How long a commit to 300 segments takes once its events are flushed, at 18,000 a minute: `make bench-commit`.
//!
//! Transactions begin on a fixed schedule, whatever the store does. Each writes an event to every segment. Afterwards
//! every segment must hold each transaction's event once, in the order of the commit numbers that were answered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_client::{Client, CommitNumber, ReadOptions, Settings, Stream, StreamSettings};
use anabranch_drills::Site;
use anabranch_model::KeyHash;
use anabranch_platform::Env;
use anabranch_processes::{Plan, Role};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEGMENTS: u32 = 300;
const COMMITS_PER_S: u32 = 300;
const WARM_UP_S: u32 = 5;
const MEASURED_S: u32 = 30;
const CLIENTS: usize = 30;
const EVENT_BYTES: usize = 100;
const LIMIT: Duration = Duration::from_millis(25);

struct Till {
    client: Client,
    stream: Stream,
    /// One for each segment.
    keys: Arc<[[u8; 4]]>,
}

struct Committed {
    number: CommitNumber,
    /// From when the transaction was due to begin.
    flushed_after: Duration,
    took: Duration,
}

fn main() -> Result<()> {
    anabranch_cli::allocator::keep_freed_memory();
    let hosts = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(3);
    let site = Site::start(env!("CARGO_BIN_EXE_anabranch"), |plan| Plan { hosts, ..plan })?;
    let stream = site.run(site.client.create_stream("wide", SEGMENTS, StreamSettings::default()))?;
    let tills = site.run(open_tills(&site, &stream))?;
    let commits = site.run(load(&site.env, &tills))?;
    site.run(check(&stream, &commits))?;

    let measured = &commits[(WARM_UP_S * COMMITS_PER_S) as usize..];
    println!(
        "{} commits to {SEGMENTS} segments on {hosts} hosts in {MEASURED_S} s, all read back",
        measured.len()
    );
    summarise("begin, write and flush", measured.iter().map(|it| it.flushed_after));
    let p99 = summarise("commit", measured.iter().map(|it| it.took));
    ensure!(p99 <= LIMIT, "the target of {LIMIT:?} at p99 is missed");
    Ok(())
}

async fn open_tills(site: &Site, stream: &Stream) -> Result<Vec<Arc<Till>>> {
    let (map, mut keys) = (stream.map().await?, BTreeMap::new());
    for key in (0..100 * SEGMENTS).map(u32::to_le_bytes) {
        keys.insert(map.segment_for(KeyHash::of(&key)).id, key);
    }
    let keys: Arc<[_]> = keys.into_values().collect();
    let open = async |_| {
        let client =
            Client::connect_with(&site.env, &site.cluster.addresses(Role::Host), Settings::default()).await?;
        anyhow::Ok(Arc::new(Till { stream: client.stream("wide").await?, client, keys: keys.clone() }))
    };
    try_join_all((0..CLIENTS).map(open)).await
}

async fn load(env: &Env, tills: &[Arc<Till>]) -> Result<Vec<Committed>> {
    let (start, mut transactions) = (env.now(), Vec::new());
    for (index, till) in (0..(WARM_UP_S + MEASURED_S) * COMMITS_PER_S).zip(tills.iter().cycle()) {
        let due = start + Duration::from_secs(index.into()) / COMMITS_PER_S;
        env.sleep_until(due).await;
        transactions.push(env.spawn(transact(env.clone(), till.clone(), index, due)));
    }
    try_join_all(transactions).await
}

async fn transact(env: Env, till: Arc<Till>, index: u32, due: Instant) -> Result<Committed> {
    let (mut transaction, payload) = (till.client.begin(Duration::from_secs(60)).await?, payload(index));
    for key in till.keys.iter() {
        transaction.write(&till.stream, key, &payload).await?;
    }
    transaction.flush().await?;
    ensure!(transaction.segments().len() == SEGMENTS as usize, "a transaction missed a segment");
    let asked = env.now();
    let number = transaction.commit().await?;
    Ok(Committed { number, flushed_after: asked - due, took: env.now() - asked })
}

fn payload(index: u32) -> Vec<u8> {
    index.to_le_bytes().repeat(EVENT_BYTES / 4)
}

async fn check(stream: &Stream, commits: &[Committed]) -> Result<()> {
    let mut in_order: Vec<_> =
        commits.iter().zip(0..).map(|(it, index)| (it.number, payload(index))).collect();
    in_order.sort();
    ensure!(in_order.is_sorted_by(|a, b| a.0 < b.0), "two transactions have one commit number");
    let until = Some(stream.tail().await?);
    let (mut reader, mut rests) =
        (stream.reader(ReadOptions { until, ..ReadOptions::default() }).await?, BTreeMap::new());
    while let Some(event) = reader.next_event().await? {
        let rest = rests.entry(event.segment).or_insert_with(|| in_order.iter());
        let (number, payload) = rest.next().context("a segment has too many events")?;
        ensure!(
            event.commit == Some(*number) && event.payload() == &payload[..],
            "{event:?} is out of place"
        );
    }
    ensure!(
        rests.len() == SEGMENTS as usize && rests.values().all(|rest| rest.len() == 0),
        "events are missing"
    );
    Ok(())
}

/// Gives the 99th percentile.
fn summarise(name: &str, times: impl Iterator<Item = Duration>) -> Duration {
    let mut times: Vec<_> = times.collect();
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() * percent).div_ceil(100) - 1]);
    println!("{name:24}p50 {p50:.1?}, p99 {p99:.1?}, longest {max:.1?}");
    p99
}
