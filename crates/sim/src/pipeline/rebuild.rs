//! The `rebuild` scenario: the `pipeline` scenario, but its registry is destroyed just as the storm ends, and is rebuilt.
//!
//! Any of the old nodes may keep running, and one log server may lose its disk too. While the operator is at work, the command
//! and the nodes crash, the new registry is emptied again, and the old one comes back. Every promise must hold all the same,
//! and the command may refuse only if some disk has really lost something.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Error, NodeName, Result};
use anabranch_rebuild::{Rebuild, Rebuilt, UNFINISHED};
use anabranch_registry::embedded::MemoryStore;
use anabranch_registry::rebuild::Orphan;
use anabranch_world::{DiskCopy, World};
use fastrand::Rng;
use futures::FutureExt;

use super::{Deployment, Extra, Trial, stateful};
use crate::{Chance, Cluster, Credential, Process, Scenario};

/// From then on, a node may rightly refuse the registry that it finds.
pub const REGISTRY_LOST: &str = "fault_registry_lost";
/// From then on, a host may rightly find the storage newer than its registry.
pub const OLD_REGISTRY_RETURNED: &str = "fault_old_registry_returned";
const SECOND: Duration = Duration::from_secs(1);
/// Once faults have ended, the operator may still have to name a lost server, accept a loss, and empty the registry.
const CALM_TRIES: usize = 5;

pub const REBUILD: Scenario = Scenario {
    name: "rebuild",
    run: |world| run(world).boxed_local(),
    must_reach: &[
        "fault_rebuild_interrupted",
        "fault_new_registry_emptied",
        OLD_REGISTRY_RETURNED,
        "log_server_refused_a_registry",
        "node_restarted_after_an_outage",
        "rebuild_did_without_a_server",
    ],
    must_reach_in_a_soak: &["rebuild_refused", "rebuild_found_its_plan_outdated"],
};

impl Cluster {
    /// Restarts the registry with these contents, and gives those that it had.
    pub fn replace_registry(&self, contents: &MemoryStore) -> MemoryStore {
        let registry = &self.processes()[0];
        self.world.env().count(REGISTRY_LOST);
        registry.lose_power();
        let former = self.registry_store.copy();
        self.registry_store.restore(contents);
        registry.start();
        former
    }
}

impl Deployment {
    /// Does as `anabranch rebuild` does.
    pub async fn rebuild(&self, lost: &BTreeSet<NodeName>, accepts_loss: bool) -> Result<Rebuilt> {
        let rebuild = Rebuild {
            env: &self.world().env(),
            registry: &self.registry(),
            storage: self.storage(),
            copies: self.tuning.shape.copies,
            lost: lost.clone(),
            accepts_loss,
            timeout: 20 * SECOND,
            progress: &|step| tracing::info!("rebuild: {step}"),
        };
        rebuild.run().await
    }
}

async fn run(world: World) {
    let rng = &mut world.rng();
    if rng.one_in(3) {
        world.set_tls(Credential::node());
    }
    let has_state = rng.one_in(4);
    let trial = Trial::start(&world, has_state.then_some(Extra::State), rng).await;
    if has_state {
        stateful::start_compactors(&trial);
    }
    for _ in 0..rng.pick(&[1, 1, 2]) {
        let (deployment, victim) = (&*trial.deployment, rng.pick(&trial.deployment.cluster.log_servers));
        let old_disk = victim.node.disk().copy();
        // A storm takes no more disks than the cluster can spare, but knows nothing of earlier losses.
        if is_whole(&deployment.cluster) {
            trial.weather_storm(rng).await;
        }
        world.sleep(rng.span(4 * SECOND)).await;
        let old_registry = deployment.cluster.replace_registry(&MemoryStore::default());
        if is_whole(&deployment.cluster) {
            harm(&victim, &old_disk, &world, rng);
        }
        let mut operator = Operator { deployment, old_registry, lost: BTreeSet::new(), accepts_loss: false };
        operator.rebuild_amid_faults(rng).await;
        if rng.one_in(3) {
            world.sleep(rng.span(8 * SECOND)).await;
            operator.bring_back_old_registry(rng).await;
        }
    }
    if has_state {
        return stateful::finish(&trial, rng).await;
    }
    trial.await_actors().await;
    let trimmed_until = trial.end_retention().await;
    let cut = trial.await_stages().await;
    trial.performers.iter().for_each(|performer| performer.crash());
    trial.restart_hosts().await;
    trial.judge(cut, trimmed_until).await;
    trial.empty_the_store(rng).await;
}

pub(super) fn is_whole(cluster: &Cluster) -> bool {
    !cluster.has_lost_data() && cluster.log_servers.iter().all(|it| !it.is_lost())
}

fn harm(server: &Arc<Process>, old_disk: &DiskCopy, world: &World, rng: &mut Rng) {
    let disk = server.node.disk();
    server.lose_power();
    match rng.u8(..6) {
        0 => server.lose_for_good(),
        1 => disk.wipe(),
        2 => disk.restore(old_disk),
        3 => (0..rng.up_to(64, 6)).for_each(|_| disk.flip_any_bit()),
        _ => return server.start(),
    }
    world.env().count("loss_by_the_registrys_disaster");
    server.start();
}

