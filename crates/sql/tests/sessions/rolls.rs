//! What an earlier release stored by other rules, amid a roll and once the level is raised.

mod revised_branches;
mod unvetted_indexes;
mod way_back;

use std::time::Duration;

use baton_model::{Level, Levels};
use baton_simhost::Machine;

use crate::harness::{Cluster, Connection, Node, with_session};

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
        let old = start_before(Level::THIRD, &cluster).await;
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

        let new = join_with(Level::THIRD, &cluster).await;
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

/// A node of the release before `level` that has run `sql`, and one of that level's own that has joined
/// it since. [`end_roll`] then raises the cluster to that level.
pub async fn begin_roll_to(level: Level, cluster: &Cluster, sql: &str) -> (Node, Node) {
    let old = start_before(level, cluster).await;
    old.connect().await.run(sql).await;
    (old, join_with(level, cluster).await)
}

fn releases_ahead(level: Level) -> i32 {
    level.0 as i32 - Levels::SUPPORTED.newest.0 as i32
}

async fn start_before(level: Level, cluster: &Cluster) -> Node {
    cluster.storage().set_releases_ahead(releases_ahead(level));
    Machine::current().set_releases_ahead(releases_ahead(level) - 1);
    cluster.start_node(1).await
}

async fn join_with(level: Level, cluster: &Cluster) -> Node {
    Machine::current().set_releases_ahead(releases_ahead(level));
    cluster.start_node(2).await
}

/// Its end starts the checks of what release 0.8 stored.
pub async fn begin_roll(cluster: &Cluster, sql: &str) -> (Node, Node) {
    begin_roll_to(Level::THIRD, cluster, sql).await
}

/// Its end starts the checks of what release 0.7 stored.
pub async fn begin_first_roll(cluster: &Cluster, sql: &str) -> (Node, Node) {
    begin_roll_to(Level::SECOND, cluster, sql).await
}

pub const ROUNDED: &str = "CREATE DOMAIN cents AS numeric(9, 2);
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

