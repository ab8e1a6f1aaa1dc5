//! What a container deletes from long-term storage, and what it must leave alone.

use std::collections::BTreeMap;

use anabranch_client::{Retention, ScalePlan, Stream, StreamSettings, Transaction, Writer};
use anabranch_model::codec;
use anabranch_registry::Location;
use anabranch_registry::records::ObjectManifest;
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::{Draft, MemoryBackend, ObjectBackend};
use anabranch_wire::calls::file_store::Conditions;
use anabranch_world::World;
use bytes::Bytes;

use crate::raw::{Part, RawTransaction};
use crate::rig::{AGES, Rig, SECOND, tiering_soon};

/// One container, which makes an object every second, and an index page of every two.
async fn start(world: &World) -> Rig {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    (tuning.host.tier_after, tuning.host.collect_interval) = (SECOND / 2, SECOND / 10);
    (tuning.host.page_extents, tuning.controller.retention_interval) = (2, SECOND / 4);
    Rig::start(world, tuning, 1).await
}

async fn make_objects(rig: &Rig, count: usize, filler_bytes: usize) {
    for _ in 0..count {
        rig.write(10, filler_bytes).await.unwrap();
        rig.world.sleep(SECOND).await;
    }
}

async fn store(backend: &MemoryBackend, objects: &BTreeMap<String, Bytes>) {
    for (name, bytes) in objects {
        let mut draft = backend.begin(name, bytes.len() as u64).await.unwrap();
        draft.push(bytes);
        draft.publish().await.unwrap();
    }
}

/// Waits until the stream's description agrees with the store, and gives the size.
async fn agreed_size(rig: &Rig, stream: &Stream) -> u64 {
    let agrees = async || {
        let described = stream.describe().await.map_err(|error| error.to_string())?.summary.stored_bytes;
        let mut objects = rig.deployment.objects();
        objects.retain(|name, _| name.contains(&format!("/stream-{}/", stream.id())));
        let real = objects.values().map(|object| object.len() as u64).sum();
        (described == Some(real)).then_some(real).ok_or(format!("{described:?} is not {real}"))
    };
    let began = rig.world.elapsed();
    let bytes = rig.deployment.require("the stored size", agrees).await;
    assert!(rig.world.elapsed() - began < 30 * SECOND, "it was put right only by a routine listing");
    bytes
}

#[test]
fn the_stored_size_follows_the_store_through_dead_copies_takeovers_and_collection() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        (tuning.host.tier_after, tuning.host.collect_interval) = (SECOND / 2, SECOND);
        let rig = Rig::start(&world, tuning, 6).await;
        let other = rig.client.create_stream("other", 1, Default::default()).await.unwrap();
        assert_eq!(agreed_size(&rig, &rig.stream).await, 0);
        other.writer().write("key", "data").await.unwrap().await.unwrap();
        make_objects(&rig, 5, 1000).await;
        let live = agreed_size(&rig, &rig.stream).await;
        assert!(live > 50_000, "{live}");

        let mut aborted = rig.begin_filled(AGES, 1000).await;
        make_objects(&rig, 2, 10).await;
        aborted.abort().await.unwrap();
        rig.stream.scale(ScalePlan::To(2)).await.unwrap();
        make_objects(&rig, 2, 10).await;
        let with_dead = agreed_size(&rig, &rig.stream).await;
        assert!(with_dead > rig.stream.describe().await.unwrap().summary.bytes + 10_000);

        // Neither the new leader nor the new owners have heard of any upload.
        for process in rig.deployment.hosts().into_iter().chain([rig.leader().await]) {
            process.crash();
            process.start();
        }
        let is_known =
            async || rig.stream.describe().await.unwrap().summary.stored_bytes.ok_or(String::new());
        assert_eq!(rig.deployment.require("a first figure", is_known).await, with_dead);

        let retention = Retention { age: Some(SECOND), bytes: None };
        rig.stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
        let is_collected = async || (rig.deployment.objects().len() == 1).then_some(()).ok_or(String::new());
        rig.deployment.require("collection", is_collected).await;
        assert_eq!(agreed_size(&rig, &rig.stream).await, 0);
        assert!(agreed_size(&rig, &other).await > 0);
    });
}

