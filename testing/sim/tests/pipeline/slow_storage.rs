//! Long-term storage slows down, and then stops, while writers send as fast as they can.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anabranch_client::{ReadOptions, Retention, Stream, StreamSettings, Transaction};
use anabranch_platform::Task;
use anabranch_sim::Credential;
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::control::{Attempt, Begin};
use anabranch_wire::calls::log_server::ENTRY_CHARGE_BYTES;
use anabranch_wire::calls::orders::Phase;
use anabranch_wire::rpc::{PeerSettings, Peers};
use anabranch_world::World;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::rig::{AGES, Rig, SECOND};

const BUDGET_BYTES: u64 = 8 << 20;
const KEYS: u32 = 25;
const FILLER_BYTES: usize = 4000;
const ROUND_EVERY: Duration = Duration::from_millis(100);
/// What the writers offer.
const FULL_BYTES_PER_S: u64 = KEYS as u64 * FILLER_BYTES as u64 * 10;
const SLOW_BYTES_PER_S: u64 = FULL_BYTES_PER_S / 10;

struct Load {
    rig: Arc<Rig>,
    rounds: Arc<AtomicU64>,
    _writing: Task,
}

impl Load {
    async fn start(world: &World, tuning: Tuning) -> Self {
        Self::start_after(world, tuning, async |_| {}).await
    }

    async fn start_after(world: &World, mut tuning: Tuning, prepare: impl AsyncFnOnce(&Rig)) -> Self {
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (BUDGET_BYTES, BUDGET_BYTES / 64);
        (tuning.host.object_bytes, tuning.host.memory_bytes) = (256 << 10, 4 << 20);
        (tuning.host.bulk_window_bytes, tuning.controller.log.max_unacknowledged_bytes) = (8 << 10, 16 << 10);
        let (rig, rounds) = (Arc::new(Rig::start(world, tuning, 6).await), Arc::<AtomicU64>::default());
        prepare(&rig).await;
        let (writer, counter) = (rig.clone(), rounds.clone());
        let write = async move {
            loop {
                let next = writer.world.sleep(ROUND_EVERY);
                writer.write(KEYS, FILLER_BYTES).await.unwrap();
                counter.fetch_add(1, Relaxed);
                next.await;
            }
        };
        Self { rig, rounds, _writing: world.env().spawn(write) }
    }

    /// Acknowledged, on average over the coming seconds.
    async fn bytes_per_s(&self, seconds: u64) -> u64 {
        let before = self.rounds.load(Relaxed);
        for _ in 0..seconds {
            self.rig.world.sleep(SECOND).await;
            self.rig.deployment.cluster.check_disk_budgets();
        }
        (self.rounds.load(Relaxed) - before) * u64::from(KEYS) * FILLER_BYTES as u64 / seconds
    }

    async fn require_speed(&self, what: &str, is_right: impl Fn(u64) -> bool) {
        let check = async || {
            let speed = self.bytes_per_s(10).await;
            is_right(speed).then_some(()).ok_or(format!("{speed} bytes a second"))
        };
        self.rig.deployment.require(what, check).await;
    }

    async fn cap_storage(&self, write_bytes_per_s: Option<u64>) {
        self.rig.deployment.set_storage(Conditions { write_bytes_per_s, ..Conditions::default() }).await;
    }

    async fn stop_storage(&self) {
        self.cap_storage(Some(0)).await;
        self.require_speed("a standstill", |speed| speed == 0).await;
    }

    /// Until then the throttle lets a trickle through, which may take longer than ten seconds over one round.
    async fn require_full_log(&self) {
        let is_full = async || {
            let servers = self.rig.client.status().await.unwrap().log_servers;
            let mut rooms = servers.iter().map(|server| server.room.unwrap());
            rooms.any(|it| it.free_bytes < it.total_bytes / 64).then_some(()).ok_or(format!("{servers:?}"))
        };
        self.rig.deployment.require("a full log", is_full).await;
    }

    async fn backlog_bytes(&self) -> u64 {
        self.rig.backlog_bytes().await
    }

