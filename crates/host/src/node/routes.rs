//! Tells clients where containers are, and tells those that are waiting as soon as that changes.
//!
//! A client whose request is late or has failed leaves a *watch* at a few hosts. So thousands of clients hear of a
//! move within a round trip, at the cost of a packet or two each, and none of them polls.
//!
//! Idle readers always have watches, and most moves do not concern them. So they are told of a planned move gradually.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anabranch_model::{Address, ContainerId, Error, NodeName, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::events::{GetRoutes, LONGEST_WATCH, RouteRefresh, SHORTEST_WATCH, WatchRoutes};
use anabranch_wire::calls::orders::Assign;
use anabranch_wire::routes::{RouteChanges, RouteMap, Routes};
use anabranch_wire::rpc::Peer;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use crate::tuning::{NEWS_OF_A_MOVE_WITHIN, PLANNED_NEWS_SPREAD};

/// It has a lock of its own, since writes are answered while the host's assignments are locked.
#[derive(Clone, Default)]
pub(crate) struct RouteTable(watch::Sender<Table>);

#[derive(Default)]
struct Table {
    routes: Routes,
    map: RouteMap,
    /// The version of the last assignment that is known of, which may be later than that of the routes.
    assigned: u64,
    /// Every host that has ever been in the routes, with the version in which its entry last changed.
    changed_in: BTreeMap<Address, u64>,
    /// The latest version that clients could not have heard of from a former owner.
    unplanned: u64,
    are_most_hosts_silent: bool,
    /// An assignment that gives this host a container which another has long since taken over.
    disproved: Option<u64>,
}

impl Table {
    /// See [`RouteRefresh::is_cut_off`].
    fn is_cut_off(&self) -> bool {
        self.are_most_hosts_silent || self.is_disproved()
    }

    fn is_disproved(&self) -> bool {
        self.disproved == Some(self.assigned)
    }
}

impl RouteTable {
    pub fn host_count(&self) -> usize {
        self.0.borrow().routes.hosts.len()
    }

    pub fn publish(
        &self,
        Assign { version, hosts, new_containers, master_keys, .. }: &Assign,
        is_secure: bool,
    ) {
        let listed = || hosts.iter().filter(|host| host.is_listed());
        let boots = listed().map(|host| host.boot.unwrap_or_default()).filter(|_| is_secure).collect();
        let hosts = listed().map(|it| {
            (
                it.address.clone(),
                it.containers.iter().map(|(id, _)| *id).filter(|id| !new_containers.contains(id)).collect(),
            )
        });
        let (hosts, oldest_master_key) = (hosts.collect(), master_keys.oldest());
        self.replace(Routes { version: *version, hosts, boots, oldest_master_key, ..Routes::default() });
    }

    /// An assignment that changes nothing for clients leaves the version as it is, and so wakes none of them.
    ///
    /// That holds only if none was skipped. A client may have the routes of one in between, and must be told of later ones.
    fn replace(&self, routes: Routes) {
        self.0.send_if_modified(|table| {
            if routes.version <= table.assigned {
                return false;
            }
            let changes = table.map.changes_to(&routes);
            let has_skipped = std::mem::replace(&mut table.assigned, routes.version) + 1 != routes.version;
            let is_changed = has_skipped
                || !changes.hosts.is_empty()
                || routes.oldest_master_key != table.routes.oldest_master_key;
            if is_changed {
                if !is_planned(&table.routes, &routes) {
                    table.unplanned = routes.version;
                }
                table.map.apply(&changes);
                table.changed_in.extend(changes.hosts.into_iter().map(|(host, _)| (host, routes.version)));
                table.routes = routes;
            }
            is_changed
        });
    }

    pub fn version(&self) -> u64 {
        self.0.borrow().routes.version
    }

    pub fn is_cut_off(&self) -> bool {
        self.0.borrow().is_cut_off()
    }

    /// For a request whose container is not served here. Its client would ask this host for later routes, and in vain
    /// if those here are known to be wrong.
    pub fn unless_disproved(&self, not_served: Error) -> Error {
        if self.0.borrow().is_disproved() { Error::CutOff } else { not_served }
    }

