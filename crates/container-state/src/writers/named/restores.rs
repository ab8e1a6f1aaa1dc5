//! Which generations the restores in a cluster's line have lost.
//!
//! Only a restore adds to this, and it only chooses the words of a refusal. It lets no append in.

use std::collections::BTreeMap;

use anabranch_model::{Gap, StreamId, WriterGeneration};
use anabranch_wire::calls::backup::{WriterEvent, WriterFact, WriterLife};
use serde::{Deserialize, Serialize};

use super::Key;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Restores {
    /// One for each restore, the oldest first.
    gaps: Vec<Gap>,
    /// Each name's latest generation that a backup had though it lies in a gap, by the end of that gap.
    backed_up: BTreeMap<(Key, WriterGeneration), WriterGeneration>,
}

impl Restores {
    pub fn new(gaps: Vec<Gap>, lives: impl IntoIterator<Item = WriterLife>) -> Self {
        let mut backed_up = BTreeMap::new();
        for WriterLife { stream, name, generation } in lives {
            for gap in gaps.iter().filter(|gap| gap.generations.contains(&generation)) {
                let latest = backed_up.entry(((stream, name), gap.generations.end)).or_insert(generation);
                *latest = generation.max(*latest);
            }
        }
        Self { gaps, backed_up }
    }

    /// The gaps, less the generations of this name that were not lost.
    pub fn gaps_of(&self, key: Key) -> Vec<Gap> {
        let mut gaps = self.gaps.clone();
        for Gap { generations, .. } in &mut gaps {
            if let Some(latest) = self.backed_up.get(&(key, generations.end)) {
                generations.start = latest.next();
            }
        }
        gaps
    }

    pub fn drop_stream(&mut self, stream: StreamId) {
        self.backed_up.retain(|(key, _), _| key.0 != stream);
    }

    pub fn describe(&self) -> impl Iterator<Item = WriterEvent> {
        let backed_up = self.backed_up.iter().map(|(&((stream, name), _), &generation)| {
            WriterEvent::Writer(WriterLife { stream, name, generation }, WriterFact::BackedUp)
        });
        self.gaps.iter().cloned().map(WriterEvent::Gap).chain(backed_up)
    }
}
