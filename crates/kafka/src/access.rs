//! Who a client is, and what it may do. The listener itself has a node's rights, so every request is checked here.
//!
//! Calls that change topics are made with the client's own token, so the controller applies its rights and its quotas,
//! and the host logs them. Administrative changes to groups and transactional ids are logged here.

use std::fmt::Display;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use anabranch_client::Client;
use anabranch_model::{ClientId, ClientName, Error, Principal, Resource, Result, Right, Secret};
use anabranch_platform::{Env, Socket};
use anabranch_registry::{QuotaStore, Registry, Tokens};
use anabranch_wire::access_log::{AccessLog, Who};
use futures::future::BoxFuture;
use kafka_protocol::ResponseError as Code;
use serde::{Deserialize, Serialize};

use crate::broker::{Broker, client_settings};
use crate::failure::{Failure, Outcome};
use crate::topics::parse_name;

/// A secure node's certificates.
pub trait Tls: Send + Sync + 'static {
    /// Proves nothing about the caller.
    fn accept(&self, socket: Socket) -> BoxFuture<'_, io::Result<Socket>>;
    /// Whatever connects through this has the token's rights, and not the node's.
    fn as_bearer(&self, env: &Env, token: Secret) -> Env;
}

pub struct Security {
    pub(crate) tls: Box<dyn Tls>,
    tokens: Tokens,
    quotas: QuotaStore,
    log: AccessLog,
}

impl Security {
    /// Give it the host's own `registry`, so that it hears of a revocation when the host does.
    pub fn new(env: &Env, registry: &Registry, tls: impl Tls) -> Arc<Self> {
        let (tokens, quotas) =
            (Tokens::follow(env, registry.clone()), QuotaStore::follow(env, registry.clone()));
        Arc::new(Self { tls: Box::new(tls), tokens, quotas, log: AccessLog::new(env) })
    }

    /// The host has caught up with the tokens by the time that it takes the listener's connection.
    pub(crate) async fn catch_up(&self) {
        self.quotas.catch_up().await;
    }

    /// An error that is no refusal means that the token cannot be checked at present.
    pub(crate) async fn authenticate(
        self: &Arc<Self>,
        shown: &str,
        address: Option<IpAddr>,
    ) -> Result<Caller> {
        let token = shown.parse::<Secret>();
        let who = Who { address, token: token.as_ref().ok().map(|it| it.hash().id()), ..Who::default() };
        let check = async {
            let token = token?;
            let principal = self.tokens.authenticate(&token).await?;
            let who = Who { client: Some(principal.client.clone()), ..who.clone() };
            Ok(Caller(Some(Arc::new(Bearer { security: self.clone(), token, principal, who }))))
        };
        check.await.inspect_err(|error: &Error| self.log.denied(&who, "a Kafka connection", error))
    }
}

/// Without security it may do anything.
#[derive(Clone)]
pub struct Caller(Option<Arc<Bearer>>);

/// As much of a caller as decides whose transactional ids it may use. It can be stored, and sent to another listener.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Actor {
    pub client: Option<ClientName>,
    pub is_admin: bool,
}

impl Actor {
    pub fn may_use(&self, owner: &Option<ClientName>) -> bool {
        self.is_admin || owner.is_none() || *owner == self.client
    }
}

struct Bearer {
    security: Arc<Security>,
    token: Secret,
    principal: Arc<Principal>,
    who: Who,
}

impl Caller {
    pub const ANYONE: Self = Self(None);

    pub fn name(&self) -> Option<ClientName> {
        self.0.as_ref().map(|bearer| bearer.principal.client.clone())
    }

    pub fn actor(&self) -> Actor {
        Actor { client: self.name(), is_admin: self.is_cluster_admin() }
    }

    /// It comes before the topic is looked up, so that a refusal does not tell whether there is one.
    pub fn require(&self, right: Right, topic: &str) -> Outcome<()> {
        let Some(bearer) = &self.0 else { return Ok(()) };
        bearer.judge(bearer.principal.require(right, &parse_name(topic)?), Code::TopicAuthorizationFailed)
    }

    /// Any right to the topic will do.
    pub fn require_sight(&self, topic: &str) -> Outcome<()> {
        let Some(bearer) = &self.0 else { return Ok(()) };
        bearer.judge(bearer.principal.require_sight(&parse_name(topic)?), Code::TopicAuthorizationFailed)
    }

