//! Says in the log when the client is waiting for the cluster, why, and when that has ended.
//!
//! The client retries by itself, often for ever, so an outage would otherwise look like a hang. However many of its
//! requests are waiting for one thing, it warns once after five seconds, again every half minute, and once at the end.
//! The end is a warning too, so that whoever saw the beginning sees it.

use std::convert::Infallible;
use std::time::Instant;

use anabranch_model::{ContainerId, Error};
use anabranch_platform::Env;
use parking_lot::Mutex;

use crate::tuning::{FAILURE_EXPLAINS_FOR, LONG_WAIT, PROBE_INTERVAL, WARNING_INTERVAL};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    Controller,
    Writes,
    Reads,
}

pub struct Waits {
    env: Env,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// One for each kind of [`Awaited`].
    reports: [Report; 3],
    controller_failure: Option<Failure>,
    container_failure: Option<Failure>,
}

#[derive(Default)]
struct Report {
    waiters: usize,
    /// When the wait began, once it has been reported.
    since: Option<Instant>,
    quiet_until: Option<Instant>,
}

struct Failure {
    at: Instant,
    error: Error,
    /// The client's own connection failed, rather than something behind it.
    is_host_lost: bool,
}

/// A request that has waited long.
struct Waiter<'a>(&'a Waits, Awaited);

impl Waits {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), state: Mutex::default() }
    }

    /// Does `work`, and reports it whenever it `has_waited_since` a time that is long past.
    pub async fn watch<T>(
        &self,
        awaited: Awaited,
        has_waited_since: impl Fn(Instant) -> bool,
        work: impl Future<Output = T>,
    ) -> T {
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = self.check(awaited, has_waited_since) => match never {},
        }
    }

    /// `container` is `None` for a call to the controller.
    pub fn record_failure(&self, container: Option<ContainerId>, error: &Error, is_host_lost: bool) {
        let failure = Failure { at: self.env.now(), error: error.clone(), is_host_lost };
        match container {
            _ if error.is_refusal() => {}
            Some(_) => self.state.lock().container_failure = Some(failure),
            None => self.state.lock().controller_failure = Some(failure),
        }
    }

    async fn check(&self, awaited: Awaited, has_waited_since: impl Fn(Instant) -> bool) -> Infallible {
        let mut waiter = None;
        self.env.sleep_roughly(LONG_WAIT).await;
        loop {
            let cutoff = self.env.now() - LONG_WAIT;
            if has_waited_since(cutoff) {
                waiter.get_or_insert_with(|| Waiter::new(self, awaited)).report(cutoff);
            } else {
                waiter = None;
            }
            let is_waiting = has_waited_since(self.env.now());
            self.env.sleep_roughly(if is_waiting { PROBE_INTERVAL } else { LONG_WAIT }).await;
        }
    }
}

impl<'a> Waiter<'a> {
    fn new(waits: &'a Waits, awaited: Awaited) -> Self {
        waits.state.lock().reports[awaited as usize].waiters += 1;
        Self(waits, awaited)
    }

    fn report(&self, cutoff: Instant) {
        let (Self(waits, awaited), now) = (self, self.0.env.now());
        let mut state = waits.state.lock();
        let report = &mut state.reports[*awaited as usize];
        if report.quiet_until > Some(now) {
            return;
        }
        report.quiet_until = Some(now + WARNING_INTERVAL);
        let waited_s = (now - *report.since.get_or_insert(cutoff)).as_secs();
        let failure = match awaited {
            Awaited::Controller => &state.controller_failure,
            Awaited::Writes | Awaited::Reads => &state.container_failure,
        };
        let why = match failure.as_ref().filter(|failure| now - failure.at < FAILURE_EXPLAINS_FOR) {
            Some(failure) => format!("{} (last error: {})", awaited.cause_of(failure), failure.error),
            None => awaited.cause_of_silence().into(),
        };
        drop(state);
        tracing::warn!("waiting for {}, for {waited_s} s so far: {why}", awaited.name());
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let (Self(waits, awaited), now) = (&*self, self.0.env.now());
        let mut state = waits.state.lock();
        let report = &mut state.reports[*awaited as usize];
        report.waiters -= 1;
        let is_last = report.waiters == 0;
        let Some(since) = report.since.take_if(|_| is_last) else { return };
        report.quiet_until = Some(now + LONG_WAIT);
        drop(state);
        tracing::warn!("no longer waiting for {}, after {} s", awaited.name(), (now - since).as_secs());
    }
}

impl Awaited {
    fn name(self) -> &'static str {
        match self {
            Self::Controller => "the controller",
            Self::Writes => "writes to be saved",
            Self::Reads => "reads to resume",
        }
    }

    fn cause_of(self, failure: &Failure) -> &'static str {
        match (self, &failure.error) {
            _ if failure.is_host_lost => "a host does not answer",
            (_, Error::NotOwner(_)) | (Self::Writes | Self::Reads, Error::Interrupted(_)) => {
                "a log has no quorum of log servers, or is being taken over"
            }
            (_, Error::NoRoom { .. } | Error::Throttled) => {
                "writes are throttled, since the log is short of room"
            }
            (
                Self::Controller,
                Error::NotLeader
                | Error::NoLeader(_)
                | Error::Unreachable { .. }
                | Error::ConnectionLost { .. },
            ) => "no controller leads, since they are down or their log has no quorum",
            (_, Error::Unreachable { .. } | Error::ConnectionLost { .. } | Error::CutOff) => {
                "a host does not answer"
            }
            _ => "the cluster turns requests away",
        }
    }

    fn cause_of_silence(self) -> &'static str {
        match self {
            Self::Controller => {
                "it is waiting itself, for a transaction's other participants, for a host, or for its log's quorum"
            }
            Self::Writes => {
                "the network is slow, or they are throttled, since the log is short of room or the hosts are overloaded"
            }
            Self::Reads => "a host is slow to answer",
        }
    }
}
