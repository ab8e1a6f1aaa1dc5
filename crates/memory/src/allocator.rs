//! How the allocator trades memory for CPU. Buffers come and go by the gigabyte, and a page that has been given back
//! costs far more to touch again than to fill. Choose before starting any thread.
#![expect(unsafe_code, reason = "the allocator's options are only offered through its C interface")]

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

/// `mi_option_purge_delay` and `mi_option_minimal_purge_size`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const LEAST_PURGE_KIB: mi_option_t = 44;
/// All that is free is given back this often, however lately it was used.
const KEEP_FOR_MS: c_long = 300_000;
const HUGE_PAGE_KIB: c_long = 2048;

/// Gives back only whole huge pages, or the rest of each would come back as hundreds of small ones.
pub fn keep_freed_memory() {
    set(PURGE_DELAY, KEEP_FOR_MS);
    set(LEAST_PURGE_KIB, HUGE_PAGE_KIB);
}

/// Holds only what is in use. That rules out huge pages, each of which is resident whole once a byte of it is touched.
pub fn spare_memory() {
    set(PURGE_DELAY, 0);
    set(LEAST_PURGE_KIB, 0);
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot turn huge pages off");
    }
}

fn set(option: mi_option_t, value: c_long) {
    // SAFETY: it stores a number in a table, and no other thread is there to read it meanwhile.
    unsafe { mi_option_set_default(option, value) }
}
