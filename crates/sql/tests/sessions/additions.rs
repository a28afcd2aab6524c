//! Which updates are made as additions, and that their clients can't tell.

mod crowds;
mod lines;
mod meetings;
mod reservable;
mod rules;
mod surges;
mod waits;
mod wide_rows;

use std::time::Duration;

use baton_host::{sleep, timeout};

use crate::harness::*;

const SCHEMA: &str = "CREATE TABLE latch (id int PRIMARY KEY, n int);
    INSERT INTO latch VALUES (1, 0);
    CREATE TABLE account (
        id int PRIMARY KEY, balance numeric(5, 2) CHECK (balance >= 0), small smallint, wide bigint,
        free numeric, rough float8, unset int, even int CHECK (even % 2 = 0), ranked int,
        half int, whole int GENERATED ALWAYS AS (2 * half) STORED, owner int REFERENCES latch);
    CREATE INDEX ON account (ranked);
    INSERT INTO account VALUES (1, 100, 32760, 0, 1.5, 0, NULL, 0, 0, 0, DEFAULT, 1);
    ALTER TABLE account ADD later int DEFAULT 7;
    CREATE TABLE note (id int, numbered serial)";
const LATCH: &str = "UPDATE latch SET n = n + 1 WHERE id = 1";

/// Two nodes, so that pipelines are routed.
struct Stage {
    nodes: [Node; 2],
    keeper: Connection,
}

impl Stage {
    async fn new() -> Self {
        let cluster = Cluster::new();
        let nodes = [cluster.start_node(1).await, cluster.start_node(2).await];
        let mut keeper = nodes[0].connect().await;
        keeper.run(SCHEMA).await;
        Self { nodes, keeper }
    }

    /// At level 3, where a few hundred additions fill a cell for as long as they are open.
    async fn without_sheets() -> Self {
        baton_simhost::Machine::current().set_releases_ahead(-1);
        Self::new().await
    }

    /// From now on, pipelines can't get past [`LATCH`], and so prefer additions to locks.
    async fn close_latch(&mut self) {
        self.keeper.run(&format!("BEGIN; {LATCH}")).await;
    }

    async fn prepare(&self, statements: &[&str]) -> Connection {
        let mut session = self.nodes[1].connect().await;
        let parses = statements.iter().enumerate().map(|(at, sql)| parse(&at.to_string(), sql));
        session.exchange(parses.chain([baton_sql::Request::Sync])).await;
        session
    }

    /// Sends the prepared statements as one pipeline. Returns how many it has made as additions a
    /// moment later.
    async fn send(&self, session: &Connection, count: usize) -> u64 {
        let before = self.nodes[1].statistics().additions;
        let runs = (0..count).flat_map(|at| [bind("", &at.to_string(), &[]), execute("", 0)]);
        session.send(runs.chain([baton_sql::Request::Sync]));
        sleep(Duration::from_millis(200)).await;
        self.nodes[1].statistics().additions - before
    }

    async fn start(&self, statements: &[&str]) -> (Connection, u64) {
        let session = self.prepare(statements).await;
        let added = self.send(&session, statements.len()).await;
        (session, added)
    }
}

fn update(change: &str) -> String {
    let (assignments, condition) = change.split_once(" IF ").unwrap_or((change, "true"));
    format!("UPDATE account SET {assignments} WHERE id = 1 AND {condition}")
}

fn catches(bug: &str, story: impl AsyncFn(Stage) + Copy + std::panic::UnwindSafe + 'static) {
    let tell = move |planted| {
        let config = baton_simhost::Config { planted, ..baton_simhost::Config::new(1) };
        baton_simhost::run_with(config, async move { story(Stage::new().await).await });
    };
    tell(None);
    assert!(
        std::panic::catch_unwind(move || tell(Some(bug.into()))).is_err(),
        "{bug} went unnoticed"
    );
}

