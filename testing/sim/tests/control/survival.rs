//! Whatever the cluster says that it can do without, it can.

use anabranch_client::NodeRole;
use anabranch_sim::Chance;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::{Impairment, World};
use fastrand::Rng;

use crate::control::trial::*;
use crate::rig::{Rig, SECOND};

fn in_three_zones(machines: usize) -> Tuning {
    let mut tuning = sized(machines, machines);
    tuning.shape.zones = 3;
    tuning
}

/// The zones whose loss `anabranch status` calls survivable.
async fn spare_zones(rig: &Rig) -> Vec<usize> {
    let Some(Ok(status)) = rig.world.env().timeout(5 * SECOND, rig.client.status()).await else {
        return Vec::new();
    };
    (0..status.zones.len()).filter(|it| status.zones[*it].risks.is_empty()).collect()
}

#[test]
fn a_drain_does_not_count_on_a_server_whose_disk_hangs() {
    for is_idle in [false, true] {
        World::run(0, async |world| {
            let rig = start(&world, sized(3, 3)).await;
            rig.deployment.cluster.log_servers[1].node.disk().stall(true);
            if !is_idle {
                require_progress(&rig).await.unwrap();
            }
            let drain = |name| rig.client.drain_node(NodeRole::LogServer, name, |_| {});
            let refusal = world.env().timeout(30 * SECOND, drain("log-0")).await.expect("it is refused");
            assert!(refusal.unwrap_err().to_string().contains("a quorum needs log servers on 2 machines"));
            rig.deployment.finish("the drain of the stuck server", drain("log-1")).await;
            require_progress(&rig).await.unwrap();
        });
    }
}

#[test]
fn no_zone_is_called_spare_on_the_strength_of_a_disk_that_hangs() {
    for is_idle in [false, true] {
        World::run(0, async |world| {
            let rig = start(&world, in_three_zones(3)).await;
            assert_eq!(spare_zones(&rig).await, [0, 1, 2]);
            rig.deployment.cluster.log_servers[1].node.disk().stall(true);
            for _ in 0..30 {
                if !is_idle {
                    rig.write(KEYS, 10).await.unwrap();
                }
                assert!(spare_zones(&rig).await.iter().all(|it| *it == 1));
                world.sleep(SECOND / 2).await;
            }
            assert_eq!(spare_zones(&rig).await, [1]);
        });
    }
}

/// The zone has two log servers, so a takeover cannot do without both unless it has a witness.
#[test]
fn no_zone_is_called_spare_until_a_takeover_would_have_a_witness_again() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let rig = start(&world, in_three_zones(6)).await;
            let cluster = &rig.deployment.cluster;
            cluster.process("registry").lose_power();
            cluster.process("registry").start();
            while !spare_zones(&rig).await.contains(&2) {
                assert!(world.elapsed() < TEN_MINUTES);
            }
            cluster.processes_in(2).iter().for_each(|it| it.lose_for_good());
            require_progress(&rig).await.unwrap();
        });
    }
}

/// Each fault is over when this returns, or else lasts. None takes a disk or a server without the cluster's leave.
async fn strike(rig: &Rig, rng: &mut Rng) {
    let Rig { world, client, deployment, .. } = rig;
    let (cluster, env, span) = (&deployment.cluster, world.env(), rng.span(4 * SECOND));
    let (server, zone) = (rng.pick(&cluster.log_servers), cluster.processes_in(rng.usize(..3)));
    let (process, others) = (rng.pick(&zone), cluster.processes_in(rng.usize(..3)));
    let links =
        || zone.iter().flat_map(|a| others.iter().map(|b| (&a.node, &b.node))).filter(|(a, b)| a != b);
    let (kind, name, role) = (rng.u8(..12), server.node.name(), NodeRole::LogServer);
    println!("{:?}: fault {kind}, with {name} or {}, for {span:?}", world.elapsed(), process.node);
    match kind {
        0 => server.node.disk().stall(true),
        1 => process.lose_power(),
        2 => process.node.pause(),
        3 | 4 => {
            let victims = if kind == 3 { vec![rng.pick(&cluster.processes())] } else { zone.clone() };
            victims.iter().for_each(|it| it.lose_power());
            world.sleep(span).await;
            victims.iter().for_each(|it| it.start());
        }
        5 => {
            links().for_each(|(a, b)| world.cut(a, b));
            world.sleep(span).await;
            links().for_each(|(a, b)| world.mend(a, b));
        }
        6 => {
            let far = Impairment { delay: ms(rng.pick(&[2, 20, 80])), ..Impairment::default() };
            links().for_each(|(a, b)| world.impair(a, b, far));
        }
        7 => drop(env.timeout(span, client.drain_node(role, name, |_| {})).await),
        8 => {
            if let Some(Ok(())) = env.timeout(10 * span, client.remove_node(role, name, |_| {})).await {
                server.lose_for_good();
                env.count("server_removed");
            }
        }
        9 | 10 => {
            if let Some(Ok(())) = env.timeout(5 * span, client.wait_until_whole(1, |_| {})).await {
                server.lose_power();
                server.node.disk().wipe();
                server.start();
                env.count("disk_wiped");
            }
        }
        _ => mend(rig),
    }
}

fn mend(rig: &Rig) {
    rig.world.heal();
    for process in rig.deployment.cluster.processes() {
        process.node.disk().stall(false);
        process.node.resume();
        process.start();
    }
}

/// Gives how many zones, disks and servers it has taken.
async fn take_the_cluster_at_its_word(world: World) -> [u64; 3] {
    let mut rng = world.rng_for("trusting operator");
    let rig = start(&world, in_three_zones(rng.pick(&[3, 4, 6]))).await;
    let write = async {
        loop {
            rig.write(KEYS, 10).await.unwrap();
            world.sleep(SECOND / 10).await;
        }
    };
    let storm = async {
        for _ in 0..rng.usize(1..6) {
            world.sleep(rng.span(2 * SECOND)).await;
            strike(&rig, &mut rng).await;
        }
        // It takes the first yes, which is the likeliest to be wrong.
        let zone = rng.usize(..3);
        for look in 0..100 {
            if spare_zones(&rig).await.contains(&zone) {
                println!("{:?}: zone {zone} goes", world.elapsed());
                rig.deployment.cluster.processes_in(zone).iter().for_each(|it| it.lose_for_good());
                world.env().count("zone_lost");
                return require_progress(&rig).await.unwrap();
            }
            if look == 40 {
                mend(&rig);
            }
            world.sleep(SECOND / 5).await;
        }
    };
    tokio::select! {
        biased;
        () = storm => {}
        () = write => {}
    }
    mend(&rig);
    rig.audit().await;
    ["zone_lost", "disk_wiped", "server_removed"].map(|it| world.count(it))
}

#[test]
fn nothing_is_lost_or_stopped_in_storms_that_take_whatever_the_cluster_can_spare() {
    let taken = Vec::from_iter((0..40).map(|seed| World::run(seed, take_the_cluster_at_its_word)));
    let [zones, disks, servers] = [0, 1, 2].map(|kind| taken.iter().map(|it| it[kind]).sum::<u64>());
    assert!(
        zones >= 20 && disks > 0 && servers > 0,
        "it took {zones} zones, {disks} disks and {servers} servers"
    );
}
