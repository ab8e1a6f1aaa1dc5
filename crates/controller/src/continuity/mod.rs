//! Finds `unbroken_since`: the earliest leader's epoch since which the cluster has certainly kept running.
//!
//! Hosts delete only objects that were made since then. A copy of the cluster has every byte that the original stored, and
//! none of its memory. So the value is **never stored**. It lives in the controllers and the log servers, which hand it to
//! each other as they restart. A copy starts without it, and its first leader's epoch is above all that its snapshot knows.
//!
//! | a controller | because otherwise |
//! | --- | --- |
//! | takes a value only if a majority of all log servers have it | one server that strays to a copy's registry would do |
//! | forgets its value when the registry's incarnation ends | it could stray there itself, and tell the copy's nodes |
//! | asks under a nonce that it wrote in this incarnation | having strayed, it would learn it again from the original's servers |
//! | lists nodes, then checks the incarnation, and only then tells them | it could stray between the check and the list |
//!
//! So a *break* needs two things at once: at least half of the log servers restart, and every controller restarts or loses
//! the registry's incarnation. An operator's claim (`claims`) then lowers the value to zero.

mod claims;
mod session;

use std::collections::BTreeSet;
use std::convert::Infallible;

use anabranch_model::{BootId, OwnerEpoch, Result};
use anabranch_registry::Incarnation;
use anabranch_registry::records::HostRecord;
use tokio::sync::watch;

use self::session::Session;
use crate::leader::ControllerContext;

/// Joins the task that keeps the value to the leader that uses it. Clones share it.
#[derive(Clone, Default)]
pub struct ContinuityTracker {
    leadership: watch::Sender<Option<Leadership>>,
    findings: watch::Sender<Findings>,
}

/// Counts this process's [`Session`]s.
type SessionNumber = u64;

#[derive(Clone)]
struct Leadership {
    epoch: OwnerEpoch,
    /// A value that needs no log server's support. It holds only in the session in which the leader came by it.
    own_value: (SessionNumber, OwnerEpoch),
    hosts: Vec<HostRecord>,
}

#[derive(Clone, Default, PartialEq, Eq)]
struct Findings {
    session: SessionNumber,
    /// What a leader tells hosts.
    unbroken_since: Option<OwnerEpoch>,
    /// The hosts and log servers that were listed before the incarnation was last found to last. No other is told.
    checked: BTreeSet<BootId>,
    /// Those of `log_servers` that answered when they were last asked.
    answering: BTreeSet<BootId>,
    log_servers: BTreeSet<BootId>,
}

impl Findings {
    fn has_heard_most(&self) -> bool {
        2 * self.answering.len() > self.log_servers.len()
    }
}

impl ContinuityTracker {
    /// Runs for as long as the controller does. The `incarnations` must have been read before it could lead.
    pub async fn run(
        &self,
        context: &ControllerContext,
        mut incarnations: Vec<Incarnation>,
    ) -> Result<Infallible> {
        loop {
            let number = self.findings.borrow().session;
            incarnations = Session::new(context, self, number, incarnations).run().await?;
            self.findings.send_replace(Findings { session: number + 1, ..Findings::default() });
        }
    }

    /// Runs beside a leader, from before it calls any host. If `is_unused`, no container has begun, so no object is older.
    ///
    /// Returns if the leader should make way for a later epoch. That is so after a break in its own time: a copy may then
    /// know the objects of this epoch, so even new ones would be held.
    pub async fn lead(&self, context: &ControllerContext, epoch: OwnerEpoch, is_unused: bool) -> Result<()> {
        let own_value = (self.findings.borrow().session, if is_unused { OwnerEpoch(0) } else { epoch });
        self.leadership.send_replace(Some(Leadership { epoch, own_value, hosts: Vec::new() }));
        let _end = EndOfLeadership(self);
        tokio::select! {
            biased;
            Err(error) = claims::follow(context, self) => Err(error),
            () = self.await_break_in(context, epoch) => Ok(()),
        }
    }

    pub fn on_hosts_listed(&self, hosts: &[HostRecord]) {
        self.leadership.send_modify(|it| it.iter_mut().for_each(|it| it.hosts = hosts.to_vec()));
    }

    pub fn unbroken_since_for(&self, host: BootId) -> Option<OwnerEpoch> {
        let findings = self.findings.borrow();
        findings.unbroken_since.filter(|_| findings.checked.contains(&host))
    }

    /// Waits until that is no longer what the host was `told`.
    pub async fn await_change_for(&self, host: BootId, told: Option<OwnerEpoch>) {
        let mut findings = self.findings.subscribe();
        while self.unbroken_since_for(host) == told {
            findings.changed().await.expect("this holds the sender");
        }
    }

    /// A takeover may have to wait while two log servers are silent, and a leader that works is worth more than deletions.
    async fn await_break_in(&self, context: &ControllerContext, epoch: OwnerEpoch) {
        let is_due =
            |it: &Findings| it.unbroken_since > Some(epoch) && it.answering.len() + 1 >= it.log_servers.len();
        let mut findings = self.findings.subscribe();
        loop {
            findings.wait_for(is_due).await.map(drop).expect("this holds the sender");
            let passes = async { findings.wait_for(|it| !is_due(it)).await.is_ok() };
            if context.env.timeout(context.settings.settle_time, passes).await.is_none() {
                tracing::info!(%epoch, "leading again under a new epoch, since the cluster has had a break");
                return context.env.count("epoch_renewed_after_a_break");
            }
        }
    }
}

struct EndOfLeadership<'a>(&'a ContinuityTracker);

impl Drop for EndOfLeadership<'_> {
    fn drop(&mut self) {
        self.0.leadership.send_replace(None);
        self.0.findings.send_modify(|it| it.unbroken_since = None);
    }
}