    /// For data, on the fullest log server.
    async fn room_bytes(&self) -> u64 {
        let servers = self.rig.client.status().await.unwrap().log_servers;
        servers.iter().map(|server| server.room.unwrap().free_bytes).min().unwrap()
    }

    /// Until even the controller's smallest record finds no room.
    async fn use_up_the_reserve(&self) {
        let (env, Rig { client, stream, .. }) = (self.rig.world.env(), &*self.rig);
        while env.timeout(10 * SECOND, stream.tail()).await.is_some() {}
        while env.timeout(10 * SECOND, client.begin(SECOND)).await.is_some() {}
        // An owner sends nothing that would not fit, so no server need have refused anything.
        let servers = client.status().await.unwrap().log_servers;
        let full = servers.iter().filter(|it| it.room.unwrap().control_bytes < ENTRY_CHARGE_BYTES);
        assert!(full.count() >= 2, "{servers:?}");
    }

    async fn has_objects_of(&self, stream: &Stream) -> bool {
        let folder = format!("/stream-{}/", stream.map().await.unwrap().stream);
        self.rig.deployment.objects().keys().any(|name| name.contains(&folder))
    }

    /// Once `stream` has an object, storage takes no more puts, as when it is full. Cuts then use up the reserve.
    async fn fill_up_around(&self, stream: &Stream) {
        let is_stored =
            async || self.has_objects_of(stream).await.then_some(()).ok_or("it has none".to_owned());
        self.rig.deployment.require("an object", is_stored).await;
        self.stop_storage().await;
        self.require_full_log().await;
        self.use_up_the_reserve().await;
        assert!(self.has_objects_of(stream).await);
    }

    /// Until one leads, and has more waiting for its log than it may.
    async fn flood_controllers(&self) {
        let (env, deployment) = (self.rig.world.env(), &self.rig.deployment);
        let peers =
            Peers::new(&env, PeerSettings { cluster: Some(deployment.cluster.id), rpc_timeout: SECOND });
        let mut calls = FuturesUnordered::new();
        let flood = async {
            loop {
                let begin = Begin {
                    attempt: Attempt(env.random()),
                    timeout: SECOND,
                    member: None,
                    round: None,
                    outlasts_keys: false,
                };
                calls.extend(deployment.controller_addresses().iter().map(|it| peers.get(it).call(&begin)));
                while let Some(Some(answer)) = env.timeout(Duration::from_micros(100), calls.next()).await {
                    if answer.is_err_and(|error| error.to_string().contains("far behind")) {
                        return Ok(());
                    }
                }
            }
        };
        deployment.finish("flooding", flood).await;
    }

    async fn require_takeover_of_first_host(&self) {
        self.rig.deployment.hosts()[0].crash();
        let all_serve = async || {
            let containers = self.rig.containers().await;
            let serving = containers.iter().filter(|it| it.phase == Phase::Serving);
            let is_taken_over = serving.clone().count() == 3 && serving.clone().any(|it| it.epoch.0 > 1);
            is_taken_over.then_some(()).ok_or(format!("{containers:?}"))
        };
        self.rig.deployment.require("a takeover", all_serve).await;
    }

    async fn require_recovery(self) {
        self.cap_storage(None).await;
        self.require_speed("full speed", |speed| speed >= FULL_BYTES_PER_S * 9 / 10).await;
        let Self { rig, rounds, .. } = { self };
        let saved = rounds.load(Relaxed) * u64::from(KEYS);
        assert!(rig.audit().await as u64 >= saved);
    }
}

