//! Gives a segment's events, a delivery at a time, wherever its container is. How they reach the client is a front end's affair.

mod delivery;
mod delivery_pacer;
mod local;
mod reader_budget;
mod relayed;
mod unsent;

use anabranch_model::{Error, Result};
use anabranch_wire::calls::events::Delivery;
use bytes::Bytes;

use self::local::LocalRead;
pub(super) use self::local::ReadContext;
use self::relayed::RelayedRead;
use super::authorize::{Authorized, HeldRight, Read};
use super::find::while_open;
use crate::route::{Owner, Router};

pub(crate) struct Reader<'a> {
    source: Source<'a>,
    right: HeldRight,
}

enum Source<'a> {
    Local(LocalRead<'a>),
    Relayed(RelayedRead),
}

impl<'a> Reader<'a> {
    pub(super) async fn open(
        context: &'a ReadContext,
        router: &Router,
        read: Authorized<Read>,
    ) -> Result<Self> {
        let (Read { request, client }, right) = read.into_parts();
        router.containers.await_open_buffer(request.container).await;
        let source = match router.owner(request.container, request.no_relay)? {
            Owner::Local(container) => {
                let open = LocalRead::open(context, &container, client.unwrap_or_default(), request);
                Source::Local(while_open(&container, open).await?)
            }
            Owner::Remote(owner) => Source::Relayed(RelayedRead::new(owner, client, request)),
        };
        Ok(Self { source, right })
    }

    /// Waits for events, and only then asks how many bytes the client has room for. It gives the events in parts, which may
    /// each keep a whole buffer of the log in memory.
    pub async fn next(&mut self, room_bytes: impl Fn() -> u64) -> Result<Option<(Delivery, Vec<Bytes>)>> {
        match &mut self.source {
            Source::Local(read) => read.next(&self.right, room_bytes).await.map(Some),
            Source::Relayed(read) => read.next(&self.right).await,
        }
    }

    /// Whether the last delivery has ended the read.
    pub fn is_finished(&self) -> bool {
        match &self.source {
            Source::Local(read) => read.is_finished,
            Source::Relayed(read) => read.is_finished,
        }
    }

    /// Lets events gather, if the last delivery has caught up with them.
    pub async fn linger(&mut self) {
        if let Source::Local(read) = &self.source {
            read.linger().await;
        }
    }

    /// Leaves another host unless the client `has_room`, so that nothing is kept here for one that never reads. Gives whether
    /// that host goes on sending.
    pub fn reads_ahead_if(&mut self, has_room: impl FnOnce() -> bool) -> bool {
        let Source::Relayed(read) = &mut self.source else { return false };
        read.subscription.take_if(|_| !has_room()).is_none()
    }

    /// Ends once the container has left this host. Whoever keeps a reader for long must then drop it, and so the container.
    pub fn moved(&self) -> impl Future<Output = Error> + use<> {
        let container = match &self.source {
            Source::Local(read) => Some(read.container.clone()),
            Source::Relayed(_) => None,
        };
        async move {
            let Some(container) = container else { return std::future::pending().await };
            container.closed().await;
            Error::NotOwner(container.id)
        }
    }
}
