//! What is computed around the moment at which the level is raised. As with glibc, the C library must round
//! `exp(556)` otherwise than the program for these races to arise.

use std::time::Duration;

use baton_host::sleep;

use crate::harness::Cluster;
use crate::rolls::{ROUNDED, begin_first_roll, begin_roll, end_roll};

#[test]
fn a_float_key_is_not_taken_twice_before_its_check() {
    baton_simhost::run(1, async {
        let setup = "CREATE TABLE first (x float8); CREATE INDEX ON first (exp(x));
            CREATE TABLE a (x float8, y float8 GENERATED ALWAYS AS (exp(x)) STORED UNIQUE);
            CREATE TABLE b (x float8); CREATE UNIQUE INDEX ON b (exp(x));
            CREATE TABLE c (x float8); CREATE UNIQUE INDEX ON c ((x / 556 * exp(556::float8)))";
        let cluster = Cluster::new();
        let (old, new) = begin_first_roll(&cluster, setup).await;
        let rows =
            "INSERT INTO a VALUES (556); INSERT INTO b VALUES (556); INSERT INTO c VALUES (556)";
        old.connect().await.run(rows).await;
        let (mut session, mut holder) = futures::join!(new.connect(), new.connect());
        holder.run("BEGIN; INSERT INTO first VALUES (1)").await;
        end_roll(&cluster, old).await;
        assert_eq!(session.ask("SELECT y = exp(x) FROM a").await, "t, SELECT 1");
        for table in ["a", "b", "c"] {
            session.run(&format!("PREPARE {table} AS INSERT INTO {table} VALUES (556)")).await;
            for _ in 0..2 {
                let answer = session.ask(&format!("EXECUTE {table}")).await;
                assert!(
                    ["ERROR:  40001", "ERROR:  23505"].iter().any(|it| answer.ends_with(it)),
                    "{table}: {answer}"
                );
            }
        }
        session.run("INSERT INTO a VALUES (0); INSERT INTO b VALUES (0)").await;
        session.run("INSERT INTO first VALUES (556)").await;
        holder.run("COMMIT").await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(session.ask("EXECUTE a").await, "ERROR:  23505");
        session.run("INSERT INTO c VALUES (1)").await;
        assert_eq!(new.check_indexes().await, [""; 0]);
    });
}

#[test]
fn a_migration_that_is_open_meanwhile_leaves_nothing_unchecked() {
    for migration in [
        "CREATE UNIQUE INDEX ON t (exp(x))",
        "ALTER TABLE t ADD y float8 GENERATED ALWAYS AS (exp(x)) STORED",
        "ALTER TABLE t ADD CHECK (exp(x) > 0)",
    ] {
        baton_simhost::run(1, async move {
            let setup = "CREATE TABLE t AS SELECT 556::float8 x; CREATE TABLE u (x float8 CHECK (exp(x) > 0))";
            let cluster = Cluster::new();
            let (old, new) = begin_first_roll(&cluster, setup).await;
            let mut session = new.connect().await;
            session.run(&format!("BEGIN; {migration}")).await;
            end_roll(&cluster, old).await;
            session.run("COMMIT").await;
            assert_eq!(new.check_indexes().await, [""; 0]);
        });
    }
}

/// Replacing this function stands in for a release that computes it differently.
const DEFINE: &str = "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS";

#[test]
fn a_domains_check_is_tested_against_old_rows() {
    baton_simhost::run(1, async {
        let setup = format!(
            "{ROUNDED}; {DEFINE} 'BEGIN RETURN $1::cents; END';
            CREATE DOMAIN d AS int CONSTRAINT fails CHECK (f(VALUE) > 1) CONSTRAINT holds CHECK (f(VALUE) > 0);
            CREATE DOMAIN e AS int CONSTRAINT nested CHECK (f(VALUE) > 1);
            CREATE TABLE u (n d, more e[]); INSERT INTO u VALUES (2, ARRAY[2]);
            {DEFINE} 'BEGIN RETURN ($1 / 2)::cents; END'"
        );
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, &setup).await;
        end_roll(&cluster, old).await;
        let invalid = "SELECT conname FROM pg_constraint WHERE NOT convalidated ORDER BY 1";
        assert_eq!(new.connect().await.ask(invalid).await, "fails, nested, SELECT 2");
    });
}

