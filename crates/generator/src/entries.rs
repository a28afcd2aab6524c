//! The n-th entry of each of the benchmark's trees.

use std::sync::Arc;

use baton_bench::Size;
use baton_bench::rows::{BEGINNING, HistoryEntry};
use baton_catalog::{EntryEncoder, Table};
use baton_transactions::encode_loaded_row;
use baton_tree::{Arrival, SortedEntries, Tree};
use baton_values::Value;

/// What one tree holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    Accounts,
    Shipments,
    Ledger,
    LedgerByPayer,
}

impl Contents {
    pub const ALL: [Self; 4] = [Self::Accounts, Self::Shipments, Self::Ledger, Self::LedgerByPayer];

    pub fn arrival(self) -> Arrival {
        if self == Self::LedgerByPayer { Arrival::Random } else { Arrival::Ascending }
    }

    pub fn entries(self, tables: &[Arc<Table>], size: Size) -> Entries<'_> {
        let name = match self {
            Self::Accounts => "accounts",
            Self::Shipments => "shipments",
            Self::Ledger | Self::LedgerByPayer => "ledger",
        };
        let table = tables.iter().find(|table| table.name == name).expect("the schema has it");
        let by_payer = table.secondary_indexes().find(|(_, index)| index.name == "ledger_by_payer");
        let index = (self == Self::LedgerByPayer).then(|| by_payer.expect("the schema has it").0);
        let encoder = EntryEncoder::new(table, index);
        Entries { contents: self, size, table, index, encoder, row: Vec::new(), cell: Vec::new() }
    }
}

pub struct Entries<'t> {
    contents: Contents,
    size: Size,
    table: &'t Table,
    index: Option<usize>,
    encoder: EntryEncoder<'t>,
    row: Vec<Value>,
    cell: Vec<u8>,
}

/// A value of the type `char(80)`.
fn padded(word: &str, number: i64) -> Value {
    let mut text = format!("{word} {number}").into_bytes();
    text.resize(80, b' ');
    Value::Bpchar(str::from_utf8(&text).expect("it is ASCII").into())
}

fn ledger_row(entry: HistoryEntry) -> [Value; 5] {
    let [id, payer, payee, amount] =
        [entry.id, entry.payer, entry.payee, entry.amount].map(Value::Int);
    [id, payer, payee, amount, Value::Timestamp(entry.created_at)]
}

impl Entries<'_> {
    pub fn tree(&self) -> Tree {
        self.index.map_or(self.table.tree, |at| self.table.indexes[at].tree)
    }

    /// Makes `self.row` the row behind an entry.
    fn find_row(&mut self, index: i64) {
        let (size @ Size { accounts, history }, id) = (self.size, index + 1);
        let entry = |round, payer| ledger_row(HistoryEntry::of(size, round, payer));
        let (key, zero) = (Value::Int(id), Value::Int(0));
        self.row.clear();
        match self.contents {
            Contents::Accounts => self.row.extend([key, zero, padded("account", id)]),
            Contents::Shipments => {
                let updated_at = Value::Timestamp(BEGINNING);
                self.row.extend([key.clone(), key, zero, updated_at, padded("route", id)]);
            }
            Contents::Ledger => self.row.extend(entry(index / accounts, index % accounts + 1)),
            Contents::LedgerByPayer => self.row.extend(entry(index % history, index / history + 1)),
        }
    }

    fn encode_row(&mut self) -> (&[u8], &[u8]) {
        let (key, value) = self.encoder.encode(&self.row).expect("the keys are short");
        self.cell.clear();
        encode_loaded_row(value, &mut self.cell);
        (key, &self.cell)
    }
}

impl SortedEntries for Entries<'_> {
    fn count(&self) -> u64 {
        match self.contents {
            Contents::Accounts | Contents::Shipments => self.size.accounts as u64,
            Contents::Ledger | Contents::LedgerByPayer => {
                (self.size.accounts * self.size.history) as u64
            }
        }
    }

    /// Larger numbers take more bytes, and every column but the payee is largest in the last row.
    fn longest(&self) -> (usize, usize) {
        let Some(last) = self.count().checked_sub(1) else { return (0, 0) };
        let encoder = EntryEncoder::new(self.table, self.index);
        let mut widest = Self { encoder, row: Vec::new(), cell: Vec::new(), ..*self };
        widest.find_row(last as i64);
        if self.contents == Contents::Ledger {
            widest.row[2] = Value::Int(self.size.accounts);
        }
        let (key, value) = widest.encode_row();
        (key.len(), value.len())
    }

    fn entry(&mut self, index: u64) -> (&[u8], &[u8]) {
        self.find_row(index as i64);
        self.encode_row()
    }
}
