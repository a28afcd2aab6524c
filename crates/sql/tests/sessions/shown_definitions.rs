//! What a dump relies on: the definition that is shown makes an object that answers alike, after
//! any change that was allowed, and in a session with other settings.

use crate::harness::{Connection, query, with_session};

const TABLES: &str = "BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'; \
    CREATE TYPE status AS ENUM ('open', 'paid'); CREATE SCHEMA archive; \
    CREATE TABLE orders (id int PRIMARY KEY, note text, text text, state status); \
    INSERT INTO orders VALUES (1, 'open', 'b', 'paid'), (2, 'x', 'a', 'open'), (3, 'x', 'c', 'paid'); \
    CREATE TABLE archive.orders (id int PRIMARY KEY); INSERT INTO archive.orders VALUES (1); \
    CREATE TABLE tax (rate int); INSERT INTO tax VALUES (19); \
    CREATE TABLE times (day date, moment timestamptz); \
    INSERT INTO times VALUES ('2030-01-01', '2030-02-01 03:00+09'), ('2030-02-01', '2030-01-31 12:00+09'), \
        ('2030-03-01', '2030-02-01 00:00+09'), ('2030-03-01', '2030-02-01 00:00+00'), (NULL, '2030-01-02')";
const ELSEWHERE: &str = "SET LOCAL TIME ZONE 'UTC'";

/// The names and types of its columns, and its rows in order of their text.
async fn answer(session: &mut Connection, sql: &str) -> Vec<String> {
    let mut lines = session.exchange([query(sql)]).await;
    lines.sort();
    lines
}

async fn value(session: &mut Connection, sql: &str) -> String {
    session.ask(sql).await.strip_suffix(", SELECT 1").expect("it gives one row").to_owned()
}

