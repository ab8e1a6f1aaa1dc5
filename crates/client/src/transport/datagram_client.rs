//! A client's one datagram socket, and the answers that it is waiting for.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Waker};
use std::time::Instant;

use anabranch_model::{Address, ContainerId, Level};
use anabranch_platform::{DatagramRole, DatagramSocket, Env, Task};
use anabranch_wire::datagram::{Answer, Datagram, DatagramId, MAX_DATAGRAM_BYTES};
use anabranch_wire::protocol::Protocol;
use futures::future::{BoxFuture, lazy, poll_fn};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::Hosts;
use super::awaited_writes::{AwaitedWrite, AwaitedWrites, Due, Patience, Reply};
use super::encryption::Encryption;
use super::enquiry::Silences;
use crate::prefetch::prefetch;
use crate::tuning::ADDRESS_TRUSTED_FOR;

type Awaited = Arc<Mutex<Waiters>>;

#[derive(Default)]
struct Waiters {
    writes: AwaitedWrites,
    /// Probes and watches.
    others: FxHashMap<DatagramId, Waiter>,
    /// For the next review of the writes. It wakes the socket's task.
    timer: Option<(Instant, BoxFuture<'static, ()>)>,
    /// That of the socket's task, once it has run.
    waker: Option<Waker>,
    silences: Silences,
    /// How often the socket has been closed.
    closings: u64,
}

impl Waiters {
    /// Gives whether the review is due.
    fn poll_timer(&mut self, env: &Env, cx: &mut Context<'_>) -> bool {
        let review_at = self.writes.review_at();
        if self.timer.as_ref().map(|(at, _)| *at) != review_at {
            self.timer = review_at.map(|at| (at, env.sleep_until(at)));
        }
        self.timer.take_if(|(_, timer)| timer.poll_unpin(cx).is_ready()).is_some()
    }

    /// Follows a change to the writes. The socket's task is woken only if it has something to do.
    fn set_timer(&mut self, env: &Env) {
        if self.timer.as_ref().map(|(at, _)| *at) != self.writes.review_at()
            && let Some(waker) = self.waker.take()
        {
            if self.poll_timer(env, &mut Context::from_waker(&waker)) {
                waker.wake_by_ref();
            }
            self.waker = Some(waker);
        }
    }

    /// `None` if too many are unanswered, or the path drops datagrams of its size.
    fn add_write(&mut self, write: AwaitedWrite, env: &Env) -> Option<()> {
        self.writes.admits(&write).then(|| {
            self.writes.add(write);
            self.set_timer(env);
        })
    }

    fn on_word(&mut self, id: DatagramId, is_held: bool, now: Instant) {
        let other = self.others.get_mut(&id).map(|waiter| {
            waiter.is_held |= is_held;
            &waiter.host
        });
        if let Some(host) = other.or_else(|| self.writes.on_word(id, is_held, now)) {
            self.silences.on_heard(host);
        }
    }
}

struct Waiter {
    host: Address,
    answer: oneshot::Sender<Answer>,
    is_held: bool,
}

pub struct DatagramClient {
    env: Env,
    hosts: Weak<Hosts>,
    pub encryption: Encryption,
    /// Of the protocol.
    version: AtomicU8,
    awaited: Awaited,
    endpoints: Mutex<Endpoints>,
    /// Opened for the first datagram, with the task that empties it.
    udp: Mutex<Option<(Arc<dyn DatagramSocket>, Task)>>,
}

struct Endpoints {
    /// Each with a time from which it is known to have been right.
    known: FxHashMap<Address, (SocketAddr, Instant)>,
    /// When a host was last suspected of having moved. Whatever the process has looked up since will do.
    doubted_at: Instant,
}

/// Which datagram, and to whom.
#[derive(Clone)]
pub struct SentDatagram {
    pub id: DatagramId,
    pub host: Address,
}

/// A place among the answers that are awaited, which is given up when this is dropped.
pub struct Expected {
    pub datagram: SentDatagram,
    answer: oneshot::Receiver<Answer>,
    awaited: Awaited,
}

impl Expected {
    pub fn sent(&self) -> SentDatagram {
        self.datagram.clone()
    }

