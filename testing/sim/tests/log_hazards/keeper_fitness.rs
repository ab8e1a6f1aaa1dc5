//! One disk that is full, hangs or is drained does not make the next fault stop everything.

use anabranch_ledger::LogClient;
use anabranch_registry::records::LogServerRecord;
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::log_hazards::continuity::registry_on;
use crate::log_hazards::scene::{Scene, append, contents, restart};
use crate::rig::{Rig, SECOND};

async fn scene_with_an_entry(world: &World, log_servers: usize) -> (Scene, LogClient) {
    let scene = Scene::start(world, log_servers).await;
    let client = scene.client("owner").await;
    append(&scene.own(&client, 1).await, "entry").await;
    (scene, client)
}

async fn leave_free_files(scene: &Scene, client: &LogClient) {
    let log = scene.own(client, 2).await;
    for _ in 0..12 {
        append(&log, &"x".repeat(1 << 20)).await;
    }
    log.truncate(log.acknowledged(), log.acknowledged());
    scene.world.sleep(3 * SECOND).await;
}

fn fill_disk(server: &Process) {
    server.node.disk().set_capacity(Some(server.node.disk().used_bytes()));
}

/// The first census may only find that an idle connection has broken.
async fn counting(client: &LogClient) -> usize {
    let census = async || client.keeper_census(client.read_keepers().await.unwrap()).await;
    census().await;
    census().await.counting.len()
}

#[test]
fn a_keeper_whose_files_cannot_grow_with_its_budget_makes_do_with_them() {
    World::run(0, async |world| {
        let (scene, client) = scene_with_an_entry(&world, 3).await;
        leave_free_files(&scene, &client).await;
        // The manifests grow a little too.
        let disk = scene.server(2).node.disk();
        disk.set_capacity(Some(disk.used_bytes() + (16 << 10)));
        scene.cluster.set_budgets(2 * scene.cluster.budget_bytes());
        world.sleep(5 * SECOND).await;
        assert_eq!(counting(&client).await, 3);
    });
}

/// So it is at the upgrade from a release without keepers.
#[test]
fn a_keeper_on_a_full_disk_makes_its_files_from_the_journals_free_ones() {
    World::run(0, async |world| {
        let (scene, client) = scene_with_an_entry(&world, 3).await;
        leave_free_files(&scene, &client).await;
        let server = scene.server(2);
        server.lose_power();
        ["keeper-a", "keeper-b"].iter().for_each(|it| server.node.disk().lose_file(it));
        fill_disk(server);
        server.start();
        world.sleep(5 * SECOND).await;
        assert_eq!(counting(&client).await, 3);
    });
}

/// It holds no entries, so only the keepers need it.
#[test]
fn a_cluster_is_not_whole_while_a_server_that_should_be_a_keeper_is_stuck() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.shape.log_servers = 5;
        let rig = Rig::start(&world, tuning, 1).await;
        let logs = rig.client.status().await.unwrap().logs;
        let is_idle = |it: &&_| logs.iter().all(|log| !log.servers.contains(&Process::name(it)));
        let idle = rig.deployment.cluster.log_servers.iter().map(|it| &**it).find(is_idle).unwrap();
        idle.node.disk().stall(true);
        for _ in 0..2 {
            let problems = rig.client.status().await.unwrap().problems;
            let problem = problems.iter().find(|it| it.detail.contains("cannot serve as a keeper")).unwrap();
            assert!(problem.subject.ends_with(idle.node.name()) && problem.cause.keeps_from_being_whole());
            world.sleep(20 * SECOND).await;
        }
    });
}

