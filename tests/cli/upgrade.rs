//! Folders and backups that release 0.1.0 made open whole. `release-0.1.0/make` made the archives.

use std::io::Read;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::{Mutex, PoisonError};

use postgres::{Client, NoTls, SimpleQueryMessage};

use crate::harness::{
    Cluster, Process, assert_advises, baton, eventually, free_address, get, number, open_to_others,
    output,
};

const QUESTIONS: &str = include_str!("release-0.1.0/questions.sql");
const FIRST: Release =
    Release { folder: "release-0.1.0", answers: include_str!("release-0.1.0/answers.txt") };
/// The folders remember their servers' ports, which follow this one. Whoever listens here has them.
pub const GUARD_PORT: u16 = 7590;

/// Tests of this process take turns, however long the others take.
pub fn hold_ports() -> impl Sized {
    static TURN: Mutex<()> = Mutex::new(());
    let turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    (eventually("the ports", || TcpListener::bind(("127.0.0.1", GUARD_PORT)).ok()), turn)
}

/// What psql prints for a statement.
pub fn answer(client: &mut Client, statement: &str) -> String {
    let line = |message: &SimpleQueryMessage| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        let values: Vec<_> = (0..row.len()).map(|index| row.get(index).unwrap_or("")).collect();
        Some(values.join("|") + "\n")
    };
    match client.simple_query(statement) {
        Ok(messages) => messages.iter().filter_map(line).collect(),
        Err(error) => format!("ERROR:  {}\n", error.code().expect("the node answers").code()),
    }
}

/// A folder of archives, and what the release that made them answered to [`QUESTIONS`].
pub struct Release {
    pub folder: &'static str,
    pub answers: &'static str,
}

impl Release {
    pub fn unpack(&self, servers: u16, into: &Path) {
        self.unpack_archive(&format!("servers-{servers}"), into);
    }

    pub fn unpack_archive(&self, name: &str, into: &Path) {
        let archive = format!("tests/cli/{}/{name}.tar.xz", self.folder);
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(archive);
        output(Command::new("tar").arg("-xJf").arg(archive).arg("-C").arg(into));
    }

    fn assert_whole(&self, cluster: &mut Cluster) {
        cluster.start_all();
        assert!(cluster.operate("check").ends_with("sound\n"));
        // The migration's own results must survive a crash too.
        cluster.nodes.iter_mut().for_each(|node| node.process = None);
        (0..cluster.storage.split(',').count()).for_each(|index| cluster.kill_mirror(index));
        cluster.start_all();
        self.assert_answers(cluster);
    }

    pub fn assert_answers(&self, cluster: &Cluster) {
        self.assert_answers_also_to(&[], cluster);
    }

    pub fn assert_answers_also_to(&self, later_questions: &[&str], cluster: &Cluster) {
        let mut client = cluster.connect(0);
        let statements = QUESTIONS.lines().filter(|line| !line.starts_with("--"));
        let statements = statements.chain(later_questions.iter().flat_map(|it| it.lines()));
        let answers: String = statements.map(|statement| answer(&mut client, statement)).collect();
        for (ours, theirs) in answers.lines().zip(self.answers.lines()) {
            assert_eq!(ours, theirs, "{}", self.folder);
        }
        assert_eq!(answers.lines().count(), self.answers.lines().count());

        let mut login = postgres::Config::from(cluster.login(1));
        let mut clerk = login.user("clerk").password("a clerk's password").connect(NoTls).unwrap();
        assert_eq!(number(&mut clerk, "SELECT count(*) FROM notes"), 5);
        assert!(cluster.operate("check").ends_with("sound\n"));
    }

    pub fn assert_restores(&self, source: &str) {
        for (servers, mut cluster) in
            [(1, Cluster::plan(2).with_three_mirrors()), (3, Cluster::plan(2))]
        {
            let unpacked = tempfile::tempdir().unwrap();
            self.unpack(servers, unpacked.path());
            let backup = unpacked.path().join(source);
            output(baton("restore --from").arg(backup).arg("--dir").arg(cluster.folder()));
            self.assert_whole(&mut cluster);
        }
    }
}

