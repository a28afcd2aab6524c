//! Folders that may belong to another history: when a mirror may vote, and when it may go on alone.

use std::time::Duration;

use baton_host::timeout;
use baton_model::{BlockId, Lsn};
use baton_simhost::{DiskImage, Machine};
use baton_storage::{AbandonError, ConnectError, Error, MirrorState, Session, Storage};

use crate::load::passes;
use crate::rig::{BLOCK_SIZE, Rig, Set, admit, evict, in_sync, page, pause, secret, states};

const A_WHILE: Duration = Duration::from_secs(5);

#[test]
fn a_new_database_is_made_only_on_request() {
    baton_simhost::run(1, async {
        let mut alone = Rig::new("alone");
        alone.create = false;
        alone.restart();
        pause(100).await;
        assert!(alone.stopped_by().unwrap().contains("give --create"));
        assert_eq!(alone.machine.disk().files(), []);

        let mut set = Set::of(["a", "b", "c"].map(Rig::new));
        set.0.iter_mut().for_each(|rig| rig.create = false);
        set.0.iter().for_each(Rig::restart);
        assert!(timeout(A_WHILE, set.0[0].connect()).await.is_err());
        set.0[2].create = true;
        set.0[2].restart();
        in_sync(&set.0[0].connect().await).await;
    });
}

#[test]
fn a_client_refuses_addresses_that_lead_to_two_databases() {
    for is_copy in [true, false] {
        let story = move || async move {
            let ((original, ..), other) = (Rig::with_session().await, Rig::new("other"));
            other.restart_on(if is_copy {
                original.machine.disk().image()
            } else {
                Default::default()
            });
            other.connect().await;
            let both = format!("{},{}", original.address(), other.address());
            assert!(matches!(
                Storage::connect(&both, &secret()).await,
                Err(ConnectError::Mixture(..))
            ));
            let twice = format!("{0},{0}", original.address());
            assert!(Storage::connect(&twice, &secret()).await.is_ok());
        };
        assert!(passes(1, None, story()));
        assert!(!passes(1, Some("nodes-take-the-first-answer"), story()));
    }
}

#[test]
fn members_that_kept_running_vouch_for_two_restarted_mirrors() {
    baton_simhost::run(2, async {
        let (Set([a, b, c]), storage) = Set::start().await;
        let (former, session) = (admit(&storage).await, admit(&storage).await);
        a.machine.kill();
        evict(&storage, former.life()).await;
        session.write_blocks(vec![page(1, 7)]).await.unwrap();
        pause(1000).await;
        c.machine.kill();
        [&a, &b].into_iter().for_each(Rig::restart);
        let read = timeout(Duration::from_secs(1), session.read_block(BlockId(1))).await;
        assert_eq!(read, Ok(Ok(page(1, 7))));
        let refusal = storage.abandon(&c.address(), false).await;
        assert!(matches!(refusal, Err(AbandonError::NotAwaited(_))));
    });
}

/// Only a and c get a block, from a life that then ends. Both lose power, and a comes back on a folder
/// from before the block. If `is_unheard`, no other mirror can tell how far that folder had got.
async fn roll_back_behind_a_former_member(is_unheard: bool) -> (Set, Storage, Session) {
    let (set, storage) = Set::start().await;
    let (member, [a, b, c]) = (admit(&storage).await, &set.0);
    let (writer, local) = (Machine::new("writer"), a.clone());
    writer.start(1, std::future::pending());
    let former = writer.call(async move { admit(&local.connect().await).await }).await.unwrap();
    pause(1000).await;
    let (older, life) = (a.machine.disk().image(), former.life());
    let others = [Machine::current(), b.machine];
    others.iter().for_each(|it| it.link_to(a.machine).cut_both_ways());
    if is_unheard {
        c.machine.link_to(a.machine).cut_both_ways();
    }
    writer.link_to(b.machine).cut();
    let write = async move { former.write_blocks(vec![page(1, 7)]).await };
    writer.call(write).await.unwrap().unwrap();
    writer.cut_power();
    evict(&storage, life).await;
    [a.machine, c.machine].into_iter().for_each(Machine::cut_power);
    if is_unheard {
        // What a sent into the cut would otherwise arrive now.
        others.iter().for_each(|&it| a.machine.link_to(it).reset_connections());
    }
    a.restart_on(older);
    baton_simhost::heal_network();
    (set, storage, member)
}

