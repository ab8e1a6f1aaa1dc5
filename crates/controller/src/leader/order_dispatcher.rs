//! Takes orders to containers, and asks after those that have been accepted and are not complete.
//!
//! A container has few batches out at a time (`InFlightCalls`), so batches grow with load and a dead host holds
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
//! Now and then it is for other orders that free storage too (`stuck_orders`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, Lsn, OrderNumber};
use anabranch_registry::records::Salvage;
use anabranch_wire::calls::orders::{ApplyOrders, Assign, LeaderId, Order, OrdersApplied};
use anabranch_wire::routes::Routes;
use tokio::sync::watch;

use super::in_flight_calls::{InFlightCall, InFlightCalls, Sent};
use super::linger::{Departure, Departures};
use super::replicated_state::ReplicatedState;
use super::route::{Route, insist};
use super::stuck_orders::StuckOrders;
use super::{ControllerContext, Event, Events};
use crate::policy::Pace;
use crate::state::{Progress, Queue, Record, State};
use crate::tuning::SHORT_CALLS_PER_CALL;

/// How often a container is asked whether it has finished pulling, if there is nothing new to send it.
const POLL_INTERVAL: Duration = Duration::from_millis(25);

pub struct OrderDispatcher {
    context: ControllerContext,
    leader: LeaderId,
    events: Events,
    pace: Pace,
    order_senders: BTreeMap<ContainerId, OrderSender>,
    /// Oldest first.
    horizons: VecDeque<Horizon>,
    /// The entry and the placement's version of the newest horizon.
    noted: Option<(Lsn, u64)>,
    assign: watch::Sender<Arc<Assign>>,
    /// In a read-only cluster: whether orders go to the containers that are in step.
    salvage_delivers: Option<bool>,
    /// The placement's version when orders were last withheld. Only a new placement brings new containers.
    withheld_at: Option<u64>,
    /// When lingering orders last left. They leave for all containers together, since a burst of packets costs less.
    last_round: Instant,
}

/// What may be sent once every entry before `lsn` is durable.
struct Horizon {
    lsn: Lsn,
    /// Each queue's last released order, and the complete orders whose results its container still had.
    queues: Vec<(ContainerId, OrderNumber, Vec<OrderNumber>)>,
    assign: Option<Assign>,
}

#[derive(Default)]
struct OrderSender {
    route: watch::Sender<Route>,
    /// The last order that may be sent.
    durable: OrderNumber,
    /// No later order has been sent, by this leader or an earlier one.
    ever_sent: OrderNumber,
    /// As of the last answer, if there has been one.
    is_in_step: Option<bool>,
    /// No call has left since this leader learned of the container's present owner.
    is_unasked: bool,
    /// What [`OrderSender::heard`] gave at the last urgent call.
    asked_urgently_at: Option<(Option<bool>, OrderNumber)>,
    /// The orders whose results were in the latest answer, and those whose results the container need not keep. Each is
    /// named, because an earlier order may wait for a pull for any length of time.
    reported: BTreeSet<OrderNumber>,
    logged: Vec<OrderNumber>,
    obeying: InFlightCalls,
    /// The last order in the latest call, and whether that call was too full to take all that was durable.
    sent: OrderNumber,
    was_full: bool,
    /// Some order that was sent has not been accepted, so no pipelined one would be.
    has_gap: bool,
    /// The last answer brought no progress, so the next call should not follow at once.
    was_in_vain: bool,
    called: Option<Instant>,
    /// Of the orders that have become durable since the last call.
    departure: Option<Departure>,
    stuck: StuckOrders,
}

