//! What a set of three does when one mirror is lost, slow, damaged, moved or added.

use std::time::Duration;

use baton_model::{BlockId, Lsn};
use baton_simhost::{Delay, DiskImage, Machine};
use baton_storage::{Error, MirrorState, Session};
use futures::future::{join, join_all};

use crate::load::{Load, passes};
use crate::rig::{
    BLOCK_SIZE, Rig, Set, admit, allow_floors, flush_staging, in_sync, next_view, page, pause,
    states,
};

/// Far below every timeout, so that nothing can have waited for the faulty mirror.
const NO_WAIT: Duration = Duration::from_millis(100);

#[test]
fn nobody_waits_for_one_mirror_that_is_dead_frozen_cut_off_or_slow() {
    let faults: [fn(Machine); 4] = [
        Machine::cut_power,
        Machine::pause,
        |mirror| Machine::all().for_each(|other| other.link_to(mirror).cut()),
        |mirror| mirror.link_to(Machine::current()).set_delay(Delay::micros(300_000, 400_000)),
    ];
    for (seed, fault) in (0..).zip(faults) {
        for victim in 0..3 {
            baton_simhost::run(seed, async move {
                let (set, storage) = Set::start().await;
                let mut load = Load::begin(&storage).await;
                pause(200).await;
                load.longest_wait();
                fault(set.0[victim].machine);
                let began = baton_host::now();
                admit(&storage).await;
                assert!(began.elapsed() < 2 * NO_WAIT, "a new view took {:?}", began.elapsed());
                pause(2500).await;
                assert!(load.longest_wait() < NO_WAIT);
                load.replace_a_life().await;
                load.finish().await;
            });
        }
    }
}

#[test]
fn a_slow_mirror_costs_a_tick_no_second_round_trip() {
    baton_simhost::run(1, async {
        let (Set([a, b, slow]), storage) = Set::start().await;
        allow_floors(&storage).await;
        let sessions = [admit(&storage).await, admit(&storage).await, admit(&storage).await];
        // The two others then see the sessions' ticks in different orders.
        for (rig, delay) in [(a, (1000, 1900)), (b, (1000, 1900)), (slow, (50_000, 50_000))] {
            Machine::current().link_to(rig.machine).set_delay(Delay::micros(delay.0, delay.1));
            rig.machine.link_to(Machine::current()).set_delay(Delay::micros(10, 10));
        }
        let ticks = async |session: &Session| {
            let mut slow_ticks = 0;
            for turn in 0..1200 {
                let began = baton_host::now();
                session.tick(1).await.unwrap();
                slow_ticks += u32::from(turn >= 200 && began.elapsed() > Duration::from_millis(3));
            }
            slow_ticks
        };
        let slow_ticks = futures::future::join_all(sessions.iter().map(ticks)).await;
        // The network itself holds up 3% of ticks. A second round trip would hold up a quarter.
        assert!(slow_ticks.iter().all(|&count| count < 60), "{slow_ticks:?}");
    });
}

#[test]
fn one_mirror_confirms_nothing_until_another_is_back() {
    baton_simhost::run(1, async {
        let (set, storage) = Set::start().await;
        let load = Load::begin(&storage).await;
        pause(200).await;
        set.0[0].machine.cut_power();
        set.0[1].machine.kill();
        pause(100).await;
        let before = load.operations();
        pause(5000).await;
        assert_eq!(load.operations(), before);
        assert!(storage.trouble().is_some());
        set.0[1].restart();
        pause(3000).await;
        assert!(load.operations() > before + 100);
        assert_eq!(storage.trouble(), None);
        load.finish().await;
    });
}

#[test]
fn a_life_that_one_mirror_sealed_in_vain_is_served_there_again() {
    baton_simhost::run(1, async {
        let (Set([a, b, c]), storage) = Set::start().await;
        let session = admit(&storage).await;
        let life = session.life();
        // The admission needed only two mirrors, and a may be the third.
        pause(100).await;
        // Only a hears of the wish to evict the life, and it can tell nobody.
        [b.machine, c.machine].iter().for_each(|&other| a.machine.link_to(other).cut_both_ways());
        let local = a.clone();
        let _hopeless = a.machine.call(async move {
            let storage = local.connect().await;
            assert!(storage.roster().view.has(life), "a cannot seal a life that it does not know");
            storage
                .swap_view(next_view(&storage.roster().view, |view| view.members.clear()), &[])
                .await
        });
        pause(100).await;
        admit(&storage).await;
        assert!(storage.roster().view.has(life));

        b.machine.kill();
        let mut append = Box::pin(session.append(Lsn(0), "held up".into()));
        assert!(baton_host::timeout(Duration::from_millis(500), &mut append).await.is_err());
        baton_simhost::heal_network();
        assert_eq!(append.await, Ok(()));
        assert_eq!(baton_simhost::times_reached("storage-unseals-a-life"), 1);
    });
}

