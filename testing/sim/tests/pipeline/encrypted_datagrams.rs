//! A secure cluster's datagrams, and an enemy who can record, change and send any packet. The rules are in docs/internals/encryption.md.

use std::time::Duration;

use anabranch_client::{Client, ReadOptions, Settings, Stream};
use anabranch_model::{Address, Error, ErrorKind, Event, Resource, Right, Segment, Timestamp};
use anabranch_sim::Credential;
use anabranch_sim::pipeline::{TicketHolder, Tuning};
use anabranch_wire::calls::events::{Outcome, Source};
use anabranch_wire::datagram::{Answer, Datagram, DatagramId, WATCH_PADDING};
use anabranch_world::{Impairment, World};
use bytes::BytesMut;

use crate::rig::{Rig, SECOND};

const HOUR: Duration = Duration::from_secs(3600);
const SECRET: &str = "card 4111 1111 1111 1111";
/// It takes one to show the right to write.
const FIRST_EVENTS: u64 = 1;

struct Scene {
    rig: Rig,
    holder: TicketHolder,
    segment: Segment,
    owner: Address,
}

fn run(tuning: Tuning, test: impl AsyncFnOnce(&mut Scene)) {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let rig = Rig::start(&world, tuning, 1).await;
        rig.stream.writer().write("key", "opens the stream").await.unwrap().await.unwrap();
        let holder = TicketHolder::new(&rig.deployment, "ann", "pay").await.unwrap();
        let segment = rig.segments().await[0];
        test(&mut Scene { owner: holder.owner_of(segment), rig, holder, segment }).await;
    });
}

fn rotating_every(interval: Duration) -> Tuning {
    let mut tuning = Tuning::default();
    tuning.controller.master_key_interval = interval;
    tuning
}

async fn secrets_in(stream: &Stream) -> usize {
    let options = ReadOptions { until: Some(stream.tail().await.unwrap()), ..Default::default() };
    let (mut reader, mut count) = (stream.reader(options).await.unwrap(), 0);
    while let Some(batch) = reader.next_batch().await.unwrap() {
        count += batch.iter().filter(|stored| stored.event.payload() == SECRET.as_bytes()).count();
    }
    count
}

fn write_to(holder: &TicketHolder, segment: Segment) -> Vec<u8> {
    let event = Event::encode(&mut BytesMut::new(), b"key", SECRET.as_bytes(), Timestamp(1)).unwrap();
    holder.write(segment, event.encoded()).encode(&[event.encoded().clone()]).unwrap()
}

impl Scene {
    fn new_write(&mut self) -> Vec<u8> {
        self.holder.encrypt(&self.owner, &write_to(&self.holder, self.segment))
    }

    async fn outcome(&mut self, packet: &[u8]) -> Outcome {
        let answer = self.holder.send(&self.owner, packet).await.expect("it is answered");
        match self.holder.decrypt(answer) {
            Some(Datagram::Answer(Answer { mut written, .. })) => written.outcomes.remove(0),
            other => panic!("the answer is {other:?}"),
        }
    }

    async fn require_a_write_to_be_stored(&mut self) {
        let (packet, before) = (self.new_write(), secrets_in(&self.rig.stream).await);
        assert!(matches!(self.outcome(&packet).await, Outcome::Mark(_)));
        assert_eq!(secrets_in(&self.rig.stream).await, before + 1);
    }

    /// It must change nothing, get no answer, and be counted as `what`.
    async fn require_dropped(&self, host: &Address, packet: &[u8], what: &str) {
        let state = async || (secrets_in(&self.rig.stream).await, self.rig.world.count(what));
        let (stored, counted) = state().await;
        assert_eq!(self.holder.send(host, packet).await, None, "{what}");
        assert_eq!(state().await, (stored, counted + 1), "{what}");
    }

    async fn restart_hosts(&self) {
        self.rig.deployment.hosts().iter().for_each(|host| (host.crash(), host.start()).1);
        self.rig.world.sleep(10 * SECOND).await;
    }