pub async fn end_roll(cluster: &Cluster, old: Node) {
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
fn an_index_with_an_interval_that_is_now_read_otherwise_awaits_its_check() {
    baton_simhost::run(1, async {
        let setup = "CREATE TABLE t (d interval); CREATE INDEX odd ON t ((d + ':30'));
            CREATE INDEX plain ON t ((d + '0:45'))";
        let cluster = Cluster::new();
        let (old, new) = begin_first_roll(&cluster, setup).await;
        let mut session = new.connect().await;
        let lookup = |text| format!("EXPLAIN SELECT FROM t WHERE d + '{text}' = '1:00'");
        assert!(session.ask(&lookup("0:45")).await.contains("plain"));
        assert!(!session.ask(&lookup(":30")).await.contains("odd"));
        end_roll(&cluster, old).await;
        assert!(session.ask(&lookup(":30")).await.contains("odd"));
    });
}

#[test]
fn an_index_that_reads_text_by_a_template_awaits_its_check() {
    for call in ["to_date($1, 'IYYY-IW')", "to_number($1, '999PL')", "to_timestamp($1, 'DDD')"] {
        baton_simhost::run(1, async move {
            let setup = format!(
                "CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT {call}::text$$;
                CREATE TABLE t (s text); CREATE INDEX wrapped ON t (f(s))"
            );
            let cluster = Cluster::new();
            let (old, new) = begin_first_roll(&cluster, &setup).await;
            let mut session = new.connect().await;
            let lookup = "EXPLAIN SELECT FROM t WHERE f(s) = ''";
            assert!(!session.ask(lookup).await.contains("wrapped"), "{call}");
            end_roll(&cluster, old).await;
            assert!(session.ask(lookup).await.contains("wrapped"), "{call}");
        });
    }
}

#[test]
fn floats_that_the_c_library_stored_are_computed_anew() {
    baton_simhost::run(1, async {
        let setup = "CREATE TABLE t (x float8, y float8 GENERATED ALWAYS AS (exp(x)) STORED);
            INSERT INTO t SELECT n / 64.0 FROM generate_series(1, 500) n;
            CREATE TABLE misrounded (LIKE t INCLUDING GENERATED); INSERT INTO misrounded VALUES (556);
            CREATE UNIQUE INDEX by_log ON t (log(x)); CREATE UNIQUE INDEX ON misrounded (exp(x))";
        let cluster = Cluster::new();
        let (old, new) = begin_first_roll(&cluster, setup).await;
        let mut session = new.connect().await;
        end_roll(&cluster, old).await;
        let wrong = "SELECT count(*) FROM t, round(x::numeric, 50) n
            WHERE y <> exp(n)::float8 OR ln(x) <> ln(n)::float8 OR x ^ x <> (n ^ n)::float8
            OR abs(sinh(x) / ((exp(n) - exp(-n)) / 2) - 1) > 5e-16
            OR abs(cosh(x) / ((exp(n) + exp(-n)) / 2) - 1) > 5e-16
            OR abs(tanh(x) / (1 - 2 / (exp(2 * n) + 1)) - 1) > 5e-16 OR abs(log(x) - log(n)) > 3e-16";
        assert_eq!(session.ask(wrong).await, "0, SELECT 1");
        assert_eq!(session.ask("SELECT y = exp(556.0) FROM misrounded").await, "t, SELECT 1");
        assert!(session.ask("EXPLAIN SELECT FROM t WHERE log(x) = 0").await.contains("by_log"));
        assert_eq!(new.check_indexes().await, [""; 0]);
    });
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
        let (old, new) = begin_first_roll(&cluster, setup).await;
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
fn generated_keys_and_checks_are_compared_with_their_code_once_the_level_is_raised() {
    baton_simhost::run(1, async {
        let define = "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS";
        let setup = format!(
            "{ROUNDED}; {define} 'BEGIN RETURN $1::cents; END';
            CREATE FUNCTION counted(int) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT count(*) FROM t';
            CREATE TABLE checked (n int CHECK (f(n) = n)); INSERT INTO checked VALUES (2);
            CREATE TABLE agrees (n int, key int GENERATED ALWAYS AS (f(n)) STORED UNIQUE);
            CREATE TABLE clash (LIKE agrees INCLUDING GENERATED INCLUDING INDEXES);
            CREATE TABLE kept (n int, seen bigint GENERATED ALWAYS AS (counted(n)) STORED);
            INSERT INTO agrees VALUES (0); INSERT INTO clash VALUES (2), (3); INSERT INTO kept VALUES (1);
            DELETE FROM t; {define} 'BEGIN RETURN ($1 / 2)::cents; END'"
        );
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, &setup).await;
        end_roll(&cluster, old).await;
        let mut session = new.connect().await;
        for (query, answer) in [
            ("INSERT INTO agrees VALUES (0)", "ERROR:  23505"),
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
        let old = start_before(Level::THIRD, &cluster).await;
        let mut session = old.connect().await;
        let setup =
            "CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql SET lock_timeout = 5
                AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN $1::cents; END';
            CREATE UNIQUE INDEX ON t (f(n)); SELECT pg_advisory_lock(1)";
        session.run(&format!("{ROUNDED}; {setup}")).await;
        let _new = join_with(Level::THIRD, &cluster).await;
        session.run("INSERT INTO t VALUES (501)").await;
    });
}

#[test]
fn raising_the_level_keeps_the_generated_values_of_a_replaced_function() {
    baton_simhost::run(1, async {
        let define = "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS";
        // The first payment's float is computed anew if the C library misrounds it, as glibc does.
        let setup = format!(
            "{ROUNDED}; {define} 'SELECT $1';
            CREATE TABLE paid (n int, state text, fee int GENERATED ALWAYS AS (f(n)) STORED,
                size float8 GENERATED ALWAYS AS (exp(555 + n)) STORED);
            CREATE TABLE booked (n int, key int GENERATED ALWAYS AS (f(n)) STORED PRIMARY KEY);
            INSERT INTO paid VALUES (1), (2); INSERT INTO booked VALUES (1);
            {define} 'SELECT 10 * $1::cents'"
        );
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, &setup).await;
        end_roll(&cluster, old).await;
        let mut session = new.connect().await;
        for (query, answer) in [
            ("UPDATE paid SET state = 'done' WHERE n = 2", "UPDATE 1"),
            ("SELECT sum(fee), min(size) = exp(556.0) FROM paid", "3|t, SELECT 1"),
            ("SELECT key FROM booked", "1, SELECT 1"),
            ("INSERT INTO booked VALUES (1)", "ERROR:  55000"),
            ("REINDEX TABLE booked", "REINDEX"),
            ("INSERT INTO booked VALUES (2)", "INSERT 0 1"),
            ("SELECT sum(key) FROM booked", "21, SELECT 1"),
        ] {
            assert_eq!(session.ask(query).await, answer, "{query}");
        }
    });
}

/// Replacing the function stands in for a release that computes it differently, and leaves the same
/// catalog and rows.
#[baton_bugs::open_bug("finalize-overwrites-generated-values", "the old value stays")]
#[test]
fn a_value_that_the_last_release_generated_wrongly_is_computed_anew() {
    baton_simhost::run(1, async {
        let define =
            "CREATE OR REPLACE FUNCTION f(numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS";
        let setup = format!(
            "{ROUNDED}; {define} 'SELECT $1';
            CREATE TABLE paid (n numeric, fee numeric GENERATED ALWAYS AS (f(n)) STORED);
            INSERT INTO paid VALUES (1.234); {define} 'SELECT $1::cents'"
        );
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, &setup).await;
        end_roll(&cluster, old).await;
        let fee = new.connect().await.ask("SELECT fee FROM paid").await;
        assert_ne!(fee, "1.234, SELECT 1", "the old value stays");
    });
}

#[baton_bugs::open_bug("retype-changes-padding", "it counts trailing spaces")]
#[test]
fn a_check_with_no_literal_from_before_a_change_of_type_ignores_trailing_spaces_again() {
    let planted = Some("retype-writes-no-casts".to_owned());
    let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, async {
        let setup = "CREATE TABLE t (a char(6), b varchar, CHECK (a <> b)); ALTER TABLE t ALTER a TYPE varchar";
        let cluster = Cluster::new();
        let (old, new) = begin_first_roll(&cluster, setup).await;
        end_roll(&cluster, old).await;
        let answer = new.connect().await.ask("INSERT INTO t VALUES ('x ', 'x')").await;
        assert_ne!(answer, "INSERT 0 1", "it counts trailing spaces");
    });
}

#[baton_bugs::open_bug("retype-refuses-a-value-of-two-types", "ERROR:  0A000")]
#[test]
fn a_type_can_change_under_a_between_that_reads_it_as_two() {
    with_session(async |session| {
        session
            .run("CREATE TABLE t (v varchar, c char(6), x text, CHECK (v BETWEEN c AND x))")
            .await;
        assert_eq!(session.ask("ALTER TABLE t ALTER v TYPE text").await, "ALTER TABLE");
    });
}
