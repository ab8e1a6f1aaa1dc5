//! The registry goes back, and no log server that runs on it has seen what it lacks.

use std::sync::Arc;

use anabranch_ledger::{LogSettings, Parts};
use anabranch_model::{LogId, Lsn, Result, TxnId};
use anabranch_registry::Location;
use anabranch_registry::embedded::MemoryStore;
use anabranch_registry::records::{LogRecord, LogServerRecord};
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::{Impairment, World};

use crate::log_hazards::scene::{self, LOG, Moment, Scene, append, contents, with_early_backups};
use crate::rig::{AGES, Rig, SECOND};

/// The runbook's cure must work, though some servers have run on the stale registry.
async fn put_back(scene: &Scene, newest: &MemoryStore) {
    let (cluster, refusals) = (&scene.cluster, || scene.world.count("log_server_found_registry_stale"));
    let refusals_before = refusals();
    cluster.processes().iter().for_each(|process| process.crash());
    cluster.registry_store.restore(newest);
    cluster.processes()[0].start();
    cluster.log_servers.iter().for_each(|server| server.start());
    scene.world.sleep(5 * SECOND).await;
    assert_eq!(refusals(), refusals_before, "the newest registry is refused");
    assert_eq!(contents(&scene.own(&scene.client("successor").await, 2).await).await.len(), 11);
}

/// A ledger's servers all go down just before the backup, and are the first to start after the restore.
fn restore_beside_servers_that_were_down(has_witness: bool) {
    restore_beside_servers_that_were_away(false, has_witness);
}

fn restore_beside_servers_that_were_away(keep_running: bool, has_witness: bool) {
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
        if keep_running {
            for other in ["registry", "owner"].map(|name| world.node(name)) {
                members.iter().for_each(|server| world.cut(&server.node, &other));
            }
        } else {
            members.iter().for_each(|server| server.crash());
        }
        for _ in 0..10 {
            append(&log, "since the backup").await;
            world.sleep(SECOND).await;
        }
        drop(log);

        let is_spared =
            |it: &Process| keep_running && members.iter().any(|member| member.name() == it.name());
        scene.cluster.processes().iter().filter(|it| !is_spared(it)).for_each(|process| process.crash());
        world.env().count("fault_registry_restored");
        let newest = scene.cluster.registry_store.copy();
        scene.cluster.registry_store.restore(&backup);
        scene.cluster.processes()[0].start();
        match keep_running {
            true => world.heal(),
            false => members.iter().for_each(|server| server.start()),
        }
        if has_witness {
            world.sleep(SECOND).await;
            others[0].start();
            world.sleep(5 * SECOND).await;
            assert!(world.count("log_server_found_registry_stale") > 0);
            return put_back(&scene, &newest).await;
        }
        match scene.take_over(&scene.client("successor").await, 2, 60 * SECOND).await {
            Ok(log) => panic!("it went on, with {} of 11 acknowledged entries", contents(&log).await.len()),
            Err(why) => assert!(why.contains("may have gone on with"), "{why}"),
        }
        put_back(&scene, &newest).await;
    });
}

#[test]
fn a_takeover_does_not_go_on_from_a_stale_registry_with_servers_that_were_down_since_the_backup() {
    restore_beside_servers_that_were_down(false);
}

#[test]
fn a_takeover_does_not_go_on_from_a_stale_registry_with_servers_that_were_cut_off_since_the_backup() {
    restore_beside_servers_that_were_away(true, false);
}

/// The ledger's three servers are the only ones at the backup, and are down when three new ones are started.
#[test]
fn a_takeover_does_not_go_on_from_a_stale_registry_that_lacks_the_servers_which_the_log_went_on_with() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (cluster, log) = (&scene.cluster, scene.own(&scene.client("owner").await, 1).await);
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        cluster.log_servers.iter().for_each(|server| server.crash());
        let backup = cluster.registry_store.copy();
        ["log-3", "log-4", "log-5"].iter().for_each(|name| drop(scene.add_server(name, name)));
        let has_gone_on = world.env().timeout(30 * SECOND, append(&log, "since the backup")).await.is_some();
        drop(log);

        cluster.processes().iter().for_each(|process| process.crash());
        cluster.registry_store.restore(&backup);
        cluster.processes()[0].start();
        cluster.log_servers.iter().for_each(|server| server.start());
        if let Ok(log) = scene.take_over(&scene.client("successor").await, 2, 60 * SECOND).await {
            assert_eq!(contents(&log).await.len(), 1 + usize::from(has_gone_on), "an entry is lost");
        }
    });
}

