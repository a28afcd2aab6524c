//! Clients archive a schema, an enum and a role by renaming them and making new ones, while others
//! change and drop whatever has those names. What has been archived must stay as it was.
//! `SEEDS=n` runs more seeds.

use std::rc::Rc;
use std::time::Duration;

use baton_host::sleep;
use baton_sim::checks::{Checker, Verdict};
use baton_sim::sql::{Query, Session, connect};
use baton_sim::{Cluster, Scenario, Stack, simulate};
use baton_simhost::random::{below, millis, one_in, pick};
use futures::future::{join, join_all};

const NODES: usize = 3;
const CLIENTS: usize = 5;
const TRANSACTIONS_EACH: usize = 30;

const NEW_SCHEMA: &str = "CREATE SCHEMA live; CREATE TABLE live.log (n int)";

/// `#` stands for the transaction's own number.
const CHANGES: &[&str] = &[
    "INSERT INTO live.log VALUES (1)",
    "INSERT INTO live.log VALUES (2)",
    "TRUNCATE live.log",
    "ALTER TABLE live.log ADD c# int",
    "CREATE TABLE live.t# ()",
    "DROP TABLE live.log; CREATE TABLE live.log (n int)",
    "DROP SCHEMA live CASCADE; CREATE SCHEMA IF NOT EXISTS live;
     CREATE TABLE IF NOT EXISTS live.log (n int)",
    "COMMENT ON SCHEMA live IS '#'",
    "ALTER TYPE state ADD VALUE 'l#'",
    "COMMENT ON TYPE state IS '#'",
    "DROP TYPE state; CREATE TYPE state AS ENUM ('new')",
    "ALTER ROLE ops SUPERUSER",
    "ALTER ROLE ops NOSUPERUSER",
    "GRANT SELECT ON vault TO ops",
    "REVOKE SELECT ON vault FROM ops; DROP ROLE ops; CREATE ROLE ops",
];

/// All that a change could do to the objects that were archived under the number `#`.
const CONTENTS: &str = "SELECT concat_ws(' ',
    (SELECT count(*) FROM live_#.log),
    (SELECT count(*) FROM information_schema.columns WHERE table_schema = 'live_#'),
    (SELECT count(*) FROM pg_tables WHERE schemaname = 'live_#'),
    obj_description('live_#'::regnamespace, 'pg_namespace'),
    enum_range(NULL::state_#),
    obj_description('state_#'::regtype, 'pg_type'),
    (SELECT rolsuper FROM pg_roles WHERE rolname = 'ops_#'),
    (SELECT concat(relacl) LIKE '%ops_#=%' FROM pg_class WHERE relname = 'vault'))";

/// It locks the tables first, so that no change that began before it commits after it.
fn archive() -> String {
    format!(
        "LOCK live.log, vault; ALTER SCHEMA live RENAME TO live_#; {NEW_SCHEMA};
         ALTER TYPE state RENAME TO state_#; CREATE TYPE state AS ENUM ('new');
         ALTER ROLE ops RENAME TO ops_#; CREATE ROLE ops; INSERT INTO seals SELECT #, ({CONTENTS})"
    )
}

/// Errors that a statement could get only by acting on a stale name.
const FALSE_ERRORS: &[&str] = &["42P06", "42704", "42710", "42P01"];

/// Says whether all of the statements succeeded.
async fn transact(session: &mut Session, statements: &str, excused: &[&str]) -> bool {
    for sql in format!("BEGIN; {statements}; COMMIT").split(';') {
        if session.query(&Query::new(sql), excused).await.is_err() {
            let _ = session.query(&Query::new("ROLLBACK"), &[]).await;
            return false;
        }
        sleep(millis(0..3)).await;
    }
    true
}

async fn patient_session(cluster: &Rc<Cluster>) -> Session {
    let mut session = connect(cluster, None).await;
    session.patience = Duration::from_secs(10);
    session
}

async fn client(cluster: &Rc<Cluster>, client: usize, excused: &[&str]) {
    for turn in 0..TRANSACTIONS_EACH {
        let statements = if one_in(4) { archive() } else { pick(CHANGES).to_owned() };
        let number = (client * TRANSACTIONS_EACH + turn).to_string();
        let statements = statements.replace('#', &number);
        transact(&mut patient_session(cluster).await, &statements, excused).await;
    }
}

async fn archive_under_waiters(cluster: &Rc<Cluster>, excused: &[&str]) -> Verdict {
    let set_up = format!(
        "{NEW_SCHEMA}; CREATE TYPE state AS ENUM ('new'); CREATE ROLE ops; CREATE TABLE vault ();
         CREATE TABLE seals (number int, contents text)"
    );
    assert!(transact(&mut patient_session(cluster).await, &set_up, &[]).await);
    let crash = async {
        sleep(millis(0..1000)).await;
        cluster.machine(below(NODES)).kill();
        sleep(millis(0..1000)).await;
        cluster.heal();
    };
    join(join_all((0..CLIENTS).map(|number| client(cluster, number, excused))), crash).await;
    cluster.whole().await;
    let mut session = patient_session(cluster).await;
    let seals = session.query(&Query::new("TABLE seals"), &[]).await.expect("the cluster is whole");
    assert!(seals.len() >= 3, "only {} archives were made", seals.len());
    for seal in seals {
        let query = Query::new(CONTENTS.replace('#', &seal[0]));
        let now = session.query(&query, &["3F000", "42P01", "42704"]).await;
        if now != Ok(vec![vec![seal[1].clone()]]) {
            let detail = format!("archive {} had {:?}, and now has {now:?}", seal[0], seal[1]);
            return Err(Checker::Durability.violation(detail));
        }
    }
    Ok(())
}

fn run(seed: u64, bug: Option<&str>, excused: &'static [&str]) -> Verdict {
    let story = async move |cluster: &Rc<Cluster>| archive_under_waiters(cluster, excused).await;
    simulate(Scenario::story(Stack::Sql, NODES, seed).with_bug(bug), story).verdict
}

#[test]
fn what_was_renamed_is_out_of_its_waiters_reach() {
    let seeds =
        std::env::var("SEEDS").map_or(40, |seeds| seeds.parse().expect("SEEDS is a number"));
    for seed in 0..seeds {
        run(seed, None, &[]).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_name_that_is_not_resolved_again_is_noticed() {
    let run = |seed, excused| run(seed, Some("names-resolved-before-a-wait"), excused).err();
    assert!((0..8).all(|seed| run(seed, &[]).is_some()));
    // A false error gives it away before any loss does, so the search for a loss goes past those.
    let mut violations = (0..40).filter_map(|seed| run(seed, FALSE_ERRORS));
    assert!(violations.any(|violation| violation.checker == Checker::Durability));
}
