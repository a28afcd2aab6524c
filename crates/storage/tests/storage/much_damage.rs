//! Damage to more blocks than a mirror lists, or on more mirrors than one.

use std::ops::Range;
use std::time::Duration;

use baton_host::timeout;
use baton_model::{BlockId, Level};
use baton_simhost::Delay;
use baton_storage::{Error, Session};

use crate::load::passes;
use crate::rig::{BLOCK_SIZE, Rig, Set, admit, flush_staging, in_sync, install, page, pause};

const A_WHILE: Duration = Duration::from_secs(5);

/// The story must pass, and fail with the planted bug.
fn tell<F: Future<Output = ()> + 'static>(bug: &str, story: impl Fn() -> F) {
    baton_simhost::run(1, story());
    assert!(!passes(1, Some(bug), story()), "{bug} went unnoticed");
}

async fn write(session: &Session, ids: Range<u64>) {
    session.write_blocks(ids.map(|id| page(id, 1)).collect()).await.unwrap();
    flush_staging(session, 0).await;
}

/// Where a block lies on a server's disk.
fn place(rig: &Rig, id: u64) -> (std::path::PathBuf, u64) {
    (rig.files_in("blocks").remove(0), id * BLOCK_SIZE as u64)
}

fn damage(rig: &Rig, ids: Range<u64>) {
    rig.machine.kill();
    for (file, offset) in ids.map(|id| place(rig, id)) {
        rig.machine.disk().flip_bit(&file, offset + 40, 0);
    }
    rig.restart();
}

#[test]
fn a_read_of_a_block_that_is_damaged_on_two_mirrors_does_not_wait_for_a_hung_third() {
    tell("reads-wait-for-a-hung-mirror", async || {
        let (Set([a, b, c]), storage) = Set::start().await;
        let session = admit(&storage).await;
        write(&session, 1..2).await;
        for (rig, ids) in [(&a, 1..2), (&b, 1..2), (&c, 0..0)] {
            damage(rig, ids);
            pause(100).await;
            in_sync(&storage).await;
        }
        c.machine.disk().set_delay(Some(Delay::micros(900_000_000, 900_000_000)));
        let read = timeout(A_WHILE, session.read_block(BlockId(1))).await;
        assert!(matches!(read, Ok(Err(Error::DamagedBlock(_)))), "{read:?}");
    });
}

#[test]
fn thousands_of_lost_blocks_keep_no_other_from_being_repaired() {
    tell("lost-blocks-fill-the-list", async || {
        let (set, storage) = Set::start().await;
        let session = admit(&storage).await;
        write(&session, 1..4201).await;
        set.0.iter().for_each(|rig| damage(rig, 1..4200));
        damage(&set.0[0], 4200..4201);
        pause(100).await;
        in_sync(&storage).await;
        let (file, offset) = place(&set.0[0], 4200);
        let stored = |rig: &Rig| rig.machine.disk().read_part(&file, offset..offset + 64);
        let repaired = async {
            while stored(&set.0[0]) != stored(&set.0[1]) {
                pause(500).await;
            }
        };
        timeout(12 * A_WHILE, repaired).await.expect("it is repaired");
    });
}

#[test]
fn a_server_that_cannot_read_thousands_of_blocks_grows_and_they_are_copied_once_it_can() {
    tell("mirrors-await-few-blocks", async || {
        let (first, storage, session) = Rig::with_session().await;
        install(&storage, |view| view.level = Level::THIRD).await;
        write(&session, 1..2400).await;
        for (file, offset) in (100..2300).map(|id| place(&first, id)) {
            first.machine.disk().spoil_sector(&file, offset);
        }
        let set = Set::of([first, Rig::new("b"), Rig::new("c")]);
        set.0.iter().for_each(Rig::restart);
        let grown = async {
            while baton_simhost::times_reached("storage-mirror-goes-on-without-a-block") < 4400
                || storage.mirrors().await.len() < 3
            {
                pause(500).await;
            }
        };
        timeout(16 * A_WHILE, grown).await.expect("the growth goes on");
        pause(2000).await;
        set.0.iter().for_each(Rig::restart);
        assert!(timeout(A_WHILE, in_sync(&storage)).await.is_err());
        set.0[0].machine.disk().mend_sectors();
        timeout(6 * A_WHILE, in_sync(&storage)).await.expect("they copy the rest");
        set.0[0].machine.kill();
        for id in 1..2400 {
            assert_eq!(session.read_block(BlockId(id)).await, Ok(page(id, 1)));
        }
    });
}
