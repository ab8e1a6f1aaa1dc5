//! Each container's share of the one order.
//!
//! Applying a record is what queues its orders, so every leader derives the same ones under the same numbers. An
//! order stays queued until a record says that it was obeyed, and with what result.

use std::collections::{BTreeMap, VecDeque};
use std::slice;
use std::sync::Arc;

use anabranch_model::{ContainerId, Error, Offset, OrderNumber, Result, SegmentId};
use anabranch_wire::calls::orders::{Obeyed, OpenTransactions, Order};
use serde::{Deserialize, Serialize};

use crate::Limits;

#[derive(Default, Serialize, Deserialize)]
pub struct Queues(BTreeMap<ContainerId, Queue>);

#[derive(Default, Serialize, Deserialize)]
pub struct Queue {
    /// The order before the first of `orders`.
    obeyed: OrderNumber,
    orders: VecDeque<Order>,
    weight: usize,
    /// How many transactions had been decided when the latest sweep was queued.
    swept: u64,
    /// A sweep is queued. There is never a second, so they cannot pile up for a dead host.
    sweeping: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    pub container: ContainerId,
    pub through: OrderNumber,
    /// The results of the newly obeyed orders, end to end.
    pub lengths: Vec<Offset>,
}

impl Queue {
    pub fn obeyed(&self) -> OrderNumber {
        self.obeyed
    }

    pub fn last(&self) -> OrderNumber {
        OrderNumber(self.obeyed.0 + self.orders.len() as u64)
    }

    /// The next orders to send, none later than `through`.
    pub fn batch(&self, through: OrderNumber, max_weight: usize) -> Vec<Order> {
        let mut total = 0;
        let fits = |order: &&Order| {
            let first = total == 0;
            total += weight(order);
            first || total <= max_weight
        };
        self.pending_through(through).take_while(fits).cloned().collect()
    }

    fn pending_through(&self, through: OrderNumber) -> impl Iterator<Item = &Order> {
        self.orders.iter().take(through.0.saturating_sub(self.obeyed.0) as usize)
    }

    fn push(&mut self, order: Order) -> OrderNumber {
        self.weight += weight(&order);
        self.orders.push_back(order);
        self.last()
    }

    fn needs_sweep(&self, decided: u64) -> bool {
        self.swept < decided && !self.sweeping
    }
}

impl Queues {
    pub fn iter(&self) -> impl Iterator<Item = (ContainerId, &Queue)> {
        self.0.iter().map(|(&container, queue)| (container, queue))
    }

    pub fn obeyed(&self, container: ContainerId) -> OrderNumber {
        self.0.get(&container).map(Queue::obeyed).unwrap_or_default()
    }

    pub fn require_room(
        &self,
        containers: impl IntoIterator<Item = ContainerId>,
        limits: &Limits,
    ) -> Result<()> {
        let full =
            |container: &_| self.0.get(container).is_some_and(|queue| queue.weight >= limits.queue_weight);
        match containers.into_iter().find(full) {
            Some(container) => Err(Error::Unavailable(format!("container {container} is far behind"))),
            None => Ok(()),
        }
    }

    /// What a container's answer adds, if anything.
    ///
    /// A leader that has been deposed unawares may hear of its successor's orders, and not hear results that the
    /// successor has logged. So it believes nothing past `durable`, or past a result that is missing.
    pub fn admit_progress(
        &self,
        container: ContainerId,
        answer: &Obeyed,
        durable: OrderNumber,
    ) -> Option<Progress> {
        let queue = self.0.get(&container)?;
        let results: BTreeMap<_, _> =
            answer.lengths.iter().map(|&(order, segment, length)| ((order, segment), length)).collect();
        let mut progress = Progress { container, through: queue.obeyed, lengths: Vec::new() };
        for order in queue.pending_through(answer.through.min(durable)) {
            let number = progress.through.next();
            let lengths = measured(order).iter().map(|&segment| results.get(&(number, segment)).copied());
            let Some(lengths) = lengths.collect::<Option<Vec<_>>>() else { break };
            progress.lengths.extend(lengths);
            progress.through = number;
        }
        (progress.through > queue.obeyed).then_some(progress)
    }

    pub(super) fn push(&mut self, container: ContainerId, order: Order) -> OrderNumber {
        self.0.entry(container).or_default().push(order)
    }

    pub(super) fn pop_through(
        &mut self,
        container: ContainerId,
        through: OrderNumber,
    ) -> Option<(OrderNumber, Order)> {
        let queue = self.0.get_mut(&container).filter(|queue| queue.obeyed < through)?;
        let order = queue.orders.pop_front().expect("only a queued order is obeyed");
        queue.obeyed = queue.obeyed.next();
        queue.weight -= weight(&order);
        queue.sweeping &= !matches!(order, Order::Sweep(_));
        Some((queue.obeyed, order))
    }

    pub(super) fn need_sweep(&self, decided: u64) -> bool {
        self.0.values().any(|queue| queue.needs_sweep(decided))
    }

    pub(super) fn sweep(&mut self, decided: u64, open: &Arc<OpenTransactions>) {
        for queue in self.0.values_mut().filter(|queue| queue.needs_sweep(decided)) {
            (queue.swept, queue.sweeping) = (decided, true);
            queue.push(Order::Sweep(open.clone()));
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

fn weight(order: &Order) -> usize {
    1 + match order {
        Order::Merge { pieces, .. } => pieces.len(),
        Order::Measure { segments } => segments.len(),
        Order::Seal { successors, .. } => successors.len(),
        _ => 0,
    }
}
