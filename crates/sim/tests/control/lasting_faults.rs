//! Random faults that are never mended. They spare a *working set*: one host, one controller, two log servers of three,
//! the registry, storage and the client, which all reach each other. So writes, commits and reads must go on.
//!
//! `SEEDS=100..2000` runs other seeds.

use std::ops::Range;

use anabranch_client::ScalePlan;
use anabranch_world::{Node, World};

use crate::rig::{AGES, Rig, SECOND};
use crate::trial::*;

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..40 };
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Gives what it did.
async fn strike(rig: &Rig) -> Vec<String> {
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
    faults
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

#[test]
fn work_goes_on_whenever_a_working_set_is_left() {
    let run = |seed| {
        World::run(seed, async |world| {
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
    let stalls = Vec::from_iter(seeds().filter_map(run));
    assert!(stalls.is_empty(), "\n{}", stalls.join("\n"));
}
