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

fn meet_a_stranger(bug: Option<&str>) {
    simulate(bug, async {
        let cluster = Cluster::new();
        let (mut owner, mut stranger) = (
            cluster.start_node(1).await.connect().await,
            cluster.start_node(2).await.connect().await,
        );
        stranger.run("CREATE DOMAIN amount AS int; CREATE TYPE mood AS ENUM ('fine')").await;
        owner.run("CREATE TEMP TABLE t (a amount, m mood); INSERT INTO t VALUES (1, 'fine')").await;
        let require_below = |limit| format!("ALTER DOMAIN amount ADD CHECK (VALUE < {limit})");
        stranger.run(&require_below(100)).await;
        owner.run("BEGIN; ALTER TABLE t ADD b int; UPDATE t SET b = 50").await;
        stranger.start_waiting("DROP TYPE mood CASCADE").await;
        owner.run("COMMIT").await;
        assert_eq!(stranger.answer().await, "NOTICE:  00000, DROP TYPE");
        assert_eq!(owner.ask("TABLE t").await, "1|50, SELECT 1");
        owner.run("ALTER TABLE t ALTER b TYPE amount").await;
        assert_eq!(stranger.ask(&require_below(10)).await, "ERROR:  23514");
        stranger.run("BEGIN; DROP DOMAIN amount CASCADE").await;
        owner.start_waiting("SELECT a FROM t").await;
        stranger.run("COMMIT").await;
        assert_eq!(owner.answer().await, "ERROR:  42703");
    });
}

#[test]
fn another_sessions_ddl_reaches_them_between_their_owners_transactions() {
    meet_a_stranger(None);
}

#[test]
#[should_panic(expected = "assertion")]
fn a_stranger_that_does_not_wait_is_noticed() {
    meet_a_stranger(Some("temporary-shared-with-a-stranger"));
}

#[test]
fn making_and_dropping_them_uses_up_no_oids_and_disturbs_no_other_node() {
    simulate(None, async {
        let cluster = Cluster::new();
        let (mut maker, mut bystander) = (
            cluster.start_node(1).await.connect().await,
            cluster.start_node(2).await.connect().await,
        );
        bystander.run("CREATE TABLE first AS SELECT 1 AS n").await;
        let received = "SELECT blocks_received FROM baton_nodes WHERE id = 2";
        let mut counts = Vec::new();
        for _ in 0..2 {
            for _ in 0..40 {
                maker
                    .run("CREATE TEMP TABLE t (k serial PRIMARY KEY CHECK (k > 0)); DROP TABLE t")
                    .await;
                maker.run("CREATE FUNCTION pg_temp.f() RETURNS void LANGUAGE sql AS ''").await;
                maker.run("CREATE TEMP TABLE IF NOT EXISTS kept (); DROP FUNCTION pg_temp.f").await;
                bystander.run("TABLE first").await;
            }
            counts.push(bystander.ask(received).await);
        }
        assert_eq!(counts[0], counts[1]);
        bystander.run("CREATE TABLE second ()").await;
        let distance = "SELECT 'second'::regclass::int - 'first'::regclass::int";
        assert_eq!(bystander.ask(distance).await, "2, SELECT 1");
    });
}

async fn owner_and_stranger(cluster: &Cluster) -> (Connection, Connection) {
    let mut owner = cluster.start_node(1).await.connect().await;
    let schema = "CREATE TEMP TABLE t AS SELECT 1 AS n; CREATE TEMP SEQUENCE s; ANALYZE t;
        CREATE FUNCTION reads() RETURNS int RETURN (SELECT n FROM t);
        CREATE FUNCTION writes() RETURNS void BEGIN ATOMIC DELETE FROM t; END;
        CREATE TABLE draws (n int DEFAULT nextval('s'))";
    owner.run(schema).await;
    (owner, cluster.start_node(2).await.connect().await)
}

#[test]
fn no_stored_definition_leads_a_stranger_to_their_rows() {
    simulate(None, async {
        let cluster = Cluster::new();
        let (mut owner, mut stranger) = owner_and_stranger(&cluster).await;
        for sql in ["SELECT reads()", "SELECT writes()", "INSERT INTO draws DEFAULT VALUES"] {
            owner.run(sql).await;
            assert_eq!(stranger.ask(sql).await, "ERROR:  0A000", "{sql}");
        }
    });
}

#[test]
fn a_stranger_neither_samples_them_nor_waits_to() {
    simulate(None, async {
        let cluster = Cluster::new();
        let (mut owner, mut stranger) = owner_and_stranger(&cluster).await;
        let sampled = "SELECT count(*) FROM pg_stats WHERE tablename = 't'";
        assert_eq!(owner.ask(sampled).await, "1, SELECT 1");
        owner.run("BEGIN; TABLE t").await;
        stranger.run("SET lock_timeout = 100").await;
        let answers = [stranger.ask(sampled).await, stranger.ask("ANALYZE").await];
        assert_eq!(answers, ["0, SELECT 1", "ANALYZE"]);
    });
}

#[test]
fn event_triggers_know_their_schema_as_pg_temp() {
    simulate(None, async {
        let cluster = Cluster::new();
        let mut session = cluster.start_node(1).await.connect().await;
        let schema = "CREATE TABLE seen (schema text, identity text);
            CREATE FUNCTION see() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO seen SELECT schema_name, object_identity FROM pg_event_trigger_ddl_commands();
            END $$;
            CREATE EVENT TRIGGER see ON ddl_command_end EXECUTE FUNCTION see()";
        session.run(schema).await;
        session.run("CREATE TEMP TABLE t ()").await;
        assert_eq!(session.ask("TABLE seen").await, "pg_temp|pg_temp.t, SELECT 1");
    });
}

#[test]
fn an_oid_that_comes_round_again_has_no_past() {
    with_bug(Some("temporary-oids-wrap-at-once"), async {
        let cluster = Cluster::new();
        let mut session = cluster.start_node(1).await.connect().await;
        let create = "CREATE TEMP TABLE t (id serial PRIMARY KEY); SELECT 't'::regclass::oid";
        let first = session.ask(create).await;
        session.run("INSERT INTO t DEFAULT VALUES; SELECT FROM t WHERE id = 1; DISCARD TEMP").await;
        assert_eq!(session.ask(create).await, first);
        let counts = session.ask("SELECT n_tup_ins, idx_scan FROM pg_stat_user_tables").await;
        let drawn = [
            session.ask("SELECT currval('t_id_seq')").await,
            session.ask("SELECT lastval()").await,
        ];
        assert_eq!((&*counts, drawn), ("0|0, SELECT 1", ["ERROR:  55000"; 2].map(String::from)));
    });
}
