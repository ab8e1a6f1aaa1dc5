//! The timers and thresholds of a rebuild, each with its reason.

use std::time::Duration;

/// Between tries at a step. A log server takes about the longer to restart.
pub const RETRY_PAUSE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));

/// Each has a container's whole state in memory, and a listing of its objects.
pub const LOGS_AT_ONCE: usize = 8;

/// A busy server makes a mark each second, and every server has stored their total about three seconds later. So a disk that
/// lacks more than this many for each server has been out of touch, or is an old copy.
pub const UNSEEN_MARKS_PER_SERVER: u64 = 5;

/// Marks go on from so much higher. The old registry then lacks marks too, which shuts it out of a disk whose roster is damaged.
/// A thousand busy servers take over thirty years to make as many.
pub const SKIPPED_MARKS: u64 = 1 << 40;