#[test]
fn the_folders_of_one_server_and_of_three_mirrors_open_whole() {
    let _ports = hold_ports();
    for servers in [1, 3] {
        let address = |number| format!("127.0.0.1:{}", GUARD_PORT + number);
        let addresses: Vec<_> = (1..=servers).map(address).collect();
        let mut cluster = Cluster::plan(2).with_storage_at(&addresses);
        FIRST.unpack(servers, cluster.folder().parent().unwrap());
        FIRST.assert_whole(&mut cluster);
        assert_eq!(open_to_others(&cluster.folder(), "f"), "");
    }
}

#[test]
fn one_of_their_mirrors_does_not_go_on_alone_since_nothing_proves_it_whole() {
    let unpacked = tempfile::tempdir().unwrap();
    FIRST.unpack(3, unpacked.path());
    let mut storage = baton(&format!("storage --sole-survivor --listen {} --dir", free_address()));
    storage.arg(unpacked.path().join("0"));
    assert!(!Process::start(&mut storage).wait().success());
    assert_advises(&mut storage, "since release 0.1.0");
}

#[test]
fn their_backups_restore_whole() {
    FIRST.assert_restores("backup");
}

/// Restores one of the backups that the script `make` in this folder describes.
pub fn restore(folder: &str, backup: &str) -> Cluster {
    let (unpacked, cluster) = (tempfile::tempdir().unwrap(), Cluster::plan(2));
    let archive =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/cli/{folder}/backups.tar.xz"));
    output(Command::new("tar").arg("-xJf").arg(archive).arg("-C").arg(unpacked.path()));
    let backup = unpacked.path().join(backup);
    output(baton("restore --from").arg(backup).arg("--dir").arg(cluster.folder()));
    cluster
}

pub fn open(folder: &str, backup: &str) -> (Cluster, Client) {
    let (cluster, client) = open_unchecked(restore(folder, backup));
    assert!(cluster.operate("check").ends_with("sound\n"));
    (cluster, client)
}

/// Like [`open`], where all that the check may find is one unique index that was set aside.
pub fn open_in_doubt(folder: &str, backup: &str) -> (Cluster, Client) {
    let (cluster, client) = open_unchecked(restore(folder, backup));
    let check = baton(&format!("check --storage {}", cluster.storage)).output().unwrap();
    assert!(
        check.stdout.ends_with(b"was set aside by an upgrade, and needs REINDEX\n"),
        "{check:?}"
    );
    assert!(check.stderr.ends_with(b"problems: 1\n") && !check.status.success(), "{check:?}");
    (cluster, client)
}

/// What a `baton check` that fails has found.
pub fn problems(cluster: &Cluster) -> Vec<String> {
    let check = baton(&format!("check --storage {}", cluster.storage)).output().unwrap();
    assert!(!check.status.success(), "{check:?}");
    let (report, verdict) = (str::from_utf8(&check.stdout), str::from_utf8(&check.stderr));
    let count = verdict.unwrap().rsplit_once("problems: ").expect("the check ran to its end").1;
    let lines = Vec::from_iter(report.unwrap().lines().map(str::to_owned));
    lines[lines.len() - count.trim().parse::<usize>().unwrap()..].to_vec()
}

/// Waits until the first node has no table left to check.
pub fn await_upgrade(cluster: &Cluster) {
    let is_over = |answer: &(_, String)| {
        answer.1.contains("\nbaton_tables_to_upgrade 0\n")
            && answer.1.contains("\nbaton_can_commit 1\n")
    };
    eventually("the upgrade", || get(&cluster.nodes[0].http, "/metrics", "").filter(is_over));
}

pub fn open_unchecked(mut cluster: Cluster) -> (Cluster, Client) {
    cluster.start_all();
    await_upgrade(&cluster);
    cluster.operate("reset-password");
    let client = cluster.connect(1);
    (cluster, client)
}

