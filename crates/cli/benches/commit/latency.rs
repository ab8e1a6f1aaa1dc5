//! Commits to every segment at 18,000 a minute. Each transaction begins when it is due, and commits once it is flushed.
//!
//! The stream is never scaled, and has no writers outside transactions, as is usual for a stage's output.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_client::CommitNumber;
use anabranch_platform::Env;
use anyhow::{Result, ensure};
use futures::future::try_join_all;

use crate::rig::{Rig, SEGMENTS, Till, percentiles};

pub const COMMITS_PER_S: u32 = 300;
const WARM_UP_S: u32 = 5;
const MEASURED_S: u32 = 30;

struct Committed {
    number: CommitNumber,
    /// From when the transaction was due to begin.
    flushed_after: Duration,
    /// These two are from the commit call.
    answered_after: Duration,
    merged_after: Duration,
}

/// Gives the 99th percentile of the time to the answer.
pub fn measure(hosts: usize) -> Result<Duration> {
    let rig = Rig::start(hosts)?;
    let commits = rig.run(load(&rig))?;
    rig.run(rig.check(SEGMENTS, commits.iter().map(|it| it.number)))?;

    let measured = &commits[(WARM_UP_S * COMMITS_PER_S) as usize..];
    println!(
        "{} commits to {SEGMENTS} segments on {hosts} hosts in {MEASURED_S} s, all read back",
        measured.len()
    );
    let summarise = |name: &str, time: fn(&Committed) -> Duration| {
        let [p50, p99, longest] = percentiles(measured.iter().map(time));
        println!("  {name:28}p50 {p50:.1?}, p99 {p99:.1?}, longest {longest:.1?}");
        p99
    };
    summarise("begin, write and flush", |it| it.flushed_after);
    let p99 = summarise("commit, to the answer", |it| it.answered_after);
    summarise("commit, to the last merge", |it| it.merged_after);
    summarise("begin to the answer", |it| it.flushed_after + it.answered_after);
    Ok(p99)
}

async fn load(rig: &Rig) -> Result<Vec<Committed>> {
    let (start, mut transactions) = (rig.env.now(), Vec::new());
    for index in 0..(WARM_UP_S + MEASURED_S) * COMMITS_PER_S {
        let due = start + Duration::from_secs(index.into()) / COMMITS_PER_S;
        rig.env.sleep_until(due).await;
        transactions.push(rig.env.spawn(transact(rig.env.clone(), rig.till(index), index, due)));
    }
    try_join_all(transactions).await
}

async fn transact(env: Env, till: Arc<Till>, index: u32, due: Instant) -> Result<Committed> {
    let mut transaction = till.prepare(index, SEGMENTS).await?;
    let asked = env.now();
    let number = transaction.commit().await?;
    let answered_after = env.now() - asked;
    ensure!(till.wait_until_readable(transaction.id()).await? == number, "a commit has two numbers");
    Ok(Committed { number, flushed_after: asked - due, answered_after, merged_after: env.now() - asked })
}
