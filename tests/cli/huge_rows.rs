//! Rows so large that they are decoded, changed and sent over several turns of the worker.

use std::io::{Read, Write};

use crate::harness::{Cluster, number};

/// One of the largest values that the limits allow takes about half a second in one stretch.
fn start() -> Cluster {
    let mut cluster = Cluster::start(1);
    cluster.nodes[0].process.as_mut().unwrap().1.longest_ms = 2000;
    cluster
}

#[test]
fn a_huge_row_is_updated_by_rivals_and_comes_back_whole_in_each_format() {
    let cluster = start();
    let mut client = cluster.connect(0);
    let content = Vec::from_iter((0..5_000_000u32).flat_map(u32::to_le_bytes));
    let table = "CREATE TABLE t (id int PRIMARY KEY, n int, content bytea, note text, tags date[])";
    client.batch_execute(table).unwrap();
    let insert = "INSERT INTO t VALUES (1, 0, $1, E'a\\t\"b', '{2020-01-02,NULL}')";
    client.execute(insert, &[&content]).unwrap();
    std::thread::scope(|scope| {
        for mut rival in [cluster.connect(0), cluster.connect(0)] {
            let add = "UPDATE t SET n = n + 1 WHERE id = 1; UPDATE t SET n = n + 1 WHERE n >= 0";
            scope.spawn(move || (0..3).for_each(|_| rival.batch_execute(add).unwrap()));
        }
    });
    for format in ["text", "csv", "binary"] {
        let (mut copied, options) = (Vec::new(), format!("(FORMAT {format})"));
        let mut reader = client.copy_out(&format!("COPY t TO STDOUT {options}")).unwrap();
        reader.read_to_end(&mut copied).unwrap();
        drop(reader);
        assert_eq!(
            number(&mut client, "WITH d AS (DELETE FROM t RETURNING n) SELECT sum(n) FROM d"),
            12
        );
        let mut writer = client.copy_in(&format!("COPY t FROM STDIN {options}")).unwrap();
        writer.write_all(&copied).unwrap();
        assert_eq!(writer.finish().unwrap(), 1);
    }
    let row = client.query_one("SELECT n, content, note, tags::text FROM t", &[]).unwrap();
    assert!(row.get::<_, &[u8]>(1) == content);
    assert_eq!((row.get(0), row.get(2), row.get(3)), (12, "a\t\"b", "{2020-01-02,NULL}"));
    let replies = client.simple_query("SELECT tags, content, NULL FROM t").unwrap();
    let postgres::SimpleQueryMessage::Row(row) = &replies[1] else { panic!("no row") };
    assert_eq!((row.get(0), row.get(2)), (Some("{2020-01-02,NULL}"), None));
    let hex = row.get(1).unwrap();
    assert_eq!((&hex[..18], hex.len()), ("\\x0000000001000000", 2 + 2 * content.len()));
}

#[test]
fn the_largest_array_of_times_is_dumped_and_loaded_in_the_sessions_zone() {
    let cluster = start();
    let mut client = cluster.connect(0);
    let item = "\"2020-01-02 03:04:05.678901\"";
    let line = format!("{{{}}}\n", vec![item; 4_000_000].join(","));
    client
        .batch_execute("CREATE TABLE t (times timestamptz[]); SET timezone = 'Asia/Tokyo'")
        .unwrap();
    let mut writer = client.copy_in("COPY t FROM STDIN").unwrap();
    writer.write_all(line.as_bytes()).unwrap();
    assert_eq!(writer.finish().unwrap(), 1);
    let mut copied = String::new();
    client.copy_out("COPY t TO STDOUT").unwrap().read_to_string(&mut copied).unwrap();
    assert!(copied == line.replace("678901", "678901+09"), "{copied:.80}");
}
