//! Takes the small writes that clients send straight here as datagrams, and answers each with another.
//!
//! A host that is behind says so at once, and keeps nothing of that write, so it goes on serving those that it has accepted.
//! Anything doubtful is dropped without a word, since its sender will try a connection. In a secure cluster each packet
//! first passes through [`super::tickets`], and each answer passes through it last.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_container_state::{Holdings, State};
use anabranch_model::{Address, ClientId, ClusterId, Error, OwnerEpoch, Result};
use anabranch_platform::{DatagramRole, DatagramSocket, Env};
use anabranch_wire::calls::events::{Append, Outcome, Written};
use anabranch_wire::datagram::{
    Datagram, DatagramId, MAX_DATAGRAM_BYTES, REPEATS_IGNORED_FOR, are_named, is_rejection, suits,
};
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;

use super::datagram_answers::{AnswerQueue, AnswerSender, Reply, Request, Sender};
use super::tickets::Bearer;
use super::write::{Relaying, record_latency, require_whole, with_their_events};
use crate::server::Host;
use crate::tuning::{DATAGRAM_BATCHES_PER_TURN, PENDING_OVERHEAD_BYTES, SUCCESSORS_PER_ANSWER};

/// Without security a client chooses these ids, so the hash has a random key. Nothing depends on their order.
type Ids = ahash::AHashSet<DatagramId>;

