//! Thousands of clients that send payments as fast as the cluster serves them.

use std::cell::Cell;
use std::time::Duration;

use baton_host::{now, sleep, timeout};
use baton_simhost::Delay;
use baton_simhost::random::within;
use baton_sql::Request;
use futures::future::join_all;

use crate::harness::*;

const ACCOUNTS: u64 = 20_000;

/// The accounts are scattered over the table, whatever their popularity.
fn account_of_rank(rank: u64) -> u64 {
    rank * 2_654_435_761 % ACCOUNTS
}

/// Close to Zipf 0.9.
fn pick_account() -> u64 {
    let (lowest, highest) = (0.5_f64.powf(0.1), (ACCOUNTS as f64).powf(0.1));
    account_of_rank((lowest + within(0..=999_999) as f64 / 1e6 * (highest - lowest)).powi(10) as u64)
}

/// How a payment is sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    /// As a pipeline whose updates can be additions.
    Adding,
    /// As a pipeline that reads the new balances, and so must lock its rows.
    Locking,
    /// Statement by statement, into a ledger with foreign keys to the accounts.
    Stepwise,
    /// As one call of a function that locks both rows, and then updates them.
    Calling,
}

const FUNCTION: &str = "CREATE FUNCTION pay(low bigint, high bigint) RETURNS int AS $$ BEGIN
    PERFORM FROM account WHERE id = low FOR UPDATE;
    PERFORM FROM account WHERE id = high FOR UPDATE;
    UPDATE account SET balance = balance + 1 WHERE id = low;
    UPDATE account SET balance = balance - 1 WHERE id = high;
    INSERT INTO ledger (payer, payee) VALUES (high, low);
    RETURN 0;
END $$ LANGUAGE plpgsql";

impl Shape {
    async fn connect(self, node: &Node) -> Connection {
        let mut session = node.connect().await;
        let returning = if self == Self::Locking { " RETURNING balance * 0" } else { "" };
        let add = format!("UPDATE account SET balance = balance + $1 WHERE id = $2{returning}");
        let statements = [
            parse("begin", "BEGIN"),
            parse("enter", "INSERT INTO ledger (payer, payee) VALUES ($1, $2)"),
            parse("add", &add),
            parse("commit", "COMMIT"),
            Request::Sync,
        ];
        session.exchange(statements).await;
        if self == Self::Calling {
            session.exchange([parse("pay", "SELECT pay($1, $2)"), Request::Sync]).await;
        }
        session
    }

    pub async fn pay(self, session: &mut Connection) {
        let mut ids = [pick_account(), pick_account()];
        let [payer, payee] = ids.map(|id| id.to_string());
        ids.sort_unstable();
        let [low, high] = ids.map(|id| id.to_string());
        if self == Self::Calling {
            session.send([bind("", "pay", &[&low, &high]), execute("", 0), Request::Sync]);
            return assert_eq!(session.answer().await, "0, SELECT 1");
        }
        let updated = if self == Self::Locking { "0, UPDATE 1" } else { "UPDATE 1" };
        let steps: [(_, &[&str], _); 5] = [
            ("begin", &[], "BEGIN"),
            ("enter", &[&payer, &payee], "INSERT 0 1"),
            ("add", &["1", &low], updated),
            ("add", &["-1", &high], updated),
            ("commit", &[], "COMMIT"),
        ];
        for part in steps.chunks(if self == Self::Stepwise { 1 } else { steps.len() }) {
            let requests = part.iter().flat_map(|it| [bind("", it.0, it.1), execute("", 0)]);
            session.send(requests.chain([Request::Sync]));
            let expected = Vec::from_iter(part.iter().map(|it| it.2));
            assert_eq!(session.answer().await, expected.join(", "));
        }
    }
}

/// A session of the tables' owner, and those of the clients, on eight nodes.
async fn open_bank(shape: Shape, clients: usize) -> (Connection, Vec<Connection>) {
    open_bank_on(&start_nodes(8).await, shape, clients).await
}

pub async fn start_nodes(count: u16) -> Vec<Node> {
    let (cluster, mut nodes) = (Cluster::with_large_journal(), Vec::new());
    for id in 1..=count {
        nodes.push(cluster.start_node(id).await);
    }
    nodes
}

pub async fn open_bank_on(
    nodes: &[Node],
    shape: Shape,
    clients: usize,
) -> (Connection, Vec<Connection>) {
    let mut holder = nodes[0].connect().await;
    let schema = format!(
        "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint, name char(80));
        CREATE TABLE ledger (id bigserial PRIMARY KEY, payer bigint, payee bigint, at timestamptz DEFAULT now());
        ALTER SEQUENCE ledger_id_seq CACHE 1000;
        CREATE INDEX ON ledger (payer, at);
        INSERT INTO account SELECT g, 0, 'a' FROM generate_series(0, {ACCOUNTS}) g"
    );
    holder.run(&schema).await;
    for column in ["payer", "payee"].iter().filter(|_| shape == Shape::Stepwise) {
        holder
            .run(&format!("ALTER TABLE ledger ADD FOREIGN KEY ({column}) REFERENCES account"))
            .await;
    }
    if shape == Shape::Calling {
        holder.run(FUNCTION).await;
    }
    let sessions = join_all(nodes.iter().cycle().take(clients).map(|it| shape.connect(it))).await;
    (holder, sessions)
}

