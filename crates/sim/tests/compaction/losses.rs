//! Once every key has been written again, a compacted stream lacks nothing that an operator has given up.

use anabranch_client::Compaction;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};
use crate::table::*;

async fn require_mended_by_a_write(rig: &Rig) {
    rig.stream.writer().write("a", "again").await.unwrap().await.unwrap();
    rig.world.sleep(120 * SECOND).await;
    let (events, _) = read(&rig.stream, Default::default()).await.expect("the table stays unreadable");
    assert_eq!(table(&events), [("a".into(), "again".into())].into());
}

#[test]
#[should_panic(expected = "the table stays unreadable: EventsLost")] // Known bug 705
fn a_compacted_stream_that_has_lost_a_piece_is_mended_by_writing_every_key_again() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, hasty(), 1).await;
        rig.stream.set_compaction(Some(Compaction::default())).await.unwrap();
        let mut transaction = rig.client.begin(AGES).await.unwrap();
        transaction.write(&rig.stream, "a", "lost").await.unwrap();
        transaction.flush().await.unwrap();
        rig.scale(7).await;
        rig.await_tiering().await;
        rig.deployment.objects().keys().for_each(|name| rig.deployment.backend.damage(name, |it| it[9] ^= 1));
        transaction.commit().await.unwrap();
        rig.require_waiting("a merge", rig.await_merges(transaction.id())).await;
        rig.deployment.finish("giving up", rig.client.give_up_pieces(transaction.id())).await;
        add_compactors(&rig, "compactor", 1000);
        require_mended_by_a_write(&rig).await;
    });
}

#[test]
#[should_panic(expected = "the table stays unreadable: Damaged")] // Known bug 708
fn a_compacted_stream_that_has_lost_an_object_is_mended_by_writing_every_key_again() {
    World::run(1, async |world| {
        let rig = start(&world, hasty(), AGES).await;
        rig.stream.writer().write("a", "lost").await.unwrap().await.unwrap();
        await_pass(&rig).await;
        world.sleep(20 * SECOND).await;
        let objects = rig.deployment.objects();
        assert_eq!(objects.len(), 1);
        // This is the runbook's placeholder.
        objects.keys().for_each(|name| rig.deployment.backend.damage(name, |it| *it = b"gone".into()));
        require_mended_by_a_write(&rig).await;
    });
}
