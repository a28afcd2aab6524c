//! Finds what earlier releases may have left wrong in foreign keys and partitions, and only a user can mend.

use std::sync::Arc;

use baton_catalog::{Relation, Table};
use baton_transactions::{TableLock, Wait};
use baton_values::{Result, SqlState, Type};

use crate::environment::Environment;

/// For `baton check`, which has locked the table.
pub(crate) async fn describe(env: &Environment, table: &Arc<Table>) -> Result<Vec<String>> {
    let (name, mut problems) = (&table.name, Vec::new());
    // A parent of type `bit(n)` did not find such children.
    let has_bits =
        |columns: &[usize]| columns.iter().any(|at| table.columns[*at].ty == Type::Varbit);
    for key in table.foreign_keys.iter().filter(|key| key.validated && has_bits(&key.columns)) {
        match baton_query::validate_foreign_key(env, table, key).await {
            Err(error) if error.state == SqlState::FOREIGN_KEY_VIOLATION => {
                problems.push(format!("table {name} has rows that violate {}", key.name));
            }
            other => other?,
        }
    }
    if let Some(leaving) = table.partitioning.as_ref().and_then(|by| by.leaving)
        && let Some(Relation::Table(partition)) =
            env.access.by_oid(leaving.table, TableLock::AccessShare, Wait::Block).await?
        && partition.is_partition_of(table.oid)
        && let kept = table.heritage()
        && partition
            .heritage()
            .iter()
            .filter_map(|own| partition.origin_of(*own))
            .any(|it| !kept.contains(&it))
    {
        problems.push(format!(
            "partition {} keeps what was dropped from table {name}, and needs DETACH PARTITION ... FINALIZE",
            partition.name
        ));
    }
    Ok(problems)
}