#[test]
fn members_cannot_vouch_for_what_a_former_member_was_told() {
    for is_unheard in [true, false] {
        let story = move || async move {
            let (Set([_, _, c]), storage, member) =
                roll_back_behind_a_former_member(is_unheard).await;
            // With some seeds, b has just had time to copy the block.
            let read = || member.read_block(BlockId(1));
            if let Ok(early) = timeout(A_WHILE * 2, read()).await {
                return assert_eq!(early, Ok(page(1, 7)));
            }
            let state = states(&storage).await[0];
            assert!(
                state == MirrorState::Unproven
                    || !is_unheard && matches!(state, MirrorState::Rebuilding { .. })
            );
            c.restart();
            // The other two go on without a folder that is found out, which ends every life.
            let read = match read().await {
                Err(Error::Fenced) if !is_unheard => {
                    admit(&storage).await.read_block(BlockId(1)).await
                }
                read => read,
            };
            assert_eq!(read, Ok(page(1, 7)));
        };
        assert!((0..6).all(|seed| passes(seed, None, story())));
        assert!((0..6).any(|seed| !passes(seed, Some("mirrors-forget-former-members"), story())));
    }
}

#[test]
fn a_set_that_serves_after_a_cold_start_outlives_a_mirror_though_the_third_has_not_caught_up() {
    let story = || async {
        let (Set([a, b, c]), storage) = Set::start().await;
        let former = admit(&storage).await;
        // It will have much to copy.
        b.machine.kill();
        for block in 1..2000 {
            former.write_blocks(vec![page(block, 7)]).await.unwrap();
        }
        let life = storage.roster().view.last_life;
        drop((former, storage));
        [a.machine, c.machine].into_iter().for_each(Machine::cut_power);
        b.machine.disk().set_write_rate("/data/blocks".as_ref(), Some(200_000));
        [&a, &b, &c].into_iter().for_each(Rig::restart);
        let storage = c.connect().await;
        evict(&storage, life).await;
        let member = admit(&storage).await;
        assert!(matches!(states(&storage).await[1], MirrorState::CatchingUp { .. }));
        a.machine.kill();
        assert_eq!(timeout(A_WHILE, member.read_block(BlockId(1))).await, Ok(Ok(page(1, 7))));
    };
    assert!((0..6).all(|seed| passes(seed, None, story())));
    assert!(!(0..6).all(|seed| passes(seed, Some("mirrors-cover-nobody"), story())));
}

#[test]
fn after_a_mirror_is_abandoned_the_other_two_restart_without_it() {
    baton_simhost::run(3, async {
        let (Set([a, b, c]), storage) = Set::start().await;
        admit(&storage).await.write_blocks(vec![page(1, 7)]).await.unwrap();
        drop(storage);
        c.machine.kill();
        for must_abandon in [true, false] {
            [&a, &b].into_iter().for_each(Rig::restart);
            let storage = a.connect().await;
            assert_eq!(timeout(A_WHILE, storage.view()).await.is_err(), must_abandon);
            if must_abandon {
                storage.abandon(&c.address(), false).await.unwrap();
                pause(1000).await;
            }
            assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 7)));
        }
        c.restart();
        in_sync(&a.connect().await).await;
    });
}

/// Starts `rig` as the sole survivor, once every mirror has stopped.
pub async fn go_on_alone(set: &Set, rig: &Rig) -> Rig {
    set.0.iter().for_each(|rig| rig.machine.cut_power());
    baton_simhost::heal_network();
    let mut survivor = rig.clone();
    (survivor.mirrors, survivor.sole_survivor) = (Vec::new(), true);
    survivor.restart();
    pause(1000).await;
    survivor
}

#[test]
fn a_mirror_keeps_a_trimmed_log_until_it_has_the_blocks() {
    let story = async || {
        let (set, storage) = Set::start().await;
        let (session, lagging) = (admit(&storage).await, &set.0[2]);
        session.append(Lsn(0), "a change".into()).await.unwrap();
        pause(1000).await;
        Machine::all().for_each(|it| it.link_to(lagging.machine).hold_large_writes(BLOCK_SIZE));
        session.write_blocks(vec![page(1, 7)]).await.unwrap();
        session.trim(Lsn(8)).await.unwrap();
        pause(1000).await;

        let reader = admit(&go_on_alone(&set, lagging).await.connect().await).await;
        assert_eq!(reader.read_block(BlockId(1)).await, Ok(page(1, 0)));
        assert_eq!(reader.read_log(session.life(), Lsn(0)..Lsn(8)).await.unwrap(), ["a change"]);
    };
    assert!(passes(1, None, story()));
    assert!(!passes(1, Some("mirrors-drop-logs-ahead-of-blocks"), story()));
}

