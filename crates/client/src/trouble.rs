//! Whether the store may have failed some of the application's code, by an outage, a missing stream or the like.
//!
//! That code may wrap an error in a type of its own, reduce it to text, or stop waiting by a timeout of its own. So trouble
//! is noted where a wait ends, both for the task that was waiting and for its whole client.
//!
//! An *answer*, such as that a stream is missing, concerns only whoever asked. Another task's code is taken to have failed
//! by it only if its error quotes it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{AbortReason, Error, Result};
use anabranch_platform::Env;
use futures::FutureExt;
use parking_lot::Mutex;

use crate::tuning::{ANSWERS_KEPT, SHORTEST_TIMEOUT};

tokio::task_local! {
    static OF_TASK: Arc<Troubles>;
}

/// The latest trouble of a client, or of one task's work.
pub struct Troubles {
    env: Env,
    latest: Mutex<Option<(Instant, Error)>>,
    /// Each is here once, and the latest is first.
    answers: Mutex<VecDeque<(Instant, Error)>>,
}

/// A wait for the store. One that is dropped before its end is trouble too, unless it was short.
pub struct StoreWait([Option<(Arc<Troubles>, Instant)>; 2]);

/// Whether it says nothing against what was asked, so that no event can be to blame.
#[doc(hidden)]
pub fn is_trouble(error: &Error) -> bool {
    use Error::*;
    !matches!(
        error,
        Invalid(_)
            | Malformed(_)
            | TooLarge { .. }
            | StreamExists(_)
            | InUse(_)
            | Truncated { .. }
            | Closed(_)
    )
}

/// Whether it is a sound store's word on one request, which says nothing of any other.
#[doc(hidden)]
pub fn is_answer(error: &Error) -> bool {
    use Error::*;
    matches!(
        error,
        NotFound(_)
            | UnknownStream(_)
            | Replaced { .. }
            | WriterForgotten
            | Superseded
            | Denied(_)
            | Aborted { reason: AbortReason::Requested | AbortReason::MemberReplaced, .. }
    )
}

/// Also gives the latest trouble that `work` has met in its own task.
pub fn during<T, F: Future<Output = T>>(env: Env, work: F) -> impl Future<Output = (T, Option<Error>)> {
    let latest = |troubles: &Arc<Troubles>| {
        Some(troubles.latest.lock().take().or_else(|| troubles.answers.lock().pop_front())?.1)
    };
    OF_TASK.scope(Troubles::new(env), work.map(move |done| (done, OF_TASK.with(latest))))
}

impl Troubles {
    pub fn new(env: Env) -> Arc<Self> {
        Arc::new(Self { env, latest: Mutex::default(), answers: Mutex::default() })
    }

    /// Any that may have failed code which began at `time`, and whose error says `reason`.
    pub fn since(&self, time: Instant, reason: &str) -> Option<Error> {
        let recent = |(at, error): &(Instant, Error)| (*at >= time).then(|| error.clone());
        let is_quoted = |it: &Error| reason.contains(&it.to_string()) || reason.contains(&format!("{it:?}"));
        let latest = self.latest.lock().as_ref().and_then(recent);
        latest.or_else(|| self.answers.lock().iter().map_while(recent).find(is_quoted))
    }

    fn add(&self, error: &Error) {
        if is_answer(error) {
            let mut answers = self.answers.lock();
            answers.retain(|(_, earlier)| earlier != error);
            answers.push_front((self.env.now(), error.clone()));
            answers.truncate(ANSWERS_KEPT);
        } else {
            *self.latest.lock() = Some((self.env.now(), error.clone()));
        }
    }

    pub fn begin_wait(self: &Arc<Self>) -> StoreWait {
        StoreWait::new(Some(self.clone()))
    }

    /// For a call that has failed for good.
    pub fn note(self: &Arc<Self>, error: &Error) {
        self.begin_wait().note(error);
    }
}

impl StoreWait {
    /// For a wait that other tasks may give up as a matter of course, such as for a stream's next event.
    pub fn of_task() -> Self {
        Self::new(None)
    }

    fn new(of_client: Option<Arc<Troubles>>) -> Self {
        let timed = |troubles: Arc<Troubles>| {
            let now = troubles.env.now();
            (troubles, now)
        };
        Self([of_client, OF_TASK.try_with(Arc::clone).ok()].map(|it| it.map(timed)))
    }

    /// For a holder that must stay small. `None` if no one would hear of its trouble.
    pub fn boxed_if_noted(self) -> Option<Box<Self>> {
        self.0.iter().any(Option::is_some).then(|| Box::new(self))
    }

    pub fn end<T>(mut self, result: Result<T>) -> Result<T> {
        let result = result.inspect_err(|error| self.note(error));
        self.0 = [None, None];
        result
    }

    fn note(&mut self, error: &Error) {
        for (troubles, _) in std::mem::take(&mut self.0).into_iter().flatten().filter(|_| is_trouble(error)) {
            troubles.add(error);
        }
    }
}

impl Drop for StoreWait {
    fn drop(&mut self) {
        if self.0.iter().flatten().any(|(troubles, began)| troubles.env.now() >= *began + SHORTEST_TIMEOUT) {
            self.note(&Error::Interrupted("a call was cancelled while it waited for the store".into()));
        }
    }
}
