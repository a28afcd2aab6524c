//! Temporary objects beside other sessions, and after their own has ended. `scripts/temporary.sql` has
//! what one session sees.

use std::time::Duration;

use baton_host::sleep;
use baton_sql::Request;

use crate::errands::Stage;
use crate::frames::simulate;
use crate::harness::*;

const COUNT: &str = "SELECT (SELECT count(*) FROM pg_class WHERE relpersistence = 't'),
    count(*) FROM pg_namespace WHERE pg_is_other_temp_schema(oid)";

#[test]
fn each_session_finds_its_own_table_through_the_same_texts_and_functions() {
    simulate(None, async {
        let node = Cluster::new().start_node(1).await;
        let mut sessions = [node.connect().await, node.connect().await, node.connect().await];
        let schema = "CREATE TABLE t AS SELECT 0 AS n;
            CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM t); END'";
        sessions[0].run(schema).await;
        let sql = "SELECT n, f() FROM t";
        for session in &mut sessions {
            session.exchange([parse("named", sql), Request::Sync]).await;
        }
        let check = async |sessions: &mut [Connection], expected: [i32; 3]| {
            for at in [0, 1, 2, 1, 0, 2] {
                sessions[at].send(
                    [bind("", "named", &[]), execute("", 0)].into_iter().chain(pipeline(&[sql])),
                );
                let row = format!("{0}|{0}, SELECT 1", expected[at]);
                assert_eq!(sessions[at].answer().await, format!("{row}, {row}"));
            }
        };
        check(&mut sessions, [0, 0, 0]).await;
        for own in [1, 2] {
            sessions[own].run(&format!("CREATE TEMP TABLE t AS SELECT {own} AS n")).await;
        }
        check(&mut sessions, [0, 1, 2]).await;
        assert_eq!(sessions[0].ask(COUNT).await, "2|2, SELECT 1");
        let listed = "SELECT table_type FROM information_schema.tables WHERE table_name = 't'";
        assert_eq!(sessions[1].ask(listed).await, "BASE TABLE, LOCAL TEMPORARY, SELECT 2");
        sessions[1].run("DROP TABLE t").await;
        check(&mut sessions, [0, 0, 2]).await;
    });
}

fn pay_beside_a_temporary_table(bug: Option<&str>) {
    simulate(bug, async {
        let mut stage = Stage::new().await;
        let insert = "INSERT INTO entry (id) VALUES (7)";
        stage.origin.run("CREATE TEMP TABLE entry (id int)").await;
        stage.origin.exchange([parse("", insert), Request::Sync]).await;
        let pay = [bind("", "pay", &["0"]), execute("", 0)];
        stage.origin.exchange(pay.into_iter().chain(pipeline(&[insert]))).await;
        assert_eq!(stage.origin.ask("TABLE entry").await, "7, SELECT 1", "the row went astray");
        stage.origin.run("DROP TABLE entry").await;
        assert_eq!(stage.beside_a_payment(&[insert]).await, "INSERT 0 1");
    });
}

#[test]
fn a_session_sends_no_errands_while_it_has_temporary_objects() {
    pay_beside_a_temporary_table(None);
}

#[test]
#[should_panic(expected = "the row went astray")]
fn an_errand_that_misses_a_temporary_table_is_noticed() {
    pay_beside_a_temporary_table(Some("temporary-table-in-an-errand"));
}

fn end_sessions(bug: Option<&str>) {
    simulate(bug, async {
        let cluster = Cluster::new();
        let nodes =
            [cluster.start_node(1).await, cluster.start_node(2).await, cluster.start_node(3).await];
        let mut observer = nodes[1].connect().await;
        let mut sessions = Vec::new();
        let objects = "CREATE TEMP TABLE t (k serial PRIMARY KEY, v text UNIQUE);
            INSERT INTO t (v) SELECT repeat('v', 500) || n FROM generate_series(1, 500) n;
            CREATE VIEW v AS TABLE t; CREATE TYPE pg_temp.mood AS ENUM ('fine');
            CREATE FUNCTION pg_temp.f(mood) RETURNS int LANGUAGE sql AS 'SELECT 1'";
        for node in &nodes {
            sessions.push(node.connect().await);
            sessions.last_mut().unwrap().run(objects).await;
        }
        let leaves = nodes[1].leaves().await;
        assert_eq!(observer.ask(COUNT).await, "15|3, SELECT 1");
        sessions.pop();
        nodes[0].machine.kill();
        sleep(Duration::from_secs(3)).await;
        assert_eq!(observer.ask(COUNT).await, "5|1, SELECT 1", "the wrong ones went");
        assert_eq!(
            sessions[1].ask("SELECT count(*), pg_temp.f('fine') FROM v").await,
            "500|1, SELECT 1"
        );
        assert!(nodes[1].leaves().await < leaves / 2);
    });
}

#[test]
fn they_go_with_their_session_or_its_node() {
    end_sessions(None);
}

#[test]
#[should_panic(expected = "the wrong ones went")]
fn dropping_those_of_a_living_session_is_noticed() {
    end_sessions(Some("temporary-dropped-under-its-session"));
}