    /// It may wait for ever. `None` means that no answer will come.
    pub async fn answer(&mut self) -> Option<Answer> {
        (&mut self.answer).await.ok()
    }
}

impl DatagramClient {
    pub fn new(env: &Env, hosts: Weak<Hosts>) -> Self {
        let (awaited, udp) = Default::default();
        let endpoints = Mutex::new(Endpoints { known: FxHashMap::default(), doubted_at: env.now() });
        let version = Protocol::of_this_build().version_at(env.level().build.level).into();
        Self { env: env.clone(), hosts, encryption: Encryption::new(env), version, awaited, endpoints, udp }
    }

    pub fn set_level(&self, level: Level) {
        self.version
            .store(Protocol::of_this_build().version_at(level.min(self.env.level().build.level)), Relaxed);
    }

    /// For a probe or a watch.
    pub fn expect(&self, host: &Address) -> Expected {
        let (id, (answer, receiver)) = (DatagramId(self.env.random()), oneshot::channel());
        self.awaited.lock().others.insert(id, Waiter { host: host.clone(), answer, is_held: false });
        self.expecting(SentDatagram { id, host: host.clone() }, receiver)
    }

    /// `times` are when it is sent, and when it will be late. `None` if it must go by a connection.
    pub fn expect_write(
        &self,
        (datagram, bytes): (SentDatagram, usize),
        container: ContainerId,
        times: (Instant, Instant),
    ) -> Option<Expected> {
        let (answer, receiver) = oneshot::channel();
        let write = AwaitedWrite::new((datagram.clone(), bytes), container, times, Reply::Channel(answer));
        self.awaited.lock().add_write(write, &self.env)?;
        Some(self.expecting(datagram, receiver))
    }

    pub fn expecting(&self, datagram: SentDatagram, answer: oneshot::Receiver<Answer>) -> Expected {
        Expected { datagram, answer, awaited: self.awaited.clone() }
    }

    pub fn prefetch(&self) {
        prefetch(&self.awaited);
        self.encryption.prefetch();
        self.udp.lock().iter().for_each(|(udp, _)| prefetch(udp));
    }

    /// Sends a write whose answer needs no future. With `None` nothing was sent, and its handler is never called.
    pub fn send_write(&self, bytes: &[u8], write: AwaitedWrite) -> Option<()> {
        let (host, buffer) = (&write.datagram.host, &mut [0; MAX_DATAGRAM_BYTES]);
        let to = self.known_endpoint(host)?;
        let bytes = &Datagram::in_version(self.version.load(Relaxed), bytes)?;
        let packet = self.encryption.encrypt(host, bytes, buffer)?;
        let open = self.udp.lock();
        let ((udp, _), mut waiters) = (open.as_ref()?, self.awaited.lock());
        waiters.waker.as_ref()?;
        waiters.add_write(write, &self.env)?;
        drop(waiters);
        udp.send(to, packet);
        Some(())
    }

    /// Sends a datagram, and waits for the answer as [`Expected::answer`] does.
    pub async fn exchange(&self, env: &Env, datagram: &[u8], expected: &mut Expected) -> Option<Answer> {
        self.send(env, datagram, &expected.datagram).await?;
        expected.answer().await
    }

    /// `None` if it cannot be sent.
    pub async fn send(
        &self,
        env: &Env,
        bytes: &[u8],
        SentDatagram { id, host }: &SentDatagram,
    ) -> Option<()> {
        let to = self.endpoint(env, host).await?;
        let is_awaited = |waiters: &Waiters| waiters.others.contains_key(id) || waiters.writes.contains(*id);
        if is_awaited(&self.awaited.lock()) {
            self.send_to(env, bytes, host, to)?;
        }
        Some(())
    }

