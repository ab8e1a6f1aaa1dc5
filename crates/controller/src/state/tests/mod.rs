//! Stories of the state, told without a log or a network.
//!
//! Every story is also a test of takeover: a second copy of the state is rebuilt from a snapshot before each record,
//! replays that record from its bytes, and must come out the same. Its snapshot must be no larger than what is charged.

mod accounts;
mod bystanders;
mod chained;
mod groups;
mod merging;
mod queues;
mod random_calls;
mod random_stories;
mod requests;
mod retention;
mod scales;
mod shares;
mod topics;
mod transactions;
mod work;

pub(super) use self::work::note_segment_visit;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anabranch_model::*;
use anabranch_wire::calls::control::*;
use anabranch_wire::calls::orders::{Order, OrdersApplied, Piece};
use anabranch_wire::voucher::{Voucher, VoucherKey};

use super::{Bounds, Change, Clock, Obstacle, Record, Site, State, Stream, Subject};
use crate::Limits;

const CONTAINERS: [ContainerId; 2] = [ContainerId(0), ContainerId(1)];
const TIMEOUT: Duration = Duration::from_secs(60);
/// What an empty state takes, with its queues and accounts.
const UNCHARGED_BYTES: u64 = 100;

pub struct Story {
    pub state: State,
    pub limits: Limits,
    /// Who makes the calls.
    caller: Option<OnBehalfOf>,
    /// For a story whose state is too large to snapshot at every step.
    skips_takeovers: bool,
    attempts: u64,
    /// As the containers have them.
    lengths: BTreeMap<SegmentId, Offset>,
    changes: Vec<Change>,
    /// Of the records so far.
    kinds: BTreeSet<&'static str>,
}

impl Default for Story {
    fn default() -> Self {
        let mut state = State::default();
        state.placement.voucher_key = Some(VoucherKey::default());
        let (limits, lengths, changes, kinds) = Default::default();
        Self { state, limits, caller: None, skips_takeovers: false, attempts: 0, lengths, changes, kinds }
    }
}

impl Story {
    pub fn without_takeovers() -> Self {
        Self { skips_takeovers: true, ..Self::default() }
    }

    pub fn apply(&mut self, record: Record) {
        let successor = (!self.skips_takeovers).then(|| {
            let mut successor: State = codec::decode(&codec::encode(&self.state)).unwrap();
            successor.apply(codec::decode(&codec::encode(&record)).unwrap());
            successor
        });
        self.kinds.insert(random_calls::kind_of(&record));
        self.state.apply(record);
        if let Some(successor) = successor {
            assert_eq!(codec::encode(&successor), codec::encode(&self.state));
            self.assert_all_is_charged();
        }
        self.changes.extend(self.state.changes.clone());
    }

    fn assert_all_is_charged(&self) {
        let charged =
            [Resource::MetadataBytes, Resource::TransactionBytes].map(|it| self.state.accounts.total(it));
        // Requests are charged to no one, since the oldest are forgotten to make room.
        let bytes = (codec::encoded_bytes(&self.state) - codec::encoded_bytes(&self.state.requests)) as u64;
        assert!(bytes <= charged.iter().sum::<u64>() + UNCHARGED_BYTES, "{charged:?} for {bytes} bytes");
    }

