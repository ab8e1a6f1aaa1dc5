//! How long a commit takes once its events are flushed, and how many a second the controller holds: `make bench-commit`.
//!
//! Both loads follow a fixed schedule, whatever the store does, and every event is read back afterwards.

mod capacity;
mod latency;
mod rig;

use std::time::Duration;

use anyhow::{Result, ensure};

use crate::capacity::{NARROW, SHORT, WIDE};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ANSWER_P99_LIMIT: Duration = Duration::from_millis(10);
const FEWEST_NARROW_PER_S: u32 = 5000;
const FEWEST_SHORT_PER_S: u32 = 30_000;

fn main() -> Result<()> {
    anabranch_memory::allocator::keep_freed_memory();
    let hosts = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(3);
    let p99 = latency::measure(hosts)?;
    let narrow_per_s = capacity::search(hosts, NARROW, FEWEST_NARROW_PER_S)?;
    let short_per_s = capacity::search(hosts, SHORT, FEWEST_SHORT_PER_S)?;
    capacity::search(hosts, WIDE, latency::COMMITS_PER_S)?;

    let misses = [
        (p99 > ANSWER_P99_LIMIT).then(|| format!("the answer's p99 is {p99:.1?}, over {ANSWER_P99_LIMIT:?}")),
        (narrow_per_s < FEWEST_NARROW_PER_S)
            .then(|| format!("{narrow_per_s} narrow commits a second is under {FEWEST_NARROW_PER_S}")),
        (short_per_s < FEWEST_SHORT_PER_S)
            .then(|| format!("{short_per_s} commits of 30 segments a second is under {FEWEST_SHORT_PER_S}")),
    ];
    let misses = Vec::from_iter(misses.into_iter().flatten());
    ensure!(misses.is_empty(), "{}", misses.join("; "));
    Ok(())
}
