//! The time by which transactions, members and events expire.
//!
//! It is not the wall clock, which may jump and differs between machines. It counts only time in which some leader
//! was able to serve, and each leader goes on from the last reading in the log. So it may run slow, but nothing ever
//! expires early, or because the store itself was away.

use std::ops::{Add, Sub};
use std::time::Duration;

use anabranch_model::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Uptime(Duration);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Clock {
    pub uptime: Uptime,
    /// Only for people to read.
    pub wall: Timestamp,
}

impl Uptime {
    pub fn since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }

    /// The first whole second that is later.
    pub(super) fn next_second(self) -> Self {
        Self(Duration::from_secs(self.0.as_secs().saturating_add(1)))
    }
}

impl Add<Duration> for Uptime {
    type Output = Self;
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span))
    }
}

impl Sub<Duration> for Uptime {
    type Output = Self;
    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span))
    }
}
