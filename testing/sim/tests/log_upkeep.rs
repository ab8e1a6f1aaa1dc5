//! One log on real servers: what its owner does about snapshots, missing copies and a stale registry.

mod placement;
mod upgrade;

use std::sync::Arc;
use std::time::Duration;

use anabranch_ledger::{
    BodyPlace, IfMissing, Log, LogClient, LogSettings, Node, Replicated, SpaceClass, StateMachine, Stopped,
};
use anabranch_model::{ContainerId, LogId, Lsn, OwnerEpoch};
use anabranch_registry::Registry;
use anabranch_sim::{Auditor, Cluster, Shape};
use anabranch_wire::calls::log_server::LimitWrites;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

const BUDGET_BYTES: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

/// Keeps the longest record.
#[derive(Default, Serialize, Deserialize)]
struct Longest(Vec<u8>);

impl StateMachine for Longest {
    const VERSION: u8 = 1;
    type Record = Vec<u8>;

    fn apply(&mut self, record: Vec<u8>, _: BodyPlace) {
        if record.len() > self.0.len() {
            self.0 = record;
        }
    }
}

/// Counts records, and panics half way through applying one that is over `LIMIT`.
#[derive(Default, Serialize, Deserialize)]
struct Picky<const LIMIT: u8>(u32);

impl<const LIMIT: u8> StateMachine for Picky<LIMIT> {
    const VERSION: u8 = 1;
    type Record = u8;

    fn apply(&mut self, record: u8, _: BodyPlace) {
        self.0 += 1;
        assert!(record <= LIMIT, "{record} is too much");
    }
}

fn shape(log_servers: usize) -> Shape {
    let budget_bytes = BUDGET_BYTES as u64;
    Shape { copies: 3, log_servers, zones: 1, file_bytes: 8 << 10, budget_bytes, believe_after: None }
}

async fn start(world: &World, log_servers: usize) -> (Arc<Cluster>, LogClient) {
    let cluster = Cluster::start(world, shape(log_servers)).await;
    let (client, _) = add_client(&cluster, "owner").await;
    (cluster, client)
}

async fn add_client(cluster: &Cluster, name: &str) -> (LogClient, Registry) {
    let (id, address) = (cluster.id, cluster.world.node(name).address(1));
    let node = Node { name: name.parse().unwrap(), machine: name.parse().unwrap(), address, zone: None };
    let settings = LogSettings {
        entry_bytes: 4 << 10,
        replay_bytes: 64 << 10,
        believe_after: cluster.shape.believe_after,
        ..LogSettings::default()
    };
    let (sender, mut clients) = tokio::sync::mpsc::channel(1);
    cluster.add(name, move |env, registry| {
        let client = LogClient::new(&env, &registry, id, node.clone(), settings.clone());
        assert!(sender.try_send((client, registry)).is_ok());
        std::future::pending()
    });
    cluster.world.sleep(5 * SECOND).await;
    clients.recv().await.unwrap()
}

async fn take_over(client: &LogClient, id: LogId, epoch: u64) -> Log {
    Log::take_over(client, id, OwnerEpoch(epoch), IfMissing::Create, &drop).await.unwrap()
}

async fn recover(client: &LogClient, epoch: u64) -> Replicated<Longest> {
    Replicated::recover(take_over(client, LogId::Controller, epoch).await, &drop).await.unwrap()
}

async fn append(log: &Log, bytes: usize) {
    log.acknowledgement(log.append(Bytes::new(), vec![0; bytes].into(), SpaceClass::Data)).await.unwrap();
}

async fn compact_for(world: &World, machine: &mut Replicated<Longest>, seconds: u32) {
    for _ in 0..10 * seconds {
        machine.flush();
        machine.compact();
        world.sleep(SECOND / 10).await;
    }
}

