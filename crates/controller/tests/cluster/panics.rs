//! A bug that one call or job meets stops no controller, and leaves nothing half done. A controller that stops fails the run.

use anabranch_model::{AbortReason, ErrorKind, Retention, StreamSettings};
use anabranch_wire::calls::control::TxnStatus;

use crate::cluster::*;
use crate::tills::{ONE_EVENT_BYTES, contents, one_event};

#[test]
fn a_call_that_panics_costs_each_controller_one_term_however_often_it_is_sent() {
    for controllers in [1, 3] {
        run(1, controllers, async |cluster @ Cluster { world, client }| {
            let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
            world.panic_at("receipt_refused");
            let fatal = one_event(cluster, &stream, ONE_EVENT_BYTES + 1).await;
            let mut last = None;
            for _ in 0..10 {
                last = cluster.peer(&cluster.leader().await).call(&fatal).await.err();
                world.sleep(10 * SECOND).await;
            }
            assert_eq!(last.unwrap().kind(), ErrorKind::Unknown);
            assert!((1..=controllers as u64).contains(&world.count("controller_work_quarantined")));
            assert_eq!(client.outcome(fatal.txn).await, Ok(TxnStatus::Aborted(AbortReason::TimedOut)));

            let sound = one_event(cluster, &stream, ONE_EVENT_BYTES).await;
            let commit = cluster.peer(&cluster.leader().await).call(&sound).await.unwrap();
            assert_eq!(contents(&stream).await, [(commit, 1)].into());
        });
    }
}

#[test]
fn a_job_that_panics_is_skipped_and_other_streams_go_on() {
    run(1, 3, async |Cluster { world, client }| {
        world.panic_at("retention_enforced");
        let settings =
            StreamSettings { retention: Retention { age: Some(SECOND), bytes: None }, autoscale: None };
        let mut writer = client.create_stream("brief", 1, settings).await.unwrap().writer();
        writer.write("key", "payment").await.unwrap().await.unwrap();
        world.sleep(300 * SECOND).await;
        assert!((1..=3).contains(&world.count("controller_work_quarantined")));

        let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
        let mut transaction = client.begin(10 * SECOND).await.unwrap();
        transaction.write(&stream, "key", "payment").await.unwrap();
        let commit = transaction.commit().await.unwrap();
        assert_eq!(contents(&stream).await, [(commit, 1)].into());
    });
}
