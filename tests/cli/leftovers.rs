//! What the upgrades to 0.3.0, 0.4.0 and 0.5.0 left wrong is mended. `leftovers/make` made the backups.

use std::time::Duration;

use postgres::Client;

use crate::harness::{Cluster, eventually, number};
use crate::upgrade::{REPEAT_TRIP, answer, open, open_unchecked, overwrite, problems, restore};

const INVALID: &str = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
/// A key that no trip has, but that the wrong index has an entry for.
const STALE_KEY: &str = "SELECT 1000, at - interval '1 hour' FROM trip WHERE id = 1";

/// All that the check finds in the backups `duplicate`, each of which only an owner can mend.
fn open_with_duplicate(backup: &str) -> (Cluster, Client) {
    let (cluster, client) = open_unchecked(restore("leftovers", backup));
    let stale = |table| {
        format!(
            "generated column code of table {table} differs from its expression in 1 row: \
             (n, m, code)=(3, null, 3)"
        )
    };
    let set_aside = "unique index trip_expr_idx was set aside by an upgrade, and needs REINDEX";
    assert_eq!(problems(&cluster), [set_aside, &stale("code"), &stale("clash"), &stale("orphan")]);
    (cluster, client)
}

fn after_either_release(backup: &str, test: impl Fn(&mut Client)) {
    for release in [3, 4] {
        let name = format!("{backup}-{release}");
        let (_cluster, mut client) = if backup == "duplicate" {
            open_with_duplicate(&name)
        } else {
            open("leftovers", &name)
        };
        test(&mut client);
    }
}

#[test]
fn a_wrong_unique_index_that_release_0_3_set_aside_is_rebuilt() {
    after_either_release("unread", |client| {
        assert_eq!(answer(client, REPEAT_TRIP), "ERROR:  23505\n");
        let insert = format!("INSERT INTO trip {STALE_KEY} ON CONFLICT DO NOTHING RETURNING id");
        assert_eq!(answer(client, &insert), "1000\n");
        assert_eq!(number(client, INVALID), 0);
    });
}

#[test]
fn one_that_holds_duplicates_takes_no_new_key_until_it_is_rebuilt() {
    after_either_release("duplicate", |client| {
        client.batch_execute("DELETE FROM trip WHERE id = 1").unwrap();
        let again = "INSERT INTO trip SELECT 1000, at FROM trip WHERE id = 101";
        assert_eq!(answer(client, again), "ERROR:  55000\n");
        client.batch_execute("REINDEX TABLE trip").unwrap();
        assert_eq!(answer(client, again), "ERROR:  23505\n");
    });
}

#[test]
fn generated_values_of_an_earlier_meaning_are_computed_anew() {
    after_either_release("duplicate", |client| {
        assert_eq!(answer(client, "SELECT id FROM grade WHERE is_high"), "2\n");
        assert_eq!(answer(client, "SELECT kind FROM pair ORDER BY id"), "0\n1\n0\n");
    });
}

#[test]
fn a_generated_value_that_a_constraint_keeps_stored_is_not_served() {
    after_either_release("duplicate", |client| {
        assert_eq!(answer(client, "SELECT code FROM code"), "ERROR:  55000\n");
        assert_eq!(answer(client, "SELECT code FROM coded"), "3\n");
        assert_eq!(answer(client, "SELECT code FROM orphan"), "1\n");
        assert_eq!(answer(client, "SELECT code FROM clash ORDER BY code"), "1\n1\n");
    });
}

#[test]
fn a_generated_key_is_computed_anew_unless_a_row_refers_to_its_old_value() {
    let (_cluster, mut client) = open_unchecked(restore("leftovers", "keys-3"));
    assert_eq!(answer(&mut client, "SELECT code FROM free ORDER BY n"), "1\n5\n");
    assert_eq!(answer(&mut client, "TABLE of_free"), "3|5\n");
    for parent in ["cascading", "unwatched"] {
        let family = format!("SELECT code FROM {parent} JOIN of_{parent} USING (code)");
        assert_eq!(answer(&mut client, &family), "ERROR:  55000\n", "{parent}");
    }
}

#[test]
fn every_index_and_generated_column_is_checked_whatever_its_expression() {
    for backup in ["unlisted-1", "unlisted-5", "passed-5"] {
        let (_cluster, mut client) = open("leftovers", backup);
        let copy = "INSERT INTO tail SELECT 2, at, s, n FROM tail";
        assert_eq!(answer(&mut client, copy), "ERROR:  23505\n", "{backup}");
        let later = answer(&mut client, "SELECT later FROM tail");
        assert_eq!(later, answer(&mut client, "SELECT at + interval 'P00000030' FROM tail"));
        assert_eq!(number(&mut client, INVALID), 0);
    }
}

/// Only its owner can say what is to become of the rows that refer to it.
#[test]
fn a_generated_value_that_a_foreign_key_refers_to_is_refused_until_it_is_mended() {
    let (_cluster, mut client) = open_with_duplicate("duplicate-4");
    assert_eq!(answer(&mut client, "SELECT code FROM code"), "ERROR:  55000\n");
    client.batch_execute("DELETE FROM orphan; UPDATE code SET code = DEFAULT").unwrap();
    assert_eq!(answer(&mut client, "SELECT code FROM code"), "1\n");
}

/// A dump then adds it after the rows.
#[test]
fn a_check_that_old_rows_now_fail_is_not_valid() {
    after_either_release("duplicate", |client| {
        let unproven = "SELECT conname FROM pg_constraint WHERE NOT convalidated";
        assert_eq!(answer(client, unproven), "known\n");
        assert_eq!(answer(client, "INSERT INTO pair VALUES (4, 7, NULL)"), "ERROR:  23514\n");
        client.batch_execute("DELETE FROM pair WHERE id = 3").unwrap();
        client.batch_execute("ALTER TABLE pair VALIDATE CONSTRAINT known").unwrap();
    });
}

