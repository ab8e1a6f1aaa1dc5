//! A call as a server sees it. Every call is answered: one that is dropped tells its caller so.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use anabranch_model::{Error, Result, TokenId, codec};
use anabranch_platform::Lull;
use bytes::Bytes;

use super::answering::Answering;
use super::charge::Charge;
use super::frame::{CallId, Frame, Header, Kind};
use super::outbox::Head;
use super::session::{Cost, Credit, Session};
use super::{Call, Method, Peer, Trusted};
use crate::calls::administrative;

pub struct Inbound<C> {
    pub request: C,
    /// Shares the connection's read buffer. Copy what must be kept for long.
    pub body: Bytes,
    pub responder: Responder<C>,
}

pub struct Responder<C> {
    debt: PendingReply,
    call: PhantomData<fn(C)>,
}

/// A reply as it will be sent. Its size is known, and any number of calls can share it.
pub struct Encoded<C> {
    head: Bytes,
    call: PhantomData<fn(C)>,
}

impl<C: Call> Encoded<C> {
    pub fn new(reply: &C::Reply) -> Self {
        Self { head: codec::encode(reply).into(), call: PhantomData }
    }
}

impl<C> Clone for Encoded<C> {
    fn clone(&self) -> Self {
        Self { head: self.head.clone(), call: PhantomData }
    }
}

impl<C: Call> Responder<C> {
    pub fn reply(self, reply: &C::Reply) {
        self.reply_with(reply, &[]);
    }

    pub fn reply_with(self, reply: &C::Reply, body: &[Bytes]) {
        self.debt.settle(Head::Message(reply), body);
    }

    pub fn fail(self, error: &Error) {
        self.debt.fail(error);
    }

    pub fn finish(self, result: Result<C::Reply>) {
        match result {
            Ok(reply) => self.reply(&reply),
            Err(error) => self.fail(&error),
        }
    }

    /// Encodes and charges an answer that must wait, so that all the work is done and all that is held is counted now.
    /// Gives what sends it.
    pub fn prepare(mut self, result: Result<&C::Reply, &Error>) -> impl FnOnce() + Send + use<C> {
        let result = result.map(Encoded::<C>::new).map_err(Error::clone);
        self.charge_more(result.as_ref().map_or_else(codec::encoded_bytes, |reply| reply.head.len()));
        move || match result {
            Ok(reply) => self.debt.settle(Head::Encoded(&reply.head), &[]),
            Err(error) => self.fail(&error),
        }
    }

    /// For a reply that very many calls may be due at once. It is copied only when the connection has room for it.
    pub async fn reply_in_turn(self, reply: Encoded<C>) {
        let session = self.debt.session.clone();
        let _turn = session.reply_turn.lock().await;
        session.room_for_reply().await;
        self.debt.settle(Head::Encoded(&reply.head), &[]);
    }

    /// Adds the call's bytes to `account` until it is answered, and then its reply's until that has been sent. It is for
    /// a server that bounds each of many clients.
    pub fn charge_to(&mut self, account: &Arc<AtomicU64>) {
        self.debt.charge = Some(Charge::new(account));
        self.charge_more(self.debt.cost.kept_bytes);
    }

    pub fn is_charged_to(&self, account: &Arc<AtomicU64>) -> bool {
        self.debt.charge.as_ref().is_some_and(|charge| charge.is_to(account))
    }

    /// For whatever else is held until the call is answered.
    pub fn charge_more(&mut self, bytes: usize) {
        self.debt.charge.iter_mut().for_each(|charge| charge.add(bytes));
    }

    /// For a call that the server bounds in another way, on a connection that many clients share. However many such
    /// calls wait, the connection is still read.
    pub fn hold_up_no_others(&mut self) {
        self.debt.session.stop_counting(&mut self.debt.cost);
    }

    /// For a body that is passed on long before the call is answered. It counts towards the server's and the connection's
    /// limits only while some of it is held. It must be the one that came with this call, and that must still count.
    pub fn count_while_held(&mut self, body: Bytes) -> Bytes {
        self.debt.session.count_while_held(&mut self.debt.cost, body)
    }

    /// From now on, this call's connection is served ahead of the server's other work. So its caller hears
    /// heartbeats for as long as the server's thread runs at all, however busy that is.
    pub fn hasten(&self) {
        self.debt.session.hastened.notify_one();
    }

    /// Gives what tells the caller that this call waits for lack of capacity, and that sending it elsewhere would not help.
    /// That lapses unless it is said again every [`BACKPRESSURE_RENEWAL`](super::BACKPRESSURE_RENEWAL).
    pub fn backpressure_signal(&self) -> impl Fn() + use<C> {
        let (session, id) = (self.debt.session.clone(), self.debt.id);
        move || session.outbox.push_signal(Header::new(Kind::Heartbeat, id))
    }

    /// Says that this call could have waited in `lull`. After many such in a row, its connection's next does.
    pub fn lull(&self, lull: &Arc<Lull>) {
        self.debt.session.ask_for_lull(lull);
    }

    /// Waits until a stream may be sent another reply. Gives `false` if its caller has left.
    pub async fn ready(&self) -> bool {
        self.debt.session.room_for_reply().await;
        self.credit_when(|left| left > 0).await.is_some()
    }

    /// How much more a stream's caller has room for.
    pub fn credit_bytes(&self) -> u64 {
        self.debt.credit.as_ref().and_then(|credit| *credit.borrow()).map_or(0, |left| left.max(0) as u64)
    }

    /// Waits until a stream's caller has left.
    pub async fn left(&self) {
        self.credit_when(|_| false).await;
    }

