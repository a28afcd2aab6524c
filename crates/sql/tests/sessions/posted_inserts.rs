//! Inserts at hot right edges, with every way to refuse, undo or interrupt one, while nodes fail.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_host::{Instant, now, sleep};
use baton_simhost::random::{below, millis, one_in, pick};
use baton_simhost::times_reached;
use futures::future::join_all;

use crate::faults::*;
use crate::harness::*;

const SCHEMA: &str = "CREATE TABLE account (id int PRIMARY KEY);
    INSERT INTO account VALUES (0), (1), (2);
    CREATE TABLE entry (id int PRIMARY KEY, token int UNIQUE, account int REFERENCES account, note text);
    CREATE INDEX ON entry (account, id)";

/// What the clients have been told.
#[derive(Default)]
struct Record {
    issued: Cell<usize>,
    /// Each entry whose commit was confirmed, with its token.
    saved: RefCell<BTreeMap<usize, usize>>,
    /// The entries whose commit got no answer.
    in_doubt: RefCell<BTreeSet<usize>>,
}

struct Client<'r> {
    session: Connection,
    record: &'r Record,
}

impl Client<'_> {
    /// Inserts a few entries, of which some take a token that another has just taken. Returns those
    /// that went in.
    async fn insert(&mut self) -> Result<Vec<(usize, usize)>, Failure> {
        let row = |_| {
            let id = self.record.issued.replace(self.record.issued.get() + 1);
            let token = if one_in(8) { id.saturating_sub(below(6)) } else { id };
            format!("({id}, {token}, {}, repeat('x', 200))", below(3))
        };
        let rows = Vec::from_iter((0..pick(&[1, 1, 1, 3])).map(row)).join(", ");
        let on_conflict = pick(&["", "ON CONFLICT DO NOTHING", "ON CONFLICT (token) DO NOTHING"]);
        let limit = if one_in(5) { 1 + below(6) } else { 0 };
        self.session.attempt(&format!("SET LOCAL statement_timeout = {limit}")).await?;
        let sql = format!("INSERT INTO entry VALUES {rows} {on_conflict} RETURNING id, token");
        let answer = self.session.attempt(&sql).await?;
        self.session.attempt("SET LOCAL statement_timeout = 0").await?;
        Ok(pairs(&answer))
    }

    async fn enter(&mut self) -> Result<(), Failure> {
        let level = pick(&["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]);
        self.session.attempt(&format!("BEGIN ISOLATION LEVEL {level}")).await?;
        let mut own = BTreeMap::new();
        for _ in 0..=below(3) {
            self.session.attempt("SAVEPOINT s").await?;
            let (rows, is_undone) = match self.insert().await {
                Err(Failure::Closed) => return Err(Failure::Closed),
                Ok(rows) if !one_in(6) => (rows, false),
                _ => (Vec::new(), true),
            };
            if is_undone {
                self.session.attempt("ROLLBACK TO s").await?;
            }
            if let Some(&(id, token)) = rows.first().filter(|_| one_in(4)) {
                let by =
                    pick(&[format!("id = {id}"), format!("token = {token} AND id + 0 = {id}")]);
                let seen = self
                    .session
                    .attempt(&format!("SELECT id, token FROM entry WHERE {by}"))
                    .await?;
                assert_eq!(pairs(&seen), [(id, token)], "its own insert, by {by}");
            }
            own.extend(rows);
        }
        if one_in(8) {
            return self.session.attempt("ROLLBACK").await.map(drop);
        }
        match self.session.attempt("COMMIT").await {
            Ok(tag) => {
                assert_eq!(tag, "COMMIT");
                self.record.saved.borrow_mut().extend(own);
            }
            Err(Failure::Closed) => {
                self.record.in_doubt.borrow_mut().extend(own.keys());
                return Err(Failure::Closed);
            }
            Err(Failure::Error(_)) => {}
        }
        Ok(())
    }
}

fn pairs(answer: &str) -> Vec<(usize, usize)> {
    let pair = |(id, token): (&str, &str)| (id.parse().unwrap(), token.parse().unwrap());
    answer.split(", ").filter_map(|line| line.split_once('|')).map(pair).collect()
}

async fn keep_entering(node: &Node, record: &Record, end: Instant) {
    while now() < end {
        if let Ok(session) = node.connect_with(&[("user", "baton")]).await {
            let mut client = Client { session, record };
            while now() < end && client.enter().await.is_ok() {}
        }
        sleep(millis(1..50)).await;
    }
}

/// Changes the table in ways that keep its rows.
async fn keep_altering(node: &Node, end: Instant) {
    let changes = [
        "VACUUM entry",
        "CREATE INDEX CONCURRENTLY later ON entry (id, token)",
        "CREATE UNIQUE INDEX CONCURRENTLY later ON entry (token, id)",
        "CREATE INDEX later ON entry (token, account)",
        "DROP INDEX later",
        "DROP INDEX CONCURRENTLY later",
        "REINDEX TABLE entry",
        "BEGIN; TRUNCATE entry; ROLLBACK",
    ];
    while now() < end {
        sleep(millis(300..900)).await;
        if let Ok(mut session) = node.connect_with(&[("user", "baton")]).await {
            let answer = session.ask(pick(&changes)).await;
            assert!(!answer.contains("XX0"), "{answer}");
        }
    }
}

async fn start_posting_nodes(cluster: &Cluster) -> Vec<Node> {
    let mut nodes = Vec::new();
    let config = baton_transactions::Config {
        queue_for_posts: 1e-3,
        placement_period: Duration::from_millis(50),
        ..Default::default()
    };
    for id in 1..=3 {
        nodes.push(cluster.start_node_with(id, config.clone()).await);
    }
    nodes
}

#[test]
fn posted_rows_are_there_exactly_if_their_commits_were_confirmed() {
    for seed in seeds(1..3) {
        baton_simhost::run(seed, async move {
            let cluster = Cluster::new();
            let nodes = start_posting_nodes(&cluster).await;
            nodes[0].connect().await.run(SCHEMA).await;
            let (record, end) = (Record::default(), now() + Duration::from_secs(10));
            let clients = nodes.iter().cycle().take(9).map(|it| keep_entering(it, &record, end));
            let faults = keep_failing(&cluster, &nodes, end);
            futures::join!(join_all(clients), keep_altering(&nodes[0], end), faults);
            sleep(Duration::from_secs(5)).await;

            let mut session = nodes[1].connect().await;
            let mut rows = pairs(&session.ask("SELECT id, token FROM entry ORDER BY id").await);
            let tokens = BTreeSet::from_iter(rows.iter().map(|row| row.1));
            assert_eq!(tokens.len(), rows.len(), "a token is there twice");
            rows.retain(|(id, _)| !record.in_doubt.borrow().contains(id));
            let (rows, saved) =
                (BTreeSet::from_iter(rows), BTreeSet::from_iter(record.saved.take()));
            assert_eq!(Vec::from_iter(saved.difference(&rows)), [&(0, 0); 0], "lost");
            assert_eq!(Vec::from_iter(rows.difference(&saved)), [&(0, 0); 0], "never committed");
            assert_eq!(nodes[2].check_indexes().await, [""; 0]);
            for event in ["it is refused", "it outlasts its statement", "the holder splits a leaf"]
            {
                assert!(times_reached(&format!("post: {event}")) > 0, "never seen: {event}");
            }
        });
    }
}

#[test]
fn a_row_that_was_posted_to_a_newly_attached_table_is_not_hidden_from_its_writer() {
    baton_simhost::run(1, async {
        let cluster = Cluster::new();
        let nodes = start_posting_nodes(&cluster).await;
        let mut admin = nodes[0].connect().await;
        let schema = "CREATE TABLE ledger (id serial PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE part (LIKE ledger INCLUDING ALL)";
        admin.run(schema).await;
        let is_done = Cell::new(false);
        let load = nodes.iter().cycle().take(9).map(async |node| {
            let mut session = node.connect().await;
            while !is_done.get() {
                // As a whole transaction it would be forwarded, and post nothing.
                session.ask("BEGIN; INSERT INTO part DEFAULT VALUES").await;
                session.ask("COMMIT").await;
            }
        });
        let story = async {
            sleep(Duration::from_secs(1)).await;
            for node in nodes.iter().cycle().take(9) {
                let mut writer = node.connect().await;
                writer.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").await;
                admin.run("ALTER TABLE ledger ATTACH PARTITION part DEFAULT").await;
                sleep(Duration::from_millis(300)).await;
                writer.run("INSERT INTO ledger DEFAULT VALUES").await;
                let own = "SELECT FROM ledger WHERE id = (SELECT lastval())";
                assert_eq!(writer.ask(own).await, "ERROR:  40001");
                writer.run("ROLLBACK").await;
                admin.run("ALTER TABLE ledger DETACH PARTITION part").await;
            }
            is_done.set(true);
        };
        futures::join!(join_all(load), story);
        assert!(times_reached("post: the holder splits a leaf") > 0);
    });
}
