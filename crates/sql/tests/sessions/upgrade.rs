//! Clients are served while an upgrade checks the rows of an earlier release.

use std::time::Duration;

use baton_simhost::Machine;

use crate::harness::{Cluster, Connection, Node};

const ROWS: usize = 20_000;
const WIDEN: &str = "ALTER TABLE form ADD signed date";
const CODE: &str = "ALTER TABLE form ADD code int GENERATED ALWAYS AS (n) STORED";
const UNSIGNED: &str = "SELECT count(*) FROM form WHERE (form IS NOT NULL) = false AND n = 7";

/// Gives `story` a node that has just begun to serve a table whose index is yet to be checked. The planted
/// bug leaves the database as an earlier release would, and with `is_wrong` all its keys are.
fn during_upgrade(kind: &str, is_wrong: bool, story: impl AsyncFnOnce(&Cluster, Node) + 'static) {
    let index = format!("CREATE {kind} INDEX unsigned ON form (n, (form IS NOT NULL))");
    let mut steps = [WIDEN, &index];
    steps.rotate_left(is_wrong.into());
    during_upgrade_of(&steps, story);
}

/// The same, where the earlier release ran `steps` on the table.
fn during_upgrade_of(steps: &[&str], story: impl AsyncFnOnce(&Cluster, Node) + 'static) {
    let steps = Vec::from_iter(steps.iter().chain(&["CHECKPOINT"]).map(ToString::to_string));
    let planted = Some("stale-indexes".to_owned());
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async move {
        let cluster = Cluster::with_large_journal();
        let old = cluster.start_node(1).await;
        let mut session = old.connect().await;
        let rows = format!("SELECT n, repeat('x', 200) FROM generate_series(1, {ROWS}) n");
        session.run(&format!("CREATE TABLE form AS {rows}")).await;
        for step in &steps {
            session.run(step).await;
        }
        old.machine.kill();
        let node = cluster.start_node(1).await;
        let others = steps.iter().filter(|step| step.contains("INDEX ON later")).count();
        assert_eq!(node.engine.tables_to_upgrade(), 1 + others);
        story(&cluster, node).await;
    });
}

async fn uses_index(node: &Node) -> bool {
    node.connect().await.ask(&format!("EXPLAIN {UNSIGNED}")).await.contains("unsigned")
}

async fn assert_mended(node: &Node) {
    assert_eq!(node.check_indexes().await, [""; 0]);
    assert!(uses_index(node).await);
}

#[test]
fn readers_and_writers_go_on_while_a_plain_index_is_checked() {
    for is_wrong in [false, true] {
        during_upgrade("", is_wrong, async move |_, node| {
            let mut writer = node.connect().await;
            writer.run("BEGIN; INSERT INTO form VALUES (7)").await;
            assert!(!uses_index(&node).await);
            assert_eq!(writer.ask(UNSIGNED).await, "2, SELECT 1");
            // Only a rebuild waits for the writer.
            baton_host::sleep(Duration::from_secs(5)).await;
            assert_eq!(uses_index(&node).await, !is_wrong);
            writer.run("DELETE FROM form WHERE n = 8; COMMIT").await;
            assert_mended(&node).await;
            assert_eq!(writer.ask(UNSIGNED).await, "2, SELECT 1");
        });
    }
}

#[test]
fn a_unique_index_lets_no_duplicate_in_while_it_is_checked() {
    during_upgrade("UNIQUE", true, async |_, node| {
        let mut session = node.connect().await;
        assert_eq!(session.ask("BEGIN; SELECT n FROM form LIMIT 1").await, "BEGIN, 1, SELECT 1");
        assert!(!uses_index(&node).await);
        assert_eq!(session.ask("INSERT INTO form VALUES (7)").await, "ERROR:  23505");
        session.run("ROLLBACK; INSERT INTO form VALUES (0)").await;
        assert_mended(&node).await;
    });
}