#[test]
fn a_name_in_a_views_constant_is_found_in_public() {
    for backup in ["old", "upgraded"] {
        let (_cluster, mut client) = open("named-in-quotes", backup);
        assert_eq!(answer(&mut client, "TABLE order_indexes"), "orders_pkey\n", "{backup}");
        assert_eq!(answer(&mut client, "TABLE statuses"), "open\npaid\n", "{backup}");
        // Once a view is bound, nothing says which upgrade or which search path bound it.
        if backup == "old" {
            assert_eq!(answer(&mut client, "TABLE order_changes"), "a change of public.orders\n");
        }
    }
}

#[test]
fn a_stored_nullif_keeps_the_type_that_its_release_gave_it() {
    for backup in ["first", "second"] {
        let (_cluster, mut client) = open("stored-nullif", backup);
        client.batch_execute("ALTER TABLE bill ADD extra int").unwrap();
        let insert = "INSERT INTO bill VALUES ('2030-01-01', '2030-01-03') RETURNING hour";
        assert_eq!(answer(&mut client, insert), "0\n", "{backup}");
        let view = answer(&mut client, "SELECT pg_get_viewdef('late')");
        for query in ["TABLE late", &view] {
            assert_eq!(answer(&mut client, query), "2030-01-01 00:00:00\n", "{backup}: {query}");
        }
        let hour = answer(&mut client, "SELECT adbin FROM pg_attrdef");
        assert_eq!(answer(&mut client, &format!("SELECT {hour} FROM bill")), "0\n", "{backup}");
    }
}

#[test]
fn a_stored_name_with_a_schema_keeps_the_alias_that_it_stood_for() {
    let (_cluster, mut client) = open("stored-schema", "old");
    let view = answer(&mut client, "SELECT pg_get_viewdef('newest')");
    for query in ["TABLE newest", &view] {
        assert_eq!(answer(&mut client, query), "2\n", "{query}");
    }
    let as_written = "SELECT (SELECT public.bill.n FROM bill bill ORDER BY 1 DESC LIMIT 1)
        FROM bill WHERE n = 1";
    assert_eq!(answer(&mut client, as_written), "1\n");
}

const FIRST_TRIP: &str = "SELECT id FROM trip WHERE at AT TIME ZONE 'MSK' = '2012-06-02 04:00'";
pub const REPEAT_TRIP: &str = "INSERT INTO trip SELECT 1000, at FROM trip WHERE id = 50";

#[test]
fn an_index_whose_expression_has_changed_its_meaning_is_rebuilt() {
    for backup in ["old", "upgraded"] {
        let (_cluster, mut client) = open("stale-index", backup);
        assert_eq!(answer(&mut client, FIRST_TRIP), "1\n", "{backup}");
        assert_eq!(answer(&mut client, REPEAT_TRIP), "ERROR:  23505\n", "{backup}");
    }
}

#[test]
fn duplicates_that_such_an_index_let_in_are_all_shown_and_no_more_are_taken() {
    let (cluster, mut client) = open_in_doubt("stale-index", "with-duplicate");
    assert_eq!(answer(&mut client, FIRST_TRIP), "1\n101\n");
    assert_eq!(answer(&mut client, REPEAT_TRIP), "ERROR:  23505\n");
    let invalid = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
    assert_eq!(number(&mut client, invalid), 1);
    client.batch_execute("DELETE FROM trip WHERE id = 1; REINDEX TABLE trip").unwrap();
    assert_eq!(number(&mut client, invalid), 0);
    assert_eq!(answer(&mut client, FIRST_TRIP), "101\n");
    assert!(cluster.operate("check").ends_with("sound\n"));
}

#[test]
fn an_index_that_can_no_longer_be_computed_does_not_stop_the_upgrade() {
    let (_cluster, mut client) = open("stale-index", "unlike-records");
    assert_eq!(answer(&mut client, "SELECT id FROM rate"), "1\n");
    assert_eq!(number(&mut client, "SELECT count(*) FROM pg_index WHERE NOT indisvalid"), 1);
}

