//! The registry is lost, and `anabranch rebuild` either loses nothing, or says why it might and changes nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_model::{NodeName, Result};
use anabranch_rebuild::Rebuilt;
use anabranch_registry::embedded::MemoryStore;
use anabranch_registry::rebuild::RebuildPlan;
use anabranch_sim::pipeline::Tuning;
use anabranch_sim::{Credential, Process};
use anabranch_wire::calls::events::GetRoutes;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::{DiskCopy, World};

use crate::rig::{AGES, Rig, SECOND, tiering_soon};

const KEYS: u32 = 20;

/// Each round has twice [`KEYS`] events.
async fn work(rig: &Rig, rounds: usize) {
    for _ in 0..rounds {
        rig.world.sleep(SECOND).await;
        rig.deployment.finish("a commit", rig.commit(&mut rig.begin_filled(AGES, KEYS).await)).await;
        rig.deployment.finish("a write", rig.write(KEYS, 1000)).await;
    }
}

async fn busy_cluster(world: &World, mut tuning: Tuning, log_servers: usize) -> Rig {
    (tuning.shape.log_servers, tuning.shape.file_bytes, tuning.shape.budget_bytes) =
        (log_servers, 32 << 10, 4 << 20);
    let rig = Rig::start(world, tuning, 3).await;
    work(&rig, 3).await;
    rig
}

fn lose_registry(rig: &Rig) -> MemoryStore {
    rig.deployment.cluster.replace_registry(&MemoryStore::default())
}

async fn rebuild(rig: &Rig, lost: &[usize], accepts_loss: bool) -> Result<Rebuilt> {
    let lost = BTreeSet::<NodeName>::from_iter(lost.iter().map(|it| format!("log-{it}").parse().unwrap()));
    rig.deployment.rebuild(&lost, accepts_loss).await
}

/// The cluster takes one more round, and then has all of so many.
async fn require_rounds(rig: &Rig, rounds: usize) {
    work(rig, 1).await;
    assert_eq!(rig.audit().await, (rounds + 1) * 2 * KEYS as usize);
}

fn disks(rig: &Rig) -> Vec<DiskCopy> {
    rig.deployment.cluster.log_servers.iter().map(|it| it.node.disk().copy()).collect()
}

fn put_in(rig: &Rig, disks: &[DiskCopy]) {
    for (server, disk) in rig.deployment.cluster.log_servers.iter().zip(disks) {
        server.lose_power();
        server.node.disk().restore(disk);
        server.start();
    }
}

/// Gives the reason.
async fn require_refusal(rig: &Rig, lost: &[usize]) -> String {
    rig.deployment.hosts().iter().for_each(|it| it.crash());
    rig.world.sleep(10 * SECOND).await;
    let before = (disks(rig), rig.deployment.backend.objects());
    let refusal = rebuild(rig, lost, false).await.expect_err("it was rebuilt").to_string();
    assert!(
        (disks(rig), rig.deployment.backend.objects()) == before,
        "it has changed something, and said: {refusal}"
    );
    assert_eq!(RebuildPlan::find(&rig.deployment.registry()).await, Ok(None));
    rig.deployment.hosts().iter().for_each(Process::start);
    refusal
}

#[test]
fn a_cluster_goes_on_with_every_event_and_an_open_transaction_though_no_one_restarts_its_nodes() {
    World::run(0, async |world| {
        let rig = busy_cluster(&world, tiering_soon(), 5).await;
        let mut open = rig.begin_filled(AGES, 2 * KEYS).await;
        lose_registry(&rig);
        let rebuilt = rebuild(&rig, &[], false).await.unwrap();
        let cluster = rig.deployment.cluster.id;
        assert_eq!(rebuilt, Rebuilt { cluster, was_done: false, is_read_only: false, warnings: Vec::new() });
        rig.deployment.finish("a commit", rig.commit(&mut open)).await;
        assert_eq!(rebuild(&rig, &[], false).await, Ok(Rebuilt { was_done: true, ..rebuilt }));
        require_rounds(&rig, 4).await;
    });
}

#[test]
fn a_power_cut_at_any_step_of_a_rebuild_loses_nothing_whether_or_not_the_new_registry_outlasts_it() {
    for step in 0.. {
        let was_done = World::run(step, async |world| {
            let rig = busy_cluster(&world, tiering_soon(), 3).await;
            let cluster = &rig.deployment.cluster;
            lose_registry(&rig);
            world.sleep(10 * SECOND).await;
            world.set_conditions(Default::default());
            let cut_off = world.node("registry").pause_after(6 * step + 1);
            let was_done = tokio::select! {
                biased;
                rebuilt = rebuild(&rig, &[], false) => rebuilt.map(|_| true).unwrap(),
                () = cut_off => false,
            };
            cluster.processes().iter().for_each(|it| it.lose_power());
            world.node("registry").resume();
            if step % 3 == 0 {
                lose_registry(&rig);
            }
            cluster.processes().iter().for_each(Process::start);
            rebuild(&rig, &[], false).await.unwrap();
            require_rounds(&rig, 3).await;
            was_done
        });
        if was_done {
            return assert!(step > 10, "only {step} steps were tried");
        }
    }
}

