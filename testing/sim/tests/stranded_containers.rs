//! A verdict must not take a container from the only host that can serve it.

use std::time::Duration;

use anabranch_sim::pipeline::Tuning;
use anabranch_world::{Conditions, World};

use crate::rig::{Rig, SECOND};

/// Enough to reach every container.
const KEYS: u32 = 60;

/// The fault is never mended. Each seed runs first without verdicts, as a control.
fn require_writes_despite(fault: impl AsyncFn(&Rig)) {
    for max_sick_hosts in [0, usize::MAX] {
        let stalled = (0..5).filter(|&seed| {
            World::run(seed, async |world| {
                let mut tuning = Tuning::default();
                tuning.controller.max_sick_hosts = max_sick_hosts;
                let rig = Rig::start(&world, tuning, 6).await;
                world.set_conditions(Conditions::default());
                rig.deployment.finish("writing", rig.write(KEYS, 10)).await;
                world.sleep(2 * SECOND).await;
                fault(&rig).await;
                world.sleep(5 * SECOND).await;
                world.env().timeout(120 * SECOND, rig.write(KEYS, 10)).await.is_none()
            })
        });
        let stalled = Vec::from_iter(stalled);
        assert!(
            stalled.is_empty(),
            "no write in 120 s at seeds {stalled:?}; max_sick_hosts {max_sick_hosts}"
        );
    }
}

#[test]
fn appends_go_on_without_the_registry_after_a_host_has_paused_for_half_a_second() {
    require_writes_despite(async |Rig { world, deployment, .. }| {
        world.node("registry").pause();
        world.sleep(SECOND).await;
        let host = &deployment.hosts()[0].node;
        host.pause();
        world.sleep(Duration::from_millis(500)).await;
        host.resume();
    });
}

/// host-0 still reaches the registry, every controller, every log server and storage.
#[test]
fn a_host_keeps_its_container_when_its_accusers_cannot_reach_the_registry() {
    require_writes_despite(async |Rig { world, .. }| {
        for accuser in ["host-1", "host-2"].map(|name| world.node(name)) {
            ["host-0", "registry"].iter().for_each(|name| world.cut(&accuser, &world.node(name)));
        }
    });
}
