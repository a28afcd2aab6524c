//! Ferrowing's pipelines on nodes with shipped limits, for `tests/instructions` to count.
//!
//! Real processes give another count each time, since timers and batches follow the machine's pace.
//! Here the seed fixes them. Only the nodes' polls are counted, and only once the caches are warm.

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::Duration;

use baton_node::Node;
use baton_simhost::{Config, Delay, Machine};
use baton_storage::ServerConfig;
use fastrand::Rng;
use futures::future::join_all;

use super::connection::{Connection, PASSWORD, Protocol, Query, Replies};
use crate::cluster::{Cluster, PEER_PORT, SQL_PORT};
use crate::mirrors::{address_of, new_machine};
use crate::process::{run_storage, secret};

const SCHEMA: &str = include_str!("../../../../scripts/ferrowing/schema.sql");
const ACCOUNTS: u64 = 20_000;
const CLIENTS: usize = 72;
const WARM_UP: u32 = 4000;
const COUNTED: u32 = 6000;

/// Returns how many transactions were counted.
pub fn run_counted(nodes: usize, has_slot: bool, seed: u64) -> u32 {
    let config = Config {
        network_delay: Delay::exactly_micros(50),
        disk_delay: Delay::exactly_micros(200),
        stall_one_in: 0,
        ..Config::new(seed)
    };
    baton_simhost::run_with(config, async move {
        let machines = boot(nodes);
        let mut clients = Vec::new();
        for machine in machines.iter().cycle().take(CLIENTS) {
            clients.push(connect(machine.address(SQL_PORT)).await);
        }
        for sql in SCHEMA.replace(":accounts", &ACCOUNTS.to_string()).split_terminator(";\n") {
            clients[0].query(&Query::new(sql)).await.expect("the schema loads");
        }
        if has_slot {
            subscribe(machines[0].address(SQL_PORT)).await;
        }
        let mut rng = Rng::with_seed(seed);
        load(&mut clients, WARM_UP, &mut rng).await;
        baton_simhost::count_polls_of(machines);
        load(&mut clients, COUNTED, &mut rng).await;
        baton_simhost::count_polls_of(Vec::new());
    });
    COUNTED
}

fn boot(nodes: usize) -> Vec<Machine> {
    let storage = new_machine();
    let mut config = ServerConfig::new("/data", address_of(storage), secret());
    (config.create, config.dependencies) = (true, baton_log::Append::dependencies);
    storage.start(1, async { panic!("storage stopped: {}", run_storage(config).await) });
    let start_node = |node| {
        let machine = Machine::new(&format!("node{node}"));
        let (id, peer) = (Cluster::node_id(node), machine.address(PEER_PORT).to_string());
        let mut config = baton_membership::Config::new(id, &address_of(storage), &peer, secret());
        config.sql = machine.address(SQL_PORT).to_string();
        let mut config = baton_node::Config::new(config);
        config.first_password = Some(PASSWORD.to_owned());
        machine.start(1, async {
            let _node = Node::start(config).await.expect("the node starts");
            std::future::pending().await
        });
        machine
    };
    (0..nodes).map(start_node).collect()
}

async fn connect(address: SocketAddr) -> Connection {
    loop {
        match Connection::open(address, Protocol::Prepared, Some(("deadlock_timeout", "1s"))).await
        {
            Ok(connection) => return connection,
            Err(_) => baton_host::sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn subscribe(address: SocketAddr) {
    let setting = Some(("replication", "database"));
    let mut consumer =
        Connection::open(address, Protocol::Simple, setting).await.expect("it logs in");
    for sql in ["CREATE PUBLICATION p FOR ALL TABLES", "CREATE_REPLICATION_SLOT s LOGICAL pgoutput"]
    {
        consumer.query(&Query::new(sql)).await.expect("nothing fails");
    }
    let start = "START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')";
    consumer.send(&[&Query::new(start)], None).await.expect("nothing fails");
    baton_host::spawn(async move {
        loop {
            consumer.next_data().await.expect("the stream goes on");
        }
    });
}

async fn load(clients: &mut [Connection], transactions: u32, rng: &mut Rng) {
    let left = &Cell::new(transactions);
    let work = async |client: &mut Connection, mut rng: Rng| {
        while let Some(fewer) = left.get().checked_sub(1) {
            left.set(fewer);
            let (queries, mut replies) = (draw(&mut rng), Replies::default());
            client.send(&Vec::from_iter(&queries), None).await.expect("nothing fails");
            client.receive(&mut replies).await.expect("nothing fails");
            assert_eq!((replies.error, replies.completed.len()), (None, queries.len()));
        }
    };
    join_all(clients.iter_mut().map(|client| work(client, rng.fork()))).await;
}

/// The mix and the keys of `scripts/ferrowing`.
fn draw(rng: &mut Rng) -> Vec<Query> {
    let mut key = || {
        let rank = (0.93303 + rng.f64() * ((ACCOUNTS as f64).powf(0.1) - 0.93303)).powi(10);
        1 + rank as u64 * 2_654_435_761 % ACCOUNTS
    };
    let (one, other, amount) = (key(), key(), rng.i64(1..=100_000));
    let with_key = |sql| Query::new(sql).bind(one);
    match rng.u8(..100) {
        0..60 => {
            let add = |account, amount: i64| {
                let sql = "UPDATE accounts SET balance = balance + $1 WHERE id = $2";
                Query::new(sql).bind(amount).bind(account)
            };
            let record = with_key("INSERT INTO ledger (payer, payee, amount) VALUES ($1, $2, $3)");
            let to_lower = if one <= other { -amount } else { amount };
            vec![
                Query::new("BEGIN"),
                record.bind(other).bind(amount),
                add(one.min(other), to_lower),
                add(one.max(other), -to_lower),
                Query::new("COMMIT"),
            ]
        }
        60..65 => vec![with_key(
            "INSERT INTO shipments (shipper, state, route) VALUES ($1, 0, 'booked') RETURNING id",
        )],
        65..75 => {
            vec![with_key(
                "UPDATE shipments SET state = state + 1, updated_at = now() WHERE id = $1",
            )]
        }
        _ => vec![
            with_key("SELECT balance FROM accounts WHERE id = $1"),
            with_key(
                "SELECT id, payee, amount, created_at FROM ledger WHERE payer = $1 \
                 ORDER BY created_at DESC LIMIT 10",
            ),
        ],
    }
}
