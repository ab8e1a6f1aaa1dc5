//! Takes orders, verifications and carries to containers.
//!
//! A container has few batches of each kind out at a time (`Sorties`), so batches grow with load and a dead host holds
//! up only its own. Only what is durable in the controller's log is sent.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{ContainerId, Lsn, Offset, OrderNumber, ShadowId, TxnId};
use anabranch_platform::Task;
use anabranch_wire::calls::orders::{Assign, Carry, CarryAhead, Obey, Obeyed, Verify};
use tokio::sync::watch;

use super::journal::Journal;
use super::route::{Route, deliver, insist};
use super::sorties::{Sortie, Sorties};
use super::{Event, Events, Surroundings};
use crate::policy::Pace;
use crate::state::{Progress, Queue, State};

pub struct Couriers {
    around: Surroundings,
    events: Events,
    pace: Pace,
    couriers: BTreeMap<ContainerId, Courier>,
    /// Oldest first.
    horizons: VecDeque<Horizon>,
    /// The entry and the placement's version of the newest horizon.
    noted: Option<(Lsn, u64)>,
    assign: watch::Sender<Arc<Assign>>,
}

/// What may be sent once every entry before `lsn` is durable.
struct Horizon {
    lsn: Lsn,
    /// Each queue's last order, and the last one obeyed.
    queues: Vec<(ContainerId, OrderNumber, OrderNumber)>,
    assign: Option<Assign>,
}

#[derive(Default)]
struct Courier {
    route: watch::Sender<Route>,
    /// The last order that may be sent, and the last whose result the container need not keep.
    durable: OrderNumber,
    logged: OrderNumber,
    obeying: Sorties,
    /// The last order in the latest call, and whether that call was too full to take all that was durable.
    sent: OrderNumber,
    was_full: bool,
    /// The last answer brought no progress, so the next call should not follow at once.
    was_in_vain: bool,
    unverified: VecDeque<(ShadowId, Offset)>,
    verifying: Sorties,
}

impl Couriers {
    pub fn new(around: &Surroundings, events: &Events) -> Self {
        Self {
            around: around.clone(),
            events: events.clone(),
            pace: Pace::new(around.settings.host_calls_per_s, around.env.now()),
            couriers: BTreeMap::new(),
            horizons: VecDeque::new(),
            noted: None,
            assign: watch::Sender::default(),
        }
    }

    pub fn assignments(&self) -> watch::Receiver<Arc<Assign>> {
        self.assign.subscribe()
    }

    /// Keeps up with what has become durable.
    pub fn follow(&mut self, journal: &Journal) {
        let State { placement, queues, .. } = journal.state();
        if let Some(lsn) = journal.sent().filter(|&lsn| self.noted.is_none_or(|(noted, _)| noted < lsn)) {
            let is_new = self
                .noted
                .replace((lsn, placement.version))
                .is_none_or(|(_, noted)| noted < placement.version);
            let queues =
                queues.iter().map(|(container, queue)| (container, queue.last(), queue.obeyed())).collect();
            self.horizons.push_back(Horizon { lsn, queues, assign: is_new.then(|| placement.assign()) });
        }
        let durable = self.horizons.partition_point(|horizon| horizon.lsn <= journal.durable());
        for Horizon { queues, assign, .. } in self.horizons.drain(..durable).collect::<Vec<_>>() {
            for (container, last, obeyed) in queues {
                let courier = self.couriers.entry(container).or_default();
                (courier.durable, courier.logged) = (last, obeyed);
            }
            assign.into_iter().for_each(|assign| self.reroute(assign));
        }
    }

    fn reroute(&mut self, assign: Assign) {
        let mut routes = BTreeMap::new();
        for host in &assign.hosts {
            for &(container, epoch) in &host.containers {
                self.couriers.entry(container).or_default();
                routes.insert(container, (self.around.peers.get(&host.address), epoch));
            }
        }
        self.assign.send_replace(Arc::new(assign));
        for (container, courier) in &self.couriers {
            let new = routes.remove(container);
            let seat = |route: &Route| route.as_ref().map(|(peer, epoch)| (peer.address().clone(), *epoch));
            if seat(&courier.route.borrow()) != seat(&new) {
                courier.route.send_replace(new);
            }
        }
    }

    /// Cuts short the pause of calls that found the container still being taken over.
    pub fn note_serving(&self, container: ContainerId) {
        self.couriers.get(&container).into_iter().for_each(|courier| courier.route.send_modify(|_| ()));
    }

    /// Then those that are left are all in receipts, whose bytes are bounded.
    pub fn drop_shadows_of_decided(&mut self, state: &State) {
        for Courier { unverified, .. } in self.couriers.values_mut() {
            let mut last = None;
            unverified.retain(|(shadow, _)| {
                last.take_if(|(txn, _)| *txn != shadow.txn);
                last.get_or_insert_with(|| (shadow.txn, state.transactions.get(shadow.txn).is_ok())).1
            });
        }
    }