#[test]
fn each_disk_is_lost_in_turn() {
    baton_simhost::run(2, async {
        let (set, storage) = Set::start().await;
        let mut load = Load::begin(&storage).await;
        for rig in &set.0 {
            load.replace_a_life().await;
            rig.restart_on(DiskImage::default());
            in_sync(&storage).await;
        }
        load.finish().await;
    });
}

#[test]
fn an_empty_or_older_mirror_has_no_vote_until_it_has_copied_both_others() {
    for is_empty in [true, false] {
        baton_simhost::run(3, async move {
            let (Set([a, b, c]), storage) = Set::start().await;
            let session = admit(&storage).await;
            let older = if is_empty { DiskImage::default() } else { a.machine.disk().image() };
            // Only a and b get the block, and c learns no more than that a has moved on.
            Machine::current().link_to(c.machine).cut();
            session.write_blocks(vec![page(1, 7)]).await.unwrap();
            b.machine.kill();
            a.restart_on(older);
            Machine::current().link_to(c.machine).reset_connections();
            Machine::current().link_to(c.machine).heal();

            let mut read = Box::pin(session.read_block(BlockId(1)));
            assert!(baton_host::timeout(Duration::from_secs(5), &mut read).await.is_err());
            assert_ne!(states(&storage).await[0], MirrorState::InSync);
            b.restart();
            assert_eq!(read.await, Ok(page(1, 7)));
            in_sync(&storage).await;
        });
    }
}

#[test]
fn a_mirror_has_no_vote_while_its_copy_is_under_way() {
    let story = async || {
        let (Set([a, b, c]), storage) = Set::start().await;
        let session = admit(&storage).await;
        let client = Machine::current();
        // No page gets out of b, and c never gets the block.
        let from_b = [a.machine, c.machine].map(|other| b.machine.link_to(other));
        from_b.iter().for_each(|link| link.hold_large_writes(BLOCK_SIZE));
        client.link_to(c.machine).cut();
        session.write_blocks(vec![page(1, 7)]).await.unwrap();
        a.restart_on(DiskImage::default());
        client.link_to(c.machine).reset_connections();
        client.link_to(c.machine).heal();
        client.link_to(b.machine).cut();

        let mut read = Box::pin(session.read_block(BlockId(1)));
        assert!(baton_host::timeout(Duration::from_secs(1), &mut read).await.is_err());
        assert!(matches!(states(&storage).await[0], MirrorState::Rebuilding { .. }));
        from_b.iter().for_each(|link| link.hold_large_writes(usize::MAX));
        from_b.iter().for_each(|link| link.heal());
        assert_eq!(read.await, Ok(page(1, 7)));
    };
    assert!(passes(1, None, story()));
    assert!(!passes(1, Some("mirrors-vote-before-copying"), story()));
}

#[test]
fn what_a_lost_disk_confirmed_does_not_count() {
    let story = async || {
        let (Set([a, b, c]), storage) = Set::start().await;
        let session = admit(&storage).await;
        pause(100).await;
        let (to_b, to_c) =
            (Machine::current().link_to(b.machine), Machine::current().link_to(c.machine));
        to_b.hold();
        to_c.hold();
        let mut write = Box::pin(session.write_blocks(vec![page(1, 7)]));
        assert!(baton_host::timeout(Duration::from_millis(50), &mut write).await.is_err());
        a.restart_on(DiskImage::default());
        pause(1000).await;

        to_b.heal();
        write.await.unwrap();
        b.machine.kill();
        to_c.reset_connections();
        to_c.heal();
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 7)));
    };
    assert!(passes(1, None, story()));
    assert!(!passes(1, Some("mirrors-count-a-former-incarnation"), story()));
}

#[test]
fn a_mirror_that_was_away_gets_what_it_missed() {
    // The second time, the others' lists of writes no longer reach back far enough.
    for writes in [10, 600] {
        baton_simhost::run(4, async move {
            let (Set([a, b, c]), storage) = Set::start().await;
            let session = admit(&storage).await;
            c.machine.kill();
            for id in 0..writes {
                session.write_blocks(vec![page(id, 3)]).await.unwrap();
            }
            c.restart();
            in_sync(&storage).await;
            a.machine.kill();
            b.machine.kill();
            let checked = storage.verify().await.unwrap();
            assert_eq!((checked.blocks, checked.unreachable.len()), (writes, 2));
        });
    }
}

