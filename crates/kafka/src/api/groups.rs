//! What administrators ask of groups: ListGroups, DescribeGroups and DeleteGroups.

use std::collections::BTreeMap;
use std::sync::Arc;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::delete_groups_response::DeletableGroupResult;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::{
    DeleteGroupsRequest, DeleteGroupsResponse, DescribeGroupsRequest, DescribeGroupsResponse, GroupId,
    ListGroupsRequest, ListGroupsResponse,
};
use kafka_protocol::protocol::StrBytes;

use super::{Answer, Budget, Call};
use crate::coordinators::Shard;
use crate::failure::{Failure, Outcome, error_fields};
use crate::groups::{self, Group, Live, Phase, StoredMember};
use crate::request::Close;
use crate::tuning::MEMORY_BYTES_PER_ROW;

const CLASSIC: &str = "classic";
/// Before this version of DescribeGroups, a group that does not exist is only called dead.
const SAYS_NOT_FOUND: i16 = 6;

fn state_name(phase: Phase) -> &'static str {
    match phase {
        Phase::Empty => "Empty",
        Phase::Joining => "PreparingRebalance",
        Phase::Syncing => "CompletingRebalance",
        Phase::Stable => "Stable",
    }
}

/// Each broker lists the groups that it coordinates.
pub async fn list(call: Call, request: ListGroupsRequest) -> Result<Answer<ListGroupsResponse>, Close> {
    let passes = |filter: &[StrBytes], it: &str| {
        filter.is_empty() || filter.iter().any(|own| own.eq_ignore_ascii_case(it))
    };
    let phases = [Phase::Empty, Phase::Joining, Phase::Syncing, Phase::Stable].into_iter();
    let phases = Vec::from_iter(phases.filter(|it| passes(&request.states_filter, state_name(*it))));
    let shards = call.broker.coordinators.own_shards().await;
    let (mut listed, mut budget) = (Vec::new(), Budget::default());
    let response = ListGroupsResponse::default().with_error_code(error_fields(&shards).0);
    for shard in shards.unwrap_or_default().iter().filter(|_| passes(&request.types_filter, CLASSIC)) {
        let bytes = shard.tables().groups.keys().map(|name| MEMORY_BYTES_PER_ROW + name.len()).sum();
        budget.add(&call.broker, bytes).await?;
        let mut rows = BTreeMap::clone(&shard.tables().groups);
        rows.extend(
            Live::all(shard).into_iter().map(|(name, live)| (name, live.inspect(|it| it.row().clone()))),
        );
        for (name, row) in rows {
            if call.caller.may_watch(&row.owner) && phases.contains(&row.phase) {
                let group = ListedGroup::default().with_group_id(GroupId(name.into()));
                let group =
                    group.with_protocol_type(row.protocol_type.into()).with_group_type(CLASSIC.into());
                listed.push(group.with_group_state(state_name(row.phase).into()));
            }
        }
    }
    Ok(Answer(response.with_groups(listed), budget.room))
}

pub async fn describe(
    call: Call,
    request: DescribeGroupsRequest,
) -> Result<Answer<DescribeGroupsResponse>, Close> {
    let (mut described, mut budget) = (Vec::new(), Budget::default());
    for name in request.groups {
        let group = match find(&call, &name).await {
            Ok(shard) => {
                let size = |member: &StoredMember| member.bytes() + member.assignment.len();
                budget
                    .add(&call.broker, groups::inspect(&shard, &name, |it| it.members().map(size).sum()))
                    .await?;
                groups::inspect(&shard, &name, |group| describe_one(group))
            }
            Err(failure) => {
                let dead = DescribedGroup::default().with_group_state("Dead".into());
                match (failure.code, error_fields::<()>(&Err(failure))) {
                    (Code::GroupIdNotFound, _) if call.version < SAYS_NOT_FOUND => dead,
                    (_, (code, _)) if call.version < SAYS_NOT_FOUND => dead.with_error_code(code),
                    (_, (code, message)) => dead.with_error_code(code).with_error_message(message),
                }
            }
        };
        described.push(group.with_group_id(name));
    }
    Ok(Answer(DescribeGroupsResponse::default().with_groups(described), budget.room))
}

async fn find(call: &Call, name: &str) -> Outcome<Arc<Shard>> {
    let shard = groups::shard_of(&call.broker, name).await?;
    shard.require_room(0)?;
    shard.confirm().await?;
    groups::owner(&shard, name).ok_or_else(groups::not_found)?;
    groups::require_sight(&shard, name, &call.caller).map(|()| shard)
}

/// Metadata and assignments are shown only while they hold.
fn describe_one(group: &Group) -> DescribedGroup {
    let row = group.row();
    let protocol = row.protocol.clone().filter(|_| row.phase == Phase::Stable);
    let describe = |member: &StoredMember| {
        let metadata = protocol.as_deref().and_then(|protocol| member.metadata(protocol));
        DescribedGroupMember::default()
            .with_member_id(member.id.clone().into())
            .with_group_instance_id(member.instance.clone().map(Into::into))
            .with_client_id(member.client_id.clone().into())
            .with_client_host(member.client_host.clone().into())
            .with_member_assignment(metadata.map(|_| member.assignment.clone()).unwrap_or_default())
            .with_member_metadata(metadata.cloned().unwrap_or_default())
    };
    DescribedGroup::default()
        .with_members(group.members().map(describe).collect())
        .with_group_state(state_name(row.phase).into())
        .with_protocol_type(row.protocol_type.clone().into())
        .with_protocol_data(protocol.unwrap_or_default().into())
}

pub async fn delete(call: Call, request: DeleteGroupsRequest) -> Result<Answer<DeleteGroupsResponse>, Close> {
    let mut results = Vec::new();
    for name in request.groups_names {
        let (code, _) = error_fields(&delete_one(&call, &name).await);
        results.push(DeletableGroupResult::default().with_group_id(name).with_error_code(code));
    }
    Ok(Answer(DeleteGroupsResponse::default().with_results(results), None))
}

async fn delete_one(call: &Call, name: &str) -> Outcome<()> {
    let shard = groups::shard_of(&call.broker, name).await?;
    shard.require_room(0)?;
    groups::hooks::catch_up(&call.broker, &shard, name).await?;
    let turn = shard.lock(name).await;
    shard.confirm().await?;
    groups::require_use(&shard, name, &call.caller)?;
    groups::require_topics(&shard, name, &call.caller, anabranch_model::Right::Read)?;
    groups::owner(&shard, name).ok_or_else(groups::not_found)?;
    if !groups::is_unused(&shard, name) {
        return Err(Failure::new(Code::NonEmptyGroup, "the group is in use"));
    }
    call.caller.log_change(format_args!("DeleteGroups of {name}"));
    groups::delete(&shard, &turn, name).await
}