#[test]
fn readers_of_many_segments_share_one_pass_through_a_backlog_that_the_cache_has_lost() {
    const SEGMENTS: u32 = 96;
    const ROUNDS: u32 = 50;
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (128 << 20, 1 << 20);
        tuning.host.memory_bytes = 2 << 20;
        let rig = Rig::start(&world, tuning, SEGMENTS).await;
        rig.deployment.set_storage(Conditions { write_bytes_per_s: Some(0), ..Conditions::default() }).await;
        for _ in 0..ROUNDS {
            rig.write(SEGMENTS, FILLER_BYTES).await.unwrap();
        }
        let before = world.count("entry_fetched");
        let until = Some(rig.stream.tail().await.unwrap());
        let mut reader = rig.stream.reader(ReadOptions { until, ..ReadOptions::default() }).await.unwrap();
        let mut events = 0;
        while let Some(batch) = reader.next_batch().await.unwrap() {
            events += batch.len() as u32;
        }
        let reads = world.count("entry_fetched") - before;
        assert_eq!(events, ROUNDS * SEGMENTS);
        // Each round makes an entry in each of three logs.
        assert!((1..2 * 3 * u64::from(ROUNDS)).contains(&reads), "{reads} reads of the log");
    });
}

#[test]
fn writers_slow_to_the_pace_of_storage_and_a_full_cluster_is_taken_over_restarted_and_drained() {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning::default()).await;
        assert!(load.bytes_per_s(10).await >= FULL_BYTES_PER_S * 9 / 10);

        load.cap_storage(Some(SLOW_BYTES_PER_S)).await;
        load.require_speed("slower writers", |speed| speed < 2 * SLOW_BYTES_PER_S).await;
        let speed = load.bytes_per_s(60).await;
        assert!((SLOW_BYTES_PER_S * 8 / 10..SLOW_BYTES_PER_S * 12 / 10).contains(&speed), "{speed}");

        load.stop_storage().await;
        load.require_full_log().await;
        let backlog_bytes = load.backlog_bytes().await;
        assert!(backlog_bytes > BUDGET_BYTES / 2, "writers stopped at {backlog_bytes} bytes");
        let began = world.elapsed();
        load.require_takeover_of_first_host().await;
        assert!(world.elapsed() - began < 3 * SECOND);

        let (backlog_bytes, room_bytes) = (load.backlog_bytes().await, load.room_bytes().await);
        assert!(room_bytes < BUDGET_BYTES / 20, "{room_bytes} bytes are left");
        let processes = load.rig.deployment.cluster.processes();
        processes.iter().for_each(|process| process.lose_power());
        processes.iter().for_each(|process| process.start());
        assert_eq!(load.bytes_per_s(10).await, 0);
        assert_eq!(load.backlog_bytes().await, backlog_bytes, "data got into a full log");
        load.require_recovery().await;
    });
}

#[test]
fn a_new_owner_of_a_full_log_throttles_the_appends_that_waited_for_its_takeover() {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning { hosts: 1, ..Tuning::default() }).await;
        load.stop_storage().await;
        // The throttle lets less and less through before it stops.
        world.sleep(300 * SECOND).await;
        let (backlog_bytes, host) = (load.backlog_bytes().await, load.rig.deployment.hosts().swap_remove(0));
        // Takeovers are slow enough for the writer's next try to come during one.
        world.set_conditions(anabranch_world::Conditions { latency: SECOND / 50, ..Default::default() });
        while world.count("append_awaited_takeover") == 0 {
            host.crash();
            host.start();
            world.sleep(10 * SECOND).await;
        }
        assert_eq!(load.backlog_bytes().await, backlog_bytes);
        // The log would refuse it too, but only once it had been taken.
        assert_eq!(world.count("append_not_stored"), 0);
    });
}

/// The next object is then always planned while the last is still on its way.
#[test]
fn the_index_is_paged_out_while_storage_cannot_keep_up() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host.page_extents = 2;
        let load = Load::start(&world, tuning).await;
        load.cap_storage(Some(SLOW_BYTES_PER_S)).await;
        load.require_speed("slower writers", |speed| speed < 2 * SLOW_BYTES_PER_S).await;

        let (objects, paged) = (world.count("object_tiered"), world.count("index_paged_out"));
        load.bytes_per_s(120).await;
        let (objects, paged) =
            (world.count("object_tiered") - objects, world.count("index_paged_out") - paged);
        assert!(objects > 20 && paged > objects / 4, "{paged} of {objects} objects hold pages");
        load.require_recovery().await;
    });
}

