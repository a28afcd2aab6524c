//! Records the replies that skip a wait for storage, and compares them with those of a session that
//! had nothing to wait for (rules 17, 18 and 20). `CASES` sets how many random cases each test tries.

use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_simhost::random::{below, one_in, pick};
use baton_sql::Request;

use crate::harness::*;

/// Ample for any reply that doesn't wait, and too short for an eviction.
const A_WHILE: Duration = Duration::from_millis(40);

const SET_UP: &str = "DROP TABLE IF EXISTS entries, accounts, owners CASCADE;
    CREATE TABLE owners (id int PRIMARY KEY);
    CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), code int UNIQUE,
        owner int REFERENCES owners ON DELETE SET NULL, debt int DEFAULT 0, is_open bool, kind int,
        note text, net int GENERATED ALWAYS AS (balance - debt) STORED NOT NULL CHECK (net < 260));
    CREATE UNIQUE INDEX ON accounts (kind) WHERE is_open;
    CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts ON UPDATE CASCADE,
        code int REFERENCES accounts (code) ON DELETE CASCADE);
    INSERT INTO owners VALUES (1), (2), (3);
    INSERT INTO accounts (id, balance, code, owner, is_open, kind)
        VALUES (1, 100, 1, 1, true, 1), (2, 100, 2, 2, false, 1), (3, 100, 3, NULL, false, 3);
    INSERT INTO entries VALUES (1, 3, NULL), (2, NULL, 2)";

const WRITES: &[&str] = &[
    "UPDATE accounts SET balance = balance + 100 WHERE id = #",
    "UPDATE accounts SET balance = balance + 1 WHERE id = #",
    "UPDATE accounts SET balance = balance - 60 WHERE id = #",
    "UPDATE accounts SET balance = balance - 150 WHERE id = #",
    "UPDATE accounts SET balance = 1 / (balance - 100) WHERE id = #",
    "UPDATE accounts SET debt = debt + 100 WHERE id = #",
    "UPDATE accounts SET debt = nullif(balance, 100) WHERE id = #",
    "UPDATE accounts SET note = 'a' WHERE id = #",
    "UPDATE accounts SET note = repeat(md5(note), 300) WHERE id = #",
    "UPDATE accounts SET note = 'b' WHERE id = # AND balance > 100",
    "UPDATE accounts SET note = 'c' WHERE id = # AND note IS NULL",
    "UPDATE accounts SET note = 'd' WHERE id = # AND code = #",
    "UPDATE accounts SET code = # WHERE id = #",
    "UPDATE accounts SET code = balance / 50 WHERE id = #",
    "UPDATE accounts SET id = # WHERE id = #",
    "UPDATE accounts SET id = balance / 100 WHERE id = #",
    "UPDATE accounts SET owner = # WHERE id = #",
    "UPDATE accounts SET owner = 500 / balance WHERE id = #",
    "UPDATE accounts SET is_open = NOT is_open WHERE id = #",
    "UPDATE accounts SET is_open = balance = 100 WHERE id = #",
    "UPDATE accounts SET kind = # WHERE id = #",
    "UPDATE accounts SET balance = balance + 50 WHERE id < #",
    "UPDATE entries SET account = # WHERE id = #",
    "DELETE FROM accounts WHERE id = #",
    "DELETE FROM accounts WHERE id = # AND balance > 100",
    "DELETE FROM owners WHERE id = #",
    "DELETE FROM entries WHERE id = #",
    "INSERT INTO accounts (id, balance, code) VALUES (#, 200, #)",
    "INSERT INTO accounts (id, balance, is_open, kind) VALUES (5, 0, true, #)",
    "INSERT INTO accounts (id, balance) VALUES (#, 0) ON CONFLICT DO NOTHING",
    "INSERT INTO accounts (id, balance) VALUES (#, 0) ON CONFLICT (id)
        DO UPDATE SET note = 'e' WHERE accounts.balance > 100",
    "INSERT INTO entries VALUES (#, #, NULL)",
    "INSERT INTO entries VALUES (4, NULL, #), (5, #, NULL)",
    "INSERT INTO owners VALUES (#)",
];

