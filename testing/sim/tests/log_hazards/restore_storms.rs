//! The registry goes back by some seconds under a busy log, beside idle servers. Owners, takeovers and restarts then do
//! what they can with it, until the operator stops every node and puts the newest copy back, as the runbook says.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_ledger::{Log, LogClient, Parts, SpaceClass};
use anabranch_model::Lsn;
use anabranch_registry::embedded::MemoryStore;
use anabranch_sim::Chance;
use anabranch_world::{Impairment, World};
use bytes::Bytes;

use crate::log_hazards::scene::{Scene, restart};
use crate::rig::SECOND;

const SEEDS: u64 = 150;
const STEP: Duration = Duration::from_millis(250);
const OWNERS: usize = 3;

struct Storm {
    scene: Scene,
    clients: Vec<LogClient>,
    log: Option<Log>,
    epoch: u64,
    acknowledged: BTreeMap<Lsn, Bytes>,
    /// No owner has been asked to let go of this entry, or of any later one.
    kept_from: Lsn,
}

impl Storm {
    async fn take_over(&mut self) {
        self.epoch += 1;
        let client = &self.clients[self.scene.world.rng().usize(..OWNERS)];
        self.log = self.scene.take_over(client, self.epoch, 3 * SECOND).await.ok().or(self.log.take());
    }

    async fn append(&mut self) {
        let (world, body) = (&self.scene.world, Bytes::from(format!("{:?}", self.scene.world.elapsed())));
        if let Some(log) = &self.log {
            let lsn = log.append(Bytes::new(), body.clone(), SpaceClass::Data);
            if let Some(Ok(())) = world.env().timeout(STEP, log.acknowledgement(lsn)).await {
                assert!(self.acknowledged.insert(lsn, body).is_none(), "entry {lsn} was acknowledged twice");
            }
        }
        world.sleep(STEP).await;
    }

    /// Appends, and with this chance in each step does something that changes the log's record.
    async fn run(&mut self, steps: u32, chance: f64) {
        let mut rng = self.scene.world.rng();
        for _ in 0..steps {
            self.append().await;
            let server = self.scene.server(rng.usize(..self.scene.cluster.log_servers.len())).clone();
            match (rng.f64() < chance).then(|| rng.u8(..4)) {
                Some(0) => self.take_over().await,
                Some(1) => restart(&server),
                Some(2) => self.clients.iter().for_each(|client| client.avoid([server.name()].into())),
                Some(_) => {
                    if let Some(log) = &self.log {
                        let start = Lsn(log.acknowledged().0 / 2);
                        self.kept_from = self.kept_from.max(start);
                        log.truncate(start, start);
                    }
                }
                None => {}
            }
        }
    }

    /// Gives what the registry had until then.
    fn replace_registry(&self, copy: &MemoryStore) -> MemoryStore {
        let (cluster, registry) = (&self.scene.cluster, self.scene.cluster.processes().remove(0));
        registry.crash();
        let replaced = cluster.registry_store.copy();
        cluster.registry_store.restore(copy);
        registry.start();
        replaced
    }

    /// Some servers cannot notice by themselves, and some answer owners later than others.
    fn hinder_servers(&self) {
        let (world, mut rng) = (&self.scene.world, self.scene.world.rng());
        let cut_chance = rng.pick(&[0.0, 0.5, 1.0]);
        for server in &self.scene.cluster.log_servers {
            if rng.f64() < cut_chance {
                world.cut(&server.node, &world.node("registry"));
            }
            let delay = Duration::from_millis(rng.pick(&[0, 0, 15, 70]));
            for owner in 0..OWNERS {
                let owner = world.node(&format!("owner-{owner}"));
                world.impair(&server.node, &owner, Impairment { delay, ..Default::default() });
            }
        }
    }

    async fn check(&self, seed: u64) {
        let Self { scene, kept_from, .. } = self;
        let client = scene.client("last-owner").await;
        scene.world.sleep(5 * SECOND).await;
        let refusals = scene.world.count("log_server_found_registry_stale");
        let log = scene.take_over(&client, self.epoch + 1, 60 * SECOND).await;
        let log = log.unwrap_or_else(|stopped| panic!("seed {seed}: {stopped}"));
        for (&lsn, body) in self.acknowledged.range(kept_from..) {
            assert!(lsn < log.acknowledged(), "seed {seed}: entry {lsn} is lost");
            let entries = log.reader().read(lsn..lsn.next(), Parts::Whole).await;
            assert_eq!(entries.map(|it| it[0].body.clone()).as_ref(), Ok(body), "seed {seed}: entry {lsn}");
        }
        scene.world.sleep(5 * SECOND).await;
        let later = scene.world.count("log_server_found_registry_stale") - refusals;
        assert_eq!(later, 0, "seed {seed}: a log server refuses the newest registry");
        assert!(log.start() <= *kept_from);
    }
}

fn restore_and_put_back(seed: u64) -> u64 {
    World::run(seed, async |world| {
        let mut rng = world.rng();
        let scene = Scene::start(&world, rng.usize(4..=8)).await;
        let mut clients = Vec::new();
        for owner in 0..OWNERS {
            clients.push(scene.client(&format!("owner-{owner}")).await);
        }
        let mut storm =
            Storm { scene, clients, log: None, epoch: 0, acknowledged: BTreeMap::new(), kept_from: Lsn(0) };
        storm.take_over().await;
        storm.run(rng.u32(..12), 0.2).await;
        let backup = storm.scene.cluster.registry_store.copy();
        storm.run(rng.u32(..24), rng.pick(&[0.0, 0.3])).await;
        // Only a registry that has lost more than its last two seconds is sure to be noticed.
        storm.run(16, 0.0).await;

        storm.hinder_servers();
        world.env().count("fault_registry_restored");
        let newest = storm.replace_registry(&backup);
        if rng.bool() {
            storm.scene.cluster.log_servers.iter().for_each(restart);
        }
        storm.run(24, rng.pick(&[0.0, 0.5])).await;

        storm.log = None;
        let processes = storm.scene.cluster.processes();
        processes[1..].iter().for_each(|process| process.crash());
        world.heal();
        storm.replace_registry(&newest);
        storm.scene.cluster.log_servers.iter().for_each(|server| server.start());
        storm.check(seed).await;
        world.count("log_server_found_registry_stale")
    })
}

#[test]
fn nothing_is_lost_to_a_stale_registry_beside_idle_servers_and_all_accept_the_newest_again() {
    let refusals: u64 = (0..SEEDS).map(restore_and_put_back).sum();
    assert!(refusals > SEEDS, "the servers found the registry stale only {refusals} times");
}
