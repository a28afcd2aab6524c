//! Clients that pay through the proxies, with no retry and no unique key that would hide a second payment.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use postgres::{Client, NoTls};
use rustix::process::Signal;

use super::fleet::{Fleet, Kind, OF_EACH};
use crate::harness::{PASSWORD, eventually, number};

const PAYERS: usize = 2 * OF_EACH;
const SCHEMA: &str = "
    CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint);
    INSERT INTO wallets SELECT generate_series(0, 9), 0;
    CREATE TABLE ledger (payer bigint, invoice bigint)";
const PAY: &str =
    "WITH paid AS (UPDATE wallets SET balance = balance + 1 WHERE id = $2::bigint % 10)
                   INSERT INTO ledger VALUES ($1, $2)";

#[derive(Default)]
struct Shared {
    is_over: AtomicBool,
    paid: [AtomicUsize; PAYERS],
    /// The signals that each proxy has been sent.
    signals: [Mutex<Vec<Signal>>; OF_EACH],
}

#[derive(Default)]
struct Account {
    confirmed: Vec<i64>,
    /// Those that were in flight when their own proxy was killed.
    in_doubt: Vec<i64>,
    longest_wait: Duration,
}

pub struct Payers {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Account>>,
}

fn try_to_connect(proxy: &str) -> Result<Client, postgres::Error> {
    let url = format!("postgresql://baton@{proxy}/baton");
    url.parse::<postgres::Config>()?.password(PASSWORD).connect(NoTls)
}

fn connect(proxy: &str) -> Client {
    try_to_connect(proxy).unwrap()
}

fn reconnect(shared: &Shared, proxy: &str) -> Client {
    loop {
        if let Ok(client) = try_to_connect(proxy) {
            return client;
        }
        assert!(!shared.is_over.load(SeqCst), "its proxy has not come back");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn pay(shared: &Shared, payer: usize, proxy: &str) -> Account {
    let (mut client, mut account) = (reconnect(shared, proxy), Account::default());
    let mut signals_met = 0..;
    for invoice in (0i64..).take_while(|_| !shared.is_over.load(SeqCst)) {
        let began = Instant::now();
        if let Err(error) = client.execute(PAY, &[&(payer as i64), &invoice]) {
            // Each end of its proxy ends one connection, and nothing else may.
            let signals = shared.signals[payer % OF_EACH].lock().clone();
            let signal = signals.get(signals_met.next().unwrap());
            assert!(signal.is_some() && error.code().is_none(), "a payment failed: {error:?}");
            account.in_doubt.extend((signal == Some(&Signal::KILL)).then_some(invoice));
            client = reconnect(shared, proxy);
        } else {
            account.longest_wait = account.longest_wait.max(began.elapsed());
            account.confirmed.push(invoice);
            shared.paid[payer].fetch_add(1, SeqCst);
        }
    }
    account
}

impl Payers {
    pub fn start(fleet: &Fleet) -> Self {
        let proxy = |payer| fleet.server((Kind::Proxy, payer % OF_EACH)).address.clone();
        connect(&proxy(0)).batch_execute(SCHEMA).unwrap();
        let shared = Arc::<Shared>::default();
        let start = |payer| {
            let (shared, proxy) = (shared.clone(), proxy(payer));
            std::thread::spawn(move || pay(&shared, payer, &proxy))
        };
        let payers = Self { threads: (0..PAYERS).map(start).collect(), shared };
        payers.await_progress();
        payers
    }

    pub fn await_progress(&self) {
        for (paid, thread) in self.shared.paid.iter().zip(&self.threads) {
            let enough = paid.load(SeqCst) + 5;
            eventually("payments", || {
                assert!(!thread.is_finished(), "a payer has failed");
                (paid.load(SeqCst) >= enough).then_some(())
            });
        }
    }

    pub fn expect_end_of_proxy(&self, number: usize, signal: Signal) {
        self.shared.signals[number].lock().push(signal);
    }

    pub fn stop_and_audit(mut self, fleet: &Fleet) {
        self.shared.is_over.store(true, SeqCst);
        let mut auditor = connect(&fleet.server((Kind::Proxy, 0)).address);
        for (payer, thread) in (0i64..).zip(self.threads.drain(..)) {
            let Account { confirmed, mut in_doubt, longest_wait } = thread.join().unwrap();
            println!("{} payments, with a longest wait of {longest_wait:?}", confirmed.len());
            let query = "SELECT invoice FROM ledger WHERE payer = $1 ORDER BY invoice";
            let stored = auditor.query(query, &[&payer]).unwrap().into_iter().map(|row| row.get(0));
            let certain =
                stored.filter(|it: &i64| in_doubt.extract_if(.., |own| own == it).count() == 0);
            assert_eq!(Vec::from_iter(certain), confirmed, "a payment is lost or doubled");
        }
        let books = "SELECT (SELECT sum(balance)::bigint FROM wallets) - count(*) FROM ledger";
        assert_eq!(number(&mut auditor, books), 0);
    }
}

impl Drop for Payers {
    fn drop(&mut self) {
        self.shared.is_over.store(true, SeqCst);
    }
}