#[test]
fn a_record_that_breaks_an_invariant_is_never_logged_and_one_that_is_in_the_log_halts_the_replay() {
    World::run(0, async |world| {
        world.confine_panics();
        let (_cluster, client) = start(&world, 3).await;
        let log = async |epoch| take_over(&client, LogId::Controller, epoch).await;
        let mut machine = Replicated::<Picky<5>>::recover(log(1).await, &drop).await.unwrap();
        let good = machine.propose_or_halt(5, &[], SpaceClass::Control);
        machine.flush();
        machine.log().acknowledgement(good).await.unwrap();
        let halted = Err(Stopped::Halted("6 is too much".into()));
        for record in [6, 1] {
            let lsn = machine.propose_or_halt(record, &[], SpaceClass::Control);
            machine.barrier();
            machine.flush();
            machine.compact();
            assert_eq!(machine.log().acknowledgement(lsn).await, halted);
            assert_eq!((machine.state().0, machine.log().next()), (0, good.next()));
        }

        assert_eq!(Replicated::<Picky<9>>::recover(log(2).await, &drop).await.unwrap().state().0, 1);
        let stopped = Replicated::<Picky<4>>::recover(log(3).await, &drop).await.err().unwrap();
        assert_eq!(stopped, Stopped::Halted(format!("5 is too much, in replaying entry {good} of the log")));
    });
}

#[test]
fn an_entry_that_every_server_is_slow_to_store_is_not_sent_to_new_ledgers_for_ever() {
    World::run(0, async |world| {
        let (cluster, client) = start(&world, 5).await;
        let log = take_over(&client, LogId::Controller, 1).await;
        cluster.log_servers.iter().for_each(|server| server.node.disk().slow_writes(SECOND));
        let appends = async {
            for _ in 0..2 {
                append(&log, 32 << 10).await;
            }
        };
        world.env().timeout(300 * SECOND, appends).await.expect("they were never acknowledged");
    });
}

#[test]
fn a_log_finds_the_servers_whose_disks_work_among_many_that_are_stuck() {
    for believe_after in [Some(SECOND), None] {
        World::run(0, async |world| {
            let cluster = Cluster::start(&world, Shape { believe_after, ..shape(10) }).await;
            let log = take_over(&add_client(&cluster, "owner").await.0, LogId::Controller, 1).await;
            cluster.log_servers[..8].iter().for_each(|server| server.node.disk().stall(true));
            let mut appended = std::pin::pin!(append(&log, 1));
            // Four of the five keepers are among them.
            if believe_after.is_none() {
                assert!(world.env().timeout(30 * SECOND, &mut appended).await.is_none());
                cluster.keepers().await[2..].iter().for_each(|keeper| keeper.node.disk().stall(false));
            }
            world.env().timeout(300 * SECOND, appended).await.expect("it was never acknowledged");
        });
    }
}

#[test]
fn a_large_snapshot_is_not_rewritten_for_its_own_sake_but_the_records_after_it_are_truncated() {
    World::run(0, async |world| {
        let (_cluster, client) = start(&world, 3).await;
        let neighbour = take_over(&client, LogId::Container(ContainerId(0)), 1).await;
        append(&neighbour, BUDGET_BYTES / 10).await;
        let mut machine = recover(&client, 1).await;
        machine.propose(vec![0; BUDGET_BYTES / 6], SpaceClass::Control);
        compact_for(&world, &mut machine, 10).await;
        let snapshots = world.count("snapshot_taken");
        compact_for(&world, &mut machine, 10).await;
        assert_eq!(world.count("snapshot_taken"), snapshots);
        assert!(machine.log().progress().pinned_before.is_some(), "the servers should be asking for one");

        for _ in 0..200 {
            machine.propose(vec![0; BUDGET_BYTES / 100], SpaceClass::Control);
            compact_for(&world, &mut machine, 1).await;
        }
        compact_for(&world, &mut machine, 10).await;
        assert_eq!(machine.durable(), machine.log().next());
    });
}

/// On a full server, any more would be taken from the room that is left for merges and seals.
#[test]
fn a_new_owner_claims_no_more_room_for_its_snapshot_than_the_last_did() {
    World::run(0, async |world| {
        let (_cluster, client) = start(&world, 3).await;
        let mut machine = recover(&client, 1).await;
        machine.propose(vec![0; BUDGET_BYTES / 12], SpaceClass::Control);
        compact_for(&world, &mut machine, 10).await;
        assert!(machine.log().checkpoint() > Lsn(0));
        let total_bytes = machine.log().progress().room.total_bytes;

        machine = recover(&client, 2).await;
        compact_for(&world, &mut machine, 10).await;
        assert_eq!(machine.log().progress().room.total_bytes, total_bytes);
    });
}