#[test]
fn a_writer_that_waits_can_time_out_and_the_check_outlasts_its_node() {
    during_upgrade("UNIQUE", true, async |cluster, node| {
        let mut session = node.connect().await;
        session.run("SET statement_timeout = 5").await;
        assert_eq!(session.ask("INSERT INTO form VALUES (7)").await, "ERROR:  57014");
        node.machine.kill();
        let node = cluster.start_node(1).await;
        assert_eq!(node.engine.tables_to_upgrade(), 1);
        assert_eq!(node.connect().await.ask("INSERT INTO form VALUES (7)").await, "ERROR:  23505");
        assert_mended(&node).await;
    });
}

/// The planted bug leaves the column's old rows without their values.
#[test]
fn a_unique_generated_column_lets_no_duplicate_in_while_it_is_computed_anew() {
    for indexes in [
        "CREATE UNIQUE INDEX ON form (code)",
        "CREATE UNIQUE INDEX ON form (abs(code))",
        "CREATE UNIQUE INDEX ON form (code); CREATE INDEX ON form (abs(n))",
    ] {
        during_upgrade_of(&[CODE, indexes], async |_, node| {
            let (mut writer, mut locker) = futures::join!(node.connect(), node.connect());
            let repeat = format!("INSERT INTO form VALUES ({ROWS})");
            let lock_first = async {
                locker.run(&format!("BEGIN; SELECT FROM form WHERE n = {ROWS} FOR UPDATE")).await;
                locker.ask(&repeat).await
            };
            let answers = futures::join!(writer.ask(&repeat), lock_first);
            assert_eq!(<[_; 2]>::from(answers), ["ERROR:  23505"; 2]);
            assert_eq!(node.check_indexes().await, [""; 0]);
        });
    }
}

/// Each row's entry is the one that it should get once it is signed.
#[test]
fn a_stale_entry_of_a_plain_index_refuses_no_write() {
    let index = "CREATE INDEX ON form (n, (form IS NOT NULL))";
    during_upgrade_of(&["ALTER TABLE form ADD PRIMARY KEY (n)", index, WIDEN], async |_, node| {
        let mut writer = node.connect().await;
        for write in [
            "BEGIN; DELETE FROM form WHERE n <= 1000",
            "UPDATE form SET signed = '2020-01-01' WHERE n = 1001",
            "INSERT INTO form VALUES (1, '', '2020-01-01')",
            "INSERT INTO form SELECT n, '', '2020-01-01' FROM generate_series(2, 1000) n",
            "COMMIT",
        ] {
            writer.run(write).await;
        }
        assert_eq!(node.check_indexes().await, [""; 0]);
        let signed = "SELECT count(*) FROM form WHERE form IS NOT NULL";
        assert_eq!(writer.ask(signed).await, "1001, SELECT 1");
    });
}

#[test]
fn a_unique_index_keeps_its_meaning_through_ddl_and_the_death_of_its_checker() {
    let changes = [
        "REINDEX TABLE form",
        "REINDEX INDEX CONCURRENTLY unsigned",
        "ALTER TABLE form ALTER n TYPE bigint",
        "CREATE INDEX CONCURRENTLY ON form (signed)",
    ];
    for (change, delay) in changes.into_iter().zip([0, 10, 50, 200]) {
        during_upgrade("UNIQUE", true, async move |cluster, first| {
            let others = futures::future::join_all([2, 3].map(|id| cluster.start_node(id))).await;
            let write = async |node: &Node| {
                let mut session = node.connect().await;
                for n in (1..=ROWS).step_by(500) {
                    let repeat = format!("INSERT INTO form VALUES ({n})");
                    assert_eq!(session.ask(&repeat).await, "ERROR:  23505", "{change}");
                    baton_host::sleep(Duration::from_millis(20)).await;
                }
            };
            let alter = async { others[0].connect().await.run(change).await };
            let crash = async {
                baton_host::sleep(Duration::from_millis(delay)).await;
                first.machine.kill();
            };
            futures::join!(write(&others[0]), write(&others[1]), alter, crash);
            assert_mended(&others[1]).await;
        });
    }
}

