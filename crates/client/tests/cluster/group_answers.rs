//! What an operator is told of a group is true, whatever happens to it meanwhile.

use std::pin::pin;

use anabranch_client::{Error, ResetOptions, ResetTo, StateReset};

use crate::cluster::keyed_state::{Counter, named, streams};
use crate::events::{KEYS, key, write};
use crate::rig::{run, run_with};
use crate::{MILLISECOND, SECOND};

#[test]
fn a_lag_is_not_zero_once_one_event_has_been_acknowledged_or_committed() {
    run(2, async |cluster| {
        let (input, output) = streams(&cluster).await;
        let mut ann = Counter::join_all(&cluster, &["in"], named("ann")).await;
        let client = ann.client.clone();
        output.worker("ledger", named("bob")).await.unwrap().leave().await.unwrap();
        let output = client.stream("out").await.unwrap();
        for round in 0..10 {
            ann.run_for(&cluster, 3).await;
            let to_tail = ResetOptions { to: ResetTo::Tail, ..Default::default() };
            assert_eq!(client.reset_group("ledger", to_tail).await.unwrap().lag_bytes, 0);
            let lags = async || Vec::from_iter(client.groups().await.unwrap().iter().map(|it| it.lag_bytes));
            assert_eq!(lags().await, [0, 0]);

            write(&input, round..round + 1).await;
            let group = client.group("counts").await.unwrap();
            assert!(group.lag_bytes > 0 && group.lag_events == Some(1) && !group.is_lag_unknown, "{group:?}");

            let mut transaction = client.begin(10 * SECOND).await.unwrap();
            transaction.write(&output, key(round), "paid").await.unwrap();
            transaction.commit().await.unwrap();
            assert!(client.group("ledger").await.unwrap().lag_bytes > 0);
        }
    });
}

#[test]
fn a_lag_is_not_zero_while_a_commit_waits_for_its_merge() {
    run(1, async |cluster| {
        let (client, _) = (cluster.client("admin").await, cluster.stream("out", 1).await);
        let output = client.stream("out").await.unwrap();
        output.worker("ledger", named("bob")).await.unwrap().leave().await.unwrap();
        let mut transaction = client.begin(10 * SECOND).await.unwrap();
        transaction.write(&output, "card", [0; 1000]).await.unwrap();
        transaction.flush().await.unwrap();
        let container = output.describe().await.unwrap().segments[0].segment.container;
        let routes = client.routes().await.unwrap();
        let (owner, _) = routes.hosts.iter().find(|(_, own)| own.contains(&container)).unwrap();
        cluster.hosts.iter().find(|host| host.address(crate::rig::PORT) == *owner).unwrap().crash();
        transaction.commit().await.unwrap();
        assert!(client.group("ledger").await.unwrap().lag_bytes >= 1000);
    });
}

#[test]
fn a_lag_is_unknown_and_not_zero_while_the_hosts_of_its_source_are_silent() {
    run(1, async |cluster| {
        cluster.leave_load_on_sick_hosts().await;
        // A client that had to change its gateway could ask too late, when the containers have new owners.
        cluster.hosts.iter().skip(1).for_each(|host| cluster.world.cut(&cluster.world.node("asker"), host));
        let (client, input) = (cluster.client("asker").await, cluster.stream("in", 6).await);
        input.worker("ledger", named("bob")).await.unwrap().leave().await.unwrap();
        assert_eq!(client.group("ledger").await.unwrap().lag_bytes, 0);
        cluster.hosts.iter().skip(1).for_each(|host| host.crash());
        let mut answers = Vec::new();
        cluster
            .until(async || {
                answers.push(client.group("ledger").await.unwrap());
                answers.last().unwrap().lag_bytes == 0
            })
            .await;
        assert!(answers[0].is_lag_unknown && answers[0].lag_events.is_none(), "{:?}", answers[0]);
    });
}

/// The reset is held at each of its steps in turn, while the worker commits and leaves.
#[test]
fn a_reset_that_races_a_workers_last_commit_says_where_that_left_the_group() {
    run_with(false, 3, 1, async |cluster| {
        let ((input, _), client) = (streams(&cluster).await, cluster.client("operator").await);
        let mut races = 0;
        for head_start in (0..12).map(|step| step * MILLISECOND / 2) {
            let mut ann = Counter::join(&cluster, named("ann")).await;
            ann.run_for(&cluster, 2).await;
            let options = ResetOptions { to: ResetTo::Head, state: Some(StateReset::Keep), dry_run: false };
            let mut reset = pin!(client.reset_group_with_id("counts", options, None));
            let early = cluster.world.env().timeout(head_start, &mut reset).await;
            write(&input, 0..KEYS).await;
            ann.run_for(&cluster, 2).await;
            ann.worker.leave().await.unwrap();
            let left_at = ann.client.group("counts").await.unwrap().position;
            match if let Some(early) = early { early } else { reset.await } {
                Ok(outcome) => assert_eq!(outcome.before.unwrap().position, left_at),
                Err(Error::Invalid(_)) => continue,
                Err(error) => panic!("{error}"),
            }
            races += 1;
        }
        assert!(races >= 3, "only {races} resets were held between their first step and their last");
    });
}

#[test]
fn a_look_up_of_state_that_races_its_clearing_never_says_that_the_group_is_missing() {
    run_with(false, 3, 1, async |cluster| {
        let (_, client) = (streams(&cluster).await, cluster.client("operator").await);
        for head_start in (0..12).map(|step| step * MILLISECOND / 2) {
            let mut ann = Counter::join(&cluster, named("ann")).await;
            ann.run_for(&cluster, 2).await;
            ann.worker.leave().await.unwrap();
            let mut look_up = pin!(client.state_of("counts", key(0)));
            let early = cluster.world.env().timeout(head_start, &mut look_up).await;
            let options = ResetOptions { to: ResetTo::Head, state: Some(StateReset::Clear), dry_run: false };
            ann.client.reset_group("counts", options).await.unwrap();
            cluster.world.sleep(SECOND).await;
            let found = if let Some(early) = early { early } else { look_up.await };
            let count = found.unwrap().map(|state| state.value.unwrap());
            assert!(count.is_none_or(|count| count == 1u64.to_le_bytes()));
        }
    });
}
