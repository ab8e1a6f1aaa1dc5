//! Events without a key are not versions of one thing, so compaction loses none of them.

use anabranch_client::WorkerOptions;
use anabranch_world::World;

use crate::compaction::table::*;
use crate::rig::AGES;

#[test]
fn events_without_a_key_are_all_kept_but_a_stages_state_for_them_is_compacted() {
    World::run(1, async |world| {
        let mut rig = start(&world, hasty(), AGES).await;
        let mut worker = rig.stream.worker("last", WorkerOptions::default()).await.unwrap();
        for value in ["1", "2", "3"] {
            rig.stream.writer().write("", value).await.unwrap().await.unwrap();
            for event in worker.next_batch().await.unwrap() {
                worker.state().put(event.key(), event.payload()).unwrap();
            }
            worker.commit().await.unwrap();
            await_pass(&rig).await;
        }
        let (events, _) = read(&rig.stream, Default::default()).await.unwrap();
        assert_eq!(Vec::from_iter(events.iter().map(|it| text(it.payload()))), ["1", "2", "3"]);

        rig.stream = rig.client.stream("state~last~payments").await.unwrap();
        await_pass(&rig).await;
        assert_eq!(read(&rig.stream, Default::default()).await.unwrap().0.len(), 1);
        assert_eq!(rig.client.state_of("last", "").await.unwrap().unwrap().value, Some("3".into()));
    });
}
