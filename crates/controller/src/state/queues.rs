//! Each container's share of the one order.
//!
//! Applying a record is what queues its orders, so every leader derives the same ones under the same numbers. An
//! order stays queued until a record says that it is complete, and with what result. A container accepts its orders in
//! sequence, but one that waits for a pull is overtaken by later ones for other segments.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;

use anabranch_model::{
    ContainerId, Error, Offset, OrderNumber, Result, SegmentId, StreamId, Timestamp, TxnId,
};
use anabranch_wire::calls::control::Lack;
use anabranch_wire::calls::orders::{MergeProgress, OpenTransactions, Order, OrdersApplied, Piece};
use serde::{Deserialize, Serialize};

use super::Streams;
use super::order_map::OrderMap;
use crate::Limits;

#[derive(Default, Serialize, Deserialize)]
pub struct Queues(BTreeMap<ContainerId, Queue>);

#[derive(Default, Serialize, Deserialize)]
pub struct Queue {
    last: OrderNumber,
    accepted: OrderNumber,
    /// No leader has sent an order after this one, and none may until a record releases them.
    withheld_after: Option<OrderNumber>,
    /// The latest order that frees room.
    last_reclaim: OrderNumber,
    /// Those that are not complete, each with the bytes that it merges.
    orders: OrderMap<(Order, u64)>,
    total: Backlog,
    /// Each stream's merges, and all other orders under `None`.
    by_stream: BTreeMap<Option<StreamId>, Backlog>,
    /// How many transactions had ended when the latest sweep was queued.
    swept: u64,
    /// A sweep is queued. There is never a second, so they cannot pile up for a dead host.
    sweeping: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Backlog {
    weight: u64,
    bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    pub container: ContainerId,
    pub accepted: OrderNumber,
    pub completed: Vec<OrderNumber>,
    /// Their results, end to end.
    pub lengths: Vec<Offset>,
    /// Of the events that have been measured, for the streams whose latest has changed.
    pub latest_times: BTreeMap<StreamId, Timestamp>,
}

impl Queue {
    pub fn accepted(&self) -> OrderNumber {
        self.accepted
    }

    /// Every order up to this one is complete.
    pub fn obeyed(&self) -> OrderNumber {
        self.orders.first().map_or(self.last, |first| OrderNumber(first.0 - 1))
    }

    pub fn is_complete(&self, order: OrderNumber) -> bool {
        order <= self.accepted && !self.orders.contains_key(&order)
    }

    pub fn last(&self) -> OrderNumber {
        self.last
    }

    /// The last order that may be sent, and so the last that an earlier leader may have sent.
    pub fn last_released(&self) -> OrderNumber {
        self.withheld_after.unwrap_or(self.last)
    }

    pub fn is_withheld(&self) -> bool {
        self.withheld_after.is_some()
    }

    pub fn withholds_reclaim(&self) -> bool {
        self.last_reclaim > self.last_released()
    }

    pub fn last_reclaim(&self) -> OrderNumber {
        self.last_reclaim
    }

    pub fn oldest_unmerged(&self) -> Option<TxnId> {
        self.orders.values().find_map(|(order, _)| match order {
            Order::Merge { pieces, .. } => Some(pieces[0].shadow.txn),
            _ => None,
        })
    }

    /// What its container lacks of a stream's commits. An order that this log never released is not the container's of that number.
    pub fn lack(&self, stream: StreamId, progress: &MergeProgress) -> Option<Lack> {
        if progress.accepted < self.accepted {
            return Some(Lack::Orders);
        }
        let mut unaccepted = self.between(progress.accepted.min(self.last_released()), self.last);
        (progress.waiting.contains(&stream) || unaccepted.any(|it| merged_stream(it) == Some(stream)))
            .then_some(Lack::Merge)
    }

    /// The next orders to send, none later than `through`.
    pub fn batch(&self, through: OrderNumber, max_weight: usize) -> Vec<Order> {
        self.batch_after(self.accepted, through, max_weight)
    }

    /// As [`Queue::batch`], for a call that follows one with the orders up to `after`.
    pub fn batch_after(&self, after: OrderNumber, through: OrderNumber, max_weight: usize) -> Vec<Order> {
        let mut total = 0;
        let fits = |order: &&Order| {
            let first = total == 0;
            total += weight(order);
            first || total <= max_weight
        };
        self.between(after, through).take_while(fits).cloned().collect()
    }

