//! A client with a ticket, which encrypts bent datagrams, and an enemy who changes and replays its packets.
//!
//! A changed or replayed packet must be counted and get no answer, but for one from a host that has restarted. Nothing
//! may reach a stream that the token has no right to, and every stream must stay fit to use.

use anabranch_model::Address;
use anabranch_sim::Credential;
use anabranch_sim::pipeline::{Deployment, TicketHolder, Tuning};
use anabranch_wire::datagram::{Datagram, DatagramId, MAX_DATAGRAM_BYTES};
use anabranch_world::World;

use crate::datagrams::bend_behind_the_checksum;
use crate::rig::{event_in, read_all, restart, use_every_stream};
use crate::{Dice, SECOND};

const DROPPED_AS: [&str; 3] = ["datagram_forged", "datagram_replayed", "datagram_expired"];

pub fn encrypted_datagrams(mut dice: Dice) {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let deployment = Deployment::start(&world, Tuning { hosts: 2, ..Tuning::default() }).await;
        let (client, hosts, mut segments) =
            (deployment.client().await, deployment.host_addresses(), Vec::new());
        for name in ["own", "foreign"] {
            let stream =
                deployment.finish("a stream", client.create_stream(name, 2, Default::default())).await;
            let first = stream.writer().write("key", "first").await.expect("it is small");
            deployment.finish("opening the stream", first).await;
            segments.extend(stream.map().await.expect("nothing has failed").segments.clone());
        }
        let mut holder = deployment.finish("a ticket", TicketHolder::new(&deployment, "ann", "own")).await;
        let mut recorded = Vec::new();
        while dice.has_more() {
            let segment = dice.pick(&segments);
            let (event, host) = (event_in(segment.range), dice.pick(&hosts));
            let datagram = match dice.below(8) {
                5 => {
                    let (id, known_routes) = (DatagramId(dice.edge()), dice.edge());
                    Datagram::WatchRoutes { id, cluster: deployment.cluster.id, known_routes, wait_ms: 2000 }
                }
                6 => Datagram::Probe(DatagramId(dice.edge())),
                7 => Datagram::Enquiry(DatagramId(dice.edge())),
                _ => holder.write(segment, &event),
            };
            let bytes = dice.bend(datagram).encode(&[event]).unwrap_or_default();
            let mut bytes = bend_behind_the_checksum(bytes, &mut dice);
            bytes.truncate(MAX_DATAGRAM_BYTES / 2);
            let packet = holder.encrypt(&host, &bytes);
            require_dropped(&world, &holder, &host, &forge(&packet, &mut dice)).await;
            if let Some(answer) = holder.send(&host, &packet).await {
                assert!(holder.decrypt(answer.clone()).is_some() && holder.decrypt(answer.clone()).is_none());
                recorded.push(answer);
            }
            recorded.push(packet);
            require_dropped(&world, &holder, &dice.pick(&hosts), &dice.pick(&recorded)).await;
            match dice.below(40) {
                38 => deployment.finish("a ticket", holder.renew()).await,
                39 => {
                    restart(deployment.hosts().iter());
                    world.sleep(10 * SECOND).await;
                }
                _ => {}
            }
        }
        let foreign = async { read_all(&client.stream("foreign").await?).await };
        assert_eq!(deployment.finish("reading", foreign).await.len(), 1);
        restart(deployment.hosts().iter().chain(&deployment.controllers));
        deployment.finish("using the streams", use_every_stream(&client)).await;
    });
}

/// Anything but `packet` itself.
fn forge(packet: &[u8], dice: &mut Dice) -> Vec<u8> {
    let mut forged = packet.to_vec();
    match dice.below(4) {
        0 => dice.spoil(&mut forged),
        1 => forged.resize(dice.below(2 * MAX_DATAGRAM_BYTES), 0),
        2 => forged = dice.bend_bytes(packet),
        _ => forged = dice.bytes(100).to_vec(),
    }
    if forged == packet {
        forged.pop();
    }
    forged
}

async fn require_dropped(world: &World, holder: &TicketHolder, host: &Address, packet: &[u8]) {
    let counts = || {
        (DROPPED_AS.iter().map(|it| world.count(it)).sum::<u64>(), world.count("datagram_for_earlier_boot"))
    };
    let (dropped, outdated) = counts();
    let answer = holder.send(host, packet).await;
    let is_outdated = counts() == (dropped, outdated + 1);
    assert!(
        is_outdated || (answer.is_none() && counts() == (dropped + 1, outdated)),
        "{packet:?} got {answer:?}"
    );
}
