//! Storage's folders of format 3 open whole. `format-3/` has what `release-0.1.0/make` makes with the
//! program of commit 18f433c, if `BATON_CREATE` is set: killed clusters, whose logs must be replayed.

use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use postgres::SimpleQueryMessage;

use crate::harness::{Cluster, eventually, output};

/// The folders remember their servers' ports, which follow this one. Whoever listens here has them.
const GUARD_PORT: u16 = 7590;

#[test]
fn one_server_and_three_mirrors_open_whole_and_the_one_grows() {
    let _guard = eventually("the ports", || TcpListener::bind(("127.0.0.1", GUARD_PORT)).ok());
    for (before, after) in [(1, 1), (3, 3), (1, 3)] {
        let addresses = (1..=after).map(|number| format!("127.0.0.1:{}", GUARD_PORT + number));
        let mut cluster = Cluster::plan(2).with_storage_at(&Vec::from_iter(addresses));
        let archive = format!("tests/cli/format-3/servers-{before}.tar.xz");
        let (archive, folder) =
            (Path::new(env!("CARGO_MANIFEST_DIR")).join(archive), cluster.folder());
        output(
            Command::new("tar").arg("-xJf").arg(archive).arg("-C").arg(folder.parent().unwrap()),
        );
        // The second start reads the record that the first has written.
        for _ in 0..2 {
            cluster.nodes.iter_mut().for_each(|node| node.process = None);
            (0..after.into()).for_each(|index| cluster.kill_mirror(index));
            cluster.start_all();
            let in_sync = || cluster.operate("status").matches("in sync").count();
            eventually("the mirrors", || (in_sync() == usize::from(after)).then_some(()));
        }
        assert!(cluster.operate("check").ends_with("sound\n"));
        let questions = include_str!("release-0.1.0/questions.sql").lines();
        let (mut client, mut rows) = (cluster.connect(0), Vec::new());
        for question in questions.filter(|line| !line.starts_with("--")) {
            for message in client.simple_query(question).unwrap_or_default() {
                if let SimpleQueryMessage::Row(row) = message {
                    let values = (0..row.len()).map(|index| row.get(index).unwrap_or(""));
                    rows.push(Vec::from_iter(values).join("|"));
                }
            }
        }
        let answers = include_str!("format-3/answers.txt").lines();
        assert_eq!(rows, Vec::from_iter(answers.filter(|line| !line.starts_with("ERROR"))));
    }
}
