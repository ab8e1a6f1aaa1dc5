//! Keeps a worker's transaction from timing out while the worker is getting on, or is only waiting for the store.
//!
//! Nothing is renewed in the background, so a stage that has hung still loses its transaction.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::TxnId;

use super::WorkerOptions;
use crate::transaction;
use crate::transport::Hosts;

pub struct Renewal {
    hosts: Arc<Hosts>,
    txn: TxnId,
    timeout: Duration,
    interval: Duration,
    due: Instant,
}

impl Renewal {
    /// For a transaction that has just been begun.
    pub fn new(hosts: &Arc<Hosts>, txn: TxnId, options: &WorkerOptions) -> Self {
        let (timeout, interval) = (options.transaction_timeout, options.renew_after());
        Self { hosts: hosts.clone(), txn, timeout, interval, due: hosts.env.now() + interval }
    }

    pub async fn renew_if_due(&mut self) {
        let now = self.hosts.env.now();
        if now >= self.due {
            // Whatever has gone wrong, the commit will tell.
            let renewed = transaction::renew(&self.hosts, self.txn, self.timeout).await;
            self.due = match renewed {
                Err(error) if !error.is_refusal() => self.hosts.env.now() + self.hosts.settings.patience,
                _ => now + self.interval,
            };
        }
    }

    /// Renews for as long as the store makes `wait` last, as it does while it is short of room.
    pub async fn during<T>(&mut self, wait: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            done = wait => done,
            // Most writes do not wait, and they should not pay for this future's size.
            never = async { Box::pin(self.renew_for_ever()).await } => match never {},
        }
    }

    async fn renew_for_ever(&mut self) -> Infallible {
        loop {
            self.hosts.env.sleep_until(self.due).await;
            self.renew_if_due().await;
        }
    }
}