/// The second is also what the first becomes if its registry and its log servers are wiped.
#[test]
fn a_second_cluster_on_the_same_storage_neither_deletes_nor_overwrites_the_first_ones_objects() {
    let theirs = World::run(0, async |world| {
        let rig = start(&world).await;
        make_objects(&rig, 3, 100).await;
        assert!(rig.deployment.objects().len() >= 3);
        rig.deployment.backend.objects()
    });
    World::run(1, async |world| {
        let rig = start(&world).await;
        let backend = &rig.deployment.backend;
        store(backend, &theirs).await;
        let harmed = || {
            let now = backend.objects();
            Vec::from_iter(theirs.keys().filter(|name| now.get(*name) != theirs.get(*name)))
        };
        make_objects(&rig, 3, 200).await;
        assert_eq!(harmed(), [""; 0], "these were overwritten");
        assert_eq!(rig.audit().await, 30);

        rig.stream.delete().await.unwrap();
        let own_are_gone = async || {
            let own = rig.deployment.objects().into_keys().find(|name| !theirs.contains_key(name));
            own.map_or(Ok(()), Err)
        };
        rig.deployment.require("collection", own_are_gone).await;
        assert_eq!(harmed(), [""; 0], "these were deleted");
    });
}

#[test]
fn an_unreadable_index_page_is_reported_and_keeps_only_what_it_may_refer_to() {
    World::run(0, async |world| {
        let rig = start(&world).await;
        let other = rig.client.create_stream("other", 1, Default::default()).await.unwrap();
        other.writer().write("key", "data").await.unwrap().await.unwrap();
        make_objects(&rig, 12, 1000).await;
        let retention = Retention { age: None, bytes: Some(1 << 20) };
        rig.stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
        make_objects(&rig, 12, 1000).await;
        let objects_of = |stream| {
            let mut objects = rig.deployment.objects();
            objects.retain(|name, _| name.contains(&format!("/stream-{stream}/")));
            objects
        };
        let intact = objects_of(rig.stream.id());
        assert_eq!(objects_of(other.id()).len(), 1);
        intact.keys().for_each(|name| rig.deployment.backend.damage(name, |bytes| bytes[0] ^= 1));
        // So that no page is in a cache.
        rig.deployment.hosts()[0].crash();
        rig.deployment.hosts()[0].start();

        let retention = Retention { age: None, bytes: Some(95_000) };
        rig.stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
        let is_tried = async || (world.count("index_page_read") > 0).then_some(()).ok_or(String::new());
        rig.deployment.require("a truncation within a page", is_tried).await;
        other.delete().await.unwrap();
        let is_collected = async || objects_of(other.id()).into_keys().next().map_or(Ok(()), Err);
        rig.deployment.require("the other stream's collection", is_collected).await;
        assert!(world.count("index_page_unreadable") > 0);

        let kept = objects_of(rig.stream.id());
        store(&rig.deployment.backend, &kept.keys().map(|it| (it.clone(), intact[it].clone())).collect())
            .await;
        let is_freed =
            async || (objects_of(rig.stream.id()).len() < kept.len()).then_some(()).ok_or("".into());
        rig.deployment.require("collection once the page is restored", is_freed).await;
        let mut reader = rig.stream.reader(Default::default()).await.unwrap();
        let mut read = 0;
        while read < 90 {
            read +=
                rig.deployment.finish("reading what is retained", reader.next_batch()).await.unwrap().len();
        }
    });
}

