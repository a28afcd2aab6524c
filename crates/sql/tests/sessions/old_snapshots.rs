//! A snapshot gives its own rows or `40001`, whatever DDL has been committed since.

use crate::across_nodes::with_two;
use crate::harness::*;

const SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT";
const PAYMENTS: &str = "CREATE TABLE payment (id int PRIMARY KEY, state text, cents int);
    INSERT INTO payment VALUES (1, 'open', 100), (2, 'open', 200)";
const OPEN: &str = "SELECT sum(cents) FROM payment WHERE state = 'open'";

#[test]
fn a_snapshot_from_within_a_migration_does_without_its_index() {
    for (before, build) in [
        ("", "CREATE INDEX ON payment (state)"),
        ("CREATE INDEX ON payment (state)", "REINDEX TABLE payment"),
    ] {
        with_two(1, async move |_, migration, report| {
            migration.run(&format!("{PAYMENTS}; {before}")).await;
            migration.run("BEGIN; UPDATE payment SET state = 'paid' WHERE id = 1").await;
            migration.run(build).await;
            report.run(SNAPSHOT).await;
            migration.run("COMMIT").await;
            assert_eq!(report.ask(OPEN).await, "300, SELECT 1", "{build}");
            report.run("COMMIT").await;
            assert!(report.ask(&format!("EXPLAIN {OPEN}")).await.contains("payment_state_idx"));
        });
    }
}

#[test]
fn a_snapshot_from_within_a_migration_cannot_read_the_table_that_it_replaced() {
    for change in [
        "UPDATE payment SET cents = 0; ALTER TABLE payment ALTER cents TYPE numeric",
        "UPDATE payment SET cents = 0; ALTER TABLE payment ADD n serial",
        "DROP TABLE payment; CREATE TABLE payment (id int, cents int);
            INSERT INTO payment VALUES (1, 0); ALTER TABLE payment ADD PRIMARY KEY (id)",
        "TRUNCATE payment",
    ] {
        for sql in ["SELECT sum(cents) FROM payment", "UPDATE payment SET cents = 1 WHERE id = 1"] {
            with_two(1, async move |_, migration, report| {
                migration.run(PAYMENTS).await;
                migration.run(&format!("BEGIN; {change}")).await;
                report.run(SNAPSHOT).await;
                migration.run("COMMIT").await;
                assert_eq!(report.ask(sql).await, "ERROR:  40001", "{change}: {sql}");
                report.run(&format!("ROLLBACK; {SNAPSHOT}; {sql}")).await;
            });
        }
    }
}

#[test]
fn a_snapshot_does_not_take_a_tree_that_was_rewritten_empty_for_its_own() {
    for (change, sql) in [
        ("UPDATE job SET done = true", "SELECT count(*) FROM job WHERE NOT done AND id > 0"),
        ("DELETE FROM job", "SELECT count(*) FROM job"),
    ] {
        with_two(1, async move |_, admin, report| {
            admin.run("CREATE TABLE job AS SELECT 1 id, false done").await;
            admin.run("CREATE INDEX ON job (id) WHERE NOT done").await;
            report.run(SNAPSHOT).await;
            admin.run(change).await;
            admin.run("VACUUM FULL job").await;
            assert_eq!(report.ask(sql).await, "ERROR:  40001", "{change}");
        });
    }
}

#[test]
fn a_table_that_is_newer_than_a_snapshot_is_empty_to_it() {
    with_two(1, async |_, admin, report| {
        report.run(SNAPSHOT).await;
        admin.run(&format!("{PAYMENTS}; CREATE INDEX ON payment (state)")).await;
        assert_eq!(report.ask(OPEN).await, "NULL, SELECT 1");
    });
}

