//! The types of parameters and columns, which drivers rely on being exactly PostgreSQL's.
//!
//! In `parameters.txt`, each statement is followed by PostgreSQL 15's description of it.

use baton_sql::Request;

use crate::harness::{bind, bytes, execute, parse, with_session};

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

/// PostgreSQL refuses these with `42P08`.
#[test]
fn a_columns_domain_does_not_round_a_parameter_for_other_columns() {
    with_session(async |session| {
        session.run("CREATE DOMAIN cents numeric(12, 2)").await;
        session.run("CREATE TABLE fee (billed cents, exact numeric)").await;
        for sql in [
            "INSERT INTO fee VALUES ($1, $1::numeric)",
            "INSERT INTO fee VALUES ($1, $1), ($1, $1)",
            "UPDATE fee SET billed = $1, exact = $1::numeric",
            "UPDATE fee SET billed = $1, exact = $1",
        ] {
            session.send([
                parse("", sql),
                bind("", "", &["0.0049"]),
                execute("", 0),
                Request::Sync,
            ]);
            assert!(!session.answer().await.contains("ERROR"), "{sql}");
            assert_eq!(
                session.ask("SELECT DISTINCT * FROM fee").await,
                "0.00|0.0049, SELECT 1",
                "{sql}"
            );
        }
    });
}
