//! The extended protocol: statements, portals, pipelines and their errors.

use std::time::Duration;

use baton_sql::Request::{self, Sync};

use crate::harness::*;

#[test]
fn a_statement_is_described_and_runs_many_times() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k bigint PRIMARY KEY, v text)").await;
        let prepare = parse("put", "INSERT INTO t VALUES ($1, $2) RETURNING k");
        assert_eq!(
            session.exchange([prepare, Request::DescribeStatement(bytes("put")), Sync]).await,
            ["<ParseComplete>", "<parameters [20, 25]>", "<columns k:20>", "<ready>"]
        );
        session.send([
            bind("", "put", &["1", "a"]),
            execute("", 0),
            bind("", "put", &["2", "b"]),
            execute("", 0),
            Sync,
        ]);
        assert_eq!(session.answer().await, "1, INSERT 0 1, 2, INSERT 0 1");
        session.send([parse("put", "SELECT 1"), Sync]);
        assert_eq!(session.answer().await, "ERROR:  42P05");
        session.send([bind("", "put", &["1"]), Sync]);
        assert_eq!(session.answer().await, "ERROR:  08P01");
    });
}

#[test]
fn an_error_undoes_the_pipeline_and_skips_to_its_end() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int PRIMARY KEY)").await;
        session.send(pipeline(&[
            "INSERT INTO t VALUES (1)",
            "INSERT INTO t VALUES (1)",
            "INSERT INTO t VALUES (2)",
        ]));
        assert_eq!(session.answer().await, "INSERT 0 1, ERROR:  23505");
        assert_eq!(session.ask("SELECT count(*) FROM t").await, "0, SELECT 1");
        let lines = session.exchange(pipeline(&["BEGIN", "SELECT 1 / 0", "COMMIT"])).await;
        assert_eq!(lines.last().unwrap(), "<ready failed>");
        session.send(pipeline(&["SELECT 1"]));
        assert_eq!(session.answer().await, "ERROR:  25P02");
        session.send(pipeline(&["COMMIT"]));
        assert_eq!(session.answer().await, "ROLLBACK");
    });
}

#[test]
fn a_simple_query_is_one_transaction_unless_it_says_otherwise() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int PRIMARY KEY)").await;
        assert_eq!(
            session.ask("INSERT INTO t VALUES (1); SELECT 1 / 0").await,
            "INSERT 0 1, ERROR:  22012"
        );
        assert_eq!(session.ask("INSERT INTO t VALUES (1); SELEC").await, "ERROR:  42601");
        session
            .ask("BEGIN; INSERT INTO t VALUES (2); COMMIT; INSERT INTO t VALUES (3); SELECT 1 / 0")
            .await;
        assert_eq!(session.ask("TABLE t").await, "2, SELECT 1");
        assert_eq!(session.exchange([query(" ; ")]).await, ["<EmptyQuery>", "<ready>"]);
    });
}

#[test]
fn a_portal_is_read_in_pieces_until_its_transaction_ends() {
    with_session(async |session| {
        session.run("BEGIN").await;
        let first =
            [parse("", "SELECT generate_series(1, 3)"), bind("p", "", &[]), execute("p", 2), Sync];
        assert_eq!(
            session.exchange(first).await[2..],
            ["1", "2", "<PortalSuspended>", "<ready in block>"]
        );
        session.send([execute("p", 2), execute("p", 2), Sync]);
        assert_eq!(session.answer().await, "3, SELECT 1, SELECT 0");
        session.run("COMMIT").await;
        session.send([execute("p", 2), Sync]);
        assert_eq!(session.answer().await, "ERROR:  34000");
    });
}

#[test]
fn a_portal_that_returns_its_changes_counts_those_of_each_execute() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int); BEGIN").await;
        for (sql, verb) in [
            ("INSERT INTO t VALUES (1), (1), (1) RETURNING k", "INSERT 0"),
            ("UPDATE t SET k = k RETURNING k", "UPDATE"),
        ] {
            session.send([parse("", sql), bind("", "", &[])]);
            session.send([execute("", 2), execute("", 2), execute("", 2), Sync]);
            assert_eq!(session.answer().await, format!("1, 1, 1, {verb} 1, {verb} 0"));
        }
    });
}

