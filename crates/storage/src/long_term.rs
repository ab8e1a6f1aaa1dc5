//! What a host may ask of long-term storage.

use std::ops::Range;

use anabranch_model::Result;
use async_trait::async_trait;
use bytes::Bytes;

/// Immutable objects, named like `container-3/stream-7/0000000002-0000000031`.
///
/// A name is made of letters, digits and `-_.`, in parts joined by `/`, and is never the folder of another.
/// A call may take any time. One that fails or is dropped may still take effect, even much later.
#[async_trait]
pub trait LongTerm: Send + Sync + 'static {
    /// Stores `parts`, laid end to end. The object appears whole or not at all, and is durable when this
    /// returns. It may be put again, with the same bytes.
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()>;

    /// A range past the object's end is cut short. A missing object is `Error::NotFound`.
    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes>;

    /// Every name that starts with `prefix`, in order, or else an error.
    async fn list(&self, prefix: &str) -> Result<Vec<String>>;

    /// Succeeds also if there is no such object.
    async fn delete(&self, name: &str) -> Result<()>;
}
