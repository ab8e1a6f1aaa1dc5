//! A salvage finds a log again whose last owner has left entries after a hole, which it had never acknowledged.

use anabranch_ledger::{Log, SpaceClass};
use anabranch_registry::Location;
use anabranch_registry::records::Salvage;
use anabranch_world::World;
use bytes::Bytes;

use crate::rig::SECOND;
use crate::scene::{Scene, append, contents};
use crate::unwitnessed::restore;

/// The owner ends with these entries on one server only.
async fn abandon(scene: &Scene, (owner, log): (&str, Log), server: usize, texts: &[&'static str]) {
    for other in (0..3).filter(|it| *it != server) {
        scene.world.cut(&scene.world.node(owner), &scene.server(other).node);
    }
    for text in texts {
        log.append(Bytes::new(), Bytes::from(*text), SpaceClass::Data);
        scene.world.sleep(SECOND / 50).await;
    }
}

fn salvaged_after(acknowledged: &[&str]) -> Vec<String> {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let log = scene.own(&scene.client("earlier").await, 1).await;
        append(&log, "first").await;
        let backup = scene.cluster.registry_store.copy();
        abandon(&scene, ("earlier", log), 0, &["left out"]).await;
        scene.server(0).crash();

        let log = scene.own(&scene.client("later").await, 2).await;
        for text in acknowledged {
            append(&log, text).await;
        }
        abandon(&scene, ("later", log), 1, &["the hole", "detached"]).await;
        restore(&scene, &backup, &[]);
        let disk = scene.server(1).node.disk();
        let (file, offset) = disk.find(b"the hole").unwrap();
        disk.flip_bit(&file, offset);

        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        Salvage { evidence: "a test".into(), may_deliver_orders: true }.declare(&registry).await.unwrap();
        (0..3).for_each(|it| scene.server(it).start());
        contents(&scene.own(&scene.client("salvager").await, 3).await).await
    })
}

#[test]
fn a_salvage_fills_no_hole_with_an_entry_that_a_takeover_left_out() {
    assert_eq!(salvaged_after(&[]), ["first"]);
}

#[test]
fn a_salvage_keeps_what_was_acknowledged_before_a_hole() {
    assert_eq!(salvaged_after(&["second"]), ["first", "second"]);
}
