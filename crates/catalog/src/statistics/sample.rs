//! Reads the rows of a few hundred of a table's leaves, however large it is.

use std::ops::Bound;
use std::sync::Arc;

use baton_transactions::{Direction, KeySpan, Sight, TableLock};
use baton_values::{Result, Value, check_room, decode_table_row};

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

/// Leaves that are spread evenly over all of the tables, each with its table's position, and how
/// many they have in all.
async fn pick_leaves(
    access: &Access,
    tables: &[Arc<Table>],
) -> Result<(Vec<(usize, KeySpan)>, f64)> {
    let mut samples = Vec::new();
    for table in tables {
        samples.push(
            access
                .transaction()
                .sample_leaves(table.tree, LEAVES.div_ceil(tables.len()))
                .await
                .or_sql()?,
        );
    }
    let leaves = samples.iter().map(|sample| sample.leaves).sum::<f64>();
    let (mut picked, mut passed) = (Vec::new(), 0.0);
    let due = |passed: f64| (passed / leaves * LEAVES as f64).round() as usize;
    for (at, mut sample) in samples.into_iter().enumerate() {
        let count = due(passed + sample.leaves) - due(passed);
        passed += sample.leaves;
        if count > 0 && tables.len() > 1 {
            sample = access.transaction().sample_leaves(tables[at].tree, count).await.or_sql()?;
        }
        picked.extend(sample.picked.into_iter().take(count).map(|span| (at, span)));
    }
    Ok((picked, leaves.max(1.0)))
}

/// How much a row may gain when it is read, from the defaults of columns that were added later.
fn unstored_bytes(table: &Table) -> usize {
    table.live_columns().map(|(_, it)| it.missing.memory_size() - size_of::<Value>()).sum()
}

/// It sees the rows that are committed, and the transaction's own.
pub(super) async fn examine(access: &Access, table: &Arc<Table>) -> Result<Findings> {
    let transaction = access.transaction();
    let (statement, connection) = (transaction.statement(), transaction.connection());
    let mut holders = Vec::from_iter(table.partitioning.is_none().then(|| table.clone()));
    for partition in table.staying_partitions() {
        holders.push(access.table(partition, TableLock::AccessShare).await?);
    }
    let (picked, leaves) = pick_leaves(access, &holders).await?;
    let holders = Vec::from_iter(picked.iter().map(|(at, _)| holders[*at].clone()));
    // In this order, any first few are spread over the whole table.
    let mut picked = Vec::from_iter(picked.into_iter().map(|(_, span)| span).enumerate());
    picked.sort_by_key(|(leaf, _)| leaf.reverse_bits());
    let (mut rows, mut counts, mut bytes, mut pace) = (Vec::new(), Vec::new(), 0, Pace::start());
    for (leaf, KeySpan { start, end }) in picked {
        let (from, to) =
            (Bound::Included(start.clone()), end.map_or(Bound::Unbounded, Bound::Excluded));
        let tree = holders[leaf].tree;
        let mut scan = statement.scan(tree, from, to, Direction::Forward, Sight::Latest);
        let (limit, mut count) = (bytes + BYTES_PER_LEAF, 0);
        let unstored = unstored_bytes(&holders[leaf]);
        while let Some(entry) = scan.next().await.or_sql()? {
            pace.step(connection).await?;
            let size = entry.value.len() + unstored;
            (bytes, count) = (bytes + size, count + 1);
            rows.extend((size < MOST_BYTES / 32).then(|| (leaf, entry.value.to_vec())));
            if bytes > limit {
                let whole = connection.database().forest().read(tree, &start);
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
    let table = table.clone();
    let share = (counts.len().max(1) as f64 / leaves).min(1.0);
    let describing = baton_host::blocking(move || describe(&table, &holders, rows, share));
    let columns = connection.interruptible(describing).await.or_sql()??;
    Ok(Findings { rows: (counts.iter().sum::<usize>() as f64 / share).round(), leaves, columns })
}

/// Each of the `rows` has the number of its leaf, and those are this `share` of all leaves. `holders` has
/// the table or the partition of each leaf.
fn describe(
    table: &Table,
    holders: &[Arc<Table>],
    mut rows: Vec<(usize, Vec<u8>)>,
    share: f64,
) -> Result<Vec<ColumnStatistics>> {
    rows.sort_by_key(|(leaf, _)| *leaf);
    let (mut decoded, mut all) = (vec![Value::Null; table.columns.len()], Vec::new());
    for (at, column) in table.live_columns().filter(|(_, it)| is_sampled(it.ty) && !rows.is_empty())
    {
        let mut values = Vec::with_capacity(rows.len());
        for (position, (leaf, bytes)) in rows.iter().enumerate() {
            let default = &holders[*leaf].columns[at].missing;
            let missing = |column| if column == at { default } else { &Value::Null };
            decode_table_row(bytes, |column| column == at, missing, &mut decoded[..=at])?;
            values.push(Sampled { value: std::mem::take(&mut decoded[at]), leaf: *leaf, position });
        }
        all.push(ColumnStatistics::of(at, column.ty, values, share));
    }
    Ok(all)
}
