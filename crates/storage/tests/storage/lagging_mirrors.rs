//! A block is damaged where it is newest, and another mirror has missed that write.

use std::time::Duration;

use baton_host::timeout;
use baton_model::{BlockId, Version};
use baton_simhost::DiskImage;
use baton_storage::{Error, Session};

use crate::rig::{Rig, Set, admit, flush_staging, in_sync, page, pause};

const A_WHILE: Duration = Duration::from_secs(20);

/// A set that has stopped. Its third mirror has version 8 of block 1, and lacks its version 9 and
/// all of block 2.
async fn set_with_a_lagging_mirror() -> Set {
    let (set, storage) = Set::start().await;
    let session = admit(&storage).await;
    session.write_blocks(vec![page(1, 8)]).await.unwrap();
    pause(1000).await;
    set.0[2].machine.kill();
    session.write_blocks(vec![page(1, 9), page(2, 9)]).await.unwrap();
    flush_staging(&session, 3).await;
    pause(1000).await;
    set.0[..2].iter().for_each(|rig| rig.machine.kill());
    set
}

fn damage(rig: &Rig) {
    [1, 2].into_iter().for_each(|id| rig.flip_bit_in("blocks", page(id, 9).body()));
}

fn has_older_version(rig: &Rig) -> bool {
    let (older, stored) = (page(1, 8), rig.machine.disk().read(&rig.files_in("blocks")[0]));
    stored.windows(older.body().len()).any(|it| it == older.body())
}

async fn once_in_sync(set: &Set) -> Session {
    let serving = async {
        let storage = set.0[0].connect().await;
        in_sync(&storage).await;
        admit(&storage).await
    };
    timeout(A_WHILE, serving).await.expect("a mirror waits for the block")
}

/// The lagging mirror waits for the block, and has no vote meanwhile.
#[baton_bugs::open_bug("one-rotten-block-stops-a-lagging-mirror", "a mirror waits for the block")]
#[test]
fn a_lost_block_costs_only_itself_and_its_older_version_is_never_served() {
    for (seed, is_disk_replaced) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        baton_simhost::run(seed, async move {
            let set = set_with_a_lagging_mirror().await;
            damage(&set.0[0]);
            match is_disk_replaced {
                true => set.0[1].machine.disk().restore(DiskImage::default()),
                false => damage(&set.0[1]),
            }
            set.0.iter().for_each(Rig::restart);
            let session = once_in_sync(&set).await;
            assert_eq!(session.lost_version(BlockId(1)).await, Some(Version(9)));
            set.0[0].machine.kill();
            assert_eq!(session.read_block(BlockId(3)).await, Ok(page(3, 9)));
            for id in [1, 2] {
                let read = session.read_block(BlockId(id)).await;
                assert!(matches!(read, Err(Error::DamagedBlock(_))), "{read:?}");
            }
        });
    }
}

#[test]
fn the_older_version_is_kept_while_a_mirror_that_may_have_the_newer_is_only_away() {
    baton_simhost::run(1, async {
        let set = set_with_a_lagging_mirror().await;
        let [a, b, c] = &set.0;
        damage(a);
        [a, c].into_iter().for_each(Rig::restart);
        pause(30_000).await;
        assert!(has_older_version(c));
        b.restart();
        let session = once_in_sync(&set).await;
        b.machine.kill();
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 9)));
        assert_eq!(session.read_block(BlockId(2)).await, Ok(page(2, 9)));
    });
}

/// The later version may never have been confirmed, and the older is then what the log builds on.
#[test]
fn the_older_version_is_kept_if_the_only_other_mirror_has_a_damaged_later_one() {
    baton_simhost::run(1, async {
        let set = set_with_a_lagging_mirror().await;
        damage(&set.0[0]);
        set.0[1].machine.disk().restore(DiskImage::default());
        set.0.iter().for_each(Rig::restart);
        pause(30_000).await;
        assert!(has_older_version(&set.0[2]));
        let reading = async { admit(&set.0[2].connect().await).await.read_block(BlockId(1)).await };
        let read = timeout(A_WHILE, reading).await;
        assert!(!matches!(read, Ok(Ok(_))), "it was served: {read:?}");
    });
}