#[test]
fn new_log_servers_join_a_cluster_without_a_quorum_once_the_missing_ones_are_declared_lost() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before").await;
        world.sleep(3 * SECOND).await;
        (0..2).for_each(|number| scene.server(number).crash());
        ["log-3", "log-4"].iter().for_each(|name| drop(scene.add_server(name, name)));
        let mut appended = std::pin::pin!(append(&log, "after"));
        assert!(world.env().timeout(30 * SECOND, &mut appended).await.is_none());
        for number in 0..2 {
            scene.cluster.declare_lost(scene.server(number)).await.unwrap();
        }
        world.env().timeout(10 * SECOND, appended).await.expect("the log goes on");
    });
}

/// An operator has opted out of the wait, so the log is written to on the stale registry. Its two versions then use the
/// same numbers for different things, and must never be mixed. The keepers know only of the first.
#[test]
fn a_log_that_has_gone_back_and_been_written_to_is_not_mixed_with_its_first_version() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 6).await;
        let (cluster, log) = (&scene.cluster, scene.own(&scene.client("owner").await, 1).await);
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let record = registry.get_patiently::<LogRecord>(&LOG).await.unwrap().unwrap().value;
        let members = Vec::from_iter(record.ledgers.last().unwrap().servers().cloned());
        let members = cluster.log_servers.iter().filter(|it| members.contains(&it.name()));
        let backup = cluster.registry_store.copy();
        let swap_registry = |log, version: &MemoryStore| {
            drop(log);
            cluster.processes().iter().for_each(|process| process.crash());
            let former = cluster.registry_store.copy();
            world.env().count("fault_registry_restored");
            cluster.registry_store.restore(version);
            cluster.processes()[0].start();
            former
        };
        members.clone().for_each(|server| server.crash());
        append(&log, "in the first version").await;
        world.sleep(10 * SECOND).await;

        let first_version = swap_registry(log, &backup);
        members.for_each(|server| server.start());
        let believing = LogSettings { believe_after: Some(SECOND), ..LogSettings::default() };
        let log = scene.own(&scene.client_with("believer", "believer", believing).await, 2).await;
        append(&log, "in the second version").await;
        world.sleep(3 * SECOND).await;

        swap_registry(log, &first_version);
        cluster.log_servers.iter().for_each(|server| server.start());
        let log = scene.own(&scene.client("successor").await, 3).await;
        let last = log.reader().read(Lsn(1)..log.acknowledged(), Parts::Whole).await.unwrap();
        assert_eq!(Vec::from_iter(last.into_iter().map(|it| it.body)), ["in the first version"]);
        assert!(world.count("log_server_found_registry_stale") > 0);
    });
}

/// The servers that are not the ledger's stay away, after an outage of the registry that the owner may or may not outlast.
#[test]
fn a_takeover_after_an_outage_of_the_registry_waits_for_other_servers_only_if_they_are_most_keepers() {
    for (outlasts, machine) in [true, false].into_iter().flat_map(|it| [(it, "log-3"), (it, "owner")]) {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            let mut log =
                Some(scene.own(&scene.client_with("owner", machine, LogSettings::default()).await, 1).await);
            append(log.as_ref().unwrap(), "before").await;
            let (_, others) = members_and_others(&scene).await;
            others.iter().for_each(|server| server.crash());
            scene.cluster.processes()[0].crash();
            log.take_if(|_| !outlasts);
            world.sleep(20 * SECOND).await;
            scene.cluster.processes()[0].start();
            world.sleep(3 * SECOND).await;
            drop(log);
            world.sleep(60 * SECOND).await;

            let successor = scene.client("successor").await;
            if machine == "log-3" {
                assert_eq!(
                    contents(&scene.take_over(&successor, 2, 10 * SECOND).await.unwrap()).await.len(),
                    1
                );
            } else {
                scene.require_wait_for_keepers(&successor, 2, &others).await;
                others[..2].iter().for_each(|server| scene::restart(server));
                // Those may have made a majority with the third, and have returned with old disks.
                scene.require_wait_for_keepers(&successor, 3, &others[2..]).await;
            }
            others.iter().for_each(|server| server.start());
            assert_eq!(contents(&scene.own(&successor, 4).await).await.len(), 1);
        });
    }
}

