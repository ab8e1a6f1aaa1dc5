//! The `ledger` scenario: hosts fight over a few logs during a storm, and must then get on with them.
//!
//! A takeover may begin at any time, also in the middle of another, and no owner is ever told that it has been
//! replaced. Some logs are written raw (`entries`), and some hold a state machine (`machine`), which other hosts may
//! replay ahead of a takeover (`successor`).

mod contest;
mod entries;
mod history;
mod machine;
mod owner;
mod successor;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anabranch_ledger::{Init, Initialised, LogClient, LogSettings, Node};
use anabranch_model::{ContainerId, LogId};
use anabranch_platform::Env;
use anabranch_registry::Registry;
use anabranch_world::World;
use fastrand::Rng;
use futures::FutureExt;
use parking_lot::Mutex;

use self::contest::{Contest, Phase};
use self::successor::Successor;
use crate::cluster::address_of;
use crate::{Auditor, Chance, Cluster, Scenario, Shape, Storm};

pub const SCENARIO: Scenario = Scenario {
    name: "ledger",
    run: |world| run(world, false).boxed_local(),
    must_reach_in_a_soak: &[],
    must_reach: &[
        "journal_batch_torn",
        "ledger_member_full",
        "ledger_member_left_behind",
        "ledger_member_restarted",
        "ledger_read_passed_over",
        "ledger_repaired",
        "ledger_rolled",
        "ledger_stand_in_added",
        "log_owner_stopped",
        "log_server_disk_full",
        "log_server_lineage_broken",
        "log_server_read_damaged_entry",
        "log_server_stopped_by_its_disk",
        "log_server_waited_for_its_disk",
        "loss_by_bad_disk_in_a_long_pause",
        "loss_by_copy_behind_its_mark",
        "loss_by_flipped_bit",
        "loss_by_recent_copy",
        "loss_by_wipe",
        "loss_declared",
        "loss_made_good",
        "loss_of_machine",
        "owner_saw_its_inheritance_on_disk",
        "preload_cut_short",
        "registry_write_found_in_place",
        "snapshot_restored",
        "started_on_empty_folders",
        "takeover_believed",
        "takeover_overtaken",
        "takeover_preloaded",
        "takeover_wrote_back",
    ],
};

/// The same, but the storm begins before the cluster exists, and strikes `init` too.
pub const INIT: Scenario = Scenario {
    name: "init",
    run: |world| run(world, true).boxed_local(),
    must_reach_in_a_soak: &["init_waited"],
    must_reach: &["init_interrupted", "init_without_a_server"],
};

/// For each step after the storm. The longest honest wait is `believe_after`.
const PROGRESS_WITHIN: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// A process that may own logs, as it was last started.
type Host = Arc<Mutex<Option<Started>>>;

struct Started {
    env: Env,
    client: LogClient,
    successors: BTreeMap<LogId, Successor>,
}

struct Trial {
    cluster: Arc<Cluster>,
    hosts: Vec<Host>,
    contests: Vec<Arc<Contest>>,
    rng: Rng,
}

async fn run(world: World, is_init_in_storm: bool) {
    let mut rng = world.rng();
    let cluster = Cluster::start_without_init(&world, Shape::draw(&mut rng).with_drawn_zones(&world));
    if !is_init_in_storm {
        cluster.init().await;
    }
    let (settings, storm) = (draw_settings(&cluster.shape, &mut rng), Storm::draw(&mut rng));
    tracing::info!(?settings, ?storm);
    let hosts = (0..rng.usize(2..=3)).map(|number| add_host(&cluster, number, &settings, &mut rng)).collect();
    // The controller's log exists from the start, so it always needs an owner. A container's begins in the storm.
    let logs = [LogId::Controller, LogId::Container(ContainerId(0)), LogId::Container(ContainerId(1))];
    let contests = logs[..rng.pick(&[2, 2, 2, 3])]
        .iter()
        .map(|&log| Contest::draw(&cluster, log, &settings, &mut rng))
        .collect();
    let mut trial = Trial { cluster: cluster.clone(), hosts, contests, rng };
    let contend = async {
        if is_init_in_storm {
            world.sleep(trial.rng.span(storm.length / 2)).await;
            add_operator(&cluster);
            await_init(&cluster).await;
        }
        trial.contend_for(storm.length).await;
    };
    tokio::select! {
        biased;
        () = storm.run(&cluster) => {}
        () = contend => {}
    }
    if is_init_in_storm {
        world.env().timeout(PROGRESS_WITHIN, await_init(&cluster)).await.expect("no progress with init");
    }
    trial.require_recovery().await;
}

/// Runs `init` until it succeeds, and again after each crash.
fn add_operator(cluster: &Cluster) {
    let Shape { copies, log_servers, .. } = cluster.shape;
    let (init, is_under_way) =
        (Init { id: cluster.id, copies, shares_storage: true }, Arc::new(AtomicBool::new(false)));
    cluster.add("operator", move |env, registry| {
        let is_under_way = is_under_way.clone();
        async move {
            if is_under_way.swap(true, Relaxed) {
                env.count("init_interrupted");
            }
            // Faults are aimed at what is counted.
            env.count("init_begun");
            match init.run(&env, &registry, |_| env.count("init_waited")).await {
                Ok(Initialised::Created(with)) if with.len() < log_servers => {
                    env.count("init_without_a_server")
                }
                Ok(Initialised::Created(_)) => {}
                Ok(Initialised::Already(id)) => assert_eq!(id, init.id),
                Err(error) => return assert!(!error.is_refusal(), "init was refused: {error}"),
            }
            is_under_way.store(false, Relaxed);
            std::future::pending().await
        }
    });
}

