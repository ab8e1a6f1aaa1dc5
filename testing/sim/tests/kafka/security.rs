//! A secure cluster's listener, under the same tokens, rights and quotas as its hosts.

use anabranch_client::{Client, Settings};
use anabranch_kafka::COORDINATORS_STREAM;
use anabranch_model::{Error, Grant, Principal, Resource, Right, Secret};
use anabranch_sim::Credential;
use anabranch_sim::kafka::{
    Cluster, Connection, Member, Protocol, Transactor, answer, fetch_request, topic_name,
};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::future::join_all;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::*;

use super::calls::{creation, metadata};
use super::handovers::thread_of_streams;
use super::site::{LITTLE_MEMORY, Site, TOPIC, numbered};
use crate::rig::SECOND;

/// It has one host, which therefore leads everything.
async fn secure_site(world: &World) -> Site {
    world.set_tls(Credential::node());
    let tuning = Tuning { hosts: 1, kafka_memory_bytes: Some(4 * LITTLE_MEMORY), ..Tuning::default() };
    let site = Site::tuned(world, tuning, 1).await;
    let env = world.env().with_tls(Some(Credential::NONE));
    Site { cluster: Cluster { env, ..site.cluster }, ..site }
}

impl Site {
    async fn token(&self, client: &str, grants: &[(Right, &str)]) -> Secret {
        let grants = grants.iter().map(|&(right, prefix)| Grant { right, prefix: prefix.into() }).collect();
        self.rig.client.create_token(Principal { client: client.parse().unwrap(), grants }).await.unwrap()
    }

    async fn stranger(&self) -> Connection {
        self.connect(&self.cluster.seeds[0]).await
    }

    /// `None` if it is turned away.
    async fn bearer(&self, token: &Secret) -> Option<Connection> {
        let mut connection = self.stranger().await;
        connection.authenticate("PLAIN", format!("\0user\0{}", token.reveal())).await.ok()?.unwrap();
        Some(connection)
    }

    fn member_with(&self, group: &str, token: &Secret) -> Member {
        let mut member = Member::new(&self.cluster, group);
        member.token = Some(token.reveal());
        member
    }
}

async fn is_served(connection: &mut Connection) -> bool {
    connection.call(&metadata(TOPIC), 9).await.is_ok()
}

#[test]
fn nothing_is_served_before_a_good_token_or_after_it_is_revoked() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        let token = site.token("reader", &[(Right::Read, "")]).await;
        let (good, bad) = (token.reveal(), Secret([7; 32]).reveal());
        assert!(!is_served(&mut site.stranger().await).await);
        let mut open = Vec::new();
        for (mechanism, message, expected) in [
            ("PLAIN", format!("\0user\0{good}"), Ok(())),
            ("OAUTHBEARER", format!("n,,\x01auth=Bearer {good}\x01more=1\x01\x01"), Ok(())),
            ("PLAIN", format!("\0user\0{bad}"), Err(SaslAuthenticationFailed)),
            ("PLAIN", format!("\0{good}\0"), Err(SaslAuthenticationFailed)),
            ("OAUTHBEARER", format!("n,,\x01auth=Bearer {bad}\x01\x01"), Err(SaslAuthenticationFailed)),
            ("SCRAM-SHA-256", good.clone(), Err(UnsupportedSaslMechanism)),
        ] {
            let mut connection = site.stranger().await;
            assert_eq!(connection.call(&ApiVersionsRequest::default(), 3).await.unwrap().error_code, 0);
            assert_eq!(connection.authenticate(mechanism, message).await.unwrap(), expected);
            assert_eq!(is_served(&mut connection).await, expected.is_ok());
            open.push(connection);
        }
        open[0].send(&fetch_request(TOPIC, 0, 0, 1).with_max_wait_ms(20_000), 12).await.unwrap();
        site.rig.client.revoke_token(token.hash().id()).await.unwrap();
        let began = world.elapsed();
        assert!(open[0].receive_frame().await.is_err() && world.elapsed() - began < SECOND);
        assert!(!is_served(&mut open[1]).await);
    });
}

