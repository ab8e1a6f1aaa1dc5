//! What a worker does and says about a commit that has failed, or that may yet succeed.

use anabranch_client::{Error, ErrorKind, Settings, Step, Stream, TxnStatus, Worker, WorkerOptions};
use futures::FutureExt;

use crate::cluster::keyed_state::{Counter, named, streams};
use crate::events::{key, read, write};
use crate::rig::{run, run_with};
use crate::{MILLISECOND, SECOND};

/// An event of `limits` sets its key's value. Every event's output is the value that it leaves.
async fn apply_limits(worker: &mut Worker, output: &Stream) {
    let Step::Events(batch) = worker.step().await.unwrap() else { panic!("nothing was uncommitted") };
    let is_limit = batch.source().unwrap().as_str() == "limits";
    for event in batch {
        if is_limit {
            worker.state().put(event.key(), "new").unwrap();
        }
        let limit = worker.state().get(event.key()).unwrap().unwrap_or("old".into());
        worker.write(output, event.key(), limit).await.unwrap();
    }
}

#[test]
fn a_transaction_that_only_read_state_cannot_commit_after_a_later_change_of_it() {
    run(1, async |cluster| {
        let (payments, limits) = (cluster.stream("in", 1).await, cluster.stream("limits", 1).await);
        cluster.stream("out", 1).await;
        let Counter { client, mut worker, .. } =
            Counter::join_all(&cluster, &["in", "limits"], named("ann")).await;
        let output = client.stream("out").await.unwrap();
        write(&payments, 0..1).await;
        apply_limits(&mut worker, &output).await;
        write(&limits, 0..1).await;

        // A second participant holds the decision back, as a delayed call would.
        let txn = worker.transaction().unwrap().id();
        let mut laggard = cluster.client("admin").await.join_transaction(txn).await.unwrap();
        assert_eq!(cluster.world.env().timeout(SECOND, worker.commit()).await, None);
        client.disconnect_for(SECOND);
        assert_eq!(worker.abort().now_or_never(), None);
        cluster.world.sleep(SECOND * 2).await;

        apply_limits(&mut worker, &output).await;
        worker.commit().await.unwrap();
        if laggard.commit().await.is_err() {
            apply_limits(&mut worker, &output).await;
            worker.commit().await.unwrap();
        }
        let outputs = read(&output).await;
        let outputs = Vec::from_iter(outputs.iter().map(|it| String::from_utf8_lossy(it.payload())));
        assert_eq!(outputs, ["new", "new"]);
    });
}

#[test]
fn a_transaction_that_only_read_state_is_ended_before_state_changes_though_its_abort_has_failed() {
    run(1, async |cluster| {
        let (payments, limits) = (cluster.stream("in", 1).await, cluster.stream("limits", 1).await);
        cluster.stream("out", 1).await;
        let settings = Settings { write_deadline: Some(SECOND), ..Settings::default() };
        let client = cluster.client_on(&cluster.world.node("ann").env(), settings).await;
        let sources = [client.stream("in").await.unwrap(), client.stream("limits").await.unwrap()];
        let mut worker = client.worker("counts", &sources.each_ref(), named("ann")).await.unwrap();
        let output = client.stream("out").await.unwrap();
        write(&payments, 0..1).await;
        apply_limits(&mut worker, &output).await;
        write(&limits, 0..1).await;

        let txn = worker.transaction().unwrap().id();
        let mut laggard = cluster.client("admin").await.join_transaction(txn).await.unwrap();
        assert_eq!(cluster.world.env().timeout(SECOND / 2, worker.commit()).await, None);
        client.disconnect_for(SECOND * 4);
        worker.abort().await.unwrap_err();
        // This repeats the abort, in vain.
        _ = cluster.world.env().timeout(SECOND / 2, worker.step()).await;
        cluster.world.sleep(SECOND * 4).await;

        while worker.step().await.is_err() {}
        assert!(matches!(laggard.commit().await, Err(Error::Aborted { .. })));
    });
}

#[test]
fn leaving_after_a_rejoin_succeeds_only_if_someone_has_committed_the_input_that_was_lost() {
    for is_committed in [false, true] {
        run(1, async |cluster| {
            let (_, output) = streams(&cluster).await;
            let mut ann = Counter::join(&cluster, named("ann")).await;
            ann.until_tick().await;
            ann.client.disconnect_for(SECOND * 25);
            cluster.world.sleep(SECOND * 20).await;
            let mut bob = Counter::join(&cluster, named("bob")).await;
            if is_committed {
                bob.run_for(&cluster, 4).await;
            }
            assert!(cluster.world.env().timeout(SECOND * 20, ann.worker.next_batch()).await.is_none());
            assert_eq!(cluster.world.count("member_rejoined"), 1);
            assert_eq!(read(&output).await.is_empty(), !is_committed);
            match ann.worker.leave().await {
                Ok(()) => assert!(is_committed, "it left with success, and none of its input is committed"),
                Err(error) => assert!(!is_committed && matches!(error, Error::Aborted { .. }), "{error}"),
            }
        });
    }
}

#[test]
fn a_started_commit_that_will_be_tried_again_is_not_called_not_applied() {
    run_with(false, 3, 1, async |cluster| {
        cluster.stream("in", 1).await;
        cluster.stream("out", 1).await;
        let settings = Settings { write_deadline: Some(SECOND * 2), ..Settings::default() };
        let client = cluster.client_on(&cluster.world.node("ann").env(), settings).await;
        let (input, output) = (client.stream("in").await.unwrap(), client.stream("out").await.unwrap());
        let options = WorkerOptions { commit_every: MILLISECOND * 100, ..named("ann") };
        let mut worker = input.worker("copy", options).await.unwrap();
        worker.write(&output, key(0), "first").await.unwrap();
        worker.commit().await.unwrap();
        worker.write(&output, key(0), "second").await.unwrap();
        worker.flush().await.unwrap();
        let txn = worker.transaction().unwrap().id();

        client.disconnect_for(SECOND * 3);
        cluster.world.sleep(MILLISECOND * 10).await;
        let error = worker.start_commit().await.unwrap().await.unwrap_err();
        cluster.world.sleep(SECOND * 2).await;
        assert!(worker.step().await.is_err());
        cluster.world.sleep(SECOND).await;
        assert!(matches!(client.outcome(txn).await, Ok(TxnStatus::Committed(_))));
        assert_eq!(error.kind(), ErrorKind::Unknown, "{error}");
    });
}
