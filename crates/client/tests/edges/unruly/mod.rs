//! An application that misuses the client at random, and must still book each transfer whole and once.
//!
//! Here its programs are tasks, and a signal also stops its process for a while. `cli/tests/unruly.rs` has threads and real signals.

mod bank;
mod misdeeds;
mod programs;

use std::collections::BTreeMap;

use anabranch_client::{CommitMode, WorkerOptions};
use bank::{Bank, ORIGINS, ROLES};
use futures::future::join_all;
use misdeeds::Misdeeds;

use crate::events::read;
use crate::rig::run_with;
use crate::{MILLISECOND, SECOND};

fn require_whole_books(options: WorkerOptions) {
    for origin in ORIGINS {
        run_with(false, 3, 1, async |cluster| {
            let (node, client) = (cluster.world.node("application"), cluster.client("application").await);
            let misdeeds = Misdeeds::new(cluster.world.env());
            let bank = Bank::open(&misdeeds, client, origin, options.clone(), SECOND / 2, 60 * SECOND).await;
            let signals = async {
                while misdeeds.one_in(1) {
                    misdeeds.signal.notify_waiters();
                    if misdeeds.one_in(50) {
                        node.pause();
                        cluster.world.sleep(SECOND * (1 + misdeeds.env.random() % 14) as u32).await;
                        node.resume();
                    }
                    cluster.world.sleep(SECOND).await;
                }
            };
            futures::join!(join_all((0..ROLES).map(|role| bank.play(role))), signals);
            assert_eq!(bank.audit().await, Ok(()), "from the start {origin:?}");
        });
    }
}

#[test]
fn an_unruly_application_books_each_transfer_whole_and_once() {
    require_whole_books(WorkerOptions::default());
}

#[test]
fn an_unruly_application_books_each_transfer_whole_and_once_in_shared_transactions() {
    require_whole_books(WorkerOptions { mode: CommitMode::Stage, ..Default::default() });
}

#[test]
fn an_unruly_application_books_each_transfer_whole_and_once_with_overlapping_commits() {
    require_whole_books(WorkerOptions { commit_every: 100 * MILLISECOND, ..Default::default() });
}

#[test]
fn an_unruly_application_with_heartbeats_commits_no_count_that_goes_back() {
    run_with(false, 3, 3, async |cluster| {
        let (statements, client) =
            (cluster.stream("statements", 1).await, cluster.client("application").await);
        let options = WorkerOptions { explicit_finish: true, commit_every: SECOND, ..Default::default() };
        let misdeeds = Misdeeds::new(cluster.world.env());
        let bank = Bank::open(&misdeeds, client, ORIGINS[0], options, SECOND / 5, 60 * SECOND).await;
        join_all((0..ROLES).map(|role| bank.play(role))).await;
        assert_eq!(bank.audit().await, Ok(()));
        let (events, mut counts) = (read(&statements).await, BTreeMap::new());
        for event in &events {
            assert!(
                counts.insert(event.key(), event.payload()) <= Some(event.payload()),
                "a count went back"
            );
        }
        assert_eq!(counts.len() as u64, programs::ACCOUNTS);
    });
}
