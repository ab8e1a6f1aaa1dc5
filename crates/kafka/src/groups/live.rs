//! The groups that have members. Each has a task, which times its members out and stores it.
//!
//! A group without members is only rows in the tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::Level;
use anabranch_platform::Env;
use futures::FutureExt;
use futures::future::{Fuse, FusedFuture, OptionFuture};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::group::{Group, Round};
use super::hooks::before_assignment;
use super::member::Waiting;
use super::rows::{Membership, Phase, Silences, StoredGroup, StoredMember};
use crate::broker::Broker;
use crate::coordinators::{Change, Charge, Shard};
use crate::failure::Outcome;
use crate::tuning::{SILENCES_STORED_EVERY, STORE_RETRY_PAUSE};

#[derive(Default)]
struct LiveGroups(Mutex<BTreeMap<String, Arc<Live>>>);

pub struct Live {
    env: Env,
    group: Mutex<Group>,
    charge: Mutex<Charge>,
    changed: Notify,
}

impl Live {
    pub fn find(shard: &Shard, name: &str) -> Option<Arc<Self>> {
        shard.volatile::<LiveGroups>().0.lock().get(name).cloned()
    }

    pub fn all(shard: &Shard) -> BTreeMap<String, Arc<Self>> {
        shard.volatile::<LiveGroups>().0.lock().clone()
    }

    /// The group as its rows have it.
    pub fn load(shard: &Shard, name: &str) -> Group {
        let tables = shard.tables();
        let row = tables.groups.get(name).cloned().unwrap_or_default();
        let silences = tables.silences.get(name).cloned().unwrap_or_default();
        let mut group = Group::load(row, tables.members_of(name).cloned(), &silences, shard.env.now());
        // A member that has outlived a restore would go on from its own position, past input whose output is lost.
        if tables.memberships.get(name).is_some_and(|it| it.0 != tables.history(shard.cluster)) {
            group.drop_members(shard.env.now());
        }
        group
    }

    /// Changes the group, which is brought to life if need be.
    pub fn enter<T>(
        broker: &Arc<Broker>,
        shard: &Arc<Shard>,
        name: &str,
        change: impl FnOnce(&mut Group) -> T,
    ) -> (Arc<Self>, T) {
        let start = || {
            let (group, charge) = (Self::load(shard, name).into(), shard.charge(0).into());
            let live = Arc::new(Self { env: broker.env.clone(), group, charge, changed: Notify::new() });
            broker.env.spawn(live.clone().run(broker.clone(), shard.clone(), name.to_owned())).detach();
            live
        };
        let groups = shard.volatile::<LiveGroups>();
        let mut groups = groups.0.lock();
        let live = groups.entry(name.to_owned()).or_insert_with(start);
        let outcome = live.inspect(change);
        live.charge.lock().set(live.inspect(|group| group.bytes()));
        live.changed.notify_one();
        (live.clone(), outcome)
    }

    /// For whatever brings no deadline forward, and leaves nothing to store.
    pub fn inspect<T>(&self, look: impl FnOnce(&mut Group) -> T) -> T {
        look(&mut self.group.lock())
    }

    /// The member's session does not run meanwhile.
    pub async fn wait<T>(&self, shard: &Shard, member: &str, waiting: Waiting<T>) -> Outcome<T> {
        self.inspect(|group| group.note_heard(member, 1, self.env.now()));
        let _heard = scopeguard::guard((), |()| {
            self.inspect(|group| group.note_heard(member, -1, self.env.now()));
            self.changed.notify_one();
        });
        tokio::select! {
            biased;
            Ok(outcome) = waiting => outcome,
            failure = shard.ended() => Err(failure),
        }
    }

    /// Ends once every member that it was loaded with has been heard or dropped.
    async fn store_silences(&self, shard: &Shard, name: &String) -> Outcome<()> {
        loop {
            self.env.sleep(SILENCES_STORED_EVERY).await;
            let silences = self.inspect(|group| group.silences(self.env.now()));
            if silences.0.is_empty() {
                break;
            }
            shard.write(vec![Change::put(name, &silences)]).await?;
        }
        let is_stored = shard.tables().silences.contains_key(name);
        if is_stored { shard.write(vec![Change::delete::<Silences>(name)]).await } else { Ok(()) }
    }