    /// For a container of the host at `own` that another has taken over. If no news of that follows, this host has lost
    /// the leader, and so may all the hosts that it can reach.
    pub async fn on_fenced(&self, env: &Env, own: &Address, container: ContainerId) {
        env.sleep(NEWS_OF_A_MOVE_WITHIN).await;
        self.0.send_if_modified(|table| {
            let is_stale = table.map.hosts().get(own).is_some_and(|it| it.containers.contains(&container));
            is_stale && table.disproved.replace(table.assigned) != table.disproved
        });
    }

    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.0.send_if_modified(|table| {
            std::mem::replace(&mut table.are_most_hosts_silent, is_cut_off) != is_cut_off
        });
    }

    /// Fetches another host's routes, if their `version` is later than any that the leader has sent here.
    ///
    /// A host that is cut off from the leader alone is left out of the routes, and nothing else would tell its clients.
    pub fn catch_up_with(&self, env: &Env, other: &Peer, version: u64) {
        if version > self.0.borrow().assigned {
            let (table, answer) = (self.clone(), other.call(&GetRoutes));
            env.spawn(async move { answer.await.into_iter().for_each(|routes| table.replace(routes)) })
                .detach();
        }
    }

    pub fn get(&self, env: &Env) -> Result<Routes> {
        let routes =
            Routes { stamp: env.wall_clock(), level: env.level().get(), ..self.0.borrow().routes.clone() };
        match routes.hosts.is_empty() {
            true => Err(Error::NoLeader("the host has not heard from a controller yet".into())),
            false => Ok(routes),
        }
    }

    /// Returns the latest version, and what has changed if that is later than `known`.
    pub fn changes_since(&self, known: u64) -> (u64, Option<RouteChanges>) {
        let Table { routes, map, changed_in, .. } = &*self.0.borrow();
        let changes = (routes.version > known).then(|| {
            let changed = changed_in.iter().filter(|(_, version)| **version > known);
            let hosts = changed.map(|(host, _)| (host.clone(), map.hosts().get(host).cloned())).collect();
            RouteChanges {
                hosts,
                oldest_master_key: routes.oldest_master_key,
                level: routes.level,
                digest: map.digest(),
            }
        });
        (routes.version, changes)
    }

    /// Returns whether there were routes later than `known` within `wait_ms`.
    pub async fn watch(&self, env: &Env, known: u64, wait_ms: u16) -> bool {
        let mut table = self.0.subscribe();
        let later = async { table.wait_for(|table| table.routes.version > known).await.is_ok() };
        env.timeout(LONGEST_WATCH.min(Duration::from_millis(wait_ms.into())), later).await == Some(true)
    }

    /// As [`RouteTable::watch`], but a long watch then waits for its turn, for as long as all the news is of planned moves.
    async fn watch_in_turn(&self, env: &Env, known: u64, wait_ms: u16) {
        let was_current = self.version() == known;
        let is_long = Duration::from_millis(wait_ms.into()) > SHORTEST_WATCH;
        if self.watch(env, known, wait_ms).await && was_current && is_long {
            let mut table = self.0.subscribe();
            let unplanned = async { drop(table.wait_for(|table| table.unplanned > known).await) };
            env.timeout(PLANNED_NEWS_SPREAD.mul_f64(env.random_fraction()), unplanned).await;
        }
    }

    /// Answers a watch that has come by a connection.
    pub async fn refresh(&self, env: &Env, request: WatchRoutes, rpc_timeout: Duration) -> RouteRefresh {
        let stamp = env.wall_clock();
        if request.wait_ms > 0 {
            // A watch is of no use here then. It is held for a while all the same, since it may come straight back.
            let until_cut_off = async {
                let held_until = env.now() + rpc_timeout;
                drop(self.0.subscribe().wait_for(Table::is_cut_off).await);
                env.sleep_until(held_until).await;
            };
            tokio::select! {
                biased;
                () = self.watch_in_turn(env, request.known, request.wait_ms) => {}
                () = until_cut_off => {}
            }
        }
        let is_later = self.0.borrow().routes.version > request.known;
        let routes = is_later.then(|| self.get(env).ok()).flatten();
        RouteRefresh { routes, stamp, is_cut_off: self.is_cut_off() }
    }
}

