//! Takes orders to containers, and asks after those that have been accepted and are not complete.
//!
//! A container has few batches out at a time (`Sorties`), so batches grow with load and a dead host holds
//! up only its own. Only what is durable in the controller's log is sent.
//!
//! A container answers with the number of its last order. That means something only if its orders are this log's, which
//! they are not if either log has gone back. So an answer is believed only if it claims no order that was never sent, and
//! a leader sends no order of its own until it has had one such answer. It asks each new owner at once.
//!
//! The next leader must know which orders were held back, or it would take the container's word for them. So the log says
//! that they are withheld before it has any of them, and that they are released before any is sent.
//!
//! A container whose log is full cannot answer. If a deletion is withheld, or is behind calls that wait, it is asked again, urgently.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, Lsn, OrderNumber};
use anabranch_registry::records::Salvage;
use anabranch_wire::calls::orders::{Assign, Obey, Obeyed, Order};
use tokio::sync::watch;

use super::journal::Journal;
use super::route::{Route, insist};
use super::sorties::{Sortie, Sorties};
use super::{Event, Events, Surroundings};
use crate::policy::Pace;
use crate::state::{Progress, Queue, Record, State};

/// How often a container is asked whether it has finished pulling, if there is nothing new to send it.
const POLL_INTERVAL: Duration = Duration::from_millis(25);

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
    /// In a read-only cluster: whether orders go to the containers that are in step.
    salvage_delivers: Option<bool>,
    /// The placement's version when orders were last withheld. Only a new placement brings new containers.
    withheld_at: Option<u64>,
}

/// What may be sent once every entry before `lsn` is durable.
struct Horizon {
    lsn: Lsn,
    /// Each queue's last released order, and the complete orders whose results its container still had.
    queues: Vec<(ContainerId, OrderNumber, Vec<OrderNumber>)>,
    assign: Option<Assign>,
}

#[derive(Default)]
struct Courier {
    route: watch::Sender<Route>,
    /// The last order that may be sent.
    durable: OrderNumber,
    /// No later order has been sent, by this leader or an earlier one.
    ever_sent: OrderNumber,
    /// As of the last answer, if there has been one.
    is_in_step: Option<bool>,
    /// No call has left since this leader learned of the container's present owner.
    is_unasked: bool,
    /// What [`Courier::heard`] gave at the last urgent call.
    asked_urgently_at: Option<(Option<bool>, OrderNumber)>,
    /// The orders whose results were in the latest answer, and those whose results the container need not keep. Each is
    /// named, because an earlier order may wait for a pull for any length of time.
    reported: BTreeSet<OrderNumber>,
    logged: Vec<OrderNumber>,
    obeying: Sorties,
    /// The last order in the latest call, and whether that call was too full to take all that was durable.
    sent: OrderNumber,
    was_full: bool,
    /// The last answer brought no progress, so the next call should not follow at once.
    was_in_vain: bool,
    called: Option<Instant>,
}

impl Couriers {
    pub fn new(around: &Surroundings, state: &State, events: &Events) -> Self {
        let inherit = |(container, queue): (_, &Queue)| {
            (container, Courier { ever_sent: queue.last_released(), ..Courier::default() })
        };
        Self {
            around: around.clone(),
            events: events.clone(),
            pace: Pace::new(around.settings.host_calls_per_s, around.env.now()),
            couriers: state.queues.iter().map(inherit).collect(),
            horizons: VecDeque::new(),
            noted: None,
            assign: watch::Sender::default(),
            salvage_delivers: None,
            withheld_at: None,
        }
    }

    pub fn note_salvage(&mut self, salvage: &Salvage) {
        self.salvage_delivers = Some(salvage.may_deliver_orders);
    }

    pub fn assignments(&self) -> watch::Receiver<Arc<Assign>> {
        self.assign.subscribe()
    }

    /// What the log must say before a record that may queue orders.
    pub fn withhold_orders(&mut self, State { placement, queues, .. }: &State) -> Option<Record> {
        if self.withheld_at.replace(placement.version) == Some(placement.version) {
            return None;
        }
        let is_in_step = |it| self.couriers.get(&it).is_some_and(|courier| courier.is_in_step == Some(true));
        let unheard = queues.iter().filter(|&(it, queue)| !queue.is_withheld() && !is_in_step(it));
        let containers = Vec::from_iter(unheard.map(|(container, _)| container));
        (!containers.is_empty()).then_some(Record::WithholdOrders(containers))
    }