impl OrderDispatcher {
    pub fn new(context: &ControllerContext, leader: LeaderId, state: &State, events: &Events) -> Self {
        let inherit = |(container, queue): (_, &Queue)| {
            (container, OrderSender { ever_sent: queue.last_released(), ..OrderSender::default() })
        };
        Self {
            context: context.clone(),
            leader,
            events: events.clone(),
            pace: Pace::new(context.settings.host_calls_per_s, context.env.now()),
            order_senders: state.queues.iter().map(inherit).collect(),
            horizons: VecDeque::new(),
            noted: None,
            assign: watch::Sender::default(),
            salvage_delivers: None,
            withheld_at: None,
            last_round: context.env.now(),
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
        let is_in_step = |it| {
            self.order_senders.get(&it).is_some_and(|order_sender| order_sender.is_in_step == Some(true))
        };
        let unheard = queues.iter().filter(|&(it, queue)| !queue.is_withheld() && !is_in_step(it));
        let containers = Vec::from_iter(unheard.map(|(container, _)| container));
        (!containers.is_empty()).then_some(Record::WithholdOrders(containers))
    }

    /// Keeps up with what has become durable.
    pub fn follow(&mut self, journal: &ReplicatedState) {
        let State { placement, queues, .. } = journal.state();
        if let Some(lsn) = journal.sent().filter(|&lsn| self.noted.is_none_or(|(noted, _)| noted < lsn)) {
            let is_new = self
                .noted
                .replace((lsn, placement.version))
                .is_none_or(|(_, noted)| noted < placement.version);
            let queues = Vec::from_iter(queues.iter().map(|(container, queue)| {
                let reported = self.order_senders.get(&container).into_iter().flat_map(|it| &it.reported);
                let logged = reported.copied().filter(|&it| queue.is_complete(it)).collect();
                (container, queue.last_released(), logged)
            }));
            self.horizons.push_back(Horizon {
                lsn,
                queues,
                assign: is_new.then(|| journal.state().assign()),
            });
        }
        let durable = self.horizons.partition_point(|horizon| horizon.lsn <= journal.durable());
        let mut departures = Departures::new(journal.state());
        for Horizon { queues: ends, assign, .. } in self.horizons.drain(..durable).collect::<Vec<_>>() {
            for (container, last, logged) in ends {
                let order_sender = self.order_senders.entry(container).or_default();
                let before = order_sender.durable;
                if before < last
                    && let Some(queue) = queues.get(container)
                {
                    order_sender.note_durable(queue.between(before, last), &mut departures);
                }
                (order_sender.durable, order_sender.logged) = (last, logged);
            }
            assign.into_iter().for_each(|assign| self.reroute(assign));
        }
    }

    fn reroute(&mut self, assign: Assign) {
        let mut routes = BTreeMap::new();
        for host in &assign.hosts {
            for &(container, epoch) in &host.containers {
                self.order_senders.entry(container).or_default();
                if assign.new_containers.contains(&container) {
                    continue;
                }
                routes.insert(container, (self.context.peers.node(&host.host, &host.address), epoch));
            }
        }
        let (mut assign, before) = (Assign { leader: self.leader, ..assign }, self.assign.borrow().clone());
        let is_secure = self.context.env.is_secure();
        if before.version > 0
            && before.routes(is_secure)
                == (Routes { version: before.routes_version, ..assign.routes(is_secure) })
        {
            assign.routes_version = before.routes_version;
        }
        self.assign.send_replace(Arc::new(assign));
        for (container, order_sender) in &mut self.order_senders {
            let new = routes.remove(container);
            let seat = |route: &Route| route.as_ref().map(|(peer, epoch)| (peer.address().clone(), *epoch));
            if seat(&order_sender.route.borrow()) != seat(&new) {
                order_sender.is_unasked = true;
                order_sender.route.send_replace(new);
            }
        }
    }

    /// Delivers an order outside the container's queue. See [`ApplyOrders::UNNUMBERED`].
    pub fn send_unnumbered(
        &mut self,
        container: ContainerId,
        order: Order,
    ) -> impl Future<Output = ()> + use<> {
        let (env, route) =
            (self.context.env.clone(), self.order_senders.entry(container).or_default().route.subscribe());
        let epoch = route.borrow().as_ref().map(|(_, epoch)| *epoch).unwrap_or_default();
        let request = ApplyOrders {
            leader: self.leader,
            container,
            epoch,
            first: ApplyOrders::UNNUMBERED,
            orders: vec![order],
            logged: Vec::new(),
            is_urgent: false,
        };
        async move { drop(insist(&env, route, &request).await) }
    }

    /// Cuts short the pause of calls that found the container still being taken over.
    pub fn note_serving(&self, container: ContainerId) {
        self.order_senders
            .get(&container)
            .into_iter()
            .for_each(|order_sender| order_sender.route.send_modify(|_| ()));
    }

    /// Ends the call, and gives the evidence, if the container has lost an order that it had `accepted`, or has one that
    /// was never sent. Nothing in such an answer may be believed.
    pub fn require_in_step(
        &mut self,
        container: ContainerId,
        call_in_flight: InFlightCall,
        accepted: OrderNumber,
        &OrdersApplied { through, .. }: &OrdersApplied,
    ) -> Result<(), Salvage> {
        let order_sender = self.order_senders.entry(container).or_default();
        let sent = order_sender.ever_sent;
        if *order_sender.is_in_step.insert((accepted..=sent).contains(&through)) {
            return Ok(());
        }
        order_sender.was_in_vain = true;
        order_sender.obeying.end(call_in_flight);
        let evidence = format!(
            "container {container} has accepted {through} orders, but by the controller's log it had accepted \
             {accepted} and been sent no more than {sent}"
        );
        // One that has lost orders says nothing against this log, which may have acknowledged commits for the others.
        Err(Salvage { evidence, may_deliver_orders: through < accepted })
    }

    pub fn note_obeyed(
        &mut self,
        state: &State,
        container: ContainerId,
        call_in_flight: InFlightCall,
        answer: &OrdersApplied,
    ) -> Option<Progress> {
        let order_sender = self.order_senders.entry(container).or_default();
        let progress = state.queues.admit_progress(container, answer, order_sender.durable, &state.streams);
        order_sender.reported = answer.lengths.iter().map(|&(order, ..)| order).collect();
        order_sender.was_in_vain = progress.is_none() && state.queues.accepted(container) < order_sender.sent;
        let sent = order_sender.obeying.end(call_in_flight);
        order_sender.stuck.note_answer(sent.at);
        order_sender.was_in_vain &= !sent.is_pipelined;
        order_sender.has_gap |= answer.through < sent.last_order;
        progress
    }

    pub fn hurry_stuck_orders(&mut self) {
        self.order_senders.values_mut().for_each(|it| it.stuck.hurry());
    }

    pub fn end_lingering(&mut self, at_latest: Departure, now: Instant) {
        self.last_round = now;
        for departure in self.order_senders.values_mut().flat_map(|it| &mut it.departure) {
            *departure = at_latest.min(*departure);
        }
    }

    /// Ends the lingering if that is due, and otherwise says when it will be.
    fn next_round(&mut self, now: Instant) -> Option<Instant> {
        let due = self.last_round + self.order_senders.values().filter_map(OrderSender::linger).min()?;
        if due <= now {
            self.end_lingering(Departure::Unhurried, now);
        }
        Some(due).filter(|&due| due > now)
    }

    /// Sends all that is ready, and says when more will be.
    pub fn dispatch(&mut self, state: &State, now: Instant) -> Option<Instant> {
        let (wait, weight) = (self.pace.wait_until(now), self.context.settings.limits.batch_weight);
        let mut later = self.next_round(now);
        // This is done in every turn, so the two maps are gone through side by side.
        let mut order_senders = self.order_senders.iter_mut().peekable();
        for (container, queue) in state.queues.iter() {
            while order_senders.next_if(|(other, _)| **other < container).is_some() {}
            let Some((_, order_sender)) = order_senders.next_if(|(other, _)| **other == container) else {
                continue;
            };
            if self
                .salvage_delivers
                .is_some_and(|delivers| !delivers || order_sender.is_in_step == Some(false))
            {
                continue;
            }
            if let Some(called) = order_sender.obeying.oldest()
                && order_sender.asked_urgently_at != Some(order_sender.heard(queue))
            {
                order_sender.stuck.look(
                    queue,
                    &state.streams,
                    called,
                    self.context.settings.rpc_timeout,
                    now,
                );
            }
            match order_sender.orders_due(queue, now) {
                Some(due) if due > now => later = later.into_iter().chain([due]).min(),
                Some(_) if wait.is_some() => return wait,
                Some(_) => {
                    let through = match order_sender.is_in_step {
                        Some(true) => order_sender.durable,
                        Some(false) => queue.accepted(),
                        None => order_sender.durable.min(order_sender.ever_sent),
                    };
                    let (first, orders) = match order_sender.pipelines(queue, now) {
                        true => {
                            let after = order_sender.sent.max(queue.accepted());
                            (after.next(), queue.batch_after(after, through, weight))
                        }
                        false => (queue.accepted().next(), queue.batch(through, weight)),
                    };
                    let epoch = state.placement.seats[&container].epoch;
                    let (logged, is_urgent) =
                        (order_sender.logged.clone(), order_sender.must_ask_urgently(queue));
                    if is_urgent {
                        order_sender.asked_urgently_at = Some(order_sender.heard(queue));
                        order_sender.stuck.note_urgent_call(now);
                    }
                    let request = ApplyOrders {
                        leader: self.leader,
                        container,
                        epoch,
                        first,
                        orders,
                        logged,
                        is_urgent,
                    };
                    let is_short = order_sender.departure == Some(Departure::Pipelined);
                    if is_short {
                        self.context.env.forgo_naps();
                    }
                    order_sender.obey(&self.context, &self.events, request, queue.accepted(), now);
                    self.pace.spend_part(if is_short { SHORT_CALLS_PER_CALL } else { 1 }, now);
                }
                None => {}
            }
        }
        later
    }
}

impl OrderSender {
    fn note_durable<'a>(&mut self, orders: impl Iterator<Item = &'a Order>, departures: &mut Departures) {
        for order in orders {
            if self.departure == Some(Departure::Pipelined) {
                return;
            }
            self.departure = self.departure.into_iter().chain([departures.of(order)]).min();
        }
    }