/// The registry is sound, and the three servers that are not the ledger's do not return from a power cut.
#[test]
fn a_takeover_on_restarted_servers_waits_until_all_others_but_one_answer_or_are_declared_lost() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 6).await;
        append(&scene.own(&scene.client("owner").await, 1).await, "before").await;
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let record = registry.get_patiently::<LogRecord>(&LOG).await.unwrap().unwrap().value;
        let members = Vec::from_iter(record.ledgers.last().unwrap().servers().cloned());
        let servers = scene.cluster.log_servers.iter();
        servers.clone().for_each(|server| server.crash());
        let (members, others): (Vec<_>, Vec<_>) = servers.partition(|it| members.contains(&it.name()));
        members.iter().chain(&others[..1]).for_each(|server| scene::restart(server));

        let successor = scene.client("successor").await;
        let why = scene.take_over(&successor, 2, 60 * SECOND).await.err().unwrap();
        let is_named = |server: &&Arc<Process>| why.contains(server.name().as_str());
        assert!(others[1..].iter().all(is_named) && why.contains("node declare-lost"), "{why}");
        scene.cluster.declare_lost(others[1]).await.unwrap();
        let why = scene.take_over(&successor, 3, 60 * SECOND).await.err().unwrap();
        assert!(why.contains(others[2].name().as_str()), "the two may have been a quorum: {why}");
        scene.cluster.declare_lost(others[2]).await.unwrap();
        assert_eq!(contents(&scene.own(&successor, 4).await).await.len(), 1);
    });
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
    commit_before_the_first_answer_with(Loss::Takeover, goes_back, leader_changes)
}

/// What the controller's log loses, with the first commit.
#[derive(Clone, Copy, PartialEq)]
enum Loss {
    /// Every host is a witness of that.
    Takeover,
    Roll,
    /// The usual sweeps went to every container, and so to the one that takes the second commit's events.
    RollAndSweeps,
}

fn commit_before_the_first_answer_with(
    loss: Loss,
    goes_back: bool,
    leader_changes: bool,
) -> Option<(Result<()>, usize)> {
    commit_before_the_first_answer_in(Tuning::default(), loss, goes_back, leader_changes)
}

