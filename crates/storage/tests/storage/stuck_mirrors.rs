//! A mirror that answers, and can't write or help. It must cost no more than a dead one.

use std::time::Duration;

use baton_host::timeout;
use baton_model::{BlockId, Lsn};
use baton_simhost::{Delay, DiskImage, Machine};
use baton_storage::{Error, MirrorState, Session, Storage};

use crate::load::passes;
use crate::rig::{BLOCK_SIZE, Rig, Set, admit, in_sync, page, pause, states};

const A_WHILE: Duration = Duration::from_secs(5);

/// The third mirror has staged block 1000 and has no room to place it. It lacks block 2000.
async fn fill_the_third() -> (Set, Storage, Session) {
    let (set, storage) = Set::start().await;
    let session = admit(&storage).await;
    session.write_blocks(vec![page(1, 1)]).await.unwrap();
    pause(1000).await;
    set.0[2].machine.disk().set_full(true);
    for id in [1000, 1100, 1200, 1300, 1400, 1500, 2000] {
        session.write_blocks(vec![page(id, 1)]).await.unwrap();
        pause(200).await;
    }
    (set, storage, session)
}

#[test]
fn a_full_mirror_holds_up_no_restart_of_another() {
    baton_simhost::run(1, async {
        let (Set([a, ..]), _storage, session) = fill_the_third().await;
        a.restart();
        assert_eq!(
            timeout(A_WHILE, session.read_block(BlockId(2000))).await,
            Ok(Ok(page(2000, 1)))
        );
    });
}

#[test]
fn a_full_mirror_holds_up_no_cold_start() {
    baton_simhost::run(2, async {
        let (set, ..) = fill_the_third().await;
        set.0.iter().for_each(Rig::restart);
        let read = async { admit(&set.0[0].connect().await).await.read_block(BlockId(2000)).await };
        assert_eq!(timeout(A_WHILE, read).await, Ok(Ok(page(2000, 1))));
    });
}

#[test]
fn a_mirror_whose_disk_hangs_holds_up_no_restart_of_another() {
    baton_simhost::run(3, async {
        let (Set([a, _, c]), storage) = Set::start().await;
        let session = admit(&storage).await;
        pause(1000).await;
        c.machine.disk().set_delay(Some(Delay::micros(900_000_000, 900_000_000)));
        session.append(Lsn(0), "first".into()).await.unwrap();
        a.restart();
        assert_eq!(timeout(A_WHILE, session.append(Lsn(5), "second".into())).await, Ok(Ok(())));
    });
}

/// The member has died, and can't vouch. With `is_rolled_back`, only the hung mirror has its last writes, and
/// nobody knows that the restarted one had them.
async fn restart_beside_a_hung_disk_and_a_dead_member(is_rolled_back: bool) {
    let (Set([a, b, c]), storage) = Set::start().await;
    let life = admit(&storage).await.life();
    pause(1000).await;
    let older = a.machine.disk().image();
    [a.machine, c.machine, Machine::current()]
        .iter()
        .for_each(|it| it.link_to(b.machine).cut_both_ways());
    a.machine.link_to(c.machine).cut_both_ways();
    let session = storage.session(life);
    session.append(Lsn(0), "first".into()).await.unwrap();
    session.write_blocks(vec![page(1, 1)]).await.unwrap();
    drop((session, storage));
    c.machine.disk().set_delay(Some(Delay::micros(900_000_000, 900_000_000)));
    match is_rolled_back {
        true => a.restart_on(older),
        false => a.restart(),
    }
    baton_simhost::heal_network();
    let read = async { admit(&b.connect().await).await.read_block(BlockId(1)).await };
    let read = timeout(2 * A_WHILE, read).await;
    assert!(read == Ok(Ok(page(1, 1))) || is_rolled_back && read.is_err(), "{read:?}");
}

#[test]
fn a_hung_disk_a_restart_and_a_members_death_together_stop_nothing_and_lose_nothing() {
    let story = restart_beside_a_hung_disk_and_a_dead_member;
    (0..8).for_each(|seed| baton_simhost::run(seed, story(seed % 2 == 1)));
    assert!(!passes(0, Some("stuck-mirrors-are-not-asked"), story(false)));
}

