//! A lone server grows to three mirrors, and a folder from before that turns up.

use std::time::Duration;

use baton_host::timeout;
use baton_model::BlockId;
use baton_simhost::{DiskImage, Machine};
use baton_storage::{ConnectError, Error, Storage};

use crate::load::passes;
use crate::rig::{BLOCK_SIZE, Rig, Set, admit, flush_staging, in_sync, page, pause, secret};

const A_WHILE: Duration = Duration::from_secs(5);

/// A lone server that holds version 1 of block 1, and a snapshot of it.
pub async fn original() -> (Rig, DiskImage) {
    let (rig, _, session) = Rig::with_session().await;
    session.write_blocks(vec![page(1, 1)]).await.unwrap();
    let snapshot = rig.machine.disk().image();
    (rig, snapshot)
}

pub async fn grow(first: &Rig, newcomers: [&str; 2]) -> Set {
    let [second, third] = newcomers.map(Rig::new);
    let set = Set::of([first.clone(), second, third]);
    set.0.iter().for_each(Rig::restart);
    in_sync(&first.connect().await).await;
    set
}

pub fn start_copy(snapshot: DiskImage) -> Rig {
    let copy = Rig::new("copy");
    copy.restart_on(snapshot);
    copy
}

#[test]
fn a_client_of_a_copy_does_not_take_the_grown_original_for_its_own_storage() {
    baton_simhost::run(1, async {
        let (first, snapshot) = original().await;
        let set = grow(&first, ["b", "c"]).await;
        set.0[0].restart();
        in_sync(&first.connect().await).await;
        let copy = start_copy(snapshot);
        let storage = copy.connect().await;
        copy.machine.kill();
        storage.look_at(&set.0[0].mirrors).await;
        assert!(timeout(A_WHILE, storage.view()).await.is_err());
        assert_eq!(storage.whereabouts(), [""; 0]);
    });
}

#[test]
fn a_client_refuses_addresses_of_a_copy_and_its_original_whichever_has_grown() {
    for (original_grows, copy_grows) in [(true, false), (false, true), (true, true)] {
        baton_simhost::run(2, async move {
            let (first, snapshot) = original().await;
            let copy = start_copy(snapshot);
            if original_grows {
                grow(&first, ["b", "c"]).await;
            }
            if copy_grows {
                grow(&copy, ["y", "z"]).await;
            }
            pause(100).await;
            let both = format!("{},{}", first.address(), copy.address());
            let result = Storage::connect(&both, &secret()).await;
            assert!(matches!(result, Err(ConnectError::Mixture(..))));
        });
    }
}

#[test]
fn a_mirror_of_a_grown_copy_does_not_pass_for_a_moved_mirror_of_the_original() {
    baton_simhost::run(3, async {
        let (first, snapshot) = original().await;
        let (copy, Set([a, b, c])) = (start_copy(snapshot), grow(&first, ["b", "c"]).await);
        let Set([_, _, z]) = grow(&copy, ["y", "z"]).await;
        admit(&copy.connect().await).await.write_blocks(vec![page(1, 9)]).await.unwrap();
        // Its incarnations overtake those of the original's third mirror.
        for _ in 0..3 {
            z.restart();
            pause(1000).await;
        }
        let Set([.., moved]) = Set::of([a.clone(), b, Rig::new("moved")]);
        moved.restart_on(z.machine.disk().image());
        pause(5000).await;
        assert_eq!(c.stopped_by(), None);
        assert_eq!(admit(&a.connect().await).await.read_block(BlockId(1)).await, Ok(page(1, 1)));
    });
}

#[test]
fn a_folder_from_before_the_growth_waits_for_the_others_and_is_rebuilt() {
    baton_simhost::run(4, async {
        let (first, snapshot) = original().await;
        let Set([a, b, c]) = grow(&first, ["b", "c"]).await;
        admit(&a.connect().await).await.write_blocks(vec![page(1, 2)]).await.unwrap();
        [&b, &c].into_iter().for_each(|rig| rig.machine.cut_power());
        a.restart_on(snapshot);
        assert!(timeout(A_WHILE, async { a.connect().await.view().await }).await.is_err());

        [&b, &c].into_iter().for_each(Rig::restart);
        let storage = b.connect().await;
        assert!(timeout(A_WHILE * 2, in_sync(&storage)).await.is_ok());
        assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 2)));
    });
}

