//! Touches the memory that the allocator will hand out next, on a thread of its own.
//!
//! On a virtual machine the first touch of a huge page can take many milliseconds. A thread that serves requests would
//! pay that for every 2 MiB by which its heap grows, and every request would wait.
#![expect(unsafe_code, reason = "advice on memory is given by address")]
#![expect(clippy::disallowed_methods, reason = "this runs beside the real runtime")]

use std::ops::Range;
use std::time::{Duration, Instant};

use anabranch_platform::{Env, Timing};
use rustix::mm::{Advice, madvise};

/// The allocator parcels out its arenas in chunks of 32 MiB, and must find an unused one for a block of this size.
const BLOCK_BYTES: usize = 31 << 20;
const BLOCKS: usize = 3;
/// Nothing can be mapped while a step is being touched.
const STEP_BYTES: usize = 2 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);
const REQUESTS_OF_A_LOAD: u64 = 500;

/// Begins once a node has answered enough of these requests.
pub fn keep_under_load(env: &Env, requests: &'static [Timing]) {
    let env = env.clone();
    let answered = move || requests.iter().flat_map(|&it| env.metrics().latencies(it).counts).sum::<u64>();
    keep(move || answered() >= REQUESTS_OF_A_LOAD);
}

/// Begins once the process `has_load`, since many never do.
pub fn keep(has_load: impl Fn() -> bool + Send + 'static) {
    let work = move || {
        while !has_load() {
            std::thread::sleep(LOOK_EVERY);
        }
        loop {
            let began = Instant::now();
            next_blocks().into_iter().try_for_each(touch)?;
            std::thread::sleep(LOOK_EVERY.saturating_sub(began.elapsed()));
        }
    };
    let report = move || {
        let Err::<std::convert::Infallible, rustix::io::Errno>(error) = work();
        tracing::debug!(%error, "memory cannot be touched ahead of its use");
    };
    std::thread::Builder::new().name("headroom".into()).spawn(report).expect("a thread can be started");
}

/// They are free again at once, or other threads would be given the untouched memory beyond them.
fn next_blocks() -> [Range<usize>; BLOCKS] {
    let blocks = [(); BLOCKS].map(|()| std::hint::black_box(Vec::<u8>::with_capacity(BLOCK_BYTES)));
    blocks.map(|block| block.as_ptr().addr()..block.as_ptr().addr() + BLOCK_BYTES)
}

fn touch(block: Range<usize>) -> rustix::io::Result<()> {
    (block.start - block.start % STEP_BYTES..block.end).step_by(STEP_BYTES).try_for_each(|start| {
        // SAFETY: this advice changes no byte, whoever has the memory by now, and fails where there is none.
        unsafe { madvise(std::ptr::without_provenance_mut(start), STEP_BYTES, Advice::LinuxPopulateWrite) }
    })
}
