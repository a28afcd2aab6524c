//! What an ordinary role may change holds up nobody else's change of roles, schemas or enums.

use crate::harness::{Cluster, Connection, Node};

const ROLES: &str = "CREATE USER app; CREATE USER other; CREATE USER reader;
                     GRANT CREATE ON SCHEMA public TO app";
const OWN_CHANGES: &str = "ALTER ROLE app SET lock_timeout = '7s'; ALTER ROLE app PASSWORD 'own';
                           ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader";
const SETTINGS: &str = "SELECT setconfig FROM pg_db_role_setting";

async fn as_app(node: &Node) -> Connection {
    node.connect_with(&[("user", "app"), ("database", "baton")]).await.expect("the role may log in")
}

/// The superuser is on the first node, and `app` on the second.
fn with_roles(story: impl AsyncFnOnce(&Node, Connection, Connection) + 'static) {
    baton_simhost::run(1, async move {
        let cluster = Cluster::new();
        let (near, far) = (cluster.start_node(1).await, cluster.start_node(2).await);
        let mut admin = near.connect().await;
        admin.run(&format!("{ROLES}; SET lock_timeout = '1s'")).await;
        story(&near, admin, as_app(&far).await).await;
    });
}

async fn has_password(node: &Node, role: &str) -> bool {
    let (engine, role) = (node.engine.clone(), role.to_owned());
    let verifier =
        node.machine.call(async move { engine.credentials(&role).await.map(|it| it.verifier) });
    verifier.await.expect("the node is running").unwrap().is_some()
}

#[test]
fn an_open_change_of_oneself_holds_up_no_superuser_and_undoes_nothing() {
    with_roles(async |node, mut admin, mut app| {
        app.run(&format!("BEGIN; {OWN_CHANGES}")).await;
        admin.run("DROP ROLE other; CREATE USER late PASSWORD 'x'; CREATE SCHEMA s").await;
        admin.run("ALTER ROLE app NOINHERIT; ALTER ROLE app SET timezone = 'UTC'").await;
        admin.run("ALTER DEFAULT PRIVILEGES FOR ROLE app GRANT INSERT ON TABLES TO late").await;
        assert_eq!(admin.ask(SETTINGS).await, "{TimeZone=UTC}, SELECT 1");
        assert!(!has_password(node, "app").await);
        app.run("COMMIT; CREATE TABLE t ()").await;

        assert!(has_password(node, "app").await && has_password(node, "late").await);
        assert_eq!(admin.ask(SETTINGS).await, "{TimeZone=UTC,lock_timeout=7s}, SELECT 1");
        let outcome = "SELECT has_table_privilege('reader', 't', 'SELECT'), has_table_privilege('late', 't', 'INSERT'),
            (SELECT rolinherit FROM pg_roles WHERE rolname = 'app'), to_regrole('other'), to_regnamespace('s')";
        assert_eq!(admin.ask(outcome).await, "t|t|f|NULL|s, SELECT 1");
        assert_eq!(as_app(node).await.ask("SHOW lock_timeout").await, "7s, SHOW");
    });
}

#[test]
fn a_transaction_sees_its_own_changes_until_they_are_rolled_back() {
    for level in ["READ COMMITTED", "REPEATABLE READ"] {
        with_roles(async move |node, mut admin, mut app| {
            app.run(&format!("BEGIN ISOLATION LEVEL {level}; SAVEPOINT s; {OWN_CHANGES}")).await;
            assert_eq!(app.ask(SETTINGS).await, "{lock_timeout=7s}, SELECT 1");
            let granted = "CREATE TABLE t (); SELECT has_table_privilege('reader', 't', 'SELECT')";
            assert_eq!(app.ask(granted).await, "CREATE TABLE, t, SELECT 1");
            app.run("CREATE TYPE state AS ENUM (); ROLLBACK TO s").await;
            assert_eq!(app.ask(SETTINGS).await, "SELECT 0");
            assert_eq!(app.ask(granted).await, "CREATE TABLE, f, SELECT 1");
            app.run("ALTER ROLE app SET timezone = 'UTC'; SAVEPOINT s").await;
            app.run("CREATE TYPE state AS ENUM (); ALTER ROLE app RESET ALL; ROLLBACK TO s").await;
            app.run("COMMIT").await;
            assert_eq!(admin.ask(SETTINGS).await, "{TimeZone=UTC}, SELECT 1");
            assert!(!has_password(node, "app").await);
        });
    }
}

