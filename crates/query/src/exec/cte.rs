//! WITH. A CTE runs only as far as its furthest reader has got, and keeps its rows for the others.

use std::cell::{Cell, RefCell};

use baton_spill::{Bookmark, Spool};
use baton_values::{Result, Value};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, ready};

use super::Cx;
use super::relay::Stream;
use super::search::Searches;
use super::table::Seen;
use crate::plan::{Combine, Cte, CteId, CteScan, Materialize, Node, Operator, Slot};

/// The CTEs that are in sight, as a chain from the innermost outward.
pub(super) trait Scope {
    fn find(&self, id: CteId) -> &dyn CteRows;
    /// Runs a lazy `Materialize`, if there are [`Searches`] in the chain to keep its input.
    fn read_lazily<'s>(
        &'s self,
        materialize: &'s Materialize,
        input: &'s Node,
    ) -> Option<LocalBoxFuture<'s, Result<()>>>;
}

pub(super) trait CteRows {
    /// Those that it has so far.
    fn rows(&self) -> &RefCell<Spool>;
    /// Adds one to them, if it has any more.
    fn extend(&self) -> LocalBoxFuture<'_, Result<bool>>;
}

struct Materialized<'a> {
    outer: Cx<'a>,
    cte: &'a Cte,
    /// Taken out while it runs.
    stream: Cell<Option<Stream<'a>>>,
    rows: RefCell<Spool>,
}

impl Scope for Materialized<'_> {
    fn find(&self, id: CteId) -> &dyn CteRows {
        if id == self.cte.id { self } else { self.outer.scope().find(id) }
    }

    fn read_lazily<'s>(
        &'s self,
        materialize: &'s Materialize,
        input: &'s Node,
    ) -> Option<LocalBoxFuture<'s, Result<()>>> {
        self.outer.ctes?.read_lazily(materialize, input)
    }
}

impl CteRows for Materialized<'_> {
    fn rows(&self) -> &RefCell<Spool> {
        &self.rows
    }

    fn extend(&self) -> LocalBoxFuture<'_, Result<bool>> {
        async move {
            let mut stream = self.stream.take().expect("a CTE doesn't read itself");
            let has_row = stream.next().await?;
            self.stream.set(Some(stream));
            if has_row {
                let mut row = Vec::with_capacity(self.cte.outputs.len());
                self.outer.eval_all(&self.cte.outputs, &mut row).await?;
                let keeping = self.rows.borrow_mut().push(self.outer.run.env, &row);
                keeping.await?;
            }
            Ok(has_row)
        }
        .boxed_local()
    }
}

/// The rows that the last round of a recursive query found.
struct LastRound<'a> {
    outer: Cx<'a>,
    id: CteId,
    rows: RefCell<Spool>,
}

impl Scope for LastRound<'_> {
    fn find(&self, id: CteId) -> &dyn CteRows {
        if id == self.id { self } else { self.outer.scope().find(id) }
    }

    fn read_lazily<'s>(
        &'s self,
        materialize: &'s Materialize,
        input: &'s Node,
    ) -> Option<LocalBoxFuture<'s, Result<()>>> {
        self.outer.ctes?.read_lazily(materialize, input)
    }
}

impl CteRows for LastRound<'_> {
    fn rows(&self) -> &RefCell<Spool> {
        &self.rows
    }

    fn extend(&self) -> LocalBoxFuture<'_, Result<bool>> {
        ready(Ok(false)).boxed_local()
    }
}

impl<'a> Cx<'a> {
    pub(super) fn scope(self) -> &'a dyn Scope {
        self.ctes.expect("a CTE is read only within its WITH")
    }

    pub(super) async fn cte_scan(self, scan: &CteScan) -> Result<()> {
        let (cte, mut mark, mut position) = (self.scope().find(scan.id), Bookmark::default(), 0);
        let rows = cte.rows();
        let count = || rows.borrow().len();
        while position < count() || cte.extend().await? {
            self.recall(&scan.slots, rows, &mut mark, position).await?;
            position += 1;
            self.emit().await?;
        }
        Ok(())
    }

    /// Brings the first CTE into sight, and goes on with the rest and then the body. Before that come so
    /// many `layers` of [`Searches`], for those that read the CTE before it.
    pub(super) async fn with(
        self,
        generation: Slot,
        ctes: &'a [Cte],
        inputs: &'a [Node],
        layers: usize,
    ) -> Result<()> {
        if layers > 0 {
            // The statement's own `WITH` starts only once, so any search can be kept here.
            let is_outermost = self.run.root.is_some_and(
                |root| matches!(root.operator, Operator::With { generation: it, .. } if it == generation),
            );
            let searches = Searches::new(self, (!is_outermost).then_some(generation));
            return Box::pin(searches.context().with(generation, ctes, inputs, layers - 1)).await;
        }
        let Some((cte, later)) = ctes.split_first() else {
            self.run.starts.update(|starts| starts + 1);
            self.set(generation, Value::Int(self.run.starts.get()));
            return self.filter(&inputs[0], &[]).await;
        };
        let stream = Cell::new(Some(self.open(&inputs[0])));
        let scope = Materialized { outer: self, cte, stream, rows: RefCell::default() };
        let inner = Cx { ctes: Some(&scope), ..self };
        Box::pin(inner.with(generation, later, &inputs[1..], self.run.search_depth)).await?;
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
        let (mut seen, mut row, mut last, mut term) =
            (Seen::default(), vec![], Spool::default(), 0);
        while term == 0 || !last.is_empty() {
            self.run.starts.update(|starts| starts + 1);
            let scope = LastRound { outer: self, id, rows: std::mem::take(&mut last).into() };
            let cx = Cx { ctes: Some(&scope), ..self };
            let mut rows = cx.open(&inputs[term]);
            while rows.next().await? {
                row.clear();
                cx.eval_all(&combine.sources[term], &mut row).await?;
                if combine.all || seen.add(self, &row)?.1 {
                    last.push(self.run.env, &row).await?;
                    self.move_in(&combine.slots, &mut row);
                    self.emit().await?;
                }
            }
            term = 1;
        }
        Ok(())
    }
}
