//! Lets a request in, and bounds what requests hold: all together, and on a secure node for each client.
//!
//! A request that finds no room is told to try again. What it has taken is held until its answer has been sent,
//! however slowly that is read, and no longer than its token is in force.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{ClientId, Error, Resource, Result, Right, StreamName};
use anabranch_platform::{Env, Task};
use anabranch_registry::QuotaStore;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures::future::{BoxFuture, Shared, pending};
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;

use crate::connections::{Busy, Connection};
use crate::failure::{Answer, Failure};
use crate::guard::Bearer;

/// What all clients together may hold. Half the connections are left for newcomers, health checks and metrics.
const TOTALS: [(Resource, u64); 3] = [
    (Resource::HttpRequests, anabranch_platform::MAX_HTTP_CONNECTIONS as u64 / 2),
    (Resource::HttpReaders, 64),
    (Resource::HttpBodyBytes, 64 << 20),
];
/// An answer this small is part of what any connection costs. Every answer to a change is, so none is lost for want of room.
const UNCOUNTED_ANSWER_BYTES: u64 = 16 << 10;
/// After a revocation, a client that is reading has this long to take the error. Then its connection is closed.
const LAST_WORDS_WITHIN: Duration = Duration::from_secs(2);

pub struct Limits {
    env: Env,
    /// Without them, every client has the built-in defaults.
    quotas: Option<QuotaStore>,
    /// By client, and under `None` in total.
    held: Mutex<BTreeMap<(Resource, Option<ClientId>), u64>>,
}

/// A request that has been let in. All that it has taken is given back when the last clone is dropped.
#[derive(Clone)]
pub struct Admitted(Arc<Holdings>);

struct Holdings {
    limits: Arc<Limits>,
    bearer: Option<Bearer>,
    client: Option<ClientId>,
    taken: Mutex<BTreeMap<Resource, u64>>,
    revoked: Shared<BoxFuture<'static, ()>>,
    _closing: Option<Task>,
    _busy: Option<Busy>,
}

impl Limits {
    pub fn new(env: &Env, quotas: Option<QuotaStore>) -> Arc<Self> {
        Arc::new(Self { env: env.clone(), quotas, held: Mutex::default() })
    }

    fn quota(&self, client: ClientId, resource: Resource) -> u64 {
        self.quotas.as_ref().map_or(resource.info().default, |quotas| quotas.table().limit(client, resource))
    }
}

/// Goes before every handler.
pub async fn admit(State(limits): State<Arc<Limits>>, request: Request, next: Next) -> Answer<Response> {
    let (mut parts, body) = request.into_parts();
    let admitted = Admitted::new(limits, Bearer::of(&parts).await?, parts.extensions.get());
    admitted.take(Resource::HttpRequests, 1)?;
    parts.extensions.insert(admitted.clone());
    let answer = next.run(Request::from_parts(parts, body)).await;
    admitted.give_back(Resource::HttpBodyBytes);
    admitted.charge_for(answer).await.map_err(Failure::harmless)
}

impl Admitted {
    fn new(limits: Arc<Limits>, bearer: Option<Bearer>, connection: Option<&Arc<Connection>>) -> Self {
        let revoked = bearer.as_ref().map_or_else(|| pending().boxed(), |it| it.revoked().boxed()).shared();
        let close_after_revocation = |connection: &Arc<Connection>| {
            let (env, revoked, connection) = (limits.env.clone(), revoked.clone(), connection.clone());
            limits.env.spawn(async move {
                revoked.await;
                env.sleep(LAST_WORDS_WITHIN).await;
                env.count("connection_revoked");
                connection.close();
            })
        };
        Self(Arc::new(Holdings {
            _closing: bearer.as_ref().and(connection).map(close_after_revocation),
            _busy: connection.and_then(Connection::busy),
            client: bearer.as_ref().map(Bearer::client),
            taken: Mutex::default(),
            limits,
            bearer,
            revoked,
        }))
    }

    pub fn of(request: &Parts) -> &Self {
        request.extensions.get().expect("every request that needs a token is admitted first")
    }

    /// `None` without security.
    pub fn bearer(&self) -> Option<&Bearer> {
        self.0.bearer.as_ref()
    }

