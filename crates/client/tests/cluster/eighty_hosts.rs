//! The protocols at a large cluster's size. Computing takes no time here, so this says nothing of load.

use std::time::Duration;

use anabranch_client::{CommitMode, ScalePlan, Stream};
use futures::future::join_all;

use crate::SECOND;
use crate::cluster::connections::STALL_LIMIT;
use crate::cluster::stages::{options, outcome, start};
use crate::events::{KEYS, key, payload};
use crate::rig::{Cluster, run_on};

const EVENTS: u64 = KEYS * 100;

/// Writes one key's events, and gives the longest wait for an acknowledgement.
async fn terminal(cluster: &Cluster, first: u64) -> Duration {
    let stream = cluster.client(&format!("terminal-{first}")).await.stream("in").await.unwrap();
    let (env, mut writer, mut longest) = (cluster.world.env(), stream.writer(), Duration::ZERO);
    for number in (first..EVENTS).step_by(KEYS as usize) {
        let sent = env.now();
        writer.write(key(number), payload(number)).await.unwrap().await.unwrap();
        longest = longest.max(env.now() - sent);
        env.sleep(SECOND / 5).await;
    }
    longest
}

async fn scale(streams: &[Stream], segments: u32) {
    join_all(streams.iter().map(async |stream| stream.scale(ScalePlan::To(segments)).await.unwrap())).await;
}

#[test]
fn a_stage_copies_exactly_through_wide_scales_and_only_stricken_hosts_are_replaced() {
    run_on(80, 1, async |cluster| {
        let streams = [cluster.stream("in", 16).await, cluster.stream("out", 16).await];
        for index in 0..20 {
            start(&cluster, "in", "out", options(&format!("worker-{index}"), CommitMode::Worker))
                .await
                .detach();
        }
        let trouble = async {
            let (world, mut hosts) = (&cluster.world, cluster.hosts.clone());
            world.rng().shuffle(&mut hosts);
            world.sleep(SECOND * 2).await;
            hosts[0].crash();
            scale(&streams, 256).await;
            world.sleep(SECOND * 4).await;
            hosts[1].pause();
            world.sleep(SECOND * 4).await;
            cluster.isolate(&hosts[2]);
            world.sleep(SECOND * 4).await;
            scale(&streams, 16).await;
        };
        let (stalls, ()) =
            futures::join!(join_all((0..KEYS).map(|first| terminal(&cluster, first))), trouble);
        outcome(&cluster, &streams[1], EVENTS).await;
        println!("the longest stall was {:.2?}", stalls.iter().max().unwrap());
        assert!(stalls.iter().all(|stall| *stall < STALL_LIMIT), "{stalls:?}");
        let counts = ["host_declared_down", "controller_deposed"].map(|event| cluster.world.count(event));
        assert_eq!(counts, [3, 0]);
        assert!(cluster.world.count("pieces_pulled") > 0);
    });
}
