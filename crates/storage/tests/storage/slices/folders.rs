//! Block servers that start on an older, empty, swapped, copied or foreign folder, or beside an older root.

use std::cell::RefCell;
use std::rc::Rc;

use baton_simhost::{Delay, DiskImage, Machine};

use super::stage::{EXTENT, Holder, Stage, blocks, member, read, soon, within};
use super::tell;
use crate::rig::{page, pause};

#[test]
fn the_only_copy_is_never_replaced_by_an_older_or_empty_folder() {
    tell(&["slices-trust-an-older-folder", "root-keeps-check-ins-in-memory"], async || {
        let stage = Stage::start(1, 2).await;
        let server = &stage.holders[0];
        stage.write(1..2).await;
        let older = server.machine.disk().image();
        stage.write(2..3).await;
        server.machine.cut_power();
        stage.roots[0].machine.cut_power();
        stage.roots[0].restart();
        let latest = server.machine.disk().image();
        for (image, words) in [(older, "is an older copy"), (DiskImage::default(), "is empty")] {
            server.restart_on(image);
            server.exits_with(words).await;
        }
        server.restart_on(latest);
        stage.assert_reads(2).await;
    });
}

#[test]
fn a_batch_that_the_root_has_not_recorded_is_neither_confirmed_nor_shown() {
    tell(&["slices-confirm-before-the-record"], async || {
        let stage = Stage::start(1, 1).await;
        let (server, session) = (stage.holders[0].machine, stage.session.clone());
        stage.write(1..2).await;
        server.disk().set_delay(Some(Delay::exactly_micros(50_000)));
        let mut write =
            baton_host::spawn_task(
                async move { session.write_blocks(vec![page(EXTENT, 2)]).await },
            );
        pause(40).await;
        server.link_to(stage.roots[0].machine).hold();
        let batches = || stage.holders[0].figures().unwrap().batches;
        let before = batches();
        assert_eq!(within(800, &mut write).await, None);
        assert!(batches() > before, "the write had its permit");
        assert_eq!(within(200, read(&stage.session, EXTENT)).await, None);
        assert_eq!(within(200, read(&stage.session, EXTENT + 1)).await, Some(Ok(1)));
        server.link_to(stage.roots[0].machine).heal();
        assert_eq!(read(&stage.session, EXTENT).await, Ok(2));
    });
}

#[test]
fn an_older_or_empty_folder_has_no_vote_until_it_is_rebuilt() {
    tell(&["slices-trust-an-older-folder"], async || {
        let stage = Stage::start(3, 3).await;
        let [victim, laggard, sound] = &stage.holders[..] else { unreachable!() };
        stage.write(1..2).await;
        for (version, image) in [(2, victim.machine.disk().image()), (3, DiskImage::default())] {
            laggard.stop();
            stage.write(version..version + 1).await;
            sound.stop();
            victim.restart_on(image);
            laggard.restart();
            assert_eq!(within(5000, read(&stage.session, EXTENT)).await, None);
            sound.restart();
            stage.settle().await;
            sound.stop();
            stage.assert_reads(version).await;
            sound.restart();
        }
    });
}

#[test]
fn folders_that_return_after_all_failed_to_mount_lose_nothing() {
    tell(&[], async || {
        let stage = Stage::start(3, 4).await;
        stage.write(1..3).await;
        stage.holders.iter().for_each(|it| it.machine.cut_power());
        let images = Vec::from_iter(stage.holders.iter().map(|it| it.machine.disk().image()));
        stage.holders.iter().for_each(|it| it.restart_on(DiskImage::default()));
        assert_eq!(within(5000, read(&stage.session, EXTENT)).await, None);
        stage.holders.iter().zip(images).for_each(|(it, image)| it.restart_on(image));
        stage.assert_reads(2).await;
        stage.settle().await;
        assert_eq!(stage.map().present().count(), 4);
    });
}

