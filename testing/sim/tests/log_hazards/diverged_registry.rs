//! Two members of the registry answer from different data, and no connection shows it. Either side may stop. Neither may lose an
//! acknowledged entry, or acknowledge another in its place.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_ledger::{Log, LogClient, LogSettings, Parts, SpaceClass};
use anabranch_model::Lsn;
use anabranch_sim::{Chance, Process};
use anabranch_world::{DiskCopy, World};
use bytes::Bytes;
use fastrand::Rng;

use crate::log_hazards::scene::{Scene, append, contents, restart};
use crate::log_hazards::unwitnessed::members_and_others;
use crate::rig::SECOND;

/// Two members of the ledger sleep while the log goes on with the other three servers, and wake beside a member of the
/// registry that has missed all that.
fn wake_beside_a_member(has_diverged: bool) -> Result<Vec<String>, String> {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 5).await;
        let (log, successor) =
            (scene.own(&scene.client("owner").await, 1).await, scene.client("successor").await);
        append(&log, "first").await;
        world.sleep(3 * SECOND).await;
        let (old, (members, others)) =
            (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
        let (sleepers, awake) = (&members[1..], [&members[..1], &others].concat());
        let near = Vec::from_iter(sleepers.iter().map(|it| it.node.clone()).chain([world.node("successor")]));
        for far in awake.iter().map(|it| it.node.clone()).chain([world.node("owner")]) {
            near.iter().for_each(|it| world.cut(it, &far));
        }
        near.iter().for_each(|it| it.pause());
        append(&log, "second").await;
        world.sleep(10 * SECOND).await;
        append(&log, "third").await;
        match has_diverged {
            true => scene.cluster.diverge_registry(old, &Vec::from_iter(near.iter().map(|it| it.name()))),
            false => world.heal(),
        }
        near.iter().for_each(|it| it.resume());
        Ok(contents(&scene.take_over(&successor, 2, 30 * SECOND).await?).await)
    })
}

#[test]
fn a_ledgers_quorum_does_not_go_on_with_a_member_of_the_registry_that_has_diverged() {
    let why = wake_beside_a_member(true).expect_err("it went on");
    assert!(why.contains("too few of its keepers"), "{why}");
}

#[test]
fn control_the_log_is_taken_over_whole_if_no_member_has_diverged() {
    assert_eq!(wake_beside_a_member(false).unwrap(), ["first", "second", "third"]);
}

const OWNERS: [&str; 2] = ["owner-0", "owner-1"];

struct Storm {
    scene: Scene,
    rng: Rng,
    clients: Vec<LogClient>,
    logs: [Option<Log>; 2],
    /// Each side counts for itself, as two controllers would.
    epochs: [u64; 2],
    acknowledged: BTreeMap<Lsn, Bytes>,
    /// Of the one server whose disk may go back.
    old_disk: Option<(Arc<Process>, DiskCopy)>,
    takeovers: u64,
}

impl Storm {
    async fn take_over(&mut self, side: usize) {
        self.epochs[side] = self.rng.pick(&[self.epochs[side], self.epochs[0].max(self.epochs[1])]) + 1;
        let Ok(log) = self.scene.take_over(&self.clients[side], self.epochs[side], 3 * SECOND).await else {
            return;
        };
        let seed = self.scene.world.seed();
        for (&lsn, body) in &self.acknowledged {
            assert!(lsn < log.acknowledged(), "seed {seed}: entry {lsn} is lost");
            // Its servers may all be on the other side.
            if let Some(Ok(read)) = self
                .scene
                .world
                .env()
                .timeout(SECOND / 10, log.reader().read(lsn..lsn.next(), Parts::Whole))
                .await
            {
                assert_eq!(read[0].body, body, "seed {seed}: entry {lsn}");
            }
        }
        (self.logs[side], self.takeovers) = (Some(log), self.takeovers + 1);
    }

