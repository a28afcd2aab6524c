//! Three copies: catching up, and mending damage.

use std::path::Path;

use baton_model::BlockId;
use baton_simhost::{Machine, times_reached};
use baton_storage::Error;

use super::stage::{EXTENT, Holder, Stage, blocks, read, soon};
use super::tell;
use crate::rig::{FOLDER, page, pause};

/// Where the first block is stored, at this version.
fn place(holder: &Holder, version: u64) -> (std::path::PathBuf, u64) {
    let (path, page) = (Path::new(FOLDER).join("blocks/0000000000000000"), page(EXTENT, version));
    let offset =
        holder.machine.disk().read(&path).windows(64).position(|it| it == &page.body()[..64]);
    (path, offset.expect("the block is in place") as u64)
}

/// Afterwards neither the caches nor the staging files have the first block, which is at version 1.
async fn fill(stage: &Stage) {
    stage.write(1..2).await;
    for version in 1..12 {
        let others = (0..32).map(|index| page(2 * EXTENT + index, version));
        stage.session.write_blocks(others.collect()).await.unwrap();
    }
    pause(500).await;
}

#[test]
fn a_server_catches_up_after_a_short_absence_and_a_long_one() {
    tell(&[], async || {
        let stage = Stage::start(3, 3).await;
        let absentee = &stage.holders[0];
        for (versions, outlasts_the_list) in [(1..3, false), (3..80, true)] {
            pause(3000).await;
            absentee.machine.cut_power();
            stage.write(versions).await;
            absentee.restart();
            stage.settle().await;
            assert!(absentee.figures().unwrap().blocks_copied >= blocks().count() as u64);
            assert_eq!(times_reached("slices-list-has-a-gap") > 0, outlasts_the_list);
        }
        place(absentee, 79);
    });
}

#[test]
fn the_scrub_finds_damage_and_the_other_copies_mend_it() {
    tell(&[], async || {
        let stage = Stage::start(3, 3).await;
        fill(&stage).await;
        let ((path, flipped), (_, spoiled)) =
            (place(&stage.holders[0], 1), place(&stage.holders[1], 1));
        stage.holders[0].machine.disk().flip_bit(&path, flipped, 3);
        stage.holders[1].machine.disk().spoil_sector(&path, spoiled);
        soon("both are mended", || times_reached("slices-mend-a-block") == 2).await;
        assert_eq!(stage.storage.verify().await.unwrap().problems, [""; 0]);
        stage.holders[2].stop();
        stage.assert_reads(1).await;
    });
}

#[test]
fn a_block_that_is_lost_moves_as_damaged_and_one_that_may_yet_be_read_is_awaited() {
    tell(&[], async || {
        let mut stage = Stage::start(1, 1).await;
        fill(&stage).await;
        let (leaver, (path, offset)) = (stage.holders[0].clone(), place(&stage.holders[0], 1));
        leaver.machine.disk().spoil_sector(&path, offset);
        let heir = Holder { replaces: Some(leaver.address()), ..stage.add() };
        heir.restart();
        pause(25_000).await;
        assert!(!stage.is_settled());

        leaver.machine.disk().flip_bit(&path, offset, 3);
        leaver.machine.disk().mend_sectors();
        stage.settle().await;
        leaver.stop();
        assert!(matches!(read(&stage.session, EXTENT).await, Err(Error::DamagedBlock(_))));
        stage.session.write_blocks(vec![page(EXTENT, 1)]).await.unwrap();
        stage.assert_reads(1).await;
    });
}

#[test]
fn a_backup_reads_a_block_that_is_damaged_on_one_server_while_another_is_away() {
    // It matters which of them a reader asks first.
    for parts in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        read_beside_damage(parts);
    }
}

fn read_beside_damage(parts: [usize; 3]) {
    tell(&[], || async move {
        let stage = Stage::start(3, 3).await;
        let [damaged, sound, absent] = parts.map(|at| &stage.holders[at]);
        fill(&stage).await;
        let (path, offset) = place(damaged, 1);
        damaged.machine.link_to(sound.machine).cut_both_ways();
        absent.stop();
        damaged.machine.disk().flip_bit(&path, offset, 3);
        assert_eq!(read(&stage.session, EXTENT).await, Ok(1));
        let found = stage.storage.follow().read_blocks(BlockId(EXTENT)..BlockId(EXTENT + 1)).await;
        assert_eq!(found, Ok(vec![page(EXTENT, 1)]));
    });
}

#[test]
fn a_damaged_copys_version_is_not_taken_for_its_page() {
    for at in 0..3 {
        tell(&[], || async move {
            let stage = Stage::start(3, 3).await;
            for holder in &stage.holders {
                stage.until_complete(holder).await;
            }
            fill(&stage).await;
            let mut others = Vec::from_iter(stage.holders.iter().map(|it| it.machine));
            let (damaged, (path, offset)) = (others.remove(at), place(&stage.holders[at], 1));
            others.iter().for_each(|other| other.link_to(damaged).cut_both_ways());
            damaged.disk().flip_bit(&path, offset, 3);
            let late = Vec::from_iter(others.iter().map(|it| it.link_to(Machine::current())));
            late.iter().for_each(|link| link.hold());
            let heal = async {
                pause(200).await;
                late.iter().for_each(|link| link.heal());
            };
            let (found, ()) = futures::join!(stage.session.read_current(BlockId(EXTENT)), heal);
            assert_eq!(found, Ok(page(EXTENT, 1)));
        });
    }
}
