//! Once every key has been written again, a compacted stream lacks nothing that an operator has accepted the loss of.

use anabranch_client::Compaction;
use anabranch_world::World;

use crate::compaction::table::*;
use crate::rig::{AGES, Rig, SECOND};

async fn accept(rig: &Rig) {
    rig.stream.accept_losses(&rig.stream.find_losses().await.unwrap()).await.unwrap();
}

async fn require_mended_by_a_write(rig: &Rig) {
    rig.stream.writer().write("a", "again").await.unwrap().await.unwrap();
    rig.world.sleep(120 * SECOND).await;
    // Only the operator knows that no other key was lost.
    read(&rig.stream, Default::default()).await.unwrap_err();
    accept(rig).await;
    let (events, _) = read(&rig.stream, Default::default()).await.expect("the table stays unreadable");
    assert_eq!(table(&events), [("a".into(), "again".into())].into());
    await_pass(rig).await;
    assert_eq!(read(&rig.stream, Default::default()).await.unwrap().0.len(), 1);
}

#[test]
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

#[test]
fn a_pass_removes_an_accepted_loss_and_keeps_the_other_keys_though_nothing_is_written() {
    World::run(1, async |world| {
        let rig = start(&world, hasty(), AGES).await;
        rig.commit(&mut rig.begin_filled(AGES, 100).await).await.unwrap();
        await_pass(&rig).await;
        world.sleep(20 * SECOND).await;
        let (lost, _) = rig.deployment.objects().pop_first().unwrap();
        rig.deployment.backend.damage(&lost, |it| *it = b"gone".into());
        world.sleep(120 * SECOND).await;
        let mut sound = 0;
        for segment in rig.segments().await {
            let options = anabranch_client::ReadOptions { keys: segment.range, ..Default::default() };
            sound += read(&rig.stream, options).await.map_or(0, |(events, _)| events.len());
        }
        assert!((1..100).contains(&sound));
        accept(&rig).await;
        let is_gone =
            async || (!rig.deployment.objects().contains_key(&lost)).then_some(()).ok_or(lost.clone());
        rig.deployment.require("a base without the lost object", is_gone).await;
        assert_eq!(read(&rig.stream, Default::default()).await.unwrap().0.len(), sound);
    });
}
