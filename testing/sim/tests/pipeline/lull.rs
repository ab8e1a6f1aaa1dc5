//! A busy host leaves its writers' sockets unread until the beat. A client would hide a lost wake-up by reconnecting.

use anabranch_client::Settings;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::future::try_join_all;

use crate::rig::{AGES, Rig, SECOND};

#[test]
fn the_write_after_a_burst_waits_only_for_the_beat_whenever_it_comes_and_however_the_clock_jumps() {
    [false, true].into_iter().for_each(write_after_bursts);
}

fn write_after_bursts(datagrams: bool) {
    World::run(0, async |world| {
        let (rig, env) = (Rig::start(&world, Tuning { hosts: 1, ..Tuning::default() }, 1).await, world.env());
        let host = rig.deployment.hosts().swap_remove(0);
        let client = rig.deployment.client_with(Settings { datagrams, ..Settings::default() }).await;
        let stream = client.stream("payments").await.unwrap();
        let mut writers: Vec<_> = (0..20).map(|_| stream.writer()).collect();
        let mut written = 0;
        for pause_ms in 0..40 {
            for _ in 0..60 {
                let mut acks = Vec::new();
                for (writer, key) in writers.iter_mut().zip(0..) {
                    acks.push(rig.send(writer, key..key + 1, 0).await);
                    written += 1;
                }
                env.timeout(SECOND / 5, try_join_all(acks)).await.expect("a burst waited").unwrap();
            }
            match pause_ms % 4 {
                1 => host.node.jump_clock_back(AGES / 7),
                2 => host.node.jump_clock_forward(AGES / 7),
                _ => {}
            }
            world.sleep(pause_ms * SECOND / 1000).await;
            let lone = rig.send(&mut writers[0], 0..1, 0).await;
            env.timeout(SECOND / 5, lone).await.expect("a lone write waited").unwrap();
            written += 1;
        }
        assert_eq!(rig.audit().await, written);
    });
}