    fn bounds(&self) -> Bounds<'_> {
        Bounds { limits: self.limits, caller: self.caller.as_ref(), quotas: Default::default() }
    }

    fn enact(&mut self, admitted: Result<Option<Record>>) -> Result<()> {
        admitted.map(|record| record.into_iter().for_each(|record| self.apply(record)))
    }

    fn once(&mut self, id: RequestId, subject: Subject, effect: Result<Option<Record>>) -> Result<()> {
        let outcome = effect.as_ref().map(drop).map_err(Error::clone);
        self.state.requests.outcome(id, self.state.requests.last()).unwrap_or_else(|| {
            self.enact(self.state.requests.admit(id, subject, effect, None).map(Some)).and(outcome)
        })
    }

    fn attempt(&mut self) -> Attempt {
        self.attempts += 1;
        Attempt(self.attempts)
    }

    fn request_id(&mut self) -> RequestId {
        self.apply(Record::RequestIdsIssued { count: 1, memory_bytes: self.limits.request_bytes });
        RequestId { number: self.state.requests.last(), nonce: 0 }
    }

    fn pass(&mut self, span: Duration) {
        self.apply(Record::Clock(Clock { uptime: self.state.clock.uptime + span, wall: Timestamp(0) }));
        while let Some(abort) = self.state.transactions.next_timeout(self.state.clock.uptime) {
            self.apply(abort);
        }
    }

    fn queued(&self, container: ContainerId) -> Vec<Order> {
        let queue = self.state.queues.iter().find(|(id, _)| *id == container);
        queue.map_or(Vec::new(), |(_, queue)| queue.batch(queue.last(), usize::MAX))
    }

    /// Has a container obey all its orders, and gives them.
    fn obey(&mut self, container: ContainerId) -> Vec<Order> {
        let orders = self.queued(container);
        let mut answer = complete_through(self.state.queues.accepted(container));
        for order in &orders {
            answer.through = answer.through.next();
            let measured = match order {
                Order::Seal { segment, .. } => vec![*segment],
                Order::Measure { segments } => segments.clone(),
                Order::Merge { pieces, .. } => {
                    pieces.iter().for_each(|piece| self.append(piece.segment, self.bytes_in(piece)));
                    Vec::new()
                }
                _ => Vec::new(),
            };
            let length = |segment| self.lengths.get(&segment).copied().unwrap_or_default();
            answer
                .lengths
                .extend(measured.into_iter().map(|segment| (answer.through, segment, length(segment))));
        }
        self.hear(container, &answer);
        orders
    }

    fn hear(&mut self, container: ContainerId, answer: &OrdersApplied) {
        let (_, queue) = self.state.queues.iter().find(|(id, _)| *id == container).unzip();
        let durable = queue.map(|it| it.last()).unwrap_or_default();
        let progress = self.state.queues.admit_progress(container, answer, durable, &self.state.streams);
        self.enact(Ok(progress.map(Record::Progress))).unwrap();
    }

    /// Takes a shadow's bytes to be spread evenly over its keys.
    fn bytes_in(&self, piece: &Piece) -> u64 {
        let range = |id| self.state.streams.segment(id).map_or(KeyRange::ALL, |it| it.segment.range);
        let (origin, target) = (range(piece.shadow.origin), range(piece.segment));
        piece.length.0 / (origin.width() / origin.intersection(target).unwrap().width())
    }

    fn obey_all(&mut self) -> Vec<Order> {
        CONTAINERS.into_iter().flat_map(|container| self.obey(container)).collect()
    }

    fn append(&mut self, segment: SegmentId, bytes: u64) {
        *self.lengths.entry(segment).or_default() += bytes;
    }

    /// Its segments alternate between the containers.
    pub fn create(&mut self, name: &str, segments: u32) -> StreamId {
        self.create_with(name, segments, None)
    }

    pub fn create_with(&mut self, name: &str, segments: u32, partitions: Option<u32>) -> StreamId {
        let (request_id, name) = (self.request_id(), name.parse::<StreamName>().unwrap());
        let request = CreateStream {
            topic: Default::default(),
            request_id,
            name: name.clone(),
            segments,
            settings: StreamSettings::default(),
            partitions,
        };
        let ranges = self.state.streams.admit_create(&request, &self.limits).unwrap();
        let create = if segments > 1 { Record::CreateTrackedStream } else { Record::CreateStream };
        self.apply(create(
            request.into(),
            ranges.into_iter().zip(CONTAINERS.into_iter().cycle()).collect(),
            self.bounds().client(),
        ));
        self.obey_all();
        self.state.streams.named(&name).unwrap().id()
    }

    /// Scales a stream to these successors, in any containers.
    pub fn rearrange(&mut self, stream: StreamId, successors: Vec<Site>) {
        for record in [Record::PlanScale { stream, request_id: None, successors }, Record::Scale(stream)] {
            self.apply(record);
            let containers = Vec::from_iter(self.state.queues.iter().map(|(container, _)| container));
            containers.into_iter().for_each(|container| drop(self.obey(container)));
        }
    }

    pub fn open(&mut self, stream: StreamId) {
        self.apply(self.state.admit_open(stream).unwrap());
        self.obey_all();
    }

    pub fn stream(&self, id: StreamId) -> &Stream {
        self.state.streams.get(id).unwrap()
    }

    fn segments(&self, stream: StreamId) -> Vec<Segment> {
        self.stream(stream).latest.segments.clone()
    }

    /// Has the successors created, and leaves the seals to be obeyed.
    fn begin_scale(&mut self, stream: StreamId, plan: &ScalePlan) -> Result<()> {
        self.plan_scale(stream, plan)?;
        self.obey_all();
        self.apply(Record::Scale(stream));
        Ok(())
    }

    fn plan_scale(&mut self, stream: StreamId, plan: &ScalePlan) -> Result<()> {
        let ranges = self.stream(stream).successors(plan, &self.limits)?;
        self.state.require_room_to_scale(stream, &ranges, &self.bounds())?;
        let (request_id, successors) =
            (Some(self.request_id()), ranges.into_iter().zip(CONTAINERS.into_iter().cycle()));
        self.apply(Record::PlanScale { stream, request_id, successors: successors.collect() });
        Ok(())
    }

    fn scale(&mut self, stream: StreamId, count: u32) -> Vec<Segment> {
        self.begin_scale(stream, &ScalePlan::To(count)).unwrap();
        self.obey_all();
        self.segments(stream)
    }

    fn begin_cut(&mut self, streams: &[StreamId]) {
        self.apply(self.state.admit_cut(streams, &self.bounds()).unwrap());
    }

    /// The offsets of each cut that has been completed.
    fn cuts(&self) -> Vec<Vec<u64>> {
        let offsets =
            |cut: &Cut| cut.positions.iter().flat_map(|it| &it.places).map(|it| it.offset.0).collect();
        self.changes
            .iter()
            .filter_map(|it| if let Change::Cut(_, Ok(cut)) = it { Some(offsets(cut)) } else { None })
            .collect()
    }

    fn begin(&mut self) -> Enlisted {
        self.begin_as(None, None).unwrap()
    }

    fn begin_as(&mut self, member: Option<&Membership>, round: Option<u64>) -> Result<Enlisted> {
        let request = Begin {
            attempt: self.attempt(),
            timeout: TIMEOUT,
            member: member.cloned(),
            round,
            outlasts_keys: false,
        };
        self.enact(self.state.admit_begin(&request, &self.bounds()))?;
        Ok(self.state.transactions.enlisted(request.attempt).unwrap())
    }

    fn join(&mut self, txn: TxnId) -> Result<Enlisted> {
        let request = JoinTxn { attempt: self.attempt(), txn, member: None };
        self.enact(self.state.admit_join(&request, &self.bounds()))?;
        Ok(self.state.transactions.enlisted(request.attempt).unwrap())
    }

    fn hand_in(&mut self, who: Enlisted, shadows: &[(Segment, u64)], advances: &[Advance]) -> Result<()> {
        let (receipt, voucher) = vouched(who, shadows, advances);
        self.enact(self.state.admit_receipt(who.txn, receipt, voucher, &self.bounds()))
    }

    fn close(&mut self, txn: TxnId) {
        self.enact(Ok(self.state.transactions.admit_close(txn))).unwrap();
    }

    fn obstacle(&self, txn: TxnId) -> Option<Obstacle> {
        self.state.decide(txn, &self.bounds()).err()
    }

    fn decide(&mut self, txn: TxnId) {
        self.apply(self.state.decide(txn, &self.bounds()).unwrap());
    }

    /// Leaves it undecided, with its one receipt in.
    fn closed(&mut self, shadows: &[(Segment, u64)]) -> Enlisted {
        let writer = self.begin();
        self.hand_in(writer, shadows, &[]).unwrap();
        self.close(writer.txn);
        writer
    }

    fn decided(&mut self, shadows: &[(Segment, u64)]) -> Enlisted {
        let writer = self.closed(shadows);
        self.decide(writer.txn);
        writer
    }

    /// All of a commit by a lone participant.
    fn commit(
        &mut self,
        who: Enlisted,
        shadows: &[(Segment, u64)],
        advances: &[Advance],
    ) -> Result<CommitNumber> {
        self.hand_in(who, shadows, advances)?;
        self.close(who.txn);
        if self.state.transactions.get(who.txn).is_ok() {
            self.decide(who.txn);
        }
        self.obey_all();
        self.state.transactions.outcome(who.txn).unwrap()
    }

    fn status(&self, who: Enlisted) -> TxnStatus {
        self.state.transactions.status(who.txn).unwrap()
    }

    fn join_request(&mut self, stream: StreamId, member: &str) -> JoinGroup {
        let (group, member) = ("scoring".parse().unwrap(), member.parse().unwrap());
        JoinGroup {
            request_id: self.request_id(),
            group,
            stream,
            member,
            start: None,
            origin: None,
            other_sources: Vec::new(),
            rejoin_of: None,
            commit_every: Duration::from_secs(1),
            state_from: None,
            is_sink: Some(false),
            timeout: TIMEOUT,
        }
    }

    fn send_join(&mut self, request: &JoinGroup) -> Result<Membership> {
        let subject = Subject::Group(request.group.clone(), Some(request.member.clone()));
        self.once(request.request_id, subject, self.state.admit_join_group(request, &self.bounds()))?;
        self.state.groups.joined(request)
    }

    fn enter(&mut self, stream: StreamId, member: &str) -> Membership {
        let request = self.join_request(stream, member);
        self.send_join(&request).unwrap()
    }

    fn share_out(&mut self) {
        let first = self.state.groups.unshared().next().map(|(group, _)| group.clone());
        self.enact(Ok(first.and_then(|group| self.state.groups.admit_share_out(group)))).unwrap();
    }

    /// Joins, and waits for the keys to be shared out.
    fn member(&mut self, stream: StreamId, name: &str) -> Membership {
        let member = self.enter(stream, name);
        self.share_out();
        member
    }

    fn share(&self, member: &Membership) -> Share {
        self.state.share(member).unwrap()
    }

    /// Gives whether any keys were wanted.
    fn release_wanted(&mut self, member: &Membership) -> bool {
        let Share { version, wanted, .. } = self.share(member);
        let release = Release { member: member.clone(), version, ranges: wanted.clone() };
        !wanted.is_empty() && self.enact(self.state.admit_release(release, &self.bounds())).is_ok()
    }
}