    /// `None` if it cannot be sent, or not before the host's address has been looked up.
    pub fn send_now(&self, env: &Env, bytes: &[u8], host: &Address) -> Option<()> {
        let to = self.known_endpoint(host)?;
        self.send_to(env, bytes, host, to)
    }

    fn send_to(&self, env: &Env, bytes: &[u8], host: &Address, to: SocketAddr) -> Option<()> {
        let buffer = &mut [0; MAX_DATAGRAM_BYTES];
        let bytes = &Datagram::in_version(self.version.load(Relaxed), bytes)?;
        self.open(env, to)?.send(to, self.encryption.encrypt(host, bytes, buffer)?);
        Some(())
    }

    pub async fn enquire_after_watch(&self, env: &Env, watch: &SentDatagram) {
        self.awaited.lock().silences.on_enquiry(&watch.host, env.now());
        self.enquire(env, watch).await;
    }

    /// Asks whether the host still holds a write or a watch. It may be silent because it has moved to another IP address.
    pub async fn enquire(&self, env: &Env, about: &SentDatagram) {
        let enquiry = Datagram::Enquiry(about.id).encode(&[]).expect("an enquiry is small");
        self.send(env, &enquiry, about).await;
        let known = self.endpoints.lock().known.get(&about.host).copied();
        let is_confirmed = |old| {
            let lately = env.now().checked_sub(ADDRESS_TRUSTED_FOR);
            lately.and_then(|since| env.resolved_since(&about.host, since)) == Some(old)
        };
        if let Some((old, _)) =
            known.filter(|&(old, at)| env.now() >= at + ADDRESS_TRUSTED_FOR && !is_confirmed(old))
            && self.look_up(env, &about.host).await.is_some_and(|found| found != old)
        {
            self.send(env, &enquiry, about).await;
        }
    }

    /// Gives whether the host has said, since this was last asked, that it holds the watch.
    pub fn take_held(&self, sent: &SentDatagram) -> bool {
        self.awaited.lock().others.get_mut(&sent.id).is_some_and(|waiter| std::mem::take(&mut waiter.is_held))
    }

    /// See [`AwaitedWrites::review`]. This and the next are for the socket's task, which sets the timer afterwards.
    pub fn review(&self, now: Instant, patience: &Patience, try_to_pay: impl FnMut() -> bool) -> Due {
        let Waiters { writes, silences, .. } = &mut *self.awaited.lock();
        writes.review(now, patience, silences, try_to_pay)
    }

    pub fn watch_again_by(&self, at: Instant) {
        self.awaited.lock().writes.watch_again_by(at);
    }

    /// See [`AwaitedWrites::take_unpaid`].
    pub fn take_unpaid(&self, now: Instant) -> Option<SentDatagram> {
        let waiters = &mut *self.awaited.lock();
        let enquiry = waiters.writes.take_unpaid(&mut waiters.silences, now);
        waiters.set_timer(&self.env);
        enquiry
    }

    pub fn are_all_silent(&self) -> bool {
        self.awaited.lock().silences.are_all_silent()
    }

    /// A terminal's first write to each of a large cluster's hosts would otherwise wait for a lookup.
    fn known_endpoint(&self, host: &Address) -> Option<SocketAddr> {
        let Endpoints { known, doubted_at } = &mut *self.endpoints.lock();
        known.get(host).map(|(found, _)| *found).or_else(|| {
            let found = self.env.resolved_since(host, *doubted_at);
            found.inspect(|&found| _ = known.insert(host.clone(), (found, *doubted_at)))
        })
    }

    async fn endpoint(&self, env: &Env, host: &Address) -> Option<SocketAddr> {
        if let Some(known) = self.known_endpoint(host) {
            return Some(known);
        }
        self.look_up(env, host).await
    }

