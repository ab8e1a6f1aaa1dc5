//! After a power cut, a log server does not come back. Every takeover must then wait before it believes the others.

use std::time::Duration;

use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

const EVENTS: u32 = 20;
/// Far more than the waits that the runbook describes: one for the controller's log, and then one for the containers'.
const ALLOWED: Duration = Duration::from_secs(900);

/// Returns once a controller leads again, while every container is still waiting.
async fn lose_power_and_a_log_server(world: &World, believe_after: Duration) -> Rig {
    let mut tuning = Tuning::default();
    tuning.shape.believe_after = Some(believe_after);
    tuning.host.log.believe_after = Some(believe_after);
    tuning.controller.log.believe_after = Some(believe_after);
    let rig = Rig::start(world, tuning, 3).await;
    rig.deployment.finish("writing", rig.write(EVENTS, 10)).await;
    let cluster = &rig.deployment.cluster;
    cluster.log_servers[2].lose_for_good();
    cluster.processes().iter().for_each(|process| process.lose_power());
    cluster.processes().iter().for_each(|process| process.start());
    world.env().timeout(ALLOWED, rig.client.status()).await.expect("no controller leads").unwrap();
    rig
}

async fn require_writes_to_resume(rig: &Rig, meanwhile: impl Future<Output = ()>) {
    let (world, env, began) = (&rig.world, rig.world.env(), rig.world.elapsed());
    let written = tokio::select! {
        biased;
        written = env.timeout(ALLOWED, rig.write(EVENTS, 10)) => written,
        () = meanwhile => unreachable!(),
    };
    let moves = world.count("container_moved");
    assert!(written.is_some(), "nothing was written in {ALLOWED:?}, and containers were moved {moves} times");
    println!("writes resumed after {:.0?}, and {moves} moves", world.elapsed() - began);
    assert_eq!(rig.audit().await as u32, 2 * EVENTS);
}

/// The control.
#[test]
fn containers_are_served_again_with_the_usual_wait_and_one_leader() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let rig = lose_power_and_a_log_server(&world, 30 * SECOND).await;
            require_writes_to_resume(&rig, std::future::pending()).await;
        });
    }
}

/// Nothing fails after the power cut.
#[test]
fn containers_are_served_again_if_believe_after_is_two_minutes() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let rig = lose_power_and_a_log_server(&world, 120 * SECOND).await;
            require_writes_to_resume(&rig, std::future::pending()).await;
        });
    }
}

/// A controller leads for all but a fraction of a second in each 20 s, and no host or log server fails again.
#[test]
fn containers_are_served_again_though_the_leader_changes_every_twenty_seconds() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let rig = lose_power_and_a_log_server(&world, 30 * SECOND).await;
            let change_leaders = async {
                loop {
                    world.sleep(20 * SECOND).await;
                    let leader = rig.leader().await;
                    leader.crash();
                    leader.start();
                }
            };
            require_writes_to_resume(&rig, change_leaders).await;
        });
    }
}
