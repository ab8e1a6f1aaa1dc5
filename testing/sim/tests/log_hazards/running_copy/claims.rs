//! An operator claims the storage for a copy while the original runs.

use anabranch_registry::records::DeletionClaim;
use anabranch_world::World;

use super::{Copy, original, snapshots};
use crate::log_hazards::continuity::unbroken_since;
use crate::rig::SECOND;

#[test]
fn a_claim_that_the_original_opposes_releases_nothing_and_is_cancelled() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        world.sleep(20 * SECOND).await;
        // So nothing objects as the copy starts.
        rig.deployment.hosts().iter().for_each(|it| it.node.pause());
        let copy = Copy::start_registry(&rig, snapshots(&rig));
        copy.start_host(copy.originals_storage());
        copy.start_log_servers_and_controller().await;
        world.sleep(30 * SECOND).await;
        rig.deployment.hosts().iter().for_each(|it| it.node.resume());

        DeletionClaim::make(&copy.registry(), false).await.unwrap();
        world.sleep(90 * SECOND).await;
        assert_eq!((world.count("claim_opposed"), world.count("claim_granted")), (1, 0));
        assert!(unbroken_since(&world, &world.node("copy-host-0")).await > Some(0));
        let claim = copy.registry().get_patiently::<DeletionClaim>(DeletionClaim::KEY).await;
        assert_eq!(claim.unwrap().unwrap().value, DeletionClaim::default());
    });
}

#[test]
fn an_original_that_has_lost_its_registry_still_keeps_a_copy_from_claiming_its_storage() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        world.sleep(20 * SECOND).await;
        let copy = Copy::start_registry(&rig, snapshots(&rig));
        copy.start_log_servers_and_controller().await;
        world.sleep(SECOND).await;
        world.node("registry").pause();
        copy.start_host(copy.originals_storage());
        world.sleep(30 * SECOND).await;
        copy.claim_storage().await;
        world.sleep(90 * SECOND).await;
        assert_eq!(world.count("claim_granted"), 0, "the copy may delete the original's objects");
        assert_eq!(world.count("claim_opposed"), 1);
    });
}