/// A receipt, with the voucher that the hosts would have given for it.
fn vouched(who: Enlisted, shadows: &[(Segment, u64)], advances: &[Advance]) -> (Receipt, Voucher) {
    let (Enlisted { txn, participant, .. }, part) = (who, ShadowPart(0));
    let vouch = |&(Segment { id: origin, container, range }, length): &_| {
        let shadow = ShadowId { txn, origin, participant, part };
        VoucherKey::default().vouch(shadow, container, range, Offset(length))
    };
    let voucher = shadows.iter().filter(|(_, length)| *length > 0).map(vouch).sum();
    let shadows = shadows.iter().map(|&(segment, length)| (segment.id, Offset(length))).collect();
    (
        Receipt {
            participant,
            shadows,
            detours: Vec::new(),
            advances: advances.to_vec(),
            obeyed: Vec::new(),
        },
        voucher,
    )
}

fn complete_through(through: OrderNumber) -> OrdersApplied {
    OrdersApplied { through, waiting: Vec::new(), lengths: Vec::new(), latest_times: Default::default() }
}

fn aborted<T>(who: Enlisted, reason: AbortReason) -> Result<T> {
    Err(Error::Aborted { txn: who.txn, reason })
}

/// Each merged piece, as its commit, the segment it goes into, the one it was written for, and its participant.
fn merges(orders: &[Order]) -> Vec<(u64, SegmentId, SegmentId, u32)> {
    let pieces = |order: &Order| match order {
        Order::Merge { commit, pieces, .. } => pieces
            .iter()
            .map(|it| (commit.0, it.segment, it.shadow.origin, it.shadow.participant.0))
            .collect(),
        _ => Vec::new(),
    };
    orders.iter().flat_map(pieces).collect()
}
