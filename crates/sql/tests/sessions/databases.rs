//! Several databases in one cluster: what they share, and what they keep apart.

use std::time::Duration;

use baton_host::sleep;

use crate::frames::simulate;
use crate::harness::*;

fn story(tell: impl AsyncFnOnce([Node; 2], Connection) + 'static) {
    simulate(None, async {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let admin = nodes[0].connect_to("postgres").await;
        tell(nodes, admin).await;
    });
}

async fn log_in(node: &Node, user: &str, database: &str) -> Result<Connection, String> {
    node.connect_with(&[("user", user), ("database", database)])
        .await
        .map_err(|it| it.state.to_string())
}

async fn refuses(session: &mut Connection, cases: &[(&str, &str)]) {
    for (sql, state) in cases {
        assert_eq!(session.ask(sql).await, format!("ERROR:  {state}"), "{sql}");
    }
}

#[test]
fn a_copy_has_all_of_its_template_and_then_goes_its_own_way() {
    story(async |nodes, mut admin| {
        let schema = "CREATE SCHEMA s; CREATE TYPE s.mood AS ENUM ('fine');
            CREATE TABLE t (k serial PRIMARY KEY, mood s.mood, big text); CREATE INDEX ON t (length(big));
            CREATE TABLE heap (k int REFERENCES t); CREATE VIEW v AS SELECT k, mood, length(big) FROM t;
            CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO heap VALUES (NEW.k); RETURN NULL; END';
            CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f();
            INSERT INTO t (mood, big) VALUES ('fine', repeat('x', 50000))";
        nodes[1].connect().await.run(schema).await;
        admin.run("CREATE DATABASE copy TEMPLATE baton").await;
        let (mut first, mut copy) = (nodes[1].connect().await, nodes[1].connect_to("copy").await);
        first.run("BEGIN; DROP TABLE t CASCADE; SELECT pg_advisory_lock(1); LISTEN jobs").await;
        copy.run("INSERT INTO t DEFAULT VALUES; SELECT pg_advisory_lock(1)").await;
        first.run("COMMIT").await;
        copy.run("NOTIFY jobs").await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(first.ask("TABLE t").await, "ERROR:  42P01");
        assert_eq!(
            copy.ask("TABLE v; TABLE heap ORDER BY 1").await,
            "1|fine|50000, 2|NULL|NULL, SELECT 2, 1, 2, SELECT 2"
        );
        let own = "SELECT current_database(), table_catalog FROM information_schema.views WHERE table_name = 'v'";
        assert_eq!(copy.ask(own).await, "copy|copy, SELECT 1");
        assert_eq!(copy.ask("SELECT count(*) FROM copy.public.t").await, "2, SELECT 1");
        let across = ["TABLE baton.public.heap", "DO 'BEGIN DELETE FROM baton.public.heap; END'"];
        refuses(&mut copy, &across.map(|sql| (sql, "0A000"))).await;
        assert_eq!(nodes[0].check_indexes().await, [""; 0]);
    });
}

#[test]
fn a_database_goes_only_without_sessions_and_frees_its_room() {
    story(async |nodes, mut admin| {
        let leaves = nodes[0].leaves().await;
        for _ in 0..2 {
            let mut user = nodes[1].connect().await;
            user.run("CREATE SCHEMA s; CREATE TABLE t AS SELECT repeat('x', 999) FROM generate_series(1, 500)").await;
            let in_use = [
                "DROP DATABASE baton",
                "ALTER DATABASE baton RENAME TO b",
                "CREATE DATABASE b TEMPLATE baton",
            ];
            refuses(&mut admin, &in_use.map(|sql| (sql, "55006"))).await;
            admin.run("DROP DATABASE baton WITH (FORCE)").await;
            assert_eq!(user.answer().await, "FATAL:  57P01, <closed>");
            assert_eq!(log_in(&nodes[1], "baton", "baton").await.err().unwrap(), "3D000");
            sleep(Duration::from_secs(2)).await;
            assert!(nodes[0].leaves().await <= leaves + 2);
            admin.run("CREATE DATABASE new").await;
            admin.run("ALTER DATABASE new RENAME TO baton").await;
        }
        refuses(
            &mut admin,
            &[
                ("DROP DATABASE postgres", "55006"),
                ("DROP DATABASE template1", "42809"),
                ("DROP DATABASE new", "3D000"),
                ("CREATE DATABASE baton", "42P04"),
                ("CREATE DATABASE d TEMPLATE new", "3D000"),
                ("CREATE DATABASE d ENCODING 'LATIN1'", "0A000"),
                ("CREATE DATABASE d LC_COLLATE 'sv_SE.UTF-8'", "0A000"),
                ("CREATE DATABASE d; SELECT", "25001"),
            ],
        )
        .await;
    });
}

#[test]
fn a_login_that_races_a_drop_never_gets_into_a_dropped_database() {
    story(async |nodes, mut admin| {
        let mut endings = std::collections::BTreeSet::new();
        for head_start in (0..3000).step_by(150) {
            admin.ask("CREATE DATABASE d").await;
            let drop = async {
                sleep(Duration::from_micros(3000 - head_start)).await;
                admin.ask("DROP DATABASE d").await
            };
            let enter = async {
                sleep(Duration::from_micros(head_start)).await;
                log_in(&nodes[1], "baton", "d").await
            };
            let (dropped, entered) = futures::join!(drop, enter);
            endings.insert((dropped, entered.is_ok()));
        }
        assert_eq!(
            endings,
            [("DROP DATABASE".into(), false), ("ERROR:  55006".into(), true)].into()
        );
    });
}

