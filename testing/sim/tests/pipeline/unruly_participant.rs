//! A participant sends any stretch of its events, in any order, with any `max_defer_ms`, and as often as it likes.

use std::ops::Range;

use anabranch_client::{Event, ScalePlan};
use anabranch_model::{Offset, Participant, Segment, TxnId};
use anabranch_sim::Chance;
use anabranch_sim::pipeline::{Draft, Tuning};
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::events::{Append, Outcome, Source, Write};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_wire::voucher::Voucher;
use anabranch_world::World;
use bytes::{Bytes, BytesMut};

use crate::raw::{commit_with, receipt_for};
use crate::rig::{AGES, Rig, SECOND};

const EVENTS: usize = 200;
const SEEDS: u64 = 100;

struct Unruly {
    host: Peer,
    txn: TxnId,
    events: Vec<Bytes>,
}

impl Unruly {
    async fn join(rig: &Rig, txn: TxnId) -> Self {
        let (env, author) = (rig.world.env(), rig.history.new_author());
        let encode = |number| {
            let Draft { id, key, payload } = rig.history.draft_hidden(author, &rig.stream, number % 7, 100);
            rig.history.enlist(id, txn, None);
            Event::encode(&mut BytesMut::new(), &key, &payload, env.wall_clock()).unwrap().encoded().clone()
        };
        let address = rig.deployment.host_addresses().swap_remove(0);
        let host = Peer::new(&env, address, PeerSettings { cluster: None, rpc_timeout: SECOND });
        Self { host, txn, events: (0..EVENTS as u32).map(encode).collect() }
    }

    fn offset(&self, event: usize) -> Offset {
        Offset(self.events[..event].iter().map(|event| event.len() as u64).sum())
    }

    /// Gives the shadow's length and its voucher, if the answer says.
    fn send(
        &self,
        to: Segment,
        events: Range<usize>,
        max_defer_ms: u16,
    ) -> impl Future<Output = Option<(Offset, Voucher)>> + use<> {
        let (offset, end) = (self.offset(events.start), self.offset(events.end));
        let source =
            Source::Shadow { txn: self.txn, participant: Participant(0), offset, permit: Default::default() };
        let append = Append {
            container: to.container,
            segment: to.id,
            bytes: (end - offset) as u32,
            source,
            caller: Default::default(),
        };
        let write = Write { no_relay: true, from_relay: false, max_defer_ms, appends: vec![append] };
        let reply = self.host.call_with(&write, &self.events[events]);
        async {
            let Outcome::Shadow { mark, voucher, .. } = reply.await.ok()?.0.outcomes[0] else { return None };
            Some((mark, voucher))
        }
    }

    /// Sends runs of stretches, most of which follow on, until all is acknowledged. Each also goes to `aside`.
    async fn send_all(&self, world: &World, to: Segment, aside: Segment) -> Voucher {
        let (mut rng, mut stored) = (world.rng(), 0);
        loop {
            let (mut next, mut answers) = (stored, Vec::new());
            for _ in 0..rng.usize(1..12) {
                let start = rng.pick(&[next, next, next, next / 2, next + 1]).min(EVENTS - 1);
                let events = start..EVENTS.min(start + rng.usize(1..6));
                let max_defer_ms = rng.pick(&[0, 150, 500, 2000, 2000, 2000, 2000]);
                next = if start == next { events.end } else { next };
                world.env().spawn(self.send(aside, events.clone(), max_defer_ms)).detach();
                answers.push(self.send(to, events, max_defer_ms));
                world.sleep(rng.span(SECOND / 20)).await;
            }
            for (mark, voucher) in futures::future::join_all(answers).await.into_iter().flatten() {
                stored = (0..=EVENTS).find(|event| self.offset(*event) == mark).unwrap().max(stored);
                if stored == EVENTS {
                    return voucher;
                }
            }
        }
    }
}

/// Gives how many appends bypassed the log.
async fn commit_through_trouble(world: World) -> u64 {
    let (mut tuning, mut rng) = (Tuning { hosts: 1, ..Tuning::default() }, world.rng());
    (tuning.host.object_bytes, tuning.host.uploads) = (rng.pick(&[1, 1 << 10, 8 << 10]), rng.usize(1..4));
    (tuning.host.page_extents, tuning.host.collect_interval) = (2, SECOND / 5);
    let rig = Rig::start(&world, tuning, 1).await;
    let doomed = rig.client.create_stream("doomed", 1, Default::default()).await.unwrap();
    let (segment, aside) =
        (rig.stream.map().await.unwrap().segments[0], doomed.map().await.unwrap().segments[0]);
    let latency = rng.span(SECOND / 5);
    rig.deployment.set_storage(Conditions { latency, ..Conditions::default() }).await;
    let unruly = Unruly::join(&rig, rig.begin_filled(AGES, 0).await.id()).await;

    let restart = |processes: Vec<std::sync::Arc<anabranch_sim::Process>>| {
        processes.iter().for_each(|process| process.lose_power());
        processes.iter().for_each(|process| process.start());
    };
    let trouble = async {
        world.sleep(rng.span(3 * SECOND)).await;
        rig.deployment.finish("a deletion", doomed.delete()).await;
        world.sleep(rng.span(3 * SECOND)).await;
        restart(rig.deployment.hosts());
        world.sleep(rng.span(9 * SECOND)).await;
        rig.deployment.finish("a scale", rig.stream.scale(ScalePlan::To(3))).await;
    };
    let (voucher, ()) = futures::join!(unruly.send_all(&world, segment, aside), trouble);

    let receipt = receipt_for(vec![(segment.id, unruly.offset(EVENTS))]);
    rig.deployment.finish("a commit", commit_with(&rig, unruly.txn, receipt, voucher)).await;
    restart(rig.deployment.cluster.processes());
    assert_eq!(rig.audit().await, EVENTS);
    world.count("log_bypassed")
}

#[test]
fn each_event_is_stored_once_and_in_order_through_a_deletion_a_crash_and_a_scale() {
    assert!((0..SEEDS).map(|seed| World::run(seed, commit_through_trouble)).sum::<u64>() > SEEDS);
}
