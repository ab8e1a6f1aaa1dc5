//! A stream that has been quiet for long, so that each of its events lies in an object of its own.

use anabranch_client::Compaction;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;

use crate::compaction::table::*;
use crate::rig::{Rig, SECOND};

#[test]
fn an_old_quiet_stream_gives_its_first_event_at_once_and_can_be_compacted() {
    World::run(1, async |world| {
        let mut tuning = hasty();
        (tuning.host.memory_bytes, tuning.host.tier_after) = (512 << 20, ms(100));
        let rig = Rig::start(&world, tuning, 1).await;
        let mut events = 0;
        while rig.deployment.objects().len() < 400 {
            rig.stream.writer().write("a", "1").await.unwrap().await.unwrap();
            world.sleep(ms(500)).await;
            events += 1;
        }
        rig.deployment.set_storage(Conditions { latency: ms(100), ..Conditions::default() }).await;
        let mut reader = rig.stream.reader(Default::default()).await.unwrap();
        assert!(
            world.env().timeout(SECOND, reader.next_event()).await.is_some(),
            "no event came in a second"
        );
        drop(reader);
        assert_eq!(read(&rig.stream, Default::default()).await.unwrap().0.len(), events);
        rig.stream.set_compaction(Some(Compaction::default())).await.unwrap();
        add_compactors(&rig, "compactor", 1000);
        await_pass(&rig).await;
    });
}
