//! Gives up a member's keys when its program has hung, though its process still sends heartbeats.
//!
//! The program is *active* whenever it makes or polls a call of its worker's. Time spent waiting for input or for the store
//! does not count against it, since the watchdog wakes such a call, and is answered by a poll. A program that is not active
//! for its whole timeout leaves its group, just as one that is paused is removed. So no promise rests on this clock.
//!
//! A program that comes back was only slow. If every worker were as slow at the same event, that would go round the
//! group for ever. So for a while the default timeout is then twice as long as the program was away. Nor does the default
//! make a group's only worker leave, which would lose its work and free nothing.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anabranch_model::{Error, EventId, KeyRange, Result};
use anabranch_platform::Task;
use anabranch_wire::calls::control::{LeaveGroup, Membership, Share};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::transport::Hosts;
use crate::tuning::{LONGER_TIMEOUT_LASTS, NEVER, SHORTEST_DEFAULT_BATCH_TIMEOUT, WATCHDOG_CHECKS};
use crate::{StoredEvent, position};

#[derive(Clone, Copy)]
pub struct BatchTimeout {
    usual: Duration,
    is_default: bool,
}

impl BatchTimeout {
    /// A stage that has been given long transactions may take long over one event.
    pub fn new(given: Option<Duration>, transaction_timeout: Duration) -> Result<Self> {
        let default = transaction_timeout.saturating_mul(2).max(SHORTEST_DEFAULT_BATCH_TIMEOUT);
        match given.unwrap_or(default) {
            Duration::ZERO => {
                Err(Error::Invalid("a worker's timeout for a batch must be more than 0".into()))
            }
            usual => Ok(Self { usual: usual.min(NEVER), is_default: given.is_none() }),
        }
    }
}

type Shares = watch::Receiver<Result<Share>>;

pub struct Watchdog {
    pub activity: Arc<Activity>,
    _task: Task,
}

pub struct Activity {
    /// Since the last check.
    was_active: AtomicBool,
    waiting_call: AtomicWaker,
    member: Mutex<(Membership, Shares)>,
    /// The first and last events of the latest batch.
    batch: Mutex<Option<(EventId, EventId)>>,
}

impl Watchdog {
    pub fn start(hosts: &Arc<Hosts>, member: (Membership, Shares), timeout: BatchTimeout) -> Self {
        let activity = Arc::new(Activity {
            was_active: AtomicBool::new(false),
            waiting_call: AtomicWaker::new(),
            member: Mutex::new(member),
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

    pub fn on_rejoin(&self, member: (Membership, Shares)) {
        *self.member.lock() = member;
    }

    fn is_only_worker(&self) -> bool {
        let has_all =
            |share: &Share| share.wanted.is_empty() && position::keys(&share.position) == [KeyRange::ALL];
        self.member.lock().1.borrow().as_ref().is_ok_and(has_all)
    }

    /// Whether the program has been active since the last check.
    fn check(&self) -> bool {
        let was_active = self.was_active.swap(false, Relaxed);
        self.waiting_call.wake();
        was_active
    }
}

/// It counts checks and not time, so a pause of the whole process does not look like a hang.
async fn watch(hosts: Arc<Hosts>, activity: Arc<Activity>, BatchTimeout { usual, is_default }: BatchTimeout) {
    let (env, period) = (&hosts.env, usual / WATCHDOG_CHECKS);
    let (mut silence, mut longer, mut longer_until) = (Duration::ZERO, usual, env.now());
    let (mut has_hung, mut leaving) = (false, None);
    loop {
        env.sleep(period).await;
        if activity.check() {
            if leaving.take().is_some() && is_default {
                longer = NEVER.min(2 * (silence + period));
                longer_until = env.now() + NEVER.min(LONGER_TIMEOUT_LASTS * longer);
            }
            (silence, has_hung) = (Duration::ZERO, false);
            continue;
        }
        silence += period;
        if !has_hung && silence >= if env.now() < longer_until { longer } else { usual } {
            has_hung = true;
            report(&activity.member.lock().0, silence, *activity.batch.lock());
            env.count("worker_hung");
        }
        if has_hung && leaving.is_none() && !(is_default && activity.is_only_worker()) {
            let (hosts, member) = (hosts.clone(), activity.member.lock().0.clone());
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
        "{member} has neither written nor asked for a batch for {silence:.0?}, so it gives its keys to any other worker of \
         group {group}.{batch} Raise batch_timeout if it is only slow, or use `anabranch group skip` if an event is to blame"
    );
}