/// Eleven transactions each put a detour into an object of its own, and all are aborted, except perhaps the first.
fn abort_detours_and_require_their_collection(does_first_stay_open: bool) {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 2, ..Tuning::default() };
        (tuning.host.tier_after, tuning.host.collect_interval) = (SECOND / 2, SECOND);
        let rig = Rig::start(&world, tuning, 2).await;
        let segments = rig.segments().await;
        let detour = Part::first(segments[0]).then(segments[1].container);
        let mut transactions = Vec::new();
        for _ in 0..11 {
            let mut transaction = RawTransaction::begin(&rig).await;
            transaction.write(detour, 10).await;
            rig.await_tiering().await;
            transactions.push(transaction.txn);
        }
        assert_eq!(rig.deployment.objects().len(), 11);
        let open = usize::from(does_first_stay_open);
        for &txn in &transactions[open..] {
            rig.deployment.finish("an abort", rig.client.abort(txn)).await;
        }
        world.sleep(600 * SECOND).await;
        assert_eq!(rig.deployment.objects().len(), open, "objects that nothing refers to are kept");
    });
}

#[test]
fn the_objects_of_aborted_detours_are_deleted() {
    abort_detours_and_require_their_collection(false);
}

#[test]
fn the_objects_of_aborted_detours_are_deleted_though_an_older_detour_stays_open() {
    abort_detours_and_require_their_collection(true);
}

/// Detours share objects or have their own, and end in any order, while hosts lose power and the registry stands still.
#[test]
fn the_objects_of_open_detours_are_kept_while_those_around_them_are_deleted() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let (mut tuning, mut rng) = (Tuning { hosts: 2, ..tiering_soon() }, world.rng());
            (tuning.host.tier_after, tuning.host.collect_interval) = (SECOND / 2, SECOND / 4);
            let rig = Rig::start(&world, tuning, 2).await;
            let (segments, mut open) = (rig.segments().await, Vec::new());
            let detour = Part::first(segments[0]).then(segments[1].container);
            let registry = world.node("registry");
            for _ in 0..150 {
                if open.len() < 6 {
                    open.push(RawTransaction::begin(&rig).await);
                }
                let which = rng.usize(..open.len());
                open[which].write(detour, rng.usize(1..10)).await;
                match rng.u8(..40) {
                    0..4 => drop(open.swap_remove(which).commit().await.unwrap()),
                    4..12 => {
                        let txn = open.swap_remove(which).txn;
                        rig.deployment.finish("an abort", rig.client.abort(txn)).await;
                    }
                    12 => {
                        let host = rng.choice(rig.deployment.hosts()).unwrap();
                        host.lose_power();
                        host.start();
                    }
                    13 => {
                        registry.pause();
                        world.sleep(rng.u32(..4) * SECOND).await;
                        registry.resume();
                    }
                    _ => {}
                }
                world.sleep(rng.u32(..1000) * SECOND / 1000).await;
            }
            assert!(world.count("object_deleted") > 0);
            for transaction in open {
                transaction.commit().await.unwrap();
            }
            rig.audit().await;
            rig.await_tiering().await;
            assert_eq!(world.count("objects_missing"), 0);
        });
    }
}

/// Storage that is full takes no put, and deleting a stream is the way to make room there.
fn delete_a_stream_from_storage_that_takes_no_puts(restart: impl FnOnce(&Rig)) {
    World::run(0, async |world| {
        let rig = start(&world).await;
        make_objects(&rig, 20, 100).await;
        rig.deployment.set_storage(Conditions { write_bytes_per_s: Some(0), ..Conditions::default() }).await;
        restart(&rig);
        rig.deployment.finish("a deletion", rig.stream.delete()).await;
        world.sleep(120 * SECOND).await;
        assert_eq!(rig.deployment.objects().len(), 0, "a deleted stream's objects are kept");
    });
}

#[test]
fn a_deleted_streams_objects_are_deleted_from_storage_that_takes_no_puts() {
    delete_a_stream_from_storage_that_takes_no_puts(|_| {});
}

#[test]
fn a_host_that_starts_on_storage_that_takes_no_puts_deletes_what_is_not_needed() {
    delete_a_stream_from_storage_that_takes_no_puts(|rig| {
        rig.deployment.hosts()[0].crash();
        rig.deployment.hosts()[0].start();
    });
}

