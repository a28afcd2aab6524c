//! Labels that are added to an enum while a statement runs.
//!
//! Adding one locks no table, so a row may have a label that the session has not heard of. The
//! label was committed before the row was written, so a refresh after reading the row brings it.

use baton_catalog::{OrSqlError, Table};
use baton_values::{EnumType, Result, Value};

use super::Cx;

fn has_all(definition: &EnumType, value: &Value) -> bool {
    match value {
        Value::Enum(position) => definition.label(*position).is_some(),
        Value::Array(array) => array.items.iter().all(|item| has_all(definition, item)),
        _ => true,
    }
}

impl Cx<'_> {
    pub(super) fn knows_labels(self, table: &Table, row: &[Value]) -> bool {
        table.columns.iter().zip(row).all(|(column, value)| {
            let definition = column.enum_type().and_then(|oid| self.run.env.enum_type(oid));
            definition.is_none_or(|definition| has_all(&definition, value))
        })
    }

    pub(super) async fn learn_labels(self, table: &Table, row: &[Value]) -> Result<()> {
        match self.knows_labels(table, row) {
            true => Ok(()),
            false => Box::pin(self.run.env.access().refresh()).await,
        }
    }

    /// Learns the labels of every row that the snapshot shows, so that a scan need look at none.
    pub(super) async fn learn_snapshots_labels(self) -> Result<()> {
        self.statement().snapshot().await.or_sql()?;
        self.run.env.access().refresh().await
    }
}
