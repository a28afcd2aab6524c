//! `ALTER COLUMN ... SET (reservable)`. See `docs/hot-rows.md`.

use baton_catalog::Column;
use baton_values::{Result, exact_range, sql_error};

use super::Draft;

/// Refuses a reservable column that no update could ever add to.
pub(super) fn admit(column: &Column) -> Result<()> {
    let cannot = format!("column \"{}\" cannot be reservable", column.name);
    if !column.reservable {
        Ok(())
    } else if column.is_generated() {
        Err(sql_error!(INVALID_TABLE_DEFINITION, "{cannot}, because it is generated"))
    } else if column.domain.is_some() || exact_range(column.ty, column.typmod).is_none() {
        let detail = "A reservable column is a smallint, an integer, a bigint or a numeric, \
            with no domain and no negative scale.";
        Err(sql_error!(DATATYPE_MISMATCH, "{cannot} with this type").with_detail(detail))
    } else {
        Ok(())
    }
}

impl Draft<'_> {
    pub(super) fn set_reservable(&mut self, at: usize, is_on: bool) -> Result<()> {
        self.table.columns[at].reservable = is_on;
        let (table, column) = (&self.table, &self.table.columns[at]);
        admit(column)?;
        // These may come and go while the setting stays, so they are no reason to refuse it.
        let indexes = table.indexes.iter().filter(|it| it.columns_used.contains(&at));
        let keys = table.foreign_keys.iter().filter(|it| it.columns.contains(&at));
        let mut users = indexes.map(|it| &it.name).chain(keys.map(|it| &it.name));
        if let Some(user) = users.next().filter(|_| is_on) {
            self.env.notice(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "updates of column \"{}\" will lock their rows for as long as \"{user}\" uses it",
                column.name
            ));
        }
        Ok(())
    }
}
