//! Checks every call from a client, at the host that it connected to, and every append that comes in a datagram.
//!
//! Nodes trust each other, so nothing may be relayed or forwarded before it has been through here. Calls about
//! events are judged here. Calls for the controller go on with the client's principal and quotas as their body, whatever the
//! client put there, and are judged where the state is. Any other service is closed to clients.

mod directory;
mod fair_lock;
mod held_right;
mod witnesses;

use std::sync::Arc;

use anabranch_model::{
    CallerId, ClientId, ContainerId, Error, NodeName, Principal, Resource, Result, Right, Secret, SegmentId,
    TokenId, codec,
};
use anabranch_platform::Env;
use anabranch_registry::{Gossip, QuotaStore, Registry, Tokens};
use anabranch_wire::calls::backup::{CopyEvents, FollowWriters, GetAccess, GetKnownAccess};
use anabranch_wire::calls::control::{ControlCall, GetMap, Identify, OnBehalfOf};
use anabranch_wire::calls::events::{
    Append, ChangeWriter, CheckLeader, EventsCall, FindCommit, FindOldNumbers, FindTime, GetFinalMarks,
    GetMarks, GetRoutes, GetSeals, GetTicket, ListSegments, MAX_CALL_ITEMS, Source, Subscribe, UnlockWriters,
    WatchRoutes, Write, WriterNames,
};
use anabranch_wire::calls::releases::GetReleases;
use anabranch_wire::calls::tokens::{ExchangeRevocations, TellHosts, TokensCall};
use anabranch_wire::rpc::{Call, Gate, Inbound, Server, Service, Unparsed};
use async_trait::async_trait;

use self::directory::Directory;
pub(crate) use self::held_right::HeldRight;
use crate::server::Host;
use crate::tuning::MAX_EVENTS_CALL_BYTES;

pub(crate) struct Access {
    env: Env,
    registry: Registry,
    tokens: Tokens,
    quotas: QuotaStore,
    directory: Arc<Directory>,
}

impl Access {
    pub fn new(env: &Env, registry: &Registry, quotas: QuotaStore) -> Arc<Self> {
        let (tokens, directory) = (Tokens::follow(env, registry.clone()), Directory::new(env));
        Arc::new(Self { env: env.clone(), registry: registry.clone(), tokens, quotas, directory })
    }

    /// The host is built after this, and is asked where containers are.
    pub fn attach(&self, host: &Arc<Host>) {
        self.directory.attach(host);
    }

    /// A revocation waits only for the hosts that have registered, so a host does this between registering and serving.
    pub async fn catch_up(&self) -> Result<()> {
        self.tokens.catch_up().await?;
        self.quotas.catch_up().await;
        Ok(())
    }

    pub fn gossip(&self) -> &Gossip {
        self.tokens.gossip()
    }

    /// Lets clients with tokens into `server`, if the cluster is secure. Only then does it have `access`.
    pub fn guard(server: Server, access: Option<Arc<Self>>) -> Server {
        let Some(access) = access else {
            let error = Error::Invalid("the cluster has no security, so it has no tokens or quotas".into());
            return server.serve(move |call: TokensCall| call.fail(&error));
        };
        server
            .with_gate(access.clone())
            .serve(move |call| access.env.spawn(access.clone().take_tokens_call(call)).detach())
    }

    async fn take_tokens_call(self: Arc<Self>, call: TokensCall) {
        match call {
            TokensCall::CreateToken(Inbound { request, responder, .. }) => {
                responder.finish(self.tokens.create(request.hash, request.principal, request.lifetime).await);
            }
            TokensCall::ListTokens(Inbound { responder, .. }) => {
                responder.finish(Tokens::list(&self.registry).await)
            }
            TokensCall::RevokeToken(Inbound { request, responder, .. }) => {
                responder.finish(self.revoke(request.id).await);
            }
            TokensCall::ResumeTokens(Inbound { request, responder, .. }) => {
                responder.finish(Tokens::resume(&self.registry, request.id).await);
            }
            TokensCall::ExchangeRevocations(Inbound { request, responder, .. }) => {
                responder.reply(&self.gossip().answer(request));
            }
            TokensCall::TellHosts(Inbound { request, responder, .. }) => {
                responder.reply(&self.gossip().pass_on(request).await);
            }
            TokensCall::GetQuotas(Inbound { responder, .. }) => responder.finish(self.quotas.get().await),
            TokensCall::SetQuotas(Inbound { request, responder, .. }) => {
                responder.finish(self.quotas.set(&request).await);
            }
        }
    }

