//! A block server whose list of extents is lost or older.

use std::path::{Path, PathBuf};

use baton_simhost::{DiskImage, times_reached};
use baton_storage::Error;

use super::stage::{EXTENT, Holder, Stage, blocks, read};
use super::tell;
use crate::rig::{BLOCK_SIZE, FOLDER, page, pause};

const BLOCKS: &str = "blocks/0000000000000000";

fn file(name: &str) -> PathBuf {
    Path::new(FOLDER).join(name)
}

/// Stops the only server, with none of [`blocks`] left in its staging file.
async fn stop_with_all_in_place(stage: &Stage) -> Holder {
    for version in 1..12 {
        stage.session.write_blocks(vec![page(2 * EXTENT, version)]).await.unwrap();
    }
    pause(3000).await;
    stage.holders[0].stop();
    stage.holders[0].clone()
}

#[test]
fn an_older_list_is_found_out_after_extents_have_left_and_come_back() {
    tell(&["slices-trust-the-list-of-extents"], async || {
        let mut stage = Stage::start(1, 1).await;
        stage.session.write_blocks(vec![page(2 * EXTENT, 1)]).await.unwrap();
        // They come back in the opposite order.
        for id in Vec::from_iter(blocks()).into_iter().rev() {
            stage.session.write_blocks(vec![page(id, 1)]).await.unwrap();
        }
        let (past, second) = (stage.holders[0].machine.disk().image(), stage.add());
        second.restart();
        stage.settle().await;
        pause(3000).await;
        stage.drain(&second).await;
        stage.settle().await;
        second.stop();
        let server = stop_with_all_in_place(&stage).await;
        server.machine.disk().roll_back(&file("extents"), 0..u64::MAX, &past);
        server.restart();
        stage.assert_reads(1).await;
    });
}

#[test]
fn a_place_is_not_given_to_an_extent_that_has_only_left_pages_in_it() {
    let story = async |do_reads_fail: bool| {
        // In another database, the first place holds the extent that is second here.
        let other = Stage::start(1, 1).await;
        other.session.write_blocks(vec![page(EXTENT, 1)]).await.unwrap();
        let stage = Stage::start(1, 1).await;
        stage.session.write_blocks(vec![page(3 * EXTENT + 1, 1)]).await.unwrap();
        stage.write(1..2).await;
        let server = stop_with_all_in_place(&stage).await;
        let (disk, past) = (server.machine.disk(), other.holders[0].machine.disk().image());
        disk.roll_back(&file(BLOCKS), 0..BLOCK_SIZE as u64, &past);
        disk.lose(&file("extents"));
        if do_reads_fail {
            disk.spoil_sector(&file(BLOCKS), BLOCK_SIZE as u64);
            server.restart();
            server.exits_with(BLOCKS).await;
            disk.mend_sectors();
        }
        server.restart();
        stage.assert_reads(1).await;
        assert_eq!(read(&stage.session, 3 * EXTENT + 1).await, Ok(1));
    };
    tell(&[], move || async move { story(false).await });
    tell(&["slices-vacate-an-unread-place"], move || async move { story(true).await });
}

#[test]
fn an_extent_that_is_found_nowhere_moves_as_damaged() {
    tell(&[], async || {
        let mut stage = Stage::start(1, 1).await;
        // This gives its extent the first place.
        stage.session.write_blocks(vec![page(EXTENT, 1)]).await.unwrap();
        stage.write(1..2).await;
        let leaver = stop_with_all_in_place(&stage).await;
        let disk = leaver.machine.disk();
        disk.roll_back(&file(BLOCKS), 0..EXTENT * BLOCK_SIZE as u64, &DiskImage::default());
        disk.lose(&file("extents"));
        leaver.restart();
        Holder { replaces: Some(leaver.address()), ..stage.add() }.restart();
        stage.settle().await;
        leaver.stop();
        let found = read(&stage.session, EXTENT).await;
        assert!(matches!(found, Err(Error::DamagedBlock(_))), "{found:?}");
    });
}

#[test]
fn a_place_that_could_not_be_read_at_the_start_is_not_given_out() {
    tell(&["slices-vacate-an-unread-place"], async || {
        let stage = Stage::start(1, 1).await;
        stage.write(1..2).await;
        let server = stop_with_all_in_place(&stage).await;
        let disk = server.machine.disk();
        disk.spoil_sector(&file("extents"), 0);
        for (path, offset) in disk.written_pieces(&file("blocks"), BLOCK_SIZE as u64) {
            disk.spoil_sector(&path, offset);
        }
        server.restart();
        pause(2000).await;
        disk.mend_sectors();
        let new = Vec::from_iter((100 * EXTENT..104 * EXTENT).map(|id| page(id, 1)));
        let _refused = stage.session.write_blocks(new).await;
        server.restart();
        pause(2000).await;
        stage.assert_reads(1).await;
    });
}

#[test]
fn a_crash_amid_new_extents_casts_no_doubt_on_the_list() {
    tell(&[], async || {
        let stage = Stage::start(1, 1).await;
        let crash = async {
            for _ in 0..10 {
                pause(300).await;
                stage.holders[0].machine.cut_power();
                stage.holders[0].restart();
            }
        };
        let write = async {
            for id in (EXTENT..200 * EXTENT).step_by(3) {
                while stage.session.write_blocks(vec![page(id, 1)]).await.is_err() {
                    pause(20).await;
                }
            }
        };
        futures::future::join(crash, write).await;
        assert_eq!(times_reached("slices-looks-for-extents"), 0);
    });
}