#[test]
fn changes_of_oneself_and_of_others_apply_in_their_order() {
    with_roles(async |node, mut admin, _| {
        admin.run("BEGIN; SET ROLE app; ALTER ROLE app PASSWORD 'own'").await;
        admin.run("ALTER ROLE app SET timezone = 'UTC'; RESET ROLE").await;
        admin.run("ALTER ROLE app PASSWORD NULL; ALTER ROLE app RESET ALL; COMMIT").await;
        assert!(!has_password(node, "app").await);
        assert_eq!(admin.ask(SETTINGS).await, "SELECT 0");
    });
}

#[test]
fn a_role_that_is_dropped_under_its_own_changes_leaves_nothing_behind() {
    with_roles(async |_, mut admin, mut app| {
        admin.run("REVOKE CREATE ON SCHEMA public FROM app").await;
        app.run("BEGIN; ALTER ROLE app SET timezone = 'UTC'; ALTER ROLE app PASSWORD 'own'").await;
        admin.run("DROP ROLE app; CREATE USER app").await;
        app.run("COMMIT").await;
        assert_eq!(admin.ask(SETTINGS).await, "SELECT 0");
    });
}

#[test]
fn two_transactions_cannot_pass_the_limit_on_settings_together() {
    with_roles(async |node, _, mut app| {
        let (mut twin, long) = (as_app(node).await, "x".repeat(10_000));
        app.run(&format!("BEGIN; ALTER ROLE app SET work_mem = '{long}'")).await;
        twin.run(&format!(
            "SET lock_timeout = '1s'; ALTER ROLE app SET maintenance_work_mem = '{long}'"
        ))
        .await;
        assert_eq!(app.ask("COMMIT").await, "ERROR:  54000");
    });
}

const OWNED: &str = "CREATE SCHEMA own AUTHORIZATION app; CREATE SCHEMA spare AUTHORIZATION app;
    SET ROLE app; CREATE TYPE own.state AS ENUM ('a'); CREATE TYPE spare.gone AS ENUM ();
    ALTER DEFAULT PRIVILEGES IN SCHEMA spare GRANT SELECT ON TABLES TO reader; RESET ROLE";

#[test]
fn an_open_change_of_an_enum_or_a_schema_holds_up_no_other_and_undoes_nothing() {
    for (change, question, before, after) in [
        ("CREATE TYPE own.new AS ENUM ()", "to_regtype('own.new')", "NULL", "own.new"),
        ("ALTER TYPE own.state ADD VALUE 'b'", "enum_range(NULL::own.state)", "{a}", "{a,b}"),
        ("ALTER TYPE own.state RENAME TO new", "to_regtype('own.new')", "NULL", "own.new"),
        ("ALTER TYPE spare.gone SET SCHEMA own", "to_regtype('own.gone')", "NULL", "own.gone"),
        ("COMMENT ON TYPE own.state IS 'x'", "obj_description('own.state'::regtype)", "NULL", "x"),
        ("DROP TYPE own.state", "to_regtype('own.state')", "own.state", "NULL"),
        (
            "GRANT USAGE ON SCHEMA own TO reader",
            "has_schema_privilege('reader', 'own', 'USAGE')",
            "f",
            "t",
        ),
        ("COMMENT ON SCHEMA own IS 'x'", "obj_description('own'::regnamespace)", "NULL", "x"),
        (
            "DROP SCHEMA spare CASCADE",
            "to_regnamespace('spare'), count(*) FROM pg_default_acl",
            "spare|1",
            "NULL|0",
        ),
    ] {
        with_roles(async move |_, mut admin, mut app| {
            let question = format!("SELECT {question}");
            admin.run(OWNED).await;
            app.run(&format!("BEGIN; SAVEPOINT s; {change}; ROLLBACK TO s")).await;
            assert_eq!(app.ask(&question).await, format!("{before}, SELECT 1"), "{change}");
            app.run(change).await;
            admin.run("DROP ROLE other; CREATE USER late; CREATE SCHEMA s").await;
            admin.run("CREATE TYPE s.late AS ENUM (); GRANT USAGE ON SCHEMA s TO late").await;
            assert_eq!(admin.ask(&question).await, format!("{before}, SELECT 1"), "{change}");
            app.run("COMMIT").await;
            assert_eq!(admin.ask(&question).await, format!("{after}, SELECT 1"), "{change}");
            let others = "SELECT to_regrole('other'), to_regtype('s.late'), has_schema_privilege('late', 's', 'USAGE')";
            assert_eq!(admin.ask(others).await, "NULL|s.late|t, SELECT 1", "{change}");
        });
    }
}

