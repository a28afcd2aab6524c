//! Space comes back: from deleted rows, aborted transactions, and trees that nothing owns.

use baton_host::sleep;
use baton_transactions::Isolation::{ReadCommitted, RepeatableRead};
use baton_transactions::*;

use crate::harness::*;

/// The number of trees, and of entries in them, once the sweepers have had time.
pub async fn census(cluster: &Cluster, node: usize) -> (usize, u64) {
    sleep(millis(3000)).await;
    let counting = cluster.client(node).await.call(async |connection| {
        let forest = connection.database().forest();
        let report = forest.check().await.unwrap();
        assert!(report.problems.is_empty(), "{:?}", report.problems);
        (forest.trees().await.unwrap().len(), report.entries)
    });
    counting.await
}

fn fill(client: &Client, len: usize) -> Step<Result<()>> {
    client.run(async move |statement, tree| {
        for at in 100..400 {
            statement.put(tree, &key(at), &vec![at as u8; len]).await?;
        }
        Ok(())
    })
}

#[test]
fn deleted_and_aborted_rows_go_with_their_big_values() {
    near_and_far(async |cluster| {
        let [a, b] = cluster.clients(ReadCommitted).await;
        fill(&a, 700).await.unwrap();
        a.rollback();
        let empty = census(&cluster, 0).await;
        for len in [700, 20, 900] {
            fill(&a, len).await.unwrap();
            a.commit().await.unwrap();
        }
        let deleting = b.run(async |statement, tree| {
            for at in 100..400 {
                assert!(statement.delete(tree, &key(at)).await?);
            }
            Ok(())
        });
        deleting.await.unwrap();
        b.commit().await.unwrap();
        assert_eq!(census(&cluster, 0).await, empty);
        assert!(empty.1 < 10, "{empty:?}");
    });
}

fn create(client: &Client) -> Step<Result<Tree>> {
    client.run(async |statement, _| statement.transaction().create_tree().await)
}

fn drop_tree(client: &Client, tree: Tree) -> Step<Result<()>> {
    client.run(async move |statement, _| statement.transaction().drop_tree(tree).await)
}

#[test]
fn a_tree_lasts_exactly_as_long_as_commits_say() {
    catches(&[], async |cluster| {
        let [a, b, c] = cluster.clients(ReadCommitted).await;
        create(&a).await.unwrap();
        drop_tree(&a, cluster.tree).await.unwrap();
        a.rollback();
        let savepoint = b.transaction().savepoint();
        create(&b).await.unwrap();
        b.rollback_to(savepoint).await.unwrap();
        let kept = create(&b).await.unwrap();
        create(&c).await.unwrap();
        c.machine.kill();
        // The open transaction's two trees are left alone.
        assert_eq!(census(&cluster, 0).await.0, 3);
        b.commit().await.unwrap();
        assert_eq!(census(&cluster, 0).await.0, 2);
        drop_tree(&a, kept).await.unwrap();
        a.commit().await.unwrap();
        a.machine.kill();
        let _third = cluster.start_node(3).await;
        assert_eq!(census(&cluster, 1).await.0, 1);
        assert_eq!(cluster.table(1).await, [(1, 10), (2, 20)]);
    });
}

#[test]
fn a_loaded_tree_refuses_snapshots_older_than_its_rows() {
    near_and_far(async |cluster| {
        let [mut loader, mut old] = cluster.clients(RepeatableRead).await;
        assert_eq!((loader.get(1).await, old.get(1).await), (Ok(Some(10)), Ok(Some(10))));
        loader.tree = create(&loader).await.unwrap();
        let loading = loader.run(async |statement, tree| {
            let mut loader = statement.transaction().load(tree).await?;
            for at in 0..200 {
                assert!(loader.push(&key(at), &row(at.into()).repeat(1 + at as usize % 9)).await?);
            }
            let repeated = loader.push(&key(50), &row(0)).await;
            loader.finish().await.and(repeated)
        });
        assert_eq!(loading.await, Ok(false));
        assert_eq!(loader.scan().await, Ok((0..200).map(|at| (at, at.into())).collect()));
        loader.commit().await.unwrap();
        old.tree = loader.tree;
        assert_eq!(old.get(150).await, Err(Error::SnapshotTooOld));
        old.rollback();
        assert_eq!(old.get(150).await, Ok(Some(150)));
    });
}

#[test]
fn a_key_past_the_limit_is_refused() {
    near_and_far(async |cluster| {
        let [client] = cluster.clients(ReadCommitted).await;
        let max = client.connection.database().max_key_len();
        let put = |len| {
            client.run(async move |statement, tree| {
                statement.put(tree, &vec![9; len], &[1; 80]).await
            })
        };
        assert_eq!(put(max + 1).await, Err(Error::KeyTooLong { len: max + 1, max }));
        assert_eq!(put(max).await, Ok(()));
    });
}