#[test]
fn a_container_gets_an_owner_and_drains_when_cuts_have_used_up_the_reserve() {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning::default()).await;
        load.stop_storage().await;
        load.use_up_the_reserve().await;

        let hosts = load.rig.deployment.hosts();
        hosts.iter().for_each(|host| host.crash());
        hosts.iter().for_each(|host| host.start());
        load.require_recovery().await;
    });
}

#[test]
fn a_new_leader_gives_hosts_their_containers_though_its_first_record_finds_no_room() {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning::default()).await;
        load.stop_storage().await;
        load.use_up_the_reserve().await;

        let (hosts, leader) = (load.rig.deployment.hosts(), load.rig.leader().await);
        hosts.iter().for_each(|host| host.crash());
        leader.crash();
        load.flood_controllers().await;
        hosts.iter().for_each(|host| host.start());
        load.require_recovery().await;
    });
}

#[test]
fn an_administrator_who_keeps_listing_on_a_full_log_leaves_room_to_recover() {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let load = Load::start(&world, Tuning::default()).await;
        load.stop_storage().await;
        let (env, Rig { client, stream, .. }) = (world.env(), &*load.rig);
        while env.timeout(10 * SECOND, stream.tail()).await.is_some() {}
        let is_used_up = async || {
            let servers = client.status().await.unwrap().log_servers;
            servers.iter().filter(|it| it.room.unwrap().administration_bytes < ENTRY_CHARGE_BYTES).count()
                >= 2
        };
        let mut deletions = 0;
        while !is_used_up().await {
            env.timeout(10 * SECOND, client.delete_group("none")).await.expect("there was room").unwrap();
            deletions += 1;
            assert!(deletions < 1000, "the administrator's room was never used up");
        }
        assert!(world.count("administrator_used_reserve") > 0);
        for _ in 0..1000 {
            env.timeout(10 * SECOND, client.transactions()).await.expect("a listing needs no room").unwrap();
        }

        load.rig.deployment.hosts()[0].crash();
        load.require_recovery().await;
    });
}

#[test]
fn snapshots_that_free_nothing_stay_out_of_the_reserve() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host.log.replay_bytes = 1;
        let load = Load::start(&world, tuning).await;
        load.stop_storage().await;
        while load.room_bytes().await > 0 {
            load.rig.stream.tail().await.unwrap();
        }
        // A half-full server rightly asks each quiet log for one, and the owners hear that at their next survey.
        world.sleep(2 * SECOND).await;
        let before = world.count("snapshot_taken");
        load.use_up_the_reserve().await;
        assert_eq!(world.count("snapshot_taken"), before);
        load.require_recovery().await;
    });
}

/// A takeover's copies may use the whole reserve, so data that each new owner let in would end up there.
#[test]
fn a_hundred_new_owners_of_a_full_log_let_no_data_into_the_reserve() {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning::default()).await;
        load.stop_storage().await;
        load.require_full_log().await;
        // The hosts have yet to report the events that filled it.
        world.sleep(SECOND).await;
        let before_bytes = load.backlog_bytes().await;
        for _ in 0..100 {
            for host in load.rig.deployment.hosts() {
                host.crash();
                host.start();
            }
            world.sleep(2 * SECOND).await;
        }
        world.sleep(10 * SECOND).await;
        assert_eq!(load.backlog_bytes().await, before_bytes);
        load.require_recovery().await;
    });
}

