//! The clients. Money moves only inside a group of accounts, so each group always adds up to zero.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use baton_bench::postgres::{Connection, Failure, Row, Servers};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::{sleep, timeout};

use crate::history::{Account, Ending, History, Loss, Outcome, Read, Write};

pub const GROUP_SIZE: i64 = 4;
const COLUMNS: &str = "id, changes, balance, writer";

pub struct Bank {
    pub servers: Servers,
    pub groups: i64,
    pub history: Mutex<History>,
    pub is_closing: AtomicBool,
    /// Clients pass through it just before they send a commit.
    pub commit_gate: RwLock<()>,
    start: Instant,
    last_receipt: AtomicI64,
}

impl Bank {
    pub async fn open(url: &str, groups: i64) -> Self {
        let servers = Servers::parse(url).unwrap();
        // The padding spreads the accounts over many blocks, and so over many masters.
        let schema = format!(
            "CREATE TABLE accounts (id bigint PRIMARY KEY, changes bigint NOT NULL, \
                 balance bigint NOT NULL, writer bigint NOT NULL, padding char(700) NOT NULL); \
             CREATE TABLE receipts (id bigint PRIMARY KEY); \
             INSERT INTO accounts SELECT n, 0, 0, 0, '' FROM generate_series(0, {}) n",
            groups * GROUP_SIZE - 1
        );
        servers.connect(0).await.unwrap().run(&schema).await.unwrap();
        Self {
            servers,
            groups,
            history: Mutex::default(),
            is_closing: AtomicBool::new(false),
            commit_gate: RwLock::default(),
            start: Instant::now(),
            last_receipt: AtomicI64::new(0),
        }
    }

    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    async fn time_to_commit(&self) -> Duration {
        drop(self.commit_gate.read().await);
        self.now()
    }

    /// Reads the tables, and asks each node again about every commit that was in doubt and a
    /// sample of the others.
    pub async fn ending(&self) -> Result<Ending, Failure> {
        let (mut ending, writes) = (Ending::default(), self.history.lock().writes.clone());
        let mut server = self.servers.connect(0).await?;
        ending.accounts = accounts(&mut server, &format!("SELECT {COLUMNS} FROM accounts")).await?;
        let receipt = |row: Row| row.number(0).map(|id| ending.receipts.push(id as i64));
        server.query("SELECT id FROM receipts", receipt).await?;
        for node in 0..self.servers.count() {
            let mut server = self.servers.connect(node).await?;
            let is_asked =
                |write: &&Write| write.was_looked_up || fastrand::usize(..writes.len()) < 200;
            for xid in writes.iter().filter(is_asked).filter_map(|write| write.xid) {
                ending.outcomes.push((xid, outcome(&mut server, xid).await?));
            }
        }
        Ok(ending)
    }
}

async fn accounts(server: &mut Connection, sql: &str) -> Result<Vec<Account>, Failure> {
    let mut found = Vec::new();
    let account = |row: Row| {
        let [id, changes, balance, writer] =
            [0, 1, 2, 3].map(|at| row.number(at).map(|n| n as i64));
        found.push(Account { id: id?, changes: changes?, balance: balance?, writer: writer? });
        Ok(())
    };
    server.query(sql, account).await?;
    Ok(found)
}

async fn outcome(server: &mut Connection, xid: i128) -> Result<Outcome, Failure> {
    Ok(if server.has_committed(xid).await? { Outcome::Committed } else { Outcome::Aborted })
}

#[derive(Clone, Copy)]
pub struct Habits {
    /// The longest rest between transactions.
    pub rest: Duration,
    /// How long it waits for a silent node.
    pub patience: Duration,
    /// Whether it moves to another node when it loses its own. It does so with no back-off.
    pub roams: bool,
}

pub struct Client {
    pub id: usize,
    pub bank: Arc<Bank>,
    pub habits: Habits,
    pub node: usize,
    pub server: Connection,
}

impl Client {
    pub async fn run(mut self) {
        // After a lost connection, a client does not rest until it has committed again.
        let mut was_displaced = false;
        while !self.bank.is_closing.load(Relaxed) {
            let rest = if was_displaced { Duration::ZERO } else { self.habits.rest };
            let mut in_doubt = None;
            let result = match self.server.idle(rest.mul_f64(fastrand::f64())).await {
                Ok(()) if !was_displaced && fastrand::u8(..3) == 0 => self.read().await,
                Ok(()) => self.write(&mut in_doubt).await.map(|outcome| {
                    was_displaced &= outcome == Outcome::Aborted;
                }),
                lost => lost,
            };
            was_displaced |= self.recover(result).await;
            if let Some(write) = in_doubt {
                self.look_up(write).await;
            }
        }
    }

    /// Gets ready for the next transaction, and says whether that took a new connection.
    async fn recover(&mut self, result: Result<(), Failure>) -> bool {
        let result = match result {
            Err(failure) if failure.is_retryable() && self.server.in_block => {
                within(self.habits.patience, self.server.run("ROLLBACK")).await.map(drop)
            }
            other => other,
        };
        let Some(failure) = result.err().filter(|failure| !failure.is_retryable()) else {
            return false;
        };
        self.check_allowed(&failure);
        let loss = Loss {
            client: self.id,
            node: self.node,
            at: self.bank.now(),
            cause: failure.to_string(),
        };
        self.bank.history.lock().losses.push(loss);

        let nodes = self.bank.servers.count();
        for attempt in 1.. {
            if self.habits.roams {
                self.node = (self.node + fastrand::usize(1..nodes)) % nodes;
            }
            match within(self.habits.patience, self.bank.servers.connect(self.node)).await {
                Ok(server) => {
                    self.server = server;
                    break;
                }
                Err(failure) => self.check_allowed(&failure),
            }
            if !self.habits.roams || attempt >= 2 * nodes {
                sleep(Duration::from_millis(20)).await;
            }
        }
        true
    }