#[test]
fn swapped_folders_keep_their_seats() {
    tell(&[], async || {
        let stage = Stage::start(1, 2).await;
        stage.write(1..3).await;
        stage.holders.iter().for_each(|it| it.machine.cut_power());
        let images = Vec::from_iter(stage.holders.iter().rev().map(|it| it.machine.disk().image()));
        stage.holders.iter().zip(images).for_each(|(it, image)| it.restart_on(image));
        stage.assert_reads(2).await;
        stage.write(3..4).await;
        assert!(stage.holders.iter().all(|it| it.figures().unwrap().blocks_copied == 0));
    });
}

#[test]
fn of_two_copies_of_a_folder_only_the_later_to_start_goes_on() {
    tell(&["slices-outlive-their-incarnation"], async || {
        let stage = Stage::start(1, 1).await;
        let (original, copy) = (&stage.holders[0], stage.outsider());
        let older = original.machine.disk().image();
        stage.write(1..2).await;
        copy.restart_on(older);
        copy.exits_with("older copy of the folder of the block server at").await;
        stage.write(2..3).await;

        original.machine.pause();
        pause(100).await;
        copy.restart_on(original.machine.disk().image());
        soon("the copy serves", || copy.figures().is_some()).await;
        stage.write(3..4).await;
        original.machine.resume();
        original.exits_with("has taken its place").await;
        stage.assert_reads(3).await;
    });
}

#[test]
fn the_folder_of_another_database_or_of_a_root_is_refused_and_harms_nobody() {
    tell(&[], async || {
        let (stage, other) = (Stage::start(1, 1).await, Stage::start(1, 1).await);
        stage.write(1..2).await;
        other.write(1..9).await;
        let stray = stage.outsider();
        stray.restart_on(other.holders[0].machine.disk().image());
        stray.exits_with("another database's").await;
        stray.restart_on(other.roots[0].machine.disk().image());
        stray.exits_with("run `baton storage`").await;
        other.roots[0].restart_on(other.holders[0].machine.disk().image());
        soon("the root exits", || {
            other.roots[0].stopped_by().is_some_and(|it| it.contains("`baton blocks`"))
        })
        .await;
        stage.write(2..3).await;
        stage.assert_reads(2).await;
    });
}

#[test]
fn a_root_that_is_older_than_the_blocks_is_found_out_after_a_cold_start() {
    tell(&["slices-trust-an-older-root"], async || {
        let Stage { roots, holders, storage, session } = Stage::start(1, 1).await;
        let (root, server) = (&roots[0], &holders[0]);
        let older = root.machine.disk().image();
        session.append(baton_model::Lsn(0), "a change".into()).await.unwrap();
        session.write_blocks(blocks().map(|id| page(id, 1)).collect()).await.unwrap();
        // Only the block server's disk is left to know better.
        Machine::current().link_to(root.machine).cut_both_ways();
        drop((storage, session));
        server.machine.cut_power();
        let latest = root.machine.disk().image();
        root.restart_on(older);
        server.restart();
        soon("the root exits", || root.stopped_by().is_some_and(|it| it.contains("older copy")))
            .await;
        assert!(server.figures().is_none());
        root.restart_on(latest);
        let (machine, session) = member(root).await;
        assert_eq!(machine.call(async move { read(&session, EXTENT).await }).await, Some(Ok(1)));
    });
}

/// An address that leads to whichever server is `behind` it when a connection opens, as a host's name does.
fn name_for(behind: Rc<RefCell<String>>) -> String {
    let machine = Machine::new("name");
    machine.start(1, async move {
        let listener = baton_host::listen(machine.address(7100)).unwrap();
        while let Ok((mut caller, _)) = listener.accept().await {
            let address = behind.borrow().clone();
            baton_host::spawn(async move {
                if let Ok(mut server) = baton_host::connect_any(&address).await {
                    let _ = tokio::io::copy_bidirectional(&mut caller, &mut server).await;
                }
            });
        }
    });
    machine.address(7100).to_string()
}

