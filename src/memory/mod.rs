//! The process's heap: counted, on huge pages, and faulted in ahead of need.
//!
//! The kernel frees a killed process's memory before it closes its sockets. On small pages that
//! delays a failover by 120 ms for each gigabyte, and on huge pages by 8 ms. But the first touch of
//! a huge page can take 10 ms in a virtual machine, and would stall every session of a worker.

mod arenas;
mod mapped;
mod outliver;
mod thread_cache;

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_long;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_model::heap::{self, count_allocation as count};
use rustix::mm::{Advice, madvise};
use rustix::process::{Resource, getrlimit};

use mapped::Mapped;

/// mimalloc, which asks the kernel for transparent huge pages, with a count of what is in use.
struct Counted;

#[global_allocator]
static ALLOCATOR: Counted = Counted;

/// What a node may use beyond its cache before it refuses large work.
const WORK_BYTES: usize = 2 << 30;

// SAFETY: every call is passed on unchanged, and counting neither allocates nor unwinds.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counted {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size().cast_signed());
        unsafe { Mapped.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size().cast_signed());
        unsafe { Mapped.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size.cast_signed() - layout.size().cast_signed());
        unsafe { Mapped.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-layout.size().cast_signed());
        unsafe { Mapped.dealloc(block, layout) }
    }
}

const HUGE_PAGE: usize = 2 << 20;
const MOST_AHEAD: usize = 64 << 20;
const PERIOD: Duration = Duration::from_millis(25);

/// What the stacks of a few threads count against `ulimit -d`, though they are hardly used.
const STACK_BYTES: u64 = 40 << 20;
/// A worker has a stack, and its own share of the allocator's free memory.
const BYTES_PER_WORKER: u64 = 64 << 20;

/// What a server under load takes besides its cache, as measured: once, and for each worker.
const BASE: Need = Need { resident: 26 << 20, stacks: 24 << 20 };
const WORKER: Need = Need { resident: 7 << 20, stacks: 8 << 20 };
/// What the allocator may have taken, and be unable to use for the next block.
const SLACK: u64 = 32 << 20;

/// What `ulimit -v` counts and `ulimit -d` does not: the program, and the unused ends of arenas.
const UNUSED_ADDRESSES: u64 = 512 << 20;
/// A smaller heap makes its arenas writable as it goes, and so reserves far more than it uses.
const LEAST_ADDRESS_SPACE: u64 = UNUSED_ADDRESSES + (1 << 30);

/// What the process may map for writing, by `ulimit -d` and `ulimit -v`.
fn data_limit() -> Option<u64> {
    let addresses = getrlimit(Resource::As).current.map(|all| all.saturating_sub(UNUSED_ADDRESSES));
    getrlimit(Resource::Data).current.into_iter().chain(addresses).min()
}

#[derive(Clone, Copy, Default)]
pub struct Need {
    pub resident: u64,
    /// It counts only against `ulimit -d`.
    pub stacks: u64,
}

impl Need {
    fn of(workers: usize, extra: Self) -> Self {
        let total = |base, each| base + workers as u64 * each;
        Self {
            resident: total(BASE.resident, WORKER.resident) + extra.resident,
            stacks: total(BASE.stacks, WORKER.stacks) + extra.stacks,
        }
    }
}

/// How many workers a node has by default, given so many cores and its cache.
pub fn workers_for(cores: usize, cache_bytes: u64) -> usize {
    let most = cores.min((available() / BYTES_PER_WORKER) as usize).min(12);
    (2..=most)
        .rfind(|&workers| Limits::own().require_room(cache_bytes, workers, Need::default()).is_ok())
        .unwrap_or(1)
}

