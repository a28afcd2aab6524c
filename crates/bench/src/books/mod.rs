//! The books: what the tables must hold, given what clients were told.
//!
//! They start as a copy of the database, and each confirmed commit is entered in them. At the end
//! every balance, every shipment's state, and the totals of each table must match the database.
//! Balances and states are loaded as zero and only the others are kept, so the books grow with the
//! rows that have changed, and not with the tables.

mod keeping;
mod running;
mod survey;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use crate::options::Size;
use crate::postgres::Servers;
use crate::rows::HistoryEntry;
use crate::workload::{Outcome, Transaction, overdraws};
use running::RunningBalances;
use survey::{Piece, Table, survey};

/// How many differences a failed check names.
const NAMED: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Total {
    Accounts,
    Money,
    Entries,
    Amounts,
    Payers,
    Payees,
    PayerBalances,
    PayeeBalances,
    Shipments,
    Shippers,
}

const TOTALS: [(Total, &str); 10] = [
    (Total::Accounts, "the number of accounts"),
    (Total::Money, "the sum of the balances"),
    (Total::Entries, "the number of ledger entries"),
    (Total::Amounts, "the sum of the ledger's amounts"),
    (Total::Payers, "the sum of the ledger's payers"),
    (Total::Payees, "the sum of the ledger's payees"),
    (Total::PayerBalances, "the sum of the payers' resulting balances"),
    (Total::PayeeBalances, "the sum of the payees' resulting balances"),
    (Total::Shipments, "the number of shipments"),
    (Total::Shippers, "the sum of the shippers"),
];

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Totals([i128; TOTALS.len()]);

impl Totals {
    fn add(&mut self, total: Total, more: impl Into<i128>) {
        self.0[total as usize] += more.into();
    }

    fn add_all(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, more)| *total += more);
    }

    fn enter(&mut self, transaction: Transaction) {
        match transaction {
            Transaction::Pay { payer, payee, amount } => {
                self.add(Total::Entries, 1);
                self.add(Total::Amounts, amount);
                self.add(Total::Payers, payer);
                self.add(Total::Payees, payee);
            }
            Transaction::Book { shipper } => {
                self.add(Total::Shipments, 1);
                self.add(Total::Shippers, shipper);
            }
            Transaction::Move { .. } | Transaction::Look { .. } => {}
        }
    }
}

/// A number for each ID, which is zero unless it is kept here.
#[derive(Default, Serialize, Deserialize)]
struct Sparse(BTreeMap<i64, i64>);

impl Sparse {
    fn get(&self, id: i64) -> i64 {
        self.0.get(&id).copied().unwrap_or(0)
    }

    /// Returns the sum.
    fn add(&mut self, id: i64, change: i64) -> i64 {
        let value = self.0.entry(id).or_default();
        *value += change;
        *value
    }
}

/// The first few differences, and how many there are.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Differences {
    named: Vec<String>,
    count: usize,
}

