use std::time::Duration;

use anabranch_client::ReadOptions;
use anabranch_model::{AbortReason, Autoscale, Error, Retention, StreamSettings};
use anabranch_wire::calls::control::{Commit, HandIn, RotateKey, ScalePlan, TxnStatus};
use anabranch_world::Conditions;

use crate::cluster::*;
use crate::tills::{KEYS, ONE_EVENT_BYTES, Tills, contents, one_event};

#[test]
fn commit_takes_one_log_write() {
    run(1, 1, async |cluster @ Cluster { world, client }| {
        let stream = client.create_stream("payments", 300, Default::default()).await.unwrap();
        world.set_conditions(Conditions { latency: Duration::from_millis(40), ..Conditions::default() });
        let (peer, mut took) = (cluster.peer(&cluster.leader().await), Duration::ZERO);
        for _ in 0..20 {
            let commit = one_event(cluster, &stream, ONE_EVENT_BYTES).await;
            let began = world.elapsed();
            peer.call(&commit).await.unwrap();
            took += world.elapsed() - began;
        }
        // The other is the call itself.
        let round_trips = took.as_secs_f64() / 20.0 / 0.060;
        println!("{round_trips:.2} round trips");
        assert!(round_trips < 2.5);
    });
}

#[test]
fn false_receipt_is_refused_whether_or_not_its_segment_has_been_sealed() {
    for (scales, length) in [false, true]
        .into_iter()
        .flat_map(|it| [ONE_EVENT_BYTES - 1, ONE_EVENT_BYTES + 1, u64::MAX].map(|length| (it, length)))
    {
        run(1, 1, async |cluster @ Cluster { client, .. }| {
            let stream = client.create_stream("payments", 1, Default::default()).await.unwrap();
            let commit = one_event(cluster, &stream, length).await;
            stream.scale(ScalePlan::To(if scales { 4 } else { 1 })).await.unwrap();
            let answer = cluster.peer(&cluster.leader().await).call(&commit).await;
            assert_eq!(answer, Err(Error::Aborted { txn: commit.txn, reason: AbortReason::FalseReceipt }));
            assert_eq!(contents(&stream).await, [].into());
        });
    }
}

#[test]
fn rotated_key_voids_undecided_receipts_once_and_outlives_the_leader() {
    run(1, 2, async |cluster @ Cluster { world, client }| {
        let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
        let prepare = async || one_event(cluster, &stream, ONE_EVENT_BYTES).await;
        let (decided, handed_in, unsent) = (prepare().await, prepare().await, prepare().await);
        let (old, Commit { txn, receipt, voucher, .. }) = (cluster.leader().await, handed_in.clone());
        let leader = cluster.peer(&old);
        leader.call(&HandIn { txn, receipt: receipt.unwrap(), voucher }).await.unwrap();
        let first = leader.call(&decided).await.unwrap();

        let rotate = RotateKey { request_id: client.request_id().await.unwrap() };
        leader.call(&rotate).await.unwrap();
        for commit @ Commit { txn, .. } in [&handed_in, &unsent] {
            assert_eq!(
                leader.call(commit).await,
                Err(Error::Aborted { txn: *txn, reason: AbortReason::KeyRotated })
            );
        }
        world.sleep(SECOND).await;
        let redone = prepare().await;
        old.crash();
        cluster.until(async || cluster.leader().await != old).await;
        let leader = cluster.peer(&cluster.leader().await);
        cluster.until(async || leader.call(&rotate).await.is_ok()).await;
        let second = leader.call(&redone).await.unwrap();
        assert_eq!(contents(&stream).await, [(first, 1), (second, 1)].into());
    });
}

#[test]
fn transaction_times_out_on_time_and_is_later_forgotten() {
    run(1, 1, async |cluster @ Cluster { client, .. }| {
        let txn = client.begin(10 * SECOND).await.unwrap().id();
        let took = cluster.until(async || client.outcome(txn).await != Ok(TxnStatus::Open)).await;
        assert!(took.abs_diff(10 * SECOND) < SECOND / 5, "{took:?}");
        assert_eq!(client.commit(txn).await, Err(Error::Aborted { txn, reason: AbortReason::TimedOut }));
        assert!(
            cluster.until(async || client.outcome(txn).await == Ok(TxnStatus::Forgotten)).await
                > 599 * SECOND
        );
    });
}

#[test]
fn scales_without_pause_and_commits_with_pulls_do_not_starve_each_other() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let tills = Tills::open(cluster).await;
        for count in (0..300).map(|scale| [2, 9, 5][scale % 3]) {
            assert_eq!(
                tills.stream.scale(ScalePlan::To(count)).await.unwrap().segments.len(),
                count as usize
            );
        }
        assert!(tills.audit().await < SECOND / 2);
        assert!(world.count("pieces_pulled") > 0);
    });
}

#[test]
fn events_leave_the_head_soon_after_their_age_and_not_before() {
    run(1, 1, async |cluster @ Cluster { client, .. }| {
        let retention = Retention { age: Some(30 * SECOND), bytes: None };
        let stream =
            client.create_stream("payments", 3, StreamSettings { retention, autoscale: None }).await.unwrap();
        let (start, mut writer) = (stream.head().await.unwrap(), stream.writer());
        for key in 0..KEYS {
            drop(writer.write([key], b"payment").await.unwrap());
        }
        writer.flush().await.unwrap();
        let tail = stream.tail().await.unwrap();
        let took = cluster.until(async || stream.head().await.unwrap() == tail).await;
        assert!((30 * SECOND..45 * SECOND).contains(&took), "{took:?}");

        let options =
            || ReadOptions { from: anabranch_client::Start::At(start.clone()), ..ReadOptions::default() };
        let read = async || stream.reader(options()).await?.next_event().await;
        assert!(
            cluster.until(async || matches!(read().await, Err(Error::Truncated { .. }))).await > 4 * SECOND
        );
    });
}

#[test]
fn stream_scales_up_with_its_load_and_down_after_it() {
    run(1, 1, async |cluster @ Cluster { world, client }| {
        let autoscale =
            Some(Autoscale { min_segments: 2, max_segments: 64, events_per_s: 50.0, react_s: 15 });
        let settings = StreamSettings { autoscale, ..StreamSettings::default() };
        let stream = client.create_stream("payments", 2, settings).await.unwrap();
        let (env, mut writer) = (world.env(), stream.writer());
        let load = world.env().spawn(async move {
            for key in 0u32.. {
                drop(writer.write(key.to_le_bytes(), b"payment").await.unwrap());
                env.sleep(SECOND / 1600).await;
            }
        });
        let segments = async || stream.map().await.unwrap().segments.len();
        assert!(cluster.until(async || segments().await >= 16).await < 10 * SECOND);
        world.sleep(30 * SECOND).await;
        assert!((22..=64).contains(&segments().await));
        drop(load);
        assert!(cluster.until(async || segments().await == 2).await < 25 * SECOND);
    });
}