fn commit_before_the_first_answer_in(
    mut tuning: Tuning,
    loss: Loss,
    goes_back: bool,
    leader_changes: bool,
) -> Option<(Result<()>, usize)> {
    World::run(0, async |world| {
        // A sweep goes to every container, so the others would give the loss away.
        if loss != Loss::RollAndSweeps {
            tuning.controller.sweep_interval = AGES;
        }
        let rig = Rig::start(&world, tuning, 1).await;
        let (controllers, owner) = (&rig.deployment.controllers, rig.segments().await[0].container);
        let owner = rig.owner_of(owner).await;
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let record = async || registry.get_patiently::<LogRecord>(&LogId::Controller).await.unwrap().unwrap();
        world.sleep(5 * SECOND).await;
        let old = record().await.value;
        match loss {
            Loss::Takeover => restart(&rig, controllers).await,
            _ => restart(&rig, &rig.deployment.cluster.log_servers[..1]).await,
        }
        commit(&rig).await.unwrap();
        world.sleep(5 * SECOND).await;

        controllers.iter().for_each(|controller| controller.crash());
        rig.deployment.cluster.make_keepers_forget().await;
        let newest = record().await;
        let set_back = LogRecord { owner: newest.value.owner, ..old };
        if goes_back {
            registry.swap(&LogId::Controller, Some(newest.revision), &set_back).await.unwrap();
        }
        controllers.iter().for_each(|controller| world.cut(&controller.node, &owner.node));
        rig.deployment.hosts().iter().for_each(|host| world.cut(&host.node, &world.node("registry")));
        restart(&rig, controllers).await;
        let txn = world.env().timeout(60 * SECOND, commit(&rig)).await.and_then(Result::ok);
        if leader_changes {
            restart(&rig, controllers).await;
        }
        world.heal();
        world.sleep(20 * SECOND).await;
        assert_eq!(world.count("logs_out_of_step") > 0, goes_back, "whether the cluster is read-only");
        let merged = rig.await_merges(txn?).await.map(drop);
        let mut reader = rig.stream.reader(Default::default()).await.unwrap();
        let mut events = 0;
        while let Some(Ok(Some(batch))) = world.env().timeout(10 * SECOND, reader.next_batch()).await {
            events += batch.len();
        }
        Some((merged, events))
    })
}

#[test]
fn no_commit_is_lost_that_is_made_before_a_container_has_shown_the_controllers_log_to_be_old() {
    if let Some((merged, events)) = commit_before_the_first_answer(true, false) {
        assert_eq!(events, 2, "an acknowledged commit is lost: {merged:?}");
    }
}

#[test]
fn no_commit_is_lost_whose_detour_goes_to_a_container_that_has_had_a_sweep_which_the_controllers_log_lacks() {
    if let Some((merged, events)) = commit_before_the_first_answer_with(Loss::RollAndSweeps, true, false) {
        assert_eq!(events, 2, "an acknowledged commit is lost: {merged:?}");
    }
}

#[test]
fn no_commit_is_lost_while_the_only_container_that_could_show_a_roll_to_be_lost_is_out_of_reach() {
    if let Some((merged, events)) = commit_before_the_first_answer_with(Loss::Roll, true, false) {
        assert_eq!(events, 2, "an acknowledged commit is lost: {merged:?}");
    }
}

#[test]
fn a_leader_does_not_count_as_merged_an_order_that_its_predecessor_never_sent() {
    for loss in [Loss::Takeover, Loss::Roll] {
        if let Some((Ok(()), events)) = commit_before_the_first_answer_with(loss, true, true) {
            assert_eq!(events, 2, "a commit that was never merged is called readable");
        }
    }
}

/// With `--believe-after`, a takeover does not ask the log servers about later ledgers.
#[test]
fn hosts_and_containers_show_the_controllers_log_to_be_old_if_its_takeover_has_not() {
    let mut tuning = Tuning::default();
    tuning.controller.log.believe_after = Some(AGES);
    for loss in [Loss::Takeover, Loss::RollAndSweeps] {
        let outcome = commit_before_the_first_answer_in(tuning.clone(), loss, true, false);
        assert!(outcome.is_none_or(|(_, events)| events == 2), "an acknowledged commit is lost");
    }
    if let Some((Ok(()), events)) = commit_before_the_first_answer_in(tuning, Loss::Roll, true, true) {
        assert_eq!(events, 2, "a commit that was never merged is called readable");
    }
}

#[test]
fn control_a_commit_that_is_made_before_the_first_answer_is_merged_if_no_log_has_gone_back() {
    for leader_changes in [false, true] {
        assert_eq!(commit_before_the_first_answer(false, leader_changes), Some((Ok(()), 2)));
        for loss in [Loss::Roll, Loss::RollAndSweeps] {
            assert_eq!(commit_before_the_first_answer_with(loss, false, leader_changes), Some((Ok(()), 2)));
        }
    }
}