const DEFINITIONS: &[&str] = &[
    "ALTER TABLE accounts DROP CONSTRAINT IF EXISTS accounts_balance_check",
    "ALTER TABLE accounts ALTER debt SET DEFAULT NULL",
    "TRUNCATE entries",
];

const OTHERS: &[&str] = &[
    "SELECT balance, note IS NULL FROM accounts WHERE id = #",
    "SELECT balance, code FROM accounts WHERE id = # FOR UPDATE",
    "SELECT FROM accounts WHERE id = # FOR SHARE",
    "SELECT sum(balance) FROM accounts",
    "UPDATE accounts SET note = 'f' WHERE id = # RETURNING balance",
    "DECLARE c CURSOR FOR SELECT balance FROM accounts WHERE id = #",
    "FETCH c",
    "MOVE c",
    "COPY (SELECT balance FROM accounts WHERE id = #) TO STDOUT",
    "SAVEPOINT s",
    "ROLLBACK TO s",
    "ROLLBACK AND CHAIN",
];

const BEGINNINGS: &[&str] = &[
    "BEGIN",
    "BEGIN",
    "BEGIN",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
];

/// One of the statements, with keys in place of its number signs. Most are of the same row.
fn draw(statements: &[&str]) -> String {
    let mut sql = pick(statements).to_owned();
    while sql.contains('#') {
        sql = sql.replacen('#', pick(&["1", "1", "1", "1", "2", "2", "3", "4"]), 1);
    }
    sql
}

/// The statements of one exchange, and whether they go as a simple query.
#[derive(Debug)]
struct Exchange(Vec<String>, bool);

impl Exchange {
    fn draw() -> Self {
        let statement = |_| match below(8) {
            0..2 => draw(OTHERS),
            2..5 => draw(&WRITES[..12]),
            _ => draw(WRITES),
        };
        Self((0..pick(&[1, 1, 1, 2])).map(statement).collect(), one_in(2))
    }

    fn requests(&self) -> Vec<Request> {
        match self {
            Self(statements, true) => vec![query(&statements.join("; "))],
            Self(statements, false) => pipeline(&Vec::from_iter(statements.iter().map(|it| &**it))),
        }
    }
}

/// The answers that come without a wait, up to the first that doesn't.
async fn prompt_answers(session: &mut Connection, script: &[Exchange]) -> Vec<String> {
    let mut answers = Vec::new();
    for exchange in script {
        session.send(exchange.requests());
        let Ok(answer) = timeout(A_WHILE, session.answer()).await else { break };
        answers.push(answer);
    }
    answers
}

async fn all_answers(node: &Node, begin: &str, script: &[Exchange]) -> Vec<String> {
    let (mut session, mut answers) = (node.connect().await, Vec::new());
    session.run(begin).await;
    for exchange in script {
        session.send(exchange.requests());
        answers.push(session.answer().await);
    }
    session.run("ROLLBACK").await;
    answers
}

/// Runs the cases, a few to each cluster, and checks that enough of them say that they reached
/// the shortcut under test.
fn try_cases(least_percent: u64, case: impl AsyncFn(&Cluster, &[Node]) -> bool + Copy + 'static) {
    const CASES_EACH: u64 = 20;
    let cases = std::env::var("CASES").map_or(200, |it| it.parse().expect("CASES is a number"));
    let run = |seed| {
        baton_simhost::run(seed, async move {
            let (cluster, mut counted) = (Cluster::new(), 0);
            let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
            for _ in 0..CASES_EACH {
                counted += u64::from(case(&cluster, &nodes).await);
            }
            counted
        })
    };
    let counted: u64 = (0..cases / CASES_EACH).map(run).sum();
    assert!(counted * 100 >= cases * least_percent, "only {counted} of {cases} cases reached it");
}