struct Operator<'a> {
    deployment: &'a Deployment,
    old_registry: MemoryStore,
    lost: BTreeSet<NodeName>,
    accepts_loss: bool,
}

impl Operator<'_> {
    async fn rebuild_amid_faults(&mut self, rng: &mut Rng) {
        let (cluster, world) = (self.deployment.cluster.clone(), self.deployment.world());
        self.lost.extend(cluster.log_servers.iter().filter(|it| it.is_lost()).map(|it| it.name()));
        for _ in 0..rng.pick(&[0, 1, 2, 6]) {
            let (crashes, interruption) =
                (crash_nodes(&cluster, rng.fork()), await_a_step(world, rng.fork()));
            tokio::select! {
                biased;
                is_done = self.try_once(false) => if is_done { break },
                () = interruption => world.env().count("fault_rebuild_interrupted"),
                never = crashes => match never {},
            }
            cluster.processes().iter().for_each(Process::start);
            match rng.u8(..6) {
                0 => {
                    cluster.replace_registry(&MemoryStore::default());
                    world.env().count("fault_new_registry_emptied");
                }
                1 => self.bring_back_old_registry(rng).await,
                _ => {}
            }
        }
        cluster.processes().iter().for_each(Process::start);
        for _ in 0..CALM_TRIES {
            if self.try_once(true).await {
                return;
            }
        }
        panic!("the registry cannot be rebuilt");
    }

    /// Does as the runbook says after each failure. Tells whether the registry has been rebuilt.
    async fn try_once(&mut self, is_calm: bool) -> bool {
        let (cluster, env) = (&self.deployment.cluster, self.deployment.world().env());
        let error = match self.deployment.rebuild(&self.lost, self.accepts_loss).await {
            Ok(rebuilt) => {
                assert!(!rebuilt.is_read_only, "{rebuilt:?}");
                self.lost.iter().for_each(|_| env.count("rebuild_did_without_a_server"));
                return true;
            }
            Err(error) => error,
        };
        tracing::info!("the rebuild failed: {error}");
        let has_excuse = cluster.has_lost_data() || !self.lost.is_empty();
        match error {
            Error::Invalid(_) | Error::Damaged(_) => {
                assert!(has_excuse && !self.accepts_loss, "a rebuild was refused: {error}");
                env.count("rebuild_refused");
                self.accepts_loss = true;
            }
            _ if !is_calm => {}
            _ if error.reason().starts_with(UNFINISHED) => {
                assert!(has_excuse || cluster.world.count(OLD_REGISTRY_RETURNED) > 0, "{error}");
                env.count("rebuild_found_its_plan_outdated");
                cluster.replace_registry(&MemoryStore::default());
            }
            _ => {
                assert!(has_excuse, "a rebuild gave up: {error}");
                self.give_up_useless_disks(&error).await;
            }
        }
        false
    }

    async fn give_up_useless_disks(&mut self, complaint: &Error) {
        let registry = self.deployment.registry();
        for server in &self.deployment.cluster.log_servers {
            let is_empty = self
                .deployment
                .finish("a look-up", registry.get_patiently::<Orphan>(&server.name()))
                .await
                .is_none();
            if is_empty || complaint.to_string().contains(server.node.name()) {
                self.lost.insert(server.name());
                server.lose_power();
                server.node.disk().wipe();
                server.start();
            }
        }
    }

    /// The cluster goes on with it if enough log servers have yet to start on the new one.
    async fn bring_back_old_registry(&mut self, rng: &mut Rng) {
        let (cluster, world) = (&self.deployment.cluster, self.deployment.world());
        world.env().count(OLD_REGISTRY_RETURNED);
        let new = cluster.replace_registry(&self.old_registry);
        world.sleep((10 * SECOND).mul_f64(rng.f64())).await;
        self.old_registry = cluster.replace_registry(&new);
    }
}

/// Returns at any time, but mostly just after the rebuild has taken some step.
async fn await_a_step(world: &World, mut rng: Rng) {
    let steps = rng.u32(..5);
    let taken = async {
        for _ in 0..steps {
            while !world.next_count().await.1.starts_with("rebuild_") {}
        }
    };
    world.env().timeout(30 * SECOND, taken).await;
    world.sleep(rng.span(if steps == 0 { 8 * SECOND } else { SECOND / 8 })).await;
}

async fn crash_nodes(cluster: &Cluster, mut rng: Rng) -> Infallible {
    let longest_gap = rng.pick(&[SECOND, 5 * SECOND, 100 * SECOND]);
    loop {
        cluster.world.sleep(longest_gap.mul_f64(rng.f64())).await;
        let victim = rng.pick(&cluster.processes());
        victim.lose_power();
        cluster.world.sleep(rng.span(SECOND)).await;
        victim.start();
    }
}