/// The check refuses the seventh row its value, so all the old rows stay without theirs.
#[test]
fn a_unique_generated_column_that_stays_stale_takes_no_new_key_until_its_owner_has_mended_it() {
    let refusal = "ALTER TABLE form ADD CONSTRAINT unlucky CHECK (code <> 7) NOT VALID";
    let steps = [CODE, "CREATE UNIQUE INDEX ON form (code)", refusal];
    during_upgrade_of(&steps, async |_, node| {
        node.await_upgrade().await;
        let mut session = node.connect().await;
        for write in [
            "INSERT INTO form VALUES (1)",
            "INSERT INTO form VALUES (1) ON CONFLICT (code) DO NOTHING",
            "INSERT INTO form SELECT generate_series(100, 2000)",
            "UPDATE form SET n = 1 WHERE n = 2",
            "REINDEX TABLE form",
            "CREATE UNIQUE INDEX ON form (abs(code))",
            "ALTER TABLE form ADD UNIQUE (code)",
        ] {
            assert_eq!(session.ask(write).await, "ERROR:  55000", "{write}");
        }
        session.run("UPDATE form SET repeat = '' WHERE n = 3").await;
        session.run("DELETE FROM form WHERE n = 7; UPDATE form SET code = DEFAULT").await;
        session.run("REINDEX TABLE form").await;
        assert_eq!(session.ask("INSERT INTO form VALUES (1)").await, "ERROR:  23505");
        session.run("INSERT INTO form VALUES (0)").await;
        assert_eq!(node.check_indexes().await, [""; 0]);
    });
}

#[test]
fn a_stale_column_that_is_no_key_refuses_no_write() {
    let key =
        "ALTER TABLE form ADD late int GENERATED ALWAYS AS (CASE WHEN n < 0 THEN n END) STORED";
    let refusal = "ALTER TABLE form ADD CHECK (code <> 7) NOT VALID";
    let steps = [CODE, key, "CREATE UNIQUE INDEX ON form (late)", refusal];
    during_upgrade_of(&steps, async |_, node| {
        let mut session = node.connect().await;
        session.run("INSERT INTO form VALUES (-1)").await;
        assert_eq!(session.ask("INSERT INTO form VALUES (-1)").await, "ERROR:  23505");
    });
}

/// The check of the last row of `form` needs that of `kind`. It has yet to begin on `later`.
#[test]
fn a_writer_that_has_locked_what_the_check_needs_is_the_victim_of_that_deadlock() {
    let others = "CREATE TABLE kind AS SELECT 1 id; ALTER TABLE kind ADD PRIMARY KEY (id);
        ALTER TABLE form ADD kind int GENERATED ALWAYS AS (nullif(n / 20000, 0)) STORED;
        ALTER TABLE form ADD FOREIGN KEY (kind) REFERENCES kind;
        CREATE UNIQUE INDEX ON form (code); CREATE TABLE later AS SELECT 1 n";
    let later = CODE.replace("form", "later") + "; CREATE UNIQUE INDEX ON later (code)";
    for (table, delay) in [("form", 0), ("form", 5), ("later", 0), ("later", 5)] {
        during_upgrade_of(&[CODE, others, &later], async move |_, node| {
            let mut session = node.connect().await;
            session.run("SET statement_timeout = '30s'").await;
            session.run("BEGIN; SELECT FROM kind FOR UPDATE").await;
            baton_host::sleep(Duration::from_secs(delay)).await;
            let repeat = format!("INSERT INTO {table} VALUES (1)");
            assert_eq!(session.ask(&repeat).await, "ERROR:  40P01", "{table}");
            session.run("ROLLBACK").await;
            assert_eq!(session.ask(&repeat).await, "ERROR:  23505");
            assert_eq!(node.check_indexes().await, [""; 0]);
        });
    }
}

#[test]
fn generated_values_are_computed_anew_under_the_databases_settings() {
    let steps = [
        "ALTER DATABASE baton SET timezone = 'Asia/Tokyo'",
        "CREATE FUNCTION zone(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN current_setting('timezone'); END $$",
        "ALTER TABLE form ADD zone text GENERATED ALWAYS AS (zone(n)) STORED",
    ];
    during_upgrade_of(&steps, async |_, node| {
        node.await_upgrade().await;
        let zones = node.connect().await.ask("SELECT DISTINCT zone FROM form").await;
        assert_eq!(zones, "Asia/Tokyo, SELECT 1");
    });
}

