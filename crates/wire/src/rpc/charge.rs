//! What a call counts for in its client's account, from when a server takes it until its reply has been sent.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub(super) struct Charge {
    account: Arc<AtomicU64>,
    bytes: u64,
}

impl Charge {
    pub fn new(account: &Arc<AtomicU64>) -> Self {
        Self { account: account.clone(), bytes: 0 }
    }

    pub fn is_to(&self, account: &Arc<AtomicU64>) -> bool {
        Arc::ptr_eq(&self.account, account)
    }

    pub fn add(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
        self.account.fetch_add(bytes as u64, Relaxed);
    }

    pub fn set(&mut self, bytes: usize) {
        self.account.fetch_sub(std::mem::take(&mut self.bytes), Relaxed);
        self.add(bytes);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}
