//! Long-term storage has stopped and the logs are full. What is left of the reserve is the way out.

use std::time::Duration;

use anabranch_http::page::Lookout;
use anabranch_model::{LogId, Result};
use anabranch_registry::Location;
use anabranch_sim::Credential;
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::control::{
    Attempt, Begin, GetStatus, ListGroups, ListStreams, ListTxns, NewRequestId, NodeRole,
};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::{Impairment, World};
use futures::future::try_join_all;

use crate::control::trial::*;
use crate::rig::{AGES, Rig, SECOND};

const BUDGET_BYTES: u64 = 2 << 20;

pub async fn fill_the_logs(world: &World) -> Rig {
    let rig = start(world, with_budget(BUDGET_BYTES, sized(3, 3))).await;
    fill(&rig).await;
    rig
}

async fn fill_with_events(rig: &Rig) {
    rig.deployment.set_storage(Conditions { write_bytes_per_s: Some(0), ..Conditions::default() }).await;
    while rig.world.env().timeout(30 * SECOND, rig.write(25, 4000)).await.is_some() {}
}

/// Until neither events nor the controller's ordinary records find room.
async fn fill(rig: &Rig) {
    let env = rig.world.env();
    fill_with_events(rig).await;
    while env.timeout(10 * SECOND, rig.stream.tail()).await.is_some() {}
    // The client's own `begin` would probe the leader meanwhile, and an administrator's probes use the reserve too.
    let leader = leader_of(rig).await;
    let begin = || Begin {
        attempt: Attempt(env.random()),
        timeout: SECOND,
        member: None,
        round: None,
        outlasts_keys: false,
    };
    while env.timeout(10 * SECOND, leader.call(&begin())).await.is_some() {}
}

pub async fn leader_of(rig: &Rig) -> Peer {
    let settings = PeerSettings { cluster: Some(rig.deployment.cluster.id), rpc_timeout: 3 * SECOND };
    Peer::new(&rig.world.env(), record_of(rig, LogId::Controller).await.owner.address, settings)
}

/// A pause of 200 ms is too short for a verdict, so nothing is taken over.
#[test]
fn a_full_cluster_recovers_though_its_hosts_have_hiccups_meanwhile() {
    without_and_with_the_fault(1, async |world, has_fault| {
        let rig = fill_the_logs(world).await;
        for host in rig.deployment.hosts().iter().cycle().take(600) {
            if has_fault {
                host.node.pause();
            }
            world.sleep(ms(200)).await;
            host.node.resume();
            world.sleep(2 * SECOND).await;
        }
        assert_eq!((world.count("container_moved"), world.count("controller_took_over")), (0, 1));
        rig.deployment.set_storage(Conditions::default()).await;
        require_progress(&rig).await
    });
}

/// These are the calls that a controller makes, as a node, for its status page and its metrics.
#[test]
fn an_administrator_can_delete_a_stream_on_a_full_log_though_the_status_page_has_been_open() {
    without_and_with_the_fault(1, async |world, has_fault| {
        world.set_tls(Credential::node());
        let (rig, env) = (fill_the_logs(world).await, world.env());
        let leader = leader_of(&rig).await;
        for _ in 0..600 {
            if has_fault {
                let groups = leader.call(&ListGroups { only: None });
                let (streams, transactions) = (leader.call(&ListStreams), leader.call(&ListTxns));
                let view = async { futures::join!(leader.call(&GetStatus), streams, groups, transactions) };
                env.timeout(3 * SECOND, view).await;
            }
            world.sleep(SECOND).await;
        }
        let deleted = env.timeout(TEN_MINUTES, rig.stream.delete()).await;
        deleted.map(Result::unwrap).ok_or("the deletion was not answered in 10 minutes".into())
    });
}

#[test]
fn an_administrator_can_list_streams_on_a_full_log_though_the_status_page_has_been_open() {
    without_and_with_the_fault(1, async |world, has_fault| {
        world.set_tls(Credential::node());
        let (rig, env) = (fill_the_logs(world).await, world.env());
        let page = Lookout::new(&env, Location::Embedded(world.node("registry").address(7400)).connect(&env));
        for _ in 0..if has_fault { 600 } else { 1 } {
            page.view().await.unwrap();
            world.sleep(SECOND).await;
        }
        env.timeout(TEN_MINUTES, rig.client.streams()).await.ok_or("no listing in 10 minutes")?.unwrap();

        rig.deployment.set_storage(Conditions::default()).await;
        require_progress(&rig).await?;
        assert_eq!(page.view().await.unwrap().contents.as_ref().unwrap().streams.len(), 1);
        Ok(())
    });
}

