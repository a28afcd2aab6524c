//! Clients that move money on whichever node answers, and remember what they were told.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use postgres::error::SqlState;
use postgres::{Client, NoTls};

use crate::harness::{Cluster, eventually, number};

const ACCOUNTS: u32 = 20_000;
const CLIENTS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    Committed,
    Aborted,
    Nothing,
}

#[derive(Clone, Debug)]
pub struct Transfer {
    pub id: i64,
    pub began: Instant,
    pub ended: Instant,
    pub told: Told,
}

#[derive(Default)]
struct Shared {
    is_closing: AtomicBool,
    transfers: Mutex<Vec<Transfer>>,
}

pub struct Bank {
    shared: Arc<Shared>,
    clients: Vec<JoinHandle<()>>,
}

impl Bank {
    /// Its clients try all of the cluster's nodes, running or not.
    pub fn open(cluster: &Cluster) -> Self {
        let tables = format!(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, filler text);
             INSERT INTO accounts SELECT n, 0, md5(n::text) FROM generate_series(1, {ACCOUNTS}) n;
             CREATE TABLE ledger (id bigint PRIMARY KEY, payer int, payee int);
             CREATE INDEX ON ledger (payer)"
        );
        cluster.connect(0).batch_execute(&tables).unwrap();
        let shared = Arc::<Shared>::default();
        let start = |number: usize| {
            let nodes: Vec<_> = (0..cluster.nodes.len()).map(|id| cluster.login(id)).collect();
            let shared = shared.clone();
            let serve = async move { serve(&nodes, number.is_multiple_of(2), &shared).await };
            std::thread::spawn(|| baton_host::run(1, serve))
        };
        let bank = Self { clients: (0..CLIENTS).map(start).collect(), shared };
        bank.work();
        bank
    }

    /// Waits for some more commits.
    pub fn work(&self) {
        let count = || self.shared.transfers.lock().iter().filter(|t| t.is_confirmed()).count();
        let enough = count() + 200;
        eventually("commits", || (count() >= enough).then_some(()));
    }

    pub fn close(mut self) -> Vec<Transfer> {
        self.shared.is_closing.store(true, SeqCst);
        self.clients.drain(..).for_each(|client| client.join().unwrap());
        self.shared.transfers.lock().clone()
    }
}

impl Drop for Bank {
    fn drop(&mut self) {
        self.shared.is_closing.store(true, SeqCst);
    }
}

impl Transfer {
    pub fn is_confirmed(&self) -> bool {
        self.told == Told::Committed
    }
}

/// With the asynchronous driver, since the blocking one drops an error that comes just before a close.
async fn serve(nodes: &[tokio_postgres::Config], is_stepwise: bool, shared: &Shared) {
    while !shared.is_closing.load(SeqCst) {
        let Ok((client, socket)) = fastrand::choice(nodes).unwrap().connect(NoTls).await else {
            baton_host::sleep(Duration::from_millis(5)).await;
            continue;
        };
        baton_host::spawn(async { drop(socket.await) });
        // Moving on now and then brings clients to a node that has just joined.
        for _ in 0..100 {
            let Some(transfer) = transfer(&client, is_stepwise).await else { break };
            let is_confirmed = transfer.is_confirmed();
            shared.transfers.lock().push(transfer);
            if !is_confirmed {
                break;
            }
        }
    }
}

/// `None` if the connection was lost before the commit was sent.
async fn transfer(client: &tokio_postgres::Client, is_stepwise: bool) -> Option<Transfer> {
    let began = Instant::now();
    let id: i64 = client
        .query_one("SELECT baton_next_xact_id()::text::bigint", &[])
        .await
        .map_err(told)
        .ok()?
        .get(0);
    let payer = fastrand::u32(1..ACCOUNTS);
    let payee = fastrand::u32(payer + 1..=ACCOUNTS);
    let mut last = format!(
        "BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = {payer};
         UPDATE accounts SET balance = balance + 1 WHERE id = {payee};
         INSERT INTO ledger VALUES ({id}, {payer}, {payee});"
    );
    if is_stepwise {
        client.batch_execute(&std::mem::take(&mut last)).await.map_err(told).ok()?;
    }
    let told =
        client.batch_execute(&(last + "COMMIT")).await.map_or_else(told, |()| Told::Committed);
    Some(Transfer { id, began, ended: Instant::now(), told })
}

fn told(error: tokio_postgres::Error) -> Told {
    match error.code() {
        None => Told::Nothing,
        Some(&SqlState::T_R_SERIALIZATION_FAILURE | &SqlState::ADMIN_SHUTDOWN) => Told::Aborted,
        Some(_) => panic!("a fault may not show as {error:?}"),
    }
}

/// Checks that each balance follows from the ledger, and returns the ledger's transactions.
pub fn balanced_ledger(client: &mut Client) -> BTreeSet<i64> {
    let mut balances = vec![0; ACCOUNTS as usize];
    let mut ledger = BTreeSet::new();
    for row in client.query("SELECT id, payer, payee FROM ledger", &[]).unwrap() {
        ledger.insert(row.get(0));
        balances[row.get::<_, i32>(1) as usize - 1] -= 1;
        balances[row.get::<_, i32>(2) as usize - 1] += 1;
    }
    let rows = client.query("SELECT balance FROM accounts ORDER BY id", &[]).unwrap();
    assert!(rows.iter().map(|row| row.get::<_, i64>(0)).eq(balances), "the books do not balance");
    ledger
}

/// Checks that the database's answer about each transfer agrees with its ledger.
pub fn check_outcomes(client: &mut Client, transfers: &[Transfer], ledger: &BTreeSet<i64>) {
    let question = client.prepare("SELECT baton_outcome($1::text::xid8)::text").unwrap();
    for Transfer { id, told, .. } in transfers {
        assert!(*told != Told::Aborted || !ledger.contains(id), "{id} was said to be aborted");
        let outcome: String = client.query_one(&question, &[&id.to_string()]).unwrap().get(0);
        assert_eq!(outcome, if ledger.contains(id) { "committed" } else { "aborted" }, "{id}");
    }
}

/// Checks that every client was told its outcome, and the truth.
pub fn check_nothing_is_lost_or_unknown(client: &mut Client, transfers: &[Transfer]) {
    for transfer in transfers {
        assert_ne!(transfer.told, Told::Nothing, "{transfer:?}");
    }
    let confirmed = transfers.iter().filter(|t| t.is_confirmed()).map(|t| t.id);
    assert!(balanced_ledger(client) == confirmed.collect(), "the ledger is not what was confirmed");
    assert!(number(client, "SELECT count(*) FROM ledger") >= 200);
}
