//! The log servers' reserve, with the settings of production and the smallest default budget.

use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Address, ContainerId, OrderNumber};
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::control::{Attempt, Begin};
use anabranch_wire::calls::orders::{ApplyOrders, Order};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

const BUDGET_BYTES: u64 = 256_000_000;
/// As at Fenwick.
const TRANSACTIONS_PER_MINUTE: u32 = 5000;
const MINUTE: Duration = Duration::from_secs(60);

fn production() -> Tuning {
    let mut tuning = Tuning::default();
    let budget_bytes = std::env::var("BUDGET").map_or(BUDGET_BYTES, |it| it.parse().unwrap());
    (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (budget_bytes, (budget_bytes / 32).min(32 << 20));
    tuning
}

/// Workers go on asking to begin transactions, and give up waiting for the answers.
async fn ask_for_transactions(rig: &Rig, leader: &Address, minutes: u32) {
    let env = rig.world.env();
    for _ in 0..minutes {
        let worker = Peer::new(&env, leader.clone(), PeerSettings { cluster: None, rpc_timeout: MINUTE });
        for _ in 0..TRANSACTIONS_PER_MINUTE {
            let begin = Begin {
                attempt: Attempt(env.random()),
                timeout: MINUTE,
                member: None,
                round: None,
                outlasts_keys: false,
            };
            drop(worker.call(&begin));
            rig.world.sleep(MINUTE / TRANSACTIONS_PER_MINUTE).await;
        }
    }
}

async fn restart_a_host(rig: &Rig) {
    let host = rig.deployment.hosts().swap_remove(0);
    host.crash();
    host.start();
    rig.world.sleep(2 * SECOND).await;
}

/// Storage stops, writers fill the log, `meanwhile` happens, and then storage is back.
fn outage(tuning: Tuning, meanwhile: impl AsyncFnOnce(&Rig, &Address)) {
    World::run(0, async |world| {
        let (rig, env) = (Rig::start(&world, tuning, 6).await, world.env());
        world.set_conditions(Default::default());
        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        let leader = rig.leader().await.node.address(7400);
        while env.timeout(20 * SECOND, rig.write(24, 50_000)).await.is_some() {}
        meanwhile(&rig, &leader).await;

        rig.deployment.set_storage(Conditions::default()).await;
        let resumes = async || env.timeout(10 * MINUTE, rig.write(24, 10)).await == Some(Ok(()));
        if !resumes().await {
            let moves = world.count("container_moved");
            let processes = rig.deployment.cluster.processes();
            processes.iter().for_each(|process| process.crash());
            processes.iter().for_each(|process| process.start());
            panic!(
                "no write in the ten minutes since storage came back, after {moves} moves. Writes resume once every \
                 node has been restarted: {}",
                resumes().await
            );
        }
    });
}

#[test]
fn writes_resume_after_an_outage_of_storage_in_which_no_node_failed() {
    outage(production(), async |rig, leader| ask_for_transactions(rig, leader, 12).await);
}

async fn one_restart(rig: &Rig, leader: &Address) {
    ask_for_transactions(rig, leader, 12).await;
    restart_a_host(rig).await;
}

#[test]
fn writes_resume_after_an_outage_of_storage_in_which_a_host_restarted_once() {
    outage(production(), one_restart);
}

/// Each move carries all that the controller has waiting into the reserve. So a smaller bound on that is not enough.
#[test]
fn writes_resume_after_an_outage_of_storage_in_which_a_host_restarted_once_a_minute() {
    outage(production(), async |rig, leader| {
        for _ in 0..12 {
            ask_for_transactions(rig, leader, 1).await;
            restart_a_host(rig).await;
        }
    });
}

/// The reserve has room for about 12,000 moves, so the container must not go back to its host after each restart.
#[test]
fn writes_resume_after_an_outage_of_storage_in_which_a_host_kept_crashing() {
    outage(production(), async |rig, _| {
        for _ in 0..20_000 {
            restart_a_host(rig).await;
        }
    });
}

#[test]
fn control_writes_resume_after_as_long_an_outage_without_crashes() {
    outage(production(), async |rig, _| rig.world.sleep(40_000 * SECOND).await);
}

/// Orders are sent again whenever an answer is late, and each answer waits for the container's log.
#[test]
fn writes_resume_after_an_outage_of_storage_in_which_a_container_was_called_again_and_again() {
    outage(production(), async |rig, _| {
        let (container, epoch) = (ContainerId(0), Default::default());
        let address = rig.owner_of(container).await.node.address(7400);
        let orders = vec![Order::Open { stream: rig.stream.id() }];
        let repeat = ApplyOrders {
            leader: Default::default(),
            container,
            epoch,
            first: OrderNumber(1),
            orders,
            logged: Vec::new(),
            is_urgent: false,
        };
        for _ in 0..30 {
            let settings = PeerSettings { cluster: None, rpc_timeout: MINUTE };
            let owner = Peer::new(&rig.world.env(), address.clone(), settings);
            for _ in 0..1000 {
                drop(owner.call(&repeat));
                rig.world.sleep(SECOND / 50).await;
            }
        }
        assert!(rig.world.count("order_passed_over") > 25_000);
    });
}

/// The new leader withholds the order until the container has answered, and must then log that on a full log.
fn delete_before_the_first_answer(has_new_owner: bool) {
    World::run(0, async |world| {
        let (rig, env) = (Rig::start(&world, production(), 1).await, world.env());
        world.set_conditions(Default::default());
        let container = rig.segments().await[0].container;
        let mut owner = rig.owner_of(container).await;
        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        let leader = rig.leader().await.node.address(7400);
        while env.timeout(20 * SECOND, rig.write(24, 50_000)).await.is_some() {}
        ask_for_transactions(&rig, &leader, 12).await;
        assert!(env.timeout(MINUTE, rig.client.begin(MINUTE)).await.is_none_or(|it| it.is_err()));
        if has_new_owner {
            owner.crash();
            owner.start();
            world.sleep(MINUTE).await;
            owner = rig.owner_of(container).await;
        }

        // Without the registry, no other host can take the container over.
        rig.deployment.hosts().iter().for_each(|host| world.cut(&host.node, &world.node("registry")));
        for controller in &rig.deployment.controllers {
            controller.crash();
            world.cut(&controller.node, &owner.node);
            controller.start();
        }
        let heal = async {
            world.sleep(MINUTE).await;
            world.heal();
        };
        let (deleted, ()) = futures::join!(env.timeout(5 * MINUTE, rig.stream.delete()), heal);
        assert_eq!(deleted, Some(Ok(())));
        assert!(env.timeout(5 * MINUTE, rig.client.begin(MINUTE)).await.is_some_and(|it| it.is_ok()));
    });
}

#[test]
fn a_deletion_makes_room_though_it_was_decided_before_the_containers_first_answer() {
    delete_before_the_first_answer(false);
}

#[test]
fn a_deletion_makes_room_though_neither_the_leader_nor_the_owner_has_been_there_since_the_log_filled() {
    delete_before_the_first_answer(true);
}

/// No host fails, so there is no placement to carry the deletion's entries into the reserve.
#[test]
fn a_deletion_makes_room_in_a_cluster_without_security_though_no_container_moves() {
    for (seed, has_new_leader) in [(0, false), (1, true)] {
        World::run(seed, async |world| {
            let (rig, env) = (Rig::start(&world, production(), 1).await, world.env());
            world.set_conditions(Default::default());
            rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
            let leader = rig.leader().await.node.address(7400);
            while env.timeout(20 * SECOND, rig.write(24, 50_000)).await.is_some() {}
            ask_for_transactions(&rig, &leader, 12).await;
            assert!(env.timeout(MINUTE, rig.client.begin(MINUTE)).await.is_none_or(|it| it.is_err()));
            if has_new_leader {
                rig.deployment.controllers.iter().for_each(|controller| controller.crash());
                rig.deployment.controllers.iter().for_each(|controller| controller.start());
                world.sleep(MINUTE).await;
            }

            let delete = async { rig.deployment.client().await.stream("payments").await?.delete().await };
            assert_eq!(env.timeout(MINUTE, delete).await, Some(Ok(())));
            assert!(env.timeout(5 * MINUTE, rig.client.begin(MINUTE)).await.is_some_and(|it| it.is_ok()));
        });
    }
}

/// An hour in which every kind of node has its turn at failing.
async fn fail_for_an_hour(rig: &Rig) {
    let (hosts, controllers) = (rig.deployment.hosts(), &rig.deployment.controllers);
    let restart = async |process: &Arc<Process>, down: Duration, up: Duration| {
        process.crash();
        rig.world.sleep(down).await;
        process.start();
        rig.world.sleep(up).await;
    };
    for host in hosts.iter().cycle().take(300) {
        host.node.pause();
        rig.world.sleep(SECOND / 5).await;
        host.node.resume();
        rig.world.sleep(2 * SECOND - SECOND / 5).await;
    }
    for host in hosts.iter().cycle().take(600) {
        restart(host, Duration::ZERO, 2 * SECOND).await;
    }
    for host in hosts.iter().cycle().take(60) {
        restart(host, 3 * SECOND, 7 * SECOND).await;
    }
    for controller in controllers.iter().cycle().take(200) {
        restart(controller, SECOND, 2 * SECOND).await;
    }
    for server in rig.deployment.cluster.log_servers.iter().cycle().take(30) {
        restart(server, 2 * SECOND, 18 * SECOND).await;
    }
}

/// Set `HOURS` and `BUDGET` for a longer outage, or other log servers.
#[test]
fn writes_resume_after_an_outage_of_storage_in_which_nodes_of_every_kind_kept_failing() {
    let hours = std::env::var("HOURS").map_or(2, |it| it.parse().unwrap());
    outage(production(), async |rig, _| {
        rig.world.set_time_limit((hours + 2) * 60 * MINUTE);
        let workers = async {
            for _ in 0..60 * hours {
                ask_for_transactions(rig, &rig.leader().await.node.address(7400), 1).await;
            }
        };
        let faults = async {
            for _ in 0..hours {
                fail_for_an_hour(rig).await;
            }
        };
        futures::join!(workers, faults);
    });
}

#[test]
fn control_writes_resume_if_no_transaction_was_asked_for() {
    outage(production(), async |rig, _| restart_a_host(rig).await);
}

/// As in `slow_storage`, the controller may have only so much in flight that the reserve has room for it.
#[test]
fn control_writes_resume_if_the_controller_may_have_little_in_flight() {
    let mut tuning = production();
    tuning.controller.log.max_unacknowledged_bytes = 256 << 10;
    outage(tuning, one_restart);
}
