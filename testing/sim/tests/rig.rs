//! A whole cluster with one stream, and a client whose every event is in a history.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Client, Compactor, ScalePlan, Stream, Transaction, Writer};
use anabranch_model::{CommitNumber, ContainerId, Result, Segment, TxnId};
use anabranch_sim::Process;
use anabranch_sim::pipeline::{Deployment, Draft, History, Tuning};
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::orders::{ContainerReport, Phase};
use anabranch_world::World;
use futures::future::try_join_all;

pub const SECOND: Duration = Duration::from_secs(1);
pub const AGES: Duration = Duration::from_secs(3600);

/// Events soon have to be read from long-term storage.
pub fn tiering_soon() -> Tuning {
    let mut tuning = Tuning::default();
    (tuning.host.tier_after, tuning.host.cache_for) = (SECOND, Duration::ZERO);
    tuning
}

/// Each is a process of its own, so that it can fail apart from its host.
pub fn add_compactors(rig: &Rig, name: &str, max_keys: usize) -> Vec<Arc<Process>> {
    let addresses = rig.deployment.host_addresses().into_iter().enumerate();
    Vec::from_iter(addresses.map(|(number, address)| {
        rig.deployment.cluster.add(&format!("{name}-{number}"), move |env, _| {
            let (host, address) = (format!("host-{number}").parse().unwrap(), address.clone());
            async move { match (Compactor { host, address, max_keys }).run(env).await {} }
        })
    }))
}

pub struct Rig {
    pub world: World,
    pub deployment: Arc<Deployment>,
    pub history: History,
    pub client: Client,
    pub stream: Stream,
}

impl Rig {
    /// The stream is spread over all the hosts.
    pub async fn start(world: &World, tuning: Tuning, segments: u32) -> Self {
        Self::on(world, Deployment::start(world, tuning).await, segments).await
    }

    pub async fn on(world: &World, deployment: Arc<Deployment>, segments: u32) -> Self {
        let client = deployment.client().await;
        let all_serve = async || {
            let hosts = client.status().await.map_err(|error| error.to_string())?.hosts;
            let serving = hosts.iter().flat_map(|it| &it.containers).filter(|it| it.phase == Phase::Serving);
            let wanted = deployment.tuning.hosts * deployment.tuning.host.containers as usize;
            (serving.count() == wanted).then_some(()).ok_or(format!("{hosts:?}"))
        };
        deployment.require("containers", all_serve).await;
        let stream = client.create_stream("payments", segments, Default::default());
        let stream = deployment.finish("a creation", stream).await;
        Self { world: world.clone(), deployment, history: History::new(world), client, stream }
    }

    pub async fn leader(&self) -> Arc<Process> {
        let leader = self.deployment.finish("status", self.client.status()).await.leader;
        self.deployment.controllers.iter().find(|it| it.name() == leader).unwrap().clone()
    }

    pub async fn containers(&self) -> Vec<ContainerReport> {
        let hosts = self.deployment.finish("status", self.client.status()).await.hosts;
        hosts.into_iter().flat_map(|host| host.containers).collect()
    }

    pub async fn segments(&self) -> Vec<Segment> {
        self.deployment.finish("a map", self.stream.map()).await.segments.clone()
    }

    pub async fn owner_of(&self, container: ContainerId) -> Arc<Process> {
        let hosts = self.deployment.finish("status", self.client.status()).await.hosts;
        let owner = hosts.iter().find(|host| host.containers.iter().any(|it| it.container == container));
        self.deployment.hosts().into_iter().find(|host| host.name() == owner.unwrap().name).unwrap()
    }

    pub async fn backlog_bytes(&self) -> u64 {
        self.containers().await.iter().map(|it| it.backlog_bytes).sum()
    }

    /// Waits until no log has any events, nor, under [`tiering_soon`], any cache.
    pub async fn await_tiering(&self) {
        let is_tiered = async || {
            self.world.sleep(2 * SECOND).await;
            (self.backlog_bytes().await == 0).then_some(()).ok_or("events are in a log".into())
        };
        self.deployment.require("tiering", is_tiered).await;
    }

    /// Under [`tiering_soon`], nothing that has been written so far can be pulled until storage is set right again.
    pub async fn stop_pulls(&self) {
        self.await_tiering().await;
        self.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
    }

    /// Leaves every segment waiting for a piece of a commit that has been answered.
    pub async fn commit_behind_a_stuck_pull(&self, keys: u32) -> TxnId {
        let mut transaction = self.begin_filled(AGES, keys).await;
        self.scale(12).await;
        self.stop_pulls().await;
        self.deployment.finish("a commit", self.commit(&mut transaction)).await;
        transaction.id()
    }

    /// Gives `work` ten seconds, in which it must not end and no log server may exceed its budget.
    pub async fn require_waiting(&self, what: &str, work: impl Future) {
        assert!(self.world.env().timeout(10 * SECOND, work).await.is_none(), "{what} did not wait");
        self.deployment.cluster.check_disk_budgets();
    }

    pub async fn scale(&self, segments: u32) {
        self.deployment.finish("a scale", self.stream.scale(ScalePlan::To(segments))).await;
    }

    pub async fn await_merges(&self, txn: TxnId) -> Result<CommitNumber> {
        self.client.wait_until_readable(txn).await
    }

    /// Hands the writer one event for each key, and gives something that waits until all are saved.
    pub async fn send(
        &self,
        writer: &mut Writer,
        keys: Range<u32>,
        filler_bytes: usize,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (author, mut acks) = (self.history.new_author(), Vec::new());
        for key in keys {
            let Draft { id, key, payload } = self.history.draft(author, &self.stream, key, filler_bytes);
            let (ack, history) = (writer.write(key, payload).await.unwrap(), self.history.clone());
            acks.push(async move {
                let answer = ack.await;
                history.settle(id, &answer);
                answer
            });
        }
        async { try_join_all(acks).await.map(drop) }
    }

    /// Writes one event for each of so many keys.
    pub async fn write(&self, keys: u32, filler_bytes: usize) -> Result<()> {
        self.send(&mut self.stream.writer(), 0..keys, filler_bytes).await.await
    }

    /// Adds one event for each of so many keys, and flushes.
    pub async fn fill(&self, transaction: &mut Transaction, keys: u32) -> Result<()> {
        self.fill_with(transaction, keys, 10).await
    }

    pub async fn fill_with(
        &self,
        transaction: &mut Transaction,
        keys: u32,
        filler_bytes: usize,
    ) -> Result<()> {
        let author = self.history.new_author();
        for key in 0..keys {
            let Draft { id, key, payload } =
                self.history.draft_hidden(author, &self.stream, key, filler_bytes);
            transaction.write(&self.stream, key, payload).await?;
            self.history.enlist(id, transaction.id(), None);
        }
        transaction.flush().await
    }

    pub async fn begin_filled(&self, timeout: Duration, keys: u32) -> Transaction {
        let mut transaction = self.deployment.finish("beginning", self.client.begin(timeout)).await;
        self.deployment.finish("a flush", self.fill(&mut transaction, keys)).await;
        transaction
    }

    pub async fn commit(&self, transaction: &mut Transaction) -> Result<CommitNumber> {
        self.history.ask_to_commit(transaction.id());
        let answer = transaction.commit().await;
        self.history.end(transaction.id(), &answer);
        answer
    }

    /// Checks every promise, and gives the number of events in the stream.
    pub async fn audit(&self) -> usize {
        self.history.audit(&self.deployment, &self.client, std::slice::from_ref(&self.stream)).await
    }
}