#[test]
fn roles_are_shared_and_a_database_has_its_own_rights_and_defaults() {
    story(async |nodes, mut admin| {
        admin.run("CREATE USER maker CREATEDB; CREATE USER guest").await;
        let mut guest = log_in(&nodes[1], "guest", "baton").await.unwrap();
        let mut maker = log_in(&nodes[1], "maker", "template1").await.unwrap();
        maker.run("CREATE DATABASE own CONNECTION LIMIT 2").await;
        refuses(
            &mut maker,
            &[("CREATE DATABASE d TEMPLATE baton", "42501"), ("CREATE TABLE t ()", "42501")],
        )
        .await;
        let denied = [
            "CREATE DATABASE d",
            "DROP DATABASE own",
            "ALTER DATABASE own SET work_mem = '1MB'",
            "CREATE SCHEMA s",
            "TABLE pg_authid",
        ];
        refuses(&mut guest, &denied.map(|sql| (sql, "42501"))).await;
        let mut maker = log_in(&nodes[0], "maker", "own").await.unwrap();
        maker.run("CREATE TABLE t (); CREATE SCHEMA s; GRANT SELECT ON t TO guest").await;
        admin.run("ALTER DATABASE own SET a.b = 1").await;
        maker
            .run("ALTER DATABASE own SET work_mem = '1MB'; REVOKE ALL ON DATABASE own FROM public")
            .await;
        assert_eq!(log_in(&nodes[1], "guest", "own").await.err().unwrap(), "42501");
        assert_eq!(log_in(&nodes[1], "baton", "template0").await.err().unwrap(), "55000");
        refuses(&mut admin, &[("DROP ROLE guest", "2BP01"), ("SHOW a.b", "42704")]).await;
        maker.run("GRANT CONNECT ON DATABASE own TO guest").await;
        let mut guest = log_in(&nodes[1], "guest", "own").await.unwrap();
        assert_eq!(guest.ask("SHOW work_mem").await, "1MB, SHOW");
        assert_eq!(guest.ask("SHOW a.b; CREATE TEMP TABLE t ()").await, "1, SHOW, ERROR:  42501");
        assert_eq!(log_in(&nodes[0], "guest", "own").await.err().unwrap(), "53300");
        admin.run("CREATE ROLE late").await;
        maker.run("BEGIN; GRANT SELECT ON t TO late").await;
        admin.start_waiting("DROP ROLE late").await;
        maker.run("COMMIT").await;
        assert_eq!(admin.answer().await, "ERROR:  2BP01");
    });
}

#[test]
fn an_errand_runs_in_its_sessions_database() {
    story(async |nodes, mut admin| {
        let schema = "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)";
        nodes[0].connect_to("template1").await.run(schema).await;
        for database in ["one", "two"] {
            admin.run(&format!("CREATE DATABASE {database}")).await;
            let mut sessions =
                [nodes[0].connect_to(database).await, nodes[1].connect_to(database).await];
            let (before, add) = (errands_committed(), || {
                pipeline(&["UPDATE t SET v = v + 1 WHERE k = 1 RETURNING v"])
            });
            make_hot(&mut sessions, add).await;
            make_hot(&mut sessions, add).await;
            assert!(errands_committed() > before);
            assert_eq!(sessions[0].ask("SELECT v FROM t").await, "400, SELECT 1");
        }
    });
}

#[test]
fn each_database_folds_case_its_own_way() {
    story(async |nodes, mut admin| {
        refuses(&mut admin, &[("CREATE DATABASE ascii LOCALE 'C'", "22023")]).await;
        admin.run("CREATE DATABASE ascii LOCALE 'C' TEMPLATE template0").await;
        admin.run("CREATE DATABASE copy TEMPLATE ascii").await;
        admin.run("CREATE DATABASE unicode LC_CTYPE 'C.utf8'").await;
        let sql = "SELECT lower('ÉA'), current_setting('lc_ctype') = datctype FROM pg_database
            WHERE datname = current_database()";
        for (database, answer) in [("ascii", "Éa|t"), ("copy", "Éa|t"), ("unicode", "éa|t")] {
            assert_eq!(
                nodes[1].connect_to(database).await.ask(sql).await,
                format!("{answer}, SELECT 1")
            );
        }
    });
}

#[test]
fn each_databases_transactions_and_rows_are_counted_on_all_nodes() {
    crate::across_nodes::with_two(1, async |nodes, admin, _| {
        admin.run("CREATE DATABASE shop").await;
        let mut sessions = [nodes[1].connect_to("shop").await, nodes[2].connect_to("shop").await];
        sessions[0].run("CREATE TABLE t (k int)").await;
        sessions[0].run("SELECT pg_stat_reset()").await;
        for session in &mut sessions {
            session.run("INSERT INTO t VALUES (1), (2), (3)").await;
            assert_eq!(session.ask("SELECT 1 / (k - k) FROM t").await, "ERROR:  22012");
        }
        let counts = "SELECT numbackends, xact_commit, xact_rollback, tup_inserted
            FROM pg_stat_database WHERE datname = 'shop'";
        // The reset's own commit comes after it.
        assert_eq!(admin.ask(counts).await, "2|3|2|6, SELECT 1");
    });
}
