//! Whose rights and settings stored code runs with, and what a role without a right may not do.

use baton_sql::Request;

use crate::across_nodes::with_two;
use crate::harness::*;

const DENIED: &str = "ERROR:  42501";

#[test]
fn a_keys_action_lifts_force_for_the_owners_tables_and_only_meanwhile() {
    with_session(async |session| {
        session
            .run(
                "CREATE ROLE keeper; GRANT ALL ON SCHEMA public TO keeper;
                CREATE TABLE others AS SELECT 1; GRANT ALL ON others TO keeper;
                ALTER TABLE others ENABLE ROW LEVEL SECURITY; SET ROLE keeper;
                CREATE TABLE own AS SELECT 1;
                ALTER TABLE own ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
                CREATE TABLE seen (at serial, moment text, own int, others int, is_active bool);
                CREATE TABLE transfer (id int PRIMARY KEY); INSERT INTO transfer VALUES (1), (2), (3);
                CREATE TABLE entry (id int REFERENCES transfer ON DELETE CASCADE);
                INSERT INTO entry TABLE transfer;
                CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    INSERT INTO seen VALUES (DEFAULT, tg_when, (SELECT count(*) FROM own),
                        (SELECT count(*) FROM others), row_security_active('own'));
                    RETURN old;
                END $$;
                CREATE TRIGGER early BEFORE DELETE ON entry FOR EACH ROW EXECUTE FUNCTION look();
                CREATE TRIGGER late AFTER DELETE ON entry FOR EACH ROW EXECUTE FUNCTION look();
                CREATE FUNCTION clear() RETURNS void SECURITY DEFINER LANGUAGE sql AS '
                    DELETE FROM entry WHERE id = 1; DELETE FROM transfer WHERE id = 2;
                    DELETE FROM entry WHERE id = 3'",
            )
            .await;
        session.run("SELECT clear()").await;
        let unbound = "SELECT * FROM seen WHERE own + others > 0 OR NOT is_active";
        assert_eq!(session.ask(unbound).await, "3|BEFORE|1|0|f, SELECT 1");
    });
}

#[test]
fn stored_code_learns_only_what_its_owner_may() {
    with_two(1, async |_, admin, _| {
        admin
            .run(
                "CREATE TABLE cards AS SELECT 4111 AS number FROM generate_series(1, 50);
                CREATE ROLE tenant; GRANT ALL ON SCHEMA public TO tenant",
            )
            .await;
        admin.run("ANALYZE cards").await;
        admin
            .run(
                "SET ROLE tenant;
                CREATE FUNCTION same(k int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
                    ASSERT NOT EXISTS (SELECT FROM pg_stats WHERE tablename = 'cards');
                    ASSERT NOT has_table_privilege('cards', 'SELECT');
                    ASSERT NOT EXISTS (SELECT FROM information_schema.tables WHERE table_name = 'cards');
                    ASSERT NOT EXISTS (SELECT FROM pg_stat_statements WHERE query LIKE 'ANALYZE%');
                    RETURN k;
                END $$;
                CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1);
                CREATE TABLE mine (k int REFERENCES parent ON UPDATE CASCADE);
                INSERT INTO mine VALUES (1); CREATE INDEX ON mine (same(k)); RESET ROLE",
            )
            .await;
        assert_eq!(admin.ask("SELECT same(1)").await, "ERROR:  P0004");
        for sql in [
            "REINDEX TABLE mine",
            "REINDEX TABLE CONCURRENTLY mine",
            "VACUUM FULL mine",
            "ANALYZE mine",
            "UPDATE parent SET k = 2",
        ] {
            admin.run(sql).await;
        }
    });
}

