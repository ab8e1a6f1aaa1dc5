//! Holds calls back as the conditions say. A change takes effect at once, also for calls that are waiting.

use std::time::{Duration, Instant};

use anabranch_model::{Error, Result};
use anabranch_platform::Env;
use tokio::sync::{Mutex, watch};

use super::Conditions;

/// Bandwidth left unused for this long is lost. Without some slack, every late timer would lower the cap.
const SLACK: Duration = Duration::from_millis(50);

pub(super) struct Gate {
    env: Env,
    conditions: watch::Sender<Conditions>,
    /// The bandwidth up to here has been given out. Writers take turns, in the order in which they came.
    spent_until: Mutex<Instant>,
}

impl Gate {
    pub fn new(env: &Env, conditions: Conditions) -> Self {
        Self {
            env: env.clone(),
            conditions: watch::Sender::new(conditions),
            spent_until: Mutex::new(env.now()),
        }
    }

    pub fn set(&self, conditions: Conditions) {
        tracing::info!(?conditions, "the file store's conditions are set");
        self.conditions.send_if_modified(|held| std::mem::replace(held, conditions) != conditions);
    }

    pub fn is_capped(&self) -> bool {
        self.conditions.borrow().write_bytes_per_s.is_some()
    }

    /// Waits out the latency.
    pub async fn pass(&self) -> Result<()> {
        let start = self.env.now();
        self.wait(|conditions| start.checked_add(conditions.latency)).await.map(drop)
    }

    /// Waits until the cap allows `bytes` more to be written.
    pub async fn spend(&self, bytes: usize) -> Result<()> {
        let mut spent_until = self.spent_until.lock().await;
        let due = |conditions: Conditions| {
            let now = self.env.now();
            let start = now - now.saturating_duration_since(*spent_until).min(SLACK);
            match conditions.write_bytes_per_s {
                None => Some(now),
                Some(0) => None,
                Some(cap) => Some(start + Duration::from_secs_f64(bytes as f64 / cap as f64)),
            }
        };
        *spent_until = self.wait(due).await?;
        Ok(())
    }

    /// Waits until the time that `due` gives for the present conditions, where `None` is never.
    async fn wait(&self, due: impl Fn(Conditions) -> Option<Instant>) -> Result<Instant> {
        let mut changes = self.conditions.subscribe();
        loop {
            let conditions = *changes.borrow_and_update();
            if conditions.outage {
                self.env.count("file_store_refused_in_outage");
                return Err(Error::Unavailable("the file store is having an outage".into()));
            }
            let Some(due) = due(conditions) else {
                self.env.count("file_store_held_put");
                changes.changed().await.expect("the gate holds the sender");
                continue;
            };
            let left = due.saturating_duration_since(self.env.now());
            if left.is_zero() || self.env.timeout(left, changes.changed()).await.is_none() {
                return Ok(due);
            }
        }
    }
}
