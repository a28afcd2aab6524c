//! Seats that move while a node or a server knows only an older map, or while the newcomer dies.

use baton_simhost::{Delay, Link, Machine, times_reached};

use super::stage::{EXTENT, Holder, Stage, blocks, member, read, soon, within};
use super::tell;
use crate::rig::{FOLDER, page, pause};

/// Starts a server in the first one's place.
fn replace_the_first(stage: &mut Stage) -> Holder {
    let heir = Holder { replaces: Some(stage.holders[0].address()), ..stage.add() };
    heir.restart();
    heir
}

async fn until_it_has_all(heir: &Holder) {
    soon("the heir votes", || heir.figures().is_some_and(|it| it.slices == 4096)).await;
}

/// Returns the heir's links to the root and to the leaver, which are held from when it asks for the seat.
async fn hold_up_the_seating(stage: &Stage, heir: &Holder) -> [Link; 2] {
    let links =
        [stage.roots[0].machine, stage.holders[0].machine].map(|it| heir.machine.link_to(it));
    baton_simhost::on_mark(move |mark| {
        if mark == "slices-take-a-seat" {
            links.iter().for_each(|link| link.hold());
        }
    });
    soon("it has copied in advance", || times_reached("slices-take-a-seat") > 0).await;
    links
}

#[test]
fn a_node_with_an_older_map_is_not_told_that_a_freed_block_is_blank() {
    tell(&["slices-serve-an-old-generation"], async || {
        let mut stage = Stage::start(1, 1).await;
        stage.write(1..2).await;
        let (machine, stale) = member(&stage.roots[0]).await;
        stage.roots[0].machine.link_to(machine).hold();
        until_it_has_all(&replace_the_first(&mut stage)).await;
        pause(1000).await;
        let reading =
            baton_host::spawn_task(machine.call(async move { read(&stale, EXTENT).await }));
        pause(100).await;
        baton_simhost::heal_network();
        assert_eq!(reading.await, Some(Ok(1)));
    });
}

#[test]
fn a_leaver_that_has_not_heard_of_the_move_holds_it_up() {
    tell(&["slices-pass-without-sealing"], async || {
        let mut stage = Stage::start(1, 1).await;
        stage.write(1..2).await;
        let (root, (machine, stale)) = (stage.roots[0].machine, member(&stage.roots[0]).await);
        root.link_to(machine).hold();
        root.link_to(stage.holders[0].machine).hold();
        let heir = replace_the_first(&mut stage);
        pause(2000).await;
        let confirmed = if within(500, stage.write(2..3)).await.is_some() { 2 } else { 1 };
        let found = machine.call(async move { read(&stale, EXTENT).await }).await;
        assert_eq!(found, Some(Ok(confirmed)));
        baton_simhost::heal_network();
        until_it_has_all(&heir).await;
    });
}

#[test]
fn a_write_that_a_move_overtakes_is_not_confirmed_by_the_leaver() {
    tell(&["slices-test-the-generation-once"], async || {
        let mut stage = Stage::start(1, 1).await;
        let (leaver, session) = (stage.holders[0].machine, stage.session.clone());
        let news = stage.roots[0].machine.link_to(Machine::current());
        news.hold();
        leaver.disk().set_delay(Some(Delay::exactly_micros(300_000)));
        let write =
            baton_host::spawn_task(
                async move { session.write_blocks(vec![page(EXTENT, 2)]).await },
            );
        until_it_has_all(&replace_the_first(&mut stage)).await;
        pause(1500).await;
        news.heal();
        assert_eq!(write.await, Ok(()));
        assert_eq!(read(&stage.session, EXTENT).await, Ok(2));
    });
}

#[test]
fn a_write_just_before_the_seating_reaches_the_newcomer() {
    tell(&["slices-skip-the-last-pass"], async || {
        let mut stage = Stage::start(1, 1).await;
        let heir = replace_the_first(&mut stage);
        let links = hold_up_the_seating(&stage, &heir).await;
        stage.write(1..2).await;
        for link in links {
            link.heal();
            pause(500).await;
        }
        until_it_has_all(&heir).await;
        stage.assert_reads(1).await;
    });
}

#[test]
fn a_move_goes_on_when_its_leaver_returns_at_another_address() {
    tell(&[], async || {
        let mut stage = Stage::start(1, 1).await;
        stage.write(1..2).await;
        stage.holders[0].stop();
        let heir = replace_the_first(&mut stage);
        pause(1000).await;
        stage.outsider().restart_on(stage.holders[0].machine.disk().image());
        until_it_has_all(&heir).await;
        stage.assert_reads(1).await;
    });
}

