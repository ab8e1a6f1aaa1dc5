//! Counts the bytes that each thread holds. A simulated world runs on one thread.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    static HELD_BYTES: Cell<isize> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<isize> = const { Cell::new(0) };
}

// SAFETY: every call is passed on to the system's allocator, and counting allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD_BYTES.set(HELD_BYTES.get() + layout.size() as isize);
        PEAK_BYTES.set(PEAK_BYTES.get().max(HELD_BYTES.get()));
        // SAFETY: the caller has promised the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD_BYTES.set(HELD_BYTES.get() - layout.size() as isize);
        // SAFETY: the caller has promised the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The most that the whole world held during `work`, beyond what it held before.
pub async fn growth_mib(work: impl Future<Output = ()>) -> isize {
    let before_bytes = HELD_BYTES.get();
    PEAK_BYTES.set(before_bytes);
    work.await;
    let growth_mib = (PEAK_BYTES.get() - before_bytes) >> 20;
    println!("it grew by {growth_mib} MiB");
    growth_mib
}

/// What the whole world holds now.
pub fn held_bytes() -> isize {
    HELD_BYTES.get()
}
