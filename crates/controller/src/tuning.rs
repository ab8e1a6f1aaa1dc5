//! The controller's timers and thresholds that are not settings, each with its reason.

use std::time::Duration;

/// A controller exchanges `unbroken_since` with the log servers this soon after any change, since one that has just
/// registered may not be listening yet.
pub const SHORTEST_CONTINUITY_PAUSE: Duration = Duration::from_millis(100);
/// It bounds how long a standby takes to learn of a claim. While objects are held, each pause costs a call to every log server.
pub const LONGEST_CONTINUITY_PAUSE: Duration = Duration::from_secs(5);
/// A host's challenge takes ten seconds. One that takes this long has trouble with its storage, so another host is asked.
pub const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(60);