#[test]
fn two_mirrors_are_in_sync_while_the_third_is_rebuilt() {
    baton_simhost::run(4, async {
        let (Set([_, _, c]), storage) = Set::start().await;
        admit(&storage).await.write_blocks((0..64).map(|id| page(id, 1)).collect()).await.unwrap();
        Machine::all().for_each(|it| it.link_to(c.machine).hold_large_writes(32 * BLOCK_SIZE));
        c.restart_on(DiskImage::default());
        pause(6000).await;
        let states = states(&storage).await;
        assert!(matches!(states[2], MirrorState::Rebuilding { .. }), "{states:?}");
        assert_eq!(states[..2], [MirrorState::InSync; 2]);
    });
}

#[test]
fn a_new_disk_is_rebuilt_with_options_from_before_another_mirror_moved() {
    baton_simhost::run(5, async {
        let (Set([a, b, c]), storage) = Set::start().await;
        admit(&storage).await.write_blocks(vec![page(1, 7)]).await.unwrap();
        c.machine.kill();
        let Set([.., moved]) = Set::of([a.clone(), b, Rig::new("moved")]);
        moved.restart_on(c.machine.disk().image());
        pause(1000).await;
        in_sync(&storage).await;
        a.restart_on(DiskImage::default());
        assert!(timeout(A_WHILE, in_sync(&storage)).await.is_ok());
    });
}

#[test]
fn a_reservation_is_refused_while_one_mirror_is_full_and_another_down() {
    baton_simhost::run(6, async {
        let (Set([a, ..]), _storage, session) = fill_the_third().await;
        a.machine.kill();
        let reserve = session.reserve(BlockId(8192)..BlockId(9216), false);
        assert_eq!(timeout(A_WHILE, reserve).await, Ok(Err(Error::DiskFull)));
    });
}

/// Starts the mirror in `seat` on a new machine, with this disk.
async fn move_mirror(set: &Set, seat: usize, disk: DiskImage) -> Set {
    let mut rigs = set.0.clone();
    std::mem::replace(&mut rigs[seat], Rig::new(&format!("moved {seat}"))).machine.kill();
    let set = Set::of(rigs);
    set.0[seat].restart_on(disk);
    pause(3000).await;
    set
}

#[test]
fn a_mirror_that_moves_with_an_older_snapshot_is_rebuilt() {
    baton_simhost::run(7, async {
        let (set, storage) = Set::start().await;
        let older = set.0[2].machine.disk().image();
        set.0[2].restart();
        admit(&storage).await.write_blocks(vec![page(1, 7)]).await.unwrap();
        pause(1000).await;
        let set = move_mirror(&set, 2, older).await;
        assert_eq!(set.0[2].stopped_by(), None);
        assert!(timeout(A_WHILE, in_sync(&storage)).await.is_ok());
    });
}

#[test]
fn a_mirror_that_was_down_while_both_others_moved_finds_them() {
    for is_cold_start in [false, true] {
        baton_simhost::run(8, async move {
            let (mut set, storage) = Set::start().await;
            let (session, absent) = (admit(&storage).await, set.0[2].clone());
            pause(1000).await;
            absent.machine.kill();
            for seat in 0..2 {
                set = move_mirror(&set, seat, set.0[seat].machine.disk().image()).await;
            }
            if is_cold_start {
                drop((session, storage));
                set.0[..2].iter().for_each(Rig::restart);
            }
            absent.restart();
            let whole = async { in_sync(&set.0[0].connect().await).await };
            let limit = if is_cold_start { A_WHILE * 2 } else { A_WHILE };
            assert!(timeout(limit, whole).await.is_ok(), "cold start: {is_cold_start}");
        });
    }
}

