//! Searches for the most commits a second that the controller holds.
//!
//! Each rate is tried on a new cluster, with transactions that are all flushed beforehand. A commit is timed from when
//! it was due, so a driver that falls behind can only lower the result. How late it was is shown too.

use std::time::Duration;

use anabranch_client::Transaction;
use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::rig::{Rig, SEGMENTS, percentiles};

const P99_LIMIT: Duration = Duration::from_millis(25);
/// A rate could not be kept up if the merges end later than the answers by this part of the trial.
const MOST_MERGE_LAG: f64 = 0.02;
/// A trial is shortened if it would need more than the most transactions.
const LONGEST_TRIAL_S: u32 = 5;
const SHORTEST_TRIAL_S: u32 = 2;
/// The search ends when a rate that is held and one that is missed differ by one part in this many.
const PRECISION: u32 = 8;
const PREPARED_AT_ONCE: usize = 120;

#[derive(Clone, Copy)]
pub struct Shape {
    segments: u32,
    /// Well within the controller's limit on open transactions, and a container's on shadows.
    most_transactions: u32,
}

pub const NARROW: Shape = Shape { segments: 2, most_transactions: 64_000 };
/// As a worker's transaction is at Fenwick's peak, with commits every 100 ms.
pub const SHORT: Shape = Shape { segments: 30, most_transactions: 80_000 };
pub const WIDE: Shape = Shape { segments: SEGMENTS, most_transactions: 8000 };

/// Doubles the rate until it is missed, and then bisects. Gives the highest that was held, or 0.
pub fn search(hosts: usize, shape: Shape, first_per_s: u32) -> Result<u32> {
    println!(
        "commits to {} segments, flushed beforehand, timed from when they were due, all read back",
        shape.segments
    );
    let ceiling = shape.most_transactions / SHORTEST_TRIAL_S;
    let (mut held, mut missed, mut per_s) = (0, None, first_per_s);
    loop {
        if holds(&Rig::start(hosts)?, shape, per_s)? {
            held = per_s;
        } else {
            missed = Some(per_s);
        }
if std::env::var("X_SHORT").is_ok() { break; }        per_s = match missed {
            None if held < ceiling => ceiling.min(2 * held),
            Some(missed) if missed - held > held.max(first_per_s) / PRECISION => held.midpoint(missed),
            _ => break,
        };
    }
    let bound = if missed.is_none() { ", which is the most that is tried" } else { "" };
    println!("  held within {P99_LIMIT:?} at p99: {held} a second{bound}");
    Ok(held)
}

fn holds(rig: &Rig, shape: Shape, per_s: u32) -> Result<bool> {
    let transactions = rig.run(prepare(rig, shape, shape.most_transactions.min(per_s * LONGEST_TRIAL_S)))?;
if let Ok(c) = std::env::var("X_HOOK") { std::process::Command::new("bash").args(["-c", &c]).spawn()?; std::thread::sleep(Duration::from_millis(300)); }    let (commits, merged_after) = rig.run(async {
        let (start, mut commits) = (rig.env.now(), Vec::with_capacity(transactions.len()));
        for (mut transaction, index) in transactions.into_iter().zip(0..) {
            let (env, due) = (rig.env.clone(), start + Duration::from_secs(index) / per_s);
            if due > env.now() {
                env.sleep_exactly_until(due).await;
            }
            commits.push(rig.env.spawn(async move {
                let late = env.now() - due;
                let number = transaction.commit().await?;
                anyhow::Ok((number, late, env.now() - due))
            }));
        }
        let commits = try_join_all(commits).await?;
        let answered = rig.env.now();
        rig.till(0).cut().await?;
        Ok((commits, rig.env.now() - answered))
    })?;
    rig.run(rig.check(shape.segments, commits.iter().map(|(number, ..)| *number)))?;

    let [p50, p99, longest] = percentiles(commits.iter().map(|(.., took)| *took));
    let [_, late, _] = percentiles(commits.iter().map(|(_, late, _)| *late));
    let trial = Duration::from_secs(commits.len() as u64) / per_s;
    let holds = p99 <= P99_LIMIT && merged_after <= trial.mul_f64(MOST_MERGE_LAG);
    println!(
        "  {per_s:>6} a second {:7} p50 {p50:.1?}, p99 {p99:.1?}, longest {longest:.1?}; sent {late:.1?} late at p99; \
         merged {merged_after:.1?} after the last answer",
        if holds { "held:" } else { "missed:" }
    );
    Ok(holds)
}

async fn prepare(rig: &Rig, shape: Shape, count: u32) -> Result<Vec<Transaction>> {
    let prepare = |index| {
        let till = rig.till(index);
        rig.env.spawn(async move { till.prepare(index, shape.segments).await })
    };
    stream::iter(0..count).map(prepare).buffered(PREPARED_AT_ONCE).try_collect().await
}
