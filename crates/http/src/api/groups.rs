//! Operating reader groups: their lag, a key's committed state, resets, evictions, skips and deletion. Workers need a real client.

use std::sync::Arc;

use anabranch_client::{GroupDescription, ResetOptions, ResetOutcome, ResetTo, StateReset};
use anabranch_model::{GroupName, Resource};
use anabranch_wire::calls::control::{DeleteGroup, RequestReport};
use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use serde::Deserialize;
use serde_json::{Value, json};

use super::body::Received;
use super::caller::{Caller, name_in_path};
use super::request_id::{GivenId, report};
use super::{Gateway, Parameters, read};
use crate::admission::Admitted;
use crate::failure::{Answer, Failure};
use crate::group_json;
use crate::json::{either, invalid};

/// The caller, and the group that the path names.
pub struct Group {
    caller: Caller,
    admitted: Admitted,
    name: GroupName,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Key {
    key: Option<String>,
    key_base64: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Reset {
    to: String,
    state: Option<KeepOrClear>,
    #[serde(default)]
    dry_run: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Evict {
    member: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Skip {
    event: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum KeepOrClear {
    Keep,
    Clear,
}

impl FromRequestParts<Arc<Gateway>> for Group {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Answer<Self> {
        let caller = Caller::from_request_parts(parts, gateway).await?;
        Ok(Self { caller, name: name_in_path(parts).await?, admitted: Admitted::of(parts).clone() })
    }
}

impl Group {
    /// A group that is not the caller's is not found.
    async fn describe(&self) -> Answer<GroupDescription> {
        self.caller.list(self.caller.client.group(self.name.as_str())).await.map_err(Failure::harmless)
    }
}

pub async fn list(caller: Caller) -> Answer {
    let groups = caller.list(caller.client.groups()).await?;
    Ok(Json(json!({ "groups": groups.iter().map(group_json::group).collect::<Value>() })))
}

pub async fn describe(group: Group) -> Answer {
    Ok(Json(group_json::group(&group.describe().await?)))
}

/// A key that has nothing is no error, so that a 404 always means a missing group, and never an empty account.
pub async fn state(
    State(gateway): State<Arc<Gateway>>,
    Group { caller, admitted, name }: Group,
    Parameters(Key { key, key_base64 }): Parameters<Key>,
) -> Answer {
    let key = either("key", key, key_base64)?.ok_or_else(|| invalid("give `key` or `key_base64`"))?;
    admitted.take(Resource::HttpReaders, 1)?;
    let allowance = Some(gateway.read_ahead.allowance(&admitted) as _);
    let look_up = caller.client.state_within(name.as_str(), &key, allowance);
    let state = read::search(&gateway.env, look_up).await?;
    Ok(Json(group_json::key_state(&state.unwrap_or_default())))
}

pub async fn reset(State(gateway): State<Arc<Gateway>>, group: Group, id: GivenId, body: Received) -> Answer {
    let id = id.bound_to(&body.bytes);
    let Reset { to, state, dry_run } = body.json()?;
    let state = state.map(|state| match state {
        KeepOrClear::Keep => StateReset::Keep,
        KeepOrClear::Clear => StateReset::Clear,
    });
    let options = ResetOptions { to: ResetTo::parse(&to, gateway.env.wall_clock())?, state, dry_run };
    let id = id.filter(|_| !dry_run);
    group.describe().await?;
    let first_answer = async || -> Answer<_> {
        let Some(RequestReport::Reset { before, after }) = report(&group.caller, id).await? else {
            return Ok(None);
        };
        Ok(Some(Json(group_json::reset(Some(&before), &after, false))))
    };
    // Where a repeat was to go may be gone by now, so that is not looked up again.
    if let Some(answer) = first_answer().await? {
        return Ok(answer);
    }
    let ResetOutcome { before, after } =
        group.caller.client.reset_group_with_id(group.name.as_str(), options, id).await?;
    Ok(first_answer().await?.unwrap_or_else(|| Json(group_json::reset(before.as_ref(), &after, dry_run))))
}

pub async fn evict(group: Group, body: Received) -> Answer<StatusCode> {
    let Evict { member } = body.json()?;
    group.describe().await?;
    group.caller.client.evict_member(group.name.as_str(), &member).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn skip(group: Group, id: GivenId, body: Received) -> Answer<Json<Value>> {
    let (id, Skip { event }) = (id.bound_to(&body.bytes), body.json()?);
    group.describe().await?;
    group.admitted.take(Resource::HttpReaders, 1)?;
    let event = event.parse()?;
    let skip = group.caller.client.skip_event_with_id(group.name.as_str(), event, id).await?;
    Ok(Json(group_json::skip(&group.name, event, skip.may_be_stored)))
}

pub async fn delete(group: Group, id: GivenId) -> Answer<StatusCode> {
    let name = group.describe().await?.name;
    let request = |request_id| DeleteGroup { request_id, group: name.clone() };
    group.caller.client.change(id.bound_to(&[]), request).await?;
    Ok(StatusCode::NO_CONTENT)
}
