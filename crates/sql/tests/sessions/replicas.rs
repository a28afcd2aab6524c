//! `session_replication_role` holds wherever a session's work runs, or is refused.

use baton_simhost::Machine;

use crate::errands::Stage;
use crate::harness::*;

#[test]
fn a_forwarded_transaction_has_its_sessions_role() {
    baton_simhost::run(1, async {
        let mut stage = Stage::new().await;
        let schema = "CREATE TABLE child (account int REFERENCES account, note text);
            CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := ''fired''; RETURN NEW; END';
            CREATE TRIGGER mark BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION mark()";
        stage.home.run(schema).await;
        let [sound, orphan] =
            [1, 2].map(|it| format!("INSERT INTO child VALUES ({it}, 'as sent') RETURNING note"));
        for (role, answers) in [
            ("origin", ["fired, INSERT 0 1", "ERROR:  23503"]),
            ("replica", ["as sent, INSERT 0 1"; 2]),
            ("origin", ["fired, INSERT 0 1", "ERROR:  23503"]),
        ] {
            stage.origin.run(&format!("SET session_replication_role = {role}")).await;
            let before = errands_committed();
            assert_eq!(stage.beside_a_payment(&[&sound]).await, answers[0]);
            assert!(errands_committed() > before, "the home did not run it");
            assert!(stage.beside_a_payment(&[&orphan]).await.ends_with(answers[1]));
        }
    });
}

#[test]
fn it_is_refused_while_a_node_might_not_obey_it() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        Machine::current().set_releases_ahead(-1);
        let old = cluster.start_node(1).await;
        Machine::current().set_releases_ahead(0);
        let new = cluster.start_node(2).await;
        let (mut session, login) =
            (new.connect().await, [("user", "baton"), ("session_replication_role", "replica")]);
        let ways = [
            "SET session_replication_role = replica",
            "SELECT set_config('Session_Replication_Role', 'REPLICA', true)",
            "ALTER ROLE baton SET session_replication_role = replica",
            "CREATE FUNCTION f() RETURNS int SET session_replication_role = replica RETURN 1",
        ];
        for sql in ways {
            assert_eq!(session.ask(sql).await, "ERROR:  55000", "{sql}");
        }
        assert!(new.connect_with(&login).await.is_err());
        session.run("SET session_replication_role = origin").await;

        old.machine.kill();
        cluster.finalize().await;
        baton_host::sleep(std::time::Duration::from_secs(5)).await;
        new.connect_with(&login).await.expect("every node obeys it now");
        for sql in ways {
            session.run(sql).await;
        }
    });
}
