//! What a group's members ask: JoinGroup, SyncGroup, Heartbeat and LeaveGroup.

use anabranch_model::Resource;
use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::leave_group_response::MemberResponse;
use kafka_protocol::messages::{
    HeartbeatRequest, HeartbeatResponse, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest,
    LeaveGroupResponse, SyncGroupRequest, SyncGroupResponse,
};

use super::{Answer, Call};
use crate::failure::{Failure, Outcome, error_fields};
use crate::groups::{self, Admission, Assigned, Identity, Join, Joined, Live, StoredMember};
use crate::request::Close;
use crate::tuning::{MAX_ID_BYTES, MAX_PROTOCOLS, MEMORY_BYTES_PER_ROW, SESSION_TIMEOUTS};

/// The first versions of JoinGroup in which a new member is first told its id, and a leader can be told not to assign.
const KNOWS_ID: i16 = 4;
const SKIPS_ASSIGNMENT: i16 = 9;
/// From this version on, LeaveGroup names several members.
const BATCHED: i16 = 3;

pub async fn join(call: Call, request: JoinGroupRequest) -> Result<Answer<JoinGroupResponse>, Close> {
    let (broker, version, mut id) = (call.broker.clone(), call.version, request.member_id.to_string());
    let joined = try_to_join(call, request, &mut id).await;
    let response =
        JoinGroupResponse::default().with_error_code(error_fields(&joined).0).with_member_id(id.into());
    let Ok(Joined { generation, protocol_type, protocol, leader, skips_assignment, members }) = joined else {
        return Ok(Answer(response.with_generation_id(-1).with_protocol_name(Some("".into())), None));
    };
    let bytes =
        members.iter().map(|(id, _, metadata)| MEMORY_BYTES_PER_ROW + 2 * id.len() + metadata.len()).sum();
    let room = broker.memory.replies.take_unless_small(bytes).await;
    let describe = |(id, instance, metadata): (String, Option<String>, Bytes)| {
        let member = JoinGroupResponseMember::default().with_member_id(id.into()).with_metadata(metadata);
        member.with_group_instance_id(instance.map(Into::into))
    };
    let response = response
        .with_generation_id(generation)
        .with_protocol_type(Some(protocol_type.into()))
        .with_protocol_name(Some(protocol.into()))
        .with_leader(leader.into())
        .with_skip_assignment(skips_assignment && version >= SKIPS_ASSIGNMENT)
        .with_members(members.into_iter().map(describe).collect());
    Ok(Answer(response, Some(room)))
}

async fn try_to_join(call: Call, request: JoinGroupRequest, id: &mut String) -> Outcome<Joined> {
    let (name, Call { broker, caller, .. }) = (request.group_id.to_string(), call.clone());
    let shard = groups::shard_of(&broker, &name).await?;
    let join = parse_join(&call, request)?;
    let admit = async {
        let _turn = shard.lock(&name).await;
        let _counted = groups::require_access(&shard, &name, &caller).await?;
        let (is_new, growth) =
            groups::inspect(&shard, &name, |it| (it.is_new(&join.member), it.growth(&join.member)));
        // A member is kept once in its group, and once in the tables.
        shard.require_share(&caller.actor(), 2 * growth)?;
        if is_new && join.member.id.is_empty() {
            let held = || 1 + groups::held_by(&shard, caller.name()).1;
            let over = |failure: Failure| failure.with_code(Code::GroupMaxSizeReached);
            caller.require_quota(Resource::Members, held).map_err(over)?;
        }
        Outcome::Ok(Live::enter(&broker, &shard, &name, |group| {
            group.claim_for(caller.name());
            group.join(join, broker.env.now())
        }))
    };
    let (live, admission) = admit.await?;
    call.begin_to_wait();
    let joined = match admission {
        Ok(Admission::Named(named)) => {
            *id = named;
            Err(Failure::new(Code::MemberIdRequired, "join again with this id"))
        }
        Ok(Admission::Waiting(own, waiting)) => live.wait(&shard, &own, waiting).await.inspect(|_| *id = own),
        Err(failure) => Err(failure),
    };
    groups::vouch(&shard, joined).await
}

/// It keeps none of the request's bytes.
fn parse_join(call: &Call, request: JoinGroupRequest) -> Outcome<Join> {
    let instance = request.group_instance_id.as_deref();
    let names = request.protocols.iter().map(|protocol| protocol.name.as_str());
    if names.len() > MAX_PROTOCOLS
        || names.chain([request.protocol_type.as_str()]).chain(instance).any(|it| it.len() > MAX_ID_BYTES)
    {
        let limits =
            format!("a member has {MAX_PROTOCOLS} protocols at most, and a name has {MAX_ID_BYTES} bytes");
        return Err(Failure::new(Code::InvalidRequest, limits));
    }
    let quota_ms =
        call.caller.quota(Resource::MemberTimeoutSeconds).map_or(u64::MAX, |it| it.saturating_mul(1000));
    let session_timeout_ms = u32::try_from(request.session_timeout_ms).unwrap_or(0);
    if !SESSION_TIMEOUTS.contains(&session_timeout_ms) || u64::from(session_timeout_ms) > quota_ms {
        return Err(Failure::new(
            Code::InvalidSessionTimeout,
            "the session's timeout is too short or too long",
        ));
    }
    let client_id = &call.client_id[..call.client_id.floor_char_boundary(MAX_ID_BYTES)];
    let (env, protocols) = (&call.broker.env, request.protocols.iter());
    let member = StoredMember {
        id: request.member_id.to_string(),
        instance: instance.map(str::to_owned),
        actor: call.caller.actor(),
        client_id: client_id.to_owned(),
        client_host: call.address.map(|address| format!("/{address}")).unwrap_or_default(),
        session_timeout_ms,
        // The first version has none.
        rebalance_timeout_ms: request.rebalance_timeout_ms.try_into().unwrap_or(session_timeout_ms),
        protocols: protocols.map(|it| (it.name.to_string(), Bytes::copy_from_slice(&it.metadata))).collect(),
        assignment: Bytes::new(),
    };
    Ok(Join {
        member,
        protocol_type: request.protocol_type.to_string(),
        new_id: format!("{}-{:016x}{:016x}", instance.unwrap_or(client_id), env.secret(), env.secret()),
        must_know_id: call.version >= KNOWS_ID,
        can_skip_assignment: call.version >= SKIPS_ASSIGNMENT,
    })
}

