//! The guard's fixed timers and thresholds, each with its reason.

use std::time::Duration;

/// What changes without notice is looked at this often: a backlog, a throttle's rate, and a log that a successor follows.
/// In this time a busy container takes a few megabytes at most. A throttle saves up what it earns between two looks.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// So many requests for blocks are made at once, and so many reads may wait for them. It bounds the memory of readers that catch up.
pub const BLOCK_FETCHES: usize = 32;

// Checks of objects.

/// Storage that has failed is tried again at least this often, so the log starts to drain soon after it is back.
pub const LONGEST_STORAGE_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// After a takeover, tiering waits this long for the listing that shows every object to be there. The log has room for that.
/// `node wait` waits as long for a check that the storage does not answer.
pub const LONGEST_WAIT_FOR_CHECK: Duration = Duration::from_secs(10);
/// A container's puts wait for listings for at most one part in this many of the time.
pub const LISTING_SHARE: u32 = 50;
/// A host looks for another container's objects once their owner has not vouched for them for this long, and this often.
pub(crate) const STAND_IN_INTERVAL: Duration = Duration::from_secs(5);
/// It lists the objects of so many containers at a time. A restarted host then gets through 80 before its own come back.
pub(crate) const CONTAINERS_CHECKED_AT_ONCE: usize = 8;
/// A manifest has a range of objects for each stream, of about ten bytes. This many fit any registry's records.
pub const MOST_MANIFEST_RANGES: usize = 10_000;
/// Nearly every object has been listed this long after its put began. Any other costs one more read.
pub const SWAP_GRACE: Duration = Duration::from_secs(4);

// Probes.

/// Each look at long-term storage may be charged for.
pub const STORAGE_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A probe asks so many places of the storage, and a listing of so many counts as one request. There may be as many places
/// as hosts, so asking them all would cost the square of that.
pub const PLACES_ASKED_FREELY: usize = 2;
/// A place that has answered one host for this long has had time to answer every other, even if it has only just returned.
pub(crate) const PLACE_PROVEN_AFTER: Duration = STORAGE_PROBE_INTERVAL.saturating_mul(3);
/// For each further place, the badge is renewed so much less often. Renewals then cost a cluster eight requests a second at most.
pub(crate) const RENEWAL_PAUSE_PER_PLACE: Duration = Duration::from_millis(250);
/// A host that does not use the storage looks only this often, so that a lost mount is still noticed before it is needed.
pub(crate) const IDLE_STORAGE_PROBE_INTERVAL: Duration = Duration::from_secs(60);

// Badges.

/// A challenge announces a host in the storage so often, and so many times.
pub(crate) const CHALLENGE_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const CHALLENGES: u32 = 10;
/// So many hosts of a cluster look for another's challenge, however many there are. One or two may be paused or cut off.
pub(crate) const CHALLENGE_READERS: usize = 3;
/// Each has two chances to object to a challenge. Every look may be charged for.
pub(crate) const CHALLENGE_READ_INTERVAL: Duration = Duration::from_secs(4);
/// A host that is more generations behind than this must list the badges before each put.
pub(crate) const KEPT_BADGES: u64 = 16;
