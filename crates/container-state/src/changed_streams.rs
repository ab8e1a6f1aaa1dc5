//! Tells a background task which streams to look at, so that idle ones cost it nothing.

use anabranch_model::StreamId;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

/// It is in no snapshot, and notes nothing until it is first asked. So a state that only replays pays nothing.
#[derive(Default)]
pub struct ChangedStreams(Mutex<Option<FxHashSet<StreamId>>>);

impl ChangedStreams {
    pub fn note(&mut self, stream: StreamId) {
        if let Some(changed) = self.0.get_mut() {
            changed.insert(stream);
        }
    }

    /// Those since the last call, in order. The first call gives `None`, since any may have changed.
    pub fn take(&self) -> Option<Vec<StreamId>> {
        let mut changed = Vec::from_iter(self.0.lock().replace(FxHashSet::default())?);
        changed.sort_unstable();
        Some(changed)
    }
}