#[test]
fn the_count_of_tables_falls_as_each_is_checked() {
    let steps = [1, 2, 3].map(|n| {
        format!("CREATE TABLE later{n} AS TABLE form; CREATE UNIQUE INDEX ON later{n} (abs(n))")
    });
    let own = "CREATE UNIQUE INDEX ON form (abs(n))";
    during_upgrade_of(&[own, &steps[0], &steps[1], &steps[2]], async |_, node| {
        let mut seen = std::collections::BTreeSet::new();
        while !seen.contains(&0) {
            seen.insert(node.engine.tables_to_upgrade());
            baton_host::sleep(Duration::from_micros(100)).await;
        }
        assert_eq!(Vec::from_iter(seen), [0, 1, 2, 3, 4]);
    });
}

/// Replacing the function stands in for a release that computes it differently.
#[test]
fn an_index_on_code_that_has_changed_its_meaning_is_not_read_until_the_level_is_raised() {
    baton_simhost::run(1, async {
        let define = |name: &str, ty: &str, step: u8| {
            let head = format!("CREATE OR REPLACE FUNCTION {name}(int) RETURNS int IMMUTABLE");
            format!("{head} LANGUAGE sql AS 'SELECT ($1 + {step})::{ty}'")
        };
        let reads = async |session: &mut Connection, key: &str| {
            let plan = session.ask(&format!("EXPLAIN SELECT n FROM t WHERE {key}(n) = 7")).await;
            plan.contains(&format!("by_{key}"))
        };
        let cluster = Cluster::new();
        Machine::current().set_releases_ahead(-1);
        let old = cluster.start_node(1).await;
        old.connect().await.run("CREATE DATABASE other").await;
        let mut session = old.connect_to("other").await;
        session.run("CREATE DOMAIN cents AS numeric(9, 2)").await;
        session.run("CREATE TABLE t AS SELECT generate_series(1, 500) n").await;
        for (name, ty) in [("changed", "cents"), ("same", "cents"), ("plain", "int")] {
            session.run(&define(name, ty, 0)).await;
        }
        let relay =
            "CREATE FUNCTION relay(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT changed($1)'";
        session.run(relay).await;
        for (key, kind) in [("relay", ""), ("changed", "UNIQUE"), ("same", "UNIQUE"), ("plain", "")]
        {
            session.run(&format!("CREATE {kind} INDEX by_{key} ON t ({key}(n))")).await;
            assert!(reads(&mut session, key).await, "{key}");
        }
        session.run(&define("changed", "cents", 1)).await;

        Machine::current().set_releases_ahead(0);
        let new = cluster.start_node(2).await;
        for (key, is_read) in
            [("relay", false), ("changed", false), ("same", false), ("plain", true)]
        {
            assert_eq!(reads(&mut session, key).await, is_read, "{key}");
        }
        assert_eq!(session.ask("INSERT INTO t VALUES (501)").await, "ERROR:  55000");

        old.machine.kill();
        cluster.finalize().await;
        baton_host::sleep(Duration::from_secs(10)).await;
        let mut session = new.connect_to("other").await;
        for key in ["relay", "changed"] {
            assert!(reads(&mut session, key).await, "{key}");
            assert_eq!(
                session.ask(&format!("SELECT n FROM t WHERE {key}(n) = 7")).await,
                "6, SELECT 1"
            );
        }
        session.run("INSERT INTO t VALUES (501)").await;
    });
}

/// A node of the earlier release that has run `sql`, and one of this release that has joined it since.
async fn begin_roll(cluster: &Cluster, sql: &str) -> (Node, Node) {
    Machine::current().set_releases_ahead(-1);
    let old = cluster.start_node(1).await;
    old.connect().await.run(sql).await;
    Machine::current().set_releases_ahead(0);
    (old, cluster.start_node(2).await)
}

