//! Between a merge and the next sweep, a late copy of an append makes another shadow of the same name.

use anabranch_model::{Offset, Participant, ShadowId};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::events::{Pull, Pulled, ShadowRange, Write};
use anabranch_world::World;

use crate::raw::{Part, RawTransaction, peer_at};
use crate::rig::{AGES, Rig, SECOND};

#[test]
fn a_pull_does_not_read_a_shadow_that_a_late_append_has_made_again_after_its_merge() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.controller.sweep_interval = AGES;
        let rig = Rig::start(&world, tuning, 1).await;
        let (mut transaction, segment) = (RawTransaction::begin(&rig).await, rig.segments().await[0]);
        let (txn, part, events) = (transaction.txn, Part::first(segment), transaction.draft(segment, 1));
        transaction.add(part, &events).await;
        rig.deployment.finish("a commit", transaction.commit()).await;
        rig.await_merges(txn).await.unwrap();

        let host = peer_at(&rig, &*rig.owner_of(segment.container).await);
        let disks = Vec::from_iter(rig.deployment.cluster.log_servers.iter().map(|it| it.node.disk()));
        disks.iter().for_each(|disk| disk.stall(true));
        let appends = vec![part.append(txn, Offset(0), &events)];
        let write = Write { no_relay: true, from_relay: false, max_defer_ms: 0, appends };
        let _unanswered = host.call_with(&write, std::slice::from_ref(&events));
        world.sleep(SECOND / 10).await;

        let shadow = ShadowId { txn, origin: segment.id, participant: Participant(0), part: part.number };
        let range =
            ShadowRange { shadow, keys: segment.range, from: Offset(0), to: transaction.length(part) };
        let pull = Pull { no_relay: true, container: part.holder, ranges: vec![range], limit_bytes: 1 << 20 };
        assert_eq!(host.call(&pull).await, Ok(vec![Pulled::Unavailable]));
        assert!(world.count("shadow_made_again") > 0);
        disks.iter().for_each(|disk| disk.stall(false));
        assert_eq!(rig.audit().await, 1);
    });
}
