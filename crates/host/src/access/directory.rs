//! Which stream a segment is in, and whose a transaction is. Neither ever changes, so the controller is asked once.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::{ClientId, ClientName, Result, StreamName, TxnId};
use anabranch_wire::calls::control::{GetOwner, Identify};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::fair_lock::FairLock;
use crate::forward::Forwarder;
use crate::tuning::DIRECTORY_ENTRIES;

pub(super) struct Directory {
    forwarder: Arc<Forwarder>,
    names: Mutex<FxHashMap<Identify, StreamName>>,
    /// After a scale every client comes with a new segment at once, and one answer serves them all.
    asking: FairLock,
    owners: Mutex<BTreeMap<TxnId, Option<ClientName>>>,
}

impl Directory {
    pub fn new(forwarder: Arc<Forwarder>) -> Self {
        Self { forwarder, names: Mutex::default(), asking: Default::default(), owners: Mutex::default() }
    }

    pub fn knows(&self, part: Identify) -> bool {
        self.names.lock().contains_key(&part)
    }

    pub async fn stream(&self, asker: ClientId, part: Identify) -> Result<StreamName> {
        let known = || self.names.lock().get(&part).cloned();
        if let Some(name) = known() {
            return Ok(name);
        }
        let _turn = self.asking.lock(asker).await;
        if let Some(name) = known() {
            return Ok(name);
        }
        let found = self.forwarder.leader()?.call(&part).await?;
        let mut names = self.names.lock();
        if names.len() >= DIRECTORY_ENTRIES {
            names.clear();
        }
        let parts = found.segments.into_iter().map(Identify::Segment).chain([part]);
        names.extend(parts.map(|part| (part, found.name.clone())));
        Ok(found.name)
    }

    pub async fn owner(&self, txn: TxnId) -> Result<Option<ClientName>> {
        if let Some(owner) = self.owners.lock().get(&txn) {
            return Ok(owner.clone());
        }
        let owner = self.forwarder.leader()?.call(&GetOwner { txn }).await?;
        let mut owners = self.owners.lock();
        if owners.len() >= DIRECTORY_ENTRIES {
            owners.pop_first();
        }
        owners.insert(txn, owner.clone());
        Ok(owner)
    }
}
