//! A cluster with a year of daily scales meets one fault that never ends. Streams that the fault does not involve must
//! still commit, scale, compact, expire and be backed up.
//!
//! The room for transactions is small, so that whatever piles up behind the fault fills it in minutes.

use std::future::pending;
use std::time::Duration;

use anabranch_backup::{Kind, Progress, Run, Target, verify};
use anabranch_client::{Client, ReadOptions, ScalePlan, Stream};
use anabranch_controller::SegmentMemory;
use anabranch_model::{Compaction, Result, Retention, Sequence, StreamSettings};
use anabranch_storage::file_store::{self, Conditions, FileStore, MemoryBackend};
use anabranch_world::{Impairment, World};
use futures::FutureExt;
use futures::future::{join_all, ready};

use crate::rig::{AGES, Rig, SECOND, add_compactors, tiering_soon};

const DAYS: usize = 365;
const RETAINED_FOR: Duration = Duration::from_secs(60);
const KEYS: usize = 20;
const FULL: Conditions = Conditions { write_bytes_per_s: Some(0), latency: Duration::ZERO, outage: false };

struct OldCluster {
    /// Its stream is the one with the history.
    rig: Rig,
    faulty: Stream,
    expiring: Stream,
    compacted: Stream,
    location: Target,
}

impl OldCluster {
    async fn start(world: &World) -> Self {
        let mut tuning = tiering_soon();
        tuning.shape.budget_bytes = 128 << 20;
        tuning.controller.limits.transaction_bytes = 256 << 10;
        tuning.controller.outcome_memory = 30 * SECOND;
        tuning.controller.segment_memory = SegmentMemory { usual: 10 * SECOND, least: 10 * SECOND };
        let rig = Rig::start(world, tuning, 16).await;
        for segments in [256, 16].repeat(DAYS) {
            rig.scale(segments).await;
            rig.deployment.finish("a write", rig.write(1, 10)).await;
        }
        let create = async |name, segments, age| {
            let settings = StreamSettings { retention: Retention { age, bytes: None }, autoscale: None };
            rig.client.create_stream(name, segments, settings).await.unwrap()
        };
        let (faulty, compacted) = (create("faulty", 1, None).await, create("compacted", 3, None).await);
        let expiring = create("expiring", 3, Some(RETAINED_FOR)).await;
        compacted.set_compaction(Some(Compaction { keep_tombstones: AGES })).await.unwrap();
        add_compactors(&rig, "compactor", 1000);
        Self { rig, faulty, expiring, compacted, location: start_location(world) }
    }

    async fn back_up(&self) -> Result<u64> {
        let progress = Progress::default();
        let mut run = Run::start(&self.rig.client, &self.location, Kind::Single, &progress).await?;
        let saved = run.back_up().await?;
        assert!(verify(&self.location, &saved.backup, &progress).await?.is_empty());
        Ok(saved.copied_bytes)
    }

    fn objects_of(&self, stream: &Stream) -> Vec<String> {
        let folder = format!("/stream-{}/", stream.id());
        self.rig.deployment.objects().into_keys().filter(|name| name.contains(&folder)).collect()
    }

    /// The faulty stream's users go on committing and cutting, and give up on each try after a second.
    async fn keep_trying(&self) {
        let (Rig { world, deployment, .. }, faulty) = (&self.rig, &[&self.faulty]);
        let (client, all) = (deployment.client().await, [&self.faulty, &self.expiring, &self.compacted]);
        loop {
            let commits = join_all((0..8).map(|_| commit(&client, faulty, 1)));
            let tries = futures::future::join3(commits, client.cut(&all), pending::<()>());
            world.env().timeout(SECOND, tries).await;
        }
    }

