//! A [`Backend`] that gives a process no answer from a registry that is not known to be its own.
//!
//! A session counts if it leads to an incarnation that has counted before. So a connection that merely broke, or a move to
//! another member of etcd that was connected all along, asks nothing of any log server.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::Arc;

use anabranch_model::{Error, Result};
use anabranch_platform::Env;
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::tuning::REQUEST_TIMEOUT;
use crate::{
    Backend, Incarnation, Listing, MemberId, Membership, RegistryFault, RegistryHealth, Revision, Session,
    Swap, Update, Versioned,
};

/// Several times as many as can last at once. One that is forgotten is only checked again.
const KEPT_INCARNATIONS: usize = 32;

/// It lets everything through until [`Gate::close_after`].
pub(crate) struct Gate {
    env: Env,
    pub inner: Arc<dyn Backend>,
    state: Mutex<State>,
    /// Not a `watch`, which wakes in a random order. One task may have many requests waiting, and polls them as they are woken.
    changed: Notify,
}

/// A session that leads to an incarnation which the process has not used.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Stranger {
    pub session: Session,
    incarnation: Incarnation,
}

#[derive(Default)]
struct State {
    /// Of the process's own registry, newest first.
    own: VecDeque<Incarnation>,
    /// The last session that was found to lead to one of those.
    admitted: Option<Session>,
    stranger: Option<Stranger>,
    /// Why that has not been admitted, once it has been checked.
    refusal: Option<RegistryFault>,
}

impl Gate {
    pub fn new(env: &Env, inner: Arc<dyn Backend>) -> Self {
        Self { env: env.clone(), inner, state: Mutex::default(), changed: Notify::new() }
    }

    /// From now on, only the registry that has answered `read` is used. It stays open if the backend cannot name that.
    pub(super) async fn close_after<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let session = self.inner.session();
        let (found, incarnation) = (read.await?, self.inner.serving_incarnation().await?);
        self.require_session(session)?;
        if let Some(incarnation) = incarnation {
            let own = [incarnation].into_iter().chain(self.inner.begun_incarnations()).collect();
            self.change(|state| *state = State { own, admitted: session, ..State::default() });
        }
        Ok(found)
    }

    /// Gives the present session, unless that leads to the process's own registry.
    pub(super) async fn stranger(&self) -> Result<Option<Stranger>> {
        let (admitted, last) = {
            let state = self.state.lock();
            (state.admitted, state.stranger)
        };
        let Some(session) = self.inner.session().filter(|now| admitted.is_some_and(|it| it != *now)) else {
            return Ok(None);
        };
        if last.is_some_and(|it| it.session == session) {
            return Ok(last);
        }
        let incarnation = self.inner.serving_incarnation().await?.expect("the backend has named one before");
        self.require_session(Some(session))?;
        let stranger =
            Some(Stranger { session, incarnation }).filter(|_| !self.state.lock().own.contains(&incarnation));
        self.change(|state| {
            state.refusal.take_if(|_| state.stranger != stranger);
            state.stranger = stranger;
            state.admitted = if stranger.is_none() { Some(session) } else { state.admitted };
        });
        Ok(stranger)
    }

    pub(super) async fn next_stranger(&self, last: Option<Stranger>) -> Stranger {
        self.wait_for(|now| now.is_some() && now != last).await.expect("it has waited for one")
    }

    async fn wait_for(&self, is_wanted: impl Fn(Option<Stranger>) -> bool) -> Option<Stranger> {
        loop {
            // It hears of every change from now on, even before it is polled.
            let changed = self.changed.notified();
            let stranger = self.state.lock().stranger;
            if is_wanted(stranger) {
                return stranger;
            }
            changed.await;
        }
    }

    fn change(&self, edit: impl FnOnce(&mut State)) {
        edit(&mut self.state.lock());
        self.changed.notify_waiters();
    }

    pub(super) fn admit(&self, stranger: Stranger) {
        self.change(|state| {
            state.own.push_front(stranger.incarnation);
            state.own.truncate(KEPT_INCARNATIONS);
            if state.stranger.take_if(|it| it.incarnation == stranger.incarnation).is_some() {
                state.admitted = Some(stranger.session);
                state
                    .refusal
                    .take()
                    .inspect(|_| tracing::info!("the log servers have confirmed the registry"));
            }
        });
    }

    /// For a session that has ended, so that the requests which wait go on to the next.
    pub(super) fn forget(&self, stranger: Stranger) {
        if self.state.lock().stranger.take_if(|it| *it == stranger).is_some() {
            self.changed.notify_waiters();
        }
    }

    /// Each new reason is logged once.
    pub(super) fn refuse(&self, stranger: Stranger, fault: RegistryFault) {
        let mut state = self.state.lock();
        if state.stranger == Some(stranger) && state.refusal.as_ref() != Some(&fault) {
            tracing::warn!("the registry {fault}");
            self.env.count("registry_refused");
            state.refusal = Some(fault);
            drop(state);
            self.changed.notify_waiters();
        }
    }

    /// Waits for a check that is under way, for as long as a request may take. Gives the session.
    async fn enter(&self) -> Result<Option<Session>> {
        loop {
            let session = self.inner.session();
            let stranger = self.stranger().await.map_err(Error::without_effect)?;
            if stranger.is_none() {
                return Ok(session);
            }
            let is_over = self.wait_for(|now| now != stranger);
            if self.env.timeout(REQUEST_TIMEOUT, is_over).await.is_none() {
                let refusal = self.state.lock().refusal.as_ref().map(ToString::to_string);
                let refusal = refusal.unwrap_or("has yet to be confirmed by the log servers".into());
                return Err(Error::Unavailable(format!("the registry {refusal}")));
            }
        }
    }

    /// A backend may send a request on in its next session, so an answer counts only if the first one still lasts.
    async fn pass<T, F: Future<Output = Result<T>>>(&self, request: impl Fn() -> F) -> Result<T> {
        loop {
            let session = self.enter().await?;
            let answer = request().await?;
            if self.require_if_closed(session).is_ok() {
                return Ok(answer);
            }
        }
    }

    fn require_if_closed(&self, session: Option<Session>) -> Result<()> {
        if self.state.lock().admitted.is_some() { self.require_session(session) } else { Ok(()) }
    }

    fn require_session(&self, session: Option<Session>) -> Result<()> {
        crate::backend::require_session(session, self.inner.session())
    }
}