/// A crash may keep any number of the stuck commits, in their order.
#[test]
fn a_reply_that_passes_stuck_commits_is_the_same_whichever_of_them_are_lost() {
    try_cases(4, async |cluster, nodes| {
        let (node, mut admin) = (&nodes[0], nodes[0].connect().await);
        let change = |_| match below(16) {
            0 => draw(DEFINITIONS),
            1..8 => draw(&WRITES[..9]),
            _ => draw(WRITES),
        };
        let commit = |_| Vec::from_iter((0..pick(&[1, 1, 2])).map(change)).join("; ");
        let commits = Vec::from_iter((0..pick(&[1, 1, 2, 3])).map(commit));
        let (begin, script) = (pick(BEGINNINGS), Vec::from_iter((0..4).map(|_| Exchange::draw())));

        admin.run(SET_UP).await;
        let mut expected = vec![all_answers(node, begin, &script).await];
        for commit in &commits {
            admin.ask(commit).await;
            expected.push(all_answers(node, begin, &script).await);
        }

        admin.run(SET_UP).await;
        admin.run("CREATE TABLE IF NOT EXISTS filler (it text)").await;
        let mut session = node.connect().await;
        let mut writers = futures::future::join_all(commits.iter().map(|_| node.connect())).await;
        session.run(begin).await;
        sleep(A_WHILE).await;
        // Ticks still pass, and no append from the filler's on does.
        let link = node.machine.link_to(cluster.storage());
        link.hold_large_writes(150);
        let passed = baton_simhost::times_reached("tag-ahead-of-the-commit-under-it");
        admin.send([query("INSERT INTO filler VALUES (repeat('f', 200))")]);
        for (writer, commit) in writers.iter().zip(&commits) {
            sleep(A_WHILE / 4).await;
            writer.send([query(commit)]);
        }
        sleep(A_WHILE / 4).await;
        let heard = prompt_answers(&mut session, &script).await;
        assert!(timeout(Duration::ZERO, admin.answer()).await.is_err(), "no commit was stuck");
        link.heal();
        drop(session);
        admin.answer().await;
        for writer in &mut writers {
            writer.answer().await;
        }
        for (kept, expected) in expected.iter().enumerate() {
            let story = format!("{script:#?} after {begin} and {kept} of {commits:#?}");
            assert_eq!(heard, expected[..heard.len()], "{story}");
        }
        !heard.is_empty()
            && baton_simhost::times_reached("tag-ahead-of-the-commit-under-it") > passed
    });
}

/// The node can't tell silence from an eviction that it has yet to hear of.
#[test]
fn without_storage_a_block_hears_nothing_of_its_data() {
    try_cases(10, async |cluster, nodes| {
        let mut session = nodes[0].connect().await;
        session.run(SET_UP).await;
        session.run(pick(BEGINNINGS)).await;
        session.run("SELECT FROM accounts WHERE id = 1 FOR UPDATE").await;
        if one_in(2) {
            session.run("SAVEPOINT s; DECLARE c CURSOR FOR TABLE accounts").await;
        }
        let mut script = Vec::from_iter((0..below(4)).map(|_| Exchange::draw()));
        script.push(Exchange(vec![pick(&["COMMIT", "ROLLBACK"]).into()], one_in(2)));
        sleep(A_WHILE).await;
        let link = nodes[0].machine.link_to(cluster.storage());
        link.hold();
        let heard = prompt_answers(&mut session, &script).await;
        link.heal();
        let mut is_chained = false;
        for (Exchange(statements, _), answer) in script.iter().zip(&heard) {
            for (sql, reply) in statements.iter().zip(answer.split(", ")) {
                is_chained |= sql == "ROLLBACK AND CHAIN";
                let shows_nothing = match reply {
                    "SAVEPOINT" | "ROLLBACK" | "ERROR:  3B001" | "ERROR:  25P02" => true,
                    "COMMIT" => is_chained,
                    _ => false,
                };
                assert!(shows_nothing, "{sql} got {reply} in {script:#?}");
            }
        }
        script.get(heard.len()).is_some_and(|unanswered| unanswered.0[0].starts_with("UPDATE"))
    });
}

