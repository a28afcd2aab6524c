//! What the releases since 0.1.0 stored opens whole. `release-0.1.0/make` made the archives: killed
//! clusters, whose logs must be replayed, and their backups. The program of commit 18f433c (0.2.0)
//! wrote `format-3/`, that of 388f378 (0.3.0) `format-4/`, that of d6201bc (0.4.0) `format-5/`, that
//! of a20f037 (0.5.0) `format-6/`, that of 234857e (0.6.0) `release-0.6.0/` and `definitions/`, that of
//! 59c682ee `release-0.7.0/`, that of efba5669 `release-0.8.0/`, and that of bd915c7a `release-0.9.0/`.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;

use crate::harness::{Cluster, Process, baton, eventually, output};
use crate::upgrade::{GUARD_PORT, Release, answer, hold_ports, open};

const RELEASES: [Release; 8] = [
    Release { folder: "format-3", answers: include_str!("format-3/answers.txt") },
    Release { folder: "format-4", answers: include_str!("format-4/answers.txt") },
    Release { folder: "format-5", answers: include_str!("format-5/answers.txt") },
    Release { folder: "format-6", answers: include_str!("format-6/answers.txt") },
    Release { folder: "release-0.6.0", answers: include_str!("release-0.6.0/answers.txt") },
    Release { folder: "release-0.7.0", answers: include_str!("release-0.7.0/answers.txt") },
    Release { folder: "release-0.8.0", answers: include_str!("release-0.8.0/answers.txt") },
    Release { folder: "release-0.9.0", answers: include_str!("release-0.9.0/answers.txt") },
];

const LATER_QUESTIONS: [&str; 2] =
    [include_str!("release-0.7.0/questions.sql"), include_str!("release-0.9.0/questions.sql")];
/// The releases that have block servers, each with how many of those questions it has answered.
const SPREAD: [(Release, usize); 3] = [
    (Release { folder: "release-0.7.0", answers: include_str!("release-0.7.0/spread.txt") }, 1),
    (Release { folder: "release-0.8.0", answers: include_str!("release-0.8.0/spread.txt") }, 1),
    (Release { folder: "release-0.9.0", answers: include_str!("release-0.9.0/spread.txt") }, 2),
];

#[test]
fn one_server_and_three_mirrors_open_whole_and_the_one_grows() {
    for release in RELEASES {
        for (before, after) in [(1, 1), (3, 3), (1, 3)] {
            let _ports = hold_ports();
            let addresses = (1..=after).map(|number| format!("127.0.0.1:{}", GUARD_PORT + number));
            let mut cluster = Cluster::plan(2).with_storage_at(&Vec::from_iter(addresses));
            release.unpack(before, cluster.folder().parent().unwrap());
            // The second start reads the record that the first has written.
            for _ in 0..2 {
                cluster.nodes.iter_mut().for_each(|node| node.process = None);
                (0..after.into()).for_each(|index| cluster.kill_mirror(index));
                cluster.start_all();
                let in_sync = || cluster.operate("status").matches("in sync").count();
                eventually("the mirrors", || (in_sync() == usize::from(after)).then_some(()));
            }
            assert!(cluster.operate("check").ends_with("sound\n"));
            assert_eq!(cluster.status()["level"], 3);
            release.assert_answers(&cluster);
            // Their indexes may hold what `lower` gave then.
            let lowered = if release.folder < "release-0.7.0" { "Éa\n" } else { "éa\n" };
            assert_eq!(answer(&mut cluster.connect(0), "SELECT lower('ÉA')"), lowered);
        }
    }
}