#[test]
fn a_generated_key_that_a_new_node_computes_otherwise_is_not_taken_twice_amid_the_roll() {
    baton_simhost::run(1, async {
        let setup = format!(
            "{ROUNDED}; {DEFINE} 'BEGIN RETURN $1::cents; END';
            CREATE TABLE agrees (n int, key int GENERATED ALWAYS AS (f(n)) STORED PRIMARY KEY);
            CREATE TABLE clash (LIKE agrees INCLUDING GENERATED INCLUDING INDEXES);
            INSERT INTO agrees VALUES (0); INSERT INTO clash VALUES (2);
            {DEFINE} 'BEGIN RETURN ($1 / 2)::cents; END'"
        );
        let cluster = Cluster::new();
        let (_old, new) = begin_roll(&cluster, &setup).await;
        let mut session = new.connect().await;
        assert_eq!(session.ask("INSERT INTO clash VALUES (2)").await, "ERROR:  55000");
        session.run("INSERT INTO agrees VALUES (2)").await;
        let plan = session.ask("EXPLAIN SELECT FROM agrees WHERE key = 0").await;
        assert!(plan.contains("agrees_pkey"), "{plan}");
        session.run("UPDATE clash SET key = DEFAULT; REINDEX TABLE clash").await;
        let _later = cluster.start_node(3).await;
        assert_eq!(session.ask("INSERT INTO clash VALUES (2)").await, "ERROR:  23505");
    });
}

#[test]
fn a_check_that_one_partition_fails_is_valid_in_none_of_its_family() {
    baton_simhost::run(1, async {
        let setup = format!(
            "{ROUNDED}; {DEFINE} 'BEGIN RETURN $1::cents; END';
            CREATE TABLE u (n int CONSTRAINT fails CHECK (f(n) > 1) CONSTRAINT holds CHECK (f(n) > 0)) PARTITION BY LIST (n);
            CREATE TABLE u2 PARTITION OF u FOR VALUES IN (2); CREATE TABLE u4 PARTITION OF u FOR VALUES IN (4);
            INSERT INTO u VALUES (2), (4); {DEFINE} 'BEGIN RETURN ($1 / 2)::cents; END'"
        );
        let cluster = Cluster::new();
        let (old, new) = begin_roll(&cluster, &setup).await;
        end_roll(&cluster, old).await;
        let mut session = new.connect().await;
        let invalid = "SELECT conname FROM pg_constraint WHERE NOT convalidated";
        assert_eq!(session.ask(invalid).await, "fails, fails, fails, SELECT 3");
        // A dump adds it in this way.
        session.run("ALTER TABLE u DROP CONSTRAINT fails").await;
        session.run("ALTER TABLE u ADD CONSTRAINT fails CHECK (f(n) > 1) NOT VALID").await;
        session.run("CREATE TABLE u3 PARTITION OF u FOR VALUES IN (3)").await;
        let validate = "ALTER TABLE u VALIDATE CONSTRAINT fails";
        for refused in ["INSERT INTO u VALUES (2)", "INSERT INTO u3 VALUES (3)", validate] {
            assert_eq!(session.ask(refused).await, "ERROR:  23514", "{refused}");
        }
        session.run(&format!("DELETE FROM u2; {validate}")).await;
        assert_eq!(session.ask(invalid).await, "SELECT 0");
    });
}

#[test]
fn no_copy_of_a_template_escapes_the_checks() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let (old, new) = begin_first_roll(&cluster, "CREATE DATABASE model").await;
        let table = "CREATE TABLE t (x float8, y float8 GENERATED ALWAYS AS (exp(x)) STORED)";
        old.connect_to("model").await.run(&format!("{table}; INSERT INTO t VALUES (556)")).await;
        let (mut session, mut holder) = futures::join!(new.connect(), new.connect());
        holder.run(table).await;
        holder.run("BEGIN; INSERT INTO t VALUES (1)").await;
        end_roll(&cluster, old).await;
        session.run("CREATE DATABASE empty").await;
        assert_eq!(session.ask("CREATE DATABASE copy TEMPLATE model").await, "ERROR:  55006");
        holder.run("COMMIT").await;
        sleep(Duration::from_secs(10)).await;
        session.run("CREATE DATABASE copy TEMPLATE model").await;
        assert_eq!(
            new.connect_to("copy").await.ask("SELECT y = exp(x) FROM t").await,
            "t, SELECT 1"
        );
    });
}
