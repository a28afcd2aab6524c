//! Copies of logs have a budget of their own, so they leave a node's room for work as it is.
//!
//! The count of the heap is the whole process's, so this test has a program to itself.

use std::alloc::{GlobalAlloc, Layout, System};

use baton_log::{Append, Change};
use baton_model::{BlockId, Page, Version, heap};
use baton_recovery::{HotPages, LogIndex};

struct Counted;

#[global_allocator]
static ALLOCATOR: Counted = Counted;

// SAFETY: every call is passed on unchanged, and counting neither allocates nor unwinds.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counted {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        heap::count(layout.size().cast_signed());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        heap::count(-layout.size().cast_signed());
        unsafe { System.dealloc(block, layout) }
    }
}

const MIB: usize = 1 << 20;

fn copy_of_a_log(mebibytes: u64) -> LogIndex {
    let mut index = LogIndex::default();
    for version in (1..=mebibytes * 64).map(Version) {
        let mut append = Vec::new();
        Append::begin(index.end(), &mut append);
        Change { block: BlockId(1), version, edits: &[0; MIB / 64] }.encode(&mut append);
        Append::finish(&Default::default(), &mut append);
        index.add(&[append]).unwrap();
    }
    index
}

#[test]
fn dead_logs_neither_take_room_from_work_nor_give_it_more() {
    heap::set_limit(8 * MIB);
    let room_is_unchanged = || heap::has_room(7 * MIB) && !heap::has_room(8 * MIB);
    assert!(room_is_unchanged());

    let mut copies = [(); 3].map(|()| copy_of_a_log(6));
    assert!(room_is_unchanged() && !heap::is_full());
    copies[0].shed();
    copies[1].trim(copies[1].end());
    assert!(room_is_unchanged());

    let mut hot = HotPages::default();
    (0..1000).for_each(|id| hot.begin(Page::blank(BlockId(id), 8192), Version(1)));
    assert!(room_is_unchanged());
    hot.finish();
    assert!(room_is_unchanged());

    drop((copies, hot));
    assert!(room_is_unchanged());
}