/// The cache that a server may fill, given the size that it was told, and what else it keeps that a
/// node does not.
///
/// Most servers that are within the allocator's slack of `ulimit -d` would work. So they give up a
/// part of their cache, and are not refused.
pub fn fit_cache(cache_bytes: u64, workers: usize, extra: Need) -> Result<u64> {
    let address_space = getrlimit(Resource::As).current.unwrap_or(u64::MAX);
    ensure!(
        address_space >= LEAST_ADDRESS_SPACE,
        "`ulimit -v` or LimitAS allows {} MiB of address space, and a server needs at least {} MiB; \
         limit its memory with `ulimit -d` or MemoryMax instead",
        address_space >> 20,
        LEAST_ADDRESS_SPACE >> 20
    );
    let limits = Limits::own();
    limits.require_room(cache_bytes, workers, extra)?;
    let limit = limits.data.unwrap_or(u64::MAX);
    let Need { resident, stacks } = Need::of(workers, extra);
    let safe = limit.saturating_sub(resident + stacks + SLACK).max(cache_bytes / 2);
    if safe < cache_bytes {
        tracing::warn!("`ulimit -d` is tight, so the cache has only {} MiB", safe >> 20);
    }
    Ok(safe.min(cache_bytes))
}

struct Limits {
    /// As in [`data_limit`].
    data: Option<u64>,
    cgroup: Option<u64>,
    /// With its swap.
    machine: u64,
}

impl Limits {
    fn own() -> Self {
        let info = rustix::system::sysinfo();
        let machine = (info.totalram + info.totalswap) * u64::from(info.mem_unit);
        Self { data: data_limit(), cgroup: own_cgroup_limit(), machine }
    }

    /// Refuses a cache and workers that the process could not fill and use without running out of memory.
    fn require_room(&self, cache_bytes: u64, workers: usize, extra: Need) -> Result<()> {
        let cache = cache_bytes.saturating_add(SLACK.min(cache_bytes / 8));
        let resident = cache.saturating_add(Need::of(workers, extra).resident);
        let mapped = resident.saturating_add(Need::of(workers, extra).stacks);
        let is_by_data = self.data == getrlimit(Resource::Data).current;
        for (need, limit, limiter) in [
            (
                mapped,
                self.data,
                if is_by_data { "`ulimit -d` allows" } else { "`ulimit -v` leaves" },
            ),
            (resident, self.cgroup, "its container or cgroup allows"),
            (resident, Some(self.machine), "this machine has"),
        ] {
            let limit = limit.unwrap_or(u64::MAX);
            let [cache_mib, need_mib, limit_mib] =
                [cache_bytes, need, limit].map(|bytes| bytes >> 20);
            ensure!(
                need <= limit,
                "with --cache {cache_mib}MiB and --threads {workers}, this process needs {need_mib} MiB \
             of memory, and {limiter} {limit_mib} MiB; lower one of them, or give it more memory"
            );
        }
        Ok(())
    }
}

/// The memory that this process may use: the least of the machine's, its cgroups' and its `ulimit`s.
pub fn available() -> u64 {
    let info = rustix::system::sysinfo();
    let machine = info.totalram * u64::from(info.mem_unit);
    let data = data_limit().map(|limit| limit.saturating_sub(STACK_BYTES));
    [own_cgroup_limit(), data].into_iter().flatten().fold(machine, u64::min)
}

/// What is available beside the cache, the allocator's slack, and the workers past the first two.
pub fn spare(cache_bytes: u64, workers: usize) -> u64 {
    let others = workers.saturating_sub(2) as u64 * (WORKER.resident + WORKER.stacks);
    available().saturating_sub(cache_bytes).saturating_sub(others + SLACK)
}

fn own_cgroup_limit() -> Option<u64> {
    let membership = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    cgroup_limit(Path::new("/sys/fs/cgroup"), &membership)
}

