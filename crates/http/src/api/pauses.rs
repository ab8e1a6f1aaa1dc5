//! Turns away a change without a request id, if it may have waited while this host was paused.
//!
//! Such a request gets its id, and so its place in the order of changes, only when it is handled. By then its sender may have
//! given up, and gone on through another host.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use anabranch_model::Error;
use anabranch_platform::{Env, Task};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;

use crate::failure::Answer;

const TICK: Duration = Duration::from_millis(500);
/// Few clients give up sooner.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
/// What has waited in sockets is read within this time after a pause.
const BACKLOG_READ_WITHIN: Duration = Duration::from_secs(1);

pub struct Pauses {
    env: Env,
    times: Arc<Mutex<Times>>,
    _ticker: Task<Infallible>,
}

struct Times {
    last_ran: Instant,
    last_resumed: Option<Instant>,
}

impl Times {
    /// Gives when the last pause ended.
    fn note_running(&mut self, now: Instant) -> Option<Instant> {
        if now >= std::mem::replace(&mut self.last_ran, now) + SHORTEST_PAUSE {
            self.last_resumed = Some(now);
        }
        self.last_resumed
    }
}

impl Pauses {
    pub fn watch(env: &Env) -> Arc<Self> {
        let times = Arc::new(Mutex::new(Times { last_ran: env.now(), last_resumed: None }));
        let (own_env, own_times) = (env.clone(), times.clone());
        let tick = async move {
            loop {
                own_env.sleep(TICK).await;
                own_times.lock().note_running(own_env.now());
            }
        };
        Arc::new(Self { env: env.clone(), times, _ticker: env.spawn(tick) })
    }

    fn last_resumed(&self) -> Option<Instant> {
        self.times.lock().note_running(self.env.now())
    }
}

pub async fn refuse_if_late(
    State(pauses): State<Arc<Pauses>>,
    request: Request,
    next: Next,
) -> Answer<Response> {
    if request.uri().query().unwrap_or_default().split('&').any(|it| it.starts_with("request_id=")) {
        return Ok(next.run(request).await);
    }
    const WHY: &str = "this host has been paused, and cannot tell how old a request without a request_id is";
    let resumed = pauses.last_resumed();
    if resumed.is_some_and(|at| pauses.env.now() < at + BACKLOG_READ_WITHIN) {
        pauses.env.count("http_late_change_refused");
        return Err(Error::Unavailable(WHY.into()).into());
    }
    let mut answer = pin!(next.run(request));
    // After a pause it would take a new id, if its first had been overtaken.
    std::future::poll_fn(|context| match pauses.last_resumed() == resumed {
        true => answer.as_mut().poll(context).map(Ok),
        false => Poll::Ready(Err(Error::Interrupted(WHY.into()).into())),
    })
    .await
}
