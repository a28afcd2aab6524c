//! Labels that are added to an enum while a statement runs.
//!
//! Adding one locks no table, so a row may have a label that the session has not heard of. The
//! label was committed before the row was written, so a refresh after reading the row brings it.

use baton_catalog::{OrSqlError, Table};
use baton_values::{Result, Type, Value};

use super::Cx;

pub(super) fn may_have_labels(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Enum(_) | Type::Composite(_))
}

impl Cx<'_> {
    fn knows_labels_of(self, ty: Type, value: &Value) -> bool {
        match value {
            Value::Enum(position) => {
                self.run.env.enum_type(ty.oid()).is_none_or(|it| it.label(*position).is_some())
            }
            Value::Array(array)
                if let Some(element) = ty.element().filter(|it| may_have_labels(*it)) =>
            {
                array.items.iter().all(|item| self.knows_labels_of(element, item))
            }
            Value::Record(record) => record
                .shape
                .iter()
                .zip(&record.fields)
                .all(|((_, ty), it)| self.knows_labels_of(*ty, it)),
            _ => true,
        }
    }

    pub(super) fn knows_labels(self, table: &Table, row: &[Value]) -> bool {
        let mut values = table.columns.iter().map(|column| column.ty).zip(row);
        values.all(|(ty, value)| !may_have_labels(ty) || self.knows_labels_of(ty, value))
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