    /// Runs `checks` once the fault has lasted for five minutes.
    async fn while_the_fault_lasts(&self, checks: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = self.keep_trying() => {}
            () = self.rig.world.sleep(300 * SECOND).then(|()| checks) => {}
        }
    }

    async fn require_commits_and_scales(&self) {
        let (Rig { client, deployment, .. }, both) = (&self.rig, [&self.expiring, &self.compacted]);
        for segments in [8, 2, 3] {
            deployment.finish("a commit", commit(client, &both, KEYS)).await;
            for stream in both {
                deployment.finish("a scale", stream.scale(ScalePlan::To(segments))).await;
            }
        }
        deployment.finish("a cut", client.cut(&both)).await;
        assert_eq!(deployment.finish("a read", count_events(&self.expiring)).await, 3 * KEYS);
    }

    /// The history alone would take over a megabyte.
    async fn require_a_cheap_scale_of_the_old_stream(&self) {
        let Rig { deployment, stream, .. } = &self.rig;
        let mut writer = deployment.finish("an opening", stream.named_writer("terminal")).await;
        self.rig.scale(256).await;
        let sent_bytes = || deployment.controllers.iter().map(|it| it.node.sent().bytes).sum::<u64>();
        let before = sent_bytes();
        deployment.finish("a write", async { writer.write(Sequence(1), "card", "paid").await?.await }).await;
        assert!(sent_bytes() - before < 200_000, "following a scale took {} bytes", sent_bytes() - before);
    }

    async fn require_events(&self, what: &str, stream: &Stream, wanted: usize) {
        let has_them = async || match self.rig.world.env().timeout(30 * SECOND, count_events(stream)).await {
            Some(Ok(count)) if count == wanted => Ok(()),
            other => Err(format!("a count of its events gave {other:?}")),
        };
        self.rig.deployment.require(what, has_them).await;
    }

    async fn require_expired_objects_to_go(&self) {
        let are_gone = async || self.objects_of(&self.expiring).pop().map_or(Ok(()), Err);
        self.rig.deployment.require("the objects' deletion", are_gone).await;
    }

    async fn require_all_but_backups(&self) {
        self.require_commits_and_scales().await;
        self.require_a_cheap_scale_of_the_old_stream().await;
        // This takes no cut, which would do retention's work for it.
        let has_forgotten = async || {
            let it = self.expiring.describe().await.map_err(|error| error.to_string())?;
            (it.first_epoch == it.summary.epoch)
                .then_some(())
                .ok_or(format!("it has epoch {}", it.first_epoch))
        };
        self.rig.deployment.require("forgetting expired segments", has_forgotten).await;
        self.require_events("expiry", &self.expiring, 0).await;
        self.require_expired_objects_to_go().await;
        self.require_events("compaction", &self.compacted, KEYS).await;
    }

    async fn require_all(&self) {
        self.require_all_but_backups().await;
        assert!(self.rig.deployment.finish("a backup", self.back_up()).await > 0);
    }
}

fn start_location(world: &World) -> Target {
    let node = world.node("location");
    let address = node.address(7400);
    let store = FileStore::new(&world.env(), std::slice::from_ref(&address));
    node.start(|env| async move {
        let listener = env.listen(&address).await.unwrap();
        match file_store::serve(&env, MemoryBackend::default(), Conditions::default(), listener).await {}
    });
    Target::new(&world.env(), std::sync::Arc::new(store), None)
}

async fn commit(client: &Client, streams: &[&Stream], keys: usize) -> Result<()> {
    let mut transaction = client.begin(30 * SECOND).await?;
    for (stream, key) in streams.iter().flat_map(|stream| (0..keys).map(move |key| (stream, key))) {
        transaction.write(stream, key.to_string(), "value").await?;
    }
    transaction.commit().await.map(drop)
}

async fn count_events(stream: &Stream) -> Result<usize> {
    let until = Some(stream.tail().await?);
    let (mut reader, mut count) = (stream.reader(ReadOptions { until, ..Default::default() }).await?, 0);
    while reader.next_event().await?.is_some() {
        count += 1;
    }
    Ok(count)
}

