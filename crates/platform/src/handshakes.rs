//! Keeps handshakes from crowding out a node's work, since anyone can ask for one and each is costly.
//!
//! A handshake runs in steps, one for each time that its caller has sent something. All of a node's steps together get half
//! of a thread's time, or of several threads' in a large host, a few at once,
//! so other tasks never wait behind many. When steps must wait, the callers' addresses
//! take turns, and so a flood from some machines does not keep the others from connecting.
//!
//! An address's newest caller goes first. Its oldest is about to give up or to be turned out, so a queue that served that
//! one would spend all its time on handshakes that never end.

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
/// How many waiting steps are let go together, for each of a host's threads up to the second number. A busy host takes
/// some ten milliseconds to get to them all, however few they are.
const BATCH: (usize, usize) = (16, 8);

/// Who is calling, as far as the network tells.
type Source = Option<IpAddr>;
/// A step holds this while it runs. The next batch waits until all are dropped.
type Turn = mpsc::Sender<()>;

/// The greatest goes first, so a handshake that has begun is finished before another begins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    steps_done: u32,
    arrival: u64,
}

#[derive(Default)]
pub(crate) struct Handshakes(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// When the time that has been used will have been earned.
    earned_at: Option<Instant>,
    arrivals: u64,
    waiting: BTreeMap<Source, BTreeMap<Rank, oneshot::Sender<Turn>>>,
    last_served: Source,
    is_dispatching: bool,
}

impl Env {
    /// Runs the handshake of a connection that has been accepted from `peer`, within the node's bound on all of them.
    pub async fn pace_handshake<T>(&self, peer: Option<IpAddr>, handshake: impl Future<Output = T>) -> T {
        let (mut handshake, mut rank) = (pin!(handshake), self.handshakes().0.lock().arrive());
        loop {
            let turn = self.await_turn(peer.map(network_of), rank).await;
            rank.steps_done = rank.steps_done.saturating_add(1);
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
    async fn await_turn(&self, source: Source, rank: Rank) -> Option<Turn> {
        let turn = {
            let mut queue = self.handshakes().0.lock();
            if !queue.is_dispatching && queue.earned_at.is_none_or(|at| at <= self.now() + BURST) {
                return None;
            }
            if !std::mem::replace(&mut queue.is_dispatching, true) {
                self.spawn(self.clone().dispatch_handshakes()).detach();
            }
            queue.push(source, rank)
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
            if !self.handshakes().0.lock().start_batch(turn, BATCH.0 * self.threads().min(BATCH.1)) {
                return;
            }
            batch.recv().await;
        }
    }
}

impl Queue {
    fn arrive(&mut self) -> Rank {
        self.arrivals += 1;
        Rank { steps_done: 0, arrival: self.arrivals }
    }

    fn push(&mut self, source: Source, rank: Rank) -> oneshot::Receiver<Turn> {
        let ((sender, turn), steps) = (oneshot::channel(), self.waiting.entry(source).or_default());
        // A flood may keep those that have gone from ever coming to the front.
        for steps_done in [0, rank.steps_done] {
            let from = Rank { steps_done, arrival: 0 };
            while let Some((&gone, _)) = steps.range(from..).next().filter(|(_, step)| step.is_closed()) {
                steps.remove(&gone);
            }
        }
        steps.insert(rank, sender);
        turn
    }

    /// By the clock, since a thread that gets little CPU time could spend all of that on handshakes and never use half a core.
    fn charge(&mut self, began: Instant, now: Instant, threads: usize) {
        let used = (now - began).min(LONGEST_STEP) / threads as u32;
        self.earned_at = Some(self.earned_at.map_or(now, |at| at.max(now - used)) + used * SHARE);
    }

    /// Returns whether any step was waiting. Those whose connections have been closed meanwhile do not count.
    fn start_batch(&mut self, turn: Turn, most: usize) -> bool {
        let started = std::iter::from_fn(|| self.pop()).filter_map(|step| step.send(turn.clone()).ok());
        self.is_dispatching = started.take(most).count() > 0;
        self.is_dispatching
    }

    fn pop(&mut self) -> Option<oneshot::Sender<Turn>> {
        let later = self.waiting.range((Excluded(self.last_served), Unbounded)).next();
        self.last_served = *later.or(self.waiting.first_key_value())?.0;
        let steps = self.waiting.get_mut(&self.last_served)?;
        let (_, step) = steps.pop_last()?;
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

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// In each round thirty callers come, sixteen steps are run, and callers that have had five rounds are turned out.
    /// A handshake takes two steps, a round apart.
    #[test]
    fn a_crowd_that_is_too_large_for_a_host_has_as_many_handshakes_finished_as_can_be() {
        let (mut queue, mut callers, mut finished) = (Queue::default(), VecDeque::new(), 0);
        for _ in 0..100 {
            for rank in [(); 30].map(|()| queue.arrive()) {
                callers.push_back((rank, queue.push(None, rank)));
            }
            callers.drain(..callers.len().saturating_sub(5 * 30));
            queue.start_batch(mpsc::channel(1).0, 16);
            for (rank, turn) in &mut callers {
                if turn.try_recv().is_ok() {
                    rank.steps_done += 1;
                    match rank.steps_done {
                        1 => *turn = queue.push(None, *rank),
                        _ => finished += 1,
                    }
                }
            }
        }
        assert_eq!(finished, 100 * 16 / 2);
        assert!(queue.waiting[&None].len() <= 6 * 30, "callers that have gone are kept");
    }
}