/// Storage takes no puts, as when it is full. A stream is then deleted, unless its events expire at this `age`.
fn require_objects_to_go_though_the_reserve_is_used_up(age: Option<Duration>) {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning::default()).await;
        let Rig { client, deployment, .. } = &*load.rig;
        let settings = StreamSettings { retention: Retention { age, bytes: None }, autoscale: None };
        let old = client.create_stream("old", 1, settings).await.unwrap();
        old.writer().write("key", "event").await.unwrap().await.unwrap();
        let folder = format!("/stream-{}/", old.map().await.unwrap().stream);
        let is_stored = async |wanted: bool| {
            let found = deployment.objects().keys().any(|name| name.contains(&folder));
            (found == wanted).then_some(()).ok_or(format!("it has objects: {found}"))
        };
        deployment.require("an object", async || is_stored(true).await).await;
        load.stop_storage().await;
        load.require_full_log().await;
        load.use_up_the_reserve().await;
        is_stored(true).await.unwrap();
        match age {
            Some(age) => world.sleep(age).await,
            None => deployment.finish("a deletion", old.delete()).await,
        }
        deployment.require("the objects' deletion", async || is_stored(false).await).await;
    });
}

/// Each round of retention then logs something, and gives the log no room back.
#[test]
fn events_that_expire_all_through_an_outage_leave_room_to_recover() {
    const AGE: Duration = Duration::from_secs(1500);
    World::run(0, async |world| {
        let load = Load::start_after(&world, Tuning::default(), async |rig| {
            let settings =
                StreamSettings { retention: Retention { age: Some(AGE), bytes: None }, autoscale: None };
            let mut writer = rig.client.create_stream("old", 3, settings).await.unwrap().writer();
            for key in 0..1000 {
                writer.write(key.to_string(), "event").await.unwrap().await.unwrap();
                world.sleep(SECOND).await;
            }
        })
        .await;
        load.stop_storage().await;
        load.require_full_log().await;
        load.use_up_the_reserve().await;
        // The next leader has no cuts of its own, and knows no container to be in step.
        load.rig.leader().await.crash();
        let before = world.count("retention_enforced");
        world.sleep(AGE).await;
        let rounds = world.count("retention_enforced") - before;
        assert!((2..30).contains(&rounds) && world.count("object_deleted") > 0, "{rounds} rounds");
        load.require_recovery().await;
    });
}

#[test]
fn a_deletion_frees_storage_though_the_reserve_is_used_up() {
    require_objects_to_go_though_the_reserve_is_used_up(None);
}

#[test]
fn retention_frees_storage_though_the_reserve_is_used_up() {
    require_objects_to_go_though_the_reserve_is_used_up(Some(200 * SECOND));
}

#[test]
fn a_topics_retention_frees_storage_though_the_reserve_is_used_up() {
    World::run(0, async |world| {
        let load =
            Load::start(&world, Tuning { kafka_memory_bytes: Some(4 << 20), ..Tuning::default() }).await;
        let retention = Retention { age: Some(200 * SECOND), bytes: None };
        let settings = StreamSettings { retention, autoscale: None };
        let old = load.rig.client.create_topic("old", 1, None, settings).await.unwrap();
        old.writer().write("key", "event").await.unwrap().await.unwrap();
        load.fill_up_around(&old).await;
        world.sleep(200 * SECOND).await;
        let is_gone = async || (!load.has_objects_of(&old).await).then_some(()).ok_or("they stay".to_owned());
        load.rig.deployment.require("the objects' deletion", is_gone).await;
    });
}

#[test]
fn a_first_retention_frees_storage_though_the_reserve_is_used_up() {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning::default()).await;
        let old = load.rig.client.create_stream("old", 1, Default::default()).await.unwrap();
        old.writer().write("key", "event").await.unwrap().await.unwrap();
        load.fill_up_around(&old).await;
        let retention = Retention { age: Some(5 * SECOND), bytes: None };
        let configure = old.configure(StreamSettings { retention, autoscale: None });
        load.rig.deployment.finish("setting a retention", configure).await;
        world.sleep(120 * SECOND).await;
        assert!(!load.has_objects_of(&old).await, "the expired objects stay");
    });
}

/// Its events are all that the stream has, and storage and the reserve then fill up.
async fn fill_up_around_a_transaction(load: &Load, timeout: Duration) -> (Stream, Transaction) {
    let stream = load.rig.client.create_stream("old", 1, Default::default()).await.unwrap();
    let mut transaction = load.rig.client.begin(timeout).await.unwrap();
    for _ in 0..200 {
        transaction.write(&stream, "key", vec![0; FILLER_BYTES]).await.unwrap();
    }
    transaction.flush().await.unwrap();
    load.fill_up_around(&stream).await;
    (stream, transaction)
}

