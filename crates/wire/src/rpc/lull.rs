//! Leaves connections unread until the server wants what they bring.
//!
//! A request that is going to wait for a batch anyway may as well wait in its socket. Several then come in one read,
//! and all connections are read in one go, while the code and its data are in the processor's caches.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Its owner must [`Lull::end`] it soon after each [`Lull::begun`], for as long as the server runs.
#[derive(Default)]
pub struct Lull {
    /// Connections that have something to read.
    waiting: Mutex<Vec<Waker>>,
    begun: Notify,
}

impl Lull {
    /// Waits until some connection is being kept waiting.
    pub async fn begun(&self) {
        while self.waiting.lock().is_empty() {
            self.begun.notified().await;
        }
    }

    /// Lets those that are waiting read.
    pub fn end(&self) {
        self.waiting.lock().drain(..).for_each(Waker::wake);
    }

    /// Runs `read`, but passes on its wake-ups only when the lull ends.
    pub(super) async fn muffle<T>(self: Arc<Self>, read: impl Future<Output = T>) -> T {
        let mut read = pin!(read);
        poll_fn(|cx| {
            let muffled = Waker::from(Arc::new(Muffled { lull: self.clone(), task: cx.waker().clone() }));
            read.as_mut().poll(&mut Context::from_waker(&muffled))
        })
        .await
    }
}

struct Muffled {
    lull: Arc<Lull>,
    task: Waker,
}

impl Wake for Muffled {
    fn wake(self: Arc<Self>) {
        let mut waiting = self.lull.waiting.lock();
        waiting.push(self.task.clone());
        if waiting.len() == 1 {
            self.lull.begun.notify_one();
        }
    }
}