#[test]
fn a_snapshot_sorts_the_nulls_that_a_column_no_longer_allows() {
    const HIGHEST: &str = "SELECT id FROM bid ORDER BY cents DESC NULLS LAST LIMIT 1";
    for by_itself in [false, true] {
        with_two(1, async move |nodes, admin, report| {
            admin.run("CREATE TABLE bid (id int PRIMARY KEY, cents int)").await;
            admin
                .run("CREATE INDEX ON bid (cents); INSERT INTO bid VALUES (1, NULL), (2, 5)")
                .await;
            report.run(SNAPSHOT).await;
            admin.run("UPDATE bid SET cents = 0 WHERE id = 1").await;
            let migration = if by_itself { &mut *report } else { &mut *admin };
            migration.run("ALTER TABLE bid ALTER cents SET NOT NULL").await;
            if !by_itself {
                // Its plan stays in the node's cache, and a newer snapshot still needs no sort.
                let mut newer = nodes[1].connect().await;
                newer.exchange(pipeline(&[HIGHEST])).await;
                newer.run(SNAPSHOT).await;
                assert!(!newer.ask(&format!("EXPLAIN {HIGHEST}")).await.contains("Sort"));
            }
            report.send(pipeline(&[HIGHEST]));
            assert_eq!(report.answer().await, "2, SELECT 1");
            let emptied = report.ask("UPDATE bid SET cents = NULL WHERE id = 2").await;
            assert_eq!(emptied, "ERROR:  23502");
        });
    }
}

#[test]
fn a_snapshot_that_ddl_took_counts_for_the_migration_itself() {
    for (ddl, expected) in [
        ("CREATE INDEX ON payment (state)", "CREATE INDEX, 300, SELECT 1"),
        ("ALTER TABLE payment ADD n serial", "ERROR:  40001"),
    ] {
        with_two(1, async move |_, app, migration| {
            app.run(PAYMENTS).await;
            migration.run("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE other ()").await;
            app.run("UPDATE payment SET state = 'paid' WHERE id = 1").await;
            assert_eq!(migration.ask(&format!("{ddl}; {OPEN}")).await, expected);
        });
    }
}

#[test]
fn an_index_that_is_built_at_repeatable_read_fails_no_report() {
    with_two(1, async |nodes, migration, report| {
        migration.run(&format!("{PAYMENTS}; CREATE TABLE version (n int); COMMIT")).await;
        migration.run(SNAPSHOT).await;
        report.run(SNAPSHOT).await;
        nodes[2].connect().await.run("INSERT INTO version VALUES (1)").await;
        migration.run("CREATE INDEX ON payment (state); COMMIT").await;
        assert_eq!(report.ask(OPEN).await, "300, SELECT 1");
    });
}