#[test]
fn a_mirror_that_lacks_both_a_block_and_its_log_cannot_go_on_alone() {
    let story = async || {
        let (set, storage) = Set::start().await;
        let (session, lagging) = (admit(&storage).await, &set.0[2]);
        pause(1000).await;
        lagging.machine.kill();
        session.append(Lsn(0), "a change".into()).await.unwrap();
        session.write_blocks(vec![page(1, 7)]).await.unwrap();
        session.trim(Lsn(8)).await.unwrap();
        pause(2000).await;
        Machine::all().for_each(|it| it.link_to(lagging.machine).hold_large_writes(BLOCK_SIZE));
        lagging.restart();
        pause(1000).await;
        let refusal = go_on_alone(&set, lagging).await.stopped_by();
        assert!(refusal.is_some_and(|why| why.contains("was still copying")));
    };
    assert!(passes(1, None, story()));
    assert!(!passes(1, Some("survivors-ignore-holes"), story()));
}

#[test]
fn a_mirror_that_is_replaced_at_any_moment_of_a_cold_start_is_not_waited_for() {
    for step in 0..60 {
        baton_simhost::run(step, async move {
            let (set, _) = Set::start().await;
            set.0.iter().for_each(Rig::restart);
            baton_host::sleep(Duration::from_micros(250 * step)).await;
            set.0[2].restart_on(DiskImage::default());
            let whole = async { in_sync(&set.0[0].connect().await).await };
            assert!(timeout(A_WHILE / 2, whole).await.is_ok(), "at step {step}");
        });
    }
}

#[test]
fn a_copy_from_any_moment_of_a_sets_growth_leaves_the_original_alone() {
    for step in 0..100 {
        baton_simhost::run(step, async move {
            let (first, storage, session) = Rig::with_session().await;
            let set = Set::of([first, Rig::new("b"), Rig::new("c")]);
            set.0.iter().for_each(Rig::restart);
            baton_host::sleep(Duration::from_micros(400 * step)).await;
            let copy = Set::of(["x", "y", "z"].map(Rig::new));
            for (copy, original) in copy.0.iter().zip(&set.0) {
                copy.restart_on(original.machine.disk().image());
            }
            pause(2000).await;
            assert_eq!(set.0.each_ref().map(Rig::stopped_by), [None, None, None], "step {step}");
            in_sync(&storage).await;
            let addresses = storage.whereabouts();
            assert!(set.0.iter().all(|rig| addresses.contains(&rig.address())), "step {step}");
            session.tick(1).await.unwrap();
        });
    }
}

/// Mirror a misses a change, comes back after its log is gone everywhere, and never gets its block.
/// Then c is lost, and b is rolled back to before the change if `rolls_back`.
async fn lose_the_third_while_one_catches_up(rolls_back: bool, hears_b: bool) -> Set {
    let (set, storage) = Set::start().await;
    let (session, [a, b, c]) = (admit(&storage).await, &set.0);
    pause(1000).await;
    a.machine.kill();
    let older = b.machine.disk().image();
    session.append(Lsn(0), "a change".into()).await.unwrap();
    session.write_blocks(vec![page(1, 7)]).await.unwrap();
    session.trim(Lsn(8)).await.unwrap();
    pause(2000).await;
    Machine::all().for_each(|it| it.link_to(a.machine).hold_large_writes(BLOCK_SIZE));
    if !hears_b {
        // Otherwise a would know how far b had got.
        a.machine.link_to(b.machine).cut_both_ways();
    }
    a.restart();
    // It waits a second for a mirror that it can't hear, before it copies from the other.
    pause(if hears_b { 1000 } else { 2000 }).await;
    drop((session, storage));
    [a, b, c].into_iter().for_each(|rig| rig.machine.cut_power());
    baton_simhost::heal_network();
    a.restart();
    if rolls_back {
        b.restart_on(older)
    } else {
        b.restart()
    }
    pause(2000).await;
    set
}