    /// Those that are not complete.
    pub fn between(&self, after: OrderNumber, through: OrderNumber) -> impl Iterator<Item = &Order> {
        let orders = self.orders.from(after.next()).take_while(move |(number, _)| *number <= through);
        orders.map(|(_, (order, _))| order)
    }

    fn push(&mut self, order: Order, bytes: u64) -> OrderNumber {
        self.last = self.last.next();
        if order.frees_room() {
            self.last_reclaim = self.last;
        }
        for backlog in [&mut self.total, self.by_stream.entry(merged_stream(&order)).or_default()] {
            backlog.weight += weight(&order) as u64;
            backlog.bytes += bytes;
        }
        self.orders.push(self.last, (order, bytes));
        self.last
    }

    /// A full queue holds back only those that have an even share of its limit. One stream's pulls can take any time,
    /// and must not stop the other streams of the container.
    fn is_full_for(&self, stream: Option<StreamId>, amount: fn(&Backlog) -> u64, limit: u64) -> bool {
        let has_its_share = |own| amount(own) >= limit / self.by_stream.len() as u64;
        amount(&self.total) >= limit && self.by_stream.get(&stream).is_some_and(has_its_share)
    }

    fn has_too_many_orders_for(&self, stream: Option<StreamId>, limits: &Limits) -> bool {
        self.is_full_for(stream, |it| it.weight, limits.queue_weight as u64)
    }

    fn needs_sweep(&self, ended: u64) -> bool {
        self.swept < ended && !self.sweeping
    }
}

impl Queues {
    pub fn iter(&self) -> impl Iterator<Item = (ContainerId, &Queue)> {
        self.0.iter().map(|(&container, queue)| (container, queue))
    }

    pub fn get(&self, container: ContainerId) -> Option<&Queue> {
        self.0.get(&container)
    }

    pub fn accepted(&self, container: ContainerId) -> OrderNumber {
        self.0.get(&container).map(Queue::accepted).unwrap_or_default()
    }

    /// A commit of any size is let in below the bound, so none waits for ever.
    pub fn takes_merges(&self, container: ContainerId, stream: StreamId, limits: &Limits) -> bool {
        let is_full = |queue: &Queue| {
            queue.has_too_many_orders_for(Some(stream), limits)
                || queue.is_full_for(Some(stream), |it| it.bytes, limits.unmerged_bytes)
        };
        !self.0.get(&container).is_some_and(is_full)
    }

    pub fn has_merges(&self, container: ContainerId, stream: StreamId) -> bool {
        self.get(container).is_some_and(|queue| queue.by_stream.contains_key(&Some(stream)))
    }

    /// All that are not complete.
    pub(super) fn merges(&self) -> impl Iterator<Item = (StreamId, &[Piece])> {
        self.0.values().flat_map(|queue| queue.orders.values()).filter_map(|(order, _)| match order {
            Order::Merge { stream, pieces, .. } => Some((*stream, &pieces[..])),
            _ => None,
        })
    }

    /// For orders other than merges. `stream` is `None` if it is yet to be created.
    pub fn require_room(
        &self,
        stream: Option<StreamId>,
        containers: impl IntoIterator<Item = ContainerId>,
        limits: &Limits,
    ) -> Result<()> {
        let is_full =
            |queue: &Queue| [None, stream].iter().any(|&it| queue.has_too_many_orders_for(it, limits));
        match containers.into_iter().find(|container| self.0.get(container).is_some_and(is_full)) {
            Some(container) => Err(Error::Unavailable(format!("container {container} is far behind"))),
            None => Ok(()),
        }
    }

    /// Fails if a container is said to have accepted an order that no leader of this log has sent. The log has then gone
    /// back, and a commit would never be merged. Only the container's own answer makes the cluster read-only for that.
    pub fn require_sent(&self, obeyed: &[(ContainerId, OrderNumber)]) -> Result<()> {
        let sent = |container| self.get(container).map(Queue::last_released).unwrap_or_default();
        match obeyed.iter().find(|&&(container, order)| order > sent(container)) {
            Some((container, order)) => Err(Error::Unavailable(format!(
                "container {container} has accepted order {order}, which the controller's log lacks; see \"A stale \
                 registry\" in the runbook"
            ))),
            None => Ok(()),
        }
    }