/// Its events fill the logs for all, and only another host can store them.
#[test]
fn a_full_cluster_recovers_though_one_host_does_not_get_its_storage_back() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = fill_the_logs(world).await;
        let host = rig.deployment.hosts().swap_remove(0);
        let stores = world.nodes().into_iter().filter(|it| has_fault && it.to_string().starts_with("files-"));
        stores.for_each(|store| world.cut(&store, &host.node));
        rig.deployment.set_storage(Conditions::default()).await;
        for _ in 0..40 {
            world.env().timeout(TEN_MINUTES, rig.write(25, 4000)).await.ok_or("a write waited")?.unwrap();
        }
        assert_eq!(world.count("host_found_sick") > 0, has_fault);
        require_progress(&rig).await
    });
}

/// Workers have gone on asking for transactions, until the leader turns them away.
async fn fill_the_logs_of_a_busy_secure_cluster(world: &World) -> Rig {
    world.set_tls(Credential::node());
    let (rig, env) = (fill_the_logs(world).await, world.env());
    let leader = leader_of(&rig).await;
    let begin = || Begin {
        attempt: Attempt(env.random()),
        timeout: SECOND,
        member: None,
        round: None,
        outlasts_keys: false,
    };
    while env.timeout(ms(10), leader.call(&begin())).await.is_none_or(|answer| answer.is_ok()) {}
    rig
}

#[test]
fn an_administrator_can_drain_a_host_on_a_full_log() {
    World::run(0, async |world| {
        let rig = fill_the_logs_of_a_busy_secure_cluster(&world).await;
        let host = rig.deployment.hosts()[0].name();
        rig.deployment.finish("a drain", rig.client.drain_node(NodeRole::Host, host.as_str(), |_| {})).await;
    });
}

/// A new leader sends a container no order until that has answered, which it cannot do while its log is full.
#[test]
fn an_administrator_can_delete_a_stream_on_a_full_log_after_the_leader_has_changed() {
    without_and_with_the_fault(2, async |world, has_fault| {
        world.set_tls(Credential::node());
        let rig = fill_the_logs(world).await;
        for controller in rig.deployment.controllers.iter().filter(|_| has_fault) {
            controller.crash();
            controller.start();
        }
        world.sleep(10 * SECOND).await;
        let deleted = world.env().timeout(TEN_MINUTES, rig.stream.delete()).await;
        deleted.map(Result::unwrap).ok_or("the deletion was not answered in 10 minutes".into())
    });
}

/// Deletes `count` empty streams, each after so many restarts of hosts, and then the one that fills the logs. Storage
/// returns once a deletion has had no answer in two minutes. Gives whether all were answered without that.
fn delete_streams_on_a_full_log(count: usize, restarts: usize) -> bool {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let (rig, env) = (start(&world, with_budget(BUDGET_BYTES, sized(3, 3))).await, world.env());
        let mut streams = Vec::new();
        for name in (0..count).map(|number| format!("empty-{number}")) {
            streams.push(rig.client.create_stream(&name, 3, Default::default()).await.unwrap());
        }
        fill(&rig).await;
        for stream in &streams {
            for host in rig.deployment.hosts().iter().cycle().take(restarts) {
                host.crash();
                host.start();
                world.sleep(2 * SECOND).await;
            }
            if env.timeout(120 * SECOND, stream.delete()).await.map(Result::unwrap).is_none() {
                rig.deployment.set_storage(Conditions::default()).await;
                rig.deployment.finish("the deletion, with storage back", stream.delete()).await;
                require_progress(&rig).await.unwrap();
                return false;
            }
        }
        env.timeout(120 * SECOND, rig.stream.delete()).await.map(Result::unwrap).is_some()
    })
}

#[test]
fn an_administrator_can_delete_many_streams_on_a_full_log() {
    assert!(delete_streams_on_a_full_log(60, 0), "a deletion waited for storage");
}

#[test]
fn an_administrator_can_go_on_deleting_streams_on_a_full_log_while_hosts_restart() {
    assert!(delete_streams_on_a_full_log(20, 20), "a deletion waited for storage");
}

/// The controller's log has servers of its own, so it goes on giving orders. Each waits for room in a call of its own.
#[test]
fn a_stream_can_be_deleted_on_a_full_log_behind_other_orders_that_wait_for_room() {
    without_and_with_the_fault(2, async |world, has_fault| {
        let (rig, env) = (start(world, with_budget(BUDGET_BYTES, sized(1, 6))).await, world.env());
        let (deployment, mut others) = (&rig.deployment, Vec::new());
        for (number, server) in deployment.cluster.log_servers.iter().enumerate() {
            let strangers = if number < 3 { deployment.controllers.clone() } else { deployment.hosts() };
            strangers.iter().for_each(|it| world.cut(&it.node, &server.node));
        }
        world.sleep(30 * SECOND).await;
        for name in (0..10).map(|number| format!("other-{number}")) {
            others.push(rig.client.create_stream(&name, 1, Default::default()).await.unwrap());
        }
        fill_with_events(&rig).await;
        while env.timeout(10 * SECOND, rig.stream.tail()).await.is_some() {}
        for stream in others.iter().filter(|_| has_fault) {
            assert!(env.timeout(SECOND, stream.tail()).await.is_none());
        }
        let deleted = env.timeout(TEN_MINUTES, rig.stream.delete()).await;
        deleted.map(Result::unwrap).ok_or("the deletion was not answered in 10 minutes".into())
    });
}

