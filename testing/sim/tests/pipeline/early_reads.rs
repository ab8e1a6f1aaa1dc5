//! Readers get a merge before its container's log has it, but only where a later owner must make the same one.

use std::time::Duration;

use anabranch_client::{ReadOptions, Reader, Start};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::FutureExt;
use futures::future::join;

use crate::rig::{AGES, Rig, SECOND};

const KEYS: u32 = 20;
/// A container that is cut off from its log goes on serving for longer than this.
const A_MOMENT: Duration = Duration::from_millis(100);

async fn follow(rig: &Rig) -> Reader {
    let reader =
        rig.stream.reader(ReadOptions { from: Start::Tail, ..ReadOptions::default() }).await.unwrap();
    rig.world.sleep(SECOND).await;
    reader
}

/// The history requires each of these events to be found at the same offset ever after.
async fn read_for_a_moment(rig: &Rig, reader: &mut Reader) -> u32 {
    let mut count = 0;
    while let Some(event) = rig.world.env().timeout(A_MOMENT, reader.next_event()).await {
        rig.history.see(rig.stream.id(), &event.unwrap().unwrap());
        count += 1;
    }
    count
}

/// Gives how many events a reader got from the owner that could not log their merge.
async fn lose_a_merge_with_its_owner(rig: &Rig) -> u32 {
    let owner = rig.owner_of(rig.segments().await[0].container).await;
    let mut reader = follow(rig).await;
    let mut transaction = rig.begin_filled(AGES, KEYS).await;
    for server in rig.world.nodes().iter().filter(|node| node.name().starts_with("log")) {
        rig.world.cut(server, &owner.node);
    }
    let read = read_for_a_moment(rig, &mut reader).inspect(|_| owner.lose_power());
    let (_, early) = join(rig.deployment.finish("a commit", rig.commit(&mut transaction)), read).await;

    rig.deployment.finish("a write", rig.write(KEYS, 10)).await;
    for _ in early..2 * KEYS {
        let event = rig.deployment.finish("a read", reader.next_event()).await.unwrap();
        rig.history.see(rig.stream.id(), &event);
    }
    assert_eq!(read_for_a_moment(rig, &mut reader).await, 0);
    rig.world.heal();
    owner.start();
    early
}

#[test]
fn a_merge_that_was_read_and_then_lost_with_its_owner_comes_back_at_the_same_offset() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, Tuning::default(), 1).await;
            assert_eq!(lose_a_merge_with_its_owner(&rig).await, KEYS);
            assert_eq!(rig.audit().await, 2 * KEYS as usize);
        });
    }
}

#[test]
fn in_a_stream_that_writers_use_no_merge_is_read_before_it_is_durable() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        rig.write(KEYS, 10).await.unwrap();
        assert_eq!(lose_a_merge_with_its_owner(&rig).await, 0);
        assert_eq!(rig.audit().await, 3 * KEYS as usize);
    });
}
