//! A block server's disk that is full, fails, or loses a file.

use std::path::Path;

use baton_model::BlockId;
use baton_simhost::{Delay, times_reached};
use baton_storage::Error;

use super::stage::{EXTENT, Holder, Stage, blocks, read, soon, within};
use super::tell;
use crate::rig::{FOLDER, page, pause};

#[test]
fn a_full_disk_refuses_new_extents_and_goes_on_storing_the_rest() {
    tell(&[], async || {
        let stage = Stage::start(1, 1).await;
        let (disk, fresh) =
            (stage.holders[0].machine.disk(), BlockId(2 * EXTENT)..BlockId(3 * EXTENT));
        stage.write(1..2).await;
        disk.set_room(Some(0));
        assert_eq!(stage.session.reserve(fresh.clone(), false).await, Err(Error::DiskFull));
        stage.write(2..80).await;
        stage.holders[0].restart();
        stage.assert_reads(79).await;
        disk.set_room(None);
        assert_eq!(stage.session.reserve(fresh, false).await, Ok(()));
    });
}

fn extent(number: u64) -> std::ops::Range<BlockId> {
    BlockId(number * EXTENT)..BlockId((number + 1) * EXTENT)
}

fn ballast(holder: &Holder) -> u64 {
    let files = holder.machine.disk().files();
    files.iter().find(|(path, _)| path.ends_with("ballast")).unwrap().1
}

#[test]
fn a_server_finds_by_itself_that_it_has_room_again() {
    tell(&["storage-never-looks-for-room"], async || {
        let stage = Stage::start(1, 1).await;
        let disk = stage.holders[0].machine.disk();
        let is_full = || stage.holders[0].figures().unwrap().condition.is_disk_full;
        disk.set_room(Some(0));
        assert_eq!(stage.session.reserve(extent(2), false).await, Err(Error::DiskFull));
        pause(3000).await;
        assert!(is_full());
        disk.set_room(None);
        pause(3000).await;
        assert!(!is_full());
    });
}

#[test]
fn urgent_requests_get_no_room_that_the_ballasts_second_half_lacks() {
    tell(&["urgent-blocks-take-any-room"], async || {
        let stage = Stage::start(1, 1).await;
        let (holder, disk) = (&stage.holders[0], stage.holders[0].machine.disk());
        stage.write(1..2).await;
        let (whole, mut next) = (ballast(holder), 1 << 20);
        disk.set_room(Some(0));
        while stage.session.reserve(extent(next), true).await.is_ok() {
            next += 1;
        }
        assert_eq!(ballast(holder), whole - (256 << 10));

        holder.stop();
        disk.lose(&Path::new(FOLDER).join("ballast"));
        // That is less than a piece of the ballast, as is left when a write has had one.
        disk.set_room(Some(12 << 10));
        holder.restart();
        stage.assert_reads(1).await;
        assert_eq!(stage.session.reserve(extent(next), true).await, Err(Error::DiskFull));
        assert_eq!(stage.session.reserve(extent(next - 1), true).await, Ok(()));
    });
}

#[test]
fn a_full_server_takes_slices_back_into_the_places_that_they_left() {
    tell(&["freed-places-need-room"], async || {
        let mut stage = Stage::start(1, 1).await;
        stage.write(1..2).await;
        stage.holders[0].machine.disk().set_room(Some(0));
        let whole = ballast(&stage.holders[0]);
        for number in 0..20 {
            assert_eq!(stage.session.reserve(extent((1 << 20) + number), true).await, Ok(()));
        }
        assert!(ballast(&stage.holders[0]) < whole);
        let second = stage.add();
        second.restart();
        pause(3000).await;
        stage.settle().await;
        pause(3000).await;
        stage.drain(&second).await;
        stage.settle().await;
        second.stop();
        stage.assert_reads(1).await;
    });
}

#[test]
fn a_newcomer_without_room_waits_and_serves_what_it_has() {
    tell(&[], async || {
        let stage = Stage::start(1, 2).await;
        stage.write(1..2).await;
        stage.holders[1].machine.disk().set_room(Some(0));
        stage.drain(&stage.holders[0]).await;
        pause(3000).await;
        stage.write(2..4).await;
        assert!(!stage.is_settled());
        stage.holders[1].machine.disk().set_room(None);
        stage.settle().await;
        stage.holders[0].stop();
        stage.assert_reads(3).await;
    });
}

