//! The largest events, on logs that are only a few times larger. Each is stored, or else refused at once.

use anabranch_client::{MAX_PAYLOAD_BYTES, ScalePlan, Stream};

use crate::SECOND;
use crate::events::read;
use crate::rig::{Cluster, run_with};

const ENOUGH_BYTES: u64 = 64_000_000;
const TOO_FEW_BYTES: u64 = 40_000_000;

fn run(budget_bytes: u64, scenario: impl AsyncFn(Cluster, Stream, Vec<u8>)) {
    run_with(false, 3, 1, async |cluster| {
        cluster.set_budget(budget_bytes);
        let stream = cluster.stream("s", 3).await;
        scenario(cluster, stream, vec![7; MAX_PAYLOAD_BYTES]).await;
    });
}

async fn write_twenty(stream: &Stream, payload: &[u8]) {
    let mut writer = stream.writer();
    for key in 0..20_u8 {
        writer.write([key], payload).await.unwrap();
    }
    writer.flush().await.unwrap();
    assert_eq!(read(stream).await.len(), 20);
}

#[test]
fn a_small_log_that_is_otherwise_idle_stores_one_after_another() {
    run(ENOUGH_BYTES, async |_, stream, payload| write_twenty(&stream, &payload).await);
}

#[test]
fn a_small_log_stores_one_after_another_from_a_writer_while_another_keeps_it_busy() {
    run(ENOUGH_BYTES, async |cluster, stream, payload| {
        let (mut other, world) = (cluster.stream("other", 3).await.writer(), cluster.world.clone());
        let _busy = cluster.world.env().spawn(async move {
            for key in 0_u32.. {
                drop(other.write(key.to_le_bytes(), vec![0; 200_000]).await.unwrap());
                world.sleep(SECOND / 10).await;
            }
        });
        write_twenty(&stream, &payload).await;
    });
}

#[test]
fn a_small_log_stores_them_in_a_transaction_that_a_scale_crosses() {
    run(ENOUGH_BYTES, async |cluster, stream, payload| {
        let mut transaction = cluster.client("caller").await.begin(500 * SECOND).await.unwrap();
        for key in 0..10_u8 {
            transaction.write(&stream, [key], &payload).await.unwrap();
        }
        transaction.flush().await.unwrap();
        stream.scale(ScalePlan::To(2)).await.unwrap();
        transaction.commit().await.unwrap();
        assert_eq!(read(&stream).await.len(), 10);
        assert!(cluster.world.count("pieces_pulled") > 0);
    });
}

#[test]
fn a_log_that_could_never_hold_one_refuses_it_at_once_and_says_what_to_do() {
    run(TOO_FEW_BYTES, async |cluster, stream, payload| {
        let mut transaction = cluster.client("caller").await.begin(500 * SECOND).await.unwrap();
        let began = cluster.world.elapsed();
        let written = stream.writer().write("key", &payload).await.unwrap().await;
        // It would have time to go straight into an object.
        transaction.expect_flush_in(10 * SECOND);
        transaction.write(&stream, "key", &payload).await.unwrap();
        cluster.world.sleep(SECOND).await;
        for error in [written.unwrap_err(), transaction.commit().await.unwrap_err()] {
            assert!(error.is_refusal() && error.to_string().contains("--budget"), "{error}");
        }
        assert!(cluster.world.elapsed() - began < 3 * SECOND);
        assert!(read(&stream).await.is_empty());
    });
}

#[test]
fn a_commit_is_not_lost_if_the_log_has_become_too_small_to_take_one_that_it_must_pull() {
    run(ENOUGH_BYTES, async |cluster, stream, payload| {
        let mut transaction = cluster.client("caller").await.begin(500 * SECOND).await.unwrap();
        transaction.write(&stream, "key", &payload).await.unwrap();
        transaction.flush().await.unwrap();
        cluster.set_budget(TOO_FEW_BYTES);
        cluster.world.sleep(5 * SECOND).await;
        stream.scale(ScalePlan::To(1)).await.unwrap();
        let commit = transaction.commit().await.unwrap();
        cluster.world.sleep(5 * SECOND).await;
        cluster.set_budget(ENOUGH_BYTES);
        assert_eq!(transaction.wait_until_readable().await, Ok(commit));
        let [event] = &read(&stream).await[..] else { panic!("there should be one event") };
        assert!(event.payload() == payload && cluster.world.count("pieces_pulled") > 0);
    });
}
