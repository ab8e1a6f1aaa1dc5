//! Consumer groups: who is in one, when it rebalances, and what its members are told.

use anabranch_sim::kafka::{Member, answer};
use anabranch_world::World;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::*;

use super::calls::versions;
use super::site::{Site, TOPIC};
use crate::rig::SECOND;

pub const GROUP: &str = "billing";

impl Site {
    pub fn member(&self) -> Member {
        Member::new(&self.cluster, GROUP)
    }

    pub fn static_member(&self, instance: &'static str) -> Member {
        let mut member = self.member();
        member.instance = Some(instance.into());
        member
    }

    /// The first leads, and they share four partitions.
    pub async fn pair(&self, mut first: Member, mut second: Member) -> (Member, Member) {
        assert_eq!(first.rebalance(4).await.unwrap(), [0, 1, 2, 3]);
        let rejoin = async {
            assert_eq!(first.keep_beating().await, RebalanceInProgress);
            first.rebalance(4).await.unwrap()
        };
        let (own, other) = tokio::join!(rejoin, second.rebalance(4));
        assert!([own, other.unwrap()].iter().all(|it| it == &[0, 2] || it == &[1, 3]));
        assert_eq!((first.generation, second.generation), (2, 2));
        (first, second)
    }

    /// It stays down.
    pub async fn kill_coordinator(&self) {
        let address = self.member().coordinator().await;
        self.rig.deployment.cluster.process(address.host()).crash();
    }
}

#[test]
fn members_share_the_partitions_and_only_the_present_generation_commits() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let (mut first, mut second) = site.pair(site.member(), site.member()).await;
        assert_eq!(second.commit(TOPIC, &[(1, 10)]).await, Ok(()));
        assert_eq!(site.member().commit(TOPIC, &[(1, 11)]).await, Err(UnknownMemberId));
        assert_eq!(second.leave().await, Ok(()));
        assert_eq!(second.commit(TOPIC, &[(1, 12)]).await, Err(UnknownMemberId));
        // It may still commit what it has done, before it gives its partitions up.
        assert_eq!(
            (first.heartbeat().await, first.commit(TOPIC, &[(0, 5)]).await),
            (Err(RebalanceInProgress), Ok(()))
        );
        first.join().await.unwrap();
        assert_eq!(first.commit(TOPIC, &[(0, 6)]).await, Err(RebalanceInProgress));
        assert_eq!(first.sync(4).await.unwrap(), [0, 1, 2, 3]);
        first.generation -= 1;
        assert_eq!(first.commit(TOPIC, &[(0, 7)]).await, Err(IllegalGeneration));
        for (partition, offset) in [(0, 5), (1, 10), (2, -1)] {
            assert_eq!(first.committed(TOPIC, partition).await, Ok(offset));
        }
    });
}

#[test]
fn a_silent_member_is_dropped_when_its_session_ends_although_its_coordinator_has_changed() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let (mut first, mut second) = site.pair(site.member(), site.member()).await;
        site.kill_coordinator().await;
        let began = world.elapsed();
        assert_eq!(first.keep_beating().await, RebalanceInProgress);
        assert!(world.elapsed() - began >= 10 * SECOND);
        assert_eq!(first.rebalance(4).await.unwrap(), [0, 1, 2, 3]);
        assert_eq!(second.heartbeat().await, Err(UnknownMemberId));
        // No request tells the next coordinator of the group.
        site.rig.deployment.hosts().iter().for_each(|host| host.start());
        site.kill_coordinator().await;
        world.sleep(30 * SECOND).await;
        assert_eq!(first.heartbeat().await, Err(UnknownMemberId));
    });
}

#[test]
fn a_member_that_waits_for_a_slow_one_keeps_its_session_and_the_slow_one_is_dropped_in_the_end() {
    World::run(1, |world| async move {
        let (site, mut slow, mut waiting);
        site = Site::start(&world, 4).await;
        (slow, waiting) = (site.member(), site.member());
        // That is longer than any other request may take.
        (slow.rebalance_timeout_ms, waiting.rebalance_timeout_ms) = (120_000, 120_000);
        slow.rebalance(4).await.unwrap();
        let began = world.elapsed();
        let dawdle = async {
            while slow.heartbeat().await != Err(UnknownMemberId) {
                world.sleep(SECOND).await;
            }
        };
        assert_eq!(tokio::join!(waiting.rebalance(4), dawdle).0.unwrap(), [0, 1, 2, 3]);
        assert!((120..125).contains(&(world.elapsed() - began).as_secs()));
        assert_eq!((waiting.generation, world.count("kafka_member_timed_out")), (2, 1));
    });
}