    async fn run(self: Arc<Self>, broker: Arc<Broker>, shard: Arc<Shard>, name: String) {
        let env = &broker.env;
        let store = async |round: Round| {
            let stored = store(&broker, &shard, &name, round.group, &round.members).await;
            round.replies.into_iter().for_each(|reply| reply(stored.clone()));
            if stored.is_err() {
                self.inspect(Group::store_again);
                env.sleep_roughly(STORE_RETRY_PAUSE).await;
            }
        };
        let mut storing = std::pin::pin!(Fuse::terminated());
        let mut silences = std::pin::pin!(self.store_silences(&shard, &name).fuse());
        loop {
            let next = {
                let groups = shard.volatile::<LiveGroups>();
                let (mut groups, mut group) = (groups.0.lock(), self.group.lock());
                let (next, dropped) = group.tick(env.now());
                (0..dropped).for_each(|_| env.count("kafka_member_timed_out"));
                self.charge.lock().set(group.bytes());
                if storing.is_terminated() {
                    if group.is_idle() {
                        groups.remove(&name);
                        return;
                    }
                    group.take_round(broker.stamp()).into_iter().for_each(|it| storing.set(store(it).fuse()));
                }
                next
            };
            tokio::select! {
                biased;
                _ = shard.ended() => return,
                () = &mut storing => {}
                _ = &mut silences => {}
                () = self.changed.notified() => {}
                Some(()) = OptionFuture::from(next.map(|at| env.sleep_until(at))) => {}
            }
        }
    }
}

/// Makes the group's rows what these are. Even if they already are, it shows that this listener is still the coordinator.
async fn store(
    broker: &Arc<Broker>,
    shard: &Arc<Shard>,
    name: &str,
    group: StoredGroup,
    members: &[StoredMember],
) -> Outcome<()> {
    let key = |member: &StoredMember| (name.to_owned(), member.id.clone());
    let (gone, mut changes, generation) = {
        let tables = shard.tables();
        let is_gone = |old: &&StoredMember| members.binary_search_by(|it| it.id.cmp(&old.id)).is_err();
        let changed = members.iter().filter(|member| tables.members.get(&key(member)) != Some(member));
        let mut changes = Vec::from_iter(changed.map(|member| Change::put(&key(member), member)));
        let stored = tables.groups.get(name);
        if stored.is_none_or(|it| *it != StoredGroup { changed_at: it.changed_at, ..group.clone() }) {
            changes.push(Change::put(&name.to_owned(), &group));
        }
        let gone = Vec::from_iter(tables.members_of(name).filter(is_gone).cloned());
        (gone, changes, stored.map(|it| it.generation))
    };
    if !gone.is_empty() || group.phase == Phase::Stable && !changes.is_empty() {
        drop(shard.lock(name).await);
        shard.confirm().await?;
        before_assignment(broker, shard, name, members, &gone).await?;
    }
    changes.extend(gone.iter().map(|member| Change::delete::<StoredMember>(&key(member))));
    changes.extend(change_of_membership(shard, name, !members.is_empty()));
    let written = shard.lock(name).await.write(changes);
    written.await?;
    if generation != Some(group.generation) {
        broker.env.count("kafka_group_rebalanced");
    }
    Ok(())
}

fn change_of_membership(shard: &Shard, name: &str, has_members: bool) -> Option<Change> {
    let (tables, name) = (shard.tables(), name.to_owned());
    let row = has_members.then(|| Membership(tables.history(shard.cluster)));
    let is_due = shard.env.level().is_at_least(Level(4)) && row.as_ref() != tables.memberships.get(&name);
    is_due.then(|| row.map_or(Change::delete::<Membership>(&name), |row| Change::put(&name, &row)))
}
