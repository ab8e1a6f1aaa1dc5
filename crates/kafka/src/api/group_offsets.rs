//! A group's offsets: OffsetCommit, OffsetFetch and OffsetDelete.
//!
//! A commit is answered once it is in the coordinators' log. A fetch is answered only by a coordinator that has just
//! confirmed that it still is one, so it never gives an old offset, or says that there is none.
//!
//! Both first ask the controller about their topics. So neither takes a topic that has been made again for the old one, and a
//! commit knows of any backup's cut that may lack what its client wrote before it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_client::KafkaUse;
use anabranch_model::{Right, StreamId, Timestamp};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponseGroup, OffsetFetchResponsePartition, OffsetFetchResponsePartitions,
    OffsetFetchResponseTopic, OffsetFetchResponseTopics,
};
use kafka_protocol::messages::{
    OffsetCommitRequest, OffsetCommitResponse, OffsetDeleteRequest, OffsetDeleteResponse, OffsetFetchRequest,
    OffsetFetchResponse, TopicName,
};

use super::transaction_offsets::replace_pending;
use super::{Answer, Budget, Call};
use crate::access::Caller;
use crate::coordinators::{Change, Shard};
use crate::failure::{Failure, Outcome, error_fields};
use crate::groups::{self, Committed, Group, Identity, OffsetKey, hooks};
use crate::request::Close;
use crate::topics::{Age, Topic};
use crate::tuning::*;

/// From these versions on, OffsetFetch has an error for the whole group, and names several groups.
const HAS_GROUP_ERROR: i16 = 2;
const BATCHED: i16 = 8;

/// Partitions, by topic.
type Asked = Vec<(TopicName, Vec<i32>)>;
type Found = Vec<(TopicName, Vec<(i32, Outcome<Option<Committed>>)>)>;

/// The offsets of one commit.
pub(super) struct NewOffsets {
    group: String,
    caller: Caller,
    at: Timestamp,
    rows: BTreeMap<OffsetKey, Committed>,
    is_being_cut: bool,
}

impl NewOffsets {
    pub fn new(call: &Call, group: &str) -> Self {
        Self {
            group: group.to_owned(),
            caller: call.caller.clone(),
            at: call.broker.stamp(),
            rows: BTreeMap::new(),
            is_being_cut: false,
        }
    }

    pub fn add(
        &mut self,
        topic: &Outcome<Arc<Topic>>,
        index: i32,
        offset: i64,
        metadata: Option<&str>,
    ) -> Outcome<()> {
        let (topic, metadata) = (topic.clone()?, metadata.unwrap_or_default());
        topic.partition(index)?;
        if metadata.len() > MAX_OFFSET_METADATA_BYTES {
            return Err(Failure::new(Code::OffsetMetadataTooLarge, "its metadata is too long"));
        }
        let key = (self.group.clone(), topic.stream.name().to_string(), index, topic.stream.id());
        self.rows.insert(key, Committed { offset, metadata: metadata.into(), at: self.at });
        self.is_being_cut |= topic.description.is_being_cut;
        Ok(())
    }

    pub fn partitions(&self) -> BTreeSet<(String, i32)> {
        self.rows.keys().map(|(_, topic, partition, _)| (topic.clone(), *partition)).collect()
    }

    /// The rows of those that are for these partitions.
    pub fn puts_among(&self, partitions: &BTreeSet<(String, i32)>) -> Vec<Change> {
        let is_among = |(_, topic, index, _): &OffsetKey| {
            !partitions.is_empty() && partitions.contains(&(topic.clone(), *index))
        };
        self.rows.iter().filter(|(key, _)| is_among(key)).map(|(key, row)| Change::put(key, row)).collect()
    }

    /// Fails unless the shard has room for them, and for `growth` more bytes.
    pub fn changes(&self, shard: &Shard, mut growth: usize) -> Outcome<Vec<Change>> {
        let mut changes = Vec::new();
        for (key @ (group, topic, partition, id), row) in &self.rows {
            let (tables, change) = (shard.tables(), Change::put(key, row));
            let old = tables.offsets.get(key);
            growth += old.map_or(change.bytes(), |old| row.metadata.len().saturating_sub(old.metadata.len()));
            let of_earlier_topics =
                tables.offsets_at(group, topic, *partition).filter(|(key, _)| key.3 < *id);
            changes
                .extend(of_earlier_topics.map(|(key, _)| Change::delete::<Committed>(key)).chain([change]));
        }
        if changes.iter().map(Change::bytes).sum::<usize>() > MAX_SHARD_APPEND_BYTES {
            return Err(Failure::new(Code::InvalidCommitOffsetSize, "it commits too much at once"));
        }
        shard.require_share(&self.caller.actor(), growth).map(|()| changes)
    }
}