#[test]
fn a_portal_that_changes_rows_runs_once_and_whole() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int)").await;
        let insert = parse("", "INSERT INTO t VALUES (1), (2), (3) RETURNING k");
        session.send([insert, bind("", "", &[]), execute("", 1), Sync]);
        assert_eq!(session.answer().await, "1");
        session.send([
            parse("", "DELETE FROM t"),
            bind("", "", &[]),
            execute("", 0),
            execute("", 0),
            Sync,
        ]);
        assert_eq!(session.answer().await, "DELETE 3, ERROR:  55000");
    });
}

#[test]
fn a_plan_follows_its_table_unless_its_result_would_change() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
        session
            .exchange([parse("key", "SELECT k FROM t"), parse("all", "SELECT * FROM t"), Sync])
            .await;
        let run = |name| [bind("", name, &[]), execute("", 0), Sync];
        session.run("BEGIN; DROP TABLE t; CREATE TABLE t (v text, k int); INSERT INTO t VALUES ('x', 2)").await;
        session.send(run("key"));
        assert_eq!(session.answer().await, "2, SELECT 1");
        session.run("ROLLBACK; ALTER TABLE t ADD v int").await;
        session.send(run("key"));
        assert_eq!(session.answer().await, "1, SELECT 1");
        session.send(run("all"));
        assert_eq!(session.answer().await, "ERROR:  0A000");
    });
}

#[test]
fn a_shared_plan_respects_each_sessions_path_zone_and_role() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        let (mut first, mut second) = (node.connect().await, node.connect().await);
        first.run("CREATE SCHEMA s; CREATE TABLE t AS SELECT 1; CREATE TABLE s.t AS SELECT 2; CREATE ROLE r").await;
        second.run("SET search_path = s; SET timezone = -2").await;
        let statements =
            ["SELECT * FROM t", "SELECT extract(epoch FROM '1970-01-01'::timestamptz)::int"];
        first.send(pipeline(&statements));
        assert_eq!(first.answer().await, "1, SELECT 1, 0, SELECT 1");
        second.send(pipeline(&statements));
        assert_eq!(second.answer().await, "2, SELECT 1, 7200, SELECT 1");
        first.send(pipeline(&[statements[0], "SET ROLE r", statements[0]]));
        assert_eq!(first.answer().await, "1, SELECT 1, SET, ERROR:  42501");
    });
}

#[test]
fn a_new_table_hides_one_that_a_plan_found_further_along_the_path() {
    with_session(async |session| {
        session.run("CREATE SCHEMA s; SET search_path = s, public").await;
        for (schema, answer) in [("public", "public, SELECT 1"), ("s", "s, SELECT 1")] {
            session.run(&format!("CREATE TABLE {schema}.t AS SELECT '{schema}'::text")).await;
            session.send(pipeline(&["TABLE t"]));
            assert_eq!(session.answer().await, answer);
        }
    });
}

#[test]
fn changed_settings_are_reported_and_so_is_their_rollback() {
    with_session(async |session| {
        let lines = session.exchange([query("BEGIN; SET application_name = app")]).await;
        assert_eq!(lines[2..], ["<application_name=app>", "<ready in block>"]);
        let lines = session.exchange([query("ROLLBACK")]).await;
        assert_eq!(lines, ["ROLLBACK", "<application_name=>", "<ready>"]);
    });
}

#[test]
fn timeouts_end_statements_and_idle_sessions() {
    with_session(async |session| {
        session
            .run("SET statement_timeout = 50; SET idle_in_transaction_session_timeout = '1s'")
            .await;
        assert_eq!(session.ask("SELECT pg_sleep(10)").await, "ERROR:  57014");
        baton_host::sleep(Duration::from_secs(2)).await;
        session.run("BEGIN").await;
        assert_eq!(session.answer().await, "FATAL:  25P03, <closed>");
    });
}

#[test]
fn the_unnamed_statement_outlasts_the_parse_of_a_named_one() {
    with_session(async |session| {
        session.send([
            parse("", "SELECT 1"),
            parse("other", "SELECT 2"),
            bind("", "", &[]),
            execute("", 0),
            Sync,
        ]);
        assert_eq!(session.answer().await, "1, SELECT 1");
    });
}

#[test]
fn a_commit_is_not_failed_by_an_earlier_statements_timeout() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int PRIMARY KEY REFERENCES t INITIALLY DEFERRED)").await;
        session.run("BEGIN ISOLATION LEVEL SERIALIZABLE; SET statement_timeout = 500").await;
        session.run("TABLE t; INSERT INTO t VALUES (1)").await;
        baton_host::sleep(Duration::from_secs(1)).await;
        assert_eq!(session.ask("COMMIT").await, "COMMIT");
    });
}

