//! The registry goes back, and no log server that runs on it has seen what it lacks.

use std::sync::Arc;

use anabranch_model::{LogId, Result, TxnId};
use anabranch_registry::Location;
use anabranch_registry::records::LogRecord;
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};
use crate::scene::{LOG, Scene, append, contents};

/// A ledger's servers all go down just before the backup, and are the first to start after the restore.
fn restore_beside_servers_that_were_down(has_witness: bool) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 6).await;
        let servers = &scene.cluster.log_servers;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let record = registry.get_patiently::<LogRecord>(&LOG).await.unwrap().unwrap().value;
        let members = Vec::from_iter(record.ledgers.last().unwrap().servers().cloned());
        let (members, others): (Vec<_>, Vec<_>) = servers.iter().partition(|it| members.contains(&it.name()));
        let backup = scene.cluster.registry_store.copy();
        members.iter().for_each(|server| server.crash());
        for _ in 0..10 {
            append(&log, "since the backup").await;
            world.sleep(SECOND).await;
        }
        drop(log);

        scene.cluster.processes().iter().for_each(|process| process.crash());
        world.env().count("fault_registry_restored");
        scene.cluster.registry_store.restore(&backup);
        scene.cluster.processes()[0].start();
        members.iter().for_each(|server| server.start());
        if has_witness {
            world.sleep(SECOND).await;
            others[0].start();
            world.sleep(5 * SECOND).await;
            return assert!(world.count("log_server_found_registry_stale") > 0);
        }
        if let Ok(log) = scene.take_over(&scene.client("successor").await, 2, 60 * SECOND).await {
            panic!("it went on, with {} of 11 acknowledged entries", contents(&log).await.len());
        }
    });
}

#[test]
#[should_panic(expected = "it went on, with 1 of 11 acknowledged entries")] // Known bug 73
fn a_takeover_does_not_go_on_from_a_stale_registry_with_servers_that_were_down_since_the_backup() {
    restore_beside_servers_that_were_down(false);
}

/// So an operator who starts every log server before any owner is warned in time.
#[test]
fn control_a_server_that_ran_since_the_backup_refuses_the_registry_after_others_have_accepted_it() {
    restore_beside_servers_that_were_down(true);
}

async fn commit(rig: &Rig) -> Result<TxnId> {
    let mut transaction = rig.client.begin(AGES).await?;
    transaction.write(&rig.stream, "key", "event").await?;
    transaction.commit().await.map(|_| transaction.id())
}

async fn restart(rig: &Rig, processes: &[Arc<Process>]) {
    processes.iter().for_each(|process| process.crash());
    processes.iter().for_each(Process::start);
    rig.world.sleep(20 * SECOND).await;
}

/// The controller's log may lose one commit, which a container has merged. Another is then made, if it can be, while that
/// container is out of the controllers' reach. Gives that one, and what becomes of it once they are in touch again.
fn commit_before_the_first_answer(goes_back: bool, leader_changes: bool) -> Option<(Result<()>, usize)> {
    World::run(0, async |world| {
        // A sweep goes to every container, so the others would give the loss away.
        let mut tuning = Tuning::default();
        tuning.controller.sweep_interval = AGES;
        let rig = Rig::start(&world, tuning, 1).await;
        let (controllers, owner) = (&rig.deployment.controllers, rig.segments().await[0].container);
        let owner = rig.owner_of(owner).await;
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let record = async || registry.get_patiently::<LogRecord>(&LogId::Controller).await.unwrap().unwrap();
        world.sleep(5 * SECOND).await;
        let old = record().await.value;
        restart(&rig, controllers).await;
        commit(&rig).await.unwrap();
        world.sleep(5 * SECOND).await;

        controllers.iter().for_each(|controller| controller.crash());
        let newest = record().await;
        let set_back = LogRecord { owner: newest.value.owner, ..old };
        if goes_back {
            registry.swap(&LogId::Controller, Some(newest.revision), &set_back).await.unwrap();
        }
        controllers.iter().for_each(|controller| world.cut(&controller.node, &owner.node));
        rig.deployment.hosts().iter().for_each(|host| world.cut(&host.node, &world.node("registry")));
        restart(&rig, controllers).await;
        let txn = world.env().timeout(60 * SECOND, commit(&rig)).await?.ok()?;
        if leader_changes {
            restart(&rig, controllers).await;
        }
        world.heal();
        world.sleep(20 * SECOND).await;
        assert_eq!(world.count("logs_out_of_step") > 0, goes_back, "whether the cluster is read-only");
        let merged = rig.await_merges(txn).await.map(drop);
        let mut reader = rig.stream.reader(Default::default()).await.unwrap();
        let mut events = 0;
        while let Some(Ok(Some(batch))) = world.env().timeout(10 * SECOND, reader.next_batch()).await {
            events += batch.len();
        }
        Some((merged, events))
    })
}

#[test]
#[should_panic(expected = "an acknowledged commit is lost")] // Known bug 73
fn no_commit_is_lost_that_is_made_before_a_container_has_shown_the_controllers_log_to_be_old() {
    if let Some((merged, events)) = commit_before_the_first_answer(true, false) {
        assert_eq!(events, 2, "an acknowledged commit is lost: {merged:?}");
    }
}

#[test]
fn a_leader_does_not_count_as_merged_an_order_that_its_predecessor_never_sent() {
    if let Some((Ok(()), events)) = commit_before_the_first_answer(true, true) {
        assert_eq!(events, 2, "a commit that was never merged is called readable");
    }
}

#[test]
fn control_a_commit_that_is_made_before_the_first_answer_is_merged_if_no_log_has_gone_back() {
    for leader_changes in [false, true] {
        assert_eq!(commit_before_the_first_answer(false, leader_changes), Some((Ok(()), 2)));
    }
}
