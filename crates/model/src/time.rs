//! Wall-clock time. It labels events and paces expiry, and no promise rests on its being right.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Microseconds since 1970. Its arithmetic saturates, because clocks jump.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// The end of the year 9999, as of RFC 3339. Any recent date is later than this in a unit a thousand times too small.
    pub const LATEST: Self = Self(253_402_300_799_999_999);

    /// For a time that a user gives. One that is far ahead would bar every start by time once its event had expired.
    #[inline]
    pub fn require_plausible(self) -> Result<Self> {
        if self <= Self::LATEST { Ok(self) } else { Err(self.wrong_unit()) }
    }

    #[cold]
    fn wrong_unit(self) -> Error {
        Error::Invalid(format!(
            "the time {} is after the year 9999, so it is in the wrong unit; give microseconds since 1970",
            self.0
        ))
    }

    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;
    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(micros(span)))
    }
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}
