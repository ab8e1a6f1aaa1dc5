//! A connection's timeouts. They go by [`Env`]'s clock, so that HTTP can be served in the simulator too.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use anabranch_platform::Env;
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::rt::{Sleep, Timer};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;

pub struct Clock(pub Env);

/// The lock only makes it `Sync`.
struct Alarm(Mutex<BoxFuture<'static, ()>>);

impl Future for Alarm {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        self.0.get_mut().poll_unpin(cx)
    }
}

impl Sleep for Alarm {}

impl Timer for Clock {
    fn sleep(&self, span: Duration) -> Pin<Box<dyn Sleep>> {
        self.sleep_until(self.now() + span)
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        Box::pin(Alarm(Mutex::new(self.0.sleep_until(deadline))))
    }

    fn now(&self) -> Instant {
        self.0.now()
    }
}

type Writer = dyn AsyncWrite + Send + Unpin;

/// Fails once the other end has taken nothing for too long.
pub struct TimeoutWriter {
    env: Env,
    writer: Box<Writer>,
    timeout: Duration,
    alarm: Option<BoxFuture<'static, ()>>,
}

impl TimeoutWriter {
    pub fn new(env: &Env, writer: Box<Writer>, timeout: Duration) -> Self {
        Self { env: env.clone(), writer, timeout, alarm: None }
    }

    fn poll_in_time<T>(
        &mut self,
        cx: &mut Context<'_>,
        poll: impl FnOnce(Pin<&mut Writer>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let outcome = match poll(Pin::new(&mut *self.writer), cx) {
            Poll::Ready(outcome) => outcome,
            Poll::Pending => {
                ready!(self.alarm.get_or_insert_with(|| self.env.sleep(self.timeout)).poll_unpin(cx));
                Err(io::ErrorKind::TimedOut.into())
            }
        };
        self.alarm = None;
        Poll::Ready(outcome)
    }
}

impl AsyncWrite for TimeoutWriter {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_in_time(cx, |writer, cx| writer.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_in_time(cx, |writer, cx| writer.poll_write_vectored(cx, parts))
    }

    /// Otherwise hyper would copy each answer to a buffer of its own, and let go of the room that it came with.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_in_time(cx, |writer, cx| writer.poll_flush(cx))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_in_time(cx, |writer, cx| writer.poll_shutdown(cx))
    }
}
