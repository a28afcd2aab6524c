//! A lone server's disk that zeroes, rolls back or loses what it had synced, while nobody runs who
//! could know better. The server may refuse to start, or to read a block, but is never wrong.

use std::ops::Range;
use std::path::{Path, PathBuf};

use baton_model::{BlockId, LifeId, Lsn};
use baton_simhost::{DiskControl, DiskImage, Machine};
use baton_storage::Error;

use crate::load::passes;
use crate::rig::{BLOCK_SIZE, Rig, admit, flush_staging, page, pattern, pause};

/// In two files, and in three pages of the table of versions.
const BLOCKS: [u64; 4] = [1, 2, 1000, 1 << 17];
const BUSY_BLOCK: u64 = 3;
const LOG: Range<Lsn> = Lsn(1)..Lsn(1 + 3 * 6000);
const WHOLE: Range<u64> = 0..u64::MAX;

struct Folder {
    rig: Rig,
    life: LifeId,
    /// With each block at version 1, and at version 2.
    older: DiskImage,
    newest: DiskImage,
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Whole,
    Damaged(Vec<u64>),
    Refused,
}

impl Folder {
    /// Each round of writes laps the list of writes, so only the table's file knows of the first.
    async fn fill() -> Self {
        let rig = Rig::start();
        let (client, server) = (Machine::new("writer"), rig.clone());
        client.start(1, std::future::pending());
        let write = async move {
            let session = admit(&server.connect().await).await;
            session.append(Lsn(0), "x".into()).await.unwrap();
            let mut images = Vec::new();
            for version in [1, 2] {
                session.write_blocks(BLOCKS.map(|id| page(id, version)).into()).await.unwrap();
                for step in 0..300 {
                    let busy = page(BUSY_BLOCK, 1000 * version + step);
                    session.write_blocks(vec![busy]).await.unwrap();
                }
                session.trim(LOG.start).await.unwrap();
                images.push(server.machine.disk().image());
            }
            // The control record knows nothing of these.
            for at in (LOG.start.0..LOG.end.0).step_by(6000) {
                session.append(Lsn(at), pattern(at, 6000).into()).await.unwrap();
            }
            (session.life(), images.remove(0), server.machine.disk().image())
        };
        let (life, older, newest) = client.call(write).await.unwrap();
        client.kill();
        Self { rig, life, older, newest }
    }

    /// Starts the server on the newest folder after `harm`, and checks all that it then serves.
    async fn after(&self, harm: impl FnOnce(DiskControl)) -> Outcome {
        let (rig, life) = (self.rig.afresh(), self.life);
        rig.machine.kill();
        rig.machine.disk().restore(self.newest.clone());
        harm(rig.machine.disk());
        rig.restart();
        pause(1000).await;
        if let Some(cause) = rig.stopped_by() {
            assert!(cause.contains("is damaged"), "{cause}");
            return Outcome::Refused;
        }
        let reader = Machine::new("reader");
        reader.start(1, std::future::pending());
        let read = async move {
            let storage = rig.connect().await;
            let (session, mut damaged) = (storage.session(life), Vec::new());
            assert_eq!(session.log_extent(life).await, Ok(LOG));
            for (id, version) in BLOCKS.map(|id| (id, 2)).into_iter().chain([(BUSY_BLOCK, 2299)]) {
                match session.read_block(BlockId(id)).await {
                    Err(Error::DamagedBlock(_)) => damaged.push(id),
                    read => assert_eq!(read, Ok(page(id, version))),
                }
            }
            assert_eq!(storage.verify().await.unwrap().problems.len(), damaged.len());
            // Whoever still has the page mends it.
            session.write_blocks(damaged.iter().map(|&id| page(id, 2)).collect()).await.unwrap();
            assert_eq!(storage.verify().await.unwrap().problems, [""; 0]);
            if damaged.is_empty() { Outcome::Whole } else { Outcome::Damaged(damaged) }
        };
        let outcome = reader.call(read).await.unwrap();
        reader.kill();
        outcome
    }

