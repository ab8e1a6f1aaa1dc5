//! Where the copies of an acknowledged entry are: never all in one zone, and never on drained servers.

use anabranch_ledger::{Parts, Wait};
use anabranch_model::NodeName;
use anabranch_registry::records::{LogRecord, LogServerRecord};
use anabranch_sim::Chance;
use anabranch_world::Impairment;
use futures::TryFutureExt;

use super::*;

const LOG: LogId = LogId::Controller;

struct Site {
    world: World,
    cluster: Arc<Cluster>,
    owner: LogClient,
    /// On a machine that no test cuts off.
    other: LogClient,
    registry: Registry,
}

impl Site {
    async fn start(world: World, log_servers: usize, zones: usize) -> Self {
        Self::with(world, Shape { zones, ..shape(log_servers) }).await
    }

    /// Its owner goes on without the keepers, so it can change its log's record when it is cut off from most of them.
    async fn believing(world: World, log_servers: usize, zones: usize) -> Self {
        Self::with(world, Shape { zones, believe_after: Some(SECOND), ..shape(log_servers) }).await
    }

    async fn with(world: World, shape: Shape) -> Self {
        let cluster = Cluster::start(&world, shape).await;
        let ((owner, _), (other, registry)) =
            futures::join!(add_client(&cluster, "owner"), add_client(&cluster, "other"));
        Self { world, cluster, owner, other, registry }
    }

    fn impair_owner(&self, nodes: &str, impairment: Impairment) {
        for node in nodes.split(' ') {
            self.world.impair(&self.world.node("owner"), &self.world.node(node), impairment);
        }
    }

    fn cut_owner_from(&self, nodes: &str) {
        nodes.split(' ').for_each(|node| self.world.cut(&self.world.node("owner"), &self.world.node(node)));
    }

    fn mend_owner_with(&self, nodes: &str) {
        nodes.split(' ').for_each(|node| self.world.mend(&self.world.node("owner"), &self.world.node(node)));
    }

    async fn drain(&self, servers: [usize; 2]) {
        for server in servers {
            let name = self.begin_drain(server).await;
            assert_eq!(self.other.census(Some(&name)).await.unwrap(), [""; 0]);
        }
    }

    /// Then leaves the logs time to roll, and to be repaired.
    async fn edit_records(&self, servers: &[usize], edit: impl Fn(&mut LogServerRecord)) {
        for name in servers.iter().map(|it| self.cluster.log_servers[*it].name()) {
            let mut record = self.registry.get::<LogServerRecord>(&name).await.unwrap().unwrap().value;
            edit(&mut record);
            self.registry.put(&name, &record).await.unwrap();
        }
        self.world.sleep(30 * SECOND).await;
    }

    /// Of the open ledger.
    async fn members(&self) -> Vec<usize> {
        let record = self.registry.get::<LogRecord>(&LOG).await.unwrap().unwrap().value;
        let number = |name| self.cluster.log_servers.iter().position(|it| it.name() == name).unwrap();
        record.ledgers.last().unwrap().servers().cloned().map(number).collect()
    }

    async fn begin_drain(&self, server: usize) -> NodeName {
        let name = self.cluster.log_servers[server].name();
        let record = self.registry.get::<LogServerRecord>(&name).await.unwrap().unwrap().value;
        self.registry.put(&name, &LogServerRecord { draining: true, ..record }).await.unwrap();
        name
    }

    async fn finish_drains_and_lose_first_zone(&self, log: Log, drained: &[usize]) {
        for &server in drained {
            self.world.env().timeout(60 * SECOND, self.await_drain(server)).await.expect("the drain ends");
            self.cluster.log_servers[server].lose_for_good();
        }
        self.require_whole_without(log, &FIRST_ZONE).await;
    }

    async fn await_drain(&self, server: usize) {
        let name = self.begin_drain(server).await;
        while !self.other.census(Some(&name)).await.unwrap().is_empty() {
            self.world.sleep(SECOND / 4).await;
        }
    }

    /// Appends without waiting for acknowledgements.
    async fn write_for(&self, log: &Log, span: Duration) {
        for _ in 0..span.as_millis() / 10 {
            log.append(Bytes::new(), "entry".into(), SpaceClass::Data);
            self.world.sleep(SECOND / 100).await;
        }
    }

