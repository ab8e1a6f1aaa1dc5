//! Snapshots that fit the budget, as the guarantees ask, leave writers enough of a busy log.

use std::cell::Cell;
use std::time::Duration;

use anabranch_client::{ScalePlan, Stream};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;
use futures::FutureExt;
use futures::future::{join, join_all, try_join_all};

use crate::rig::Rig;

const BUDGET_BYTES: u64 = 24 << 20;
const OTHER_WRITERS: u32 = 12;
const BACKLOG_TIME: Duration = Duration::from_millis(11_800);

/// Leaves old segments and writers' marks.
async fn grow_the_snapshots(rig: &Rig) {
    for segments in [256, 16].into_iter().cycle().take(120) {
        rig.stream.scale(ScalePlan::To(segments)).await.unwrap();
        rig.write(500, 1).await.unwrap();
    }
    let write = async |_| {
        let mut writer = rig.stream.writer();
        for key in 0..24_u8 {
            drop(writer.write([key], "mark").await?);
        }
        writer.flush().await
    };
    for _ in 0..200 {
        try_join_all((0..100).map(write)).await.unwrap();
    }
}

async fn write_and_flush(stream: &Stream, events: u32, keys: u32) {
    let mut writer = stream.writer();
    for number in 0..events {
        drop(writer.write((number % keys).to_le_bytes(), vec![0; 50_000]).await.unwrap());
    }
    writer.flush().await.unwrap();
}

/// Storage takes any amount, and other streams' writers send all that they can. Also gives how many rounds those made
/// in the first five seconds.
fn time_a_backlog(seed: u64, has_large_snapshots: bool) -> (Duration, u32) {
    World::run(seed, async |world| {
        let mut tuning = Tuning { hosts: 3, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (BUDGET_BYTES, 256 << 10);
        (tuning.host.containers, tuning.host.object_bytes) = (2, 512 << 10);
        let rig = Rig::start(&world, tuning, 16).await;
        if has_large_snapshots {
            grow_the_snapshots(&rig).await;
        }
        // The reserve takes a quarter, and the snapshots what else is withheld.
        let room = rig.client.status().await.unwrap().log_servers[0].room.unwrap();
        assert!(room.total_bytes > BUDGET_BYTES / 2, "the budget is too small for the snapshots");
        let latency = Duration::from_millis(20);
        rig.deployment.set_storage(Conditions { latency, ..Conditions::default() }).await;

        let create =
            async |name: String| rig.client.create_stream(&name, 6, Default::default()).await.unwrap();
        let rounds = Cell::new(0);
        let others = join_all((0..OTHER_WRITERS).map(async |number| {
            let stream = create(format!("other-{number}")).await;
            loop {
                write_and_flush(&stream, 20, 20).await;
                rounds.update(|it| it + 1);
            }
        }));
        let (stream, began) = (create("bursts".into()).await, world.elapsed());
        let backlog = write_and_flush(&stream, 500, 2).map(|()| world.elapsed() - began);
        tokio::select! {
            biased;
            both = join(backlog, world.sleep(Duration::from_secs(5)).map(|()| rounds.get())) => both,
            _ = others => unreachable!(),
        }
    })
}

/// One stream's share varies widely from run to run. So its backlog has a fixed limit, and all writers' rates are compared.
#[test]
fn writers_keep_half_their_rate_though_snapshots_take_a_fifth_of_the_budget() {
    let [(before, rounds_before), (after, rounds)] = [false, true].map(|it| time_a_backlog(0, it));
    println!("{before:.1?} and {rounds_before} rounds, and then {after:.1?} and {rounds}");
    assert!(
        2 * rounds > rounds_before,
        "writers made {rounds} rounds, and {rounds_before} with small snapshots"
    );
    assert!(before < BACKLOG_TIME, "a backlog took {before:.1?} with small snapshots");
    assert!(after < 2 * BACKLOG_TIME, "a backlog took {after:.1?} with large snapshots");
}

/// One run's time varies too widely to show whether the throttle allows for snapshots, but the mean of several does.
#[test]
fn a_backlog_is_written_promptly_though_snapshots_take_a_fifth_of_the_budget() {
    const SEEDS: u32 = 6;
    let run = |seed: u32| std::thread::spawn(move || time_a_backlog(seed.into(), true).0);
    let times = Vec::from_iter(Vec::from_iter((0..SEEDS).map(run)).into_iter().map(|it| it.join().unwrap()));
    println!("{times:.1?}");
    assert!(times.iter().sum::<Duration>() / SEEDS < BACKLOG_TIME, "backlogs took {times:.1?}");
}

/// Storage takes any amount, and snapshots are small. The event is within the limit.
#[test]
fn a_large_event_is_written_while_others_saturate_a_small_log() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 3, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (BUDGET_BYTES, 256 << 10);
        (tuning.host.containers, tuning.host.object_bytes) = (2, 512 << 10);
        let rig = Rig::start(&world, tuning, 1).await;
        let latency = Duration::from_millis(20);
        rig.deployment.set_storage(Conditions { latency, ..Conditions::default() }).await;
        let others = join_all((0..OTHER_WRITERS).map(async |number| {
            let name = format!("other-{number}");
            let stream = rig.client.create_stream(&name, 6, Default::default()).await.unwrap();
            loop {
                write_and_flush(&stream, 20, 20).await;
            }
        }));
        let write = async {
            world.sleep(Duration::from_secs(2)).await;
            let mut writer = rig.stream.writer();
            drop(writer.write("key", vec![0; 4_000_000]).await.unwrap());
            writer.flush().await.unwrap();
        };
        let env = world.env();
        tokio::select! {
            biased;
            done = env.timeout(Duration::from_secs(150), write) => done.expect("the large event is still waiting"),
            _ = others => unreachable!(),
        }
    });
}