/// The same statement takes a snapshot if it doesn't name its row by the key alone.
#[test]
fn a_lock_or_a_read_without_a_snapshot_finds_what_it_would_with_one() {
    const CHANGES: &[&str] = &[
        "UPDATE t SET v = v + 1 WHERE k = #",
        "UPDATE t SET v = v + 1, pad = repeat(md5(v::text), 300) WHERE k = #",
        "UPDATE t SET k = # WHERE k = #",
        "UPDATE t SET k = k + 10; UPDATE t SET k = 13 - k",
        "UPDATE t SET k = 9 WHERE k = 1; UPDATE t SET k = # WHERE k = 9",
        "DELETE FROM t WHERE k = #",
        "DELETE FROM t WHERE k = 1; INSERT INTO t VALUES (1, 50)",
        "INSERT INTO t VALUES (#, 70) ON CONFLICT DO NOTHING",
        "SAVEPOINT s; DELETE FROM t WHERE k = #; ROLLBACK TO s",
        "SELECT FROM t WHERE k = # FOR SHARE",
        "SELECT FROM t WHERE k = # FOR KEY SHARE",
    ];
    try_cases(30, async |_, nodes| {
        let lock = pick(&["UPDATE", "NO KEY UPDATE", "SHARE"]);
        let change = |_| Vec::from_iter((0..=below(2)).map(|_| draw(CHANGES))).join("; ");
        let [earlier, open, later, own] = [(); 4].map(change);
        let (end, places) = (pick(&["COMMIT", "COMMIT", "ROLLBACK"]), [(); 2].map(|()| below(2)));
        let mut heard = Vec::new();
        for condition in ["k = 1", "k + 0 = 1"] {
            let (mut rival, mut session) =
                (nodes[places[0]].connect().await, nodes[places[1]].connect().await);
            let set_up =
                "DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, v int, pad text);
                INSERT INTO t VALUES (1, 10), (2, 20)";
            rival.run(set_up).await;
            rival.ask(&earlier).await;
            rival.ask(&format!("BEGIN; {open}")).await;
            session.run("BEGIN").await;
            let read = format!("SELECT k, v, md5(pad) FROM t WHERE {condition}");
            session.send([query(&format!("{read} FOR {lock}"))]);
            let at_once = timeout(A_WHILE, session.answer()).await.ok();
            rival.ask(end).await;
            let locked = match &at_once {
                Some(answer) => answer.clone(),
                None => session.answer().await,
            };
            // A row that fails its re-check may stay locked, so the rival only meets one that passed.
            if locked.ends_with("SELECT 1") {
                rival.run("SET lock_timeout = 20").await;
                rival.ask(&later).await;
            }
            let mut answers = vec![locked, session.ask(&read).await];
            for sql in ["SAVEPOINT own", &own, &read, "ROLLBACK TO own", &read, "ROLLBACK"] {
                answers.push(session.ask(sql).await);
            }
            heard.push((at_once.is_none(), answers));
        }
        assert_eq!(heard[0], heard[1], "FOR {lock}: {:#?}", [&earlier, &open, end, &later, &own]);
        heard[0].0
    });
}

fn with_accounts(test: impl AsyncFnOnce(&Cluster, &Node, &mut Connection) + 'static) {
    baton_simhost::run(1, async move {
        let cluster = Cluster::new();
        let node = cluster.start_node(1).await;
        let mut session = node.connect().await;
        session.run(SET_UP).await;
        session.run("SET statement_timeout = '1s'").await;
        test(&cluster, &node, &mut session).await;
    });
}