    async fn real_client(&self, stream: &str) -> Stream {
        let hosts = self.rig.deployment.host_addresses();
        let client = Client::connect_with(&self.holder.env, &hosts, Settings::default()).await.unwrap();
        client.stream(stream).await.unwrap()
    }

    /// Writes ten events a second, and returns the packets that carried any.
    async fn trickle(&self, stream: &Stream, events: u64) -> Vec<Vec<u8>> {
        let world = &self.rig.world;
        world.keep_copies_from(&world.node("ann"));
        for key in 0..events {
            stream.writer().write(key.to_string(), SECRET.repeat(10)).await.unwrap().await.unwrap();
            world.sleep(SECOND / 10).await;
        }
        world.take_copies().into_iter().filter(|packet| packet.len() > 10 * SECRET.len()).collect()
    }
}

#[test]
fn a_client_writes_to_every_host_by_datagram_with_one_ticket_and_none_shows_its_event() {
    run(Tuning { hosts: 8, ..Tuning::default() }, async |scene| {
        scene.rig.client.create_stream("payroll", 8, Default::default()).await.unwrap();
        let (stream, issued) = (scene.real_client("payroll").await, scene.rig.world.count("ticket_issued"));
        let packets = scene.trickle(&stream, 100).await;
        assert_eq!(packets.len() as u64, 100 - FIRST_EVENTS);
        assert!(packets.iter().all(|packet| packet.windows(SECRET.len()).all(|it| it != SECRET.as_bytes())));
        let counts = ["ticket_issued", "client_append_failed"].map(|what| scene.rig.world.count(what));
        assert_eq!(counts, [issued + 1, 0]);
    });
}

#[test]
fn an_event_that_fits_a_datagram_only_in_the_clear_goes_by_a_connection_without_a_failure() {
    run(Tuning::default(), async |scene| {
        let stream = scene.real_client("payments").await;
        scene.trickle(&stream, FIRST_EVENTS).await;
        let failures = scene.rig.world.count("client_append_failed");
        for bytes in (1100..1400).step_by(10) {
            stream.writer().write("key", vec![0; bytes]).await.unwrap().await.unwrap();
        }
        assert_eq!(scene.rig.world.count("client_append_failed"), failures);
    });
}

#[test]
fn a_packet_that_is_changed_anywhere_or_sent_in_the_clear_is_dropped_and_spoils_nothing_for_the_real_one() {
    run(Tuning::default(), async |scene| {
        let packet = scene.new_write();
        for at in 0..packet.len() {
            let mut forged = packet.clone();
            forged[at] ^= 0x80;
            scene.require_dropped(&scene.owner, &forged, "datagram_forged").await;
        }
        for plain in
            [write_to(&scene.holder, scene.segment), Datagram::Probe(DatagramId(1)).encode(&[]).unwrap()]
        {
            scene.require_dropped(&scene.owner, &plain, "datagram_forged").await;
        }
        assert!(matches!(scene.outcome(&packet).await, Outcome::Mark(_)));
    });
}

#[test]
fn a_ticket_that_a_host_has_met_cannot_be_changed_by_its_holder() {
    run(Tuning::default(), async |scene| {
        let mut issued = scene.holder.renew_and_keep().await.unwrap();
        scene.require_a_write_to_be_stored().await;
        issued.ticket.expires = issued.ticket.expires + HOUR;
        scene.holder.session.adopt(issued);
        let packet = scene.new_write();
        scene.require_dropped(&scene.owner, &packet, "datagram_forged").await;
    });
}