    /// The owner and these servers go for good, and the next owner must find all that was acknowledged.
    async fn require_whole_without(&self, log: Log, servers: &[usize]) {
        let acknowledged = log.acknowledged();
        assert!(acknowledged > Lsn(0));
        drop(log);
        servers.iter().for_each(|it| self.cluster.log_servers[*it].lose_for_good());
        let read_all = async {
            let (log, mut next) = (take_over(&self.other, LOG, 9).await, Lsn(0));
            while next < acknowledged {
                next += log.reader().read(next..acknowledged, Parts::Whole).await.unwrap().len() as u64;
            }
        };
        assert!(self.world.env().timeout(60 * SECOND, read_all).await.is_some(), "the takeover waits");
    }
}

const FIRST_ZONE: [usize; 3] = [0, 3, 6];
const OTHER_ZONES: &str = "log-1 log-2 log-4 log-5 log-7 log-8";

#[test]
fn a_zone_that_was_cut_off_from_the_others_has_acknowledged_nothing_alone() {
    World::run(0, async |world| {
        let site = Site::start(world, 9, 3).await;
        let log = take_over(&site.owner, LOG, 1).await;
        append(&log, 10).await;
        site.cut_owner_from(OTHER_ZONES);
        site.write_for(&log, 5 * SECOND).await;
        site.require_whole_without(log, &FIRST_ZONE).await;
    });
}

#[test]
fn a_takeover_waits_for_another_zone_however_near_its_own_servers_are() {
    World::run(0, async |world| {
        let site = Site::start(world, 9, 3).await;
        site.impair_owner(OTHER_ZONES, Impairment { delay: SECOND / 10, ..Impairment::default() });
        let log = take_over(&site.owner, LOG, 1).await;
        append(&log, 10).await;
        site.require_whole_without(log, &FIRST_ZONE).await;
    });
}

#[test]
fn a_log_that_has_done_without_one_zone_survives_the_loss_of_another_as_soon_as_that_is_back() {
    World::run(0, async |world| {
        let site = Site::start(world, 9, 3).await;
        let log = take_over(&site.owner, LOG, 1).await;
        site.cut_owner_from("log-2 log-5 log-8");
        site.write_for(&log, 5 * SECOND).await;
        append(&log, 10).await;
        site.require_whole_without(log, &FIRST_ZONE).await;
    });
}

#[test]
fn the_servers_of_a_zone_that_is_gone_can_be_drained() {
    World::run(0, async |world| {
        let site = Site::start(world, 9, 3).await;
        let log = take_over(&site.owner, LOG, 1).await;
        append(&log, 10).await;
        FIRST_ZONE.iter().for_each(|it| site.cluster.log_servers[*it].lose_for_good());
        site.world.sleep(30 * SECOND).await;
        site.drain([0, 3]).await;
    });
}

#[test]
fn drained_servers_make_up_no_quorum() {
    World::run(0, async |world| {
        let site = Site::start(world, 5, 1).await;
        let log = take_over(&site.owner, LOG, 1).await;
        append(&log, 10).await;
        site.drain([3, 4]).await;
        site.cut_owner_from("log-0 log-1 log-2");
        site.write_for(&log, 5 * SECOND).await;
        site.require_whole_without(log, &[3, 4]).await;
    });
}

/// The owner cannot know of the drains, and they cannot see its roll.
#[test]
fn servers_that_are_drained_while_a_roll_to_them_waits_for_the_registry_get_no_copy_that_counts() {
    for is_write_lost in [false, true] {
        World::run(0, async |world| {
            let site = Site::start(world, 5, 1).await;
            let log = take_over(&site.owner, LOG, 1).await;
            append(&log, 10).await;
            match is_write_lost {
                true => site.cluster.lose_registry_writes_of(&site.cluster.process("owner")),
                false => site.cut_owner_from("registry"),
            }
            site.cut_owner_from("log-0 log-1 log-2");
            site.write_for(&log, 4 * SECOND).await;
            site.mend_owner_with("log-0 log-1 log-2");
            site.write_for(&log, 3 * SECOND).await;
            site.drain([3, 4]).await;
            [3, 4].iter().for_each(|it| site.cluster.log_servers[*it].lose_for_good());

            site.cluster.mend_registry_writes();
            site.mend_owner_with("registry");
            site.world.sleep(20 * SECOND).await;
            assert_eq!(log.acknowledged(), log.next());
            site.require_whole_without(log, &[]).await;
        });
    }
}

