//! One log goes back to before its last takeover, in a way that the log servers' marks do not show. The controller and
//! a container then disagree about which orders there have been. So do a deposed leader and a container in a sound cluster.

use std::cell::Cell;
use std::sync::Arc;

use anabranch_model::{KeyHash, LogId, Result, Segment};
use anabranch_registry::Location;
use anabranch_registry::records::{LogRecord, Salvage};
use anabranch_sim::pipeline::Tuning;
use anabranch_sim::{Chance, Process};
use anabranch_world::{Conditions, Impairment, World};
use futures::future::join_all;

use crate::log_hazards::truncated_since_backup::salvage;
use crate::rig::{AGES, Rig, SECOND};

async fn commit(rig: &Rig) -> Result<()> {
    let mut transaction = rig.client.begin(AGES).await?;
    transaction.write(&rig.stream, "key", "event").await?;
    transaction.commit().await.map(drop)
}

async fn restart(rig: &Rig, processes: &[Arc<Process>]) {
    processes.iter().for_each(|process| process.crash());
    processes.iter().for_each(Process::start);
    rig.world.sleep(20 * SECOND).await;
}

/// With `--believe-after`, a takeover does not ask the log servers about later ledgers, and only the orders show the loss.
fn set_back(seed: u64, is_controllers: bool) {
    for believe_after in [None, Some(AGES)] {
        let mut tuning = Tuning::default();
        (tuning.host.log.believe_after, tuning.controller.log.believe_after) = (believe_after, believe_after);
        set_back_in(tuning, seed, is_controllers);
    }
}

fn set_back_in(tuning: Tuning, seed: u64, is_controllers: bool) {
    World::run(seed, async |world| {
        // A takeover that finds the later ledger leaves the log without an owner, so what needs that log waits.
        let is_unowned = tuning.host.log.believe_after.is_none();
        let rig = Rig::start(&world, tuning, 1).await;
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let (log, owners) = match is_controllers {
            true => (LogId::Controller, rig.deployment.controllers.clone()),
            false => (LogId::Container(rig.segments().await[0].container), rig.deployment.hosts()),
        };
        let record = async || registry.get_patiently::<LogRecord>(&log).await.unwrap().unwrap();
        commit(&rig).await.unwrap();
        world.sleep(5 * SECOND).await;
        let old = record().await.value;
        restart(&rig, &owners).await;
        for _ in 0..3 {
            commit(&rig).await.unwrap();
        }
        world.sleep(5 * SECOND).await;

        owners.iter().for_each(|process| process.crash());
        rig.deployment.cluster.make_keepers_forget().await;
        let newest = record().await;
        let set_back = LogRecord { owner: newest.value.owner, ..old };
        registry.swap(&log, Some(newest.revision), &set_back).await.unwrap();
        restart(&rig, &owners).await;

        let nodes = [rig.deployment.hosts(), rig.deployment.controllers.clone()].concat();
        for _ in 0..2 {
            let created = rig.client.create_stream("fresh", 1, Default::default());
            let created = world.env().timeout(60 * SECOND, created).await.map(|it| it.map(drop));
            let committed = world.env().timeout(60 * SECOND, commit(&rig)).await;
            if is_unowned && is_controllers {
                assert_eq!((created, committed), (None, None));
                assert!(registry.get::<Salvage>(Salvage::KEY).await.unwrap().is_some());
            } else {
                let refusal = created.expect("a creation hangs").expect_err("a stream's ids were used again");
                assert!(refusal.to_string().contains("read-only"), "{refusal}");
                assert!(
                    committed.is_some_and(|it| it.is_err()),
                    "a commit was answered that can never be merged"
                );
            }
            let written = world.env().timeout(60 * SECOND, rig.write(1, 10)).await;
            assert!(written.map_or(is_unowned, |it| it.is_err()), "an event was acknowledged");
            let whole = world.env().timeout(10 * SECOND, rig.client.wait_until_whole(1, |_| {})).await;
            assert!(whole.is_none(), "{whole:?}");
            restart(&rig, &nodes).await;
        }
    });
}

