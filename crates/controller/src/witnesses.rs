//! A standby's view of the leader through a few hosts, which probe it.
//!
//! The standby's own connection shows only that the leader is alive. What matters is whether hosts are answered promptly.

use std::time::Duration;

use anabranch_model::{Address, NodeName};
use anabranch_platform::Task;
use anabranch_registry::records::HostRecord;
use anabranch_wire::calls::health::{Component, LinkReport, Verdict};
use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::mpsc;

use crate::leader::{Surroundings, follow_links, host_records};
use crate::policy::Health;

/// A majority is left when two of them fail.
const WITNESSES: usize = 5;

pub struct Witnesses {
    around: Surroundings,
    records: BoxStream<'static, Vec<HostRecord>>,
    hosts: Vec<(NodeName, Address)>,
    tasks: Vec<Task>,
    sender: mpsc::UnboundedSender<(NodeName, Vec<LinkReport>)>,
    reports: mpsc::UnboundedReceiver<(NodeName, Vec<LinkReport>)>,
    health: Health,
}

impl Witnesses {
    pub fn new(around: &Surroundings) -> Self {
        let (sender, reports) = mpsc::unbounded_channel();
        let (records, health) = (host_records(around.clone()).boxed(), Health::new(&around.settings));
        Self {
            around: around.clone(),
            records,
            hosts: Vec::new(),
            tasks: Vec::new(),
            sender,
            reports,
            health,
        }
    }

    /// Waits for a report from any of them, and returns the verdict on `leader` that then holds.
    pub async fn next_verdict(&mut self, leader: &Address, silence_timeout: Duration) -> Option<Verdict> {
        let (host, links) = loop {
            tokio::select! {
                biased;
                Some(records) = self.records.next() => self.choose(records),
                Some(report) = self.reports.recv() => break report,
            }
        };
        let now = self.around.env.now();
        self.health.record(Component::Host(host), &links, now);
        let leader = Component::Controller(leader.clone());
        self.health.evidence(silence_timeout, now).verdict(&leader, &Default::default())
    }

    fn choose(&mut self, records: Vec<HostRecord>) {
        let staying = records.into_iter().filter(|record| !record.draining).take(WITNESSES);
        let hosts = Vec::from_iter(staying.map(|record| (record.name, record.address)));
        if hosts != self.hosts {
            let follow = |(host, address): (NodeName, Address)| {
                let sender = self.sender.clone();
                let deliver = move |links| drop(sender.send((host.clone(), links)));
                self.around.env.spawn(follow_links(self.around.clone(), address, true, deliver))
            };
            (self.tasks, self.hosts) = (hosts.iter().cloned().map(follow).collect(), hosts);
        }
    }
}
