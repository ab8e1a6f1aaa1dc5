//! Whether the logs have all their copies, by what the servers themselves say that they hold.
//!
//! It takes no owner's word, so it holds even for a log whose owner is stuck or gone.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anabranch_model::{LogId, Lsn, NodeName, Result, Zone};
use anabranch_registry::records::{Ledger, LogRecord, LogServerRecord, Member};
use anabranch_wire::calls::log_server::{GetReplicaStatus, ReplicaStatus};
use futures::FutureExt;
use futures::future::{join, join_all, try_join};

use crate::client::Roster;
use crate::failure_domains::quorum_stays;
use crate::ranges::holds_all;
use crate::settings::quorum;
use crate::survey::Answers;
use crate::{FailureDomains, LogClient};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

impl LogClient {
    /// What the logs lack, if neither `leaving` nor any draining server is counted. A ledger needs all its copies,
    /// or one on each of the remaining machines if those are fewer. Unless a server is leaving, which may be while a zone
    /// is down, they must also be in as many zones as they can be, and no drained zone may cost new entries a copy.
    /// In every case, the copies that stay must make a quorum.
    pub async fn census(&self, leaving: Option<&NodeName>) -> Result<Vec<String>> {
        // The watched roster may not have heard of another drain yet, and two must not count on each other's copies.
        let (logs, servers) =
            try_join(self.registry.list::<LogRecord>(), self.registry.list::<LogServerRecord>()).await?;
        let roster = Roster::new(
            servers.entries.into_iter().map(|(_, it)| (it.value.name.clone(), it.value)).collect(),
        );
        let (mut counts, excused) = (Vec::new(), self.gone_with(leaving).boxed().shared());
        for (log, stored) in logs.entries {
            counts.push(self.count_copies(log.parse()?, stored.value, &roster, leaving, excused.clone()));
        }
        let (counts, keepers) = join(join_all(counts), self.pending_for_keepers(&roster, leaving)).await;
        Ok(counts.into_iter().flatten().chain(keepers?).collect())
    }

    /// The servers that do not answer, if `leaving` is one of them. Its going then takes no copy away, so it need not wait
    /// for the others to return and take one.
    async fn gone_with(&self, leaving: Option<&NodeName>) -> BTreeSet<NodeName> {
        let Some(leaving) = leaving else { return BTreeSet::new() };
        let (request, servers) =
            (GetReplicaStatus::of(LogId::Controller), Vec::from_iter(self.roster().keys().cloned()));
        let is_there = |answers: &Answers| answers.contains_key(leaving);
        let answers = self.survey_until(request, servers.clone(), usize::MAX, is_there).await;
        servers.into_iter().filter(|it| !is_there(&answers) && !answers.contains_key(it)).collect()
    }

    /// Those of `zones` without which the log would have too few copies, by what the servers that are `up` say now.
    pub async fn zones_needed_by(
        &self,
        log: LogId,
        record: &LogRecord,
        zones: &BTreeSet<Zone>,
        up: &BTreeSet<NodeName>,
    ) -> BTreeSet<Zone> {
        let Some(open) = record.ledgers.last() else { return BTreeSet::new() };
        let holders = BTreeSet::from_iter(record.servers().filter(|it| up.contains(it)).cloned());
        let answers = self.survey(GetReplicaStatus::checked(log), Vec::from_iter(holders), usize::MAX).await;
        // What a server has let go of since the record was read is truncated, and no loss.
        let latest = match record.closed_ledgers().next() {
            Some(_) => self.registry.get::<LogRecord>(&log).await.ok().flatten(),
            None => None,
        };
        let (roster, start) = (self.roster(), latest.map_or(record.start, |it| it.value.start));
        let is_needed = |zone: &Zone| {
            let answer_of = |server: &NodeName| {
                roster.get(server)?.zone.as_ref().filter(|it| *it != zone).and(answers.get(server))
            };
            let has_a_copy_left = |(ledger, entries): (&Ledger, Range<Lsn>)| {
                let entries = entries.start.max(start)..entries.end;
                let mut left = ledger.servers().filter_map(answer_of);
                entries.is_empty() || left.any(|held| holds_all(held, ledger.number, entries.clone()))
            };
            let sound = Vec::from_iter(open.members.iter().filter_map(|Member { server, identity }| {
                answer_of(server).filter(|it| it.identity == *identity && self.is_staying(server))
            }));
            sound.len() < quorum(open.copies) || !record.closed_ledgers().all(has_a_copy_left)
        };
        zones.iter().filter(|zone| is_needed(zone)).cloned().collect()
    }

