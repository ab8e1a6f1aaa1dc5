//! Long-term storage gives wrong bytes for one second, and from then on gives exactly what it was given.

use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND, tiering_soon};

const KEYS: u32 = 100;

fn commit_during_a_second_of_bad_reads(scales: bool) {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let mut transaction = rig.begin_filled(AGES, KEYS).await;
        if scales {
            rig.scale(12).await;
        }
        rig.await_tiering().await;
        let object = rig.deployment.objects().into_keys().next().unwrap();
        let flip_a_bit = || rig.deployment.backend.damage(&object, |bytes| bytes[9] ^= 1);
        flip_a_bit();
        let restore = async {
            world.sleep(SECOND).await;
            if rig.deployment.objects().contains_key(&object) {
                flip_a_bit();
            }
        };
        futures::join!(rig.deployment.finish("a commit", rig.commit(&mut transaction)), restore);
        world.sleep(60 * SECOND).await;
        let is_kept = rig.deployment.objects().contains_key(&object);
        println!("{} pieces given up; the object is kept: {is_kept}", world.count("piece_lost"));
        assert_eq!(rig.audit().await as u32, KEYS);
    });
}

/// The control.
#[test]
fn a_commit_is_whole_once_storage_reads_well_again() {
    commit_during_a_second_of_bad_reads(false);
}

#[test]
fn a_commit_that_crossed_a_scale_is_whole_once_storage_reads_well_again() {
    commit_during_a_second_of_bad_reads(true);
}
