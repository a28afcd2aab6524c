//! Unique indexes on results that this release has changed. The earlier node gives release 0.8's.

use std::time::Duration;

use baton_host::sleep;

use crate::harness::Cluster;
use crate::rolls::{begin_roll, end_roll};

const CODE: &str = "CREATE DOMAIN days AS interval day; CREATE DOMAIN cents AS numeric(9, 2);
    CREATE FUNCTION amount(text) RETURNS numeric IMMUTABLE LANGUAGE sql AS $$SELECT to_number($1, '9G999')$$;
    CREATE FUNCTION cast_days(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1::days[]::text';
    CREATE FUNCTION assigned_days(given text) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS 'DECLARE steps days[]; BEGIN steps := given; RETURN steps; END'";

/// Each function, with text whose result has changed, and text whose result has not.
const CALLS: [(&str, &str, &str); 3] = [
    ("amount", "\u{2212}1,234", "1,234"),
    ("cast_days", "{30}", "{30 days}"),
    ("assigned_days", "{30}", "{30 days}"),
];

fn tables(function: &str) -> [String; 3] {
    let generated = format!("key text GENERATED ALWAYS AS ({function}(s)::text) STORED");
    [
        format!("CREATE TABLE t (s text); CREATE UNIQUE INDEX ON t ({function}(s))"),
        format!("CREATE TABLE t (s text, {generated} UNIQUE)"),
        format!("CREATE TABLE t (s text, {generated} PRIMARY KEY)"),
    ]
}

#[test]
fn no_value_gets_in_twice_amid_a_roll_and_others_get_in_through_either_release() {
    for (function, changed, same) in CALLS {
        for table in tables(function) {
            baton_simhost::run(1, async move {
                let cluster = Cluster::new();
                let (old, new) = begin_roll(&cluster, &format!("{CODE}; {table}")).await;
                let (mut earlier, mut session) = futures::join!(old.connect(), new.connect());
                let insert = |text| format!("INSERT INTO t VALUES ('{text}')");
                session.run(&format!("PREPARE p AS {}", insert(changed))).await;
                assert_eq!(session.ask("EXECUTE p").await, "ERROR:  55000", "{table}");
                earlier.run(&insert(changed)).await;
                for again in [&insert(changed), "EXECUTE p"] {
                    assert_eq!(session.ask(again).await, "ERROR:  55000", "{table}");
                }
                assert_eq!(earlier.ask(&insert(changed)).await, "ERROR:  23505", "{table}");
                earlier.run("DELETE FROM t").await;
                session.run(&insert(same)).await;
                assert_eq!(earlier.ask(&insert(same)).await, "ERROR:  23505", "{table}");
                session.run("DELETE FROM t").await;
                end_roll(&cluster, old).await;
                session.run("EXECUTE p").await;
                assert_eq!(session.ask(&insert(changed)).await, "ERROR:  23505", "{table}");
                assert_eq!(new.check_indexes().await, [""; 0]);
            });
        }
    }
}

#[test]
fn a_key_of_the_earlier_release_is_not_taken_again_before_its_check() {
    baton_simhost::run(1, async {
        let ((_, changed, _), cluster) = (CALLS[0], Cluster::new());
        let first = "CREATE TABLE first (s text); CREATE INDEX ON first (amount(s))";
        let (old, new) =
            begin_roll(&cluster, &format!("{CODE}; {first}; {}", tables("amount")[0])).await;
        let insert = format!("INSERT INTO t VALUES ('{changed}')");
        old.connect().await.run(&insert).await;
        let (mut session, mut holder) = futures::join!(new.connect(), new.connect());
        holder.run("BEGIN; INSERT INTO first VALUES ('1')").await;
        end_roll(&cluster, old).await;
        assert_eq!(session.ask(&insert).await, "ERROR:  40001");
        holder.run("COMMIT").await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(session.ask(&insert).await, "ERROR:  23505");
    });
}

#[test]
fn no_unique_index_is_built_on_a_changed_result_amid_a_roll() {
    baton_simhost::run(1, async {
        let ((_, changed, _), cluster) = (CALLS[0], Cluster::new());
        let setup = format!(
            "{CODE}; CREATE TABLE t AS SELECT text '{changed}' s;
            CREATE TABLE parts (given cents[], usual numeric[]); INSERT INTO parts VALUES (NULL, '{{1.005}}')"
        );
        let (old, new) = begin_roll(&cluster, &setup).await;
        let mut session = new.connect().await;
        let builds = [
            "CREATE UNIQUE INDEX ON t (amount(s))",
            "ALTER TABLE t ADD key numeric GENERATED ALWAYS AS (amount(s)) STORED UNIQUE",
            "CREATE UNIQUE INDEX ON parts (coalesce(given, usual))",
            "CREATE UNIQUE INDEX CONCURRENTLY ON t (amount(s))",
        ];
        for build in builds {
            assert_eq!(session.ask(build).await, "ERROR:  55000", "{build}");
        }
        let valid = "SELECT count(*) FROM pg_index WHERE indisvalid AND indrelid = 't'::regclass";
        assert_eq!(session.ask(valid).await, "0, SELECT 1");
        session.run("CREATE UNIQUE INDEX ON parts (coalesce(given, '{}'))").await;
        end_roll(&cluster, old).await;
        for build in builds {
            session.run(build).await;
        }
    });
}

#[test]
fn a_changed_result_does_not_stop_writes_that_no_unique_index_reads_it_for() {
    baton_simhost::run(1, async {
        let ((_, changed, same), cluster) = (CALLS[0], Cluster::new());
        let other =
            "CREATE TABLE other (s text, n numeric); CREATE UNIQUE INDEX ON other (lower(s))";
        let (_old, new) =
            begin_roll(&cluster, &format!("{CODE}; {other}; {}", tables("amount")[0])).await;
        let mut session = new.connect().await;
        session.run(&format!("BEGIN; INSERT INTO other VALUES ('a', amount('{changed}'))")).await;
        session.run(&format!("PREPARE p AS INSERT INTO t VALUES ('{same}'); COMMIT")).await;
        session.run("EXECUTE p").await;
    });
}

#[test]
fn the_check_and_the_count_of_tables_wait_for_what_a_new_level_starts() {
    baton_simhost::run(1, async {
        let ((_, changed, _), cluster) = (CALLS[0], Cluster::new());
        let setup = format!("{CODE}; {}", tables("amount")[0]);
        let (old, new) = begin_roll(&cluster, &setup).await;
        old.connect().await.run(&format!("INSERT INTO t VALUES ('{changed}')")).await;
        old.machine.kill();
        assert_eq!(new.engine.tables_to_upgrade(), 0);
        cluster.finalize().await;
        sleep(Duration::from_millis(100)).await;
        assert_eq!(new.engine.tables_to_upgrade(), 1);
        assert_eq!(new.check_indexes().await, [""; 0]);
        assert_eq!(new.engine.tables_to_upgrade(), 0);
    });
}

/// Replacing the function stands in for release 0.7, which read this interval.
#[test]
fn a_check_on_an_interval_that_is_now_refused_is_tested() {
    baton_simhost::run(1, async {
        let define =
            "CREATE OR REPLACE FUNCTION f(timestamp) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS";
        let setup = format!(
            "{define} $$BEGIN RETURN $1 + '1 day' > $1; END$$;
            CREATE TABLE t (at timestamp CHECK (f(at))); INSERT INTO t VALUES ('2030-01-01');
            {define} $$BEGIN RETURN $1 + 'day1' > $1; END$$"
        );
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, &setup).await;
        end_roll(&cluster, old).await;
        let invalid = "SELECT conname FROM pg_constraint WHERE NOT convalidated";
        assert_eq!(new.connect().await.ask(invalid).await, "t_at_check, SELECT 1");
    });
}
