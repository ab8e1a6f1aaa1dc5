//! Something that the cluster is asked for, by one call at a time however many requests want it.
//!
//! While it cannot be had, the last answer stands, so that producers and consumers go on without a controller.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::Result;
use anabranch_platform::{Env, Task};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::tuning::{CATCH_UP_PATIENCE, FRESH_FOR, REFRESH_PATIENCE, SHORTEST_REFRESH_INTERVAL, USABLE_FOR};

/// It is given the last answer.
type Ask<T> = Box<dyn Fn(Option<Arc<T>>) -> BoxFuture<'static, Result<T>> + Send + Sync>;

pub struct Cached<T> {
    env: Env,
    ask: Ask<T>,
    known: Arc<Mutex<Option<Arc<T>>>>,
    latest_call: Mutex<Option<Call<T>>>,
}

struct Call<T> {
    began: Instant,
    answer: Shared<Task<Result<Arc<T>>>>,
    has_ended: Arc<std::sync::OnceLock<()>>,
}

impl<T: Send + Sync + 'static> Cached<T> {
    pub fn new(
        env: &Env,
        ask: impl Fn(Option<Arc<T>>) -> BoxFuture<'static, Result<T>> + Send + Sync + 'static,
    ) -> Self {
        Self { env: env.clone(), ask: Box::new(ask), known: Arc::default(), latest_call: Mutex::default() }
    }

    /// It waits only if nothing is known.
    pub async fn recent(&self) -> Result<Arc<T>> {
        let known = self.known.lock().clone();
        match known {
            Some(known) => {
                drop(self.call_within(USABLE_FOR));
                Ok(known)
            }
            None => self.call_within(Duration::ZERO).1.await,
        }
    }

    /// As of a moment ago, unless the cluster is slow to answer.
    pub async fn fresh(&self) -> Result<Arc<T>> {
        if self.known.lock().is_some() {
            let (began, answer) = self.call_within(FRESH_FOR);
            let patience = (began + REFRESH_PATIENCE).saturating_duration_since(self.env.now());
            self.env.timeout(patience, answer).await;
        }
        self.recent().await
    }

    /// The answer to a call that begins after now. No earlier one stands in for it.
    pub async fn current(&self) -> Result<Arc<T>> {
        let earlier = self.latest_call.lock().as_ref().map(|call| (call.began, call.answer.clone()));
        if let Some((began, answer)) = earlier {
            answer.await.ok();
            if self.env.now() < began + SHORTEST_REFRESH_INTERVAL {
                self.env.sleep_until(began + SHORTEST_REFRESH_INTERVAL).await;
            }
        }
        self.call_within(Duration::ZERO).1.await
    }

    /// The answer to a call that has begun at this time or later. `None` if the cluster is slow to answer.
    pub async fn asked_since(&self, time: Instant) -> Option<Result<Arc<T>>> {
        loop {
            let (began, answer) = self.call_within(self.env.now() - time + Duration::from_nanos(1));
            let answer = match answer.peek() {
                Some(answer) => answer.clone(),
                None => {
                    self.env
                        .timeout(
                            (began + CATCH_UP_PATIENCE).saturating_duration_since(self.env.now()),
                            answer,
                        )
                        .await?
                }
            };
            if began >= time {
                return Some(answer);
            }
        }
    }

    pub fn is_unknown(&self) -> bool {
        self.known.lock().is_none()
    }

    pub fn asked_at(&self) -> Option<Instant> {
        self.latest_call.lock().as_ref().map(|call| call.began)
    }

    /// A call that is under way, or that began no longer ago than `age`.
    fn call_within(&self, age: Duration) -> (Instant, Shared<Task<Result<Arc<T>>>>) {
        let (mut latest, now) = (self.latest_call.lock(), self.env.now());
        latest.take_if(|call| call.has_ended.get().is_some() && now >= call.began + age);
        let call = latest.get_or_insert_with(|| {
            let (known, has_ended) = (self.known.clone(), Arc::new(std::sync::OnceLock::new()));
            let (answer, ended) = ((self.ask)(known.lock().clone()), has_ended.clone());
            let learn = async move {
                let answer = answer.await.map(Arc::new);
                if !answer.as_ref().is_err_and(|error| !error.is_refusal()) {
                    *known.lock() = answer.clone().ok();
                }
                ended.get_or_init(|| ());
                answer
            };
            Call { began: now, answer: self.env.spawn(learn).shared(), has_ended }
        });
        (call.began, call.answer.clone())
    }
}
