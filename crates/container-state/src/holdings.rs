//! How much of one resource each client holds in a container, and whether it may have more.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::{ClientId, Error, QuotaTable, Resource, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::tuning::{BUDGET_BYTES_PER_ENTRY, BUDGET_BYTES_PER_NAME, MIN_ENTRIES};

/// What a container may hold, in total and for each client.
pub struct Limits {
    pub max_writers: usize,
    pub max_shadows: usize,
    /// Of the fullest server that has the container's log.
    pub budget_bytes: u64,
    pub quotas: Option<watch::Receiver<Arc<QuotaTable>>>,
}

/// The limits on one resource for one client.
#[derive(Clone, Copy)]
pub struct Limit {
    resource: Resource,
    pub total: u64,
    /// Callers without a token have none.
    pub quota: Option<u64>,
}

impl Limit {
    pub fn halved(self) -> Self {
        Self { total: self.total / 2, quota: self.quota.map(|quota| quota / 2), ..self }
    }
}

impl Limits {
    pub fn of(&self, client: ClientId, resource: Resource) -> Limit {
        let total = if resource == Resource::Shadows { self.max_shadows } else { self.max_writers };
        let affordable = match resource {
            Resource::NamedWriters => self.budget_bytes / BUDGET_BYTES_PER_NAME,
            _ => self.budget_bytes / BUDGET_BYTES_PER_ENTRY,
        };
        let total = (total as u64).min(affordable.max(MIN_ENTRIES));
        let quotas = self.quotas.as_ref().filter(|_| client != ClientId::default());
        let quota = quotas.map(|quotas| quotas.borrow().limit(client, resource));
        Limit { resource, total, quota }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Holdings {
    /// None is 0.
    clients: BTreeMap<ClientId, u64>,
    total: u64,
}

impl Holdings {
    pub fn of(&self, client: ClientId) -> u64 {
        self.clients.get(&client).copied().unwrap_or(0)
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn clients(&self) -> impl Iterator<Item = (ClientId, u64)> {
        self.clients.iter().map(|(client, held)| (*client, *held))
    }

    /// Something of the client's that counted as `before` now counts as `after`.
    pub fn change(&mut self, client: ClientId, before: u64, after: u64) {
        if before != after {
            self.total = self.total + after - before;
            match self.of(client) + after - before {
                0 => self.clients.remove(&client),
                held => self.clients.insert(client, held),
            };
        }
    }

    /// Whether the client holds as much of `total` as is still free, so that the rest must be kept for others.
    pub fn has_its_share(&self, client: ClientId, total: u64) -> bool {
        self.of(client) >= total.saturating_sub(self.total)
    }

    /// Quotas may add up to more than the total. So a client also gets no more once it holds as much as is still free,
    /// which leaves room for those that hold less.
    pub fn require_room(&self, client: ClientId, Limit { resource, total, quota }: Limit) -> Result<()> {
        let (held, free) = (self.of(client), total.saturating_sub(self.total));
        let advice = "free some, or give its host more --memory and its log servers more --budget";
        match quota {
            Some(limit) if held >= limit => Err(Error::OverQuota { resource, limit }),
            _ if free == 0 => {
                Err(Error::Invalid(format!("a container has {total} {resource} already; {advice}")))
            }
            Some(_) if held >= free => Err(Error::Invalid(format!(
                "this client has {held} {resource} in a container, and the last {free} are kept for others; {advice}"
            ))),
            _ => Ok(()),
        }
    }
}
