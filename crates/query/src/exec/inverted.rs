//! Reads a table through an inverted index.

use baton_catalog::{self as catalog, Sought};
use baton_values::{Result, Value};

use super::Cx;
use super::scan::{Sieve, wanted_columns};
use crate::plan::{IndexPath, IndexProbe, Scan};

impl<'a> Cx<'a> {
    /// The index may give rows that fail the path's conditions, so each is tested.
    pub(super) async fn search(
        self,
        scan: &'a Scan,
        path: &'a IndexPath,
        expected: Option<usize>,
        sieve: &mut dyn Sieve,
    ) -> Result<()> {
        let (table, mut sought) = (&scan.row.table, Sought::default());
        for IndexProbe { part, probe, value } in &path.probes {
            let value = self.eval(value).await?;
            sought.narrow(&table.indexes[path.index], *part, *probe, &value);
            self.step().await?;
        }
        let columns = Vec::from_iter(wanted_columns(scan));
        let wanted = columns.iter().copied().collect();
        let mut rows = catalog::Scan::search(table, self.statement(), path.index, sought, wanted);
        expected.into_iter().for_each(|expected| rows.expect_rows(expected));
        let mut row = vec![Value::Null; table.columns.len()];
        while rows.next_into(&mut row).await? {
            self.take_row(scan, columns.iter().copied(), &mut row, rows.key());
            let passes = self.holds(&path.conditions).await?
                || baton_host::planted!("inverted-index-is-trusted");
            if passes && sieve()? {
                self.emit().await?;
            } else {
                self.step().await?;
            }
        }
        Ok(())
    }
}
