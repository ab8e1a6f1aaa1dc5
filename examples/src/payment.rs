//! The event that passes through the pipeline. It is JSON, so `anabranch read` shows it, and its key is the card.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Payment {
    pub card: u32,
    /// Counts the card's payments from 1, so that the audit can see one lost, repeated or out of order.
    pub number: u64,
    /// Since the terminals opened.
    pub at_ms: u64,
    pub cents: u64,
    pub shop: u32,
    pub abroad: bool,
    pub risk: u64,
    pub charged_cents: u64,
    /// The card's, with this payment.
    pub balance_cents: u64,
}

impl Payment {
    pub fn key(&self) -> String {
        format!("card-{}", self.card)
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a payment is valid JSON")
    }

    pub fn decode(bytes: &[u8]) -> serde_json::Result<Self> {
        serde_json::from_slice(bytes)
    }
}