#[test]
fn a_server_that_was_slow_is_soon_used_again_if_there_is_no_other() {
    World::run(0, async |world| {
        let (cluster, client) = start(&world, 3).await;
        let log = take_over(&client, LogId::Controller, 1).await;
        let append_for = async |seconds: u32| {
            for _ in 0..10 * seconds {
                append(&log, 10).await;
                world.sleep(SECOND / 10).await;
            }
        };
        let settings = PeerSettings { cluster: None, rpc_timeout: SECOND };
        let slow = Peer::new(&world.env(), cluster.log_servers[0].node.address(7400), settings);
        slow.call(&LimitWrites { bytes_per_second: Some(0) }).await.unwrap();
        append_for(25).await;
        slow.call(&LimitWrites { bytes_per_second: None }).await.unwrap();
        append_for(3).await;

        cluster.log_servers[1].node.pause();
        assert!(world.env().timeout(SECOND / 5, append(&log, 10)).await.is_some());
    });
}

#[test]
fn servers_that_restart_keep_the_room_for_a_snapshot_though_no_owner_asks_again() {
    World::run(0, async |world| {
        let (cluster, client) = start(&world, 3).await;
        let mut machine = recover(&client, 1).await;
        let usual_bytes = machine.log().progress().room.total_bytes;
        machine.propose(vec![0; BUDGET_BYTES / 24], SpaceClass::Control);
        compact_for(&world, &mut machine, 10).await;
        let total_bytes = machine.log().progress().room.total_bytes;
        assert!(total_bytes < usual_bytes - BUDGET_BYTES as u64 / 24);

        drop(machine);
        for server in &cluster.log_servers {
            server.lose_power();
            server.start();
        }
        let neighbour = take_over(&client, LogId::Container(ContainerId(0)), 1).await;
        assert_eq!(neighbour.progress().room.total_bytes, total_bytes);
    });
}

#[test]
fn repair_waits_for_a_lost_server_once_a_round_and_not_once_a_ledger() {
    const LEDGERS: u32 = 60;
    World::run(0, async |world| {
        let (cluster, client) = start(&world, 4).await;
        let (member, spare) = (&cluster.log_servers[0], &cluster.log_servers[3]);
        spare.crash();
        for epoch in 1..=LEDGERS {
            append(&take_over(&client, LogId::Controller, epoch.into()).await, 10).await;
        }
        let _log = take_over(&client, LogId::Controller, u64::from(LEDGERS) + 1).await;
        spare.start();
        member.lose_for_good();
        world.sleep(LEDGERS * SECOND / 2).await;
        assert!(world.count("ledger_stand_in_added") >= u64::from(LEDGERS));
        Auditor::new(&cluster).all_copies().await.unwrap();
    });
}

/// A takeover may have been waiting for the registry, and get to it before any log server does.
#[test]
fn neither_a_takeover_nor_an_owner_goes_on_from_a_stale_registry_that_no_server_has_noticed() {
    World::run(0, async |world| {
        let (cluster, client) = start(&world, 3).await;
        append(&take_over(&client, LogId::Controller, 1).await, 10).await;
        let backup = cluster.registry_store.copy();
        let owner = take_over(&client, LogId::Controller, 2).await;
        append(&owner, 10).await;
        world.sleep(3 * SECOND).await;

        let registry = cluster.processes().remove(0);
        cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &registry.node));
        registry.crash();
        cluster.registry_store.restore(&backup);
        registry.start();
        let is_stale =
            |stopped: &Stopped| stopped.to_string().contains("the registry is older than the cluster");
        owner.truncate(Lsn(1), Lsn(1));
        assert!(is_stale(&owner.acknowledgement(owner.next()).await.unwrap_err()));
        for log in [LogId::Controller, LogId::Container(ContainerId(0))] {
            let stopped = Log::take_over(&client, log, OwnerEpoch(3), IfMissing::Create, &drop).await.err();
            assert!(stopped.as_ref().is_some_and(is_stale), "{stopped:?}");
        }
    });
}
