//! The timers of a log server's dealings with the registry, each with its reason.

use std::time::Duration;

/// A busy server makes a mark this often, so a registry that has lost twice as long is noticed.
pub const MARK_INTERVAL: Duration = Duration::from_secs(1);

/// A server that has had no word from the registry for this long, and has lost its connection, may have missed a restore.
/// Calls that were held up meanwhile arrive within as long again.
pub const ABSENCE: Duration = Duration::from_secs(2);

/// Every server hears of each total, so marks that come early, as they do for a joining server, bring no more totals.
pub const LEAST_PUBLISHING_INTERVAL: Duration = Duration::from_millis(900);

/// A busy publisher of the marks' total has covered any other server's mark within this.
pub const PUBLISHER_HEAD_START: Duration = Duration::from_millis(1200);

/// After that, the other servers' turns are on average at least this far apart, so the first is heard of before the second.
pub const PUBLISHER_SPACING: Duration = Duration::from_millis(20);

/// How often a file that the file system had no room for is tried again.
pub const FULL_DISK_RETRY: Duration = Duration::from_secs(1);

/// The copy of the tokens is written whole. So changes that come together share a write, and a large copy, which might hold up
/// the journal, is written at no more than this rate.
pub const LEAST_ACCESS_COPY_PAUSE: Duration = Duration::from_millis(200);
pub const ACCESS_COPY_BYTES_PER_S: f64 = 2e6;
