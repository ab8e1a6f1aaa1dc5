//! The way in: connecting, and all that concerns the cluster rather than one stream.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{
    Address, ClusterId, CommitNumber, Cut, Error, GroupName, NodeName, Principal, Result, Secret, StreamMap,
    StreamName, StreamSettings, TokenId, TxnId,
};
use anabranch_platform::Env;
use anabranch_wire::calls::control::{
    Abort, Begin, Commit, CommitParts, CreateStream, DeleteGroup, GetCheckedStatus, GetOutcome,
    GetRequestReport, GetStatus, GroupDescription, JoinTxn, ListGroups, ListStreams, ListTxns, NewRequestId,
    Renew, RequestId, RequestReport, Status, StreamSummary, TxnStatus, TxnSummary,
};
use anabranch_wire::calls::events::Routes;
use anabranch_wire::calls::tokens::{CreateToken, ListTokens, RevokeToken, TokenDescription};
use anabranch_wire::rpc::Call;
use parking_lot::Mutex;

use crate::kind::StreamKind;
use crate::open_streams::OpenStreams;
use crate::stream::StreamState;
use crate::transport::{Hosts, Probe};
use crate::tuning::REMEMBERED_TRANSACTIONS;
use crate::writer::Buffer;
use crate::{Allowance, Credentials, KeyState, Settings, Stream, Transaction, position, state, transaction};

/// A cluster's client, which never talks to another cluster than the one that it first met. Clones share its connections, batches and buffer.
#[derive(Clone)]
pub struct Client {
    pub(crate) hosts: Arc<Hosts>,
    buffer: Buffer,
    streams: Arc<Mutex<OpenStreams<StreamState>>>,
    /// How many parts it has taken in each of the last transactions that it began.
    own_parts: Arc<Mutex<BTreeMap<TxnId, u32>>>,
}

impl Client {
    /// Connects through any of some hosts, given as `host:port,host:port`. Call it inside a tokio runtime.
    ///
    /// For a secure cluster, set the variables that [`Credentials::from_environment`] reads.
    pub async fn connect(addresses: &str) -> Result<Self> {
        let addresses: Vec<_> =
            addresses.split(',').map(|text| text.trim().parse()).collect::<Result<_>>()?;
        let settings = Settings { credentials: Credentials::from_environment()?, ..Settings::default() };
        Self::connect_with(&Env::real(), &addresses, settings).await
    }

    pub async fn connect_with(env: &Env, addresses: &[Address], settings: Settings) -> Result<Self> {
        let hosts = Hosts::connect(&env.with_tls(settings.credentials.clone()), addresses, settings).await?;
        Ok(Self {
            buffer: Buffer::new(hosts.settings.write_buffer_bytes),
            hosts,
            streams: Arc::new(Mutex::new(OpenStreams::new())),
            own_parts: Arc::default(),
        })
    }

    /// The cluster that it talks to. A later client can be held to the same one, by [`Settings::cluster`].
    pub fn cluster(&self) -> ClusterId {
        self.hosts.cluster()
    }

    /// Breaks every connection, and stays off the network for `span`. Then everything resumes by itself.
    pub fn disconnect_for(&self, span: Duration) {
        self.hosts.disconnect_for(span);
    }

    pub async fn create_stream(&self, name: &str, segments: u32, settings: StreamSettings) -> Result<Stream> {
        let name: StreamName = name.parse()?;
        let request = |request_id| CreateStream {
            request_id,
            name: name.clone(),
            segments,
            settings,
            partitions: None,
            topic: Default::default(),
        };
        let map = self.hosts.change(request).await?;
        Ok(self.share(name, map, StreamKind::Plain))
    }

    pub async fn stream(&self, name: &str) -> Result<Stream> {
        self.open(name, self.hosts.settings.call_deadline).await
    }

    /// As [`Client::stream`], as part of a write. So it goes on trying until [`Settings::write_deadline`].
    pub async fn stream_to_write(&self, name: &str) -> Result<Stream> {
        self.open(name, self.hosts.settings.write_deadline).await
    }

    pub async fn streams(&self) -> Result<Vec<StreamSummary>> {
        self.hosts.query(&ListStreams).await
    }

    /// A cut that includes all that has been acknowledged. Its positions are in the order of `streams`.
    pub async fn cut(&self, streams: &[&Stream]) -> Result<Cut> {
        position::cut(&self.hosts, streams).await
    }

    /// Begins a transaction, which the store aborts unless, within `timeout`, every participant has finished and a
    /// commit has been asked for. Time in which no controller leads does not count, and nor does the commit's own. So a
    /// transaction may commit long after `timeout` has passed on your clock. To rule that out, abort it.
    pub async fn begin(&self, timeout: Duration) -> Result<Transaction> {
        let request =
            Begin { attempt: self.hosts.attempt(), timeout, member: None, round: None, outlasts_keys: false };
        let who = self.hosts.insist_promptly(&request, Probe::Controller).await?;
        let mut own_parts = self.own_parts.lock();
        own_parts.insert(who.txn, 1);
        if own_parts.len() > REMEMBERED_TRANSACTIONS {
            own_parts.pop_first();
        }
        Ok(Transaction::new(&self.hosts, who))
    }

