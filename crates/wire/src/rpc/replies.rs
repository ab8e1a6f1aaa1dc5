//! Replies as a caller awaits them. Each keeps its peer, and so its connection, alive.

use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use anabranch_model::{Error, Result, codec};
use bytes::Bytes;
use futures::{FutureExt, Stream};
use tokio::sync::{mpsc, oneshot};

use super::connection::Connection;
use super::frame::{CallId, Frame, Kind};
use super::{Call, Peer};

pub(super) struct ReplyFrame {
    _peer: Peer,
    frame: oneshot::Receiver<Result<Frame>>,
}

impl ReplyFrame {
    pub fn new(peer: Peer, frame: oneshot::Receiver<Result<Frame>>) -> Self {
        Self { _peer: peer, frame }
    }
}

impl Future for ReplyFrame {
    type Output = Result<Frame>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let shut_down = |_| Err(Error::Interrupted("the connection was shut down".into()));
        self.frame.poll_unpin(cx).map(|frame| frame.unwrap_or_else(shut_down))
    }
}

/// A call's reply and its body, when they come.
pub struct Reply<C> {
    frame: ReplyFrame,
    call: PhantomData<fn() -> C>,
}

impl<C> Reply<C> {
    pub(super) fn new(frame: ReplyFrame) -> Self {
        Self { frame, call: PhantomData }
    }
}

impl<C: Call> Future for Reply<C> {
    type Output = Result<(C::Reply, Bytes)>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.frame.poll_unpin(cx).map(|frame| parse_reply::<C>(frame?))
    }
}

/// A stream of replies and their bodies. An error is its last item. Dropping it tells the server to stop.
pub struct Replies<C> {
    _peer: Peer,
    connection: Arc<Connection>,
    id: CallId,
    frames: mpsc::UnboundedReceiver<Result<Frame>>,
    window_bytes: u32,
    /// Read, but not yet given back to the server as credit.
    owed_bytes: u32,
    call: PhantomData<fn() -> C>,
}

impl<C> Replies<C> {
    pub(super) fn new(
        peer: Peer,
        connection: Arc<Connection>,
        id: CallId,
        frames: mpsc::UnboundedReceiver<Result<Frame>>,
        window_bytes: u32,
    ) -> Self {
        Self { _peer: peer, connection, id, frames, window_bytes, owed_bytes: 0, call: PhantomData }
    }
}

impl<C: Call> Stream for Replies<C> {
    type Item = Result<(C::Reply, Bytes)>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let frame = match ready!(self.frames.poll_recv(cx)) {
            Some(Ok(frame)) if frame.header.kind == Kind::Reply => frame,
            Some(Err(error)) => return Poll::Ready(Some(Err(error))),
            Some(Ok(_)) | None => return Poll::Ready(None),
        };
        self.owed_bytes += frame.bytes() as u32;
        if self.owed_bytes >= self.window_bytes / 2 {
            let credit_bytes = std::mem::take(&mut self.owed_bytes);
            self.connection.give_credit(self.id, credit_bytes);
        }
        let reply = parse_reply::<C>(frame);
        if reply.is_err() {
            // Going on would leave a gap.
            self.connection.cancel(self.id);
            self.frames = mpsc::unbounded_channel().1;
        }
        Poll::Ready(Some(reply))
    }
}

impl<C> Drop for Replies<C> {
    fn drop(&mut self) {
        self.connection.cancel(self.id);
    }
}

fn parse_reply<C: Call>(frame: Frame) -> Result<(C::Reply, Bytes)> {
    let unreadable = |error| Error::Interrupted(format!("the reply was unreadable ({error})"));
    Ok((codec::decode(&frame.head).map_err(unreadable)?, frame.body))
}
