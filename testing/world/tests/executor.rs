//! Time, tasks and the failures of nodes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anabranch_world::{Node, World};
use parking_lot::Mutex;
use tokio::sync::watch;

const SECOND: Duration = Duration::from_secs(1);

fn ticking(node: &Node) -> Arc<AtomicU64> {
    let ticks = Arc::new(AtomicU64::new(0));
    let counted = ticks.clone();
    node.start(|env| async move {
        loop {
            env.sleep(SECOND).await;
            counted.fetch_add(1, Relaxed);
        }
    });
    ticks
}

fn order_of_watchers(seed: u64) -> (Vec<u32>, u64) {
    World::run(seed, |world| async move {
        let (changed, watched) = watch::channel(());
        let order = Arc::new(Mutex::new(Vec::new()));
        for watcher in 0..16 {
            let (mut watched, order) = (watched.clone(), order.clone());
            world.node("a").start(|_| async move {
                watched.changed().await.unwrap();
                tokio::task::yield_now().await;
                order.lock().push(watcher);
            });
        }
        world.sleep(SECOND).await;
        changed.send(()).unwrap();
        world.sleep(SECOND).await;
        (order.lock().clone(), world.trace())
    })
}

#[test]
fn the_seed_alone_decides_the_order_of_tasks() {
    let runs: BTreeSet<_> = (0..100).map(|run| order_of_watchers(run % 5)).collect();
    assert_eq!(runs.len(), 5);
    assert!(runs.iter().all(|(order, _)| order.len() == 16));
}

#[test]
fn a_paused_node_does_nothing_until_it_is_resumed() {
    World::run(0, |world| async move {
        let node = world.node("a");
        let ticks = ticking(&node);
        world.sleep(SECOND * 5 / 2).await;
        node.pause();
        world.sleep(SECOND * 20).await;
        assert_eq!(ticks.load(Relaxed), 2);
        node.resume();
        world.sleep(SECOND / 2).await;
        assert_eq!(ticks.load(Relaxed), 3);
    });
}

#[test]
fn a_crash_drops_the_tasks_and_the_old_env_starts_no_more() {
    World::run(0, |world| async move {
        let node = world.node("a");
        let (old, ticks) = (node.env(), ticking(&node));
        node.crash();
        assert_eq!(Arc::strong_count(&ticks), 1);
        old.spawn(async { panic!("a dead process ran") }).detach();
        let ticks = ticking(&node);
        world.sleep(SECOND * 3 / 2).await;
        assert_eq!(ticks.load(Relaxed), 1);
    });
}

#[test]
fn a_wall_clock_jumps_on_one_node_only() {
    World::run(0, |world| async move {
        let (a, b) = (world.node("a").env(), world.node("b").env());
        world.node("a").jump_clock_back(SECOND * 60);
        assert_eq!(b.wall_clock().since(a.wall_clock()), SECOND * 60);
        assert_eq!(a.now(), b.now());
    });
}

#[test]
fn a_node_can_be_frozen_after_an_exact_number_of_steps() {
    World::run(0, |world| async move {
        let node = world.node("a");
        node.start(|env| async move {
            loop {
                env.count("step");
                env.sleep(Duration::from_secs(1)).await;
            }
        });
        node.pause_after(3).await;
        world.sleep(Duration::from_secs(100)).await;
        assert_eq!(world.count("step"), 3);
    });
}

#[test]
fn a_scenario_hears_what_is_counted_and_where() {
    World::run(0, |world| async move {
        world.node("a").start(|env| async move { env.count("rare") });
        let (node, event) = world.next_count().await;
        assert_eq!((node.name(), event, world.count("rare")), ("a", "rare", 1));
    });
}

#[test]
fn nothing_outlives_its_world() {
    let ticks = World::run(0, |world| async move { ticking(&world.node("a")) });
    assert_eq!(Arc::strong_count(&ticks), 1);
}

#[test]
#[should_panic(expected = "a task on busy spins")]
fn a_spinning_task_is_reported() {
    World::run(0, |world| async move {
        world.node("busy").start(|_| async {
            loop {
                tokio::task::yield_now().await;
            }
        });
        world.sleep(SECOND).await;
    });
}

#[test]
#[should_panic(expected = "time limit")]
fn a_scenario_that_waits_for_ever_is_reported() {
    World::run(0, |world| async move {
        ticking(&world.node("a"));
        std::future::pending::<()>().await;
    });
}

#[test]
fn a_limit_too_far_off_for_the_clock_is_no_limit() {
    World::run(0, async |world| {
        let work = world.sleep(Duration::from_secs(3600));
        assert_eq!(world.env().timeout(Duration::MAX, work).await, Some(()));
    });
}
