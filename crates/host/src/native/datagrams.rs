//! Takes the small writes that clients send straight here as datagrams, and answers each with another.
//!
//! A host that is behind says so at once, and keeps nothing of that write, so it goes on serving those that it has accepted.
//! Anything doubtful is dropped without a word, since its sender will try a connection. In a secure cluster each packet
//! first passes through [`super::tickets`], and each answer passes through it last.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_container_state::Holdings;
use anabranch_model::{Address, ClientId, ClusterId, Error, OwnerEpoch, Result};
use anabranch_platform::{DatagramRole, DatagramSocket, Env, Lull};
use anabranch_wire::calls::events::{Append, Written};
use anabranch_wire::datagram::{
    Datagram, DatagramId, MAX_DATAGRAM_BYTES, REPEATS_IGNORED_FOR, are_named, is_rejection, suits,
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::datagram_answers::{AnswerQueue, AnswerSender, Reply, Request, Sender};
use super::latency::record_latency;
use super::tickets::{Bearer, Tickets};
use crate::node::NodeHandle;
use crate::service::{Authorized, Batch, Caller, Relaying, Service, require_whole};
use crate::tuning::{DATAGRAM_BATCHES_PER_TURN, PENDING_OVERHEAD_BYTES, SUCCESSORS_PER_ANSWER};

/// Without security a client chooses these ids, so the hash has a random key. Nothing depends on their order.
type Ids = ahash::AHashSet<DatagramId>;

pub(super) struct Datagrams {
    env: Env,
    node: NodeHandle,
    service: Arc<Service>,
    /// Only a secure host has any.
    tickets: Option<Arc<Tickets>>,
    udp: Box<dyn DatagramSocket>,
    cluster: ClusterId,
    seen: Mutex<Seen>,
    unanswered: Mutex<Unanswered>,
    watches: Mutex<Unanswered>,
    taking: Mutex<()>,
    answers: AnswerQueue,
}

#[derive(Default)]
struct Unanswered {
    ids: Ids,
    by_client: Holdings,
}

impl Datagrams {
    /// `None` if the port cannot be had. Clients then use connections alone.
    pub fn open(
        env: &Env,
        address: &Address,
        node: &NodeHandle,
        service: &Arc<Service>,
        tickets: Option<Arc<Tickets>>,
    ) -> Option<Arc<Self>> {
        let udp = env.open_datagram_socket(DatagramRole::Serving(address));
        let udp = udp.inspect_err(|error| tracing::warn!(%address, %error, "cannot take datagrams"));
        let seen = Seen::new(env.now()).into();
        Some(Arc::new(Self {
            udp: udp.ok()?,
            env: env.clone(),
            node: node.clone(),
            service: service.clone(),
            tickets,
            cluster: node.cluster(),
            seen,
            unanswered: Mutex::default(),
            watches: Mutex::default(),
            taking: Mutex::default(),
            answers: AnswerQueue::default(),
        }))
    }

    fn holds(&self, id: DatagramId) -> bool {
        self.unanswered.lock().ids.contains(&id) || self.watches.lock().ids.contains(&id)
    }

    /// Takes datagrams as they come, or just before each write to the log while the host is busy.
    pub async fn serve(self: Arc<Self>, lull: Arc<Lull>) {
        let mut arrivals = None;
        loop {
            while self.take_arrivals() {
                tokio::task::yield_now().await;
            }
            if let Some(look) = lull.next_look() {
                arrivals = None;
                look.await;
                continue;
            }
            arrivals = arrivals.or_else(|| self.udp.arrivals().ok());
            match &mut arrivals {
                Some(arrivals) => _ = arrivals.next().await,
                None => self.env.sleep(self.node.settings().rpc_timeout).await,
            }
        }
    }

    /// Gives whether there may be more.
    pub fn take_arrivals(self: &Arc<Self>) -> bool {
        // A call that follows a datagram must find it submitted, even if another thread has just taken it from the socket.
        let _taking = self.taking.lock();
        let mut take = |packet: &mut [u8], address| {
            let (packet, _excess) = packet.split_at_mut(packet.len().min(MAX_DATAGRAM_BYTES));
            let (bearer, bytes) = match &self.tickets {
                Some(tickets) => match tickets.decrypt(packet) {
                    Some((bearer, bytes)) => (Some(bearer), bytes),
                    None => return,
                },
                None => (None, &*packet),
            };
            let (request_bytes, version) = (bytes.len(), Datagram::version_of(bytes));
            self.take(Sender { address, bearer, request_bytes, version }, bytes);
        };
        (0..DATAGRAM_BATCHES_PER_TURN).all(|_| self.udp.take_batch(&mut take))
    }

    /// Sends all the answers that are ready together, so a container does not wait for that while it holds its lock.
    pub async fn send_answers(self: Arc<Self>) {
        let successors_of =
            |container, segment| self.service.successors(container, segment, SUCCESSORS_PER_ANSWER);
        let mut sender = AnswerSender::new(
            &self.env,
            &*self.udp,
            self.cluster,
            self.node.routes(),
            self.node.delays(),
            &successors_of,
        );
        loop {
            sender.send_next(&self.answers).await;
        }
    }

    fn take(self: &Arc<Self>, from: Sender, bytes: &[u8]) {
        let request = |from, id, known_routes| Request {
            from,
            id,
            arrived: self.env.now(),
            known_routes,
            container: None,
            segment: None,
        };
        match Datagram::decode(bytes) {
            Ok((Datagram::Probe(id), events)) => self.write(request(from, id, u64::MAX), Vec::new(), events),
            Ok((Datagram::Write { id, cluster, known_routes, appends }, events))
                if cluster == self.cluster && appends.iter().all(suits) =>
            {
                let (container, segment) = appends.first().map(|it| (it.container, it.segment)).unzip();
                self.write(Request { container, segment, ..request(from, id, known_routes) }, appends, events)
            }
            Ok((Datagram::Enquiry(id), _)) if self.holds(from.own_id(id)) => {
                self.env.count("datagram_held");
                self.answers.push(request(from, id, u64::MAX), Reply::Held);
            }
            Ok((Datagram::Enquiry(id), _)) => self.answers.push(request(from, id, u64::MAX), Reply::NotHeld),
            Ok((Datagram::WatchRoutes { id, cluster, known_routes, wait_ms }, _))
                if self.cluster == cluster =>
            {
                self.watch_routes(request(from, id, known_routes), wait_ms)
            }
            _ => {}
        }
    }

    fn watch_routes(self: &Arc<Self>, request: Request, wait_ms: u16) {
        if !self.has_room_for(&self.watches.lock().by_client, &request.from) {
            return;
        }
        let (own_id, client) = (request.from.own_id(request.id), request.from.client());
        self.watches.lock().add(own_id, client);
        let this = self.clone();
        let watch = async move {
            if this.node.routes().watch(&this.env, request.known_routes, wait_ms).await {
                let stamp = this.env.wall_clock();
                let nothing = Written { outcomes: Vec::new(), stamp, later_stamps: Vec::new() };
                this.answers.push(request, Reply::Written(nothing));
            }
            this.watches.lock().remove(own_id, client);
        };
        self.env.spawn(watch).detach();
    }

    /// A rejection is sent only for a datagram of which no earlier copy can have been stored.
    fn write(self: &Arc<Self>, request: Request, appends: Vec<Append>, events: &[u8]) {
        let Request { ref from, id, arrived, .. } = request;
        let (own_id, client) = (from.own_id(id), from.client());
        if !self.has_room_for(&self.unanswered.lock().by_client, from) {
            self.env.count("datagram_turned_away");
            return self
                .answers
                .push(request, Reply::Written(self.service.refusal(appends.len(), Error::Throttled)));
        }
        let novelty = self.seen.lock().note(own_id, arrived);
        let may_reject = match novelty {
            Novelty::First => true,
            Novelty::Unknown => appends.iter().all(|append| self.is_first_owner(append)),
            Novelty::Repeat => return self.env.count("datagram_repeated"),
        };
        if require_whole(&appends, events).is_err() {
            return;
        }
        self.unanswered.lock().add(own_id, client);
        let (events, rights) = (Bytes::copy_from_slice(events), from.bearer.as_ref().map(Bearer::rights));
        let this = self.clone();
        let (count, is_named) = (appends.len(), are_named(&appends));
        let deliver = move |written: Written| {
            record_latency(&this.env, &written, arrived);
            if may_reject || !written.outcomes.iter().any(|outcome| is_rejection(outcome, is_named)) {
                this.answers.push(request, Reply::Written(written));
            }
            this.unanswered.lock().remove(own_id, client);
        };
        let write = move |service: &Service, screened: Result<Authorized<Vec<Append>>>| match screened
            .and_then(|appends| Batch::new(appends, events))
        {
            Ok(batch) => service.append(batch, Relaying::Forbidden, Duration::ZERO, deliver),
            Err(error) => deliver(service.refusal(count, error)),
        };
        match self.tickets.as_ref().zip(rights) {
            Some((tickets, rights)) => tickets.screen_datagram(
                (&self.service, self.node.settings().rpc_timeout),
                rights,
                appends,
                write,
            ),
            None => {
                let screened =
                    pin!(self.service.authorizer.authorize(Caller::Anonymous, appends)).now_or_never();
                write(&self.service, screened.expect("only a client's check waits"))
            }
        }
    }

    /// In a secure cluster one client cannot take all the room, and so keep the others' datagrams out.
    fn has_room_for(&self, unanswered: &Holdings, from: &Sender) -> bool {
        let most =
            self.node.settings().queue_bytes() / (MAX_DATAGRAM_BYTES as u64 + PENDING_OVERHEAD_BYTES) + 1;
        match from.bearer {
            Some(_) => !unanswered.has_its_share(from.client(), most),
            None => unanswered.total() < most,
        }
    }

    /// If so, no earlier process can have stored a copy.
    fn is_first_owner(&self, append: &Append) -> bool {
        self.service.local_epoch(append.container) == Some(OwnerEpoch(1))
    }
}

impl Unanswered {
    fn add(&mut self, id: DatagramId, client: ClientId) {
        self.ids.insert(id);
        self.by_client.change(client, 0, 1);
    }

    fn remove(&mut self, id: DatagramId, client: ClientId) {
        self.ids.remove(&id);
        self.by_client.change(client, 1, 0);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Novelty {
    First,
    Repeat,
    /// The process that had this port a moment ago may have seen it.
    Unknown,
}

/// The datagrams of the last [`REPEATS_IGNORED_FOR`], and some earlier ones.
struct Seen {
    newer: Ids,
    newer_since: Instant,
    /// `None` until this process has run for that long.
    older: Option<Ids>,
}

impl Seen {
    fn new(now: Instant) -> Self {
        Self { newer: Ids::default(), newer_since: now, older: None }
    }

    fn note(&mut self, id: DatagramId, now: Instant) -> Novelty {
        if now >= self.newer_since + REPEATS_IGNORED_FOR {
            let next = Ids::with_capacity(self.newer.len());
            (self.older, self.newer_since) = (Some(std::mem::replace(&mut self.newer, next)), now);
        }
        match (self.newer.insert(id), &self.older) {
            (true, None) => Novelty::Unknown,
            (true, Some(older)) if !older.contains(&id) => Novelty::First,
            _ => Novelty::Repeat,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Novelty::{First, Repeat, Unknown};
    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_datagram_is_known_to_be_the_first_only_if_none_like_it_can_have_come_in_the_last_second() {
        let start = Instant::now();
        let mut seen = Seen::new(start);
        let arrivals = [(1, 900), (1, 950), (2, 1000), (1, 1899), (2, 1999), (3, 2000), (3, 9000), (2, 9000)];
        let novelties = arrivals.map(|(id, ms)| seen.note(DatagramId(id), start + Duration::from_millis(ms)));
        assert_eq!(novelties, [Unknown, Repeat, First, Repeat, Repeat, First, Repeat, First]);
    }
}