#[test]
fn a_damaged_block_is_read_from_the_others_and_repaired_by_the_scrub() {
    baton_simhost::run(5, async {
        let (set, storage) = Set::start().await;
        let session = admit(&storage).await;
        session.write_blocks((0..100).map(|id| page(id, 9)).collect()).await.unwrap();
        flush_staging(&session, 100).await;
        pause(500).await;
        for (id, rig) in (0..).zip(&set.0) {
            rig.flip_bit_in("blocks", page(id, 9).body());
            rig.flip_bit_in("blocks", page(50 + id, 9).body());
            rig.restart();
            in_sync(&storage).await;
            assert_eq!(session.read_block(BlockId(id)).await, Ok(page(id, 9)));
        }
        pause(8000).await;
        assert_eq!(storage.verify().await.unwrap().problems, [""; 0]);
    });
}

#[test]
fn a_block_that_is_damaged_on_two_mirrors_is_served_only_if_the_third_has_its_last_write() {
    for third_has_it in [false, true] {
        baton_simhost::run(6, async move {
            let (set, storage) = Set::start().await;
            let session = admit(&storage).await;
            session.write_blocks(vec![page(1, 8)]).await.unwrap();
            pause(1000).await;
            if !third_has_it {
                set.0[2].machine.kill();
            }
            session.write_blocks(vec![page(1, 9)]).await.unwrap();
            flush_staging(&session, 2).await;
            pause(1000).await;
            session.trim(Lsn(0)).await.unwrap();
            for rig in &set.0[..2] {
                rig.flip_bit_in("blocks", page(1, 9).body());
            }
            set.0.iter().for_each(Rig::restart);
            let read = session.read_block(BlockId(1)).await;
            pause(8000).await;
            let problems = storage.verify().await.unwrap().problems;
            if third_has_it {
                assert_eq!((read, problems), (Ok(page(1, 9)), Vec::new()));
            } else {
                assert!(matches!(read, Err(Error::DamagedBlock(_))), "{read:?}");
                assert_eq!(problems.len(), 2);
            }
        });
    }
}

/// The repair can't come first, since the sound mirror is cut off from the others.
#[test]
fn readers_and_backups_wait_for_the_only_sound_copy_of_a_block() {
    for (sound, is_backup) in (0..3).flat_map(|seat| [(seat, false), (seat, true)]) {
        baton_simhost::run(6, async move {
            let (set, storage) = Set::start().await;
            let session = admit(&storage).await;
            session.write_blocks(vec![page(1, 9)]).await.unwrap();
            flush_staging(&session, 2).await;
            pause(1000).await;
            set.0.iter().for_each(Rig::restart);
            in_sync(&storage).await;
            let (sound, follower) = (set.0[sound].machine, storage.follow());
            pause(1000).await;
            for rig in set.0.iter().filter(|rig| rig.machine != sound) {
                rig.flip_bit_in("blocks", page(1, 9).body());
                rig.machine.link_to(sound).cut_both_ways();
            }
            sound.disk().set_delay(Some(Delay::micros(20_000, 30_000)));
            let read = async || match is_backup {
                true => follower.read_blocks(BlockId(1)..BlockId(2)).await,
                false => session.read_block(BlockId(1)).await.map(|page| vec![page]),
            };
            assert_eq!(read().await, Ok(vec![page(1, 9)]));
            sound.kill();
            assert!(matches!(read().await, Err(Error::DamagedBlock(_))));
        });
    }
}

#[test]
fn a_backup_never_takes_the_only_sound_copy_of_a_block_if_it_is_an_older_one() {
    baton_simhost::run(6, async {
        let (Set([a, b, c]), storage) = Set::start().await;
        let session = admit(&storage).await;
        session.write_blocks(vec![page(1, 8)]).await.unwrap();
        pause(1000).await;
        let (writer, server, life) = (Machine::new("writer"), a.clone(), session.life());
        for machine in [writer, a.machine, b.machine] {
            machine.link_to(c.machine).cut_both_ways();
        }
        writer.start(1, async move {
            let session = server.connect().await.session(life);
            session.write_blocks(vec![page(1, 9)]).await.unwrap();
            flush_staging(&session, 2).await;
        });
        pause(3000).await;
        for rig in [&a, &b] {
            rig.flip_bit_in("blocks", page(1, 9).body());
            rig.restart();
        }
        pause(3000).await;
        let read = storage.follow().read_blocks(BlockId(1)..BlockId(2)).await;
        assert!(matches!(read, Err(Error::DamagedBlock(_))), "{read:?}");
    });
}