/// The servers of the log's open ledger, and the others.
pub async fn members_and_others(scene: &Scene) -> (Vec<&Arc<Process>>, Vec<&Arc<Process>>) {
    let registry = Location::Embedded(scene.world.node("registry").address(7400)).connect(&scene.world.env());
    let record = registry.get_patiently::<LogRecord>(&LOG).await.unwrap().unwrap().value;
    let members = Vec::from_iter(record.ledgers.last().unwrap().servers().cloned());
    scene.cluster.log_servers.iter().partition(|it| members.contains(&it.name()))
}

/// Stops every process that is not `spared`, and starts the registry from the backup.
pub fn restore(scene: &Scene, backup: &MemoryStore, spared: &[&Arc<Process>]) {
    let processes = scene.cluster.processes();
    processes.iter().filter(|it| spared.iter().all(|one| one.node != it.node)).for_each(|it| it.crash());
    scene.world.env().count("fault_registry_restored");
    scene.cluster.registry_store.restore(backup);
    processes[0].start();
}

/// A takeover may wait, or make the cluster read-only, but must not go on without an entry.
pub async fn require_no_silent_loss(scene: &Scene, entries: usize) {
    if let Ok(log) = scene.take_over(&scene.client("successor").await, 2, 60 * SECOND).await
        && scene.world.count("logs_out_of_step") == 0
    {
        assert_eq!(contents(&log).await.len(), entries, "it went on without acknowledged entries");
    }
}

/// The ledger's machines are suspended from the backup until after the restore.
fn restore_beside_servers_that_were_suspended(stops_wall_clock: bool) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 6).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let (members, _) = members_and_others(&scene).await;
        let (backup, began) = (scene.cluster.registry_store.copy(), world.elapsed());
        for server in &members {
            server.node.pause();
            world.cut(&server.node, &world.node("owner"));
        }
        for _ in 0..10 {
            append(&log, "since the backup").await;
            world.sleep(SECOND).await;
        }
        drop(log);
        restore(&scene, &backup, &members);
        world.sleep(SECOND).await;
        let span = world.elapsed() - began;
        for server in &members {
            server.node.jump_clock_back(span * u32::from(stops_wall_clock));
            server.node.resume_from_suspension(span);
        }
        require_no_silent_loss(&scene, 11).await;
    });
}

#[test]
fn a_takeover_does_not_go_on_from_a_stale_registry_with_servers_that_were_suspended_since_the_backup() {
    restore_beside_servers_that_were_suspended(false);
}

#[test]
fn a_takeover_does_not_go_on_from_a_stale_registry_with_servers_whose_clocks_all_stood_still() {
    restore_beside_servers_that_were_suspended(true);
}

/// No log server has the registry while the log rolls, so none makes a mark. All of them start after the restore.
fn restore_after_a_roll_that_left_no_mark(entries: usize) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 6).await;
        let (servers, log) = (&scene.cluster.log_servers, scene.own(&scene.client("owner").await, 1).await);
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let backup = scene.cluster.registry_store.copy();
        servers.iter().for_each(|server| world.cut(&server.node, &world.node("registry")));
        members_and_others(&scene).await.0.iter().for_each(|server| server.crash());
        for _ in 0..entries {
            append(&log, "since the backup").await;
        }
        world.sleep(60 * SECOND).await;
        drop(log);
        restore(&scene, &backup, &[]);
        world.heal();
        servers.iter().for_each(|server| server.start());
        world.sleep(5 * SECOND).await;
        require_no_silent_loss(&scene, 1 + entries).await;
    });
}

#[test]
fn a_lost_roll_is_noticed_though_its_servers_lacked_the_registry_and_took_only_one_entry() {
    restore_after_a_roll_that_left_no_mark(1);
}

#[test]
fn control_a_lost_roll_is_noticed_if_its_servers_lacked_the_registry_and_took_two_entries() {
    restore_after_a_roll_that_left_no_mark(2);
}

