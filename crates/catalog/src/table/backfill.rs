//! The entries that a snapshot's rows need in an index that is being built beside writers.

use std::ops::Bound;

use baton_transactions::{Direction, Sight};
use baton_values::Result;

use super::{IndexExpressions, RowKey, Rows, Wanted, layout};
use crate::Pace;

const BATCH_BYTES: usize = 1 << 20;

/// A row with its entry, either of which may have changed since.
pub struct Candidate {
    pub row: RowKey,
    /// Empty if the entry can be known only under the row's lock.
    pub key: Vec<u8>,
    pub value: Vec<u8>,
}

impl Rows<'_> {
    /// Those of up to `count` rows before a key, from the highest down. Also returns where to go on.
    pub async fn candidates(
        &self,
        at: usize,
        (before, count): (Option<&RowKey>, usize),
        expressions: &dyn IndexExpressions,
    ) -> Result<(Vec<Candidate>, Option<RowKey>)> {
        let to = before.map_or(Bound::Unbounded, |key| Bound::Excluded(key.to_vec()));
        let (table, from) = (self.table, Bound::Unbounded);
        let mut scan =
            self.statement.scan(table.tree, from, to, Direction::Backward, Sight::Snapshot);
        let wanted = Wanted::for_entries(table, &table.indexes[at]);
        let (mut found, mut seen, mut bytes, mut pace) = (Vec::new(), 0, 0, Pace::start());
        while let Some((key, row)) = layout::next_row(table, &mut scan, wanted).await? {
            // An error counts only if the row is still there, and a user's function should run once.
            let entry = match table.indexes[at].is_inverted()
                || expressions.compute_ahead(Some(at), &row).is_some()
            {
                true => Some(Default::default()),
                false => layout::entry(table, at, &key, &row, expressions)
                    .unwrap_or_else(|_| Some(Default::default())),
            };
            if let Some(layout::Entry { key: entry, value }) = entry {
                bytes += key.len() + entry.len() + value.len();
                found.push(Candidate { row: key.clone(), key: entry, value });
            }
            seen += 1;
            if seen == count || bytes > BATCH_BYTES {
                return Ok((found, Some(key)));
            }
            pace.step(self.statement.transaction().connection()).await?;
        }
        Ok((found, None))
    }
}