#[test]
fn a_client_cannot_use_up_the_sequence_numbers_of_anothers_producer() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        let mut own = site.bearer(&site.token("tills", &[(Right::Write, "")]).await).await.unwrap();
        let mut other = site.bearer(&site.token("other", &[(Right::Write, "")]).await).await.unwrap();
        assert_eq!(own.produce(TOPIC, 0, numbered(7, 0..1)).await.unwrap(), Ok(0));
        assert_eq!(other.produce(TOPIC, 0, numbered(7, 1..11)).await.unwrap(), Err(NotEnoughReplicas));
        assert_eq!(other.produce(TOPIC, 0, numbered(7, 1..11)).await.unwrap(), Ok(1));
        for _ in 0..2 {
            assert_eq!(own.produce(TOPIC, 0, numbered(7, 1..2)).await.unwrap(), Ok(11));
        }
    });
}

#[test]
fn each_call_about_a_topic_needs_its_right() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        let allowed_if = |is_allowed: bool| is_allowed.then_some(()).ok_or(TopicAuthorizationFailed);
        let grants =
            [(Right::Admin, "other"), (Right::Read, "ord"), (Right::Write, "ord"), (Right::Admin, "ord")];
        for (producer, (right, prefix)) in (0..).zip(grants) {
            let mut it = site.bearer(&site.token("client", &[(right, prefix)]).await).await.unwrap();
            let sees = prefix == "ord";
            let may = |wanted| allowed_if(sees && [wanted, Right::Admin].contains(&right));
            assert_eq!(
                it.produce(TOPIC, 0, numbered(producer, 0..1)).await.unwrap().map(drop),
                may(Right::Write)
            );
            assert_eq!(it.fetch(&fetch_request(TOPIC, 0, 0, 1)).await.unwrap().map(drop), may(Right::Read));
            assert_eq!(it.offset_at(TOPIC, 0, -1).await.unwrap().map(drop), allowed_if(sees));
            assert_eq!(
                answer(it.call(&metadata(TOPIC), 9).await.unwrap().topics[0].error_code),
                allowed_if(sees)
            );
            let all = it.call(&MetadataRequest::default().with_topics(None), 9).await.unwrap();
            assert_eq!(all.topics.len(), usize::from(sees));
            let made = it.call(&metadata("orders-asked-for"), 9).await.unwrap().topics[0].error_code == 0;
            assert_eq!(made, may(Right::Admin).is_ok());
            let created = it.call(&creation("orders-2", 1, &[]), 6).await.unwrap();
            assert_eq!(answer(created.topics[0].error_code), may(Right::Admin));
            let deletion = DeleteTopicsRequest::default().with_topic_names(vec![topic_name(TOPIC)]);
            assert_eq!(
                answer(it.call(&deletion, 5).await.unwrap().responses[0].error_code),
                may(Right::Admin)
            );
        }
    });
}

#[test]
fn a_right_to_one_topic_opens_no_other() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        for (name, expected) in [("ord", Err(TopicAuthorizationFailed)), (TOPIC, Ok(()))] {
            let grants = vec![Grant::to_stream(Right::Admin, &name.parse().unwrap())];
            let principal = Principal { client: "client".parse().unwrap(), grants };
            let mut it = site.bearer(&site.rig.client.create_token(principal).await.unwrap()).await.unwrap();
            assert_eq!(it.produce(TOPIC, 0, numbered(0, 0..1)).await.unwrap().map(drop), expected);
            assert_eq!(it.fetch(&fetch_request(TOPIC, 0, 0, 1)).await.unwrap().map(drop), expected);
            let created = it.call(&creation("orders-2", 1, &[]), 6).await.unwrap();
            assert_eq!(answer(created.topics[0].error_code), Err(TopicAuthorizationFailed));
        }
    });
}

