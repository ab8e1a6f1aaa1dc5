//! The `copies` scenario: a cluster is copied at a random moment, and both run on the same long-term storage.
//!
//! The copy does its worst. It writes to the original's streams, lets their events expire, and deletes them. Nodes of both
//! clusters crash meanwhile. Afterwards the original must have every event, and once it is claimed and emptied, none of
//! its objects may be left.
//!
//! One of the original's log servers may then be started on the copy's disk, or with the copy's keeper's files among its own.
//!
//! In half of the seeds no host looks for copies, so nothing protects the original but its objects' names and the rule
//! for deleting them. In the others, a copy that can be found out must be.

mod copy;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Client, Force, Stream};
use anabranch_model::{Result, Retention, StreamSettings};
use anabranch_platform::Task;
use anabranch_registry::records::{DeletionClaim, StorageClaim};
use anabranch_wire::calls::orders::Phase;
use anabranch_world::World;
use fastrand::Rng;
use futures::FutureExt;
use futures::future::{OptionFuture, join, join_all, join3};
use parking_lot::Mutex;

pub use self::copy::COPY_STARTED;
use self::copy::{COPY_REFUSED, ClusterCopy, Snapshots};
use super::tuning::millis;
use super::{Deployment, Draft, History, Tuning};
use crate::{Chance, Process, Scenario};

const SECOND: Duration = Duration::from_secs(1);
const KEPT: &str = "kept";
const EXPIRING: &str = "expiring";
const KEEP_NOTHING: StreamSettings =
    StreamSettings { retention: Retention { age: Some(Duration::ZERO), bytes: None }, autoscale: None };

pub const COPIES: Scenario = Scenario {
    name: "copies",
    run: |world| run(world).boxed_local(),
    must_reach: &[
        "objects_held",
        "object_deleted",
        "foreign_objects_found",
        "foreign_badge_adopted",
        "copy_deleted_a_stream",
        "copy_was_claimed",
        COPY_REFUSED,
        "log_server_refused_its_disk",
        "keeper_files_ignored",
    ],
    must_reach_in_a_soak: &[],
};

/// What the original does while the copy runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Meanwhile {
    Stopped,
    /// It takes writes, and its nodes crash.
    Troubled,
    /// Nothing keeps it from objecting to the copy, even if an operator claims that by mistake.
    Idle,
}

struct Original {
    deployment: Arc<Deployment>,
    history: History,
    client: Client,
    kept: Stream,
    expiring: Stream,
    writes: Mutex<Vec<Task>>,
}

async fn run(world: World) {
    let rng = &mut world.rng();
    let (looks_for_copies, skew) = (rng.bool(), millis(rng, &[0, 0, 0, 2000]));
    let meanwhile = rng.pick(&[Meanwhile::Stopped, Meanwhile::Troubled, Meanwhile::Idle]);
    tracing::info!(looks_for_copies, ?skew, ?meanwhile);
    let original = Original::start(&world, looks_for_copies, rng).await;
    let (deployment, env) = (&original.deployment, world.env());

    let (work, (before, after)) =
        (original.work(rng.fork()), (millis(rng, &[2000, 6000]), rng.span(4 * SECOND)));
    let take_snapshots = async {
        world.sleep(before.mul_f64(rng.f64())).await;
        let snapshots = Snapshots::take(deployment, skew, rng).await;
        world.sleep(after).await;
        snapshots
    };
    let snapshots = tokio::select! {
        biased;
        snapshots = take_snapshots => snapshots,
        never = work => match never {},
    };
    let is_behind = rng.one_in(4);
    if is_behind {
        original.tier_one_more_event(rng).await;
    }
    if meanwhile == Meanwhile::Idle && looks_for_copies {
        original.await_challenges().await;
    }
    assert_eq!(world.count("foreign_objects_found"), 0, "a cluster that is alone has found foreign objects");
    let own_objects = BTreeSet::from_iter(deployment.objects().into_keys());
    if meanwhile == Meanwhile::Stopped {
        original.processes().iter().for_each(|it| it.lose_power());
    }

    let must_be_refused = looks_for_copies && skew.is_zero() && (is_behind || meanwhile == Meanwhile::Idle);
    let is_claimed = looks_for_copies && meanwhile == Meanwhile::Idle && rng.bool();
    let copy = ClusterCopy::start(deployment, snapshots);
    let both = join3(
        OptionFuture::from((meanwhile == Meanwhile::Troubled).then(|| original.work(rng.fork()))),
        OptionFuture::from(
            (!must_be_refused && rng.bool()).then(|| crash(&world, &copy.processes, rng.fork())),
        ),
        misuse(&world, &copy, is_claimed, rng.fork()),
    );
    let copys_time = async {
        // A copy that looks for others puts nothing for its first ten seconds.
        world.sleep(rng.u32(4..8) * SECOND * if looks_for_copies && !must_be_refused { 3 } else { 1 }).await;
        let is_refused = async || {
            (!must_be_refused || world.count(COPY_REFUSED) > 0).then_some(()).ok_or("it runs".into())
        };
        deployment.require("the copy's refusal", is_refused).await;
    };
    tokio::select! {
        biased;
        () = copys_time => {}
        _ = both => {}
    }
    copy.processes.iter().for_each(|it| it.lose_for_good());
    env.sleep(SECOND / 2).await;

    original.recover(rng).await;
    original.mix_up_disks(&mut world.rng_for("disk of the copy")).await;
    original.audit().await;
    original.require_deletion_of(&own_objects).await;
}

