//! A cluster goes on twice from one snapshot, and a log server of the second history starts on its disk from the first.

use std::time::Duration;

use anabranch_registry::embedded::MemoryStore;
use anabranch_sim::Chance;
use anabranch_world::{DiskCopy, World};

use crate::log_hazards::scene::{Scene, append, contents};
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
