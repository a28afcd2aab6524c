//! A disk that fills up, rots or goes back in time, as a client sees it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use baton_host::timeout;
use baton_sim::Stack;
use baton_sim::sql::{self, Failure, Query, Statement};
use baton_simhost::{DiskImage, Machine};

use crate::stage::*;

#[test]
fn a_full_disk_refuses_writes_by_name_and_takes_them_again_once_there_is_room() {
    tell(Stack::Sql, 3, async |stage| {
        let mut session = sql::connect(stage, Some(0)).await;
        session.patience = Duration::from_secs(5);
        stage.fill_disk(stage.storage);
        let refusal = loop {
            let id = session.begin_attempt();
            let insert = [Statement::sign_ledger(id, &"f".repeat(100))];
            if let Err(failure) = session.send(id, &insert, true).await {
                break failure;
            }
            millis(20).await;
        };
        assert_eq!(refusal.code(), Some("53100"), "{refusal:?}");
        session.query(&Query::new("SELECT count(*) FROM ledger"), &[]).await.unwrap();
        stage.mend_disks();
        within(5000, stage.write_through(0, 0..4)).await;
    });
}

/// Every place on storage's disk that holds `text`.
fn places_of(stage: &Stage, text: &str) -> Vec<(PathBuf, u64)> {
    let disk = stage.storage.disk();
    let search = |(path, _): (PathBuf, u64)| {
        let bytes = disk.read(&path);
        let found = bytes.windows(text.len()).enumerate().filter(|(_, at)| *at == text.as_bytes());
        found.map(|(offset, _)| (path.clone(), offset as u64)).collect::<Vec<_>>()
    };
    disk.files().into_iter().flat_map(search).collect()
}

#[test]
fn a_flipped_bit_in_a_row_is_reported_and_never_served() {
    const TEXT: &str = "a row that is about to rot";
    tell(Stack::Sql, 3, async |stage| {
        let mut session = sql::connect(stage, Some(0)).await;
        let id = session.begin_attempt();
        session.send(id, &[Statement::sign_ledger(id, TEXT)], true).await.unwrap();
        cold_start(stage).await;
        // Later work takes the block out of the file from which torn writes are repaired.
        for parent in 1..=4 {
            let rewrite = Query::new(format!("INSERT INTO parents VALUES ({parent})"));
            sql::connect(stage, None).await.query(&rewrite, &[]).await.unwrap();
            cold_start(stage).await;
        }

        let mut places = places_of(stage, TEXT);
        places.retain(|(path, _)| path.starts_with("/data/blocks"));
        assert_eq!(places.len(), 1);
        let flip =
            || places.iter().for_each(|(path, at)| stage.storage.disk().flip_bit(path, *at, 0));
        flip();
        cold_start(stage).await;
        let mut session = sql::connect(stage, None).await;
        let read = session.query(&Query::new("SELECT filler FROM ledger"), &["XX001"]).await;
        assert_eq!(read.as_ref().map_err(Failure::code), Err(Some("XX001")));
        session.query(&Query::new("SELECT count(*) FROM registers"), &[]).await.unwrap();
        assert_ne!(stage.problems().await, Vec::<String>::new());
        flip();
        cold_start(stage).await;
    });
}

/// The registers as a new client reads them, unless it gets an error or no service.
async fn registers(stage: &Stage) -> Option<Vec<Vec<String>>> {
    let query = Query::new("SELECT key, version, writer FROM registers ORDER BY key");
    let read = async { sql::connect(stage, None).await.query(&query, &[]).await.ok() };
    timeout(Duration::from_secs(2), read).await.ok().flatten()
}

/// Zeroes or rolls back each block that some commits changed, one at each cold start.
async fn lose_each_block(stage: &Stage) {
    let (disk, size) = (stage.storage.disk(), stage.scenario.block_size as u64);
    stage.write_through(0, 0..4).await;
    cold_start(stage).await;
    let older = disk.image();
    let place = |(file, start): &(PathBuf, u64)| disk.read_part(file, *start..start + size);
    let blocks = disk.written_pieces("/data/blocks".as_ref(), size);
    let before: Vec<_> = blocks.iter().map(place).collect();
    stage.write_through(1, 0..4).await;
    cold_start(stage).await;
    let right = registers(stage).await.expect("nothing is harmed yet");
    let changed = blocks.iter().zip(before).filter(|(block, before)| place(block) != *before);

    let mut reported = 0;
    stage.may_be_rotten.set(true);
    for (block, _) in changed.collect::<Vec<_>>() {
        for past in [&DiskImage::default(), &older] {
            let (file, part) = (&block.0, block.1..block.1 + size);
            stage.servers().into_iter().for_each(Machine::cut_power);
            let whole = disk.image();
            disk.roll_back(file, part.clone(), past);
            let harmed = place(block);
            stage.heal();
            match registers(stage).await {
                Some(rows) => assert_eq!(rows, right, "{block:?}"),
                None => reported += 1,
            }
            // Unless a write has replaced it meanwhile.
            stage.storage.kill();
            if place(block) == harmed {
                disk.roll_back(file, part, &whole);
            }
            cold_start(stage).await;
        }
    }
    stage.may_be_rotten.set(false);
    assert!(reported >= 2, "the rows' own block was not among them");
}

