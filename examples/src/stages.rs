//! The three stages. A commit holds what a stage wrote, its keyed state, and how far it has read. So after any failure
//! its workers go on from the last commit, and each payment counts exactly once.

use anabranch_client::{Client, State, Stream, WorkerOptions};
use anyhow::Result;
use futures::future::try_join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::payment::Payment;

pub const STREAMS: [&str; 4] = ["payments", "enriched", "scored", "settled"];
/// Each event is a card's home country.
pub const CARDS: &str = "cards";

pub const STAGES: [Stage; 3] = [
    Stage { name: "enrich", sources: &["payments", CARDS], step: step::<Enrich> },
    Stage { name: "score", sources: &["enriched"], step: step::<Score> },
    Stage { name: "settle", sources: &["scored"], step: step::<Settle> },
];

pub const COUNTRIES: u32 = 2;
const WINDOW_MS: u64 = 10_000;
const MAX_RISK: u64 = 90;

/// Takes the state, and an event's source, key and payload.
type Step = fn(State, &str, &[u8], &[u8]) -> Result<Vec<Payment>>;

#[derive(Clone, Copy)]
pub struct Stage {
    pub name: &'static str,
    sources: &'static [&'static str],
    step: Step,
}

impl Stage {
    /// One worker. Start as many as you like: they share out the cards, and each card's state goes with it.
    pub async fn work(self, client: Client, output: Stream, options: WorkerOptions) -> Result<()> {
        let sources = try_join_all(self.sources.iter().map(|name| client.stream(name))).await?;
        let mut worker = client.worker(self.name, &Vec::from_iter(&sources), options).await?;
        loop {
            let batch = worker.next_batch().await?;
            let source = batch.source().expect("these stages set no timers").as_str();
            for event in &batch {
                for payment in (self.step)(worker.state(), source, event.key(), event.payload())? {
                    worker.write(&output, event.key(), payment.encode()).await?;
                }
            }
        }
    }
}

/// What a stage remembers about one card.
pub trait Memory: Default + Serialize + DeserializeOwned {
    fn take(&mut self, source: &str, payload: &[u8]) -> Result<Vec<Payment>>;
}

fn step<M: Memory>(mut state: State, source: &str, card: &[u8], payload: &[u8]) -> Result<Vec<Payment>> {
    let mut memory: M =
        state.get(card)?.map(|kept| serde_json::from_slice(&kept)).transpose()?.unwrap_or_default();
    let payments = memory.take(source, payload)?;
    state.put(card, serde_json::to_vec(&memory)?)?;
    Ok(payments)
}

/// A join of payments with cards. Two streams come in no set order, so a payment may have to wait for its card.
#[derive(Default, Serialize, Deserialize)]
pub struct Enrich {
    home: Option<u32>,
    waiting: Vec<Payment>,
}

impl Memory for Enrich {
    fn take(&mut self, source: &str, payload: &[u8]) -> Result<Vec<Payment>> {
        match source {
            CARDS => self.home = Some(serde_json::from_slice(payload)?),
            _ => self.waiting.push(Payment::decode(payload)?),
        }
        let Some(home) = self.home else { return Ok(Vec::new()) };
        Ok(self.waiting.drain(..).map(|it| Payment { abroad: it.shop % COUNTRIES != home, ..it }).collect())
    }
}

/// A sliding window: each of the card's other payments in the last ten seconds adds to the risk.
#[derive(Default, Serialize, Deserialize)]
pub struct Score {
    recent_ms: Vec<u64>,
}

impl Memory for Score {
    fn take(&mut self, _: &str, payload: &[u8]) -> Result<Vec<Payment>> {
        let payment = Payment::decode(payload)?;
        self.recent_ms.retain(|at_ms| at_ms + WINDOW_MS > payment.at_ms);
        let risk = payment.cents / 400 + 30 * u64::from(payment.abroad) + 10 * self.recent_ms.len() as u64;
        self.recent_ms.push(payment.at_ms);
        Ok(vec![Payment { risk, ..payment }])
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Settle {
    balance_cents: u64,
}

impl Memory for Settle {
    fn take(&mut self, _: &str, payload: &[u8]) -> Result<Vec<Payment>> {
        let payment = Payment::decode(payload)?;
        let charged_cents = if payment.risk <= MAX_RISK { payment.cents } else { 0 };
        self.balance_cents += charged_cents;
        Ok(vec![Payment { charged_cents, balance_cents: self.balance_cents, ..payment }])
    }
}