#[test]
fn a_cluster_takes_nothing_more_once_a_container_has_orders_that_the_controllers_log_lacks() {
    (0..5).for_each(|seed| set_back(seed, true));
}

#[test]
fn a_cluster_takes_nothing_more_once_a_container_has_lost_orders_that_it_had_accepted() {
    (0..5).for_each(|seed| set_back(seed, false));
}

/// One container's log goes back while commits go to another. The leader's word is slow to reach the registry, so it leads
/// on for a while. Gives the number of commits that were acknowledged after it had made the cluster read-only.
fn late_commits(seed: u64, unmerged_bytes: u64) -> u32 {
    let mut tuning = Tuning::default();
    (tuning.host.log.believe_after, tuning.controller.limits.unmerged_bytes) = (Some(AGES), unmerged_bytes);
    World::run(seed, async |world| {
        let rig = Rig::start(&world, tuning, 3).await;
        world.set_conditions(Conditions::default());
        let commit_to = async |segment: Segment| {
            let mut keys = (0u32..).map(|key| key.to_string());
            let key = keys.find(|key| segment.range.contains(KeyHash::of(key.as_bytes()))).unwrap();
            let mut transaction = rig.client.begin(AGES).await?;
            transaction.write(&rig.stream, key, "event").await?;
            transaction.commit().await
        };
        let [victim, other, _] = rig.segments().await[..] else { panic!("there are three segments") };
        let (log, owner) = (LogId::Container(victim.container), rig.owner_of(victim.container).await);
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let record = async || registry.get_patiently::<LogRecord>(&log).await.unwrap().unwrap();
        let old = record().await.value;
        restart(&rig, std::slice::from_ref(&owner)).await;
        commit_to(victim).await.unwrap();

        let (leader, late) = (rig.leader().await, |delay| Impairment { delay, ..Impairment::default() });
        for server in &rig.deployment.cluster.log_servers {
            world.impair(&leader.node, &server.node, late(SECOND / 250));
        }
        world.impair(&leader.node, &world.node("registry"), late(SECOND / 2));
        let (is_read_only, acknowledged) = (Cell::new(false), [Cell::new(0), Cell::new(0)]);
        let commit_for_ever = async |_| {
            while commit_to(other).await.is_ok() {
                acknowledged[usize::from(is_read_only.get())].update(|it| it + 1);
            }
        };
        let set_back = async {
            world.sleep(SECOND).await;
            rig.deployment.cluster.make_keepers_forget().await;
            let newest = record().await;
            let set_back = LogRecord { owner: newest.value.owner, ..old };
            registry.swap(&log, Some(newest.revision), &set_back).await.unwrap();
            owner.crash();
            while world.count("logs_out_of_step") == 0 {
                world.sleep(SECOND / 1000).await;
            }
            // Answers may be on their way.
            world.sleep(SECOND / 500).await;
            is_read_only.set(true);
        };
        let both = futures::future::join(set_back, join_all((0..16).map(commit_for_ever)));
        world.env().timeout(60 * SECOND, both).await;
        assert!(is_read_only.get() && acknowledged[0].get() > 0, "seed {seed} has not shown anything");
        acknowledged[1].get()
    })
}

#[test]
fn a_leader_that_has_just_made_the_cluster_read_only_acknowledges_no_commit_that_waited_for_room() {
    assert_eq!([0, 1, 2, 3].map(|seed| late_commits(seed, 1)), [0; 4]);
}

#[test]
fn a_leader_that_has_just_made_the_cluster_read_only_acknowledges_no_commit_that_waited_for_its_log() {
    assert_eq!([0, 1, 2, 3].map(|seed| late_commits(seed, 1 << 30)), [0; 4]);
}