    async fn look_up(&self, env: &Env, host: &Address) -> Option<SocketAddr> {
        let found = env.resolve(host).await.ok()?;
        self.endpoints.lock().known.insert(host.clone(), (found, env.now()));
        Some(found)
    }

    /// Stops waiting for those writes whose answers are no longer expected, and has the routes watched afresh for the rest.
    pub fn abandon(&self, is_in_vain: impl Fn(&Address, ContainerId) -> bool) {
        let mut waiters = self.awaited.lock();
        let abandoned = waiters.writes.remove_if(|it| is_in_vain(&it.datagram.host, it.container));
        waiters.writes.on_watches_ended();
        waiters.set_timer(&self.env);
        drop(waiters);
        abandoned.into_iter().for_each(|write| self.give_up(write));
    }

    /// Tells whoever sent a write, which is no longer awaited, that no answer will come.
    pub fn give_up(&self, write: AwaitedWrite) {
        if let Reply::Handler(handler) = write.reply {
            let expected = self.expecting(write.datagram, oneshot::channel().1);
            // The caller may hold a lock that the handler needs.
            self.env.spawn(async move { handler.on_overdue(expected) }).detach();
        }
    }

    /// A host that has been silent, or has restarted, may have another IP address by now.
    pub fn look_up_again(&self, host: &Address) {
        let mut endpoints = self.endpoints.lock();
        endpoints.known.remove(host);
        endpoints.doubted_at = self.env.now();
    }

    /// Loses every answer that is on its way.
    pub fn close(&self) {
        let mut open = self.udp.lock();
        self.abandon(|_, _| true);
        let mut waiters = self.awaited.lock();
        *waiters = Waiters { closings: waiters.closings + 1, ..Waiters::default() };
        drop(waiters);
        *open = None;
    }

    fn open(&self, env: &Env, to: SocketAddr) -> Option<Arc<dyn DatagramSocket>> {
        let mut open = self.udp.lock();
        if open.is_none() {
            let udp: Arc<dyn DatagramSocket> =
                env.open_datagram_socket(DatagramRole::Calling(to)).ok()?.into();
            let (awaited, closings) = (self.awaited.clone(), self.awaited.lock().closings);
            let receiver = Receiver { env: env.clone(), hosts: self.hosts.clone(), awaited, closings };
            let answers = hand_out_answers(udp.clone(), self.encryption.clone(), receiver);
            *open = Some((udp, env.spawn(answers)));
        }
        open.as_ref().map(|(udp, _)| udp.clone())
    }
}

/// The socket's task's hold on the waiters.
struct Receiver {
    env: Env,
    hosts: Weak<Hosts>,
    awaited: Awaited,
    closings: u64,
}

impl Receiver {
    /// Has the writes reviewed if that is due, and the task woken when it next is.
    fn poll_review(&self, cx: &mut Context<'_>) {
        let is_due = |cx: &mut Context<'_>| {
            let mut waiters = self.awaited.lock();
            waiters.closings == self.closings && {
                waiters.waker.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
                waiters.poll_timer(&self.env, cx)
            }
        };
        if is_due(cx)
            && let Some(hosts) = self.hosts.upgrade()
        {
            hosts.review_writes();
            if is_due(cx) {
                cx.waker().wake_by_ref();
            }
        }
    }

    fn hand_out(&self, mut answer: Answer) {
        let mut waiters = self.awaited.lock();
        let Some(write) = waiters.writes.take_answered(answer.id, || self.env.now()) else {
            if let Some(waiter) = waiters.others.remove(&answer.id) {
                waiters.silences.on_heard(&waiter.host);
                drop(waiters);
                waiter.answer.send(answer).ok();
            }
            return;
        };
        let AwaitedWrite { datagram, container, sent, reply, .. } = write;
        waiters.silences.on_heard(&datagram.host);
        drop(waiters);
        match reply {
            Reply::Channel(channel) => _ = channel.send(answer),
            Reply::Handler(handler) => {
                prefetch(&handler);
                prefetch(handler.hosts());
                let successors = std::mem::take(&mut answer.successors);
                let written = handler.hosts().accept(&datagram.host, container, answer, false, sent);
                handler.on_answer(datagram.id, written, successors);
            }
        }
    }
}

