//! Answers datagrams in batches.
//!
//! A packet costs the kernel far more than its bytes do, and wakes its client. So the writes of one client that an entry
//! of the log has made durable share one. A client's answers leave in the order in which they were ready, so "not held"
//! does not overtake the answer to the write that it is about.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anabranch_model::{ClientId, ClusterId, ContainerId, Segment, SegmentId};
use anabranch_platform::{DatagramSocket, Env, OutgoingDatagrams};
use anabranch_wire::calls::events::{Mark, Outcome, Written};
use anabranch_wire::datagram::{Answer, Datagram, DatagramId, MAX_AMPLIFICATION, MAX_DATAGRAM_BYTES};
use anabranch_wire::delays::ExpectedDelays;
use anabranch_wire::encryption::REQUEST_OVERHEAD_BYTES;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::refusals::Refusals;
use super::tickets::{Bearer, Tickets};
use crate::node::NodeHandle;
use crate::tuning::{ANSWER_SHARED_WITHIN, ANSWERS_PER_DATAGRAM};

const FIRST_VERSION_WITH_STAND_INS: u8 = 21;

pub(super) struct Sender {
    pub address: SocketAddr,
    /// `None` without security.
    pub bearer: Option<Bearer>,
    pub request_bytes: usize,
    /// Of the protocol. It is answered in the same.
    pub version: u8,
}

/// What is needed to answer a write, a probe, a watch or an enquiry.
pub(super) struct Request {
    pub from: Sender,
    pub id: DatagramId,
    pub arrived: Instant,
    pub known_routes: u64,
    /// `None` unless it is a write.
    pub container: Option<ContainerId>,
    pub segment: Option<SegmentId>,
    /// What it is counted under until it is answered, if it has been accepted as a write.
    pub accepted_as: Option<DatagramId>,
}

impl Request {
    fn may_share_answer(&self, now: Instant) -> bool {
        self.container.is_some() && now < self.arrived + ANSWER_SHARED_WITHIN
    }
}

impl Sender {
    pub fn client(&self) -> ClientId {
        self.bearer.as_ref().map(|it| it.caller.client).unwrap_or_default()
    }

    /// Whether one packet can answer both.
    fn is_same_as(&self, other: &Self) -> bool {
        let ticket = |sender: &Self| sender.bearer.as_ref().map(|it| it.ticket);
        self.address == other.address && ticket(self) == ticket(other)
    }

    /// A request's source address may be false, so its answer must not be much larger, nor any larger in a secure cluster.
    fn answer_limit_bytes(&self) -> usize {
        match self.bearer {
            Some(_) => self.request_bytes + REQUEST_OVERHEAD_BYTES,
            None => self.request_bytes * MAX_AMPLIFICATION,
        }
    }
}

pub(super) enum Reply {
    Written(Written),
    /// It must not be sent.
    Withheld(Written),
    Held,
    NotHeld,
}

#[derive(Default)]
pub(super) struct AnswerQueue {
    ready: Mutex<Vec<(Request, Reply)>>,
    has_any: Notify,
}

impl AnswerQueue {
    /// Gives whether it was empty. The caller must then [wake](Self::wake) the sender.
    #[must_use]
    pub fn push(&self, request: Request, reply: Reply) -> bool {
        let mut ready = self.ready.lock();
        ready.push((request, reply));
        ready.len() == 1
    }

    pub fn wake(&self) {
        self.has_any.notify_one();
    }
}

pub(super) type FindSuccessors<'a> = &'a (dyn Fn(ContainerId, SegmentId) -> Option<Vec<Segment>> + Sync);

pub(super) struct AnswerSender<'a> {
    env: &'a Env,
    udp: &'a dyn DatagramSocket,
    tickets: Option<&'a Tickets>,
    cluster: ClusterId,
    node: &'a NodeHandle,
    /// These two are read once for each batch.
    routes_version: u64,
    delays: ExpectedDelays,
    successors_of: FindSuccessors<'a>,
    refusals: Refusals,
    /// These keep their memory from one batch to the next.
    spare_queue: Vec<(Request, Reply)>,
    encoded: Vec<u8>,
    encrypted: [u8; MAX_DATAGRAM_BYTES],
    outgoing: OutgoingDatagrams,
}

impl<'a> AnswerSender<'a> {
    pub fn new(
        env: &'a Env,
        udp: &'a dyn DatagramSocket,
        tickets: Option<&'a Tickets>,
        node: &'a NodeHandle,
        successors_of: FindSuccessors<'a>,
    ) -> Self {
        let (refusals, spare_queue, encoded, outgoing) = Default::default();
        Self {
            env,
            udp,
            tickets,
            cluster: node.cluster(),
            node,
            routes_version: 0,
            delays: ExpectedDelays::default(),
            successors_of,
            refusals,
            spare_queue,
            encoded,
            encrypted: [0; _],
            outgoing,
        }
    }