#[test]
fn a_block_that_is_zeroed_or_rolled_back_at_a_cold_start_gives_no_wrong_answer() {
    tell(Stack::Sql, 2, lose_each_block);
    let violation = expose("blocks-lost-write-served", Stack::Sql, 2, lose_each_block);
    assert!(violation.to_string().contains("/data/blocks"), "{violation}");
}

/// Commits, and takes the whole journal away at a cold start, until the operator puts it back.
async fn lose_the_journal(stage: &Stage, is_zeroed: bool) {
    stage.write_through(0, 0..4).await;
    cold_start(stage).await;
    stage.write_through(1, 0..4).await;
    let right = registers(stage).await;
    stage.servers().into_iter().for_each(Machine::cut_power);
    let (disk, whole) = (stage.storage.disk(), stage.storage.disk().image());
    for (file, size) in disk.files().iter().filter(|(file, _)| file.starts_with("/data/journal")) {
        match is_zeroed {
            true => disk.roll_back(file, 0..*size, &DiskImage::default()),
            false => disk.lose(file),
        }
    }
    stage.lacks_files.set(Some(stage.storage));
    stage.heal();
    assert_eq!(registers(stage).await, None);
    assert!(!stage.storage.is_running());
    disk.restore(whole);
    stage.lacks_files.set(None);
    cold_start(stage).await;
    assert_eq!(registers(stage).await, right);
}

#[test]
fn a_journal_that_is_missing_or_zeroed_at_a_cold_start_loses_no_commit() {
    for is_zeroed in [false, true] {
        tell(Stack::Sql, 2, async move |stage| lose_the_journal(stage, is_zeroed).await);
    }
}

/// Rolls back `files` at a cold start, to before a life was admitted, until the operator puts them
/// back. The life may have committed, or only have drawn the IDs that must not be issued again.
async fn roll_back_control(stage: &Stage, files: &[&str], commits: bool) {
    let disk = stage.storage.disk();
    stage.write_through(0, 0..4).await;
    let older = disk.image();
    stage.machine(1).kill();
    stage.start_node(1);
    stage.whole().await;
    if commits {
        stage.write_through(1, 0..4).await;
    }
    stage.servers().into_iter().for_each(Machine::cut_power);
    // It has seen how far the folder had got, and would tell it.
    stage.disconnect_observer();
    let whole = disk.image();
    let segments = disk.files().into_iter().map(|(file, _)| file);
    let unwritten = segments.filter(|file| !commits && file.starts_with("/data/journal"));
    for file in files.iter().map(|name| Path::new("/data").join(name)).chain(unwritten) {
        disk.roll_back(&file, 0..u64::MAX, &older);
    }
    stage.lacks_files.set(Some(stage.storage));
    stage.heal();
    millis(1000).await;
    assert!(!stage.storage.is_running(), "storage runs on an older control record");
    disk.restore(whole);
    stage.lacks_files.set(None);
    stage.heal();
    stage.connect_observer().await;
}

#[test]
fn control_files_that_are_rolled_back_together_at_a_cold_start_are_refused() {
    let cases = [
        (&["control.0", "control.1"][..], false, "control-ignores-the-count-of-saves"),
        (&["control.0", "control.1", "saves"], true, "control-ignores-the-journal"),
    ];
    for (files, commits, bug) in cases {
        let story = async move |stage: &Stage| roll_back_control(stage, files, commits).await;
        tell(Stack::Blocks, 2, story);
        expose(bug, Stack::Blocks, 2, story);
    }
}

#[test]
fn running_nodes_refuse_an_older_or_an_empty_folder_and_go_on_with_the_right_one() {
    for (is_empty, all_have_heard) in [(true, true), (false, true), (false, false)] {
        tell(Stack::Sql, 3, async move |stage| {
            let disk = stage.storage.disk();
            let wrong = if is_empty { Default::default() } else { disk.image() };
            let mut session = sql::connect(stage, Some(1)).await;
            stage.write_through(1, 0..4).await;
            // The node that wrote knows of it at once, and the others with their next heartbeat.
            millis(if all_have_heard { 100 } else { 0 }).await;
            stage.view().await;
            stage.storage.kill();
            let right = disk.image();
            disk.restore(wrong);
            stage.folder_is_older.set(!is_empty);
            stage.start_storage();

            session.patience = Duration::from_secs(3);
            let id = session.begin_attempt();
            assert!(session.send(id, &[Statement::read(0, "")], false).await.is_err());
            assert!(baton_simhost::times_reached("storage-wrong-folder") > 0);
            assert_eq!(stage.storage.is_running(), is_empty, "an older copy must stop the server");
            stage.storage.kill();
            disk.restore(right);
            stage.folder_is_older.set(false);
            if !all_have_heard {
                stage.machines().into_iter().for_each(baton_simhost::Machine::kill);
            }
        });
    }
}