    /// For leaving something out, which is no denial.
    pub fn may(&self, right: Right, topic: &str) -> bool {
        self.0.as_ref().is_none_or(|it| topic.parse().is_ok_and(|name| it.principal.may(right, &name)))
    }

    pub fn sees(&self, topic: &str) -> bool {
        self.0.as_ref().is_none_or(|it| topic.parse().is_ok_and(|name| it.principal.sees(&name)))
    }

    /// For using any group.
    pub fn require_reader(&self) -> Outcome<()> {
        let Some(bearer @ Bearer { principal, .. }) = self.0.as_deref() else { return Ok(()) };
        let outcome = principal.require_that(principal.may_read_some_stream(), "may read no stream");
        bearer.judge(outcome, Code::GroupAuthorizationFailed)
    }

    /// For using any transactional id.
    pub fn require_writer(&self) -> Outcome<()> {
        let Some(bearer @ Bearer { principal, .. }) = self.0.as_deref() else { return Ok(()) };
        let may_write = principal.may_write_some_stream();
        bearer.judge(
            principal.require_that(may_write, "may write to no stream"),
            Code::TransactionalIdAuthorizationFailed,
        )
    }

    /// For undoing what a group or a transaction has done in these topics. A client's tokens can have different rights.
    pub fn require_all<'a>(
        &self,
        right: Right,
        topics: impl Iterator<Item = &'a str>,
        code: Code,
    ) -> Outcome<()> {
        let mut checked = None;
        let mut topics = topics.filter(|&it| checked.replace(it) != Some(it));
        topics.try_for_each(|topic| self.require(right, topic)).map_err(|it| it.with_code(code))
    }

    /// Call it just before an administrative change is made.
    pub fn log_change(&self, what: impl Display) {
        self.0.iter().for_each(|bearer| bearer.security.log.allowed(&bearer.who, &what));
    }

    /// The same, for a call that is routine when the owner makes it.
    pub fn log_change_unless_own(&self, owner: &Option<ClientName>, what: impl Display) {
        if owner.is_some() && *owner != self.name() {
            self.log_change(what);
        }
    }

    /// What has no owner dates from before the cluster was secure. The rights to its topics decide who may have it.
    pub fn require_owner(&self, owner: &Option<ClientName>) -> Outcome<()> {
        let Some(bearer @ Bearer { principal, .. }) = self.0.as_deref() else { return Ok(()) };
        let is_own = owner.is_none() || principal.acts_for(owner.as_ref());
        bearer.judge(
            principal.require_that(is_own, "may not use another client's id"),
            Code::GroupAuthorizationFailed,
        )
    }

    /// Whether it may list and describe a group, and see its offsets.
    pub fn may_watch(&self, owner: &Option<ClientName>) -> bool {
        self.0.as_deref().is_none_or(|Bearer { principal, .. }| {
            owner.is_none() || principal.acts_for(owner.as_ref()) || principal.require_monitor().is_ok()
        })
    }

    pub fn quota(&self, resource: Resource) -> Option<u64> {
        let Bearer { security, principal, .. } = self.0.as_deref()?;
        Some(security.quotas.table().limit(ClientId::of(&principal.client), resource))
    }

    /// `total` is what the client would then hold.
    pub fn require_quota(&self, resource: Resource, total: impl FnOnce() -> usize) -> Outcome<()> {
        let exceeded = self.quota(resource).filter(|limit| total() as u64 > *limit);
        exceeded.map_or(Ok(()), |limit| Err(Error::OverQuota { resource, limit }.into()))
    }

    pub fn is_cluster_admin(&self) -> bool {
        self.0.as_ref().is_none_or(|bearer| bearer.principal.is_cluster_admin())
    }

    /// A client of the store that has just its rights.
    pub async fn client(&self, broker: &Broker) -> Outcome<Client> {
        let Some(bearer) = &self.0 else { return Ok(broker.client.clone()) };
        let env = bearer.security.tls.as_bearer(&broker.env, bearer.token.clone());
        Ok(Client::connect_with(&env, std::slice::from_ref(&broker.settings.host), client_settings()).await?)
    }

    /// Returns once its token is no longer in force.
    pub async fn revoked(&self) {
        match &self.0 {
            Some(bearer) => bearer.security.tokens.revoked(&bearer.token).await,
            None => std::future::pending().await,
        }
    }
}

impl Bearer {
    fn judge(&self, outcome: Result<()>, code: Code) -> Outcome<()> {
        outcome.map_err(|error| {
            self.security.log.denied(&self.who, "a Kafka request", &error);
            Failure::new(code, error)
        })
    }
}