/// What the containers log for each deletion stays until their older events can be tiered.
#[test]
fn an_administrator_can_delete_hundreds_of_streams_on_a_full_log() {
    assert!(delete_streams_on_a_full_log(600, 0), "a deletion waited for storage");
}

/// Events that are in no object lie in files that are compacted, while log servers lose power at any point of that.
#[test]
fn no_event_is_lost_though_log_servers_lose_power_while_they_compact_their_files() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            world.set_tls(Credential::node());
            let (rig, env) = (start(&world, with_budget(BUDGET_BYTES, sized(3, 3))).await, world.env());
            let mut streams = Vec::new();
            for name in (0..120).map(|number| format!("empty-{number}")) {
                streams.push(rig.client.create_stream(&name, 3, Default::default()).await.unwrap());
            }
            let stopped = Conditions { write_bytes_per_s: Some(0), ..Conditions::default() };
            rig.deployment.set_storage(stopped).await;
            for _ in 0..300 {
                rig.write(1, 10).await.unwrap();
            }
            fill(&rig).await;
            let servers = Vec::from_iter(rig.deployment.cluster.surviving_log_servers().cloned());
            servers.iter().for_each(|server| server.node.disk().slow_writes(ms(3)));
            let cut_power = async {
                loop {
                    let compacted = world.count("journal_entry_copied");
                    while world.count("journal_entry_copied") == compacted {
                        world.sleep(ms(1)).await;
                    }
                    world.sleep(Duration::from_micros(env.random() % 8000)).await;
                    let first = env.random() as usize % servers.len();
                    for server in servers.iter().cycle().skip(first).take(1 + env.random() as usize % 3) {
                        server.lose_power();
                        server.start();
                    }
                }
            };
            let delete = async {
                for stream in &streams {
                    env.timeout(60 * SECOND, stream.delete()).await.expect("a deletion waited").unwrap();
                }
            };
            tokio::select! {
                biased;
                () = delete => {}
                () = cut_power => {}
            }
            let compacted = world.count("journal_file_compacted");
            assert!(compacted >= 10, "only {compacted} files were compacted");
            // The hosts' caches go too, so every event must come from the log.
            for process in servers.iter().cloned().chain(rig.deployment.hosts()) {
                process.lose_power();
                process.start();
            }
            rig.deployment.set_storage(Conditions::default()).await;
            require_progress(&rig).await.unwrap();
            assert!(rig.audit().await > 300);
        });
    }
}

#[test]
fn an_administrator_can_rotate_the_key_on_a_full_log() {
    World::run(0, async |world| {
        let rig = fill_the_logs_of_a_busy_secure_cluster(&world).await;
        rig.deployment.finish("a rotation", rig.client.rotate_key()).await;
    });
}

/// Each restart needs a move.
async fn restart_hosts_and_require_a_write(rig: &Rig) {
    for host in rig.deployment.hosts().iter().cycle().take(600) {
        host.crash();
        host.start();
        rig.world.sleep(2 * SECOND).await;
    }
    assert!(rig.world.count("container_moved") >= 600);
    rig.deployment.set_storage(Conditions::default()).await;
    rig.world.env().timeout(TEN_MINUTES, rig.write(KEYS, 10)).await.expect("no write in 10 minutes").unwrap();
}

async fn start_with_files(world: &World, budget_bytes: u64, files: u64) -> Rig {
    let mut tuning = with_budget(budget_bytes, sized(3, 3));
    tuning.shape.file_bytes = budget_bytes / files;
    start(world, tuning).await
}

/// They add about 7 KB to the controller's snapshot, and a quarter of that to its log.
async fn begin_a_hundred(rig: &Rig, leader: &Peer) -> Result<()> {
    let (env, timeout) = (rig.world.env(), 24 * AGES);
    let begin =
        || Begin { attempt: Attempt(env.random()), timeout, member: None, round: None, outlasts_keys: false };
    try_join_all((0..100).map(|_| leader.call(&begin()))).await.map(drop)
}

