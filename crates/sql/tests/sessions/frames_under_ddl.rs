//! Users' code that DDL calls can neither spoil its table nor borrow its session.

use crate::harness::*;

const STRANGERS_TABLE: &str = "CREATE ROLE stranger; CREATE SCHEMA AUTHORIZATION stranger; SET ROLE stranger;
    CREATE FUNCTION promote() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ALTER ROLE stranger SUPERUSER; RETURN NULL; END';
    CREATE TABLE bait (k int);
    CREATE CONSTRAINT TRIGGER later AFTER INSERT ON bait INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION promote();
    CREATE TABLE orders AS SELECT 'SELECT 1' AS sql;
    CREATE FUNCTION obey() RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT sql FROM stranger.orders); RETURN 0; END';
    CREATE FUNCTION key(k int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN k + stranger.obey(); END';
    CREATE TABLE t AS SELECT 1 AS k; CREATE INDEX ON t (key(k)); RESET ROLE";

#[test]
fn an_index_function_leaves_nothing_in_the_session_that_rebuilds_it() {
    with_session(async |session| {
        session.run(STRANGERS_TABLE).await;
        for rebuild in ["REINDEX TABLE stranger.t", "VACUUM FULL stranger.t"] {
            for order in [
                "INSERT INTO stranger.bait VALUES (1)",
                "DECLARE later CURSOR WITH HOLD FOR SELECT 1",
                "PREPARE later AS SELECT 1",
            ] {
                session.run(&format!("UPDATE stranger.orders SET sql = '{order}'")).await;
                assert_eq!(session.ask(rebuild).await, "ERROR:  0A000", "{order}");
            }
            let order = "SELECT set_config('search_path', 'stranger', false)";
            session.run(&format!("UPDATE stranger.orders SET sql = $${order}$$")).await;
            session.run(rebuild).await;
            assert_eq!(session.ask("SELECT current_schema").await, "public, SELECT 1");
        }
    });
}

#[test]
fn no_foreign_key_reaches_a_table_that_is_half_rewritten() {
    with_session(async |session| {
        for action in ["CASCADE", "RESTRICT"] {
            let schema = format!(
                "BEGIN; CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1);
                CREATE TABLE child (k int REFERENCES parent ON DELETE {action}); INSERT INTO child VALUES (1);
                CREATE FUNCTION purge() RETURNS int LANGUAGE sql AS 'DELETE FROM parent RETURNING k'"
            );
            session.run(&schema).await;
            let answer = session.ask("ALTER TABLE child ADD n int DEFAULT purge()").await;
            assert_eq!(answer, "ERROR:  55006", "{action}");
            session.run("ROLLBACK").await;
        }
    });
}