#[test]
fn a_copy_with_writes_of_its_own_is_not_merged_into_the_set_that_its_original_became() {
    baton_simhost::run(5, async {
        let (first, snapshot) = original().await;
        let copy = start_copy(snapshot);
        admit(&copy.connect().await).await.write_blocks(vec![page(1, 9)]).await.unwrap();
        let Set([a, b, _]) = grow(&first, ["b", "c"]).await;
        let storage = b.connect().await;
        a.restart_on(copy.machine.disk().image());
        pause(5000).await;
        assert!(timeout(A_WHILE, async { a.connect().await.view().await }).await.is_err());
        assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 1)));
    });
}

#[test]
fn a_client_that_missed_the_growth_finds_the_set_through_any_of_its_mirrors() {
    baton_simhost::run(6, async {
        let (first, storage, session) = Rig::with_session().await;
        session.write_blocks(vec![page(1, 1)]).await.unwrap();
        Machine::current().link_to(first.machine).cut_both_ways();
        let Set([a, b, c]) = Set::of([first, Rig::new("b"), Rig::new("c")]);
        [&a, &b, &c].into_iter().for_each(Rig::restart);
        pause(3000).await;
        storage.look_at(&[c.address()]).await;
        assert_eq!(timeout(A_WHILE, session.read_block(BlockId(1))).await, Ok(Ok(page(1, 1))));
        assert_eq!(storage.database(), b.connect().await.database());
    });
}

#[test]
fn a_server_with_a_damaged_block_grows_and_the_set_reports_that_block() {
    let story = async || {
        let (first, storage, session) = Rig::with_session().await;
        session.write_blocks(vec![page(1, 7), page(2, 7)]).await.unwrap();
        flush_staging(&session, 3).await;
        first.flip_bit_in("blocks", page(1, 7).body());
        let set = timeout(A_WHILE * 2, grow(&first, ["b", "c"])).await.expect("it grows");
        assert_eq!(storage.verify().await.unwrap().problems.len(), 3);
        set.0[0].machine.kill();
        assert!(matches!(session.read_block(BlockId(1)).await, Err(Error::DamagedBlock(_))));
        assert_eq!(session.read_block(BlockId(2)).await, Ok(page(2, 7)));

        session.write_blocks(vec![page(1, 7)]).await.unwrap();
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 7)));
    };
    assert!(passes(1, None, story()));
    assert!(!passes(1, Some("mirrors-wait-for-a-lost-block"), story()));
}

#[test]
fn new_mirrors_on_copies_of_the_lone_folder_take_no_seat_from_it() {
    for seed in 0..8 {
        baton_simhost::run(seed, async {
            let (first, snapshot) = original().await;
            admit(&first.connect().await).await.write_blocks(vec![page(1, 2)]).await.unwrap();
            let Set([a, b, c]) = Set::of([first, Rig::new("b"), Rig::new("c")]);
            a.restart();
            [&b, &c].into_iter().for_each(|rig| rig.restart_on(snapshot.clone()));
            assert!(timeout(A_WHILE, b.connect()).await.is_err());
            assert_eq!(a.stopped_by(), None);

            [&b, &c].into_iter().for_each(|rig| rig.restart_on(DiskImage::default()));
            let storage = a.connect().await;
            in_sync(&storage).await;
            assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 2)));
        });
    }
}

#[test]
fn a_machine_from_before_the_growth_is_stopped_by_the_set_though_it_has_its_old_options() {
    for seed in 0..4 {
        baton_simhost::run(seed, async move {
            let (first, snapshot) = original().await;
            let Set([_, b, c]) = grow(&first, ["b", "c"]).await;
            if seed % 2 == 1 {
                [&b, &c].into_iter().for_each(Rig::restart);
            }
            first.restart_on(snapshot);
            pause(3000).await;
            assert!(first.stopped_by().is_some_and(|why| why.contains("older copy")));
        });
    }
}