#[test]
fn a_rebuild_waits_for_a_silent_log_server_and_does_without_one_that_is_named_as_lost() {
    World::run(0, async |world| {
        let rig = busy_cluster(&world, Tuning::default(), 4).await;
        let absent = &rig.deployment.cluster.log_servers[1];
        lose_registry(&rig);
        absent.crash();
        let refusal = require_refusal(&rig, &[]).await;
        assert!(refusal.contains("have not answered with their disks: log-1."), "{refusal}");
        assert!(require_refusal(&rig, &[1, 7]).await.contains("--lost names log-7"));
        rebuild(&rig, &[1], false).await.unwrap();
        work(&rig, 1).await;

        absent.start();
        world.sleep(5 * SECOND).await;
        assert!(world.count("log_server_refused_a_registry") > 0, "a disk that was given up has come back");
        absent.lose_power();
        absent.node.disk().wipe();
        absent.start();
        rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(1, |_| {})).await;
        require_rounds(&rig, 4).await;
    });
}

#[test]
fn a_rebuild_refuses_two_lost_log_servers_and_the_old_registry_can_then_be_put_back() {
    World::run(0, async |world| {
        let rig = busy_cluster(&world, Tuning::default(), 5).await;
        let (old, absent) = (lose_registry(&rig), &rig.deployment.cluster.log_servers[..2]);
        absent.iter().for_each(|it| it.crash());
        let refusal = require_refusal(&rig, &[0, 1]).await;
        assert!(refusal.contains("log-0 is lost, log-1 is lost"), "{refusal}");
        absent.iter().for_each(Process::start);
        rig.deployment.cluster.replace_registry(&old);
        require_rounds(&rig, 3).await;
    });
}

/// The server that publishes the marks' total knows the most of the others, so each takes a turn at being the sound one.
#[test]
fn a_rebuild_refuses_two_old_disks_and_goes_on_once_the_right_ones_are_back() {
    for sound in 0..3 {
        World::run(0, async |world| {
            let rig = busy_cluster(&world, Tuning::default(), 3).await;
            let mut old = disks(&rig);
            work(&rig, 15).await;
            lose_registry(&rig);
            let right = disks(&rig);
            old[sound] = right[sound].clone();
            put_in(&rig, &old);
            let refusal = require_refusal(&rig, &[]).await;
            assert_eq!(refusal.matches("an old copy of its disk").count(), 2, "{refusal}");
            put_in(&rig, &right);
            rebuild(&rig, &[], false).await.unwrap();
            require_rounds(&rig, 18).await;
        });
    }
}

#[test]
fn a_rebuild_refuses_disks_that_have_all_gone_back_behind_the_storage() {
    World::run(0, async |world| {
        let rig = busy_cluster(&world, tiering_soon(), 3).await;
        let old = disks(&rig);
        work(&rig, 1).await;
        rig.await_tiering().await;
        lose_registry(&rig);
        put_in(&rig, &old);
        let refusal = require_refusal(&rig, &[]).await;
        assert!(refusal.contains("which is newer than the log servers' disks"), "{refusal}");
    });
}

#[test]
fn a_rebuild_refuses_other_storage_and_an_old_copy_of_its_own() {
    World::run(0, async |world| {
        let rig = busy_cluster(&world, tiering_soon(), 3).await;
        let (backend, old) = (&rig.deployment.backend, rig.deployment.backend.objects());
        work(&rig, 1).await;
        rig.await_tiering().await;
        lose_registry(&rig);
        for (objects, reason) in
            [(old, "so it may be an old copy"), (Default::default(), "is not the long-term storage")]
        {
            backend.swap_for(objects);
            let refusal = require_refusal(&rig, &[]).await;
            assert!(refusal.contains(reason), "{refusal}");
        }
    });
}

/// The controller's log is on the first three servers, and the containers' are on the others.
#[test]
fn logs_that_contradict_each_other_are_refused_or_can_only_be_read() {
    World::run(0, async |world| {
        let rig = busy_cluster(&world, Tuning::default(), 6).await;
        let (first, others) = rig.deployment.cluster.log_servers.split_at(3);
        for (owners, shunned) in
            [(rig.deployment.hosts().to_vec(), first), (rig.deployment.controllers.clone(), others)]
        {
            for owner in &owners {
                shunned.iter().for_each(|server| world.cut(&owner.node, &server.node));
            }
        }
        work(&rig, 1).await;
        let old = disks(&rig);
        work(&rig, 2).await;
        world.sleep(SECOND).await;
        lose_registry(&rig);
        put_in(&rig, &[&disks(&rig)[..3], &old[3..]].concat());
        let refusal = require_refusal(&rig, &[]).await;
        assert!(refusal.contains("orders, but by the controller's log"), "{refusal}");
        assert!(rebuild(&rig, &[], true).await.unwrap().is_read_only);
        let refusal = rig.write(1, 10).await.unwrap_err();
        assert!(refusal.to_string().contains("read-only"), "{refusal}");
    });
}

