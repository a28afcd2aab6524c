//! WITH. A CTE runs only as far as its furthest reader has got, and keeps its rows for the others.

use std::cell::{Cell, RefCell};

use baton_values::{Result, Value};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, ready};

use super::memory::row_size;
use super::relay::Stream;
use super::sort::Row;
use super::table::Seen;
use super::{Cx, Reservation};
use crate::plan::{Combine, Cte, CteId, CteScan, Node, Slot};

/// The CTEs that are in sight, as a chain from the innermost outward.
pub(super) trait Scope {
    /// Puts the CTE's row at `position` in the scan's slots, if there is one.
    fn load<'s>(&'s self, scan: &'s CteScan, position: usize) -> LocalBoxFuture<'s, Result<bool>>;
}

struct Materialized<'a> {
    outer: Cx<'a>,
    cte: &'a Cte,
    /// Taken out while it runs.
    stream: Cell<Option<Stream<'a>>>,
    rows: RefCell<(Vec<Row>, Reservation)>,
}

impl Scope for Materialized<'_> {
    fn load<'s>(&'s self, scan: &'s CteScan, position: usize) -> LocalBoxFuture<'s, Result<bool>> {
        let cx = self.outer;
        if scan.id != self.cte.id {
            return cx.scope().load(scan, position);
        }
        async move {
            if position == self.rows.borrow().0.len() {
                let mut stream = self.stream.take().expect("a CTE doesn't read itself");
                let has_row = stream.next().await?;
                self.stream.set(Some(stream));
                if !has_row {
                    return Ok(false);
                }
                let mut row = Vec::with_capacity(scan.slots.len());
                cx.eval_all(&self.cte.outputs, &mut row).await?;
                let (rows, memory) = &mut *self.rows.borrow_mut();
                cx.reserve(memory, row_size(&row))?;
                rows.push(row.into());
            }
            cx.restore(&scan.slots, &self.rows.borrow().0[position]);
            Ok(true)
        }
        .boxed_local()
    }
}

/// The rows that the last round of a recursive query found.
struct LastRound<'a> {
    outer: Cx<'a>,
    id: CteId,
    rows: &'a [Row],
}

impl Scope for LastRound<'_> {
    fn load<'s>(&'s self, scan: &'s CteScan, position: usize) -> LocalBoxFuture<'s, Result<bool>> {
        if scan.id != self.id {
            return self.outer.scope().load(scan, position);
        }
        let row = self.rows.get(position).inspect(|row| self.outer.restore(&scan.slots, row));
        ready(Ok(row.is_some())).boxed_local()
    }
}

impl<'a> Cx<'a> {
    fn scope(self) -> &'a dyn Scope {
        self.ctes.expect("a CTE is read only within its WITH")
    }

    pub(super) async fn cte_scan(self, scan: &CteScan) -> Result<()> {
        let mut position = 0;
        while self.scope().load(scan, position).await? {
            position += 1;
            self.emit().await?;
        }
        Ok(())
    }

    /// Brings the first CTE into sight, and goes on with the rest and then the body.
    pub(super) async fn with(
        self,
        generation: Slot,
        ctes: &'a [Cte],
        inputs: &'a [Node],
    ) -> Result<()> {
        let Some((cte, later)) = ctes.split_first() else {
            self.run.starts.update(|starts| starts + 1);
            self.set(generation, Value::Int(self.run.starts.get()));
            return self.filter(&inputs[0], &[]).await;
        };
        let stream = Cell::new(Some(self.open(&inputs[0])));
        let scope = Materialized { outer: self, cte, stream, rows: RefCell::default() };
        Box::pin(Cx { ctes: Some(&scope), ..self }.with(generation, later, &inputs[1..])).await?;
        if let Some(mut unread) = scope.stream.take().filter(|_| cte.writes) {
            // Its RETURNING may fail, or draw from a sequence.
            let mut row = Vec::new();
            while unread.next().await? {
                row.clear();
                self.eval_all(&cte.outputs, &mut row).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn recursive(
        self,
        combine: &'a Combine,
        id: CteId,
        inputs: &'a [Node],
    ) -> Result<()> {
        let (mut seen, mut memory, mut row) = (Seen::default(), Reservation::default(), Vec::new());
        let (mut last, mut term) = (Vec::<Row>::new(), 0);
        while term == 0 || !last.is_empty() {
            let mut found = Vec::new();
            self.run.starts.update(|starts| starts + 1);
            {
                let scope = LastRound { outer: self, id, rows: &last };
                let cx = Cx { ctes: Some(&scope), ..self };
                let mut rows = cx.open(&inputs[term]);
                while rows.next().await? {
                    row.clear();
                    cx.eval_all(&combine.sources[term], &mut row).await?;
                    if combine.all || seen.insert(self, &mut memory, &row)? {
                        self.reserve(&mut memory, row_size(&row))?;
                        self.restore(&combine.slots, &row);
                        found.push(row.drain(..).collect());
                        self.emit().await?;
                    }
                }
            }
            memory.shrink(last.iter().map(|row| row_size(row)).sum());
            (last, term) = (found, 1);
        }
        Ok(())
    }
}