    /// Sends one reply of a stream. Call [`Responder::ready`] first.
    pub fn push(&self, reply: &C::Reply, body: &[Bytes]) -> Result<()> {
        let PendingReply { session, id, method, .. } = &self.debt;
        let bytes = session.push_reply((*id, *method), Head::Message(reply), body, None)?;
        session.add_credit(*id, -(bytes as i64));
        Ok(())
    }

    /// Ends a stream without an error.
    pub fn end(self) {
        self.debt.end_with(Kind::End);
    }

    async fn credit_when(&self, enough: impl Fn(i64) -> bool) -> Option<i64> {
        let mut credit = self.debt.credit.as_ref()?.subscribe();
        *credit.wait_for(|credit| credit.is_none_or(&enough)).await.ok()?
    }
}

/// A call whose request has not been decoded.
pub struct Unparsed {
    frame: Frame,
    debt: PendingReply,
}

impl Unparsed {
    pub(super) fn new(session: &Arc<Session>, frame: Frame) -> Self {
        let Header { id, method, credit_bytes, .. } = frame.header;
        let cost = session.cost_of(&frame);
        let credit = session.begin_call(id, cost, credit_bytes);
        Self {
            frame,
            debt: PendingReply {
                session: session.clone(),
                id,
                method,
                cost,
                credit,
                charge: None,
                logged_as: None,
                settled: false,
            },
        }
    }

    /// An administrative call is logged now, and again with its outcome.
    pub(super) fn log_if_administrative(&mut self) {
        self.debt.logged_as = administrative::describe(self).map(String::into_boxed_str);
        let Answering { who, log, .. } = &self.debt.session.answering;
        self.debt.logged_as.iter().for_each(|request| log.requested(who, request));
    }

    /// The token that its caller was let in by, if any.
    pub fn token(&self) -> Option<TokenId> {
        self.debt.session.answering.who.token
    }

    /// `None` if its caller has a token.
    pub fn trusted(&self) -> Option<Trusted> {
        self.token().is_none().then_some(Trusted(()))
    }

    pub fn method(&self) -> Method {
        self.frame.header.method
    }

    pub fn head_bytes(&self) -> usize {
        self.frame.head.len()
    }

    pub fn peek<C: Call>(&self) -> Result<C> {
        codec::decode(&self.frame.head)
    }

    pub fn set_body(&mut self, body: Bytes) {
        self.frame.body = body;
    }

    /// Gives `None`, having told the caller why, if the request is malformed.
    pub fn parse<C: Call>(self) -> Option<Inbound<C>> {
        match self.peek() {
            Ok(request) => {
                let responder = Responder { debt: self.debt, call: PhantomData };
                Some(Inbound { request, body: self.frame.body, responder })
            }
            Err(error) => {
                self.fail(&error);
                None
            }
        }
    }

    pub fn fail(self, error: &Error) {
        self.debt.fail(error);
    }

    pub fn refuse_as_unknown(self) {
        let Method { service, call } = self.method();
        self.fail(&Error::Invalid(format!(
            "there is no call {service}.{call}; check that the releases match"
        )));
    }

    pub(super) fn turn_away_as_unserved(self) {
        self.debt.end_with(Kind::Unserved);
    }

    /// Passes a call with one reply on to `peer`, and the reply back. An error is left for the caller to act
    /// on: it may try another peer, or [`Unparsed::fail`].
    pub async fn forward(self, peer: &Peer) -> Result<(), (Self, Error)> {
        let body = std::slice::from_ref(&self.frame.body);
        match peer.call_unparsed(self.method(), Head::Encoded(&self.frame.head), body).await {
            Ok(reply) => {
                self.debt.settle(Head::Encoded(&reply.head), &[reply.body]);
                Ok(())
            }
            Err(error) => Err((self, error)),
        }
    }
}

/// The last frame that a call is owed.
struct PendingReply {
    session: Arc<Session>,
    id: CallId,
    method: Method,
    cost: Cost,
    credit: Option<Credit>,
    charge: Option<Charge>,
    /// The request, if it is administrative and its outcome is yet to be logged.
    logged_as: Option<Box<str>>,
    settled: bool,
}

impl PendingReply {
    fn settle(mut self, head: Head, body: &[Bytes]) {
        self.log(None);
        match self.session.push_reply((self.id, self.method), head, body, self.charge.take()) {
            Ok(_) if self.credit.is_some() => self.end_with(Kind::End),
            Ok(_) => self.settled = true,
            Err(error) => self.fail(&Error::Interrupted(format!("the reply could not be sent ({error})"))),
        }
    }

    fn end_with(mut self, kind: Kind) {
        self.session.outbox.push_signal(Header::new(kind, self.id));
        self.settled = true;
    }

    fn fail(mut self, error: &Error) {
        self.log(Some(error));
        self.session.push_error(Header::new(Kind::Failure, self.id), error);
        self.settled = true;
    }

    fn log(&mut self, error: Option<&Error>) {
        let Answering { who, log, .. } = &self.session.answering;
        match (self.logged_as.take(), error) {
            (Some(request), _) => log.ended(who, &request, error),
            // A node that passes a call on logs the denial itself, and knows whose it is.
            (None, Some(error @ Error::Denied(_))) if !self.session.answering.is_node() => {
                log.denied(
                    who,
                    std::fmt::from_fn(|f| f.write_str(&administrative::name(self.method))),
                    error,
                );
            }
            (None, _) => {}
        }
    }
}

impl Drop for PendingReply {
    fn drop(&mut self) {
        if !self.settled {
            let error = Error::Interrupted("the server gave up on the request".into());
            self.log(Some(&error));
            self.session.push_error(Header::new(Kind::Failure, self.id), &error);
        }
        self.session.end_call(self.id, self.cost);
    }
}