#[test]
fn an_update_does_the_same_as_an_addition_as_under_its_lock() {
    let additions = [
        "balance = balance + 1.25",
        "balance = 2 + balance, wide = wide - 3, small = small + 7::bigint",
        "balance = balance - 3.25 IF balance > 103.24",
        "balance = balance - 10 IF balance - 10 BETWEEN 90 AND 90",
        "free = free + 1 IF 2 > free",
        "wide = wide + 2::numeric",
    ];
    let others = [
        "balance = balance - 90.01",
        "balance = balance + 910",
        "balance = balance + 'NaN' IF balance < 0",
        "balance = balance - 1 IF balance > 90",
        "balance = balance - 1 IF balance = 90",
        "balance = balance - 1 IF balance > NULL",
        "balance = balance - 1 IF wide < 0",
        "balance = balance + 0.005",
        "balance = 200 - balance",
        "balance = balance + balance",
        "small = small + 1",
        "wide = wide - 1 - 9223372036854775807",
        "wide = wide + NULL::int, free = 0",
        "free = free + 0.125",
        "free = free::int + 1",
        "rough = rough + 0.1",
        "unset = unset + 1",
        "even = even + 1",
        "ranked = ranked + 1",
        "half = half + 1",
        "owner = owner + 1",
    ];
    baton_simhost::run(1, async move {
        let mut stage = Stage::new().await;
        let mut reference = stage.nodes[0].connect().await;
        // The row lacks this column until an ordinary update has written it anew.
        let first = [("later = later + 1", 0), ("later = later + 1", 1)];
        for (change, count) in
            first.into_iter().chain(additions.map(|it| (it, 1))).chain(others.map(|it| (it, 0)))
        {
            let sql = update(change);
            reference.run("BEGIN; SAVEPOINT s").await;
            let answer = reference.ask(&sql).await;
            let undo = if answer.starts_with("ERROR") { "ROLLBACK TO s" } else { "" };
            reference.run(undo).await;
            let row = reference.ask("TABLE account").await;
            reference.run("ROLLBACK").await;

            stage.close_latch().await;
            let (mut session, added) = stage.start(&[&sql, LATCH]).await;
            stage.keeper.run("COMMIT").await;
            assert!(session.answer().await.starts_with(&answer), "{change}");
            assert_eq!((reference.ask("TABLE account").await, added), (row, count), "{change}");
        }
    });
}

#[test]
fn an_update_before_anything_that_reads_takes_its_lock() {
    catches("rule-25-addition-before-a-read", async |mut stage| {
        for (later, count) in [
            ("INSERT INTO note VALUES (1, 1), (2, 2)", 1),
            ("SELECT count(*) FROM note", 0),
            ("INSERT INTO note VALUES (1)", 0),
            ("INSERT INTO note SELECT count(*), 0 FROM note", 0),
            ("INSERT INTO note VALUES (extract(second FROM clock_timestamp()), 0)", 0),
            ("INSERT INTO account (id, owner) VALUES (2, 1)", 0),
            ("UPDATE account SET wide = wide + 1 WHERE id = 2 RETURNING wide", 0),
            ("SAVEPOINT s", 0),
        ] {
            stage.close_latch().await;
            let sql = update("wide = wide + 1");
            let (mut session, added) = stage.start(&["BEGIN", &sql, later, LATCH, "COMMIT"]).await;
            stage.keeper.run("COMMIT").await;
            assert!(session.answer().await.ends_with("COMMIT"));
            assert_eq!(added, count, "{later}");
        }
    });
}

#[test]
fn so_does_one_with_a_deferred_check_a_stale_plan_or_a_higher_level() {
    baton_simhost::run(1, async {
        let (mut stage, add) = (Stage::new().await, &update("wide = wide + 1"));
        let insert = "INSERT INTO note VALUES (1, 1)";
        let mut sessions = vec![(stage.prepare(&[add, insert, LATCH]).await, 3)];
        let refer = "ALTER TABLE note ADD FOREIGN KEY (id) REFERENCES account INITIALLY DEFERRED";
        stage.keeper.run(refer).await;
        sessions.push((stage.prepare(&[insert, add, LATCH]).await, 3));
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ";
        sessions.push((stage.prepare(&[begin, add, LATCH, "COMMIT"]).await, 4));
        for (mut session, count) in sessions {
            stage.close_latch().await;
            assert_eq!(stage.send(&session, count).await, 0);
            stage.keeper.run("ROLLBACK").await;
            assert!(!session.answer().await.contains("ERROR"));
        }
    });
}

#[test]
fn and_so_does_one_that_runs_a_users_code() {
    let functions = "
        CREATE FUNCTION one() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'";
    for (definition, change) in
        [("ALTER TABLE account ADD CHECK (wide >= one() - 1)", "1"), ("", "one()")]
    {
        baton_simhost::run(1, async move {
            let mut stage = Stage::new().await;
            stage.keeper.run(&format!("{functions}; {definition}")).await;
            stage.close_latch().await;
            let add = update(&format!("wide = wide + {change}"));
            let (mut session, added) =
                stage.start(&[&add, "INSERT INTO note VALUES (1, 1)", LATCH]).await;
            stage.keeper.run("COMMIT").await;
            assert_eq!((&*session.answer().await, added), ("UPDATE 1, INSERT 0 1, UPDATE 1", 0));
        });
    }
}

