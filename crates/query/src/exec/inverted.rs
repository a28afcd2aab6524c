//! Reads a table through an inverted index.

use baton_catalog::{self as catalog, Sought};
use baton_values::{Result, Value, meter};

use super::Cx;
use super::scan::{Sieve, wanted_columns};
use crate::plan::{IndexPath, IndexProbe, Scan};

/// Where most rows match, reading the table beats looking each one up. So a search now and then tries
/// this many rows in a run, and goes on that way for as long as enough of them match.
const RUN: usize = 64;
const ENOUGH: usize = RUN / 4;
/// It finds at most this many rows between two tries.
const LONGEST_PAUSE: usize = 4096;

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
            meter::run(|| sought.narrow(&table.indexes[path.index], *part, *probe, &value))?;
            self.step().await?;
        }
        let columns = Vec::from_iter(wanted_columns(scan));
        let wanted = columns.iter().copied().collect();
        let mut rows = catalog::Scan::search(table, self.statement(), path.index, sought, wanted);
        expected.into_iter().for_each(|expected| rows.expect_rows(expected));
        let mut row = vec![Value::Null; table.columns.len()];
        // The conditions might fail for a row that a partial index leaves out.
        let may_run = table.indexes[path.index].predicate.is_none();
        let (mut run, mut until_try, mut pause, mut read, mut matched) =
            (None::<Box<catalog::Scan>>, RUN, RUN, 0, 0);
        loop {
            let source = run.as_deref_mut().unwrap_or(&mut rows);
            if !source.next_into(&mut row).await? {
                return Ok(());
            }
            self.take_row(scan, columns.iter().copied(), &mut row, source.key());
            let passes = self.holds(&path.conditions).await?
                || baton_host::planted!("inverted-index-is-trusted");
            if passes && sieve()? {
                self.emit().await?;
            } else {
                self.step().await?;
            }
            if let Some(running) = &run {
                (read, matched) = (read + 1, matched + usize::from(passes));
                if read % RUN == 0
                    && std::mem::take(&mut matched) < ENOUGH
                    && rows.catch_up_with(running)
                {
                    run = None;
                }
            } else if until_try > 0 {
                until_try -= usize::from(may_run);
            } else {
                pause = LONGEST_PAUSE.min(2 * pause);
                (run, until_try) = (rows.all_that_follow().map(Box::new), pause);
            }
        }
    }
}
