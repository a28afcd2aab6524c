//! A client sends random exchanges through cancels, timeouts, silences, evictions and a drain, and
//! believes what it hears. The database must end up as it believes. `SEEDS` counts the runs.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use baton_host::{sleep, timeout};
use baton_simhost::random::{below, millis, one_in, pick};
use baton_sql::{CancelKey, Request};
use futures::FutureExt;
use futures::future::{join_all, join3};

use crate::harness::*;

const EXCHANGES: usize = 400;
/// These meet a drain.
const LAST_EXCHANGES: usize = 20;
const ENTER: &str = "INSERT INTO entries VALUES ($1)";
/// Its deferred check fails the commit.
const SPOIL: &str = "INSERT INTO children VALUES (1)";
const FETCH: &str = "FETCH held";
const PAY: &str = "UPDATE hot SET v = v + 1 WHERE k = 1";

const STATEMENTS: &[&str] = &[
    ENTER,
    ENTER,
    ENTER,
    ENTER,
    ENTER,
    PAY,
    PAY,
    FETCH,
    FETCH,
    SPOIL,
    "BEGIN",
    "BEGIN",
    "BEGIN",
    "COMMIT",
    "COMMIT",
    "COMMIT AND CHAIN",
    "ROLLBACK",
    "SAVEPOINT s",
    "SAVEPOINT s",
    "SAVEPOINT s",
    "RELEASE s",
    "ROLLBACK TO s",
    "ROLLBACK TO s",
    "UPDATE wide SET v = v + 1",
    "SELECT v FROM hot WHERE k = 1 FOR UPDATE",
    "DECLARE brief CURSOR FOR TABLE wide",
    "CLOSE brief",
];

/// What the client makes of its replies.
#[derive(Default)]
struct Belief {
    committed: BTreeSet<usize>,
    in_doubt: BTreeSet<usize>,
    open: Vec<usize>,
    savepoints: Vec<usize>,
    /// The last number that the held cursor gave.
    fetched: u32,
    is_failed: bool,
}

impl Belief {
    fn end_transaction(&mut self, commits: bool) {
        self.committed.extend(self.open.drain(..).filter(|_| commits));
        self.savepoints.clear();
    }

    fn hear_tag(&mut self, (sql, id): (&str, usize), tag: &str) {
        match sql {
            ENTER => self.open.push(id),
            "SAVEPOINT s" => self.savepoints.push(self.open.len()),
            "RELEASE s" => drop(self.savepoints.pop().expect("there was a savepoint")),
            "ROLLBACK TO s" => self.open.truncate(*self.savepoints.last().expect("there is one")),
            "COMMIT" | "COMMIT AND CHAIN" | "ROLLBACK" => self.end_transaction(tag == "COMMIT"),
            _ => {}
        }
    }

    /// Says whether the session goes on.
    fn hear(&mut self, statements: &[(&str, usize)], replies: &[String]) -> bool {
        let (mut statements, mut has_failed) = (statements.iter().copied().peekable(), false);
        for reply in replies {
            match &**reply {
                "<ready>" => self.end_transaction(!has_failed),
                "<closed>" => {
                    let unheard = statements.map(|(_, id)| id);
                    let doubted = self.open.drain(..).chain(unheard).filter(|_| !has_failed);
                    self.in_doubt.extend(doubted);
                    self.end_transaction(false);
                    return false;
                }
                _ if reply.starts_with('<') || reply.starts_with("WARNING") => {}
                _ if reply.starts_with("ERROR") || reply.starts_with("FATAL") => {
                    assert!(!reply.contains("XX000"), "{replies:?}");
                    has_failed = true;
                }
                _ if let Ok(number) = reply.parse::<u32>() => {
                    if statements.peek().is_some_and(|&(sql, _)| sql == FETCH) {
                        self.fetched += 1;
                        assert_eq!(number, self.fetched, "{replies:?}");
                    }
                }
                tag => self.hear_tag(statements.next().expect("a tag has its statement"), tag),
            }
        }
        self.is_failed = replies.last().is_some_and(|it| it == "<ready failed>");
        true
    }
}

fn requests(statements: &[(&str, usize)]) -> Vec<Request> {
    if one_in(3) {
        let texts = statements.iter().map(|(sql, id)| sql.replace("$1", &id.to_string()));
        return vec![query(&Vec::from_iter(texts).join("; "))];
    }
    let mut requests = Vec::new();
    for &(sql, id) in statements {
        let id = id.to_string();
        let params = if sql == ENTER { &[&*id][..] } else { &[] };
        requests.extend([parse("", sql), bind("", "", params), execute("", 0)]);
        requests.extend(one_in(20).then_some(Request::Flush));
    }
    requests.push(Request::Sync);
    requests
}

/// A session that has run the statements, on the node's present life or a later one.
async fn connect_for(node: &Node, sql: &str) -> Connection {
    loop {
        if let Ok(mut session) = node.connect_with(&[("user", "baton")]).await
            && session.exchange([query(sql)]).await.iter().all(|it| !is_failure(it))
        {
            return session;
        }
        sleep(Duration::from_millis(20)).await;
    }
}

