//! Keeps a worker's transaction from timing out while the worker is getting on, or is only waiting for the store.
//!
//! Only a call of the stage's begins a renewal, so a stage that has hung still loses its transaction.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::TxnId;

use super::WorkerOptions;
use crate::resumable::Resumable;
use crate::transaction;
use crate::transport::Hosts;

pub struct Renewal {
    hosts: Arc<Hosts>,
    txn: TxnId,
    timeout: Duration,
    interval: Duration,
    due: Instant,
    /// Gives the time at which the next is due.
    renewing: Resumable<Instant>,
}

impl Renewal {
    /// For a transaction that has just been begun.
    pub fn new(hosts: &Arc<Hosts>, txn: TxnId, options: &WorkerOptions) -> Self {
        let (timeout, interval) = (options.transaction_timeout, options.renew_after());
        Self {
            hosts: hosts.clone(),
            txn,
            timeout,
            interval,
            due: hosts.env.now() + interval,
            renewing: Resumable::default(),
        }
    }

    pub fn is_due_before(&self, time: Instant) -> bool {
        self.due < time
    }

    pub async fn renew_if_due(&mut self) {
        let (now, &mut Self { txn, timeout, interval, .. }) = (self.hosts.env.now(), &mut *self);
        if now >= self.due {
            let hosts = self.hosts.clone();
            let renew = || async move {
                // Whatever has gone wrong, the commit will tell.
                match transaction::renew(&hosts, txn, timeout).await {
                    Err(error) if !error.is_refusal() => hosts.env.now() + hosts.settings.patience,
                    _ => now + interval,
                }
            };
            self.due = self.renewing.run(&self.hosts.env, renew).await;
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

    /// Safe to cancel.
    pub async fn renew_for_ever(&mut self) -> Infallible {
        loop {
            self.hosts.env.sleep_until(self.due).await;
            self.renew_if_due().await;
        }
    }
}