    pub fn verify(&mut self, container: ContainerId, shadow: ShadowId, length: Offset) {
        self.couriers.entry(container).or_default().unverified.push_back((shadow, length));
    }

    pub fn carry(&mut self, txn: TxnId, request: Carry) -> Task {
        let (env, events, request) = (self.around.env.clone(), self.events.clone(), Arc::new(request));
        let route = self.couriers.entry(request.container).or_default().route.subscribe();
        self.around.env.spawn(async move {
            let answer = deliver(&env, route, &*request).await;
            events.send(Event::Carried(txn, request, answer)).ok();
        })
    }

    pub fn carry_ahead(&mut self, request: CarryAhead) -> Task {
        let (env, events) = (self.around.env.clone(), self.events.clone());
        let route = self.couriers.entry(request.container).or_default().route.subscribe();
        self.around.env.spawn(async move {
            deliver(&env, route, &request).await.ok();
            events.send(Event::CarriedAhead(request.map.stream, request.container)).ok();
        })
    }

    /// Also gives the time at which the call left.
    pub fn note_obeyed(
        &mut self,
        state: &State,
        container: ContainerId,
        sortie: Sortie,
        answer: &Obeyed,
    ) -> (Option<Progress>, Instant) {
        let courier = self.couriers.entry(container).or_default();
        let progress = state.queues.admit_progress(container, answer, courier.durable);
        courier.was_in_vain = progress.is_none() && state.queues.obeyed(container) < courier.sent;
        (progress, courier.obeying.end(sortie))
    }

    pub fn note_verified(&mut self, container: ContainerId, sortie: Sortie) {
        self.couriers.entry(container).or_default().verifying.end(sortie);
    }

    /// Sends all that is ready, and says when more will be.
    pub fn dispatch(&mut self, state: &State, now: Instant) -> Option<Instant> {
        let (wait, weight) = (self.pace.wait_until(now), self.around.settings.limits.batch_weight);
        let mut later = None;
        for (container, queue) in state.queues.iter() {
            let Some(courier) = self.couriers.get_mut(&container) else { continue };
            let due = [courier.orders_due(queue, now), courier.shadows_due(now)];
            later = due.into_iter().flatten().filter(|at| *at > now).chain(later).min();
            let [has_orders, has_shadows] = due.map(|due| due.is_some_and(|at| at <= now));
            if wait.is_some() && (has_orders || has_shadows) {
                return wait;
            }
            if has_orders {
                let (first, orders) = (queue.obeyed().next(), queue.batch(courier.durable, weight));
                let epoch = state.placement.seats[&container].epoch;
                let request = Obey { container, epoch, first, orders, logged: courier.logged };
                courier.obey(&self.around, &self.events, request, now);
            }
            if has_shadows {
                let shadows = courier.unverified.drain(..weight.clamp(1, courier.unverified.len())).collect();
                courier.verify(&self.around, &self.events, Verify { container, shadows }, now);
            }
            // They leave in one packet.
            self.pace.spend(u32::from(has_orders || has_shadows), now);
        }
        later
    }
}

impl Courier {
    /// Each call repeats the orders that are not known to be obeyed, so calls may arrive in any order.
    fn orders_due(&self, queue: &Queue, now: Instant) -> Option<Instant> {
        let has_news = match self.obeying.is_empty() {
            true => queue.obeyed() < self.durable,
            false => self.sent.max(queue.obeyed()) < self.durable && !self.was_full,
        };
        self.obeying.next_at(now).filter(|_| has_news)
    }

    fn shadows_due(&self, now: Instant) -> Option<Instant> {
        self.verifying.next_at(now).filter(|_| !self.unverified.is_empty())
    }

    fn obey(&mut self, around: &Surroundings, events: &Events, request: Obey, now: Instant) {
        let (env, events, route) = (around.env.clone(), events.clone(), self.route.subscribe());
        let pause = (self.was_in_vain && self.obeying.is_empty()).then_some(around.settings.tick);
        self.sent = OrderNumber(request.first.0 + request.orders.len() as u64 - 1);
        self.was_full = self.sent < self.durable;
        self.obeying.begin(&around.env, now, |sortie| async move {
            if let Some(pause) = pause {
                env.count("orders_sent_in_vain");
                env.sleep(pause).await;
            }
            events.send(Event::Obeyed(request.container, sortie, insist(&env, route, &request).await)).ok();
        });
    }

    fn verify(&mut self, around: &Surroundings, events: &Events, request: Verify, now: Instant) {
        let (env, events, route) = (around.env.clone(), events.clone(), self.route.subscribe());
        self.verifying.begin(&around.env, now, |sortie| async move {
            let false_receipts = insist(&env, route, &request).await;
            events.send(Event::Verified(Arc::new(request), sortie, false_receipts)).ok();
        });
    }
}
