//! Work that would hold a worker for long is refused, and work that need not take long is done.
//!
//! The simulated clock of a thread advances whenever the meter looks at it, so these tests repeat
//! exactly. `baton-compare scale` tries far more statements, on real nodes.

mod parts;

use baton_sql::Request;

use crate::harness::{Cluster, bind, execute, parse, with_session};

pub fn list(length: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..length).map(item)).join(separator)
}

#[test]
fn a_statement_that_takes_too_long_to_plan_is_refused() {
    with_session(async |session| {
        session.run("CREATE TABLE t (id int PRIMARY KEY, a int)").await;
        let statements = |n: usize| {
            let sums = list(4 * n, ",", |i| format!("sum(a) OVER (ORDER BY a + {i})"));
            [
                format!("SELECT 1 FROM t GROUP BY {}", list(4 * n, ",", |i| format!("a + {i}"))),
                format!("SELECT ARRAY[{sums}] FROM t LIMIT 0"),
            ]
        };
        for (short, long) in statements(50).iter().zip(statements(5000)) {
            assert_eq!(session.ask(short).await, "SELECT 0");
            assert_eq!(session.ask(&long).await, "ERROR:  54000", "{long:.40}");
        }
    });
}

#[test]
fn a_statement_may_have_tens_of_thousands_of_aggregates() {
    with_session(async |session| {
        session.run("CREATE TABLE t (a int); INSERT INTO t VALUES (1), (2)").await;
        for (call, expected) in [
            ("sum(a + #)", "{3,5,7} 39999"),
            ("count(*) FILTER (WHERE a = #)", "{0,1,1} 0"),
            ("max(CASE WHEN a::text = '#' THEN a END)", "{NULL,1,2} "),
        ] {
            let calls = list(20_000, ",", |i| call.replace('#', &(i % 19_999).to_string()));
            let sql = format!(
                "SELECT concat(x[:3], ' ', x[19999]) FROM (SELECT ARRAY[{calls}] FROM t LIMIT 1) s(x)"
            );
            assert_eq!(session.ask(&sql).await, format!("{expected}, SELECT 1"));
        }
        let keys = list(20_000, ",", |i| format!("a + {i} DESC"));
        let sql = format!("SELECT array_agg(a ORDER BY {keys}) FROM t");
        assert_eq!(session.ask(&sql).await, "{2,1}, SELECT 1");
    });
}

#[test]
fn a_statement_may_have_tens_of_thousands_of_window_calls() {
    with_session(async |session| {
        let calls = list(20_000, ",", |i| format!("lag(1, {i}) OVER ()"));
        let answer = session.ask(&format!("SELECT cardinality(ARRAY[{calls}])")).await;
        assert_eq!(answer, "20000, SELECT 1");
    });
}

#[test]
fn views_that_double_at_each_level_can_be_locked_but_not_read() {
    with_session(async |session| {
        session.run(&list(81, ";", |i| format!("CREATE VIEW v{i} AS SELECT"))).await;
        for level in (0..78).step_by(2) {
            let below = format!("SELECT FROM v{}, v{}", level + 2, level + 3);
            for view in [level, level + 1] {
                session.run(&format!("CREATE OR REPLACE VIEW v{view} AS {below}")).await;
            }
        }
        session.run("BEGIN; LOCK v0; COMMIT").await;
        assert_eq!(session.ask("SELECT FROM v0").await, "ERROR:  54000");
    });
}

#[test]
fn a_call_that_takes_too_long_or_makes_too_much_is_refused() {
    with_session(async |session| {
        for value in [
            "array_fill('a'::text, ARRAY[20])::char(10000000)[]",
            "jsonb_pretty((repeat('[', 190) || repeat('1,', 100000) || '1' || repeat(']', 190))::jsonb)",
            "regexp_replace(repeat('a', 20000), 'a', repeat('\\1', 20000), 'g')",
            "('[' || repeat('1e131071,', 1000) || '1]')::jsonb",
            "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 100000) n)
                ~ '[0-7]([0-9a-f]{250}){8}x'",
        ] {
            let answer = session.ask(&format!("SELECT ({value}) IS NULL")).await;
            assert_eq!(answer, "ERROR:  54000", "{value}");
        }
    });
}

/// If the array were measured only once it was whole, its last item would be refused first.
#[test]
fn an_array_is_refused_as_soon_as_it_has_grown_too_large() {
    with_session(async |session| {
        session.run("CREATE TABLE t (a char(10000000)[])").await;
        let insert =
            "INSERT INTO t VALUES (array_fill('a'::text, ARRAY[20]) || repeat('b', 10000001))";
        assert_eq!(session.ask(insert).await, "ERROR:  54000");
    });
}

#[test]
fn calls_within_the_limits_are_answered_without_a_search_for_each_item() {
    with_session(async |session| {
        let labels = list(100_000, ",", |i| format!("'l{i}'"));
        session.run(&format!("CREATE TYPE e AS ENUM ({labels})")).await;
        for (value, expected) in [
            ("enum_last(NULL::e)", "l99999"),
            ("length(factorial(32177)::text)", "131068"),
            ("factorial(0) + factorial(1) + factorial(5)", "122"),
            ("btrim(repeat('a', 1000000) || 'c', repeat('b', 1000000) || 'a')", "c"),
            (
                "jsonb_array_length(to_jsonb(array_fill('a'::text, n)) - array_fill('b'::text, n))",
                "100000",
            ),
            ("regexp_count(repeat('ab ', 200000), '[a-c]+')", "200000"),
        ] {
            let sql = format!("SELECT {value} FROM (SELECT ARRAY[100000]) s(n)");
            assert_eq!(session.ask(&sql).await, format!("{expected}, SELECT 1"));
        }
    });
}

