//! The client's fixed timers and thresholds, each with its reason. What a user can change is in [`crate::Settings`].

use std::time::Duration;

// Health and routes.

/// A request that has waited this long has the routes watched, and watches are this far apart. It is above the p99 of a healthy cluster, and well
/// below the time that the servers need to replace a frozen host.
pub const LATE_AFTER: Duration = Duration::from_millis(50);
/// A datagram is first asked after when this share of the timeout has passed, which leaves room for several tries.
pub const ENQUIRIES_PER_TIMEOUT: u32 = 10;
/// Waiting this long is more than a hiccup or a wave of commits, and so is worth checking a connection for.
pub const SLOW_PING: Duration = Duration::from_millis(250);
/// The usual pause between pings, probes and enquiries that go on for as long as some trouble does.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Slowness that has not been seen again for this long is over. It spans two pings.
pub const SLOWNESS_MEMORY: Duration = Duration::from_secs(3);
/// A congested network stretches the timeout by at most this, since reconnecting would only add to the congestion.
pub const MAX_TIMEOUT_FACTOR: u32 = 8;
/// With this many, one is at a sound host even if two hosts have frozen at once.
pub const ROUTE_WATCHES: usize = 3;
/// So many writes or enquiries in a row must be lost before a host's datagrams go by a connection, at three times the packets.
pub const DATAGRAM_TRIES: u32 = 3;
/// A firewall that drops datagrams will do so for good, so probing it must cost next to nothing.
pub const LONGEST_DATAGRAM_PROBE_PAUSE: Duration = Duration::from_secs(64);
/// How many enquiries may be saved up, for the answers that are lost when a host clears a long backlog at once.
pub const ENQUIRY_BURST: u32 = 16;
/// So many answers earn an enquiry, so a store that is slow but moving is sent at most a quarter more packets.
pub const ANSWERS_PER_ENQUIRY: u32 = 4;
/// Nothing else holds back a client that sends datagrams faster than they are answered.
pub const MAX_UNANSWERED_DATAGRAMS: usize = 256;
/// Traffic to one container is worth a socket to its owner from this rate on.
pub const HEAVY_BYTES_PER_SECOND: usize = 256 << 10;
/// Relaying a call costs about as much as relaying this many bytes, so 16 calls a second are heavy too.
pub const CALL_WORTH_BYTES: usize = 16 << 10;
/// A client without datagrams asks for the routes once in so many relayed calls. Nothing else would tell it of a new host.
pub const RELAYED_CALLS_PER_REFRESH: u64 = 128;

// Retries.

/// The first pause after a failure. It is about how far apart hosts hear of a move.
pub const SHORTEST_RETRY_PAUSE: Duration = Duration::from_millis(4);
/// The longest pause between tries of a call or a subscription. No change of routes tells of a new controller, so a
/// failover of the controller costs up to this much more.
pub const LONGEST_RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The same for appends to a failing container. Tens of thousands of clients may be sending those.
pub const LONGEST_APPEND_RETRY_PAUSE: Duration = Duration::from_millis(500);
