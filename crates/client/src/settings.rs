//! What can be tuned in a client.

use std::time::Duration;

use anabranch_model::ClusterId;
use anabranch_tls::Credentials;

#[derive(Clone, Debug)]
pub struct Settings {
    /// For a secure cluster: its certificate authority, and a token.
    pub credentials: Option<Credentials>,
    /// The only cluster that the client will talk to. With `None`, it is that of the first host that answers.
    pub cluster: Option<ClusterId>,
    /// How long a host that owes an answer may be silent before another is tried.
    pub patience: Duration,
    /// Whether small writes may go straight to their owners over UDP, where that is found to work. In a secure cluster
    /// they are encrypted.
    pub datagrams: bool,
    /// How long a writer's event may wait for others to travel with. It waits only in a client that sends several in that time.
    pub linger: Duration,
    /// The most that all the client's writers hold unacknowledged. Beyond it, writes wait.
    pub write_buffer_bytes: u32,
    /// How long writers, transactions and workers go on trying. `None` is for ever.
    pub write_deadline: Option<Duration>,
    /// How long connecting and administration go on trying. `None` is for ever.
    pub call_deadline: Option<Duration>,
    /// How long a transaction's events may wait to be gathered, unless it is flushed. If they are spread thinly over
    /// many segments, they may wait up to 16 times as long.
    pub transaction_linger: Duration,
    /// The most that a transaction has in flight to one stream. A burst beyond it would delay other writers.
    pub transaction_window_bytes: u32,
    /// How long a host may hold a worker's events, if the commit is not near, to write them straight to long-term
    /// storage and spare the log. Sixteen windows may be in flight meanwhile.
    pub transaction_leisure: Duration,
    /// A transaction's output to a stream is never held while it is less than this, since keeping it waiting would cost more
    /// than the log does. Nor does a small transaction make an early call to each host for less.
    pub leisurely_call_bytes: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            credentials: None,
            cluster: None,
            patience: Duration::from_secs(1),
            datagrams: true,
            linger: Duration::from_millis(1),
            write_buffer_bytes: 32 << 20,
            write_deadline: None,
            call_deadline: Some(Duration::from_secs(15)),
            transaction_linger: Duration::from_secs(2),
            transaction_window_bytes: 2 << 20,
            transaction_leisure: Duration::from_secs(2),
            leisurely_call_bytes: 16 << 10,
        }
    }
}
