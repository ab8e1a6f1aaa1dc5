//! For a Kafka listener: a transaction that is written by [chained appends](super::Chain::in_transaction).
//!
//! Nothing of it is kept in any process, so one listener can begin it, others write to it, and yet another commit it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{
    CommitNumber, ContainerId, Level, Offset, OrderNumber, Participant, Result, Segment, SegmentId, TxnId,
};
use anabranch_wire::calls::control::{Begin, Commit, Receipt};
use anabranch_wire::calls::events::{CloseShadows, ClosedShadow, ClosedShadows};
use futures::future::try_join_all;

use crate::Client;
use crate::transport::{Hosts, Need, Probe, Wait, retry_query};

#[derive(Clone)]
pub struct ChainedTransaction {
    hosts: Arc<Hosts>,
    pub id: TxnId,
}

/// What some segments' shadows hold for good.
#[derive(Default)]
pub struct Closed {
    /// One is `None` if the transaction has ended, or the segment is gone.
    pub shadows: BTreeMap<SegmentId, Option<ClosedShadow>>,
    obeyed: BTreeMap<ContainerId, OrderNumber>,
}

impl Closed {
    pub fn extend(&mut self, other: Self) {
        self.shadows.extend(other.shadows);
        self.obeyed.extend(other.obeyed);
    }
}

impl ChainedTransaction {
    pub async fn begin(client: &Client, timeout: Duration) -> Result<Self> {
        let outlasts_keys = client.hosts.env.level().is_at_least(Level(4));
        let request =
            Begin { attempt: client.hosts.attempt(), timeout, member: None, round: None, outlasts_keys };
        Ok(Self::resume(client, client.hosts.insist_promptly(&request, Probe::Controller).await?.txn))
    }

    pub fn resume(client: &Client, id: TxnId) -> Self {
        Self { hosts: client.hosts.clone(), id }
    }

    /// Makes these segments' shadows take no more appends. It waits for as long as it takes.
    pub async fn close(&self, segments: impl IntoIterator<Item = Segment>) -> Result<Closed> {
        let mut by_container = BTreeMap::<_, Vec<_>>::new();
        segments.into_iter().for_each(|it| by_container.entry(it.container).or_default().push(it.id));
        let answers =
            try_join_all(by_container.iter().map(|(container, ids)| self.close_in(*container, ids)));
        let mut closed = Closed::default();
        for (ClosedShadows { shadows, obeyed }, (container, ids)) in
            answers.await?.into_iter().zip(&by_container)
        {
            closed.shadows.extend(ids.iter().copied().zip(shadows));
            closed.obeyed.insert(*container, obeyed);
        }
        Ok(closed)
    }

    async fn close_in(&self, container: ContainerId, segments: &[SegmentId]) -> Result<ClosedShadows> {
        let (hosts, txn) = (&self.hosts, self.id);
        let ask = async || {
            let route = hosts.route(Need::Owner(container))?;
            let request =
                CloseShadows { no_relay: route.direct, container, txn, segments: segments.to_vec() };
            hosts.await_reply(&route, Wait::Suspicious, route.peer.call(&request)).await
        };
        retry_query(hosts.retries(Some(container)), None, ask).await
    }

    /// Commits just these shadows. If it has been decided already, that is the answer.
    pub async fn commit(&self, closed: &Closed) -> Result<CommitNumber> {
        let shadows =
            closed.shadows.iter().filter_map(|(segment, shadow)| Some((*segment, shadow.as_ref()?)));
        let written = shadows.filter(|(_, shadow)| shadow.length > Offset(0));
        let receipt = Receipt {
            participant: Participant(0),
            shadows: written.clone().map(|(segment, shadow)| (segment, shadow.length)).collect(),
            detours: Vec::new(),
            advances: Vec::new(),
            obeyed: closed.obeyed.iter().map(|(container, order)| (*container, *order)).collect(),
        };
        let voucher = written.map(|(_, shadow)| shadow.voucher).sum();
        let request = Commit { txn: self.id, receipt: Some(receipt), voucher, participants: None };
        self.hosts.insist_promptly(&request, Probe::Controller).await
    }
}
