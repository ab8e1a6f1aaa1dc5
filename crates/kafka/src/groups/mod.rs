//! Consumer groups, and their committed offsets.
//!
//! | module | its job |
//! | --- | --- |
//! | `group`, `member` | the rebalance protocol, without I/O |
//! | `live` | runs that for each group that has members, and stores it |
//! | `rows` | what the coordinators' log keeps |
//! | `expiry`, `hooks` | when a group is forgotten, and what it waits for |

mod expiry;
mod group;
pub mod hooks;
mod live;
mod member;
mod rows;
pub mod subscription;
mod topics_in_use;

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_model::{ClientName, Resource, Right};
use kafka_protocol::ResponseError as Code;

pub use self::expiry::{delete, is_unused};
pub use self::group::{Admission, Assigned, Group, Join, Joined};
pub use self::live::Live;
pub use self::member::Identity;
pub use self::rows::{Committed, Membership, OffsetKey, Phase, Silences, StoredGroup, StoredMember};
use crate::access::Caller;
use crate::broker::Broker;
use crate::coordinators::{Change, QuotaTurn, Shard};
use crate::failure::{Failure, Outcome};
use crate::tuning::MAX_ID_BYTES;

/// What a shard's coordinator does for groups unasked.
pub async fn attend(broker: &Arc<Broker>, shard: &Arc<Shard>) {
    let with_members = BTreeSet::from_iter(shard.tables().members.keys().map(|(group, _)| group.clone()));
    for name in with_members {
        Live::enter(broker, shard, &name, |_| ());
    }
    futures::future::join(topics_in_use::report(broker, shard), expiry::run(broker, shard)).await.1.ok();
}

/// The shard that has a group, if this listener coordinates it.
pub async fn shard_of(broker: &Broker, name: &str) -> Outcome<Arc<Shard>> {
    if name.is_empty() || name.len() > MAX_ID_BYTES {
        return Err(Failure::new(
            Code::InvalidGroupId,
            format!("a group's id has 1 to {MAX_ID_BYTES} bytes"),
        ));
    }
    broker.coordinators.shard_of(name).await
}

/// Uses the group as it is now, which may be ahead of its rows. That must leave nothing to store.
pub fn inspect<T>(shard: &Shard, name: &str, look: impl FnOnce(&mut Group) -> T) -> T {
    match Live::find(shard, name) {
        Some(live) => live.inspect(look),
        None => look(&mut Live::load(shard, name)),
    }
}

/// Fails unless the caller may change the group, if there is one. One without an owner would become the caller's.
pub fn require_use(shard: &Shard, name: &str, caller: &Caller) -> Outcome<()> {
    caller.require_reader()?;
    match owner(shard, name) {
        Some(None) if !caller.is_cluster_admin() => require_topics(shard, name, caller, Right::Admin),
        owner => caller.require_owner(&owner.flatten()),
    }
}

/// Fails unless the caller has this right to every topic for which the group has an offset.
pub fn require_topics(shard: &Shard, name: &str, caller: &Caller, right: Right) -> Outcome<()> {
    let tables = shard.tables();
    caller.require_all(right, tables.offsets_of(name).map(|(key, _)| &*key.1), Code::GroupAuthorizationFailed)
}

/// Fails unless the caller may use the group, or make it. Call it under the group's lock, and keep the result while making one.
pub async fn require_access(shard: &Arc<Shard>, name: &str, caller: &Caller) -> Outcome<Option<QuotaTurn>> {
    require_use(shard, name, caller)?;
    if owner(shard, name).is_some() {
        return Ok(None);
    }
    let turn = shard.lock_quotas(caller.name()).await;
    caller.require_quota(Resource::Groups, || 1 + held_by(shard, caller.name()).0).map(|()| turn)
}

/// Fails unless the caller may see the group's members and offsets.
pub fn require_sight(shard: &Shard, name: &str, caller: &Caller) -> Outcome<()> {
    let owner = owner(shard, name).flatten();
    if caller.may_watch(&owner) { Ok(()) } else { caller.require_owner(&owner) }
}

/// What goes with an offset for a group that has no row yet, or no owner. Write it in the group's turn.
pub fn first_row(shard: &Shard, name: &str, caller: &Caller) -> Option<Change> {
    let stored = shard.tables().groups.get(name).cloned();
    let owner = inspect(shard, name, |group| {
        group.claim_for(caller.name());
        group.row().owner.clone()
    });
    let is_current = stored.as_ref().is_some_and(|stored| stored.owner == owner);
    (!is_current).then(|| Change::put(&name.to_owned(), &StoredGroup { owner, ..stored.unwrap_or_default() }))
}

pub fn not_found() -> Failure {
    Failure::new(Code::GroupIdNotFound, "there is no such group")
}

/// `None` if there is no such group.
pub fn owner(shard: &Shard, name: &str) -> Option<Option<ClientName>> {
    let live = Live::find(shard, name).map(|live| live.inspect(|group| group.row().owner.clone()));
    live.or_else(|| shard.tables().groups.get(name).map(|group| group.owner.clone()))
}

/// How many groups a client has in this shard, and how many members they have.
pub fn held_by(shard: &Shard, client: Option<ClientName>) -> (usize, usize) {
    let (tables, live) = (shard.tables(), Live::all(shard));
    let stored =
        tables.groups.iter().filter(|(name, group)| group.owner == client && !live.contains_key(*name));
    let size = |live: &Arc<Live>| live.inspect(|group| (group.row().owner == client).then(|| group.size()));
    let sizes = Vec::from_iter(live.values().filter_map(size));
    (stored.count() + sizes.len(), sizes.iter().sum())
}

/// Passes an outcome on, unless it is a refusal that may come of an old view. Being fenced ends a client for good.
pub async fn vouch<T>(shard: &Shard, outcome: Outcome<T>) -> Outcome<T> {
    if outcome.as_ref().is_err_and(|failure| failure.code == Code::FencedInstanceId || shard.has_ended()) {
        shard.confirm().await?;
    }
    outcome
}
