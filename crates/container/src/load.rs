//! What a segment is taking, for the controller to scale and place by.

use anabranch_container_state::CheckedEvents;
use anabranch_model::{KeyHash, Offset, SegmentId};
use anabranch_wire::calls::orders::{Appended, SegmentReport};

use crate::tuning::SAMPLE_EVENTS;

/// Each sample elects a key by majority vote, and the next one counts it. A key with more than half the events is
/// always found. That is the one that matters, because splitting cannot help it.
#[derive(Default)]
pub(super) struct Load {
    events: u64,
    bytes: u64,
    leader: Option<KeyHash>,
    lead: u32,
    elected: Option<KeyHash>,
    elected_events: u32,
    hottest_key_share: f32,
    /// Since the last routine report that was full.
    pub has_changed: bool,
}

impl Load {
    pub fn note(&mut self, events: &CheckedEvents, bytes: u32) {
        events.keys.iter().for_each(|key| self.note_event(*key));
        self.bytes += u64::from(bytes);
        self.has_changed = true;
    }

    pub fn note_event(&mut self, key: KeyHash) {
        self.events += 1;
        self.elected_events += u32::from(self.elected == Some(key));
        match self.lead {
            0 => (self.leader, self.lead) = (Some(key), 1),
            _ if self.leader == Some(key) => self.lead += 1,
            _ => self.lead -= 1,
        }
        if self.events.is_multiple_of(SAMPLE_EVENTS) {
            self.hottest_key_share = self.elected_events as f32 / SAMPLE_EVENTS as f32;
            (self.elected, self.elected_events, self.lead) = (self.leader, 0, 0);
        }
    }

    pub fn add_to(sum: Appended, load: &Self) -> Appended {
        Appended { events: sum.events + load.events, bytes: sum.bytes + load.bytes }
    }

    pub fn report(&self, segment: SegmentId, length: Offset) -> SegmentReport {
        SegmentReport {
            segment,
            length,
            events: self.events,
            bytes: self.bytes,
            hottest_key_share: self.hottest_key_share,
        }
    }
}
