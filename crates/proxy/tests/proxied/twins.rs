//! A session that moves before each request must get the same replies as its twin, which stays.

use crate::raw::{Raw, query};
use crate::stage::{Stage, millis, tell_once};

const SCHEMA: &str = "
    CREATE SEQUENCE s; CREATE SEQUENCE other; CREATE ROLE clerk; CREATE SCHEMA aside;
    CREATE TABLE aside.paid (hidden bool); GRANT ALL ON paid, s, other TO clerk;
    CREATE FUNCTION put(name text, value text) RETURNS text LANGUAGE sql SECURITY DEFINER
        AS 'SELECT set_config(name, value, false)';
    CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';
    CREATE FUNCTION framed() RETURNS text LANGUAGE sql SET app.x = 'frame'
        AS $$SELECT set_config('app.x', 'inner', false)$$";

/// The session moves at each `|`, and not at a `&`, which only ends a query.
const DIALOGUES: &[&str] = &[
    "SET app.x = 1; BEGIN | SHOW app.x & COMMIT | SHOW app.x",
    "BEGIN; SET LOCAL ROLE clerk; BEGIN | SELECT current_user",
    "BEGIN; SAVEPOINT a; BEGIN | ROLLBACK TO a",
    "BEGIN; LOCK paid; BEGIN | SELECT count(*) FROM pg_locks WHERE mode ~ 'AccessEx'",
    "BEGIN READ ONLY; BEGIN | INSERT INTO paid VALUES (1)",
    "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1 | ROLLBACK AND CHAIN | SHOW transaction_isolation",
    "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1/0 | ABORT AND CHAIN | SHOW transaction_isolation",
    "BEGIN READ ONLY; COMMIT AND CHAIN; SELECT 1/0 | ABORT AND CHAIN | SHOW transaction_read_only",
    "BEGIN READ ONLY; SAVEPOINT a; SELECT 1/0 | ABORT AND CHAIN | SHOW transaction_read_only",
    "BEGIN; SELECT 1/0 | COMMIT | SELECT 1",
    "SET default_transaction_read_only = on | INSERT INTO paid VALUES (1) | RESET ALL | TABLE paid",
    "SET default_transaction_isolation = serializable | SHOW transaction_isolation",
    "SET default_transaction_read_only = on | BEGIN READ WRITE | SHOW transaction_read_only",
    "BEGIN; SET LOCAL app.x = 1; COMMIT | SELECT current_setting('app.x')",
    "BEGIN; SET app.x = 1; ROLLBACK | SELECT current_setting('app.x', true) IS NULL",
    "SET app.x = 1 | RESET app.x | SELECT current_setting('app.x') | DISCARD ALL | SHOW app.x",
    "SET deadlock_timeout = '7s'; SET ROLE clerk | SHOW deadlock_timeout | RESET ROLE | SELECT user",
    "SET SESSION AUTHORIZATION clerk | SET ROLE baton | RESET SESSION AUTHORIZATION | SELECT user",
    "SET ROLE clerk | RESET ALL | SELECT user | SHOW is_superuser",
    "SET ROLE clerk | SELECT put('deadlock_timeout', '8s') | SHOW deadlock_timeout",
    "SELECT framed() | SHOW app.x",
    "SELECT run('SET ROLE clerk') | SELECT user",
    "SELECT run('PREPARE p AS SELECT 7') | EXECUTE p | SELECT run('DEALLOCATE p') | EXECUTE p",
    "PREPARE p AS SELECT 7 | SELECT run('EXECUTE p') | DEALLOCATE ALL | EXECUTE p",
    "PREPARE p AS SELECT count(memo) FROM paid | SET search_path = aside | EXECUTE p \
     | RESET search_path | EXECUTE p",
    "BEGIN; PREPARE p AS SELECT 7; ROLLBACK | EXECUTE p",
    "DO 'BEGIN SET app.x = 1; COMMIT; SET app.x = 2; PERFORM 1/0; END' | SHOW app.x",
    "SELECT nextval('s') > 0, nextval('other') > 0 | SELECT lastval() = currval('other') \
     | DISCARD SEQUENCES | SELECT lastval()",
    "SELECT nextval('s') / 0 | SELECT currval('s') > 0",
    "SELECT setval('s', 500) | SELECT currval('s') | SELECT setval('s', 600) | SELECT currval('s')",
    "SELECT pg_advisory_lock(1) & SELECT pg_advisory_unlock_all() | SELECT 1",
    "DECLARE c CURSOR WITH HOLD FOR SELECT 1 & CLOSE c | SELECT 1",
    "SET client_min_messages = error | COMMIT",
    "SET TIME ZONE INTERVAL '1:30' | SELECT '1/2/2020'::timestamptz",
    "SET search_path = '' | SHOW search_path | TABLE paid",
];

/// The replies up to any `40001`, which a move may give to an open block.
async fn converse(mut client: Raw, dialogue: &str, between: impl AsyncFn()) -> Vec<String> {
    let mut replies = Vec::new();
    for part in dialogue.split('|') {
        for sql in part.split('&') {
            replies.push(client.ask(&query(sql)).await.replace(" S", ""));
            if replies.pop_if(|it| it.ends_with("E(40001) Z(E)")).is_some()
                || replies.last().is_some_and(|it| it.ends_with("closed"))
            {
                return replies;
            }
        }
        between().await;
    }
    replies
}

#[test]
fn a_session_means_the_same_after_each_move() {
    tell_once(0, None, async |stage: &Stage| {
        let dislodge = async || {
            let links = stage.nodes.iter().map(|it| it.machine.link_to(stage.proxy.machine));
            links.for_each(baton_simhost::Link::reset_connections);
            millis(500).await;
        };
        assert!(!stage.direct().await.say(SCHEMA).await.contains("E("));
        let mut differences = Vec::new();
        for dialogue in DIALOGUES {
            let stayed = converse(stage.direct().await, dialogue, async || {}).await;
            let moved = converse(stage.client().await, dialogue, dislodge).await;
            if !stayed.starts_with(&moved) {
                differences.push(format!("{dialogue}\n  {stayed:?}\n  {moved:?}"));
            }
            println!("{dialogue}\n  {moved:?}");
        }
        assert!(differences.is_empty(), "{}", differences.join("\n"));
    });
}
