//! A process with more than one thread: urgent tasks pass a blocked main thread, and helpers share its work.
#![expect(clippy::disallowed_methods, reason = "these are real threads")]

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anabranch_platform::Env;
use futures::future::join_all;

const MILLISECOND: Duration = Duration::from_millis(1);
const GIVEN_UP_AFTER: Duration = Duration::from_secs(60);

fn run(threads: usize, test: impl AsyncFnOnce(Env)) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (env, _) = Env::real_with_threads(threads.try_into().unwrap()).unwrap();
        env.timeout(GIVEN_UP_AFTER, test(env.clone())).await.expect("a task was never woken");
    });
}

#[test]
fn an_urgent_task_and_its_timers_run_while_the_main_thread_is_blocked() {
    run(2, async |env| {
        let ((done, finished), clock) = (std::sync::mpsc::channel(), env.clone());
        let _task = env.urgent().spawn(async move {
            clock.sleep(MILLISECOND).await;
            clock.sleep_exactly_until(clock.now() + MILLISECOND).await;
            done.send(())
        });
        finished.recv_timeout(GIVEN_UP_AFTER).unwrap();
    });
}

#[test]
fn busy_tasks_spread_over_no_more_threads_than_are_allowed_and_miss_no_wake_up() {
    run(4, async |env| {
        let (main, running) = (std::thread::current().id(), Arc::new(AtomicUsize::new(0)));
        let busy_task = |_| {
            let (clock, running) = (env.clone(), running.clone());
            env.spawn(async move {
                let (mut helped_polls, mut most_at_once) = (0, 0);
                while helped_polls < 60 {
                    most_at_once = most_at_once.max(running.fetch_add(1, SeqCst) + 1);
                    let until = Instant::now() + MILLISECOND / 2;
                    while Instant::now() < until {}
                    running.fetch_sub(1, SeqCst);
                    helped_polls += usize::from(std::thread::current().id() != main);
                    // A wake-up comes during the poll, just as it ends, or well after it.
                    match helped_polls % 3 {
                        0 => tokio::task::yield_now().await,
                        1 => clock.urgent().spawn(async {}).await,
                        _ => clock.spawn(tokio::task::yield_now()).await,
                    }
                }
                most_at_once
            })
        };
        // It keeps the process busy until the last of the others has had its share of help.
        let _load = env.spawn({
            let running = running.clone();
            async move {
                while running.fetch_add(1, SeqCst) < usize::MAX {
                    let until = Instant::now() + MILLISECOND;
                    while Instant::now() < until {}
                    running.fetch_sub(1, SeqCst);
                    tokio::task::yield_now().await;
                }
            }
        });
        assert!(join_all((0..6).map(busy_task)).await.into_iter().all(|most_at_once| most_at_once <= 3));
    });
}