/// One server is declared lost before the backup, and returns after it. The log goes on with that one and another.
#[test]
fn a_takeover_does_not_go_on_from_a_stale_registry_in_which_a_server_that_has_returned_is_still_lost() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 5).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        let (members, others) = members_and_others(&scene).await;
        others[0].crash();
        // Its last mark may still be on its way. The command then refuses, and says to run it again.
        if scene.cluster.declare_lost(others[0]).await.is_err() {
            scene.cluster.declare_lost(others[0]).await.unwrap();
        }
        world.sleep(3 * SECOND).await;
        let backup = scene.cluster.registry_store.copy();
        members.iter().for_each(|server| server.crash());
        others[0].start();
        let has_gone_on = world.env().timeout(30 * SECOND, append(&log, "since the backup")).await.is_some();
        world.sleep(10 * SECOND).await;
        drop(log);
        restore(&scene, &backup, &[]);
        members.iter().for_each(|server| server.start());
        require_no_silent_loss(&scene, 1 + usize::from(has_gone_on)).await;
    });
}

/// Three of the six servers go down before the log's first ledger, and are the first to start after the restore.
#[test]
fn a_log_does_not_begin_again_on_a_registry_from_before_its_first_ledger() {
    with_early_backups(0, 6, async |scene, backup, moment| {
        let world = &scene.world;
        let absent = &scene.cluster.log_servers[..3];
        // If `init` has put the first ledger on them, the log cannot begin without them.
        absent.iter().filter(|_| moment != Moment::JustAfterInit).for_each(|server| server.crash());
        scene.init().await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        absent.iter().for_each(|server| server.crash());
        append(&log, "since the backup").await;
        world.sleep(10 * SECOND).await;
        restore(&scene, &backup, &[]);
        absent.iter().for_each(|server| server.start());
        require_no_silent_loss(&scene, 1).await;
    });
}

#[test]
fn a_new_log_server_joins_though_the_registry_is_slow() {
    for delay_ms in [300, 1100, 1500] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 3).await;
            let log = scene.own(&scene.client("owner").await, 1).await;
            let slow = Impairment { delay: SECOND * delay_ms / 1000, ..Impairment::default() };
            for server in &scene.cluster.log_servers {
                world.impair(&world.node("registry"), &server.node, slow);
            }
            append(&log, "entry").await;
            let name = scene.add_server("log-3", "log-3").name();
            world.sleep(60 * SECOND).await;
            let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
            let record = registry.get_patiently::<LogServerRecord>(&name).await.unwrap();
            assert!(record.is_some(), "it has not joined, with answers {delay_ms} ms late");
        });
    }
}

/// Three servers start for the first time. The log begins on two before the third is ready, and one of those is lost.
#[test]
fn a_log_server_that_is_slow_in_a_clusters_first_start_joins_like_any_new_one() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 2).await;
        let (owner, disk) = (scene.client("owner").await, world.node("log-2").disk());
        disk.slow_writes(SECOND);
        scene.add_server("log-2", "log-2");
        world.sleep(SECOND / 2).await;
        let log = scene.own(&owner, 1).await;
        scene.server(0).crash();
        disk.slow_writes(Default::default());
        scene.admit_without(scene.server(0)).await;
        world.env().timeout(30 * SECOND, append(&log, "entry")).await.expect("the log goes on");
    });
}

/// A fifth server begins its first start before the log does, and ends it after the backup. The log goes on with that one
/// and another.
#[test]
fn a_takeover_does_not_go_on_from_a_stale_registry_that_lacks_a_server_whose_first_start_was_slow() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 4).await;
        let (owner, node) = (scene.client("owner").await, world.node("log-4"));
        node.disk().slow_writes(SECOND);
        scene.add_server("log-4", "log-4");
        world.sleep(SECOND / 2).await;
        node.pause();
        let log = scene.own(&owner, 1).await;
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let (backup, (members, _)) = (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
        members.iter().for_each(|server| server.crash());
        node.disk().slow_writes(Default::default());
        node.resume();
        let has_gone_on = world.env().timeout(30 * SECOND, append(&log, "since the backup")).await.is_some();
        world.sleep(10 * SECOND).await;
        drop(log);
        restore(&scene, &backup, &[]);
        members.iter().for_each(|server| server.start());
        require_no_silent_loss(&scene, 1 + usize::from(has_gone_on)).await;
    });
}

