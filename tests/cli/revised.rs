//! What releases 0.8.0 and 0.9.0 stored by results that have changed since. `revised/make` made the backups.

use postgres::Client;

use crate::harness::{Cluster, baton, eventually};
use crate::upgrade::{answer, open_unchecked, overwrite, restore};

const MONTH: &str = r#"{"30 days"}"#;

fn finalized(backup: &str) -> (Cluster, Client) {
    let (cluster, client) = open_unchecked(restore("revised", backup));
    let mut finalize = baton(&format!("finalize --storage {}", cluster.storage));
    eventually("finalize", || finalize.output().unwrap().status.success().then_some(()));
    assert!(cluster.operate("check").ends_with("sound\n"));
    (cluster, client)
}

/// Asks a view, and also the query that a dump has for it.
fn assert_view(client: &mut Client, view: &str, expected: &str) {
    let shown = answer(client, &format!("SELECT pg_get_viewdef('{view}')"));
    for query in [&format!("TABLE {view}"), &shown] {
        let rows = answer(client, query);
        assert!(!rows.is_empty() && rows.lines().all(|row| row == expected), "{query}: {rows}");
    }
}

#[test]
fn intervals_that_were_recorded_without_their_domain_are_read_as_its_days() {
    for backup in ["eighth", "ninth"] {
        let (_cluster, mut client) = finalized(backup);
        assert_view(&mut client, "due", &format!("{MONTH}|{MONTH}|{MONTH}|{MONTH}|{{00:00:00}}"));
        client.batch_execute("INSERT INTO invoice VALUES (3)").unwrap();
        assert_eq!(answer(&mut client, "SELECT DISTINCT due FROM invoice").trim(), MONTH);
        if backup == "ninth" {
            assert_view(&mut client, "offered", &format!("|{MONTH}"));
            assert_eq!(answer(&mut client, "SELECT due FROM offer").trim(), MONTH);
        }
    }
}

#[test]
fn checks_that_rows_now_fail_are_not_valid_even_if_release_0_9_passed_over_them() {
    for backup in ["eighth", "ninth"] {
        let (_cluster, mut client) = finalized(backup);
        let invalid = "SELECT conname FROM pg_constraint WHERE NOT convalidated ORDER BY 1";
        assert_eq!(answer(&mut client, invalid), "direct\nindirect\nlong\n", "{backup}");
        let again = "ALTER TABLE tariff DROP CONSTRAINT long; INSERT INTO tariff TABLE tariff";
        assert_eq!(answer(&mut client, again), "ERROR:  23505\n", "{backup}");
    }
}

#[test]
fn a_damaged_definition_keeps_unchecked_indexes_from_being_read() {
    let cluster = restore("revised", "crowded");
    overwrite(&cluster, b"column_of_60_", b"damaged______");
    let (_cluster, mut client) = open_unchecked(cluster);
    assert_eq!(answer(&mut client, "TABLE pad60"), "ERROR:  XX001\n");
    let lookup = "SELECT count(*) FROM tariff WHERE span(length) = span('1.5-2 hours')";
    assert_eq!(answer(&mut client, lookup), "1\n");
}
