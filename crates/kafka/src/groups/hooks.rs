//! Where groups meet transactions.
//!
//! Kafka Streams restores a task's state up to its changelog's end, and only then asks where its input goes on. In Kafka
//! that end includes open transactions, so the restore waits for them. Here it does not. A last owner's commit that came
//! in between would move the input past records whose effect the state lacks. So no assignment is handed out while a
//! transaction from before it can still commit:
//!
//! | the transaction's consumer | the transaction |
//! | --- | --- |
//! | is still a member | is waited for, if it has sent offsets of a partition that another member now gets |
//! | is gone | is doomed, even without offsets, since a punctuation changes state and sends none |
//!
//! No other is waited for, since a client may end its transaction only once its own rebalance is over.
//! A member is tied to its producer by the offsets that it has sent. Offsets that name no member count as those of the one that
//! has their partition. A thread of Streams may punctuate before it has sent any, so its transactional id is also worked out
//! from what it joined with, and that is fenced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_client::TxnStatus;
use anabranch_model::TxnId;
use futures::future::try_join_all;
use kafka_protocol::ResponseError as Code;
use serde::{Deserialize, Serialize};

use super::StoredMember;
use super::subscription::{assigned_partitions, streams_transactional_id};
use crate::broker::Broker;
use crate::coordinators::{Change, Shard, Tables, Turn};
use crate::failure::{Failure, Outcome};
use crate::transactions::{Tie, remote};
use crate::tuning::{CALL_DEADLINE, MAX_ID_BYTES};

/// Under a group's id and a transactional id: the last transaction in which that has sent the group's offsets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SentOffsets {
    pub txn: TxnId,
    /// The producer's, as its coordinator knows it.
    pub instance: u64,
    /// It is empty if they are no member's. Otherwise the row stays for as long as the member does.
    pub member: String,
    /// It is not used, and is kept so that the row's layout stays the same.
    pub connection: (u64, u64),
    /// It is emptied once the transaction is known to be over.
    pub pending: BTreeSet<(String, i32)>,
}

type Sent = ((String, String), SentOffsets);

impl Tables {
    pub fn sent_to(&self, group: &str) -> impl Iterator<Item = (&(String, String), &SentOffsets)> {
        let from_first = self.sent_offsets.range((group.to_owned(), String::new())..);
        from_first.take_while(move |(key, _)| key.0 == group)
    }
}

fn rows(shard: &Shard, group: &str, keep: impl Fn(&SentOffsets) -> bool) -> Vec<Sent> {
    let tables = shard.tables();
    tables.sent_to(group).filter(|(_, row)| keep(row)).map(|(key, row)| (key.clone(), row.clone())).collect()
}

/// The lock of one row, so that a group's producers do not wait for each other's writes.
pub async fn lock(shard: &Arc<Shard>, (group, id): &(String, String)) -> Turn {
    shard.lock(&format!("{group}\0{id}")).await
}

/// Comes before any assignment is stored or handed out, and before the members that are `gone` are forgotten.
///
/// By then they fail [`require_generation`](super::Group::require_generation), as do those of earlier generations, and the tables have
/// all that was written under the group's lock. After a failure it is called again.
pub async fn before_assignment(
    broker: &Arc<Broker>,
    shard: &Arc<Shard>,
    group: &str,
    members: &[StoredMember],
    gone: &[StoredMember],
) -> Outcome<()> {
    try_join_all(gone.iter().map(|member| doom_streams_thread(broker, group, member))).await?;
    let is_gone = |row: &SentOffsets| gone.iter().any(|member| member.id == row.member);
    let moving = senders_of_moving_partitions(&rows(shard, group, |row| !row.member.is_empty()), members);
    let in_the_way = rows(shard, group, |row| is_gone(row) || moving.contains(&row.member));
    try_join_all(in_the_way.iter().map(|sent| settle(broker, shard, sent, is_gone(&sent.1)))).await.map(drop)
}

async fn doom_streams_thread(broker: &Broker, group: &str, member: &StoredMember) -> Outcome<()> {
    match streams_transactional_id(group, member).filter(|id| id.len() <= MAX_ID_BYTES) {
        Some(id) => remote::doom(broker, &id, Tie::NamedBy(member.actor.clone())).await,
        None => Ok(()),
    }
}