#[test]
fn changes_of_one_enum_one_schema_or_one_name_take_turns() {
    const RIGHTS: &str = "SELECT has_schema_privilege('reader', 'own', 'USAGE'), has_schema_privilege('other', 'own', 'USAGE')";
    const STATE: &str = "SELECT enum_range(NULL::own.state), obj_description('own.state'::regtype)";
    const TYPES: &str = "SELECT oid::regtype FROM pg_type WHERE typtype = 'e' ORDER BY oid";
    let (grant, add) =
        ("GRANT USAGE ON SCHEMA own TO reader", "ALTER TYPE own.state ADD VALUE 'b'");
    let (create, comment) = ("CREATE TYPE own.new AS ENUM ()", "COMMENT ON TYPE own.state IS 'x'");
    for (first, second, answer, question, outcome) in [
        (grant, "GRANT USAGE ON SCHEMA own TO other", "GRANT", RIGHTS, "t|t"),
        (grant, "ALTER SCHEMA own OWNER TO other", "ALTER SCHEMA", RIGHTS, "t|t"),
        (grant, "COMMENT ON SCHEMA own IS 'x'", "COMMENT", RIGHTS, "t|f"),
        (grant, "DROP ROLE reader", "ERROR:  2BP01", RIGHTS, "t|f"),
        (add, "ALTER TYPE own.state ADD VALUE 'c'", "ALTER TYPE", STATE, "{a,b,c}|NULL"),
        (add, comment, "COMMENT", STATE, "{a,b}|x"),
        (comment, add, "ALTER TYPE", STATE, "{a,b}|x"),
        (create, create, "ERROR:  42710", TYPES, "own.state, spare.gone, own.new"),
        (
            create,
            "ALTER TYPE own.state RENAME TO new",
            "ERROR:  42710",
            TYPES,
            "own.state, spare.gone, own.new",
        ),
        (create, "DROP SCHEMA own CASCADE", "DROP SCHEMA", TYPES, "spare.gone"),
        (
            "DROP TYPE own.state",
            "CREATE TYPE own.state AS ENUM ()",
            "CREATE TYPE",
            TYPES,
            "spare.gone, own.state",
        ),
        (
            "ALTER TYPE spare.gone SET SCHEMA own",
            "DROP SCHEMA spare",
            "DROP SCHEMA",
            TYPES,
            "own.state, own.gone",
        ),
    ] {
        with_roles(async move |_, mut admin, mut app| {
            admin
                .run(&format!("{OWNED}; RESET lock_timeout; SET client_min_messages = error"))
                .await;
            app.run(&format!("BEGIN; {first}")).await;
            admin.start_waiting(second).await;
            app.run("COMMIT").await;
            assert_eq!(admin.answer().await, answer, "{first}, then {second}");
            let found = admin.ask(question).await;
            assert_eq!(found.rsplit_once(", SELECT").unwrap().0, outcome, "{first}, then {second}");
        });
    }
}

/// Creating a role needs the directory's lock, and so stores the changes before it.
#[test]
fn changes_that_were_stored_early_are_still_rolled_back_with_their_savepoint() {
    with_roles(async |_, mut admin, _| {
        let own =
            "SET ROLE app; ALTER ROLE app SET timezone = 'UTC'; CREATE TYPE state AS ENUM ('a')";
        admin.run(&format!("BEGIN; {own}; SAVEPOINT s; ALTER TYPE state ADD VALUE 'b'")).await;
        admin.run("RESET ROLE; CREATE ROLE late; ALTER ROLE app RESET ALL; DROP TYPE state").await;
        admin.run("ROLLBACK TO s; COMMIT").await;
        assert_eq!(admin.ask(SETTINGS).await, "{TimeZone=UTC}, SELECT 1");
        let outcome = "SELECT enum_range(NULL::state), to_regrole('late')";
        assert_eq!(admin.ask(outcome).await, "{a}|NULL, SELECT 1");
    });
}
