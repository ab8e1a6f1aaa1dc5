//! Every card's balance, and the audit of them.

use std::collections::BTreeMap;

use anabranch_client::{ReadOptions, Stream};
use anyhow::{Result, ensure};

use crate::payment::Payment;

#[derive(Debug, Default, PartialEq)]
pub struct Balances(BTreeMap<u32, Account>);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Account {
    payments: u64,
    cents: u64,
}

impl Balances {
    /// Books everything in the stream, from its head to its present end.
    pub async fn read(settled: &Stream) -> Result<Self> {
        let until = Some(settled.tail().await?);
        let mut reader = settled.reader(ReadOptions { until, ..ReadOptions::default() }).await?;
        let mut balances = Self::default();
        while let Some(event) = reader.next_event().await? {
            balances.book(&Payment::decode(event.payload())?)?;
        }
        Ok(balances)
    }

    /// Takes only the card's very next payment.
    pub fn book(&mut self, payment: &Payment) -> Result<()> {
        let (card, due) = (payment.card, self.next_number(payment.card));
        ensure!(payment.number == due, "card {card} got payment {} when {due} was due", payment.number);
        let account = self.0.entry(card).or_default();
        account.payments += 1;
        account.cents += payment.charged_cents;
        ensure!(
            payment.balance_cents == account.cents,
            "{payment:?} should have the balance {}",
            account.cents
        );
        Ok(())
    }

    pub fn audit(&self, expected: &Self) -> Result<()> {
        for card in self.0.keys().chain(expected.0.keys()) {
            let (found, expected) = (self.0.get(card), expected.0.get(card));
            ensure!(found == expected, "card {card} has {found:?}, but should have {expected:?}");
        }
        Ok(())
    }

    pub fn next_number(&self, card: u32) -> u64 {
        self.0.get(&card).map_or(0, |account| account.payments) + 1
    }

    pub fn cards(&self) -> usize {
        self.0.len()
    }

    pub fn payments(&self) -> u64 {
        self.0.values().map(|account| account.payments).sum()
    }

    pub fn cents(&self) -> u64 {
        self.0.values().map(|account| account.cents).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn booked(payments: &[(u64, u64)]) -> Result<Balances> {
        let mut balances = Balances::default();
        for &(number, charged_cents) in payments {
            let balance_cents = balances.cents() + charged_cents;
            balances.book(&Payment { number, charged_cents, balance_cents, ..Payment::default() })?;
        }
        Ok(balances)
    }

    #[test]
    fn the_audit_notices_a_balance_that_has_drifted() {
        let drifted = Payment { number: 2, charged_cents: 7, balance_cents: 7, ..Payment::default() };
        assert!(booked(&[(1, 5)]).unwrap().book(&drifted).is_err());
    }

    #[test]
    fn the_audit_notices_a_payment_that_is_lost_repeated_reordered_or_changed() {
        let audit = |found: &[_]| booked(found)?.audit(&booked(&[(1, 5), (2, 7)])?);
        audit(&[(1, 5), (2, 7)]).unwrap();
        for found in [&[][..], &[(1, 5)], &[(1, 5), (2, 7), (2, 7)], &[(2, 7), (1, 5)], &[(1, 5), (2, 8)]] {
            assert!(audit(found).is_err(), "{found:?}");
        }
    }
}
