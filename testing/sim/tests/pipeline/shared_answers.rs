//! A client's writes that become durable together are answered in one packet, and no other client's with them.

use std::time::Duration;

use anabranch_client::{Client, Settings};
use anabranch_sim::Credential;
use anabranch_sim::pipeline::{TicketHolder, Tuning};
use anabranch_world::World;
use futures::future::{join_all, try_join_all};

use crate::rig::{Rig, SECOND};

const EVENTS: u32 = 200;

#[test]
fn a_busy_client_gets_far_fewer_packets_than_it_sends_and_every_answer() {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        // Clients of different shards never meet.
        tuning.host.shards = 1;
        let rig = Rig::start(&world, tuning, 1).await;
        let mut streams = Vec::new();
        for name in ["ann", "bob"] {
            let env = TicketHolder::new(&rig.deployment, name, "pay").await.unwrap().env;
            let client =
                Client::connect_with(&env, &rig.deployment.host_addresses(), Settings::default()).await;
            let stream = client.unwrap().stream("payments").await.unwrap();
            // These show the right to write, fetch a ticket, and probe.
            for _ in 0..4 {
                rig.send(&mut stream.writer(), 0..1, 0).await.await.unwrap();
                world.sleep(SECOND).await;
            }
            streams.push(stream);
        }
        let failures = world.count("client_append_failed");
        world.keep_copies_from(&rig.deployment.hosts()[0].node);
        let clients = streams.iter().map(async |stream| {
            let mut acks = Vec::new();
            for key in 0..EVENTS {
                acks.push(rig.send(&mut stream.writer(), key..key + 1, 0).await);
                world.sleep(Duration::from_millis(1)).await;
            }
            try_join_all(acks).await.unwrap();
        });
        join_all(clients).await;
        let packets = world.take_copies().len() as u32;
        assert!((EVENTS / 8..EVENTS / 2).contains(&packets), "{packets} packets");
        assert_eq!(world.count("client_append_failed"), failures);
        assert_eq!(rig.audit().await as u32, 2 * (4 + EVENTS));
    });
}
