//! A part of a task that is polled only when it has itself been woken.
//!
//! A connection's task also waits for several things that hardly ever happen. With thousands of connections, none of
//! them is in the processor's caches, and looking at each would cost more than the request does.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

pub(super) async fn branch<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    let bell = Arc::new(Bell { has_rung: true.into(), task: AtomicWaker::new() });
    let waker = Waker::from(bell.clone());
    poll_fn(|cx| {
        bell.task.register(cx.waker());
        match bell.has_rung.swap(false, AcqRel) {
            true => work.as_mut().poll(&mut Context::from_waker(&waker)),
            false => Poll::Pending,
        }
    })
    .await
}

struct Bell {
    has_rung: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.has_rung.swap(true, AcqRel) {
            self.task.wake();
        }
    }
}