/// The leader has acknowledged commits for a container that it cannot reach, when another's log proves to have gone back.
#[test]
fn commits_for_a_sound_container_are_salvaged_though_another_has_lost_orders() {
    for seed in 0..3 {
        let mut tuning = Tuning::default();
        (tuning.host.log.believe_after, tuning.controller.max_sick_hosts) = (Some(AGES), 0);
        World::run(seed, async |world| {
            let rig = Rig::start(&world, tuning, 3).await;
            world.set_conditions(Conditions::default());
            let begin = async |segment: Segment| {
                let mut keys = (0u32..).map(|key| key.to_string());
                let key = keys.find(|key| segment.range.contains(KeyHash::of(key.as_bytes()))).unwrap();
                let mut transaction = rig.client.begin(AGES).await.unwrap();
                transaction.write(&rig.stream, key, "event").await.unwrap();
                transaction.flush().await.unwrap();
                transaction
            };
            let [victim, sound, _] = rig.segments().await[..] else { panic!("there are three segments") };
            let (log, owner) = (LogId::Container(victim.container), rig.owner_of(victim.container).await);
            let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
            let record = async || registry.get_patiently::<LogRecord>(&log).await.unwrap().unwrap();
            let old = record().await.value;
            restart(&rig, std::slice::from_ref(&owner)).await;
            begin(victim).await.commit().await.unwrap();
            let mut transactions = join_all((0..5).map(|_| begin(sound))).await;
            world.sleep(5 * SECOND).await;

            let away = rig.owner_of(sound.container).await;
            rig.deployment.controllers.iter().for_each(|it| world.cut(&it.node, &away.node));
            for transaction in &mut transactions {
                rig.deployment.finish("a commit", transaction.commit()).await;
            }
            rig.deployment.cluster.make_keepers_forget().await;
            let newest = record().await;
            let set_back = LogRecord { owner: newest.value.owner, ..old };
            registry.swap(&log, Some(newest.revision), &set_back).await.unwrap();
            restart(&rig, &[owner]).await;
            assert!(world.count("logs_out_of_step") > 0);
            world.heal();
            world.sleep(20 * SECOND).await;
            assert_eq!(rig.deployment.finish("salvaging", salvage(&rig.stream)).await, 5, "seed {seed}");
        });
    }
}

/// Freezes leaders and hosts under load. Gives how often a leader heard of orders that it had not sent.
fn depose_unawares(seed: u64) -> u64 {
    World::run(seed, async |world| {
        let (rig, mut rng) = (Rig::start(&world, Tuning::default(), 3).await, world.rng());
        let (cluster, hosts) = (&rig.deployment.cluster, rig.deployment.hosts());
        let commit_for_ever = async || loop {
            commit(&rig).await.ok();
            world.sleep(SECOND / 10).await;
        };
        let depose = async {
            for _ in 0..6 {
                let victim = if rng.u8(..3) > 0 { rig.leader().await } else { rng.pick(&hosts) };
                let others = cluster.processes().into_iter().filter(|it| it.name() != victim.name());
                // Orders for this host pile up, and are sent again when the victim wakes.
                world.cut(&victim.node, &rng.pick(&hosts).node);
                world.sleep(SECOND / 2).await;
                victim.node.pause_after(rng.u64(1..200)).await;
                world.heal();
                // It may hear from hosts again before it can learn of its successor from anyone else.
                let informers = others.filter(|it| hosts.iter().all(|host| host.name() != it.name()));
                if rng.bool() {
                    informers.for_each(|it| world.cut(&victim.node, &it.node));
                }
                world.sleep(SECOND * rng.u32(2..6)).await;
                if rng.bool() {
                    let host = rng.pick(&hosts);
                    if host.name() != victim.name() {
                        host.crash();
                        host.start();
                    }
                }
                victim.node.resume();
                world.sleep(2 * SECOND).await;
                world.heal();
                world.sleep(2 * SECOND).await;
            }
        };
        tokio::select! {
            biased;
            () = depose => {}
            _ = futures::future::join(commit_for_ever(), commit_for_ever()) => {}
        }
        let status = rig.deployment.finish("status", rig.client.status()).await;
        assert_eq!((status.read_only, world.count("logs_out_of_step")), (None, 0), "seed {seed}");
        rig.deployment.finish("a write", rig.write(3, 10)).await;
        world.count("answer_out_of_step")
    })
}

#[test]
fn a_leader_that_has_been_deposed_unawares_does_not_make_the_cluster_read_only() {
    let doubts: u64 = (0..8).map(depose_unawares).sum();
    assert!(doubts > 0, "no deposed leader heard of its successor's orders");
}
