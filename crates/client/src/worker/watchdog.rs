//! Gives up a member's keys when its program has hung, though its process still sends heartbeats.
//!
//! The program is *active* whenever it makes or polls a call of its worker's. Time spent waiting for input or for the store
//! does not count against it, since the watchdog wakes such a call, and is answered by a poll. A program that is not active
//! for its whole timeout leaves its group, just as one that is paused is removed. So no promise rests on this clock.
//!
//! A program that comes back was only slow. If every worker were as slow at the same event, that would go round the
//! group for ever. So for a while the default timeout is then twice as long as the program was away.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anabranch_model::{Error, EventId, Result};
use anabranch_platform::Task;
use anabranch_wire::calls::control::{LeaveGroup, Membership};
use futures::task::AtomicWaker;
use parking_lot::Mutex;

use crate::StoredEvent;
use crate::transport::Hosts;
use crate::tuning::{LONGER_TIMEOUT_LASTS, NEVER, SHORTEST_DEFAULT_BATCH_TIMEOUT, WATCHDOG_CHECKS};

#[derive(Clone, Copy)]
pub struct BatchTimeout {
    usual: Duration,
    may_grow: bool,
}

impl BatchTimeout {
    /// A stage that has been given long transactions may take long over one event.
    pub fn new(given: Option<Duration>, transaction_timeout: Duration) -> Result<Self> {
        let default = transaction_timeout.saturating_mul(2).max(SHORTEST_DEFAULT_BATCH_TIMEOUT);
        match given.unwrap_or(default) {
            Duration::ZERO => {
                Err(Error::Invalid("a worker's timeout for a batch must be more than 0".into()))
            }
            usual => Ok(Self { usual: usual.min(NEVER), may_grow: given.is_none() }),
        }
    }
}

pub struct Watchdog {
    pub activity: Arc<Activity>,
    _task: Task,
}

pub struct Activity {
    /// Since the last check.
    was_active: AtomicBool,
    waiting_call: AtomicWaker,
    membership: Mutex<Membership>,
    /// The first and last events of the latest batch.
    batch: Mutex<Option<(EventId, EventId)>>,
}

impl Watchdog {
    pub fn start(hosts: &Arc<Hosts>, membership: &Membership, timeout: BatchTimeout) -> Self {
        let activity = Arc::new(Activity {
            was_active: AtomicBool::new(false),
            waiting_call: AtomicWaker::new(),
            membership: Mutex::new(membership.clone()),
            batch: Mutex::default(),
        });
        Self { activity: activity.clone(), _task: hosts.env.spawn(watch(hosts.clone(), activity, timeout)) }
    }
}

impl Activity {
    pub fn note(&self) {
        self.was_active.store(true, Relaxed);
    }

    /// For any call that may wait.
    pub async fn during<T>(self: Arc<Self>, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        poll_fn(|context| {
            let polled = call.as_mut().poll(context);
            if polled.is_pending() {
                self.waiting_call.register(context.waker());
            }
            self.note();
            polled
        })
        .await
    }

    pub fn on_batch(&self, events: &[StoredEvent]) {
        *self.batch.lock() = events.first().zip(events.last()).map(|(first, last)| (first.id(), last.id()));
    }

    pub fn on_rejoin(&self, membership: &Membership) {
        *self.membership.lock() = membership.clone();
    }

    /// Whether the program has been active since the last check.
    fn check(&self) -> bool {
        let was_active = self.was_active.swap(false, Relaxed);
        self.waiting_call.wake();
        was_active
    }
}

/// It counts checks and not time, so a pause of the whole process does not look like a hang.
async fn watch(hosts: Arc<Hosts>, activity: Arc<Activity>, BatchTimeout { usual, may_grow }: BatchTimeout) {
    let (env, period) = (&hosts.env, usual / WATCHDOG_CHECKS);
    let (mut silence, mut longer, mut longer_until) = (Duration::ZERO, usual, env.now());
    let mut leaving = None;
    loop {
        env.sleep(period).await;
        if activity.check() {
            if leaving.take().is_some() && may_grow {
                longer = NEVER.min(2 * (silence + period));
                longer_until = env.now() + NEVER.min(LONGER_TIMEOUT_LASTS * longer);
            }
            silence = Duration::ZERO;
            continue;
        }
        silence += period;
        if leaving.is_none() && silence >= if env.now() < longer_until { longer } else { usual } {
            let (hosts, member) = (hosts.clone(), activity.membership.lock().clone());
            report(&member, silence, *activity.batch.lock());
            env.count("worker_hung");
            leaving = Some(env.spawn(leave(hosts, member)));
        }
    }
}

async fn leave(hosts: Arc<Hosts>, member: Membership) {
    let request = LeaveGroup { member };
    while hosts.call_until_write_deadline(&request).await.is_err_and(|error| !error.is_refusal()) {
        hosts.env.sleep(hosts.settings.patience).await;
    }
}

fn report(
    Membership { group, member, .. }: &Membership,
    silence: Duration,
    batch: Option<(EventId, EventId)>,
) {
    let batch = match batch {
        Some((first, last)) if first == last => format!(" Its last batch had the event {first}."),
        Some((first, last)) => format!(" Its last batch had the events from {first} to {last}."),
        None => String::new(),
    };
    tracing::error!(
        "{member} has neither written nor asked for a batch for {silence:.0?}, so it gives its keys to the other workers of \
         group {group}.{batch} Raise batch_timeout if it is only slow, or use `anabranch group skip` if an event is to blame"
    );
}