const ROUNDED: &str = "CREATE DOMAIN cents AS numeric(9, 2);
    CREATE FUNCTION rounded(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::cents; END';
    CREATE TABLE t AS SELECT generate_series(1, 500) n";

#[test]
fn a_unique_index_whose_code_needs_its_schema_on_the_path_takes_keys_throughout_a_roll() {
    baton_simhost::run(1, async {
        let (cluster, path) = (Cluster::new(), "SET search_path = app");
        let index = "CREATE UNIQUE INDEX ON t (rounded(n))";
        let (old, new) =
            begin_roll(&cluster, &format!("CREATE SCHEMA app; {path}; {ROUNDED}; {index}")).await;
        let mut session = new.connect().await;
        session.run(&format!("{path}; INSERT INTO t VALUES (501)")).await;
        old.machine.kill();
        cluster.finalize().await;
        baton_host::sleep(Duration::from_secs(10)).await;
        session.run("INSERT INTO t VALUES (502)").await;
        assert_eq!(session.ask("INSERT INTO t VALUES (501)").await, "ERROR:  23505");
    });
}

#[test]
fn a_node_that_starts_amid_the_check_of_code_leaves_no_index_in_doubt() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let rest = "CREATE INDEX first ON t (rounded(n)); CREATE TABLE u (n int); CREATE INDEX ON u (rounded(n))";
        let (old, new) = begin_roll(&cluster, &format!("{ROUNDED}; {rest}")).await;
        let (mut session, mut holder) = futures::join!(new.connect(), new.connect());
        let mut is_read_soon = async || {
            baton_host::sleep(Duration::from_secs(10)).await;
            session.ask("EXPLAIN SELECT n FROM t WHERE rounded(n) = 7").await.contains("first")
        };
        holder.run("BEGIN; LOCK u IN SHARE MODE").await;
        old.machine.kill();
        cluster.finalize().await;
        assert!(is_read_soon().await);
        let release = async {
            baton_host::sleep(Duration::from_secs(5)).await;
            holder.run("COMMIT").await;
        };
        let _late = futures::join!(cluster.start_node(3), release);
        assert!(is_read_soon().await);
    });
}

#[test]
fn an_index_that_is_built_amid_a_roll_is_not_read_until_the_level_is_raised() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, ROUNDED).await;
        let (mut earlier, mut session) = futures::join!(old.connect(), new.connect());
        let is_read = async |session: &mut Connection| {
            assert_eq!(session.ask("SELECT n FROM t WHERE rounded(n) = 7").await, "7, SELECT 1");
            session.ask("EXPLAIN SELECT n FROM t WHERE rounded(n) = 7").await.contains("late")
        };
        for build in [
            "CREATE INDEX late ON t (rounded(n))",
            "REINDEX TABLE t",
            "CREATE UNIQUE INDEX CONCURRENTLY later ON t (rounded(n))",
            "REINDEX INDEX CONCURRENTLY later",
        ] {
            session.run(build).await;
            assert!(!is_read(&mut earlier).await && !is_read(&mut session).await, "{build}");
        }
        earlier.run("CREATE INDEX latest ON t (rounded(n))").await;
        baton_host::sleep(Duration::from_secs(2)).await;
        assert!(!is_read(&mut earlier).await);
        session.run("INSERT INTO t VALUES (501)").await;
        assert_eq!(earlier.ask("INSERT INTO t VALUES (501)").await, "ERROR:  23505");
        end_roll(&cluster, old).await;
        session.run("DROP INDEX late, latest").await;
        assert!(is_read(&mut session).await);
    });
}

async fn end_roll(cluster: &Cluster, old: Node) {
    old.machine.kill();
    cluster.finalize().await;
    baton_host::sleep(Duration::from_secs(10)).await;
}

