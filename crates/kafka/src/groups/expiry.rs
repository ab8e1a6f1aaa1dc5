//! Forgets groups that have long had no members, and their offsets.

use std::sync::Arc;

use super::hooks::has_pending;
use super::live::Live;
use super::rows::{Committed, Silences, StoredGroup};
use crate::broker::Broker;
use crate::coordinators::{Change, Shard, Turn};
use crate::failure::Outcome;
use crate::tuning::{OFFSETS_KEPT_FOR, UPKEEPS_PER_GROUP_SWEEP};

pub async fn run(broker: &Broker, shard: &Arc<Shard>) -> Outcome<()> {
    loop {
        broker.env.sleep_roughly(broker.settings.upkeep_interval * UPKEEPS_PER_GROUP_SWEEP).await;
        let is_expired = |name: &String| {
            let (tables, now) = (shard.tables(), broker.env.wall_clock());
            let last_commit = tables.offsets_of(name).map(|(_, committed)| committed.at).max();
            let is_old = |group: &StoredGroup| {
                last_commit.is_none_or(|at| at.max(group.changed_at) + OFFSETS_KEPT_FOR <= now)
            };
            tables.groups.get(name).is_some_and(is_old) && is_unused(shard, name)
        };
        let names = Vec::from_iter(shard.tables().groups.keys().cloned());
        for name in names.into_iter().filter(is_expired) {
            let turn = shard.lock(&name).await;
            shard.confirm().await?;
            if is_expired(&name) {
                delete(shard, &turn, &name).await?;
                broker.env.count("kafka_group_expired");
            }
        }
    }
}

pub fn is_unused(shard: &Shard, name: &str) -> bool {
    Live::find(shard, name).is_none() && !has_pending(&shard.tables(), name)
}

/// The group's own row goes last, so that no offset is left without an owner.
pub async fn delete(shard: &Shard, turn: &Turn, name: &str) -> Outcome<()> {
    let mut changes =
        Vec::from_iter(shard.tables().offsets_of(name).map(|(key, _)| Change::delete::<Committed>(key)));
    if shard.tables().silences.contains_key(name) {
        changes.push(Change::delete::<Silences>(&name.to_owned()));
    }
    changes.push(Change::delete::<StoredGroup>(&name.to_owned()));
    turn.write_in_parts(changes).await
}
