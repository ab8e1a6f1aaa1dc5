//! How fast transactions and pulls have lately been storing to each stream.

use std::collections::BTreeMap;
use std::time::Instant;

use anabranch_model::StreamId;

use crate::tuning::{POLL_INTERVAL, TRANSACTION_RATE_SPAN};

pub struct TransactionRates {
    /// Sums over about [`TRANSACTION_RATE_SPAN`].
    bytes: BTreeMap<StreamId, f64>,
    updated: Instant,
}

impl TransactionRates {
    pub fn new(now: Instant) -> Self {
        Self { bytes: BTreeMap::new(), updated: now }
    }

    pub fn update(&mut self, now: Instant) {
        if now >= self.updated + POLL_INTERVAL {
            let elapsed = now - std::mem::replace(&mut self.updated, now);
            let decay = (-elapsed.div_duration_f64(TRANSACTION_RATE_SPAN)).exp();
            self.bytes.values_mut().for_each(|bytes| *bytes *= decay);
            self.bytes.retain(|_, bytes| *bytes >= 1.0);
        }
    }

    pub fn add(&mut self, stream: StreamId, bytes: u32) {
        *self.bytes.entry(stream).or_default() += f64::from(bytes);
    }

    pub fn bytes_per_s(&self, stream: StreamId) -> f64 {
        self.bytes.get(&stream).map_or(0.0, |bytes| bytes / TRANSACTION_RATE_SPAN.as_secs_f64())
    }
}