#[test]
fn a_group_belongs_to_the_first_client_that_uses_it() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        let owner = site.token("owner", &[(Right::Read, TOPIC)]).await;
        let other = site.token("other", &[(Right::Admin, "k"), (Right::Read, ""), (Right::Write, "")]).await;
        let monitor = site.token("monitor", &[(Right::Monitor, "")]).await;
        let mut member = site.member_with("joined", &owner);
        member.rebalance(1).await.unwrap();
        member.commit(TOPIC, &[(0, 5)]).await.unwrap();
        assert_eq!(member.commit("secrets", &[(0, 5)]).await, Err(TopicAuthorizationFailed));
        site.member_with("assigned", &owner).commit(TOPIC, &[(0, 5)]).await.unwrap();
        for group in ["joined", "assigned"] {
            let mut thief = site.member_with(group, &other);
            (thief.id, thief.generation) = (member.id.clone(), member.generation);
            let outcomes = [
                thief.commit(TOPIC, &[(0, 9)]).await,
                thief.committed(TOPIC, 0).await.map(drop),
                thief.sync(1).await.map(drop),
                thief.heartbeat().await,
                thief.leave().await,
                thief.join().await,
            ];
            assert_eq!(outcomes, [Err(GroupAuthorizationFailed); 6]);
            assert_eq!(site.member_with(group, &monitor).committed(TOPIC, 0).await, Ok(5));
        }
        let deletion = DeleteGroupsRequest::default().with_groups_names(vec![GroupId("assigned".into())]);
        let administrator = site.token("ops", &[(Right::Admin, "")]).await;
        let denied = Err(GroupAuthorizationFailed);
        for (token, expected) in
            [(&other, (0, denied)), (&monitor, (2, denied)), (&administrator, (2, Ok(())))]
        {
            let mut connection = site.bearer(token).await.unwrap();
            let listed = connection.call(&ListGroupsRequest::default(), 5).await.unwrap().groups.len();
            assert_eq!(
                (listed, answer(connection.call(&deletion, 2).await.unwrap().results[0].error_code)),
                expected
            );
        }
        // Nor can a native client get at the log.
        let (env, hosts) =
            (world.env().with_tls(Some(Credential::bearer(&other))), site.rig.deployment.host_addresses());
        let client = Client::connect_with(&env, &hosts, Settings::default()).await.unwrap();
        let log = client.stream(COORDINATORS_STREAM).await.unwrap();
        let write = async { log.writer().write("key", "value").await?.await };
        assert!(matches!((write.await, log.delete().await), (Err(Error::Denied(_)), Err(Error::Denied(_)))));
    });
}

#[test]
fn a_client_is_held_to_its_quotas() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        let token = site.token("small", &[(Right::Admin, "o")]).await;
        let limits = [
            (Resource::Streams, 1),
            (Resource::Groups, 1),
            (Resource::Members, 1),
            (Resource::MemberTimeoutSeconds, 30),
        ];
        site.rig
            .client
            .set_quotas(Some("small"), &limits.map(|(it, limit)| (it, Some(limit))))
            .await
            .unwrap();
        world.sleep(SECOND).await;
        let mut connection = site.bearer(&token).await.unwrap();
        for (name, expected) in [("one", Ok(())), ("other", Err(PolicyViolation))] {
            assert_eq!(
                answer(connection.call(&creation(name, 1, &[]), 6).await.unwrap().topics[0].error_code),
                expected
            );
        }
        let mut member = site.member_with("group", &token);
        member.session_timeout_ms = 31_000;
        assert_eq!(member.join().await, Err(InvalidSessionTimeout));
        member.session_timeout_ms = 30_000;
        assert_eq!(
            (member.join().await, site.member_with("group", &token).join().await),
            (Ok(()), Err(GroupMaxSizeReached))
        );
        // Each shard counts for itself.
        let mut made = 1;
        for number in 0..100 {
            let outcome = site.member_with(&format!("group-{number}"), &token).commit(TOPIC, &[(0, 1)]).await;
            made += outcome.inspect_err(|error| assert_eq!(*error, PolicyViolation)).iter().count();
        }
        assert!((2..=32).contains(&made), "{made}");
        drop(member);
        site.rig.client.set_quotas(Some("small"), &[(Resource::Connections, Some(2))]).await.unwrap();
        world.sleep(SECOND).await;
        let second = site.bearer(&token).await;
        assert!(second.is_some() && site.bearer(&token).await.is_none());
    });
}

