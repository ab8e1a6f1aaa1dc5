//! What keeps the embedded registry's contents across restarts.

use std::collections::BTreeMap;

use anabranch_model::Result;
use async_trait::async_trait;
use bytes::Bytes;

use crate::Versioned;

/// A deleted key keeps its row, without a value, so that a watch can tell when it went.
pub type Rows = BTreeMap<String, Versioned<Option<Bytes>>>;

#[async_trait]
pub trait Store: Send + Sync + 'static {
    async fn load(&self) -> Result<Rows>;

    /// Makes all of `changes` durable, or none.
    async fn save(&self, changes: Rows) -> Result<()>;
}