    async fn revoke(&self, token: TokenId) -> Result<Vec<NodeName>> {
        let untold = self.tokens.revoke(token).await?;
        let witnessed = async { witnesses::await_witnesses(&*self.directory.host()?).await };
        witnessed.await.map(|()| untold).map_err(Error::in_doubt)
    }

    async fn require(
        &self,
        caller: CallerId,
        principal: &Principal,
        right: Right,
        container: Option<ContainerId>,
        segments: &[SegmentId],
    ) -> Result<()> {
        require_few(segments)?;
        for segment in segments {
            let rule = |name: &_| principal.require(right, name);
            self.directory.require(caller.client, container, Identify::Segment(*segment), rule).await?;
        }
        Ok(())
    }

    /// What a token stands for, as last heard. `None` if it is revoked or unknown.
    pub fn principal(&self, token: TokenId) -> Option<Arc<Principal>> {
        self.tokens.principal(token)
    }

    /// Whether [`Access::screen_appends`] can judge these writers' appends without asking another node.
    pub fn knows_streams_of(&self, appends: &[Append]) -> bool {
        appends.iter().all(|append| self.directory.knows(Identify::Segment(append.segment)))
    }

    /// Allows appends, whether they came by a connection or in a datagram, and makes them the caller's own.
    pub async fn screen_appends(
        &self,
        caller: CallerId,
        principal: &Principal,
        appends: &mut [Append],
    ) -> Result<()> {
        require_few(appends)?;
        for append in appends {
            append.caller = caller;
            match self.screen_append(caller, principal, append).await {
                Err(error) if !error.is_refusal() => append.source = Source::Unchecked,
                screened => screened?,
            }
        }
        Ok(())
    }

    async fn screen_append(
        &self,
        caller: CallerId,
        principal: &Principal,
        append: &mut Append,
    ) -> Result<()> {
        let home = match append.source {
            Source::Detour { home, .. } => home,
            _ => append.container,
        };
        self.require(caller, principal, Right::Write, Some(home), &[append.segment]).await?;
        match &mut append.source {
            Source::Writer(events) => events.writer = principal.own_writer(events.writer),
            &mut (Source::Shadow { txn, permit, .. } | Source::Detour { txn, permit, .. }) => {
                let is_own = self.directory.is_genuine(permit, txn, Some(caller.client))
                    || principal.is_cluster_admin() && self.directory.is_genuine(permit, txn, None)
                    || principal.acts_for(self.directory.owner(txn).await?.as_ref());
                principal.require_that(is_own, "may not use another client's transaction")?;
            }
            Source::Chained(_) | Source::Unchecked | Source::Pulled { .. } => return Err(only_for_nodes()),
        }
        Ok(())
    }
}

#[async_trait]
impl Gate for Access {
    async fn authenticate(&self, token: &Secret) -> Result<Arc<Principal>> {
        self.tokens.authenticate(token).await
    }

    async fn identify(&self, token: &Secret) -> Result<Arc<Principal>> {
        self.tokens.identify(token).await
    }

    fn connection_quota(&self, client: ClientId) -> u64 {
        self.quotas.table().limit(client, Resource::Connections)
    }

    async fn revoked(&self, token: &Secret) {
        self.tokens.revoked(token).await;
    }