#[test]
fn a_server_is_no_longer_read_once_a_copy_of_its_folder_has_taken_its_name() {
    tell(&["slices-serve-beside-a-later-run"], async || {
        let stage = Stage::start(1, 1).await;
        let behind = Rc::new(RefCell::new(stage.holders[0].address()));
        let advertise = Some(name_for(behind.clone()));
        let original = Holder { advertise: advertise.clone(), ..stage.holders[0].clone() };
        original.restart();
        let (root, copy) = (&stage.roots[0], Holder { advertise, ..stage.outsider() });
        stage.write(1..2).await;
        stage.assert_reads(1).await;

        original.machine.link_to(root.machine).cut_both_ways();
        behind.replace(copy.address());
        copy.restart_on(original.machine.disk().image());
        let (machine, session) = member(root).await;
        let writer = Stage { session, ..stage.clone() };
        machine.call(async move { writer.write(2..3).await }).await.unwrap();
        pause(500).await;
        stage.assert_reads(2).await;

        // Some machines go on looking the name up as it was.
        behind.replace(original.address());
        let (machine, session) = member(root).await;
        let found = machine.call(async move { within(3000, read(&session, EXTENT)).await }).await;
        assert_eq!(found, Some(None));
    });
}

#[test]
fn a_restarted_server_answers_nobody_who_has_not_heard_of_that() {
    tell(&["slices-restart-in-the-same-generation"], async || {
        let stage = Stage::start(1, 1).await;
        stage.write(1..2).await;
        // This member could not tell the others to stop reading from the earlier run.
        let news = stage.roots[0].machine.link_to(Machine::current());
        news.hold();
        stage.holders[0].restart();
        assert_eq!(within(2000, stage.write(2..3)).await, None);
        news.heal();
        stage.write(2..3).await;
    });
}

#[test]
fn a_lost_server_can_be_replaced_after_another_has_moved_to_its_address() {
    tell(&[], async || {
        for (lost, moved) in [(0, 1), (1, 0)] {
            let mut stage = Stage::start(3, 3).await;
            let [lost, moved] = [lost, moved].map(|index| {
                stage.holders.iter().find(|it| stage.id(it).0 == index).unwrap().clone()
            });
            let id = stage.id(&lost);
            stage.write(1..2).await;
            moved.stop();
            lost.restart_on(moved.machine.disk().image());
            stage.settle().await;
            Holder { replaces: Some(lost.address()), ..stage.add() }.restart();
            stage.settle().await;
            assert!(stage.map().present().all(|it| it != id));
        }
    });
}

#[test]
fn a_server_that_advertises_a_running_ones_address_is_refused() {
    tell(&["slices-oust-a-running-server"], async || {
        let stage = Stage::start(3, 3).await;
        let (first, id) = (&stage.holders[0], stage.id(&stage.holders[0]));
        let second = Holder { advertise: Some(first.address()), ..stage.outsider() };
        second.restart();
        second.exits_with("another server is running at").await;
        assert_eq!(stage.id(first), id);
    });
}

#[test]
fn swapped_folders_swap_their_zones() {
    tell(&["zones-count-a-displaced-folder"], async || {
        let mut stage = Stage::start(3, 3).await;
        for (holder, zone) in stage.holders.iter_mut().zip(["a", "b", "c"]) {
            holder.zone = zone.to_owned();
            holder.restart();
        }
        stage.write(1..2).await;
        stage.settle().await;
        let pair = &stage.holders[..2];
        pair.iter().for_each(Holder::stop);
        let images = Vec::from_iter(pair.iter().rev().map(|it| it.machine.disk().image()));
        pair.iter().zip(images).for_each(|(holder, image)| holder.restart_on(image));
        stage.settle().await;
        stage.assert_reads(1).await;
    });
}