#[test]
fn the_old_registry_is_refused_for_good_as_soon_as_the_rebuild_has_ended() {
    World::run(0, async |world| {
        let rig = busy_cluster(&world, Tuning::default(), 3).await;
        let (cluster, old) = (&rig.deployment.cluster, lose_registry(&rig));
        rebuild(&rig, &[], false).await.unwrap();
        cluster.processes().iter().for_each(|it| it.lose_power());
        cluster.log_servers.iter().for_each(|it| it.node.disk().lose_file("mark"));
        let new = cluster.replace_registry(&old);
        cluster.processes().iter().for_each(Process::start);
        let mut round = std::pin::pin!(work(&rig, 1));
        assert!(world.env().timeout(60 * SECOND, &mut round).await.is_none(), "the old registry serves");
        cluster.replace_registry(&new);
        round.await;
        require_rounds(&rig, 4).await;
    });
}

#[test]
fn a_plan_is_not_finished_if_the_cluster_has_run_on_its_old_registry_meanwhile() {
    World::run(0, async |world| {
        let rig = busy_cluster(&world, Tuning::default(), 3).await;
        let (cluster, old) = (&rig.deployment.cluster, lose_registry(&rig));
        let interrupt = async {
            while world.next_count().await.1 != "rebuild_decided" {}
            cluster.log_servers.iter().for_each(|it| it.crash());
            world.sleep(SECOND).await;
        };
        tokio::select! {
            biased;
            () = interrupt => {}
            rebuilt = rebuild(&rig, &[], false) => panic!("{rebuilt:?}"),
        }
        let half_made = cluster.replace_registry(&old);
        cluster.log_servers.iter().for_each(Process::start);
        work(&rig, 1).await;

        cluster.replace_registry(&half_made);
        let admissions = world.count("registry_vouched_for");
        let failure = rebuild(&rig, &[], false).await.unwrap_err().to_string();
        assert_eq!(world.count("registry_vouched_for"), admissions, "a running node took it for its own");
        assert!(failure.contains("have not started: log-0, log-1, log-2"), "{failure}");
        lose_registry(&rig);
        rebuild(&rig, &[], false).await.unwrap();
        require_rounds(&rig, 4).await;
    });
}

/// The event is on one server alone, and is not acknowledged. The rebuild keeps it, so it must outlast that server.
#[test]
fn an_entry_that_a_rebuild_keeps_is_on_a_quorum_before_the_cluster_starts() {
    World::run(0, async |world| {
        let rig = busy_cluster(&world, Tuning::default(), 3).await;
        let servers = &rig.deployment.cluster.log_servers;
        servers[1..].iter().for_each(|it| it.crash());
        let mut writer = rig.stream.writer();
        let _unacknowledged = writer.write("key", "held by one server").await.unwrap();
        world.sleep(Duration::from_millis(200)).await;
        let holders =
            || servers.iter().filter(|it| it.node.disk().find(b"held by one server").is_some()).count();
        assert_eq!(holders(), 1);
        rig.deployment.hosts().iter().for_each(|it| it.crash());
        lose_registry(&rig);
        servers.iter().for_each(Process::start);
        rebuild(&rig, &[], false).await.unwrap();
        assert!(holders() >= 2);
    });
}

#[test]
fn tokens_outlast_the_registry_and_so_do_their_revocations() {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let rig = busy_cluster(&world, Tuning::default(), 3).await;
        let principal = anabranch_client::Principal { client: "alice".parse().unwrap(), grants: Vec::new() };
        let kept = rig.client.create_token(principal.clone()).await.unwrap();
        let revoked = rig.client.create_token(principal).await.unwrap();
        world.sleep(SECOND).await;
        let behind = [0, 2].map(|number| &rig.deployment.cluster.log_servers[number]);
        behind.iter().for_each(|it| world.cut(&it.node, &world.node("registry")));
        rig.client.revoke_token(revoked.hash().id()).await.unwrap();
        world.sleep(SECOND).await;
        lose_registry(&rig);
        behind.iter().for_each(|it| it.crash());
        world.heal();
        behind.into_iter().for_each(Process::start);
        rebuild(&rig, &[], false).await.unwrap();
        require_rounds(&rig, 3).await;
        for (token, is_good) in [(kept, true), (revoked, false)] {
            let (env, host) = (
                world.env().with_tls(Some(Credential::bearer(&token))),
                rig.deployment.host_addresses().remove(0),
            );
            let answer = Peer::new(&env, host, PeerSettings { cluster: None, rpc_timeout: SECOND })
                .call(&GetRoutes)
                .await;
            assert_eq!(answer.is_ok(), is_good);
        }
    });
}
