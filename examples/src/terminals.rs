//! Card terminals. Each is a writer of its own, and they share one client.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_client::{Stream, Writer};
use anyhow::Result;
use tokio::sync::watch;
use tokio::time::interval;

use crate::balances::Balances;
use crate::payment::Payment;
use crate::stages::{self, COUNTRIES, Enrich, Memory, Score, Settle};

pub const TERMINALS: u32 = 1000;
const CARDS: u32 = 20_000;
const BURSTS_PER_S: u32 = 50;

/// Takes payments at the given rate, until the rate's sender is dropped. Gives what the balances should then be.
pub async fn run(payments: Stream, cards: Stream, events_per_s: watch::Receiver<u32>) -> Result<Balances> {
    let mut terminals: Vec<Writer> = (0..TERMINALS).map(|_| payments.writer()).collect();
    let (mut bank, opened) = (cards.writer(), Instant::now());
    // The same rules as the stages', applied in this process's memory, where nothing can fail.
    let (mut books, mut expected) = (BTreeMap::<u32, (Enrich, Score, Settle)>::new(), Balances::default());
    let mut bursts = interval(Duration::from_secs(1) / BURSTS_PER_S);
    while events_per_s.has_changed().is_ok() {
        let burst = *events_per_s.borrow() / BURSTS_PER_S;
        for _ in 0..burst {
            // Order is kept for each writer and key, so a card stays with one terminal.
            let card = fastrand::u32(..CARDS);
            let (number, cents, shop) =
                (expected.next_number(card), fastrand::u64(100..20_000), fastrand::u32(..500));
            let at_ms = opened.elapsed().as_millis() as u64;
            let payment = Payment { card, number, at_ms, cents, shop, ..Payment::default() };
            terminals[(card % TERMINALS) as usize].write(payment.key(), payment.encode()).await?;
            let (enrich, score, settle) = books.entry(card).or_default();
            if number == 1 {
                let home = fastrand::u32(..COUNTRIES).to_string();
                bank.write(payment.key(), &home).await?;
                enrich.take(stages::CARDS, home.as_bytes())?;
            }
            let enriched = enrich.take("payments", &payment.encode())?[0].encode();
            let scored = score.take("enriched", &enriched)?[0].encode();
            expected.book(&settle.take("scored", &scored)?[0])?;
        }
        bursts.tick().await;
    }
    for terminal in terminals.iter_mut().chain([&mut bank]) {
        terminal.flush().await?;
    }
    Ok(expected)
}
