//! Threads that each have a runtime of their own, so that a burst of one kind of work cannot hold up another.

use anyhow::Result;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// For one kind of client. An instance and all its tasks stay on one of them.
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

/// A part that runs on a thread of this process.
pub struct Job<T>(std::thread::JoinHandle<Result<T>>);

impl<T: Send + 'static> Job<T> {
    pub fn start(name: &str, work: impl AsyncFnOnce() -> Result<T> + Send + 'static) -> Self {
        Self(
            std::thread::Builder::new()
                .name(name.into())
                .spawn(|| block_on(work()))
                .expect("a thread can be started"),
        )
    }

    pub fn finish(self) -> Result<T> {
        self.0.join().expect("a panic ends the process")
    }
}