/// The controller's snapshot takes about 180 KB.
fn restart_hosts_on_a_full_log_with_a_large_snapshot(budget_bytes: u64, files: u64) {
    World::run(0, async |world| {
        let rig = start_with_files(&world, budget_bytes, files).await;
        let leader = leader_of(&rig).await;
        for _ in 0..25 {
            begin_a_hundred(&rig, &leader).await.unwrap();
        }
        fill(&rig).await;
        restart_hosts_and_require_a_write(&rig).await;
    });
}

#[test]
fn the_reserve_is_reused_though_the_controllers_snapshot_takes_a_ninth_of_the_budget() {
    restart_hosts_on_a_full_log_with_a_large_snapshot(1536 << 10, 32);
}

#[test]
fn the_reserve_is_reused_though_the_controllers_snapshot_takes_a_sixth_of_the_budget() {
    restart_hosts_on_a_full_log_with_a_large_snapshot(1024 << 10, 32);
}

#[test]
fn the_reserve_is_reused_though_the_controllers_snapshot_takes_nearly_a_quarter_of_the_budget() {
    restart_hosts_on_a_full_log_with_a_large_snapshot(768 << 10, 32);
}

/// The manifests leave room for eight.
#[test]
fn the_reserve_is_reused_in_a_journal_of_the_fewest_files() {
    restart_hosts_on_a_full_log_with_a_large_snapshot(2304 << 10, 9);
}

#[test]
fn the_reserve_is_reused_though_the_controllers_state_grows_after_events_have_filled_the_log() {
    World::run(0, async |world| {
        let (rig, env) = (start_with_files(&world, 1 << 20, 32).await, world.env());
        let leader = leader_of(&rig).await;
        fill_with_events(&rig).await;
        while env.timeout(10 * SECOND, begin_a_hundred(&rig, &leader)).await == Some(Ok(())) {}
        restart_hosts_and_require_a_write(&rig).await;
    });
}

/// Lost packets draw out the sending of each snapshot, so events that cannot be tiered come to lie in all its files.
/// Whether they do depends on the seed.
#[test]
fn the_reserve_is_reused_though_events_lie_all_through_a_snapshot_of_nearly_a_quarter_of_the_budget() {
    for seed in 0..6 {
        World::run(seed, async |world| {
            let (rig, env) = (start_with_files(&world, 768 << 10, 32).await, world.env());
            let leader = leader_of(&rig).await;
            let stopped = Conditions { write_bytes_per_s: Some(0), ..Conditions::default() };
            rig.deployment.set_storage(stopped).await;
            let lossy = Impairment { loss_chance: 0.1, ..Impairment::default() };
            for server in world.nodes().iter().filter(|it| it.name().starts_with("log-")) {
                rig.deployment.controllers.iter().for_each(|it| world.impair(&it.node, server, lossy));
            }
            let grow = async {
                for _ in 0..25 {
                    if env.timeout(10 * SECOND, begin_a_hundred(&rig, &leader)).await != Some(Ok(())) {
                        break;
                    }
                }
            };
            let write = async {
                loop {
                    rig.write(1, 10).await.unwrap();
                }
            };
            tokio::select! {
                biased;
                () = grow => {}
                () = write => {}
            }
            world.heal();
            fill(&rig).await;
            restart_hosts_and_require_a_write(&rig).await;
        });
    }
}

/// The worker gives up on each renewal after five seconds. Without the fault it waits for its first.
#[test]
fn a_stream_can_be_deleted_on_a_full_log_without_security_though_a_worker_has_kept_renewing() {
    without_and_with_the_fault(1, async |world, has_fault| {
        let (rig, env) = (start(world, with_budget(BUDGET_BYTES, sized(3, 3))).await, world.env());
        let transaction = rig.client.begin(AGES).await.unwrap();
        fill(&rig).await;
        let (deadline, end) =
            (if has_fault { 5 * SECOND } else { TEN_MINUTES }, world.elapsed() + TEN_MINUTES);
        while world.elapsed() < end {
            env.timeout(deadline, transaction.renew(AGES)).await;
            world.sleep(SECOND).await;
        }
        let deleted = env.timeout(TEN_MINUTES, rig.stream.delete()).await;
        deleted.map(Result::unwrap).ok_or("the deletion was not answered in 10 minutes".into())
    });
}

#[test]
fn a_full_cluster_recovers_though_very_many_request_ids_were_asked_for_before_hosts_restarted() {
    without_and_with_the_fault(1, async |world, has_fault| {
        let rig = fill_the_logs(world).await;
        let leader = leader_of(&rig).await;
        for _ in 0..if has_fault { 300 } else { 1 } {
            (0..1000).for_each(|_| drop(leader.call(&NewRequestId)));
            world.sleep(SECOND).await;
        }
        for host in rig.deployment.hosts().iter().cycle().take(10) {
            host.crash();
            host.start();
            world.sleep(2 * SECOND).await;
        }
        rig.deployment.set_storage(Conditions::default()).await;
        require_progress(&rig).await
    });
}
