//! What a secure host knows of tokens and quotas, and the calls that manage them.

use std::sync::Arc;

use anabranch_model::{ClientId, Error, NodeName, Resource, Result, TokenId};
use anabranch_platform::Env;
use anabranch_registry::{Gossip, QuotaStore, Registry, Tokens};
use anabranch_wire::calls::backup::{Access, GetAccess, GetKnownAccess, KnownAccess};
use anabranch_wire::calls::tokens::TokensCall;
use anabranch_wire::rpc::{Inbound, OwnRegistration, PeerSettings, Server};

use super::witnesses::await_witnesses;

pub(crate) struct Credentials {
    pub tokens: Tokens,
    pub quotas: QuotaStore,
    env: Env,
    registry: Registry,
    peers: PeerSettings,
    own: OwnRegistration,
}

impl Credentials {
    /// A revocation waits only for the hosts that have registered, so a host does this between registering and serving.
    pub(super) async fn catch_up(
        env: &Env,
        registry: &Registry,
        peers: PeerSettings,
        own: &OwnRegistration,
    ) -> Result<Arc<Self>> {
        let quotas = QuotaStore::follow(env, registry.clone());
        let tokens = Tokens::follow(env, registry.clone());
        tokens.catch_up().await?;
        quotas.catch_up().await;
        Ok(Arc::new(Self {
            tokens,
            quotas,
            env: env.clone(),
            registry: registry.clone(),
            peers,
            own: own.clone(),
        }))
    }

    pub fn gossip(&self) -> &Gossip {
        self.tokens.gossip()
    }

    pub fn connection_quota(&self, client: ClientId) -> u64 {
        self.quotas.table().limit(client, Resource::Connections)
    }

    /// For a backup. The digest is taken first, so the records are no older than it.
    pub async fn export(&self, &GetAccess { known }: &GetAccess) -> Result<Access> {
        let digest = self.tokens.confirmed_digest().await?;
        if known == Some(digest) {
            return Ok(Access::Unchanged);
        }
        Ok(Access::Records { digest, records: Tokens::export_with_quotas(&self.registry).await? })
    }

    /// For a backup that cannot wait for the registry.
    pub fn export_known(&self, GetKnownAccess { known }: &GetKnownAccess) -> Result<Option<KnownAccess>> {
        self.tokens.known_access(known)
    }

    async fn take_call(self: Arc<Self>, call: TokensCall) {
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
        let witnessed = await_witnesses(&self.env, &self.registry, self.peers, &self.own);
        witnessed.await.map(|()| untold).map_err(Error::in_doubt)
    }
}

pub(super) fn serve(server: Server, credentials: Option<Arc<Credentials>>) -> Server {
    server.serve(move |call: TokensCall| match &credentials {
        Some(credentials) => credentials.env.spawn(credentials.clone().take_call(call)).detach(),
        None => call.fail(&no_security()),
    })
}

pub(crate) fn no_security() -> Error {
    Error::Invalid("the cluster has no security, so it has no tokens or quotas".into())
}