fn is_failure(reply: &str) -> bool {
    ["ERROR", "FATAL", "<closed>"].iter().any(|it| reply.starts_with(it))
}

async fn converse(node: &Node, key: &Cell<Option<CancelKey>>) -> Belief {
    let (mut belief, mut ids, mut session) = (Belief::default(), 0.., None);
    for left in (0..EXCHANGES).rev() {
        if left == LAST_EXCHANGES {
            let (engine, grace) = (node.engine.clone(), millis(0..100));
            baton_host::spawn(
                node.machine.call(async move { engine.drain(grace).await }).map(drop),
            );
        }
        if session.is_none() && left <= LAST_EXCHANGES {
            break;
        } else if session.is_none() {
            let start = format!(
                "DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 2000);
                SET statement_timeout = {}",
                pick(&[0, 5, 50])
            );
            key.set(Some(session.insert(connect_for(node, &start).await).key));
            (belief.fetched, belief.is_failed) = (0, false);
        }
        let texts = match below(4) {
            _ if belief.is_failed && !one_in(8) => {
                vec![pick(&["ROLLBACK TO s", "ROLLBACK TO s", "ROLLBACK", "COMMIT"])]
            }
            0 => vec!["BEGIN", PAY, ENTER, "COMMIT"],
            _ => Vec::from_iter((0..pick(&[1, 1, 2, 4])).map(|_| pick(STATEMENTS))),
        };
        let statements = Vec::from_iter(texts.into_iter().zip(&mut ids));
        let exchange = session.as_mut().expect("it has connected").exchange(requests(&statements));
        let replies = timeout(Duration::from_secs(30), exchange).await.expect("no reply hangs");
        if !belief.hear(&statements, &replies) {
            session = None;
        }
        sleep(millis(0..10)).await;
    }
    belief
}

async fn run_through_faults() {
    let cluster = Cluster::new();
    let (placement_period, contended_rate) = (Duration::from_millis(50), 2.0);
    let config =
        || baton_transactions::Config { placement_period, contended_rate, ..Default::default() };
    let start = |id| cluster.start_node_with(id, config());
    let nodes = [start(1).await, start(2).await];
    let _witness = start(3).await;
    let set_up = "CREATE TABLE entries (id int PRIMARY KEY);
        CREATE TABLE hot (k int PRIMARY KEY, v int); INSERT INTO hot VALUES (1, 0);
        CREATE TABLE children (k int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
        CREATE TABLE wide (v int); INSERT INTO wide SELECT generate_series(1, 1000)";
    connect_for(&nodes[0], "CREATE TABLE parents (k int PRIMARY KEY)").await.run(set_up).await;
    let (key, belief) = (Cell::new(None), RefCell::new(None));
    let is_running = || belief.borrow().is_none();
    let client = async { belief.replace(Some(converse(&nodes[0], &key).await)) };
    // They take the leaves that an undo needs, and give the hot row a home on their node.
    let rival = async |_| {
        while is_running() {
            let mut session = connect_for(&nodes[1], "SET lock_timeout = 5").await;
            let work = || pipeline(&[if one_in(100) { "UPDATE wide SET v = 0" } else { PAY }]);
            while is_running() && !session.exchange(work()).await.contains(&"<closed>".into()) {
                sleep(millis(0..10)).await;
            }
        }
    };
    let faults = async {
        while is_running() {
            sleep(millis(0..40)).await;
            let peer = pick(&[cluster.storage(), cluster.storage(), nodes[1].machine]);
            let link = nodes[0].machine.link_to(peer);
            match below(4) {
                0 => link.hold_large_writes(100),
                1 => link.reverse().hold(),
                _ => link.hold(),
            }
            sleep(millis(0..30)).await;
            if one_in(12) {
                nodes[below(2)].end_life().await;
            } else if let Some(key) = key.get().filter(|_| one_in(2)) {
                let engine = nodes[0].engine.clone();
                nodes[0].machine.call(async move { engine.cancel(key).await }).await;
            }
            // The longest outlasts the grace that a stopped statement has.
            sleep(Duration::from_millis(pick(&[0, 0, 20, 320]))).await;
            baton_simhost::heal_network();
        }
    };
    join3(client, join_all((0..2).map(rival)), faults).await;

    sleep(Duration::from_secs(5)).await;
    let Belief { committed, in_doubt, .. } = belief.take().expect("the client has ended");
    let rows = connect_for(&nodes[1], "").await.exchange([query("TABLE entries")]).await;
    let stored = BTreeSet::from_iter(rows.iter().filter_map(|it| it.parse().ok()));
    assert!(committed.len() > EXCHANGES / 20, "only {} committed", committed.len());
    assert_eq!(&stored - &in_doubt, committed);
}

#[test]
fn the_database_ends_up_as_its_client_believes() {
    let seeds = std::env::var("SEEDS").map_or(4, |it| it.parse().expect("SEEDS is a number"));
    for seed in 0..seeds {
        println!("seed {seed}");
        baton_simhost::run(seed, run_through_faults());
    }
}
