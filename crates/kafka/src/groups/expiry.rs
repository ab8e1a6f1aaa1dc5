//! Forgets groups that have long had no members, and their offsets.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::Timestamp;

use super::hooks::has_pending;
use super::live::Live;
use super::rows::{Committed, Silences, StoredGroup};
use crate::broker::Broker;
use crate::coordinators::{Change, Shard, Tables, Turn};
use crate::failure::Outcome;
use crate::idle_times::IdleTimes;
use crate::tuning::UPKEEPS_PER_GROUP_SWEEP;

pub async fn run(broker: &Broker, shard: &Arc<Shard>) -> Outcome<()> {
    let Broker { env, settings, client, .. } = broker;
    let with_offsets = |tables: &Tables| {
        Vec::from_iter(tables.groups.keys().filter_map(|name| Some((name.clone(), last_use(tables, name)?))))
    };
    let mut idle_times = {
        let tables = shard.tables();
        IdleTimes::at_load(&tables, with_offsets(&tables), env.now())
    };
    loop {
        env.sleep_roughly(settings.upkeep_interval * UPKEEPS_PER_GROUP_SWEEP).await;
        let earliest = client.checked_time_bounds().await.earliest;
        idle_times.update(with_offsets(&shard.tables()), env.now());
        let idle = BTreeMap::from_iter(idle_times.idle_for(settings.offsets_kept_for, env.now(), earliest));
        let is_expired = |name: &String| {
            let is_old = |tables: &Tables| {
                tables.groups.contains_key(name)
                    && last_use(tables, name).is_none_or(|stamp| idle.get(name) == Some(&stamp))
            };
            let is_old = is_old(&shard.tables());
            is_old && is_unused(shard, name)
        };
        let names = Vec::from_iter(shard.tables().groups.keys().cloned());
        for name in names.into_iter().filter(is_expired) {
            let turn = shard.lock(&name).await;
            shard.confirm().await?;
            if is_expired(&name) {
                delete(shard, &turn, &name).await?;
                env.count("kafka_group_expired");
            }
        }
    }
}

/// `None` unless the group has offsets.
fn last_use(tables: &Tables, name: &str) -> Option<Timestamp> {
    let last_commit = tables.offsets_of(name).map(|(_, committed)| committed.at).max()?;
    Some(last_commit.max(tables.groups.get(name)?.changed_at))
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