#[test]
fn a_serializable_read_is_checked_although_its_savepoint_gave_up_the_table() {
    for change in ["TRUNCATE payment", "ALTER TABLE payment ADD n serial; DELETE FROM payment"] {
        with_two(1, async move |nodes, one, _| {
            one.run(&format!("{PAYMENTS}; CREATE TABLE flag (n int)")).await;
            let mut two = nodes[0].connect().await;
            one.run("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; TABLE payment").await;
            one.run("ROLLBACK TO s; INSERT INTO flag VALUES (1)").await;
            two.run(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE flag; {change}; COMMIT"))
                .await;
            assert_eq!(one.ask("COMMIT").await, "ERROR:  40001", "{change}");
        });
    }
}

#[test]
fn validating_a_check_reads_one_snapshot_and_knows_its_labels() {
    with_two(1, async |_, admin, app| {
        admin.run("CREATE TYPE state AS ENUM ('open')").await;
        admin.run("CREATE TABLE t (id int PRIMARY KEY, state state, pause float)").await;
        admin.run("INSERT INTO t SELECT g, 'open', 0 FROM generate_series(1, 3000) g").await;
        admin.run("UPDATE t SET pause = 1 WHERE id = 1").await;
        let check = "pg_sleep(pause) IS NOT NULL AND length(state::text) < 9";
        admin.run(&format!("ALTER TABLE t ADD CONSTRAINT short CHECK ({check}) NOT VALID")).await;
        admin.start_waiting("ALTER TABLE t VALIDATE CONSTRAINT short").await;
        app.run("ALTER TYPE state ADD VALUE 'held'").await;
        app.run("UPDATE t SET state = 'held' WHERE id = 3000").await;
        assert_eq!(admin.answer().await, "ALTER TABLE");
    });
}

#[test]
fn the_system_tables_show_no_label_schema_or_role_from_after_the_snapshot() {
    const COUNTS: &str = "SELECT (SELECT count(*) FROM pg_enum),
        (SELECT count(*) FROM pg_namespace WHERE nspname = 'archive'),
        (SELECT count(*) FROM pg_roles WHERE rolname = 'clerk')";
    with_two(1, async |_, admin, dump| {
        admin.run("CREATE TYPE state AS ENUM ('open')").await;
        dump.run(SNAPSHOT).await;
        admin
            .run("ALTER TYPE state ADD VALUE 'paid'; CREATE SCHEMA archive; CREATE ROLE clerk")
            .await;
        assert_eq!(dump.ask(COUNTS).await, "1|0|0, SELECT 1");
        assert_eq!(dump.ask("SELECT 'paid'::state").await, "paid, SELECT 1");
        dump.run(&format!("COMMIT; {SNAPSHOT}")).await;
        assert_eq!(dump.ask(COUNTS).await, "2|1|1, SELECT 1");
    });
}

#[test]
fn the_system_tables_can_be_read_while_enums_are_dropped() {
    const MAKE: &str = "CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (k e CHECK (k = 'a'))";
    const DROP: &str = "DROP TABLE t; DROP TYPE e";
    const READ: &str = "SELECT conbin FROM pg_constraint";
    const SHOWN: &str = "k = 'a'::e, SELECT 1";
    with_two(1, async |_, migration, report| {
        for own_change in ["", "CREATE TABLE mine ()"] {
            migration.run(MAKE).await;
            report.run(&format!("{SNAPSHOT}; {own_change}")).await;
            migration.run(DROP).await;
            assert_eq!(report.ask(READ).await, SHOWN, "{own_change}");
            report.run("ROLLBACK").await;
        }
        let is_done = std::cell::Cell::new(false);
        let migrate = async {
            for _ in 0..100 {
                migration.run(MAKE).await;
                migration.run(DROP).await;
            }
            is_done.set(true);
        };
        let read = async {
            while !is_done.get() {
                let answer = report.ask(READ).await;
                assert!(answer == SHOWN || answer == "SELECT 0", "{answer}");
                baton_host::sleep(std::time::Duration::from_micros(100)).await;
            }
        };
        futures::join!(migrate, read);
    });
}

const LEDGER: &str = "CREATE TABLE opening AS SELECT 0 cents;
    CREATE TABLE entry (month int PRIMARY KEY, cents int) PARTITION BY LIST (month);
    CREATE TABLE jan PARTITION OF entry FOR VALUES IN (1);
    CREATE TABLE feb PARTITION OF entry FOR VALUES IN (2);
    INSERT INTO entry VALUES (1, 70), (2, 30);
    CREATE TABLE mar (LIKE entry INCLUDING ALL); INSERT INTO mar VALUES (3, 5)";
const TOTAL: &str = "SELECT sum(cents) FROM entry";

#[test]
fn a_snapshot_does_not_miss_a_partition_that_has_gone_since() {
    for removal in [
        "DROP TABLE jan",
        "ALTER TABLE entry DETACH PARTITION jan",
        "ALTER TABLE entry DETACH PARTITION jan CONCURRENTLY",
        "DROP TABLE jan; CREATE TABLE january PARTITION OF entry FOR VALUES IN (1)",
    ] {
        with_two(1, async move |_, job, audit| {
            job.run(LEDGER).await;
            audit.run(&format!("{SNAPSHOT}; SAVEPOINT s")).await;
            job.run(removal).await;
            assert_eq!(audit.ask(&format!("{TOTAL} WHERE month = 2")).await, "30, SELECT 1");
            for own in ["", "CREATE TABLE may PARTITION OF entry FOR VALUES IN (5)"] {
                for (sql, if_detached) in [
                    (TOTAL, "100, SELECT 1"),
                    ("SELECT cents FROM entry WHERE month < 3 ORDER BY month", "70, 30, SELECT 2"),
                    ("SELECT cents FROM entry WHERE month = 1", "70, SELECT 1"),
                    ("DELETE FROM entry WHERE month = 1", "ERROR:  40001"),
                ] {
                    let answer =
                        if removal.contains("DETACH") { if_detached } else { "ERROR:  40001" };
                    audit.run(own).await;
                    assert_eq!(audit.ask(sql).await, answer, "{removal}: {own}: {sql}");
                    audit.run("ROLLBACK TO s").await;
                }
            }
            audit.run(&format!("COMMIT; {SNAPSHOT}; DROP TABLE feb")).await;
            audit.run("ALTER TABLE entry ATTACH PARTITION mar FOR VALUES IN (3)").await;
            assert_eq!(audit.ask(TOTAL).await, "5, SELECT 1");
        });
    }
}

#[test]
fn a_snapshot_does_not_count_the_rows_of_a_table_that_was_attached_since() {
    for (level, next, answer) in [
        ("SERIALIZABLE", "COMMIT", "COMMIT"),
        ("SERIALIZABLE", "UPDATE opening SET cents = 100; COMMIT", "UPDATE 1, ERROR:  40001"),
        (
            "REPEATABLE READ",
            "INSERT INTO entry VALUES (4); TABLE entry",
            "INSERT 0 1, ERROR:  40001",
        ),
    ] {
        with_two(1, async move |_, job, audit| {
            job.run(LEDGER).await;
            audit.run(&format!("BEGIN ISOLATION LEVEL {level}; SELECT")).await;
            job.run("ALTER TABLE entry ATTACH PARTITION mar FOR VALUES IN (3, 4)").await;
            assert_eq!(audit.ask(TOTAL).await, "100, SELECT 1");
            assert_eq!(audit.ask(next).await, answer);
        });
    }
}

#[test]
fn a_snapshot_finds_the_rows_that_have_left_the_default_partition_since() {
    with_two(1, async |_, job, audit| {
        job.run(LEDGER).await;
        job.run("CREATE TABLE rest PARTITION OF entry DEFAULT; INSERT INTO entry VALUES (4, 9)")
            .await;
        audit.run(SNAPSHOT).await;
        let split = "DELETE FROM rest; CREATE TABLE apr PARTITION OF entry FOR VALUES IN (4, 5);
            INSERT INTO entry VALUES (4, 9)";
        job.run(split).await;
        audit.run("INSERT INTO entry VALUES (5, 1)").await;
        assert_eq!(audit.ask(&format!("{TOTAL} WHERE month IN (4, 5)")).await, "10, SELECT 1");
    });
}

#[test]
fn a_snapshot_cannot_read_a_table_that_has_taken_anothers_name_since() {
    for change in [
        "DROP TABLE payment; CREATE TABLE payment (id int PRIMARY KEY, cents int UNIQUE)",
        "DROP TABLE payment; CREATE TABLE payment (id int, cents int) PARTITION BY LIST (id)",
        "ALTER TABLE payment RENAME TO archive; ALTER TABLE next RENAME TO payment",
    ] {
        for sql in ["TABLE payment", "SELECT FROM payment WHERE cents = 100"] {
            with_two(1, async move |_, job, audit| {
                job.run(&format!("{PAYMENTS}; CREATE TABLE next (id int, cents int UNIQUE)")).await;
                audit.run(SNAPSHOT).await;
                job.run(&format!("{SNAPSHOT}; {change}; {sql}; COMMIT")).await;
                assert_eq!(audit.ask(sql).await, "ERROR:  40001", "{change}: {sql}");
                audit.run(&format!("ROLLBACK; {SNAPSHOT}; {sql}")).await;
            });
        }
    }
}

#[test]
fn a_snapshot_cannot_read_a_partitioned_table_that_was_prepared_under_another_name() {
    with_two(1, async |_, job, audit| {
        job.run(PAYMENTS).await;
        job.run("CREATE TABLE next (LIKE payment) PARTITION BY LIST (id)").await;
        job.run("CREATE TABLE rest PARTITION OF next DEFAULT").await;
        audit.run(&format!("TABLE next; COMMIT; {SNAPSHOT}")).await;
        let swap = "INSERT INTO next TABLE payment; DROP TABLE payment;
            ALTER TABLE next RENAME TO payment; TABLE payment";
        job.run(&format!("{SNAPSHOT}; {swap}; COMMIT")).await;
        assert_eq!(audit.ask("TABLE payment").await, "ERROR:  40001");
        audit.run(&format!("ROLLBACK; {SNAPSHOT}; TABLE payment")).await;
    });
}

#[test]
fn a_detached_partition_does_not_outlast_the_snapshots_own_changes() {
    with_two(1, async |_, job, audit| {
        job.run(LEDGER).await;
        audit.run(&format!("{SNAPSHOT}; SAVEPOINT s")).await;
        job.run("ALTER TABLE entry DETACH PARTITION jan").await;
        let mut totals = Vec::new();
        for own in ["ALTER TABLE entry ATTACH PARTITION jan FOR VALUES IN (1)", "TRUNCATE entry"] {
            audit.run(own).await;
            totals.push(audit.ask(TOTAL).await);
            audit.run("ROLLBACK TO s").await;
        }
        assert_eq!(totals, ["ERROR:  40001"; 2]);
        assert_eq!(audit.ask(TOTAL).await, "100, SELECT 1");
    });
}

/// What a snapshot of the ledger answers to `sql`, once another session has committed `change`.
fn check_after(change: &'static str, sql: &'static str, answer: &'static str) {
    with_two(1, async move |_, job, audit| {
        job.run(&format!("{LEDGER}; CREATE TABLE rest PARTITION OF entry DEFAULT")).await;
        job.run("CREATE VIEW books AS TABLE entry").await;
        audit.run(SNAPSHOT).await;
        job.run(change).await;
        assert_eq!(audit.ask(sql).await, answer, "the snapshot is misled by {change}: {sql}");
    });
}

#[test]
fn a_snapshot_does_not_show_a_detached_key_beside_its_own() {
    const DETACH: &str = "ALTER TABLE entry DETACH PARTITION jan";
    const REPLACE: &str = "ALTER TABLE entry DETACH PARTITION jan;
        CREATE TABLE heir PARTITION OF entry FOR VALUES IN (1)";
    const REFUSED: &str = "INSERT 0 1, ERROR:  40001";
    check_after(
        DETACH,
        "INSERT INTO entry VALUES (1) ON CONFLICT DO NOTHING; TABLE entry",
        REFUSED,
    );
    check_after(DETACH, "INSERT INTO rest VALUES (1); SELECT FROM entry WHERE month = 1", REFUSED);
    check_after(REPLACE, "INSERT INTO entry VALUES (1); TABLE entry", REFUSED);
    let beside = "UPDATE entry SET cents = 31 WHERE month = 2; SELECT sum(cents) FROM entry";
    check_after(REPLACE, beside, "UPDATE 1, 101, SELECT 1");
}

#[test]
fn an_upsert_does_not_meet_a_row_that_was_attached_after_its_snapshot() {
    const ATTACH: &str = "ALTER TABLE entry ATTACH PARTITION mar FOR VALUES IN (3)";
    check_after(ATTACH, "INSERT INTO entry VALUES (3) ON CONFLICT DO NOTHING", "ERROR:  40001");
    let update = "INSERT INTO entry VALUES (3) ON CONFLICT (month) DO UPDATE SET cents = 0";
    check_after(ATTACH, update, "ERROR:  40001");
    check_after(ATTACH, "INSERT INTO entry VALUES (2) ON CONFLICT DO NOTHING", "INSERT 0 0");
    check_after(ATTACH, "INSERT INTO mar VALUES (3) ON CONFLICT DO NOTHING", "INSERT 0 0");
    let create = "CREATE TABLE apr PARTITION OF entry FOR VALUES IN (4)";
    check_after(create, "INSERT INTO entry VALUES (4), (4) ON CONFLICT DO NOTHING", "INSERT 0 1");
}

#[test]
fn a_snapshot_does_not_count_an_archived_partition_twice() {
    let to_parent = "ALTER TABLE entry DETACH PARTITION jan;
        CREATE TABLE archive (LIKE entry) PARTITION BY LIST (month);
        ALTER TABLE archive ATTACH PARTITION jan FOR VALUES IN (1)";
    let both = "SELECT sum(cents) FROM (TABLE entry UNION ALL TABLE archive) t";
    check_after(to_parent, both, "100, SELECT 1");
    let to_view = "ALTER TABLE entry DETACH PARTITION jan;
        CREATE OR REPLACE VIEW books AS TABLE entry UNION ALL TABLE jan";
    check_after(to_view, "SELECT sum(cents) FROM books", "ERROR:  40001");
    let own = "CREATE TABLE mine (LIKE entry) PARTITION BY LIST (month);
        ALTER TABLE mine ATTACH PARTITION mar DEFAULT; TABLE mine";
    check_after(to_parent, own, "CREATE TABLE, ALTER TABLE, 3|5, SELECT 1");
}

#[test]
fn a_snapshots_own_ddl_does_not_hide_a_leaving_partition() {
    with_two(1, async |_, job, audit| {
        job.run(LEDGER).await;
        audit.run(&format!("{SNAPSHOT}; SAVEPOINT s; TABLE entry")).await;
        job.run("SET statement_timeout = 1000").await;
        let detach = "ALTER TABLE entry DETACH PARTITION jan CONCURRENTLY";
        assert_eq!(job.ask(detach).await, "ERROR:  57014");
        audit.run("ROLLBACK TO s").await;
        job.run("ALTER TABLE entry ADD memo text").await;
        audit.run("CREATE TEMP TABLE scratch (n int)").await;
        assert_eq!(audit.ask(TOTAL).await, "ERROR:  40001");
    });
}

/// What a snapshot answers to `sql`, once a row that it shows has left the default partition, before `change`.
fn check_beside_default(change: &'static str, sql: &'static str, answer: &'static str) {
    with_two(1, async move |_, job, audit| {
        job.run(LEDGER).await;
        job.run("ALTER TABLE entry ADD ref text; CREATE UNIQUE INDEX ON entry (month, lower(ref));
            ALTER TABLE entry DROP CONSTRAINT entry_pkey, ADD PRIMARY KEY (month, cents);
            CREATE TABLE rest PARTITION OF entry DEFAULT; INSERT INTO rest VALUES (4, 1, 'a'), (4, 2, NULL)").await;
        audit.run(SNAPSHOT).await;
        job.run(&format!("DELETE FROM rest; {change}")).await;
        let got = audit.ask(sql).await;
        assert!(got.ends_with(answer), "{sql} gives {got}");
    });
}

#[test]
fn a_snapshot_does_not_show_a_key_of_the_default_partition_beside_its_own() {
    const SPLIT: &str = "CREATE TABLE apr PARTITION OF entry FOR VALUES IN (4)";
    for write in [
        "INSERT INTO entry VALUES (4, 1)",
        "INSERT INTO apr VALUES (4, 1)",
        "INSERT INTO entry VALUES (4, 3, 'A')",
        "INSERT INTO entry VALUES (4, 1) ON CONFLICT DO NOTHING",
        "INSERT INTO entry SELECT 4, generate_series(100, 2, -1)",
        "UPDATE entry SET month = 4, cents = 1 WHERE month = 1",
        "INSERT INTO apr VALUES (4, 3); UPDATE apr SET ref = 'a' WHERE (month, cents) = (4, 3)",
    ] {
        check_beside_default(SPLIT, write, "ERROR:  40001");
    }
    let other_keys = "INSERT INTO entry VALUES (4, 3, 'b'), (4, 4, NULL); SELECT count(*) FROM entry WHERE month = 4";
    check_beside_default(SPLIT, other_keys, "INSERT 0 2, 4, SELECT 1");
}

#[test]
fn a_snapshot_cannot_itself_take_rows_that_it_shows_from_the_default_partition() {
    check_beside_default("", "CREATE TABLE apr PARTITION OF entry FOR VALUES IN (4)", "40001");
    check_beside_default(
        "",
        "CREATE TABLE may PARTITION OF entry FOR VALUES IN (5)",
        "CREATE TABLE",
    );
}

#[test]
fn a_snapshot_does_not_fall_through_its_search_path() {
    for (first, removal) in [
        ("TABLE", "DROP TABLE tenant.rate"),
        ("TABLE", "ALTER TABLE tenant.rate RENAME TO last_rate"),
        ("VIEW", "DROP VIEW tenant.rate"),
    ] {
        // A plan that was made while the name was free must not serve the snapshot either.
        for is_prepared in [false, true] {
            with_two(1, async move |_, job, audit| {
                job.run(&format!(
                    "{LEDGER}; CREATE SCHEMA tenant; CREATE {first} rate AS SELECT 9"
                ))
                .await;
                audit.run("SET search_path = tenant, public; TABLE public.rate").await;
                if is_prepared {
                    audit.run("PREPARE rate AS TABLE rate; EXECUTE rate").await;
                }
                job.run(&format!("CREATE {first} tenant.rate AS SELECT 2")).await;
                audit.run(SNAPSHOT).await;
                job.run(removal).await;
                assert_eq!(audit.ask("TABLE public.rate").await, "9, SELECT 1");
                let read = if is_prepared { "EXECUTE rate" } else { "TABLE rate" };
                assert_eq!(audit.ask(read).await, "ERROR:  40001", "after {removal}");
                audit.run("ROLLBACK").await;
                audit.run(SNAPSHOT).await;
                assert_eq!(audit.ask(read).await, "9, SELECT 1");
            });
        }
    }
}

#[test]
fn a_snapshot_cannot_upsert_into_what_has_taken_a_tables_place() {
    const SWAP: &str =
        "ALTER TABLE opening RENAME TO former; COMMIT; ALTER TABLE mar RENAME TO opening";
    check_after(SWAP, "INSERT INTO opening VALUES (3) ON CONFLICT DO NOTHING", "ERROR:  40001");
    let upsert =
        "INSERT INTO opening VALUES (3) ON CONFLICT (month) DO UPDATE SET month = 3 RETURNING *";
    check_after(SWAP, upsert, "ERROR:  40001");
    check_after(SWAP, "INSERT INTO opening VALUES (4)", "INSERT 0 1");
}

#[test]
fn a_snapshot_cannot_read_what_has_taken_a_tables_place() {
    for swap in [
        "CREATE SCHEMA next; CREATE TABLE next.opening AS TABLE opening;
            ALTER SCHEMA public RENAME TO former; ALTER SCHEMA next RENAME TO public",
        "DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE opening (cents int)",
        "CREATE TABLE copy AS TABLE opening; DROP TABLE opening; CREATE VIEW opening AS TABLE copy",
        "DROP TABLE opening; COMMIT; CREATE TABLE opening (cents int)",
    ] {
        check_after(swap, "TABLE public.opening", "ERROR:  40001");
        check_after(swap, "TABLE opening", "ERROR:  40001");
    }
}

#[test]
fn a_plan_from_after_a_swap_does_not_serve_an_older_snapshot() {
    with_two(1, async |_, job, audit| {
        job.run("CREATE SCHEMA next; CREATE TABLE next.t (); CREATE TABLE t AS SELECT").await;
        audit.run(SNAPSHOT).await;
        job.run("ALTER SCHEMA public RENAME TO former; ALTER SCHEMA next RENAME TO public").await;
        job.run("CREATE FUNCTION n() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t'")
            .await;
        job.run("SELECT n()").await;
        assert_eq!(audit.ask("SELECT n()").await, "ERROR:  40001");
    });
}

#[test]
fn a_swap_spares_inserts_new_views_and_its_own_transaction() {
    const ANEW: &str = "DROP TABLE opening; COMMIT; CREATE TABLE opening (cents int)";
    check_after(ANEW, "INSERT INTO opening VALUES (1)", "INSERT 0 1");
    check_after("DROP VIEW books; CREATE VIEW books AS SELECT 7", "TABLE books", "7, SELECT 1");
    let own = "DROP TABLE opening; CREATE TABLE opening (); TABLE opening";
    check_after("CREATE SCHEMA other", own, "DROP TABLE, CREATE TABLE, SELECT 0");
}
