//! The one budget that pays for everything a client sends beyond its first tries.
//!
//! Whatever a client does about trouble, tens of thousands do at once. So every retry, enquiry, watch, ping, dial and
//! hedge costs tokens, which successes earn. Nothing resets the budget.
//!
//! Most of those messages are *optional*: they only make trouble end a little sooner. They stop when the savings have run
//! out, so a congested cluster gets little more than its first tries. The others are *essential*, since a request might
//! never end without them, and they can also draw on a small floor that time refills. A client whose requests all fail
//! therefore sends less than one whose requests succeed, however many of them are waiting.
//!
//! What proves to have been worth sending is refunded: a retry that is served, or a probe that is answered promptly.
//! So when trouble ends, the first success pays for the next try, and a backlog clears within a few round trips.
//!
//! When the floor has run out too, each purpose takes its turn, and within a purpose each container does. So lasting
//! trouble of one kind cannot keep the client from mending another.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::ContainerId;
use anabranch_platform::{Env, TokenBucket};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex as Queue, Notify, OwnedMutexGuard};

use crate::tuning::{
    DIAL_TOKENS, FLOOR_INTERVAL, FLOOR_OVERDRAFT, FLOOR_TOKENS, IDLE_SAVING_INTERVAL, PROMPT_PROBE_REFUND,
    SAVED_TOKENS, TOKENS_PER_SUCCESS,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    /// Of an append or a call. `None` stands for the controller.
    Retry(Option<ContainerId>),
    Resubscription(ContainerId),
    Enquiry,
    Watch,
    /// A ping on a connection, or a probe by datagram.
    Ping,
    /// A connection that no first try needs.
    Dial,
    /// A detour, a copy of a commit request, or a probe of that request's gateway.
    Hedge,
}

impl Purpose {
    fn tokens(self) -> f64 {
        if self == Self::Dial { DIAL_TOKENS } else { 1.0 }
    }

    /// The same for all containers.
    fn kind(self) -> Self {
        match self {
            Self::Retry(Some(_)) => Self::Retry(Some(ContainerId(0))),
            Self::Resubscription(_) => Self::Resubscription(ContainerId(0)),
            other => other,
        }
    }
}

/// All but the first are essential. Trouble that has just begun must not wait behind trouble that has lasted, so the last
/// two may overdraw the floor.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    Optional,
    Normal,
    /// The first reaction to new trouble.
    Fresh,
    /// The only watch, or a change of gateway. Without those the client might never hear of a move.
    Vital,
}

impl Priority {
    fn overdraft(self) -> Option<f64> {
        match self {
            Self::Optional => None,
            Self::Normal => Some(0.0),
            Self::Fresh => Some(FLOOR_OVERDRAFT / 2.0),
            Self::Vital => Some(FLOOR_OVERDRAFT),
        }
    }
}

pub struct Budget {
    env: Env,
    account: Mutex<Account>,
    earned: Notify,
    /// Each is first come, first served. A waiter passes that of its purpose, that of its kind, and the common one.
    queues: Mutex<FxHashMap<QueueId, Arc<Queue<()>>>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum QueueId {
    Purpose(Purpose),
    Kind(Purpose),
    Common,
}

struct Account {
    savings: TokenBucket,
    floor: TokenBucket,
    /// All that successes and refunds have ever added.
    earnings: f64,
}

/// Tokens that have been taken for something that has not been sent yet. They go back if it never is.
struct Reservation<'a>(&'a Budget, f64);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.account.lock().floor.put(self.1);
    }
}

impl Budget {
    pub fn new(env: &Env) -> Self {
        let account = Account {
            savings: TokenBucket::new(IDLE_SAVING_INTERVAL, SAVED_TOKENS),
            floor: TokenBucket::new(FLOOR_INTERVAL, FLOOR_TOKENS),
            earnings: 0.0,
        };
        Self { env: env.clone(), account: account.into(), earned: Notify::new(), queues: Mutex::default() }
    }

