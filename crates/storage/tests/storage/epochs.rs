//! A second loss, in the moments after two mirrors have gone on without the third.

use std::time::Duration;

use baton_host::timeout;
use baton_model::{BlockId, Lsn};
use baton_simhost::DiskImage;
use baton_storage::MirrorState;

use crate::histories::go_on_alone;
use crate::load::passes;
use crate::rig::{Rig, Set, admit, evict, in_sync, page, pause, retire, states};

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

#[test]
fn a_mirror_restarts_on_a_log_that_it_had_dropped_and_an_epoch_brought_back() {
    baton_simhost::run(1, async {
        let mut set = Set::of(["a", "b", "c"].map(Rig::new));
        set.0[1].hold_bytes = 0;
        set.0.iter().for_each(Rig::restart);
        let ([a, b, c], storage) = (&set.0, set.0[0].connect().await);
        in_sync(&storage).await;
        let (dead, other) = (admit(&storage).await, admit(&storage).await);
        dead.append(Lsn(0), "first".into()).await.unwrap();
        // This keeps the rest of the journal, with only the end of the dead log.
        other.append(Lsn(0), "between".into()).await.unwrap();
        dead.append(Lsn(5), "second".into()).await.unwrap();
        pause(1000).await;
        evict(&storage, dead.life()).await;
        retire(&storage, dead.life()).await;
        pause(20).await;
        // The mirrors can't make sure of the log's blocks, and the second has no room to keep it.
        for (one, other) in [(a, b), (b, c), (c, a)] {
            one.machine.link_to(other.machine).cut_both_ways();
        }
        pause(5000).await;
        let life = dead.life();
        drop((dead, other, storage));
        set.0.iter().for_each(|rig| rig.machine.cut_power());
        baton_simhost::heal_network();
        [a, b].into_iter().for_each(Rig::restart);
        pause(4000).await;
        let storage = a.connect().await;
        storage.abandon(&c.address(), false).await.unwrap();
        pause(4000).await;
        b.restart();
        pause(2000).await;
        assert_eq!(b.stopped_by(), None);
        let reader = admit(&storage).await;
        assert_eq!(reader.read_log(life, Lsn(0)..Lsn(11)).await.unwrap(), ["first", "second"]);
    });
}