    async fn append(&mut self, side: usize) {
        let (world, body) = (&self.scene.world, Bytes::from(format!("{:?}", self.scene.world.elapsed())));
        let Some(log) = &self.logs[side] else { return };
        let lsn = log.append(Bytes::new(), body.clone(), SpaceClass::Data);
        if let Some(Ok(())) = world.env().timeout(SECOND / 2, log.acknowledgement(lsn)).await {
            assert!(
                self.acknowledged.insert(lsn, body).is_none(),
                "seed {}: entry {lsn} was acknowledged twice",
                world.seed()
            );
        }
    }

    async fn run(&mut self, steps: u32) {
        for _ in 0..steps {
            let (side, server) = (self.rng.usize(..2), self.rng.pick(&self.scene.cluster.log_servers));
            match self.rng.u8(..16) {
                0..3 => self.take_over(side).await,
                3 => restart(&server),
                4 => self.clients[side].avoid([server.name()].into()),
                _ => self.append(side).await,
            }
            self.scene.world.sleep(SECOND / 5).await;
        }
    }

    /// Gives the nodes of the second side.
    fn partition(&mut self) -> Vec<String> {
        let Scene { world, cluster, .. } = &self.scene;
        let mut sides = OWNERS.map(|it| vec![world.node(it)]);
        cluster.log_servers.iter().for_each(|it| sides[self.rng.usize(..2)].push(it.node.clone()));
        world.heal();
        for near in &sides[1] {
            sides[0].iter().chain([&world.node("registry")]).for_each(|far| world.cut(near, far));
        }
        sides[1].iter().map(|it| it.name().to_owned()).collect()
    }
}

/// Gives how many takeovers ended on the first member while the other ran, and on the other.
async fn diverge(world: World) -> [u64; 2] {
    let mut rng = world.rng_for("diverged registry");
    let scene = Scene::start(&world, rng.usize(3..=8)).await;
    let mut clients = Vec::new();
    for owner in OWNERS {
        let machine = rng.pick(&scene.cluster.log_servers).name();
        clients.push(scene.client_with(owner, machine.as_str(), LogSettings::default()).await);
    }
    let (logs, epochs, acknowledged, old_disk, takeovers) = Default::default();
    let mut storm =
        Storm { scene, rng: rng.fork(), clients, logs, epochs, acknowledged, old_disk, takeovers };
    storm.take_over(rng.usize(..2)).await;
    storm.run(rng.u32(..15)).await;
    world.sleep(rng.span(4 * SECOND)).await;

    let cluster = storm.scene.cluster.clone();
    let (old, victim) = (cluster.registry_store.copy(), rng.pick(&cluster.log_servers));
    storm.old_disk = rng.bool().then(|| (victim.clone(), victim.node.disk().copy()));
    let mut strays = storm.partition();
    storm.run(rng.u32(..30)).await;
    // It comes back on the other side, as a whole machine would from a snapshot.
    if let Some((victim, disk)) = storm.old_disk.take() {
        victim.lose_power();
        victim.node.disk().restore(&disk);
        strays.push(victim.name().to_string());
        strays.iter().for_each(|it| world.mend(&victim.node, &world.node(it)));
        victim.start();
    }
    cluster.diverge_registry(old, &Vec::from_iter(strays.iter().map(String::as_str)));
    strays.iter().for_each(|it| world.mend(&world.node(it), &world.node("registry")));
    world.sleep(3 * SECOND).await;
    let mut ended = [0; 2];
    for side in [1, 0, 1] {
        let before = storm.takeovers;
        storm.take_over(side).await;
        ended[side] += storm.takeovers - before;
        storm.run(10).await;
    }
    world.heal();
    storm.run(15).await;
    cluster.end_divergence();
    storm.run(15).await;
    ended
}

#[test]
fn a_log_has_one_history_through_storms_in_which_members_of_the_registry_diverge() {
    let ended = Vec::from_iter((0..150).map(|seed| World::run(seed, diverge)));
    let [first, other] = [0, 1].map(|side| ended.iter().filter(|it| it[side] > 0).count());
    assert!(
        first >= 15 && other >= 15,
        "takeovers ended in {first} storms on one member, and {other} on the other"
    );
}
