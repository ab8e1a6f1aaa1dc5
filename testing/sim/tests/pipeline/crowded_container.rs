//! One client gives a container many streams and many shadows. No work may cost the product of the two at one go.

use std::time::Duration;

use anabranch_client::{Event, Stream, Timestamp};
use anabranch_model::{CallerId, Offset, Participant, Result};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::control::FreeClient;
use anabranch_wire::calls::events::{Append, MAX_CALL_ITEMS, Outcome, Source, Write};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;
use futures::future::{try_join, try_join_all};

use crate::raw::call;
use crate::rig::{AGES, Rig};

const STREAMS: usize = 1000;
const SHADOWS: usize = 16 * MAX_CALL_ITEMS;

async fn crowded(world: &World, tuning: Tuning) -> (Rig, Vec<Stream>) {
    let rig = Rig::start(world, Tuning { hosts: 1, ..tuning }, 1).await;
    let create = async |number| rig.client.create_stream(&format!("s{number}"), 1, Default::default()).await;
    let streams = rig.deployment.finish("creations", try_join_all((0..STREAMS).map(create))).await;
    let (txn, segment) =
        (rig.client.begin(AGES).await.unwrap().id(), rig.stream.map().await.unwrap().segments[0]);
    let event = Event::encode(&mut Default::default(), b"", b"", Timestamp(0)).unwrap().encoded().clone();
    let append = |participant| Append {
        container: segment.container,
        segment: segment.id,
        bytes: event.len() as u32,
        source: Source::Shadow {
            txn,
            participant: Participant(participant as u32),
            offset: Offset(0),
            permit: Default::default(),
        },
        caller: CallerId::default(),
    };
    let address = rig.client.routes().await.unwrap().hosts.remove(0).0;
    let host = Peer::new(&world.env(), address, PeerSettings { cluster: None, rpc_timeout: AGES });
    for appends in Vec::from_iter((0..SHADOWS).map(append)).chunks(MAX_CALL_ITEMS) {
        let write = Write { no_relay: false, from_relay: false, max_defer_ms: 0, appends: appends.to_vec() };
        let (written, _) = host.call_with(&write, &vec![event.clone(); appends.len()]).await.unwrap();
        assert!(written.outcomes.iter().all(|outcome| matches!(outcome, Outcome::Shadow { .. })));
    }
    (rig, streams)
}

#[test]
fn only_the_rounds_of_collection_that_list_the_objects_go_through_every_stream() {
    // Enough for two of the rounds that list the objects.
    const ROUNDS: u32 = 250;
    World::run(0, async |world| {
        let (mut tuning, interval) = (Tuning::default(), Duration::from_millis(10));
        tuning.host.collect_interval = interval;
        let rig = Rig::start(&world, Tuning { hosts: 1, ..tuning }, 1).await;
        for number in 0..20 {
            rig.client.create_stream(&format!("s{number}"), 1, Default::default()).await.unwrap();
        }
        let (_open, before) = (rig.begin_filled(AGES, 100).await, world.count("hundred_streams_examined"));
        world.sleep(interval * ROUNDS).await;
        let hundreds = world.count("hundred_streams_examined") - before;
        // Two rounds take all 21 streams, and tiering looks at one. Were each round to take all, there would be fifty.
        assert!(hundreds <= 3, "{hundreds}");
    });
}

/// Runs a hundred orders beside a commit. Gives how many snapshots were taken meanwhile.
fn snapshots_during(orders: impl AsyncFn(&Rig, &Stream) -> Result<()>) -> u64 {
    let mut snapshots = 0;
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host.time_slice = Duration::ZERO;
        let (rig, streams) = crowded(&world, tuning).await;
        let mut transaction = rig.begin_filled(AGES, 100).await;
        let counts = || ["orders_ran_out_of_time", "snapshot_taken"].map(|event| world.count(event));
        let (before, orders) = (counts(), try_join_all(streams[..100].iter().map(|it| orders(&rig, it))));
        rig.deployment.finish("orders and a commit", try_join(orders, rig.commit(&mut transaction))).await;
        let after = counts();
        assert!(after[0] - before[0] >= 100, "{before:?} {after:?}");
        assert_eq!(rig.audit().await, 100);
        snapshots = after[1] - before[1];
    });
    snapshots
}

#[test]
fn a_run_of_deletions_is_taken_in_pieces_and_costs_no_snapshots_of_what_others_hold() {
    let snapshots = snapshots_during(async |_, stream| stream.delete().await);
    assert!(snapshots < 4, "{snapshots}");
}

#[test]
fn a_run_of_orders_to_free_clients_is_taken_in_pieces_and_is_not_left_for_a_takeover_to_replay() {
    let snapshots = snapshots_during(async |rig, stream| {
        let (request_id, client) = (rig.client.request_id().await?, stream.name().to_string().parse()?);
        call(rig, &FreeClient { request_id, client, tokens: 0, deletes_groups: false }).await
    });
    assert!(snapshots >= 4, "{snapshots}");
}