#[test]
fn a_lone_statement_is_posted_once_its_row_is_hot() {
    baton_simhost::run(1, async {
        let (stage, add) = (Stage::new().await, update("wide = wide + 1"));
        let mut sessions = [stage.keeper, stage.nodes[1].connect().await];
        make_hot(&mut sessions, || vec![query(&add)]).await;
        let additions = || stage.nodes.iter().map(|node| node.statistics().additions).sum::<u64>();
        let before = additions();
        for session in &mut sessions {
            assert_eq!(session.ask(&add).await, "UPDATE 1");
            for sql in [&format!("{add}; SELECT"), "BEGIN", &add, "COMMIT"] {
                session.run(sql).await;
            }
        }
        assert_eq!(additions(), before + 2);
        assert!(stage.nodes.iter().any(|node| node.statistics().posts > 0));
        assert_eq!(sessions[0].ask("SELECT wide FROM account").await, "206, SELECT 1");
    });
}

#[test]
fn pipelines_that_add_twice_to_a_row_do_not_deadlock() {
    catches("rule-25-tail-not-run-again", async |mut stage| {
        let debit = &update("balance = balance - 40");
        stage.close_latch().await;
        let (mut first, _) = stage.start(&[debit, LATCH, debit]).await;
        let (mut second, _) = stage.start(&[debit, LATCH, debit]).await;
        stage.keeper.run("COMMIT").await;
        let mut answers = [first.answer().await, second.answer().await];
        answers.sort();
        assert_eq!(answers, ["ERROR:  23514", "UPDATE 1, UPDATE 1, UPDATE 1"]);
    });
}

#[test]
fn a_debit_that_fails_its_condition_waits_for_no_lock() {
    catches("rule-25-tail-run-again-without-undo", async |mut stage| {
        stage.close_latch().await;
        let debit = "UPDATE latch SET n = n - 5 WHERE id = 1 AND n >= 5";
        let (mut session, added) = stage.start(&[&update("wide = wide + 1"), debit]).await;
        let answer = timeout(Duration::from_millis(1), session.answer()).await;
        assert_eq!((answer.ok().as_deref(), added), (Some("UPDATE 1, UPDATE 0"), 1));
        assert_eq!(session.ask("SELECT wide FROM account").await, "1, SELECT 1");
    });
}

#[test]
fn a_payment_with_a_condition_is_made_of_additions_in_either_order() {
    baton_simhost::run(1, async {
        let mut stage = Stage::new().await;
        stage.keeper.run("INSERT INTO account (id, balance) VALUES (2, 0)").await;
        let credit = "UPDATE account SET balance = balance + 10 WHERE id = 2";
        let debit = &update("balance = balance - 10 IF balance >= 10");
        for pipeline in [[credit, debit, LATCH], [debit, credit, LATCH]] {
            stage.close_latch().await;
            let (mut session, added) = stage.start(&pipeline).await;
            stage.keeper.run("COMMIT").await;
            assert_eq!((&*session.answer().await, added), ("UPDATE 1, UPDATE 1, UPDATE 1", 2));
        }
    });
}

#[test]
fn a_tail_that_is_run_again_keeps_its_id_its_draws_and_one_reply_for_each_request() {
    baton_simhost::run(1, async {
        let mut stage = Stage::new().await;
        let (credit, debit) = (update("wide = wide + 1"), update("free = free - 2 IF free >= 2"));
        let (draw, insert) = ("INSERT INTO note VALUES (1)", "INSERT INTO note VALUES (2, 0)");
        let requests = pipeline(&["BEGIN", draw, &credit, insert, LATCH, &debit, "COMMIT"]);
        let mut session = stage.nodes[1].connect().await;
        let under_locks = session.exchange(requests.clone()).await;

        let promised = session.ask("SELECT baton_next_xact_id()").await.replace(", SELECT 1", "");
        stage.close_latch().await;
        session.send(requests);
        sleep(Duration::from_millis(200)).await;
        stage.keeper.run("COMMIT").await;
        assert_eq!(session.until_ready().await, under_locks);
        assert_eq!(baton_simhost::times_reached("addition: its tail is run again with locks"), 1);
        let state = format!(
            "SELECT baton_outcome('{promised}'), wide, n, array(SELECT numbered FROM note ORDER BY 1)
            FROM account, latch"
        );
        assert_eq!(session.ask(&state).await, "committed|2|3|{0,0,1,2}, SELECT 1");
    });
}