    async fn screen(&self, caller: CallerId, principal: &Principal, call: &mut Unparsed) -> Result<()> {
        if call.method().service == EventsCall::NUMBER {
            Error::require_size("a call about events", call.head_bytes(), MAX_EVENTS_CALL_BYTES)?;
        }
        let token = call.token().unwrap_or(caller.token);
        match call.method() {
            Write::METHOD => {
                let mut write: Write = call.peek()?;
                self.screen_appends(caller, principal, &mut write.appends).await?;
                call.amend(&Write { from_relay: false, ..write });
            }
            Subscribe::METHOD => {
                let Subscribe { container, segment, .. } = call.peek()?;
                self.require(caller, principal, Right::Read, Some(container), &[segment]).await?;
                call.set_body(codec::encode(&caller.client).into());
            }
            FindCommit::METHOD => {
                let FindCommit { container, segment, .. } = call.peek()?;
                self.require(caller, principal, Right::Read, Some(container), &[segment]).await?;
            }
            FindTime::METHOD => {
                let request: FindTime = call.peek()?;
                self.require(caller, principal, Right::Read, Some(request.container), &[request.segment])
                    .await?;
                call.amend(&FindTime { client: caller.client, ..request });
            }
            ListSegments::METHOD => principal.require(Right::Read, &call.peek::<ListSegments>()?.name)?,
            GetMarks::METHOD => {
                let request: GetMarks = call.peek()?;
                self.require(caller, principal, Right::Write, Some(request.container), &request.segments)
                    .await?;
                call.amend(&GetMarks { name: principal.own_writer_name(request.name), ..request });
            }
            GetSeals::METHOD => {
                let GetSeals { container, segments, .. } = call.peek()?;
                self.require(caller, principal, Right::Write, Some(container), &segments).await?;
            }
            GetFinalMarks::METHOD => {
                let mut request: GetFinalMarks = call.peek()?;
                require_few(&request.appends)?;
                self.require(caller, principal, Right::Write, Some(request.container), &[request.anchor])
                    .await?;
                request.appends.iter_mut().for_each(|(_, it)| it.writer = principal.own_writer(it.writer));
                call.amend(&GetFinalMarks { caller, ..request });
            }
            FindOldNumbers::METHOD => {
                let request: FindOldNumbers = call.peek()?;
                require_few(&request.numbers)?;
                self.require(caller, principal, Right::Write, Some(request.container), &[request.anchor])
                    .await?;
                call.amend(&FindOldNumbers { name: principal.own_writer_name(request.name), ..request });
            }
            ChangeWriter::METHOD => {
                let request: ChangeWriter = call.peek()?;
                self.require(caller, principal, Right::Write, Some(request.container), &[request.segment])
                    .await?;
                let name = principal.own_writer_name(request.name);
                call.amend(&ChangeWriter { client: caller.client, name, ..request });
            }
            UnlockWriters::METHOD => {
                let request: UnlockWriters = call.peek()?;
                let (right, names) = match request.names {
                    WriterNames::Own(name) => {
                        (Right::Write, WriterNames::Stored(principal.own_writer_name(name)))
                    }
                    others => (Right::Admin, others),
                };
                self.require(caller, principal, right, Some(request.container), &[request.segment]).await?;
                call.amend(&UnlockWriters { names, ..request });
            }
            GetRoutes::METHOD | WatchRoutes::METHOD | CheckLeader::METHOD => {}
            GetTicket::METHOD => call
                .amend(&GetTicket { token, first_token: Some(caller.token).filter(|first| *first != token) }),
            GetReleases::METHOD => principal.require_monitor()?,
            // The forwarder may answer this without the controller.
            GetMap::METHOD => {
                let stream = Identify::Stream(call.peek::<GetMap>()?.stream);
                self.directory
                    .require(caller.client, None, stream, |name| principal.require_sight(name))
                    .await?;
            }
            method if method.service == ControlCall::NUMBER => {
                let quotas = self.quotas.table().of(caller.client);
                let caller = OnBehalfOf { token, principal: principal.clone(), quotas };
                call.set_body(codec::encode(&caller).into());
            }
            CopyEvents::METHOD | FollowWriters::METHOD | GetAccess::METHOD | GetKnownAccess::METHOD => {
                principal.require_cluster_admin()?
            }
            ExchangeRevocations::METHOD | TellHosts::METHOD => return Err(only_for_nodes()),
            method if method.service == TokensCall::NUMBER => principal.require_cluster_admin()?,
            _ => return Err(only_for_nodes()),
        }
        Ok(())
    }
}

fn require_few<T>(items: &[T]) -> Result<()> {
    let error = || Error::Invalid(format!("a call has {MAX_CALL_ITEMS} appends or segments at most"));
    (items.len() <= MAX_CALL_ITEMS).then_some(()).ok_or_else(error)
}

fn only_for_nodes() -> Error {
    Error::Denied("only a node may make this call".into())
}
