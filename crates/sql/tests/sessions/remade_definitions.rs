//! Each kind of stored SQL is made again from the text that is shown for it, as a dump would, after
//! other objects have taken the names that it uses.

use crate::harness::{Cluster, Connection, with_session};

/// Statements that make every definition anew, over the same tables.
const REMAKE: &str = "SELECT string_agg(sql, ';') FROM ( \
    SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid > 16383 \
    UNION ALL SELECT format('CREATE OR REPLACE VIEW %s AS %s', oid::regclass, pg_get_viewdef(oid)) \
        FROM pg_class WHERE relkind = 'v' AND oid > 16383 \
    UNION ALL SELECT format('ALTER DOMAIN %s SET DEFAULT %s', oid::regtype, typdefault) \
        FROM pg_type WHERE typdefault IS NOT NULL AND oid > 16383 \
    UNION ALL SELECT format('ALTER %s DROP CONSTRAINT %I; ALTER %1$s ADD CONSTRAINT %2$I %s', \
        CASE contypid WHEN 0 THEN 'TABLE ' || conrelid::regclass ELSE 'DOMAIN ' || contypid::regtype END, \
        conname, pg_get_constraintdef(oid)) FROM pg_constraint WHERE contype = 'c' AND oid > 16383 \
    UNION ALL SELECT format('ALTER TABLE %s ALTER %I SET DEFAULT %s', adrelid::regclass, attname, \
        pg_get_expr(adbin, adrelid)) FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) \
    UNION ALL SELECT format('DROP INDEX %s; %s', indexrelid::regclass, pg_get_indexdef(indexrelid)) \
        FROM pg_index WHERE indrelid > 16383 \
    UNION ALL SELECT format('DROP TRIGGER %I ON %s; %s', tgname, tgrelid::regclass, pg_get_triggerdef(oid)) \
        FROM pg_trigger \
    UNION ALL SELECT format('ALTER POLICY %I ON %s USING (%s)', polname, polrelid::regclass, \
        pg_get_expr(polqual, polrelid)) FROM pg_policy \
    ) steps (sql)";

async fn answers(session: &mut Connection, questions: &[&str]) -> Vec<String> {
    let mut answers = Vec::new();
    for question in questions {
        session.run("SAVEPOINT s").await;
        answers.push(session.ask(question).await);
        session.run("ROLLBACK TO s").await;
    }
    answers
}

/// Each question must have its answer both before and after.
async fn check(session: &mut Connection, setup: &str, expected: &[(&str, &str)]) {
    let (questions, expected): (Vec<_>, Vec<_>) = expected.iter().copied().unzip();
    for path in ["''", "public"] {
        session.run(&format!("BEGIN; {setup}")).await;
        assert_eq!(answers(session, &questions).await, expected, "{setup}");
        session.run(&format!("SET LOCAL search_path = {path}")).await;
        let shown = session.ask(REMAKE).await;
        let shown = shown.strip_suffix(", SELECT 1").unwrap_or_else(|| panic!("{shown}"));
        let remade = session.ask(&format!("{shown}; SET LOCAL search_path = public")).await;
        assert!(!remade.contains("ERROR"), "{remade} from {shown}");
        assert_eq!(answers(session, &questions).await, expected, "{shown}");
        session.run("ROLLBACK").await;
    }
}

/// A routine, a call of it in which `@` is a `bigint`, and an overload that fits the call better.
const OVERLOADS: &[[&str; 3]] = &[
    ["f(numeric)", "f(@)", "f(bigint)"],
    ["f(numeric)", "f(f(@ + 1))", "f(int)"],
    ["f(a int, b numeric)", "f(b => @, a => 1)", "f(a int, b bigint)"],
    ["f(numeric)", "f(NULL)", "f(text)"],
    ["f(numeric)", "f('1')", "f(text)"],
    ["f(bpchar)", "f(@::varchar)", "f(varchar)"],
    ["f(cents)", "f(@)", "f(bigint)"],
    ["f(bigint)", "f(@::cents)", "f(cents)"],
    ["f(VARIADIC numeric[])", "f(@, 2.5)", "f(numeric, numeric)"],
    ["f(VARIADIC bigint[])", "f(@)", "f(bigint)"],
    ["f()", "cents(@ / @)::int", "cents(bigint)"],
    ["f()", "sign(@)::int", "sign(bigint)"],
    ["f()", "length(substring(@::text, 1, 1))", "\"substring\"(uuid, int)"],
    ["\"overlay\"(numeric, text)", "overlay(@, 'x')", "\"overlay\"(bigint, text)"],
];