#[test]
fn many_rows_may_together_take_far_longer_than_one_may() {
    with_session(async |session| {
        let sql = "SELECT count(*) FROM generate_series(1, 300) n WHERE factorial(20000 + n) > 0";
        assert_eq!(session.ask(sql).await, "300, SELECT 1");
    });
}

#[test]
fn the_set_of_a_subquery_may_take_many_turns_to_sort() {
    with_session(async |session| {
        let keys = "SELECT lpad((n * 79 % 200000)::text, 200), nullif(n % 200000, 0) * 0
            FROM generate_series(1, 300000) n";
        let test = |key: &str| format!("(lpad('{key}', 200), 0) IN ({keys}) IS UNKNOWN");
        let found = format!(
            "SELECT count(*) FROM generate_series(199000, 201000) k
            WHERE ((lpad(k::text, 200), 0) IN ({keys})) IS TRUE"
        );
        assert_eq!(session.ask(&found).await, "1000, SELECT 1");
        assert_eq!(session.ask(&format!("SELECT {}", test("0"))).await, "t, SELECT 1");
    });
}

#[test]
fn a_row_may_take_longer_to_send_than_to_compute() {
    with_session(async |session| {
        let big = "array_fill(1e-16383, ARRAY[2500])";
        assert_eq!(session.ask(&format!("SELECT length({big}::text)")).await, "ERROR:  54000");
        let answer = session.ask(&format!("SELECT {big}, repeat('a', 17000000)")).await;
        assert!(answer.len() > 2500 * 16383 && answer.ends_with("SELECT 1"), "{answer:.40}");
    });
}

#[test]
fn settings_have_limits_on_their_size() {
    with_session(async |session| {
        let set = |name, bytes| {
            format!("SELECT length(set_config('{name}', repeat('a', {bytes}), false))")
        };
        assert_eq!(session.ask(&set("search_path", 100_000)).await, "ERROR:  54000");
        for _ in 0..2 {
            assert_eq!(session.ask(&set("my.a", 10_000_000)).await, "10000000, SELECT 1");
        }
        assert_eq!(session.ask(&set("my.b", 10_000_000)).await, "ERROR:  54000");
        session.run("RESET ALL").await;
        assert_eq!(session.ask(&set("my.b", 10_000_000)).await, "10000000, SELECT 1");
    });
}

#[test]
fn a_parameter_may_be_as_large_as_a_stored_value() {
    with_session(async |session| {
        let times = format!("{{{}}}", vec!["2020-01-02 03:04"; 4_000_000].join(","));
        let sql = "SELECT cardinality($1::timestamptz[])";
        let requests = [parse("", sql), bind("", "", &[&times]), execute("", 0), Request::Sync];
        let replies = session.exchange(requests).await.join(" ");
        assert!(replies.contains("4000000"), "{replies}");
    });
}

#[test]
fn the_longest_chain_of_subqueries_is_planned() {
    with_session(async |session| {
        session.run("CREATE TABLE t (id int PRIMARY KEY, a int)").await;
        session
            .run("INSERT INTO t SELECT n, nullif(least(n, 4), 4) FROM generate_series(1, 5901) n")
            .await;
        let exists = |i| format!("EXISTS (SELECT FROM t x WHERE x.id = t.a + {i})");
        let sql = format!("SELECT id FROM t WHERE {}", list(5900, " AND ", exists));
        assert_eq!(session.ask(&sql).await, "1, 2, SELECT 2");
    });
}

#[test]
fn a_load_takes_turns_among_its_many_triggers() {
    let polls = |event: &'static str| {
        let load = async move {
            let (cluster, when) =
                (Cluster::new(), "FOR EACH ROW WHEN (false) EXECUTE FUNCTION f()");
            let mut session = cluster.start_node(1).await.connect().await;
            session.run("CREATE TABLE t (a int)").await;
            session
                .run("CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'")
                .await;
            session
                .run(&list(200, ";", |i| format!("CREATE TRIGGER g{i} AFTER {event} ON t {when}")))
                .await;
            session.run("INSERT INTO t SELECT generate_series(1, 20000)").await;
        };
        baton_simhost::run_with(baton_simhost::Config::new(1), load).polls
    };
    let (idle, busy) = (polls("DELETE"), polls("INSERT"));
    assert!(busy > idle + 4000, "four million conditions took {busy} turns, and none {idle}");
}

/// The function's own limit of steps ends it, unless something else does.
const ENDLESS_MATCH: &str = "repeat('a', 1000000) LIKE '%' || repeat('a_', n) || 'b%'";

#[test]
fn a_cancel_stops_a_built_in_function() {
    with_session(async |session| {
        let matching = |first: &str| {
            format!("SELECT {first}, {ENDLESS_MATCH} FROM generate_series(5000, 5000) n")
        };
        assert_eq!(session.ask(&matching("1")).await, "ERROR:  54000");
        assert_eq!(
            session.ask(&matching("pg_cancel_backend(pg_backend_pid())")).await,
            "ERROR:  57014"
        );
    });
}

#[test]
fn an_earlier_statements_timeout_stops_no_function() {
    with_session(async |session| {
        session.run("SET statement_timeout = '5s'; SELECT 1").await;
        for begin in ["", "BEGIN"] {
            session.run(begin).await;
            baton_host::sleep(std::time::Duration::from_secs(6)).await;
            let sql =
                format!("SELECT repeat('a', 20000) LIKE '%' || repeat('a_', 50) || 'b{begin}%'");
            session.send([parse("", &sql), bind("", "", &[]), execute("", 0), Request::Sync]);
            assert_eq!(session.answer().await, "f, SELECT 1");
        }
    });
}