#[test]
fn a_client_of_a_grown_copy_that_also_has_the_originals_address_does_not_stop_it() {
    baton_simhost::run(7, async {
        let (first, snapshot) = original().await;
        let copy = start_copy(snapshot);
        grow(&copy, ["y", "z"]).await;
        first.machine.kill();
        let both = format!("{},{}", copy.address(), first.address());
        let _storage = Storage::connect(&both, &secret()).await.unwrap();
        copy.machine.kill();
        first.restart();
        pause(3000).await;
        assert_eq!(first.stopped_by(), None);
    });
}

/// A lone server whose disk can't read block 1.
async fn with_a_bad_sector() -> (Rig, Storage, baton_storage::Session) {
    let (first, storage, session) = Rig::with_session().await;
    session.write_blocks(vec![page(1, 7), page(2, 7)]).await.unwrap();
    flush_staging(&session, 3).await;
    first.machine.disk().spoil_sector(&first.files_in("blocks")[0], BLOCK_SIZE as u64);
    (first, storage, session)
}

/// Begins to grow such a server. Says whether all are in sync after 30 s.
async fn grow_with_a_bad_sector() -> (Set, Storage, bool, baton_storage::Session) {
    let (first, storage, session) = with_a_bad_sector().await;
    let set = Set::of([first, Rig::new("b"), Rig::new("c")]);
    set.0.iter().for_each(Rig::restart);
    pause(30_000).await;
    let is_in_sync = timeout(A_WHILE, in_sync(&storage)).await.is_ok();
    (set, storage, is_in_sync, session)
}

#[test]
fn new_mirrors_are_not_in_sync_while_they_lack_a_block_that_may_yet_be_read() {
    baton_simhost::run(8, async {
        let (Set([first, ..]), storage, is_in_sync, session) = grow_with_a_bad_sector().await;
        assert!(!is_in_sync, "the only copy of a block could now be given up");
        assert!(matches!(timeout(A_WHILE, session.read_block(BlockId(1))).await, Ok(Err(_))));
        first.machine.disk().mend_sectors();
        timeout(A_WHILE, in_sync(&storage)).await.expect("it grows");
        assert_eq!(storage.verify().await.unwrap().problems, [""; 0]);
        first.machine.kill();
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 7)));
    });
}

#[test]
fn a_server_with_a_sector_that_is_bad_for_good_grows_and_can_then_be_replaced() {
    for seed in 0..4 {
        baton_simhost::run(seed, async {
            let (Set([first, ..]), storage, _, session) = grow_with_a_bad_sector().await;
            assert_eq!(storage.mirrors().await.len(), 3, "the growth has stopped");
            first.machine.kill();
            session.write_blocks(vec![page(4, 7)]).await.unwrap();
            assert_eq!(session.read_block(BlockId(2)).await, Ok(page(2, 7)));
            assert!(matches!(session.read_block(BlockId(1)).await, Err(Error::DamagedBlock(_))));
            assert_eq!(session.lost_version(BlockId(1)).await, None, "its disk may yet be read");

            first.machine.disk().mend_sectors();
            first.restart_on(DiskImage::default());
            timeout(A_WHILE, in_sync(&storage)).await.expect("nobody has the block any more");
            assert_eq!(storage.verify().await.unwrap().problems.len(), 3);
        });
    }
}

#[test]
fn a_server_whose_disk_is_slow_to_fail_a_read_grows() {
    for seed in 0..4 {
        baton_simhost::run(seed, async {
            let (first, storage, session) = with_a_bad_sector().await;
            first.machine.disk().set_retry_time(Duration::from_secs(2));
            let set = Set::of([first, Rig::new("b"), Rig::new("c")]);
            set.0.iter().for_each(Rig::restart);
            pause(100_000).await;
            assert_eq!(storage.mirrors().await.len(), 3, "the growth has stopped");
            set.0[0].machine.kill();
            let written = timeout(A_WHILE, session.write_blocks(vec![page(4, 7)])).await;
            assert!(matches!(written, Ok(Ok(_))), "the new mirrors don't serve");
            assert_eq!(session.read_block(BlockId(2)).await, Ok(page(2, 7)));
        });
    }
}

