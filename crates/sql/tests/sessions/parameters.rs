//! The types of parameters and columns, which drivers rely on being exactly PostgreSQL's.
//!
//! In `parameters.txt`, each statement is followed by PostgreSQL 15's description of it.

use baton_sql::Request;

use crate::harness::{bytes, parse, with_session};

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