    /// Waits until answers are ready, shows them to `settle`, and sends them all.
    pub async fn send_next(&mut self, queue: &AnswerQueue, settle: impl FnOnce(&[(Request, Reply)])) {
        queue.has_any.notified().await;
        let mut ready = std::mem::replace(&mut *queue.ready.lock(), std::mem::take(&mut self.spare_queue));
        settle(&ready);
        ready.sort_by_cached_key(|(request, _)| (request.from.address.port(), request.from.address.ip()));
        let (now, mut replies) = (self.env.now(), ready.drain(..).peekable());
        (self.routes_version, self.delays) = (self.node.routes().version(), self.node.delays().get(now));
        while let Some((request, reply)) = replies.next() {
            match reply {
                Reply::Withheld(_) => {}
                Reply::Held => _ = self.send_alone(&request.from, &Datagram::Held(request.id)),
                Reply::NotHeld => _ = self.send_alone(&request.from, &Datagram::NotHeld(request.id)),
                Reply::Written(written) => {
                    let (answer, mut company) = (self.answer(&request, written, now), Vec::new());
                    let is_company = |(other, reply): &(Request, Reply)| {
                        request.may_share_answer(now)
                            && other.may_share_answer(now)
                            && other.from.is_same_as(&request.from)
                            && matches!(reply, Reply::Written(_))
                    };
                    while company.len() + 1 < ANSWERS_PER_DATAGRAM
                        && let Some((other, Reply::Written(written))) = replies.next_if(is_company)
                    {
                        company.push((self.answer(&other, written, now), other.from));
                    }
                    if company.is_empty() {
                        self.send_answer(&request.from, answer);
                    } else {
                        self.send_together([(answer, request.from)].into_iter().chain(company).unzip());
                    }
                }
            }
        }
        self.flush();
        drop(replies);
        self.spare_queue = ready;
    }

    fn answer(&mut self, request: &Request, written: Written, now: Instant) -> Answer {
        let Request { id, arrived, known_routes, container, .. } = *request;
        let held_ms = (now - arrived).as_millis() as u32;
        let knows_stand_ins = request.from.version >= FIRST_VERSION_WITH_STAND_INS;
        let (routes_version, mut route_changes) = match known_routes < self.routes_version {
            true => self.node.routes().changes_since(known_routes, knows_stand_ins),
            false => (self.routes_version, None),
        };
        route_changes.iter_mut().for_each(|changes| changes.level = self.env.level().get());
        let refusing_for = container.map(|container| self.time_refusal(container, &written, now));
        // A client with later routes may know that the container has just been given to this host.
        let refusing_for_ms =
            refusing_for.filter(|_| known_routes <= routes_version).map_or(0, |it| it.as_millis() as u32);
        let delays = container.map(|_| self.delays.clone()).unwrap_or_default();
        let is_sealed = matches!(written.outcomes[..], [Outcome::Mark(Mark { sealed: true, .. })]);
        let sealed = container.zip(request.segment).filter(|_| is_sealed);
        let successors = sealed.and_then(|(container, segment)| (self.successors_of)(container, segment));
        Answer {
            id,
            cluster: self.cluster,
            held_ms,
            refusing_for_ms,
            routes_version,
            route_changes,
            delays,
            successors: successors.unwrap_or_default(),
            written,
        }
    }

    /// Notes a write's outcome, and gives for how long its container has been refusing all.
    fn time_refusal(&mut self, container: ContainerId, written: &Written, now: Instant) -> Duration {
        let is_put_off = |it: &Outcome| matches!(it, Outcome::Failed(error) if !error.is_refusal());
        if written.outcomes.iter().all(is_put_off) {
            return self.refusals.on_refused(container, now);
        }
        self.refusals.on_served(container);
        Duration::ZERO
    }

    /// They go one by one if they do not fit.
    fn send_together(&mut self, (answers, senders): (Vec<Answer>, Vec<Sender>)) {
        let (together, limit_bytes) =
            (Datagram::Answers(answers), senders.iter().map(Sender::answer_limit_bytes).sum());
        let sent = senders.last().and_then(|last| self.send(last, limit_bytes, &together));
        if let (None, Datagram::Answers(answers)) = (sent, together) {
            senders.iter().zip(answers).for_each(|(to, answer)| self.send_answer(to, answer));
        }
    }

    /// The hosts that have changed are left out if they do not fit. The digest then tells the client whether to ask.
    fn send_answer(&mut self, to: &Sender, answer: Answer) {
        let answer = Datagram::Answer(answer);
        if let (None, Datagram::Answer(mut answer)) = (self.send_alone(to, &answer), answer) {
            answer.route_changes.iter_mut().for_each(|it| (it.hosts, it.at_stand_ins) = Default::default());
            (answer.delays, answer.successors) = Default::default();
            self.send_alone(to, &Datagram::Answer(answer));
        }
    }

    fn send_alone(&mut self, to: &Sender, datagram: &Datagram) -> Option<()> {
        self.send(to, to.answer_limit_bytes(), datagram)
    }

    /// `None` if its packet would be over the limit.
    fn send(&mut self, to: &Sender, limit_bytes: usize, datagram: &Datagram) -> Option<()> {
        datagram.encode_into(&[], &mut self.encoded)?;
        let encoded = Datagram::in_version(to.version, &self.encoded)?;
        let packet = match &to.bearer {
            Some(bearer) => self.tickets?.encrypt(bearer, &encoded, &mut self.encrypted)?,
            None => &encoded,
        };
        (packet.len() <= limit_bytes).then(|| self.outgoing.push(to.address, packet))?;
        if self.outgoing.is_full() {
            self.flush();
        }
        Some(())
    }

    fn flush(&mut self) {
        self.udp.send_batch(&self.outgoing);
        self.outgoing.clear();
    }
}
