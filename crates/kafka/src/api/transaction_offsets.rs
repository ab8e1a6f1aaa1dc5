//! TxnOffsetCommit. The offsets go to a shadow of their group's shard, and so appear just when the transaction's records do.

use anabranch_client::Chain;
use anabranch_model::{Level, Right, Segment, TxnId};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::txn_offset_commit_response::{
    TxnOffsetCommitResponsePartition, TxnOffsetCommitResponseTopic,
};
use kafka_protocol::messages::{TxnOffsetCommitRequest, TxnOffsetCommitResponse};

use super::group_offsets::{NewOffsets, look_up};
use super::transactions::code_of;
use super::{Answer, Call};
use crate::broker::Broker;
use crate::coordinators::{Change, Shard, shard_for};
use crate::failure::{Failure, Outcome, error_fields};
use crate::groups::hooks::{self, SentOffsets};
use crate::groups::{self, Group, Identity};
use crate::request::Close;
use crate::topics::Age;
use crate::transactions::{Claim, Enlist, Sender, remote};
use crate::tuning::{CALL_DEADLINE, MAX_TRANSACTION_PARTITIONS, MEMORY_BYTES_PER_ROW};

/// From this version on, the producer has not told its coordinator of the group.
const ADDS_GROUP: i16 = 5;

pub async fn commit(
    call: Call,
    request: TxnOffsetCommitRequest,
) -> Result<Answer<TxnOffsetCommitResponse>, Close> {
    let names = request.topics.iter().map(|topic| topic.name.clone()).collect();
    let (mut offsets, mut outcomes) = (NewOffsets::new(&call, &request.group_id), Vec::new());
    for (asked, topic) in
        request.topics.iter().zip(look_up(&call, names, Some(Right::Read), Age::Current).await)
    {
        for it in &asked.partitions {
            outcomes.push(offsets.add(
                &topic,
                it.partition_index,
                it.committed_offset,
                it.committed_metadata.as_deref(),
            ));
        }
    }
    let late = || Err(Failure::new(Code::CoordinatorLoadInProgress, "the store has not answered in time"));
    let stored = call.broker.env.timeout(CALL_DEADLINE, Box::pin(store(&call, &request, &offsets))).await;
    let code = code_of(&stored.unwrap_or_else(late), false);
    let mut outcomes = outcomes.into_iter();
    let mut answer = |index| {
        let own = error_fields(&outcomes.next().expect("each partition has one")).0;
        TxnOffsetCommitResponsePartition::default()
            .with_partition_index(index)
            .with_error_code(if code == 0 { own } else { code })
    };
    let topics = request.topics.iter().map(|topic| {
        let partitions = topic.partitions.iter().map(|it| answer(it.partition_index)).collect();
        TxnOffsetCommitResponseTopic::default().with_name(topic.name.clone()).with_partitions(partitions)
    });
    Ok(Answer(TxnOffsetCommitResponse::default().with_topics(topics.collect()), None))
}