    pub fn on_success(&self) {
        self.earn(TOKENS_PER_SUCCESS, true);
    }

    pub fn refund(&self, purpose: Purpose) {
        match purpose {
            Purpose::Hedge => self.earn(PROMPT_PROBE_REFUND, true),
            // These may be served by a congested host, so the floor's tokens must not turn into savings.
            Purpose::Retry(_) | Purpose::Resubscription(_) => self.earn(purpose.tokens(), false),
            _ => self.earn(purpose.tokens(), true),
        }
    }

    /// For what is of use only at once.
    pub fn try_spend(&self, purpose: Purpose, priority: Priority) -> bool {
        let (Account { savings, floor, .. }, now) = (&mut *self.account.lock(), self.env.now());
        // One token is enough to begin with, or cheap requests would take each before a dial could be afforded.
        if priority.overdraft().is_some_and(|overdraft| floor.tokens(now) + overdraft >= 1.0) {
            floor.take(purpose.tokens(), now);
            return true;
        }
        savings.try_take(purpose.tokens(), now)
    }

    /// Waits until something essential can be afforded.
    pub async fn spend(&self, purpose: Purpose, priority: Priority) {
        assert!(priority != Priority::Optional, "only what is essential waits for the floor");
        if !self.try_spend(purpose, priority) {
            Box::pin(self.spend_in_turn(purpose)).await;
        }
    }

    /// For a check that is optional now, and essential if it is still wanted at `essential_at`.
    pub async fn spend_by(&self, purpose: Purpose, essential_at: Instant, then: Priority) {
        if !self.try_spend(purpose, Priority::Optional) {
            self.env.sleep_until(essential_at).await;
            self.spend(purpose, then).await;
        }
    }

    /// The first in the queue takes its tokens at once and then waits for them to be earned, so that those who overdraw
    /// cannot starve it. While they keep the floor in debt, the queue gets about half of it.
    async fn spend_in_turn(&self, purpose: Purpose) {
        self.env.count("client_budget_exhausted");
        let _own_turn = self.turn_in(QueueId::Purpose(purpose)).await;
        let _kinds_turn = self.turn_in(QueueId::Kind(purpose.kind())).await;
        let _turn = self.turn_in(QueueId::Common).await;
        let (debt, earnings) = {
            let (Account { floor, earnings, .. }, now) = (&mut *self.account.lock(), self.env.now());
            floor.take(purpose.tokens(), now);
            ((-floor.tokens(now)).clamp(0.0, 2.0 * purpose.tokens()), *earnings)
        };
        let mut reservation = Reservation(self, purpose.tokens());
        let repaid = async {
            loop {
                let earned = self.earned.notified();
                if self.account.lock().earnings >= earnings + debt.min(purpose.tokens()) {
                    return;
                }
                earned.await;
            }
        };
        let jitter = 1.0 + self.env.random_fraction() / 4.0;
        let wait = FLOOR_INTERVAL.mul_f64(debt * jitter);
        if self.env.timeout(wait, repaid).await.is_none() {
            // A client that waits for the floor is not idle, and saves nothing meanwhile.
            self.account.lock().savings.take(wait.div_duration_f64(IDLE_SAVING_INTERVAL), self.env.now());
        }
        reservation.1 = 0.0;
    }

    async fn turn_in(&self, id: QueueId) -> OwnedMutexGuard<()> {
        let queue = self.queues.lock().entry(id).or_default().clone();
        queue.lock_owned().await
    }

    /// A debt to the floor is repaid before anything is saved.
    fn earn(&self, tokens: f64, may_save: bool) {
        let mut account = self.account.lock();
        match may_save && account.floor.tokens(self.env.now()) >= 0.0 {
            true => account.savings.put(tokens),
            false => account.floor.put(tokens),
        }
        account.earnings += tokens;
        drop(account);
        self.earned.notify_waiters();
    }
}

