//! Asks the processor for memory before it is needed.
//!
//! An idle client has left the cache, and on a virtual machine each miss takes about 300 ns. A write would meet dozens,
//! one after another. Asked for together, they overlap.

use std::sync::Arc;

const LINE_BYTES: usize = 64;
/// An `Arc` keeps its counts just ahead of its value.
const COUNTS_BYTES: usize = 2 * size_of::<usize>();

/// Only the value itself, and not what it points to.
#[inline]
pub fn prefetch<T: ?Sized>(shared: &Arc<T>) {
    let value = Arc::as_ptr(shared).addr();
    let (first, end) = ((value - COUNTS_BYTES) / LINE_BYTES * LINE_BYTES, value + size_of_val(&**shared));
    (first..end).step_by(LINE_BYTES).for_each(prefetch_line);
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no safe way to prefetch")]
fn prefetch_line(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has this instruction, which reads nothing and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: usize) {}