#[test]
fn their_block_servers_open_whole_before_and_after_finalize() {
    for ((release, asked), finalizes) in SPREAD.iter().flat_map(|it| [(it, false), (it, true)]) {
        let _ports = hold_ports();
        let address = |number| format!("127.0.0.1:{}", GUARD_PORT + number);
        let mut cluster = Cluster::plan(2).with_storage_at(&[address(1)]);
        let (folder, root) = (cluster.folder().parent().unwrap().to_owned(), address(1));
        release.unpack_archive("spread", &folder);
        let start = |number: u16| {
            let words = format!("blocks --listen {} --storage {root}", address(7 + number));
            let mut blocks = baton(&format!("{words} --cache 16MiB --threads 2 --dir"));
            Process::start(blocks.arg(folder.join(number.to_string())))
        };
        let servers = [1, 2, 3].map(start);
        cluster.start_all();
        if finalizes {
            let mut finalize = baton(&format!("finalize --storage {root}"));
            eventually("finalize", || finalize.output().unwrap().status.success().then_some(()));
            assert_eq!(cluster.status()["level"], 4);
        }
        drop(servers);
        cluster.nodes.iter_mut().for_each(|node| node.process = None);
        cluster.kill_mirror(0);
        let _servers = [1, 2, 3].map(start);
        cluster.start_all();
        release.assert_answers_also_to(&LATER_QUESTIONS[..*asked], &cluster);
    }
}

#[test]
fn the_backups_and_archives_of_their_block_servers_restore_whole() {
    for (release, asked) in SPREAD {
        let unpacked = tempfile::tempdir().unwrap();
        release.unpack_archive("spread", unpacked.path());
        for source in ["backup", "archive"].map(|it| unpacked.path().join(it)) {
            let mut cluster = Cluster::plan(2);
            output(baton("restore --from").arg(source).arg("--dir").arg(cluster.folder()));
            cluster.start_all();
            release.assert_answers_also_to(&LATER_QUESTIONS[..asked], &cluster);
        }
    }
}

#[test]
fn a_mirror_leaves_its_folder_as_it_is_beside_one_of_an_earlier_protocol() {
    /// Where a hello has its protocol's version.
    const VERSION: usize = 16;
    let _ports = hold_ports();
    let [used, spare] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    [&used, &spare].iter().for_each(|folder| RELEASES[3].unpack(3, folder.path()));
    let addresses = [1, 2, 3].map(|number| format!("127.0.0.1:{}", GUARD_PORT + number));
    let earlier = TcpListener::bind(&addresses[1]).unwrap();
    let words =
        format!("storage --listen {} --mirrors {} --dir", addresses[0], addresses.join(","));
    let mirror = Process::start(baton(&words).arg(used.path().join("0")));
    earlier.set_nonblocking(true).unwrap();
    let (mut stream, _) = eventually("a greeting", || earlier.accept().ok());
    let mut hello = [0; 53];
    stream.read_exact(&mut hello).unwrap();
    hello[VERSION] -= 1;
    stream.write_all(&hello).unwrap();
    assert_eq!(mirror.wait().code(), Some(1));
    output(Command::new("diff").arg("-r").args([used.path(), spare.path()]));
}

#[test]
fn their_backups_restore_whole() {
    RELEASES.iter().for_each(|release| release.assert_restores("backup"));
}

#[test]
fn their_continuous_archives_restore_whole() {
    RELEASES[5..].iter().for_each(|release| release.assert_restores("archive"));
}

#[test]
fn every_kind_of_definition_keeps_its_meaning_as_it_is_read_and_as_it_is_stored_again() {
    // Each of these rewrites a record, and leaves it saying what it said.
    const REWRITE: &str = "GRANT SELECT ON ALL TABLES IN SCHEMA shop TO staff;
        REVOKE SELECT ON ALL TABLES IN SCHEMA shop FROM staff;
        GRANT SELECT ON ALL SEQUENCES IN SCHEMA shop TO staff;
        REVOKE SELECT ON ALL SEQUENCES IN SCHEMA shop FROM staff;
        ALTER ROLE staff SET lock_timeout = 1; ALTER ROLE staff RESET ALL;
        ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO staff;
        ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM staff";
    for changes in ["", REWRITE] {
        let (cluster, mut client) = open("definitions", "format-2");
        changes.split(';').for_each(|change| client.batch_execute(change).unwrap());
        let mut client = cluster.connect(0);
        let questions = include_str!("definitions/questions.sql").lines();
        let answers: String = questions.map(|question| answer(&mut client, question)).collect();
        assert_eq!(answers, include_str!("definitions/answers.txt"));
    }
}