pub(crate) struct Datagrams {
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
    pub fn open(env: &Env, address: &Address, cluster: ClusterId) -> Option<Arc<Self>> {
        let udp = env.open_datagram_socket(DatagramRole::Serving(address));
        let udp = udp.inspect_err(|error| tracing::warn!(%address, %error, "cannot take datagrams"));
        let seen = Seen::new(env.now()).into();
        Some(Arc::new(Self {
            udp: udp.ok()?,
            cluster,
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
}

impl Host {
    /// Takes datagrams as they come, or just before each write to the log while the host is busy.
    pub async fn serve_datagrams(self: Arc<Self>) {
        let Some(datagrams) = &self.datagrams else { return };
        let mut arrivals = None;
        loop {
            while self.take_datagrams() {
                tokio::task::yield_now().await;
            }
            if let Some(look) = self.context.receive_batcher.lull.next_look() {
                arrivals = None;
                look.await;
                continue;
            }
            arrivals = arrivals.or_else(|| datagrams.udp.arrivals().ok());
            match &mut arrivals {
                Some(arrivals) => _ = arrivals.next().await,
                None => self.env.sleep(self.settings.rpc_timeout).await,
            }
        }
    }

    /// Gives whether there may be more.
    pub fn take_datagrams(self: &Arc<Self>) -> bool {
        let Some(datagrams) = &self.datagrams else { return false };
        // A call that follows a datagram must find it submitted, even if another thread has just taken it from the socket.
        let _taking = datagrams.taking.lock();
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
            self.take_datagram(datagrams, Sender { address, bearer, request_bytes, version }, bytes);
        };
        (0..DATAGRAM_BATCHES_PER_TURN).all(|_| datagrams.udp.take_batch(&mut take))
    }

    /// Sends all the answers that are ready together, so a container does not wait for that while it holds its lock.
    pub async fn answer_datagrams(self: Arc<Self>) {
        let Some(datagrams) = &self.datagrams else { return };
        let successors_of = |container, segment| {
            let few = |state: &State| {
                state
                    .segment(segment)
                    .ok()?
                    .successors
                    .as_ref()
                    .filter(|it| it.len() <= SUCCESSORS_PER_ANSWER)
                    .cloned()
            };
            self.container(container).ok()?.inspect(few)
        };
        let mut sender = AnswerSender::new(
            &self.env,
            &*datagrams.udp,
            datagrams.cluster,
            &self.routes,
            &self.probes.delays,
            &successors_of,
        );
        loop {
            sender.send_next(&datagrams.answers).await;
        }
    }

    fn take_datagram(self: &Arc<Self>, datagrams: &Arc<Datagrams>, from: Sender, bytes: &[u8]) {
        let request = |from, id, known_routes| Request {
            from,
            id,
            arrived: self.env.now(),
            known_routes,
            container: None,
            segment: None,
        };
        match Datagram::decode(bytes) {
            Ok((Datagram::Probe(id), events)) => {
                self.write_datagram(datagrams, request(from, id, u64::MAX), Vec::new(), events)
            }
            Ok((Datagram::Write { id, cluster, known_routes, appends }, events))
                if cluster == datagrams.cluster && appends.iter().all(suits) =>
            {
                let (container, segment) = appends.first().map(|it| (it.container, it.segment)).unzip();
                self.write_datagram(
                    datagrams,
                    Request { container, segment, ..request(from, id, known_routes) },
                    appends,
                    events,
                )
            }
            Ok((Datagram::Enquiry(id), _)) if datagrams.holds(from.own_id(id)) => {
                self.env.count("datagram_held");
                datagrams.answers.push(request(from, id, u64::MAX), Reply::Held);
            }
            Ok((Datagram::Enquiry(id), _)) => {
                datagrams.answers.push(request(from, id, u64::MAX), Reply::NotHeld)
            }
            Ok((Datagram::WatchRoutes { id, cluster, known_routes, wait_ms }, _))
                if datagrams.cluster == cluster =>
            {
                self.watch_routes_by_datagram(datagrams, request(from, id, known_routes), wait_ms)
            }
            _ => {}
        }
    }

    fn watch_routes_by_datagram(
        self: &Arc<Self>,
        datagrams: &Arc<Datagrams>,
        request: Request,
        wait_ms: u16,
    ) {
        if !self.has_room_for(&datagrams.watches.lock().by_client, &request.from) {
            return;
        }
        let (own_id, client) = (request.from.own_id(request.id), request.from.client());
        datagrams.watches.lock().add(own_id, client);
        let (host, datagrams) = (self.clone(), datagrams.clone());
        let watch = async move {
            if host.routes.watch(&host.env, request.known_routes, wait_ms).await {
                let stamp = host.env.wall_clock();
                let nothing = Written { outcomes: Vec::new(), stamp, later_stamps: Vec::new() };
                datagrams.answers.push(request, Reply::Written(nothing));
            }
            datagrams.watches.lock().remove(own_id, client);
        };
        self.env.spawn(watch).detach();
    }

    /// A rejection is sent only for a datagram of which no earlier copy can have been stored.
    fn write_datagram(
        self: &Arc<Self>,
        datagrams: &Arc<Datagrams>,
        request: Request,
        appends: Vec<Append>,
        events: &[u8],
    ) {
        let Request { ref from, id, arrived, .. } = request;
        let (own_id, client) = (from.own_id(id), from.client());
        if !self.has_room_for(&datagrams.unanswered.lock().by_client, from) {
            self.env.count("datagram_turned_away");
            let (outcomes, stamp) =
                (vec![Outcome::Failed(Error::Throttled); appends.len()], self.env.wall_clock());
            return datagrams
                .answers
                .push(request, Reply::Written(Written { outcomes, stamp, later_stamps: Vec::new() }));
        }
        let novelty = datagrams.seen.lock().note(own_id, arrived);
        let may_reject = match novelty {
            Novelty::First => true,
            Novelty::Unknown => appends.iter().all(|append| self.is_first_owner(append)),
            Novelty::Repeat => return self.env.count("datagram_repeated"),
        };
        if require_whole(&appends, events).is_err() {
            return;
        }
        datagrams.unanswered.lock().add(own_id, client);
        let (events, rights) = (Bytes::copy_from_slice(events), from.bearer.as_ref().map(Bearer::rights));
        let (host, datagrams) = (self.clone(), datagrams.clone());
        let (count, is_named) = (appends.len(), are_named(&appends));
        let deliver = move |written: Written| {
            record_latency(&host.env, &written, arrived);
            if may_reject || !written.outcomes.iter().any(|outcome| is_rejection(outcome, is_named)) {
                datagrams.answers.push(request, Reply::Written(written));
            }
            datagrams.unanswered.lock().remove(own_id, client);
        };
        let write = move |host: &Arc<Self>, screened: Result<Vec<Append>>| match screened
            .and_then(|appends| with_their_events(appends, events))
        {
            Ok(appends) => host.write(appends, Relaying::Forbidden, Duration::ZERO, deliver),
            Err(error) => {
                let (outcomes, stamp) = (vec![Outcome::Failed(error); count], host.env.wall_clock());
                deliver(Written { outcomes, stamp, later_stamps: Vec::new() });
            }
        };
        match rights {
            Some(rights) => self.screen_datagram(rights, appends, write),
            None => write(self, Ok(appends)),
        }
    }

    /// In a secure cluster one client cannot take all the room, and so keep the others' datagrams out.
    fn has_room_for(&self, unanswered: &Holdings, from: &Sender) -> bool {
        let most = self.settings.queue_bytes() / (MAX_DATAGRAM_BYTES as u64 + PENDING_OVERHEAD_BYTES) + 1;
        match from.bearer {
            Some(_) => !unanswered.has_its_share(from.client(), most),
            None => unanswered.total() < most,
        }
    }

    /// If so, no earlier process can have stored a copy.
    fn is_first_owner(&self, append: &Append) -> bool {
        self.container(append.container).is_ok_and(|container| container.epoch == OwnerEpoch(1))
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
