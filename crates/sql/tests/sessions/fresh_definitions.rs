//! Each statement of an open transaction obeys the DDL that was committed before it.

use baton_sql::Request::Sync;

use crate::across_nodes::with_two;
use crate::harness::*;

const ACCOUNTS: &str = "CREATE TABLE account (id int PRIMARY KEY, code int);
    INSERT INTO account VALUES (1, 10), (2, 20);
    CREATE TABLE entry (id int PRIMARY KEY, account int, code int);
    INSERT INTO entry VALUES (1, 1), (2, 2)";

#[test]
fn a_new_foreign_key_binds_a_transaction_that_has_locked_a_child() {
    with_two(1, async |_, admin, app| {
        admin.run(ACCOUNTS).await;
        app.run("BEGIN; SELECT FROM entry WHERE id = 2 FOR UPDATE").await;
        admin.run("ALTER TABLE entry ADD FOREIGN KEY (account) REFERENCES account").await;
        assert_eq!(app.ask("DELETE FROM account WHERE id = 1").await, "ERROR:  23503");
    });
}

#[test]
fn a_new_foreign_key_finds_its_index_in_a_transaction_that_has_locked_a_parent() {
    with_two(1, async |_, admin, app| {
        admin.run(ACCOUNTS).await;
        app.run("BEGIN; SELECT FROM account WHERE id = 2 FOR UPDATE").await;
        admin.run("CREATE UNIQUE INDEX ON account (code)").await;
        admin.run("ALTER TABLE entry ADD FOREIGN KEY (code) REFERENCES account (code)").await;
        assert_eq!(app.ask("INSERT INTO entry VALUES (3, 1, 10)").await, "INSERT 0 1");
    });
}

#[test]
fn a_foreign_key_that_is_added_during_a_wait_binds_the_rest_of_the_statement() {
    with_two(1, async |_, admin, app| {
        admin.run(ACCOUNTS).await;
        admin.run("BEGIN; ALTER TABLE entry ADD FOREIGN KEY (account) REFERENCES account").await;
        let sql = "WITH held AS (SELECT FROM entry FOR UPDATE) DELETE FROM account WHERE id = 1";
        app.start_waiting(sql).await;
        admin.run("COMMIT").await;
        assert_eq!(app.answer().await, "ERROR:  23503");
    });
}

#[test]
fn a_prepared_statement_in_a_block_sees_new_schemas_and_labels() {
    with_two(1, async |_, admin, app| {
        admin
            .run("CREATE TYPE state AS ENUM ('open'); CREATE SCHEMA live; CREATE SCHEMA next")
            .await;
        admin.run("CREATE TABLE live.t (id int); CREATE TABLE next.t (id int)").await;
        app.run("PREPARE put AS INSERT INTO live.t VALUES (1)").await;
        app.run("PREPARE label AS SELECT $1::text::state; BEGIN; EXECUTE put").await;
        admin.run("ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live").await;
        app.run("EXECUTE put").await;
        admin.run("ALTER TYPE state ADD VALUE 'held'").await;
        assert_eq!(app.ask("EXECUTE label('held'); COMMIT").await, "held, SELECT 1, COMMIT");
        assert_eq!(admin.ask("TABLE live.t; TABLE old.t").await, "1, SELECT 1, 1, SELECT 1");
    });
}

#[test]
fn a_right_that_is_revoked_is_lost_within_an_open_transaction() {
    for (grant, revoke) in [
        ("GRANT ALL ON pay TO app", "REVOKE ALL ON pay FROM app"),
        ("GRANT ALL ON pay TO payers; GRANT payers TO app", "REVOKE payers FROM app"),
        ("ALTER ROLE app SUPERUSER", "ALTER ROLE app NOSUPERUSER"),
    ] {
        for sql in ["SELECT FROM pay", "UPDATE pay SET sum = 1"] {
            with_two(1, async move |nodes, admin, _| {
                admin.run("CREATE TABLE pay (sum int); CREATE ROLE payers; CREATE USER app").await;
                admin.run(grant).await;
                let login = [("user", "app"), ("database", "baton")];
                let mut app = nodes[1].connect_with(&login).await.unwrap();
                app.run(&format!("PREPARE p AS {sql}; BEGIN; EXECUTE p")).await;
                admin.run(revoke).await;
                app.send([bind("", "p", &[]), execute("", 0), Sync]);
                assert_eq!(app.answer().await, "ERROR:  42501", "{revoke}: {sql}");
            });
        }
    }
}

#[test]
fn a_statement_that_waited_resolves_its_schema_again() {
    for sql in ["TRUNCATE live.log", "DROP TABLE live.log", "DELETE FROM log", "EXECUTE put"] {
        with_two(1, async move |_, job, other| {
            job.run("CREATE SCHEMA live; CREATE TABLE live.log AS SELECT 1 n").await;
            other.run("SET search_path = live; PREPARE put AS INSERT INTO log VALUES (9)").await;
            job.run("BEGIN; LOCK live.log; ALTER SCHEMA live RENAME TO archive").await;
            job.run("CREATE SCHEMA live; CREATE TABLE live.log (n int)").await;
            other.start_waiting(sql).await;
            job.run("COMMIT").await;
            assert!(!other.answer().await.contains("ERROR"), "{sql}");
            assert_eq!(job.ask("TABLE archive.log").await, "1, SELECT 1", "{sql}");
        });
    }
}

