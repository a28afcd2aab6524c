//! What the stream makes of definitions and settings around it, and who waits for those.

use std::time::Duration;

use baton_host::{sleep, timeout};

use crate::feed::{SLOT, drain, drain_as, position, published};
use crate::harness::*;

const EMIT: &str = "SELECT pg_logical_emit_message(true, 'outbox', '')";

#[test]
fn a_stream_does_not_pass_a_time_without_its_publication() {
    const MAKE: &str = "CREATE PUBLICATION p FOR TABLE t";
    baton_simhost::run(1, async {
        let schema = "CREATE TABLE t (id int); CREATE PUBLICATION q; CREATE ROLE r SUPERUSER";
        let (node, _, mut session) = published(&Cluster::new(), schema).await;
        session.run(&format!("DROP PUBLICATION p, q; {MAKE}; INSERT INTO t VALUES (1)")).await;
        session.run("BEGIN; SAVEPOINT s; DROP PUBLICATION p; ROLLBACK TO s; COMMIT").await;
        assert_eq!(drain(&node).await, "{ t(*id) +t:1 }");
        for drop in ["DROP PUBLICATION p", "ALTER PUBLICATION p OWNER TO r; DROP OWNED BY r"] {
            session.run(drop).await;
            let dropped = position(&mut session).await;
            for sql in ["INSERT INTO t VALUES (2)", MAKE, "INSERT INTO t VALUES (3)"] {
                session.run(sql).await;
            }
            assert_eq!(drain(&node).await, "ERROR:  42704");
            session.run(&format!("SELECT pg_replication_slot_advance('s', '{dropped}')")).await;
            assert_eq!(drain(&node).await, "{ t(*id) +t:3 }");
        }
    });
}

#[test]
fn a_publication_that_is_made_again_hides_no_change_of_its_own_transaction() {
    const MAKE: &str = "CREATE PUBLICATION p FOR ALL TABLES";
    baton_simhost::run(1, async {
        let (node, _, mut session) = published(&Cluster::new(), "CREATE TABLE t (id int)").await;
        let harmless = format!(
            "INSERT INTO t VALUES (1); DROP PUBLICATION p; CREATE PUBLICATION q; CREATE TABLE u ();
            {MAKE}; INSERT INTO t VALUES (2)"
        );
        session.run(&harmless).await;
        assert_eq!(drain(&node).await, "{ t(*id) +t:1 +t:2 }");
        let twice = format!("INSERT INTO t VALUES (3); {MAKE}; DROP PUBLICATION p");
        let new_table = "CREATE TABLE v AS SELECT 1";
        for change in ["UPDATE t SET id = 0", "DELETE FROM t", "TRUNCATE t", new_table, &twice] {
            session.run(&format!("DROP PUBLICATION p; {change}; {MAKE}")).await;
            assert_eq!(drain(&node).await, "ERROR:  42704", "{change}");
            session.run("SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())").await;
        }
    });
}

#[test]
fn a_partition_has_its_parents_row_security_and_its_writer_waits_for_no_parent() {
    baton_simhost::run(1, async {
        let schema = "CREATE TABLE m (id int) PARTITION BY RANGE (id);
            CREATE TABLE m1 PARTITION OF m DEFAULT; CREATE USER u REPLICATION";
        let (node, _, mut session) = published(&Cluster::new(), schema).await;
        session.run("INSERT INTO m VALUES (1)").await;
        assert_eq!(drain_as(&node, "u", "p").await, "{ m1(*id) +m1:1 }");
        session.run("ALTER TABLE m ENABLE ROW LEVEL SECURITY").await;
        let mut rival = node.connect().await;
        for (lock, table) in [("SELECT", "m"), ("SELECT", "m1"), ("LOCK ONLY m", "m1")] {
            rival.run(&format!("BEGIN; {lock}")).await;
            session.run(&format!("SET lock_timeout = 100; INSERT INTO {table} VALUES (2)")).await;
            rival.run("COMMIT").await;
            assert_eq!(drain_as(&node, "u", "p").await, "ERROR:  42501");
            assert_eq!(drain(&node).await, "{ m1(*id) +m1:2 }");
        }
    });
}

#[test]
fn a_name_is_spelled_alike_whatever_its_writers_path() {
    baton_simhost::run(1, async {
        let schema = "CREATE SCHEMA s; CREATE TABLE s.o (); CREATE TYPE s.e AS ENUM ();
            CREATE TABLE t (a regclass, b regtype[], c regclass)";
        let (node, _, mut session) = published(&Cluster::new(), schema).await;
        session.run("SET search_path = s, public").await;
        let insert = "INSERT INTO t VALUES ('o', '{e}', 'pg_class') RETURNING a, b";
        assert_eq!(session.ask(insert).await, "o|{e}, INSERT 0 1");
        assert_eq!(drain(&node).await, "{ t(*a,*b,*c) +t:s.o|{s.e}|pg_class }");
    });
}

#[test]
fn a_message_and_a_change_of_a_publication_do_not_wait_for_each_other() {
    const APART: &str = "SELECT pg_logical_emit_message(false, 'apart', '')";
    baton_simhost::run(1, async {
        let (node, _, mut payer) = published(&Cluster::new(), "CREATE TABLE t (id int)").await;
        let (mut creator, mut changer) = futures::join!(node.connect(), node.connect());
        let mut pay = async |sql: &str| timeout(Duration::from_secs(1), payer.run(sql)).await;
        pay(&format!("BEGIN; CREATE PUBLICATION q; {APART}; ROLLBACK")).await.unwrap();
        creator.run("BEGIN; CREATE TABLE later (id int)").await;
        changer.start_waiting("CREATE PUBLICATION q FOR ALL TABLES").await;
        pay(&format!("BEGIN; {EMIT}; {APART}")).await.unwrap();
        creator.run("COMMIT").await;
        assert_eq!(changer.answer().await, "CREATE PUBLICATION");
        pay("COMMIT").await.unwrap();
        assert_eq!(drain(&node).await, "message:apart message:apart { message:outbox }");
    });
}

#[test]
fn a_first_slot_gives_up_on_its_own_transaction_and_on_no_other() {
    baton_simhost::run(1, async {
        let node = Cluster::new().start_node(1).await;
        node.connect().await.run("CREATE DATABASE other").await;
        let (mut maker, mut writer) =
            futures::join!(node.connect_to("other"), node.connect_to("other"));
        maker.run("CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t").await;
        for first in [EMIT, "DELETE FROM t"] {
            maker.run(&format!("BEGIN; {first}")).await;
            let answer = timeout(Duration::from_secs(8), maker.ask(SLOT)).await;
            assert_eq!(answer.unwrap(), "ERROR:  55P03");
            maker.run("ROLLBACK").await;
        }
        writer.run("BEGIN; INSERT INTO t VALUES (1)").await;
        maker.start_waiting(SLOT).await;
        sleep(Duration::from_secs(20)).await;
        writer.run("COMMIT").await;
        assert!(maker.answer().await.ends_with("SELECT 1"));
    });
}