    /// The two things that a lost write can leave.
    fn pasts(&self) -> [DiskImage; 2] {
        [DiskImage::default(), self.older.clone()]
    }
}

fn file(name: &str) -> PathBuf {
    Path::new("/data").join(name)
}

fn first_blocks() -> PathBuf {
    file("blocks/0000000000000000")
}

fn place(id: u64) -> Range<u64> {
    id * BLOCK_SIZE as u64..(id + 1) * BLOCK_SIZE as u64
}

async fn lose_a_block() {
    let folder = Folder::fill().await;
    assert_eq!(folder.after(|_| ()).await, Outcome::Whole);
    for past in folder.pasts() {
        let outcome = folder.after(|disk| disk.roll_back(&first_blocks(), place(2), &past)).await;
        assert_eq!(outcome, Outcome::Damaged(vec![2]));
        let outcome = folder.after(|disk| disk.roll_back(&first_blocks(), WHOLE, &past)).await;
        assert_eq!(outcome, Outcome::Damaged(vec![1, 2, 1000]));
    }
}

async fn lose_the_table() {
    let folder = Folder::fill().await;
    assert_eq!(folder.after(|disk| disk.lose(&file("versions"))).await, Outcome::Whole);
    for past in folder.pasts() {
        for part in [0..512, 0..4096, 4096..8192, WHOLE] {
            let outcome = folder.after(|disk| disk.roll_back(&file("versions"), part, &past)).await;
            assert_eq!(outcome, Outcome::Whole);
        }
        let both = |disk: DiskControl| {
            disk.roll_back(&file("versions"), WHOLE, &past);
            disk.roll_back(&first_blocks(), place(2), &past);
        };
        assert_eq!(folder.after(both).await, Outcome::Refused);
        let outcome = folder.after(|disk| disk.roll_back(&file("staging"), WHOLE, &past)).await;
        assert_eq!(outcome, Outcome::Whole);
    }
}

async fn lose_the_journal() {
    let folder = Folder::fill().await;
    let segments = folder.rig.files_in("journal");
    let outcome = folder.after(|disk| segments.iter().for_each(|path| disk.lose(path))).await;
    assert_eq!(outcome, Outcome::Refused);
    // Each append has two pages, and the last has nothing after it to give it away.
    for part in [WHOLE, 5 * 4096..6 * 4096, 6 * 4096..7 * 4096] {
        let blank = DiskImage::default();
        let outcome = folder.after(|disk| disk.roll_back(&segments[0], part, &blank)).await;
        assert_eq!(outcome, Outcome::Refused);
    }
    let unused = |disk: DiskControl| {
        disk.roll_back(&segments[0], 8 * 4096..u64::MAX, &DiskImage::default());
    };
    assert_eq!(folder.after(unused).await, Outcome::Whole);
}

#[test]
fn a_lost_block_is_reported_until_it_is_written_again() {
    assert!(passes(1, None, lose_a_block()));
    assert!(!passes(1, Some("blocks-lost-write-served"), lose_a_block()));
    assert!(!passes(1, Some("blocks-damage-refuses-its-copy"), lose_a_block()));
}

#[test]
fn a_lost_table_of_versions_is_rebuilt_unless_a_block_is_lost_too() {
    assert!(passes(2, None, lose_the_table()));
    assert!(!passes(2, Some("versions-trusted-unchecked"), lose_the_table()));
}

