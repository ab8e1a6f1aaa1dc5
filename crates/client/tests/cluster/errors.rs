//! An error's kind, and its advice, must be true of every copy of a request that the client has ever sent.

use std::collections::BTreeSet;

use anabranch_client::{
    Client, Error, ErrorKind, NodeRole, Result, Settings, Step, Stream, Transaction, WorkerOptions,
};
use futures::FutureExt;
use futures::future::join_all;

use crate::events::{key, number, payload, read, write};
use crate::rig::{Cluster, run};
use crate::{MILLISECOND, SECOND};

async fn hasty_client(cluster: &Cluster) -> Client {
    let settings =
        Settings { write_deadline: Some(SECOND / 2), call_deadline: Some(SECOND / 2), ..Settings::default() };
    cluster.client_on(&cluster.world.node("user").env(), settings).await
}

async fn flushed_transaction(client: &Client, stream: &Stream) -> Transaction {
    let mut transaction = client.begin(SECOND * 60).await.unwrap();
    transaction.write(stream, "key", "paid").await.unwrap();
    transaction.flush().await.unwrap();
    transaction
}

/// Makes a request of which no copy leaves the client, and gives its error.
async fn offline<T>(cluster: &Cluster, client: &Client, request: impl Future<Output = Result<T>>) -> Error {
    client.disconnect_for(SECOND);
    let error = request.await.err().expect("the client is offline");
    cluster.world.sleep(SECOND).await;
    error
}

#[track_caller]
fn require_unknown(error: &Error) {
    assert!(error.kind() == ErrorKind::Unknown && !error.to_string().contains("try again"), "{error:?}");
}

#[test]
fn a_commit_that_may_have_happened_is_never_again_called_not_applied() {
    run(1, async |cluster| {
        let (admin, client) = (cluster.stream("events", 1).await, hasty_client(&cluster).await);
        let stream = client.stream("events").await.unwrap();
        for (earlier, first_call) in
            ["unanswered", "cancelled", "answered", "handed in"].into_iter().enumerate()
        {
            let mut transaction = flushed_transaction(&client, &stream).await;
            let never_sent = offline(&cluster, &client, transaction.commit()).await;
            assert_eq!(never_sent.kind(), ErrorKind::NotApplied);
            client.outcome(transaction.id()).await.unwrap();
            match first_call {
                "unanswered" => {
                    cluster.hosts.iter().for_each(|host| host.pause());
                    require_unknown(&transaction.commit().await.unwrap_err());
                    cluster.hosts.iter().for_each(|host| host.resume());
                }
                "cancelled" => assert!(transaction.commit().now_or_never().is_none()),
                "answered" => drop(transaction.commit().await.unwrap()),
                _ => drop(transaction.hand_in().await.and(client.commit(transaction.id()).await).unwrap()),
            }
            cluster.until(async || read(&admin).await.len() > earlier).await;
            require_unknown(&offline(&cluster, &client, transaction.commit()).await);
            require_unknown(&offline(&cluster, &client, transaction.hand_in()).await);
            require_unknown(&offline(&cluster, &client, client.commit(transaction.id())).await);
        }
    });
}

