//! Tells clients where containers are, and tells those that are waiting as soon as that changes.
//!
//! A client whose request is late or has failed leaves a *watch* at another host. So thousands of clients hear of a
//! move within a round trip, at the cost of a packet or two each, and none of them polls.
//!
//! Idle readers always have watches, and most moves do not concern them. So they are told of a planned move gradually.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::OnceLock;
use std::time::Duration;

use anabranch_model::{Address, ContainerId, Error, NodeName, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::events::{GetRoutes, LONGEST_WATCH, RouteRefresh, SHORTEST_WATCH, WatchRoutes};
use anabranch_wire::calls::orders::Assign;
use anabranch_wire::routes::{RouteChanges, RouteMap, Routes};
use anabranch_wire::rpc::Peer;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use crate::tuning::{NEWS_OF_A_MOVE_WITHIN, PLANNED_NEWS_SPREAD, ROUTE_VERSIONS_KEPT};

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
    /// The latest versions before this one, oldest first.
    history: VecDeque<Earlier>,
    /// The latest version that clients could not have heard of from a former owner.
    unplanned: u64,
    are_most_hosts_silent: bool,
    /// An assignment that gives this host a container which another has long since taken over.
    disproved: Option<u64>,
}

struct Earlier {
    version: u64,
    map: RouteMap,
    /// The shortest way from there to the present routes. Thousands of clients ask for the same.
    changes: OnceLock<RouteChanges>,
}

impl Table {
    fn changes_since(&self, known: u64) -> RouteChanges {
        let changed = self.changed_in.iter().filter(|(_, version)| **version > known);
        self.map.changes_of(changed.map(|(host, _)| host), &self.routes)
    }

    /// A version that this host has skipped is taken for the one before it. The digest shows whether that was right.
    fn abridged_changes_since(&self, known: u64) -> Option<RouteChanges> {
        let Earlier { version, map, changes } = self.history.iter().rfind(|it| it.version <= known)?;
        Some(changes.get_or_init(|| self.map.abridge(self.changes_since(*version), map)).clone())
    }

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

    pub fn publish(&self, assign: &Assign, is_secure: bool) {
        self.replace(assign.routes(is_secure), assign.version);
    }

