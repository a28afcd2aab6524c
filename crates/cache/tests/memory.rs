//! A recovery takes little memory beyond its budget, however many hot blocks are wanted at once.
//!
//! The count of the heap is that of all simulated machines, so this test has a program to itself.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::time::Duration;

use baton_cache::Config;
use baton_model::BlockId;
use baton_testbed::Cluster;
use futures::future::join_all;

struct Counted;

#[global_allocator]
static ALLOCATOR: Counted = Counted;

thread_local! {
    /// A simulation has one thread. The second is the most that the first has been.
    static BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

fn count(bytes: isize) {
    BYTES.with(|count| count.update(|(now, most)| (now + bytes, most.max(now + bytes))));
}

// SAFETY: every call is passed on unchanged, and counting neither allocates nor unwinds.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counted {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size().cast_signed());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-layout.size().cast_signed());
        unsafe { System.dealloc(block, layout) }
    }
}

const MIB: usize = 1 << 20;
const BLOCKS: u64 = 100;
const LOG_BYTES: usize = 40 * MIB;
const CHANGE_BYTES: usize = 4000;

/// How much the heap grows while a survivor asks for all the blocks of a dead log.
fn growth(replay_bytes: usize) -> usize {
    baton_simhost::run(1, async move {
        let horizon = Duration::from_secs(3600);
        let config = Config { horizon, replay_bytes, ..Config::default() };
        let (cluster, mut nodes) = (Cluster::new(8192, config), Vec::new());
        for id in 1..=3 {
            nodes.push(cluster.start_node(id, |_, _| ()).await);
        }
        let [writer, survivor] = [1, 2].map(|at| nodes[at].cache.clone());
        let laps = (LOG_BYTES / CHANGE_BYTES / BLOCKS as usize) as u8;
        let write = async move {
            for lap in 1..=laps {
                let mut end = Default::default();
                for id in (0..BLOCKS).map(BlockId) {
                    let mut block = writer.write(id).await.unwrap();
                    block.put(0, &[lap; CHANGE_BYTES]);
                    end = block.finish();
                }
                writer.durable(end).await.unwrap();
            }
        };
        nodes[1].machine.call(write).await.unwrap();
        // A reader with room for the log has all of it by then.
        baton_host::sleep(Duration::from_secs(2)).await;
        nodes[1].machine.kill();

        let (before, _) = BYTES.get();
        BYTES.set((before, before));
        let read = async move {
            let first_byte = async |id| survivor.read(BlockId(id)).await.unwrap()[0];
            join_all((0..BLOCKS).map(first_byte)).await
        };
        assert_eq!(nodes[2].machine.call(read).await.unwrap(), [laps; BLOCKS as usize]);
        (BYTES.get().1 - before) as usize
    })
}

#[test]
fn the_changes_of_a_log_that_fits_are_not_all_sent_at_once() {
    let growth = growth(1 << 30);
    assert!(growth < LOG_BYTES / 3, "{} MiB", growth / MIB);
}

#[test]
fn the_changes_of_a_log_that_does_not_fit_are_not_all_read_at_once() {
    let growth = growth(8 * MIB);
    assert!(growth < LOG_BYTES / 2, "{} MiB", growth / MIB);
}
