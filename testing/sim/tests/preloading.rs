//! A successor that replays a log before it takes it over must end exactly as one that replays it afterwards.

use std::sync::Arc;
use std::time::Duration;

use anabranch_ledger::{
    BodyPlace, IfMissing, Log, LogClient, LogSettings, Node, Preload, Replicated, SpaceClass, StateMachine,
    Stopped,
};
use anabranch_model::{LogId, Lsn, OwnerEpoch};
use anabranch_sim::{Cluster, Shape};
use anabranch_world::World;
use serde::{Deserialize, Serialize};

const LOG: LogId = LogId::Controller;
const SECOND: Duration = Duration::from_secs(1);
/// A snapshot is due after about this many entries.
const ENTRIES_PER_SNAPSHOT: u8 = 60;

/// Keeps the first byte of each record. It cannot apply one that is over `LIMIT`.
#[derive(Default, Serialize, Deserialize)]
struct List<const LIMIT: u8 = { u8::MAX }>(Vec<u8>);

impl<const LIMIT: u8> StateMachine for List<LIMIT> {
    const VERSION: u8 = 1;
    type Record = Vec<u8>;

    fn apply(&mut self, record: Vec<u8>, _: BodyPlace) {
        assert!(record[0] <= LIMIT, "{} is too much", record[0]);
        self.0.push(record[0]);
    }
}

struct Scene {
    world: World,
    cluster: Arc<Cluster>,
    owner: LogClient,
    successor: LogClient,
}

fn run(log_servers: usize, test: impl AsyncFnOnce(&Scene)) {
    World::run(0, async |world| {
        let shape = Shape {
            copies: 3,
            log_servers,
            zones: 1,
            file_bytes: 8 << 10,
            budget_bytes: 4 << 20,
            believe_after: None,
        };
        let cluster = Cluster::start(&world, shape).await;
        let (owner, successor) =
            (add_client(&cluster, "owner").await, add_client(&cluster, "successor").await);
        world.sleep(5 * SECOND).await;
        let scene = Scene { world, cluster, owner, successor };
        scene.world.env().timeout(300 * SECOND, test(&scene)).await.expect("it is stuck");
    });
}

async fn add_client(cluster: &Cluster, name: &str) -> LogClient {
    let (id, address) = (cluster.id, cluster.world.node(name).address(1));
    let node = Node { name: name.parse().unwrap(), machine: name.parse().unwrap(), address, zone: None };
    let settings = LogSettings { replay_bytes: u64::from(ENTRIES_PER_SNAPSHOT) << 10, ..Default::default() };
    let (sender, mut clients) = tokio::sync::mpsc::channel(1);
    cluster.add(name, move |env, registry| {
        assert!(sender.try_send(LogClient::new(&env, &registry, id, node.clone(), settings.clone())).is_ok());
        std::future::pending()
    });
    clients.recv().await.unwrap()
}

async fn take_over<M: StateMachine>(client: &LogClient, epoch: u64, preload: Preload<M>) -> Replicated<M> {
    let log = Log::take_over(client, LOG, OwnerEpoch(epoch), IfMissing::Create, &drop).await.unwrap();
    Replicated::recover_from(preload, log, &drop).await.unwrap()
}

/// Each goes in an entry of its own, so the servers know all but the last to be acknowledged.
async fn write(machine: &mut Replicated<List>, items: impl IntoIterator<Item = u8>) {
    for item in items {
        let lsn = machine.propose(vec![item; 100], SpaceClass::Control);
        machine.flush();
        machine.log().acknowledgement(lsn).await.unwrap();
    }
}

impl Scene {
    async fn own(&self, epoch: u64) -> Replicated<List> {
        take_over(&self.owner, epoch, Preload::default()).await
    }

    async fn catch_up<M: StateMachine>(&self, preload: &mut Preload<M>) -> Result<(), Stopped> {
        preload.catch_up(&self.successor, LOG).await
    }

    async fn preload(&self) -> Preload<List> {
        let mut preload = Preload::default();
        self.catch_up(&mut preload).await.unwrap();
        preload
    }

    /// Waits until a new snapshot is the checkpoint.
    async fn snapshot(&self, machine: &mut Replicated<List>, oldest_body: Option<Lsn>) {
        let before = machine.log().checkpoint();
        while machine.log().checkpoint() == before {
            machine.compact_keeping(oldest_body);
            self.world.sleep(SECOND / 10).await;
        }
    }

    fn preloaded_takeovers(&self) -> u64 {
        self.world.count("takeover_preloaded")
    }
}

