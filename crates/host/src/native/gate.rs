//! Lets in the clients of a secure host, and says which calls they may make at all. Any that is not named here is closed to them.

use std::sync::Arc;

use anabranch_model::{CallerId, ClientId, Error, Principal, Result, Secret};
use anabranch_wire::calls::backup::{CopyEvents, FollowWriters, GetAccess, GetKnownAccess};
use anabranch_wire::calls::control::ControlCall;
use anabranch_wire::calls::events::{
    ChangeWriter, CheckLeader, EventsCall, FindCommit, FindOldNumbers, FindTime, GetFinalMarks, GetMarks,
    GetRoutes, GetSeals, GetTicket, ListSegments, Subscribe, UnlockWriters, WatchRoutes, Write,
};
use anabranch_wire::calls::releases::GetReleases;
use anabranch_wire::calls::tokens::{ExchangeRevocations, TellHosts, TokensCall};
use anabranch_wire::rpc::{Call, Gate, Service, Unparsed};
use async_trait::async_trait;

use super::calls::Calls;
use crate::node::tokens::Credentials;
use crate::service::{Caller, Client, only_for_nodes};
use crate::tuning::MAX_EVENTS_CALL_BYTES;

pub(super) struct TokenGate {
    pub credentials: Arc<Credentials>,
    pub calls: Arc<Calls>,
}

/// Who takes a client's call. The service checks the rights of all but the last.
enum Taker {
    Events,
    Backup,
    Controller,
    Node,
}

#[async_trait]
impl Gate for TokenGate {
    async fn authenticate(&self, token: &Secret) -> Result<Arc<Principal>> {
        self.credentials.tokens.authenticate(token).await
    }

    async fn identify(&self, token: &Secret) -> Result<Arc<Principal>> {
        self.credentials.tokens.identify(token).await
    }

    fn connection_quota(&self, client: ClientId) -> u64 {
        self.credentials.connection_quota(client)
    }

    async fn revoked(&self, token: &Secret) {
        self.credentials.tokens.revoked(token).await;
    }

    async fn screen(&self, id: CallerId, principal: &Arc<Principal>, call: Unparsed) -> Option<Unparsed> {
        let client = Client { id, token: call.token().unwrap_or(id.token), principal: principal.clone() };
        match taker_of(&call, principal) {
            Ok(Taker::Events) => self.calls.take_events_call(Caller::Client(&client), call).await,
            Ok(Taker::Backup) => self.calls.take_backup_call(Caller::Client(&client), call).await,
            Ok(Taker::Controller) => self.calls.take_control_call(Caller::Client(&client), call).await,
            Ok(Taker::Node) => return Some(call),
            Err(error) => call.fail(&error),
        }
        None
    }
}

/// It decodes nothing.
fn taker_of(call: &Unparsed, principal: &Principal) -> Result<Taker> {
    if call.method().service == EventsCall::NUMBER {
        Error::require_size("a call about events", call.head_bytes(), MAX_EVENTS_CALL_BYTES)?;
    }
    match call.method() {
        Write::METHOD
        | Subscribe::METHOD
        | ChangeWriter::METHOD
        | FindCommit::METHOD
        | FindOldNumbers::METHOD
        | FindTime::METHOD
        | GetFinalMarks::METHOD
        | GetMarks::METHOD
        | GetSeals::METHOD
        | ListSegments::METHOD
        | UnlockWriters::METHOD
        | GetRoutes::METHOD
        | WatchRoutes::METHOD
        | CheckLeader::METHOD
        | GetTicket::METHOD => Ok(Taker::Events),
        CopyEvents::METHOD | FollowWriters::METHOD | GetAccess::METHOD | GetKnownAccess::METHOD => {
            principal.require_cluster_admin().map(|()| Taker::Backup)
        }
        method if method.service == ControlCall::NUMBER => Ok(Taker::Controller),
        GetReleases::METHOD => principal.require_monitor().map(|()| Taker::Node),
        ExchangeRevocations::METHOD | TellHosts::METHOD => Err(only_for_nodes()),
        method if method.service == TokensCall::NUMBER => {
            principal.require_cluster_admin().map(|()| Taker::Node)
        }
        _ => Err(only_for_nodes()),
    }
}