#[test]
fn two_mirrors_that_lack_both_a_block_and_its_log_go_on_only_if_they_are_trusted() {
    let story = async || {
        let Set([a, _, c]) = lose_the_third_while_one_catches_up(true, false).await;
        c.restart_on(DiskImage::default());
        let storage = a.connect().await;
        assert!(timeout(A_WHILE, storage.view()).await.is_err());
        assert!(matches!(storage.abandon(&c.address(), false).await, Err(AbandonError::Hole)));
        storage.abandon(&c.address(), true).await.unwrap();
        in_sync(&storage).await;
    };
    assert!(passes(1, None, story()));
    assert!(!passes(1, Some("epochs-ignore-holes"), story()));
}

#[test]
fn two_mirrors_do_not_go_on_if_one_knows_that_the_other_had_more() {
    baton_simhost::run(1, async {
        let Set([a, _, c]) = lose_the_third_while_one_catches_up(true, true).await;
        c.restart_on(DiskImage::default());
        let storage = a.connect().await;
        assert!(timeout(A_WHILE, storage.view()).await.is_err());
        let refusal = storage.abandon(&c.address(), false).await;
        assert!(matches!(refusal, Err(AbandonError::TooFew(_))), "{refusal:?}");
    });
}

#[test]
fn two_mirrors_whose_disks_were_full_for_a_moment_go_on_without_the_third() {
    baton_simhost::run(1, async {
        let (Set(rigs), storage) = Set::start().await;
        let (session, [a, b, c]) = (admit(&storage).await, &rigs);
        pause(1000).await;
        session.append(Lsn(0), "a change".into()).await.unwrap();
        session.write_blocks(vec![page(1, 7)]).await.unwrap();
        session.trim(Lsn(8)).await.unwrap();
        rigs.iter().for_each(|rig| rig.machine.disk().set_full(true));
        assert_eq!(session.write_blocks(vec![page(1000, 1)]).await, Err(Error::DiskFull));
        pause(1000).await;
        assert_eq!(states(&storage).await, [MirrorState::InSync; 3]);
        drop((session, storage));
        for rig in &rigs {
            rig.machine.cut_power();
            rig.machine.disk().set_full(false);
        }
        [a, b].into_iter().for_each(Rig::restart);
        c.restart_on(DiskImage::default());
        let storage = a.connect().await;
        assert!(timeout(A_WHILE, in_sync(&storage)).await.is_ok());
        assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 7)));
    });
}

#[test]
fn a_mirror_that_was_catching_up_goes_on_beside_a_sound_one() {
    baton_simhost::run(1, async {
        let Set([a, _, c]) = lose_the_third_while_one_catches_up(false, true).await;
        c.restart_on(DiskImage::default());
        let storage = a.connect().await;
        in_sync(&storage).await;
        assert_eq!(admit(&storage).await.read_block(BlockId(1)).await, Ok(page(1, 7)));
    });
}

#[test]
fn a_trim_shows_up_the_two_folders_that_are_older_than_its_blocks() {
    let story = async || {
        let (Set([a, b, mut c]), storage) = Set::start().await;
        // It lets go of a trimmed log at once, as it would on a full disk.
        c.hold_bytes = 0;
        c.restart();
        let session = admit(&storage).await;
        let (writer, local) = (Machine::new("writer"), a.clone());
        writer.start(1, std::future::pending());
        let other = writer.call(async move { admit(&local.connect().await).await }).await.unwrap();
        session.append(Lsn(0), "a change".into()).await.unwrap();
        pause(2000).await;
        let older = [&a, &b].map(|rig| (rig, rig.machine.disk().image()));
        [a.machine, b.machine, writer].iter().for_each(|it| it.link_to(c.machine).cut_both_ways());
        writer
            .call(async move { other.write_blocks(vec![page(1, 7)]).await })
            .await
            .unwrap()
            .unwrap();
        c.machine.link_to(Machine::current()).hold();
        session.trim(Lsn(8)).await.unwrap();
        pause(1500).await;
        drop((session, storage));
        [writer, a.machine, b.machine, c.machine].into_iter().for_each(Machine::cut_power);
        baton_simhost::heal_network();
        older.into_iter().for_each(|(rig, disk)| rig.restart_on(disk));
        c.restart();
        assert!(timeout(A_WHILE * 2, c.connect().await.view()).await.is_err(), "they serve");
    };
    assert!(passes(1, None, story()));
    assert!(!passes(1, Some("mirrors-ignore-the-witnesses-in-a-request"), story()));
}
