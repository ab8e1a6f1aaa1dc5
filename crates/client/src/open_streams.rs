//! A client's streams that are open, so that all handles on one of them share its state.

use std::sync::{Arc, Weak};

use anabranch_model::StreamId;
use rustc_hash::FxHashMap;

pub struct OpenStreams<T> {
    states: FxHashMap<StreamId, Weak<T>>,
    /// Closed streams are swept out once there are this many entries. A sweep at each opening would cost their square.
    sweep_at: usize,
}

impl<T> OpenStreams<T> {
    pub fn new() -> Self {
        Self { states: FxHashMap::default(), sweep_at: 0 }
    }

    pub fn get(&self, stream: StreamId) -> Option<Arc<T>> {
        self.states.get(&stream)?.upgrade()
    }

    pub fn insert(&mut self, stream: StreamId, state: &Arc<T>) {
        if self.states.len() >= self.sweep_at {
            self.states.retain(|_, state| state.strong_count() > 0);
            self.sweep_at = 2 * self.states.len();
        }
        self.states.insert(stream, Arc::downgrade(state));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closed_streams_are_swept_out_at_a_constant_cost_for_each_opening() {
        let (mut streams, open) = (OpenStreams::new(), Arc::new(()));
        (0..1000).for_each(|id| streams.insert(StreamId(id), &open));
        let mut entries_swept = 0;
        for id in 1000..11_000 {
            let before = streams.states.len();
            streams.insert(StreamId(id), &Arc::new(()));
            entries_swept += if streams.states.len() <= before { before } else { 0 };
            assert!(streams.states.len() <= 2001);
        }
        assert!(entries_swept <= 3 * 10_000, "{entries_swept}");
        assert!(streams.get(StreamId(999)).is_some() && streams.get(StreamId(10_999)).is_none());
    }
}
