//! Random faults that are never mended. They spare a *working set*: one host, one controller, two log servers of three,
//! the registry, storage and the client, which all reach each other. So writes, commits and reads must go on.
//!
//! `SEEDS=100..2000` runs other seeds.

use std::ops::Range;

use anabranch_client::ScalePlan;
use anabranch_sim::Credential;
use anabranch_storage::file_store::Conditions;
use anabranch_world::{Impairment, Node, World};

use crate::control::trial::*;
use crate::rig::{AGES, Rig, SECOND};

fn seeds(usual: u64) -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..usual };
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Gives what it did, and the nodes that it spared.
async fn strike(rig: &Rig) -> (Vec<String>, Vec<Node>) {
    let (world, mut rng, mut faults) = (&rig.world, rig.world.rng(), Vec::new());
    let named = |role| Vec::from_iter(world.nodes().into_iter().filter(|it| it.name().starts_with(role)));
    let [mut hosts, mut controllers, mut servers, mut working] =
        ["host", "controller", "log", "registry"].map(named);
    for (nodes, spared) in [(&mut hosts, 1), (&mut controllers, 1), (&mut servers, 2)] {
        rng.shuffle(nodes);
        working.extend(nodes.drain(..spared));
    }
    let others: Vec<Node> = [hosts, controllers, servers].concat();
    faults.push(format!("spared {:?}", Vec::from_iter(working.iter().map(Node::name))));
    if rng.u8(..4) == 0 {
        let delay = ms(rng.u64(..800));
        faults.push(format!("the registry is {delay:?} late"));
        delay_sending(world, &working[0], delay);
    }
    let (cut_chance, longest_gap) = (rng.f64() / 2.0, [0, 100, 2000][rng.usize(..3)]);
    for (index, node) in others.iter().enumerate() {
        if rng.u8(..8) == 0 {
            faults.push(format!("{} lost", node.name()));
            node.lose_power();
            continue;
        }
        for peer in working.iter().chain(&others[..index]) {
            if rng.f64() < cut_chance {
                faults.push(format!("{}/{}", node.name(), peer.name()));
                world.cut(node, peer);
                world.sleep(ms(rng.u64(..=longest_gap))).await;
            }
        }
    }
    (faults, working)
}

/// Gives what did not end. The scale makes the commit need pulls.
async fn work(rig: &Rig, segments: u32) -> Result<(), &'static str> {
    let env = rig.world.env();
    env.timeout(TEN_MINUTES, rig.write(KEYS, 10)).await.ok_or("a write")?.unwrap();
    let mut transaction = env.timeout(TEN_MINUTES, rig.client.begin(AGES)).await.ok_or("a begin")?.unwrap();
    env.timeout(TEN_MINUTES, rig.fill(&mut transaction, KEYS)).await.ok_or("a flush")?.unwrap();
    // The store may be scaling the stream too, to take segments off a lost host.
    _ = env.timeout(TEN_MINUTES, rig.stream.scale(ScalePlan::To(segments))).await.ok_or("a scale")?;
    env.timeout(TEN_MINUTES, rig.commit(&mut transaction)).await.ok_or("a commit")?.unwrap();
    env.timeout(TEN_MINUTES, rig.await_merges(transaction.id())).await.ok_or("a merge")?.unwrap();
    Ok(())
}

/// Puts the nodes in distant racks, takes storage or the registry's writes from some that are not `spared`, and stops
/// storage for all for a long time.
async fn strike_further(rig: &Rig, spared: &[Node]) -> Vec<String> {
    let (world, mut rng, mut faults) = (&rig.world, rig.world.rng(), Vec::new());
    if rng.bool() {
        let late = Impairment { delay: ms(rng.u64(..40)), ..Impairment::default() };
        let racks = Vec::from_iter(world.nodes().into_iter().map(|node| (node, rng.u8(..3))));
        for (from, rack) in &racks {
            racks.iter().filter(|it| it.1 != *rack).for_each(|(to, _)| world.impair(from, to, late));
        }
        faults.push(format!("racks are {:?} apart", late.delay));
    }
    let (hosts, controllers) = (rig.deployment.hosts(), &rig.deployment.controllers);
    for process in hosts.iter().chain(controllers).filter(|it| !spared.contains(&it.node)) {
        if rng.u8(..4) == 0 {
            faults.push(format!("{} cannot write to the registry", process.name()));
            rig.deployment.cluster.lose_registry_writes_of(process);
        }
        if rng.u8(..4) == 0 {
            faults.push(format!("{}/files-0", process.name()));
            world.cut(&process.node, &world.node("files-0"));
        }
    }
    if rng.bool() {
        let outage = rng.u32(..300) * SECOND;
        faults.push(format!("storage was down for {outage:?}"));
        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        let env = world.env();
        futures::join!(env.timeout(outage, rig.write(KEYS, 4000)), world.sleep(outage));
        rig.deployment.set_storage(Conditions::default()).await;
    }
    faults
}

fn require_work_after(usual_seeds: u64, may_be_secure: bool, strike: impl AsyncFn(&Rig) -> Vec<String>) {
    let run = |seed| {
        World::run(seed, async |world| {
            if may_be_secure && seed % 2 == 1 {
                world.set_tls(Credential::node());
            }
            let rig = start(&world, sized(world.rng().usize(2..=5), 3)).await;
            let faults = strike(&rig).await;
            for segments in [7, 12] {
                if let Err(what) = work(&rig, segments).await {
                    return Some(format!(
                        "seed {seed}: {what} did not end in ten minutes; {}",
                        faults.join(", ")
                    ));
                }
                world.sleep(15 * SECOND).await;
            }
            rig.audit().await;
            None
        })
    };
    let stalls = Vec::from_iter(seeds(usual_seeds).filter_map(run));
    assert!(stalls.is_empty(), "\n{}", stalls.join("\n"));
}

#[test]
fn work_goes_on_whenever_a_working_set_is_left() {
    require_work_after(40, false, async |rig| strike(rig).await.0);
}

/// Every other cluster is secure.
#[test]
fn work_goes_on_among_distant_racks_after_long_outages_of_storage() {
    require_work_after(10, true, async |rig| {
        let (faults, spared) = strike(rig).await;
        [faults, strike_further(rig, &spared).await].concat()
    });
}