#[test]
fn nobody_locks_anothers_temporary_object_by_its_oid() {
    with_two(1, async |_, owner, stranger| {
        owner.run("CREATE TEMP TABLE batch (id serial); SET lock_timeout = 100").await;
        let oids = "SELECT reltype, oid, 'batch_id_seq'::regclass::oid FROM pg_class
            WHERE relname = 'batch'";
        let oids = owner.ask(oids).await;
        let oids = Vec::from_iter(oids.split(['|', ',']).filter_map(|it| it.parse::<u32>().ok()));
        let [row_type, table, sequence] = oids[..] else { panic!("{oids:?}") };
        let mut typed = parse("", "SELECT $1");
        let Request::Parse { param_types, .. } = &mut typed else { unreachable!() };
        param_types.push(row_type);
        stranger.run("CREATE ROLE stranger; SET ROLE stranger; BEGIN").await;
        stranger.exchange([typed, Request::Sync]).await;
        owner.run("BEGIN; INSERT INTO batch DEFAULT VALUES").await;
        stranger
            .run("ROLLBACK; CREATE ROLE stranger; SET ROLE stranger; SET lock_timeout = 100")
            .await;
        for call in [
            format!("nextval({sequence}::regclass)"),
            format!("currval({sequence}::regclass)"),
            format!("setval({sequence}::regclass, 1)"),
            format!("pg_relation_size({table}::regclass)"),
            format!("has_table_privilege({table}::oid, 'SELECT')"),
        ] {
            assert_ne!(stranger.ask(&format!("SELECT {call}")).await, "ERROR:  55P03", "{call}");
        }
    });
}

