//! Hands each call about events, for a backup or for the controller to the service, once that has allowed it.
//!
//! A connection's later calls wait for the check of rights, so they stay in order. They do not wait for the answer.

use std::sync::Arc;

use anabranch_model::{Error, codec};
use anabranch_platform::Env;
use anabranch_wire::calls::backup::{BackupCall, GetControllerSeedPart};
use anabranch_wire::calls::events::{CallListener, EventsCall, GetTicket};
use anabranch_wire::rpc::{Call, Inbound, Responder, Service as _, Unparsed};
use bytes::Bytes;

use super::subscription::subscribe;
use super::tickets::Tickets;
use super::write::Writes;
use crate::answer::answer;
use crate::node::NodeHandle;
use crate::service::{Authorized, Caller, Query, Read, Request, Service};

pub(super) struct Calls {
    pub env: Env,
    pub node: NodeHandle,
    pub service: Arc<Service>,
    pub writes: Writes,
    pub tickets: Option<Arc<Tickets>>,
}

impl Calls {
    pub async fn take_events_call(&self, caller: Caller<'_>, call: Unparsed) {
        let Some(call) = EventsCall::parse(call) else { return };
        // The others count as load only once they have been allowed.
        if let EventsCall::GetRoutes(_)
        | EventsCall::WatchRoutes(_)
        | EventsCall::CheckLeader(_)
        | EventsCall::GetTicket(_)
        | EventsCall::GetKafkaAddress(_)
        | EventsCall::IdentifySegment(_) = call
        {
            self.node.count_request();
        }
        match call {
            EventsCall::Write(call) => self.writes.take(caller, call).await,
            EventsCall::WriteAtOnce(call) => self.writes.take_at_once(caller, call).await,
            EventsCall::Subscribe(Inbound { request, body, responder }) => {
                let read = Read { request, client: codec::decode(&body).ok() };
                drop(body);
                self.spawn_if_allowed(caller, read, responder, subscribe).await
            }
            EventsCall::ChangeWriter(call) => self.find(caller, call).await,
            EventsCall::FindCommit(call) => self.find(caller, call).await,
            EventsCall::FindOldNumbers(call) => self.find(caller, call).await,
            EventsCall::FindTime(call) => self.find(caller, call).await,
            EventsCall::GetChainEnd(call) => self.find(caller, call).await,
            EventsCall::GetFinalMarks(call) => self.find(caller, call).await,
            EventsCall::GetMarks(call) => self.find(caller, call).await,
            EventsCall::GetSeals(call) => self.find(caller, call).await,
            EventsCall::ListSegments(call) => self.find(caller, call).await,
            EventsCall::UnlockWriters(call) => self.find(caller, call).await,
            EventsCall::IdentifySegment(Inbound { request, responder, .. }) => {
                let request = self.service.authorizer.authorize(caller, request).await;
                responder.finish(request.and_then(|it| self.service.identify_segment(&it)));
            }
            EventsCall::Pull(Inbound { request, responder, .. }) => {
                let pull = |service: Arc<Service>, it, responder| async move {
                    finish_with_body(responder, service.pull(it).await)
                };
                self.spawn_if_allowed(caller, request, responder, pull).await
            }
            EventsCall::GetRoutes(Inbound { responder, .. }) => {
                responder.finish(self.node.routes().get(&self.env))
            }
            EventsCall::WatchRoutes(Inbound { request, responder, .. }) => {
                let (env, node) = (self.env.clone(), self.node.clone());
                let watch = async move {
                    Ok(node.routes().refresh(&env, request, node.settings().rpc_timeout).await)
                };
                answer(&self.env, responder, watch);
            }
            EventsCall::CheckLeader(Inbound { responder, .. }) => {
                let node = self.node.clone();
                answer(&self.env, responder, async move { node.check_leader().await });
            }
            EventsCall::GetKafkaAddress(Inbound { responder, .. }) => {
                responder.reply(&self.node.settings().kafka.as_ref().map(|(address, _)| address.clone()))
            }
            EventsCall::CloseShadows(call) => self.find(caller, call).await,
            EventsCall::CallListener(Inbound { request, responder, .. }) => {
                let listener = self.node.settings().kafka.clone();
                let pass_on = |_, call: Authorized<CallListener>, responder: Responder<_>| async move {
                    match listener {
                        Some((_, inbox)) => responder.finish(inbox.call(CallListener::clone(&call)).await),
                        None => responder.fail(&Error::Unavailable("this host has no Kafka listener".into())),
                    }
                };
                self.spawn_if_allowed(caller, request, responder, pass_on).await
            }
            EventsCall::GetTicket(Inbound { request, responder, .. }) => match &self.tickets {
                Some(tickets) => responder.finish(tickets.issue(own_ticket(caller).unwrap_or(request))),
                None => responder
                    .fail(&Error::Invalid("the cluster has no security, so it has no tickets".into())),
            },
        }
    }