#[test]
fn neither_strangers_nor_another_client_can_take_every_connection() {
    World::run(1, |world| async move {
        let (site, mut open) = (secure_site(&world).await, Vec::new());
        let greedy = site.token("greedy", &[(Right::Read, "")]).await;
        for _ in 0..100 {
            open.extend(site.bearer(&greedy).await);
        }
        assert!((10..100).contains(&open.len()), "{}", open.len());
        let mut strangers = Vec::new();
        for _ in 0..100 {
            strangers.push(site.stranger().await);
        }
        let mut modest = site.bearer(&site.token("modest", &[(Right::Read, "")]).await).await.unwrap();
        assert!(is_served(&mut modest).await && is_served(&mut open[0]).await);
        let (last, began) = (strangers.last_mut().unwrap(), world.elapsed());
        assert!(last.receive_frame().await.is_err() && world.elapsed() - began < 31 * SECOND);
        let (mut large, began) = (site.stranger().await, world.elapsed());
        large.send_frame(100_000, &[0, 18]).await.unwrap();
        assert!(large.receive_frame().await.is_err() && world.elapsed() - began < SECOND);
    });
}

#[test]
fn a_transactional_id_belongs_to_the_first_client_that_uses_it() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        let producer = async |client, right| {
            let mut producer = Transactor::new(&site.cluster, "till", Protocol::Old);
            producer.coordinator.token = Some(site.token(client, &[(right, TOPIC)]).await.reveal());
            producer
        };
        assert_eq!(
            producer("reader", Right::Read).await.init().await,
            Err(TransactionalIdAuthorizationFailed)
        );
        let (mut owner, mut other) =
            (producer("owner", Right::Write).await, producer("other", Right::Write).await);
        owner.init().await.unwrap();
        owner.send(TOPIC, 0, &["own"]).await.unwrap();
        assert_eq!(owner.add("secrets", 0).await, Err(TopicAuthorizationFailed));

        assert_eq!(other.init().await, Err(TransactionalIdAuthorizationFailed));
        // Any reader can find these in a batch.
        other.producer = owner.producer;
        let batch = [other.batch(TOPIC, 0, &["forged"])];
        let refusals = [
            other.send_batches(TOPIC, 0, &batch).await.map(drop),
            other.add(TOPIC, 0).await,
            other.abort().await,
        ];
        assert_eq!(refusals, [Err(TransactionalIdAuthorizationFailed); 3]);
        let list = async |it: &mut Transactor| {
            it.coordinator
                .ask(&ListTransactionsRequest::default(), 1, |it| it.error_code)
                .await
                .transaction_states
                .len()
        };
        assert_eq!((list(&mut owner).await, list(&mut other).await), (1, 0));
        owner.commit().await.unwrap();
    });
}

#[test]
fn a_member_that_leaves_stops_only_a_transaction_of_its_own_client() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        for (client, expected) in [("stranger", Ok(())), ("owner", Err(ProducerFenced))] {
            let (mut thread, id) = thread_of_streams(&site, client);
            let mut producer = Transactor::new(&site.cluster, &id, Protocol::New);
            producer.coordinator.token = Some(site.token("owner", &[(Right::Write, TOPIC)]).await.reveal());
            producer.init().await.unwrap();
            producer.send(TOPIC, 0, &["own"]).await.unwrap();
            thread.token = Some(site.token(client, &[(Right::Read, "other")]).await.reveal());
            thread.rebalance(1).await.unwrap();
            thread.leave().await.unwrap();
            world.sleep(SECOND).await;
            assert_eq!(producer.commit().await, expected, "{client}");
        }
    });
}

#[test]
fn no_client_can_fill_a_coordinator_for_the_others() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        site.rig.client.create_topic("wide", 300, None, Default::default()).await.unwrap();
        let code = |it: &OffsetCommitResponse| it.topics[0].partitions[0].error_code;
        let mut greedy = site.member_with("greedy", &site.token("greedy", &[(Right::Read, "")]).await);
        for partition in 0.. {
            let mut request = greedy.commit_request("wide", &[(partition, 1)]);
            request.topics[0].partitions[0].committed_metadata = Some("x".repeat(4000).into());
            if let Err(refusal) = answer(code(&greedy.ask(&request, 8, code).await)) {
                assert!(refusal == PolicyViolation && partition > 100, "{refusal} at {partition}");
                break;
            }
        }
        // Some of these are in the same shard.
        let (modest, offsets) =
            (site.token("modest", &[(Right::Read, "")]).await, Vec::from_iter((0..40).map(|it| (it, 1))));
        for number in 0..100 {
            assert_eq!(
                site.member_with(&format!("group-{number}"), &modest).commit("wide", &offsets).await,
                Ok(())
            );
        }
    });
}

