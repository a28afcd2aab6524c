//! Finds the values that release 0.7 stored without fitting them to their domain's length, scale or fields.

use std::sync::Arc;

use baton_catalog::{Scan, Table, Wanted};
use baton_transactions::{Direction, Sight};
use baton_values::{CastContext, Result, Type, Typmod, Value, apply_typmod};

use super::named_rows::NamedRows;
use crate::environment::Environment;

fn is_composite(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Composite(_))
}

async fn fits(env: &Environment, value: &Value, ty: Type, typmod: Typmod) -> Result<bool> {
    let mut left = vec![(value, ty, typmod)];
    while let Some((value, ty, typmod)) = left.pop() {
        match (value, ty, ty.element()) {
            (Value::Record(record), Type::Composite(relation), _) => {
                let row_type = env.access.row_type(relation).await?;
                let fields = record.fields.iter().zip(&*row_type.shape).zip(&row_type.fields);
                left.extend(fields.map(|((value, (_, ty)), field)| (value, *ty, field.typmod)));
            }
            (Value::Array(array), _, Some(element)) if is_composite(element) => {
                left.extend(array.items.iter().map(|item| (item, element, typmod)));
            }
            _ => match apply_typmod(value.clone(), ty, typmod, CastContext::Assignment) {
                Ok(fitted) if fitted == *value => {}
                Err(error) if error.state.is_trouble_of_cluster() => return Err(error),
                _ => return Ok(false),
            },
        }
    }
    Ok(true)
}

/// For `baton check`: describes each column that has such values.
pub(crate) async fn describe_unfitted(
    env: &Environment,
    table: &Arc<Table>,
) -> Result<Vec<String>> {
    let columns = table.live_columns();
    let columns =
        columns.filter(|(_, it)| it.domain.is_some() && it.typmod >= 0 || is_composite(it.ty));
    let (columns, mut named) = (Vec::from_iter(columns), NamedRows::default());
    if columns.is_empty() || table.partitioning.is_some() {
        return Ok(Vec::new());
    }
    let mut rows =
        Scan::new(table, &env.statement(), None, Direction::Forward, Sight::Snapshot, Wanted::ALL);
    while let Some(row) = rows.next().await? {
        baton_query::end_long_turn().await;
        for &(at, column) in &columns {
            if !fits(env, &row[at], column.ty, column.typmod).await? {
                named.add(env, table, at, &row);
            }
        }
    }
    Ok(named.describe(|at| {
        let (column, table) = (&table.columns[at].name, &table.name);
        format!("column {column} of table {table} exceeds its type's length or precision")
    }))
}
