//! How a server lets in callers that have a token. One without a gate serves only nodes.

use std::sync::Arc;

use anabranch_model::{CallerId, ClientId, Error, Principal, Result, Secret};
use async_trait::async_trait;

use super::Unparsed;
use super::hello::Denial;
use crate::access_log::Who;

#[async_trait]
pub trait Gate: Send + Sync + 'static {
    async fn authenticate(&self, token: &Secret) -> Result<Arc<Principal>>;

    /// As [`Gate::authenticate`], but it also knows a token that is no longer good.
    async fn identify(&self, token: &Secret) -> Result<Arc<Principal>> {
        self.authenticate(token).await
    }

    /// How many connections a client may have to this server.
    fn connection_quota(&self, client: ClientId) -> u64;

    /// Returns once the token is no longer good.
    async fn revoked(&self, token: &Secret);

    /// Gives a call back if its service's handler may have it. Otherwise the gate has refused it, or taken it itself.
    /// The connection's later calls wait, so they stay in order.
    async fn screen(&self, caller: CallerId, principal: &Arc<Principal>, call: Unparsed) -> Option<Unparsed>;
}

/// Shows that a server has let a caller in without a token. It is a node, or else the cluster has no security.
#[derive(Clone, Copy)]
pub struct Trusted(pub(super) ());

/// A caller that has been let in by its token.
pub(super) struct Guest {
    pub gate: Arc<dyn Gate>,
    pub token: Secret,
    /// It names the token that the client began with, under which its writers' marks are kept.
    pub id: CallerId,
    pub principal: Arc<Principal>,
}

impl Guest {
    /// It adds what it learns to `who`. A caller that cannot be judged just now gets no denial.
    pub async fn admit(
        gate: Arc<dyn Gate>,
        token: Secret,
        first: Option<Secret>,
        who: &mut Who,
    ) -> Result<Self, Option<Denial>> {
        let unless_passing = |denial| move |error| matches!(error, Error::Denied(_)).then_some(denial);
        let client = gate.identify(&token).await.map_err(unless_passing(Denial::BadToken))?.client.clone();
        who.client = Some(client);
        let principal = gate.authenticate(&token).await.map_err(unless_passing(Denial::BadToken))?;
        if let Some(first) = &first
            && gate.identify(first).await.map_err(unless_passing(Denial::OtherClient))?.client
                != principal.client
        {
            return Err(Some(Denial::OtherClient));
        }
        let marks_token = first.as_ref().unwrap_or(&token).hash().id();
        let id = CallerId { client: ClientId::of(&principal.client), token: marks_token };
        Ok(Self { gate, token, id, principal })
    }
}