#[test]
fn a_later_overload_takes_no_call() {
    with_session(async |session| {
        for [first, call, later] in OVERLOADS {
            let [column, constant, value, new] =
                ["n", "7::bigint", "VALUE", "new.n"].map(|it| call.replace('@', it));
            let setup = format!(
                "CREATE DOMAIN cents AS bigint; CREATE FUNCTION {first} RETURNS int IMMUTABLE RETURN 1; \
                 CREATE DOMAIN d AS bigint DEFAULT {constant} CHECK ({value} = 1); \
                 CREATE TABLE t (n bigint CHECK ({column} = 1), own int DEFAULT {constant}, of_type d); \
                 CREATE UNIQUE INDEX ON t (n) WHERE {column} = 1; INSERT INTO t VALUES (7); \
                 CREATE VIEW v AS SELECT {column} FROM t; \
                 CREATE FUNCTION g(n bigint, m int = {constant}) RETURNS int RETURN 10 * m + {column}; \
                 CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; \
                 CREATE TRIGGER skip BEFORE UPDATE ON t FOR EACH ROW WHEN ({new} = 1) EXECUTE FUNCTION skip(); \
                 CREATE ROLE clerk; GRANT SELECT ON t TO clerk; ALTER TABLE t ENABLE ROW LEVEL SECURITY; \
                 CREATE POLICY p ON t USING ({column} = 1); \
                 CREATE FUNCTION {later} RETURNS int IMMUTABLE RETURN 2"
            );
            let expected = [
                ("SELECT *, g(7), 7::d FROM v", "1|11|7, SELECT 1"),
                ("INSERT INTO t VALUES (8) RETURNING own, of_type", "1|1, INSERT 0 1"),
                ("INSERT INTO t VALUES (7)", "ERROR:  23505"),
                ("UPDATE t SET n = 9", "UPDATE 0"),
                ("SET LOCAL ROLE clerk; SELECT n FROM t", "SET, 7, SELECT 1"),
            ];
            check(session, &setup, &expected).await;
        }
    });
}

#[test]
fn a_call_that_no_text_can_make_is_not_shown_as_another() {
    with_session(async |session| {
        for first in ["anyelement", "a int, b int = 0"] {
            session
                .run(&format!(
                    "BEGIN; CREATE FUNCTION f({first}) RETURNS int LANGUAGE sql AS 'SELECT 1'; \
                     CREATE VIEW v AS SELECT f(1); CREATE FUNCTION f(int) RETURNS int RETURN 2"
                ))
                .await;
            let renamed = "ALTER FUNCTION f(int) RENAME TO g; SELECT pg_get_viewdef('v')";
            assert_eq!(
                answers(session, &["SELECT pg_get_viewdef('v')", renamed]).await,
                ["ERROR:  0A000", "ALTER FUNCTION,  SELECT f(1);, SELECT 1"]
            );
            session.run("ROLLBACK").await;
        }
    });
}

