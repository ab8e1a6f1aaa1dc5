//! All that a controller knows of `unbroken_since` during one incarnation of the registry. None of it outlasts that.
//!
//! It uses the registry only when a node has started or the value falls. At zero, which is usual, it calls only log servers
//! that have just started. Above zero it asks every log server now and then, since a claim may have lowered the value.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{BootId, OwnerEpoch, Result};
use anabranch_platform::Backoff;
use anabranch_registry::Incarnation;
use anabranch_registry::records::{ContinuityNonce, LogServerRecord};
use anabranch_wire::calls::log_server::{GetUnbrokenSince, SetUnbrokenSince};
use anabranch_wire::rpc::Peer;
use futures::future::join_all;

use super::{ContinuityTracker, Findings, Leadership, SessionNumber};
use crate::leader::ControllerContext;
use crate::tuning::{LONGEST_CONTINUITY_PAUSE, SHORTEST_CONTINUITY_PAUSE};

pub struct Session<'a> {
    context: &'a ControllerContext,
    tracker: &'a ContinuityTracker,
    /// The session lasts while any of these does.
    incarnations: Vec<Incarnation>,
    /// The last that the process had seen by itself when these were checked.
    seen: Vec<Incarnation>,
    nonce: Option<u64>,
    value: Option<OwnerEpoch>,
    /// What each log server is known to have.
    stored: BTreeMap<BootId, OwnerEpoch>,
    findings: Findings,
}

enum Check {
    Lasts,
    Unanswered,
    /// With the present incarnations.
    Ended(Vec<Incarnation>),
}

impl<'a> Session<'a> {
    pub fn new(
        context: &'a ControllerContext,
        tracker: &'a ContinuityTracker,
        number: SessionNumber,
        incarnations: Vec<Incarnation>,
    ) -> Self {
        let (seen, nonce, value, stored) = Default::default();
        let findings = Findings { session: number, ..Findings::default() };
        Self { context, tracker, incarnations, seen, nonce, value, stored, findings }
    }

    /// Returns when the incarnation has ended, and gives the present ones.
    pub async fn run(mut self) -> Result<Vec<Incarnation>> {
        let ControllerContext { env, logs, .. } = self.context;
        let mut leaderships = self.tracker.leadership.subscribe();
        let mut backoff = Backoff::new(SHORTEST_CONTINUITY_PAUSE, LONGEST_CONTINUITY_PAUSE);
        loop {
            let (servers, leadership) = (logs.log_servers(), leaderships.borrow_and_update().clone());
            let value = self.find_value(&servers, leadership.as_ref()).await?;
            let hosts = leadership.iter().flat_map(|it| &it.hosts).map(|it| it.boot);
            let listed = BTreeSet::from_iter(servers.iter().map(|it| it.identity.boot).chain(hosts));
            match self.check(value != self.value || !listed.is_subset(&self.findings.checked)).await {
                Check::Ended(present) => return Ok(present),
                Check::Unanswered => {}
                Check::Lasts => {
                    self.stored.retain(|boot, _| listed.contains(boot));
                    (self.value, self.findings.checked) = (value, listed);
                    self.publish(leadership.map(|it| it.epoch));
                    self.tell(&servers).await;
                }
            }
            tokio::select! {
                biased;
                _ = leaderships.changed() => backoff.reset(),
                () = logs.await_other_log_servers(&servers) => backoff.reset(),
                () = backoff.wait(env) => {}
            }
        }
    }

    async fn find_value(
        &mut self,
        servers: &[LogServerRecord],
        leadership: Option<&Leadership>,
    ) -> Result<Option<OwnerEpoch>> {
        let own = leadership.map(|it| it.own_value).filter(|(session, _)| *session == self.findings.session);
        let known = self.value.into_iter().chain(own.map(|(_, value)| value)).min();
        if known == Some(OwnerEpoch(0)) || servers.is_empty() {
            return Ok(known);
        }
        self.ask(servers).await?;
        let stored = servers.iter().map(|it| self.stored.get(&it.identity.boot).copied());
        Ok(known.into_iter().chain(supported_by_majority(stored)).min())
    }

