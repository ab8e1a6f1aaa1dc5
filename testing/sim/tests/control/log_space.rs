//! Only a change takes room in the controller's log, and it gets that room before it is applied.

use anabranch_model::{Error, LogId};
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::control::{Attempt, Begin, ListStreams, ListTxns, NewRequestId};
use anabranch_wire::calls::log_server::GetReplicaStatus;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;
use futures::future::join_all;

use crate::control::reserve::{fill_the_logs, leader_of};
use crate::control::trial::*;
use crate::rig::{AGES, Rig, SECOND};

async fn controllers_entries(rig: &Rig) -> u64 {
    let address = rig.deployment.cluster.log_servers[0].node.address(7400);
    let server = Peer::new(&rig.world.env(), address, PeerSettings { cluster: None, rpc_timeout: SECOND });
    server.call(&GetReplicaStatus::of(LogId::Controller)).await.unwrap().held.last().unwrap().1.end.0
}

#[test]
fn reads_and_request_ids_write_no_entry() {
    World::run(0, async |world| {
        let rig = start(&world, sized(3, 3)).await;
        let (leader, before) = (leader_of(&rig).await, controllers_entries(&rig).await);
        for _ in 0..100 {
            leader.call(&NewRequestId).await.unwrap();
            assert_eq!(leader.call(&ListStreams).await.unwrap().len(), 1);
        }
        // The next sweep logs the highest id, so that it can expire.
        assert!(controllers_entries(&rig).await - before <= 1);
    });
}

#[test]
fn changes_wait_outside_a_full_log_while_anyone_can_read_and_are_applied_once_it_has_room() {
    World::run(0, async |world| {
        let (rig, env) = (fill_the_logs(&world).await, world.env());
        let leader = leader_of(&rig).await;
        let list =
            async || env.timeout(ms(100), leader.call(&ListTxns)).await.expect("a read waited").unwrap();
        let (open, entries) = (list().await.len(), controllers_entries(&rig).await);
        let begin = || Begin {
            attempt: Attempt(env.random()),
            timeout: AGES,
            member: None,
            round: None,
            outlasts_keys: false,
        };
        let calls = Vec::from_iter((0..1000).map(|_| leader.call(&begin())));
        for _ in 0..100 {
            world.sleep(SECOND).await;
            assert_eq!(list().await.len(), open);
        }
        assert_eq!(controllers_entries(&rig).await, entries);

        rig.deployment.set_storage(Conditions::default()).await;
        let answers = env.timeout(TEN_MINUTES, join_all(calls)).await.expect("a call was never answered");
        let turned_away = answers.iter().filter(|it| matches!(it, Err(Error::Unavailable(_)))).count();
        let begun = answers.iter().flatten().count();
        assert!(begun > 200 && turned_away > 700 && begun + turned_away == 1000, "{begun}, {turned_away}");
    });
}

#[test]
fn request_ids_rise_across_leaders_though_the_log_is_full() {
    World::run(0, async |world| {
        let (rig, mut numbers) = (fill_the_logs(&world).await, Vec::new());
        for count in [50, 5, 1] {
            let leader = leader_of(&rig).await;
            for _ in 0..count {
                let id = world.env().timeout(SECOND, leader.call(&NewRequestId)).await.expect("an id waited");
                numbers.push(id.unwrap().number);
            }
            let leader = rig.leader().await;
            leader.lose_power();
            leader.start();
            world.sleep(10 * SECOND).await;
        }
        assert!(numbers.is_sorted_by(|a, b| a < b), "{numbers:?}");
    });
}

/// A log server forgets its fence when it restarts, and the new leader is stopped before it can fence any again.
#[test]
fn a_deposed_leader_gives_no_id_and_no_listing_though_its_log_servers_have_restarted() {
    World::run(0, async |world| {
        let (rig, env) = (start(&world, sized(3, 3)).await, world.env());
        let (old, peer, others) = (rig.leader().await, leader_of(&rig).await, standbys(&rig).await);
        let servers = &rig.deployment.cluster.log_servers;
        old.node.pause();
        servers.iter().for_each(|server| world.cut(&old.node, &server.node));
        world.sleep(5 * SECOND).await;
        rig.client.create_stream("later", 1, Default::default()).await.unwrap();
        others.iter().for_each(|controller| controller.crash());
        rig.deployment.hosts().iter().for_each(|host| host.node.pause());
        for server in servers {
            server.crash();
            server.start();
        }
        world.sleep(5 * SECOND).await;
        world.heal();
        old.node.resume();
        for _ in 0..100 {
            let (id, streams) = (peer.call(&NewRequestId), peer.call(&ListStreams));
            let (id, streams) = futures::join!(env.timeout(ms(50), id), env.timeout(ms(50), streams));
            assert!(!matches!(id, Some(Ok(_))) && !matches!(streams, Some(Ok(_))), "{id:?}, {streams:?}");
        }
    });
}

#[test]
fn a_leader_that_cannot_know_it_is_deposed_gives_no_id() {
    World::run(0, async |world| {
        let rig = start(&world, sized(3, 3)).await;
        let (old, peer) = (rig.leader().await, leader_of(&rig).await);
        old.node.pause();
        let others = world.nodes().into_iter().filter(|it| *it != old.node && it.name() != "world");
        others.for_each(|other| world.cut(&old.node, &other));
        world.sleep(5 * SECOND).await;
        leader_of(&rig).await.call(&NewRequestId).await.unwrap();
        old.node.resume();
        assert!(peer.call(&NewRequestId).await.is_err());
    });
}
