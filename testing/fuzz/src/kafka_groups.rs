//! Members that do anything in any order, with bent requests among their sound ones, in a secure cluster or another.

use anabranch_model::{Grant, Principal, Right, Secret};
use anabranch_sim::Credential;
use anabranch_sim::kafka::{self, Cluster, Connection, Member, topic_name};
use anabranch_sim::pipeline::{Deployment, Tuning};
use anabranch_wire::calls::tokens::CreateToken;
use anabranch_world::World;
use bytes::Bytes;
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestGroup;
use kafka_protocol::messages::*;

use crate::kafka::bend;
use crate::{Dice, SECOND};

const TOPIC: &str = "orders";
const GROUP: &str = "billing";

fn any_request(dice: &mut Dice, connection: &Connection, member: &Member) -> Vec<u8> {
    let (group, number) = (member.group.clone(), (dice.edge() as i64).wrapping_sub(dice.pick(&[0, 1, 2])));
    let (topic, partition) = (dice.pick(&[TOPIC, TOPIC, "other", ""]), dice.pick(&[0, 0, 1, 2, -1]));
    let request = match dice.below(14) {
        0 => connection.encode(
            &member.join_request().with_rebalance_timeout_ms(dice.pick(&[-1, 0, 900])),
            dice.pick(&[5, 6, 9]),
        ),
        1 => connection.encode(&member.sync_request(dice.byte()), dice.pick(&[3, 5])),
        2 => connection.encode(&member.heartbeat_request(), dice.pick(&[3, 4])),
        3 => {
            let identity = MemberIdentity::default().with_member_id(member.id.clone());
            let members = vec![identity.with_group_instance_id(member.instance.clone()); dice.below(3)];
            connection.encode(&LeaveGroupRequest::default().with_group_id(group).with_members(members), 5)
        }
        4 => connection.encode(&member.commit_request(topic, &[(partition, number)]), dice.pick(&[7, 9])),
        5 => connection.encode(&member.fetch_request(topic, partition), dice.pick(&[1, 2, 7])),
        6 => {
            let groups = vec![
                OffsetFetchRequestGroup::default().with_group_id(group).with_topics(None);
                dice.below(200)
            ];
            connection.encode(&OffsetFetchRequest::default().with_groups(groups), 9)
        }
        7 => {
            let partitions = vec![OffsetDeleteRequestPartition::default().with_partition_index(partition)];
            let topic =
                OffsetDeleteRequestTopic::default().with_name(topic_name(topic)).with_partitions(partitions);
            connection
                .encode(&OffsetDeleteRequest::default().with_group_id(group).with_topics(vec![topic]), 0)
        }
        8 => connection.encode(
            &DescribeGroupsRequest::default().with_groups(vec![group; dice.below(200)]),
            dice.pick(&[0, 3, 6]),
        ),
        9 => connection.encode(&ListGroupsRequest::default(), dice.pick(&[0, 5])),
        10 => connection.encode(&DeleteGroupsRequest::default().with_groups_names(vec![group]), 2),
        11 => {
            let asked = DeleteRecordsPartition::default().with_partition_index(partition).with_offset(number);
            let asked =
                DeleteRecordsTopic::default().with_name(topic_name(topic)).with_partitions(vec![asked]);
            connection.encode(&DeleteRecordsRequest::default().with_topics(vec![asked]), 2)
        }
        12 => {
            let mechanism = dice.pick(&["PLAIN", "OAUTHBEARER", ""]).into();
            connection
                .encode(&SaslHandshakeRequest::default().with_mechanism(mechanism), dice.pick(&[0, 1, 1]))
        }
        _ => {
            let message =
                [dice.pick(&["\0user\0anb_", "n,,\x01auth=Bearer anb_"]).as_bytes(), dice.bytes(70)].concat();
            connection.encode(&SaslAuthenticateRequest::default().with_auth_bytes(message.into()), 2)
        }
    };
    request.to_vec()
}

