//! Until the level is raised, no definition is stored that the release before could not use.

use baton_model::Level;

use crate::harness::Cluster;
use crate::rolls::{begin_roll_to, end_roll};

const SETUP: &str = "CREATE TABLE account (owner name); CREATE EXTENSION pgcrypto";
/// Each has something that came with level 3.
const NEW: [&str; 9] = [
    "CREATE VIEW a AS SELECT FROM information_schema.enabled_roles",
    "CREATE POLICY own ON account USING (owner IN (SELECT r FROM information_schema.enabled_roles t (r)))",
    "CREATE FUNCTION lag_of(at pg_replication_slots.restart_lsn%TYPE) RETURNS int LANGUAGE sql AS 'SELECT 0'",
    "CREATE VIEW b AS SELECT pg_is_wal_replay_paused()",
    "CREATE VIEW c AS SELECT count(*) FROM aclexplode(NULL::aclitem[])",
    "CREATE FUNCTION d() RETURNS int RETURN information_schema._pg_numeric_scale(1700, -1)",
    "ALTER TABLE account ADD CHECK (owner::text::pg_lsn IS NULL)",
    "CREATE TABLE e AS SELECT restart_lsn FROM pg_replication_slots",
    "CREATE DOMAIN f AS pg_lsn[]",
];
const OLD: &str = "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE kept (m mood[], a account);
    CREATE VIEW v AS SELECT ROW(max(relname), (ARRAY[1])[1] + 2, digest('a', 'md5'), rank() OVER (), 'calm'::mood,
        concat(VARIADIC ARRAY[1]), 'a' SIMILAR TO 'b', extract(day FROM now()), trim(current_user), 'a' LIKE 'b')::text
    FROM pg_class, generate_series(1, 2), json_to_record('{}') r (n int)";

#[test]
fn what_the_release_before_lacks_is_stored_only_once_the_level_is_raised() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let (old, new) = begin_roll_to(Level::THIRD, &cluster, SETUP).await;
        let mut session = new.connect().await;
        for definition in NEW {
            assert_eq!(session.ask(definition).await, "ERROR:  55000", "{definition}");
        }
        session.run(OLD).await;
        session.run("SELECT pg_trigger_depth() FROM information_schema.enabled_roles").await;
        end_roll(&cluster, old).await;
        for definition in NEW {
            session.run(definition).await;
        }
    });
}

#[test]
fn all_that_release_0_9_has_is_stored_at_its_level() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let (_old, new) = begin_roll_to(Level::FOURTH, &cluster, SETUP).await;
        let mut session = new.connect().await;
        for definition in NEW.into_iter().chain([OLD]) {
            session.run(definition).await;
        }
    });
}
