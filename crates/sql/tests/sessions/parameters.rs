//! The types of parameters and columns, which drivers rely on being exactly PostgreSQL's.
//!
//! In `parameters.txt`, each statement is followed by PostgreSQL 15's description of it.

use baton_sql::Request;

use crate::harness::{Connection, bind, bytes, execute, parse, with_session};

const TABLE: &str = "CREATE TABLE t (id bigint PRIMARY KEY, n numeric(6, 2), v varchar(5), \
                     c char(3), at timestamptz, j jsonb, a int[], k smallint)";

#[test]
fn statements_are_described_as_postgresql_does() {
    with_session(async |session| {
        session.run(TABLE).await;
        let lines: Vec<_> = include_str!("parameters.txt").lines().collect();
        for [statement, expected] in lines.as_chunks().0 {
            let describe =
                [parse("", statement), Request::DescribeStatement(bytes("")), Request::Sync];
            let mut replies = session.exchange(describe).await;
            replies.retain(|reply| reply != "<ParseComplete>" && reply != "<ready>");
            assert_eq!(replies.join(" "), expected.trim_start(), "{statement}");
        }
    });
}

#[test]
fn a_table_can_be_made_from_a_query_with_parameters() {
    with_session(async |session| {
        session.run("CREATE TABLE t AS SELECT generate_series(1, 5) AS id").await;
        for sql in [
            "CREATE TABLE made AS SELECT id, $2 AS note FROM t WHERE id > $1",
            "SELECT id, $2 AS note INTO made FROM t WHERE id > $1",
        ] {
            let describe = [parse("", sql), Request::DescribeStatement(bytes("")), Request::Sync];
            assert_eq!(
                session.exchange(describe).await[1..3],
                ["<parameters [23, 25]>", "<NoData>"]
            );
            for (after, tag, rows) in [("3", "SELECT 2", "4|x, 5|x"), ("4", "SELECT 1", "5|x")] {
                session.send([bind("", "", &[after, "x"]), execute("", 0), Request::Sync]);
                assert_eq!(session.answer().await, tag);
                session.send([parse("read", "TABLE made"), bind("", "read", &[]), execute("", 0)]);
                session.send([
                    parse("drop", "DROP TABLE made"),
                    bind("", "drop", &[]),
                    execute("", 0),
                ]);
                session.send(["read", "drop"].map(|name| Request::CloseStatement(bytes(name))));
                session.send([Request::Sync]);
                assert_eq!(session.answer().await, format!("{rows}, {tag}, DROP TABLE"));
            }
        }
        assert_eq!(session.ask("CREATE TABLE made AS SELECT $1::int").await, "ERROR:  42P02");
    });
}

/// pgJDBC sends `{? = call f(?)}` so, with a `void` for the result.
#[test]
fn a_void_parameter_is_no_argument() {
    with_session(async |session| {
        for sql in ["select * from upper($1, $2) as result", "select upper($1, $2)"] {
            let param_types = vec![2278, 1043];
            let parse = Request::Parse { statement: bytes(""), sql: bytes(sql), param_types };
            session.send([parse, bind("", "", &["null", "a"]), execute("", 0), Request::Sync]);
            assert_eq!(session.answer().await, "A, SELECT 1");
        }
    });
}

#[test]
fn a_sequence_may_be_given_by_its_oid() {
    with_session(async |session| {
        let oid = session.ask("CREATE SEQUENCE s; SELECT 's'::regclass::oid").await;
        let oid = oid.split(", ").nth(1).unwrap();
        let draw = parse("", "SELECT nextval($1)");
        session.send([draw, bind("", "", &[oid]), execute("", 0), Request::Sync]);
        assert_eq!(session.answer().await, "1, SELECT 1");
    });
}

