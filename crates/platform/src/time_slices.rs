//! Keeps clients' connections from taking a node's thread away from its own work, or from each other.
//!
//! One request costs little, but thousands that are ready at once would all run before the node next looked at its
//! sockets, and it would be found silent. So connections share a slice of time, and then wait in line for the next.
//! Only one of a client's connections is in that line, so opening more wins it nothing. When its turn comes, its
//! other connections get what is left of the slice, so having many loses it nothing either.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use anabranch_model::ClientId;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::Env;

const SLICE: Duration = Duration::from_millis(1);

type Line = tokio::sync::Mutex<()>;

#[derive(Default)]
pub struct TimeSlices {
    line: Arc<Line>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    slice: u64,
    spent: Duration,
    waiting: usize,
    clients: BTreeMap<ClientId, Weak<Client>>,
}

#[derive(Default)]
struct Client {
    line: Line,
    waiting: AtomicUsize,
    /// The head of the shared line, which is kept for the next of its connections, and until when that may use it.
    turn: Mutex<Option<(OwnedMutexGuard<()>, Instant)>>,
}

/// One connection's use of them.
pub struct TimeShare {
    env: Env,
    slices: Arc<TimeSlices>,
    client: Arc<Client>,
    /// The last slice that it waited for. It may use all that is left of that.
    slice: Option<u64>,
}

impl TimeSlices {
    /// A connection whose client is not known waits as a client of its own.
    pub fn share(self: &Arc<Self>, env: &Env, client: Option<ClientId>) -> TimeShare {
        let clients = &mut self.state.lock().clients;
        let client = client.and_then(|id| clients.get(&id)?.upgrade()).unwrap_or_else(|| {
            let new = Arc::default();
            clients.retain(|_, client| client.strong_count() > 0);
            clients.extend(client.map(|id| (id, Arc::downgrade(&new))));
            new
        });
        TimeShare { env: env.clone(), slices: self.clone(), client, slice: None }
    }
}

impl TimeShare {
    /// Polls `work` only in its turn.
    pub async fn run<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            if !self.may_go_on() {
                self.wait().await;
            }
            let began = self.env.now();
            let polled = futures::poll!(&mut work);
            self.slices.state.lock().spent += self.env.now() - began;
            match polled {
                Poll::Ready(output) => return output,
                Poll::Pending => futures::pending!(),
            }
        }
    }

    fn may_go_on(&self) -> bool {
        let state = self.slices.state.lock();
        state.spent < SLICE && (state.waiting == 0 || self.slice == Some(state.slice))
    }

    async fn wait(&mut self) {
        let (TimeSlices { line, state }, client) = (&*self.slices, &*self.client);
        state.lock().waiting += 1;
        client.waiting.fetch_add(1, Relaxed);
        scopeguard::defer! {
            state.lock().waiting -= 1;
            if client.waiting.fetch_sub(1, Relaxed) == 1 {
                client.turn.lock().take();
            }
        }
        let _first_of_its_client = client.line.lock().await;
        let kept = client.turn.lock().take();
        let turn = match kept.filter(|(_, ends)| state.lock().spent < SLICE && self.env.now() < *ends) {
            Some(turn) => turn,
            None => {
                let first_in_line = line.clone().lock_owned().await;
                if state.lock().spent >= SLICE {
                    tokio::task::yield_now().await;
                    let mut state = state.lock();
                    (state.slice, state.spent) = (state.slice + 1, Duration::ZERO);
                }
                (first_in_line, self.env.now() + SLICE)
            }
        };
        *client.turn.lock() = Some(turn);
        self.slice = Some(state.lock().slice);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A hundred connections each make one request that uses up a slice. Gives how many have been served.
    fn flood(env: &Env, slices: &Arc<TimeSlices>, client: Option<ClientId>) -> Arc<AtomicUsize> {
        let served = Arc::new(AtomicUsize::new(0));
        for _ in 0..100 {
            let (clock, mut share, served) = (env.clone(), slices.share(env, client), served.clone());
            let request = async move {
                let end = clock.now() + SLICE;
                while clock.now() < end {}
                served.fetch_add(1, Relaxed);
            };
            env.spawn(async move { share.run(request).await }).detach();
        }
        served
    }

    #[tokio::test]
    async fn the_node_runs_between_requests_that_each_use_up_a_slice() {
        let served = flood(&Env::real(), &Arc::default(), None);
        while served.load(Relaxed) < 100 {
            let before = served.load(Relaxed);
            tokio::task::yield_now().await;
            assert!(served.load(Relaxed) <= before + 2, "{} ran in a row", served.load(Relaxed) - before);
        }
    }

    #[tokio::test]
    async fn a_client_does_not_wait_for_each_of_anothers_connections() {
        let (env, slices) = (Env::real(), Arc::default());
        let served = flood(&env, &slices, Some(ClientId(1)));
        let mut other = slices.share(&env, Some(ClientId(2)));
        let served_first = env.spawn(async move { other.run(async { served.load(Relaxed) }).await }).await;
        assert!(served_first < 10, "{served_first}");
    }

    #[tokio::test]
    async fn a_clients_many_small_requests_do_not_each_wait_for_a_slice_of_anothers() {
        let (env, slices) = (Env::real(), Arc::default());
        let served = flood(&env, &slices, Some(ClientId(1)));
        let request = |_| {
            let mut share = slices.share(&env, Some(ClientId(2)));
            env.spawn(async move { share.run(async {}).await })
        };
        futures::future::join_all((0..100).map(request)).await;
        assert!(served.load(Relaxed) < 50, "they waited for {} slices", served.load(Relaxed));
    }
}
