//! Long-term storage that gives wrong answers for a while, though it keeps all that it has accepted.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use futures::FutureExt;
use futures::future::ready;

use super::Deployment;
use crate::Chance;

pub(super) const BAD_READ: &str = "fault_bad_read_from_storage";
pub(super) const VANISHED_MOUNT: &str = "fault_vanished_mount";

/// Each seed may leave out either fault. It never ends, and [`put_right`] must follow it.
pub(super) async fn mislead(deployment: &Deployment, within: Duration, mut rng: Rng) {
    futures::join!(spoil_reads(deployment, rng.fork()), lose_mount(deployment, within, rng.fork()));
    std::future::pending().await
}

pub(super) fn put_right(deployment: &Deployment) {
    deployment.backend.mend_reads();
    let astray = Vec::from_iter(deployment.backend.swap_back().into_keys());
    assert!(astray.is_empty(), "{astray:?} were put under the bare mount point");
}

/// Some reads have a flipped bit, or are cut short. They may also be slow while puts are not, so that what a host is
/// reading moves from its log to an object meanwhile.
async fn spoil_reads(deployment: &Deployment, mut rng: Rng) {
    if rng.one_in(3) {
        return;
    }
    let world = deployment.world();
    loop {
        world.sleep(Duration::from_millis(rng.up_to(2000, 4))).await;
        let (env, odds, mut chance) = (world.env(), rng.pick(&[1, 2, 10]), rng.fork());
        let delay = Duration::from_millis(rng.pick(&[0, 500, 2000, 2000]));
        deployment.backend.spoil_reads(move |read| {
            // A single byte is a look for the badge, whose contents do not count.
            if read.len() <= 1 {
                return ready(read).boxed();
            }
            let mut bytes = read.to_vec();
            if chance.one_in(odds) {
                env.count(BAD_READ);
                let at = chance.usize(..bytes.len());
                if chance.bool() { bytes.truncate(at) } else { bytes[at] ^= 1 << chance.u8(..8) }
            }
            env.sleep(delay).map(|()| bytes.into()).boxed()
        });
        world.sleep(Duration::from_millis(rng.up_to(8000, 3))).await;
        deployment.backend.mend_reads();
    }
}

/// Every file store serves an empty folder, for anything from a moment to the rest of the storm.
async fn lose_mount(deployment: &Deployment, within: Duration, mut rng: Rng) {
    let world = deployment.world();
    world.sleep(within.mul_f64(rng.f64())).await;
    // The first host to start defines the storage, so a cluster that has no badge yet would take the empty folder.
    if rng.one_in(3) && world.count("object_tiered") > 0 {
        world.env().count(VANISHED_MOUNT);
        deployment.backend.swap_for(BTreeMap::new());
        world.sleep(rng.span(Duration::from_secs(20))).await;
        put_right(deployment);
    }
}
