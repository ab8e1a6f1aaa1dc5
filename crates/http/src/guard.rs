//! On a secure node, HTTP is over TLS, and a request shows its token as `Authorization: Bearer`.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use anabranch_model::{ClientId, Error, Principal, Secret};
use anabranch_platform::{Env, Socket};
use anabranch_registry::{Registry, Tokens};
use anabranch_tls::{Credentials, NodeCerts};
use anabranch_wire::access_log::{AccessLog, Who};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Request, StatusCode, header};

use crate::failure::{Answer, Failure};

pub struct Guard {
    certs: NodeCerts,
    tokens: Option<Tokens>,
    log: AccessLog,
}

impl Guard {
    /// A node without a `registry` cannot check tokens, and so must serve nothing that needs one.
    pub fn new(env: &Env, certs: &NodeCerts, registry: Option<&Registry>) -> Arc<Self> {
        let tokens = registry.map(|registry| Tokens::follow(env, registry.clone()));
        Arc::new(Self { certs: certs.clone(), tokens, log: AccessLog::new(env) })
    }

    pub(crate) async fn accept(&self, socket: Socket) -> io::Result<Socket> {
        self.certs.accept_https(socket).await
    }

    /// Gives what logs the request, if the status of its answer is a denial.
    pub(crate) fn watch<B>(
        self: &Arc<Self>,
        request: &Request<B>,
        address: Option<IpAddr>,
    ) -> impl FnOnce(StatusCode) + use<B> {
        let (guard, method, uri) = (self.clone(), request.method().clone(), request.uri().clone());
        let authorization = request.headers().get(header::AUTHORIZATION).cloned();
        move |status| {
            if [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN].contains(&status) {
                let token =
                    shown(authorization.as_ref()).and_then(|it| Some(it.parse::<Secret>().ok()?.hash().id()));
                let client = token.and_then(|id| Some(guard.tokens.as_ref()?.principal(id)?.client.clone()));
                let who = Who { address, token, client, has_certificate: false };
                guard.log.denied(&who, format_args!("{method} {}", uri.path()), status);
            }
        }
    }
}

fn shown(authorization: Option<&HeaderValue>) -> Option<&str> {
    let (scheme, token) = authorization?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

/// A token that is in force.
pub(crate) struct Bearer {
    pub token: Secret,
    /// They have the token's rights, and not the node's.
    pub credentials: Credentials,
    pub principal: Arc<Principal>,
    guard: Arc<Guard>,
}

impl Bearer {
    pub fn client(&self) -> ClientId {
        ClientId::of(&self.principal.client)
    }

    /// Returns once the token is no longer in force.
    pub fn revoked(&self) -> impl Future<Output = ()> + use<> {
        let (guard, token) = (self.guard.clone(), self.token.clone());
        async move { guard.tokens.as_ref().expect("it has checked the token").revoked(&token).await }
    }

    /// `None` only if the node is not secure.
    pub async fn of(request: &Parts) -> Answer<Option<Self>> {
        let Some(guard) = request.extensions.get::<Arc<Guard>>() else { return Ok(None) };
        let unknown = |reason: &dyn ToString| Failure::refusal(StatusCode::UNAUTHORIZED, reason.to_string());
        let token = shown(request.headers.get(header::AUTHORIZATION))
            .ok_or_else(|| unknown(&"there is no token; send `Authorization: Bearer TOKEN`"))?;
        let token: Secret = token.parse().map_err(|error| unknown(&error))?;
        let tokens = guard.tokens.as_ref().ok_or_else(|| unknown(&"this node cannot check tokens"))?;
        match tokens.authenticate(&token).await {
            Ok(principal) => Ok(Some(Self {
                credentials: guard.certs.credentials_for(token.clone()),
                token,
                principal,
                guard: guard.clone(),
            })),
            Err(error @ Error::Denied(_)) => Err(unknown(&error)),
            Err(error) => Err(Failure::harmless(error)),
        }
    }
}