#[test]
fn a_whole_cluster_that_starts_on_storage_that_takes_no_puts_deletes_what_is_not_needed() {
    delete_a_stream_from_storage_that_takes_no_puts(|rig| {
        let nodes = [rig.deployment.hosts(), rig.deployment.cluster.log_servers.clone()].concat();
        nodes.iter().for_each(|it| it.crash());
        nodes.iter().for_each(|it| it.start());
    });
}

#[test]
fn rolling_restarts_on_storage_that_takes_no_puts_never_hold_deletions_up() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 2, ..tiering_soon() };
        tuning.host.collect_interval = SECOND;
        let rig = Rig::start(&world, tuning, 1).await;
        make_objects(&rig, 20, 100).await;
        rig.deployment.set_storage(Conditions { write_bytes_per_s: Some(0), ..Conditions::default() }).await;
        for _ in 0..6 {
            for process in rig.deployment.cluster.log_servers.iter().chain(&rig.deployment.hosts()) {
                process.crash();
                process.start();
                world.sleep(5 * SECOND).await;
            }
            world.sleep(60 * SECOND).await;
        }
        rig.deployment.finish("a deletion", rig.stream.delete()).await;
        world.sleep(120 * SECOND).await;
        assert_eq!(rig.deployment.objects().len(), 0, "a deleted stream's objects are kept");
    });
}

#[test]
fn quick_rolling_restarts_that_begin_with_the_hosts_never_hold_deletions_up() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 2, ..tiering_soon() };
        tuning.host.collect_interval = SECOND;
        let rig = Rig::start(&world, tuning, 1).await;
        make_objects(&rig, 20, 100).await;
        rig.deployment.set_storage(Conditions { write_bytes_per_s: Some(0), ..Conditions::default() }).await;
        for _ in 0..6 {
            for process in rig.deployment.hosts().iter().chain(&rig.deployment.cluster.log_servers) {
                process.crash();
                process.start();
                world.sleep(2 * SECOND).await;
            }
            world.sleep(60 * SECOND).await;
        }
        rig.deployment.finish("a deletion", rig.stream.delete()).await;
        world.sleep(120 * SECOND).await;
        assert_eq!(rig.deployment.objects().len(), 0, "a deleted stream's objects are kept");
    });
}

/// The storage takes no put from before the first restart. After each but the last, a stream is deleted in good time.
async fn delete_a_stream_after_each_of_five_whole_restarts(world: &World) -> Rig {
    let rig = start(world).await;
    let mut streams = Vec::new();
    for number in 0..4 {
        let stream =
            rig.client.create_stream(&format!("other-{number}"), 1, Default::default()).await.unwrap();
        stream.writer().write("key", "data").await.unwrap().await.unwrap();
        streams.push(stream);
    }
    make_objects(&rig, 20, 100).await;
    rig.deployment.set_storage(Conditions { write_bytes_per_s: Some(0), ..Conditions::default() }).await;
    for (number, stream) in streams.iter().chain([&rig.stream]).enumerate() {
        assert_eq!(rig.deployment.objects().len(), 24 - number);
        let nodes = [rig.deployment.hosts(), rig.deployment.cluster.log_servers.clone()].concat();
        nodes.iter().for_each(|it| it.crash());
        nodes.iter().for_each(|it| it.start());
        rig.deployment.finish("a deletion", stream.delete()).await;
        world.sleep(120 * SECOND).await;
    }
    rig
}

#[test]
fn a_whole_cluster_that_starts_five_times_on_storage_that_takes_no_puts_deletes_what_is_not_needed() {
    World::run(0, async |world| {
        let rig = delete_a_stream_after_each_of_five_whole_restarts(&world).await;
        assert_eq!(rig.deployment.objects().len(), 0, "a deleted stream's objects are kept");
    });
}