#[test]
fn a_password_is_not_shown_as_activity() {
    with_session(async |session| {
        let shown = session
            .ask("CREATE USER u PASSWORD 'secret'; SELECT query FROM pg_stat_activity")
            .await;
        assert_eq!(shown, "CREATE ROLE, -- it may hold a password, SELECT 1");
    });
}

#[test]
fn a_login_is_checked_and_its_options_become_defaults() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        node.connect().await.run("CREATE ROLE no_login").await;
        let refusal = async |given: &[(&str, &str)]| {
            node.connect_with(given).await.err().unwrap().state.to_string()
        };
        assert_eq!(refusal(&[("user", "no_login"), ("database", "baton")]).await, "28000");
        assert_eq!(refusal(&[("user", "baton"), ("database", "other")]).await, "3D000");
        assert_eq!(refusal(&[("user", "baton"), ("client_encoding", "LATIN1")]).await, "0A000");
        let options =
            [("user", "baton"), ("options", r"-c lock_timeout=5s --application-name=a\ b")];
        let mut session = node.connect_with(&options).await.unwrap();
        session.run("SET lock_timeout = 1; RESET ALL").await;
        assert_eq!(
            session.ask("SHOW lock_timeout; SHOW application_name").await,
            "5s, SHOW, a b, SHOW"
        );
    });
}

#[test]
fn what_is_not_implemented_is_refused_as_such() {
    with_session(async |session| {
        session.run("CREATE TABLE t (k int)").await;
        for sql in [
            "CREATE TABLE u () INHERITS (t)",
            "CREATE TABLE u (k int) PARTITION BY HASH (k)",
            "CREATE TABLE u (k int) INHERITS (t)",
            "CREATE TABLE u (k int UNIQUE DEFERRABLE)",
            "CREATE TABLE u (v text COLLATE \"de_DE\")",
            "CREATE TABLE u (k int, EXCLUDE (k WITH =))",
            "CREATE INDEX ON t USING gist (k)",
            "CREATE MATERIALIZED VIEW v AS SELECT 1",
            "CREATE VIEW v AS SELECT * FROM t WITH CHECK OPTION",
            "CREATE FUNCTION f() RETURNS int AS $$ int4pl; $$ LANGUAGE internal",
            "CREATE TYPE span AS RANGE (subtype = int)",
            "ALTER TABLE t ENABLE ALWAYS RULE r",
            "GRANT SELECT (tableoid) ON t TO public",
            "COPY t FROM '/etc/hostname'",
            "SET datestyle = german",
            "PREPARE TRANSACTION 'x'",
            "CLUSTER t",
        ] {
            assert_eq!(session.ask(sql).await, "ERROR:  0A000", "{sql}");
        }
    });
}

#[test]
fn the_clients_encoding_is_what_it_asked_for() {
    with_session(async |session| {
        for (asked, shown) in [("sql_ascii", "SQL_ASCII"), ("utf-8", "UTF8")] {
            let lines = session.exchange([query(&format!("SET NAMES '{asked}'"))]).await;
            assert_eq!(lines[1], format!("<client_encoding={shown}>"));
            let answer = session.ask("SELECT pg_client_encoding()").await;
            assert_eq!(answer, format!("{shown}, SELECT 1"));
        }
    });
}

#[test]
fn sessions_share_a_prepared_statement_that_the_cache_has_forgotten() {
    with_session(async |session| {
        let parsed = || baton_simhost::times_reached("plans: a statement is parsed");
        let filler = |n: usize| format!("SELECT {n} --{}", "x".repeat(10_000));
        session.exchange([parse("first", "SELECT 'kept'"), Request::Sync]).await;
        for n in 0..30 {
            session.exchange([parse("", &filler(n)), Request::Sync]).await;
        }
        let before = parsed();
        session.exchange([parse("", &filler(0)), Request::Sync]).await;
        assert_eq!(parsed(), before + 1, "the cache has been emptied");
        session.send([
            parse("second", "SELECT 'kept'"),
            bind("", "second", &[]),
            execute("", 0),
            Request::Sync,
        ]);
        assert_eq!(session.answer().await, "kept, SELECT 1");
        assert_eq!(parsed(), before + 1);
    });
}