/// The registry is sound, and never takes a roll. The new ledger has an entry that was not acknowledged.
#[test]
fn an_entry_of_a_roll_that_the_registry_never_took_is_kept_or_dropped_for_good() {
    for is_seen_at_first in [true, false] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            let log = scene.own(&scene.client("owner").await, 1).await;
            append(&log, "acknowledged").await;
            world.sleep(3 * SECOND).await;
            let (members, others) = members_and_others(&scene).await;
            scene.cluster.lose_registry_writes_of(&scene.cluster.process("owner"));
            members.iter().for_each(|server| server.crash());
            assert!(world.env().timeout(10 * SECOND, append(&log, "in doubt")).await.is_none());
            drop(log);
            members.iter().for_each(|server| server.start());
            let away = if is_seen_at_first { &[][..] } else { &others };
            away.iter().for_each(|server| server.crash());
            for server in away {
                world.sleep(SECOND).await;
                scene.cluster.declare_lost(server).await.unwrap();
            }
            let successor = scene.client("successor").await;
            let first = contents(&scene.own(&successor, 2).await).await;
            assert_eq!(first.len(), 1 + usize::from(is_seen_at_first));

            let servers = &scene.cluster.log_servers;
            servers.iter().for_each(|server| server.crash());
            servers.iter().for_each(|server| server.start());
            world.sleep(10 * SECOND).await;
            assert_eq!(contents(&scene.own(&successor, 3).await).await, first);
            assert_eq!(world.count("logs_out_of_step"), 0);
        });
    }
}

/// The registry is sound. Three of six servers are lost before the log's first ledger.
#[test]
fn a_log_begins_without_absent_servers_but_never_without_init() {
    for restarts in [false, true] {
        World::run(0, async |world| {
            let scene = Scene::start_without_init(&world, 6).await;
            let (absent, present) = scene.cluster.log_servers.split_at(3);
            absent.iter().for_each(|server| server.crash());
            for server in present.iter().filter(|_| restarts) {
                server.crash();
                server.start();
            }
            world.sleep(30 * SECOND).await;
            let owner = scene.client("owner").await;
            let why = scene.take_over(&owner, 1, 60 * SECOND).await.err().expect("it began without init");
            assert!(why.contains("`anabranch init`"), "{why}");
            scene.init().await;
            assert_eq!(scene.take_over(&owner, 1, 5 * SECOND).await.err(), None);
            absent[..2].iter().for_each(|server| server.start());
            append(&scene.own(&owner, 2).await, "entry").await;
        });
    }
}

/// Two members stay in the lost ledger and keep running. They have been told where the earlier one ends, and hold no more of it.
#[test]
fn an_entry_of_a_lost_roll_is_kept_on_a_quorum_though_members_know_the_earlier_ledger_to_be_closed() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 4).await;
        let (servers, log) = (&scene.cluster.log_servers, scene.own(&scene.client("owner").await, 1).await);
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let (backup, leaver) = (scene.cluster.registry_store.copy(), members_and_others(&scene).await.0[0]);
        servers.iter().for_each(|server| world.cut(&server.node, &world.node("registry")));
        leaver.crash();
        world.sleep(30 * SECOND).await;
        assert_eq!(world.count("ledger_rolled"), 1);
        append(&log, "since the backup").await;
        world.sleep(30 * SECOND).await;
        drop(log);
        restore(&scene, &backup, &Vec::from_iter(servers));
        world.heal();

        let successor = scene.client("successor").await;
        assert_eq!(contents(&scene.own(&successor, 2).await).await.len(), 2);
        servers.iter().for_each(|server| server.crash());
        servers.iter().for_each(|server| server.start());
        assert_eq!(contents(&scene.own(&successor, 3).await).await.len(), 2);
    });
}

