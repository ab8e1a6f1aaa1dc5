//! Lets a worker be frozen or killed as if it were a process of its own, with every task of its client instance.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::{Duration, Instant};

use anabranch_model::{Address, Timestamp};
use anabranch_platform::{DatagramRole, DatagramSocket, Env, Listener, Platform, Socket};
use async_trait::async_trait;
use futures::future::BoxFuture;
use tokio::sync::watch;

/// Dropping it is a crash: no task of it runs again, and its sockets close.
pub struct Life {
    frozen: watch::Sender<bool>,
}

impl Life {
    pub fn new() -> Self {
        Self { frozen: watch::Sender::new(false) }
    }

    /// Its tasks run on the current runtime, which must have one thread, so that they all stop at the same point.
    pub fn env(&self) -> Env {
        Env::new(Mortal { real: Env::real(), frozen: self.frozen.subscribe() })
    }

    pub fn freeze(&self, frozen: bool) {
        self.frozen.send_replace(frozen);
    }

    /// Runs `work` only while this is neither frozen nor dead.
    pub fn host<F: Future>(&self, work: F) -> impl Future<Output = Option<F::Output>> + use<F> {
        while_awake(self.frozen.subscribe(), work)
    }
}

async fn while_awake<T>(mut frozen: watch::Receiver<bool>, work: impl Future<Output = T>) -> Option<T> {
    let mut work = pin!(work);
    loop {
        let awake = !*frozen.borrow_and_update();
        tokio::select! {
            biased;
            // Unconstrained, or a task that had used up its turn would run on past its death.
            changed = tokio::task::unconstrained(frozen.changed()) => changed.ok()?,
            output = &mut work, if awake => return Some(output),
        }
    }
}

struct Mortal {
    real: Env,
    frozen: watch::Receiver<bool>,
}

#[async_trait]
impl Platform for Mortal {
    fn now(&self) -> Instant {
        self.real.now()
    }

    fn wall_clock(&self) -> Timestamp {
        self.real.wall_clock()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.real.sleep_until(deadline)
    }

    fn sleep_exactly_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.real.sleep_exactly_until(deadline)
    }

    fn rough_deadline(&self, span: Duration) -> Instant {
        self.real.rough_deadline(span)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.real.spawn(while_awake(self.frozen.clone(), task)).detach();
    }

    fn random(&self) -> u64 {
        self.real.random()
    }

    fn secret(&self) -> u64 {
        self.real.secret()
    }

    fn count(&self, event: &'static str) {
        self.real.count(event);
    }

    async fn connect(&self, address: &Address) -> io::Result<Socket> {
        self.real.connect(address).await
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.real.listen(address).await
    }

    async fn resolve(&self, address: &Address) -> io::Result<SocketAddr> {
        self.real.resolve(address).await
    }

    fn open_datagram_socket(&self, purpose: DatagramRole<'_>) -> io::Result<Box<dyn DatagramSocket>> {
        self.real.open_datagram_socket(purpose)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn tasks_stand_still_while_frozen_and_end_with_the_life() {
        let (life, (sender, mut beats)) = (Life::new(), mpsc::channel(1));
        life.env().spawn(async move { while sender.send(()).await.is_ok() {} }).detach();
        life.freeze(true);
        yield_now().await;
        assert!(beats.is_empty());
        life.freeze(false);
        assert_eq!(beats.recv().await, Some(()));
        drop(life);
        assert_eq!(beats.recv().await, None);
    }
}
