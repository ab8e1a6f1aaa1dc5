//! Checks every call from a client, at the host that it connected to.
//!
//! Nodes trust each other, so nothing may be relayed or forwarded before it has been through here. Calls about
//! events are judged here. Calls for the controller go on with the client's principal and quotas as their body, whatever the
//! client put there, and are judged where the state is. Any other service is closed to clients.

mod directory;
mod fair_lock;

use std::sync::Arc;

use anabranch_model::{
    CallerId, ClientId, Error, Principal, Resource, Result, Right, Secret, SegmentId, codec,
};
use anabranch_platform::Env;
use anabranch_registry::{QuotaStore, Registry, Tokens};
use anabranch_wire::calls::control::{ControlCall, GetMap, Identify, OnBehalfOf};
use anabranch_wire::calls::events::{
    ChangeWriter, EventsCall, GetMarks, GetRoutes, MAX_CALL_ITEMS, Source, Subscribe, Write,
};
use anabranch_wire::calls::tokens::TokensCall;
use anabranch_wire::rpc::{Call, Gate, Inbound, Server, Service, Unparsed};
use async_trait::async_trait;

use self::directory::Directory;
use crate::forward::Forwarder;

/// Without its events. A call is decoded in one go, before anything else about it is known.
const MAX_EVENTS_CALL_BYTES: usize = 256 * MAX_CALL_ITEMS;

pub(crate) struct Access {
    env: Env,
    registry: Registry,
    tokens: Tokens,
    quotas: QuotaStore,
    directory: Directory,
}

impl Access {
    /// Lets clients with tokens into `server`, if the cluster is secure. Only then does it have `quotas`.
    pub fn guard(
        server: Server,
        env: &Env,
        registry: &Registry,
        forwarder: Arc<Forwarder>,
        quotas: Option<QuotaStore>,
    ) -> Server {
        let Some(quotas) = quotas else {
            let error = Error::Invalid("the cluster has no security, so it has no tokens or quotas".into());
            return server.serve(move |call: TokensCall| call.fail(&error));
        };
        let tokens = Tokens::follow(env, registry.clone());
        let access = Arc::new(Self {
            env: env.clone(),
            registry: registry.clone(),
            tokens,
            quotas,
            directory: Directory::new(forwarder),
        });
        server
            .with_gate(access.clone())
            .serve(move |call| access.env.spawn(access.clone().take_tokens_call(call)).detach())
    }

    async fn take_tokens_call(self: Arc<Self>, call: TokensCall) {
        match call {
            TokensCall::CreateToken(Inbound { request, responder, .. }) => {
                tracing::info!(token = %request.hash.id(), principal = ?request.principal, "creating a token");
                responder.finish(self.tokens.create(request.hash, request.principal).await);
            }
            TokensCall::ListTokens(Inbound { responder, .. }) => {
                responder.finish(Tokens::list(&self.registry).await)
            }
            TokensCall::RevokeToken(Inbound { request, responder, .. }) => {
                tracing::info!(token = %request.id, "revoking a token");
                responder.finish(self.tokens.revoke(request.id).await);
            }
            TokensCall::GetQuotas(Inbound { responder, .. }) => responder.finish(self.quotas.get().await),
            TokensCall::SetQuotas(Inbound { request, responder, .. }) => {
                tracing::info!(table = ?request.table, "setting quotas");
                responder.finish(self.quotas.set(&request).await);
            }
        }
    }

    async fn require(
        &self,
        caller: CallerId,
        principal: &Principal,
        right: Right,
        segments: &[SegmentId],
    ) -> Result<()> {
        require_few(segments)?;
        for segment in segments {
            principal
                .require(right, &self.directory.stream(caller.client, Identify::Segment(*segment)).await?)?;
        }
        Ok(())
    }

    async fn screen_write(&self, caller: CallerId, principal: &Principal, mut write: Write) -> Result<Write> {
        require_few(&write.appends)?;
        for append in &mut write.appends {
            self.require(caller, principal, Right::Write, &[append.segment]).await?;
            append.caller = caller;
            match &mut append.source {
                Source::Writer(events) => events.writer = principal.own_writer(events.writer),
                Source::Shadow { txn, .. } | Source::Detour { txn, .. } => {
                    let is_own = principal.acts_for(self.directory.owner(*txn).await?.as_ref());
                    principal.require_that(is_own, "may not use another client's transaction")?;
                }
                Source::Pulled { .. } => return Err(only_for_nodes()),
            }
        }
        Ok(write)
    }
}

#[async_trait]
impl Gate for Access {
    async fn authenticate(&self, token: &Secret) -> Result<Arc<Principal>> {
        self.tokens.authenticate(token).await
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
        match call.method() {
            Write::METHOD => call.amend(&self.screen_write(caller, principal, call.peek()?).await?),
            Subscribe::METHOD => {
                self.require(caller, principal, Right::Read, &[call.peek::<Subscribe>()?.segment]).await?;
            }
            GetMarks::METHOD => {
                let request: GetMarks = call.peek()?;
                self.require(caller, principal, Right::Write, &request.segments).await?;
                call.amend(&GetMarks { name: principal.own_writer_name(request.name), ..request });
            }
            ChangeWriter::METHOD => {
                let request: ChangeWriter = call.peek()?;
                self.require(caller, principal, Right::Write, &[request.segment]).await?;
                let name = principal.own_writer_name(request.name);
                call.amend(&ChangeWriter { client: caller.client, name, ..request });
            }
            GetRoutes::METHOD => {}
            // The forwarder may answer this without the controller.
            GetMap::METHOD => {
                let stream = Identify::Stream(call.peek::<GetMap>()?.stream);
                principal.require_sight(&self.directory.stream(caller.client, stream).await?)?;
            }
            method if method.service == ControlCall::NUMBER => {
                let quotas = self.quotas.table().of(caller.client);
                call.set_body(codec::encode(&OnBehalfOf { principal: principal.clone(), quotas }).into());
            }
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