#[test]
fn a_lost_version_that_only_one_mirror_had_gives_way_to_the_others() {
    baton_simhost::run(8, async {
        let (Set([a, b, c]), storage) = Set::start().await;
        let session = admit(&storage).await;
        session.write_blocks(vec![page(1, 8)]).await.unwrap();
        pause(1000).await;
        [&b, &c].iter().for_each(|rig| rig.machine.kill());
        let (writer, server, life) = (Machine::new("writer"), a.clone(), session.life());
        writer.start(1, async move {
            let session = server.connect().await.session(life);
            let busy = (1..9).map(async |version| {
                pause(100 * version).await;
                session.write_blocks(vec![page(2, version)]).await
            });
            let _never = join(session.write_blocks(vec![page(1, 9)]), join_all(busy)).await;
        });
        pause(2000).await;
        writer.kill();
        a.flip_bit_in("blocks", page(1, 9).body());
        [&a, &b, &c].iter().for_each(|rig| rig.restart());
        pause(8000).await;
        in_sync(&storage).await;
        assert_eq!(storage.verify().await.unwrap().problems, [""; 0]);
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 8)));
    });
}

#[test]
fn a_rebuild_gets_past_a_block_that_is_damaged_on_one_of_its_sources() {
    baton_simhost::run(7, async {
        let (Set([a, b, _]), storage) = Set::start().await;
        let session = admit(&storage).await;
        session.write_blocks(vec![page(1, 9)]).await.unwrap();
        flush_staging(&session, 2).await;
        pause(1000).await;
        a.flip_bit_in("blocks", page(1, 9).body());
        a.restart();
        b.restart_on(DiskImage::default());
        in_sync(&storage).await;
        pause(3000).await;
        assert_eq!(storage.verify().await.unwrap().problems, [""; 0]);
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 9)));
    });
}

#[test]
fn a_mirror_moves_with_its_folder_or_without() {
    for keeps_folder in [true, false] {
        baton_simhost::run(8, async move {
            let (Set([a, b, old]), storage) = Set::start().await;
            let mut load = Load::begin(&storage).await;
            load.replace_a_life().await;
            let Set([_, _, new]) = Set::of([a.clone(), b.clone(), Rig::new("new")]);
            new.restart_on(if keeps_folder {
                old.machine.disk().image()
            } else {
                DiskImage::default()
            });
            pause(1000).await;
            in_sync(&storage).await;
            assert_eq!(storage.mirrors().await[2].address, new.address());
            assert!(old.stopped_by().unwrap().contains("has taken this one's place"));

            // The others still have the old address among their options.
            a.machine.kill();
            b.restart();
            old.restart();
            load.replace_a_life().await;
            assert!(!old.machine.is_running());
            load.finish().await;
        });
    }
}

#[test]
fn one_server_grows_to_three_under_load() {
    for seed in 0..3 {
        baton_simhost::run(seed, async move {
            let mut rigs = ["a", "b", "c"].map(Rig::new);
            rigs.rotate_left(seed as usize);
            rigs[0].restart();
            let storage = rigs[0].connect().await;
            let mut load = Load::begin(&storage).await;
            load.replace_a_life().await;

            let set = Set::of(rigs.clone());
            set.0[1..].iter().for_each(Rig::restart);
            pause(2000).await;
            assert_eq!(states(&storage).await, [MirrorState::InSync], "it must be told as well");
            set.0[0].restart();
            in_sync(&storage).await;
            set.0[0].machine.kill();
            load.replace_a_life().await;
            load.finish().await;

            rigs[0].restart();
            pause(100).await;
            assert!(rigs[0].stopped_by().unwrap().contains("give --mirrors"));
        });
    }
}

#[test]
fn two_empty_folders_make_no_new_database_and_leave_the_third_to_the_operator() {
    baton_simhost::run(9, async {
        let set = Set::of(["a", "b", "c"].map(Rig::new));
        set.0[..2].iter().for_each(Rig::restart);
        assert!(baton_host::timeout(Duration::from_secs(5), set.0[0].connect()).await.is_err());
        set.0[2].restart();
        let storage = set.0[2].connect().await;
        let session = admit(&storage).await;
        session.write_blocks(vec![page(1, 7)]).await.unwrap();
        let last_tick = session.tick(1).await.unwrap().next();
        pause(1000).await;

        // Two lost disks may have held the only copies of a write, so nothing is served.
        set.0[..2].iter().for_each(|rig| rig.restart_on(DiskImage::default()));
        assert!(baton_host::timeout(Duration::from_secs(10), session.tick(1)).await.is_err());

        let mut survivor = set.0[2].clone();
        (survivor.mirrors, survivor.sole_survivor) = (Vec::new(), true);
        survivor.restart();
        let fresh = survivor.connect().await;
        let newcomer = admit(&fresh).await;
        assert_eq!(newcomer.read_block(BlockId(1)).await, Ok(page(1, 7)));
        assert!(newcomer.tick(1).await.unwrap().next() > last_tick);
        // Those who ran before may have seen more than it has.
        assert!(baton_host::timeout(Duration::from_secs(5), session.tick(1)).await.is_err());

        set.0[..2].iter().for_each(|rig| rig.restart_on(DiskImage::default()));
        set.0[2].restart();
        in_sync(&fresh).await;
    });
}