#[test]
fn a_statement_that_waited_finds_a_table_that_is_now_earlier_in_its_path() {
    with_two(1, async |_, job, other| {
        job.run("CREATE SCHEMA first; CREATE TABLE log AS SELECT 1 n").await;
        other.run("SET search_path = first, public").await;
        job.run("BEGIN; LOCK log; CREATE TABLE first.log (n int)").await;
        other.start_waiting("TRUNCATE log").await;
        job.run("COMMIT").await;
        assert_eq!(other.answer().await, "TRUNCATE TABLE");
        assert_eq!(job.ask("TABLE public.log").await, "1, SELECT 1");
    });
}

#[test]
fn a_plan_is_not_kept_if_a_schema_was_renamed_while_it_was_made() {
    with_two(1, async |_, job, other| {
        job.run("CREATE TYPE e AS ENUM (); CREATE SCHEMA live; CREATE TABLE gate (e e)").await;
        job.run("CREATE TABLE live.t AS SELECT 'old' v").await;
        job.run("BEGIN; LOCK gate").await;
        other.start_waiting("PREPARE p AS SELECT v FROM live.t LEFT JOIN gate ON true").await;
        job.run("ALTER SCHEMA live RENAME TO archive; CREATE SCHEMA live").await;
        job.run("CREATE TABLE live.t AS SELECT 'new' v; COMMIT").await;
        assert_eq!(other.answer().await, "PREPARE");
        assert_eq!(other.ask("EXECUTE p").await, "new, SELECT 1");
    });
}

#[test]
fn a_sequence_keeps_its_last_value_when_it_gets_another_counter() {
    for (begin, sql) in [
        ("BEGIN; TABLE s", "SELECT last_value FROM s"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT", "SELECT last_value FROM pg_sequences"),
        ("BEGIN; DECLARE c CURSOR FOR SELECT last_value FROM s", "FETCH c"),
    ] {
        with_two(1, async move |_, admin, reader| {
            admin.run("CREATE SEQUENCE s; SELECT setval('s', 500)").await;
            reader.run(begin).await;
            admin.run("ALTER SEQUENCE s CACHE 1000").await;
            baton_host::sleep(std::time::Duration::from_secs(2)).await;
            let answer = reader.ask(sql).await;
            assert!(answer.starts_with("500, "), "{sql}: {answer}");
        });
    }
}

#[test]
fn a_relations_name_means_what_it_does_now_whatever_the_snapshot() {
    with_two(1, async |_, admin, app| {
        admin.run("CREATE SEQUENCE invoice; CREATE SEQUENCE next START 1000").await;
        app.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM pg_class").await;
        admin
            .run("ALTER SEQUENCE invoice RENAME TO last; ALTER SEQUENCE next RENAME TO invoice")
            .await;
        admin.run("CREATE VIEW newer AS SELECT 1").await;
        let draws = "SELECT nextval('invoice'::regclass), nextval(to_regclass('invoice'))";
        assert_eq!(app.ask(draws).await, "1000|1001, SELECT 1");
        let newer = "SELECT 'newer'::regclass, pg_get_viewdef('newer'::regclass) IS NOT NULL";
        assert_eq!(app.ask(newer).await, "newer|t, SELECT 1");
        let listed = "SELECT relname FROM pg_class WHERE oid >= 16384 ORDER BY oid";
        assert_eq!(app.ask(listed).await, "invoice, next, SELECT 2");
    });
}

#[test]
fn a_cascade_that_waited_for_ddl_on_the_child_obeys_it() {
    let unique = "CREATE UNIQUE INDEX ON entry (code)";
    let key = "ALTER TABLE note ADD FOREIGN KEY (entry) REFERENCES entry";
    for (ddl, write, expected) in [
        (unique, "DELETE FROM account WHERE id = 1", "DELETE 1"),
        ("CREATE INDEX ON entry (account)", "UPDATE account SET id = 7 WHERE id = 1", "UPDATE 1"),
        (key, "DELETE FROM account WHERE id = 1", "ERROR:  23503"),
    ] {
        with_two(1, async move |nodes, admin, app| {
            let cascade = "REFERENCES account ON DELETE CASCADE ON UPDATE CASCADE";
            admin.run(&format!("{ACCOUNTS}; CREATE TABLE note AS SELECT 1 entry")).await;
            admin.run(&format!("ALTER TABLE entry ADD FOREIGN KEY (account) {cascade}")).await;
            admin.run(&format!("BEGIN; {ddl}")).await;
            app.start_waiting(write).await;
            admin.run("COMMIT").await;
            assert_eq!(app.answer().await, expected, "{ddl}");
            assert_eq!(nodes[0].check_indexes().await, [""; 0], "{ddl}");
        });
    }
}

#[test]
fn a_copy_of_a_table_has_the_index_that_was_added_since_it_was_first_read() {
    with_two(1, async |_, admin, app| {
        admin.run(ACCOUNTS).await;
        app.run("BEGIN; TABLE account").await;
        admin.run("CREATE UNIQUE INDEX ON account (code)").await;
        app.run("CREATE TABLE copy (LIKE account INCLUDING ALL)").await;
        assert_eq!(app.ask("INSERT INTO copy VALUES (1, 5), (2, 5)").await, "ERROR:  23505");
    });
}