    /// Keeps up with what has become durable.
    pub fn follow(&mut self, journal: &Journal) {
        let State { placement, queues, .. } = journal.state();
        if let Some(lsn) = journal.sent().filter(|&lsn| self.noted.is_none_or(|(noted, _)| noted < lsn)) {
            let is_new = self
                .noted
                .replace((lsn, placement.version))
                .is_none_or(|(_, noted)| noted < placement.version);
            let queues = Vec::from_iter(queues.iter().map(|(container, queue)| {
                let reported = self.couriers.get(&container).into_iter().flat_map(|it| &it.reported);
                let logged = reported.copied().filter(|&it| queue.is_complete(it)).collect();
                (container, queue.last_released(), logged)
            }));
            self.horizons.push_back(Horizon { lsn, queues, assign: is_new.then(|| placement.assign()) });
        }
        let durable = self.horizons.partition_point(|horizon| horizon.lsn <= journal.durable());
        for Horizon { queues, assign, .. } in self.horizons.drain(..durable).collect::<Vec<_>>() {
            for (container, last, logged) in queues {
                let courier = self.couriers.entry(container).or_default();
                (courier.durable, courier.logged) = (last, logged);
            }
            assign.into_iter().for_each(|assign| self.reroute(assign));
        }
    }

    fn reroute(&mut self, assign: Assign) {
        let mut routes = BTreeMap::new();
        for host in &assign.hosts {
            for &(container, epoch) in &host.containers {
                self.couriers.entry(container).or_default();
                routes.insert(container, (self.around.peers.node(&host.host, &host.address), epoch));
            }
        }
        self.assign.send_replace(Arc::new(assign));
        for (container, courier) in &mut self.couriers {
            let new = routes.remove(container);
            let seat = |route: &Route| route.as_ref().map(|(peer, epoch)| (peer.address().clone(), *epoch));
            if seat(&courier.route.borrow()) != seat(&new) {
                courier.is_unasked = true;
                courier.route.send_replace(new);
            }
        }
    }

    /// Delivers an order outside the container's queue. See [`Obey::UNNUMBERED`].
    pub fn send_unnumbered(
        &mut self,
        container: ContainerId,
        order: Order,
    ) -> impl Future<Output = ()> + use<> {
        let (env, route) =
            (self.around.env.clone(), self.couriers.entry(container).or_default().route.subscribe());
        let epoch = route.borrow().as_ref().map(|(_, epoch)| *epoch).unwrap_or_default();
        let request = Obey {
            container,
            epoch,
            first: Obey::UNNUMBERED,
            orders: vec![order],
            logged: Vec::new(),
            is_urgent: false,
        };
        async move { drop(insist(&env, route, &request).await) }
    }

    /// Cuts short the pause of calls that found the container still being taken over.
    pub fn note_serving(&self, container: ContainerId) {
        self.couriers.get(&container).into_iter().for_each(|courier| courier.route.send_modify(|_| ()));
    }

    /// Ends the call, and gives the evidence, if the container has lost an order that it had `accepted`, or has one that
    /// was never sent. Nothing in such an answer may be believed.
    pub fn require_in_step(
        &mut self,
        container: ContainerId,
        sortie: Sortie,
        accepted: OrderNumber,
        &Obeyed { through, .. }: &Obeyed,
    ) -> Result<(), Salvage> {
        let courier = self.couriers.entry(container).or_default();
        let sent = courier.ever_sent;
        if *courier.is_in_step.insert((accepted..=sent).contains(&through)) {
            return Ok(());
        }
        courier.was_in_vain = true;
        courier.obeying.end(sortie);
        let evidence = format!(
            "container {container} has accepted {through} orders, but by the controller's log it had accepted \
             {accepted} and been sent no more than {sent}"
        );
        // One that has lost orders says nothing against this log, which may have acknowledged commits for the others.
        Err(Salvage { evidence, may_deliver_orders: through < accepted })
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
        let progress = state.queues.admit_progress(container, answer, courier.durable, &state.streams);
        courier.reported = answer.lengths.iter().map(|&(order, ..)| order).collect();
        courier.was_in_vain = progress.is_none() && state.queues.accepted(container) < courier.sent;
        (progress, courier.obeying.end(sortie))
    }