#[test]
fn an_index_of_the_whole_row_is_rebuilt_with_the_columns_that_were_added_since() {
    let (_cluster, mut client) = open("stale-index", "whole-row");
    let whole = "SELECT id FROM form WHERE (form IS NOT NULL) = true";
    assert_eq!(answer(&mut client, whole), "3\n");
    client.batch_execute("REINDEX TABLE form").unwrap();
    assert_eq!(answer(&mut client, whole), "3\n");
}

/// Overwrites the first `from` in each file of blocks that has one.
pub fn overwrite(cluster: &Cluster, from: &[u8], to: &[u8]) {
    let mut found = 0;
    for entry in std::fs::read_dir(cluster.folder().join("blocks")).unwrap() {
        let path = entry.unwrap().path();
        let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
        let mut bytes = Vec::new();
        (&file).take(64 << 20).read_to_end(&mut bytes).unwrap();
        if let Some(at) = bytes.windows(from.len()).position(|window| window == from) {
            file.write_all_at(to, at as u64).unwrap();
            found += 1;
        }
    }
    assert!(found > 0);
}

#[test]
fn a_damaged_table_does_not_keep_the_check_of_its_index_from_ending() {
    let mut cluster = restore("stale-index", "upgraded");
    // The time of the fiftieth trip, as its row has it.
    overwrite(&cluster, &(4585 * 86_400_000_000i64).to_le_bytes()[..7], b"damaged");
    cluster.start_all();
    await_upgrade(&cluster);
    let mut client = cluster.connect(0);
    assert_eq!(answer(&mut client, FIRST_TRIP), "ERROR:  XX001\n");
    assert_eq!(number(&mut client, "SELECT count(*) FROM pg_index WHERE NOT indisvalid"), 1);
}

/// The upgrade has to set the stale index aside. The row is sound again afterwards.
fn upgrade_while_a_row_is_damaged() -> (Cluster, Client) {
    let mut cluster = restore("stale-index", "upgraded");
    let fiftieth = &(4585 * 86_400_000_000i64).to_le_bytes()[..7];
    overwrite(&cluster, fiftieth, b"damaged");
    cluster.start_all();
    await_upgrade(&cluster);
    let client = cluster.connect(0);
    overwrite(&cluster, b"damaged", fiftieth);
    (cluster, client)
}

#[test]
fn a_wrong_unique_index_that_was_set_aside_lets_no_duplicate_in() {
    let (_cluster, mut client) = upgrade_while_a_row_is_damaged();
    for write in [
        REPEAT_TRIP,
        "INSERT INTO trip SELECT id + 1000, at FROM trip",
        "INSERT INTO trip SELECT 1000, at FROM trip WHERE id = 50 ON CONFLICT DO NOTHING",
        "UPDATE trip SET at = at + interval '1 day' WHERE id = 50",
    ] {
        assert_eq!(answer(&mut client, write), "ERROR:  55000\n", "{write}");
    }
    client.batch_execute("DELETE FROM trip WHERE id = 2").unwrap();
    let name =
        answer(&mut client, "SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid");
    client.batch_execute(&format!("REINDEX INDEX CONCURRENTLY {name}")).unwrap();
    assert_eq!(answer(&mut client, REPEAT_TRIP), "ERROR:  23505\n");
    client.batch_execute("INSERT INTO trip VALUES (1000, now())").unwrap();
}

#[test]
fn a_key_stays_taken_when_the_older_of_its_two_rows_is_deleted() {
    let (_cluster, mut client) = open_in_doubt("stale-index", "with-duplicate");
    client.batch_execute("DELETE FROM trip WHERE id = 1").unwrap();
    let again = "INSERT INTO trip SELECT 1000, at FROM trip WHERE id = 101";
    assert!(client.batch_execute(again).is_err(), "a duplicate got in");
}

#[test]
fn an_index_that_was_set_aside_skips_no_row_that_conflicts_with_none() {
    let (_cluster, mut client) = upgrade_while_a_row_is_damaged();
    for shift in ["+", "-"] {
        let row = format!("SELECT 1000, at {shift} interval '1 hour' FROM trip WHERE id = 1");
        let inserted =
            client.execute(&format!("INSERT INTO trip {row} ON CONFLICT DO NOTHING"), &[]);
        assert_ne!(inserted.ok(), Some(0), "a row was skipped");
    }
}

