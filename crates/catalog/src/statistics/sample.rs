//! Reads the rows of a few hundred of a table's leaves, however large it is.

use std::ops::Bound;
use std::sync::Arc;

use baton_transactions::{Direction, KeySpan, Sight};
use baton_values::{Result, Value, check_room, decode_row};

use super::column::{ColumnStatistics, Sampled, is_sampled};
use crate::{Access, OrSqlError, Pace, Table};

const LEAVES: usize = 400;
/// Of a leaf whose rows have values in overflow, only the rows up to this size are read.
const BYTES_PER_LEAF: usize = 32 << 10;
/// Once it has read this much, it makes do with the leaves so far.
const MOST_BYTES: usize = 32 << 20;

pub(super) struct Findings {
    pub rows: f64,
    pub leaves: f64,
    pub columns: Vec<ColumnStatistics>,
}

/// It sees the rows that are committed, and the transaction's own.
pub(super) async fn examine(access: &Access, table: &Arc<Table>) -> Result<Findings> {
    let transaction = access.transaction();
    let (statement, connection) = (transaction.statement(), transaction.connection());
    let sample = transaction.sample_leaves(table.tree, LEAVES).await.or_sql()?;
    // In this order, any first few are spread over the whole table.
    let mut picked = Vec::from_iter(sample.picked.into_iter().enumerate());
    picked.sort_by_key(|(leaf, _)| leaf.reverse_bits());
    let (mut rows, mut counts, mut bytes, mut pace) = (Vec::new(), Vec::new(), 0, Pace::start());
    for (leaf, KeySpan { start, end }) in picked {
        let (from, to) =
            (Bound::Included(start.clone()), end.map_or(Bound::Unbounded, Bound::Excluded));
        let mut scan = statement.scan(table.tree, from, to, Direction::Forward, Sight::Latest);
        let (limit, mut count) = (bytes + BYTES_PER_LEAF, 0);
        while let Some(entry) = scan.next().await.or_sql()? {
            pace.step(connection).await?;
            (bytes, count) = (bytes + entry.value.len(), count + 1);
            rows.extend(
                (entry.value.len() < MOST_BYTES / 32).then(|| (leaf, entry.value.to_vec())),
            );
            if bytes > limit {
                let whole = connection.database().forest().read(table.tree, &start);
                count =
                    connection.interruptible(whole).await.or_sql()?.map_or(count, |it| it.len());
                break;
            }
        }
        counts.push(count);
        check_room(bytes)?;
        if bytes > MOST_BYTES {
            break;
        }
    }
    let (table, leaves) = (table.clone(), sample.leaves);
    let share = (counts.len() as f64 / leaves).min(1.0);
    let describing = baton_host::blocking(move || describe(&table, rows, share));
    let columns = connection.interruptible(describing).await.or_sql()??;
    Ok(Findings { rows: (counts.iter().sum::<usize>() as f64 / share).round(), leaves, columns })
}

/// Each of the `rows` has the number of its leaf, and those are this `share` of all leaves.
fn describe(
    table: &Table,
    mut rows: Vec<(usize, Vec<u8>)>,
    share: f64,
) -> Result<Vec<ColumnStatistics>> {
    rows.sort_by_key(|(leaf, _)| *leaf);
    let (mut decoded, mut all) = (vec![Value::Null; table.columns.len()], Vec::new());
    for (at, column) in table.live_columns().filter(|(_, it)| is_sampled(it.ty) && !rows.is_empty())
    {
        let mut values = Vec::with_capacity(rows.len());
        for (position, (leaf, bytes)) in rows.iter().enumerate() {
            decoded[at] = column.missing.clone();
            decode_row(bytes, |column| column == at, &mut decoded[..=at])?;
            values.push(Sampled { value: std::mem::take(&mut decoded[at]), leaf: *leaf, position });
        }
        all.push(ColumnStatistics::of(at, column.ty, values, share));
    }
    Ok(all)
}
