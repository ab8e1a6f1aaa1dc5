//! A thread with a runtime of its own, for the tasks of [`Env::urgent`](crate::Env::urgent).
//!
//! Their sockets and timers are that runtime's too, so they wait for the main thread only at a lock that it holds.

use std::cell::Cell;
use std::io;
use std::time::Instant;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::alarm::Alarms;
use crate::wakefulness::URGENT_THREAD;

thread_local! {
    static IS_CURRENT: Cell<bool> = const { Cell::new(false) };
}

/// The thread ends when this is dropped.
pub(crate) struct UrgentThread {
    pub runtime: Handle,
    pub alarms: Alarms,
    _keep: oneshot::Sender<()>,
}

impl UrgentThread {
    #[expect(clippy::disallowed_methods, reason = "this times a real thread")]
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_park(|| URGENT_THREAD.on_wait(Instant::now()))
            .on_thread_unpark(|| URGENT_THREAD.on_wake(Instant::now()))
            .build()?;
        let (handle, (keep, dropped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("urgent".into()).spawn(move || {
            IS_CURRENT.set(true);
            runtime.block_on(dropped)
        })?;
        Ok(Self { runtime: handle, alarms: Alarms::default(), _keep: keep })
    }

    pub fn is_current(&self) -> bool {
        IS_CURRENT.get()
    }
}
