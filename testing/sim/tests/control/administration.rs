//! What an administrator has been told is done stays done.

use anabranch_client::{Client, NodeRole};
use anabranch_model::{Autoscale, ClientId, ErrorKind, Resource, StreamSettings};
use anabranch_sim::Credential;
use anabranch_world::Impairment;

use crate::control::trial::*;
use crate::rig::{AGES, SECOND};

/// Without the fault, the first administrator stops waiting before the second undrains the host.
#[test]
fn a_removal_that_is_waiting_does_not_undo_an_undrain() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let (rig, registry) = (start(world, sized(3, 3)).await, world.node("registry"));
        // No other host can take its container for the moment, so the removal has to wait.
        rig.deployment.hosts()[1..].iter().for_each(|host| world.cut(&host.node, &registry));
        let client = rig.client.clone();
        let removal = async move { client.remove_node(NodeRole::Host, "host-0", |_| {}).await };
        let removal = world.env().spawn(removal);
        world.sleep(5 * SECOND).await;
        assert!(rig.client.status().await.unwrap().hosts[0].draining);

        let _removal = has_fault.then_some(removal);
        rig.client.undrain_node(NodeRole::Host, "host-0").await.unwrap();
        world.heal();
        world.sleep(30 * SECOND).await;
        let hosts = rig.client.status().await.unwrap().hosts;
        let is_in_use = hosts.iter().any(|host| host.name.as_str() == "host-0" && !host.draining);
        is_in_use.then_some(()).ok_or(format!("it was undrained, and now there are {} hosts", hosts.len()))
    });
}

/// The second administrator sees the first one's quota, and replaces it. The fault is that the first loses its answer.
#[test]
fn a_quota_is_not_set_again_over_one_that_has_replaced_it() {
    without_and_with_the_fault(3, async |world, has_fault| {
        world.set_tls(Credential::node());
        let (rig, node) = (start(world, sized(3, 3)).await, world.node("administrator"));
        let (env, hosts) = (node.env(), rig.deployment.hosts());
        let first =
            Client::connect_with(&env, &rig.deployment.host_addresses(), Default::default()).await.unwrap();
        let late = Impairment { delay: ms(100), ..Impairment::default() };
        hosts.iter().for_each(|host| world.impair(&host.node, &node, late));
        let setting =
            env.spawn(async move { first.set_quotas(Some("ann"), &[(Resource::Streams, Some(10))]).await });

        let ann = ClientId::of(&"ann".parse().unwrap());
        let quota = async || rig.client.quotas().await.unwrap().limit(ann, Resource::Streams);
        while quota().await != 10 {}
        hosts.iter().filter(|_| has_fault).for_each(|host| world.cut(&host.node, &node));
        rig.client.set_quotas(Some("ann"), &[(Resource::Streams, Some(50))]).await.unwrap();
        world.sleep(3 * SECOND).await;
        world.heal();
        setting.await.ok();
        match quota().await {
            50 => Ok(()),
            other => Err(format!("the quota was 10, then 50, and is now {other}")),
        }
    });
}

/// A scale has been put off until the stream's next commit. Without the fault, that comes two seconds later.
#[test]
fn a_stream_is_not_scaled_after_autoscaling_has_been_turned_off() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, sized(3, 3)).await;
        let autoscale =
            Some(Autoscale { min_segments: 2, max_segments: 64, events_per_s: 50.0, react_s: 15 });
        let settings = StreamSettings { autoscale, ..StreamSettings::default() };
        let stream = rig.client.create_stream("scored", 2, settings).await.unwrap();
        let mut transaction = rig.client.begin(AGES).await.unwrap();
        for round in 0..80_u32 {
            for key in 100 * round..100 * (round + 1) {
                transaction.write(&stream, key.to_le_bytes(), b"score").await.unwrap();
            }
            transaction.flush().await.unwrap();
            world.sleep(ms(100)).await;
        }
        stream.configure(StreamSettings::default()).await.unwrap();
        let before = stream.map().await.unwrap().segments.len();
        if !has_fault {
            world.sleep(2 * SECOND).await;
        }
        transaction.commit().await.unwrap();
        world.sleep(5 * SECOND).await;
        match stream.map().await.unwrap().segments.len() {
            after if after == before => Ok(()),
            after => Err(format!("it went from {before} segments to {after}")),
        }
    });
}