    /// An assignment that changes nothing for clients leaves the version as it is, and so wakes none of them.
    ///
    /// Routes that have changed and changed back are news, since a client may have those in between.
    fn replace(&self, routes: Routes, assigned: u64) {
        self.0.send_if_modified(|table| {
            let is_changed = routes.version > table.assigned;
            table.assigned = table.assigned.max(assigned);
            if is_changed {
                if !is_planned(&table.routes, &routes) {
                    table.unplanned = routes.version;
                }
                let (version, map) = (table.routes.version, table.map.clone());
                table.history.drain(..table.history.len().saturating_sub(ROUTE_VERSIONS_KEPT - 1));
                table.history.iter_mut().for_each(|earlier| _ = earlier.changes.take());
                table.history.push_back(Earlier { version, map, changes: OnceLock::new() });
                let changes = table.map.changes_to(&routes);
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
            let adopt = move |routes @ Routes { version, .. }| table.replace(routes, version);
            env.spawn(async move { answer.await.into_iter().for_each(adopt) }).detach();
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

    /// Returns the latest version, and what has changed if that is later than `known`. Clients of 0.3.0 know no
    /// stand-ins, and must be told of every host.
    pub fn changes_since(&self, known: u64, knows_stand_ins: bool) -> (u64, Option<RouteChanges>) {
        let table = self.0.borrow();
        let changes = (table.routes.version > known).then(|| {
            let abridged = knows_stand_ins.then(|| table.abridged_changes_since(known)).flatten();
            abridged.unwrap_or_else(|| table.changes_since(known))
        });
        (table.routes.version, changes)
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
    let assigned = others.flat_map(|host| host.containers.iter().map(|(id, _)| (*id, host.address.clone())));
    let stranded =
        assign.stranded.iter().flat_map(|it| it.containers.iter().map(|id| (*id, it.address.clone())));
    assigned.chain(stranded).collect()
}

/// Whether every container that has moved has a former owner that is still up, and sends its own clients on.
///
/// It must also have left its stand-in, or gone to a host that had none, as one that returns has. Any other move may end an
/// outage of the container, whose clients have long watches by then.
fn is_planned(before: &Routes, after: &Routes) -> bool {
    let containers = |routes: &Routes| routes.hosts.iter().map(|(_, owned)| owned.len()).sum::<usize>();
    let hosts = BTreeSet::from_iter(after.hosts.iter().map(|(host, _)| host));
    let former = BTreeMap::from_iter(before.hosts.iter().map(|(host, owned)| (host, owned)));
    let guests = before.hosts.iter().zip(&before.hints);
    let guests = BTreeSet::from_iter(
        guests.flat_map(|((_, owned), hints)| hints.stands_in_for.iter().filter(|it| owned.contains(it))),
    );
    let has_a_further_one = |(host, owned): &(Address, Vec<ContainerId>)| {
        let had = former.get(host).filter(|had| !had.is_empty());
        had.is_some_and(|had| owned.iter().any(|it| !had.contains(it) && !guests.contains(it)))
    };
    containers(before) == containers(after)
        && !after.hosts.iter().any(has_a_further_one)
        && before.hosts.iter().all(|(host, _)| hosts.contains(host))
        && BTreeSet::from_iter(&before.boots).is_subset(&BTreeSet::from_iter(&after.boots))
}

#[cfg(test)]
mod tests {
    use anabranch_model::codec;
    use anabranch_wire::routes::FailoverHints;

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

    fn publish(table: &RouteTable, routes: Routes) {
        let assigned = routes.version;
        table.replace(routes, assigned);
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
            publish(&table, latest.clone());
            assert_eq!(table.changes_since(latest.version, false), (latest.version, None));
            for known in &history[..index] {
                let (mut map, changes) =
                    (map_of(known), table.changes_since(known.version, false).1.unwrap());
                assert!(changes.hosts.len() == 2 && map.is_completed_by(&changes));
                map.apply(&changes);
                assert_eq!(map, map_of(latest));
            }
        }
    }

    #[test]
    fn an_assignment_that_moves_nothing_is_no_news() {
        let (table, [first, _, same]) = (RouteTable::default(), history());
        publish(&table, first);
        table.replace(Routes { version: 1, ..same }, 2);
        assert_eq!(table.changes_since(1, true), (1, None));
    }

    #[test]
    fn a_client_hears_of_a_move_back_from_a_host_that_missed_the_move_away() {
        let (table, [first, skipped, same]) = (RouteTable::default(), history());
        publish(&table, first);
        publish(&table, same);
        let (version, changes) = table.changes_since(skipped.version, true);
        assert!(version == 3 && !map_of(&skipped).is_completed_by(&changes.unwrap()));
    }

    #[test]
    fn changes_from_a_host_that_skipped_the_clients_version_are_not_taken_for_the_whole_truth() {
        let (table, [first, skipped, _]) = (RouteTable::default(), history());
        publish(&table, first);
        publish(&table, routes(3, &[("a", &[0]), ("b", &[1]), ("c", &[2]), ("d", &[3])]));
        assert!(!map_of(&skipped).is_completed_by(&table.changes_since(skipped.version, true).1.unwrap()));
    }

    /// Each of 300 hosts has two containers, whose stand-ins are the next two hosts. Zones take turns.
    fn without(version: u64, is_lost: impl Fn(u32) -> bool) -> Routes {
        const HOSTS: u32 = 300;
        let stand_in = |container: u32| (container / 2 + 1 + container % 2) % HOSTS;
        let owner = |container: u32| if is_lost(container / 2) { stand_in(container) } else { container / 2 };
        let mut routes = Routes { version, ..Routes::default() };
        for host in (0..HOSTS).filter(|&host| !is_lost(host)) {
            let at = |place: &dyn Fn(u32) -> u32| {
                (0..2 * HOSTS).filter(|&it| place(it) == host).map(ContainerId).collect()
            };
            routes.hosts.push((format!("host-{host}.example.com:7400").parse().unwrap(), at(&owner)));
            routes.hints.push(FailoverHints { zone: Some(host as u16 % 3), stands_in_for: at(&stand_in) });
        }
        routes
    }

    #[test]
    fn the_loss_of_a_zone_of_100_hosts_is_told_in_100_bytes_even_to_a_client_that_has_heard_of_a_part() {
        let (whole, part) = (without(1, |_| false), without(2, |host| host % 6 == 0));
        let (table, latest) = (RouteTable::default(), without(3, |host| host % 3 == 0));
        publish(&table, whole.clone());
        publish(&table, latest.clone());
        for known in [&whole, &part] {
            let (mut map, changes) = (map_of(known), table.changes_since(known.version, true).1.unwrap());
            assert!(codec::encoded_bytes(&changes) < 100, "{changes:?}");
            let changes = map.spell_out(&changes);
            assert!(map.is_completed_by(&changes));
            map.apply(&changes);
            assert_eq!(map, map_of(&latest));
        }
        assert!(map_of(&whole).is_completed_by(&table.changes_since(1, false).1.unwrap()));
    }

    #[test]
    fn a_container_that_has_not_gone_to_its_stand_in_is_named_beside_those_that_have() {
        let (table, whole, mut latest) =
            (RouteTable::default(), without(1, |_| false), without(2, |it| it % 3 == 0));
        let stray = latest.hosts[0].1.remove(0);
        latest.hosts[9].1.insert(0, stray);
        publish(&table, whole.clone());
        publish(&table, latest);
        let (map, changes) = (map_of(&whole), table.changes_since(1, true).1.unwrap());
        assert!(changes.hosts.len() == 2 && map.is_completed_by(&map.spell_out(&changes)), "{changes:?}");
    }
}
