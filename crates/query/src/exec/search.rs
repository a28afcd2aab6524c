//! Reads a locking or volatile subquery only as far as a search needs it. See `planner::lazy`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ptr;
use std::rc::Rc;

use baton_spill::{Bookmark, Spool};
use baton_values::{Result, Value};
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use super::Cx;
use super::cte::{CteRows, Scope};
use super::eval::is_in_set;
use super::relay::Stream;
use crate::plan::{CteId, Expr, Kind, Materialize, Node, Op, Slot};

/// Keeps the inputs of lazy `Materialize` nodes suspended between their readers. It must outlast the
/// runs for which their rows hold, and have the `WITH` queries in sight that they read.
///
/// An input can't borrow what keeps it. So these come in layers, and each leaves the searches within its
/// inputs to the next.
pub(super) struct Searches<'a> {
    outer: Cx<'a>,
    /// The generation of the `WITH` that it ends with. It then keeps only the inputs which read that.
    within: Option<Slot>,
    begun: RefCell<BTreeMap<Slot, Rc<Begun<'a>>>>,
}

struct Begun<'a> {
    /// The value of `Materialize::run` for which the rows hold.
    run: Value,
    slots: Vec<Slot>,
    rows: RefCell<Spool>,
    /// Taken out while it runs.
    rest: Cell<Option<Stream<'a>>>,
}

impl<'a> Searches<'a> {
    pub fn new(outer: Cx<'a>, within: Option<Slot>) -> Self {
        Self { outer, within, begun: RefCell::default() }
    }

    pub fn context(&self) -> Cx<'_> {
        Cx { ctes: Some(self), ..self.outer }
    }

    /// The same node, for as long as the plan lasts.
    fn in_plan(&self, wanted: &Node) -> &'a Node {
        let run = self.outer.run;
        let mut nodes = Vec::from_iter(run.subqueries.iter().map(|it| &it.node).chain(run.root));
        loop {
            let node = nodes.pop().expect("the node is in the plan");
            if ptr::eq(node, wanted) {
                return node;
            }
            nodes.extend(&node.inputs);
        }
    }

    fn begin(&self, input: &Node, run: Value) -> Begun<'a> {
        let input = self.in_plan(input);
        let rest = self.outer.open(input);
        Begun { run, slots: input.row_slots(), rows: RefCell::default(), rest: Some(rest).into() }
    }

    async fn emit_rows(&self, materialize: &Materialize, input: &Node) -> Result<()> {
        let cx = self.outer;
        let run = materialize.run.as_ref().map_or(Ok(Value::Null), |run| cx.eval_now(run))?;
        let earlier = self.begun.borrow().get(&materialize.id).filter(|it| it.run == run).cloned();
        let begun = earlier.unwrap_or_else(|| {
            let begun = Rc::new(self.begin(input, run));
            self.begun.borrow_mut().insert(materialize.id, begun.clone());
            begun
        });
        let (mut mark, mut position) = (Bookmark::default(), 0);
        let count = || begun.rows.borrow().len();
        while position < count() || begun.extend(cx).await? {
            cx.recall(&begun.slots, &begun.rows, &mut mark, position).await?;
            position += 1;
            cx.emit().await?;
        }
        Ok(())
    }
}

impl Begun<'_> {
    /// Adds a row, if there is another.
    async fn extend(&self, cx: Cx<'_>) -> Result<bool> {
        let mut rest = self.rest.take().expect("a subquery doesn't read itself");
        let has_row = rest.next().await?;
        self.rest.set(Some(rest));
        if has_row {
            let mut row = Vec::new();
            cx.save(&self.slots, &mut row);
            let keeping = self.rows.borrow_mut().push(cx.run.env, &row);
            keeping.await?;
        }
        Ok(has_row)
    }
}

impl Scope for Searches<'_> {
    fn find(&self, id: CteId) -> &dyn CteRows {
        self.outer.scope().find(id)
    }

    fn read_lazily<'s>(
        &'s self,
        materialize: &'s Materialize,
        input: &'s Node,
    ) -> Option<LocalBoxFuture<'s, Result<()>>> {
        if self.within.is_some_and(|generation| !materialize.reads.contains(&generation)) {
            return self.outer.ctes?.read_lazily(materialize, input);
        }
        Some(self.emit_rows(materialize, input).boxed_local())
    }
}

impl Cx<'_> {
    /// Computes an `ANY`, an `ALL` or an `IN` for this value, and reads no row past the one that decides.
    pub(super) async fn compare_until_decided(
        self,
        (comparison, value): (&Expr, &Value),
        mut rows: Stream<'_>,
        output: &Expr,
    ) -> Result<Value> {
        let Kind::Apply(op, args) = &comparison.kind else { unreachable!("it is a comparison") };
        let subject = Expr::constant(value.clone(), args[0].ty);
        let test = args.get(2).map(|test| Expr::test(Op::With, [subject, test.clone()]));
        let decisive = *op != Op::Quantified { all: true };
        let mut result = Value::Bool(!decisive);
        while rows.next().await? {
            let element = self.eval(output).await?;
            let outcome = match &test {
                Some(test) => self.eval_in(test, None, &element).await?,
                None => is_in_set(value, &[element], *op == Op::InSet { rows: true }),
            };
            match outcome {
                Value::Bool(holds) if holds != decisive => {}
                Value::Null => result = Value::Null,
                decided => return Ok(decided),
            }
        }
        Ok(result)
    }
}
