//! Writers follow the scales that they have missed, and named ones are opened again, while no controller runs.

use std::ops::RangeInclusive;

use anabranch_client::{NamedWriter, ScalePlan, Sequence, Stream};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::FutureExt;

use crate::rig::{Rig, SECOND};

const KEYS: u32 = 50;
/// The numbers of segments that a stream has had in turn.
const HISTORIES: [&[u32]; 4] = [&[4, 2], &[3, 7, 2, 5], &[1, 3, 1], &[4]];

/// Gives another client's handle on the stream, which hears of no scale.
async fn start(world: &World, segments: u32) -> (Rig, Stream) {
    let rig = Rig::start(world, Tuning::default(), segments).await;
    let terminal = rig.deployment.client().await.stream("payments").await.unwrap();
    (rig, terminal)
}

async fn scale_and_stop_controllers(rig: &Rig, history: &[u32]) {
    for &segments in &history[1..] {
        rig.scale(segments).await;
    }
    rig.deployment.controllers.iter().for_each(|controller| controller.crash());
}

async fn soon<T>(world: &World, work: impl Future<Output = T>) -> T {
    world.env().timeout(12 * SECOND, work).await.expect("it waited for a controller")
}

/// Gives how many events the writer has stored and skipped so far.
async fn write_numbers(writer: &mut NamedWriter, numbers: RangeInclusive<u64>) -> (u64, u64) {
    for number in numbers {
        drop(writer.write(Sequence(number), number.to_string(), "paid").await.unwrap());
    }
    writer.flush().await.unwrap();
    (writer.counts().stored, writer.counts().skipped)
}

#[test]
fn a_writer_follows_the_scales_that_it_has_missed_without_a_controller() {
    for history in HISTORIES {
        World::run(0, async |world| {
            let (rig, terminal) = start(&world, history[0]).await;
            let mut writer = terminal.writer();
            rig.send(&mut writer, 0..KEYS, 10).await.await.unwrap();
            scale_and_stop_controllers(&rig, history).await;
            soon(&world, rig.send(&mut writer, 0..1, 10).await).await.unwrap();
            soon(&world, rig.send(&mut writer, 0..KEYS, 10).await).await.unwrap();

            rig.deployment.controllers.iter().for_each(|controller| controller.start());
            rig.scale(6).await;
            rig.send(&mut writer, 0..KEYS, 10).await.await.unwrap();
            assert_eq!(rig.audit().await, 3 * KEYS as usize + 1);
        });
    }
}

#[test]
fn a_named_writer_goes_on_and_is_opened_again_without_a_controller() {
    for history in HISTORIES {
        World::run(0, async |world| {
            let (rig, terminal) = start(&world, history[0]).await;
            let gateway = rig.deployment.client().await.stream("payments").await.unwrap();
            gateway.named_writer("another").await.unwrap();
            let mut writer = terminal.named_writer("till").await.unwrap();
            write_numbers(&mut writer, 1..=20).await;
            scale_and_stop_controllers(&rig, history).await;
            assert_eq!(soon(&world, write_numbers(&mut writer, 21..=40)).await, (40, 0));
            let mut replay = soon(&world, gateway.named_writer("till")).await.unwrap();
            assert_eq!(replay.highest_stored(), Some(Sequence(40)));
            assert_eq!(soon(&world, write_numbers(&mut replay, 1..=50)).await, (10, 40));

            rig.deployment.controllers.iter().for_each(|controller| controller.start());
            let mut last = rig.deployment.finish("an opening", rig.stream.named_writer("till")).await;
            assert_eq!(write_numbers(&mut last, 1..=51).await, (1, 50));
        });
    }
}

/// The controllers stop at each step of a merge in turn. Writes wait only if some of its segments are not sealed yet.
#[test]
fn no_event_is_lost_or_repeated_when_a_merge_is_left_unpublished() {
    let traced = (0..40).filter(|&step| {
        World::run(step.into(), async |world| {
            let (rig, terminal) = start(&world, 5).await;
            let mut writer = terminal.writer();
            rig.send(&mut writer, 0..KEYS, 10).await.await.unwrap();
            let began = world.env().now();
            rig.scale(4).await;
            let took = world.env().now() - began;
            rig.send(&mut writer, 0..KEYS, 10).await.await.unwrap();
            let merged = world.env().timeout(took * step / 30, rig.stream.scale(ScalePlan::To(3))).await;
            scale_and_stop_controllers(&rig, &[3]).await;
            let written = rig.send(&mut writer, 0..KEYS, 10).await;
            let followed = world.count("client_followed_scale");
            world.sleep(12 * SECOND).await;
            let has_followed = world.count("client_followed_scale") > followed;

            rig.deployment.controllers.iter().for_each(|controller| controller.start());
            rig.deployment.finish("the writes", written).await;
            assert_eq!(rig.audit().await, 3 * KEYS as usize);
            merged.is_none() && has_followed
        })
    });
    assert!(traced.count() > 0, "no writer went on after a merge that was not answered");
}

/// At each step of a split in turn, the controllers lose the host of the old segment, and so may not hear of its seal.
#[test]
fn an_opening_finds_numbers_that_were_stored_in_segments_not_yet_published() {
    let unpublished = (0..30).filter(|&step| {
        World::run(0, async |world| {
            let mut tuning = Tuning::default();
            tuning.controller.rpc_timeout = 100 * SECOND;
            let rig = Rig::start(&world, tuning, 1).await;
            let (env, owner) = (world.env(), rig.owner_of(rig.segments().await[0].container).await);
            let terminal = rig.deployment.client().await.stream("payments").await.unwrap();
            let mut writer = terminal.named_writer("till").await.unwrap();
            write_numbers(&mut writer, 1..=1).await;
            let timed = rig.client.create_stream("timed", 1, Default::default()).await.unwrap();
            let began = env.now();
            timed.scale(ScalePlan::To(3)).await.unwrap();
            env.timeout((env.now() - began) * step / 25, rig.stream.scale(ScalePlan::To(3))).await;
            rig.deployment.controllers.iter().for_each(|it| world.cut(&it.node, &owner.node));
            for number in 2..8 {
                rig.deployment.finish("a write", write_numbers(&mut writer, number..=number).map(Ok)).await;
                let opened = rig.deployment.finish("an opening", rig.stream.named_writer("till")).await;
                assert_eq!(opened.highest_stored(), Some(Sequence(number)));
            }
            world.count("client_followed_scale") > 0 && rig.stream.known_map().segments.len() == 1
        })
    });
    assert!(unpublished.count() > 0, "no split was left unpublished");
}
