//! Runs a command that moves much data, and says how far it has come.

use std::num::NonZeroUsize;
use std::pin::pin;
use std::time::Duration;

use anabranch_backup::{Progress, Step};
use anabranch_platform::Env;
use anyhow::Result;
use tokio::runtime::Builder;

use crate::output::{note, size};

const SHOWN_EVERY: Duration = Duration::from_secs(2);
/// Enough for the checksums and the TLS of a few gigabytes a second.
const MOST_THREADS: usize = 4;

pub fn run_on_cores(command: impl AsyncFnOnce(Env) -> Result<()>) -> Result<()> {
    let threads = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(MOST_THREADS);
    crate::node::raise_descriptor_limit();
    let runtime = Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let outcome = runtime.block_on(async { command(Env::real()).await });
    // The process ends next. A shutdown would drop tasks that others, still running on other threads, rely on.
    std::mem::forget(runtime);
    outcome
}

/// Prints a line on stderr whenever the work has moved on, but nothing for work that ends at once.
pub async fn showing<T>(env: &Env, progress: &Progress, work: impl Future<Output = T>) -> T {
    let (mut work, mut shown) = (pin!(work), Step::default());
    loop {
        if let Some(outcome) = env.timeout(SHOWN_EVERY, &mut work).await {
            return outcome;
        }
        match progress.step() {
            same if same == shown => continue,
            step => shown = step,
        }
        match &shown {
            Step { doing, total_bytes: 0, .. } => note(doing),
            Step { doing, done_bytes, total_bytes, .. } => {
                note(format_args!("{doing}: {} of {}", size(*done_bytes), size(*total_bytes)))
            }
        }
    }
}
