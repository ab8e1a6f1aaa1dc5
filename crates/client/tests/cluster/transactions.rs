use std::ops::Range;

use anabranch_client::{AbortReason, Error, ScalePlan, Stream, Transaction, TxnStatus};

use crate::events::{key, payload, read, require_exactly};
use crate::rig::{run, run_on};
use crate::{MILLISECOND, SECOND};

async fn add(transaction: &mut Transaction, stream: &Stream, numbers: Range<u64>) {
    for number in numbers {
        transaction.write(stream, key(number), payload(number)).await.unwrap();
    }
}

#[test]
fn a_transaction_appears_whole_in_all_its_streams_and_only_at_its_commit() {
    run(3, async |cluster| {
        let (client, streams) =
            (cluster.client("user").await, [cluster.stream("a", 5).await, cluster.stream("b", 2).await]);
        let mut transaction = client.begin(SECOND * 60).await.unwrap();
        for stream in &streams {
            add(&mut transaction, stream, 0..300).await;
            transaction.flush().await.unwrap();
            assert!(read(stream).await.is_empty());
        }
        let commit = transaction.commit().await.unwrap();
        for stream in &streams {
            let events = read(stream).await;
            require_exactly(&events, 0..300);
            assert!(events.iter().all(|event| event.commit == Some(commit)));
        }
        assert_eq!(transaction.segments().len(), 7);
        assert_eq!(transaction.commit().await, Ok(commit));
        assert_eq!(client.outcome(transaction.id()).await, Ok(TxnStatus::Committed(commit)));
        assert_eq!(transaction.write(&streams[0], "key", "late").await, Err(Error::Closed(transaction.id())));
        assert_eq!(transaction.abort().await, Err(Error::Closed(transaction.id())));
    });
}

#[test]
fn a_transaction_that_begins_well_after_a_scale_has_nothing_to_pull() {
    run(1, async |cluster| {
        let (admin, client) = (cluster.stream("events", 4).await, cluster.client("user").await);
        let stream = client.stream("events").await.unwrap();
        admin.scale(ScalePlan::To(8)).await.unwrap();
        cluster.world.sleep(5 * SECOND).await;
        let mut transaction = client.begin(SECOND * 60).await.unwrap();
        add(&mut transaction, &stream, 0..300).await;
        transaction.commit().await.unwrap();
        transaction.wait_until_readable().await.unwrap();
        assert_eq!((transaction.segments().len(), cluster.world.count("pieces_pulled")), (8, 0));
    });
}

#[test]
fn a_transaction_keeps_its_order_through_scales_and_a_crash_during_its_commit() {
    run(20, async |cluster| {
        let (admin, client, mut rng) =
            (cluster.stream("events", 4).await, cluster.client("user").await, cluster.world.rng());
        let stream = client.stream("events").await.unwrap();
        let mut transaction = client.begin(SECOND * 60).await.unwrap();
        for turn in 0..6 {
            add(&mut transaction, &stream, turn * 100..(turn + 1) * 100).await;
            if rng.bool() {
                transaction.flush().await.unwrap();
            }
            admin.scale(ScalePlan::To(rng.u32(1..12))).await.unwrap();
        }
        let crash = async {
            cluster.world.sleep(MILLISECOND * rng.u32(..20)).await;
            cluster.hosts[0].crash();
        };
        let (commit, scale, ()) = futures::join!(transaction.commit(), admin.scale(ScalePlan::To(16)), crash);
        commit.and(scale).unwrap();
        require_exactly(&read(&admin).await, 0..600);
    });
}

#[test]
fn a_commit_waits_for_a_participant_in_another_process() {
    run(3, async |cluster| {
        let (stream, first, second) =
            (cluster.stream("events", 3).await, cluster.client("a").await, cluster.client("b").await);
        let mut own = first.begin(SECOND * 60).await.unwrap();
        let mut joined = second.join_transaction(own.id()).await.unwrap();
        add(&mut own, &stream, 0..100).await;
        assert!(cluster.world.env().timeout(SECOND * 5, own.commit()).await.is_none());
        assert_eq!(second.join_transaction(own.id()).await.err(), Some(Error::Closed(own.id())));
        add(&mut joined, &stream, 100..200).await;
        joined.hand_in().await.unwrap();
        own.commit().await.unwrap();
        require_exactly(&read(&stream).await, 0..200);
    });
}

#[test]
fn a_transaction_that_was_aborted_or_timed_out_says_so_and_never_appears() {
    run(3, async |cluster| {
        let (stream, client) = (cluster.stream("events", 3).await, cluster.client("user").await);
        let mut all = Vec::new();
        for numbers in [100..200, 200..300, 300..400, 0..100] {
            all.push(client.begin(SECOND * 5).await.unwrap());
            add(all.last_mut().unwrap(), &stream, numbers).await;
        }
        let [aborted, idle, writing, renewed] = &mut all[..] else { unreachable!() };
        aborted.flush().await.and(aborted.abort().await).unwrap();
        renewed.renew(SECOND * 60).await.unwrap();
        cluster.world.sleep(SECOND * 10).await;
        add(writing, &stream, 400..410).await;
        for (transaction, reason) in [
            (aborted, AbortReason::Requested),
            (idle, AbortReason::TimedOut),
            (writing, AbortReason::TimedOut),
        ] {
            assert_eq!(transaction.commit().await, Err(Error::Aborted { txn: transaction.id(), reason }));
        }
        renewed.commit().await.unwrap();
        require_exactly(&read(&stream).await, 0..100);
        assert!(cluster.world.count("client_wrote_to_ended_transaction") > 0);
    });
}

#[test]
fn a_transaction_may_be_far_larger_than_its_buffer() {
    run(1, async |cluster| {
        let stream = cluster.stream("events", 16).await;
        let mut transaction = cluster.client("user").await.begin(SECOND * 60).await.unwrap();
        for number in 0..10_000 {
            transaction.write(&stream, key(number), payload(number).repeat(500)).await.unwrap();
        }
        transaction.commit().await.unwrap();
        require_exactly(&read(&stream).await, 0..10_000);
    });
}

#[test]
fn connections_to_hosts_that_its_transactions_no_longer_call_are_closed_and_the_others_kept() {
    run_on(9, 2, async |cluster| {
        let (wide, narrow) = (cluster.stream("wide", 12).await, cluster.stream("narrow", 1).await);
        let (client, node) = (cluster.client("user").await, cluster.world.node("user"));
        let commit_to = async |stream: &Stream| {
            let mut transaction = client.begin(SECOND * 60).await.unwrap();
            add(&mut transaction, &client.stream(stream.name().as_str()).await.unwrap(), 0..300).await;
            transaction.commit().await.unwrap();
        };
        commit_to(&wide).await;
        let dials = node.sent().dials;
        for _ in 0..15 {
            cluster.world.sleep(SECOND * 10).await;
            commit_to(&narrow).await;
        }
        assert_eq!(node.sent().dials, dials);
        commit_to(&wide).await;
        assert!(node.sent().dials >= dials + 3, "it kept a connection to every host");
    });
}