/// The first answer is lost, so the drain is sent again after someone else has seen it and undrained the host.
#[test]
fn a_drain_whose_answer_is_lost_does_not_undo_an_undrain() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let (rig, node) = (start(world, sized(3, 3)).await, world.node("administrator"));
        let (env, hosts) = (node.env(), rig.deployment.hosts());
        let first =
            Client::connect_with(&env, &rig.deployment.host_addresses(), Default::default()).await.unwrap();
        let late = Impairment { delay: ms(100), ..Impairment::default() };
        hosts.iter().for_each(|host| world.impair(&host.node, &node, late));
        let drain = env.spawn(async move { first.drain_node(NodeRole::Host, "host-0", |_| {}).await });

        let is_draining = async || rig.client.status().await.unwrap().hosts[0].draining;
        while !is_draining().await {}
        hosts.iter().filter(|_| has_fault).for_each(|host| world.cut(&host.node, &node));
        rig.client.undrain_node(NodeRole::Host, "host-0").await.unwrap();
        world.sleep(3 * SECOND).await;
        world.heal();
        match (drain.await.map_err(|error| error.kind()), is_draining().await) {
            (Err(ErrorKind::Unknown), false) => Ok(()),
            other => Err(format!("the drain's answer, and whether the host is draining: {other:?}")),
        }
    });
}

#[test]
fn a_standby_that_could_not_take_over_does_not_make_the_cluster_whole() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, sized(3, 3)).await;
        let standby = standbys(&rig).await.swap_remove(0);
        let servers = rig.deployment.cluster.log_servers.iter().filter(|_| has_fault);
        servers.for_each(|server| world.cut(&standby.node, &server.node));
        let is_whole =
            world.env().timeout(10 * SECOND, rig.client.wait_until_whole(3, |_| {})).await.is_some();
        (is_whole != has_fault).then_some(()).ok_or(format!("it is called whole: {is_whole}"))
    });
}

#[test]
fn a_cluster_is_not_whole_while_a_removed_log_server_has_no_successor() {
    anabranch_world::World::run(0, async |world| {
        let rig = start(&world, sized(3, 3)).await;
        rig.client.drain_node(NodeRole::LogServer, "log-0", |_| {}).await.unwrap();
        rig.client.wait_until_whole(1, |_| {}).await.unwrap();
        rig.client.remove_node(NodeRole::LogServer, "log-0", |_| {}).await.unwrap();
        rig.deployment.cluster.log_servers[0].lose_for_good();
        let mut pending = Vec::new();
        let whole = rig.client.wait_until_whole(1, |now| pending = now.to_vec());
        assert_eq!(world.env().timeout(30 * SECOND, whole).await, None);
        assert!(pending[0].contains("2 of 3 copies"), "{pending:?}");
    });
}

#[test]
fn a_drain_is_refused_if_it_leaves_no_quorum_to_hosts_with_more_copies_than_the_controllers() {
    anabranch_world::World::run(0, async |world| {
        let mut tuning = sized(3, 5);
        tuning.host.log.copies = 5;
        let rig = start(&world, tuning).await;
        let drain = |name| rig.client.drain_node(NodeRole::LogServer, name, |_| {});
        drain("log-0").await.unwrap();
        drain("log-1").await.unwrap();
        let third = world.env().timeout(30 * SECOND, drain("log-2")).await.expect("it is refused at once");
        assert!(third.unwrap_err().to_string().contains("a quorum needs log servers on 3 machines"));
    });
}