#[async_trait]
impl Backend for Gate {
    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>> {
        self.pass(|| self.inner.get(key)).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>> {
        self.pass(|| self.inner.list(prefix)).await
    }

    async fn list_changes(&self, prefix: &str, since: Revision) -> Result<Listing<Bytes>> {
        self.pass(|| self.inner.list_changes(prefix, since)).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>> {
        self.pass(|| self.inner.swap(key, expected, value.clone())).await
    }

    async fn watch(&self, prefix: &str, since: Revision) -> Result<()> {
        self.enter().await?;
        self.inner.watch(prefix, since).await
    }

    fn follow<'a>(&'a self, prefix: &'a str) -> BoxStream<'a, Result<Update>> {
        let follow = move |session| {
            self.inner
                .follow(prefix)
                .and_then(move |update| ready(self.require_if_closed(session).map(|()| update)))
        };
        stream::once(self.enter()).map_ok(follow).try_flatten().boxed()
    }

    fn session(&self) -> Option<Session> {
        self.inner.session()
    }

    async fn count_writes(&self, prefix: &str) -> Result<Vec<(Bytes, u64)>> {
        self.pass(|| self.inner.count_writes(prefix)).await
    }

    fn health(&self) -> RegistryHealth {
        let (health, state) = (self.inner.health(), self.state.lock());
        let refusal =
            state.refusal.clone().filter(|_| state.stranger.map(|it| it.session) == self.inner.session());
        RegistryHealth { fault: health.fault.or(refusal), ..health }
    }

    async fn probe_members(&self) -> Membership {
        self.inner.probe_members().await
    }

    fn connected_members(&self) -> Vec<MemberId> {
        self.inner.connected_members()
    }

    fn begun_incarnations(&self) -> Vec<Incarnation> {
        self.inner.begun_incarnations()
    }

    fn is_vouched_for_by(&self, lasting: &[Incarnation]) -> bool {
        self.inner.is_vouched_for_by(lasting)
    }

    fn incarnations(&self) -> BoxStream<'_, Incarnation> {
        let ask = move |session| {
            self.inner.incarnations().take_while(move |_| ready(self.require_if_closed(session).is_ok()))
        };
        stream::once(self.enter()).flat_map(stream::iter).flat_map(ask).boxed()
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;
    use futures::stream::FuturesUnordered;

    use super::*;
    use crate::Location;
    use crate::embedded::{self, MemoryStore};

    #[test]
    fn one_tasks_requests_go_on_in_the_order_in_which_they_came() {
        World::run(0, async |world| {
            let (env, node) = (world.env(), world.node("registry"));
            let listener = node.env().listen(&node.address(1)).await.unwrap();
            let store = MemoryStore::default().open(&node.env());
            node.start(async |env| drop(embedded::serve(&env, store, listener).await));
            let registry = Location::Embedded(node.address(1)).connect(&env);
            let gate = &registry.gate;
            gate.get("key").await.unwrap();
            gate.change(|state| state.admitted = Some(Session(u64::MAX)));
            let stranger = gate.stranger().await.unwrap().unwrap();

            let enter = async |number| gate.enter().await.map(|_| number).unwrap();
            let mut requests = FuturesUnordered::from_iter((0..20).map(enter));
            assert_eq!(env.timeout(REQUEST_TIMEOUT / 2, requests.next()).await, None);
            gate.admit(stranger);
            assert_eq!(requests.collect::<Vec<_>>().await, Vec::from_iter(0..20));
        });
    }
}
