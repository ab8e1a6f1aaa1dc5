//! Bounds what subscriptions hold between them, since one client may have tens of thousands.
//!
//! A delivery is charged to its connection only once it is queued there. Until then it counts here.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The bytes of the deliveries that are being gathered, or held back to spread a burst.
pub(crate) struct Unsent {
    bytes: AtomicU64,
    limit_bytes: u64,
}

/// One delivery's part of them.
pub(crate) struct Charge<'a>(&'a Unsent, u64);

impl Unsent {
    pub fn new(limit_bytes: u64) -> Self {
        Self { bytes: AtomicU64::new(0), limit_bytes }
    }

    /// `None` if there is no room.
    pub fn charge(&self, bytes: u64) -> Option<Charge<'_>> {
        let (before, charge) = (self.bytes.fetch_add(bytes, Relaxed), Charge(self, bytes));
        (before + bytes <= self.limit_bytes).then_some(charge)
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.0.bytes.fetch_sub(self.1, Relaxed);
    }
}