#[test]
fn the_check_has_the_databases_settings_and_goes_on_after_a_failing_function() {
    with_bug(None, async {
        let cluster = Cluster::new();
        let node = cluster.start_node(1).await;
        node.connect()
            .await
            .run(
                "CREATE SCHEMA app; ALTER DATABASE baton SET search_path = app;
                ALTER DATABASE baton SET timezone = 'Asia/Tokyo'",
            )
            .await;
        let mut session = node.connect().await;
        session
            .run(
                "CREATE FUNCTION helper(t timestamptz) RETURNS date LANGUAGE sql AS 'SELECT t::date';
                CREATE FUNCTION day_of(t timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql
                    AS 'BEGIN RETURN helper(t); END';
                CREATE TABLE first AS SELECT timestamptz '2020-01-01 23:00+00' AS at;
                CREATE TABLE second AS TABLE first;
                CREATE INDEX ON first (day_of(at)); CREATE INDEX ON second (day_of(at))",
            )
            .await;
        assert_eq!(node.check_indexes().await, [""; 0]);
        session.run("DROP FUNCTION helper").await;
        let problems = node.check_indexes().await;
        assert!(
            matches!(&problems[..], [a, b] if a.contains("first") && b.contains("second")),
            "{problems:?}"
        );
    });
}

#[test]
fn a_body_is_checked_under_its_own_settings() {
    with_session(async |session| {
        session
            .run(
                "CREATE SCHEMA ledger; CREATE TABLE ledger.account AS SELECT 5 AS balance;
                CREATE FUNCTION one() RETURNS int SET search_path = ledger LANGUAGE sql
                    AS 'TABLE account';
                CREATE FUNCTION two() RETURNS int SET search_path = ledger LANGUAGE plpgsql
                    AS 'DECLARE it account.balance%TYPE = 6; BEGIN RETURN it; END';
                CREATE FUNCTION three() RETURNS int SET check_function_bodies = off LANGUAGE sql
                    AS 'TABLE missing'",
            )
            .await;
        assert_eq!(session.ask("SELECT one(), two()").await, "5|6, SELECT 1");
        assert_eq!(session.ask("TABLE account").await, "ERROR:  42P01");
    });
}

#[test]
fn privileges_are_needed_to_run_a_statement_and_not_to_prepare_or_store_it() {
    with_session(async |session| {
        session
            .run(
                "CREATE ROLE web; CREATE TABLE account AS SELECT 7 AS id;
                CREATE VIEW inside AS TABLE account; ALTER VIEW inside OWNER TO web",
            )
            .await;
        session.run("CREATE VIEW outside AS TABLE inside").await;
        assert_eq!(session.ask("TABLE outside").await, DENIED);
        session.run("SET ROLE web; PREPARE ids AS TABLE account").await;
        for sql in [
            "EXECUTE ids",
            "EXPLAIN EXECUTE ids",
            "COPY account TO STDOUT",
            "CREATE TEMP TABLE kept AS TABLE account",
            "DECLARE ids CURSOR FOR TABLE account; SELECT",
            "DELETE FROM account",
        ] {
            assert_eq!(session.ask(sql).await, DENIED, "{sql}");
        }
        assert_eq!(session.ask("RESET ROLE; EXECUTE ids").await, "RESET, 7, SELECT 1");
    });
}

#[test]
fn a_row_trigger_takes_the_privilege_on_each_partition() {
    with_session(async |session| {
        session
            .run(
                "CREATE ROLE plugin; CREATE TABLE entry (year int) PARTITION BY LIST (year);
                CREATE TABLE this_year PARTITION OF entry DEFAULT; GRANT TRIGGER ON entry TO plugin;
                CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                SET ROLE plugin",
            )
            .await;
        let create = |each| {
            format!(
                "CREATE TRIGGER each_{each} BEFORE INSERT ON entry FOR EACH {each} EXECUTE FUNCTION skip()"
            )
        };
        session.run(&create("statement")).await;
        assert_eq!(session.ask(&create("row")).await, DENIED);
        session.run("RESET ROLE; GRANT TRIGGER ON this_year TO plugin; SET ROLE plugin").await;
        session.run(&create("row")).await;
    });
}

#[test]
fn only_a_superuser_changes_the_default_of_a_custom_setting() {
    with_session(async |session| {
        session.run("CREATE ROLE acme; ALTER ROLE acme SET app.tenant = acme; SET ROLE acme").await;
        assert_eq!(session.ask("ALTER ROLE acme SET app.tenant = globex").await, DENIED);
        assert_eq!(session.ask("ALTER ROLE acme RESET app.tenant").await, DENIED);
        session.run("ALTER ROLE acme SET timezone = 'Asia/Tokyo'; ALTER ROLE acme RESET ALL").await;
        let defaults = session.ask("SELECT setconfig FROM pg_db_role_setting").await;
        assert_eq!(defaults, "{app.tenant=acme}, SELECT 1");
    });
}

#[test]
fn privileges_on_all_built_ins_are_refused_as_those_on_one_are() {
    with_session(async |session| {
        for objects in ["FUNCTIONS IN SCHEMA pg_catalog", "TABLES IN SCHEMA information_schema"] {
            let sql = format!("REVOKE ALL ON ALL {objects} FROM PUBLIC");
            assert_eq!(session.ask(&sql).await, "ERROR:  0A000");
            let sql = format!("GRANT ALL ON ALL {objects} TO PUBLIC");
            assert_eq!(session.ask(&sql).await, "GRANT");
        }
    });
}

#[test]
fn a_password_within_code_is_withheld() {
    with_two(1, async |_, deployer, observer| {
        for sql in [
            "DO $$ BEGIN CREATE USER app PASSWORD 'plum'; END $$",
            "DO $$ BEGIN EXECUTE format('alter user app password %L', 'plum'); END $$",
        ] {
            deployer.run(sql).await;
            assert!(!observer.ask("SELECT query FROM pg_stat_activity").await.contains("plum"));
        }
        // Texts that are withheld look alike, and must not be taken for each other.
        let create = |name| format!("DO $$ BEGIN CREATE USER {name} PASSWORD 'plum'; END $$");
        let withheld = "-- it may hold a password";
        let replies = deployer.exchange(pipeline(&[&create("a"), &create("b"), withheld])).await;
        assert!(!replies.concat().contains("ERROR"), "{replies:?}");
    });
}

#[test]
fn the_database_keeps_its_first_key_for_made_up_salts() {
    with_two(1, async |nodes, admin, _| {
        assert_eq!(nodes[0].decoy_key("old").await, "old");
        admin.run("SELECT pg_sleep(1)").await;
        assert_eq!(nodes[1].decoy_key("new").await, "old");
    });
}
