//! Calls that take effect in the order in which they were made, whichever is waited for first.
//!
//! A call takes its place in a queue before any await. Whoever then has the object runs the calls that are ahead of its
//! own, so one whose task has yet to start is not overtaken, and holds up no one.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{Mutex, mpsc, oneshot};

pub struct Turns<T> {
    queue: mpsc::UnboundedSender<Box<dyn Job<T>>>,
    desk: Mutex<Desk<T>>,
}

struct Desk<T> {
    object: T,
    /// It stays here until it has ended, in case whoever is running it is cancelled.
    first: Option<Box<dyn Job<T>>>,
    rest: mpsc::UnboundedReceiver<Box<dyn Job<T>>>,
}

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
        Arc::new(Self { queue, desk: Mutex::new(Desk { object, first: None, rest }) })
    }

    /// Queues a call. Dropping the future cancels it. The action may be dropped at any await, and begun again.
    pub fn take<R, F>(self: &Arc<Self>, action: F) -> impl Future<Output = R> + use<T, R, F>
    where
        R: Send + 'static,
        F: Fn(&mut T) -> BoxFuture<'_, R> + Send + 'static,
    {
        let (turns, (caller, mut answer)) = (self.clone(), oneshot::channel());
        _ = self.queue.send(Box::new(Queued { action, caller: Some(caller) }));
        async move {
            let mut desk = tokio::select! {
                biased;
                result = &mut answer => return result.expect("a call is answered unless it is cancelled"),
                desk = turns.desk.lock() => desk,
            };
            let Desk { object, first, rest } = &mut *desk;
            loop {
                if let Ok(result) = answer.try_recv() {
                    return result;
                }
                first.get_or_insert_with(|| rest.try_recv().expect("this call is queued")).run(object).await;
                *first = None;
            }
        }
    }
}
