//! Real sockets, real files and direct I/O.

use baton_model::{BLOCK_HEADER, BlockId, Lsn, Page, Version};
use baton_storage::{Server, ServerConfig, ServerError, Storage};

use crate::rig::{admit, pattern, secret};

#[test]
fn a_real_folder_serves_one_server_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let config = ServerConfig {
        create: true,
        segment_size: 1 << 20,
        cache_bytes: 0,
        log_memory: 0,
        ..ServerConfig::new(folder.path(), "127.0.0.1:0", secret())
    };
    baton_host::run(2, async {
        let server = Server::start(config.clone()).await.unwrap();
        assert!(matches!(Server::start(config).await, Err(ServerError::InUse(_))));

        let storage = Storage::connect(&server.local_addr().to_string(), &secret()).await.unwrap();
        let session = admit(&storage).await;
        let page = |id| Page::new(BlockId(id), Version(1), &pattern(id, 8192 - BLOCK_HEADER));
        session.write_blocks((0..500).map(|n| page(n * 3)).collect()).await.unwrap();
        assert_eq!(session.read_block(BlockId(30)).await, Ok(page(30)));
        assert_eq!(session.read_block(BlockId(31)).await, Ok(Page::blank(BlockId(31), 8192)));

        let append = pattern(1, 3 << 20);
        session.append(Lsn(0), append.clone().into()).await.unwrap();
        assert!(session.read_log(session.life(), Lsn(0)..Lsn(1)).await.unwrap() == [append]);
        let verified = storage.verify().await.unwrap();
        assert_eq!((verified.blocks, verified.problems), (500, vec![]));
    });
}
