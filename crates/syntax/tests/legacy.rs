//! The SQL that version 0.1 stored, rewritten to mean the same by PostgreSQL's rules.

use baton_syntax::legacy;

#[test]
fn expressions_get_the_quotes_and_parentheses_that_they_need() {
    for (stored, rewritten) in [
        ("a > -1 AND lower(b) ~ '^x' OR left(b, 1) IN ('y')", None),
        ("NOT EXISTS (SELECT t.* FROM t) AND count(t.*) = numeric(3) '1'", None),
        ("left < t.right", Some("\"left\" < t.right")),
        ("user.a", Some("\"user\".a")),
        ("a < b = c = d", Some("((a < b) = c) = d")),
        ("status ~ 'a' || b", Some("status ~ ('a' || b)")),
        ("lower(a) ~ 'a' || b", None),
        ("a || b OPERATOR(=) c || d", Some("(a || b) OPERATOR(=) (c || d)")),
        ("NOT EXISTS (SELECT 1) IS NULL", Some("(NOT EXISTS (SELECT 1)) IS NULL")),
        ("a BETWEEN b AT TIME ZONE 'utc' AND c", Some("a BETWEEN (b AT TIME ZONE 'utc') AND c")),
        ("string_to_array(a, ',')[1]", Some("(string_to_array(a, ','))[1]")),
        ("SUBSTR(f(a) FROM 2) || SUBSTR(a, 2)", Some("SUBSTRING(f(a) FROM 2) || SUBSTR(a, 2)")),
        (
            "pg_catalog.coalesce(time(a), current_date())",
            Some("coalesce(\"time\"(a), current_date)"),
        ),
        ("ROW(t.*, 1)", Some("ROW(COALESCE(t.*), 1)")),
    ] {
        let found = legacy::expression(stored).unwrap();
        assert_eq!(found, rewritten.unwrap_or(stored));
        baton_syntax::expression(&found).unwrap();
    }
}

#[test]
fn and_so_do_queries() {
    for (stored, rewritten) in [
        (
            "SELECT (r).\"*\", 1 AS 'x' FROM t AS order",
            "SELECT (r).*, 1 AS \"x\" FROM t AS \"order\"",
        ),
        (
            "SELECT 1 FROM t user LEFT JOIN u USING (full)",
            "SELECT 1 FROM t \"user\" LEFT JOIN u USING (\"full\")",
        ),
        ("SELECT 1 FROM ((a CROSS JOIN b) c)", "SELECT 1 FROM (a CROSS JOIN b) c"),
        (
            "WITH a AS (SELECT) (WITH b AS (SELECT) TABLE a)",
            "WITH a AS (SELECT) SELECT * FROM (WITH b AS (SELECT) TABLE a) AS query",
        ),
    ] {
        assert_eq!(legacy::query(stored).unwrap(), rewritten);
        baton_syntax::query(rewritten).unwrap();
    }
}