/// Each container has objects of many streams, and makes another whenever it can. A manifest lists them all.
#[test]
fn manifests_do_not_fill_the_registry_between_two_compactions() {
    const CONTAINERS: u32 = 24;
    /// A third of etcd's default quota, in the two hours that it keeps at most.
    const MOST_BYTES_PER_S: u64 = (2 << 30) / 3 / 7200;
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (256 << 20, 8 << 20);
        (tuning.host.containers, tuning.host.object_bytes) = (CONTAINERS, 100);
        let rig = Rig::start(&world, tuning, CONTAINERS).await;
        let write = async |writer: &mut Writer| {
            for key in 0..4 * CONTAINERS {
                drop(writer.write(key.to_le_bytes(), vec![0; 100]).await.unwrap());
            }
            writer.flush().await.unwrap();
        };
        for number in 0..200 {
            let name = format!("idle-{number}");
            let stream = rig.client.create_stream(&name, CONTAINERS, Default::default()).await.unwrap();
            write(&mut stream.writer()).await;
        }
        let (env, mut writer) = (world.env(), rig.stream.writer());
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&env);
        let (began, mut since, mut bytes) = (world.elapsed(), Default::default(), 0);
        let keep_writing = async {
            loop {
                write(&mut writer).await;
                world.sleep(SECOND / 10).await;
            }
        };
        // A burst is allowed at first.
        let (from, until) = (25 * SECOND, 35 * SECOND);
        let measure = async {
            loop {
                let changes = registry.list_changes::<ObjectManifest>(since).await.unwrap();
                if world.elapsed() > began + from {
                    bytes +=
                        changes.entries.iter().map(|it| codec::encoded_bytes(&it.1.value)).sum::<usize>();
                }
                since = changes.revision;
                world.sleep(SECOND / 20).await;
            }
        };
        env.timeout(until, futures::future::join(keep_writing, measure)).await;
        let bytes_per_s = bytes as u64 / (until - from).as_secs();
        println!("manifests take {bytes_per_s} bytes a second");
        assert!((1..MOST_BYTES_PER_S).contains(&bytes_per_s), "manifests take {bytes_per_s} bytes a second");
        rig.await_tiering().await;
    });
}

/// The host has the least memory that it may, and the log has room for all of this.
fn make_many_small_appends(is_registry_out: bool) {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (256 << 20, 8 << 20);
        tuning.host = tuning.host.within(100_000_000);
        let rig = Rig::start(&world, tuning, 128).await;
        let mut writer = rig.stream.writer();
        for round in 0..2500 {
            if round == 1 && is_registry_out {
                world.node("registry").crash();
            }
            for key in 0..256_u32 {
                drop(writer.write(key.to_le_bytes(), vec![0; 10]).await.unwrap());
            }
            let flushed = world.env().timeout(120 * SECOND, writer.flush()).await;
            flushed.unwrap_or_else(|| panic!("appends stopped in round {round}")).unwrap();
        }
    });
}

#[test]
fn many_small_appends_go_on_though_they_are_more_than_the_index_holds() {
    make_many_small_appends(false);
}

#[test]
fn many_small_appends_go_on_without_the_registry_while_the_log_has_room() {
    make_many_small_appends(true);
}

async fn require_size_below(rig: &Rig, limit_bytes: u64) {
    let is_small = async || {
        let bytes = agreed_size(rig, &rig.stream).await;
        (bytes < limit_bytes).then_some(()).ok_or(format!("{bytes} bytes are stored"))
    };
    rig.deployment.require("collection", is_small).await;
}

/// The index is paged out over the deleted objects, and a new owner then looks for all that it needs.
async fn require_none_missed_by_the_next_owner(rig: &Rig) {
    make_objects(rig, 4, 10).await;
    rig.deployment.hosts()[0].lose_power();
    rig.deployment.hosts()[0].start();
    make_objects(rig, 4, 10).await;
    rig.await_tiering().await;
    assert_eq!(rig.world.count("objects_missing"), 0);
}