#[test]
fn a_successor_applies_no_entry_that_is_not_known_to_be_acknowledged() {
    run(3, async |scene| {
        let (world, mut machine) = (&scene.world, scene.own(1).await);
        world.confine_panics();
        write(&mut machine, [1, 2]).await;
        let [holder, second, third] = [0, 1, 2].map(|number| &scene.cluster.log_servers[number].node);
        [second, third].into_iter().for_each(|server| world.cut(&world.node("owner"), server));
        machine.propose(vec![9; 100], SpaceClass::Control);
        machine.flush();
        world.sleep(SECOND).await;
        assert!(holder.disk().find(&[9; 100]).is_some());

        let mut preload = Preload::<List<2>>::default();
        third.pause();
        assert_eq!(scene.catch_up(&mut preload).await, Ok(()));
        third.resume();
        holder.pause();
        assert_eq!(take_over(&scene.successor, 2, preload).await.state().0, [1, 2]);
        assert_eq!(scene.preloaded_takeovers(), 1);
    });
}

#[test]
fn a_preload_outlasts_a_roll_and_another_hosts_takeover() {
    run(4, async |scene| {
        let mut machine = scene.own(1).await;
        write(&mut machine, 0..3).await;
        let mut preload = scene.preload().await;
        for server in &scene.cluster.log_servers[..2] {
            server.crash();
            scene.world.sleep(5 * SECOND).await;
            server.start();
        }
        assert!(scene.world.count("ledger_rolled") > 0);
        write(&mut machine, 3..6).await;
        write(&mut scene.own(2).await, 6..9).await;
        scene.catch_up(&mut preload).await.unwrap();
        write(&mut scene.own(3).await, 9..12).await;
        assert_eq!(take_over(&scene.successor, 4, preload).await.state().0, Vec::from_iter(0..12));
        assert_eq!(scene.preloaded_takeovers(), 1);
    });
}

#[test]
fn a_preload_is_thrown_away_once_the_log_is_truncated_beyond_it() {
    for catches_up_again in [false, true] {
        run(3, async |scene| {
            let mut machine = scene.own(1).await;
            write(&mut machine, 0..3).await;
            let mut preload = scene.preload().await;
            write(&mut machine, 3..ENTRIES_PER_SNAPSHOT).await;
            scene.snapshot(&mut machine, None).await;
            write(&mut machine, [100, 101]).await;
            if catches_up_again {
                scene.catch_up(&mut preload).await.unwrap();
            }
            assert_eq!(take_over(&scene.successor, 2, preload).await.state().0, machine.state().0);
            assert_eq!(scene.preloaded_takeovers(), u64::from(catches_up_again));
        });
    }
}

/// Nothing is promised once every copy is lost. But the state must still be the log's, or the next owner's would differ.
#[test]
fn a_preload_is_thrown_away_if_a_takeover_has_given_up_its_entries() {
    for rewritten in [0, 5] {
        run(3, async |scene| {
            write(&mut scene.own(1).await, 0..3).await;
            let preload = scene.preload().await;
            for server in &scene.cluster.log_servers {
                server.lose_power();
                server.node.disk().wipe();
                scene.cluster.declare_lost(server).await.unwrap();
                server.start();
            }
            let items = Vec::from_iter(100..100 + rewritten);
            write(&mut scene.own(2).await, items.clone()).await;
            assert_eq!(take_over(&scene.successor, 3, preload).await.state().0, items);
        });
    }
}

/// Otherwise it would have the servers keep too much room for its next snapshot, and take that at once.
#[test]
fn a_successor_that_has_followed_several_snapshots_counts_only_what_came_after_the_checkpoint() {
    run(3, async |scene| {
        let (mut machine, mut preload) = (scene.own(1).await, Preload::<List>::default());
        for _ in 0..3 {
            write(&mut machine, 0..ENTRIES_PER_SNAPSHOT).await;
            scene.snapshot(&mut machine, Some(Lsn(0))).await;
            write(&mut machine, 0..3).await;
            scene.catch_up(&mut preload).await.unwrap();
        }
        let snapshots = scene.world.count("snapshot_taken");
        let mut preloaded = take_over(&scene.successor, 2, preload).await;
        assert_eq!(scene.preloaded_takeovers(), 1);
        assert_eq!(preloaded.state_bytes(), machine.state_bytes());
        preloaded.compact_keeping(Some(Lsn(0)));
        assert_eq!(scene.world.count("snapshot_taken"), snapshots);
        assert_eq!(scene.own(3).await.state_bytes(), machine.state_bytes());
    });
}
