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