    /// Sends all that is ready, and says when more will be.
    pub fn dispatch(&mut self, state: &State, now: Instant) -> Option<Instant> {
        let (wait, weight) = (self.pace.wait_until(now), self.around.settings.limits.batch_weight);
        let mut later = None;
        for (container, queue) in state.queues.iter() {
            let Some(courier) = self.couriers.get_mut(&container) else { continue };
            if self.salvage_delivers.is_some_and(|delivers| !delivers || courier.is_in_step == Some(false)) {
                continue;
            }
            match courier.orders_due(queue, now) {
                Some(due) if due > now => later = later.into_iter().chain([due]).min(),
                Some(_) if wait.is_some() => return wait,
                Some(_) => {
                    let through = match courier.is_in_step {
                        Some(true) => courier.durable,
                        Some(false) => queue.accepted(),
                        None => courier.durable.min(courier.ever_sent),
                    };
                    let (first, orders) = (queue.accepted().next(), queue.batch(through, weight));
                    let epoch = state.placement.seats[&container].epoch;
                    let (logged, is_urgent) = (courier.logged.clone(), courier.must_ask_urgently(queue));
                    if is_urgent {
                        courier.asked_urgently_at = Some(courier.heard(queue));
                    }
                    let request = Obey { container, epoch, first, orders, logged, is_urgent };
                    courier.obey(&self.around, &self.events, request, now);
                    self.pace.spend(1, now);
                }
                None => {}
            }
        }
        later
    }
}

impl Courier {
    /// Once is enough until an answer brings news, since a call is repeated until it is answered.
    fn must_ask_urgently(&self, queue: &Queue) -> bool {
        let is_withheld = self.is_in_step.is_none() && queue.withholds_relief();
        let unsent = self.sent.max(queue.accepted()).next()..=self.durable;
        let is_behind = !self.obeying.is_empty() && unsent.contains(&queue.last_relief());
        (is_withheld || is_behind) && self.asked_urgently_at != Some(self.heard(queue))
    }

    fn heard(&self, queue: &Queue) -> (Option<bool>, OrderNumber) {
        (self.is_in_step, queue.accepted())
    }

    /// Each call repeats the orders that are not known to be accepted, so calls may arrive in any order.
    fn orders_due(&self, queue: &Queue, now: Instant) -> Option<Instant> {
        match self.obeying.is_empty() {
            true if queue.accepted() < self.durable || self.is_unasked || self.is_in_step == Some(false) => {
                Some(now)
            }
            true if queue.obeyed() < queue.accepted() => {
                Some(self.called.map_or(now, |at| at + POLL_INTERVAL))
            }
            false if self.must_ask_urgently(queue) => Some(self.obeying.urgent_at(now)),
            false if self.sent.max(queue.accepted()) < self.durable && !self.was_full => {
                self.obeying.next_at(now)
            }
            _ => None,
        }
    }

    fn obey(&mut self, around: &Surroundings, events: &Events, request: Obey, now: Instant) {
        let (env, events, route) = (around.env.clone(), events.clone(), self.route.subscribe());
        let pause = (self.was_in_vain && self.obeying.is_empty()).then_some(around.settings.tick);
        self.sent = OrderNumber(request.first.0 + request.orders.len() as u64 - 1);
        (self.ever_sent, self.is_unasked) = (self.ever_sent.max(self.sent), false);
        let accepted = OrderNumber(request.first.0 - 1);
        (self.was_full, self.called) = (self.sent < self.durable, Some(now));
        self.obeying.begin(&around.env, now, |sortie| async move {
            if let Some(pause) = pause {
                env.count("orders_sent_in_vain");
                env.sleep(pause).await;
            }
            events
                .send(Event::Obeyed(request.container, sortie, accepted, insist(&env, route, &request).await))
                .ok();
        });
    }
}
