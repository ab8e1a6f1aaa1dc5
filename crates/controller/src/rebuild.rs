//! What a rebuild of the registry needs of the controller's log.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anabranch_ledger::LogClient;
use anabranch_ledger::rebuild::{Holdings, Rediscovered, rediscover};
use anabranch_model::{ContainerId, LogId, OrderNumber, Result};

use crate::state::State;

/// For each container, how many orders it can have had if neither its log nor the controller's has lost any.
pub type ExpectedOrders = BTreeMap<ContainerId, RangeInclusive<OrderNumber>>;

pub async fn examine_log(logs: &LogClient, holdings: &Holdings) -> Result<Rediscovered<ExpectedOrders>> {
    let found = rediscover::<State>(logs, LogId::Controller, holdings, |_| None).await?;
    Ok(found.map(|State { placement, queues, .. }| {
        let expected =
            |&id| (id, queues.accepted(id)..=queues.get(id).map(|it| it.last()).unwrap_or_default());
        placement.seats.keys().map(expected).collect()
    }))
}