async fn await_init(cluster: &Cluster) {
    let registry = Registry::new(&cluster.world.env(), cluster.registry.sound_path());
    assert_eq!(registry.cluster().await, Ok(cluster.id));
}

pub(crate) fn draw_settings(shape: &Shape, rng: &mut Rng) -> LogSettings {
    LogSettings {
        copies: shape.copies,
        believe_after: shape.believe_after,
        rpc_timeout: Duration::from_millis(rng.pick(&[250, 1000])),
        upkeep_interval: Duration::from_millis(rng.pick(&[250, 1000])),
        repair_after: Duration::from_millis(rng.pick(&[0, 1000, 5000])),
        max_lag_bytes: rng.pick(&[4 << 10, 32 << 10, 1 << 20]),
        // As in production, the reserve has room for all that is in flight.
        max_unacknowledged_bytes: shape.budget_bytes / rng.pick(&[256, 512]),
        entry_bytes: rng.pick(&[128, 2048]),
        replay_bytes: rng.pick(&[8 << 10, 1 << 20]),
        truncate_bytes: rng.pick(&[16 << 10, 64 << 20]),
    }
}

fn add_host(cluster: &Cluster, number: usize, settings: &LogSettings, rng: &mut Rng) -> Host {
    let (name, host, settings, id) =
        (format!("host-{number}"), Host::default(), settings.clone(), cluster.id);
    // This decides only which servers it prefers. It fails apart from them.
    let (machine, zone) = cluster.shape.place_of(rng.pick(&cluster.log_servers).node.name());
    let address = address_of(&cluster.world.node(&name));
    let node = Node { name: name.parse().expect("it is a valid name"), machine, zone, address };
    let started = host.clone();
    cluster.add(&name, move |env, registry| {
        let client = LogClient::new(&env, &registry, id, node.clone(), settings.clone());
        *started.lock() = Some(Started { env, client, successors: BTreeMap::new() });
        std::future::pending()
    });
    host
}

impl Trial {
    fn take_over(&mut self, contest: &Arc<Contest>, at_same_epoch: bool) {
        let chosen = self.rng.pick(&self.hosts);
        for host in &self.hosts {
            let mut started = host.lock();
            let Started { env, client, successors } = started.as_mut().expect("it has been started");
            if Arc::ptr_eq(host, &chosen) {
                contest.challenge(env, client.clone(), successors.remove(&contest.log), at_same_epoch);
            } else if contest.has_machine && !env.random().is_multiple_of(3) {
                let start = || Successor::start(env, client.clone(), contest.log);
                successors.entry(contest.log).or_insert_with(start);
            }
        }
    }

    fn take_over_the_abandoned(&mut self) {
        for contest in self.contests.clone().iter().filter(|contest| contest.is_abandoned()) {
            self.take_over(contest, false);
        }
    }

    /// A long pause outlasts the storm. Takeovers are then left to finish, or none would ever wait as long as it lasts.
    async fn contend_for(&mut self, length: Duration) {
        let world = self.cluster.world.clone();
        world.env().timeout(length, self.take_over_at_random()).await;
        loop {
            world.sleep(LOOK_EVERY).await;
            self.take_over_the_abandoned();
        }
    }

    async fn take_over_at_random(&mut self) {
        let longest_gap_micros = self.rng.pick(&[1_000_000, 4_000_000, 30_000_000]);
        loop {
            let gap = Duration::from_micros(self.rng.up_to(longest_gap_micros, 5));
            let (world, at) = (self.cluster.world.clone(), self.cluster.world.elapsed() + gap);
            while let Some(left) = at.checked_sub(world.elapsed()).filter(|left| !left.is_zero()) {
                self.take_over_the_abandoned();
                world.sleep(left.min(LOOK_EVERY)).await;
            }
            let contest = self.rng.pick(&self.contests);
            self.take_over(&contest, false);
            while self.rng.one_in(3) {
                world.sleep(self.rng.span(self.cluster.conditions.latency * 40)).await;
                let at_same_epoch = self.rng.one_in(3);
                self.take_over(&contest, at_same_epoch);
            }
        }
    }

    /// An owner that has come through the storm is not replaced at first, since it must recover unaided.
    async fn require_recovery(&mut self) {
        let (auditor, contests) = (Auditor::new(&self.cluster), self.contests.clone());
        let owners_work = async || contests.iter().try_for_each(|contest| contest.owner_works());
        contests.iter().for_each(|contest| contest.enter(Phase::Calm));
        self.require("owners at work", owners_work).await;
        self.require("all copies", async || auditor.all_copies().await).await;

        contests.iter().for_each(|contest| self.take_over(contest, false));
        self.require("new owners at work", owners_work).await;

        contests.iter().for_each(|contest| contest.enter(Phase::Draining));
        let Shape { budget_bytes, file_bytes, .. } = self.cluster.shape;
        // A machine takes a snapshot only when that is worth it, as it is on a server that is half full.
        let kept_bytes =
            if contests.iter().any(|contest| contest.has_machine) { budget_bytes / 2 } else { 0 };
        self.require("room", async || auditor.room_freed(kept_bytes + file_bytes).await).await;
        self.cluster.check_disk_budgets();
    }

    async fn require(&mut self, what: &str, check: impl AsyncFn() -> Result<(), String>) {
        let world = self.cluster.world.clone();
        let deadline = world.elapsed() + PROGRESS_WITHIN;
        while let Err(why) = check().await {
            assert!(world.elapsed() < deadline, "no progress towards {what}: {why}");
            self.take_over_the_abandoned();
            world.sleep(LOOK_EVERY).await;
        }
        tracing::info!("reached: {what}");
    }
}