#[test]
fn a_takeover_that_needs_a_drained_server_says_so_and_goes_on_once_that_is_undrained() {
    World::run(0, async |world| {
        let site = Site::believing(world, 5, 1).await;
        site.drain([3, 4]).await;
        site.world.sleep(SECOND).await;
        site.cut_owner_from("log-1 log-2");
        let (sender, mut waits) = tokio::sync::watch::channel(String::new());
        let waiting = |wait: Wait| drop(sender.send_replace(wait.to_string()));
        let id = LogId::Container(ContainerId(0));
        let mut takeover =
            Box::pin(Log::take_over(&site.owner, id, OwnerEpoch(1), IfMissing::Create, &waiting));
        tokio::select! {
            biased;
            _ = &mut takeover => panic!("it has used a drained server"),
            _ = waits.wait_for(|wait| wait.contains("undrain log-server log-3")) => {}
        }
        anabranch_ledger::undrain(&site.registry, &site.cluster.log_servers[3].name()).await.unwrap();
        append(&takeover.await.unwrap(), 10).await;
    });
}

#[test]
fn a_drain_does_not_wait_for_the_draining_servers_own_disk() {
    World::run(0, async |world| {
        let site = Site::start(world, 4, 1).await;
        let log = take_over(&site.owner, LOG, 1).await;
        site.world.sleep(5 * SECOND).await;
        let record = site.registry.get::<LogRecord>(&LOG).await.unwrap().unwrap().value;
        let name = &record.ledgers.last().unwrap().members[0].server;
        let server = site.cluster.process(name.as_str());
        server.node.disk().stall(true);
        append(&log, 10).await;
        let record = site.registry.get::<LogServerRecord>(name).await.unwrap().unwrap().value;
        site.registry.put(name, &LogServerRecord { draining: true, ..record }).await.unwrap();
        site.world.sleep(12 * SECOND).await;
        assert_eq!(site.other.census(Some(name)).await.unwrap(), [""; 0]);
    });
}

#[test]
fn a_takeover_that_needs_a_drained_server_for_the_last_entries_says_so() {
    World::run(0, async |world| {
        let site = Site::start(world, 4, 1).await;
        let log = take_over(&site.owner, LOG, 1).await;
        for name in [2, 3].map(|it| site.cluster.log_servers[it].name()) {
            let record = site.registry.get::<LogServerRecord>(&name).await.unwrap().unwrap().value;
            site.registry.put(&name, &LogServerRecord { draining: true, ..record }).await.unwrap();
        }
        site.world.sleep(10 * SECOND).await;
        append(&log, 10).await;
        site.cluster.log_servers[1].lose_for_good();
        site.write_for(&log, SECOND).await;
        drop(log);
        let (sender, waits) = tokio::sync::watch::channel(String::new());
        let waiting = |wait: Wait| drop(sender.send_replace(wait.to_string()));
        let takeover = Log::take_over(&site.other, LOG, OwnerEpoch(9), IfMissing::Create, &waiting);
        assert!(site.world.env().timeout(10 * SECOND, takeover).await.is_none());
        assert!(waits.borrow().contains("undrain log-server log-2"), "{}", *waits.borrow());
    });
}

#[test]
fn one_zone_stops_acknowledging_alone_once_a_third_is_named() {
    for does_third_answer in [true, false] {
        World::run(0, async |world| {
            let site = Site::start(world, 9, 3).await;
            site.edit_records(&[2, 5, 8], |it| it.zone = "zone-1".parse().ok()).await;
            let log = take_over(&site.owner, LOG, 1).await;
            site.cut_owner_from(OTHER_ZONES);
            site.write_for(&log, 5 * SECOND).await;
            append(&log, 10).await;
            if does_third_answer {
                site.mend_owner_with("log-2");
            }
            site.edit_records(&[2], |it| it.zone = "zone-2".parse().ok()).await;
            site.cut_owner_from("log-2");
            let before = log.acknowledged();
            site.write_for(&log, SECOND).await;
            assert_eq!(log.acknowledged(), before, "one zone has acknowledged alone");
            site.mend_owner_with("log-2");
            append(&log, 10).await;
        });
    }
}

#[test]
fn logs_become_whole_after_each_step_of_giving_the_servers_zones() {
    for order in [[0, 1, 2, 3, 4, 5], [5, 4, 3, 2, 1, 0], [0, 3, 1, 4, 2, 5]] {
        World::run(0, async |world| {
            let site = Site::start(world, 6, 1).await;
            let log = take_over(&site.owner, LOG, 1).await;
            for server in order {
                append(&log, 10).await;
                site.edit_records(&[server], |it| it.zone = format!("zone-{}", server % 3).parse().ok())
                    .await;
                assert_eq!(site.other.census(None).await.unwrap(), [""; 0], "after server {server}");
            }
            site.require_whole_without(log, &[0, 3]).await;
        });
    }
}