#[test]
fn a_dead_member_is_dropped_and_a_live_one_kept_although_the_coordinator_moves_oftener_than_their_sessions() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let (mut live, _dead) = site.pair(site.member(), site.member()).await;
        let log = site.rig.client.stream(anabranch_kafka::COORDINATORS_STREAM).await.unwrap();
        let keep_moving = async {
            for segments in [1, 16].into_iter().cycle() {
                log.scale(anabranch_client::ScalePlan::To(segments)).await.unwrap();
                world.sleep(3 * SECOND).await;
            }
        };
        let go_on = async {
            let told = site.cluster.env.timeout(30 * SECOND, live.keep_beating()).await;
            assert_eq!(told, Some(RebalanceInProgress));
            let assigned = site.cluster.env.timeout(5 * SECOND, live.rebalance(4)).await;
            assert_eq!(assigned, Some(Ok(vec![0, 1, 2, 3])));
            assert_eq!(site.cluster.env.timeout(20 * SECOND, live.keep_beating()).await, None);
        };
        tokio::select! {
            biased;
            () = go_on => {}
            () = keep_moving => unreachable!(),
        }
    });
}

#[test]
fn a_new_coordinator_waits_neither_for_a_member_that_was_dropped_nor_for_one_that_was_only_joining() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let (mut dead, mut slow, mut newcomer) = (site.member(), site.member(), site.member());
        (slow.rebalance_timeout_ms, slow.session_timeout_ms) = (100_000, 100_000);
        (dead.session_timeout_ms, newcomer.session_timeout_ms) = (8000, 100_000);
        let (_dead, mut slow) = site.pair(dead, slow).await;
        assert_eq!(site.cluster.env.timeout(12 * SECOND, newcomer.join()).await, None);
        site.kill_coordinator().await;
        slow.metadata = "something new".into();
        let assigned = site.cluster.env.timeout(6 * SECOND, slow.rebalance(4)).await;
        assert_eq!(assigned, Some(Ok(vec![0, 1, 2, 3])));
    });
}

/// librdkafka does that when it is closed during a rebalance.
#[test]
fn a_member_can_leave_on_the_connection_where_it_waits_to_join() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let (mut leaving, mut slow) = site.pair(site.member(), site.member()).await;
        let mut connection = site.connect(&leaving.coordinator().await).await;
        leaving.metadata = "something new".into();
        connection.send(&leaving.join_request(), 9).await.unwrap();
        world.sleep(SECOND).await;
        let leave =
            LeaveGroupRequest::default().with_group_id(leaving.group.clone()).with_member_id(leaving.id);
        connection.send(&leave, 1).await.unwrap();
        connection.timeout = SECOND;
        assert_eq!(
            answer(connection.receive::<JoinGroupRequest>(9).await.unwrap().error_code),
            Err(UnknownMemberId)
        );
        assert_eq!(connection.receive::<LeaveGroupRequest>(1).await.unwrap().error_code, 0);
        assert_eq!(slow.rebalance(4).await.unwrap(), [0, 1, 2, 3]);
    });
}

#[test]
fn a_leader_that_never_assigns_is_dropped() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let (mut leader, mut follower) = site.pair(site.member(), site.member()).await;
        let follow = async {
            follower.keep_beating().await;
            follower.rebalance(4).await
        };
        let stall = async {
            leader.join().await.unwrap();
            leader.keep_beating().await
        };
        assert_eq!(tokio::join!(follow, stall), (Ok(vec![0, 1, 2, 3]), UnknownMemberId));
    });
}