    pub async fn take_backup_call(&self, caller: Caller<'_>, call: Unparsed) {
        let Some(call) = BackupCall::parse(call) else { return };
        match call {
            BackupCall::CopyEvents(Inbound { request, responder, .. }) => {
                let copy = |service: Arc<Service>, it, responder| async move {
                    finish_with_body(responder, service.copy_events(it).await)
                };
                self.spawn_if_allowed(caller, request, responder, copy).await
            }
            BackupCall::FollowWriters(call) => self.find(caller, call).await,
            BackupCall::GetAccess(Inbound { request, responder, .. }) => {
                let export = |service: Arc<Service>, it, responder: Responder<_>| async move {
                    responder.finish(service.access(it).await)
                };
                self.spawn_if_allowed(caller, request, responder, export).await
            }
            BackupCall::GetKnownAccess(Inbound { request, responder, .. }) => {
                let request = self.service.authorizer.authorize(caller, request).await;
                responder.finish(request.and_then(|it| self.service.known_access(&it)));
            }
            BackupCall::GetControllerSeed(Inbound { responder, .. }) => {
                self.spawn_if_allowed(caller, GetControllerSeedPart(0), responder, send_seed).await
            }
            BackupCall::GetControllerSeedPart(Inbound { request, responder, .. }) => {
                self.spawn_if_allowed(caller, request, responder, send_seed).await
            }
        }
    }

    pub async fn take_control_call(&self, caller: Caller<'_>, call: Unparsed) {
        match self.service.authorizer.authorize_control(caller, call).await {
            Ok(call) => self.service.control(call),
            Err((call, error)) => call.fail(&error),
        }
    }

    async fn find<Q: Query>(&self, caller: Caller<'_>, Inbound { request, responder, .. }: Inbound<Q>) {
        let find = |service: Arc<Service>, query, responder: Responder<Q>| async move {
            tokio::select! {
                biased;
                () = responder.left(), if Q::IS_SEARCH => responder.end(),
                found = service.find(query) => responder.finish(found),
            }
        };
        self.spawn_if_allowed(caller, request, responder, find).await;
    }

    async fn spawn_if_allowed<R: Request, C: Call, Work: Future<Output = ()> + Send + 'static>(
        &self,
        caller: Caller<'_>,
        request: R,
        responder: Responder<C>,
        work: impl FnOnce(Arc<Service>, Authorized<R>, Responder<C>) -> Work,
    ) {
        let request = match self.service.authorizer.authorize(caller, request).await {
            Ok(request) => request,
            Err(error) => return responder.fail(&error),
        };
        if C::METHOD.service == EventsCall::NUMBER {
            self.node.count_request();
        }
        self.env.spawn_here(work(self.service.clone(), request, responder)).detach();
    }
}

/// A client gets a ticket for its own token, whichever it names.
fn own_ticket(caller: Caller<'_>) -> Option<GetTicket> {
    let Caller::Client(client) = caller else { return None };
    let token = client.token;
    Some(GetTicket { token, first_token: Some(client.id.token).filter(|first| *first != token) })
}

async fn send_seed<C: Call<Reply = Bytes>>(
    service: Arc<Service>,
    part: Authorized<GetControllerSeedPart>,
    responder: Responder<C>,
) {
    responder.finish(service.controller_seed(part).await);
}

fn finish_with_body<C: Call>(responder: Responder<C>, result: Result<(C::Reply, Vec<Bytes>), Error>) {
    match result {
        Ok((reply, body)) => responder.reply_with(&reply, &body),
        Err(error) => responder.fail(&error),
    }
}