/// Its table can't be read during the upgrade, so the wrong index keeps its entries.
fn with_doubted_index() -> (Cluster, Client) {
    let cluster = restore("stale-index", "upgraded");
    let fiftieth = &(4585 * 86_400_000_000i64).to_le_bytes()[..7];
    overwrite(&cluster, fiftieth, b"damaged");
    let (cluster, client) = open_unchecked(cluster);
    overwrite(&cluster, b"damaged", fiftieth);
    (cluster, client)
}

#[test]
fn a_stale_entry_is_not_called_a_duplicate() {
    let (_cluster, mut client) = with_doubted_index();
    let one = format!("INSERT INTO trip {STALE_KEY}");
    let many = "INSERT INTO trip SELECT id + 1000, at - interval '1 hour' FROM trip";
    let update =
        "UPDATE trip SET at = (SELECT at - interval '1 hour' FROM trip WHERE id = 1) WHERE id = 2";
    let upsert = format!("{one} ON CONFLICT ((at AT TIME ZONE 'MSK')) DO NOTHING");
    for write in [&one, many, update, &upsert] {
        assert_eq!(answer(&mut client, write), "ERROR:  55000\n", "{write}");
    }
}

/// Cancels a statement once it waits for a reader of the table, and `has_begun` counts a row.
fn interrupt(cluster: &Cluster, statement: &'static str, has_begun: &str) {
    let (mut reader, mut runner) = (cluster.connect(0), cluster.connect(1));
    let mut watcher = cluster.connect(1);
    let pid = number(&mut runner, "SELECT pg_backend_pid()::bigint");
    reader.batch_execute("BEGIN; LOCK trip IN ACCESS SHARE MODE").unwrap();
    let running = std::thread::spawn(move || answer(&mut runner, statement));
    eventually("its first steps", || (number(&mut watcher, has_begun) > 0).then_some(()));
    eventually("its end", || {
        watcher.batch_execute(&format!("SELECT pg_cancel_backend({pid})")).unwrap();
        std::thread::sleep(Duration::from_millis(50));
        running.is_finished().then_some(())
    });
    assert_eq!(running.join().unwrap(), "ERROR:  57014\n");
}

#[test]
fn an_interrupted_drop_leaves_such_an_index_in_doubt() {
    let (cluster, mut client) = with_doubted_index();
    let waits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
    interrupt(&cluster, "DROP INDEX CONCURRENTLY trip_expr_idx", waits);
    assert_eq!(answer(&mut client, REPEAT_TRIP), "ERROR:  55000\n");
    client.batch_execute("DROP INDEX CONCURRENTLY trip_expr_idx").unwrap();
    client.batch_execute(REPEAT_TRIP).unwrap();
}

#[test]
fn an_interrupted_rebuild_leaves_none_of_its_old_entries_in_use() {
    let (cluster, mut client) = with_doubted_index();
    let swapped =
        "SELECT count(*) FROM pg_index WHERE indexrelid = 'trip_expr_idx'::regclass AND indisvalid";
    interrupt(&cluster, "REINDEX INDEX CONCURRENTLY trip_expr_idx", swapped);
    assert_eq!(number(&mut client, INVALID), 1);
    assert_eq!(answer(&mut client, REPEAT_TRIP), "ERROR:  23505\n");
    let insert = format!("INSERT INTO trip {STALE_KEY} ON CONFLICT DO NOTHING RETURNING id");
    assert_eq!(answer(&mut client, &insert), "1000\n");
}

/// The first answer that is no error.
fn first_rows(client: &mut Client, query: &str) -> String {
    eventually("an answer", || Some(answer(client, query)).filter(|it| !it.starts_with("ERROR")))
}

/// The definition of the sixtieth table can't be read until the nodes serve.
fn with_late_table(backup: &str, table: &str) -> (Cluster, Client) {
    let cluster = restore("leftovers", backup);
    overwrite(&cluster, b"column_of_60_", b"damaged______");
    let (cluster, mut client) = open_unchecked(cluster);
    assert_eq!(answer(&mut client, &format!("TABLE {table}")), "ERROR:  XX001\n");
    overwrite(&cluster, b"damaged______", b"column_of_60_");
    (cluster, client)
}

#[test]
fn a_table_whose_definition_was_unreadable_at_the_start_is_checked_before_it_is_used() {
    let (cluster, mut client) = with_late_table("late-3", "pair60");
    let by_index = "SELECT id FROM pair60 WHERE CASE (id, m) WHEN (1, NULL::int) THEN 5 END = 5";
    assert_eq!(first_rows(&mut client, by_index), "1\n");
    assert!(cluster.operate("check").ends_with("sound\n"));
}

const INSERT_BILL: &str = "INSERT INTO bill60 (id) VALUES (2) RETURNING amount";

#[test]
fn a_definition_of_the_first_release_is_bound_once_it_can_be_read() {
    for query in [INSERT_BILL, "TABLE amounts"] {
        let (_cluster, mut client) = with_late_table("unbound-1", "bill60");
        assert_eq!(first_rows(&mut client, query), "7\n");
    }
}

#[test]
fn one_that_release_0_4_could_not_read_is_bound_too() {
    let (_cluster, mut client) = open("leftovers", "unbound-4");
    assert_eq!(answer(&mut client, "TABLE amounts"), "7\n");
    assert_eq!(answer(&mut client, INSERT_BILL), "7\n");
}
