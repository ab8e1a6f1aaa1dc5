//! Every timer of the registry's clients, with its reason.

use std::time::Duration;

/// A request fails after this long, so that its caller can say that it lacks the registry. An election fits well within it.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// A process that has had no answer from etcd for this long, plus up to a third at random, makes one read of a key that does
/// not exist. Nothing else tells a quiet watch from one whose member is frozen, cut off or stuck on its disk.
pub const KEEP_ALIVE: Duration = Duration::from_secs(3);

/// Pings only clear away dead connections. etcd hangs up on a client that pings more often than every 5 s.
pub const PING_INTERVAL: Duration = Duration::from_secs(10);

/// An answer is late once it has taken twice as long as is usual, within these bounds. The lower is many times a write's
/// time, and small beside a failover. The upper leaves time to try another member within [`REQUEST_TIMEOUT`].
pub const LATE_AFTER: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));

/// etcd can drop a proposal in silence with no change of leader. So a request is sent again when it is this many times
/// late, though nothing has shown it to be lost.
pub const RESEND_FACTOR: u32 = 4;

/// The member in use is kept if it answers within twice the quickest one's time, and this. A move restarts every watch.
pub const STAY_MARGIN: Duration = Duration::from_millis(50);

/// A process leaves the member in its own zone only if that has not served for this long, which outlasts an election. A move
/// has it read all its records again, and hundreds of moves would swamp etcd just as a lost zone's takeovers need it.
pub const HOME_PATIENCE: Duration = Duration::from_secs(1);

/// After a search that has found nothing better, the next waits this long, and then twice as long each time.
pub const SEARCH_PAUSE: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(4));

/// While etcd refuses writes, or all requests, until an operator acts, a process tries one of them this often.
pub const REFUSAL_PAUSE: Duration = Duration::from_secs(2);

/// A node that an operator calls gone for good is believed to be so if it is silent for this long.
pub const GONE_AFTER: Duration = Duration::from_secs(3);

/// A member that is not taken for one of the registry's is asked this often which cluster it is in.
pub const FOREIGN_RECHECK: Duration = Duration::from_secs(3);

/// Within a term, a member is asked for its list of members at most this often, since one that is cut off keeps an old list.
pub const RECOUNT_PAUSE: Duration = Duration::from_secs(3);

/// Nothing shows that a member has been added, so the one in use is asked for its list this often. It answers by itself.
pub const RECOUNT_INTERVAL: Duration = Duration::from_secs(30);

/// How much longer than the first of etcd's members the others may take to give their incarnations.
pub const STRAGGLERS_WAIT: Duration = Duration::from_millis(100);

/// How often a process looks whether its session has changed. That takes no request.
pub const SESSION_CHECK: Duration = Duration::from_secs(1);

/// The pauses before a watch that has broken is started again.
pub const REWATCH_PAUSE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));

/// However many ask for the status, the registry's health is tested at most this often.
pub const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A member that takes longer over a status's probe is not counted on to make a quorum.
pub const MEMBER_PROBE_WAIT: Duration = Duration::from_secs(1);

/// A status waits no longer for the test of health. A later status has its outcome.
pub const HEALTH_CHECK_WAIT: Duration = Duration::from_millis(500);

/// A node first asks so many log servers whether a new registry is its own, and all of them only if most of those do not say
/// so. Each question costs the registry a read, and after a restart of it every node asks at once.
pub const FORK_CHECK_SAMPLE: usize = 5;

/// A log server that is silent for this long in such a check is done without until the next round.
pub const FORK_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// The pauses between those rounds. Servers that start with the registry are there within the first few.
pub const FORK_CHECK_PAUSE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));

/// A node that could go on by restarting first gives the log servers that may have kept running this long to confirm the
/// registry. They find it again within [`KEEP_ALIVE`] and its jitter.
pub const SURVIVORS_WAIT: Duration = Duration::from_secs(5);

/// The pause before another try at something that has been failing for so long, before jitter. Recovery is then late by at
/// most an eighth of the outage, and a long outage brings each member about as few requests as idling does.
pub fn retry_pause(failing_for: Duration) -> Duration {
    (failing_for / 8).clamp(Duration::from_millis(50), KEEP_ALIVE)
}
