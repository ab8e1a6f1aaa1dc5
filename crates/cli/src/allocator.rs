//! The allocator, set to keep freed memory for a while. Buffers come and go by the gigabyte, and a page that has
//! been given back costs far more to touch again than to fill.
#![expect(unsafe_code, reason = "the allocator's options are only offered through its C interface")]

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 20_000;

/// Call it before starting any thread.
pub fn keep_freed_memory() {
    // SAFETY: it stores a number in a table, and no other thread is there to read it meanwhile.
    unsafe { mi_option_set_default(PURGE_DELAY, PURGE_DELAY_MS) }
}