/// The table's file may get a batch before the block files do. One of these batches is the last in it.
#[test]
fn a_lost_table_of_versions_is_rebuilt_while_a_batch_is_not_yet_in_place() {
    baton_simhost::run(6, async {
        let (rig, _storage, session) = Rig::with_session().await;
        session.append(Lsn(0), pattern(0, 200).into()).await.unwrap();
        let (copy, life) = (Rig::new("copy"), session.life());
        for id in 1..=140 {
            session.write_blocks(vec![page(id, 1)]).await.unwrap();
            pause(100).await;
            // A trim saves the control record, which says how far the table's file has got.
            session.trim(Lsn(id)).await.unwrap();
            let disk = copy.machine.disk();
            disk.restore(rig.machine.disk().image());
            disk.roll_back(&first_blocks(), place(id), &DiskImage::default());
            disk.lose(&file("versions"));
            copy.restart();
            pause(500).await;
            assert_eq!(copy.stopped_by(), None, "after batch {id}");
            let reader = Machine::new(&format!("reader{id}"));
            reader.start(1, std::future::pending());
            let server = copy.clone();
            let read =
                async move { server.connect().await.session(life).read_block(BlockId(id)).await };
            assert_eq!(reader.call(read).await.unwrap(), Ok(page(id, 1)));
            [reader, copy.machine].into_iter().for_each(Machine::kill);
        }
        assert!(baton_simhost::times_reached("storage-writes-out-versions") > 0);
    });
}

#[test]
fn a_block_that_outlives_its_batch_is_recorded_before_it_is_served() {
    baton_simhost::run(4, async {
        let (rig, disk) = (Rig::start(), |rig: &Rig| rig.machine.disk());
        let (writer, server) = (Machine::new("writer"), rig.clone());
        writer.start(1, std::future::pending());
        let write = async move {
            let session = admit(&server.connect().await).await;
            session.write_blocks(vec![page(1, 1)]).await.unwrap();
            flush_staging(&session, 2).await;
            let older = disk(&server).image();
            session.write_blocks(vec![page(1, 5)]).await.unwrap();
            (session.life(), older)
        };
        let (life, older) = writer.call(write).await.unwrap();
        writer.kill();
        disk(&rig).roll_back(&file("staging"), WHOLE, &older);
        rig.restart();

        let session = rig.connect().await.session(life);
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 5)));
        session.write_blocks(vec![page(1, 3)]).await.unwrap();
        rig.restart();
        assert_eq!(session.read_block(BlockId(1)).await, Ok(page(1, 5)));
    });
}

/// A power cut keeps a long batch's place in the list and all of its slot but the first page, where
/// an earlier and shorter batch stays whole.
#[test]
fn a_torn_batch_is_not_taken_for_stored_when_its_slot_still_starts_with_a_whole_one() {
    baton_simhost::run(5, async {
        let (rig, disk) = (Rig::start(), |rig: &Rig| rig.machine.disk());
        let (writer, server) = (Machine::new("writer"), rig.clone());
        let batch = || Vec::from_iter((10..74).map(|id| page(id, 1)));
        writer.start(1, std::future::pending());
        let write = async move {
            let session = admit(&server.connect().await).await;
            flush_staging(&session, 2).await;
            let older = (disk(&server).image(), disk(&server).read(&file("staging")));
            session.write_blocks(batch()).await.unwrap();
            (session.life(), older)
        };
        let (life, (older, slots)) = writer.call(write).await.unwrap();
        writer.kill();
        rig.machine.kill();
        let now = disk(&rig).read(&file("staging"));
        let slot = slots.iter().zip(now).position(|(&old, new)| old != new).unwrap() as u64 / 4096;
        disk(&rig).roll_back(&file("staging"), slot * 4096..(slot + 1) * 4096, &older);
        disk(&rig).roll_back(&first_blocks(), WHOLE, &older);
        rig.restart();

        let session = rig.connect().await.session(life);
        session.write_blocks(batch()).await.unwrap();
        assert_eq!(session.read_block(BlockId(10)).await, Ok(page(10, 1)));
    });
}

#[test]
fn a_missing_or_zeroed_journal_is_refused() {
    assert!(passes(3, None, lose_the_journal()));
    assert!(!passes(3, Some("journal-segments-not-counted"), lose_the_journal()));
    assert!(!passes(3, Some("journal-zeros-taken-for-its-end"), lose_the_journal()));
}