/// Cuts the power of one process at a time, or of all, or of all but the hosts.
async fn crash(world: &World, processes: &[Arc<Process>], mut rng: Rng) -> Infallible {
    loop {
        processes.iter().for_each(Process::start);
        world.sleep((4 * SECOND).mul_f64(rng.f64())).await;
        let mut victims = Vec::from_iter(processes);
        match rng.u8(..6) {
            0 => {}
            1 => victims.retain(|it| !it.node.name().contains("host")),
            _ => victims = vec![rng.pick(&victims)],
        }
        victims.iter().for_each(|it| it.lose_power());
        world.sleep(rng.span(2 * SECOND)).await;
    }
}

async fn misuse(world: &World, copy: &ClusterCopy, is_claimed: bool, mut rng: Rng) -> Infallible {
    let (env, registry) = (world.env(), copy.registry());
    let mut act = async || -> Result<()> {
        // In a network of its own, a copy of whole disks would have the original's addresses and folders.
        StorageClaim::make(&registry).await?;
        let client = copy.client().await?;
        let streams = client.streams().await?;
        if is_claimed && world.count("copy_was_claimed") == 0 {
            DeletionClaim::make(&registry, false).await?;
            env.count("copy_was_claimed");
        }
        let name = rng.pick(&[KEPT, KEPT, EXPIRING]);
        if streams.iter().all(|it| it.name.as_str() != name) {
            return client.create_stream(name, 2, Default::default()).await.map(drop);
        }
        let stream = client.stream(name).await?;
        match rng.u8(..12) {
            0 => stream.delete_with(Force::Yes).await.inspect(|()| env.count("copy_deleted_a_stream")),
            1 => stream.configure_with(KEEP_NOTHING, Force::Yes).await,
            _ => stream.writer().write(rng.u32(..8).to_le_bytes(), "the copy's").await?.await,
        }
    };
    loop {
        env.timeout(2 * SECOND, act()).await;
        world.sleep(SECOND / 8).await;
    }
}

impl Original {
    async fn start(world: &World, looks_for_copies: bool, rng: &mut Rng) -> Self {
        let mut tuning =
            Tuning { hosts: rng.pick(&[1, 1, 2]), file_stores: rng.pick(&[1, 1, 2]), ..Tuning::default() };
        (tuning.shape.file_bytes, tuning.shape.budget_bytes) = (32 << 10, 4 << 20);
        tuning.controller.retention_interval = SECOND / 4;
        tuning.host = anabranch_host::Settings {
            looks_for_copies,
            tier_after: millis(rng, &[100, 1000]),
            page_extents: rng.pick(&[2, 256]),
            cache_for: Duration::ZERO,
            collect_interval: millis(rng, &[200, 500]),
            ..tuning.host
        };
        let deployment = Deployment::start(world, tuning).await;
        let client = deployment.client().await;
        let kept = deployment
            .finish("a creation", client.create_stream(KEPT, rng.u32(1..4), Default::default()))
            .await;
        let expiring = deployment.finish("a creation", client.create_stream(EXPIRING, 1, KEEP_NOTHING)).await;
        Self { deployment, history: History::new(world), client, kept, expiring, writes: Mutex::default() }
    }

    /// All but its storage.
    fn processes(&self) -> Vec<Arc<Process>> {
        let mut processes = self.deployment.cluster.processes();
        processes.retain(|it| !it.node.name().starts_with("files"));
        processes
    }

    async fn work(&self, mut rng: Rng) -> Infallible {
        let (world, processes) = (self.deployment.world(), self.processes());
        let crashes = crash(world, &processes, rng.fork());
        let act = async {
            loop {
                self.write(rng.u32(1..8), rng.one_in(4), &mut rng);
                let (mut writer, registry) = (self.expiring.writer(), self.deployment.registry());
                world.env().spawn(async move { writer.write("key", "garbage").await?.await }).detach();
                // A claim that is among the snapshots must not count for the copy.
                if world.count(COPY_STARTED) == 0 && rng.one_in(20) {
                    world.env().spawn(async move { DeletionClaim::make(&registry, true).await }).detach();
                }
                world.sleep((SECOND / 2).mul_f64(rng.f64())).await;
            }
        };
        join::<_, _>(crashes, act.map(|never: Infallible| never)).await.0
    }

