//! Tasks that end with their owner.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{AbortHandle, BoxFuture, abortable};
use tokio::sync::oneshot;

/// Work that runs in the background until it is done or this is dropped. Await it for its result.
#[must_use = "a task is cancelled when dropped; keep it or detach it"]
pub struct Task<T = ()> {
    result: oneshot::Receiver<T>,
    cancel: Option<AbortHandle>,
}

impl<T: Send + 'static> Task<T> {
    pub(crate) fn wrap(work: impl Future<Output = T> + Send + 'static) -> (Self, BoxFuture<'static, ()>) {
        let (done, result) = oneshot::channel();
        let (run, cancel) = abortable(work.map(|output| done.send(output)));
        (Self { result, cancel: Some(cancel) }, run.map(drop).boxed())
    }

    /// Lets the work run on without an owner. It must end by itself.
    pub fn detach(mut self) {
        self.cancel = None;
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<T> {
        self.result.poll_unpin(cx).map(|result| result.expect("the awaited task panicked"))
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if let Some(cancel) = &self.cancel {
            cancel.abort();
        }
    }
}
