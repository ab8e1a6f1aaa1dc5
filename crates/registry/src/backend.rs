//! What a store must offer to serve as the registry.

use anabranch_model::Result;
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Counts the writes to the whole registry. It never goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned<T> {
    pub value: T,
    /// When it was last written.
    pub revision: Revision,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing<T> {
    /// In key order.
    pub entries: Vec<(String, Versioned<T>)>,
    /// When it was taken.
    pub revision: Revision,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Swap<T> {
    Written(Revision),
    /// Nothing was written, because the key holds this instead.
    Conflict(Option<Versioned<T>>),
}

/// Every operation is linearizable, and fails within a few seconds if the store cannot answer.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>>;

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>>;

    /// Writes `value`, or deletes for `None`, if the key was last written at `expected`, or is absent for `None`.
    ///
    /// After an error of unknown outcome, the write may still take effect at any later time.
    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>>;

    /// Waits until a key under `prefix` has been written or deleted later than `since`. It may return early.
    async fn watch(&self, prefix: &str, since: Revision) -> Result<()>;
}