/// Each transaction is committed again and again, until it is told that it did not happen or three errors have come.
#[test]
fn under_load_and_faults_no_transaction_appears_that_was_said_not_to_have_happened() {
    const CLIENTS: u64 = 20;
    const TRANSACTIONS: u64 = 40;
    run(5, async |cluster| {
        let (admin, world) = (cluster.stream("events", 6).await, &cluster.world);
        let commit_many = async |index: u64, (client, stream): (Client, Stream)| {
            let (mut rng, mut answers) = (world.rng(), Vec::new());
            for number in index * TRANSACTIONS..(index + 1) * TRANSACTIONS {
                let Ok(mut transaction) = client.begin(SECOND * 60).await else { continue };
                transaction.write(&stream, key(number), payload(number)).await.unwrap();
                for _ in 0..3 {
                    let outage =
                        world.sleep(MILLISECOND * rng.u32(..60)).map(|()| client.disconnect_for(SECOND));
                    let answer = tokio::select! {
                        biased;
                        answer = transaction.commit() => answer.map(drop).map_err(|error| error.kind()),
                        () = outage.then(|()| std::future::pending()) => unreachable!(),
                    };
                    answers.push((number, answer));
                    if answer != Err(ErrorKind::Unknown) {
                        break;
                    }
                }
            }
            answers
        };
        let mut loads = Vec::new();
        for index in 0..CLIENTS {
            let client = hasty_client(&cluster).await;
            let stream = client.stream("events").await.unwrap();
            loads.push(commit_many(index, (client, stream)));
        }
        let faults = async {
            let mut rng = world.rng();
            for _ in 0..8 {
                let victim =
                    world.node(&format!("{}-{}", ["host", "controller"][rng.usize(..2)], rng.usize(..3)));
                victim.pause();
                world.sleep(MILLISECOND * rng.u32(500..2000)).await;
                victim.resume();
                world.sleep(SECOND).await;
            }
        };
        let answers = futures::join!(join_all(loads), faults).0.concat();
        world.sleep(SECOND * 10).await;
        let stored = BTreeSet::from_iter(read(&admin).await.iter().map(number));
        for (number, answer) in &answers {
            let is_true = *answer == Err(ErrorKind::Unknown) || answer.is_ok() == stored.contains(number);
            assert!(is_true, "transaction {number} was answered {answer:?}");
        }
        assert!(answers.iter().any(|(number, answer)| answer.is_err() && stored.contains(number)));
    });
}

#[test]
fn an_abort_that_may_have_happened_is_never_again_called_not_applied() {
    run(1, async |cluster| {
        let client = hasty_client(&cluster).await;
        let mut transaction = client.begin(SECOND * 60).await.unwrap();
        assert!(transaction.abort().now_or_never().is_none());
        require_unknown(&offline(&cluster, &client, transaction.abort()).await);
    });
}

#[test]
fn a_worker_whose_commit_is_in_doubt_says_so_until_the_store_answers() {
    run(1, async |cluster| {
        let (source, sink) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
        write(&source, 0..1).await;
        let client = hasty_client(&cluster).await;
        let (source, output) = (client.stream("in").await.unwrap(), client.stream("out").await.unwrap());
        let mut worker = source.worker("copy", WorkerOptions::default()).await.unwrap();
        assert!(matches!(worker.step().await.unwrap(), Step::Events(_)));
        worker.write(&output, "key", "copied").await.and(worker.flush().await).unwrap();
        worker.finish_batch();
        // A second participant holds the decision back until the worker can no longer hear it.
        let txn = worker.transaction().unwrap().id();
        let mut laggard = cluster.client("admin").await.join_transaction(txn).await.unwrap();
        assert_eq!(cluster.world.env().timeout(SECOND / 10, worker.commit()).await, None);
        client.disconnect_for(SECOND);
        laggard.commit().await.unwrap();
        cluster.until(async || read(&sink).await.len() == 1).await;
        require_unknown(&offline(&cluster, &client, worker.commit()).await);
        assert!(worker.commit().await.unwrap().is_some());
    });
}

#[test]
fn a_request_of_several_steps_is_not_called_not_applied_once_one_has_been() {
    run(1, async |cluster| {
        let client = hasty_client(&cluster).await;
        let drain = client.drain_node(NodeRole::Host, "host-0", |_| client.disconnect_for(SECOND * 5));
        require_unknown(&drain.await.unwrap_err());
    });
}

#[test]
fn a_request_that_only_reads_is_never_said_to_have_perhaps_taken_effect() {
    run(1, async |cluster| {
        let client = hasty_client(&cluster).await;
        cluster.hosts.iter().for_each(|host| host.pause());
        assert_eq!(client.streams().await.unwrap_err().kind(), ErrorKind::NotApplied);
    });
}