#[test]
fn a_group_goes_on_without_a_rebalance_when_its_coordinator_is_killed() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let (mut first, mut second) = site.pair(site.member(), site.member()).await;
        let assigned = second.sync(4).await;
        first.commit(TOPIC, &[(0, 5)]).await.unwrap();
        site.kill_coordinator().await;
        let both_beat = async { tokio::join!(first.keep_beating(), second.keep_beating()) };
        assert_eq!(world.env().timeout(30 * SECOND, both_beat).await, None);
        assert_eq!((second.sync(4).await, second.committed(TOPIC, 0).await), (assigned, Ok(5)));
        assert_eq!(first.commit(TOPIC, &[(0, 6)]).await, Ok(()));
    });
}

#[test]
fn no_generation_is_given_twice_when_a_coordinator_is_killed_in_a_rebalance() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let mut member = site.member();
        member.rebalance(4).await.unwrap();
        member.join().await.unwrap();
        site.kill_coordinator().await;
        assert_eq!((member.generation, member.sync(4).await), (2, Err(RebalanceInProgress)));
        member.rebalance(4).await.unwrap();
        assert_eq!(member.generation, 3);
    });
}

#[test]
fn a_static_member_that_restarts_gets_its_partitions_back_and_fences_its_last_life_for_good() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let (mut leader, mut follower) = site.pair(site.static_member("a"), site.static_member("b")).await;
        for (old, instance) in [(&mut leader, "a"), (&mut follower, "b")] {
            let (assigned, mut new) = (old.sync(4).await, site.static_member(instance));
            new.join().await.unwrap();
            site.kill_coordinator().await;
            assert_eq!((new.sync(4).await, new.generation), (assigned, 2));
            assert_eq!(old.commit(TOPIC, &[(0, 1)]).await, Err(FencedInstanceId));
            assert_eq!(
                (old.heartbeat().await, old.join().await),
                (Err(FencedInstanceId), Err(FencedInstanceId))
            );
            site.rig.deployment.hosts().iter().for_each(|host| host.start());
            *old = new;
        }
        let mut administrator = site.static_member("b");
        assert_eq!(
            (administrator.leave().await, administrator.leave().await),
            (Ok(()), Err(UnknownMemberId))
        );
        assert_eq!(leader.rebalance(4).await.unwrap(), [0, 1, 2, 3]);
    });
}

#[test]
fn a_static_member_that_misses_a_rebalance_keeps_its_place_until_its_session_ends() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let mut away = site.static_member("away");
        away.session_timeout_ms = 60_000;
        let (mut away, mut present) = site.pair(away, site.member()).await;
        present.metadata = "changed".into();
        assert_eq!((present.rebalance(4).await.unwrap().len(), present.followers.len()), (2, 2));
        assert_eq!(present.keep_beating().await, RebalanceInProgress);
        assert_eq!(present.rebalance(4).await.unwrap(), [0, 1, 2, 3]);
        assert_eq!(away.heartbeat().await, Err(UnknownMemberId));
    });
}

#[test]
fn a_member_that_the_group_cannot_have_is_refused() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let mut member = site.member();
        member.rebalance(4).await.unwrap();
        let (mut other, usual) = (site.member(), site.member().join_request());
        let named = |name: String| vec![usual.protocols[0].clone().with_name(name.into())];
        for (request, expected) in [
            (usual.clone().with_protocol_type("connect".into()), InconsistentGroupProtocol),
            (usual.clone().with_protocols(named("sticky".into())), InconsistentGroupProtocol),
            (usual.clone().with_protocols(named("x".repeat(600))), InvalidRequest),
            (usual.clone().with_session_timeout_ms(10), InvalidSessionTimeout),
            (usual.clone().with_session_timeout_ms(i32::MAX), InvalidSessionTimeout),
            (usual.clone().with_member_id("made-up".into()), UnknownMemberId),
            (usual.clone().with_group_id(GroupId::default()), InvalidGroupId),
        ] {
            assert_eq!(answer(other.ask(&request, 9, |it| it.error_code).await.error_code), Err(expected));
        }
        assert_eq!(member.heartbeat().await, Ok(()));
        let mut codes = Vec::new();
        for _ in 0..2000 {
            codes.push(
                other
                    .ask(&usual.clone().with_session_timeout_ms(600_000), 9, |it| it.error_code)
                    .await
                    .error_code,
            );
            member.heartbeat().await.unwrap();
        }
        assert_eq!(
            (answer(codes[1998]), answer(codes[1999])),
            (Err(MemberIdRequired), Err(GroupMaxSizeReached))
        );
    });
}