/// The lowest limit on the process's cgroup or any above it, such as a unit's `MemoryMax` or its
/// slice's. A container may see only the top of its own path, as the root.
fn cgroup_limit(mount: &Path, membership: &str) -> Option<u64> {
    let lowest = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (root, files): (_, &[&str]) = match controllers {
            // Past the second, the kernel slows the process until the others evict it.
            "" => (mount.to_owned(), &["memory.max", "memory.high"]),
            v1 if v1.split(',').any(|name| name == "memory") => {
                (mount.join(v1), &["memory.limit_in_bytes"])
            }
            _ => return None,
        };
        let limit = |group: &Path| {
            let read = |file| std::fs::read_to_string(root.join(group).join(file)).ok();
            files.iter().filter_map(|file| read(file)?.trim().parse().ok()).min()
        };
        Path::new(path.trim_start_matches('/')).ancestors().filter_map(limit).min()
    };
    membership.lines().filter_map(lowest).min()
}

/// What the heap may hold beside the cache.
pub fn for_work(cache_bytes: usize) -> usize {
    // The rest of what is left allows for copies of logs, fragmentation, and work that is under way.
    let spare = (available() as usize).saturating_sub(cache_bytes) / 3;
    spare.min(WORK_BYTES + cache_bytes / 4)
}

/// Prepares the heap for a cache that will grow to `cache_bytes`. Call it before any thread starts.
pub fn prepare(cache_bytes: usize) {
    heap::set_budget(cache_bytes, for_work(cache_bytes));
    set_purge_delay(NEVER);
    if !arenas::grow_by_pages() {
        fault_in_ahead(cache_bytes);
    }
}

/// Has a node's sockets close as soon as it is killed, once its heap is large enough to delay that.
pub fn close_before_freeing(cache_bytes: usize) {
    const WORTH_A_PROCESS: usize = 2 << 30;
    if cache_bytes > WORTH_A_PROCESS {
        std::thread::spawn(|| {
            while baton_host::resident_bytes() < Some(WORTH_A_PROCESS as u64) {
                std::thread::sleep(Duration::from_secs(1));
            }
            if let Err(error) = outliver::start() {
                tracing::warn!(%error, "a kill of this node will be noticed only once its memory is freed");
            }
            loop {
                std::thread::park();
            }
        });
    }
}

/// [`prepare`] for storage, whose many threads use buffers of all sizes. If a small server kept the
/// holes that they leave, a bulk load would take it to twice the memory that it needs.
pub fn prepare_storage(cache_bytes: usize) {
    match available() < 1 << 30 {
        true => set_purge_delay(BRIEFLY),
        false => prepare(cache_bytes),
    }
}

/// For a node, whose clients decide how large its blocks are. A large one has room for the holes
/// that they leave, and is spared the first touch of each. A buffer that doubles leaves holes as large
/// as itself, so that takes several times what work may use.
pub fn expect_huge_values() {
    if available() < 4 * WORK_BYTES as u64 {
        mapped::enable();
    }
}

/// Each stretch that the allocator hands back to the kernel splits a huge page for good, and costs
/// a slow first touch again. So the heap stays as large as it has ever been.
const NEVER: c_long = -1;
const BRIEFLY: c_long = 10;

/// Says how long the allocator keeps freed memory.
#[allow(unsafe_code)]
fn set_purge_delay(milliseconds: c_long) {
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: setting an option races only with other threads, and none has been started yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, milliseconds) };
}

/// Starts a thread that keeps the next stretch of the heap resident.
fn fault_in_ahead(cache_bytes: usize) {
    let ahead = (cache_bytes / 8).min(MOST_AHEAD);
    std::thread::spawn(move || {
        let mut resident = 0..0;
        loop {
            // The allocator fills its arenas from the front, so a large block lands where the heap
            // is about to grow.
            let mut block = Vec::<u8>::new();
            if block.try_reserve_exact(2 * HUGE_PAGE).is_ok() {
                let first = std::hint::black_box(block.as_ptr()).addr() / HUGE_PAGE * HUGE_PAGE;
                drop(block);
                let done = std::mem::replace(&mut resident, first..first + ahead);
                let pages = resident.clone().step_by(HUGE_PAGE);
                pages.filter(|page| !done.contains(page)).for_each(fault_in);
            }
            std::thread::sleep(PERIOD);
        }
    });
}

