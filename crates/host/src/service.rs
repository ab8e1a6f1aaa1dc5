//! What a client may ask of a host about events, whichever host owns the container.

use std::sync::Arc;

use anabranch_container::Container;
use anabranch_model::{ContainerId, Error, Result, Right};
use anabranch_wire::calls::events::{
    ChangeWriter, EventsCall, FindCommit, FindOldNumbers, FindTime, GetChainEnd, GetFinalMarks, GetMarks,
    GetSeals, ListSegments, UnlockWriters,
};
use anabranch_wire::rpc::{Call, Inbound, Peer, Responder};

use crate::frontend::access::HeldRight;
use crate::server::Host;

/// Who answers for a container.
enum Owner {
    Local(Arc<Container>),
    Remote(Peer),
}

impl Host {
    /// Whom a call says that it is from. Without security nothing has checked that, so all callers count as one.
    pub fn believe<Id: Default>(&self, caller: Id) -> Id {
        if self.env.is_secure() { caller } else { Id::default() }
    }

    pub fn take_events_call(self: &Arc<Self>, call: EventsCall) {
        if !matches!(call, EventsCall::Write(_) | EventsCall::WriteAtOnce(_)) {
            self.probes.gauge.count_request();
        }
        match call {
            EventsCall::Write(write) => self.take_write(write),
            EventsCall::WriteAtOnce(write) => self.take_write_at_once(write),
            EventsCall::Subscribe(subscribe) => self.env.spawn(self.clone().subscribe(subscribe)).detach(),
            EventsCall::GetMarks(Inbound { request, responder, .. }) => {
                self.answer(responder, |host| async move {
                    match host.local_or_relay(request.container, request.no_relay)? {
                        Owner::Local(container) => container.marks(&request).await,
                        Owner::Remote(owner) => owner.call(&GetMarks { no_relay: true, ..request }).await,
                    }
                })
            }
            EventsCall::GetSeals(Inbound { request, responder, .. }) => {
                self.answer(responder, |host| async move {
                    match host.local_or_relay(request.container, request.no_relay)? {
                        Owner::Local(container) => container.seals(&request.segments).await,
                        Owner::Remote(owner) => owner.call(&GetSeals { no_relay: true, ..request }).await,
                    }
                })
            }
            EventsCall::GetChainEnd(Inbound { request, responder, .. }) => {
                self.answer(responder, |host| async move {
                    match host.local_or_relay(request.container, request.no_relay)? {
                        Owner::Local(container) => container.chain_end(request.segment, request.chain).await,
                        Owner::Remote(owner) => owner.call(&GetChainEnd { no_relay: true, ..request }).await,
                    }
                })
            }
            EventsCall::GetKafkaAddress(Inbound { responder, .. }) => responder.reply(&self.settings.kafka),
            EventsCall::GetFinalMarks(Inbound { mut request, responder, .. }) => {
                request.caller = self.believe(request.caller);
                self.answer(responder, |host| async move {
                    match host.local_or_relay(request.container, request.no_relay)? {
                        Owner::Local(container) => container.final_marks(&request).await,
                        Owner::Remote(owner) => {
                            owner.call(&GetFinalMarks { no_relay: true, ..request }).await
                        }
                    }
                })
            }
            EventsCall::FindOldNumbers(call) => self.env.spawn(self.clone().find_old_numbers(call)).detach(),
            EventsCall::FindCommit(call) => self.env.spawn(self.clone().find_commit(call)).detach(),
            EventsCall::FindTime(call) => self.env.spawn(self.clone().find_time(call)).detach(),
            EventsCall::ChangeWriter(Inbound { mut request, responder, .. }) => {
                request.client = self.believe(request.client);
                self.answer(responder, |host| async move {
                    match host.local_or_relay(request.container, request.no_relay)? {
                        Owner::Local(container) => container.change_writer(&request).await,
                        Owner::Remote(owner) => owner.call(&ChangeWriter { no_relay: true, ..request }).await,
                    }
                })
            }
            EventsCall::UnlockWriters(Inbound { request, responder, .. }) => {
                self.answer(responder, |host| async move {
                    match host.local_or_relay(request.container, request.no_relay)? {
                        Owner::Local(container) => container.unlock_writers(&request).await,
                        Owner::Remote(owner) => {
                            owner.call(&UnlockWriters { no_relay: true, ..request }).await
                        }
                    }
                })
            }
            EventsCall::ListSegments(Inbound { request, responder, .. }) => {
                self.answer(responder, |host| async move {
                    match host.local_or_relay(request.container, request.no_relay)? {
                        Owner::Local(container) => container.list_segments(&request),
                        Owner::Remote(owner) => owner.call(&ListSegments { no_relay: true, ..request }).await,
                    }
                })
            }
            EventsCall::GetRoutes(Inbound { responder, .. }) => responder.finish(self.routes.get(&self.env)),
            EventsCall::WatchRoutes(watch) => self.env.spawn(self.clone().watch_routes(watch)).detach(),
            EventsCall::CheckLeader(Inbound { responder, .. }) => {
                self.answer(responder, |host| async move { host.forwarder.check_leader(&host.env).await })
            }
            EventsCall::GetTicket(Inbound { request, responder, .. }) => match &self.tickets {
                Some(tickets) => responder.finish(tickets.issue(request)),
                None => responder
                    .fail(&Error::Invalid("the cluster has no security, so it has no tickets".into())),
            },
            EventsCall::IdentifySegment(Inbound { request, responder, .. }) => {
                responder.finish(self.identify_segment(request.container, request.segment));
            }
            EventsCall::Pull(pull) => self.env.spawn(self.clone().answer_pull(pull)).detach(),
        }
    }