/// The payments of the second before a client holds a hot account for 2.5 s, and of the second that
/// begins a second after its commit.
async fn rates_around_a_long_hold(shape: Shape, clients: usize) -> [u32; 2] {
    let (mut holder, sessions) = open_bank(shape, clients).await;
    let (paid, is_over) = (Cell::new(0), Cell::new(false));
    let pay = async |mut session: Connection| {
        while !is_over.get() {
            shape.pay(&mut session).await;
            paid.set(paid.get() + 1);
        }
    };
    let rate_after = async |millis| {
        sleep(Duration::from_millis(millis)).await;
        paid.set(0);
        sleep(Duration::from_secs(1)).await;
        paid.get()
    };
    // Queues for locks take a second more to build up, and to drain.
    let leeway = if shape == Shape::Adding { 0 } else { 1000 };
    let hold = async {
        let (before, hot) = (rate_after(500 + leeway).await, account_of_rank(1));
        holder.run(&format!("BEGIN; SELECT FROM account WHERE id = {hot} FOR NO KEY UPDATE")).await;
        sleep(Duration::from_millis(2500)).await;
        holder.run("COMMIT").await;
        let after = rate_after(1000 + leeway).await;
        is_over.set(true);
        [before, after]
    };
    let (_, rates) = futures::join!(join_all(sessions.into_iter().map(pay)), hold);
    assert_eq!(holder.ask("SELECT sum(balance) FROM account").await, "0, SELECT 1");
    rates
}

fn between_machines<T: 'static>(seed: u64, story: impl Future<Output = T> + 'static) -> T {
    let (network_delay, disk_delay) = (Delay::micros(1250, 3750), Delay::micros(2000, 6000));
    let config =
        baton_simhost::Config { network_delay, disk_delay, ..baton_simhost::Config::new(seed) };
    baton_simhost::run_with(config, story).output
}

/// Says whether the rate has come back, and fails if it is far from that.
fn recovers(seed: u64, shape: Shape, clients: usize) -> bool {
    let [before, after] = between_machines(seed, rates_around_a_long_hold(shape, clients));
    println!("{before} payments a second before, and {after} after");
    assert!(after > before / 4, "the cluster all but stopped");
    after > before / 2
}

fn leaves_no_convoy(seed: u64, shape: Shape, clients: usize) {
    assert!(recovers(seed, shape, clients), "the rate fell");
}

#[test]
fn a_long_hold_of_a_hot_row_leaves_no_convoy_behind() {
    leaves_no_convoy(1, Shape::Adding, 2000);
}

#[test]
fn nor_does_it_among_pipelines_that_lock_their_rows() {
    // A seed takes about a minute, and few show the bug.
    let mut all_recover = true;
    for seeds in Vec::from_iter(1..=30).chunks(10) {
        std::thread::scope(|scope| {
            let start = |&seed| scope.spawn(move || recovers(seed, Shape::Locking, 2000));
            for run in Vec::from_iter(seeds.iter().map(start)) {
                all_recover &= run.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            }
        });
    }
    assert!(all_recover, "the rate fell");
}

#[test]
fn nor_among_clients_whose_foreign_keys_have_locked_the_rows_first() {
    leaves_no_convoy(1, Shape::Stepwise, 500);
}

/// All clients begin at once, and go on for two seconds.
fn first_queue_is_short(shape: Shape, clients: usize) {
    between_machines(1, async move {
        let (_owner, sessions) = open_bank(shape, clients).await;
        let end = now() + Duration::from_secs(2);
        let pay = async |mut session: Connection| {
            while now() < end {
                let paid = timeout(Duration::from_secs(5), shape.pay(&mut session)).await;
                assert!(paid.is_ok(), "a payment took over 5 s");
            }
        };
        join_all(sessions.into_iter().map(pay)).await;
    });
}

#[baton_bugs::open_bug("first-queues-pass-five-seconds", "a payment took over 5 s")]
#[test]
fn nobody_waits_five_seconds_when_thousands_begin_to_lock_hot_rows() {
    first_queue_is_short(Shape::Stepwise, 2000);
}

#[baton_bugs::open_bug("first-queues-pass-five-seconds", "a payment took over 5 s")]
#[test]
fn nobody_waits_five_seconds_when_thousands_begin_to_call_a_locking_function() {
    first_queue_is_short(Shape::Calling, 2000);
}
