//! File systems and disks that do less than the usual.

use std::time::Duration;

use baton_host::timeout;
use baton_model::{BlockId, Lsn};
use baton_simhost::{Machine, Quirk};
use baton_storage::{Error, Seed, Session, Storage};

use crate::rig::{BLOCK_SIZE, Rig, Set, admit, evict, flush_staging, page, pause};

const A_WHILE: Duration = Duration::from_secs(5);

async fn start_with(quirk: Quirk) -> (Rig, Storage, Session) {
    let rig = Rig::new("storage");
    rig.machine.disk().set_quirk(quirk);
    rig.restart();
    let storage = timeout(A_WHILE, rig.connect()).await.expect("it starts");
    let session = admit(&storage).await;
    pause(100).await;
    (rig, storage, session)
}

#[test]
fn what_a_failed_sync_left_in_the_page_cache_is_not_taken_for_durable() {
    baton_simhost::run(1, async {
        let (rig, _storage, session) = start_with(Quirk::Buffered).await;
        rig.machine.disk().set_syncs_fail(true);
        let mut append = Box::pin(session.append(Lsn(0), "first".into()));
        assert!(timeout(A_WHILE, &mut append).await.is_err());
        rig.machine.disk().set_syncs_fail(false);
        let rig = rig.afresh();
        rig.restart();
        append.await.unwrap();
        session.append(Lsn(5), "second".into()).await.unwrap();

        rig.machine.cut_power();
        rig.restart();
        let read = timeout(A_WHILE, session.read_log(session.life(), Lsn(0)..Lsn(11))).await;
        assert_eq!(rig.stopped_by(), None);
        assert_eq!(read.unwrap().unwrap(), ["first", "second"]);
    });
}

#[test]
fn without_fallocate_a_reservation_holds_its_room_and_keeps_the_blocks_in_it() {
    baton_simhost::run(2, async {
        let (rig, storage, session) = start_with(Quirk::NoReservations).await;
        session.write_blocks(vec![page(300, 1), page(2000, 1)]).await.unwrap();
        flush_staging(&session, 1).await;
        session.reserve(BlockId(0)..BlockId(1024), false).await.unwrap();
        rig.machine.disk().set_full(true);
        session.write_blocks(vec![page(1023, 1)]).await.unwrap();
        let more = session.reserve(BlockId(1024)..BlockId(2048), false).await;
        assert_eq!(more, Err(Error::DiskFull));
        let verified = storage.verify().await.unwrap();
        assert_eq!((verified.blocks, verified.problems), (4, vec![]));
    });
}

#[test]
fn the_ballast_gives_its_room_after_a_restart_on_a_full_xfs() {
    baton_simhost::run(3, async {
        let (rig, _storage, session) = start_with(Quirk::RefusesHeldRoom).await;
        session.write_blocks(vec![page(1, 1)]).await.unwrap();
        rig.machine.disk().set_room(Some(0));
        rig.restart();
        assert_eq!(session.write_blocks(vec![page(100, 1)]).await, Ok(()));
    });
}

#[test]
fn a_life_is_evicted_while_the_list_of_writes_has_no_room_to_grow() {
    baton_simhost::run(4, async {
        let (rig, storage, session) = Rig::with_session().await;
        session.write_blocks(vec![page(1, 1)]).await.unwrap();
        pause(100).await;
        rig.machine.disk().set_full(true);
        let mut version = 2;
        while session.write_blocks(vec![page(1, version)]).await.is_ok() {
            version += 1;
        }
        assert!(version > 2, "a block that has its room could not be written");
        assert!(timeout(A_WHILE, evict(&storage, session.life())).await.is_ok());
    });
}

#[test]
fn the_scrub_repairs_an_unreadable_sector_and_the_damage_behind_it() {
    baton_simhost::run(5, async {
        let (Set([a, ..]), storage) = Set::start().await;
        let session = admit(&storage).await;
        session.write_blocks((0..200).map(|id| page(id, 9)).collect()).await.unwrap();
        flush_staging(&session, 200).await;
        pause(500).await;
        a.machine.disk().spoil_sector(&a.files_in("blocks")[0], 10 * BLOCK_SIZE as u64);
        a.flip_bit_in("blocks", page(150, 9).body());
        pause(10_000).await;
        assert_eq!(storage.verify().await.unwrap().problems, [""; 0]);
    });
}

#[test]
fn a_restore_keeps_few_files_open_though_each_block_has_its_own() {
    baton_simhost::run(6, async {
        let mut seed = Seed::create("/restored".into(), BLOCK_SIZE, 1).await.unwrap();
        seed.write(|| Vec::from_iter((0..1024).map(|life| page(life << 17, 1)))).await.unwrap();
        assert_eq!(
            seed.finish(<_>::default(), <_>::default(), <_>::default(), None).await.unwrap(),
            1024
        );
        let most = Machine::current().disk().most_open();
        assert!(most < 300, "{most} files were open");
    });
}

#[test]
fn blocks_in_more_files_than_stay_open_survive_a_power_loss() {
    baton_simhost::run(8, async {
        let (rig, _storage, session) = Rig::with_session().await;
        let pages = Vec::from_iter((1..=600).map(|file| page(file << 17, 1)));
        session.write_blocks(pages.clone()).await.unwrap();
        flush_staging(&session, 3).await;
        rig.machine.cut_power();
        rig.restart();
        for page in pages {
            assert_eq!(session.read_block(page.id).await, Ok(page));
        }
    });
}

/// A view must be saved, and such a disk takes no write at all.
#[baton_bugs::open_bug("full-copy-on-write-disk-holds-up-a-failover", "the view waits for room")]
#[test]
fn a_life_is_evicted_while_a_copy_on_write_disk_is_kept_full() {
    baton_simhost::run(7, async {
        let (rig, storage, session) = start_with(Quirk::CopyOnWrite).await;
        rig.machine.disk().set_full(true);
        let mut eviction = Box::pin(evict(&storage, session.life()));
        let is_in_time = timeout(A_WHILE, &mut eviction).await.is_ok();
        rig.machine.disk().set_full(false);
        if !is_in_time {
            timeout(A_WHILE, eviction).await.expect("room is a way on");
        }
        assert!(is_in_time, "the view waits for room");
    });
}
