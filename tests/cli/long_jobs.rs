//! Jobs that visit every row leave their worker to others now and then.

use std::time::{Duration, Instant};

use crate::harness::{Cluster, number};

/// A turn of over a second fails its statement if it meets a large value, which each row here makes.
#[test]
fn an_index_is_built_and_checked_although_its_rows_take_seconds_in_all() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let key = "md5(repeat(id::text, 100000))";
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    let (mut rows, mut took) = (25, Duration::ZERO);
    while took < Duration::from_millis(2500) {
        rows *= 2;
        let fill =
            format!("INSERT INTO t SELECT generate_series(1, {rows}) ON CONFLICT DO NOTHING");
        client.batch_execute(&fill).unwrap();
        let started = Instant::now();
        assert_eq!(number(&mut client, &format!("SELECT count({key}) FROM t")), rows);
        took = started.elapsed();
    }
    let life = || cluster.status()["nodes"][0]["life"].as_u64().unwrap();
    let before = life();
    client.batch_execute(&format!("CREATE INDEX ON t ({key})")).unwrap();
    assert!(cluster.operate("check").ends_with("sound\n"));
    assert_eq!(life(), before);
}
