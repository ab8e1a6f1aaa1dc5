//! Makes a partition's end wait for the transactions that are about to commit there.
//!
//! A program that has given up waiting for its commit loads its state again, up to its changelog's end, and then asks where
//! its input goes on. If the commit came in between, the state would lack that transaction's input for good.
//!
//! A transaction is *pending* once it has been told to commit. In a changelog of Kafka Streams it is so once it has offsets,
//! since its EndTxn may be on its way. Other programs may send offsets long before they commit. No earlier one is waited for,
//! since Streams asks for every changelog's end in a rebalance, on a thread that has a transaction open.

use std::collections::BTreeSet;

use anabranch_model::{Error, Level, TxnId};
use anabranch_records::Partition;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

use super::remote;
use super::rows::{PartitionId, Stage, StoredTxn};
use crate::broker::Broker;
use crate::failure::{Failure, Outcome};
use crate::tuning::PENDING_CHECKED_EVERY;

#[derive(Serialize, Deserialize)]
pub struct FindPending {
    /// The numbers of the shards that the listener is taken to coordinate.
    pub shards: Vec<u32>,
    pub partitions: BTreeSet<PartitionId>,
}

pub fn is_changelog(topic: &str) -> bool {
    topic.ends_with("-changelog")
}

/// Returns once each transaction that was pending in these partitions can be read, or can no longer commit.
pub async fn await_pending(broker: &Broker, partitions: BTreeSet<PartitionId>) -> Outcome<()> {
    if partitions.is_empty() || !broker.env.level().is_at_least(Level(4)) {
        return Ok(());
    }
    let mut pending = find(broker, &partitions).await?;
    while !pending.is_empty() {
        let is_over = async |txn: &TxnId| {
            matches!(broker.client.wait_until_readable(*txn).await, Ok(_) | Err(Error::Aborted { .. }))
        };
        let mut pause = broker.env.sleep(PENDING_CHECKED_EVERY);
        tokio::select! {
            biased;
            true = async { !join_all(pending.iter().map(is_over)).await.contains(&false) } => break,
            () = &mut pause => {}
        }
        // The store does not know of a transaction that has been doomed.
        pending = &pending & &find(broker, &partitions).await?;
    }
    Ok(())
}

async fn find(broker: &Broker, partitions: &BTreeSet<PartitionId>) -> Outcome<BTreeSet<TxnId>> {
    let ask = |(listener, shards): (_, Vec<Partition>)| {
        let shards = shards.into_iter().map(Partition::index).collect();
        remote::find_pending(broker, listener, FindPending { shards, partitions: partitions.clone() })
    };
    let found = async { try_join_all(broker.coordinators.by_leader().await?.into_iter().map(ask)).await };
    let unknown =
        |_| Failure::try_again("it is not known yet whether a transaction is committing to the partition");
    Ok(found.await.map_err(unknown)?.into_iter().flatten().collect())
}

pub(super) async fn own_pending(broker: &Broker, request: &FindPending) -> Outcome<Vec<TxnId>> {
    let is_pending = |txn: &&StoredTxn| {
        let has_offsets = txn.stage == Stage::Open && !txn.shards.is_empty();
        let is_in_the_way = |(partition, _): (PartitionId, _)| {
            request.partitions.contains(&partition)
                && (txn.stage == Stage::Committing || is_changelog(&txn.topics[&partition.0].0))
        };
        (txn.stage == Stage::Committing || has_offsets) && txn.partitions().any(is_in_the_way)
    };
    let in_shard = async |number: &u32| {
        let shard = broker.coordinators.shard_numbered(*number).await?;
        shard.confirm().await?;
        let tables = shard.tables();
        let last = tables.transactional_ids.values().filter_map(|row| row.last.as_ref());
        Outcome::Ok(Vec::from_iter(last.filter(is_pending).map(|txn| txn.id)))
    };
    Ok(try_join_all(request.shards.iter().map(in_shard)).await?.concat())
}