pub async fn commit(call: Call, request: OffsetCommitRequest) -> Result<Answer<OffsetCommitResponse>, Close> {
    let (name, names) =
        (request.group_id.to_string(), request.topics.iter().map(|it| it.name.clone()).collect());
    let (mut offsets, mut outcomes) = (NewOffsets::new(&call, &name), Vec::new());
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
    let store = async {
        let shard = groups::shard_of(&call.broker, &name).await?;
        if offsets.is_being_cut {
            call.caller.require_reader()?;
            call.broker.coordinators.await_earlier_cuts(&shard).await?;
        }
        let identity = Identity { id: &request.member_id, instance: request.group_instance_id.as_deref() };
        let admit = || {
            let (generation, now) = (request.generation_id_or_member_epoch, call.broker.env.now());
            groups::inspect(&shard, &name, |group| group.admit_commit(&identity, generation, now))
        };
        if hooks::has_pending(&shard.tables(), &name) {
            groups::require_use(&shard, &name, &call.caller)?;
            groups::vouch(&shard, admit()).await?;
            Box::pin(replace_pending(&call.broker, &shard, &name, &offsets)).await?;
        }
        let turn = shard.lock(&name).await;
        let counted = groups::require_access(&shard, &name, &call.caller).await?;
        let admitted = admit();
        if admitted.is_err() || offsets.rows.is_empty() {
            drop(turn);
            return groups::vouch(&shard, admitted).await;
        }
        let changes = offsets.changes(&shard, 0)?;
        if request.member_id.is_empty() {
            let owner = groups::owner(&shard, &name).flatten();
            call.caller.log_change_unless_own(&owner, format_args!("OffsetCommit for {name}"));
        }
        // Only a commit that makes the group keeps the others waiting.
        let written = match groups::first_row(&shard, &name, &call.caller) {
            Some(row) => turn.write([vec![row], changes].concat()).left_future(),
            None => shard.write(changes).right_future(),
        };
        drop((counted, turn));
        written.await
    };
    let (stored, mut outcomes) = (store.await, outcomes.into_iter());
    let mut answer = |index| {
        let outcome = stored.clone().and(outcomes.next().expect("each partition has one"));
        OffsetCommitResponsePartition::default()
            .with_partition_index(index)
            .with_error_code(error_fields(&outcome).0)
    };
    let topics = request.topics.iter().map(|topic| {
        let partitions = topic.partitions.iter().map(|it| answer(it.partition_index)).collect();
        OffsetCommitResponseTopic::default().with_name(topic.name.clone()).with_partitions(partitions)
    });
    Ok(Answer(OffsetCommitResponse::default().with_topics(topics.collect()), None))
}

/// A topic that cannot be looked up at present is a reason to ask the coordinator again.
pub(super) async fn look_up(
    call: &Call,
    names: Vec<TopicName>,
    right: Option<Right>,
    age: Age,
) -> Vec<Outcome<Arc<Topic>>> {
    let env = &call.broker.env;
    let find = |name: TopicName| async move {
        right.map_or_else(|| call.caller.require_sight(&name), |right| call.caller.require(right, &name))?;
        let silent = || Err(Failure::try_again("the controller does not answer"));
        let topic =
            env.timeout(LOAD_PATIENCE, call.broker.topics.get(&name, age)).await.unwrap_or_else(silent);
        let kafka_use = if right == Some(Right::Read) { KafkaUse::Committed } else { KafkaUse::None };
        topic.inspect(|topic| call.broker.topics.note_use(topic, kafka_use))
    };
    let recode = |failure: Failure| match failure.code {
        Code::NotLeaderOrFollower => failure.with_code(Code::CoordinatorLoadInProgress),
        Code::InvalidTopicException => failure.with_code(Code::UnknownTopicOrPartition),
        _ => failure,
    };
    stream::iter(names).map(find).buffered(LOOKUPS_AT_ONCE).map(|it| it.map_err(recode)).collect().await
}