/// Replacing the function stands in for a change that nothing in its text gives away.
#[test]
fn every_index_on_code_is_checked_once_the_level_is_raised() {
    baton_simhost::run(1, async {
        let define = "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS";
        let setup = format!(
            "{ROUNDED}; {define} 'BEGIN RETURN $1; END'; CREATE UNIQUE INDEX ON t (f(n));
            {define} 'BEGIN RETURN -$1; END'"
        );
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, &setup).await;
        end_roll(&cluster, old).await;
        assert_eq!(new.connect().await.ask("INSERT INTO t VALUES (7)").await, "ERROR:  23505");
    });
}

#[test]
fn floats_come_from_the_c_library_amid_a_roll_and_are_correctly_rounded_after_it() {
    baton_simhost::run(1, async {
        let setup = "CREATE TABLE t (x float8, y float8 GENERATED ALWAYS AS (sinh(x)) STORED);
            INSERT INTO t SELECT n / 64.0 FROM generate_series(1, 500) n;
            CREATE UNIQUE INDEX by_log ON t (log(x))";
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, setup).await;
        let mut session = new.connect().await;
        for x in (1..50).map(|n| f64::from(n) / 8.0) {
            let is_same = format!("SELECT sinh({x}) = {}", std::hint::black_box(x).sinh());
            assert_eq!(session.ask(&is_same).await, "t, SELECT 1");
        }
        end_roll(&cluster, old).await;
        let wrong = "SELECT count(*) FROM t, round(x::numeric, 50) n
            WHERE y <> ((exp(n) - exp(-n)) / 2)::float8 OR cosh(x) <> ((exp(n) + exp(-n)) / 2)::float8
            OR exp(x) <> exp(n)::float8 OR ln(x) <> ln(n)::float8 OR log(x) <> log(n)::float8
            OR x ^ x <> (n ^ n)::float8";
        assert_eq!(session.ask(wrong).await, "0, SELECT 1");
        assert!(session.ask("EXPLAIN SELECT FROM t WHERE log(x) = 0").await.contains("by_log"));
        assert_eq!(new.check_indexes().await, [""; 0]);
    });
}

/// The old rows store NULL. With the check, which refuses the seventh its value, they do so for good.
#[test]
fn no_statement_gets_an_earlier_releases_generated_value() {
    let policy = "CREATE ROLE clerk; GRANT SELECT ON form TO clerk; CREATE INDEX ON form (code);
        ALTER TABLE form ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON form USING (code < 4);
        CREATE VIEW codes AS SELECT code FROM form";
    for rule in ["SELECT", "ALTER TABLE form ADD CHECK (code <> 7) NOT VALID"] {
        during_upgrade_of(&[CODE, policy, rule], async move |_, node| {
            if rule != "SELECT" {
                node.await_upgrade().await;
            }
            let mut session = node.connect().await;
            for (query, answer) in [
                ("SELECT n, code FROM form WHERE code = 7", "7|7, SELECT 1"),
                ("SELECT max(code) FROM codes", "20000, SELECT 1"),
                ("SELECT (form).code FROM form WHERE n = 8", "8, SELECT 1"),
                (
                    "SELECT count(code) FROM (VALUES (0), (1)) v (n) LEFT JOIN form USING (n)",
                    "1, SELECT 1",
                ),
                ("SELECT code, count(*) FROM form WHERE n = 2 GROUP BY code", "2|1, SELECT 1"),
                ("UPDATE form SET repeat = code WHERE code = 9 RETURNING repeat", "9, UPDATE 1"),
                ("DELETE FROM form WHERE code = 10 RETURNING code", "10, DELETE 1"),
                ("SET ROLE clerk; SELECT count(*) FROM form", "SET, 3, SELECT 1"),
            ] {
                assert_eq!(session.ask(query).await, answer, "{query}");
            }
        });
    }
}

