//! Block servers that start on an older, empty, swapped, copied or foreign folder, or beside an older root.

use baton_simhost::{Delay, DiskImage, Machine};

use super::stage::{EXTENT, Stage, blocks, member, read, soon, within};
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
