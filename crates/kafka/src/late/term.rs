//! A *term* is a stretch of time in which a listener has run without a pause, and its host has not been cut off.
//!
//! No connection outlasts its term. That drops the requests which waited while their clients went on elsewhere, and makes
//! the other clients ask which broker to use now.
//!
//! | a term ends when | the next begins |
//! | --- | --- |
//! | the listener has been paused for as long as a client waits | once the connections that came meanwhile have been dropped |
//! | its host is cut off, and reaches no container | when that is over. All that it could tell a client is out of date |
//!
//! A host that leaves the routes, because it is drained or sick, can still tell clients where to go. So its *departure* closes
//! each connection only once that is idle.
//!
//! A listener that is only busy has not paused, since its clock ticks ahead of its other work. Nor does a term depend on the
//! controller.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use anabranch_platform::Env;
use anabranch_wire::routes::Routes;
use futures::FutureExt;
use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::broker::Broker;
use crate::tuning::*;

pub struct Term {
    env: Env,
    number: watch::Sender<u64>,
    departed: Notify,
    state: Mutex<State>,
}

struct State {
    /// When the listener was last seen to run.
    seen_at: Instant,
    /// When the last gap in that began and ended, however short of a pause it was.
    last_stall: (Instant, Instant),
    begins_at: Instant,
    is_cut_off: bool,
}

impl Term {
    pub fn new(env: &Env) -> Self {
        let now = env.now();
        let state = State { seen_at: now, last_stall: (now, now), begins_at: now, is_cut_off: false };
        Self { env: env.clone(), number: watch::Sender::new(0), departed: Notify::new(), state: state.into() }
    }

    /// The number of the term that a new connection belongs to, if there is one.
    pub fn present(&self) -> Option<u64> {
        let (now, state) = (self.note_running(), self.state.lock());
        (!state.is_cut_off && now >= state.begins_at).then(|| *self.number.borrow())
    }

    /// `work` takes no step after the term has ended, even if it is the first to run after a pause.
    pub async fn within<T>(&self, number: u64, work: impl Future<Output = T>) -> Option<T> {
        let mut numbers = self.number.subscribe();
        let (mut work, mut ended) = (pin!(work), pin!(numbers.wait_for(|it| *it != number).map(drop)));
        let step = |context: &mut Context<'_>| {
            self.note_running();
            match ended.poll_unpin(context).is_ready() || *self.number.borrow() != number {
                true => Poll::Ready(None),
                false => work.as_mut().poll(context).map(Some),
            }
        };
        std::future::poll_fn(step).await
    }

    /// The earliest time at which a request that is read now may have reached this machine.
    pub fn earliest_arrival(&self) -> Instant {
        let (now, (began, ended)) = (self.note_running(), self.state.lock().last_stall);
        if now < ended + TERM_TICK { began } else { now }
    }

    pub async fn next_departure(&self) {
        self.departed.notified().await;
    }

    pub async fn tick(&self) {
        loop {
            self.env.sleep_roughly(TERM_TICK).await;
            self.note_running();
        }
    }

    fn note_running(&self) -> Instant {
        let (mut state, now) = (self.state.lock(), self.env.now());
        let last = std::mem::replace(&mut state.seen_at, now);
        if now >= last + 2 * TERM_TICK {
            state.last_stall = (last, now);
        }
        if now >= last + LONGEST_PAUSE {
            state.begins_at = now + BACKLOG_DROPPED_FOR;
            self.end("the listener has been paused");
        }
        now
    }

    fn set_cut_off(&self, is_cut_off: bool) {
        if !std::mem::replace(&mut self.state.lock().is_cut_off, is_cut_off) && is_cut_off {
            self.end("the host is cut off from the cluster");
        }
    }

    fn end(&self, why: &str) {
        tracing::warn!(why, "closing the connections of Kafka's clients");
        self.env.count("kafka_term_ended");
        self.number.send_modify(|number| *number += 1);
    }
}

/// Ends terms by what the listener's own host knows.
pub async fn watch_host(broker: Arc<Broker>) {
    let Broker { env, client, settings, term, .. } = &*broker;
    let is_listed = |routes: &Routes| routes.hosts.iter().any(|(host, _)| *host == settings.host);
    let mut routes = Routes::default();
    loop {
        let Ok(news) = client.watch_routes_at(&settings.host, routes.version).await else {
            env.sleep_roughly(TERM_TICK).await;
            continue;
        };
        let was_listed = is_listed(&routes);
        routes = news.routes.unwrap_or(routes);
        if was_listed != is_listed(&routes) {
            // Clients that come back are to hear of the new leaders.
            env.timeout(REFRESH_PATIENCE, broker.brokers.current()).await;
        }
        if was_listed && !is_listed(&routes) {
            term.departed.notify_waiters();
        }
        term.set_cut_off(news.is_cut_off && !reaches_a_container(&broker, &routes).await);
        env.sleep(SHORTEST_REFRESH_INTERVAL).await;
    }
}

/// Most hosts are also silent to one that has outlived them, and that goes on serving.
async fn reaches_a_container(Broker { env, client, settings, .. }: &Broker, routes: &Routes) -> bool {
    let (own, others): (Vec<_>, Vec<_>) = routes.hosts.iter().partition(|(host, _)| *host == settings.host);
    let others = others.iter().cycle().skip(env.random() as usize % others.len().max(1));
    let hosts = own.iter().chain(others.take(HOSTS_ASKED_WHEN_CUT_OFF));
    let reach = |container| async move {
        while client.reach_container(container).await.is_err() {
            env.sleep(TERM_TICK).await;
        }
        Ok::<_, ()>(())
    };
    let tries = Vec::from_iter(hosts.flat_map(|(_, all)| all.first()).map(|it| reach(*it).boxed()));
    !tries.is_empty() && env.timeout(CUT_OFF_PATIENCE, select_ok(tries)).await.is_some()
}
