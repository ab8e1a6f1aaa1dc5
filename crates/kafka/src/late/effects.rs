//! What a late copy of each call could undo. A call cannot be served until it is listed here.

use kafka_protocol::messages::*;

use super::Subject;
use crate::access::Caller;
use crate::transactions::RAISES_EPOCH;

pub enum Effect {
    /// It only reads, or names what it replaces, as by a member's id and generation.
    Harmless,
    /// It has the controller change topics, which it knows only by their names.
    OnTopics,
    /// It replaces what a coordinator keeps under these.
    On(Vec<Subject>),
}

pub trait HasEffect {
    fn effect(&self, caller: &Caller, version: i16) -> Effect;
}

macro_rules! always {
    ($effect:ident: $($request:ident),*) => {
        $(impl HasEffect for $request {
            fn effect(&self, _: &Caller, _: i16) -> Effect {
                Effect::$effect
            }
        })*
    };
}

/// Each line has a call, and its subjects: a group's or a transactional id, and what the subject is within that.
macro_rules! subjects {
    ($($request:ident: |$it:ident, $version:pat_param| $subjects:expr,)*) => {
        $(impl HasEffect for $request {
            fn effect(&self, caller: &Caller, $version: i16) -> Effect {
                let ($it, client) = (self, caller.name());
                let subject = |(name, part): (&str, Part)| Subject::new(name, (&client, part));
                Effect::On($subjects.into_iter().map(subject).collect())
            }
        })*
    };
}

#[derive(Hash)]
enum Part<'a> {
    /// The offsets that one member commits.
    Member(&'a str),
    /// One that is committed by no member. Such consumers share a group, and each has partitions of its own.
    Offset(&'a str, i32),
    /// The offsets that one transactional id sends.
    Sender(&'a str),
    /// Whichever member has this instance's id.
    Instance(&'a str),
    Deletion,
    /// Whichever producer has the transactional id.
    Holder,
    /// Whichever transaction this producer and epoch have open.
    Transaction(ProducerId, i16),
}

always!(Harmless: FetchRequest, ListOffsetsRequest, MetadataRequest, FindCoordinatorRequest, DescribeClusterRequest);
always!(Harmless: DescribeConfigsRequest, OffsetFetchRequest, ListGroupsRequest, DescribeGroupsRequest);
always!(Harmless: ListTransactionsRequest, DescribeTransactionsRequest, DescribeProducersRequest);
always!(Harmless: SyncGroupRequest, HeartbeatRequest);
// These are always refused.
always!(Harmless: CreatePartitionsRequest, DescribeAclsRequest, CreateAclsRequest, DeleteAclsRequest);
always!(OnTopics: CreateTopicsRequest, DeleteTopicsRequest, DeleteRecordsRequest);
always!(OnTopics: AlterConfigsRequest, IncrementalAlterConfigsRequest);

subjects! {
    OffsetCommitRequest: |it, _| committed_parts(it).into_iter().map(|part| (it.group_id.as_str(), part)),
    TxnOffsetCommitRequest: |it, _| [(it.group_id.as_str(), Part::Sender(&it.transactional_id))],
    OffsetDeleteRequest: |it, _| [(it.group_id.as_str(), Part::Deletion)],
    DeleteGroupsRequest: |it, _| it.groups_names.iter().map(|name| (name.as_str(), Part::Deletion)),
    JoinGroupRequest: |it, _| {
        let instance = it.group_instance_id.as_ref().filter(|_| it.member_id.is_empty());
        instance.map(|instance| (it.group_id.as_str(), Part::Instance(instance)))
    },
    LeaveGroupRequest: |it, _| {
        let nameless = it.members.iter().filter(|member| member.member_id.is_empty());
        let instances = nameless.filter_map(|member| member.group_instance_id.as_ref());
        instances.map(|instance| (it.group_id.as_str(), Part::Instance(instance)))
    },
    InitProducerIdRequest: |it, _| {
        it.transactional_id.as_ref().filter(|_| it.producer_id.0 < 0).map(|id| (id.as_str(), Part::Holder))
    },
    AddPartitionsToTxnRequest: |it, _| {
        let open = Part::Transaction(it.v3_and_below_producer_id, it.v3_and_below_producer_epoch);
        [(it.v3_and_below_transactional_id.as_str(), open)]
    },
    AddOffsetsToTxnRequest: |it, _| {
        [(it.transactional_id.as_str(), Part::Transaction(it.producer_id, it.producer_epoch))]
    },
    EndTxnRequest: |it, version| {
        let open = Part::Transaction(it.producer_id, it.producer_epoch);
        (version < RAISES_EPOCH).then_some((it.transactional_id.as_str(), open))
    },
}

fn committed_parts(request: &OffsetCommitRequest) -> Vec<Part<'_>> {
    if request.generation_id_or_member_epoch >= 0 {
        return vec![Part::Member(&request.member_id)];
    }
    let topics = request.topics.iter();
    topics
        .flat_map(|topic| topic.partitions.iter().map(|it| Part::Offset(&topic.name, it.partition_index)))
        .collect()
}
