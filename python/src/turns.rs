//! Calls that take effect in the order in which they were made, whichever is waited for first.
//!
//! A call takes its place in a queue before any await. Whoever then has the object runs the calls that are ahead of its
//! own, so one whose task has yet to start is not overtaken, and holds up no one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{Mutex, mpsc, oneshot};

pub struct Turns<T> {
    queue: mpsc::UnboundedSender<Numbered<T>>,
    taken: AtomicU64,
    desk: Mutex<Desk<T>>,
}

struct Desk<T> {
    object: T,
    /// It stays here until it has ended, in case whoever is running it is cancelled.
    first: Option<Numbered<T>>,
    rest: mpsc::UnboundedReceiver<Numbered<T>>,
}

type Numbered<T> = (u64, Box<dyn Job<T>>);

trait Job<T>: Send {
    fn run<'a>(&'a mut self, object: &'a mut T) -> BoxFuture<'a, ()>;
}

struct Queued<F, R> {
    action: F,
    caller: Option<oneshot::Sender<R>>,
}

impl<T: Send, R: Send, F: Fn(&mut T) -> BoxFuture<'_, R> + Send> Job<T> for Queued<F, R> {
    fn run<'a>(&'a mut self, object: &'a mut T) -> BoxFuture<'a, ()> {
        let (action, caller) = ((self.action)(object), &mut self.caller);
        async move {
            let result = tokio::select! {
                biased;
                () = caller.as_mut().expect("a call ends once").closed() => return,
                result = action => result,
            };
            _ = caller.take().expect("a call ends once").send(result);
        }
        .boxed()
    }
}

impl<T: Send + 'static> Turns<T> {
    pub fn new(object: T) -> Arc<Self> {
        let (queue, rest) = mpsc::unbounded_channel();
        Arc::new(Self {
            queue,
            taken: AtomicU64::new(0),
            desk: Mutex::new(Desk { object, first: None, rest }),
        })
    }

    /// Queues a call. Dropping the future cancels it. The action may be dropped at any await, and begun again.
    pub fn take<R, F>(self: &Arc<Self>, action: F) -> impl Future<Output = R> + use<T, R, F>
    where
        R: Send + 'static,
        F: Fn(&mut T) -> BoxFuture<'_, R> + Send + 'static,
    {
        let (turns, (caller, mut answer)) = (self.clone(), oneshot::channel());
        let own = self.taken.fetch_add(1, Relaxed);
        _ = self.queue.send((own, Box::new(Queued { action, caller: Some(caller) })));
        async move {
            let mut desk = tokio::select! {
                biased;
                result = &mut answer => return result.expect("a call is answered unless it is cancelled"),
                desk = turns.desk.lock() => desk,
            };
            let Desk { object, first, rest } = &mut *desk;
            let mut has_yielded = false;
            loop {
                if let Ok(result) = answer.try_recv() {
                    return result;
                }
                let (number, job) =
                    first.get_or_insert_with(|| rest.try_recv().expect("this call is queued"));
                // A task that has just been cancelled must run once more to cancel its call.
                if *number != own && !std::mem::replace(&mut has_yielded, true) {
                    tokio::task::yield_now().await;
                }
                job.run(object).await;
                *first = None;
            }
        }
    }
}