#[test]
fn logs_are_not_whole_while_a_drained_zone_costs_them_a_copy() {
    World::run(0, async |world| {
        let site = Site::start(world, 6, 3).await;
        let log = take_over(&site.owner, LOG, 1).await;
        append(&log, 10).await;
        site.edit_records(&[2, 5], |it| it.draining = true).await;
        let pending = site.other.census(None).await.unwrap().concat();
        assert!(pending.contains("2 of 3 copies") && pending.contains("undrained or removed"), "{pending}");
        site.edit_records(&[2], |it| it.draining = false).await;
        assert_eq!(site.other.census(None).await.unwrap(), [""; 0]);
    });
}

#[test]
fn only_the_drain_of_a_server_that_answers_waits_for_copies_on_one_that_does_not() {
    for is_alive in [false, true] {
        World::run(0, async |world| {
            let site = Site::start(world, 4, 1).await;
            site.edit_records(&[3], |it| it.draining = true).await;
            let log = take_over(&site.owner, LOG, 1).await;
            append(&log, 10).await;
            let servers = &site.cluster.log_servers;
            servers[if is_alive { 3 } else { 2 }..].iter().for_each(|it| it.lose_for_good());
            site.edit_records(&[3, 2], |it| it.draining = !it.draining).await;
            let pending = async || site.other.census(Some(&servers[2].name())).await.unwrap();
            assert_eq!(pending().await.is_empty(), !is_alive, "{:?}", pending().await);
            servers[1].lose_for_good();
            assert_ne!(pending().await, [""; 0], "one copy is left");
        });
    }
}

/// The log rolls away from its two members outside the first zone, which are drained. Its owner is then cut off from their
/// zones, so that repair can copy only within the first.
async fn drain_just_before_a_break(site: &Site) -> (Log, Vec<usize>) {
    let log = take_over(&site.owner, LOG, 1).await;
    site.world.sleep(5 * SECOND).await;
    append(&log, 10).await;
    let mut drained = site.members().await;
    drained.retain(|it| !FIRST_ZONE.contains(it));
    futures::future::join_all(drained.iter().map(|it| site.begin_drain(*it))).await;
    while site.members().await.iter().any(|it| drained.contains(it)) {
        site.world.sleep(SECOND / 100).await;
    }
    site.cut_owner_from(OTHER_ZONES);
    site.world.sleep(30 * SECOND).await;
    (log, drained)
}

#[test]
fn a_drain_waits_while_the_other_copies_of_a_closed_ledger_are_in_one_zone() {
    for do_drained_answer in [true, false] {
        World::run(0, async |world| {
            let site = Site::believing(world, 9, 3).await;
            let (log, drained) = drain_just_before_a_break(&site).await;
            for server in drained.iter().map(|it| &site.cluster.log_servers[*it]) {
                if !do_drained_answer {
                    site.world.cut(&site.world.node("other"), &server.node);
                }
                let pending = site.other.census(Some(&server.name())).await.unwrap().concat();
                assert!(pending.contains("another zone"), "the drain waits for {pending:?}");
            }
            site.mend_owner_with(OTHER_ZONES);
            site.finish_drains_and_lose_first_zone(log, &drained).await;
        });
    }
}

#[test]
fn two_drains_do_not_count_on_each_others_copies_when_news_of_them_is_late() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let site = Site::believing(world, 9, 3).await;
            let (late, _) = add_client(&site.cluster, "late").await;
            site.world.sleep(SECOND).await;
            site.world.cut(&site.world.node("late"), &site.world.node("registry"));
            let (_log, drained) = drain_just_before_a_break(&site).await;
            site.world.mend(&site.world.node("late"), &site.world.node("registry"));
            let name = site.cluster.log_servers[drained[0]].name();
            // The first call may find its connection still broken.
            let census = || late.census(Some(&name));
            assert_ne!(census().or_else(|_| census()).await.unwrap(), [""; 0]);
        });
    }
}

#[test]
fn repair_takes_an_avoided_server_rather_than_leave_all_copies_in_one_zone() {
    World::run(0, async |world| {
        let site = Site::believing(world, 9, 3).await;
        let (log, drained) = drain_just_before_a_break(&site).await;
        site.owner.avoid(OTHER_ZONES.split(' ').map(|it| it.parse().unwrap()).collect());
        site.mend_owner_with(OTHER_ZONES);
        site.finish_drains_and_lose_first_zone(log, &drained).await;
    });
}

