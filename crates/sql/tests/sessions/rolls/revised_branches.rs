//! Intervals from text, and the arrays of domains in branches, while releases that differ in them meet.

use baton_model::Level;

use crate::harness::Cluster;
use crate::rolls::{begin_roll_to, end_roll};

#[test]
fn an_interval_that_was_split_otherwise_is_no_key_until_its_index_is_checked() {
    for body in [
        "RETURNS text LANGUAGE sql AS 'SELECT $1::interval::text'",
        "RETURNS interval LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'",
    ] {
        baton_simhost::run(1, async move {
            let (cluster, body) = (Cluster::new(), body.replace(" AS ", " IMMUTABLE AS "));
            let setup = format!(
                "CREATE FUNCTION span(text) {body}; CREATE TABLE t (s text);
                CREATE UNIQUE INDEX by_span ON t (span(s))"
            );
            let (old, new) = begin_roll_to(Level::THIRD, &cluster, &setup).await;
            let mut session = new.connect().await;
            let (odd, lookup) = (
                "INSERT INTO t VALUES ('1.5-2 hours')",
                "EXPLAIN SELECT FROM t WHERE span(s) = '1'",
            );
            assert!(!session.ask(lookup).await.contains("by_span"), "{body}");
            assert_eq!(session.ask(odd).await, "ERROR:  55000", "{body}");
            session.run("INSERT INTO t VALUES ('1.5 hours'), ('1-2 -3 +4:05:06.7')").await;
            end_roll(&cluster, old).await;
            assert!(session.ask(lookup).await.contains("by_span"), "{body}");
            session.run(odd).await;
        });
    }
}

#[test]
fn a_branch_that_now_has_a_domain_gives_no_value_two_keys() {
    for key in [
        "coalesce(nullif(given, '{}'), usual)",
        "coalesce(whole, given, usual)",
        "f(usual)",
        "coalesce(nullif(array_fill(one, '{0}'), '{}'), usual)",
        "coalesce(nullif(whole::_cents, '{}'), usual)",
        "coalesce(nullif((ROW(whole)::list).items, '{}'), usual)",
    ] {
        baton_simhost::run(1, async move {
            let setup = format!(
                "CREATE DOMAIN cents AS numeric(9, 2);
                CREATE FUNCTION f(numeric[]) RETURNS numeric[] IMMUTABLE LANGUAGE sql
                    AS $$SELECT coalesce(nullif('{{}}'::cents[], '{{}}'), $1)$$;
                CREATE TYPE list AS (items cents[]);
                CREATE TABLE t (whole int[], given cents[], usual numeric[], one cents DEFAULT 1);
                CREATE UNIQUE INDEX ON t (({key})); INSERT INTO t VALUES (NULL, NULL, '{{1.005}}')"
            );
            let cluster = Cluster::new();
            let (old, new) = begin_roll_to(Level::FOURTH, &cluster, &setup).await;
            let (mut session, again) = (new.connect().await, "INSERT INTO t TABLE t");
            let lookup = format!("SELECT count(*) FROM t WHERE {key} = '{{1.01}}'");
            assert_eq!(session.ask(&lookup).await, "1, SELECT 1", "{key}");
            assert_eq!(session.ask(again).await, "ERROR:  55000", "{key}");
            end_roll(&cluster, old).await;
            assert_eq!(session.ask(again).await, "ERROR:  23505", "{key}");
            assert_eq!(new.check_indexes().await, [""; 0]);
        });
    }
}

#[test]
fn an_index_that_is_only_checked_again_stays_in_use_amid_the_roll() {
    baton_simhost::run(1, async {
        let setup = "CREATE FUNCTION span(text) RETURNS interval IMMUTABLE LANGUAGE sql AS 'SELECT $1::interval';
            CREATE TABLE t (s text); CREATE UNIQUE INDEX by_span ON t (span(s))";
        let cluster = Cluster::new();
        let (_old, new) = begin_roll_to(Level::FOURTH, &cluster, setup).await;
        let mut session = new.connect().await;
        assert!(session.ask("EXPLAIN SELECT FROM t WHERE span(s) = '1'").await.contains("by_span"));
        session.run("INSERT INTO t VALUES ('1.5-2 hours')").await;
    });
}

#[test]
fn a_check_with_effects_is_not_run_by_the_upgrade() {
    baton_simhost::run(1, async {
        let setup = "CREATE FUNCTION f(text) RETURNS bool LANGUAGE sql
                AS $$SELECT to_number($1, '9') > 0 AND setval('serial'::text || 's', 5) > 0$$;
            CREATE SEQUENCE serials; CREATE TABLE t (s text CHECK (f(s)));
            INSERT INTO t VALUES ('1'); SELECT setval('serials', 70)";
        let cluster = Cluster::new();
        let (old, new) = begin_roll_to(Level::FOURTH, &cluster, setup).await;
        end_roll(&cluster, old).await;
        assert_eq!(new.connect().await.ask("SELECT nextval('serials') > 70").await, "t, SELECT 1");
    });
}