#[allow(unsafe_code)]
fn fault_in(address: usize) {
    let page = std::ptr::without_provenance_mut(address);
    // SAFETY: this advice changes no byte and no mapping, whoever is using the range. Where nothing
    // is mapped, or the kernel is too old, it fails, and the page is faulted in on first use.
    let _ = unsafe { madvise(page, HUGE_PAGE, Advice::LinuxPopulateWrite) };
}

#[cfg(test)]
mod tests {
    fn limit(files: &[(&str, &str)], membership: &str) -> Option<u64> {
        let mount = tempfile::tempdir().unwrap();
        for (path, text) in files {
            let path = mount.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{text}\n")).unwrap();
        }
        super::cgroup_limit(mount.path(), membership)
    }

    /// The allocator's mode is the whole process's, so the test runs again in one of its own. The
    /// buffer is never touched, and takes only addresses.
    #[test]
    fn a_doubling_buffer_leaves_no_holes_on_a_node_of_4_gib() {
        const ALONE: &str = "BATON_TEST_ALONE";
        if std::env::var_os(ALONE).is_none() {
            let mut again = std::process::Command::new(std::env::current_exe().unwrap());
            let output = again.arg("a_doubling_buffer").env(ALONE, "").output().unwrap();
            let report = String::from_utf8_lossy(&output.stdout);
            return assert!(report.contains(" 1 passed"), "{report}");
        }
        let limit = Some(4 << 30);
        let limit = rustix::process::Rlimit { current: limit, maximum: limit };
        rustix::process::setrlimit(super::Resource::Data, limit).unwrap();
        super::expect_huge_values();
        let mapped_kib = || -> usize {
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            status
                .split_once("VmData:")
                .unwrap()
                .1
                .split_whitespace()
                .next()
                .unwrap()
                .parse()
                .unwrap()
        };
        let (before, mut buffer) = (mapped_kib(), Vec::<u8>::new());
        for power in 20..=30 {
            std::hint::black_box(&mut buffer).try_reserve_exact(1 << power).unwrap();
        }
        drop(buffer);
        let left = mapped_kib().saturating_sub(before) >> 10;
        assert!(left < 256, "{left} MiB are left");
    }

    #[test]
    fn a_container_must_hold_the_buffers_of_storage() {
        let check = |mebibytes: u64, extra| {
            let limits = super::Limits { data: None, cgroup: Some(mebibytes << 20), machine: !0 };
            limits.require_room(16 << 20, 2, extra).map_err(|error| error.to_string())
        };
        let buffers = crate::commands::storage::BUFFERS;
        let refusal = check(128, buffers).unwrap_err();
        assert!(refusal.contains("196 MiB of memory, and its container or cgroup allows 128"));
        assert_eq!([check(196, buffers), check(128, super::Need::default())], [Ok(()), Ok(())]);
    }

    #[test]
    fn the_lowest_limit_on_the_way_to_the_root_counts() {
        let unit = "0::/system.slice/baton.service\n";
        let files = |slice, service| {
            [("system.slice/memory.max", slice), ("system.slice/baton.service/memory.max", service)]
        };
        assert_eq!(limit(&files("max", "700"), unit), Some(700));
        assert_eq!(limit(&files("500", "700"), unit), Some(500));
        assert_eq!(limit(&files("max", "max"), unit), None);
        assert_eq!(limit(&[("memory.max", "300")], "0::/\n"), Some(300));
        assert_eq!(limit(&[("memory.max", "max"), ("memory.high", "200")], "0::/\n"), Some(200));
    }

    #[test]
    fn version_one_counts_on_a_host_and_in_a_container() {
        let membership = "5:cpu,cpuacct:/other\n4:memory:/docker/1\n0::/\n";
        assert_eq!(limit(&[("memory/docker/1/memory.limit_in_bytes", "9")], membership), Some(9));
        assert_eq!(limit(&[("memory/memory.limit_in_bytes", "8")], membership), Some(8));
    }
}
