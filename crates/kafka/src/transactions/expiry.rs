//! What a shard's coordinator does for transactional ids unasked.

use std::sync::Arc;

use futures::{StreamExt, stream};

use super::coordinator::Held;
use super::rows::StoredId;
use crate::broker::Broker;
use crate::coordinators::Shard;
use crate::tuning::{CALL_DEADLINE, LOOKUPS_AT_ONCE, TRANSACTION_SWEEP_INTERVAL, TRANSACTIONAL_IDS_KEPT_FOR};

/// Finishes the endings that were given up, aborts what has timed out, and forgets idle ids.
pub async fn attend(broker: &Broker, shard: &Arc<Shard>) {
    loop {
        let now = broker.env.wall_clock();
        let is_due = |row: &StoredId| {
            row.is_ending() || row.has_timed_out(now) || row.changed_at + TRANSACTIONAL_IDS_KEPT_FOR <= now
        };
        let due = {
            let tables = shard.tables();
            Vec::from_iter(
                tables.transactional_ids.iter().filter(|(_, row)| is_due(row)).map(|it| it.0.clone()),
            )
        };
        let expire = |id: String| async move {
            let expire = async { Held::take(broker, shard.clone(), &id).await?.expire().await };
            if let Some(Err(failure)) = broker.env.timeout(CALL_DEADLINE, Box::pin(expire)).await {
                tracing::debug!(id, ?failure, "cannot end a transaction yet");
            }
        };
        stream::iter(due).for_each_concurrent(LOOKUPS_AT_ONCE, expire).await;
        broker.env.sleep_roughly(TRANSACTION_SWEEP_INTERVAL).await;
    }
}