#[test]
fn a_mirror_that_moves_with_an_older_snapshot_can_be_restarted_before_it_is_rebuilt() {
    baton_simhost::run(9, async {
        let (set, _storage) = Set::start().await;
        let older = set.0[2].machine.disk().image();
        set.0[2].restart();
        pause(1000).await;
        set.0[1].machine.kill();
        let Set([first, second, moved]) = move_mirror(&set, 2, older).await;
        assert_eq!(moved.stopped_by(), None);
        moved.restart();
        pause(3000).await;
        assert_eq!(moved.stopped_by(), None, "it takes itself for replaced");
        second.restart();
        timeout(A_WHILE, in_sync(&first.connect().await)).await.expect("it is rebuilt");

        // Once it has its seat, it can be replaced like any other.
        let disk = moved.machine.disk().image();
        let Set([.., successor]) = Set::of([first, second, Rig::new("successor")]);
        moved.machine.kill();
        successor.restart_on(disk);
        pause(3000).await;
        moved.restart();
        pause(3000).await;
        assert_eq!((moved.stopped_by().is_some(), successor.stopped_by()), (true, None));
    });
}

#[test]
fn a_move_that_was_given_up_does_not_displace_the_mirror_that_was_started_instead() {
    baton_simhost::run(10, async {
        let (set, storage) = Set::start().await;
        let older = set.0[2].machine.disk().image();
        set.0[2].restart();
        pause(1000).await;
        // It is older, and so can't take the seat while the second mirror is down.
        set.0[1].machine.kill();
        let Set([first, second, moved]) = move_mirror(&set, 2, older).await;
        moved.machine.kill();
        second.restart();
        let Set([.., replacement]) = Set::of([first, second, Rig::new("replacement")]);
        replacement.restart();
        timeout(A_WHILE, in_sync(&storage)).await.expect("it is rebuilt");

        moved.restart();
        pause(3000).await;
        assert_eq!(replacement.stopped_by(), None);
        assert!(moved.stopped_by().is_some_and(|why| why.contains("has taken this one's place")));
        timeout(A_WHILE, in_sync(&storage)).await.expect("the set is undisturbed");
    });
}

#[test]
fn a_check_names_a_mirror_whose_disk_hangs_and_ends() {
    baton_simhost::run(3, async {
        let (Set([_, _, c]), storage) = Set::start().await;
        admit(&storage).await.write_blocks(vec![page(1, 1)]).await.unwrap();
        pause(1000).await;
        c.machine.disk().set_delay(Some(Delay::micros(900_000_000, 900_000_000)));
        let found = timeout(Duration::from_secs(60), storage.verify()).await.unwrap().unwrap();
        assert!(matches!(&found.problems[..], [one] if one.contains("unchecked")), "{found:?}");
        assert_eq!(found.blocks, 1);
    });
}

#[test]
fn two_mirrors_are_in_sync_while_the_disk_of_the_third_hangs() {
    for seed in 0..4 {
        baton_simhost::run(seed, async {
            let (Set([_, _, c]), storage) = Set::start().await;
            let session = admit(&storage).await;
            pause(1000).await;
            session.write_blocks(vec![page(1, 1)]).await.unwrap();
            // It has stored the block, and the others have yet to ask what it has written.
            pause(30).await;
            c.machine.disk().set_delay(Some(Delay::micros(900_000_000, 900_000_000)));
            pause(8000).await;
            assert_eq!(states(&storage).await[..2], [MirrorState::InSync; 2]);
        });
    }
}

#[test]
fn a_bad_sector_in_a_file_that_has_a_spare_keeps_no_mirror_from_starting() {
    for name in ["control.0", "control.1", "saves"] {
        baton_simhost::run(3, async move {
            let (Set([a, ..]), storage) = Set::start().await;
            admit(&storage).await.write_blocks(vec![page(1, 1)]).await.unwrap();
            a.machine.kill();
            let mut files = a.machine.disk().files().into_iter();
            let (path, _) = files.find(|(path, _)| path.ends_with(name)).unwrap();
            a.machine.disk().spoil_sector(&path, 0);
            a.restart();
            pause(8000).await;
            assert!(a.machine.disk().failed_reads() > 0);
            assert_eq!(states(&storage).await, [MirrorState::InSync; 3], "{name}");
        });
    }
}