    async fn count_copies(
        &self,
        log: LogId,
        record: LogRecord,
        roster: &Roster,
        leaving: Option<&NodeName>,
        excused: impl Future<Output = BTreeSet<NodeName>>,
    ) -> Option<String> {
        let holders = BTreeSet::from_iter(record.servers().cloned());
        let (answers, excused) =
            join(self.survey(GetReplicaStatus::checked(log), Vec::from_iter(holders), usize::MAX), excused)
                .await;
        let stays =
            |server: &NodeName| Some(server) != leaving && roster.get(server).is_some_and(|it| !it.draining);
        let machines = roster.values().filter(|it| stays(&it.name)).map(|it| &it.machine);
        let machines = BTreeSet::from_iter(machines).len();
        let is_awaited = |server: &NodeName| stays(server) && !excused.contains(server);
        let awaited = self.machines_of(roster.keys().filter(|it| is_awaited(it)));
        let wanted = |ledger: &Ledger| awaited.clamp(quorum(ledger.copies), ledger.copies).min(machines);
        let zones = if leaving.is_none() { self.zones_of(roster.keys().filter(|it| stays(it))) } else { 0 };

        let open = record.ledgers.last()?;
        let is_sound = |Member { server, identity }: &Member| {
            stays(server) && answers.get(server).is_some_and(|holdings| holdings.identity == *identity)
        };
        let domains = FailureDomains::new(open.copies, roster.values().map(|it| &it.zone));
        let may_be_down = |zone: &Option<Zone>| {
            let has_member =
                open.servers().filter_map(|server| roster.get(server)).any(|it| it.zone == *zone);
            leaving.is_some() && domains.limits_zones() && !has_member
        };
        let usable = roster.values().filter(|it| is_awaited(&it.name) && !may_be_down(&it.zone));
        let members = domains.count(usable.map(|it| (&it.machine, &it.zone)));
        if open.members.len() < members || !open.members.iter().all(is_sound) {
            let silent = open.servers().find(|it| stays(it) && !answers.contains_key(*it));
            let why = silent.map_or(String::new(), |it| format!(", since {it} or its disk does not answer"));
            return Some(format!("log {log} to roll to {members} sound servers{why}"));
        }
        let undrained = domains.count(roster.values().map(|it| (&it.machine, &it.zone)));
        if leaving.is_none() && members < wanted(open).min(undrained) {
            return Some(format!(
                "drained log servers to be undrained or removed, since the zones of the rest give log {log} \
                 {members} of {} copies",
                open.copies
            ));
        }
        if self.spread_of(open.servers()) < zones.min(wanted(open)) {
            return Some(format!("log {log} to roll to servers in {} zones", zones.min(wanted(open))));
        }
        if !quorum_stays(roster, open.copies, open.servers()) {
            return Some(format!(
                "log {log} to roll to another zone or machine, since its servers make no quorum"
            ));
        }
        if let Some(server) = self.lagging_member(log, &record, answers.clone()).await {
            return Some(format!("log server {server} to catch up with log {log}"));
        }
        let (mut short, mut without_quorum) = (0, 0);
        for (ledger, entries) in record.closed_ledgers().filter(|(_, entries)| !entries.is_empty()) {
            let is_whole = |server: &&NodeName| {
                answers.get(*server).is_some_and(|held| holds_all(held, ledger.number, entries.clone()))
            };
            let whole = || ledger.servers().filter(|server| stays(server)).filter(is_whole);
            if self.machines_of(whole()) < wanted(ledger)
                || self.spread_of(whole()) < zones.min(wanted(ledger))
            {
                short += entries.end - entries.start;
            } else if !quorum_stays(roster, ledger.copies, whole()) {
                without_quorum += entries.end - entries.start;
            }
        }
        let (entries, place) =
            (short + without_quorum, if without_quorum > 0 { " to another zone or machine," } else { "" });
        (entries > 0).then(|| format!("log {log} to be copied{place} or truncated (entries left: {entries})"))
    }

    /// A member of the open ledger that lacks any of what a quorum had at the time of `answers`. In a busy log some
    /// member is always a moment behind, so they get a while to catch up.
    async fn lagging_member(&self, log: LogId, record: &LogRecord, mut answers: Answers) -> Option<NodeName> {
        let open = record.ledgers.last()?;
        let end_of = |held: &ReplicaStatus| {
            let runs = held.held.iter().filter(|(of, _)| *of == open.number);
            runs.map(|(_, run)| run.end).max()
        };
        let mut lagging = Vec::from_iter(open.members.iter().map(|member| member.server.clone()));
        let mut ends: Vec<Lsn> = lagging.iter().filter_map(|server| end_of(answers.get(server)?)).collect();
        ends.sort_unstable();
        let (mut start, end) =
            (open.first.max(record.start), *ends.iter().nth_back(quorum(open.copies) - 1)?);
        if start >= end {
            return None;
        }
        let deadline = self.env.now() + self.settings.rpc_timeout;
        loop {
            // A truncation excuses what it removes, but does not show that a member is storing anything.
            let has_caught_up =
                |held: &ReplicaStatus| end_of(held) >= Some(end) && holds_all(held, open.number, start..end);
            lagging.retain(|server| !answers.get(server).is_some_and(has_caught_up));
            if lagging.is_empty() || self.env.now() >= deadline {
                return lagging.pop();
            }
            self.env.sleep(ASK_AGAIN_AFTER).await;
            answers = self.survey(GetReplicaStatus::of(log), lagging.clone(), usize::MAX).await;
            // Servers hear of a truncation after the registry, so this covers all that they had let go of by then.
            if let Ok(Some(latest)) = self.registry.get::<LogRecord>(&log).await {
                start = start.max(latest.value.start);
            }
        }
    }
}
