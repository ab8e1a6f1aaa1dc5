//! A client's one datagram socket, and the answers that it is waiting for.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::task::{Context, Waker};
use std::time::Instant;

use anabranch_model::{Address, ContainerId, Level};
use anabranch_platform::{DatagramRole, DatagramSocket, Env, Task};
use anabranch_wire::datagram::{Answer, Datagram, DatagramId, MAX_DATAGRAM_BYTES};
use anabranch_wire::protocol::Protocol;
use futures::StreamExt;
use futures::future::{lazy, poll_fn};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::callbacks::{Callback, Callbacks};
use super::encryption::Encryption;
use super::enquiry::Silences;
use crate::prefetch::prefetch;
use crate::tuning::{ADDRESS_TRUSTED_FOR, MAX_UNANSWERED_DATAGRAMS};

type Awaited = Arc<Mutex<Waiters>>;

#[derive(Default)]
struct Waiters {
    by_id: FxHashMap<DatagramId, Waiter>,
    /// Each container's latest write to have been checked on. It may have ended.
    checked: FxHashMap<ContainerId, DatagramId>,
    callbacks: Callbacks,
    /// That of the socket's task, once it has run.
    waker: Option<Waker>,
    silences: Silences,
    /// How often the socket has been closed.
    closings: u64,
}

impl Waiters {
    fn on_heard(&mut self, id: DatagramId) -> Option<&mut Waiter> {
        self.by_id.get_mut(&id).inspect(|waiter| self.silences.on_heard(&waiter.host))
    }

    /// Gives where the answer will come.
    fn add(&mut self, sent: &SentDatagram, container: Option<ContainerId>) -> oneshot::Receiver<Answer> {
        let (host, (answer, receiver)) = (sent.host.clone(), oneshot::channel());
        self.by_id.insert(sent.id, Waiter { host, container, answer, is_held: false, not_held: Vec::new() });
        receiver
    }

    fn has_room_for_write(&self) -> bool {
        self.by_id.len() + self.callbacks.count() < MAX_UNANSWERED_DATAGRAMS
    }
}

struct Waiter {
    host: Address,
    /// `None` unless it is a write.
    container: Option<ContainerId>,
    answer: oneshot::Sender<Answer>,
    is_held: bool,
    /// Its own check, and those that follow it.
    not_held: Vec<oneshot::Sender<()>>,
}

pub struct DatagramClient {
    env: Env,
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

    /// Gives word once the host has said that it does not hold the write. Its answer may still be on the way.
    pub fn begin_check(&self, container: ContainerId) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut waiters) = (oneshot::channel(), self.awaited.lock());
        waiters.checked.insert(container, self.datagram.id);
        waiters.by_id.entry(self.datagram.id).and_modify(|waiter| waiter.not_held.push(sender));
        receiver
    }

    /// The same word about another write to the container, if one is being checked on. It fails if that ends otherwise.
    pub fn follow(&self, container: ContainerId) -> Option<oneshot::Receiver<()>> {
        let Waiters { by_id, checked, .. } = &mut *self.awaited.lock();
        let first = by_id.get_mut(checked.get(&container)?);
        let first = first.filter(|it| !it.not_held.is_empty() && it.host == self.datagram.host)?;
        let (sender, receiver) = oneshot::channel();
        first.not_held.retain(|it| !it.is_closed());
        first.not_held.push(sender);
        Some(receiver)
    }

    /// It may wait for ever. `None` means that no answer will come.
    pub async fn answer(&mut self) -> Option<Answer> {
        (&mut self.answer).await.ok()
    }
}

impl DatagramClient {
    pub fn new(env: &Env) -> Self {
        let (awaited, udp) = Default::default();
        let endpoints = Mutex::new(Endpoints { known: FxHashMap::default(), doubted_at: env.now() });
        let version = Protocol::of_this_build().version_at(env.level().build.level).into();
        Self { env: env.clone(), encryption: Encryption::new(env), version, awaited, endpoints, udp }
    }

    pub fn set_level(&self, level: Level) {
        self.version
            .store(Protocol::of_this_build().version_at(level.min(self.env.level().build.level)), Relaxed);
    }