#[test]
fn the_check_names_values_that_exceed_their_domain() {
    let planted = Some("values-are-not-fitted".to_owned());
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async {
        let node = Cluster::new().start_node(1).await;
        let setup = "CREATE DOMAIN cents AS numeric(9, 2); CREATE TYPE item AS (amount cents);
            CREATE TABLE t (id int PRIMARY KEY, total cents, lines item[]);
            INSERT INTO t VALUES (1, 1.23, ARRAY[ROW(1.239)::item]), (2, 1.239, NULL), (3, NULL, '{}')";
        node.connect().await.run(setup).await;
        let problem = |(column, id)| {
            format!(
                "column {column} of table t exceeds its type's length or precision in 1 row: (id)=({id})"
            )
        };
        assert_eq!(node.check_indexes().await, [("total", 2), ("lines", 1)].map(problem));
    });
}

/// The planted bug changes a type as release 0.6 did.
#[test]
fn a_check_and_an_index_from_before_a_change_of_type_ignore_trailing_spaces_again() {
    let planted = Some("retype-writes-no-casts".to_owned());
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async {
        let setup =
            "CREATE TABLE t (n int, old char(6), note varchar CHECK (note NOT IN ('a', 'b')),
                CHECK (old NOT IN ('void', 'held') OR note IN ('x', 'y')));
            CREATE UNIQUE INDEX ON t (n) WHERE old IN ('open', 'due');
            ALTER TABLE t ALTER old TYPE varchar; ALTER TABLE t RENAME old TO state;
            INSERT INTO t VALUES (1, 'open ', '')";
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, setup).await;
        end_roll(&cluster, old).await;
        let mut session = new.connect().await;
        for (row, answer) in [
            ("2, 'void  ', 'x '", "ERROR:  23514"),
            ("1, 'due', ''", "ERROR:  23505"),
            ("3, 'paid', 'a '", "INSERT 0 1"),
        ] {
            assert_eq!(session.ask(&format!("INSERT INTO t VALUES ({row})")).await, answer);
        }
    });
}

/// Replacing the function stands in for a release that computes it differently.
#[test]
fn generated_values_and_checks_follow_their_code_once_the_level_is_raised() {
    baton_simhost::run(1, async {
        let define = "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS";
        let setup = format!(
            "{ROUNDED}; {define} 'BEGIN RETURN $1::cents; END';
            CREATE FUNCTION counted(int) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT count(*) FROM t';
            CREATE TABLE checked (n int CHECK (f(n) = n)); INSERT INTO checked VALUES (2);
            CREATE TABLE mended (n int, key int GENERATED ALWAYS AS (f(n)) STORED UNIQUE);
            CREATE TABLE clash (LIKE mended INCLUDING GENERATED INCLUDING INDEXES);
            CREATE TABLE kept (n int, seen bigint GENERATED ALWAYS AS (counted(n)) STORED);
            INSERT INTO mended VALUES (2), (10); INSERT INTO clash VALUES (2), (3); INSERT INTO kept VALUES (1);
            DELETE FROM t; {define} 'BEGIN RETURN ($1 / 2)::cents; END'"
        );
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, &setup).await;
        end_roll(&cluster, old).await;
        let mut session = new.connect().await;
        for (query, answer) in [
            ("INSERT INTO mended VALUES (10)", "ERROR:  23505"),
            ("INSERT INTO clash VALUES (2)", "ERROR:  55000"),
            ("SELECT seen FROM kept", "500, SELECT 1"),
            (
                "SELECT conname FROM pg_constraint WHERE NOT convalidated",
                "checked_n_check, SELECT 1",
            ),
        ] {
            assert_eq!(session.ask(query).await, answer, "{query}");
        }
    });
}

/// The comparison's wait for a lock stands in for an outage.
#[test]
fn a_unique_index_that_cannot_be_compared_amid_a_roll_goes_on_taking_keys() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        Machine::current().set_releases_ahead(-1);
        let old = cluster.start_node(1).await;
        let mut session = old.connect().await;
        let setup =
            "CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql SET lock_timeout = 5
                AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN $1::cents; END';
            CREATE UNIQUE INDEX ON t (f(n)); SELECT pg_advisory_lock(1)";
        session.run(&format!("{ROUNDED}; {setup}")).await;
        Machine::current().set_releases_ahead(0);
        let _new = cluster.start_node(2).await;
        session.run("INSERT INTO t VALUES (501)").await;
    });
}
