//! A disk that lies or fails.

use std::path::Path;
use std::time::Duration;

use baton_model::{BlockId, Lsn, Page, Version};
use baton_storage::Error;

use crate::rig::{BLOCK_SIZE, Rig, admit, flush_staging, page, pattern, pause};

#[test]
fn a_flipped_bit_in_a_block_is_reported_and_never_served() {
    baton_simhost::run(1, async {
        let (rig, storage, session) = Rig::with_session().await;
        session.write_blocks(vec![page(3, 9)]).await.unwrap();
        flush_staging(&session, 4).await;
        rig.flip_bit_in("blocks", page(3, 9).body());
        let problems = storage.verify().await.unwrap().problems;
        assert_eq!(problems, ["block 3 is damaged: its checksum is wrong"]);

        rig.restart();
        assert!(matches!(session.read_block(BlockId(3)).await, Err(Error::DamagedBlock(_))));
        // An older page does not take its place, and one that is as new does.
        session.write_blocks(vec![page(3, 8)]).await.unwrap();
        assert!(matches!(session.read_block(BlockId(3)).await, Err(Error::DamagedBlock(_))));
        session.write_blocks(vec![page(3, 9)]).await.unwrap();
        assert_eq!(storage.verify().await.unwrap().problems, [""; 0]);
        assert_eq!(session.read_block(BlockId(3)).await, Ok(page(3, 9)));
        assert_eq!(session.read_block(BlockId(4)).await, Ok(page(4, 9)));
    });
}

/// What a server has found damaged it forgets at a restart, and it lists only so many.
#[test]
fn a_page_that_is_written_again_replaces_damage_that_the_server_does_not_know_of() {
    baton_simhost::run(1, async {
        let (rig, storage, session) = Rig::with_session().await;
        session.write_blocks(vec![page(3, 9)]).await.unwrap();
        flush_staging(&session, 4).await;
        rig.flip_bit_in("blocks", page(3, 9).body());
        assert_eq!(storage.verify().await.unwrap().problems.len(), 1);
        rig.restart();
        session.write_blocks(vec![page(3, 9)]).await.unwrap();
        flush_staging(&session, 5).await;
        rig.restart();
        assert_eq!(session.read_block(BlockId(3)).await, Ok(page(3, 9)));

        // A lost page still takes the place of no sound one.
        let lost = Page::lost(BlockId(3), Version(9), BLOCK_SIZE);
        session.write_blocks(vec![lost]).await.unwrap();
        assert_eq!(session.read_block(BlockId(3)).await, Ok(page(3, 9)));
    });
}

#[test]
fn a_flipped_bit_in_any_append_is_reported_and_never_taken_for_a_torn_tail() {
    for damaged in 0..3 {
        baton_simhost::run(2, async move {
            let (rig, storage, session) = Rig::with_session().await;
            for index in 0..3 {
                session.append(Lsn(index * 9000), pattern(index, 9000).into()).await.unwrap();
            }
            rig.flip_bit_in("journal", &pattern(damaged, 40));
            let read = session.read_log(session.life(), Lsn(0)..Lsn(27_000)).await;
            assert!(matches!(read, Err(Error::DamagedLog { .. })));
            assert_eq!(storage.verify().await.unwrap().problems.len(), 1);

            rig.restart();
            pause(100).await;
            assert!(rig.stopped_by().unwrap().contains("fails its checksum"));
        });
    }
}

#[test]
fn one_damaged_control_file_is_repaired_and_two_are_reported() {
    baton_simhost::run(3, async {
        let (rig, storage, _session) = Rig::with_session().await;
        let damage =
            |name: &str| rig.machine.disk().flip_bit(&Path::new("/data").join(name), 30, 0);
        for name in ["control.0", "control.1"] {
            let view = storage.view().await;
            damage(name);
            rig.restart();
            assert_eq!(rig.connect().await.view().await, view);
        }
        damage("control.0");
        damage("control.1");
        rig.restart();
        pause(100).await;
        assert_eq!(rig.stopped_by().unwrap(), "/data is damaged: neither control file can be read");
    });
}

#[test]
fn a_missing_file_is_reported() {
    for folder in ["blocks", "journal"] {
        baton_simhost::run(4, async move {
            let (rig, _storage, session) = Rig::with_session().await;
            session.append(Lsn(0), "an append".into()).await.unwrap();
            session.write_blocks(vec![page(1, 1)]).await.unwrap();
            session.trim(Lsn(0)).await.unwrap();
            let path = rig.files_in(folder).remove(0);
            rig.machine.call(async move { baton_host::disk::remove(&path).unwrap() }).await;
            rig.restart();
            pause(100).await;
            assert!(rig.stopped_by().unwrap().contains("is damaged"));
        });
    }
}

#[test]
fn a_full_disk_refuses_writes_until_there_is_room() {
    baton_simhost::run(5, async {
        let (rig, storage, session) = Rig::with_session().await;
        session.write_blocks(vec![page(1, 1)]).await.unwrap();
        pause(100).await;
        rig.machine.disk().set_full(true);
        assert_eq!(session.write_blocks(vec![page(100, 1)]).await, Err(Error::DiskFull));
        let mut big = Box::pin(session.append(Lsn(0), pattern(0, 1 << 20).into()));
        assert!(baton_host::timeout(Duration::from_secs(1), &mut big).await.is_err());
        assert!(session.is_disk_full());

        // Reads, ticks, changes of view and a restart need no room.
        rig.restart();
        let newcomer = admit(&storage).await;
        newcomer.tick(1).await.unwrap();
        assert_eq!(newcomer.read_block(BlockId(1)).await, Ok(page(1, 1)));

        rig.machine.disk().set_full(false);
        big.await.unwrap();
        pause(1000).await;
        assert!(!session.is_disk_full());
        session.write_blocks(vec![page(100, 2)]).await.unwrap();
        assert_eq!(storage.verify().await.unwrap().problems, [""; 0]);
    });
}

#[test]
fn a_failed_sync_stops_the_server_before_it_confirms() {
    baton_simhost::run(6, async {
        let (rig, _storage, session) = Rig::with_session().await;
        pause(100).await;
        rig.machine.disk().set_syncs_fail(true);
        let mut append = Box::pin(session.append(Lsn(0), "doubtful".into()));
        assert!(baton_host::timeout(Duration::from_secs(5), &mut append).await.is_err());
        assert!(rig.stopped_by().unwrap().starts_with("cannot sync /data/journal/"));

        rig.machine.disk().set_syncs_fail(false);
        rig.restart();
        append.await.unwrap();
        assert_eq!(session.log_extent(session.life()).await, Ok(Lsn(0)..Lsn(8)));
    });
}

/// A small database's ballast lacks the room that its list of writes grows into.
#[baton_bugs::open_bug("journal-keeps-the-ballast", "a block that has its room is refused")]
#[test]
fn a_small_database_goes_on_rewriting_its_blocks_on_a_full_disk() {
    baton_simhost::run(1, async {
        let (rig, _storage, session) = Rig::with_session().await;
        session.reserve(BlockId(0)..BlockId(8), false).await.unwrap();
        rig.machine.disk().set_room(Some(0));
        for version in 1..300 {
            let write = session.write_blocks(vec![page(1, version)]);
            let written = baton_host::timeout(std::time::Duration::from_secs(5), write).await;
            assert!(matches!(written, Ok(Ok(_))), "a block that has its room is refused");
        }
    });
}