    /// What a container's answer adds, if anything.
    ///
    /// A leader that has been deposed unawares may hear of its successor's orders, and not hear results that the
    /// successor has logged. So it believes nothing past `durable`, and no order complete without its results,
    /// unless it knows that a deletion has cancelled them.
    pub fn admit_progress(
        &self,
        container: ContainerId,
        answer: &OrdersApplied,
        durable: OrderNumber,
        streams: &Streams,
    ) -> Option<Progress> {
        let queue = self.0.get(&container)?;
        let results: BTreeMap<_, _> =
            answer.lengths.iter().map(|&(order, segment, length)| ((order, segment), length)).collect();
        let through = answer.through.min(durable);
        let mut progress = Progress {
            container,
            accepted: through.max(queue.accepted),
            completed: Vec::new(),
            lengths: Vec::new(),
            latest_times: answer.latest_times.clone(),
        };
        progress
            .latest_times
            .retain(|id, time| streams.get(*id).is_ok_and(|it| Some(*time) > it.retained.latest_measured));
        let done = queue
            .orders
            .iter()
            .take_while(|(number, _)| *number <= through)
            .filter(|(number, _)| answer.waiting.binary_search(number).is_err());
        for (number, (order, _)) in done {
            let lengths = measured(order).iter().map(|&segment| {
                let cancelled = || streams.segment(segment).is_none().then_some(Offset(0));
                results.get(&(number, segment)).copied().or_else(cancelled)
            });
            if let Some(lengths) = lengths.collect::<Option<Vec<_>>>() {
                progress.lengths.extend(lengths);
                progress.completed.push(number);
            }
        }
        (progress.accepted > queue.accepted || !progress.completed.is_empty()).then_some(progress)
    }

    /// A container without segments needs sweeps too, since it may hold detours.
    pub(super) fn add(&mut self, container: ContainerId) {
        self.0.entry(container).or_default();
    }

    pub(super) fn push(&mut self, container: ContainerId, order: Order) -> OrderNumber {
        self.push_merge(container, order, 0)
    }

    pub(super) fn push_merge(&mut self, container: ContainerId, order: Order, bytes: u64) -> OrderNumber {
        self.0.entry(container).or_default().push(order, bytes)
    }

    pub(super) fn withhold(&mut self, container: ContainerId) {
        let queue = self.0.entry(container).or_default();
        queue.withheld_after = Some(queue.last_released());
    }

    pub(super) fn release(&mut self, container: ContainerId) {
        self.0.entry(container).or_default().withheld_after = None;
    }

    pub(super) fn accept(&mut self, container: ContainerId, through: OrderNumber) {
        self.0.entry(container).or_default().accepted = through;
    }

    pub(super) fn complete(&mut self, container: ContainerId, number: OrderNumber) -> Order {
        let queue = self.0.entry(container).or_default();
        let (order, bytes) = queue.orders.remove(number).expect("only a queued order is completed");
        let stream = merged_stream(&order);
        for backlog in [&mut queue.total, queue.by_stream.entry(stream).or_default()] {
            backlog.weight -= weight(&order) as u64;
            backlog.bytes -= bytes;
        }
        if queue.by_stream[&stream].weight == 0 {
            queue.by_stream.remove(&stream);
        }
        queue.sweeping &= !matches!(order, Order::Sweep(_));
        order
    }

    pub(super) fn need_sweep(&self, ended: u64) -> bool {
        self.0.values().any(|queue| queue.needs_sweep(ended))
    }

    pub(super) fn sweep(&mut self, ended: u64, open: &Arc<OpenTransactions>) {
        for queue in self.0.values_mut().filter(|queue| queue.needs_sweep(ended)) {
            (queue.swept, queue.sweeping) = (ended, true);
            queue.push(Order::Sweep(open.clone()), 0);
        }
    }
}

/// The segments whose lengths are an order's result.
fn measured(order: &Order) -> &[SegmentId] {
    match order {
        Order::Seal { segment, .. } => slice::from_ref(segment),
        Order::Measure { segments } => segments,
        _ => &[],
    }
}

fn merged_stream(order: &Order) -> Option<StreamId> {
    if let Order::Merge { stream, .. } = order { Some(*stream) } else { None }
}

fn weight(order: &Order) -> usize {
    1 + match order {
        Order::Merge { pieces, .. } => pieces.len(),
        Order::Measure { segments } | Order::Forget { segments, .. } => segments.len(),
        Order::Seal { successors, .. } => successors.len(),
        Order::GiveUp(pieces) => pieces.len(),
        _ => 0,
    }
}
