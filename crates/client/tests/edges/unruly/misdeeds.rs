//! When and how an unruly program misbehaves.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use anabranch_client::Result;
use anabranch_platform::Env;
use futures::future::poll_fn;
use tokio::sync::Notify;

pub struct Misdeeds {
    pub env: Env,
    /// Cancels every call that is waiting, as a `select!` on a signal does.
    pub signal: Notify,
    pub is_calm: AtomicBool,
    pub is_over: AtomicBool,
}

impl Misdeeds {
    pub fn new(env: Env) -> Self {
        Self { env, signal: Notify::new(), is_calm: false.into(), is_over: false.into() }
    }

    pub fn one_in(&self, count: u64) -> bool {
        !self.is_calm.load(Relaxed) && self.env.random().is_multiple_of(count)
    }

    pub fn goes_on(&self) -> bool {
        !self.is_over.load(Relaxed)
    }

    /// Now and then it drops the call, before its first await or at any later one. It swallows any error.
    pub async fn call<T>(&self, one_in: u64, call: impl Future<Output = Result<T>>) -> Option<T> {
        let (is_doomed, mut call) = (self.one_in(one_in), pin!(call));
        let drops = || is_doomed && self.one_in(4);
        let limited = poll_fn(|context| match (!drops()).then(|| call.as_mut().poll(context)) {
            Some(Poll::Ready(result)) => Poll::Ready(result.ok()),
            Some(Poll::Pending) if !drops() => Poll::Pending,
            _ => Poll::Ready(None),
        });
        tokio::select! {
            biased;
            () = self.signal.notified() => None,
            result = self.env.timeout(Duration::from_secs(3), limited) => result.flatten(),
        }
    }

    /// Makes the call until it is seen to succeed.
    pub async fn insist<T>(&self, mut call: impl AsyncFnMut() -> Result<T>) -> T {
        for _ in 0..100 {
            if let Some(done) = self.call(2, call()).await {
                return done;
            }
        }
        call().await.unwrap()
    }
}