    /// Takes part in a transaction begun elsewhere. It then cannot commit until this part is handed in.
    pub async fn join_transaction(&self, txn: TxnId) -> Result<Transaction> {
        let request = JoinTxn { attempt: self.hosts.attempt(), txn, member: None };
        let who = self.hosts.insist_promptly(&request, Probe::Gateway).await?;
        self.own_parts.lock().entry(txn).and_modify(|count| *count += 1);
        Ok(Transaction::new(&self.hosts, who))
    }

    /// The transactions that have not ended.
    pub async fn transactions(&self) -> Result<Vec<TxnSummary>> {
        self.hosts.query(&ListTxns).await
    }

    pub async fn outcome(&self, txn: TxnId) -> Result<TxnStatus> {
        self.hosts.query(&GetOutcome { txn }).await
    }

    /// Makes a transaction time out `timeout` from now.
    pub async fn renew(&self, txn: TxnId, timeout: Duration) -> Result<()> {
        self.hosts.ask(&Renew { request_id: self.request_id().await?, txn, timeout }).await
    }

    /// Repeats a commit, or commits a transaction that this client began. That is aborted if another client has joined,
    /// or if [its parts cannot be told apart](Client::commit_expecting).
    /// Any other is refused: say what it consists of, with [`Client::commit_parts`] or [`Client::commit_expecting`].
    ///
    /// Anyone may have asked for this commit before. So unless the store says that the transaction was aborted, or was
    /// never begun, any other error has an unknown outcome.
    pub async fn commit(&self, txn: TxnId) -> Result<CommitNumber> {
        self.commit_expecting(txn, None).await
    }

    /// Commits a transaction once all its parts are handed in, but aborts it unless they have just these
    /// [names](Transaction::name_part). The participant that began it needs none.
    pub async fn commit_parts(&self, txn: TxnId, parts: &[impl AsRef<str>]) -> Result<CommitNumber> {
        let request =
            CommitParts { txn, parts: parts.iter().map(|it| it.as_ref().parse()).collect::<Result<_>>()? };
        if request.parts.len() < parts.len() {
            return Err(Error::Invalid("a part is listed twice; give each its own name".into()));
        }
        self.hosts.ask(&request).await.map_err(in_doubt_if_begun)
    }

    /// As [`Client::commit_parts`], by the number of participants, counting the one that began it. If several have
    /// joined, each needs a name, or streams that no other unnamed one writes to. Otherwise one might be another's second
    /// run, and the transaction is aborted. With `None`, this is [`Client::commit`].
    pub async fn commit_expecting(&self, txn: TxnId, mut participants: Option<u32>) -> Result<CommitNumber> {
        if participants.is_none() && self.outcome(txn).await.map_err(in_doubt_if_begun)? == TxnStatus::Open {
            let own_parts = self.own_parts.lock().get(&txn).copied();
            participants = Some(own_parts.ok_or_else(|| Commit::expects_nothing(txn))?);
        }
        let request = Commit { txn, receipt: None, voucher: Default::default(), participants };
        self.hosts.ask(&request).await.map_err(in_doubt_if_begun)
    }

    /// Waits until a transaction has committed, and readers can get all of it without waiting for any merge. While a
    /// host that it wrote to is down, that takes longer than the commit does. It changes nothing, and is safe to cancel.
    ///
    /// It gives [`Error::Aborted`] if the transaction never will commit. Once its outcome has been forgotten, it gives
    /// [`Error::Invalid`], which says that: the transaction may well have committed.
    pub async fn wait_until_readable(&self, txn: TxnId) -> Result<CommitNumber> {
        transaction::wait_until_readable(&self.hosts, txn).await
    }

    pub async fn abort(&self, txn: TxnId) -> Result<()> {
        self.hosts.ask(&Abort { txn }).await
    }

    pub async fn groups(&self) -> Result<Vec<GroupDescription>> {
        self.list_groups(None).await
    }

    pub async fn group(&self, name: &str) -> Result<GroupDescription> {
        let mut groups = self.list_groups(Some(name.parse()?)).await?;
        groups.pop().ok_or_else(|| Error::NotFound(format!("group {name}")))
    }

    /// What a group has committed for one key, if anything. It includes every commit that has been answered.
    ///
    /// This is for operators: a host goes through the key's whole segment of the changelog to answer.
    pub async fn state_of(&self, group: &str, key: impl AsRef<[u8]>) -> Result<Option<KeyState>> {
        self.state_within(group, key.as_ref(), None).await
    }

