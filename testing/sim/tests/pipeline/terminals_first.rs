//! Writers go on at their usual pace while transactions and pulls want all of the log's speed, or all of its room.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Stream, Transaction};
use anabranch_platform::Task;
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::log_server::LimitWrites;
use anabranch_world::World;
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::raw::peer_at;
use crate::rig::{AGES, Rig, SECOND};

const MILLISECOND: Duration = Duration::from_millis(1);
const MEGABYTE: u64 = 1_000_000;
const EVENT_BYTES: usize = 1000;
const EVENTS_PER_S: u32 = 1000;
const CLIENTS: u32 = 10;
const BULK_EVENT_BYTES: usize = 10_000;

/// Clients that write a megabyte a second between them, whatever the store does.
struct Terminals {
    world: World,
    /// When each event was written, and how long it waited.
    waits: Arc<Mutex<Vec<(Duration, Duration)>>>,
    _clients: Vec<Task>,
}

impl Terminals {
    async fn start(rig: &Rig) -> Self {
        let (world, waits, mut clients) = (rig.world.clone(), Arc::default(), Vec::new());
        for _ in 0..CLIENTS {
            let stream = rig.deployment.client().await.stream("payments").await.unwrap();
            clients.push(world.env().spawn(write(world.clone(), stream, Arc::clone(&waits))));
        }
        world.sleep(2 * SECOND).await;
        Self { world, waits, _clients: clients }
    }

    /// The 99th percentile of the waits of events that are written during `work`, and the time that it takes.
    async fn p99_during(&self, work: impl Future) -> (Duration, Duration) {
        let began = self.world.elapsed();
        work.await;
        let span = began..self.world.elapsed();
        self.world.sleep(SECOND).await;
        let waits = self.waits.lock();
        let mut waits = Vec::from_iter(waits.iter().filter(|it| span.contains(&it.0)).map(|it| it.1));
        waits.sort_unstable();
        let took = span.end - began;
        let expected = (took * EVENTS_PER_S).as_secs() as usize;
        assert!(waits.len() > expected * 8 / 10, "only {} events of {expected} were saved", waits.len());
        println!("p99 {:.1?} in {took:.2?}", waits[waits.len() * 99 / 100]);
        (waits[waits.len() * 99 / 100], took)
    }

    /// For the next second. Its p99 rests on ten events, so one slow operation of a disk could add milliseconds to it.
    async fn p99_on_steady_disks(&self) -> Duration {
        let set_steady = |is_steady| self.world.nodes().iter().for_each(|it| it.disk().set_steady(is_steady));
        set_steady(true);
        let (p99, _) = self.p99_during(self.world.sleep(SECOND)).await;
        set_steady(false);
        p99
    }
}

async fn write(world: World, stream: Stream, waits: Arc<Mutex<Vec<(Duration, Duration)>>>) {
    let mut writers = Vec::from_iter((0..100).map(|_| stream.writer()));
    let (mut rng, mut unanswered) = (world.rng(), FuturesUnordered::new());
    loop {
        let mut pause = world.sleep((2 * CLIENTS * SECOND / EVENTS_PER_S).mul_f64(rng.f64()));
        loop {
            tokio::select! {
                biased;
                Some(sent) = unanswered.next() => waits.lock().push((sent, world.elapsed() - sent)),
                () = &mut pause => break,
            }
        }
        let (writer, sent) = (rng.usize(..writers.len()), world.elapsed());
        let ack = writers[writer].write(rng.u32(..).to_string(), vec![0; EVENT_BYTES]).await.unwrap();
        unanswered.push(async move { ack.await.map(|()| sent).unwrap() });
    }
}

async fn filled(rig: &Rig, stream: &Stream, bytes: u64) -> Transaction {
    let mut transaction = rig.client.begin(AGES).await.unwrap();
    for key in 0..bytes / BULK_EVENT_BYTES as u64 {
        transaction.write(stream, key.to_string(), vec![0; BULK_EVENT_BYTES]).await.unwrap();
    }
    transaction.flush().await.unwrap();
    transaction
}

async fn commit(mut transaction: Transaction) -> anabranch_model::Result<()> {
    transaction.commit().await?;
    transaction.wait_until_readable().await.map(drop)
}

async fn create(rig: &Rig, name: &str) -> Stream {
    rig.deployment.finish("a creation", rig.client.create_stream(name, 6, Default::default())).await
}

#[test]
fn a_wave_of_commits_and_the_pulls_after_a_scale_fill_the_disks_and_add_little_to_a_writers_wait() {
    fill_the_disks_with_a_wave_and_its_pulls(0);
}

#[test]
fn a_wave_of_commits_and_its_pulls_add_little_to_a_writers_wait_at_other_seeds() {
    [1, 3, 4, 5, 6].into_iter().for_each(fill_the_disks_with_a_wave_and_its_pulls);
}

#[test]
fn a_wave_of_commits_adds_little_to_a_writers_wait_at_the_seed_that_is_nearest_the_limit() {
    fill_the_disks_with_a_wave_and_its_pulls(2);
}