pub async fn fetch(call: Call, request: OffsetFetchRequest) -> Result<Answer<OffsetFetchResponse>, Close> {
    // The two forms have the same fields, in different types.
    macro_rules! answer {
        ($response:expr, $found:expr, $topic:ty, $partition:ty) => {{
            let (found, mut topics) = ($found, Vec::new());
            let response = $response.with_error_code(error_fields(&found).0);
            for (name, partitions) in found.unwrap_or_default() {
                let describe = |(index, found): (i32, Outcome<Option<Committed>>)| {
                    let answer = <$partition>::default().with_error_code(error_fields(&found).0);
                    let (offset, metadata) =
                        found.ok().flatten().map_or((-1, String::new()), |it| (it.offset, it.metadata));
                    answer
                        .with_partition_index(index)
                        .with_committed_offset(offset)
                        .with_metadata(Some(metadata.into()))
                };
                let partitions = partitions.into_iter().map(describe).collect();
                topics.push(<$topic>::default().with_name(name).with_partitions(partitions));
            }
            response.with_topics(topics)
        }};
    }
    let (response, mut budget) = (OffsetFetchResponse::default(), Budget::default());
    if call.version < BATCHED {
        let asked = request
            .topics
            .map(|all| Asked::from_iter(all.into_iter().map(|it| (it.name, it.partition_indexes))));
        let mut found =
            find(&call, &request.group_id, asked.clone(), request.require_stable, &mut budget).await?;
        if call.version < HAS_GROUP_ERROR {
            found =
                found.or_else(|failure| Ok(for_each(asked.unwrap_or_default(), |_, _| Err(failure.clone()))));
        }
        let response = answer!(response, found, OffsetFetchResponseTopic, OffsetFetchResponsePartition);
        return Ok(Answer(response, budget.room));
    }
    let mut groups = Vec::new();
    for group in request.groups {
        let asked = group
            .topics
            .map(|all| Asked::from_iter(all.into_iter().map(|it| (it.name, it.partition_indexes))));
        let found = find(&call, &group.group_id, asked, request.require_stable, &mut budget).await?;
        let response = OffsetFetchResponseGroup::default().with_group_id(group.group_id);
        groups.push(answer!(response, found, OffsetFetchResponseTopics, OffsetFetchResponsePartitions));
    }
    Ok(Answer(response.with_groups(groups), budget.room))
}

/// Without `asked`, it gives all that the group has and the caller may see.
async fn find(
    call: &Call,
    name: &str,
    asked: Option<Asked>,
    must_be_stable: bool,
    budget: &mut Budget,
) -> Result<Outcome<Found>, Close> {
    let confirmed = async {
        let shard = groups::shard_of(&call.broker, name).await?;
        shard.require_room(0)?;
        shard.confirm().await?;
        groups::require_sight(&shard, name, &call.caller)?;
        hooks::catch_up(&call.broker, &shard, name).await.map(|()| shard)
    };
    let shard = match confirmed.await {
        Ok(shard) => shard,
        Err(failure) => return Ok(Err(failure)),
    };
    let size = |row: &Committed| MEMORY_BYTES_PER_ROW + row.metadata.len();
    let bytes = match &asked {
        None => shard.tables().offsets_of(name).map(|(_, row)| size(row)).sum(),
        Some(asked) => {
            let tables = shard.tables();
            let partitions = asked.iter().flat_map(|(topic, all)| all.iter().map(move |it| (topic, *it)));
            partitions
                .flat_map(|(topic, it)| tables.offsets_at(name, topic, it))
                .map(|(_, row)| size(row))
                .sum()
        }
    };
    budget.add(&call.broker, bytes).await?;
    let wants_all = asked.is_none();
    let asked = asked.unwrap_or_else(|| {
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for ((_, topic, partition, _), _) in
            shard.tables().offsets_of(name).filter(|(key, _)| call.caller.sees(&key.1))
        {
            all.entry(TopicName(topic.clone().into())).or_default().insert(*partition);
        }
        all.into_iter().map(|(topic, partitions)| (topic, partitions.into_iter().collect())).collect()
    });
    let (mut ids, names) = (Vec::new(), Vec::from_iter(asked.iter().map(|(topic, _)| topic.clone())));
    for topic in look_up(call, names.clone(), None, Age::Current).await {
        ids.push(match topic {
            Err(failure) if failure.code == Code::CoordinatorLoadInProgress => return Ok(Err(failure)),
            Err(failure) if failure.code == Code::UnknownTopicOrPartition => Ok(None),
            topic => topic.map(|topic| Some(topic.stream.id())),
        });
    }
    let tables = shard.tables();
    let mut found = for_each(asked, |topic, partition| {
        let (id, topic): (Option<StreamId>, _) = (ids[topic].clone()?, &names[topic]);
        if must_be_stable && hooks::is_pending(&tables, name, topic, partition) {
            return Err(Failure::new(Code::UnstableOffsetCommit, "a transaction may yet change it"));
        }
        // Streams' ids only rise, so one that is higher is from a topic that has been made since the look-up.
        let latest = tables.offsets_at(name, topic, partition).last();
        Ok(latest.filter(|(key, _)| id.is_some_and(|id| key.3 >= id)).map(|(_, row)| row.clone()))
    });
    if wants_all {
        found.iter_mut().for_each(|(_, partitions)| partitions.retain(|(_, it)| !matches!(it, Ok(None))));
        found.retain(|(_, partitions)| !partitions.is_empty());
    }
    Ok(Ok(found))
}