/// A backup is a cut of all streams, so the merge involves it, and it waits.
#[test]
fn other_streams_outlast_a_stuck_merge() {
    World::run(0, async |world| {
        let cluster @ OldCluster { rig, faulty, .. } = &OldCluster::start(&world).await;
        let mut transaction = rig.client.begin(AGES).await.unwrap();
        transaction.write(faulty, "key", "value").await.unwrap();
        transaction.flush().await.unwrap();
        faulty.scale(ScalePlan::To(6)).await.unwrap();
        rig.await_tiering().await;
        for name in cluster.objects_of(faulty) {
            rig.deployment.backend.damage(&name, |bytes| bytes.fill(0));
        }
        transaction.commit().await.unwrap();
        rig.require_waiting("a backup", cluster.back_up()).await;
        cluster.while_the_fault_lasts(cluster.require_all_but_backups()).await;
        assert!(world.count("commit_awaited_room") > 0, "the faulty stream never used up its share");
        rig.require_waiting("the merge", rig.await_merges(transaction.id())).await;
    });
}

/// A backup fails at events that it cannot read, so an earlier one has all of their segment.
#[test]
fn other_streams_outlast_an_unreadable_object() {
    World::run(0, async |world| {
        let cluster @ OldCluster { rig, faulty, .. } = &OldCluster::start(&world).await;
        commit(&rig.client, &[faulty], KEYS).await.unwrap();
        faulty.scale(ScalePlan::To(2)).await.unwrap();
        rig.await_tiering().await;
        cluster.back_up().await.unwrap();
        let unreadable = rig.deployment.objects()[&cluster.objects_of(faulty).pop().unwrap()].clone();
        rig.deployment.backend.spoil_reads(move |read| {
            let is_of_it = unreadable.as_ptr_range().contains(&read.as_ptr());
            if is_of_it { pending().boxed() } else { ready(read).boxed() }
        });
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.hosts().iter().for_each(|host| host.start());
        cluster.while_the_fault_lasts(cluster.require_all()).await;
        rig.require_waiting("a read of the object", count_events(faulty)).await;
        rig.await_tiering().await;
    });
}

#[test]
fn streams_outlast_full_storage_while_the_logs_have_room() {
    World::run(0, async |world| {
        let cluster @ OldCluster { rig, expiring, .. } = &OldCluster::start(&world).await;
        commit(&rig.client, &[expiring], KEYS).await.unwrap();
        rig.await_tiering().await;
        rig.deployment.set_storage(FULL).await;
        cluster.while_the_fault_lasts(cluster.require_all()).await;
        assert!(rig.backlog_bytes().await > 0);
    });
}

/// No write is promised then. But retention must go on, since it is what ends the fault.
#[test]
fn events_expire_from_full_storage_though_another_stream_has_filled_the_logs() {
    World::run(0, async |world| {
        let cluster @ OldCluster { rig, faulty, expiring, .. } = &OldCluster::start(&world).await;
        commit(&rig.client, &[expiring], KEYS).await.unwrap();
        rig.await_tiering().await;
        rig.scale(1024).await;
        rig.deployment.set_storage(FULL).await;
        let mut writer = faulty.writer();
        let mut write = async || writer.write("key", vec![0; 500_000]).await?.await;
        while let Some(written) = world.env().timeout(5 * SECOND, write()).await {
            written.unwrap();
        }
        // Readers' cuts then use up their part of the logs' reserve.
        while world.env().timeout(5 * SECOND, rig.stream.tail()).await.is_some() {}
        assert!(!cluster.objects_of(expiring).is_empty(), "the events expired before the logs were full");
        cluster.while_the_fault_lasts(cluster.require_expired_objects_to_go()).await;
    });
}

#[test]
fn streams_outlast_slow_links_to_a_host_and_to_the_backups() {
    World::run(0, async |world| {
        let cluster = OldCluster::start(&world).await;
        let slow = Impairment { delay: SECOND / 5, loss_chance: 0.01, largest_packet_bytes: None };
        for far in [world.node("host-0"), world.node("location")] {
            for near in world.nodes().iter().filter(|it| it.name() != far.name()) {
                world.impair(&far, near, slow);
                world.impair(near, &far, slow);
            }
        }
        cluster.while_the_fault_lasts(cluster.require_all()).await;
    });
}
