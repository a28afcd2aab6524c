//! `pg_stats`: what this node's last sample of each table showed.

use baton_catalog::{ColumnStatistics, Relation, Survey, Table};
use baton_transactions::{TableLock, Wait};
use baton_values::{Result, Value, to_text};

use super::Source;
use super::table::{Output, array, row, set};

/// As a `float4` holds it.
pub(super) fn float4(number: f64) -> f64 {
    f64::from(number as f32)
}

/// `surveys` are in the order of their tables' OIDs.
pub(super) fn survey_of<'s>(surveys: &'s [Survey], table: &Table) -> Option<&'s Survey> {
    let at = surveys.binary_search_by_key(&table.oid, |survey| survey.table).ok()?;
    Some(&surveys[at]).filter(|survey| survey.is_of(table))
}

impl Source<'_> {
    /// They quote rows, and so are shown only to those who may read them all.
    pub(super) async fn column_statistics(&self, out: &mut Output) -> Result<()> {
        let access = &self.env.access;
        let is_readable = |it: &Relation| matches!(it, Relation::Table(it) if access.may_read(it));
        for listed in self.scope {
            self.env.pace().await?;
            if !is_readable(listed) {
                continue;
            }
            let locked = access.by_oid(listed.oid, TableLock::AccessShare, Wait::Block).await?;
            let Some(Relation::Table(table)) = &locked.filter(is_readable) else { continue };
            let Some(statistics) = access.statistics(table).await? else { continue };
            for (at, column) in table.live_columns() {
                let Some(found) = statistics.column(table, at) else { continue };
                let schema = self.names.directory.schema_name(table.schema);
                self.step(|| {
                    row!(out, schemaname = schema, tablename = &table.name, attname = &column.name);
                    set!(out, inherited = table.partitioning.is_some());
                    self.describe_column((table, at), found, statistics.survey.rows, out);
                })
                .await?;
            }
        }
        Ok(())
    }

    fn describe_column(
        &self,
        (table, at): (&Table, usize),
        found: &ColumnStatistics,
        rows: f64,
        out: &mut Output,
    ) {
        let text = |value: &Value| to_text(self, table.columns[at].ty, value);
        // A negative number is a share of the rows, for values that are likely to grow in number with them.
        let distinct = if found.distinct > rows / 10.0 {
            -(found.distinct / rows).min(1.0)
        } else {
            found.distinct
        };
        set!(out, null_frac = float4(found.null_share), avg_width = found.width);
        set!(out, n_distinct = float4(distinct), correlation = float4(found.correlation));
        if !found.common.is_empty() {
            let mut common = Vec::from_iter(found.common.iter().zip(&found.common_shares));
            common.sort_by(|one, other| other.1.total_cmp(one.1));
            set!(out, most_common_vals = array(common.iter().map(|(value, _)| text(value))));
            set!(out, most_common_freqs = array(common.iter().map(|(_, share)| float4(**share))));
        }
        if !found.bounds.is_empty() {
            set!(out, histogram_bounds = array(found.bounds.iter().map(text)));
        }
    }
}