#[test]
fn such_a_call_fails_only_the_functions_that_would_show_it() {
    with_session(async |session| {
        session
            .run(
                "CREATE FUNCTION f() RETURNS int IMMUTABLE RETURN 1; \
                 CREATE DOMAIN d AS int DEFAULT f() CHECK (VALUE > f()); \
                 CREATE TABLE t (n int DEFAULT f() CHECK (n > f()), m int DEFAULT 7); \
                 CREATE INDEX i ON t ((n + f())) WHERE n > f(); CREATE VIEW v AS SELECT f(); \
                 CREATE FUNCTION g(n int = f()) RETURNS int RETURN f(); \
                 CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; \
                 CREATE TRIGGER skip BEFORE UPDATE ON t FOR EACH ROW WHEN (f() = 1) EXECUTE FUNCTION skip(); \
                 CREATE POLICY p ON t USING (n > f()) WITH CHECK (m > f()); \
                 CREATE FUNCTION f(n int = 0) RETURNS int RETURN 2",
            )
            .await;
        let catalogs = "pg_type pg_attrdef pg_constraint pg_index pg_indexes pg_views pg_proc pg_trigger \
            pg_policy pg_policies information_schema.columns information_schema.views \
            information_schema.domains information_schema.check_constraints";
        for catalog in catalogs.split_whitespace() {
            session.run(&format!("SELECT * FROM {catalog}")).await;
        }
        let other = "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adnum = 2";
        assert_eq!(session.ask(other).await, "7, SELECT 1");
        for shown in [
            "pg_get_expr(adbin, adrelid) FROM pg_attrdef",
            "pg_get_expr(adbin, adrelid, true) FROM pg_attrdef",
            "pg_get_expr(typdefaultbin, 0) FROM pg_type",
            "pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE contypid = 0",
            "pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE contypid > 0",
            "pg_get_expr(indexprs, indrelid) FROM pg_index",
            "pg_get_expr(indpred, indrelid) FROM pg_index",
            "pg_get_expr(proargdefaults, 0) FROM pg_proc",
            "pg_get_expr(tgqual, tgrelid) FROM pg_trigger",
            "pg_get_expr(polqual, polrelid) FROM pg_policy",
            "pg_get_expr(polwithcheck, polrelid) FROM pg_policy",
            "pg_get_constraintdef(oid) FROM pg_constraint",
            "pg_get_triggerdef(oid) FROM pg_trigger",
            "pg_get_indexdef('i'::regclass)",
            "pg_get_function_arguments('g'::regproc)",
            "pg_get_function_sqlbody('g'::regproc)",
        ] {
            let answer = session.ask(&format!("SELECT {shown}")).await;
            assert!(answer.ends_with("ERROR:  0A000"), "{shown} gave {answer}");
        }
    });
}

#[test]
fn a_new_field_of_a_functions_rows_takes_no_name() {
    let queries = [
        "SELECT (SELECT sum(amount) FROM unnest(legs) l WHERE amount > cap) FROM t",
        "SELECT (SELECT sum(amount) FROM legs() WHERE amount > cap) FROM t",
        "SELECT sum(a) FROM t, unnest(legs) WITH ORDINALITY AS l (a) WHERE a > cap AND ordinality = 2",
        "SELECT sum(amount) FROM t, unnest(legs, ARRAY[1, 2]) WHERE unnest * cap = 200",
        "SELECT max(amount) FROM t NATURAL JOIN legs()",
        "SELECT sum(j.amount) FROM (t CROSS JOIN legs()) j WHERE j.amount > j.cap",
        "SELECT sum(a) FROM (legs() CROSS JOIN t) j (a, b, c) WHERE a > c",
        "SELECT sum(a) FROM t, (LATERAL unnest(legs) l CROSS JOIN (SELECT 100) s) j (a, b, c) WHERE a > c",
    ];
    let changes = [
        "ADD ATTRIBUTE cap int, ADD ATTRIBUTE bar int",
        "RENAME ATTRIBUTE spare TO cap",
        "DROP ATTRIBUTE spare, ADD ATTRIBUTE cap int",
    ];
    with_session(async move |session| {
        for (query, change) in queries.iter().flat_map(|it| changes.map(|change| (it, change))) {
            let setup = format!(
                "CREATE TYPE leg AS (amount int, spare int); CREATE TABLE t (cap int, legs leg[]); \
                 INSERT INTO t VALUES (100, ARRAY[(7, 0)::leg, (900, 0)::leg]); \
                 CREATE FUNCTION legs() RETURNS SETOF leg LANGUAGE sql AS 'SELECT unnest(legs) FROM public.t'; \
                 CREATE FUNCTION above(bar int) RETURNS bigint RETURN (SELECT count(*) FROM legs() WHERE amount > bar); \
                 CREATE VIEW v AS {query}; ALTER TYPE leg {change}"
            );
            check(session, &setup, &[("SELECT *, above(100) FROM v", "900|1, SELECT 1")]).await;
        }
    });
}