/// The first copy was turned down, so no mark stands in the way of a second.
#[test]
fn a_recorded_packet_is_not_acted_on_again_by_any_host_at_any_time() {
    run(rotating_every(100 * SECOND), async |scene| {
        let closed = scene.rig.client.create_stream("payroll", 1, Default::default()).await.unwrap();
        let (segment, hosts) =
            (closed.map().await.unwrap().segments[0], scene.rig.deployment.host_addresses());
        // It is sent where it cannot be stored, but could be once the container has moved there.
        scene.owner = hosts.iter().find(|host| **host != scene.holder.owner_of(segment)).unwrap().clone();
        closed.writer().write("key", "opens the stream").await.unwrap().await.unwrap();
        let packet = scene.holder.encrypt(&scene.owner, &write_to(&scene.holder, segment));
        assert_eq!(scene.outcome(&packet).await, Outcome::Failed(Error::NotOwner(segment.container)));
        for pause in [0, 3, 30] {
            scene.rig.world.sleep(pause * SECOND).await;
            for host in &hosts {
                scene.require_dropped(host, &packet, "datagram_replayed").await;
            }
        }

        let others =
            scene.rig.deployment.hosts().into_iter().filter(|it| it.node.name() != scene.owner.host());
        others.for_each(|host| host.crash());
        scene.rig.deployment.finish("a takeover", closed.tail()).await;
        scene.require_dropped(&scene.owner, &packet, "datagram_replayed").await;
        scene.restart_hosts().await;
        scene.holder.send(&scene.owner, &packet).await;
        assert_eq!(scene.rig.world.count("datagram_for_earlier_boot"), 1);
        scene.require_dropped(&scene.owner, &packet, "datagram_replayed").await;
        scene.rig.world.sleep(300 * SECOND).await;
        scene.require_dropped(&scene.owner, &packet, "datagram_expired").await;
        assert_eq!(secrets_in(&closed).await, 0);
    });
}

#[test]
fn a_host_that_has_restarted_stores_nothing_that_was_meant_for_its_last_process_and_says_so() {
    run(Tuning { hosts: 1, ..Tuning::default() }, async |scene| {
        let packet = scene.new_write();
        scene.restart_hosts().await;
        let outcome = scene.outcome(&packet).await;
        assert!(matches!(outcome, Outcome::Failed(error) if error.kind() == ErrorKind::Unknown));
        assert_eq!(secrets_in(&scene.rig.stream).await, 0);
        scene.holder.renew().await.unwrap();
        scene.require_a_write_to_be_stored().await;
    });
}

#[test]
fn a_host_that_has_no_keys_yet_does_not_call_a_sound_packet_forged() {
    run(Tuning { hosts: 1, ..Tuning::default() }, async |scene| {
        let packet = scene.new_write();
        scene.rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        scene.restart_hosts().await;
        assert_eq!(scene.holder.send(&scene.owner, &packet).await, None);
        assert_eq!(["datagram_too_early", "datagram_forged"].map(|it| scene.rig.world.count(it)), [1, 0]);
    });
}

#[test]
fn a_client_goes_back_to_datagrams_after_its_hosts_restart() {
    run(Tuning { hosts: 1, ..Tuning::default() }, async |scene| {
        let stream = scene.real_client("payments").await;
        scene.trickle(&stream, 10).await;
        scene.restart_hosts().await;
        scene.trickle(&stream, 30).await;
        assert_eq!(scene.trickle(&stream, 20).await.len(), 20);
        assert_eq!(scene.rig.world.count("datagram_unanswered"), 0);
    });
}

#[test]
fn a_ticket_expires_by_the_hosts_clock_and_with_its_master_key_whatever_the_clock_says() {
    run(rotating_every(60 * SECOND), async |scene| {
        let owner = scene.rig.world.node(scene.owner.host());
        scene.require_a_write_to_be_stored().await;
        owner.jump_clock_forward(60 * SECOND);
        let packet = scene.new_write();
        scene.require_dropped(&scene.owner, &packet, "datagram_expired").await;
        owner.jump_clock_back(HOUR);
        scene.require_a_write_to_be_stored().await;
        scene.rig.world.sleep(125 * SECOND).await;
        let packet = scene.new_write();
        scene.require_dropped(&scene.owner, &packet, "datagram_expired").await;
    });
}

