//! Old transactions' merges share their calls, and young ones' do not wait for each other.

use std::time::Duration;

use anabranch_client::ReadOptions;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};

/// Commits once in each `gap`, and gives the longest time from an answer until a reader had that commit.
async fn commit_steadily(rig: &Rig, count: u32, age: Duration, gap: Duration) -> Duration {
    let commits = (0..count).map(|index| async move {
        rig.world.sleep(gap * index).await;
        let mut transaction = rig.begin_filled(AGES, 1).await;
        rig.world.sleep(age).await;
        rig.commit(&mut transaction).await.unwrap();
        rig.world.elapsed()
    });
    let read = async {
        let (mut reader, mut times) = (rig.stream.reader(ReadOptions::default()).await.unwrap(), Vec::new());
        for _ in 0..count {
            reader.next_event().await.unwrap().unwrap();
            times.push(rig.world.elapsed());
        }
        times
    };
    let (mut answered, read) = futures::future::join(futures::future::join_all(commits), read).await;
    answered.sort();
    read.into_iter().zip(answered).map(|(read, answered)| read.saturating_sub(answered)).max().unwrap()
}

#[test]
fn a_second_of_ten_second_transactions_is_merged_in_a_few_calls() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        let longest = commit_steadily(&rig, 100, 10 * SECOND, SECOND / 100).await;
        assert!(longest < SECOND / 4, "{longest:?}");
        assert!((4..=8).contains(&world.count("merges_shown_early")), "{:?}", world.counts());
        assert_eq!(rig.audit().await, 100);
    });
}

/// A host without any time takes one order of each call, so every pipelined call that follows a larger one finds a gap.
#[test]
fn pipelined_orders_that_find_a_gap_are_sent_again_while_commits_keep_coming() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host.time_slice = Duration::ZERO;
        let rig = Rig::start(&world, tuning, 1).await;
        // Some call is then always unanswered.
        rig.deployment
            .cluster
            .log_servers
            .iter()
            .for_each(|server| server.node.disk().slow_writes(SECOND / 500));
        let progress = async {
            world.sleep(SECOND / 5).await;
            let before = world.count("merges_shown_early");
            world.sleep(SECOND / 5).await;
            let accepted = world.count("merges_shown_early") - before;
            assert!(accepted >= 5, "only {accepted} orders were accepted");
        };
        futures::future::join(commit_steadily(&rig, 500, Duration::ZERO, SECOND / 1000), progress).await;
        assert!(world.count("orders_pipelined") > 0 && world.count("order_passed_over") > 0);
        assert_eq!(rig.audit().await, 500);
    });
}