/// One step of a member that follows the protocol, but may give up waiting.
async fn act(world: &World, dice: &mut Dice<'_>, member: &mut Member) {
    let (kind, patience) = (dice.below(8), dice.pick(&[SECOND / 100, SECOND, 4 * SECOND]));
    member.metadata =
        if dice.one_in(4) { Bytes::copy_from_slice(dice.bytes(30)) } else { member.metadata.clone() };
    let step = async {
        match kind {
            0..=2 => drop(member.rebalance(4).await),
            3 | 4 => drop(member.join().await),
            5 => drop(member.sync(4).await),
            6 => drop(member.leave().await),
            _ => member.id = Default::default(),
        }
    };
    world.env().timeout(patience, step).await;
}

pub fn requests(mut dice: Dice) {
    World::run(dice.byte().into(), async |world| {
        let token = dice.one_in(2).then_some(Secret([1; 32]));
        token.iter().for_each(|_| world.set_tls(Credential::node()));
        let tuning = Tuning { hosts: 1, kafka_memory_bytes: Some(16 << 20), ..Tuning::default() };
        let deployment = Deployment::start(&world, tuning).await;
        let client = deployment.client().await;
        deployment.finish("a creation", client.create_topic(TOPIC, 2, None, Default::default())).await;
        if let Some(token) = &token {
            let grants = vec![Grant { right: Right::Admin, prefix: "o".into() }];
            let principal = Principal { client: "client".parse().expect("it is valid"), grants };
            let request = CreateToken { hash: token.hash(), principal, lifetime: None };
            deployment.finish("a token", client.change(None, |_| request.clone())).await;
        }
        let address = kafka::address_beside(&deployment.host_addresses()[0]);
        let cluster =
            Cluster { env: world.env().with_tls(Some(Credential::NONE)), seeds: vec![address.clone()] };
        let new_member = |group, instance: Option<&'static str>| {
            let mut member = Member::new(&cluster, group);
            (member.session_timeout_ms, member.rebalance_timeout_ms) = (2000, 3000);
            (member.instance, member.token) = (instance.map(Into::into), token.as_ref().map(Secret::reveal));
            member
        };
        let mut members = [None, None, Some("a"), Some("a"), Some("b")].map(|it| new_member(GROUP, it));
        let mut bystander = new_member("bystander", None);
        bystander.commit(TOPIC, &[(0, 7)]).await.expect("it can commit");
        while dice.has_more() {
            let member = &mut members[dice.below(5)];
            if dice.one_in(2) {
                act(&world, &mut dice, member).await;
                continue;
            }
            let mut connection = cluster.connect(&address).await.expect("the listener takes connections");
            connection.timeout = SECOND;
            if let Some(token) = member.token.as_ref().filter(|_| !dice.one_in(5)) {
                connection
                    .authenticate("PLAIN", format!("\0\0{token}"))
                    .await
                    .expect("it is served")
                    .expect("it is good");
            }
            for _ in 0..dice.pick(&[1, 2, 4]) {
                let mut bytes = any_request(&mut dice, &connection, member);
                (0..dice.pick(&[0, 0, 1, 3])).for_each(|_| bend(&mut dice, &mut bytes, 0));
                connection.send_frame(bytes.len() as u32, &bytes).await.ok();
            }
            while !dice.one_in(4) && connection.receive_frame().await.is_ok() {}
        }
        // Whatever has been stored can be replayed.
        deployment.hosts().iter().for_each(|host| {
            host.crash();
            host.start();
        });
        for group in ["bystander", GROUP] {
            let read = async { Ok(new_member(group, None).committed(TOPIC, 0).await) };
            let offset = deployment.finish("a fetch", read).await.expect("the group is served");
            assert!(offset == 7 || group == GROUP);
        }
        let joined = deployment.finish("a rebalance", async { Ok(bystander.rebalance(4).await) }).await;
        assert_eq!(joined, Ok(vec![0, 1, 2, 3]));
    });
}
