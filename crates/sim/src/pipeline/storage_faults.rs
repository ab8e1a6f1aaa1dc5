//! Long-term storage that gives wrong answers for a while, though it keeps all that it has accepted.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;

use super::Deployment;
use crate::Chance;

pub(super) const BAD_READ: &str = "fault_bad_read_from_storage";
pub(super) const VANISHED_MOUNT: &str = "fault_vanished_mount";

/// Each of the two faults strikes in about a third of the seeds. It never ends, and [`put_right`] must follow it.
pub(super) async fn mislead(deployment: &Deployment, within: Duration, mut rng: Rng) {
    futures::join!(spoil_reads(deployment, rng.fork()), lose_mount(deployment, within, rng.fork()));
    std::future::pending().await
}

pub(super) fn put_right(deployment: &Deployment) {
    deployment.shelf.mend_reads();
    let astray = Vec::from_iter(deployment.shelf.swap_back().into_keys());
    assert!(astray.is_empty(), "{astray:?} were put under the bare mount point");
}

/// Some reads have a flipped bit, or are cut short.
async fn spoil_reads(deployment: &Deployment, mut rng: Rng) {
    if !rng.one_in(3) {
        return;
    }
    let world = deployment.world();
    loop {
        world.sleep(Duration::from_millis(rng.up_to(4000, 4))).await;
        let (env, odds, mut chance) = (world.env(), rng.pick(&[1, 2, 10]), rng.fork());
        deployment.shelf.spoil_reads(move |bytes| {
            // A single byte is a look for the badge, whose contents do not count.
            if bytes.len() > 1 && chance.one_in(odds) {
                env.count(BAD_READ);
                let at = chance.usize(..bytes.len());
                if chance.bool() { bytes.truncate(at) } else { bytes[at] ^= 1 << chance.u8(..8) }
            }
        });
        world.sleep(Duration::from_millis(rng.up_to(8000, 4))).await;
        deployment.shelf.mend_reads();
    }
}

/// Every file store serves an empty folder, for anything from a moment to the rest of the storm.
async fn lose_mount(deployment: &Deployment, within: Duration, mut rng: Rng) {
    let world = deployment.world();
    world.sleep(within.mul_f64(rng.f64())).await;
    // The first host to start defines the storage, so a cluster that has no badge yet would take the empty folder.
    if rng.one_in(3) && world.count("object_tiered") > 0 {
        world.env().count(VANISHED_MOUNT);
        deployment.shelf.swap_for(BTreeMap::new());
        world.sleep(rng.span(Duration::from_secs(20))).await;
        put_right(deployment);
    }
}
