//! Transfers between a few hot accounts, made as additions near their bounds, while nodes' lives end.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use baton_host::{random_u64, sleep};
use baton_sql::Request;
use futures::future::join_all;

use crate::harness::*;

const SCHEMA: &str = "
    CREATE TABLE account (id int PRIMARY KEY, balance bigint CHECK (balance >= 0));
    INSERT INTO account VALUES (0, 60), (1, 60), (2, 60);
    CREATE TABLE entry (id int PRIMARY KEY, payer int, payee int, amount int);
    CREATE INDEX ON entry (payer)";
const ENTER: &str = "INSERT INTO entry VALUES ($1, $2, $3, $4)";
const ADD: &str = "UPDATE account SET balance = balance + $2 WHERE id = $1";
const WRONG_ACCOUNTS: &str = "SELECT * FROM account a WHERE balance < 0 OR balance <> 60
    + (SELECT coalesce(sum(amount), 0) FROM entry WHERE payee = a.id)
    - (SELECT coalesce(sum(amount), 0) FROM entry WHERE payer = a.id)";

#[derive(Default)]
struct History {
    is_over: Cell<bool>,
    /// Whether each entry was committed, if its client was told.
    outcomes: RefCell<Vec<Option<bool>>>,
}

fn is_lost(answer: &str) -> bool {
    answer.contains("FATAL") || answer.contains("<closed>")
}

impl History {
    async fn connect(&self, node: &Node) -> Option<Connection> {
        while !self.is_over.get() {
            match node.connect_with(&[("user", "baton")]).await {
                Ok(session) => return Some(session),
                Err(_) => sleep(Duration::from_millis(20)).await,
            }
        }
        None
    }

    /// `None` if the session is lost.
    async fn transfer(&self, session: &mut Connection, payer: i64, amount: i64) -> Option<bool> {
        let (id, payee) = (self.outcomes.borrow().len(), (payer + 1) % 3);
        self.outcomes.borrow_mut().push(None);
        let run = |name, params: &[i64]| {
            let params = Vec::from_iter(params.iter().map(i64::to_string));
            [bind("", name, &Vec::from_iter(params.iter().map(String::as_str))), execute("", 0)]
        };
        let mut changes = [[payer, -amount], [payee, amount]];
        changes.sort_unstable();
        let entry = run("enter", &[id as i64, payer, payee, amount]).into_iter();
        session
            .send(entry.chain(changes.iter().flat_map(|it| run("add", it))).chain([Request::Sync]));
        let answer = Some(session.answer().await).filter(|answer| !is_lost(answer))?;
        let is_made = answer == "INSERT 0 1, UPDATE 1, UPDATE 1";
        assert!(is_made || answer.ends_with("ERROR:  23514"), "{answer}");
        self.outcomes.borrow_mut()[id] = Some(is_made);
        Some(is_made)
    }

    /// Carries one amount round the accounts, so that none of them drifts away.
    async fn pay(&self, node: &Node) {
        let (mut payer, amount) = ((random_u64() % 3) as i64, 1 + (random_u64() % 12) as i64);
        while let Some(mut session) = self.connect(node).await {
            session.exchange([parse("enter", ENTER), parse("add", ADD), Request::Sync]).await;
            while !self.is_over.get()
                && let Some(is_made) = self.transfer(&mut session, payer, amount).await
            {
                payer = (payer + i64::from(is_made)) % 3;
            }
        }
    }

    async fn audit(&self, node: &Node) {
        while let Some(mut session) = self.connect(node).await {
            let answer = session.ask(WRONG_ACCOUNTS).await;
            assert!(answer == "SELECT 0" || is_lost(&answer), "{answer}");
            sleep(Duration::from_millis(30)).await;
        }
    }

    async fn end_lives(&self, nodes: &[Node]) {
        for _ in 0..3 {
            sleep(Duration::from_millis(700 + random_u64() % 500)).await;
            nodes[random_u64() as usize % nodes.len()].end_life().await;
        }
        sleep(Duration::from_secs(1)).await;
        self.is_over.set(true);
    }
}

async fn transfer_through_faults() {
    let (cluster, history) = (Cluster::new(), History::default());
    let nodes = join_all([1, 2, 3].map(|id| cluster.start_node(id))).await;
    nodes[0].connect().await.run(SCHEMA).await;
    futures::join!(
        join_all(nodes.iter().cycle().take(12).map(|node| history.pay(node))),
        join_all(nodes.iter().map(|node| history.audit(node))),
        history.end_lives(&nodes),
    );
    let mut session = History::default().connect(&nodes[0]).await.unwrap();
    assert_eq!(session.ask(WRONG_ACCOUNTS).await, "SELECT 0");
    let stored = session.ask("SELECT id FROM entry ORDER BY id").await;
    let stored = Vec::from_iter(stored.split(", ").flat_map(str::parse::<usize>));
    for (id, told) in history.outcomes.take().into_iter().enumerate() {
        assert!(told.is_none_or(|told| told == stored.binary_search(&id).is_ok()), "entry {id}");
    }
    assert!(baton_simhost::times_reached("addition: a round folds it") > 0);
}

#[test]
fn every_snapshot_agrees_with_its_entries_and_every_reply_with_the_end() {
    baton_simhost::run(1, transfer_through_faults());
}