#[test]
fn a_clients_narrow_token_can_neither_end_its_transaction_nor_disturb_its_group() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        let full = site.token("app", &[(Right::Read, TOPIC), (Right::Write, TOPIC)]).await;
        let (mut member, mut producer) =
            (site.member_with("group", &full), Transactor::new(&site.cluster, "till", Protocol::New));
        producer.coordinator.token = Some(full.reveal());
        member.rebalance(1).await.unwrap();
        producer.init().await.unwrap();
        producer.send(TOPIC, 0, &["own"]).await.unwrap();
        for grant in [(Right::Monitor, ""), (Right::Read, TOPIC)] {
            let token = site.token("app", &[grant]).await;
            let mut narrow = Transactor::new(&site.cluster, "till", Protocol::New);
            (narrow.producer, narrow.coordinator.token) = (producer.producer, Some(token.reveal()));
            let sent = narrow.send_offsets(&mut site.member_with("idle", &token), TOPIC, &[(0, 9)]).await;
            let refusals = [sent, narrow.abort().await, narrow.commit().await];
            assert_eq!(refusals, [Err(TransactionalIdAuthorizationFailed); 3]);
        }
        for grant in [(Right::Monitor, ""), (Right::Write, TOPIC)] {
            let mut narrow = site.member_with("group", &site.token("app", &[grant]).await);
            (narrow.id, narrow.generation) = (member.id.clone(), member.generation);
            let refusals = [narrow.sync(1).await.map(drop), narrow.heartbeat().await, narrow.leave().await];
            assert_eq!(refusals, [Err(GroupAuthorizationFailed); 3]);
        }
        assert_eq!((member.heartbeat().await, producer.commit().await), (Ok(()), Ok(())));
    });
}

#[test]
fn a_token_to_another_topic_neither_deletes_its_clients_group_nor_ends_its_transaction() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        let full = site.token("app", &[(Right::Read, TOPIC), (Right::Write, TOPIC)]).await;
        let narrow = site.token("app", &[(Right::Read, "other"), (Right::Write, "other")]).await;
        let [mut producer, mut other] = [&full, &narrow].map(|token| {
            let mut producer = Transactor::new(&site.cluster, "till", Protocol::New);
            producer.coordinator.token = Some(token.reveal());
            producer
        });
        producer.init().await.unwrap();
        producer.send(TOPIC, 0, &["own"]).await.unwrap();
        other.producer = producer.producer;
        let refusals = [other.abort().await, other.commit().await, other.init().await];
        assert_eq!(refusals, [Err(TransactionalIdAuthorizationFailed); 3]);
        producer.commit().await.unwrap();

        site.member_with("group", &full).commit(TOPIC, &[(0, 5)]).await.unwrap();
        let request = DeleteGroupsRequest::default().with_groups_names(vec![GroupId("group".into())]);
        let code = |it: &DeleteGroupsResponse| it.results[0].error_code;
        for (token, expected) in [(&narrow, GroupAuthorizationFailed.code()), (&full, 0)] {
            assert_eq!(code(&site.member_with("group", token).ask(&request, 2, code).await), expected);
        }
    });
}

#[test]
fn changes_to_a_group_and_to_anothers_id_are_logged() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        let owner = site.token("app", &[(Right::Read, TOPIC), (Right::Write, TOPIC)]).await;
        let admin = site.token("night-shift", &[(Right::Admin, "")]).await;
        for (token, lines) in [(&owner, 0), (&owner, 0), (&admin, 2)] {
            site.member_with("group", token).commit(TOPIC, &[(0, 5)]).await.unwrap();
            let mut producer = Transactor::new(&site.cluster, "till", Protocol::New);
            producer.coordinator.token = Some(token.reveal());
            producer.init().await.unwrap();
            assert_eq!(world.count("access_change_logged"), lines);
        }
        let request = DeleteGroupsRequest::default().with_groups_names(vec![GroupId("group".into())]);
        site.member_with("group", &owner).ask(&request, 2, |it| it.results[0].error_code).await;
        assert_eq!(world.count("access_change_logged"), 3);
    });
}