#[test]
fn an_abort_frees_storage_though_the_reserve_is_used_up() {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning::default()).await;
        let (old, mut transaction) = fill_up_around_a_transaction(&load, AGES).await;
        let abort = world.env().timeout(60 * SECOND, transaction.abort()).await;
        abort.expect("the abort gets no answer").unwrap();
        world.sleep(120 * SECOND).await;
        assert!(!load.has_objects_of(&old).await, "the aborted transaction's objects stay");
    });
}

#[test]
fn a_timeout_frees_storage_though_the_reserve_is_used_up() {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning::default()).await;
        let (old, _transaction) = fill_up_around_a_transaction(&load, 300 * SECOND).await;
        world.sleep(300 * SECOND - world.elapsed()).await;
        assert!(load.has_objects_of(&old).await, "the transaction has not had its time");
        world.sleep(120 * SECOND).await;
        assert!(!load.has_objects_of(&old).await, "the transaction's objects stay");
    });
}

#[test]
fn a_transaction_whose_commit_waits_for_room_does_not_time_out() {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning::default()).await;
        let (_, mut transaction) = fill_up_around_a_transaction(&load, 300 * SECOND).await;
        let mend = async {
            world.sleep(600 * SECOND).await;
            load.cap_storage(None).await;
        };
        futures::join!(transaction.commit(), mend).0.unwrap();
    });
}

#[test]
fn aborts_on_a_full_log_leave_room_to_delete_a_stream() {
    World::run(0, async |world| {
        let mut open = Vec::new();
        let load = Load::start_after(&world, Tuning::default(), async |rig| {
            for _ in 0..1000 {
                open.push(rig.client.begin(AGES).await.unwrap());
            }
        })
        .await;
        let (old, _transaction) = fill_up_around_a_transaction(&load, AGES).await;
        while world.env().timeout(10 * SECOND, open.pop().unwrap().abort()).await.is_some() {}
        load.rig.deployment.finish("a deletion", old.delete()).await;
        load.require_recovery().await;
    });
}

#[test]
fn a_group_can_be_deleted_though_the_reserve_is_used_up() {
    World::run(0, async |world| {
        let load = Load::start(&world, Tuning::default()).await;
        load.fill_up_around(&load.rig.stream).await;
        let deletion = world.env().timeout(10 * SECOND, load.rig.client.delete_group("stopped")).await;
        deletion.expect("the deletion gets no answer").unwrap();
    });
}

/// Another stream's events have expired all the while, so retention and collection have come to run seldom.
#[test]
fn a_shorter_retention_frees_storage_at_once_after_a_long_time_on_a_full_log() {
    let keeping =
        |age| StreamSettings { retention: Retention { age: Some(age), bytes: None }, autoscale: None };
    World::run(0, async move |world| {
        let mut old = None;
        let load = Load::start_after(&world, Tuning::default(), async |rig| {
            let old = old.insert(rig.client.create_stream("old", 1, keeping(86_400 * SECOND)).await.unwrap());
            old.writer().write("key", "event").await.unwrap().await.unwrap();
            let mut writer =
                rig.client.create_stream("other", 3, keeping(1500 * SECOND)).await.unwrap().writer();
            for key in 0..1000 {
                writer.write(key.to_string(), "event").await.unwrap().await.unwrap();
                world.sleep(SECOND).await;
            }
        })
        .await;
        let old = old.unwrap();
        load.fill_up_around(&old).await;
        world.sleep(1000 * SECOND).await;
        load.rig.deployment.finish("shortening a retention", old.configure(keeping(SECOND))).await;
        world.sleep(60 * SECOND).await;
        assert!(!load.has_objects_of(&old).await, "the expired objects stay");
        load.require_recovery().await;
    });
}