    /// For a gateway: as [`Client::state_of`], with a [bounded reader](Stream::reader_within).
    pub async fn state_within(
        &self,
        group: &str,
        key: &[u8],
        allowance: Option<Arc<dyn Allowance>>,
    ) -> Result<Option<KeyState>> {
        let mut missed = None;
        while let Some(name) = self.group(group).await?.changelog {
            let changelog = self.stream(name.as_str()).await;
            let id = changelog.as_ref().ok().map(Stream::id);
            match async { state::look_up(&changelog?, key, allowance.clone()).await }.await {
                // A reset has cleared the state meanwhile, and the group may have a new changelog by now.
                Err(Error::NotFound(_) | Error::UnknownStream(_)) if missed.replace(id) != Some(id) => {}
                found => return found,
            }
        }
        Ok(None)
    }

    /// Deletes its positions and its state. Refused while the group has members.
    pub async fn delete_group(&self, name: &str) -> Result<()> {
        let group: GroupName = name.parse()?;
        self.hosts.change(|request_id| DeleteGroup { request_id, group: group.clone() }).await
    }

    /// As the nodes last reported. An idle host's report of long-term storage may be a minute old.
    pub async fn status(&self) -> Result<Status> {
        self.hosts.query(&GetStatus).await
    }

    /// As [`Client::status`], but if that would show no trouble, every host first makes a request to long-term storage.
    pub async fn checked_status(&self) -> Result<Status> {
        self.hosts.query(&GetCheckedStatus).await
    }

    /// The secret is drawn here, and only its hash is sent.
    pub async fn create_token(&self, principal: Principal) -> Result<Secret> {
        self.create_token_for(principal, None).await
    }

    /// As [`Client::create_token`], for one that expires after `lifetime`, if that is given.
    pub async fn create_token_for(
        &self,
        principal: Principal,
        lifetime: Option<std::time::Duration>,
    ) -> Result<Secret> {
        let token = Secret::draw();
        self.hosts.ask(&CreateToken { hash: token.hash(), principal, lifetime }).await.map(|()| token)
    }

    pub async fn tokens(&self) -> Result<Vec<TokenDescription>> {
        self.hosts.query(&ListTokens).await
    }

    /// Ends a token for good. **Returns the hosts that have not confirmed that**, and may still honour it. They will
    /// hear by any path that works, and calling this again tells whether they have.
    pub async fn revoke_token(&self, id: TokenId) -> Result<Vec<NodeName>> {
        self.hosts.ask(&RevokeToken { id }).await
    }

    /// For a gateway, whose callers retry through other gateways and so must keep the id themselves.
    pub async fn request_id(&self) -> Result<RequestId> {
        self.hosts.query(&NewRequestId).await
    }

    /// For a gateway: what a scale or a reset did, if the controller has that on record.
    pub async fn request_report(&self, request_id: RequestId) -> Result<Option<RequestReport>> {
        let mut report = self.hosts.query(&GetRequestReport { request_id }).await?;
        if let Some(RequestReport::Reset { before, after }) = &mut report {
            position::name_cluster_in_group(before, &self.hosts);
            position::name_cluster_in_group(after, &self.hosts);
        }
        Ok(report)
    }

    /// For a gateway: makes an administrative call under its caller's request id, or else under one of its own.
    pub async fn change<C: Call + Sync>(
        &self,
        id: Option<RequestId>,
        request: impl Fn(RequestId) -> C,
    ) -> Result<C::Reply> {
        match id {
            Some(id) => self.hosts.change_as_given(&request(id)).await,
            None => self.hosts.change(request).await,
        }
    }

    /// Which host has which containers, as one host now sees it.
    pub async fn routes(&self) -> Result<Routes> {
        self.hosts.fetch_routes().await
    }

    /// For a Kafka listener: the time by which things expire, which no one machine's clock can bring forward.
    #[doc(hidden)]
    pub fn time_bounds(&self) -> crate::TimeBounds {
        self.hosts.time_bounds(self.hosts.env.wall_clock())
    }

    /// The same, once the hosts' clocks have been read. Only the first call waits.
    #[doc(hidden)]
    pub async fn checked_time_bounds(&self) -> crate::TimeBounds {
        self.hosts.checked_time_bounds().await
    }

    async fn open(&self, name: &str, deadline: Option<Duration>) -> Result<Stream> {
        let name = name.parse()?;
        let (map, kind) = crate::topic::open_either(&self.hosts, &name, deadline).await?;
        Ok(self.share(name, map, kind))
    }

    async fn list_groups(&self, only: Option<GroupName>) -> Result<Vec<GroupDescription>> {
        let mut groups = self.hosts.query(&ListGroups { only }).await?;
        groups.iter_mut().for_each(|group| position::name_cluster_in_group(group, &self.hosts));
        Ok(groups)
    }

    /// All handles on one stream share their state, so that their writers' events travel together.
    pub(crate) fn share(&self, name: StreamName, map: StreamMap, kind: StreamKind) -> Stream {
        let mut streams = self.streams.lock();
        if let Some(state) = streams.get(map.stream) {
            state.map_cache.learn(map);
            return Stream(state);
        }
        let stream = Stream::new(&self.hosts, &self.buffer, name, map, kind);
        streams.insert(stream.id(), &stream.0);
        stream
    }
}

fn in_doubt_if_begun(error: Error) -> Error {
    match error {
        Error::NotFound(_) => error,
        error => error.in_doubt(),
    }
}