#[test]
fn new_mirrors_do_not_fill_a_disks_queue_with_reads_that_are_slow_to_fail() {
    const RETRY_TIME: Duration = Duration::from_secs(2);
    const WATCHED: Duration = Duration::from_secs(60);
    baton_simhost::run(1, async {
        let (first, storage, session) = Rig::with_session().await;
        let (bad, disk) = (10..26, first.machine.disk());
        session.write_blocks(bad.clone().map(|id| page(id, 7)).collect()).await.unwrap();
        flush_staging(&session, 3).await;
        let file = &first.files_in("blocks")[0];
        bad.clone().for_each(|id| disk.spoil_sector(file, id * BLOCK_SIZE as u64));
        disk.set_retry_time(RETRY_TIME);
        let set = Set::of([first, Rig::new("b"), Rig::new("c")]);
        set.0.iter().for_each(Rig::restart);
        while storage.mirrors().await.len() < 3 {
            pause(1000).await;
        }
        pause(10_000).await;
        let before = disk.failed_reads();
        baton_host::sleep(WATCHED).await;
        let spent = RETRY_TIME * (disk.failed_reads() - before);
        // The scrub has one read under way at most, and so should the mirrors.
        assert!(spent > Duration::ZERO && spent < WATCHED * 2, "{spent:?} in {WATCHED:?}");

        disk.mend_sectors();
        timeout(A_WHILE * 3, in_sync(&storage)).await.expect("they copy the blocks");
        set.0[0].machine.kill();
        for id in bad {
            assert_eq!(session.read_block(BlockId(id)).await, Ok(page(id, 7)));
        }
    });
}

#[test]
fn a_growth_goes_on_without_a_block_that_it_had_copied_in_an_older_version() {
    for is_unreadable in [true, false] {
        baton_simhost::run(1, async move {
            let (first, storage, session) = with_a_bad_sector().await;
            let set = Set::of([first, Rig::new("b"), Rig::new("c")]);
            set.0.iter().for_each(Rig::restart);
            // The newcomers copy block 2, and then wait for block 1.
            pause(3000).await;
            let [first, second, _] = &set.0;
            let copied = second.machine.disk().read(&second.files_in("blocks")[0]);
            assert!(copied.windows(page(2, 7).body().len()).any(|it| it == page(2, 7).body()));
            session.write_blocks(vec![page(2, 8)]).await.unwrap();
            flush_staging(&session, 5).await;
            if is_unreadable {
                let file = &first.files_in("blocks")[0];
                first.machine.disk().spoil_sector(file, 2 * BLOCK_SIZE as u64);
            } else {
                first.flip_bit_in("blocks", page(2, 8).body());
            }
            first.restart();
            pause(60_000).await;
            assert_eq!(storage.mirrors().await.len(), 3, "the growth has stopped");
            first.machine.kill();
            assert_eq!(session.read_block(BlockId(5)).await, Ok(page(5, 9)));
            assert!(matches!(session.read_block(BlockId(2)).await, Err(Error::DamagedBlock(_))));
            if is_unreadable {
                first.machine.disk().mend_sectors();
                first.restart();
                timeout(A_WHILE * 2, in_sync(&storage)).await.expect("they copy it");
                first.machine.kill();
                assert_eq!(session.read_block(BlockId(2)).await, Ok(page(2, 8)));
            }
        });
    }
}

