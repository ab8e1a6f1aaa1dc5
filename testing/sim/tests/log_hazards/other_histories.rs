//! A cluster goes on twice from one snapshot, and a log server of the second history starts on its disk from the first.

use std::time::Duration;

use anabranch_ledger::{LogClient, Replicated};
use anabranch_registry::embedded::MemoryStore;
use anabranch_registry::records::{LogRecord, Salvage};
use anabranch_sim::Chance;
use anabranch_world::{DiskCopy, World};

use crate::log_hazards::continuity::registry_on;
use crate::log_hazards::hidden_restores::Count;
use crate::log_hazards::scene::{LOG, Scene, append, contents, restart};
use crate::rig::SECOND;

const REFUSALS: &str = "log_server_refused_its_disk";

struct Snapshot(MemoryStore, Vec<DiskCopy>);

impl Snapshot {
    fn take(Scene { cluster, .. }: &Scene) -> Self {
        Self(
            cluster.registry_store.copy(),
            cluster.log_servers.iter().map(|it| it.node.disk().copy()).collect(),
        )
    }

    fn put_back(&self, Scene { cluster, .. }: &Scene) {
        cluster.processes().iter().for_each(|process| process.lose_power());
        cluster.registry_store.restore(&self.0);
        cluster.processes()[0].start();
        for (server, disk) in cluster.log_servers.iter().zip(&self.1) {
            server.node.disk().restore(disk);
            server.start();
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Disk {
    FromThePast,
    Foreign,
    ForeignWithoutItsMark,
}

struct Story {
    disk: Disk,
    victim: usize,
    /// Otherwise the first history has the boots that the snapshot has, as the original of a copy does.
    restarts: bool,
    /// Otherwise it goes on in the ledger that the snapshot has.
    takes_over: bool,
    /// Between its entries.
    pause: Duration,
}

const USUAL: Story =
    Story { disk: Disk::Foreign, victim: 1, restarts: true, takes_over: true, pause: SECOND };

async fn swap_disk(world: &World, Story { disk, victim, restarts, takes_over, pause }: Story) {
    let scene = Scene::start(world, 3).await;
    let server = scene.server(victim);
    let mut log = scene.own(&scene.client("owner").await, 1).await;
    let mut saved = vec!["shared".to_string()];
    append(&log, &saved[0]).await;
    world.sleep(3 * SECOND).await;
    let snapshot = Snapshot::take(&scene);

    if restarts {
        snapshot.put_back(&scene);
    }
    if restarts || takes_over {
        log = scene.own(&scene.client("other").await, 2).await;
    }
    for number in 0..4 {
        append(&log, &format!("test {number}")).await;
        world.sleep(pause).await;
    }
    drop(log);
    server.lose_power();
    let foreign = server.node.disk().copy();

    snapshot.put_back(&scene);
    let log = scene.own(&scene.client("real").await, 2).await;
    for number in 0..20 {
        saved.push(format!("real {number}"));
        append(&log, saved.last().unwrap()).await;
        world.sleep(SECOND).await;
    }
    drop(log);

    server.lose_power();
    server.node.disk().restore(if disk == Disk::FromThePast { &snapshot.1[victim] } else { &foreign });
    if disk == Disk::ForeignWithoutItsMark {
        server.node.disk().lose_file("mark");
    }
    world.env().count("fault_disk_of_another_history");
    let before = server.node.disk().copy();
    server.start();
    world.sleep(3 * SECOND).await;
    let beside_it = scene.client_with("reader", server.node.name(), Default::default()).await;
    assert_eq!(contents(&scene.own(&beside_it, 3).await).await, saved);
    assert_eq!(world.count(REFUSALS) > 0, disk != Disk::FromThePast);
    assert_eq!(server.node.disk().copy() == before, disk != Disk::FromThePast);
}

#[test]
fn a_disk_from_another_history_is_refused_and_left_unchanged() {
    World::run(0, async |world| swap_disk(&world, USUAL).await);
}

#[test]
fn a_disk_that_went_on_in_the_same_boot_and_ledger_is_refused() {
    World::run(0, async |world| {
        swap_disk(&world, Story { restarts: false, takes_over: false, ..USUAL }).await
    });
}

#[test]
fn a_disk_that_has_lost_its_mark_is_known_by_its_ledgers() {
    World::run(0, async |world| {
        swap_disk(&world, Story { disk: Disk::ForeignWithoutItsMark, ..USUAL }).await
    });
}

#[test]
fn control_a_disk_from_the_clusters_own_past_joins() {
    World::run(0, async |world| swap_disk(&world, Story { disk: Disk::FromThePast, ..USUAL }).await);
}

#[test]
fn no_entry_is_replaced_in_storms_that_draw_a_disk_from_another_history() {
    for seed in 0..30 {
        println!("seed {seed}");
        World::run(seed, async |world| {
            let mut rng = world.rng_for("story");
            let disk = rng.pick(&[Disk::FromThePast, Disk::Foreign, Disk::ForeignWithoutItsMark]);
            let (victim, pause) = (rng.usize(..3), rng.pick(&[Duration::ZERO, SECOND / 4, SECOND]));
            swap_disk(&world, Story { disk, victim, restarts: rng.bool(), takes_over: true, pause }).await;
        });
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum KeeperFiles {
    FromThePast,
    Foreign,
    /// They lie among the server's own files, as when a folder is put back over the top.
    LeftOver,
}

/// Of a keeper that holds no entries in either history.
#[derive(Clone, Copy, Debug)]
struct KeeperStory {
    files: KeeperFiles,
    /// As in [`Story`].
    restarts: bool,
    /// How many sets of keepers the first history has, and how many owners each has.
    changes: usize,
    owners: [u64; 2],
    /// Between the keeper's stop and its start on the other files.
    absence: Duration,
}

const KEEPER: usize = 4;
const USUAL_KEEPER: KeeperStory =
    KeeperStory { files: KeeperFiles::Foreign, restarts: true, changes: 5, owners: [3, 1], absence: SECOND };

async fn client_that_avoids_the_keeper(scene: &Scene, name: &str) -> LogClient {
    let client = scene.client(name).await;
    client.avoid([scene.server(KEEPER).name()].into());
    client
}

/// Gives whether the server has refused the files.
async fn swap_keeper_files(world: &World, story: KeeperStory) -> bool {
    let KeeperStory { files, restarts, changes, owners, absence } = story;
    let scene = Scene::start(world, 5).await;
    let (server, mut saved) = (scene.server(KEEPER), vec!["shared".to_string()]);
    append(&scene.own(&client_that_avoids_the_keeper(&scene, "owner").await, 1).await, &saved[0]).await;
    world.sleep(3 * SECOND).await;
    let snapshot = Snapshot::take(&scene);

    if restarts {
        snapshot.put_back(&scene);
    }
    for _ in 0..changes {
        world.sleep(3 * SECOND).await;
        restart(scene.server(3));
    }
    let other = client_that_avoids_the_keeper(&scene, "other").await;
    for epoch in 2..2 + owners[0] {
        append(&scene.own(&other, epoch).await, "test").await;
    }
    world.sleep(3 * SECOND).await;
    server.lose_power();
    let foreign = server.node.disk().copy();

    snapshot.put_back(&scene);
    let real = client_that_avoids_the_keeper(&scene, "real").await;
    for epoch in 2..2 + owners[1] {
        let log = scene.own(&real, epoch).await;
        // Until this history has made more marks than the first.
        for number in 0..20 {
            saved.push(format!("real {epoch} {number}"));
            append(&log, saved.last().unwrap()).await;
            world.sleep(SECOND).await;
        }
    }

    server.lose_power();
    world.sleep(absence).await;
    let disk = server.node.disk();
    match files {
        KeeperFiles::FromThePast => disk.restore(&snapshot.1[KEEPER]),
        KeeperFiles::Foreign => disk.restore(&foreign),
        KeeperFiles::LeftOver => {
            ["keeper-a", "keeper-b"].iter().for_each(|it| disk.restore_file(&foreign, it))
        }
    }
    // To a disk that is ahead of the registry, that looks stale.
    ["fault_disk_of_another_history", "fault_registry_restored"].iter().for_each(|it| world.env().count(it));
    let before = disk.copy();
    server.start();
    world.sleep(5 * SECOND).await;
    let is_refused = disk.copy() == before;
    assert!(!is_refused || world.count(REFUSALS) + world.count("log_server_found_registry_stale") > 0);

    // The keepers must still have the last record, so the registry's copy is made to lose against any of theirs.
    let registry = registry_on(world, "registry");
    let record = registry.get_patiently::<LogRecord>(&LOG).await.unwrap().unwrap().value;
    registry.put(&LOG, &LogRecord { version: Default::default(), ..record }).await.unwrap();
    assert_eq!(contents(&scene.own(&real, 9).await).await, saved);
    is_refused
}

#[test]
fn a_keepers_disk_from_another_history_is_refused_and_left_unchanged() {
    assert!(World::run(0, async |world| swap_keeper_files(&world, USUAL_KEEPER).await));
}

#[test]
fn a_keepers_disk_that_went_on_in_the_same_boot_is_refused() {
    let story = KeeperStory { restarts: false, ..USUAL_KEEPER };
    assert!(World::run(0, async |world| swap_keeper_files(&world, story).await));
}

#[test]
fn a_keepers_disk_with_a_later_set_and_earlier_records_is_refused() {
    let story = KeeperStory { owners: [0, 1], ..USUAL_KEEPER };
    assert!(World::run(0, async |world| swap_keeper_files(&world, story).await));
}

#[test]
fn a_keepers_files_that_are_left_over_from_another_history_are_ignored() {
    World::run(0, async |world| {
        assert!(
            !swap_keeper_files(&world, KeeperStory { files: KeeperFiles::LeftOver, ..USUAL_KEEPER }).await
        );
        assert_eq!(world.count("keeper_files_ignored"), 1);
    });
}

#[test]
fn control_a_keepers_disk_from_the_clusters_own_past_joins() {
    let story = KeeperStory { files: KeeperFiles::FromThePast, ..USUAL_KEEPER };
    assert!(!World::run(0, async |world| swap_keeper_files(&world, story).await));
}

#[test]
fn no_record_is_replaced_in_storms_that_draw_a_keeper_from_another_history() {
    for seed in 0..30 {
        World::run(seed, async |world| {
            let mut rng = world.rng_for("story");
            let story = KeeperStory {
                files: rng.pick(&[KeeperFiles::Foreign, KeeperFiles::Foreign, KeeperFiles::LeftOver]),
                restarts: rng.bool(),
                changes: rng.usize(..6),
                owners: [rng.u64(..4), rng.u64(1..3)],
                absence: rng.pick(&[Duration::ZERO, 5 * SECOND]),
            };
            println!("seed {seed}, {story:?}");
            swap_keeper_files(&world, story).await;
        });
    }
}

/// So it is with another history's record, whose ledger no server has, and which therefore ends at its checkpoint.
#[test]
fn a_log_that_has_no_snapshot_at_its_checkpoint_is_not_replayed_to_a_blank_state() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        append(&log, "entry").await;
        log.truncate(log.acknowledged(), log.acknowledged());
        world.sleep(3 * SECOND).await;
        let recovery = Replicated::<Count>::recover(scene.own(&client, 2).await, &drop);
        assert!(world.env().timeout(10 * SECOND, recovery).await.is_none());
        let salvage = registry_on(&world, "registry").get_patiently::<Salvage>(Salvage::KEY).await.unwrap();
        assert!(salvage.unwrap().value.evidence.contains("no snapshot at its checkpoint"));
    });
}
