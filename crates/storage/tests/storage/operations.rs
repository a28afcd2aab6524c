//! What each operation does when nothing goes wrong.

use baton_model::{BlockId, Lsn, Page, Version};
use baton_storage::{Error, MAX_APPEND, MAX_TICKS, Storage};
use baton_wire::Secret;
use bytes::Bytes;

use crate::rig::{Rig, admit, evict, page, pattern, retire};

#[test]
fn blocks_are_sparse_and_never_go_back() {
    baton_simhost::run(1, async {
        let (rig, storage, session) = Rig::with_session().await;
        let far = (1 << 56) + (3 << 24);
        assert_eq!(session.read_block(BlockId(far)).await, Ok(page(far, 0)));
        session.write_blocks((0..300).chain([far]).map(|id| page(id, 5)).collect()).await.unwrap();
        rig.restart();
        session.write_blocks(vec![page(7, 4), page(8, 7), page(8, 6)]).await.unwrap();

        let ids = [7, 8, 300, far].map(BlockId).to_vec();
        assert_eq!(session.stored_versions(ids).await.unwrap(), [5, 7, 0, 5].map(Version));
        assert_eq!(session.read_block(BlockId(7)).await, Ok(page(7, 5)));
        assert_eq!(session.read_block(BlockId(far)).await, Ok(page(far, 5)));
        let verified = storage.verify().await.unwrap();
        assert_eq!((verified.blocks, verified.problems), (301, vec![]));
    });
}

#[test]
fn a_log_is_read_in_whole_appends_until_it_is_retired() {
    baton_simhost::run(2, async {
        let (_rig, storage, writer) = Rig::with_session().await;
        let (reader, life) = (admit(&storage).await, writer.life());
        let appends: Vec<Bytes> = (0..4).map(|seed| pattern(seed, 5000).into()).collect();
        for (at, bytes) in (0..).step_by(5000).zip(&appends) {
            writer.append(Lsn(at), bytes.clone()).await.unwrap();
        }
        assert_eq!(reader.read_log(life, Lsn(1)..Lsn(10_001)).await.unwrap(), appends[1..3]);

        writer.trim(Lsn(9999)).await.unwrap();
        evict(&storage, life).await;
        assert_eq!(reader.log_extent(life).await, Ok(Lsn(5000)..Lsn(20_000)));
        assert_eq!(reader.read_log(life, Lsn(0)..Lsn(u64::MAX)).await.unwrap(), appends[1..]);

        retire(&storage, life).await;
        assert_eq!(reader.log_extent(life).await, Err(Error::LogRetired(life)));
    });
}

#[test]
fn the_largest_append_spans_many_segments() {
    baton_simhost::run(3, async {
        let (rig, _storage, session) = Rig::with_session().await;
        let bytes = Bytes::from(pattern(1, MAX_APPEND));
        session.append(Lsn(0), bytes.clone()).await.unwrap();
        rig.restart();
        assert!(session.read_log(session.life(), Lsn(0)..Lsn(1)).await.unwrap() == [bytes]);
    });
}

#[test]
fn a_trimmed_journal_stops_growing() {
    baton_simhost::run(4, async {
        let (rig, storage, session) = Rig::with_session().await;
        let idle = admit(&storage).await;
        idle.append(Lsn(0), pattern(0, 10).into()).await.unwrap();
        idle.trim(Lsn(10)).await.unwrap();
        for at in (0..5_000_000).step_by(10_000) {
            session.append(Lsn(at), pattern(at, 10_000).into()).await.unwrap();
            session.trim(Lsn(at)).await.unwrap();
        }
        assert!(rig.files_in("journal").len() <= 5, "{:?}", rig.files_in("journal"));
    });
}

#[test]
fn bad_requests_are_refused() {
    baton_simhost::run(5, async {
        let (rig, _storage, session) = Rig::with_session().await;
        let short = Page::new(BlockId(1), Version(1), &[1]);
        assert!(matches!(session.write_blocks(vec![short]).await, Err(Error::Invalid(_))));
        assert!(matches!(session.append(Lsn(1), "gap".into()).await, Err(Error::Invalid(_))));
        assert!(matches!(session.tick(0).await, Err(Error::Invalid(_))));
        assert!(matches!(session.tick(MAX_TICKS + 1).await, Err(Error::Invalid(_))));
        let most = session.tick(MAX_TICKS).await.unwrap();
        assert_eq!(most.clone().count(), MAX_TICKS as usize);
        assert!(session.tick(1).await.unwrap().next() > most.highest());

        let stranger = Storage::connect(&rig.address(), &Secret::new("another secret")).await;
        assert!(stranger.is_err_and(|error| error.is_permanent()));
    });
}
