//! Lets a request into the API, and bounds what requests hold: all together, and on a secure host for each client.
//!
//! Nothing waits for room. A request that finds none is told to try again.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::{ClientId, Error, Resource, Result};
use anabranch_registry::QuotaStore;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;

use super::Gateway;
use crate::connections::{Busy, MAX_CONNECTIONS};
use crate::failure::{Answer, Failure};
use crate::guard::{Bearer, mark_busy};

/// What all clients together may hold. Half the connections are left for newcomers, health checks and metrics.
const TOTALS: [(Resource, u64); 3] = [
    (Resource::HttpRequests, MAX_CONNECTIONS as u64 / 2),
    (Resource::HttpReaders, 64),
    (Resource::HttpBodyBytes, 64 << 20),
];

pub struct Limits {
    /// `None` without security.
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
    _busy: Option<Busy>,
}

impl Limits {
    pub fn new(quotas: Option<QuotaStore>) -> Arc<Self> {
        Arc::new(Self { quotas, held: Mutex::default() })
    }
}

/// Goes before every handler. One whose answer outlives it keeps a clone of [`Admitted`] with that answer.
pub async fn admit(State(gateway): State<Arc<Gateway>>, request: Request, next: Next) -> Answer<Response> {
    let (mut parts, body) = request.into_parts();
    let bearer = Bearer::of(&parts).await?;
    let client = bearer.as_ref().map(Bearer::client);
    let (limits, taken) = (gateway.limits.clone(), Mutex::default());
    let admitted = Admitted(Arc::new(Holdings { limits, bearer, client, taken, _busy: mark_busy(&parts) }));
    admitted.take(Resource::HttpRequests, 1)?;
    parts.extensions.insert(admitted.clone());
    Ok(next.run(Request::from_parts(parts, body)).await)
}

impl Admitted {
    pub fn of(request: &Parts) -> &Self {
        request.extensions.get().expect("every request to the API is admitted first")
    }

    /// `None` without security.
    pub fn bearer(&self) -> Option<&Bearer> {
        self.0.bearer.as_ref()
    }

    pub fn take(&self, resource: Resource, amount: u64) -> Result<()> {
        let Holdings { limits, client, taken, .. } = &*self.0;
        let mut held = limits.held.lock();
        let would_hold = |client| held.get(&(resource, client)).unwrap_or(&0) + amount;
        if let (Some(quotas), Some(id)) = (&limits.quotas, client) {
            let limit = quotas.table().limit(*id, resource);
            if would_hold(*client) > limit {
                return Err(Error::OverQuota { resource, limit });
            }
        }
        let (_, total) = TOTALS.into_iter().find(|(it, _)| *it == resource).expect("it is one of HTTP's");
        if would_hold(None) > total {
            return Err(Error::Unavailable(format!("this host is at its limit of {total} {resource}")));
        }
        self.0.accounts().for_each(|account| *held.entry((resource, account)).or_default() += amount);
        *taken.lock().entry(resource).or_default() += amount;
        Ok(())
    }

    pub fn give_back(&self, resource: Resource) {
        self.0.give_back(resource);
    }
}

impl<S: Sync> FromRequestParts<S> for Admitted {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Answer<Self> {
        Ok(Self::of(parts).clone())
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
