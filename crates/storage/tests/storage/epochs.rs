//! A second loss, in the moments after two mirrors have gone on without the third.

use std::time::Duration;

use baton_host::timeout;
use baton_model::BlockId;
use baton_simhost::DiskImage;
use baton_storage::MirrorState;

use crate::histories::go_on_alone;
use crate::load::passes;
use crate::rig::{Rig, Set, admit, page, pause, states};

/// The power fails, a mirror is abandoned, and the power fails again this long after the epoch's
/// first decree.
async fn lose_power_twice(millis: u64) -> Set {
    let (set, storage) = Set::start().await;
    admit(&storage).await.write_blocks(vec![page(1, 7)]).await.unwrap();
    pause(1000).await;
    let ([a, b, c], last_life) = (&set.0, storage.view().await.last_life);
    drop(storage);
    c.machine.kill();
    [a, b].into_iter().for_each(Rig::restart);
    pause(2000).await;
    let storage = a.connect().await;
    storage.abandon(&c.address(), false).await.unwrap();
    while storage.view().await.last_life == last_life {
        pause(1).await;
    }
    pause(millis).await;
    set.0.iter().for_each(|rig| rig.machine.cut_power());
    set
}

#[test]
fn the_lives_that_an_epoch_skipped_are_no_hole_in_a_sole_survivor() {
    for step in 0..8 {
        baton_simhost::run(step, async move {
            let set = lose_power_twice(40 * step).await;
            let survivor = go_on_alone(&set, &set.0[0]).await;
            assert_eq!(survivor.stopped_by(), None, "at step {step}");
            let reader = admit(&survivor.connect().await).await;
            assert_eq!(reader.read_block(BlockId(1)).await, Ok(page(1, 7)));
        });
    }
}

#[test]
fn a_second_new_disk_is_rebuilt_however_soon_it_follows_the_first() {
    let story = async |millis: u64| {
        let (set, storage) = Set::start().await;
        admit(&storage).await.write_blocks(vec![page(1, 7)]).await.unwrap();
        pause(1000).await;
        drop(storage);
        for _ in 0..2 {
            set.0.iter().for_each(|rig| rig.machine.cut_power());
            set.0[2].machine.disk().restore(DiskImage::default());
            set.0.iter().for_each(Rig::restart);
            let rebuilt = async {
                let storage = set.0[0].connect().await;
                while states(&storage).await[2] != MirrorState::InSync {
                    pause(1).await;
                }
            };
            assert!(timeout(Duration::from_secs(10), rebuilt).await.is_ok());
            pause(millis).await;
        }
        let reader = admit(&set.0[2].connect().await).await;
        assert_eq!(reader.read_block(BlockId(1)).await, Ok(page(1, 7)));
    };
    assert!((0..16).all(|step| passes(step, None, story(step))));
    assert!((0..16).any(|step| !passes(step, Some("skipped-lives-count-as-lost"), story(step))));
}
