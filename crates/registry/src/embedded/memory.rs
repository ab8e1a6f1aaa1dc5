//! The store of a simulated registry. It outlives the node, as a disk would.

use std::sync::Arc;
use std::time::Duration;

use anabranch_model::Result;
use anabranch_platform::Env;
use async_trait::async_trait;
use parking_lot::Mutex;

use super::{Rows, Store};

const MAX_DELAY_MICROS: u64 = 2000;

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<Rows>>);

impl MemoryStore {
    /// A backup, which shares nothing with this.
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Takes effect when the store is next opened.
    pub fn restore(&self, backup: &Self) {
        self.0.lock().clone_from(&backup.0.lock());
    }

    /// The store as one life of a node sees it.
    pub fn open(&self, env: &Env) -> impl Store + use<> {
        Opened { env: env.clone(), rows: self.0.clone() }
    }
}

struct Opened {
    env: Env,
    rows: Arc<Mutex<Rows>>,
}

#[async_trait]
impl Store for Opened {
    async fn load(&self) -> Result<Rows> {
        Ok(self.rows.lock().clone())
    }

    /// Takes time before and after it takes effect, so that a crash can fall on either side.
    async fn save(&self, changes: Rows) -> Result<()> {
        let delay = || self.env.sleep(Duration::from_micros(self.env.random() % MAX_DELAY_MICROS));
        delay().await;
        self.rows.lock().extend(changes);
        delay().await;
        Ok(())
    }
}
