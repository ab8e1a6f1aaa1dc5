//! The three stages. A commit holds both what a stage wrote and how far it has read, so after any failure its
//! workers go on from the last commit, and each payment passes through exactly once.

use anabranch_client::{Stream, WorkerOptions};
use anyhow::Result;

use crate::payment::Payment;

pub const STREAMS: [&str; 4] = ["payments", "enriched", "scored", "settled"];

/// Each reads one of the streams, and writes the next.
pub const STAGES: [Stage; 3] = [
    Stage { name: "enrich", step: enrich },
    Stage { name: "score", step: score },
    Stage { name: "settle", step: settle },
];

const MAX_RISK: u64 = 90;

#[derive(Clone, Copy)]
pub struct Stage {
    pub name: &'static str,
    step: fn(Payment) -> Payment,
}

impl Stage {
    /// One worker. Start as many as you like: they share out the keys.
    pub async fn work(self, input: Stream, output: Stream, options: WorkerOptions) -> Result<()> {
        let mut worker = input.worker(self.name, options).await?;
        loop {
            for event in worker.next_batch().await? {
                let payment = (self.step)(Payment::decode(event.payload())?);
                worker.write(&output, event.key(), payment.encode()).await?;
            }
        }
    }
}

pub fn enrich(payment: Payment) -> Payment {
    Payment { abroad: payment.shop.is_multiple_of(10), ..payment }
}

pub fn score(payment: Payment) -> Payment {
    Payment { risk: payment.cents / 400 + if payment.abroad { 50 } else { 0 }, ..payment }
}

pub fn settle(payment: Payment) -> Payment {
    Payment { charged_cents: if payment.risk <= MAX_RISK { payment.cents } else { 0 }, ..payment }
}
