//! Shares out the connections that a listener has room for.
//!
//! A *stranger* has not yet shown its token. The oldest gives way to a newcomer, so strangers cannot keep a client out.
//! Nor can another client, since each leaves a quarter of what the others have left.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::{ClientName, Resource};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::access::Caller;

pub struct Places {
    most: usize,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    next_number: u64,
    /// One is evicted by dropping its entry.
    strangers: BTreeMap<u64, oneshot::Sender<()>>,
    by_client: BTreeMap<Option<ClientName>, usize>,
}

/// It is given back when dropped.
pub struct Place {
    places: Arc<Places>,
    number: u64,
    client: Option<Option<ClientName>>,
}

impl Taken {
    fn by_clients(&self) -> usize {
        self.by_client.values().sum()
    }
}

impl Places {
    pub fn new(most: usize) -> Arc<Self> {
        Arc::new(Self { most, taken: Mutex::default() })
    }

    pub fn count(&self) -> usize {
        let taken = self.taken.lock();
        taken.strangers.len() + taken.by_clients()
    }

    /// The receiver fails if the stranger is evicted.
    pub fn admit(self: &Arc<Self>) -> Option<(Place, oneshot::Receiver<()>)> {
        let mut taken = self.taken.lock();
        if taken.strangers.len() + taken.by_clients() >= self.most {
            taken.strangers.pop_first()?;
        }
        let (number, (sender, evicted)) = (taken.next_number, oneshot::channel());
        taken.next_number += 1;
        taken.strangers.insert(number, sender);
        Some((Place { places: self.clone(), number, client: None }, evicted))
    }
}

impl Place {
    /// Makes it the caller's, unless that has too many. It can then no longer be evicted.
    pub fn settle(&mut self, caller: &Caller) -> bool {
        let (mut taken, client) = (self.places.taken.lock(), caller.name());
        let (held, free) =
            (taken.by_client.get(&client).copied().unwrap_or(0), self.places.most - taken.by_clients());
        let is_allowed = caller.is_cluster_admin()
            || held < 3 * free.saturating_sub(1)
                && caller.require_quota(Resource::Connections, || held + 1).is_ok();
        let Some(stranger) = taken.strangers.remove(&self.number).filter(|_| is_allowed) else {
            return false;
        };
        stranger.send(()).ok();
        *taken.by_client.entry(client.clone()).or_default() += 1;
        self.client = Some(client);
        true
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut taken = self.places.taken.lock();
        taken.strangers.remove(&self.number);
        if let Some(client) = self.client.take() {
            taken.by_client.entry(client).and_modify(|count| *count -= 1);
            taken.by_client.retain(|_, count| *count > 0);
        }
    }
}