    /// `None` without security.
    pub fn client(&self) -> Option<ClientId> {
        self.0.client
    }

    /// The store checks rights too, but only once the request has been read, and has cost what it costs.
    pub fn require(&self, right: Right, stream: &StreamName) -> Result<()> {
        self.bearer().map_or(Ok(()), |bearer| bearer.principal.require(right, stream))
    }

    /// Returns once the request's token has been revoked.
    pub fn revoked(&self) -> Shared<BoxFuture<'static, ()>> {
        self.0.revoked.clone()
    }

    pub fn take(&self, resource: Resource, amount: u64) -> Result<()> {
        let Holdings { limits, client, taken, .. } = &*self.0;
        let mut held = limits.held.lock();
        let would_hold = |client| held.get(&(resource, client)).unwrap_or(&0) + amount;
        if let Some(id) = client {
            let limit = limits.quota(*id, resource);
            if would_hold(*client) > limit {
                return Err(Error::OverQuota { resource, limit });
            }
        }
        let (_, total) = TOTALS.into_iter().find(|(it, _)| *it == resource).expect("it is one of HTTP's");
        if would_hold(None) > total {
            return Err(Error::Unavailable(format!("this node is at its limit of {total} {resource}")));
        }
        self.0.accounts().for_each(|account| *held.entry((resource, account)).or_default() += amount);
        *taken.lock().entry(resource).or_default() += amount;
        Ok(())
    }

    /// Takes what the request lacks of `amount`. That counts as at most a default quota, so that it fits when it is alone.
    pub fn take_up_to(&self, resource: Resource, amount: u64) -> Result<()> {
        match amount.min(resource.info().default).saturating_sub(self.taken(resource)) {
            0 => Ok(()),
            lacking => self.take(resource, lacking),
        }
    }

    pub fn give_back(&self, resource: Resource) {
        self.0.give_back(resource);
    }

    fn taken(&self, resource: Resource) -> u64 {
        self.0.taken.lock().get(&resource).copied().unwrap_or(0)
    }

    async fn charge_for(self, answer: Response) -> Result<Response> {
        let (head, body) = answer.into_parts();
        let body = match body.size_hint().exact() {
            Some(..=UNCOUNTED_ANSWER_BYTES) => body,
            Some(bytes) => {
                // A reader has been charged for its page.
                if self.taken(Resource::HttpReaders) == 0 {
                    self.take_up_to(Resource::HttpBodyBytes, bytes)?;
                }
                self.keep_with(axum::body::to_bytes(body, usize::MAX).await.expect("it is in memory")).into()
            }
            None => Body::from_stream(body.into_data_stream().map_ok(move |chunk| self.keep_with(chunk))),
        };
        Ok(Response::from_parts(head, body))
    }

    fn keep_with(&self, unsent: Bytes) -> Bytes {
        Bytes::from_owner(Unsent(unsent, self.clone()))
    }
}

struct Unsent(Bytes, #[expect(dead_code, reason = "it is given back when dropped")] Admitted);

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl<S: Sync> FromRequestParts<S> for Admitted {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Answer<Self> {
        Ok(Self::of(parts).clone())
    }
}

/// Proof that the request may see the whole cluster.
pub struct Observer;

impl<S: Sync> FromRequestParts<S> for Observer {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Answer<Self> {
        Admitted::of(parts).bearer().map_or(Ok(()), |bearer| bearer.principal.require_monitor())?;
        Ok(Self)
    }
}

impl Holdings {
    fn accounts(&self) -> impl Iterator<Item = Option<ClientId>> {
        self.client.into_iter().map(Some).chain([None])
    }

    fn give_back(&self, resource: Resource) {
        let Some(amount) = self.taken.lock().remove(&resource) else { return };
        let mut held = self.limits.held.lock();
        for key in self.accounts().map(|account| (resource, account)) {
            match held.get(&key).unwrap_or(&0) - amount {
                0 => held.remove(&key),
                left => held.insert(key, left),
            };
        }
    }
}

impl Drop for Holdings {
    fn drop(&mut self) {
        TOTALS.into_iter().for_each(|(resource, _)| self.give_back(resource));
    }
}