/// A handler keeps its client alive, and would do so for ever once the runtime had been shut down.
impl Drop for Receiver {
    fn drop(&mut self) {
        let mut waiters = self.awaited.lock();
        let _writes = (waiters.closings == self.closings).then(|| {
            (waiters.waker, waiters.timer) = (None, None);
            std::mem::take(&mut waiters.writes)
        });
        drop(waiters);
    }
}

async fn hand_out_answers(udp: Arc<dyn DatagramSocket>, encryption: Encryption, receiver: Receiver) {
    // Writes that can get no answer must still be reviewed, or they would never go another way.
    let mut arrivals = udp.arrivals().unwrap_or_else(|_| futures::stream::pending().boxed());
    let (awaited, env) = (&receiver.awaited, &receiver.env);
    let mut take = |packet: &mut [u8], _| match encryption.decrypt(packet).map(Datagram::decode) {
        Some(Ok((Datagram::Answer(answer), _))) => receiver.hand_out(answer),
        Some(Ok((Datagram::Answers(answers), _))) => answers.into_iter().for_each(|it| receiver.hand_out(it)),
        Some(Ok((Datagram::Held(id), _))) => awaited.lock().on_word(id, true, env.now()),
        Some(Ok((Datagram::NotHeld(id), _))) => awaited.lock().on_word(id, false, env.now()),
        _ => {}
    };
    let mut arrival = |cx: &mut Context<'_>| {
        // An answer that has arrived is not overdue, however long this process has been paused.
        let arrival = arrivals.poll_next_unpin(cx);
        arrival.is_pending().then(|| receiver.poll_review(cx));
        arrival
    };
    while poll_fn(&mut arrival).await.is_some() {
        prefetch(awaited);
        encryption.prefetch();
        // Anyone can send to this port, and must not be able to keep the application's thread here.
        while udp.take_batch(&mut take) {
            tokio::task::yield_now().await;
            lazy(|cx| receiver.poll_review(cx)).await;
        }
    }
}

impl Drop for Expected {
    fn drop(&mut self) {
        let (id, mut waiters) = (self.datagram.id, self.awaited.lock());
        if waiters.others.remove(&id).is_none() && waiters.writes.contains(id) {
            waiters.writes.remove_if(|it| it.datagram.id == id);
            waiters.waker.iter().for_each(Waker::wake_by_ref);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::stream::{self, BoxStream};

    use super::*;

    const FLOOD: usize = 100_000;

    /// Counts the datagrams that are taken from it.
    struct Flooded(AtomicUsize);

    impl DatagramSocket for Flooded {
        fn send(&self, _: SocketAddr, _: &[u8]) {}

        fn take(&self, _: &mut [u8]) -> Option<(usize, SocketAddr)> {
            (self.0.fetch_add(1, Relaxed) < FLOOD).then(|| (1, ([0; 4], 1).into()))
        }

        fn arrivals(&self) -> std::io::Result<BoxStream<'static, ()>> {
            Ok(stream::iter([()]).boxed())
        }
    }

    #[tokio::test]
    async fn a_flood_of_datagrams_leaves_other_tasks_their_turns() {
        let udp = Arc::new(Flooded(AtomicUsize::new(0)));
        let receiver =
            Receiver { env: Env::real(), hosts: Weak::new(), awaited: Arc::default(), closings: 0 };
        assert_eq!(hand_out_answers(udp.clone(), Encryption::NONE, receiver).now_or_never(), None);
        assert!(udp.0.load(Relaxed) < FLOOD / 10);
    }
}
