//! Keeps bulk work from burying the terminals.
//!
//! Until a host has spread its shards, or if it has one core, an append waits several times for everything else that is ready.
//! So backlogged readers, tiering and pulls work in small steps, and take turns: one step, then a look at every
//! socket. They still get all of the thread's idle time. Each thread has its own turns.

use anabranch_model::{ClientId, StreamId};
use anabranch_platform::{Env, MOST_THREADS};
use tokio::sync::Mutex;

use super::read::reader_lines::ReaderLines;
use crate::tuning::{LEAST_BULK_BYTES_PER_S, LONGEST_TURN_BYTES, STEP_BYTES};

pub struct BulkScheduler {
    env: Env,
    threads: Vec<Turns>,
}

#[derive(Default)]
struct Turns {
    left_bytes: Mutex<u64>,
    readers: ReaderLines,
}

impl BulkScheduler {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), threads: (0..MOST_THREADS).map(|_| Turns::default()).collect() }
    }

    pub async fn wait_to_read(&self, client: ClientId, stream: StreamId, bytes: u64) {
        self.threads[self.env.thread()].readers.wait(client, stream, self.wait(bytes)).await;
    }

    /// Small steps share a turn, or a busy host would get less done the smaller they were.
    pub async fn wait(&self, bytes: u64) {
        let mut left_bytes = self.threads[self.env.thread()].left_bytes.lock().await;
        if *left_bytes < bytes {
            let began = self.env.now();
            tokio::task::yield_now().await;
            let earned_bytes = (self.env.now() - began).as_secs_f64() * LEAST_BULK_BYTES_PER_S;
            *left_bytes = (earned_bytes as u64).clamp(STEP_BYTES, LONGEST_TURN_BYTES);
        }
        *left_bytes = left_bytes.saturating_sub(bytes);
    }
}