    fn check_allowed(&self, failure: &Failure) {
        if !failure.is_passing() {
            let error = format!("at {:?} on node {}: {failure}", self.bank.now(), self.node);
            self.bank.history.lock().forbidden.push(error);
        }
    }

    async fn read(&mut self) -> Result<(), Failure> {
        let (group, began) = (fastrand::i64(0..self.bank.groups), self.bank.now());
        let (first, server) = (group * GROUP_SIZE, &mut self.server);
        let select = |from, to| {
            format!("SELECT {COLUMNS} FROM accounts WHERE id >= {from} AND id < {to} ORDER BY id")
        };
        let read = async {
            if fastrand::bool() {
                return accounts(server, &select(first, first + GROUP_SIZE)).await;
            }
            server.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
            let mut found = Vec::new();
            for id in first..first + GROUP_SIZE {
                found.extend(accounts(server, &select(id, id + 1)).await?);
            }
            server.run("COMMIT").await.map(|_| found)
        };
        let accounts = within(self.habits.patience, read).await?;
        let read = Read { node: self.node, group, began, ended: self.bank.now(), accounts };
        self.bank.history.lock().reads.push(read);
        Ok(())
    }

    /// Records one attempt, or leaves it in `in_doubt` if its commit went unanswered.
    async fn write(&mut self, in_doubt: &mut Option<Write>) -> Result<Outcome, Failure> {
        let now = self.bank.now();
        let mut write = Write {
            receipt: self.bank.last_receipt.fetch_add(1, Relaxed) + 1,
            client: self.id,
            node: self.node,
            xid: None,
            updates: Vec::new(),
            began: now,
            commit_sent: None,
            ended: now,
            was_looked_up: false,
            outcome: Outcome::Aborted,
            known: now,
        };
        let result = within(self.habits.patience, self.send(&mut write)).await;
        (write.ended, write.known) = (self.bank.now(), self.bank.now());
        match (&result, write.commit_sent) {
            (Ok(()), Some(_)) => write.outcome = Outcome::Committed,
            // Like 40001, 57P01 says that the transaction is aborted.
            (Err(failure), Some(_)) if !failure.has_code(&["40001", "40P01", "57P01"]) => {
                *in_doubt = Some(write);
                return result.map(|()| Outcome::Aborted);
            }
            _ => {}
        }
        let outcome = write.outcome;
        self.bank.history.lock().writes.push(write);
        result.map(|()| outcome)
    }

    /// Mostly a transfer. Now and then one that rolls back, or a lone insert with no BEGIN.
    async fn send(&mut self, write: &mut Write) -> Result<(), Failure> {
        let (server, receipt) = (&mut self.server, write.receipt);
        let insert = format!("INSERT INTO receipts VALUES ({receipt})");
        if fastrand::u8(..8) == 0 {
            write.xid = Some(server.row("SELECT baton_next_xact_id()").await?.number(0)?);
            write.commit_sent = Some(self.bank.time_to_commit().await);
            return server.run(&insert).await.map(drop);
        }
        write.xid = Some(server.row("BEGIN; SELECT pg_current_xact_id()").await?.number(0)?);
        let first = fastrand::i64(0..self.bank.groups) * GROUP_SIZE;
        let low = fastrand::i64(first..first + GROUP_SIZE - 1);
        let (high, amount) = (fastrand::i64(low + 1..first + GROUP_SIZE), fastrand::i64(-99..100));
        for (id, delta) in [(low, amount), (high, -amount)] {
            let update = format!(
                "UPDATE accounts SET changes = changes + 1, balance = balance + {delta}, \
                 writer = {receipt} WHERE id = {id} RETURNING {COLUMNS}"
            );
            match accounts(server, &update).await?[..] {
                [after] if (after.id, after.writer) == (id, receipt) => {
                    write.updates.push((delta, after))
                }
                ref rows => return Err(Failure::Unexpected(format!("{update} gave {rows:?}"))),
            }
        }
        server.run(&insert).await?;
        if fastrand::u8(..16) == 0 {
            return server.run("ROLLBACK").await.map(drop);
        }
        write.commit_sent = Some(self.bank.time_to_commit().await);
        server.run("COMMIT").await.map(drop)
    }

    async fn look_up(&mut self, mut write: Write) {
        let xid = write.xid.expect("the ID is known before the commit is sent");
        write.outcome = loop {
            match within(self.habits.patience, outcome(&mut self.server, xid)).await {
                Ok(outcome) => break outcome,
                Err(failure) => self.recover(Err(failure)).await,
            };
        };
        (write.was_looked_up, write.known) = (true, self.bank.now());
        self.bank.history.lock().writes.push(write);
    }
}

async fn within<T>(
    patience: Duration,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    timeout(patience, work).await.map_err(io::Error::from)?
}
