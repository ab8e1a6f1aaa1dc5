//! A detour passes through two logs, so none is made from a container that is late for lack of capacity.

use std::time::Duration;

use crate::SECOND;
use crate::rig::run_with;

/// A worker with a wide transaction calls each container once, so no earlier answer has told it of the throttle.
#[test]
fn a_client_that_has_never_heard_from_a_throttled_container_makes_no_detour() {
    require_no_detour(40 * SECOND, 6000, SECOND / 10);
}

#[test]
fn a_small_write_at_an_early_throttle_makes_no_detour() {
    require_no_detour(20 * SECOND, 2000, Duration::ZERO);
}

fn require_no_detour(fill_for: Duration, event_bytes: usize, least_delay: Duration) {
    run_with(true, 16, 1, async |cluster| {
        cluster.set_budget(32 << 20);
        let world = &cluster.world;
        cluster.stream("wide", 32).await;
        world.sleep(10 * SECOND).await;
        let begin = async |name| {
            let client = cluster.client(name).await;
            (client.stream("wide").await.unwrap(), client.begin(120 * SECOND).await.unwrap())
        };
        let ((stream, mut flood), (thin_stream, mut thin)) = (begin("flood").await, begin("thin").await);
        world.node("files-0").pause();
        let fill = async {
            loop {
                flood.write(&stream, "key", [0; 100_000]).await.unwrap();
                flood.flush().await.unwrap();
            }
        };
        world.env().timeout(fill_for, fill).await;

        let detours = world.count("shadow_detoured");
        for key in 0_u32..500 {
            thin.write(&thin_stream, key.to_le_bytes(), vec![0; event_bytes]).await.unwrap();
        }
        let began = world.elapsed();
        world.env().timeout(3 * SECOND, thin.flush()).await;
        assert_eq!(world.count("shadow_detoured") - detours, 0);
        assert!(world.elapsed() - began > least_delay, "the throttle did not make it late");
        world.node("files-0").resume();
        thin.commit().await.unwrap();
    });
}
