//! How the allocator trades memory for CPU. Buffers come and go by the gigabyte, and a page that has been given back
//! costs far more to touch again than to fill. Choose before starting any thread.
#![expect(unsafe_code, reason = "the allocator's options are only offered through its C interface")]

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const KEEP_FOR_MS: c_long = 20_000;

pub fn keep_freed_memory() {
    give_back_after(KEEP_FOR_MS);
}

/// Holds only what is in use. That rules out huge pages, each of which is resident whole once a byte of it is touched.
pub(crate) fn spare_memory() {
    give_back_after(0);
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot turn huge pages off");
    }
}

fn give_back_after(delay_ms: c_long) {
    // SAFETY: it stores a number in a table, and no other thread is there to read it meanwhile.
    unsafe { mi_option_set_default(PURGE_DELAY, delay_ms) }
}