async fn store(call: &Call, request: &TxnOffsetCommitRequest, offsets: &NewOffsets) -> Outcome<()> {
    let (broker, group) = (&*call.broker, request.group_id.as_str());
    let (shard, place) = (groups::shard_of(broker, group).await?, broker.coordinators.place_of(group).await?);
    let enlist = Enlist {
        claim: Claim::new(&call.caller, request.producer_id.0, request.producer_epoch)?,
        may_add: call.version >= ADDS_GROUP,
        partitions: Vec::new(),
        shard: Some((place.number.index(), place.segment)),
    };
    groups::require_use(&shard, group, &call.caller)?;
    let sender = groups::inspect(&shard, group, |it| {
        // One that names no member may be the lost member itself.
        let member = member_of(it, request).ok().filter(|_| !request.member_id.is_empty())?;
        Some(Sender { age: broker.env.now() - it.synced_at(&member)?, member })
    });
    let (enlisted, _) = remote::enlist(broker, &request.transactional_id, enlist, sender).await?;

    let key = (group.to_owned(), request.transactional_id.to_string());
    let (own_turn, groups_turn) = (hooks::lock(&shard, &key).await, shard.lock(group).await);
    let counted = groups::require_access(&shard, group, &call.caller).await?;
    let member = match groups::inspect(&shard, group, |it| member_of(it, request)) {
        Ok(member) => member,
        Err(failure) => {
            drop(groups_turn);
            return shard.confirm().await.and(Err(failure));
        }
    };
    let mut row = SentOffsets {
        txn: enlisted.txn,
        instance: enlisted.instance,
        connection: (0, 0),
        member,
        pending: offsets.partitions(),
    };
    match shard.tables().sent_offsets.get(&key) {
        Some(old) if old.txn > row.txn => return Err(ending()),
        Some(old) if old.txn == row.txn => row.pending.extend(old.pending.iter().cloned()),
        _ => {}
    }
    if row.pending.len() > MAX_TRANSACTION_PARTITIONS {
        return Err(Failure::new(Code::InvalidCommitOffsetSize, "it commits too much in one transaction"));
    }
    let is_new = !shard.tables().sent_offsets.contains_key(&key);
    let changes = offsets.changes(&shard, if is_new { MEMORY_BYTES_PER_ROW } else { 0 })?;
    if changes.is_empty() {
        return Ok(());
    }
    let first_row = groups::first_row(&shard, group, &call.caller).map(|row| groups_turn.write(vec![row]));
    let noted = own_turn.write(vec![Change::put(&key, &row)]);
    drop((first_row, counted, groups_turn, own_turn));
    noted.await?;

    append(broker, (&shard, group), (enlisted.txn, enlisted.shard.expect("it was asked for")), &changes).await
}

/// A plain commit also replaces what open transactions have sent for its partitions, or they would move its offsets back.
pub(super) async fn replace_pending(
    broker: &Broker,
    shard: &Shard,
    group: &str,
    offsets: &NewOffsets,
) -> Outcome<()> {
    let in_the_way = |((_, id), row): (&(String, String), &SentOffsets)| {
        let changes = offsets.puts_among(&row.pending);
        (!changes.is_empty()).then(|| (id.clone(), row.txn, changes))
    };
    let pending = Vec::from_iter(shard.tables().sent_to(group).filter_map(in_the_way));
    for (id, txn, changes) in pending.into_iter().filter(|_| broker.env.level().is_at_least(Level(4))) {
        let find = || remote::find_shadow(broker, &id, txn, shard_for(group).index());
        if let Some(segment) = find().await?
            && let Err(failure) = append(broker, (shard, group), (txn, segment), &changes).await
            // Its coordinator answers once an ending is over.
            && find().await?.is_some()
        {
            return Err(failure);
        }
    }
    Ok(())
}

async fn append(
    broker: &Broker,
    (shard, group): (&Shard, &str),
    (txn, segment): (TxnId, Segment),
    changes: &[Change],
) -> Outcome<()> {
    let (now, link, mut previous) = (broker.env.wall_clock(), broker.env.random().max(1), 0);
    let events = changes.iter().map(|change| change.to_event(group, now)).collect::<Result<Vec<_>, _>>()?;
    let place = broker.coordinators.place_of(group).await?;
    let chain = Chain::new(&place.stream, place.number.index() as u16).in_transaction(txn);
    loop {
        match chain.extend(segment, (previous, link), true, &events).await.map_err(Failure::of_store)? {
            mark if mark.sequence.0 == link => return Ok(()),
            mark if mark.sealed => return Err(ending()),
            mark => previous = mark.sequence.0,
        }
        // What the shadow has may be later offsets, from a client that has given this request up.
        shard.confirm().await?;
    }
}

/// The member whose offsets they are, if any. kafkajs and Sarama name none.
fn member_of(group: &Group, request: &TxnOffsetCommitRequest) -> Outcome<String> {
    let (id, generation) = (request.member_id.as_str(), request.generation_id_or_member_epoch);
    if !id.is_empty() || generation >= 0 {
        let identity = Identity { id, instance: request.group_instance_id.as_deref() };
        return group.require_generation(&identity, generation).map(|()| id.to_owned());
    }
    let first = request.topics.iter().find_map(|it| Some((&it.name, it.partitions.first()?.partition_index)));
    Ok(first
        .and_then(|(topic, index)| group.owner_of(topic, index))
        .map(|it| it.id.clone())
        .unwrap_or_default())
}

fn ending() -> Failure {
    Failure::new(Code::CoordinatorLoadInProgress, "the transaction is ending")
}
