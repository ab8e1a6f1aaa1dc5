//! What a backup may lack of all that was acknowledged before it was taken. That is kept in its index, and so is shown
//! wherever the backup is listed, verified or restored.

use anabranch_model::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shortfall {
    /// What it has gone on without, for an operator.
    pub gaps: Vec<String>,
    /// It is an offline backup, whose folders do not show up to which time they are whole.
    pub is_undated: bool,
}

impl Shortfall {
    /// All that was acknowledged before this is in the backup that has `time` in its name.
    pub fn whole_until(&self, time: Timestamp) -> Option<Timestamp> {
        (*self == Self::default()).then_some(time)
    }
}