fn check(change: &'static str, queries: &'static [&str]) {
    with_session(async move |session| {
        for sql in queries {
            session.run(&format!("{TABLES}; CREATE VIEW v AS {sql}; {change}; {ELSEWHERE}")).await;
            let shown = value(session, "SELECT pg_get_viewdef('v')").await;
            let expected = answer(session, "TABLE v").await;
            assert!(
                expected.iter().any(|it| it.starts_with("SELECT ") && it != "SELECT 0"),
                "{sql}"
            );
            assert_eq!(
                session.ask(&format!("CREATE VIEW w AS {shown}")).await,
                "CREATE VIEW",
                "{shown}"
            );
            assert_eq!(answer(session, "TABLE w").await, expected, "{shown}");
            session.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_spelled_cast_names_no_column() {
    check(
        "ALTER TYPE status RENAME TO state",
        &[
            "SELECT 'note', id FROM orders ORDER BY text LIMIT 1",
            "SELECT q.id FROM (SELECT DISTINCT ON (text) ('note') COLLATE \"C\", id FROM orders) q",
            "SELECT to_jsonb(q) FROM (SELECT 'note', (SELECT 'x') AS inner, id FROM orders) q",
            "SELECT to_jsonb(q) FROM (SELECT (SELECT t.* FROM tax t)) q",
            "SELECT id, 'open'::status FROM orders",
            "SELECT status FROM (SELECT CAST('{open}' AS status[])) q",
            "SELECT status.status FROM CAST('open' AS status) WITH ORDINALITY",
            "SELECT id FROM orders ORDER BY id OFFSET '1' ROWS FETCH FIRST '1' ROWS ONLY",
        ],
    );
}

#[test]
fn a_literal_keeps_to_the_word_before_it() {
    check(
        "SELECT",
        &["SELECT N'open', date'2030-01-01', id FROM orders WHERE'x'IN(note)AND text<>E'\\t'"],
    );
}

const SAME_NAMES: &[&str] = &[
    "SELECT id FROM public.orders WHERE NOT EXISTS \
     (SELECT FROM archive.orders WHERE archive.orders.id = public.orders.id)",
    "SELECT orders.id, to_jsonb(orders), to_jsonb(orders.*) AS again FROM orders WHERE NOT EXISTS \
     (SELECT FROM (SELECT 1 AS id) orders WHERE orders.id = public.orders.id)",
    "SELECT to_jsonb(q) FROM (SELECT orders, orders.* FROM orders WHERE EXISTS \
     (SELECT FROM archive.orders WHERE orders.id < public.orders.id)) q",
    "SELECT text FROM public.orders JOIN archive.orders USING (id)",
    "SELECT public.orders.* FROM public.orders, archive.orders",
    "SELECT to_jsonb(public.orders.*) FROM public.orders, archive.orders",
];

#[test]
fn an_alias_captures_no_other_tables_name() {
    check("ALTER TABLE public.orders RENAME note TO memo", SAME_NAMES);
    check("ALTER TABLE public.orders RENAME TO sales", SAME_NAMES);
    check("ALTER TABLE archive.orders RENAME id TO key; ALTER TABLE orders ADD n int", SAME_NAMES);
    check("ALTER SCHEMA archive RENAME TO attic", SAME_NAMES);
}

#[test]
fn a_joins_aliases_pass_over_a_dropped_column() {
    check(
        "ALTER TABLE orders DROP note",
        &[
            "SELECT item, net FROM (orders CROSS JOIN tax) AS j (item, remark, net)",
            "SELECT to_jsonb(j) FROM (orders JOIN archive.orders a USING (id)) j (a, b, c)",
            "SELECT c FROM (tax CROSS JOIN (orders CROSS JOIN tax) i (p, q, r)) j (z, a, b, c)",
        ],
    );
}

const TWO_READINGS: &[&str] = &[
    "'2030-02-01' BETWEEN day AND moment",
    "'2030-02-01' NOT BETWEEN SYMMETRIC day AND moment",
    "'2030-02-01' IN (day, moment)",
    "'2030-02-01' NOT IN (day, moment, date '2030-05-05', date '2030-06-06')",
    "('2030-02-01', true) IN ((day, 'today' IN (day, moment) IS NOT NULL), (moment, true))",
    "CASE (1, '2030-02-01') WHEN (1, day) THEN true WHEN (1, moment) THEN false END",
];

#[test]
fn a_literal_that_was_read_as_two_types_keeps_both_values() {
    with_session(async |session| {
        for test in TWO_READINGS {
            session.run(&format!("{TABLES}; CREATE VIEW v AS SELECT *, {test} FROM times")).await;
            session
                .run(&format!("ALTER TABLE times ADD CONSTRAINT c CHECK ({test}) NOT VALID"))
                .await;
            session.run(ELSEWHERE).await;
            let expected = answer(session, "TABLE v").await;
            let view = value(session, "SELECT pg_get_viewdef('v')").await;
            let check =
                "SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conname = 'c'";
            for shown in [view, format!("SELECT *, {} FROM times", value(session, check).await)] {
                assert_eq!(answer(session, &shown).await, expected, "{shown}");
            }
            session.run("ROLLBACK").await;
        }
    });
    check(
        "ALTER TYPE status RENAME VALUE 'open' TO 'unpaid'",
        &[
            "SELECT id FROM orders WHERE 'open' IN (note, state)",
            "WITH RECURSIVE r AS (SELECT '2030-02-01' UNION SELECT moment FROM times) TABLE r",
        ],
    );
}

/// `pg_dump` orders its output by these rows.
#[test]
fn a_definition_depends_on_each_relation_in_an_array_of_regclass() {
    with_session(async |session| {
        session.run(TABLES).await;
        session.run("CREATE VIEW v AS SELECT '{tax,NULL}'::regclass[] AS watched").await;
        session.run("CREATE TABLE d (watched regclass[] DEFAULT '{orders,tax}')").await;
        let users =
            "SELECT classid::regclass FROM pg_depend WHERE refobjid = 'tax'::regclass ORDER BY 1";
        assert_eq!(session.ask(users).await, "pg_type, pg_attrdef, pg_rewrite, SELECT 3");
        assert_eq!(session.ask("DROP TABLE tax").await, "ERROR:  2BP01");
    });
}
