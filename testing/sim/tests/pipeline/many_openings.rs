//! Many openings of named writers, on a stream of several segments.

use anabranch_client::{NamedWriter, Result, Sequence, WriteCounts};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::future::try_join_all;

use crate::rig::{Rig, SECOND};

/// Waits until all are saved, but does not flush.
async fn write(writer: &mut NamedWriter, numbers: impl Iterator<Item = u64>) -> Result<()> {
    let mut acks = Vec::new();
    for number in numbers {
        acks.push(writer.write(Sequence(number), number.to_string(), "").await?);
    }
    try_join_all(acks).await.map(drop)
}

#[test]
fn a_name_takes_batches_after_openings_that_wrote_bursts_of_irregular_numbers_without_a_flush() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Default::default(), 2).await;
        let mut squares = (1..).map(|it: u64| it * it);
        for _ in 0..8 {
            let mut writer = rig.stream.named_writer("till").await.unwrap();
            write(&mut writer, squares.by_ref().take(20)).await.unwrap();
            rig.deployment.hosts().iter().for_each(|host| host.node.pause());
            let (burst, ()) = futures::join!(write(&mut writer, squares.by_ref().take(16_000)), async {
                world.sleep(SECOND / 5).await;
                rig.deployment.hosts().iter().for_each(|host| host.node.resume());
            });
            burst.unwrap();
        }
        world.sleep(60 * SECOND).await;
        let mut writer = rig.stream.named_writer("till").await.unwrap();
        write(&mut writer, squares.take(16_000)).await.unwrap();

        let mut replay = rig.stream.named_writer("till").await.unwrap();
        write(&mut replay, (1..=1400u64).map(|it| (100 * it).pow(2)).flat_map(|it| [it, it + 1]))
            .await
            .unwrap();
        replay.flush().await.unwrap();
        assert_eq!(replay.counts(), WriteCounts { stored: 1400, skipped: 1400 });
    });
}

#[test]
fn a_replay_after_many_other_openings_is_counted_exactly_if_nothing_fails() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Default::default(), 4).await;
        let mut first = rig.stream.named_writer("till").await.unwrap();
        write(&mut first, 1..=50).await.unwrap();
        first.flush().await.unwrap();
        for opening in 1..=11 {
            let mut other = rig.stream.named_writer("till").await.unwrap();
            write(&mut other, (50 * opening + 1..).take(50)).await.unwrap();
            other.flush().await.unwrap();
        }
        write(&mut first, 51..=100).await.unwrap();
        first.flush().await.unwrap();
        assert_eq!(first.uncounted(), 0, "events are uncounted though no answer was lost");
        assert_eq!(first.counts(), WriteCounts { stored: 50, skipped: 50 });
    });
}

#[test]
fn a_short_stall_stops_no_named_writer_in_a_container_that_has_room_for_their_names() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.host.max_writers = 100;
        let (rig, mut writers) = (Rig::start(&world, tuning, 2).await, Vec::new());
        let squares = || (1..).map(|it: u64| it * it);
        for till in 0..10 {
            let mut writer = rig.stream.named_writer(&format!("till-{till}")).await.unwrap();
            // There is room for such bursts, unless a stall brings them together.
            write(&mut writer, squares().take(1000)).await.map_err(|it| it.kind()).unwrap();
            writer.flush().await.map_err(|it| it.kind()).unwrap();
            writers.push(writer);
        }
        let host = &rig.deployment.hosts()[0];
        host.node.pause();
        let bursts = try_join_all(writers.iter_mut().map(|it| write(it, squares().skip(1000).take(1000))));
        let (bursts, ()) = futures::join!(bursts, async {
            world.sleep(SECOND / 5).await;
            host.node.resume();
        });
        bursts.unwrap();

        let mut replay = rig.stream.named_writer("till-9").await.unwrap();
        write(&mut replay, squares().take(2000).flat_map(|it| [it, it + 1])).await.unwrap();
        replay.flush().await.unwrap();
        assert_eq!(replay.counts(), WriteCounts { stored: 2000, skipped: 2000 });
    });
}
