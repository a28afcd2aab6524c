//! Schema changes that leave a table's other users alone.

use crate::across_nodes::with_two;
use crate::harness::*;

const TABLE: &str = "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)";

async fn prepared(session: &mut Connection, sql: &str) -> String {
    session.send(pipeline(&[sql]));
    session.answer().await
}

#[test]
fn a_snapshot_does_without_an_index_that_is_newer() {
    for create in ["CREATE INDEX ON t (v)", "CREATE INDEX CONCURRENTLY ON t (v)"] {
        with_two(1, async move |nodes, a, old| {
            a.run(TABLE).await;
            old.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
            a.run("UPDATE t SET v = 2").await;
            a.run(create).await;
            // Each finds the other's plan for the same text in its node's cache.
            let mut new = nodes[1].connect().await;
            for _ in 0..2 {
                assert_eq!(prepared(&mut new, "SELECT v FROM t WHERE v < 9").await, "2, SELECT 1");
                assert_eq!(prepared(old, "SELECT v FROM t WHERE v < 9").await, "1, SELECT 1");
                assert!(
                    !prepared(old, "EXPLAIN SELECT FROM t WHERE v = 1").await.contains("t_v_idx")
                );
                assert!(
                    prepared(&mut new, "EXPLAIN SELECT FROM t WHERE v = 1")
                        .await
                        .contains("t_v_idx")
                );
            }
        });
    }
}

#[test]
fn an_old_snapshot_can_build_an_index_and_refer_to_it() {
    with_two(1, async |nodes, a, b| {
        a.run(TABLE).await;
        b.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        a.run("INSERT INTO t VALUES (2, 2)").await;
        b.run("CREATE UNIQUE INDEX ON t (v); CREATE TABLE u (v int REFERENCES t (v))").await;
        assert_eq!(b.ask("SELECT k FROM t WHERE v > 0").await, "1, SELECT 1");
        b.run("INSERT INTO u VALUES (1); COMMIT").await;
        assert_eq!(b.ask("SELECT k FROM t WHERE v > 1").await, "2, SELECT 1");
        assert_eq!(nodes[0].check_indexes().await, [""; 0]);
    });
}

#[test]
fn dropping_an_index_concurrently_waits_for_its_readers_and_holds_up_nobody() {
    with_two(1, async |nodes, a, reader| {
        a.run(TABLE).await;
        a.run("CREATE UNIQUE INDEX by_v ON t (v)").await;
        reader.run("BEGIN; DECLARE c CURSOR FOR SELECT k FROM t WHERE v = 1").await;
        a.start_waiting("DROP INDEX CONCURRENTLY by_v").await;
        let mut writer = nodes[2].connect().await;
        writer.run("SET lock_timeout = 100; UPDATE t SET v = 2").await;
        assert_eq!(reader.ask("FETCH ALL c; COMMIT").await, "1, FETCH 1, COMMIT");
        assert_eq!(a.answer().await, "DROP INDEX");
        writer.run("INSERT INTO t VALUES (2, 2)").await;
    });
}

#[test]
fn renaming_an_index_holds_up_nobody() {
    with_two(1, async |_, a, b| {
        a.run(TABLE).await;
        b.run("SET lock_timeout = 100; BEGIN; UPDATE t SET v = 2").await;
        a.run("SET lock_timeout = 100; BEGIN; ALTER INDEX t_pkey RENAME TO by_k").await;
        b.run("COMMIT; UPDATE t SET v = 3").await;
        a.run("COMMIT").await;
        b.run("INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT by_k DO NOTHING").await;
    });
}

/// A rewritten table refuses an older snapshot, which tells the two kinds of change apart.
#[test]
fn a_change_of_type_rewrites_only_if_values_may_change() {
    for (from, to, zone, rewrites) in [
        ("numeric(18,2)", "numeric(20,2)", "UTC", false),
        ("numeric(18,2)", "numeric(20,3)", "UTC", true),
        ("numeric(18,2)", "numeric(17,2)", "UTC", true),
        ("numeric", "numeric(20,2)", "UTC", true),
        ("timestamp(3)", "timestamp(6)", "UTC", false),
        ("timestamp", "timestamp(3)", "UTC", true),
        ("timestamp", "timestamptz", "Etc/UTC", false),
        ("timestamp", "timestamptz", "Europe/London", true),
        ("varchar(20)", "varchar(30) USING v::varchar(30)", "UTC", false),
        ("varchar(20)", "varchar(30) USING v::varchar(10)", "UTC", true),
        ("text", "varchar(30)", "UTC", true),
        ("int", "bigint", "UTC", false),
        ("int", "bigint USING k", "UTC", true),
    ] {
        with_two(1, async move |_, a, b| {
            a.run(&format!("CREATE TABLE t (k int, v {from}); INSERT INTO t VALUES (1)")).await;
            b.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
            a.run("UPDATE t SET k = 2").await;
            a.run(&format!("SET timezone = '{zone}'; ALTER TABLE t ALTER v TYPE {to}")).await;
            let expected = if rewrites { "ERROR:  40001" } else { "1, SELECT 1" };
            assert_eq!(b.ask("SELECT k FROM t").await, expected, "{from} to {to} in {zone}");
        });
    }
}