/// The ledger was opened before the cluster had its third zone, and has no owner to roll it.
#[test]
fn a_drain_waits_while_an_open_ledger_is_in_one_zone() {
    World::run(0, async |world| {
        let site = Site::start(world, 9, 3).await;
        site.edit_records(&[2, 5, 8], |it| it.zone = "zone-1".parse().ok()).await;
        let log = take_over(&site.owner, LOG, 1).await;
        site.cut_owner_from(OTHER_ZONES);
        site.world.sleep(30 * SECOND).await;
        append(&log, 10).await;
        drop(log);
        site.edit_records(&[2], |it| it.zone = "zone-2".parse().ok()).await;
        let name = site.begin_drain(1).await;
        assert_ne!(site.other.census(Some(&name)).await.unwrap(), [""; 0]);
    });
}

/// The ledger was opened while the cluster had one zone, and the owner reaches only one of the two new ones.
#[test]
fn a_log_on_three_servers_of_one_zone_leaves_them_for_two_in_different_zones() {
    World::run(0, async |world| {
        let site = Site::start(world, 9, 3).await;
        site.edit_records(&[1, 2, 4, 5, 7, 8], |it| it.zone = "zone-0".parse().ok()).await;
        let log = take_over(&site.owner, LOG, 1).await;
        append(&log, 10).await;
        let first = site.members().await;
        let others = Vec::from_iter((0..9).filter(|it| !first.contains(it)));
        site.cut_owner_from(&format!("log-{}", others[0]));
        site.edit_records(&others[..1], |it| it.zone = "zone-2".parse().ok()).await;
        assert_eq!(site.members().await, first);
        site.edit_records(&others[1..2], |it| it.zone = "zone-1".parse().ok()).await;
        let members = site.members().await;
        assert!(members.len() == 2 && members.contains(&others[1]), "{members:?}");
    });
}

/// Zones are far apart and briefly cut off, and servers are drained and then wiped. In the end a zone goes with its disks.
async fn storm_among_zones(world: World, removes: bool) {
    let (mut rng, site) = (world.rng_for("zone storm"), Site::start(world, 9, 3).await);
    let zones = [0, 1, 2].map(|zone| FIRST_ZONE.map(|it| it + zone));
    let names = zones.map(|zone| zone.map(|it| format!("log-{it}")).join(" "));
    for zone in &names {
        let delay = Duration::from_millis(rng.pick(&[0, 10, 100]));
        site.impair_owner(zone, Impairment { delay, ..Impairment::default() });
    }
    let log = take_over(&site.owner, LOG, 1).await;
    append(&log, 10).await;
    let write = async {
        for number in 0..u32::MAX {
            // It is there twice, so that one is whole on the disk wherever the journal splits the entry.
            let text = format!("<entry {number}>");
            log.acknowledgement(log.append(Bytes::new(), text.repeat(2).into(), SpaceClass::Data))
                .await
                .unwrap();
            let has_it =
                |it: &usize| site.cluster.log_servers[*it].node.disk().find(text.as_bytes()).is_some();
            let holding = zones.iter().filter(|zone| zone.iter().any(has_it)).count();
            assert!(holding >= 2, "{text} was acknowledged with copies in {holding} zones");
            site.world.sleep(SECOND / 10).await;
        }
    };
    let drain = async |(server, after): (usize, Duration)| {
        site.world.sleep(after).await;
        site.await_drain(server).await;
        if removes {
            let name = site.cluster.log_servers[server].name();
            let revision = site.registry.get::<LogServerRecord>(&name).await.unwrap().unwrap().revision;
            assert!(site.registry.delete::<LogServerRecord>(&name, revision).await.unwrap());
        }
        site.cluster.log_servers[server].lose_for_good();
        site.cluster.log_servers[server].node.disk().wipe();
    };
    let drains =
        futures::future::join_all(zones.map(|zone| (rng.pick(&zone), rng.span(20 * SECOND))).map(&drain));
    let breaks = async {
        for _ in 0..rng.usize(1..8) {
            names.iter().for_each(|zone| site.mend_owner_with(zone));
            site.world.sleep(rng.span(2 * SECOND)).await;
            names.iter().filter(|_| rng.bool()).for_each(|zone| site.cut_owner_from(zone));
            site.world.sleep(Duration::from_millis(rng.u64(..4000))).await;
        }
    };
    tokio::select! {
        biased;
        () = breaks => {}
        _ = futures::future::join(write, drains) => {}
    }
    site.require_whole_without(log, &rng.pick(&zones)).await;
}

#[test]
fn every_acknowledged_entry_is_in_two_zones_through_storms_of_breaks_and_drains() {
    for seed in 0..30 {
        World::run(seed, |world| storm_among_zones(world, false));
    }
}

#[test]
fn every_acknowledged_entry_is_in_two_zones_through_storms_of_breaks_and_removals() {
    for seed in 30..50 {
        World::run(seed, |world| storm_among_zones(world, true));
    }
}
