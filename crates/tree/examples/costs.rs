//! Prints what each operation on a cached tree costs in time and log, on one thread.

use baton_model::Slot;
use baton_tree::{Direction, Forest};

const ROWS: u64 = 1_000_000;

/// Visits every row once, in no order.
fn scattered(row: u64) -> [u8; 8] {
    (row * 999_983_137 % ROWS).to_be_bytes()
}

async fn measure(name: &str, forest: &Forest, operation: impl AsyncFn(u64)) {
    let (start, logged) = (baton_host::now(), forest.cache().statistics().log_bytes);
    for row in 0..ROWS {
        operation(row).await;
        if row % 256 == 0 {
            baton_host::yield_now().await;
        }
    }
    let nanos = start.elapsed().as_nanos() as u64 / ROWS;
    let logged = (forest.cache().statistics().log_bytes - logged) / ROWS;
    let report = forest.check().await.unwrap();
    let fill = 100 * report.leaf_bytes / (8192 * report.leaves);
    println!("{name:32}{nanos:6} ns{logged:6} log bytes{fill:6}% full");
}

fn main() {
    let dir = tempfile::tempdir().unwrap();
    baton_host::run(1, async {
        let (life, cache) = baton_testbed::solo(dir.path(), 8192).await;
        life.start();
        let forest = &Forest::open(cache, life.id(), Slot(0)).await.unwrap();
        life.spawn(forest.clone().maintain());
        let (tree, row) = (forest.create_tree(b"").await.unwrap(), [7; 100]);
        measure("ascending insert", forest, async |n| {
            forest.put(tree, &n.to_be_bytes(), &row).await.unwrap();
        })
        .await;
        measure("random look-up", forest, async |n| {
            assert!(forest.read(tree, &scattered(n)).await.unwrap().get(&scattered(n)).is_some());
        })
        .await;
        measure("scan of 10 entries", forest, async |n| {
            let (first, end) = (n.to_be_bytes(), (n + 10).to_be_bytes());
            let mut scan = forest.scan(tree, &first[..]..&end[..], Direction::Forward);
            while scan.next().await.unwrap().is_some() {}
        })
        .await;
        measure("random 8-byte change", forest, async |n| {
            forest.put(tree, &scattered(n), &[&[1; 8], &row[8..]].concat()).await.unwrap();
        })
        .await;
        measure("random growth by 30 bytes", forest, async |n| {
            let grown = [&[2; 30], &[1; 8][..], &row[8..]].concat();
            forest.put(tree, &scattered(n), &grown).await.unwrap();
        })
        .await;
    });
}