#[test]
fn a_new_field_takes_no_alias_of_an_ordinality() {
    let setup = "CREATE TABLE t AS SELECT 10 AS id; \
        CREATE FUNCTION due() RETURNS SETOF t LANGUAGE sql AS 'TABLE public.t'; \
        CREATE VIEW v AS SELECT place FROM due() WITH ORDINALITY q (id, place); \
        ALTER TABLE t ADD fee bigint DEFAULT 99";
    with_session(async move |session| check(session, setup, &[("TABLE v", "1, SELECT 1")]).await);
}

#[test]
fn a_cast_in_the_form_of_a_call_stays_one_when_its_type_takes_a_functions_name() {
    with_session(async |session| {
        for (name, function) in
            [("cents", "CREATE FUNCTION cents(int) RETURNS int RETURN $1 * 100"), ("abs", "")]
        {
            let setup = format!(
                "CREATE DOMAIN money_t AS int; CREATE TABLE t (n int CHECK (money_t(n) = n));
                INSERT INTO t VALUES (-250); CREATE VIEW v AS SELECT money_t(n) FROM t;
                ALTER DOMAIN money_t RENAME TO {name}; {function}"
            );
            let answers = [
                ("SELECT money_t FROM v", "-250, SELECT 1"),
                ("INSERT INTO t VALUES (-1)", "INSERT 0 1"),
            ];
            check(session, &setup, &answers).await;
        }
    });
}

/// PostgreSQL takes `f(n)` for a cast, unless a function has exactly the argument's type.
#[test]
fn a_call_names_its_arguments_type_once_a_domain_has_its_name() {
    with_session(async |session| {
        let setup =
            "CREATE FUNCTION f(bigint) RETURNS bigint RETURN $1 * 100; CREATE TABLE t (n int);
            CREATE VIEW v AS SELECT f(n) FROM t; CREATE DOMAIN f AS int";
        session.run(setup).await;
        let shown = session.ask("SELECT pg_get_viewdef('v')").await;
        assert!(shown.contains("f((n)::bigint)"), "{shown}");
    });
}

/// As in PostgreSQL, the keys are the names that the columns have now.
#[test]
fn a_row_under_a_subscript_has_the_names_that_a_dump_gives_it() {
    with_session(async |session| {
        let setup = "CREATE TABLE t (x int, y int, CHECK ((to_jsonb(t))['x'] <> '5'));
            ALTER TABLE t RENAME x TO z; ALTER TABLE t RENAME y TO x";
        let answers = [
            ("INSERT INTO t VALUES (5, 0)", "INSERT 0 1"),
            ("INSERT INTO t VALUES (0, 5)", "ERROR:  23514"),
        ];
        check(session, setup, &answers).await;
    });
}

#[test]
fn an_expression_follows_its_own_table_and_its_columns() {
    // `@` is the row. Each holds for (2, 1), and not for (1, 2).
    let conditions = [
        "(@).a > (@).b",
        "a(@) > b(@.*)",
        "(@.*).a > (coalesce(@)).b",
        "(@.*)::text LIKE '(2,%'",
        "@::text LIKE '(2,%'",
        "ROW(@)::text LIKE '(\"(2,%'",
        "ROW(@.*)::text = '(2,1)'",
        "ROW((@).*, (@.*), (@.*).*)::text = '(2,1,2,1,2,1)'",
    ];
    let changes = [
        ("t", "RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b"),
        ("t", "ADD t int, ADD new int"),
        ("a", "RENAME TO a"),
    ];
    with_session(async move |session| {
        for (test, (table, change)) in conditions.iter().flat_map(|it| changes.map(|by| (it, by))) {
            let [own, new] = ["t", "new"].map(|row| test.replace('@', row));
            let setup = format!(
                "CREATE TABLE t (a int, b int); INSERT INTO t VALUES (2, 1), (1, 2), (1, 2); \
                 ALTER TABLE t ADD CHECK ({own}) NOT VALID, ENABLE ROW LEVEL SECURITY; \
                 CREATE ROLE clerk; GRANT SELECT ON t TO clerk; CREATE POLICY p ON t USING ({own}); \
                 CREATE FUNCTION alarm() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END'; \
                 CREATE TRIGGER alarm AFTER INSERT ON t FOR EACH ROW WHEN ({new}) EXECUTE FUNCTION alarm(); \
                 ALTER TABLE t {change}"
            );
            let expected = [
                (&*format!("INSERT INTO {table} VALUES (1, 2)"), "ERROR:  23514"),
                (&*format!("INSERT INTO {table} VALUES (2, 1)"), "ERROR:  P0001"),
                (
                    &*format!("SET LOCAL ROLE clerk; SELECT count(*) FROM {table}"),
                    "SET, 1, SELECT 1",
                ),
            ];
            check(session, &setup, &expected).await;
        }
    });
}