#[test]
fn a_failed_sync_stops_the_server_without_confirming() {
    tell(&[], async || {
        let stage = Stage::start(1, 1).await;
        let server = &stage.holders[0];
        stage.write(1..2).await;
        server.machine.disk().set_syncs_fail(true);
        assert_ne!(
            within(1000, stage.session.write_blocks(vec![page(2 * EXTENT, 1)])).await,
            Some(Ok(()))
        );
        server.exits_with("cannot sync").await;
        server.machine.disk().set_syncs_fail(false);
        server.restart();
        stage.assert_reads(1).await;
    });
}

#[test]
fn a_lost_file_is_made_good_or_reported_and_never_read_as_blank() {
    tell(&[], async || {
        for (name, is_made_good) in [
            ("extents", true),
            ("versions", true),
            ("control.0", true),
            ("blocks/0000000000000000", false),
        ] {
            let stage = Stage::start(1, 1).await;
            let server: &Holder = &stage.holders[0];
            stage.write(1..2).await;
            for version in 1..80 {
                stage.session.write_blocks(vec![page(2 * EXTENT, version)]).await.unwrap();
            }
            pause(3000).await;
            server.stop();
            server.machine.disk().lose(&Path::new(FOLDER).join(name));
            server.restart();
            match is_made_good {
                true => stage.assert_reads(1).await,
                false => server.exits_with("is damaged").await,
            }
        }
    });
}

#[test]
fn freed_room_is_used_again_and_a_restart_replays_the_freeing() {
    tell(&["versions-forget-a-freeing"], async || {
        let mut stage = Stage::start(1, 1).await;
        let first = stage.holders[0].clone();
        let size =
            || first.machine.disk().read(&Path::new(FOLDER).join("blocks/0000000000000000")).len();
        let used = || first.figures().map(|it| it.condition.block_bytes as usize);
        stage.write(1..2).await;
        let (whole, second) = (size(), stage.add());
        soon("it reports its use", || used() == Some(whole)).await;
        second.restart();
        soon("half is freed", || used() == Some(whole / 2)).await;
        first.machine.cut_power();
        first.restart();
        stage.write(2..3).await;
        stage.drain(&second).await;
        stage.settle().await;
        first.machine.cut_power();
        first.restart();
        second.stop();
        stage.assert_reads(2).await;
        assert_eq!(read(&stage.session, blocks().last().unwrap() + 1).await, Ok(0));
        assert_eq!((size(), times_reached("storage-rebuilds-versions")), (whole, 0));
    });
}

#[test]
fn a_table_of_versions_from_before_a_freeing_is_rebuilt() {
    tell(&["versions-keep-freed-extents"], async || {
        let mut stage = Stage::start(1, 1).await;
        let first = stage.holders[0].clone();
        // Each row of writes is longer than the list of them.
        stage.write(1..80).await;
        let past = first.machine.disk().image();
        stage.add().restart();
        soon("some extents are freed", || times_reached("slices-free-extents") > 0).await;
        stage.write(80..200).await;
        first.stop();
        first.machine.disk().roll_back(&Path::new(FOLDER).join("versions"), 0..u64::MAX, &past);
        first.restart();
        stage.settle().await;
        stage.assert_reads(199).await;
    });
}

#[test]
fn reservations_that_queue_for_a_hung_disk_share_one_short_wait() {
    tell(&["reservations-outwait-their-users"], async || {
        let stage = Stage::start(1, 1).await;
        stage.holders[0].machine.disk().set_delay(Some(Delay::micros(60_000_000, 60_000_000)));
        let reserve = || stage.session.reserve(BlockId(2 * EXTENT)..BlockId(3 * EXTENT), false);
        assert_eq!(within(4500, reserve()).await, Some(Err(Error::Outage)));
        assert_eq!(within(10, reserve()).await, Some(Err(Error::Outage)));
    });
}