#[test]
fn a_unique_index_keeps_its_entries_if_its_table_could_not_be_read() {
    let mut cluster = restore("stale-index", "right");
    overwrite(&cluster, b"note 200.", b"unsound .");
    cluster.start_all();
    await_upgrade(&cluster);
    let mut client = cluster.connect(0);
    overwrite(&cluster, b"unsound .", b"note 200.");
    let again = "INSERT INTO payment VALUES (1000, '500', '2024-01-01')";
    assert_eq!(answer(&mut client, again), "ERROR:  23505\n");
}

#[test]
fn definitions_of_release_0_3_still_answer_rightly() {
    let (_cluster, mut client) = open("release-0.3.0", "meanings");
    for (question, expected) in [
        ("SELECT n FROM grade ORDER BY mark", "1\n2\n3\n"),
        (r"SELECT n FROM grade WHERE mark = '\200'", "3\n"),
        ("SELECT n FROM grade WHERE mark > 'a' AND n = 3", "3\n"),
        ("SELECT n FROM grade WHERE CASE (n, m) WHEN (3, NULL::int) THEN 1 END = 1", "3\n"),
        ("TABLE named", "1|1\n"),
        ("TABLE unfilled", ""),
    ] {
        assert_eq!(answer(&mut client, question), expected, "{question}");
    }
    let shown = answer(&mut client, "SELECT pg_get_viewdef('named')");
    assert_eq!(answer(&mut client, &shown), "1|1\n");
}

const WHOLE_FORMS: &str = "SELECT id FROM form WHERE (form IS NOT NULL) = true";

#[test]
fn a_value_that_an_earlier_release_freed_does_not_stop_the_upgrade() {
    let (_cluster, mut client) = open_unchecked(restore("damaged-upgrade", "freed-value"));
    assert_eq!(answer(&mut client, "SELECT max(body) FROM doc"), "ERROR:  40001\n");
    assert_eq!(answer(&mut client, WHOLE_FORMS), "3\n");
    let invalid = "SELECT indrelid::regclass FROM pg_index WHERE NOT indisvalid";
    assert_eq!(answer(&mut client, invalid), "doc\n");
}

#[test]
fn a_damaged_definition_keeps_no_other_table_from_being_mended_and_served() {
    let cluster = restore("damaged-upgrade", "many-tables");
    overwrite(&cluster, b"column_of_100", b"damaged______");
    let (mut cluster, mut client) = open_unchecked(cluster);
    assert_eq!(answer(&mut client, "TABLE other100"), "ERROR:  XX001\n");
    for table in ["form", "last_form"] {
        assert_eq!(answer(&mut client, &WHOLE_FORMS.replace("form", table)), "3\n", "{table}");
    }
    // Nodes start while the block is still damaged, and once it can be read again.
    cluster.nodes.iter_mut().for_each(|node| node.process = None);
    cluster.kill_mirror(0);
    cluster.start_all();
    cluster.nodes.iter_mut().for_each(|node| node.process = None);
    cluster.kill_mirror(0);
    overwrite(&cluster, b"damaged______", b"column_of_100");
    cluster.start_all();
    assert!(cluster.operate("check").ends_with("sound\n"));
}

#[test]
fn a_rebuild_that_fails_on_a_duplicate_leaves_no_copy_of_its_keys() {
    let (cluster, mut client) = open_in_doubt("damaged-upgrade", "large-duplicate");
    assert_eq!(answer(&mut client, "INSERT INTO card VALUES (-1, 7)"), "ERROR:  23505\n");
    client.batch_execute("DROP TABLE card").unwrap();
    let blocks_in_use = || {
        let report = cluster.operate("check");
        let (_, rest) = report.split_once(" entries in ").unwrap();
        rest.split_once(' ').unwrap().0.parse::<u64>().unwrap()
    };
    // The keys take over 2,700 blocks, and the other tables a few hundred.
    eventually("the table's blocks to be freed", || (blocks_in_use() < 1000).then_some(()));
}