#[test]
fn a_client_hears_by_datagram_that_a_frozen_owner_has_been_replaced() {
    run(Tuning { hosts: 5, ..Tuning::default() }, async |scene| {
        let (stream, world) = (scene.real_client("payments").await, &scene.rig.world);
        scene.trickle(&stream, 10).await;
        scene.rig.owner_of(scene.segment.container).await.node.pause();
        let began = world.elapsed();
        scene.trickle(&stream, 1).await;
        assert!(world.elapsed() - began < SECOND, "{:?}", world.elapsed() - began);
        assert_eq!(world.count("routes_fetched_whole"), 0);
    });
}

#[test]
fn a_client_fetches_routes_whose_changes_do_not_fit_in_a_datagram() {
    run(Tuning { hosts: 30, ..Tuning::default() }, async |scene| {
        let (stream, world) = (scene.real_client("payments").await, &scene.rig.world);
        scene.trickle(&stream, 10).await;
        scene.restart_hosts().await;
        let began = world.elapsed();
        scene.trickle(&stream, 1).await;
        assert!(world.elapsed() - began < SECOND / 2, "{:?}", world.elapsed() - began);
        assert!(world.count("routes_fetched_whole") > 0);
    });
}

#[test]
fn a_client_loses_no_datagram_while_keys_rotate() {
    run(rotating_every(5 * SECOND), async |scene| {
        let stream = scene.real_client("payments").await;
        scene.trickle(&stream, FIRST_EVENTS).await;
        let failures = scene.rig.world.count("client_append_failed");
        assert_eq!(scene.trickle(&stream, 300).await.len(), 300);
        assert_eq!(scene.rig.world.count("client_append_failed"), failures);
        assert!(scene.rig.world.count("master_key_drawn") > 6);
        assert!((7..14).contains(&scene.rig.world.count("ticket_issued")));
    });
}

#[test]
fn an_administrator_ends_every_ticket_at_once_and_clients_get_new_ones() {
    run(Tuning::default(), async |scene| {
        let stream = scene.real_client("payments").await;
        scene.trickle(&stream, 10).await;
        scene.rig.client.rotate_key().await.unwrap();
        scene.rig.world.sleep(SECOND).await;
        let packet = scene.new_write();
        scene.require_dropped(&scene.owner, &packet, "datagram_expired").await;
        scene.trickle(&stream, 1500).await;
        assert_eq!(scene.trickle(&stream, 20).await.len(), 20);
    });
}

#[test]
fn a_revoked_tokens_ticket_writes_nothing_more() {
    run(Tuning::default(), async |scene| {
        scene.require_a_write_to_be_stored().await;
        // Its id may lie next to the revoked one's.
        TicketHolder::new(&scene.rig.deployment, "ann", "pay").await.unwrap();
        scene.rig.client.revoke_token(scene.holder.token.hash().id()).await.unwrap();
        scene.rig.world.sleep(SECOND / 10).await;
        let packet = scene.new_write();
        scene.require_dropped(&scene.owner, &packet, "datagram_revoked").await;
    });
}

#[test]
fn a_ticket_writes_only_where_its_token_may_and_a_writer_without_the_right_is_always_refused() {
    run(Tuning { hosts: 1, ..Tuning::default() }, async |scene| {
        let other = scene.rig.client.create_stream("other", 1, Default::default()).await.unwrap();
        other.writer().write("key", "opens the stream").await.unwrap().await.unwrap();
        let segment = other.map().await.unwrap().segments[0];
        // The host has to ask which stream that is only for the first.
        for denials in 1..=2 {
            let packet = scene.holder.encrypt(&scene.owner, &write_to(&scene.holder, segment));
            assert!(matches!(scene.outcome(&packet).await, Outcome::Failed(Error::Denied(_))));
            assert_eq!(scene.rig.world.count("datagram_denied"), denials);
        }
        assert_eq!(secrets_in(&other).await, 0);

        let env = TicketHolder::with_right(&scene.rig.deployment, "bob", Right::Read, "other");
        let (env, hosts) = (env.await.unwrap().env, scene.rig.deployment.host_addresses());
        let client = Client::connect_with(&env, &hosts, Settings::default()).await.unwrap();
        let stream = client.stream("other").await.unwrap();
        for _ in 0..2 * FIRST_EVENTS {
            let answer = stream.writer().write("key", "denied").await.unwrap().await;
            assert!(matches!(answer, Err(Error::Denied(_))), "{answer:?}");
            scene.rig.world.sleep(SECOND).await;
        }
        assert_eq!(scene.rig.world.count("datagram_denied"), 2, "it used datagrams with no sign of a right");
    });
}