/// Between two thirds of a pause and all of it, so that clients which met trouble together do not return together.
pub fn jittered(pause: Duration, env: &Env) -> Duration {
    pause.mul_f64(1.0 - env.random_fraction() / 3.0)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use anabranch_world::World;
    use futures::future::join_all;

    use super::*;
    use crate::testing::SECOND;

    const RETRY: Purpose = Purpose::Retry(Some(ContainerId(1)));

    fn exhausted(env: &Env) -> Budget {
        let budget = Budget::new(env);
        while budget.try_spend(RETRY, Priority::Normal) {}
        budget
    }

    async fn spend_for_ever(budget: &Budget, purpose: Purpose, priority: Priority, sent: &Cell<u32>) {
        loop {
            budget.spend(purpose, priority).await;
            sent.set(sent.get() + 1);
        }
    }

    #[test]
    fn any_number_of_failing_requests_get_the_burst_and_then_only_the_floor() {
        World::run(0, async |world| {
            let (env, sent) = (world.env(), Cell::new(0));
            let budget = Budget::new(&env);
            let retries = (0..1000).map(|index| {
                let priority = if index % 2 == 0 { Priority::Normal } else { Priority::Fresh };
                spend_for_ever(&budget, Purpose::Retry(Some(ContainerId(index % 80))), priority, &sent)
            });
            let watches = async {
                loop {
                    sent.set(sent.get() + u32::from(budget.try_spend(Purpose::Watch, Priority::Vital)));
                    env.sleep(SECOND / 100).await;
                }
            };
            env.timeout(100 * SECOND, futures::future::join(join_all(retries), watches)).await;
            assert!((200..=10 + 25 + 8 + 8 + 200).contains(&sent.get()), "{sent:?}");
        });
    }

    #[test]
    fn what_is_optional_gets_nothing_from_the_floor_or_from_refunded_retries() {
        World::run(0, async |world| {
            let (budget, mut sent) = (Budget::new(&world.env()), 0);
            for _ in 0..200 {
                budget.spend(RETRY, Priority::Normal).await;
                budget.refund(RETRY);
                world.sleep(SECOND / 2).await;
                sent += u32::from(budget.try_spend(Purpose::Enquiry, Priority::Optional));
            }
            assert_eq!(sent, 10 + 24);
        });
    }

    #[test]
    fn eight_successes_earn_a_retry() {
        World::run(0, async |world| {
            let budget = exhausted(&world.env());
            let earn = |_: &u32| {
                budget.on_success();
                budget.try_spend(RETRY, Priority::Normal)
            };
            assert_eq!(Vec::from_iter((1..=24).filter(earn)), [8, 16, 24]);
        });
    }

    #[test]
    fn a_backlog_of_retries_that_are_served_does_not_wait_for_the_floor() {
        World::run(0, async |world| {
            let budget = exhausted(&world.env());
            join_all((0..100).map(async |_| {
                budget.spend(RETRY, Priority::Normal).await;
                world.sleep(SECOND / 1000).await;
                budget.refund(RETRY);
            }))
            .await;
            assert!(world.elapsed() < SECOND, "{:?}", world.elapsed());
        });
    }

    #[test]
    fn a_crowd_that_waits_for_one_container_starves_no_other_container_and_no_other_purpose() {
        for other in [Purpose::Retry(Some(ContainerId(2))), Purpose::Dial] {
            World::run(0, async |world| {
                let (budget, sent) = (exhausted(&world.env()), Cell::new(0));
                let crowd = (0..1000).map(|_| spend_for_ever(&budget, RETRY, Priority::Normal, &sent));
                let late_comer = async {
                    world.sleep(SECOND).await;
                    budget.spend(other, Priority::Normal).await;
                };
                tokio::select! {
                    biased;
                    _ = join_all(crowd) => {}
                    () = late_comer => {}
                }
                assert!(world.elapsed() < 4 * SECOND, "{:?}", world.elapsed());
            });
        }
    }
}