#[test]
fn a_block_that_may_yet_be_read_is_not_called_lost() {
    baton_simhost::run(8, async {
        let (Set([first, ..]), storage, _, session) = grow_with_a_bad_sector().await;
        first.machine.kill();
        let read = async || session.read_block(BlockId(1)).await.unwrap_err().to_string();
        let mut said = storage.verify().await.unwrap().problems;
        said.push(read().await);
        assert!(said.len() == 3 && said.iter().all(|it| it.contains("may yet")), "{said:?}");
        first.restart_on(DiskImage::default());
        in_sync(&storage).await;
        assert!(read().await.ends_with("are lost"));
    });
}

#[test]
fn new_mirrors_remember_across_a_restart_that_they_lack_a_block() {
    baton_simhost::run(8, async {
        let (set, storage, _, session) = grow_with_a_bad_sector().await;
        set.0.iter().for_each(Rig::restart);
        assert_eq!(session.read_block(BlockId(2)).await, Ok(page(2, 7)));
        assert!(timeout(A_WHILE, in_sync(&storage)).await.is_err());
        set.0[0].machine.disk().mend_sectors();
        timeout(A_WHILE, in_sync(&storage)).await.expect("they copy it");
        set.0[0].machine.kill();
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 7)));
    });
}

#[test]
fn a_block_that_is_written_again_ends_the_wait_for_its_bad_sector() {
    baton_simhost::run(8, async {
        let (_, storage, _, session) = grow_with_a_bad_sector().await;
        session.write_blocks(vec![page(1, 8)]).await.unwrap();
        timeout(A_WHILE, in_sync(&storage)).await.expect("all three have it");
    });
}

#[test]
fn an_older_folder_that_is_to_grow_is_stopped_by_a_member_that_saw_more() {
    for seed in 0..8 {
        baton_simhost::run(seed, async move {
            let (first, _storage, session) = Rig::with_session().await;
            let older = first.machine.disk().image();
            session.write_blocks(vec![page(1, 2)]).await.unwrap();
            first.machine.kill();
            let Set([a, b, c]) = Set::of([first, Rig::new("b"), Rig::new("c")]);
            [&b, &c].into_iter().for_each(Rig::restart);
            pause(1000 + 13 * seed).await;
            a.restart_on(older);
            pause(3000).await;
            assert!(a.stopped_by().is_some_and(|why| why.contains("older copy")), "seed {seed}");
        });
    }
}

#[test]
fn a_rollback_to_before_a_growth_that_was_put_off_is_found_out() {
    baton_simhost::run(9, async {
        let (first, _storage, session) = Rig::with_session().await;
        pause(100).await;
        let older = first.machine.disk().image();
        let Set([a, mut b, mut c]) = Set::of([first.clone(), Rig::new("b"), Rig::new("c")]);
        // The newcomers answer, and never join, since they wait for a server that doesn't exist.
        let nobody = Rig::new("nobody").address();
        (b.mirrors[2], c.mirrors[1]) = (nobody.clone(), nobody);
        [&a, &b, &c].into_iter().for_each(Rig::restart);
        pause(2000).await;
        assert_eq!(baton_simhost::times_reached("storage-begins-to-grow"), 1);
        [&b, &c].into_iter().for_each(|rig| rig.machine.kill());
        first.restart();
        session.write_blocks(vec![page(1, 2)]).await.unwrap();

        first.restart_on(older);
        pause(3000).await;
        assert!(first.stopped_by().is_some_and(|why| why.contains("older copy")));
    });
}

#[test]
fn a_set_whose_third_mirror_died_before_it_had_a_seat_is_not_called_sound() {
    baton_simhost::run(3, async {
        let (first, _storage, _session) = Rig::with_session().await;
        let Set([a, b, c]) = Set::of([first, Rig::new("b"), Rig::new("c")]);
        [&a, &b, &c].into_iter().for_each(Rig::restart);
        // The newcomers take their seats in turn.
        while baton_simhost::times_reached("storage-mirror-rebuilds") == 0 {
            pause(1).await;
        }
        c.machine.kill();
        pause(5000).await;
        let storage = a.connect().await;
        assert_eq!(storage.mirrors().await.len(), 2);
        let found = storage.verify().await.unwrap();
        assert_eq!((found.unreachable.len(), found.problems.len()), (1, 0));
    });
}
