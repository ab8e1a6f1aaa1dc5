//! What a shard's coordinator does for transactional ids unasked.

use std::sync::Arc;

use anabranch_model::Timestamp;
use futures::{StreamExt, stream};

use super::coordinator::Held;
use crate::broker::Broker;
use crate::coordinators::{Shard, Tables};
use crate::idle_times::IdleTimes;
use crate::tuning::{CALL_DEADLINE, LOOKUPS_AT_ONCE, TRANSACTION_SWEEP_INTERVAL, UPKEEPS_PER_GROUP_SWEEP};

pub async fn attend(broker: &Broker, shard: &Arc<Shard>) {
    tokio::join!(end_transactions(broker, shard), forget_idle_ids(broker, shard));
}

/// Finishes the endings that were given up, and aborts what has timed out.
async fn end_transactions(broker: &Broker, shard: &Arc<Shard>) {
    loop {
        let now = broker.client.checked_time_bounds().await.earliest;
        let due = {
            let tables = shard.tables();
            let due =
                tables.transactional_ids.iter().filter(|(_, row)| row.is_ending() || row.has_timed_out(now));
            Vec::from_iter(due.map(|(id, _)| (id.clone(), None)))
        };
        expire(broker, shard, due).await;
        broker.env.sleep_roughly(TRANSACTION_SWEEP_INTERVAL).await;
    }
}

async fn forget_idle_ids(broker: &Broker, shard: &Arc<Shard>) {
    let Broker { env, settings, client, .. } = broker;
    let ids = |tables: &Tables| {
        Vec::from_iter(tables.transactional_ids.iter().map(|(id, row)| (id.clone(), row.changed_at)))
    };
    let mut idle_times = {
        let tables = shard.tables();
        IdleTimes::at_load(&tables, ids(&tables), env.now())
    };
    loop {
        env.sleep_roughly(settings.upkeep_interval * UPKEEPS_PER_GROUP_SWEEP).await;
        let earliest = client.checked_time_bounds().await.earliest;
        idle_times.update(ids(&shard.tables()), env.now());
        let idle = idle_times.idle_for(settings.transactional_ids_kept_for, env.now(), earliest);
        expire(broker, shard, idle.into_iter().map(|(id, stamp)| (id, Some(stamp))).collect()).await;
    }
}

/// An id that is idle comes with the time of its last change.
async fn expire(broker: &Broker, shard: &Arc<Shard>, ids: Vec<(String, Option<Timestamp>)>) {
    let expire = |(id, idle_since): (String, _)| async move {
        let expire = async { Held::take(broker, shard.clone(), &id).await?.expire(idle_since).await };
        if let Some(Err(failure)) = broker.env.timeout(CALL_DEADLINE, Box::pin(expire)).await {
            tracing::debug!(id, ?failure, "cannot end a transaction yet");
        }
    };
    stream::iter(ids).for_each_concurrent(LOOKUPS_AT_ONCE, expire).await;
}
