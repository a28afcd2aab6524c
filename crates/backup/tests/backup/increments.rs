//! Backups that share objects with the one before.

use std::time::Duration;

use baton_backup::{Backup, Error, Store};
use baton_host::sleep;
use baton_storage::Storage;

use crate::archive::{Chosen, catches};
use crate::stage::{SIZES, Stage};

/// Backs `stage` up into the store of `to`. Returns a time just after, and how many objects of blocks it adds.
async fn add(stage: &Stage, to: &Stage) -> Result<(Chosen, usize), Error> {
    let count = async || to.bucket.names("/blocks/").await.len();
    let (storage, store, before) = (stage.connect().await, to.store.clone(), count().await);
    let add = async move { baton_backup::add_base(&storage, &store, SIZES, &|_, _| ()).await };
    stage.operator.call(add).await.unwrap()?;
    sleep(Duration::from_millis(2)).await;
    Ok((Chosen::now(), count().await - before))
}

async fn story(_: u64) {
    let stage = Stage::start(1).await;
    let (first, _) = add(&stage, &stage).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    stage.books.close();
    stage.nodes.take().iter().for_each(|node| node.machine.kill());
    sleep(Duration::from_secs(1)).await;
    let old = stage.bucket.names("/blocks/").await;
    let (second, changed) = add(&stage, &stage).await.unwrap();
    let (third, unchanged) = add(&stage, &stage).await.unwrap();
    assert!(changed > 0 && unchanged == 0, "{changed}, {unchanged}");
    for chosen in [first, second, third] {
        chosen.judge(&stage).await.unwrap();
    }

    let names = stage.bucket.names("/blocks/").await;
    let shared = names.iter().find(|name| !old.contains(name)).unwrap();
    let mut bytes = stage.bucket.remove(shared).await;
    bytes[20] ^= 1;
    stage.bucket.insert(shared, &bytes).await;
    let (fourth, mended) = add(&stage, &stage).await.unwrap();
    fourth.judge(&stage).await.unwrap();
    assert_eq!(mended, 1);

    let other = Stage::start(1).await;
    assert!(matches!(add(&other, &stage).await, Err(Error::OtherDatabase(_))));
}

#[test]
fn a_later_backup_stores_only_what_has_changed_or_rotted() {
    baton_simhost::run(1, story(1));
    catches(story, "backup-trusts-digests", &["fails its checksum"]);
}

#[test]
fn a_backup_reports_a_block_that_a_tree_names_and_storage_lacks() {
    baton_simhost::run(1, async {
        let cluster = baton_testbed::Cluster::new(512, baton_cache::Config::default());
        let node = cluster.start_node(0, |_, _| ()).await;
        let work = node.machine.call(async move {
            let (life, cache, lost) = (node.life, node.cache, baton_model::BlockId(1 << 20));
            let forest = baton_tree::Forest::open(cache.clone(), life.id(), life.member().slot);
            let forest = forest.await.unwrap();
            baton_host::spawn(forest.clone().maintain());
            let tree = forest.create_tree(b"").await.unwrap();
            let storage = Storage::connect(&cluster.storage_address(), &baton_testbed::secret())
                .await
                .unwrap();
            let store =
                Store::new("memory".into(), std::sync::Arc::new(crate::bucket::Bucket::default()));
            baton_backup::add_base(&storage, &store, SIZES, &|_, _| ()).await.unwrap();
            {
                let mut root = cache.write(tree.root).await.unwrap();
                let child = baton_tree::blocks_named_by(&root)[0].0.to_le_bytes();
                let at = root.windows(8).rposition(|it| it == child).unwrap();
                root.put(at, &lost.0.to_le_bytes());
            }
            cache.checkpoint().await.unwrap();
            let added = baton_backup::add_base(&storage, &store, SIZES, &|_, _| ()).await;
            assert!(matches!(added, Err(Error::LostBlock(block)) if block == lost));
            Backup::open(store).await.unwrap().verify(&|_, _| ()).await.unwrap();
        });
        work.await.unwrap();
    });
}
