//! What any node asks of the embedded registry.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

crate::service! {
    RegistryCall = 1 {
        1: Get -> Option<Versioned<Bytes>>,
        2: List -> Listing<Bytes>,
        3: CompareAndSet -> Swap<Bytes>,
        4: Watch -> (),
        5: ListChanges -> Listing<Bytes>,
        6: GetIncarnation -> Incarnation,
    }
}

/// A random name for a span of time in which the registry was not restarted, and so not restored from a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetIncarnation;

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
    /// The key is not as expected. It holds this instead.
    Conflict(Option<Versioned<T>>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Get {
    pub key: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub prefix: String,
}

/// The keys under `prefix` that have been written later than `since`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListChanges {
    pub prefix: String,
    pub since: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareAndSet {
    pub key: String,
    /// `None` expects the key to be absent.
    pub expected: Option<Revision>,
    /// `None` deletes the key.
    pub value: Option<Bytes>,
}

/// Answered once a key under `prefix` has changed later than `since`.
///
/// It is asked for as a stream, though it has one reply, so that the server hears when the caller loses interest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    pub prefix: String,
    pub since: Revision,
}