    /// `None` for a write if too many are unanswered.
    pub fn expect(&self, env: &Env, host: &Address, container: Option<ContainerId>) -> Option<Expected> {
        self.expect_for(SentDatagram { id: DatagramId(env.random()), host: host.clone() }, container)
    }

    /// The same, for a datagram that has its id already.
    pub fn expect_for(&self, datagram: SentDatagram, container: Option<ContainerId>) -> Option<Expected> {
        let mut waiters = self.awaited.lock();
        (container.is_none() || waiters.has_room_for_write()).then(|| Expected {
            answer: waiters.add(&datagram, container),
            datagram,
            awaited: self.awaited.clone(),
        })
    }

    pub fn prefetch(&self) {
        prefetch(&self.awaited);
        self.encryption.prefetch();
        self.udp.lock().iter().for_each(|(udp, _)| prefetch(udp));
    }

    /// Sends a write whose answer needs no future. With `None` nothing was sent, and the callback is never made.
    pub fn send_with_callback(&self, bytes: &[u8], callback: Callback) -> Option<()> {
        let (host, buffer) = (&callback.datagram.host, &mut [0; MAX_DATAGRAM_BYTES]);
        let to = self.known_endpoint(host)?;
        let bytes = &Datagram::in_version(self.version.load(Relaxed), bytes)?;
        let packet = self.encryption.encrypt(host, bytes, buffer)?;
        let open = self.udp.lock();
        let ((udp, _), mut waiters) = (open.as_ref()?, self.awaited.lock());
        waiters.has_room_for_write().then_some(())?;
        let Waiters { callbacks, waker, .. } = &mut *waiters;
        callbacks.add(callback, waker.as_ref()?)?;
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
        if self.awaited.lock().by_id.contains_key(id) {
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

    /// Asks whether the host still holds a write or a watch. It may be silent because it has moved to another IP address.
    pub async fn enquire(&self, env: &Env, about: &SentDatagram) {
        self.awaited.lock().silences.on_enquiry(&about.host, env.now());
        let enquiry = Datagram::Enquiry(about.id).encode(&[]).expect("an enquiry is small");
        self.send(env, &enquiry, about).await;
        let known = self.endpoints.lock().known.get(&about.host).copied();
        if let Some((old, _)) = known.filter(|(_, at)| env.now() >= *at + ADDRESS_TRUSTED_FOR)
            && self.look_up(env, &about.host).await.is_some_and(|found| found != old)
        {
            self.send(env, &enquiry, about).await;
        }
    }

    /// Gives whether the host has said, since this was last asked, that it holds the write or the watch.
    pub fn take_held(&self, sent: &SentDatagram) -> bool {
        self.awaited.lock().by_id.get_mut(&sent.id).is_some_and(|waiter| std::mem::take(&mut waiter.is_held))
    }

    pub fn are_all_silent(&self) -> bool {
        self.awaited.lock().silences.are_all_silent()
    }

    /// See [`Silences::asked_again`].
    pub fn asked_again(&self, host: &Address) -> Option<Instant> {
        self.awaited.lock().silences.asked_again(host)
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

    /// Stops waiting for those writes whose answers are no longer expected.
    pub fn abandon(&self, is_in_vain: impl Fn(&Address, ContainerId) -> bool) {
        let mut waiters = self.awaited.lock();
        waiters.by_id.retain(|_, it| !it.container.is_some_and(|container| is_in_vain(&it.host, container)));
        let abandoned = waiters.callbacks.remove_if(|it| is_in_vain(&it.datagram.host, it.container));
        drop(waiters);
        for Callback { datagram, handler, .. } in abandoned {
            let expected = Expected { datagram, answer: oneshot::channel().1, awaited: self.awaited.clone() };
            // The caller holds a lock that the handler needs.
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
            let receiver = Receiver { awaited: self.awaited.clone(), closings: self.awaited.lock().closings };
            let answers = hand_out_answers(udp.clone(), self.encryption.clone(), receiver);
            *open = Some((udp, env.spawn(answers)));
        }
        open.as_ref().map(|(udp, _)| udp.clone())
    }
}

/// The socket's task's hold on the waiters.
#[derive(Default)]
struct Receiver {
    awaited: Awaited,
    closings: u64,
}

impl Receiver {
    /// Turns the callbacks that are overdue into waiters.
    fn poll_callbacks(&self, cx: &mut Context<'_>) {
        let mut waiters = self.awaited.lock();
        if waiters.closings != self.closings {
            return;
        }
        waiters.waker.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        let overdue = waiters.callbacks.take_overdue(cx).into_iter().map(|it| {
            let answer = waiters.add(&it.datagram, Some(it.container));
            (it.handler, Expected { datagram: it.datagram, answer, awaited: self.awaited.clone() })
        });
        let overdue = Vec::from_iter(overdue);
        drop(waiters);
        overdue.into_iter().for_each(|(handler, expected)| handler.on_overdue(expected));
    }
}

/// A callback keeps its client alive, and would do so for ever once the runtime had been shut down.
impl Drop for Receiver {
    fn drop(&mut self) {
        let mut waiters = self.awaited.lock();
        let _callbacks = (waiters.closings == self.closings).then(|| {
            waiters.waker = None;
            std::mem::take(&mut waiters.callbacks)
        });
        drop(waiters);
    }
}

async fn hand_out_answers(udp: Arc<dyn DatagramSocket>, encryption: Encryption, receiver: Receiver) {
    let Ok(mut arrivals) = udp.arrivals() else { return };
    let awaited = &receiver.awaited;
    let hand_out = |mut answer: Answer| {
        let mut waiters = awaited.lock();
        if let Some(Callback { datagram, container, sent, handler, .. }) = waiters.callbacks.remove(answer.id)
        {
            waiters.silences.on_heard(&datagram.host);
            drop(waiters);
            prefetch(&handler);
            prefetch(handler.hosts());
            let successors = std::mem::take(&mut answer.successors);
            let written = handler.hosts().accept(&datagram.host, container, answer, false, sent);
            return handler.on_answer(datagram.id, written, successors);
        }
        waiters.on_heard(answer.id);
        let waiter = waiters.by_id.remove(&answer.id);
        drop(waiters);
        waiter.map(|waiter| waiter.answer.send(answer).is_ok());
    };
    let mut take = |packet: &mut [u8], _| match encryption.decrypt(packet).map(Datagram::decode) {
        Some(Ok((Datagram::Answer(answer), _))) => hand_out(answer),
        Some(Ok((Datagram::Answers(answers), _))) => answers.into_iter().for_each(hand_out),
        Some(Ok((Datagram::Held(id), _))) => {
            awaited.lock().on_heard(id).into_iter().for_each(|it| it.is_held = true)
        }
        Some(Ok((Datagram::NotHeld(id), _))) => {
            let watchers = awaited.lock().on_heard(id).map(|it| std::mem::take(&mut it.not_held));
            watchers.into_iter().flatten().for_each(|watcher| _ = watcher.send(()));
        }
        _ => {}
    };
    let mut arrival = |cx: &mut Context<'_>| {
        // An answer that has arrived is not overdue, however long this process has been paused.
        let arrival = arrivals.poll_next_unpin(cx);
        arrival.is_pending().then(|| receiver.poll_callbacks(cx));
        arrival
    };
    while poll_fn(&mut arrival).await.is_some() {
        prefetch(awaited);
        encryption.prefetch();
        // Anyone can send to this port, and must not be able to keep the application's thread here.
        while udp.take_batch(&mut take) {
            tokio::task::yield_now().await;
            lazy(|cx| receiver.poll_callbacks(cx)).await;
        }
    }
}

impl Drop for Expected {
    fn drop(&mut self) {
        self.awaited.lock().by_id.remove(&self.datagram.id);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::FutureExt;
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
        assert_eq!(hand_out_answers(udp.clone(), Encryption::NONE, Receiver::default()).now_or_never(), None);
        assert!(udp.0.load(Relaxed) < FLOOD / 10);
    }
}