#[test]
fn a_seat_goes_back_to_its_leaver_if_the_newcomer_dies() {
    tell(&["slices-free-before-the-record"], async || {
        let mut stage = Stage::start(1, 1).await;
        stage.write(1..2).await;
        let mut is_due = true;
        baton_simhost::on_mark(move |mark| {
            if mark == "slices-record-a-pass" && std::mem::take(&mut is_due) {
                Machine::current().cut_power();
            }
        });
        let heir = replace_the_first(&mut stage);
        soon("the undo", || times_reached("slices-undo-a-seating") > 0).await;
        stage.assert_reads(1).await;
        stage.write(2..3).await;
        heir.restart();
        until_it_has_all(&heir).await;
        stage.assert_reads(2).await;
    });
}

#[test]
fn a_newcomer_that_reaches_only_a_laggard_gets_no_vote() {
    tell(&["slices-copy-from-one-holder"], async || {
        let mut stage = Stage::start(3, 3).await;
        let [leaver, sound, laggard] = &stage.holders.clone()[..] else { unreachable!() };
        stage.write(1..2).await;
        laggard.stop();
        stage.write(2..3).await;
        leaver.stop();
        sound.stop();
        laggard.restart();
        let heir = replace_the_first(&mut stage);
        assert_eq!(within(5000, read(&stage.session, EXTENT)).await, None);
        sound.restart();
        until_it_has_all(&heir).await;
        sound.stop();
        stage.assert_reads(2).await;
    });
}

#[test]
fn a_server_that_gains_slices_copies_the_writes_from_before() {
    tell(&["slices-share-one-cursor"], async || {
        let stage = Stage::start(3, 5).await;
        stage.write(1..2).await;
        pause(1000).await;
        for leaver in &stage.holders[..2] {
            stage.drain(leaver).await;
            stage.settle().await;
            leaver.stop();
        }
        assert!(
            stage
                .storage
                .drain(stage.id(&stage.holders[2]))
                .await
                .unwrap_err()
                .contains("no other server")
        );
        stage.holders[2].stop();
        stage.assert_reads(1).await;
    });
}

#[test]
fn a_folder_from_before_the_last_pass_never_takes_the_seat() {
    tell(&["slices-vote-before-the-record"], async || {
        let mut stage = Stage::start(1, 1).await;
        stage.write(1..2).await;
        let (heir, root) = (replace_the_first(&mut stage), stage.roots[0].machine);
        let [to_root, to_leaver] = hold_up_the_seating(&stage, &heir).await;
        let older = heir.machine.disk().image();
        stage.session.write_blocks(vec![page(EXTENT, 2)]).await.unwrap();
        to_root.heal();
        pause(500).await;

        // The last pass gets its permit, and then a check-in that goes unanswered holds up the next.
        heir.machine.disk().set_delay(Some(Delay::exactly_micros(800_000)));
        to_leaver.heal();
        soon("the last pass", || heir.figures().unwrap().blocks_copied > blocks().count() as u64)
            .await;
        pause(100).await;
        root.link_to(heir.machine).hold();
        pause(4000).await;
        heir.machine.cut_power();
        heir.machine.disk().set_delay(None);
        baton_simhost::heal_network();
        heir.restart_on(older);
        assert_eq!(within(20_000, read(&stage.session, EXTENT)).await, Some(Ok(2)));
    });
}

#[test]
fn writes_that_are_still_queued_when_their_slice_is_freed_leave_nothing_behind() {
    tell(&["versions-outlive-a-freeing"], async || {
        let mut stage = Stage::start(3, 3).await;
        // This one gives a fourth server the lowest slices.
        let disk = stage.holders.iter().find(|it| stage.id(it).0 == 2).unwrap().machine.disk();
        let write = async |stage: &Stage, version| {
            let pages = Vec::from_iter((EXTENT..7 * EXTENT).map(|id| page(id, version)));
            stage.session.write_blocks(pages).await.unwrap();
        };
        write(&stage, 1).await;
        pause(500).await;
        // The staging slots fill up, so the later writes stay queued.
        let places = std::path::Path::new(FOLDER).join("blocks");
        disk.set_write_rate(&places, Some(1000));
        for version in 2..22 {
            write(&stage, version).await;
        }
        stage.add().restart();
        pause(30_000).await;
        disk.set_write_rate(&places, None);
        pause(30_000).await;
        assert_eq!(stage.storage.verify().await.unwrap().problems, [""; 0]);
    });
}