/// The members that have offsets pending for a partition which another is assigned, or may be.
fn senders_of_moving_partitions(sent: &[Sent], members: &[StoredMember]) -> BTreeSet<String> {
    let mut senders = BTreeMap::<_, Vec<_>>::new();
    for (_, row) in sent {
        for (topic, index) in &row.pending {
            senders.entry((topic.as_bytes(), *index)).or_default().push(&row.member);
        }
    }
    let mut moving = BTreeSet::new();
    for member in members {
        let Some(topics) = assigned_partitions(member.assignment.clone()) else {
            return sent.iter().map(|(_, row)| row.member.clone()).collect();
        };
        let partitions =
            topics.iter().flat_map(|(topic, all)| all.iter().map(move |index| (&topic[..], *index)));
        let of_own = partitions.flat_map(|partition| senders.get(&partition).into_iter().flatten());
        moving.extend(of_own.filter(|sender| ***sender != member.id).map(|sender| (*sender).clone()));
    }
    moving
}

async fn settle(broker: &Broker, shard: &Arc<Shard>, sent: &Sent, is_gone: bool) -> Outcome<()> {
    let ((_, id), row) = sent;
    if is_gone {
        let tie = Tie::LastSentIn { instance: row.instance, txn: row.txn, member: row.member.clone() };
        remote::doom(broker, id, tie).await?;
        return replace(shard, sent, None).await;
    }
    if !row.pending.is_empty() {
        // Whether it gives a commit, an abort or an error, the outcome is asked for next.
        broker.client.wait_until_readable(row.txn).await.ok();
        if !clear_if_over(broker, shard, sent).await? {
            return Err(Failure::new(Code::RebalanceInProgress, "a member's transaction is still open"));
        }
    }
    Ok(())
}

/// Afterwards the tables have the offsets of every transaction that had been answered, and those are no longer pending.
pub async fn catch_up(broker: &Broker, shard: &Arc<Shard>, group: &str) -> Outcome<()> {
    let pending = rows(shard, group, |row| !row.pending.is_empty());
    let cleared = try_join_all(pending.iter().map(|sent| clear_if_over(broker, shard, sent)));
    let unknown =
        || Failure::new(Code::CoordinatorLoadInProgress, "a transaction's outcome is not known yet");
    broker.env.timeout(CALL_DEADLINE, cleared).await.ok_or_else(unknown)?.map(drop)
}

/// So that a group whose producers have stopped can expire.
pub async fn attend(broker: &Broker, shard: &Arc<Shard>) {
    loop {
        broker.env.sleep_roughly(broker.settings.upkeep_interval).await;
        let groups = BTreeSet::from_iter(shard.tables().sent_offsets.keys().map(|(group, _)| group.clone()));
        for group in groups {
            catch_up(broker, shard, &group).await.ok();
        }
    }
}

/// The controller calls it committed only once it is merged everywhere.
async fn clear_if_over(broker: &Broker, shard: &Arc<Shard>, sent @ (_, row): &Sent) -> Outcome<bool> {
    let unknown = |error| Failure::new(Code::CoordinatorLoadInProgress, error);
    let status = broker.client.outcome(row.txn).await.map_err(unknown)?;
    if !matches!(status, TxnStatus::Committed(_) | TxnStatus::Aborted(_) | TxnStatus::Forgotten) {
        return Ok(false);
    }
    let cleared = (!row.member.is_empty()).then(|| SentOffsets { pending: BTreeSet::new(), ..row.clone() });
    replace(shard, sent, cleared).await.map(|()| true)
}

/// Unless another transaction has taken its place. Either write is read back behind all that this one has merged.
async fn replace(shard: &Arc<Shard>, (key, old): &Sent, new: Option<SentOffsets>) -> Outcome<()> {
    let turn = lock(shard, key).await;
    if shard.tables().sent_offsets.get(key).is_none_or(|row| (row.txn, &row.member) != (old.txn, &old.member))
    {
        return Ok(());
    }
    turn.write(vec![new.map_or(Change::delete::<SentOffsets>(key), |row| Change::put(key, &row))]).await
}

/// Whether a transaction may yet change this committed offset.
pub fn is_pending(tables: &Tables, group: &str, topic: &str, partition: i32) -> bool {
    let key = (topic.to_owned(), partition);
    tables.sent_to(group).any(|(_, row)| row.pending.contains(&key))
}

/// Whether a transaction may yet change any of them. Such a group is not deleted.
pub fn has_pending(tables: &Tables, group: &str) -> bool {
    tables.sent_to(group).any(|(_, row)| !row.pending.is_empty())
}