fn fill_the_disks_with_a_wave_and_its_pulls(seed: u64) {
    const DISK_BYTES_PER_S: u64 = 200 * MEGABYTE;
    const WAVE_BYTES: u64 = 200 * MEGABYTE;
    const WORKERS: u64 = 8;
    World::run(seed, async |world| {
        let mut tuning = Tuning::default();
        (tuning.shape.file_bytes, tuning.shape.budget_bytes) = (16 << 20, 4 << 30);
        let rig = Rig::start(&world, tuning, 6).await;
        for server in &rig.deployment.cluster.log_servers {
            peer_at(&rig, server)
                .call(&LimitWrites { bytes_per_second: Some(DISK_BYTES_PER_S) })
                .await
                .unwrap();
        }
        world.set_conditions(Default::default());
        let (scored, terminals) = (create(&rig, "scored").await, Terminals::start(&rig).await);
        let (usual, _) = terminals.p99_during(world.sleep(SECOND)).await;
        let mut transactions = Vec::new();
        let wave = async {
            transactions = join_all((0..WORKERS).map(|_| filled(&rig, &scored, WAVE_BYTES / WORKERS))).await;
        };
        let in_wave = terminals.p99_during(wave).await;
        scored.scale(anabranch_client::ScalePlan::To(24)).await.unwrap();
        let pulls = rig.deployment.finish("commits", try_join_all(transactions.into_iter().map(commit)));
        for (p99, took) in [in_wave, terminals.p99_during(pulls).await] {
            assert!(p99 < usual + 15 * MILLISECOND, "{p99:?} against {usual:?}");
            assert!(took < SECOND * 5 / 4, "the disks could have done it in a second, and it took {took:?}");
        }
    });
}

async fn with_little_room(world: &World) -> Rig {
    let mut tuning = Tuning::default();
    (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (32 << 20, 512 << 10);
    (tuning.host.object_bytes, tuning.host.memory_bytes) = (512 << 10, 32 << 20);
    Rig::start(world, tuning, 6).await
}

async fn cap_storage(rig: &Rig, write_bytes_per_s: Option<u64>) {
    rig.deployment.set_storage(Conditions { write_bytes_per_s, ..Conditions::default() }).await;
}

/// Has three stages commit as fast as they can, for `span`. Returns the megabytes that each committed.
async fn run_stages(rig: &Rig, stages: &[Stream], span: Duration) -> Vec<u64> {
    let stage = async |stream| {
        let mut megabytes = 0;
        let commits = async {
            loop {
                commit(filled(rig, stream, MEGABYTE).await).await.unwrap();
                megabytes += 1;
            }
        };
        rig.world.env().timeout(span, commits).await;
        megabytes
    };
    join_all(stages.iter().map(stage)).await
}

#[test]
fn stages_that_are_catching_up_keep_the_log_throttled_and_writers_do_not_wait_for_them() {
    World::run(0, async |world| {
        let rig = with_little_room(&world).await;
        let stages = join_all(["a", "b", "c"].map(|name| create(&rig, name))).await;
        let terminals = Terminals::start(&rig).await;
        let (usual, _) = terminals.p99_during(world.sleep(SECOND)).await;
        cap_storage(&rig, Some(5 * MEGABYTE)).await;
        let (p99, _) = terminals.p99_during(run_stages(&rig, &stages, 15 * SECOND)).await;
        assert!(world.count("throttle_engaged") > 0);
        assert!(p99 < usual + 5 * MILLISECOND, "{p99:?} against {usual:?}");
    });
}

#[test]
fn writers_that_want_more_than_storage_can_take_leave_some_for_every_stage() {
    World::run(0, async |world| {
        let rig = with_little_room(&world).await;
        let stages = join_all(["a", "b", "c"].map(|name| create(&rig, name))).await;
        let _terminals = join_all((0..2).map(|_| Terminals::start(&rig))).await;
        cap_storage(&rig, Some(3 * MEGABYTE / 2)).await;
        run_stages(&rig, &stages, 15 * SECOND).await;
        let megabytes = run_stages(&rig, &stages, 30 * SECOND).await;
        assert!(megabytes.iter().all(|it| *it > 0), "{megabytes:?}");
    });
}

#[test]
fn a_throttle_causes_no_storm_of_retries_and_soon_after_its_end_writers_wait_as_usual() {
    const SLOW_SECONDS: u32 = 45;
    World::run(0, async |world| {
        let rig = with_little_room(&world).await;
        let terminals = Terminals::start(&rig).await;
        let usual = terminals.p99_on_steady_disks().await;
        cap_storage(&rig, Some(MEGABYTE / 3)).await;
        world.sleep(SLOW_SECONDS * SECOND).await;
        cap_storage(&rig, None).await;
        world.sleep(2 * SECOND).await;
        let p99 = terminals.p99_on_steady_disks().await;
        let wasted = ["append_turned_away", "append_not_stored"].map(|event| world.count(event));
        let events = terminals.waits.lock().len() as u64;
        println!("{wasted:?} for {events} events");
        assert!(wasted[0] > 0 && wasted.iter().sum::<u64>() < events / 4, "{wasted:?} for {events} events");
        assert!(p99 < usual + MILLISECOND, "{p99:?} against {usual:?}");
    });
}

/// A snapshot holds up the host's thread and its log, and a new owner has every writer waiting for it already.
#[test]
fn a_new_owner_takes_no_snapshot_that_the_old_one_would_not_have() {
    let snapshots_at_takeover = |rounds| {
        World::run(0, async |world| {
            let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
            tuning.host.log.replay_bytes = 4 << 10;
            let rig = Rig::start(&world, tuning, 4).await;
            for _ in 0..rounds {
                try_join_all((0..100).map(|_| rig.write(4, 0))).await.unwrap();
            }
            world.sleep(SECOND).await;
            let (host, before) = (rig.deployment.hosts().swap_remove(0), world.count("snapshot_taken"));
            host.crash();
            host.start();
            let is_restored =
                async || (world.count("snapshot_restored") > 0).then_some(()).ok_or(String::new());
            rig.deployment.require("a takeover from a snapshot", is_restored).await;
            world.sleep(SECOND).await;
            world.count("snapshot_taken") - before
        })
    };
    // Some of these takeovers come late in the time between two snapshots.
    assert_eq!([4, 6, 8, 11, 15, 20].map(snapshots_at_takeover), [0; 6]);
}
