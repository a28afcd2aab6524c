//! Reads the tables of a database that nobody is writing to, range by range on every server at once.
//!
//! Each row is scanned once. The servers add the rows up, and send only the balances and the states
//! that are not zero.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::Instant;

use super::{Total, Totals};
use crate::postgres::{Connection, Failure, Row, Servers};

const READERS_PER_HOST: usize = 10;
/// A range has this many IDs, which bounds both a reply and the work that a fault wastes.
const RANGE: i64 = 250_000;
/// Ranges widen rather than pass this number, in case a table's IDs are sparse.
const MAX_RANGES: i64 = 1 << 18;
const PROGRESS_PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Accounts,
    Shipments,
    Ledger,
}

/// What one range of one table holds.
pub struct Piece {
    pub table: Table,
    pub ids: RangeInclusive<i64>,
    /// The balances or the states that are not zero, by ID.
    pub values: BTreeMap<i64, i64>,
    pub totals: Totals,
}

impl Table {
    fn name(self) -> &'static str {
        match self {
            Self::Accounts => "accounts",
            Self::Shipments => "shipments",
            Self::Ledger => "ledger",
        }
    }

    /// The column whose every value is compared.
    fn value(self) -> Option<&'static str> {
        match self {
            Self::Accounts => Some("balance"),
            Self::Shipments => Some("state"),
            Self::Ledger => None,
        }
    }

    fn totals(self, has_balances: bool) -> &'static [(Total, &'static str)] {
        const LEDGER: &[(Total, &str)] = &[
            (Total::Entries, "count(*)"),
            (Total::Amounts, "sum(amount)"),
            (Total::Payers, "sum(payer)"),
            (Total::Payees, "sum(payee)"),
            (Total::PayerBalances, "sum(payer_balance)"),
            (Total::PayeeBalances, "sum(payee_balance)"),
        ];
        match self {
            Self::Accounts => &[(Total::Accounts, "count(*)"), (Total::Money, "sum(balance)")],
            Self::Shipments => &[(Total::Shipments, "count(*)"), (Total::Shippers, "sum(shipper)")],
            Self::Ledger if has_balances => LEDGER,
            Self::Ledger => &LEDGER[..4],
        }
    }

    async fn read(
        self,
        server: &mut Connection,
        ids: RangeInclusive<i64>,
        has_balances: bool,
    ) -> Result<Piece, Failure> {
        let totals = self.totals(has_balances);
        let sums = Vec::from_iter(totals.iter().map(|&(_, sum)| sum)).join(", ");
        let rows = format!("{} WHERE id BETWEEN {} AND {}", self.name(), ids.start(), ids.end());
        let sql = match self.value() {
            // The rows whose value is zero make one group, and each other row makes its own.
            Some(value) => {
                let id = format!("CASE WHEN {value} <> 0 THEN id END");
                format!("SELECT {sums}, {id}, sum({value}) FROM {rows} GROUP BY {id}")
            }
            None => format!("SELECT {sums} FROM {rows}"),
        };
        let mut piece = Piece { table: self, ids, values: BTreeMap::new(), totals: <_>::default() };
        let enter = |row: Row| {
            for (column, &(total, _)) in totals.iter().enumerate() {
                piece.totals.add(total, row.number(column)?);
            }
            if row.text(totals.len()).is_some() {
                let (id, value) = (row.number(totals.len())?, row.number(totals.len() + 1)?);
                if !piece.ids.contains(&(id as i64)) {
                    return Err(Failure::Unexpected(format!("row {id} is outside {sql}")));
                }
                piece.values.insert(id as i64, value as i64);
            }
            Ok(())
        };
        server.query(&sql, enter).await?;
        Ok(piece)
    }
}

/// Divides all possible IDs, evenly up to `last`. The ends are open, so that no stray row is missed.
fn ranges(last: i64) -> impl Iterator<Item = RangeInclusive<i64>> {
    let width = RANGE.max(last / MAX_RANGES);
    let count = (last / width).max(1);
    (0..count).map(move |index| {
        let first = if index == 0 { i64::MIN } else { index * width + 1 };
        first..=if index + 1 == count { i64::MAX } else { (index + 1) * width }
    })
}

/// Gives `each` every range of every table once. `has_balances` says that the ledger's entries have
/// resulting balances to add up.
pub async fn survey(servers: &Servers, has_balances: bool, each: impl FnMut(Piece)) -> Result<()> {
    let mut waiting = Vec::new();
    for table in [Table::Accounts, Table::Shipments, Table::Ledger] {
        let sql = format!("SELECT (SELECT id FROM {} ORDER BY id DESC LIMIT 1)", table.name());
        let last = servers.on_any(0, async |server| server.row(&sql).await?.number(0)).await;
        let last = last.context("cannot read the books")?;
        waiting.extend(ranges(last as i64).map(|ids| (table, ids)));
    }
    let (all, started) = (waiting.len(), Instant::now());
    let (waiting, each) = (RefCell::new(waiting.into_iter()), RefCell::new(each));
    let progress = RefCell::new((0, PROGRESS_PERIOD));
    let reader = async |number: usize| {
        let next = || waiting.borrow_mut().next();
        while let Some((table, ids)) = next() {
            let read = async |server: &mut _| table.read(server, ids.clone(), has_balances).await;
            let piece = servers.on_any(number, read).await?;
            each.borrow_mut()(piece);
            let (done, next_line) = &mut *progress.borrow_mut();
            *done += 1;
            if started.elapsed() >= *next_line {
                *next_line += PROGRESS_PERIOD;
                println!("reading the books: {}%", *done * 100 / all);
            }
        }
        Ok::<_, Failure>(())
    };
    let readers = (0..servers.count() * READERS_PER_HOST).map(reader);
    futures::future::try_join_all(readers).await.map(drop).context("cannot read the books")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ranges_hold_every_id_once() {
        for last in [-5, 0, 1, RANGE, 2 * RANGE - 1, 2 * RANGE, 19_000_000_000, i64::MAX] {
            let ranges = Vec::from_iter(ranges(last));
            assert_eq!((*ranges[0].start(), *ranges[ranges.len() - 1].end()), (i64::MIN, i64::MAX));
            assert!(ranges.windows(2).all(|pair| pair[0].end() + 1 == *pair[1].start()));
            assert!(ranges.iter().all(|range| !range.is_empty()));
        }
    }
}
