//! A process with more than one thread: urgent tasks pass a blocked main thread, and helpers share its work.
#![expect(clippy::disallowed_methods, reason = "these are real threads")]

use std::io::{Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anabranch_platform::{Env, MAIN_THREAD};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::spawn_blocking;

const MILLISECOND: Duration = Duration::from_millis(1);
const GIVEN_UP_AFTER: Duration = Duration::from_secs(60);

/// Each test depends on how busy the whole process is.
static ALONE: Mutex<()> = Mutex::new(());

fn run(threads: usize, test: impl AsyncFnOnce(Env)) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (env, _) = Env::real_with_threads(threads.try_into().unwrap()).unwrap();
        env.timeout(GIVEN_UP_AFTER, test(env.clone())).await.expect("a task was never woken");
    });
}

fn work_for(span: Duration) {
    let until = Instant::now() + span;
    while Instant::now() < until {}
}

#[test]
fn an_urgent_task_leaves_a_busy_main_thread_with_its_socket_and_timers_and_comes_back() {
    let _alone = ALONE.lock();
    run(2, async |env| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket =
            env.connect(&listener.local_addr().unwrap().to_string().parse().unwrap()).await.unwrap();
        let (mut other_end, main, clock) =
            (listener.accept().unwrap().0, std::thread::current().id(), env.clone());
        let _echo = env.urgent().spawn(async move {
            while socket.reader.read_u8().await.is_ok() {
                clock.sleep(MILLISECOND).await;
                clock.sleep_exactly_until(clock.now() + MILLISECOND).await;
                socket.writer.write_u8((std::thread::current().id() != main).into()).await.unwrap();
            }
        });
        other_end.set_read_timeout(Some(GIVEN_UP_AFTER)).unwrap();
        let mut is_away = move || {
            let mut answer = [0];
            other_end.write_all(&[0]).and_then(|()| other_end.read_exact(&mut answer)).unwrap();
            answer == [1]
        };
        // The hooks say that the main thread has had no rest for a second.
        let long_ago = Instant::now() - 2000 * MILLISECOND;
        env.sleep(MILLISECOND).await;
        MAIN_THREAD.on_wait(long_ago);
        MAIN_THREAD.on_wake(long_ago + 1000 * MILLISECOND);
        let (has_left, mut is_away) = spawn_blocking(move || (is_away(), is_away)).await.unwrap();
        assert!(has_left && is_away(), "this blocks the main thread");
        MAIN_THREAD.on_wait(long_ago);
        spawn_blocking(move || while is_away() {}).await.unwrap();
    });
}

#[test]
fn busy_tasks_spread_over_no_more_threads_than_are_allowed_and_miss_no_wake_up() {
    let _alone = ALONE.lock();
    run(4, async |env| {
        let (main, running) = (std::thread::current().id(), Arc::new(AtomicUsize::new(0)));
        let busy_task = |_| {
            let (clock, running) = (env.clone(), running.clone());
            env.spawn(async move {
                let (mut helped_polls, mut most_at_once) = (0, 0);
                while helped_polls < 60 {
                    most_at_once = most_at_once.max(running.fetch_add(1, SeqCst) + 1);
                    work_for(MILLISECOND / 2);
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
                    work_for(MILLISECOND);
                    running.fetch_sub(1, SeqCst);
                    tokio::task::yield_now().await;
                }
            }
        });
        assert!(join_all((0..6).map(busy_task)).await.into_iter().all(|most_at_once| most_at_once <= 3));
    });
}