#[test]
fn no_item_of_a_policys_subquery_takes_the_tables_new_name() {
    let items = [
        "SELECT FROM unnest(ARRAY['ours']) account (tenant)",
        "SELECT FROM (SELECT 'ours' AS tenant) account",
        "WITH account (tenant) AS (VALUES ('ours')) SELECT FROM account",
        "SELECT FROM (other.account a CROSS JOIN (SELECT) s) account",
        "SELECT FROM other.account a JOIN other.account b USING (tenant) AS account",
        "SELECT FROM other.account",
    ];
    let tests = [
        "account.tenant = wallet.tenant",
        "account.tenant = (wallet).tenant",
        "ROW(account.*) = ROW(wallet.*)",
    ];
    with_session(async move |session| {
        for (item, test) in items.iter().flat_map(|it| tests.map(|test| (it, test))) {
            let setup = format!(
                "CREATE SCHEMA other; CREATE TABLE other.account AS SELECT 'ours' AS tenant; \
                 CREATE TABLE wallet (tenant) AS VALUES ('ours'), ('theirs'); \
                 CREATE ROLE clerk; GRANT SELECT ON wallet, other.account TO clerk; \
                 CREATE POLICY p ON wallet USING (EXISTS ({item} WHERE {test})); \
                 ALTER TABLE wallet ENABLE ROW LEVEL SECURITY; ALTER TABLE wallet RENAME TO account"
            );
            let expected = [("SET LOCAL ROLE clerk; TABLE account", "SET, ours, SELECT 1")];
            check(session, &setup, &expected).await;
        }
    });
}

#[test]
fn a_domain_shows_that_it_lacks_the_default_of_its_base() {
    with_session(async |session| {
        session
            .run(
                "CREATE DOMAIN fee AS int; CREATE DOMAIN early AS fee; ALTER DOMAIN fee SET DEFAULT 25; \
                 CREATE DOMAIN optional AS fee DEFAULT NULL; CREATE DOMAIN plain AS int DEFAULT NULL",
            )
            .await;
        let shown = "SELECT typname, pg_get_expr(typdefaultbin, 0) FROM pg_type \
            WHERE typdefaultbin IS NOT NULL AND oid > 16383 ORDER BY 1";
        assert_eq!(session.ask(shown).await, "early|NULL, fee|25, optional|NULL, SELECT 3");
    });
}

/// `pg_dump` orders its output by these rows.
#[test]
fn a_definition_depends_on_just_the_keys_that_it_needs() {
    with_session(async |session| {
        session
            .run(
                "SET check_function_bodies = off; CREATE TABLE t (id int, groupid int); \
                 CREATE FUNCTION by_column() RETURNS void BEGIN ATOMIC \
                     INSERT INTO t VALUES (1) ON CONFLICT (id) DO NOTHING; END",
            )
            .await;
        assert_eq!(session.ask("SELECT by_column()").await, "ERROR:  42P10");
        session
            .run(
                "ALTER TABLE t ADD PRIMARY KEY (id); SELECT by_column(); \
                 CREATE FUNCTION by_name() RETURNS void BEGIN ATOMIC \
                     INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING; END; \
                 CREATE FUNCTION by_group() RETURNS int RETURN (SELECT groupid FROM t GROUP BY id); \
                 CREATE VIEW grouped AS SELECT groupid FROM t GROUP BY id; \
                 CREATE VIEW plain AS SELECT groupid FROM t",
            )
            .await;
        let users = "SELECT coalesce(proname, 'a view') FROM pg_depend LEFT JOIN pg_proc ON objid = oid \
            WHERE refclassid = 'pg_constraint'::regclass AND deptype = 'n' ORDER BY 1";
        assert_eq!(session.ask(users).await, "a view, by_group, by_name, SELECT 3");
    });
}

