//! What the parser says of text that it refuses. `crates/sql/tests/scripts/syntax.sql` covers what
//! text means.

use baton_values::{SqlError, SqlState};

fn error(sql: &str) -> SqlError {
    baton_syntax::parse(sql).expect_err(&sql[..sql.floor_char_boundary(80)])
}

/// The messages and positions are those of PostgreSQL 15.
#[test]
fn a_syntax_error_says_where_it_is_in_characters() {
    for (sql, position, message) in [
        ("SELECT 1 +", 11, "syntax error at end of input"),
        ("SELECT 'é';\nSELEC 1", 13, "syntax error at or near \"SELEC\""),
        ("SELECT 1 < 2 = true", 14, "syntax error at or near \"=\""),
        ("INSERT INTO t VALUES (1,)", 25, "syntax error at or near \")\""),
        ("CREATE TABLE t (a int, Select int)", 24, "syntax error at or near \"Select\""),
        ("SELECT 'abc", 8, "unterminated quoted string at or near \"'abc\""),
        ("SELECT 1 /* /* */", 10, "unterminated /* comment at or near \"/* /* */\""),
        ("SELECT $a$b$A$", 8, "unterminated dollar-quoted string at or near \"$a$b$A$\""),
    ] {
        let error = error(sql);
        let found = (error.state, error.position, &*error.message);
        assert_eq!(found, (SqlState::SYNTAX_ERROR, Some(position), message), "{sql}");
    }
}

#[test]
fn what_only_postgresql_has_is_refused_by_its_name() {
    for (sql, feature) in [
        ("WITH c AS (SELECT) MERGE INTO t USING c ON true WHEN MATCHED THEN DELETE", "MERGE"),
        ("SELECT a FROM t GROUP BY a, ROLLUP (b)", "ROLLUP"),
        ("SELECT FROM t x TABLESAMPLE system (1)", "TABLESAMPLE"),
        ("SELECT FROM ROWS FROM (f(), g())", "ROWS FROM"),
        ("SELECT xmlelement(NAME a)", "XMLELEMENT"),
        ("SELECT f() OVER (ROWS CURRENT ROW EXCLUDE TIES)", "EXCLUDE in a window frame"),
        (
            "WITH RECURSIVE c AS (SELECT) CYCLE a SET b USING p TABLE c",
            "CYCLE in a recursive query",
        ),
        ("UPDATE t SET a = 1 WHERE CURRENT OF c", "WHERE CURRENT OF"),
        ("EXPLAIN (COSTS off) DECLARE c CURSOR FOR SELECT", "EXPLAIN DECLARE"),
        (
            "CREATE OR REPLACE AGGREGATE total (int) (SFUNC = int4pl, STYPE = int)",
            "CREATE AGGREGATE",
        ),
        ("CREATE LOCAL TEMP RECURSIVE VIEW v (n) AS SELECT 1", "CREATE RECURSIVE VIEW"),
        ("ALTER TABLE t ENABLE ALWAYS RULE r", "ALTER TABLE ... ENABLE ALWAYS RULE"),
        ("CREATE ROLE r SYSID 7", "SYSID for a role"),
    ] {
        let error = error(sql);
        assert_eq!(error.state, SqlState::FEATURE_NOT_SUPPORTED, "{sql}");
        assert_eq!(error.message, format!("{feature} is not supported"));
    }
}

/// Each way in which a tree can get deep, `n` times over.
fn deep_statements(n: usize) -> Vec<String> {
    let wrapped = |open: &str, core: &str, close: &str| open.repeat(n) + core + &close.repeat(n);
    let selected = |open, core, close| format!("SELECT {}", wrapped(open, core, close));
    vec![
        selected("(", "1", ")"),
        selected("", "1", " + 1"),
        selected("", "1", " IS NULL"),
        selected("NOT ", "true", ""),
        selected("- ", "a", ""),
        selected("CASE WHEN a THEN ", "1", " END"),
        selected("a[", "1", "]"),
        selected("f() OVER (ORDER BY ", "1", ")"),
        selected("(SELECT ", "1", ")"),
        // No single chain is long, and the parentheses are few.
        format!(
            "SELECT {}1{}",
            "(".repeat(n.isqrt()),
            (" + 1".repeat(n.isqrt()) + ")").repeat(n.isqrt())
        ),
        format!("SELECT ARRAY{}", wrapped("[", "1", "]")),
        format!("SELECT FROM {}", wrapped("a JOIN ", "a", " ON true")),
        wrapped("WITH c AS (", "SELECT", ") SELECT"),
        wrapped("(", "SELECT", " UNION SELECT)"),
    ]
}

#[test]
fn nesting_is_refused_past_a_limit_and_never_overflows_the_stack() {
    for n in [100, 240, 490, 1_000, 40_000] {
        for sql in deep_statements(n) {
            match baton_syntax::parse(&sql) {
                Ok(_) => assert!(n < 500, "{n}: {sql:.40}"),
                Err(error) => {
                    assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX, "{n}: {sql:.40}");
                    assert!(n > 100, "{n}: {sql:.40}");
                }
            }
        }
    }
}

#[test]
fn length_is_limited_in_tokens_and_not_in_what_strings_hold() {
    assert!(baton_syntax::parse(&format!("SELECT '{}'", "a, ".repeat(2_000_000))).is_ok());
    for sql in [",".repeat(700_000), "+".repeat(5_000_000), "SELECT;".repeat(40_000)] {
        assert_eq!(error(&sql).state, SqlState::PROGRAM_LIMIT_EXCEEDED, "{sql:.20}");
    }
    let chain = format!("SELECT a{}", " OR a".repeat(7_000));
    assert_eq!(error(&chain).state, SqlState::STATEMENT_TOO_COMPLEX);
}
