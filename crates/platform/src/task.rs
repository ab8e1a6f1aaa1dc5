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
let name = std::any::type_name_of_val(&work);
        let (done, result) = oneshot::channel();
        let (run, cancel) = abortable(work.map(|output| done.send(output)));
        let mut run = run.map(drop).boxed();
        if !crate::xon!("X_POLL") { return (Self { result, cancel: Some(cancel) }, run); }
        let cpu = || std::time::Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap();
        (Self { result, cancel: Some(cancel) }, std::future::poll_fn(move |cx| { let t = cpu(); let p = run.poll_unpin(cx); let d = (cpu() - t).as_micros() as u64; if d > 600 { crate::xt2(format!("P{}", name.split('<').next().unwrap().replace("::{{closure}}", "").rsplit("::").next().unwrap().replace(' ', "")).leak(), 0, d); } p }).boxed())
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