#[test]
fn the_parameter_of_nextval_is_a_regclass() {
    with_session(async |session| {
        session.run("CREATE SEQUENCE s").await;
        let (draw, describe) =
            (parse("", "SELECT nextval($1)"), Request::DescribeStatement(bytes("")));
        assert!(session.exchange([draw, describe, Request::Sync]).await.concat().contains("2205"));
        session.send([bind("", "", &["public.s"]), execute("", 0), Request::Sync]);
        assert_eq!(session.answer().await, "1, SELECT 1");
    });
}

const FEES: &str = "CREATE DOMAIN cents numeric(12, 2); CREATE DOMAIN mills numeric(12, 3);
    CREATE FUNCTION pair(cents, numeric) RETURNS numeric LANGUAGE sql AS 'SELECT $1 + $2';
    CREATE TABLE fee (id serial PRIMARY KEY, billed cents, other cents, fine mills, exact numeric,
        rough real, parts numeric[]);
    INSERT INTO fee DEFAULT VALUES";

/// Runs the statement `p` for 1.0054, and returns its error or all the fees. It leaves them as they were.
async fn fees_after(session: &mut Connection, by_bind: bool) -> String {
    session.run("BEGIN").await;
    match by_bind {
        true => session.send([bind("", "p", &["1.0054"]), execute("", 0), Request::Sync]),
        false => session.send([Request::Query(bytes("EXECUTE p(1.0054)"))]),
    }
    let answer = session.answer().await;
    let all = "SELECT string_agg(concat_ws(' ', billed, other, fine, exact, rough, parts), '; ' \
               ORDER BY id) FROM fee";
    let fees = if answer.contains("ERROR") { answer } else { session.ask(all).await };
    session.run("ROLLBACK").await;
    fees.trim_end_matches(", SELECT 1").into()
}

/// In `shared_parameters.txt`, each statement is followed by what PostgreSQL 15 makes of it.
#[test]
fn a_parameter_has_one_value_on_every_route() {
    with_session(async |session| {
        session.run(FEES).await;
        let lines: Vec<_> = include_str!("shared_parameters.txt").lines().collect();
        let mut differences = Vec::new();
        for [sql, expected] in lines.as_chunks().0 {
            for by_parse in [false, true] {
                session.run("DEALLOCATE ALL").await;
                match by_parse {
                    true => session.send([parse("p", sql), Request::Sync]),
                    false => session.send([Request::Query(format!("PREPARE p AS {sql}").into())]),
                }
                let prepared = session.answer().await;
                let mut endings = Vec::from_iter(prepared.contains("ERROR").then_some(prepared));
                if endings.is_empty() {
                    for by_bind in [false, true] {
                        endings.push(fees_after(session, by_bind).await);
                        session
                            .run("ALTER TABLE fee ADD added int; ALTER TABLE fee DROP added")
                            .await;
                        endings.push(fees_after(session, by_bind).await);
                    }
                }
                if endings.iter().any(|it| it != expected.trim_start()) {
                    differences.push(format!("{sql}: {endings:?}, not {expected}"));
                }
            }
        }
        assert!(differences.is_empty(), "{}", differences.join("\n"));
    });
}

/// As in PostgreSQL, whichever way it is run first afterwards.
#[test]
fn a_migration_neither_gives_a_parameter_a_domain_nor_takes_it() {
    for (before, after, fees) in
        [("numeric", "cents", "1.01; 1.0054"), ("cents", "numeric", "1.01; 1.01")]
    {
        for by_bind in [false, true] {
            with_session(async move |session| {
                session.run(&format!("{FEES}; ALTER TABLE fee ALTER billed TYPE {before}")).await;
                let sql =
                    "WITH u AS (UPDATE fee SET billed = $1) INSERT INTO fee (exact) VALUES ($1)";
                session.exchange([parse("p", sql), Request::Sync]).await;
                session.run(&format!("ALTER TABLE fee ALTER billed TYPE {after}")).await;
                assert_eq!(fees_after(session, by_bind).await, fees, "{before} to {after}");
                assert_eq!(fees_after(session, !by_bind).await, fees, "{before} to {after}");
            });
        }
    }
}
