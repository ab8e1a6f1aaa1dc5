//! A process with several threads: busy shards leave the main thread with their sockets and timers, and come back.
#![expect(clippy::disallowed_methods, reason = "these are real threads")]

use std::collections::HashSet;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::{ThreadId, current};
use std::time::{Duration, Instant};

use anabranch_platform::{Env, Priority, Socket, Task};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::{spawn_blocking, yield_now};

const MILLISECOND: Duration = Duration::from_millis(1);
const GIVEN_UP_AFTER: Duration = Duration::from_secs(60);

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

fn keep_busy(env: &Env) -> Task {
    env.spawn(async {
        loop {
            work_for(MILLISECOND);
            yield_now().await;
        }
    })
}

/// Answers each byte with whether it is away from `main`, after a sleep of each kind.
async fn tell_whereabouts(env: Env, mut socket: Socket, main: ThreadId) {
    while socket.reader.read_u8().await.is_ok() {
        env.sleep(MILLISECOND).await;
        env.sleep_lazily(MILLISECOND).await;
        env.sleep_exactly_until(env.now() + MILLISECOND).await;
        socket.writer.write_u8((current().id() != main).into()).await.unwrap();
    }
}

async fn leaves_and_comes_back(env: Env, socket: Socket, mut other_end: TcpStream) {
    let _task = env.shard(Priority::Urgent).spawn(tell_whereabouts(env.clone(), socket, current().id()));
    other_end.set_read_timeout(Some(GIVEN_UP_AFTER)).unwrap();
    let mut is_away = move || {
        let mut answer = [0];
        other_end.write_all(&[0]).and_then(|()| other_end.read_exact(&mut answer)).unwrap();
        answer == [1]
    };
    let load = keep_busy(&env);
    let await_leaving = move || {
        while !is_away() {}
        is_away
    };
    let mut is_away = spawn_blocking(await_leaving).await.unwrap();
    assert!(is_away(), "this blocks the main thread");
    drop(load);
    spawn_blocking(move || while is_away() {}).await.unwrap();
}

#[test]
fn an_urgent_shard_leaves_a_busy_main_thread_with_its_socket_and_timers_and_comes_back() {
    run(2, async |env| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = env.connect(&listener.local_addr().unwrap().to_string().parse().unwrap()).await.unwrap();
        leaves_and_comes_back(env, socket, listener.accept().unwrap().0).await;
    });
}

#[test]
fn an_accepted_socket_follows_its_shard_too() {
    run(2, async |env| {
        let mut listener = env.listen(&"127.0.0.1:0".parse().unwrap()).await.unwrap();
        let other_end = TcpStream::connect(listener.address().as_str()).unwrap();
        leaves_and_comes_back(env, listener.accept().await.unwrap(), other_end).await;
    });
}

#[test]
fn busy_shards_spread_over_no_more_threads_than_there_are_and_miss_no_wake_up() {
    run(4, async |env| {
        let used = Arc::new(Mutex::new(HashSet::new()));
        let busy_shard = |priority| {
            let (env, used) = (env.clone(), used.clone());
            env.shard(priority).spawn(async move {
                let mut polls_since_spread = 0;
                for poll in 0.. {
                    work_for(MILLISECOND / 2);
                    used.lock().insert(current().id());
                    polls_since_spread += usize::from(used.lock().len() > 1);
                    match poll % 3 {
                        _ if polls_since_spread == 100 => break,
                        0 => yield_now().await,
                        1 => env.spawn(async {}).await,
                        _ => env.spawn_here(yield_now()).await,
                    }
                }
            })
        };
        join_all([Priority::Bulk, Priority::Urgent].repeat(4).into_iter().map(busy_shard)).await;
        assert!(used.lock().len() <= 4);
    });
}
