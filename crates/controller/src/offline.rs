//! Reads the controller's log without leading.

use std::collections::BTreeSet;

use anabranch_ledger::{Log, Replicated, Stopped};
use anabranch_model::ContainerId;

use crate::state::State;

/// Every container that the log knows of.
pub async fn containers_in(log: Log) -> Result<BTreeSet<ContainerId>, Stopped> {
    let replayed = Replicated::<State>::recover(log, &drop).await?;
    Ok(replayed.state().placement.seats.keys().copied().collect())
}
