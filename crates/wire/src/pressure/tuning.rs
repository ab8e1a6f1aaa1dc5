//! The intervals and thresholds by which a node judges its own load.

use std::time::Duration;

/// A node that is missed must say that it is alive before the 300 ms after which it would be found silent.
pub const TICK: Duration = Duration::from_millis(100);
/// An idle node is probed so seldom that this is soon enough.
pub const IDLE_TICK: Duration = Duration::from_millis(200);
/// Twice the longest pause between two probes of one observer.
pub const LONGEST_PROBE_GAP: Duration = Duration::from_millis(120);
/// The same slack for a node that is idle, and so is probed less often.
pub const LONGEST_IDLE_PROBE_GAP: Duration = Duration::from_millis(560);
/// An observer's latest probe counts for one part in this many of its mean.
pub const PROBES_AVERAGED: u32 = 4;
/// This only bounds memory. A host has three observers, and a leader up to seven for each standby.
pub const MOST_OBSERVERS: usize = 1024;
/// A node that so many observers find prompt is not flooded, so any others that are silent have been replaced.
pub const PROMPT_OBSERVERS: usize = 3;
/// A few from each of the three peers that a host probes.
pub const PEER_REPLIES_KEPT: usize = 9;

/// Load is a mean over this long. Over less, the backlog after a short pause would pass for a surge.
pub const LOAD_SPAN: Duration = Duration::from_secs(1);
/// A load is proven if the node is still prompt this much later, since queues take time to fill. Pressure lasts as long
/// after the last delay, which gives the node's broken connections time to be made again.
pub const PROOF_SPAN: Duration = Duration::from_secs(2);
/// A proof is kept for one or two of these. That spans several waves of commits.
pub const PROOF_PERIOD: Duration = Duration::from_secs(30);

/// A load counts as unproven only at this many times what has been proven, since it varies by chance.
pub const REQUESTS_FACTOR: f64 = 1.5;
/// The same work takes more CPU time on a machine that has become slow, so this must be larger.
pub const CPU_FACTOR: f64 = 2.0;
/// An idle host handles about this many messages a second from other nodes. A smaller load explains no trouble.
pub const LEAST_REQUESTS_PER_S: u32 = 300;
pub const LEAST_CPU_PERCENT: u32 = 10;
/// A node is idle once it has had no more requests than the cluster's own chores make, for longer than a stage's pause.
pub const IDLE_REQUESTS_PER_S: u32 = 1;
pub const IDLE_AFTER: Duration = Duration::from_secs(15);