    /// A call is relayed once at most.
    fn local_or_relay(&self, container: ContainerId, no_relay: bool) -> Result<Owner> {
        self.container(container)
            .map(Owner::Local)
            .or_else(|_| self.owner(container, no_relay).map(Owner::Remote))
    }

    /// It may have any number of pages to read, so it lasts only while its caller waits.
    async fn find_old_numbers(self: Arc<Self>, Inbound { request, responder, .. }: Inbound<FindOldNumbers>) {
        let right = HeldRight::new(&self, &responder, Right::Write, request.container, request.anchor);
        let find = async {
            match self.local_or_relay(request.container, request.no_relay)? {
                Owner::Local(container) => tokio::select! {
                    biased;
                    found = container.find_old_numbers(&request) => found,
                    () = container.closed() => Err(Error::NotOwner(container.id)),
                },
                Owner::Remote(owner) => {
                    owner.call_while_wanted(&FindOldNumbers { no_relay: true, ..request }).await
                }
            }
        };
        answer_unless_left(responder, right, find).await;
    }

    async fn find_time(self: Arc<Self>, Inbound { mut request, responder, .. }: Inbound<FindTime>) {
        request.client = self.believe(request.client);
        let right = HeldRight::new(&self, &responder, Right::Read, request.container, request.segment);
        let find = async {
            match self.local_or_relay(request.container, request.no_relay)? {
                Owner::Local(container) => tokio::select! {
                    biased;
                    found = container.find_time(&request) => found,
                    () = container.closed() => Err(Error::NotOwner(container.id)),
                },
                Owner::Remote(owner) => {
                    owner.call_while_wanted(&FindTime { no_relay: true, ..request }).await
                }
            }
        };
        answer_unless_left(responder, right, find).await;
    }

    async fn find_commit(self: Arc<Self>, Inbound { request, responder, .. }: Inbound<FindCommit>) {
        let right = HeldRight::new(&self, &responder, Right::Read, request.container, request.segment);
        let find = async {
            match self.local_or_relay(request.container, request.no_relay)? {
                Owner::Local(container) => tokio::select! {
                    biased;
                    found = container.find_commit(&request) => found,
                    () = container.closed() => Err(Error::NotOwner(container.id)),
                },
                Owner::Remote(owner) => {
                    owner.call_while_wanted(&FindCommit { no_relay: true, ..request }).await
                }
            }
        };
        answer_unless_left(responder, right, find).await;
    }

    pub fn answer<C: Call, Work>(
        self: &Arc<Self>,
        responder: Responder<C>,
        work: impl FnOnce(Arc<Self>) -> Work,
    ) where
        Work: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        let work = work(self.clone());
        self.env.spawn(async move { responder.finish(work.await) }).detach();
    }
}

async fn answer_unless_left<C: Call>(
    responder: Responder<C>,
    right: HeldRight,
    find: impl Future<Output = Result<C::Reply>>,
) {
    let work = async {
        let found = find.await?;
        right.confirm().await.map(|()| found)
    };
    tokio::select! {
        biased;
        () = responder.left() => responder.end(),
        outcome = work => responder.finish(outcome),
    }
}
