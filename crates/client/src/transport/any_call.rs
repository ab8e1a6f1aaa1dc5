//! A call to the controller with its type erased, so that its retries are compiled once and not for each kind of call.

use anabranch_model::Result;
use anabranch_wire::rpc::{Call, Peer};
use futures::TryFutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::Wait;

pub(super) trait AnyCall: Sync {
    /// Sends it at once. The future succeeds once the reply has been kept.
    fn send(&self, peer: &Peer, wait: Wait) -> BoxFuture<'_, Result<()>>;
}

pub(super) struct PendingCall<'a, C: Call> {
    request: &'a C,
    reply: Mutex<Option<C::Reply>>,
}

impl<'a, C: Call> PendingCall<'a, C> {
    pub fn new(request: &'a C) -> Self {
        Self { request, reply: Mutex::new(None) }
    }

    pub fn into_reply(self) -> C::Reply {
        self.reply.into_inner().expect("a call that has succeeded has a reply")
    }
}

impl<C: Call + Sync> AnyCall for PendingCall<'_, C> {
    fn send(&self, peer: &Peer, wait: Wait) -> BoxFuture<'_, Result<()>> {
        let call = if wait == Wait::Suspicious { Peer::call_with } else { Peer::call_deferrable };
        Box::pin(call(peer, self.request, &[]).map_ok(|(reply, _)| *self.reply.lock() = Some(reply)))
    }
}
