//! Passes that cannot be finished.

use std::time::Duration;

use anabranch_client::Compaction;
use anabranch_wire::calls::control::{Cause, Problem};
use anabranch_world::World;

use crate::compaction::table::*;
use crate::rig::{Rig, SECOND};

/// One segment, in long-term storage, with two values of one key. A pass is due, and there is no compactor yet.
async fn before_a_pass(world: &World) -> Rig {
    let rig = Rig::start(world, hasty(), 1).await;
    for value in ["first", "second"] {
        rig.stream.writer().write("a", value).await.unwrap().await.unwrap();
    }
    rig.await_tiering().await;
    rig.stream.set_compaction(Some(Compaction::default())).await.unwrap();
    rig
}

async fn problem(rig: &Rig) -> Option<Problem> {
    rig.client.status().await.unwrap().problems.into_iter().find(|it| it.cause == Cause::CannotCompact)
}

async fn require_compacted(rig: &Rig) {
    await_pass(rig).await;
    let (events, _) = read(&rig.stream, Default::default()).await.unwrap();
    assert_eq!(Vec::from_iter(events.iter().map(|it| text(it.payload()))), ["second"]);
    assert_eq!(problem(rig).await, None);
}

/// Leaves a part committed and tiered, but not reported. Gives its objects.
async fn interrupt_a_part(rig: &Rig) -> Vec<String> {
    let (before, compactors) = (rig.deployment.objects(), add_compactors(rig, "interrupted", 1000));
    while rig.world.count("compacted_part_written") == 0 {
        rig.world.sleep(Duration::from_micros(50)).await;
    }
    compactors.iter().for_each(|compactor| compactor.crash());
    rig.await_tiering().await;
    assert_eq!(rig.stream.compacted_until().await.unwrap(), None);
    let new = Vec::from_iter(rig.deployment.objects().into_keys().filter(|it| !before.contains_key(it)));
    assert!(!new.is_empty());
    new
}

async fn require_deleted(rig: &Rig, names: &[String]) {
    let are_gone = async || {
        let objects = rig.deployment.objects();
        names.iter().find(|it| objects.contains_key(*it)).map_or(Ok(()), |name| Err(name.clone()))
    };
    rig.deployment.require("the deletion of a base", are_gone).await;
}

#[test]
fn a_pass_whose_part_is_damaged_is_given_up_and_the_next_succeeds() {
    World::run(1, async |world| {
        let rig = before_a_pass(&world).await;
        let part = interrupt_a_part(&rig).await;
        part.iter().for_each(|name| rig.deployment.backend.damage(name, |bytes| bytes[9] ^= 1));
        add_compactors(&rig, "compactor", 1000);
        require_compacted(&rig).await;
        require_deleted(&rig, &part).await;
        assert_eq!((world.count("compaction_pass_given_up"), world.count("compacted_part_written")), (1, 3));
    });
}

#[test]
fn a_pass_that_cannot_read_is_a_problem_with_its_reason_until_it_can() {
    World::run(2, async |world| {
        let rig = before_a_pass(&world).await;
        let objects = rig.deployment.objects();
        let flip = || objects.keys().for_each(|name| rig.deployment.backend.damage(name, |it| it[9] ^= 1));
        flip();
        add_compactors(&rig, "compactor", 1000);
        for _ in 0..2 {
            world.sleep(20 * SECOND).await;
            let Problem { subject, detail, .. } = problem(&rig).await.unwrap();
            let names_an_object = objects.keys().any(|it| detail.contains(it.rsplit('/').next().unwrap()));
            assert!(subject == "stream payments" && names_an_object, "{detail}");
            let leader = rig.leader().await;
            leader.crash();
            leader.start();
        }
        assert_eq!(rig.deployment.objects().len(), objects.len());
        flip();
        require_compacted(&rig).await;
    });
}

#[test]
fn a_pass_that_no_one_works_on_is_a_problem_and_goes_when_compaction_is_switched_off() {
    World::run(3, async |world| {
        let rig = before_a_pass(&world).await;
        let part = interrupt_a_part(&rig).await;
        assert_eq!(problem(&rig).await, None);
        world.sleep(120 * SECOND).await;
        assert!(problem(&rig).await.is_some());
        rig.stream.set_compaction(None).await.unwrap();
        assert_eq!(problem(&rig).await, None);
        require_deleted(&rig, &part).await;
        assert_eq!(read(&rig.stream, Default::default()).await.unwrap().0.len(), 2);
    });
}
