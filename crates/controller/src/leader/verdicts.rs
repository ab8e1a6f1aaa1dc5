//! Gives verdicts on sick hosts and log servers, and lifts them.
//!
//! A verdict is logged with the placement, so it outlasts its leader, and hosts hear of it with their containers.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_wire::calls::health::{Component, LinkReport, Verdict};

use super::Leader;
use crate::policy::most_slow_nodes;
use crate::state::{Placement, PlacementChange, Record};

impl Leader {
    pub(super) fn record_links(&mut self, observer: Component, links: &[LinkReport]) {
        if self.hosts.health.record(observer, links, self.now) {
            self.judge_health();
            self.place_containers();
        }
    }

    pub(super) fn judge_health(&mut self) {
        let (placement, hosts, now) = (&self.journal.state().placement, &mut self.hosts, self.now);
        let itself = Component::Controller(self.around.logs.address().clone());
        hosts.health.record(itself, &self.around.logs.links().report(), now);
        let timeout = self.around.settings.silence_timeout(hosts.roster.largest_snapshot_bytes());
        let evidence = hosts.health.evidence(timeout, now);
        let (accused, mut verdicts) = (evidence.accused(), placement.sick.clone());
        let max_hosts = self.around.settings.max_sick_hosts;
        let is_cautious = !hosts.roster.caution.grace(now).is_zero();

        let mut sick = BTreeSet::from_iter(verdicts.keys().cloned());
        verdicts.retain(|node, _| {
            let is_down = matches!(node, Component::Host(host) if placement.is_down(host));
            let is_unwell = is_down || !evidence.is_prompt(node, &sick);
            if is_unwell {
                hosts.quarantine.record_unwell(node, now);
            }
            is_unwell || !hosts.quarantine.record_well(node, now)
        });
        for node in accused.iter().filter(|node| !is_cautious && !placement.sick.contains_key(node)) {
            let verdict = evidence
                .verdict(node, &sick)
                .filter(|it| may_be_sick(node, *it, placement, &verdicts, max_hosts));
            if let Some(verdict) = verdict {
                sick.insert(node.clone());
                verdicts.insert(node.clone(), verdict);
                hosts.quarantine.record_unwell(node, now);
            }
        }
        // A slow host that then freezes must not be waited for.
        for (node, verdict) in verdicts.iter_mut().filter(|(_, verdict)| verdict.still_serves()) {
            *verdict = evidence.verdict(node, &sick).filter(|it| !it.still_serves()).unwrap_or(*verdict);
        }
        let suspects = accused.into_iter().filter(|node| !is_cautious && evidence.is_suspect(node));
        hosts.roster.suspects = suspects.collect();

        let changed = sick.into_iter().filter(|node| verdicts.get(node) != placement.sick.get(node));
        for node in Vec::from_iter(changed) {
            self.log_verdict(verdicts.get(&node).copied(), node);
        }
    }

    fn log_verdict(&mut self, verdict: Option<Verdict>, node: Component) {
        match verdict {
            Some(verdict) => tracing::warn!("{node} is sick: {verdict}"),
            None => tracing::info!("{node} is well again"),
        }
        self.around.env.count(match (verdict, &node) {
            (None, _) => "verdict_lifted",
            (Some(_), Component::LogServer(_)) => "log_server_found_sick",
            (Some(_), _) => "host_found_sick",
        });
        self.propose(Record::Placement(PlacementChange::Verdict(node, verdict)));
        // This leader's own log may need that before the record can be durable.
        self.around.logs.avoid(self.state().placement.sick_log_servers());
    }
}

/// Each host that is relieved burdens another, so only a few may be at once for how they answer probes. More that
/// are really gone are still declared down, a little later.
fn may_be_sick(
    node: &Component,
    verdict: Verdict,
    placement: &Placement,
    verdicts: &BTreeMap<Component, Verdict>,
    max_hosts: usize,
) -> bool {
    let is_up =
        |node: &Component| matches!(node, Component::Host(host) if placement.hosts.contains_key(host));
    let limit = match verdict {
        Verdict::Silent | Verdict::Slow { .. } => max_hosts.min(most_slow_nodes(placement.hosts.len())),
        _ => max_hosts,
    };
    matches!(node, Component::LogServer(_))
        || (is_up(node) && verdicts.keys().filter(|it| is_up(it)).count() < limit)
}
