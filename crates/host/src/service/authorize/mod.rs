//! Checks every request from a client, at the host that it came to.
//!
//! Nodes trust each other, so nothing may be served, relayed or forwarded before it has been through here. The service
//! therefore takes only requests that are [`Authorized`], and only this file can make one. Requests about events are judged
//! by `rules`. Calls for the controller go on with the client's principal and quotas as their body, whatever the client put
//! there, and are judged where the state is.

mod directory;
mod fair_lock;
mod held_right;
mod rules;

use std::ops::Deref;
use std::sync::Arc;

use anabranch_model::{CallerId, Error, Principal, Result, TokenId, codec};
use anabranch_platform::Env;
use anabranch_wire::calls::control::{GetMap, Identify, OnBehalfOf};
use anabranch_wire::calls::events::Append;
use anabranch_wire::rpc::{Call, Trusted, Unparsed};

use self::directory::Directory;
pub(super) use self::directory::identify_segment;
pub(super) use self::held_right::HeldRight;
use self::rules::Check;
pub(crate) use self::rules::{Read, Request, only_for_nodes};
use crate::node::tokens::Credentials;
use crate::route::Router;

#[derive(Clone, Copy)]
pub(crate) enum Caller<'a> {
    Client(&'a Client),
    /// It may do anything, and speak for any client.
    Trusted(Trusted),
    /// It may do anything in a cluster without security, and nothing in any other.
    Anonymous,
}

/// A caller that has shown a good token.
#[derive(Clone)]
pub(crate) struct Client {
    /// It names the token that the client began with.
    pub id: CallerId,
    /// The one that it has now.
    pub token: TokenId,
    pub principal: Arc<Principal>,
}

/// A request that its caller may make. It can be looked at, but not changed.
pub(crate) struct Authorized<R> {
    request: R,
    right: HeldRight,
}

impl<R> Authorized<R> {
    pub(super) fn into_parts(self) -> (R, HeldRight) {
        (self.request, self.right)
    }
}

impl<R> Deref for Authorized<R> {
    type Target = R;

    fn deref(&self) -> &R {
        &self.request
    }
}

/// It is empty without security.
pub(crate) struct Authorizer(Option<Security>);

struct Security {
    credentials: Arc<Credentials>,
    directory: Arc<Directory>,
}

impl Authorizer {
    pub(super) fn new(env: &Env, router: &Arc<Router>) -> Self {
        let security =
            |credentials| Security { credentials, directory: Directory::new(env, Arc::downgrade(router)) };
        Self(router.node.credentials().cloned().map(security))
    }

    /// Only a [`Caller::Client`] may have to wait, while a stream's name or a transaction's owner is looked up.
    pub async fn authorize<R: Request>(&self, caller: Caller<'_>, mut request: R) -> Result<Authorized<R>> {
        let mut right = HeldRight::default();
        match to_check(self.0.as_ref(), caller)? {
            Some((security, client)) => {
                let mut check = Check::new(&security.directory, client.id, &client.principal);
                request.screen(&mut check).await?;
                right = check.held;
            }
            None if self.0.is_none() => request.forget_caller(),
            None => {}
        }
        Ok(Authorized { request, right })
    }

    /// The same for a call to the controller, which is not decoded here. It gives the call back with a refusal.
    pub async fn authorize_control(
        &self,
        caller: Caller<'_>,
        mut call: Unparsed,
    ) -> Result<Authorized<Unparsed>, (Unparsed, Error)> {
        match self.screen_control(caller, &mut call).await {
            Ok(()) => Ok(Authorized { request: call, right: HeldRight::default() }),
            Err(error) => Err((call, error)),
        }
    }

    /// Whether these writers' appends can be judged without asking another node.
    pub fn knows_streams_of(&self, appends: &[Append]) -> bool {
        let knows = |it: &Security, append: &Append| it.directory.knows(Identify::Segment(append.segment));
        self.0.as_ref().is_none_or(|security| appends.iter().all(|append| knows(security, append)))
    }

    async fn screen_control(&self, caller: Caller<'_>, call: &mut Unparsed) -> Result<()> {
        let Some((Security { credentials, directory }, Client { id, token, principal })) =
            to_check(self.0.as_ref(), caller)?
        else {
            return Ok(());
        };
        // The forwarder may answer this without the controller.
        if call.method() == GetMap::METHOD {
            let stream = Identify::Stream(call.peek::<GetMap>()?.stream);
            return directory.require(id.client, None, stream, |name| principal.require_sight(name)).await;
        }
        let quotas = credentials.quotas.table().of(id.client);
        let caller = OnBehalfOf { token: *token, principal: Principal::clone(principal), quotas };
        call.set_body(codec::encode(&caller).into());
        Ok(())
    }
}

/// `None` for a caller that needs no right.
fn to_check<S>(security: Option<S>, caller: Caller<'_>) -> Result<Option<(S, &Client)>> {
    match (security, caller) {
        (None, _) | (Some(_), Caller::Trusted(_)) => Ok(None),
        (Some(security), Caller::Client(client)) => Ok(Some((security, client))),
        (Some(_), Caller::Anonymous) => {
            Err(Error::Denied("the cluster is secure, so a call needs a token".into()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_without_a_token_is_served_only_by_a_cluster_without_security() {
        assert!(matches!(to_check(None::<()>, Caller::Anonymous), Ok(None)));
        assert!(matches!(to_check(Some(()), Caller::Anonymous), Err(Error::Denied(_))));
    }
}
