//! Calls that are made without the client library, so that a test decides where each part of a shadow lies, and what a
//! receipt or an order says.

use std::collections::BTreeMap;

use anabranch_client::Event;
use anabranch_model::{
    CommitNumber, ContainerId, KeyHash, Offset, OrderNumber, Participant, Result, Segment, SegmentId,
    ShadowPart, TxnId,
};
use anabranch_sim::Process;
use anabranch_sim::pipeline::{Author, Draft};
use anabranch_wire::calls::control::{Commit, Detour, Receipt};
use anabranch_wire::calls::events::{Append, Outcome, Source, Write};
use anabranch_wire::calls::orders::{ApplyOrders, Order, OrdersApplied};
use anabranch_wire::rpc::{Call, Peer, PeerSettings};
use anabranch_wire::voucher::Voucher;
use bytes::{Bytes, BytesMut};

use crate::rig::{AGES, Rig, SECOND};

/// Where one part of a shadow lies.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub origin: Segment,
    pub number: ShadowPart,
    pub holder: ContainerId,
}

impl Part {
    pub fn first(origin: Segment) -> Self {
        Self { origin, number: ShadowPart(0), holder: origin.container }
    }

    /// The next part, as a detour.
    pub fn then(self, holder: ContainerId) -> Self {
        Self { number: ShadowPart(self.number.0 + 1), holder, ..self }
    }

    pub fn append(self, txn: TxnId, offset: Offset, events: &Bytes) -> Append {
        let (participant, Segment { id: segment, range: keys, container: home }) =
            (Participant(0), self.origin);
        let source = match self.number {
            ShadowPart(0) => Source::Shadow { txn, participant, offset, permit: Default::default() },
            part => Source::Detour { txn, participant, part, home, keys, offset, permit: Default::default() },
        };
        let bytes = events.len() as u32;
        Append { container: self.holder, segment, bytes, source, caller: Default::default() }
    }
}

pub struct RawTransaction<'a> {
    rig: &'a Rig,
    pub txn: TxnId,
    author: Author,
    parts: BTreeMap<(SegmentId, ShadowPart), (ContainerId, Offset, Voucher)>,
}

impl<'a> RawTransaction<'a> {
    pub async fn begin(rig: &'a Rig) -> Self {
        let txn = rig.begin_filled(AGES, 0).await.id();
        Self { rig, txn, author: rig.history.new_author(), parts: BTreeMap::new() }
    }

    /// One event for each of the segment's first `keys` keys. They are owed to readers if the transaction commits.
    pub fn draft(&self, origin: Segment, keys: usize) -> Bytes {
        self.draft_with(origin, keys, 10)
    }

    pub fn draft_with(&self, origin: Segment, keys: usize, filler_bytes: usize) -> Bytes {
        let Rig { world, history, stream, .. } = self.rig;
        let mut events = Vec::new();
        for key in keys_of(origin).take(keys) {
            let Draft { id, key, payload } = history.draft_hidden(self.author, stream, key, filler_bytes);
            history.enlist(id, self.txn, None);
            let event = Event::encode(&mut BytesMut::new(), &key, &payload, world.env().wall_clock());
            events.extend_from_slice(event.unwrap().encoded());
        }
        events.into()
    }

    /// Adds events that the receipt will name.
    pub async fn add(&mut self, part: Part, events: &Bytes) {
        let offset = self.length(part);
        let (length, voucher) = self.send(part, offset, events).await.expect("the transaction is open");
        assert_eq!(length, offset + events.len() as u64);
        self.parts.insert((part.origin.id, part.number), (part.holder, length, voucher));
    }

    pub async fn write(&mut self, part: Part, keys: usize) {
        self.add(part, &self.draft(part.origin, keys)).await;
    }

    /// As far as the receipt names it.
    pub fn length(&self, part: Part) -> Offset {
        self.parts.get(&(part.origin.id, part.number)).map_or(Offset(0), |&(_, length, _)| length)
    }

    /// Leaves the receipt as it is. Gives the part's length and its voucher, unless the transaction has ended.
    pub async fn send(&self, part: Part, offset: Offset, events: &Bytes) -> Option<(Offset, Voucher)> {
        let appends = vec![part.append(self.txn, offset, events)];
        let write = Write { no_relay: false, from_relay: false, max_defer_ms: 0, appends };
        let attempt = async || {
            let written = any_host(self.rig).call_with(&write, std::slice::from_ref(events)).await;
            match &written.map_err(|error| error.to_string())?.0.outcomes[0] {
                &Outcome::Shadow { mark, voucher, .. } => Ok(Some((mark, voucher))),
                Outcome::Ended => Ok(None),
                other => Err(format!("{other:?}")),
            }
        };
        self.rig.deployment.require("an append", attempt).await
    }

    pub fn receipt(&self) -> (Receipt, Voucher) {
        let mut receipt = receipt_for(Vec::new());
        for (&(origin, part), &(holder, length, _)) in &self.parts {
            match part {
                ShadowPart(0) => receipt.shadows.push((origin, length)),
                _ => receipt.detours.push(Detour { origin, part, holder, length }),
            }
        }
        (receipt, self.parts.values().map(|&(.., voucher)| voucher).sum())
    }

    pub async fn commit(&self) -> Result<CommitNumber> {
        let (receipt, voucher) = self.receipt();
        commit_with(self.rig, self.txn, receipt, voucher).await
    }
}

pub async fn commit_with(rig: &Rig, txn: TxnId, receipt: Receipt, voucher: Voucher) -> Result<CommitNumber> {
    rig.history.ask_to_commit(txn);
    let answer = call(rig, &Commit { txn, receipt: Some(receipt), voucher, participants: None }).await;
    rig.history.end(txn, &answer);
    answer
}

/// Tries one host after another, until the request is answered or refused.
pub async fn call<C: Call>(rig: &Rig, request: &C) -> Result<C::Reply> {
    loop {
        match any_host(rig).call(request).await {
            Err(error) if !error.is_refusal() => rig.world.sleep(SECOND / 10).await,
            answer => return answer,
        }
    }
}

/// Offers the container an order in the place of the controller's next one, as a bug might.
pub async fn slip_in(owner: &Peer, container: ContainerId, order: &Order) -> Result<OrdersApplied> {
    let obey = |first, orders| ApplyOrders {
        leader: Default::default(),
        container,
        epoch: Default::default(),
        first,
        orders,
        logged: Vec::new(),
        is_urgent: false,
    };
    let next = owner.call(&obey(OrderNumber(0), Vec::new())).await?.through.next();
    owner.call(&obey(next, vec![order.clone()])).await
}

pub fn peer_at(rig: &Rig, host: &Process) -> Peer {
    Peer::new(&rig.world.env(), host.node.address(7400), PeerSettings { cluster: None, rpc_timeout: AGES })
}

pub fn receipt_for(shadows: Vec<(SegmentId, Offset)>) -> Receipt {
    Receipt {
        participant: Participant(0),
        shadows,
        detours: Vec::new(),
        advances: Vec::new(),
        obeyed: Vec::new(),
    }
}

/// The keys of the history that belong in a segment.
pub fn keys_of(segment: Segment) -> impl Iterator<Item = u32> {
    (0..).filter(move |key: &u32| segment.range.contains(KeyHash::of(&key.to_le_bytes())))
}

fn any_host(rig: &Rig) -> Peer {
    let mut hosts = rig.deployment.host_addresses();
    let address = hosts.swap_remove(rig.world.rng().usize(..hosts.len()));
    Peer::new(&rig.world.env(), address, PeerSettings { cluster: None, rpc_timeout: SECOND })
}
