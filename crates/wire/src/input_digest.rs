//! What a named writer's input has held, so that a replay can be checked against it.
//!
//! The store knows which numbers are used, but not for which events. A writer that numbers events by their places in a file
//! would therefore lose some and repeat others if the file changed. So it records a digest of all so far before it sends more.

use anabranch_model::{Event, Sequence};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// They take 50 bytes each at most, of the 16 KB that a container allows for a name.
const INPUTS_PER_NAME: usize = 4;

/// Of all the events of one input, from its first up to some later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputDigest {
    pub first: Sequence,
    /// All up to this number were saved when the digest was recorded. Any of the rest may be.
    pub saved: Sequence,
    pub last: Sequence,
    pub events: u64,
    pub hash: u64,
}

impl InputDigest {
    pub fn add(&mut self, sequence: Sequence, key: &[u8], payload: &[u8]) {
        if self.events == 0 {
            self.first = sequence;
        }
        (self.last, self.events) = (sequence, self.events + 1);
        self.hash = xxh3_64_with_seed(payload, xxh3_64_with_seed(key, self.hash ^ sequence.0));
    }

    /// All of an event counts but its time, which may be that of the run.
    pub fn add_event(&mut self, sequence: Sequence, event: &Event) {
        self.add(sequence, event.key(), event.payload());
        for (name, value) in event.headers() {
            self.hash = xxh3_64_with_seed(value, xxh3_64_with_seed(name.as_bytes(), self.hash));
        }
        if event.is_tombstone() {
            self.hash = !self.hash;
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedInputs {
    /// How often one has been recorded.
    pub version: u64,
    /// The latest comes first.
    pub digests: Vec<InputDigest>,
}

impl RecordedInputs {
    /// It takes the place of any that begin within it, such as its own earlier digest.
    pub fn record(&mut self, input: InputDigest) {
        self.version += 1;
        self.digests.retain(|other| !(input.first..=input.last).contains(&other.first));
        self.digests.truncate(INPUTS_PER_NAME - 1);
        self.digests.insert(0, input);
    }
}
