//! A member of a group, with the requests of its own that are waiting.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::oneshot;

use super::group::{Assigned, Joined};
use super::rows::StoredMember;
use crate::failure::{Failure, Outcome};
use crate::tuning::MEMORY_BYTES_PER_ROW;

pub type Answer<T> = oneshot::Sender<Outcome<T>>;
pub type Waiting<T> = oneshot::Receiver<Outcome<T>>;

/// Who a request says that it is from.
pub struct Identity<'a> {
    pub id: &'a str,
    pub instance: Option<&'a str>,
}

pub struct Member {
    pub row: StoredMember,
    pub heard_at: Instant,
    /// Until this coordinator hears from it: how long it was silent to the earlier ones.
    pub earlier_silence: Option<Duration>,
    /// It is waiting for its first generation, and is not static. It owns nothing, so no later coordinator need wait for it.
    pub is_newcomer: bool,
    /// When it first asked this coordinator for an assignment, or was loaded.
    pub synced_at: Option<Instant>,
    /// How many of its requests are waiting, on connections that are open.
    pub requests: usize,
    pub join: Option<Answer<Joined>>,
    pub sync: Option<Answer<Assigned>>,
}

impl Member {
    pub fn new(row: StoredMember, now: Instant) -> Self {
        Self {
            row,
            heard_at: now,
            earlier_silence: None,
            is_newcomer: false,
            synced_at: None,
            requests: 0,
            join: None,
            sync: None,
        }
    }

    pub fn expiry(&self) -> Option<Instant> {
        let left = self.row.session_timeout().saturating_sub(self.earlier_silence.unwrap_or_default());
        (self.requests == 0).then(|| self.heard_at + left)
    }

    pub fn refuse(&mut self, failure: &Failure) {
        self.join.take().map(|answer| answer.send(Err(failure.clone())));
        self.sync.take().map(|answer| answer.send(Err(failure.clone())));
    }
}

impl StoredMember {
    pub fn identity(&self) -> Identity<'_> {
        Identity { id: &self.id, instance: self.instance.as_deref() }
    }

    pub fn metadata(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|(name, _)| name == protocol).map(|(_, metadata)| metadata)
    }

    /// About what it takes, without its assignment. A group's assignments come in one request, which limits them.
    pub fn bytes(&self) -> usize {
        let protocols =
            self.protocols.iter().map(|(name, it)| size_of::<(String, Bytes)>() + name.len() + it.len());
        let instance = self.instance.as_ref().map_or(0, String::len);
        // Its id begins with its instance or its client's id.
        MEMORY_BYTES_PER_ROW + 2 * (instance + self.client_id.len()) + protocols.sum::<usize>()
    }

    pub(super) fn session_timeout(&self) -> Duration {
        Duration::from_millis(self.session_timeout_ms.into())
    }

    pub(super) fn rebalance_timeout(&self) -> Duration {
        Duration::from_millis(self.rebalance_timeout_ms.into())
    }
}