#[test]
fn a_group_is_joined_described_left_and_deleted_in_every_version() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 4).await;
        let (mut member, group) = (site.member(), GroupId(GROUP.into()));
        let mut connection = site.connect(&member.coordinator().await).await;
        for version in versions::<JoinGroupRequest>(&mut connection).await {
            let joined = connection.call(&member.join_request(), version).await.unwrap();
            assert_eq!(
                (joined.error_code, joined.generation_id, joined.members.len()),
                (0, i32::from(version) + 1, 1)
            );
            (member.id, member.generation) = (joined.member_id.clone(), joined.generation_id);
            member.followers = vec![joined.member_id];
            member.sync(4).await.unwrap();
            let refused =
                connection.call(&member.join_request().with_protocols(Vec::new()), version).await.unwrap();
            assert_eq!(answer(refused.error_code), Err(InconsistentGroupProtocol));
        }
        for version in versions::<SyncGroupRequest>(&mut connection).await {
            assert_eq!(
                connection.call(&member.sync_request(4), version).await.unwrap().assignment,
                &[0, 1, 2, 3][..]
            );
        }
        for version in versions::<HeartbeatRequest>(&mut connection).await {
            assert_eq!(connection.call(&member.heartbeat_request(), version).await.unwrap().error_code, 0);
        }
        for version in versions::<DescribeGroupsRequest>(&mut connection).await {
            let request = DescribeGroupsRequest::default().with_groups(vec![group.clone()]);
            let described = connection.call(&request, version).await.unwrap().groups.remove(0);
            assert_eq!((&*described.group_state, &*described.protocol_data), ("Stable", "range"));
            assert_eq!(
                (&described.members[0].member_id, described.members[0].member_assignment.len()),
                (&member.id, 4)
            );
        }
        for version in versions::<ListGroupsRequest>(&mut connection).await {
            let listed = connection.call(&ListGroupsRequest::default(), version).await.unwrap().groups;
            assert!(listed.iter().map(|it| (&**it.group_id, &*it.protocol_type)).eq([(GROUP, "consumer")]));
        }
        let empty = ListGroupsRequest::default().with_states_filter(vec!["empty".into()]);
        assert_eq!(connection.call(&empty, 5).await.unwrap().groups.len(), 0);
        let deletion = DeleteGroupsRequest::default().with_groups_names(vec![group.clone()]);
        assert_eq!(
            answer(connection.call(&deletion, 2).await.unwrap().results[0].error_code),
            Err(NonEmptyGroup)
        );
        for version in versions::<LeaveGroupRequest>(&mut connection).await {
            member.rebalance(4).await.unwrap();
            let request = match LeaveGroupRequest::default().with_group_id(group.clone()) {
                request if version < 3 => request.with_member_id(member.id.clone()),
                request => {
                    request.with_members(vec![MemberIdentity::default().with_member_id(member.id.clone())])
                }
            };
            assert_eq!(connection.call(&request, version).await.unwrap().error_code, 0);
            assert_eq!(connection.call(&empty, 5).await.unwrap().groups.len(), 1);
        }
        for version in versions::<DeleteGroupsRequest>(&mut connection).await {
            site.member().commit(TOPIC, &[(0, 1)]).await.unwrap();
            for expected in [Ok(()), Err(GroupIdNotFound)] {
                assert_eq!(
                    answer(connection.call(&deletion, version).await.unwrap().results[0].error_code),
                    expected
                );
            }
            assert_eq!(member.committed(TOPIC, 0).await, Ok(-1));
        }
        let request = DescribeGroupsRequest::default().with_groups(vec![group]);
        assert_eq!(&*connection.call(&request, 5).await.unwrap().groups[0].group_state, "Dead");
        assert_eq!(
            answer(connection.call(&request, 6).await.unwrap().groups[0].error_code),
            Err(GroupIdNotFound)
        );
    });
}
