//! Threads for one kind of client, so that a burst of one kind cannot hold up another.

use anyhow::Result;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// Each thread has a runtime of its own, so a client instance and all its tasks stay on one.
pub struct Threads {
    runtimes: Vec<(Handle, oneshot::Sender<()>)>,
    turn: usize,
}

impl Threads {
    pub fn new(name: &str, count: usize) -> Result<Self> {
        let start = |index| {
            let (runtime, (keep, dropped)) =
                (Builder::new_current_thread().enable_all().build()?, oneshot::channel());
            let handle = runtime.handle().clone();
            std::thread::Builder::new()
                .name(format!("{name}-{index}"))
                .spawn(move || runtime.block_on(dropped))?;
            Ok((handle, keep))
        };
        Ok(Self { runtimes: (0..count.max(1)).map(start).collect::<Result<_>>()?, turn: 0 })
    }

    /// The threads take turns.
    pub fn spawn<T: Send + 'static>(
        &mut self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.turn += 1;
        self.runtimes[self.turn % self.runtimes.len()].0.spawn(work)
    }
}

/// Makes the present thread such a one.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    Builder::new_current_thread().enable_all().build()?.block_on(work)
}
