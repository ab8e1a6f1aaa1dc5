//! On a secure node, HTTP is over TLS, and a request shows its token as `Authorization: Bearer`.

use std::io;
use std::sync::Arc;

use anabranch_model::{ClientId, Error, Principal, Secret};
use anabranch_platform::{Env, Socket};
use anabranch_registry::{Registry, Tokens};
use anabranch_tls::{Credentials, NodeCerts};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};

use crate::connections::{Busy, Connection};
use crate::failure::{Answer, Failure};

pub struct Guard {
    certs: NodeCerts,
    tokens: Option<Tokens>,
}

impl Guard {
    /// A node without a `registry` cannot check tokens, and so must serve nothing that needs one.
    pub fn new(env: &Env, certs: &NodeCerts, registry: Option<&Registry>) -> Arc<Self> {
        let tokens = registry.map(|registry| Tokens::follow(env, registry.clone()));
        Arc::new(Self { certs: certs.clone(), tokens })
    }

    pub(crate) async fn accept(&self, socket: Socket) -> io::Result<Socket> {
        self.certs.accept_https(socket).await
    }
}

/// A token that is in force.
pub(crate) struct Bearer {
    pub token: Secret,
    /// They have the token's rights, and not the node's.
    pub credentials: Credentials,
    principal: Arc<Principal>,
}

impl Bearer {
    pub fn client(&self) -> ClientId {
        ClientId::of(&self.principal.client)
    }

    /// `None` only if the node is not secure.
    pub async fn of(request: &Parts) -> Answer<Option<Self>> {
        let Some(guard) = request.extensions.get::<Arc<Guard>>() else { return Ok(None) };
        let unknown = |reason: &dyn ToString| Failure::refusal(StatusCode::UNAUTHORIZED, reason.to_string());
        let shown =
            request.headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
        let shown = shown.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        let (_, token) =
            shown.ok_or_else(|| unknown(&"there is no token; send `Authorization: Bearer TOKEN`"))?;
        let token: Secret = token.parse().map_err(|error| unknown(&error))?;
        let tokens = guard.tokens.as_ref().ok_or_else(|| unknown(&"this node cannot check tokens"))?;
        match tokens.authenticate(&token).await {
            Ok(principal) => {
                Ok(Some(Self { credentials: guard.certs.credentials_for(token.clone()), token, principal }))
            }
            Err(error @ Error::Denied(_)) => Err(unknown(&error)),
            Err(error) => Err(Failure::harmless(error)),
        }
    }
}

/// For a request whose token has been accepted.
pub(crate) fn mark_busy(request: &Parts) -> Option<Busy> {
    request.extensions.get::<Arc<Connection>>()?.busy()
}

/// Proof that the request may see the whole cluster.
pub(crate) struct Observer {
    _busy: Option<Busy>,
}

impl<S: Sync> FromRequestParts<S> for Observer {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Answer<Self> {
        Bearer::of(parts).await?.iter().try_for_each(|bearer| bearer.principal.require_monitor())?;
        Ok(Self { _busy: mark_busy(parts) })
    }
}
