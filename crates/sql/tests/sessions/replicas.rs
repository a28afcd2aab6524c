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
