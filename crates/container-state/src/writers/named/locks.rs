//! The names that a restore has locked.
//!
//! A use of a name may have ended after the backup, and another may have begun. A caller that gives no generation could
//! mean either, and the later one's events would be skipped as a replay. So a locked name answers only to its generation.
//! A forget may be a repeat of one that the restore has lost, along with the use's last events. So it is refused until the
//! use has been opened for its replay.
//!
//! A lock ends with its generation, or when someone unlocks it. A name that the backup lacks needs none, since it has no
//! numbers under which an event could be skipped.

use std::collections::BTreeMap;

use anabranch_model::{Error, Result, StreamId, WriterName};
use serde::{Deserialize, Serialize};

use super::Key;

#[derive(Default, Serialize, Deserialize)]
pub struct Locks(BTreeMap<Key, Lock>);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Lock {
    Unopened,
    Opened,
}

impl Locks {
    pub(super) fn lock(&mut self, key: Key) {
        self.0.insert(key, Lock::Unopened);
    }

    pub(super) fn unlock(&mut self, key: Key) {
        self.0.remove(&key);
    }

    pub(super) fn note_opened(&mut self, key: Key) {
        self.0.entry(key).and_modify(|lock| *lock = Lock::Opened);
    }

    pub(super) fn is_locked(&self, key: Key) -> bool {
        self.0.contains_key(&key)
    }

    pub(super) fn is_unopened(&self, key: Key) -> bool {
        self.0.get(&key) == Some(&Lock::Unopened)
    }

    pub(super) fn require_unlocked(&self, key: Key) -> Result<()> {
        if self.is_locked(key) { Err(Error::WriterLocked) } else { Ok(()) }
    }

    /// That name if it is locked, or without one all that are locked in the stream.
    pub fn among(&self, stream: StreamId, name: Option<WriterName>) -> impl Iterator<Item = Key> {
        let [first, last] = [0, u8::MAX].map(|byte| (stream, name.unwrap_or(WriterName([byte; 16]))));
        self.0.range(first..=last).map(|(key, _)| *key)
    }
}
