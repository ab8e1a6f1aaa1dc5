//! Writers that want more than a log's disks can take leave some of it for transactions and pulls.

use std::time::Duration;

use anabranch_client::{Stream, Transaction};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::log_server::LimitWrites;
use anabranch_world::World;

use crate::raw::peer_at;
use crate::rig::{AGES, Rig, SECOND};

const DISK_BYTES_PER_S: u64 = 20_000_000;
const LOAD_LASTS: Duration = Duration::from_secs(30);

async fn write_flat_out(stream: Stream) {
    let mut writer = stream.writer();
    for key in 0_u64.. {
        drop(writer.write(key.to_le_bytes(), vec![0; 50_000]).await.unwrap());
    }
}

/// How long `work` takes on the stream `payments`, while a client may be loading another stream of the same container.
fn time<T>(
    is_loaded: bool,
    prepare: impl AsyncFnOnce(&Rig) -> T,
    work: impl AsyncFnOnce(&Rig, T),
) -> Option<Duration> {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.shape.file_bytes, tuning.shape.budget_bytes) = (16 << 20, 4 << 30);
        let rig = Rig::start(&world, tuning, 1).await;
        world.set_conditions(Default::default());
        for server in &rig.deployment.cluster.log_servers {
            let limit = LimitWrites { bytes_per_second: Some(DISK_BYTES_PER_S) };
            peer_at(&rig, server).call(&limit).await.unwrap();
        }
        let prepared = prepare(&rig).await;
        rig.client.create_stream("backfill", 4, Default::default()).await.unwrap();
        let backfill = rig.deployment.client().await.stream("backfill").await.unwrap();
        let _load = is_loaded.then(|| world.env().spawn(write_flat_out(backfill)));
        world.sleep(2 * SECOND).await;
        let began = world.elapsed();
        let done = world.env().timeout(LOAD_LASTS, work(&rig, prepared)).await;
        assert_eq!(world.count("throttle_engaged"), 0, "the log has room, and storage keeps up");
        done.map(|()| world.elapsed() - began)
    })
}

/// Five megabytes, which the disks take in a quarter of a second.
async fn fill(rig: &Rig, transaction: &mut Transaction) {
    rig.fill_with(transaction, 5000, 1000).await.unwrap();
}

#[test]
fn a_transaction_is_flushed_while_a_writer_of_another_stream_fills_the_disks() {
    let flush = async |rig: &Rig, mut transaction| fill(rig, &mut transaction).await;
    let took =
        [false, true].map(|is_loaded| time(is_loaded, async |rig| rig.begin_filled(AGES, 0).await, flush));
    assert!(took.iter().all(Option::is_some), "alone, and beside the writer, it took {took:?}");
}

#[test]
fn a_commit_is_pulled_while_a_writer_of_another_stream_fills_the_disks() {
    let prepare = async |rig: &Rig| {
        let mut transaction = rig.begin_filled(AGES, 0).await;
        fill(rig, &mut transaction).await;
        rig.scale(2).await;
        transaction
    };
    let merge = async |rig: &Rig, mut transaction| {
        rig.commit(&mut transaction).await.unwrap();
        rig.await_merges(transaction.id()).await.unwrap();
    };
    let took = [false, true].map(|is_loaded| time(is_loaded, prepare, merge));
    assert!(took.iter().all(Option::is_some), "alone, and beside the writer, it took {took:?}");
}