#[test]
fn a_label_is_added_beside_open_transactions_which_then_meet_it() {
    const NEW_LABEL: &str = "UPDATE pay SET state = 'held', past = '{new,held}'";
    let meet = |before: &'static str, waits: bool, sql: &'static str, expected: &'static str| {
        baton_simhost::run(1, async move {
            let cluster = Cluster::new();
            let (near, far) = (cluster.start_node(1).await, cluster.start_node(2).await);
            let (mut admin, mut writer) = (near.connect().await, near.connect().await);
            let mut open = far.connect().await;
            admin.run("CREATE TYPE state AS ENUM ('new')").await;
            admin
                .run("CREATE TABLE pay (id int PRIMARY KEY, state state, past state[], note text)")
                .await;
            admin.run("INSERT INTO pay VALUES (1, 'new')").await;
            open.run(before).await;
            if waits {
                writer.run("BEGIN; UPDATE pay SET note = ''").await;
                open.start_waiting(sql).await;
            }
            admin.run("SET lock_timeout = '1s'; ALTER TYPE state ADD VALUE 'held'").await;
            writer.run(&format!("{NEW_LABEL}; COMMIT")).await;
            let answer = if waits { open.answer().await } else { open.ask(sql).await };
            assert_eq!(answer, expected, "{sql}");
        });
    };
    meet("BEGIN; TABLE pay", false, "TABLE pay", "1|held|{new,held}|NULL, SELECT 1");
    let prepare = "BEGIN; PREPARE put(state) AS UPDATE pay SET state = $1; EXECUTE put('new'); COMMIT; BEGIN; TABLE pay";
    meet(prepare, false, "EXECUTE put('held')", "UPDATE 1");
    for (sql, expected) in [
        ("SELECT past FROM pay FOR UPDATE", "{new,held}, SELECT 1"),
        ("UPDATE pay SET note = state RETURNING note", "held, UPDATE 1"),
        ("UPDATE pay SET note = state WHERE id = 1 RETURNING note", "held, UPDATE 1"),
        ("DELETE FROM pay WHERE id = 1 RETURNING past", "{new,held}, DELETE 1"),
        (
            "INSERT INTO pay VALUES (1) ON CONFLICT (id) DO UPDATE SET note = pay.state RETURNING note",
            "held, INSERT 0 1",
        ),
    ] {
        meet("BEGIN", true, sql, expected);
    }
}

#[test]
fn an_index_of_the_whole_row_follows_columns_that_come_and_go() {
    with_two(1, async |nodes, a, _| {
        a.run(TABLE).await;
        a.run(
            "CREATE UNIQUE INDEX ON t (v) WHERE t IS NOT NULL; CREATE INDEX ON t ((t IS NOT NULL)); \
             CREATE INDEX ON t ((t.* IS NOT NULL))",
        )
        .await;
        let whole = "SELECT count(*) FROM t WHERE (t IS NOT NULL) = true";
        for (change, count) in [
            ("ALTER TABLE t ADD a int", 0),
            ("UPDATE t SET a = 1", 1),
            ("ALTER TABLE t ADD b int, ADD c serial", 0),
            ("ALTER TABLE t DROP b", 1),
            ("ALTER TABLE t ALTER a TYPE text USING NULL", 0),
        ] {
            a.run(change).await;
            assert_eq!(a.ask(whole).await, format!("{count}, SELECT 1"), "{change}");
            assert_eq!(nodes[0].check_indexes().await, [""; 0], "{change}");
        }
        a.run(
            "CREATE TABLE u (LIKE t INCLUDING INDEXES, d int); INSERT INTO u VALUES (1, 1, '', 1)",
        )
        .await;
        a.run("UPDATE u SET d = 1").await;
        assert_eq!(nodes[0].check_indexes().await, [""; 0]);
    });
}

#[test]
fn a_key_made_from_an_index_takes_no_other_constraints_name() {
    with_session(async |session| {
        session.run("CREATE TABLE t (v int CONSTRAINT rule CHECK (v > 0))").await;
        session.run("CREATE UNIQUE INDEX rule ON t (v)").await;
        assert_eq!(session.ask("ALTER TABLE t ADD UNIQUE USING INDEX rule").await, "ERROR:  42710");
    });
}