#[test]
fn a_partition_can_be_attached_with_the_check_that_is_shown_for_it() {
    with_session(async |session| {
        for test in ["t IS NOT NULL", "t.* IS NOT NULL", "ROW(t.*) IS NOT NULL", "t.id > 0"] {
            session
                .run(&format!(
                    "BEGIN; CREATE TABLE t (id int, CONSTRAINT c CHECK ({test})) PARTITION BY LIST (id); \
                     CREATE TABLE p PARTITION OF t FOR VALUES IN (1)"
                ))
                .await;
            let shown = "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid =";
            let parents = session.ask(&format!("{shown} 't'::regclass")).await;
            let own = session.ask(&format!("{shown} 'p'::regclass")).await;
            let [parents, own] = [parents, own].map(|it| it.replace(", SELECT 1", ""));
            session
                .run(&format!(
                    "DROP TABLE t; CREATE TABLE t (id int, CONSTRAINT c {parents}) PARTITION BY LIST (id); \
                     CREATE TABLE p (id int, CONSTRAINT c {own}); \
                     ALTER TABLE t ATTACH PARTITION p FOR VALUES IN (1); ROLLBACK"
                ))
                .await;
        }
    });
}

#[test]
fn a_polymorphic_call_is_shown_beside_an_overload_that_does_not_fit() {
    let setup = "CREATE FUNCTION f(VARIADIC anycompatiblearray) RETURNS int LANGUAGE sql AS 'SELECT 1'; \
        CREATE VIEW v AS SELECT f(NULL, 2, 2.5); CREATE FUNCTION f(text) RETURNS int RETURN 2";
    with_session(async move |session| check(session, setup, &[("TABLE v", "1, SELECT 1")]).await);
}

#[test]
fn a_functions_whole_row_has_the_fields_of_its_type() {
    with_session(async |session| {
        for (item, change, row) in [
            ("due() d", "ADD c int DEFAULT 3", r#"{"a":1,"b":2,"c":3}"#),
            ("due() d", "ADD d int DEFAULT 3", r#"{"a":1,"b":2,"d":3}"#),
            ("due() d", "DROP b", r#"{"a":1}"#),
            ("due() d", "RENAME b TO c", r#"{"a":1,"c":2}"#),
            ("due() WITH ORDINALITY d", "ADD c int", r#"{"a":1,"b":2,"ordinality":1}"#),
        ] {
            let setup = format!(
                "CREATE TABLE t (a, b) AS SELECT 1, 2; \
                 CREATE FUNCTION due() RETURNS SETOF t LANGUAGE sql AS 'TABLE public.t'; \
                 CREATE VIEW v AS SELECT to_json(d) FROM {item}; ALTER TABLE t {change}"
            );
            check(session, &setup, &[("TABLE v", &format!("{row}, SELECT 1"))]).await;
        }
    });
}

/// While the schema `past` exists, the planted bug binds rows as release 0.6 did.
#[test]
fn an_earlier_releases_view_may_still_mix_the_rows_of_two_tables() {
    let planted = Some("plain-records".to_owned());
    baton_simhost::run_with(
        baton_simhost::Config { planted, ..baton_simhost::Config::new(1) },
        async {
            let node = Cluster::with_large_journal().start_node(1).await;
            let mut session = node.connect().await;
            session
                .run("CREATE TABLE p (id, a) AS SELECT 1, 5; CREATE TABLE q (id, b) AS SELECT 2, 6")
                .await;
            for query in [
                "SELECT jsonb_agg(coalesce(p, q.*) ORDER BY id) FROM p FULL JOIN q USING (id)",
                "SELECT jsonb_agg(x ORDER BY x::text) FROM (SELECT x FROM p x (n) UNION ALL SELECT q FROM q) s",
            ] {
                session
                    .run(&format!(
                        "BEGIN; CREATE SCHEMA past; CREATE VIEW v AS {query}; DROP SCHEMA past"
                    ))
                    .await;
                let shown =
                    session.ask("SELECT pg_get_viewdef('v')").await.replace(", SELECT 1", "");
                let expected = session.ask("TABLE v").await;
                assert!(expected.contains(r#""id": 2"#), "{expected}");
                assert_eq!(session.ask(&shown).await, expected, "{shown}");
                session.run("ROLLBACK").await;
            }
        },
    );
}
