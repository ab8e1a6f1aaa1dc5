//! Lends a runtime's one thread more cores, but only while it needs them.
//!
//! A work-stealing runtime wakes a second thread whenever two tasks are ready, and a wake-up costs more than most tasks
//! do. Here one thread goes on scheduling every task. While the tasks together want most of a core, it has the long polls
//! made on other threads, and it makes one itself if those are all taken. So a node that fits in one core wakes no other
//! thread, and its main thread is without rest only once every helper is.
#![expect(clippy::disallowed_methods, reason = "this times real work")]

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::MAIN_THREAD;

/// Handing a poll over and back costs about a third of this.
const LONG_POLL: Duration = Duration::from_micros(60);
/// A task is away for about this much longer than its poll takes, since two threads must wake.
const LONG_POLL_WITHOUT_NAPS: Duration = Duration::from_micros(250);
/// Helpers are used while the tasks take more than this share of one core.
const BUSY_SHARE: f64 = 0.7;
/// That is measured over this long. A shorter burst is cheaper to sit out, since what is urgent has its own thread.
const BUSY_SPAN: Duration = Duration::from_millis(50);

/// Its thread ends when this is dropped.
type Helper = mpsc::Sender<Box<dyn FnOnce() + Send>>;

/// The allocator keeps about 100 MB for each busy thread. So their number is fixed, and the last to finish is the next to work.
pub(crate) struct HelperThreads {
    free: Mutex<Vec<Helper>>,
    demand: Mutex<Demand>,
}

struct Demand {
    since: Instant,
    worked: Duration,
    was_busy: bool,
}

impl HelperThreads {
    pub fn start(count: usize) -> io::Result<Arc<Self>> {
        let start = |_| {
            let ((helper, jobs), runtime): ((Helper, _), _) = (mpsc::channel(), Handle::current());
            // Only `block_on` gives a poll the budget that makes a task yield though it is always ready.
            let work = move || jobs.into_iter().for_each(|job| runtime.block_on(async { job() }));
            std::thread::Builder::new().name("helper".into()).spawn(work).map(|_| helper)
        };
        let free = Mutex::new((0..count).map(start).collect::<io::Result<_>>()?);
        let demand = Demand { since: Instant::now(), worked: Duration::ZERO, was_busy: false };
        Ok(Arc::new(Self { free, demand: demand.into() }))
    }

    /// What it gives must be spawned as a task of its own.
    pub fn help_with(self: &Arc<Self>, task: BoxFuture<'static, ()>) -> impl Future<Output = ()> + use<> {
        Helped { helpers: self.clone(), place: Place::Here(task), waker: None, usual_poll: Duration::ZERO }
    }

    fn take_if_busy(&self) -> Option<Helper> {
        self.demand.lock().was_busy.then(|| self.free.lock().pop())?
    }

    fn poll_timed(&self, task: &mut BoxFuture<'static, ()>, waker: &Waker) -> (Poll<()>, Duration) {
        let began = Instant::now();
        let poll = task.poll_unpin(&mut Context::from_waker(waker));
        let (now, mut demand) = (Instant::now(), self.demand.lock());
        demand.worked += now - began;
        if now >= demand.since + BUSY_SPAN {
            let was_busy = demand.worked > (now - demand.since).mul_f64(BUSY_SHARE);
            *demand = Demand { since: now, worked: Duration::ZERO, was_busy };
        }
        (poll, now - began)
    }
}

/// Work that cannot wait for a nap cannot wait for a hand-over either.
fn is_long(poll: Duration) -> bool {
    poll >= LONG_POLL_WITHOUT_NAPS || (poll >= LONG_POLL && MAIN_THREAD.may_nap(Instant::now()))
}

struct Helped {
    helpers: Arc<HelperThreads>,
    place: Place,
    /// The same for every poll, wherever that is made.
    waker: Option<(Arc<NotingWaker>, Waker)>,
    usual_poll: Duration,
}

enum Place {
    Here(BoxFuture<'static, ()>),
    /// The helper gives the task back, unless that has ended.
    Away(oneshot::Receiver<(Option<BoxFuture<'static, ()>>, Duration)>),
}

/// Tells a wake-up of the task from the helper's word that it has finished, which needs no further poll.
struct NotingWaker {
    is_woken: AtomicBool,
    task: Waker,
}

impl Wake for NotingWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.is_woken.store(true, SeqCst);
        self.task.wake_by_ref();
    }
}

impl Future for Helped {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let Self { helpers, place, waker, usual_poll } = &mut *self;
        let (noted, waker) = waker.get_or_insert_with(|| {
            let noted = Arc::new(NotingWaker { is_woken: false.into(), task: cx.waker().clone() });
            (noted.clone(), noted.into())
        });
        let (poll, took) = loop {
            match place {
                Place::Here(task) => {
                    noted.is_woken.store(false, SeqCst);
                    let Some(helper) = is_long(*usual_poll).then(|| helpers.take_if_busy()).flatten() else {
                        break helpers.poll_timed(task, waker);
                    };
                    let mut task = std::mem::replace(task, std::future::pending().boxed());
                    let (helpers, waker) = (helpers.clone(), waker.clone());
                    let ((done, polled), freed) = (oneshot::channel(), helper.clone());
                    _ = helper.send(Box::new(move || {
                        let (poll, took) = helpers.poll_timed(&mut task, &waker);
                        helpers.free.lock().push(freed);
                        _ = done.send((poll.is_pending().then_some(task), took));
                    }));
                    *place = Place::Away(polled);
                }
                Place::Away(polled) => match ready!(polled.poll_unpin(cx)) {
                    Ok((Some(task), took)) => {
                        *place = Place::Here(task);
                        if noted.is_woken.load(SeqCst) {
                            waker.wake_by_ref();
                        }
                        break (Poll::Pending, took);
                    }
                    Ok((None, _)) | Err(_) => return Poll::Ready(()),
                },
            }
        };
        *usual_poll = (*usual_poll * 3 + took) / 4;
        poll
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_task_that_is_always_ready_has_to_yield_on_a_helper_too() {
        let helper = HelperThreads::start(1).unwrap().free.lock().pop().unwrap();
        let steps = async {
            for _ in 0..10_000 {
                tokio::task::coop::consume_budget().await;
            }
        };
        let (done, polled) = oneshot::channel();
        helper.send(Box::new(move || _ = done.send(steps.now_or_never()))).unwrap();
        assert_eq!(polled.await, Ok(None), "it took all its steps in one poll");
    }
}
