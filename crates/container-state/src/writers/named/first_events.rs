//! The first events that a generation stores in one container. After a restore, they show that a writer which gives no
//! generation means another use of the name.

use anabranch_wire::input_digest::EventSample;
use serde::{Deserialize, Serialize};

/// Every use of a name may begin alike, as with a header.
const KEPT_EVENTS: usize = 8;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FirstEvents {
    /// Those that the cluster began with.
    pub inherited: Vec<EventSample>,
    pub own: Vec<EventSample>,
}

impl FirstEvents {
    pub fn lacking(&self) -> usize {
        KEPT_EVENTS.saturating_sub(self.inherited.len() + self.own.len())
    }

    pub fn all(&self) -> impl Iterator<Item = EventSample> {
        self.inherited.iter().chain(&self.own).copied()
    }
}