    fn linger(&self) -> Option<Duration> {
        if let Some(Departure::Lingering(linger)) = self.departure { Some(linger) } else { None }
    }

    /// Whether a call with only the new orders should follow those that are out. If it overtakes them it is ignored.
    fn pipelines(&self, queue: &Queue, now: Instant) -> bool {
        self.departure == Some(Departure::Pipelined)
            && self.is_in_step == Some(true)
            && !self.was_full
            && !self.has_gap
            && !self.must_ask_urgently(queue)
            && self.obeying.may_pipeline(now)
    }

    /// Once is enough until an answer brings news, since a call is repeated until it is answered.
    fn must_ask_urgently(&self, queue: &Queue) -> bool {
        let is_withheld = self.is_in_step.is_none() && queue.withholds_reclaim();
        let unsent = self.sent.max(queue.accepted()).next()..=self.durable;
        let is_behind = !self.obeying.is_empty() && unsent.contains(&queue.last_reclaim());
        (is_withheld || is_behind || self.stuck.are_urgent())
            && self.asked_urgently_at != Some(self.heard(queue))
    }

    fn heard(&self, queue: &Queue) -> (Option<bool>, OrderNumber) {
        (self.is_in_step, queue.accepted())
    }

    /// Any call but a pipelined one repeats the orders that are not known to be accepted, so calls may arrive in any order.
    fn orders_due(&self, queue: &Queue, now: Instant) -> Option<Instant> {
        let ready = if self.linger().is_some() && !self.was_full { self.sent } else { self.durable };
        match self.obeying.is_empty() {
            true if queue.accepted() < ready || self.is_unasked || self.is_in_step == Some(false) => {
                Some(now)
            }
            true if queue.obeyed() < queue.accepted() => {
                Some(self.called.map_or(now, |at| at + POLL_INTERVAL))
            }
            false if self.must_ask_urgently(queue) => Some(self.obeying.urgent_at(now)),
            false if self.pipelines(queue, now) => Some(now),
            false if self.departure == Some(Departure::Unhurried) => None,
            false if self.sent.max(queue.accepted()) < ready && !self.was_full => self.obeying.next_at(now),
            _ => None,
        }
    }

    fn obey(
        &mut self,
        context: &ControllerContext,
        events: &Events,
        request: ApplyOrders,
        accepted: OrderNumber,
        now: Instant,
    ) {
        let (env, events, route) = (context.env.clone(), events.clone(), self.route.subscribe());
        let pause = (self.was_in_vain && self.obeying.is_empty()).then_some(context.settings.tick);
        self.sent = OrderNumber(request.first.0 + request.orders.len() as u64 - 1);
        (self.ever_sent, self.is_unasked) = (self.ever_sent.max(self.sent), false);
        (self.departure, self.has_gap) = (None, false);
        (self.was_full, self.called) = (self.sent < self.durable, Some(now));
        let sent = Sent { at: now, last_order: self.sent, is_pipelined: request.first > accepted.next() };
        self.obeying.begin(&context.network, sent, |call_in_flight| async move {
            if let Some(pause) = pause {
                env.count("orders_sent_in_vain");
                env.sleep(pause).await;
            }
            events
                .send(Event::OrdersApplied(
                    request.container,
                    call_in_flight,
                    accepted,
                    insist(&env, route, &request).await,
                ))
                .ok();
        });
    }
}
