//! Lends a runtime's one thread more cores, but only while it needs them.
//!
//! A work-stealing runtime wakes a second thread whenever two tasks are ready, and a wake-up costs more than most tasks
//! do. Here one thread goes on scheduling every task. While the tasks together want most of a core, it has the long polls
//! made on other threads, and it makes one itself if those are all taken. So a node that fits in one core wakes no other
//! thread, and its main thread is without rest only once every helper is.
#![expect(clippy::disallowed_methods, reason = "this times real work")]

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;

/// Handing a poll over and back costs about a third of this.
const LONG_POLL: Duration = Duration::from_micros(60);
/// Helpers are used while the tasks take more than this share of one core.
const BUSY_SHARE: f64 = 0.7;
/// That is measured over this long. A shorter burst is cheaper to sit out, since what is urgent has its own thread.
const BUSY_SPAN: Duration = Duration::from_millis(50);

pub(crate) struct HelperThreads {
    free: Arc<Semaphore>,
    demand: Mutex<Demand>,
}

struct Demand {
    since: Instant,
    worked: Duration,
    was_busy: bool,
}

impl HelperThreads {
    pub fn new(count: usize) -> Arc<Self> {
        let demand = Demand { since: Instant::now(), worked: Duration::ZERO, was_busy: false };
        Arc::new(Self { free: Arc::new(Semaphore::new(count)), demand: demand.into() })
    }

    /// What it gives must be spawned as a task of its own.
    pub fn help_with(self: &Arc<Self>, task: BoxFuture<'static, ()>) -> impl Future<Output = ()> + use<> {
        Helped { helpers: self.clone(), place: Place::Here(task), waker: None, usual_poll: Duration::ZERO }
    }

    fn take_if_busy(&self) -> Option<OwnedSemaphorePermit> {
        self.demand.lock().was_busy.then(|| self.free.clone().try_acquire_owned().ok())?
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
    Away(JoinHandle<(Option<BoxFuture<'static, ()>>, Duration)>),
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
                    let Some(helper) = (*usual_poll >= LONG_POLL).then(|| helpers.take_if_busy()).flatten()
                    else {
                        break helpers.poll_timed(task, waker);
                    };
                    let mut task = std::mem::replace(task, std::future::pending().boxed());
                    let (helpers, waker) = (helpers.clone(), waker.clone());
                    *place = Place::Away(tokio::task::spawn_blocking(move || {
                        let (poll, took) = helpers.poll_timed(&mut task, &waker);
                        drop(helper);
                        (poll.is_pending().then_some(task), took)
                    }));
                }
                Place::Away(polled) => match ready!(polled.poll_unpin(cx)) {
                    Ok((Some(task), took)) => {
                        *place = Place::Here(task);
                        if noted.is_woken.load(SeqCst) {
                            waker.wake_by_ref();
                        }
                        break (Poll::Pending, took);
                    }
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Ok((None, _)) | Err(_) => return Poll::Ready(()),
                },
            }
        };
        *usual_poll = (*usual_poll * 3 + took) / 4;
        poll
    }
}
