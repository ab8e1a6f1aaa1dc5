//! What a cluster does follows what is written, and not how many streams, objects or readers it has.

use std::time::Duration;

use anabranch_client::{Client, ReadOptions, Retention, ScalePlan, Sequence, Stream, StreamSettings};
use anabranch_model::Compaction;
use anabranch_sim::Credential;
use anabranch_sim::pipeline::{TicketHolder, Tuning};
use anabranch_wire::calls::events::MAX_CALL_ITEMS;
use anabranch_world::World;
use futures::future::try_join_all;

use crate::rig::{AGES, Rig, SECOND, add_compactors, tiering_soon};

/// More than a report lists every time, and more than the leader takes in a turn.
const STREAMS: usize = 2500;

async fn start(world: &World, count: usize, age: Duration) -> (Rig, Vec<Stream>) {
    let rig = Rig::start(world, Tuning { hosts: 1, ..tiering_soon() }, 1).await;
    let settings = StreamSettings { retention: Retention { age: Some(age), bytes: None }, autoscale: None };
    let create = async |number| rig.client.create_stream(&format!("s{number}"), 1, settings).await;
    let streams = rig.deployment.finish("creations", try_join_all((0..count).map(create))).await;
    (rig, streams)
}

async fn write_to(rig: &Rig, streams: &[Stream]) {
    let write = async |stream: &Stream| stream.writer().write("key", "value").await?.await;
    rig.deployment.finish("writes", try_join_all(streams.iter().map(write))).await;
}

async fn counts_during<const N: usize>(
    world: &World,
    names: [&str; N],
    work: impl Future<Output = ()>,
) -> [u64; N] {
    let before = names.map(|name| world.count(name));
    work.await;
    std::array::from_fn(|at| world.count(names[at]) - before[at])
}

#[test]
fn an_object_costs_a_few_looks_at_streams_however_many_are_waiting_or_idle() {
    World::run(0, async |world| {
        let (rig, streams) = start(&world, STREAMS, AGES).await;
        world.sleep(10 * SECOND).await;
        let names = ["object_tiered", "hundred_streams_examined", "retention_cut"];
        let tier_all = async {
            write_to(&rig, &streams).await;
            rig.await_tiering().await;
            world.sleep(30 * SECOND).await;
        };
        let [objects, hundreds, cuts] = counts_during(&world, names, tier_all).await;
        assert_eq!([objects, cuts], [STREAMS as u64; 2]);
        assert!(100 * hundreds < 100 * objects, "{hundreds} hundred streams for {objects} objects");
        assert_eq!(counts_during(&world, names, world.sleep(120 * SECOND)).await, [0; 3]);
    });
}

#[test]
fn among_many_idle_streams_the_last_ones_size_is_soon_known_and_its_events_expire() {
    World::run(0, async |world| {
        let (rig, streams) = start(&world, STREAMS, 20 * SECOND).await;
        let last = streams.iter().max_by_key(|it| it.id()).unwrap();
        let size = async || last.describe().await.unwrap().summary.bytes;
        for _ in 0..5 {
            let before = size().await;
            write_to(&rig, std::slice::from_ref(last)).await;
            world.sleep(SECOND * 7 / 10).await;
            assert!(size().await > before);
            assert_eq!(rig.containers().await[0].segments.len(), STREAMS + 1);
        }
        world.sleep(60 * SECOND).await;
        assert_eq!((size().await, rig.deployment.objects().len()), (0, 0));
        assert!(world.count("object_deleted") > 0);
    });
}

#[test]
fn a_named_writer_is_opened_though_a_container_has_had_more_segments_than_a_call_may_name() {
    World::run(0, async |world| {
        // Only a secure cluster has that limit.
        world.set_tls(Credential::node());
        let segments = MAX_CALL_ITEMS as u32 / 2 + 1;
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.host.containers = 1;
        let rig = Rig::start(&world, tuning, segments).await;
        let (seal, ranges) =
            rig.stream.map().await.unwrap().segments.iter().map(|it| (it.id, it.range)).unzip();
        rig.deployment.finish("a scale", rig.stream.scale(ScalePlan::Replace { seal, ranges })).await;
        let env = TicketHolder::new(&rig.deployment, "ann", "pay").await.unwrap().env;
        let client = Client::connect_with(&env, &rig.deployment.host_addresses(), Default::default()).await;
        let stream = client.unwrap().stream("payments").await.unwrap();
        let mut writer = stream.named_writer("till").await.unwrap();
        writer.write(Sequence(1), "key", "value").await.unwrap().await.unwrap();
    });
}

#[test]
fn a_pass_of_compaction_lists_only_the_base_that_it_has_replaced() {
    World::run(0, async |world| {
        let (rig, streams) = start(&world, 1200, AGES).await;
        write_to(&rig, &streams).await;
        rig.await_tiering().await;
        let has_listed = async || rig.containers().await[0].stored_bytes.take().ok_or(String::new());
        rig.deployment.require("the owner's first listing", has_listed).await;
        let objects = rig.deployment.objects().len();
        rig.stream.set_compaction(Some(Compaction::default())).await.unwrap();
        add_compactors(&rig, "compactor", 1000);
        let update = async {
            for _ in 0..5 {
                rig.deployment.finish("a write", rig.write(3, 10)).await;
                world.sleep(40 * SECOND).await;
            }
        };
        let [passes, listings] =
            counts_during(&world, ["compaction_pass_begun", "all_objects_collected"], update).await;
        assert_eq!((passes, listings), (5, 0));
        assert_eq!(rig.deployment.objects().len(), objects + 1, "only the last base is left");
    });
}

#[test]
fn idle_readers_wake_no_more_often_for_being_many() {
    let polls = |count| {
        World::run(0, async |world| {
            let rig = Rig::start(&world, Tuning::default(), 30).await;
            let follow = |_| {
                let stream = rig.stream.clone();
                world
                    .env()
                    .spawn(async move { stream.reader(ReadOptions::default()).await?.next_batch().await })
            };
            let readers = Vec::from_iter((0..count).map(follow));
            world.sleep(30 * SECOND).await;
            let before = world.polls();
            world.sleep(60 * SECOND).await;
            let polls = world.polls() - before;
            rig.deployment.finish("a write", rig.write(1, 10)).await;
            rig.deployment.finish("the readers", try_join_all(readers)).await;
            polls
        })
    };
    let (few, many) = (polls(1), polls(50));
    assert!(many < few + 50 * 30, "{few} polls with one reader, and {many} with fifty");
}