#[test]
fn an_aborted_transactions_objects_go_from_among_those_that_are_kept() {
    World::run(0, async |world| {
        let rig = start(&world).await;
        for _ in 0..2 {
            make_objects(&rig, 3, 10).await;
            let mut aborted = rig.client.begin(AGES).await.unwrap();
            for _ in 0..10 {
                rig.fill_with(&mut aborted, 10, 1000).await.unwrap();
                world.sleep(SECOND).await;
            }
            assert!(agreed_size(&rig, &rig.stream).await > 80_000);
            aborted.abort().await.unwrap();
            require_size_below(&rig, 60_000).await;
        }
        require_none_missed_by_the_next_owner(&rig).await;
        assert_eq!(rig.audit().await, 140);
    });
}

async fn open_a_transaction_behind_pages(rig: &Rig) -> Transaction {
    make_objects(rig, 3, 10).await;
    let mut transaction = rig.client.begin(AGES).await.unwrap();
    for _ in 0..10 {
        rig.fill_with(&mut transaction, 10, 1000).await.unwrap();
        rig.world.sleep(SECOND).await;
    }
    make_objects(rig, 6, 10).await;
    transaction
}

#[test]
fn an_aborted_transactions_objects_go_though_a_page_of_the_index_spans_them() {
    World::run(0, async |world| {
        let rig = start(&world).await;
        open_a_transaction_behind_pages(&rig).await.abort().await.unwrap();
        world.sleep(60 * SECOND).await;
        let bytes = agreed_size(&rig, &rig.stream).await;
        assert!(bytes < 30_000, "the aborted events take {bytes} bytes");
        require_none_missed_by_the_next_owner(&rig).await;
        assert_eq!(rig.audit().await, 170);
    });
}

async fn abort_while_pages_cannot_be_read(world: &World) -> Rig {
    let rig = start(world).await;
    let mut aborted = open_a_transaction_behind_pages(&rig).await;
    rig.deployment.hosts().iter().for_each(|host| host.lose_power());
    rig.deployment.hosts().iter().for_each(|host| host.start());
    world.sleep(30 * SECOND).await;
    rig.deployment.backend.spoil_reads(|read| Box::pin(async move { vec![0; read.len()].into() }));
    aborted.abort().await.unwrap();
    world.sleep(60 * SECOND).await;
    rig.deployment.backend.mend_reads();
    rig
}

#[test]
fn a_page_that_cannot_be_read_keeps_its_objects_when_a_transaction_among_them_is_aborted() {
    World::run(0, async |world| assert_eq!(abort_while_pages_cannot_be_read(&world).await.audit().await, 90));
}

#[test]
fn an_aborted_transactions_objects_go_once_the_page_that_spans_them_can_be_read_again() {
    World::run(0, async |world| {
        let rig = abort_while_pages_cannot_be_read(&world).await;
        world.sleep(60 * SECOND).await;
        let bytes = agreed_size(&rig, &rig.stream).await;
        assert!(bytes < 30_000, "the aborted events take {bytes} bytes");
    });
}

#[test]
fn an_open_transaction_keeps_no_expired_objects_but_its_own() {
    World::run(0, async |world| {
        let rig = start(&world).await;
        let mut open = rig.client.begin(AGES).await.unwrap();
        open.write(&rig.stream, "key", "the oldest").await.unwrap();
        open.flush().await.unwrap();
        world.sleep(2 * SECOND).await;
        make_objects(&rig, 20, 1000).await;
        let retention = Retention { age: Some(SECOND), bytes: None };
        rig.stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
        require_size_below(&rig, 1000).await;

        rig.stream.configure(StreamSettings::default()).await.unwrap();
        open.commit().await.unwrap();
        require_none_missed_by_the_next_owner(&rig).await;
        let mut reader = rig.stream.reader(Default::default()).await.unwrap();
        let batch = reader.next_batch().await.unwrap().unwrap();
        assert_eq!(batch.into_iter().next().unwrap().event.payload()[..], *b"the oldest");
    });
}
