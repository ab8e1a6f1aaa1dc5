//! Keeps handshakes from crowding out a node's work, since anyone can ask for one and each is costly.
//!
//! A handshake runs in steps, one for each time that its caller has sent something. All of a node's steps together get half
//! of a thread's time, or of several threads' in a large host, a few at once,
//! so other tasks never wait behind many. When steps must wait, the callers' addresses
//! take turns, and so a flood from some machines does not keep the others from connecting.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::ops::Bound::{Excluded, Unbounded};
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::Env;

/// Handshakes get one part in this many of the time.
const SHARE: u32 = 2;
/// They may use half of a host's threads in that way, up to so many. That admits 12,000 clients in about two seconds.
const MOST_THREADS: usize = 4;
/// How far they may get ahead of that share before their steps must wait.
const BURST: Duration = Duration::from_millis(4);
/// A step that seems to take longer met a pause of the process, which must not keep callers out afterwards.
const LONGEST_STEP: Duration = Duration::from_millis(10);
/// How many waiting steps are let go together.
const BATCH: usize = 16;

/// Who is calling, as far as the network tells.
type Source = Option<IpAddr>;
/// A step holds this while it runs. The next batch waits until all are dropped.
type Turn = mpsc::Sender<()>;

#[derive(Default)]
pub(crate) struct Handshakes(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// When the time that has been used will have been earned.
    earned_at: Option<Instant>,
    arrivals: u64,
    /// Each source's steps, by the arrival of their connections, so that a handshake that has begun is finished first.
    waiting: BTreeMap<Source, BTreeMap<u64, oneshot::Sender<Turn>>>,
    last_served: Source,
    is_dispatching: bool,
}

impl Env {
    /// Runs the handshake of a connection that has been accepted from `peer`, within the node's bound on all of them.
    pub async fn pace_handshake<T>(&self, peer: Option<IpAddr>, handshake: impl Future<Output = T>) -> T {
        let (mut handshake, arrival) = (pin!(handshake), self.handshakes().0.lock().arrive());
        loop {
            let turn = self.await_turn(peer.map(network_of), arrival).await;
            let began = self.now();
            let step = futures::poll!(&mut handshake);
            self.handshakes().0.lock().charge(began, self.now(), (self.threads() / 2).clamp(1, MOST_THREADS));
            drop(turn);
            match step {
                Poll::Ready(outcome) => return outcome,
                Poll::Pending => futures::pending!(),
            }
        }
    }

    /// `None` if there was no need to wait.
    async fn await_turn(&self, source: Source, arrival: u64) -> Option<Turn> {
        let turn = {
            let mut queue = self.handshakes().0.lock();
            if !queue.is_dispatching && queue.earned_at.is_none_or(|at| at <= self.now() + BURST) {
                return None;
            }
            if !std::mem::replace(&mut queue.is_dispatching, true) {
                self.spawn(self.clone().dispatch_handshakes()).detach();
            }
            let (sender, turn) = oneshot::channel();
            queue.waiting.entry(source).or_default().insert(arrival, sender);
            turn
        };
        self.count("handshake_waited");
        turn.await.ok()
    }

    async fn dispatch_handshakes(self) {
        loop {
            let earned_at = self.handshakes().0.lock().earned_at;
            if let Some(earned_at) = earned_at.filter(|at| *at > self.now() + BURST / 2) {
                self.sleep_until(earned_at - BURST / 2).await;
            }
            let (turn, mut batch) = mpsc::channel(1);
            if !self.handshakes().0.lock().start_batch(turn) {
                return;
            }
            batch.recv().await;
        }
    }
}

impl Queue {
    fn arrive(&mut self) -> u64 {
        self.arrivals += 1;
        self.arrivals
    }

    /// By the clock, since a thread that gets little CPU time could spend all of that on handshakes and never use half a core.
    fn charge(&mut self, began: Instant, now: Instant, threads: usize) {
        let used = (now - began).min(LONGEST_STEP) / threads as u32;
        self.earned_at = Some(self.earned_at.map_or(now, |at| at.max(now - used)) + used * SHARE);
    }

    /// Returns whether any step was waiting. Those whose connections have been closed meanwhile do not count.
    fn start_batch(&mut self, turn: Turn) -> bool {
        let started = std::iter::from_fn(|| self.pop()).filter_map(|step| step.send(turn.clone()).ok());
        self.is_dispatching = started.take(BATCH).count() > 0;
        self.is_dispatching
    }

    fn pop(&mut self) -> Option<oneshot::Sender<Turn>> {
        let later = self.waiting.range((Excluded(self.last_served), Unbounded)).next();
        self.last_served = *later.or(self.waiting.first_key_value())?.0;
        let steps = self.waiting.get_mut(&self.last_served)?;
        let (_, step) = steps.pop_first()?;
        if steps.is_empty() {
            self.waiting.remove(&self.last_served);
        }
        Some(step)
    }
}

/// One machine can usually choose the last 64 bits of its IPv6 address freely.
fn network_of(peer: IpAddr) -> IpAddr {
    match peer.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
