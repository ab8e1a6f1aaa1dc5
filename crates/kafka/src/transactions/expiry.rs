//! What a shard's coordinator does for transactional ids unasked.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::{Timestamp, TxnId};
use futures::{StreamExt, stream};

use super::coordinator::Held;
use crate::broker::Broker;
use crate::coordinators::{Shard, Tables};
use crate::idle_times::IdleTimes;
use crate::tuning::{CALL_DEADLINE, LOOKUPS_AT_ONCE, TRANSACTION_SWEEP_INTERVAL, UPKEEPS_PER_GROUP_SWEEP};

/// What a sweep has found of an id. It counts only if that is still so once the id is locked.
#[derive(PartialEq, Eq)]
pub(super) enum Overdue {
    /// `None` for one that was already ending.
    Transaction(Option<TxnId>),
    IdleSince(Timestamp),
}

pub async fn attend(broker: &Broker, shard: &Arc<Shard>) {
    tokio::join!(end_transactions(broker, shard), forget_idle_ids(broker, shard));
}

/// Finishes the endings that were given up, and aborts what has timed out.
///
/// While the hosts' clocks disagree the dates alone would be late, so it also counts for how long it has seen each one open.
async fn end_transactions(broker: &Broker, shard: &Arc<Shard>) {
    let mut first_seen = BTreeMap::new();
    loop {
        let (earliest, now) = (broker.client.checked_time_bounds().await.earliest, broker.env.now());
        let (mut due, before) = (Vec::new(), std::mem::take(&mut first_seen));
        for (id, row) in shard.tables().transactional_ids.iter() {
            let time = row.open().map_or(earliest, |txn| {
                let seen = *first_seen.entry(txn.id).or_insert(*before.get(&txn.id).unwrap_or(&now));
                earliest.max(txn.began_at + (now - seen))
            });
            if row.is_ending() || row.has_timed_out(time) {
                due.push((id.clone(), Overdue::Transaction(row.open().map(|txn| txn.id))));
            }
        }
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
        expire(broker, shard, idle.into_iter().map(|(id, stamp)| (id, Overdue::IdleSince(stamp))).collect())
            .await;
    }
}

async fn expire(broker: &Broker, shard: &Arc<Shard>, ids: Vec<(String, Overdue)>) {
    let expire = |(id, overdue): (String, _)| async move {
        let expire = async { Held::take(broker, shard.clone(), &id).await?.expire(overdue).await };
        if let Some(Err(failure)) = broker.env.timeout(CALL_DEADLINE, Box::pin(expire)).await {
            tracing::debug!(id, ?failure, "cannot end a transaction yet");
        }
    };
    stream::iter(ids).for_each_concurrent(LOOKUPS_AT_ONCE, expire).await;
}