#[test]
fn a_column_that_a_dropped_key_has_rewritten_away_is_not_read_as_null() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int PRIMARY KEY, a int, b int)").await;
        let alter = "ALTER TABLE t DROP a, DROP k, ALTER b TYPE bigint USING a";
        assert_eq!(session.ask(alter).await, "ERROR:  0A000");
    });
}

#[test]
fn a_chain_of_dependents_of_any_length_is_dropped() {
    with_session(async |session| {
        session.run("SET client_min_messages = warning").await;
        // Made from the top down, no view is deep when it is made.
        session.run("CREATE VIEW v0 AS SELECT 1 AS n").await;
        for n in 1..=600 {
            let link = format!("CREATE OR REPLACE VIEW v{} AS TABLE v{n}", n - 1);
            session.run(&format!("CREATE VIEW v{n} AS SELECT 1 AS n; {link}")).await;
        }
        session.run("DROP VIEW v600 CASCADE").await;
        assert_eq!(session.ask("TABLE v0").await, "ERROR:  42P01");
        session.run("CREATE VIEW v0 AS SELECT 1").await;
        for n in 1..=20 {
            let column = format!("c oid GENERATED ALWAYS AS ('v{}'::regclass) STORED", n - 1);
            session
                .run(&format!("CREATE TABLE t{n} ({column}); CREATE VIEW v{n} AS TABLE t{n}"))
                .await;
        }
        session.run("DROP VIEW v0 CASCADE").await;
        assert_eq!(session.ask("TABLE v20").await, "ERROR:  42P01");
        assert_eq!(session.ask("SELECT c FROM t20").await, "ERROR:  42703");
    });
}

/// Each reading of the catalog takes a snapshot, and so a tick.
#[test]
fn a_drop_of_many_tables_does_not_read_the_catalog_for_each() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let mut session = node.connect().await;
        let names: Vec<_> = (0..200).map(|n| format!("t{n}")).collect();
        for name in &names {
            session.run(&format!("CREATE TABLE {name} (id serial PRIMARY KEY)")).await;
        }
        session
            .run("CREATE VIEW v AS TABLE t199; CREATE TABLE u (n int DEFAULT nextval('t9_id_seq'))")
            .await;
        let drop = format!("DROP TABLE {}", names.join(", "));
        assert_eq!(session.ask(&drop).await, "ERROR:  2BP01");
        let before = node.ticks();
        session.run(&format!("{drop} CASCADE")).await;
        let ticks = node.ticks() - before;
        assert!(ticks < 200, "{ticks} ticks");
        let left = "SELECT relname, (SELECT count(*) FROM pg_attrdef) FROM pg_class
            WHERE relnamespace = 'public'::regnamespace";
        assert_eq!(session.ask(left).await, "u|0, SELECT 1");
    });
}

/// A table's lock cell is never deleted, so a leaf that it had to itself stays.
#[baton_bugs::open_bug("dropped-table-leaves-a-lock-block", "leaves are left")]
#[test]
fn a_dropped_table_that_was_often_locked_leaves_no_block_behind() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let mut session = node.connect().await;
        let mut growth = async |locks| {
            let before = node.leaves().await;
            for _ in 0..60 {
                session.run("CREATE TABLE t ()").await;
                for _ in 0..locks {
                    session.run("BEGIN; LOCK t; COMMIT").await;
                }
                session.run("DROP TABLE t").await;
            }
            baton_host::sleep(std::time::Duration::from_secs(120)).await;
            node.leaves().await.saturating_sub(before)
        };
        assert!(growth(0).await < 20, "plain tables take room too");
        let left = growth(4).await;
        assert!(left < 20, "{left} leaves are left");
    });
}

#[test]
fn a_label_that_was_rolled_back_is_not_taken_for_the_next_in_its_place() {
    with_two(1, async |_, a, b| {
        a.run("CREATE TYPE state AS ENUM ('new')").await;
        a.run("BEGIN; SAVEPOINT s; ALTER TYPE state ADD VALUE 'paid'; ROLLBACK TO s").await;
        b.run("ALTER TYPE state ADD VALUE 'paid'").await;
        assert_eq!(a.ask("SELECT 'paid'::state").await, "paid, SELECT 1");
        a.run("ALTER TYPE state ADD VALUE 'held'; SAVEPOINT t; ROLLBACK TO t").await;
        assert_eq!(a.ask("SELECT 'held'::state").await, "ERROR:  55P04");
    });
}