#[test]
fn a_drained_server_that_has_rebooted_is_taken_back_for_want_of_three() {
    World::run(0, async |world| {
        let (scene, client) = scene_with_an_entry(&world, 3).await;
        let (drained, registry) = (scene.server(2), registry_on(&world, "registry"));
        let record = registry.get_patiently::<LogServerRecord>(&drained.name()).await.unwrap().unwrap().value;
        registry.put(&drained.name(), &LogServerRecord { draining: true, ..record }).await.unwrap();
        let log = scene.own(&client, 2).await;
        drained.lose_power();
        world.sleep(10 * SECOND).await;
        drained.start();
        world.sleep(10 * SECOND).await;
        scene.server(1).lose_power();
        scene.cluster.undrain_directly(&drained.name()).await.unwrap();
        world.env().timeout(20 * SECOND, append(&log, "later")).await.expect("the log goes on");
    });
}

#[test]
fn a_keeper_that_has_lost_the_registry_does_not_put_an_old_boot_into_the_set() {
    World::run(0, async |world| {
        let (scene, client) = scene_with_an_entry(&world, 3).await;
        world.cut(&scene.server(0).node, &world.node("registry"));
        scene.server(1).lose_power();
        world.sleep(10 * SECOND).await;
        scene.server(1).start();
        world.sleep(20 * SECOND).await;
        let changes = world.count("keepers_changed");
        world.sleep(60 * SECOND).await;
        assert_eq!((world.count("keepers_changed"), counting(&client).await), (changes, 3));
    });
}

#[test]
fn a_log_goes_on_though_one_disk_of_three_hangs_and_the_other_machines_then_reboot() {
    World::run(0, async |world| {
        let (scene, client) = scene_with_an_entry(&world, 3).await;
        let log = scene.own(&client, 2).await;
        scene.server(2).node.disk().stall(true);
        for server in [1, 0] {
            append(&log, "before").await;
            world.sleep(15 * SECOND).await;
            restart(scene.server(server));
            world.env().timeout(20 * SECOND, append(&log, "after")).await.expect("the log goes on");
        }
        assert_eq!(contents(&scene.own(&client, 3).await).await.len(), 5);
    });
}

#[test]
#[should_panic(expected = "too few of its keepers")] // Known bug 2668
fn a_log_goes_on_once_two_servers_of_three_have_returned_from_a_power_cut() {
    World::run(0, async |world| {
        let (scene, client) = scene_with_an_entry(&world, 3).await;
        scene.cluster.log_servers.iter().for_each(|it| it.lose_power());
        scene.cluster.log_servers[..2].iter().for_each(Process::start);
        assert_eq!(contents(&scene.own(&client, 2).await).await, ["entry"]);
    });
}

#[test]
fn a_keeper_that_waits_says_for_whom() {
    World::run(0, async |world| {
        let (scene, _) = scene_with_an_entry(&world, 3).await;
        scene.cluster.log_servers.iter().for_each(|it| it.lose_power());
        scene.cluster.log_servers[..2].iter().for_each(Process::start);
        world.sleep(10 * SECOND).await;
        let warnings = || scene.server(1).health().warnings;
        assert!(warnings().iter().any(|it| it.ends_with("log-2 does not answer")), "{:?}", warnings());
        scene.server(2).start();
        world.sleep(5 * SECOND).await;
        assert_eq!(warnings(), [""; 0]);
    });
}

/// Only the busy owner's truncation shows that they are away.
#[test]
fn an_owner_is_not_relieved_while_most_keepers_are_away() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 2, ..Tuning::default() };
        (tuning.shape.log_servers, tuning.shape.budget_bytes) = (12, 64 << 20);
        (tuning.host.log.replay_bytes, tuning.host.tier_after) = (1, SECOND);
        let rig = Rig::start(&world, tuning, 1).await;
        let logs = rig.client.status().await.unwrap().logs;
        let mut away = rig.deployment.cluster.keepers().await;
        away.retain(|it| logs.iter().all(|log| !log.servers.contains(&it.name())));
        away[..3].iter().for_each(|it| it.lose_power());
        for second in 0..60 {
            let write = world.env().timeout(5 * SECOND, rig.write(1, 10)).await;
            assert_eq!(write, Some(Ok(())), "after {second} s");
            world.sleep(SECOND).await;
        }
    });
}
