//! `session_replication_role` holds wherever a session's work runs, or is refused.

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
fn a_superuser_can_run_code_as_another_role() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let node = cluster.start_node(1).await;
        let mut session = node.connect().await;
        let schema = "CREATE ROLE app; CREATE SEQUENCE alarm; CREATE TABLE t (n int);
            CREATE FUNCTION who() RETURNS text LANGUAGE sql AS 'SELECT current_user::text';
            CREATE FUNCTION run(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN who(); END';
            CREATE FUNCTION lent() RETURNS text SECURITY DEFINER SET baton.run_code_as = baton RETURN who();
            ALTER FUNCTION lent OWNER TO app";
        session.run(schema).await;
        assert_eq!(session.ask("SELECT lent()").await, "app, SELECT 1");
        session.run("SET baton.run_code_as = app").await;
        for (sql, answer) in [
            ("SELECT run('SELECT set_config(''baton.run_code_as'', '''', false)')", "app"),
            ("SELECT set_config('baton.run_code_as', 'baton', false), who()", "baton|app"),
            ("SELECT who(), current_user", "app|baton"),
            ("SELECT setval('alarm', 9)", "ERROR:  42501"),
            ("SELECT set_config('role', 'app', false)", "ERROR:  42501"),
            ("SELECT run('SELECT FROM t')", "ERROR:  42501"),
            ("SELECT run('CREATE ROLE more')", "ERROR:  0A000"),
            ("SET baton.run_code_as = nobody; SELECT who()", "ERROR:  42704"),
        ] {
            let said = session.ask(sql).await;
            assert!(said.trim_end_matches(", SELECT 1").ends_with(answer), "{sql}: {said}");
        }
        let checks = "SET baton.run_code_as = app;
            CREATE FUNCTION is_app(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT 1 / (who() = ''app'')::int > $1';
            INSERT INTO t VALUES (1); CREATE INDEX ON t (is_app(n));
            CREATE DOMAIN small AS int CHECK (is_app(VALUE));
            CREATE TABLE checked (n int CHECK (is_app(n)), m small CHECK (m < 9))";
        session.run(checks).await;
        for (role, row, answer) in [
            ("origin", "5, 0", "23514"),
            ("origin", "0, 5", "23514"),
            ("replica", "5, 5", "INSERT 0 1"),
            ("replica", "0, 9", "23514"),
        ] {
            session.run(&format!("SET session_replication_role = {role}")).await;
            let said = session.ask(&format!("INSERT INTO checked VALUES ({row})")).await;
            assert!(said.ends_with(answer), "{row} as {role}: {said}");
        }
        let mut lesser = node.connect().await;
        lesser.run("SET SESSION AUTHORIZATION app; SET baton.run_code_as = baton").await;
        assert_eq!(lesser.ask("SELECT who()").await, "app, SELECT 1");
    });
}