    async fn ask(&mut self, servers: &[LogServerRecord]) -> Result<()> {
        let ControllerContext { env, registry, logs, .. } = self.context;
        let nonce = self.nonce.unwrap_or_else(|| env.secret());
        if self.nonce.replace(nonce).is_none() {
            registry.put(logs.address(), &ContinuityNonce(nonce)).await?;
        }
        let ask = |it: &LogServerRecord| {
            self.peer(it).call(&GetUnbrokenSince {
                boot: it.identity.boot,
                controller: logs.address().clone(),
                nonce,
            })
        };
        let answers = join_all(servers.iter().map(ask)).await;
        self.findings.log_servers = servers.iter().map(|it| it.identity.boot).collect();
        self.findings.answering.clear();
        for (server, answer) in servers.iter().zip(answers) {
            let Ok(value) = answer else { continue };
            self.findings.answering.insert(server.identity.boot);
            self.stored.extend(value.map(|value| (server.identity.boot, value)));
        }
        Ok(())
    }

    /// Without news it asks the registry only if the process has seen other incarnations. The value is then learnt again
    /// at once, while the log servers still have it.
    async fn check(&mut self, has_news: bool) -> Check {
        let seen = self.context.registry.known_incarnations();
        if !has_news && (seen == self.seen || self.is_among(&seen)) {
            return Check::Lasts;
        }
        match self.context.registry.incarnations().await {
            present if present.is_empty() => Check::Unanswered,
            present if self.is_among(&present) => {
                self.seen = seen;
                Check::Lasts
            }
            present => Check::Ended(present),
        }
    }

    fn is_among(&self, present: &[Incarnation]) -> bool {
        self.incarnations.iter().any(|it| present.contains(it))
    }

    /// A leader that has had a break in its own time knows of no epoch that counts, up to and including its own.
    fn publish(&mut self, leading: Option<OwnerEpoch>) {
        let has_heard_most = self.findings.has_heard_most();
        self.findings.unbroken_since =
            self.value.or(leading.filter(|_| has_heard_most).map(OwnerEpoch::next));
        self.tracker.findings.send_if_modified(|it| std::mem::replace(it, self.findings.clone()) != *it);
    }

    async fn tell(&mut self, servers: &[LogServerRecord]) {
        let Some(since) = self.value else { return };
        let behind =
            servers.iter().filter(|it| self.stored.get(&it.identity.boot).is_none_or(|it| *it > since));
        let tell = |server: &LogServerRecord| {
            let boot = server.identity.boot;
            let call = self.peer(server).call(&SetUnbrokenSince { boot, since });
            async move { call.await.ok().map(|()| (boot, since)) }
        };
        let calls = Vec::from_iter(behind.map(tell));
        self.stored.extend(join_all(calls).await.into_iter().flatten());
    }

    fn peer(&self, server: &LogServerRecord) -> Peer {
        self.context.peers.node(&server.name, &server.address).expect_boot(server.identity.boot).clone()
    }
}

/// The lowest value that more than half of all the log servers are at or below.
fn supported_by_majority(values: impl ExactSizeIterator<Item = Option<OwnerEpoch>>) -> Option<OwnerEpoch> {
    let half = values.len() / 2;
    let mut known = Vec::from_iter(values.flatten());
    known.sort_unstable();
    known.get(half).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_needs_more_than_half_of_all_log_servers() {
        let supported = |values: &[Option<u64>]| {
            supported_by_majority(values.iter().map(|it| it.map(OwnerEpoch))).map(|it| it.0)
        };
        assert_eq!(supported(&[Some(0), None, None]), None);
        assert_eq!(supported(&[Some(0), None, Some(7)]), Some(7));
        assert_eq!(supported(&[Some(0), Some(7), Some(0)]), Some(0));
        assert_eq!(supported(&[Some(0), Some(0), None, None]), None);
    }
}