    /// Begins to write an event for each of so many keys, with a writer or in a transaction.
    fn write(&self, keys: u32, is_transaction: bool, rng: &mut Rng) {
        let (history, client, stream) = (self.history.clone(), self.client.clone(), self.kept.clone());
        let (author, filler_bytes) = (history.new_author(), rng.up_to(1000, 6) as usize);
        let write = async move {
            if !is_transaction {
                let mut writer = stream.writer();
                for key in 0..keys {
                    let Draft { id, key, payload } = history.draft(author, &stream, key, filler_bytes);
                    history.settle(id, &writer.write(key, payload).await?.await);
                }
                return Result::Ok(());
            }
            let mut transaction = client.begin(10 * SECOND).await?;
            for key in 0..keys {
                let Draft { id, key, payload } = history.draft_hidden(author, &stream, key, filler_bytes);
                transaction.write(&stream, key, payload).await?;
                history.enlist(id, transaction.id(), None);
            }
            history.ask_to_commit(transaction.id());
            history.end(transaction.id(), &transaction.commit().await);
            Ok(())
        };
        self.writes.lock().push(self.deployment.world().env().spawn(write.map(|_: Result<()>| ())));
    }

    async fn finish_writes(&self) {
        self.processes().iter().for_each(Process::start);
        let writes = std::mem::take(&mut *self.writes.lock());
        self.deployment.finish("the writes", join_all(writes).map(Ok)).await;
    }

    /// Afterwards the storage has an object that no earlier snapshot accounts for.
    async fn tier_one_more_event(&self, rng: &mut Rng) {
        self.write(1, false, rng);
        self.finish_writes().await;
        let is_tiered = async || {
            // The leader's figures are only as new as the hosts' last reports.
            self.deployment.world().sleep(2 * self.deployment.tuning.controller.report_interval).await;
            let hosts = self.deployment.finish("status", self.client.status()).await.hosts;
            let tiered = hosts
                .iter()
                .flat_map(|it| &it.containers)
                .filter(|it| (&it.phase, it.backlog_bytes) == (&Phase::Serving, 0));
            (tiered.count() == self.deployment.tuning.hosts).then_some(()).ok_or(format!("{hosts:?}"))
        };
        self.deployment.require("tiering", is_tiered).await;
    }

    /// After a break, a host objects to others only once it has passed its own challenge.
    async fn await_challenges(&self) {
        self.finish_writes().await;
        self.deployment.world().sleep(15 * SECOND).await;
    }

    /// Does as the runbook says, and shows that the cluster tiers again.
    async fn recover(&self, rng: &mut Rng) {
        self.processes().iter().for_each(Process::start);
        self.deployment
            .finish(
                "accepting foreign objects",
                StorageClaim::accept_foreign(&self.deployment.world().env(), &self.deployment.registry()),
            )
            .await;
        self.tier_one_more_event(rng).await;
        self.deployment.finish("a claim", DeletionClaim::make(&self.deployment.registry(), true)).await;
    }

    /// A server that refuses the copy's disk gets its own back.
    async fn mix_up_disks(&self, rng: &mut Rng) {
        let (world, servers) = (self.deployment.world(), &self.deployment.cluster.log_servers);
        let server = rng.pick(servers);
        let (disk, copys) =
            (server.node.disk(), world.node(&format!("copy-{}", server.name())).disk().copy());
        server.lose_power();
        let own = disk.copy();
        match rng.u8(..3) {
            0 => return server.start(),
            1 => disk.restore(&copys),
            _ => ["keeper-a", "keeper-b"].iter().for_each(|it| disk.restore_file(&copys, it)),
        }
        // The copy's disk may have more marks than this registry, which then looks stale to it.
        ["fault_disk_of_another_history", "fault_registry_restored"]
            .iter()
            .for_each(|it| world.env().count(it));
        let refusals =
            || world.count("log_server_refused_its_disk") + world.count("log_server_found_registry_stale");
        server.start();
        world.sleep(3 * SECOND).await;
        if refusals() > 0 {
            server.lose_power();
            disk.restore(&own);
            server.start();
        }
    }

    /// The hosts restart first, so that nothing is read from a cache, and get time to delete what they take for garbage.
    async fn audit(&self) {
        for host in self.deployment.hosts() {
            host.crash();
            host.start();
        }
        self.deployment.world().sleep(2 * SECOND).await;
        self.history.audit(&self.deployment, &self.client, std::slice::from_ref(&self.kept)).await;
    }

    async fn require_deletion_of(&self, objects: &BTreeSet<String>) {
        let deployment = &self.deployment;
        for stream in [&self.kept, &self.expiring] {
            deployment.finish("a deletion", stream.delete_with(Force::Yes)).await;
        }
        let are_gone =
            async || deployment.objects().into_keys().find(|it| objects.contains(it)).map_or(Ok(()), Err);
        deployment.require("the deletion of the original's objects", are_gone).await;
    }
}
