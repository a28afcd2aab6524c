//! The books: what the tables must hold, given what clients were told.
//!
//! They start as a copy of the database, and each confirmed commit is entered in them. At the end
//! every balance, every shipment's state, and the totals of the ledger and of the shipments must
//! match the database.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;

use crate::postgres::{Connection, Failure, Row, Servers};
use crate::workload::Transaction;

/// How many sessions share the reading of each table.
const READERS: i64 = 4;
const TOTALS: [&str; 6] = [
    "the number of ledger entries",
    "the sum of the ledger's amounts",
    "the sum of the ledger's payers",
    "the sum of the ledger's payees",
    "the number of shipments",
    "the sum of the shippers",
];

type Totals = [i128; TOTALS.len()];

pub struct Books {
    /// Indexed by ID.
    balances: Vec<AtomicI64>,
    states: Vec<AtomicI64>,
    totals: Mutex<Totals>,
    /// Commits whose outcome could not be looked up. Either outcome is accepted.
    unsettled: Mutex<Vec<Transaction>>,
}

impl Books {
    fn empty(accounts: i64) -> Self {
        let zeros = || (0..=accounts).map(|_| AtomicI64::new(0)).collect();
        Self {
            balances: zeros(),
            states: zeros(),
            totals: <_>::default(),
            unsettled: <_>::default(),
        }
    }

    /// Reads the books from a database that nobody is writing to.
    pub async fn read(servers: &Servers, accounts: i64) -> Result<Self> {
        let books = Self::empty(accounts);
        let column = async |values: &[AtomicI64], table: &str, column: &str, part: i64| {
            let (after, last) = (accounts * part / READERS, accounts * (part + 1) / READERS);
            let sql = format!(
                "SELECT id, {column} FROM {table} WHERE id > {after} AND id <= {last} AND {column} <> 0"
            );
            let enter = |row: Row| {
                let id = row.number(0)?;
                let stray = || Failure::Unexpected(format!("row {id} is outside {sql}"));
                values.get(id as usize).ok_or_else(stray)?.store(row.number(1)? as i64, Relaxed);
                Ok(())
            };
            servers.on_any(part as usize, async |server| server.query(&sql, enter).await).await
        };
        let columns = (0..READERS).flat_map(|part| {
            [
                column(&books.balances, "accounts", "balance", part),
                column(&books.states, "shipments", "state", part),
            ]
        });
        let totals = async |host, sql| {
            servers.on_any(host, async |server: &mut Connection| server.row(sql).await).await
        };
        let (_, ledger, shipments) = futures::try_join!(
            futures::future::try_join_all(columns),
            totals(4, "SELECT count(*), sum(amount), sum(payer), sum(payee) FROM ledger"),
            totals(5, "SELECT count(*), sum(shipper) FROM shipments"),
        )
        .context("cannot read the books")?;
        for (index, total) in books.totals.lock().iter_mut().enumerate() {
            *total = if index < 4 { ledger.number(index)? } else { shipments.number(index - 4)? };
        }
        Ok(books)
    }

    pub fn enter(&self, committed: Transaction) {
        match committed {
            Transaction::Pay { payer, payee, amount } => {
                self.balances[payer as usize].fetch_sub(amount, Relaxed);
                self.balances[payee as usize].fetch_add(amount, Relaxed);
            }
            Transaction::Move { shipment } => {
                self.states[shipment as usize].fetch_add(1, Relaxed);
            }
            Transaction::Book { .. } => {}
            Transaction::Look { .. } => return,
        }
        add(&mut self.totals.lock(), committed);
    }

    pub fn enter_unsettled(&self, transaction: Transaction) {
        self.unsettled.lock().push(transaction);
    }

    pub fn unsettled(&self) -> usize {
        self.unsettled.lock().len()
    }

    /// Fails, naming the first few differences, unless `found` is what these books expect.
    pub fn check(&self, found: &Self) -> Result<()> {
        let least = *self.totals.lock();
        let (mut most, mut accounts, mut shipments) = (least, BTreeSet::new(), BTreeSet::new());
        for &transaction in self.unsettled.lock().iter() {
            add(&mut most, transaction);
            match transaction {
                Transaction::Pay { payer, payee, .. } => accounts.extend([payer, payee]),
                Transaction::Move { shipment } => shipments.extend([shipment]),
                Transaction::Book { .. } | Transaction::Look { .. } => {}
            }
        }

        let mut wrong = Vec::new();
        for (index, total) in found.totals.lock().iter().enumerate() {
            if !(least[index]..=most[index]).contains(total) {
                wrong.push(format!("{} is {total}, not {}", TOTALS[index], least[index]));
            }
        }
        let money = |books: &Self| books.balances.iter().map(|one| one.load(Relaxed)).sum::<i64>();
        if money(found) != money(self) {
            wrong.push(format!("the balances add up to {}, not {}", money(found), money(self)));
        }
        for (what, expected, found, in_doubt) in [
            ("the balance of account", &self.balances, &found.balances, accounts),
            ("the state of shipment", &self.states, &found.states, shipments),
        ] {
            for ((expected, found), id) in expected.iter().zip(found).zip(0..) {
                let (expected, found) = (expected.load(Relaxed), found.load(Relaxed));
                if expected != found && !in_doubt.contains(&id) {
                    wrong.push(format!("{what} {id} is {found}, not {expected}"));
                }
            }
        }
        if !wrong.is_empty() {
            let first = wrong[..wrong.len().min(10)].join("\n  ");
            bail!("the books are wrong in {} places:\n  {first}", wrong.len());
        }
        Ok(())
    }
}

fn add(totals: &mut Totals, transaction: Transaction) {
    let change = match transaction {
        Transaction::Pay { payer, payee, amount } => [1, amount, payer, payee, 0, 0],
        Transaction::Book { shipper } => [0, 0, 0, 0, 1, shipper],
        Transaction::Move { .. } | Transaction::Look { .. } => return,
    };
    totals.iter_mut().zip(change).for_each(|(total, change)| *total += i128::from(change));
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITES: [Transaction; 3] = [
        Transaction::Pay { payer: 1, payee: 2, amount: 5 },
        Transaction::Book { shipper: 3 },
        Transaction::Move { shipment: 4 },
    ];

    fn after(transaction: Transaction, times: usize) -> Books {
        let books = Books::empty(9);
        (0..times).for_each(|_| books.enter(transaction));
        books
    }

    #[test]
    fn a_lost_or_repeated_commit_is_noticed() {
        for write in WRITES {
            let passes = [0, 1, 2].map(|times| after(write, 1).check(&after(write, times)).is_ok());
            assert_eq!(passes, [false, true, false], "{write:?}");
        }
    }

    #[test]
    fn an_unsettled_commit_may_go_either_way_but_not_half_way() {
        for write in WRITES {
            let books = Books::empty(9);
            books.enter_unsettled(write);
            assert!([0, 1].iter().all(|&times| books.check(&after(write, times)).is_ok()));
            let half = after(write, 1);
            half.balances[2].fetch_add(5, Relaxed);
            assert!(books.check(&half).is_err());
        }
    }
}