#[test]
fn a_write_that_is_invalid_by_datagram_is_tried_by_a_connection_and_ends() {
    let mut tuning = Tuning::default();
    tuning.host.marks_for = SECOND;
    run(tuning, async |scene| {
        let stream = scene.real_client("payments").await;
        scene.trickle(&stream, 10).await;
        let event = Event::encode(&mut BytesMut::new(), b"key", b"", Timestamp(1)).unwrap().encoded().clone();
        let mut write = scene.holder.write(scene.segment, &event);
        let Datagram::Write { appends, .. } = &mut write else { unreachable!() };
        let Source::Writer(sequenced) = &mut appends[0].source else { unreachable!() };
        // Once this mark has expired, the token has no stamp left.
        sequenced.newest_stamp = Timestamp(u64::MAX);
        let packet = scene.holder.encrypt(&scene.owner, &write.encode(&[event]).unwrap());
        scene.outcome(&packet).await;
        scene.rig.world.sleep(30 * SECOND).await;
        let ack = stream.writer().write("key", "invalid").await.unwrap();
        let error = scene.holder.env.timeout(2 * SECOND, ack).await.expect("it ends").unwrap_err();
        assert!(error.kind() == ErrorKind::Unknown && error.to_string().contains("last stamp"), "{error}");
    });
}

#[test]
fn two_clients_that_choose_the_same_ids_do_not_meet() {
    run(Tuning::default(), async |scene| {
        let write = write_to(&scene.holder, scene.segment);
        let mut bob = TicketHolder::new(&scene.rig.deployment, "bob", "pay").await.unwrap();
        for holder in [&mut scene.holder, &mut bob] {
            let packet = holder.encrypt(&scene.owner, &write);
            holder.send(&scene.owner, &packet).await.expect("it is no repeat");
        }
        assert_eq!(secrets_in(&scene.rig.stream).await, 2);
    });
}

#[test]
fn a_client_that_hoards_tickets_meets_its_quota_and_keeps_no_one_else_out() {
    run(Tuning::default(), async |scene| {
        scene.rig.client.set_quotas(Some("ann"), &[(Resource::Connections, Some(2))]).await.unwrap();
        for _ in 0..8 {
            scene.holder.renew().await.unwrap();
            scene.require_a_write_to_be_stored().await;
        }
        scene.holder.renew().await.unwrap();
        let packet = scene.new_write();
        scene.require_dropped(&scene.owner, &packet, "datagram_over_quota").await;
        scene.holder = TicketHolder::new(&scene.rig.deployment, "bob", "pay").await.unwrap();
        scene.require_a_write_to_be_stored().await;
    });
}

#[test]
fn a_client_whose_writes_wait_leaves_room_for_the_datagrams_of_others() {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    tuning.host.memory_bytes = 1 << 20;
    run(tuning, async |scene| {
        let mut bob = TicketHolder::new(&scene.rig.deployment, "bob", "pay").await.unwrap();
        scene
            .rig
            .deployment
            .cluster
            .surviving_log_servers()
            .for_each(|server| server.node.disk().stall(true));
        let packets = [(); 20].map(|()| scene.new_write());
        futures::future::join_all(packets.iter().map(|packet| scene.holder.send(&scene.owner, packet))).await;
        assert!(scene.rig.world.count("datagram_turned_away") > 0);
        let probe = bob.encrypt(&scene.owner, &Datagram::Probe(DatagramId(u64::MAX)).encode(&[]).unwrap());
        assert!(bob.send(&scene.owner, &probe).await.is_some());
    });
}

