//! A standby's view of the leader through a few hosts, its *witnesses*.
//!
//! The standby's own connection to the leader may be good while hosts are kept waiting, or broken while they are not.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;

use anabranch_model::{Address, Error, NodeName, TxnId};
use anabranch_registry::records::HostRecord;
use anabranch_wire::calls::control::GetOutcome;
use anabranch_wire::calls::health::{Component, Verdict};
use anabranch_wire::calls::standby::Standing;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{mpsc, watch};

use crate::leader::{Surroundings, follow_links, host_records};
use crate::policy::Health;

/// A majority is left when two of them fail.
const WITNESSES: usize = 5;

/// Every controller chooses the same. So two cannot each find a majority that reaches it and not the other.
fn choose(hosts: impl IntoIterator<Item = HostRecord>) -> Vec<(NodeName, Address)> {
    let staying = hosts.into_iter().filter(|host| !host.draining);
    staying.take(WITNESSES).map(|host| (host.name, host.address)).collect()
}

/// Waits until most witnesses find that the leader should be replaced, and says why.
pub async fn find_fault(
    around: &Surroundings,
    leader: &Address,
    standing: watch::Receiver<Standing>,
) -> Verdict {
    let Surroundings { env, settings, snapshot_bytes, .. } = around;
    let (leader, mut health) = (Component::Controller(leader.clone()), Health::new(settings));
    let (mut records, (sender, mut reports)) =
        (pin!(host_records(around.clone())), mpsc::unbounded_channel());
    let (mut witnesses, mut _tasks, mut isolated_since) = (Vec::new(), Vec::new(), None);
    let follow = |(host, address): (NodeName, Address)| {
        let sender = sender.clone();
        env.spawn(follow_links(around.clone(), address, true, move |links| {
            drop(sender.send((host.clone(), links)))
        }))
    };
    loop {
        let (host, links) = tokio::select! {
            biased;
            Some(records) = records.next() => {
                let chosen = choose(records);
                if chosen != witnesses {
                    (_tasks, witnesses) = (chosen.iter().cloned().map(follow).collect(), chosen);
                }
                continue;
            }
            Some(report) = reports.recv() => report,
        };
        let now = env.now();
        health.record(Component::Host(host), &links, now);
        let evidence = health.evidence(settings.silence_timeout(snapshot_bytes.load(Relaxed)), now);
        if 2 * evidence.accusers(&leader) > witnesses.len()
            && let Some(verdict) = evidence.verdict(&leader, &Default::default())
        {
            return verdict;
        }
        // When hosts return, a leader may hear them a moment later than a standby.
        isolated_since =
            isolated_since.or(Some(now)).filter(|_| *standing.borrow() == Standing::WithoutHosts);
        if isolated_since.is_some_and(|since| now > since + settings.patience) {
            return Verdict::CutOffFromHosts;
        }
    }
}

/// Whether a question through any witness is answered. Only a leader that can write its log answers one.
pub async fn reach_leader(around: Surroundings) -> bool {
    let Ok(hosts) = around.registry.list::<HostRecord>().await else { return false };
    let ask = |(_, host): (_, Address)| around.peers.get(&host).call(&GetOutcome { txn: TxnId::default() });
    let witnesses = choose(hosts.entries.into_iter().map(|(_, stored)| stored.value));
    let answers = FuturesUnordered::from_iter(witnesses.into_iter().map(ask));
    answers
        .any(|it| std::future::ready(matches!(it, Ok(_) | Err(Error::NotFound(_) | Error::Forgotten(_)))))
        .await
}