/// Where the containers of all hosts but `own` are.
pub(crate) fn other_owners(assign: &Assign, own: &NodeName) -> FxHashMap<ContainerId, Address> {
    let others = assign.hosts.iter().filter(|host| host.host != *own);
    others.flat_map(|host| host.containers.iter().map(|(id, _)| (*id, host.address.clone()))).collect()
}

/// Whether every container that has moved has a former owner that is still up, and sends its own clients on.
///
/// It must also have gone to a host that had none, as one that returns has. Any other move may end an outage of the
/// container, whose clients have long watches by then.
fn is_planned(before: &Routes, after: &Routes) -> bool {
    let containers = |routes: &Routes| routes.hosts.iter().map(|(_, owned)| owned.len()).sum::<usize>();
    let hosts = BTreeSet::from_iter(after.hosts.iter().map(|(host, _)| host));
    let former = BTreeMap::from_iter(before.hosts.iter().map(|(host, owned)| (host, owned)));
    let has_a_further_one = |(host, owned): &(Address, Vec<ContainerId>)| {
        former.get(host).is_some_and(|had| !had.is_empty() && owned.iter().any(|it| !had.contains(it)))
    };
    containers(before) == containers(after)
        && !after.hosts.iter().any(has_a_further_one)
        && before.hosts.iter().all(|(host, _)| hosts.contains(host))
        && before.boots.iter().all(|boot| after.boots.contains(boot))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn routes(version: u64, hosts: &[(&str, &[u32])]) -> Routes {
        let entry = |(name, owned): &(&str, &[u32])| {
            (format!("{name}:1").parse().unwrap(), owned.iter().copied().map(ContainerId).collect())
        };
        Routes { version, hosts: hosts.iter().map(entry).collect(), ..Routes::default() }
    }

    fn history() -> [Routes; 3] {
        [
            routes(1, &[("a", &[0]), ("b", &[1]), ("c", &[2])]),
            routes(2, &[("b", &[0, 1]), ("c", &[2])]),
            routes(3, &[("a", &[0]), ("b", &[1]), ("c", &[2])]),
        ]
    }

    fn map_of(routes: &Routes) -> RouteMap {
        let mut map = RouteMap::default();
        map.apply(&map.changes_to(routes));
        map
    }

    #[test]
    fn changes_name_only_the_hosts_concerned_and_lead_from_any_earlier_version_to_the_latest() {
        let (table, history) = (RouteTable::default(), history());
        for (index, latest) in history.iter().enumerate() {
            table.replace(latest.clone());
            assert_eq!(table.changes_since(latest.version), (latest.version, None));
            for known in &history[..index] {
                let (mut map, changes) = (map_of(known), table.changes_since(known.version).1.unwrap());
                assert!(changes.hosts.len() == 2 && map.is_completed_by(&changes));
                map.apply(&changes);
                assert_eq!(map, map_of(latest));
            }
        }
    }

    #[test]
    fn an_assignment_that_moves_nothing_is_no_news() {
        let (table, [first, _, same]) = (RouteTable::default(), history());
        table.replace(first);
        table.replace(Routes { version: 2, ..same });
        assert_eq!(table.changes_since(1), (1, None));
    }

    #[test]
    fn a_client_hears_of_a_move_back_from_a_host_that_missed_the_move_away() {
        let (table, [first, skipped, same]) = (RouteTable::default(), history());
        table.replace(first);
        table.replace(same);
        let (version, changes) = table.changes_since(skipped.version);
        assert!(version == 3 && !map_of(&skipped).is_completed_by(&changes.unwrap()));
    }

    #[test]
    fn changes_from_a_host_that_skipped_the_clients_version_are_not_taken_for_the_whole_truth() {
        let (table, [first, skipped, _]) = (RouteTable::default(), history());
        table.replace(first);
        table.replace(routes(3, &[("a", &[0]), ("b", &[1]), ("c", &[2]), ("d", &[3])]));
        assert!(!map_of(&skipped).is_completed_by(&table.changes_since(skipped.version).1.unwrap()));
    }
}