#[test]
fn a_client_that_leaves_many_watches_leaves_room_for_those_of_others() {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    tuning.host.memory_bytes = 1 << 20;
    run(tuning, async |scene| {
        let mut bob = TicketHolder::new(&scene.rig.deployment, "bob", "pay").await.unwrap();
        let watch = |known_routes| {
            let (id, cluster) = (DatagramId(1), scene.rig.deployment.cluster.id);
            Datagram::WatchRoutes { id, cluster, known_routes, wait_ms: 2000 }
                .encode(&[WATCH_PADDING])
                .unwrap()
        };
        let packets = [(); 20].map(|()| scene.holder.encrypt(&scene.owner, &watch(u64::MAX)));
        futures::future::join_all(packets.iter().map(|packet| scene.holder.send(&scene.owner, packet))).await;
        let packet = bob.encrypt(&scene.owner, &watch(0));
        assert!(bob.send(&scene.owner, &packet).await.is_some());
    });
}

#[test]
fn an_answer_that_would_be_larger_than_its_request_is_not_sent() {
    run(Tuning::default(), async |scene| {
        scene.holder = TicketHolder::new(&scene.rig.deployment, &"n".repeat(60), "nothing").await.unwrap();
        let mut write = scene.holder.write(scene.segment, &Default::default());
        let Datagram::Write { appends, .. } = &mut write else { unreachable!() };
        *appends = vec![appends[0]; 10];
        let packet = scene.holder.encrypt(&scene.owner, &write.encode(&[]).unwrap());
        scene.require_dropped(&scene.owner, &packet, "datagram_denied").await;
    });
}

#[test]
fn a_sick_host_that_is_left_out_of_the_routes_spoils_no_datagrams_to_the_others() {
    run(Tuning { hosts: 4, ..Tuning::default() }, async |scene| {
        let Rig { world, deployment, client, .. } = &scene.rig;
        client.create_stream("payroll", 4, Default::default()).await.unwrap();
        let (slow, late) = (world.node("host-0"), Impairment { delay: SECOND / 20, ..Impairment::default() });
        world.nodes().iter().filter(|to| **to != slow).for_each(|to| world.impair(&slow, to, late));
        let is_left_out = async || {
            scene.holder.renew().await.unwrap();
            (scene.holder.routes.hosts.len() == 3).then_some(()).ok_or("it is in the routes".into())
        };
        deployment.require("a verdict", is_left_out).await;
        let stream = scene.real_client("payroll").await;
        assert!(scene.trickle(&stream, 50).await.len() > 40);
        assert_eq!(world.count("datagram_for_earlier_boot"), 0);
    });
}

#[test]
fn a_host_that_cannot_hear_the_controller_retires_its_master_keys_and_is_named_until_it_has() {
    for hears_other_hosts in [true, false] {
        run(Tuning::default(), async |scene| {
            let (world, deployment) = (scene.rig.world.clone(), scene.rig.deployment.clone());
            let (hosts, addresses) = (deployment.hosts(), deployment.host_addresses());
            let deaf = &hosts[addresses.iter().position(|host| *host == scene.owner).unwrap()].node;
            let others = hosts.iter().filter(|host| !hears_other_hosts && host.node.name() != deaf.name());
            others.chain(&deployment.controllers).for_each(|other| world.cut(deaf, &other.node));
            world.sleep(10 * SECOND).await;
            let unconfirmed = deployment.finish("the rotation", scene.rig.client.rotate_key()).await;
            assert_eq!(
                unconfirmed,
                Vec::from_iter((!hears_other_hosts).then(|| deaf.name().parse().unwrap()))
            );
            if !hears_other_hosts {
                hosts.iter().for_each(|host| world.mend(deaf, &host.node));
                world.sleep(10 * SECOND).await;
            }
            let packet = scene.new_write();
            scene.require_dropped(&scene.owner, &packet, "datagram_expired").await;
        });
    }
}
