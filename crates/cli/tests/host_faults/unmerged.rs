//! Commits pile up for a container whose host is frozen, until they reach the bound on unmerged bytes.

use std::time::Duration;

use anabranch_client::{CommitNumber, KeyHash, ReadOptions, Stream, TxnId, TxnStatus};
use anabranch_drills::Site;
use anabranch_processes::{Role, wait_for};
use anabranch_wire::calls::control::HostStatus;
use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::try_join_all;

use crate::BINARY;
use crate::host_faults::throttling::{LOG_BYTES, MEMORY_BYTES, require_within_budgets, with_budgets};

/// More than a log server or a host can hold, so what waits has to do so in long-term storage.
const BOUND_BYTES: u64 = 400_000_000;
const PAYLOAD_BYTES: usize = 100_000;
const EVENTS_PER_COMMIT: u64 = 100;
const COMMITS_WITHIN_THE_BOUND: u64 = BOUND_BYTES / (EVENTS_PER_COMMIT * PAYLOAD_BYTES as u64);
const COMMITS_BEYOND_THE_BOUND: u64 = 8;
/// The controller holds no events, so this is far less than what waits.
const CONTROLLER_MEMORY_BYTES: u64 = 100_000_000;
const _: () = assert!(BOUND_BYTES > LOG_BYTES && BOUND_BYTES > MEMORY_BYTES);

/// Writes the events of transaction `number`, each of which begins with its place among them all.
async fn prepare(site: &Site, stream: &Stream, key: [u8; 1], number: u64) -> Result<TxnId> {
    let (mut transaction, mut payload) =
        (site.client.begin(Duration::from_secs(600)).await?, vec![7; PAYLOAD_BYTES]);
    for place in number * EVENTS_PER_COMMIT..(number + 1) * EVENTS_PER_COMMIT {
        payload[..8].copy_from_slice(&place.to_le_bytes());
        transaction.write(stream, key, &payload).await?;
    }
    transaction.hand_in().await?;
    Ok(transaction.id())
}

/// Requires that `key` has exactly the events of these transactions, in the order of their commits.
async fn require_exactly(stream: &Stream, key: [u8; 1], mut commits: Vec<(CommitNumber, u64)>) -> Result<()> {
    commits.sort();
    let mut expected =
        commits.iter().flat_map(|(_, it)| it * EVENTS_PER_COMMIT..(it + 1) * EVENTS_PER_COMMIT);
    let until = Some(stream.tail().await?);
    let mut reader = stream.reader(ReadOptions { until, ..ReadOptions::default() }).await?;
    while let Some(event) = reader.next_event().await? {
        if event.key() == key {
            let place = u64::from_le_bytes(*event.payload().first_chunk().context("an event is short")?);
            ensure!(Some(place) == expected.next(), "event {place} is out of place");
        }
    }
    ensure!(expected.next().is_none(), "events are missing");
    Ok(())
}

#[test]
fn at_the_bound_on_unmerged_bytes_commits_wait_and_memory_and_logs_stay_within_their_budgets() -> Result<()> {
    // A takeover would finish the merges.
    let mut site = Site::start(BINARY, |plan| {
        with_budgets(plan)
            .flag(Role::Controller, "--patience=600s")
            .flag(Role::Controller, format!("--max-unmerged={BOUND_BYTES}"))
    })?;
    let stream = site.create_stream("events", Default::default())?;
    let map = site.run(stream.map())?;
    let container_of = |key: [u8; 1]| map.segment_for(KeyHash::of(&key)).container;
    let (key, stuck) = ([0], container_of([0]));
    let other_key = (1..=u8::MAX).map(|it| [it]).find(|&it| container_of(it) != stuck).context("no key")?;
    let owns = |host: &HostStatus| host.containers.iter().any(|it| it.container == stuck);
    let owner = site.run(site.client.status())?.hosts.iter().position(owns).context("no owner")?;
    site.host(owner).freeze()?;

    let commit = async |key, number| {
        anyhow::Ok((site.client.commit(prepare(&site, &stream, key, number).await?).await?, number))
    };
    let mut commits = Vec::new();
    for number in 0..COMMITS_WITHIN_THE_BOUND {
        commits.push(site.run(commit(key, number))?);
        require_within_budgets(&site)?;
    }

    let beyond = COMMITS_WITHIN_THE_BOUND..COMMITS_WITHIN_THE_BOUND + COMMITS_BEYOND_THE_BOUND;
    let held = site.run(try_join_all(beyond.clone().map(|number| prepare(&site, &stream, key, number))))?;
    let client = site.client.clone();
    let mut waiting = try_join_all(held.iter().map(|&txn| client.commit(txn)));
    let outcomes = || site.run(try_join_all(held.iter().map(|&txn| client.outcome(txn))));
    wait_for("the commits to be asked for", || {
        let answer = site.run(async { anyhow::Ok((&mut waiting).now_or_never()) })?;
        ensure!(answer.is_none(), "commits beyond the bound were answered: {answer:?}");
        Ok((!outcomes()?.contains(&TxnStatus::Open)).then_some(()))
    })?;
    // A commit that was asked for later has been decided, so these have had their turn.
    site.run(commit(other_key, 0))?;
    let outcomes = outcomes()?;
    ensure!(outcomes.iter().all(|it| *it == TxnStatus::Preparing), "{outcomes:?}");
    require_within_budgets(&site)?;

    site.host(owner).resume()?;
    commits.extend(site.run(waiting)?.into_iter().zip(beyond));
    site.run(require_exactly(&stream, key, commits))?;
    for node in site.nodes(Role::Host).chain(site.nodes(Role::Controller)).chain(site.nodes(Role::LogServer))
    {
        let bytes = node.process.peak_memory_bytes()?;
        println!("{} took {bytes} bytes of memory at most", node.name);
        ensure!(
            node.role != Role::Controller || bytes <= CONTROLLER_MEMORY_BYTES,
            "{} took {bytes}",
            node.name
        );
    }
    require_within_budgets(&site)
}