/// The backup is from before any log server started, and is run with three new ones.
#[test]
fn a_log_does_not_begin_again_with_new_servers_on_a_registry_from_before_its_own() {
    World::run(0, async |world| {
        let scene = Scene::start_without_init(&world, 0).await;
        let backup = scene.cluster.registry_store.copy();
        let first = ["log-0", "log-1", "log-2"].map(|name| scene.add_server(name, name));
        world.sleep(5 * SECOND).await;
        scene.init().await;
        append(&scene.own(&scene.client("owner").await, 1).await, "since the backup").await;
        world.sleep(10 * SECOND).await;
        first.iter().for_each(|server| server.crash());
        restore(&scene, &backup, &[]);
        ["log-3", "log-4", "log-5"].iter().for_each(|name| drop(scene.add_server(name, name)));
        world.sleep(5 * SECOND).await;
        require_no_silent_loss(&scene, 1).await;
    });
}

/// The log rolls to servers that lack the registry. Its former members keep reading that, and miss the restore.
#[test]
fn a_lost_roll_that_left_no_mark_is_noticed_though_the_registry_is_replaced_at_once() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 6).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let (backup, (members, others)) =
            (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
        others.iter().for_each(|server| world.cut(&server.node, &world.node("registry")));
        members.iter().for_each(|server| world.cut(&server.node, &world.node("owner")));
        world.sleep(10 * SECOND).await;
        assert_eq!(world.count("ledger_rolled"), 1);
        append(&log, "since the backup").await;
        world.sleep(10 * SECOND).await;
        drop(log);
        restore(&scene, &backup, &Vec::from_iter(&scene.cluster.log_servers));
        world.heal();
        world.sleep(5 * SECOND).await;
        require_no_silent_loss(&scene, 2).await;
    });
}

/// The registry is sound. Owners lose it in the middle of rolls, servers restart, and takeovers are abandoned.
#[test]
fn unfinished_rolls_and_abandoned_takeovers_leave_one_history() {
    for seed in 0..12 {
        World::run(seed, async |world| {
            let scene = Scene::start(&world, 4 + seed as usize % 3).await;
            let (servers, env) = (&scene.cluster.log_servers, world.env());
            let mut known = Vec::new();
            for round in 0..5 {
                let name = format!("owner-{round}");
                let log = scene.own(&scene.client(&name).await, 2 * round + 1).await;
                let found = contents(&log).await;
                assert!(found.starts_with(&known), "seed {seed}: {found:?} after {known:?}");
                let doubtful = (0..).map(|it| format!("{} {it}", round.wrapping_sub(1)));
                assert!(
                    found[known.len()..].iter().zip(doubtful).all(|(a, b)| *a == b),
                    "seed {seed}: {found:?}"
                );
                append(&log, &name).await;
                known = contents(&log).await;
                world.sleep(3 * SECOND).await;

                let (members, _) = members_and_others(&scene).await;
                world.cut(&world.node(&name), &world.node("registry"));
                members[env.random() as usize % 2..].iter().for_each(|server| server.crash());
                let texts = Vec::from_iter((0..3).map(|it| format!("{round} {it}")));
                let appends = futures::future::join_all(texts.iter().map(|text| append(&log, text)));
                assert!(env.timeout(SECOND * (env.random() % 8000) as u32 / 1000, appends).await.is_none());
                drop(log);
                members.iter().for_each(|server| server.crash());
                members.iter().for_each(|server| server.start());
                let (rival, away) = (scene.client(&format!("rival-{round}")).await, env.random() as usize);
                servers[away % servers.len()].crash();
                world.sleep(SECOND * (env.random() % 2) as u32).await;
                let patience = SECOND * (env.random() % 30) as u32 / 1000;
                drop(scene.take_over(&rival, 2 * round + 2, patience).await);
                servers[away % servers.len()].start();
            }
            assert_eq!(world.count("logs_out_of_step"), 0, "seed {seed}");
        });
    }
}

/// The registry is sound. A log begins on two of three servers, and one of those is lost before the third first starts.
#[test]
fn a_log_goes_on_with_two_of_three_servers_though_one_of_them_first_starts_late() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 2).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before").await;
        scene.server(0).crash();
        scene.add_server("log-2", "log-2");
        scene.admit_without(scene.server(0)).await;
        world.env().timeout(60 * SECOND, append(&log, "after")).await.expect("the log goes on");
    });
}