impl Differences {
    fn add(&mut self, difference: String) {
        self.count += 1;
        if self.named.len() < NAMED {
            self.named.push(difference);
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Books {
    /// Payments store their resulting balances in the ledger.
    has_balances: bool,
    balances: Sparse,
    states: Sparse,
    totals: Totals,
    running: RunningBalances,
    /// Answers that were wrong whatever else happened.
    wrong: Differences,
    /// Commits whose outcome could not be looked up. Either outcome is accepted.
    unsettled: Vec<Transaction>,
}

impl Books {
    /// The books of tables that nothing has changed since they were loaded.
    fn as_loaded(size: Size, has_balances: bool) -> Self {
        let mut books = Self { has_balances, ..Self::default() };
        let accounts = i128::from(size.accounts);
        let every_id = accounts * (accounts + 1) / 2;
        books.totals.add(Total::Accounts, accounts);
        books.totals.add(Total::Shipments, accounts);
        books.totals.add(Total::Shippers, every_id);
        for round in 0..size.history {
            let amount = HistoryEntry::of(size, round, 1).amount;
            books.totals.add(Total::Entries, accounts);
            books.totals.add(Total::Amounts, accounts * i128::from(amount));
            books.totals.add(Total::Payers, every_id);
            books.totals.add(Total::Payees, every_id);
        }
        books
    }

    /// Reads the books from a database that nobody is writing to.
    async fn read(servers: &Servers, has_balances: bool) -> Result<Self> {
        let mut books = Self { has_balances, ..Self::default() };
        let open = |piece: Piece| {
            books.totals.add_all(piece.totals);
            match piece.table {
                Table::Accounts => books.balances.0.extend(piece.values),
                Table::Shipments => books.states.0.extend(piece.values),
                Table::Ledger => {}
            }
        };
        survey(servers, has_balances, open).await?;
        Ok(books)
    }

    pub fn enter(&mut self, transaction: Transaction, outcome: Outcome) {
        match (transaction, outcome) {
            (_, Outcome::Unknown) => return self.unsettled.push(transaction),
            (Transaction::Pay { payer, amount, .. }, Outcome::Refused { balance }) => {
                if !overdraws(balance, amount) {
                    self.wrong.add(format!("account {payer} was refused {amount} at {balance}"));
                }
                return self.running.enter_refusal(payer, balance);
            }
            (Transaction::Pay { payer, payee, amount }, _) => {
                let booked = [self.balances.add(payer, -amount), self.balances.add(payee, amount)];
                if let Outcome::Paid { payer_balance, payee_balance } = outcome {
                    if overdraws(payer_balance, 0) {
                        self.wrong.add(format!("account {payer} was overdrawn to {payer_balance}"));
                    }
                    self.running.enter(payer, -amount, payer_balance, booked[0]);
                    self.running.enter(payee, amount, payee_balance, booked[1]);
                    self.totals.add(Total::PayerBalances, payer_balance);
                    self.totals.add(Total::PayeeBalances, payee_balance);
                }
            }
            (Transaction::Move { shipment }, _) => _ = self.states.add(shipment, 1),
            (Transaction::Book { .. } | Transaction::Look { .. }, _) => {}
        }
        self.totals.enter(transaction);
    }

    pub fn unsettled(&self) -> usize {
        self.unsettled.len()
    }

    /// Fails, naming the first few differences, unless the database holds what these books expect.
    async fn check(&self, servers: &Servers) -> Result<()> {
        let mut audit = Audit::new(self);
        survey(servers, self.has_balances, |piece| audit.compare(&piece)).await?;
        audit.finish()
    }
}

/// A comparison of the books with the database, which arrives piece by piece.
struct Audit<'b> {
    books: &'b Books,
    /// The rows that an unsettled commit may have changed.
    doubted_accounts: BTreeSet<i64>,
    doubted_shipments: BTreeSet<i64>,
    found: Totals,
    wrong: Differences,
}

impl<'b> Audit<'b> {
    fn new(books: &'b Books) -> Self {
        let (mut doubted_accounts, mut doubted_shipments) = (BTreeSet::new(), BTreeSet::new());
        for &transaction in &books.unsettled {
            match transaction {
                Transaction::Pay { payer, payee, .. } => doubted_accounts.extend([payer, payee]),
                Transaction::Move { shipment } => doubted_shipments.extend([shipment]),
                Transaction::Book { .. } | Transaction::Look { .. } => {}
            }
        }
        let wrong = books.wrong.clone();
        Self { books, doubted_accounts, doubted_shipments, found: Totals::default(), wrong }
    }

    fn compare(&mut self, piece: &Piece) {
        self.found.add_all(piece.totals);
        let (what, expected, doubted) = match piece.table {
            Table::Accounts => ("balance of account", &self.books.balances, &self.doubted_accounts),
            Table::Shipments => ("state of shipment", &self.books.states, &self.doubted_shipments),
            Table::Ledger => return,
        };
        let booked = expected.0.range(piece.ids.clone());
        for &id in BTreeSet::from_iter(booked.chain(&piece.values).map(|(id, _)| id)) {
            let (found, expected) = (piece.values.get(&id).copied().unwrap_or(0), expected.get(id));
            if found != expected && !doubted.contains(&id) {
                self.wrong.add(format!("the {what} {id} is {found}, not {expected}"));
            }
        }
    }

    fn finish(mut self) -> Result<()> {
        let (least, mut most) = (self.books.totals, self.books.totals);
        self.books.unsettled.iter().for_each(|&transaction| most.enter(transaction));
        for (total, name) in TOTALS {
            // Nobody was told the resulting balances of an unsettled payment.
            let is_unknown = matches!(total, Total::PayerBalances | Total::PayeeBalances)
                && !self.doubted_accounts.is_empty();
            let [least, most, found] = [least, most, self.found].map(|all| all.0[total as usize]);
            if !is_unknown && !(least..=most).contains(&found) {
                self.wrong.add(format!("{name} is {found}, not {least}"));
            }
        }
        for (account, fault) in self.books.running.faults(|id| self.books.balances.get(id)) {
            if !self.doubted_accounts.contains(&account) {
                self.wrong.add(fault);
            }
        }
        let Differences { named, count } = self.wrong;
        if count > 0 {
            bail!("the books are wrong in {count} places:\n  {}", named.join("\n  "));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
