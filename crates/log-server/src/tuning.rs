//! The timers of a log server's dealings with the registry and its disk, each with its reason.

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

/// For so long a server whose files have been deleted may go on acknowledging entries. Each check is one `stat` for each file.
pub const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A disk that takes longer over a check is not counted on. Owners give up a copy after as long.
pub const DISK_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// Between a start's tries to read the same bytes. Whatever restarts the server rides out a longer fault.
pub const READ_RETRY_PAUSES: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_secs(1), Duration::from_secs(4)];

/// About a hundredth of what a busy disk writes. A full journal of 16 GB is then read back in about an hour.
pub const SCRUB_BYTES_PER_S: f64 = 4e6;

/// While an operator waits. It leaves most of a disk to the writes, and reads 16 GB in two minutes.
pub const HURRIED_SCRUB_BYTES_PER_S: f64 = 128e6;

/// Between passes, so that a server which holds little is mostly idle.
pub const SCRUB_PAUSE: Duration = Duration::from_secs(30);

/// Before a read that has failed is tried again.
pub const SCRUB_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A caller who waits for a pass is told after this long that it has not ended. Most take less.
pub const SCRUB_ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

/// Each keeper asks the next this often. A silent one is replaced after this and two timeouts, and one that has stopped at once.
pub const KEEPER_INTERVAL: Duration = Duration::from_secs(1);

/// While some keeper does not count, the pause is at first this short, since takeovers may be waiting.
pub const KEEPER_RETRY: Duration = Duration::from_millis(20);

/// As long as an owner waits for a log server.
pub const KEEPER_TIMEOUT: Duration = Duration::from_secs(1);

/// While a keeper does not count, a server must answer within this to take its place. A slower one can join in a later change.
pub const KEEPER_HURRY: Duration = Duration::from_millis(250);

/// A call to a server whose disk hangs never fails by itself. A change is two synced writes, and handing it over is one.
pub const KEEPER_CHANGE_TIMEOUT: Duration = Duration::from_secs(10);

/// The servers that `anabranch init` chose have so many rounds, or about a second, to register.
pub const KEEPER_FIRST_ROUNDS: u32 = 7;

/// Each keeper leaves a change to the one before it for this long. Two at once are safe, but undo each other's work.
pub const KEEPER_TURN: Duration = Duration::from_millis(500);

/// So many of a zone's servers are tried in a round, so a lost zone of a hundred costs no more than one of five.
pub const KEEPER_CANDIDATES: usize = 5;

/// Enough for a read and a write on a slow registry. The keepers' rounds go on while it is away.
pub const KEEPER_REGISTRY_TIMEOUT: Duration = Duration::from_secs(5);
