//! What a rebuild of the registry needs of long-term storage and of the containers' logs. It changes neither.
//!
//! The storage is the one witness that is not on the log servers' disks. Its objects show whether all of those have gone back.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_ledger::LogClient;
use anabranch_ledger::rebuild::{Holdings, Rediscovered, rediscover};
use anabranch_model::{ClusterId, ContainerId, LogId, OrderNumber, Result};
use anabranch_platform::Env;
use anabranch_registry::Restoration;
use anabranch_registry::records::Badge;
use anabranch_storage::LongTerm;

use super::foreign::ForeignObjects;
use super::gc::objects_in_use;
use super::object::ObjectName;
use crate::state::State;
use crate::storage_identity::badge::Badged;

/// A cluster's part of long-term storage.
pub struct FoundStorage {
    storage: Badged,
    /// The newest that is in every place.
    pub badge: Badge,
}

pub struct ContainerFindings {
    pub orders: OrderNumber,
    /// One that the log, as it has been found, cannot have made.
    pub later_object: Option<String>,
    /// The beginning of the name of one that the log refers to.
    pub missing_object: Option<String>,
}

impl FoundStorage {
    /// `None` if it is not this cluster's.
    pub async fn find(env: &Env, storage: Arc<dyn LongTerm>, cluster: ClusterId) -> Result<Option<Self>> {
        let storage = Badged::new(env, storage, cluster);
        Ok(storage.go_by_newest_badge().await?.map(|badge| Self { storage, badge }))
    }

    /// `anabranch restore` deletes them once every log has begun with its own.
    pub async fn has_seeds(&self) -> Result<bool> {
        Ok(!self.storage.list(Restoration::SEEDS).await?.is_empty())
    }

    pub async fn examine_log(
        &self,
        logs: &LogClient,
        id: ContainerId,
        holdings: &Holdings,
    ) -> Result<Rediscovered<ContainerFindings>> {
        let found = rediscover(logs, LogId::Container(id), holdings, State::oldest_body).await?;
        let (state, listed) = (&found.state, ObjectName::list(&self.storage, id).await?);
        let later_object = ForeignObjects::first_after(found.log.end, state, &self.storage, &listed).await?;
        let recorded =
            BTreeSet::from_iter(listed.iter().filter(|it| it.0.is_recorded(state)).map(|it| it.0.id()));
        let missing = objects_in_use(state).objects().find(|it| !recorded.contains(it));
        Ok(found.map(|state| ContainerFindings {
            orders: state.obeyed(),
            later_object: later_object.map(|name| name.to_string()),
            missing_object: missing.map(|object| ObjectName::stem(id, object)),
        }))
    }
}