pub async fn sync(call: Call, request: SyncGroupRequest) -> Result<Answer<SyncGroupResponse>, Close> {
    let broker = call.broker.clone();
    let assigned = try_to_sync(call, request).await;
    let response = SyncGroupResponse::default().with_error_code(error_fields(&assigned).0);
    let Ok(Assigned { protocol_type, protocol, assignment }) = assigned else {
        return Ok(Answer(response, None));
    };
    let room = broker.memory.replies.take_unless_small(assignment.len()).await;
    let response =
        response.with_protocol_type(Some(protocol_type.into())).with_protocol_name(Some(protocol.into()));
    Ok(Answer(response.with_assignment(assignment), Some(room)))
}

async fn try_to_sync(call: Call, request: SyncGroupRequest) -> Outcome<Assigned> {
    let (name, id) = (request.group_id.to_string(), request.member_id.to_string());
    let shard = groups::shard_of(&call.broker, &name).await?;
    groups::require_use(&shard, &name, &call.caller)?;
    let assignments = request.assignments.iter();
    let assignments = Vec::from_iter(
        assignments.map(|it| (it.member_id.to_string(), Bytes::copy_from_slice(&it.assignment))),
    );
    let present = groups::inspect(&shard, &name, |it| it.members().map(|it| it.assignment.len()).sum());
    let growth = assignments.iter().map(|(_, it)| it.len()).sum::<usize>().saturating_sub(present);
    shard.require_share(&call.caller.actor(), 2 * growth)?;
    let (live, waiting) = Live::enter(&call.broker, &shard, &name, |group| {
        let identity = Identity { id: &id, instance: request.group_instance_id.as_deref() };
        group.require_generation(&identity, request.generation_id)?;
        if request.protocol_type.as_deref().is_some_and(|it| it != group.row().protocol_type)
            || request.protocol_name.as_deref().is_some_and(|it| Some(it) != group.row().protocol.as_deref())
        {
            return Err(Failure::new(Code::InconsistentGroupProtocol, "the group has another protocol"));
        }
        group.sync(&id, assignments, call.broker.env.now())
    });
    drop(request);
    call.begin_to_wait();
    groups::vouch(&shard, async { live.wait(&shard, &id, waiting?).await }.await).await
}

pub async fn heartbeat(call: Call, request: HeartbeatRequest) -> Result<Answer<HeartbeatResponse>, Close> {
    let (name, now) = (&request.group_id, call.broker.env.now());
    let identity = Identity { id: &request.member_id, instance: request.group_instance_id.as_deref() };
    let beat = async {
        let shard = groups::shard_of(&call.broker, name).await?;
        groups::require_use(&shard, name, &call.caller)?;
        let outcome = groups::inspect(&shard, name, |it| it.heartbeat(&identity, request.generation_id, now));
        groups::vouch(&shard, outcome).await
    };
    Ok(Answer(HeartbeatResponse::default().with_error_code(error_fields(&beat.await).0), None))
}

pub async fn leave(call: Call, request: LeaveGroupRequest) -> Result<Answer<LeaveGroupResponse>, Close> {
    let is_batched = call.version >= BATCHED;
    let only = || vec![MemberIdentity::default().with_member_id(request.member_id.clone())];
    let (name, members) = (&request.group_id, if is_batched { request.members } else { only() });
    let leave_all = async {
        let (shard, now) = (groups::shard_of(&call.broker, name).await?, call.broker.env.now());
        groups::require_use(&shard, name, &call.caller)?;
        shard.require_room(0)?;
        let owner = groups::owner(&shard, name).flatten();
        call.caller.log_change_unless_own(&owner, format_args!("LeaveGroup for {}", name.as_str()));
        let (live, (outcomes, stored)) = Live::enter(&call.broker, &shard, name, |group| {
            let identities = members
                .iter()
                .map(|it| Identity { id: &it.member_id, instance: it.group_instance_id.as_deref() });
            let outcomes = Vec::from_iter(identities.map(|identity| group.leave(&identity, now)));
            let stored = outcomes.iter().any(Result::is_ok).then(|| group.stored());
            (outcomes, stored)
        });
        match stored {
            Some(stored) => live.wait(&shard, "", stored).await?,
            None => shard.confirm().await?,
        }
        Ok(outcomes)
    };
    let (outcomes, response) = (leave_all.await, LeaveGroupResponse::default());
    if !is_batched {
        let outcome = outcomes.and_then(|mut outcomes| outcomes.remove(0));
        return Ok(Answer(response.with_error_code(error_fields(&outcome).0), None));
    }
    let describe = |(member, outcome): (MemberIdentity, Outcome<()>)| {
        let described = MemberResponse::default().with_error_code(error_fields(&outcome).0);
        described.with_member_id(member.member_id).with_group_instance_id(member.group_instance_id)
    };
    let response = response.with_error_code(error_fields(&outcomes).0);
    let members = members.into_iter().zip(outcomes.unwrap_or_default()).map(describe).collect();
    Ok(Answer(response.with_members(members), None))
}