const ADD: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";

#[test]
fn a_rollback_waits_for_no_statement_that_got_no_tag() {
    for (before, stopped) in [
        ("BEGIN", "UPDATE accounts SET balance = 0 WHERE id = 1 RETURNING 1"),
        ("SELECT", "UPDATE accounts SET balance = 0 WHERE id = 9"),
    ] {
        with_accounts(async move |cluster, _, session| {
            session.run(before).await;
            cluster.storage().pause();
            assert_eq!(session.ask(stopped).await, "ERROR:  57014");
            let answer = timeout(A_WHILE, session.ask("ROLLBACK")).await;
            assert!(answer.as_ref().is_ok_and(|it| it.ends_with("ROLLBACK")), "{answer:?}");
        });
    }
}

#[test]
fn a_rollback_that_waits_has_the_whole_statement_timeout() {
    with_accounts(async |cluster, node, session| {
        let earlier = node.connect().await;
        session.run("SET statement_timeout = 100; BEGIN").await;
        let link = node.machine.link_to(cluster.storage());
        link.hold_large_writes(150);
        earlier.send([query("UPDATE accounts SET note = repeat('f', 200) WHERE id = 1")]);
        sleep(A_WHILE).await;
        assert_eq!(session.ask(ADD).await, "UPDATE 1");
        // The wait is longer than the grace that would follow the update's own timeout.
        sleep(Duration::from_millis(110)).await;
        session.start_waiting("ROLLBACK").await;
        link.heal();
        assert_eq!(session.answer().await, "ROLLBACK");
    });
}

#[test]
fn a_rollback_that_was_stopped_still_waits_for_the_commit_under_its_tags() {
    with_accounts(async |cluster, node, session| {
        let earlier = node.connect().await;
        session.run("SET statement_timeout = 10; BEGIN").await;
        node.machine.link_to(cluster.storage()).hold_large_writes(150);
        earlier.send([query("UPDATE accounts SET note = repeat('f', 200) WHERE id = 1")]);
        sleep(A_WHILE).await;
        assert_eq!(session.ask(ADD).await, "UPDATE 1");
        for _ in 0..2 {
            assert_eq!(session.ask("ROLLBACK").await, "ERROR:  57014");
        }
    });
}

/// The calls to storage for a `SELECT 1` that arrives with a commit, and for one that arrives after it.
fn ticks_around_a_commit(bug: Option<&str>) -> [u64; 2] {
    let story = async {
        let node = Cluster::new().start_node(1).await;
        let mut session = node.connect().await;
        session.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
        let (write, read) =
            (pipeline(&["UPDATE t SET id = id WHERE id = 1"]), pipeline(&["SELECT 1"]));
        let mut ticks_for = async |arrivals: &[&[Request]]| {
            let before = node.ticks();
            for requests in arrivals {
                session.send(requests.iter().cloned());
                for _ in requests.iter().filter(|it| matches!(it, Request::Sync)) {
                    assert!(!session.answer().await.contains("ERROR"));
                }
            }
            node.ticks() - before
        };
        ticks_for(&[&write, &read]).await;
        let alone = ticks_for(&[&write]).await;
        let together = ticks_for(&[&[&write[..], &read[..]].concat()]).await;
        [together - alone, ticks_for(&[&write, &read]).await - alone]
    };
    let config =
        baton_simhost::Config { planted: bug.map(String::from), ..baton_simhost::Config::new(1) };
    baton_simhost::run_with(config, story).output
}

#[test]
fn a_commit_vouches_only_for_an_exchange_that_had_arrived_before_it() {
    assert_eq!(ticks_around_a_commit(None), [0, 1]);
    assert_eq!(ticks_around_a_commit(Some("rule-17-commit-vouches-for-a-later-request")), [0, 0]);
}
