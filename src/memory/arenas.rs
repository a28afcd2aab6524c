//! How the allocator takes its memory under `ulimit -d` or `ulimit -v`.
//!
//! The first counts whatever is mapped for writing, used or not. mimalloc maps *arenas* of 1 GiB, or
//! of 128 MiB if that fails, and the first can leave no room for the threads' stacks. No arena has
//! less than 64 MiB, and each 32 MiB of one serves a single range of sizes. So a small heap would run
//! out with a third of its limit unused.
#![allow(unsafe_code)]

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set, mi_option_t};
use rustix::process::{Resource, getrlimit};

const EAGER_COMMIT: mi_option_t = 4;
const ARENA_KIB: mi_option_t = 23;
const LEAST_ARENA_KIB: c_long = 64 << 10;

/// The first allocation makes the first arena, and it comes before `main`.
#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = configure;

extern "C" fn configure() {
    if getrlimit(Resource::As).current.is_some() {
        // glibc would reserve 64 MiB for each thread that calls it, though it serves almost nothing.
        // SAFETY: no other thread has been started yet.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::mallopt(libc::M_ARENA_MAX, 1)
        };
    }
    let (option, value) = match super::data_limit() {
        None => return,
        Some(_) if grow_by_pages() => (EAGER_COMMIT, 0),
        Some(_) => (ARENA_KIB, LEAST_ARENA_KIB),
    };
    // SAFETY: setting an option races only with other threads, and none has been started yet.
    unsafe { mi_option_set(option, value) };
}

/// Whether arenas are made writable only as they are used. They then have no huge pages.
pub fn grow_by_pages() -> bool {
    super::data_limit().is_some_and(|limit| limit < 1 << 30)
}
