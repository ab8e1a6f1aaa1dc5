//! What a store must offer to serve as the registry.

use anabranch_model::{Error, Result};
use anabranch_wire::calls::registry::{Incarnation, Listing, Revision, Swap, Versioned};
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};

/// Well within what etcd takes in one request.
pub const MAX_VALUE_BYTES: usize = 1 << 20;

/// Every operation is linearizable, and fails within a few seconds if the store cannot answer.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>>;

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>>;

    /// Lists the keys that have been written later than `since`. It does not show deletions.
    async fn list_changes(&self, prefix: &str, since: Revision) -> Result<Listing<Bytes>> {
        let mut listing = self.list(prefix).await?;
        listing.entries.retain(|(_, entry)| entry.revision > since);
        Ok(listing)
    }

    /// Writes `value`, or deletes for `None`, if the key was last written at `expected`, or is absent for `None`.
    ///
    /// After an error of unknown outcome, the write may still take effect at any later time. It may also be sent
    /// more than once, and so conflict with itself. [`Registry::swap`](crate::Registry::swap) allows for both.
    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>>;

    /// Waits until a key under `prefix` has been written or deleted later than `since`. It may return early.
    async fn watch(&self, prefix: &str, since: Revision) -> Result<()>;

    /// Asks the store for its present incarnations, and gives each as it is learnt. It gives none if it cannot tell.
    ///
    /// If two calls give the same one, in any processes, the store has not been restarted between them.
    fn incarnations(&self) -> BoxStream<'_, Incarnation> {
        Box::pin(stream::empty())
    }
}

pub(crate) fn check_size(value: Option<&Bytes>) -> Result<()> {
    Error::require_size("a registry value", value.map_or(0, Bytes::len), MAX_VALUE_BYTES)
}