/// `find` is given a topic's place in the list, and a partition.
fn for_each(asked: Asked, find: impl Fn(usize, i32) -> Outcome<Option<Committed>>) -> Found {
    let find_all = |(place, (topic, partitions)): (usize, (TopicName, Vec<i32>))| {
        (topic, partitions.into_iter().map(|partition| (partition, find(place, partition))).collect())
    };
    asked.into_iter().enumerate().map(find_all).collect()
}

pub async fn delete(call: Call, request: OffsetDeleteRequest) -> Result<Answer<OffsetDeleteResponse>, Close> {
    let (name, mut topics) = (request.group_id.to_string(), Vec::new());
    let delete_all = async {
        let shard = groups::shard_of(&call.broker, &name).await?;
        shard.require_room(0)?;
        let turn = shard.lock(&name).await;
        shard.confirm().await?;
        groups::require_use(&shard, &name, &call.caller)?;
        groups::owner(&shard, &name).ok_or_else(groups::not_found)?;
        let subscribed = groups::inspect(&shard, &name, |group| subscriptions(group));
        let subscribed =
            subscribed.ok_or_else(|| Failure::new(Code::NonEmptyGroup, "the group has members"))?;
        let mut changes = Vec::new();
        for topic in request.topics {
            let mut outcome = call.caller.require(Right::Read, &topic.name);
            if subscribed.contains(topic.name.as_bytes()) {
                outcome =
                    outcome.and(Err(Failure::new(Code::GroupSubscribedToTopic, "a member reads the topic")));
            }
            let indexes = topic.partitions.iter().map(|partition| partition.partition_index);
            for index in indexes.clone().filter(|_| outcome.is_ok()) {
                let tables = shard.tables();
                let rows = tables.offsets_at(&name, &topic.name, index);
                changes.extend(rows.map(|(key, _)| Change::delete::<Committed>(key)));
            }
            let answer = OffsetDeleteResponsePartition::default().with_error_code(error_fields(&outcome).0);
            let partitions = indexes.map(|index| answer.clone().with_partition_index(index)).collect();
            topics
                .push(OffsetDeleteResponseTopic::default().with_name(topic.name).with_partitions(partitions));
        }
        call.caller.log_change(format_args!("OffsetDelete for {name}"));
        turn.write_in_parts(changes).await
    };
    let deleted = delete_all.await;
    let response = OffsetDeleteResponse::default().with_error_code(error_fields(&deleted).0);
    Ok(Answer(if response.error_code == 0 { response.with_topics(topics) } else { response }, None))
}

/// The topics that its members read, unless it has members that are not consumers.
fn subscriptions(group: &Group) -> Option<BTreeSet<Bytes>> {
    let mut topics = BTreeSet::new();
    for (_, metadata) in group.members().flat_map(|member| &member.protocols) {
        let mut rest = Some(metadata.clone()).filter(|_| group.row().protocol_type == "consumer")?;
        topics.extend(groups::subscription::take_topics(&mut rest)?);
    }
    Some(topics)
}
