//! Card terminals. Each is a writer of its own, and they share one client.

use std::time::Duration;

use anabranch_client::{Stream, Writer};
use anyhow::Result;
use tokio::sync::watch;
use tokio::time::interval;

use crate::balances::Balances;
use crate::payment::Payment;
use crate::stages;

pub const TERMINALS: u32 = 1000;
const CARDS: u32 = 20_000;
const BURSTS_PER_S: u32 = 50;

/// Takes payments at the given rate, until the rate's sender is dropped. Gives what the balances should then be.
pub async fn run(payments: Stream, events_per_s: watch::Receiver<u32>) -> Result<Balances> {
    let mut terminals: Vec<Writer> = (0..TERMINALS).map(|_| payments.writer()).collect();
    let mut expected = Balances::default();
    let mut bursts = interval(Duration::from_secs(1) / BURSTS_PER_S);
    while events_per_s.has_changed().is_ok() {
        let burst = *events_per_s.borrow() / BURSTS_PER_S;
        for _ in 0..burst {
            // Order is kept for each writer and key, so a card stays with one terminal.
            let card = fastrand::u32(..CARDS);
            let (number, cents, shop) =
                (expected.next_number(card), fastrand::u64(100..20_000), fastrand::u32(..500));
            let payment = Payment { card, number, cents, shop, ..Payment::default() };
            terminals[(card % TERMINALS) as usize].write(payment.key(), payment.encode()).await?;
            expected.book(&stages::settle(stages::score(stages::enrich(payment))))?;
        }
        bursts.tick().await;
    }
    for terminal in &mut terminals {
        terminal.flush().await?;
    }
    Ok(expected)
}
