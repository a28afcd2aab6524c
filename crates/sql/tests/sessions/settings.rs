//! A setting is in force exactly while it is shown.

use crate::errands::Stage;
use crate::frames::simulate;
use crate::harness::*;

const ROLES: &str = "CREATE ROLE tenant; CREATE ROLE teller; GRANT ALL ON account TO tenant;
    CREATE FUNCTION fee() RETURNS text SET role = teller SET audit.reason = 'fee'
        RETURN current_user";

#[test]
fn a_routines_role_gives_way_to_the_sessions_in_an_errand() {
    simulate(None, async {
        let mut stage = Stage::new().await;
        stage.home.run(ROLES).await;
        stage.origin.run("SET ROLE tenant").await;
        // The first use of a custom setting is left to the session.
        stage.origin.run("SELECT fee()").await;
        let before = errands_committed();
        let answer = stage.beside_a_payment(&["SELECT fee()", "SELECT current_user"]).await;
        assert_eq!(answer, "teller, SELECT 1, tenant, SELECT 1");
        assert_eq!(errands_committed(), before + 1);
    });
}

#[test]
fn a_session_returns_to_its_role_and_not_to_whoever_has_taken_the_name() {
    simulate(None, async {
        let node = Cluster::new().start_node(1).await;
        let mut admin = node.connect().await;
        admin.run(&format!("CREATE TABLE account (); {ROLES}")).await;
        let parameters = [("user", "baton"), ("role", "tenant")];
        let mut session = node.connect_with(&parameters).await.unwrap();
        admin.run("ALTER ROLE tenant RENAME TO former; CREATE ROLE tenant").await;
        for detour in ["SELECT fee()", "SET ROLE teller; RESET ROLE", "DISCARD ALL"] {
            session.run(detour).await;
            assert_eq!(session.ask("SELECT current_user").await, "former, SELECT 1", "{detour}");
        }
    });
}

#[test]
fn a_plain_set_outlasts_a_routines_clause_whatever_its_value() {
    with_session(async |session| {
        session.run("CREATE ROLE tenant; CREATE ROLE teller").await;
        for (body, expected) in [
            ("SET app.tenant = 'north'", "north|tenant"),
            ("SET LOCAL app.tenant = 'north'", "south|tenant"),
            ("SET app.tenant = 'east'; SET LOCAL app.tenant = 'west'", "west|tenant"),
            ("RESET ROLE", "south|baton"),
            (
                "SET app.tenant = 'north'; RAISE 'no'; EXCEPTION WHEN OTHERS THEN NULL",
                "south|tenant",
            ),
        ] {
            let sql = format!(
                "SET app.tenant = 'north'; BEGIN; CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql
                    SET app.tenant = 'nobody' SET role = teller AS $$ BEGIN {body}; END $$;
                SET LOCAL app.tenant = 'south'; SET LOCAL ROLE tenant; SELECT f()"
            );
            session.run(&sql).await;
            let answer = session.ask("SELECT current_setting('app.tenant'), current_user").await;
            assert_eq!(answer, format!("{expected}, SELECT 1"), "{body}");
            session.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_refused_change_of_modes_leaves_the_level_in_force() {
    simulate(None, async {
        let node = Cluster::new().start_node(1).await;
        let (mut report, mut writer) = (node.connect().await, node.connect().await);
        writer.run("CREATE TABLE t ()").await;
        for change in ["SET TRANSACTION", "BEGIN"] {
            report.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SAVEPOINT s").await;
            let change = format!("{change} ISOLATION LEVEL READ COMMITTED, READ WRITE");
            assert!(report.ask(&change).await.ends_with("ERROR:  25001"));
            report.run("ROLLBACK TO s").await;
            let first = report.ask("SELECT count(*) FROM t").await;
            writer.run("INSERT INTO t DEFAULT VALUES").await;
            assert_eq!(report.ask("SELECT count(*) FROM t").await, first, "{change}");
            report.run("COMMIT").await;
        }
        let under_a_handler =
            "DO $$ BEGIN COMMIT; BEGIN SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
            EXCEPTION WHEN division_by_zero THEN END; END $$";
        assert_eq!(report.ask(under_a_handler).await, "ERROR:  25001");
    });
}

#[test]
fn a_session_is_reset_in_a_database_of_any_locale() {
    simulate(None, async {
        let node = Cluster::new().start_node(1).await;
        node.connect().await.run("CREATE DATABASE plain TEMPLATE template0 LOCALE 'C'").await;
        let mut session = node.connect_to("plain").await;
        for reset in ["RESET ALL", "DISCARD ALL"] {
            session.run("SET statement_timeout = 5000").await;
            session.run(reset).await;
            let shown = session.ask("SHOW statement_timeout; SHOW lc_ctype").await;
            assert_eq!(shown, "0, SHOW, C, SHOW");
        }
    });
}

#[test]
fn a_backslash_escapes_any_character_of_the_startup_options() {
    simulate(None, async {
        let node = Cluster::new().start_node(1).await;
        for (given, value) in [
            (r"o\'neil\ \&\ co", "o'neil & co"),
            (r"a\ \ b\\", r"a  b\"),
            ("a\\\tb\u{a0}c", "a\tb\u{a0}c"),
        ] {
            let options = format!("-c app.a={given}  --app.b=1");
            let parameters = [("user", "baton"), ("options", &options)];
            let mut session = node.connect_with(&parameters).await.unwrap();
            let shown = session.ask("SHOW app.a; SHOW app.b").await;
            assert_eq!(shown, format!("{value}, SHOW, 1, SHOW"));
        }
    });
}

#[test]
fn a_read_only_transaction_draws_from_no_lasting_sequence_through_a_default() {
    with_session(async |session| {
        let tables = "CREATE TABLE invoice (number serial); CREATE TEMP TABLE own (number serial);
            CREATE TEMP TABLE scratch (LIKE invoice INCLUDING DEFAULTS)";
        session.run(tables).await;
        session.run("BEGIN READ ONLY; INSERT INTO own DEFAULT VALUES").await;
        assert_eq!(session.ask("INSERT INTO scratch DEFAULT VALUES").await, "ERROR:  25006");
    });
}