#[test]
fn a_group_from_before_security_goes_only_to_an_administrator_of_its_topics() {
    World::run(1, |world| async move {
        let site = Site::tuned(&world, Tuning { hosts: 1, ..Tuning::default() }, 1).await;
        Member::new(&site.cluster, "group").commit(TOPIC, &[(0, 5)]).await.unwrap();
        let Site { mut rig, topic, cluster } = site;
        let processes = rig.deployment.cluster.processes();
        anabranch_registry::Security::set(&rig.deployment.registry(), true).await.unwrap();
        processes.iter().for_each(|it| it.crash());
        world.set_tls(Credential::node());
        processes.iter().for_each(|it| it.start());
        rig.client = rig.deployment.client().await;
        let env = world.env().with_tls(Some(Credential::NONE));
        let site = Site { rig, topic, cluster: Cluster { env, ..cluster } };

        for (client, right, expected) in [
            ("dashboard", Right::Read, Err(GroupAuthorizationFailed)),
            ("app", Right::Admin, Ok(())),
            ("app", Right::Read, Ok(())),
        ] {
            let token = site.token(client, &[(right, TOPIC)]).await;
            assert_eq!(site.member_with("group", &token).commit(TOPIC, &[(0, 6)]).await, expected);
        }
    });
}

#[test]
fn requests_that_come_together_pass_no_quota() {
    World::run(1, |world| async move {
        let site = secure_site(&world).await;
        let token = site.token("small", &[(Right::Admin, TOPIC)]).await;
        let limits = [(Resource::Groups, Some(1)), (Resource::NamedWriters, Some(1))];
        site.rig.client.set_quotas(Some("small"), &limits).await.unwrap();
        world.sleep(SECOND).await;
        let (mut connections, mut made) = (Vec::new(), (0, 0));
        for _ in 0..30 {
            connections.push(site.bearer(&token).await.unwrap());
        }
        for round in 0..8 {
            let make = async |(number, connection): (usize, &mut Connection)| {
                let member = Member::new(&site.cluster, &format!("{round}-{number}"));
                let group = connection.call(&member.commit_request(TOPIC, &[(0, 1)]), 8).await.unwrap();
                let id = InitProducerIdRequest::default().with_transaction_timeout_ms(1000);
                let id = id.with_transactional_id(Some(member.group.0.into()));
                [group.topics[0].partitions[0].error_code, connection.call(&id, 4).await.unwrap().error_code]
            };
            for [group, id] in join_all(connections.iter_mut().enumerate().map(make)).await {
                made = (made.0 + usize::from(group == 0), made.1 + usize::from(id == 0));
            }
        }
        assert_eq!(made, (32, 32), "each shard counts for itself");
    });
}

#[test]
fn no_client_can_fill_the_coordinators_with_transactional_ids() {
    World::run(1, |world| async move {
        world.set_time_limit(900 * SECOND);
        let site = secure_site(&world).await;
        let register = async |connection: &mut Connection, number: u32| {
            let id = TransactionalId(format!("{number:0500}").into());
            let request = InitProducerIdRequest::default().with_transactional_id(Some(id));
            answer(connection.call(&request.with_transaction_timeout_ms(1000), 4).await.unwrap().error_code)
        };
        let mut greedy = site.bearer(&site.token("greedy", &[(Right::Write, "own")]).await).await.unwrap();
        let mut made = 0;
        while register(&mut greedy, made).await.inspect_err(|it| assert_eq!(*it, PolicyViolation)).is_ok() {
            made += 1;
        }
        let mut modest = site.bearer(&site.token("modest", &[(Right::Write, TOPIC)]).await).await.unwrap();
        for number in 1..=100 {
            assert_eq!(register(&mut modest, made + number).await, Ok(()));
        }
    });
}
