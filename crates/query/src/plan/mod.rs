//! The tree that the binder builds, the planner rewrites and the executor runs.
//!
//! Rows are not passed from operator to operator. Every column and computed value of a statement
//! has its own [`Slot`] in one frame, and an operator emits a row by leaving it in its slots. So a
//! condition can move anywhere without being renumbered, and a correlated subquery or the inner
//! side of a nested loop just reads the slots of the row around it.

mod addition;
mod catalog;
mod collation;
mod expr;
mod node;
mod read;
mod write;

use std::sync::Arc;

use baton_catalog::Routine;

pub(crate) use addition::stays_in_its_row;
pub use addition::{Additive, is_plain, is_session_fact};
pub use catalog::Lookup;
pub use collation::Collated;
pub use expr::*;
pub use node::*;
pub use read::*;
pub use write::*;

/// A whole statement.
#[derive(Clone, Debug)]
pub struct Plan {
    pub root: Node,
    /// Computed for each row that `root` emits.
    pub outputs: Vec<Expr>,
    /// A subquery comes before those that contain it.
    pub subqueries: Vec<Subquery>,
    /// The computed columns of the subqueries in `FROM` that PostgreSQL merges into their queries.
    pub merged: Vec<Slot>,
    /// The subqueries that the planner has made joins of. Only a re-check still runs them.
    pub joined: Vec<SubqueryId>,
    /// Slots that a re-check reads, each with the one that keeps its value from before the wait.
    pub earlier: Vec<(Slot, Slot)>,
    pub slots: usize,
    /// How many [`Op::FixedSet`]s there are.
    pub sets: usize,
    /// How deeply lazy [`Materialize`] nodes lie within each other.
    pub search_depth: usize,
}

impl Plan {
    /// Whether `test` holds for any operator.
    pub fn has(&self, mut test: impl FnMut(&Operator) -> bool) -> bool {
        let mut trees = self.subqueries.iter().map(|subquery| &subquery.node).chain([&self.root]);
        trees.any(|tree| tree.any(&mut |node| test(&node.operator)))
    }

    pub fn each_operator(&mut self, visit: &mut dyn FnMut(&mut Operator)) {
        let mut nodes =
            Vec::from_iter(self.subqueries.iter_mut().map(|subquery| &mut subquery.node));
        nodes.push(&mut self.root);
        while let Some(Node { operator, inputs, .. }) = nodes.pop() {
            visit(operator);
            nodes.extend(inputs);
        }
    }

    /// Visits every expression, apart from the rules of the tables that are written.
    pub fn each_expr(&mut self, visit: &mut dyn FnMut(&mut Expr)) {
        self.root.each_expr(visit);
        self.outputs.iter_mut().for_each(&mut *visit);
        for subquery in &mut self.subqueries {
            subquery.node.each_expr(visit);
            visit(&mut subquery.output);
        }
    }

    /// The users' routines that its expressions call, those of the tables' rules included.
    pub fn routines(&mut self) -> Vec<Arc<Routine>> {
        let mut found = Vec::new();
        self.each_part(|part| found.extend(part.as_routine().map(|call| call.routine.clone())));
        found
    }

    /// Those of its [routines](Self::routines) that its role needs the right to execute.
    pub fn routines_of_role(&mut self) -> Vec<Arc<Routine>> {
        let mut found = Vec::new();
        let mut note = |expr: &Expr| {
            expr.any(&mut |part| {
                found.extend(part.as_routine().map(|call| call.routine.clone()));
                false
            })
        };
        self.has(|operator| {
            let only_updates = matches!(operator, Operator::Change(_));
            operator
                .rules()
                .into_iter()
                .flat_map(|it| it.exprs_of_role(only_updates))
                .any(&mut note)
        });
        self.each_expr(&mut |expr| _ = note(expr));
        found
    }

    /// The first few, in an order that their values don't change.
    pub fn constants(&mut self) -> Vec<baton_values::Value> {
        const MOST: usize = 32;
        let mut found = Vec::new();
        self.each_expr(&mut |expr| {
            expr.any(&mut |part| {
                found.extend(part.as_constant().filter(|_| found.len() < MOST).cloned());
                found.len() == MOST
            });
        });
        found
    }

    /// Whether it calls `pg_notify`, which gives its transaction something to store.
    pub fn notifies(&mut self) -> bool {
        let mut found = false;
        self.each_part(|part| {
            found |= matches!(part.kind, Kind::Apply(Op::Session(it), _) if it.name == "pg_notify")
        });
        found
    }

    /// Whether it calls a built-in function that may change something, such as a sequence or a lock.
    pub fn acts_on_session(&mut self) -> bool {
        let mut found = false;
        self.each_part(|part| {
            found |= match part.kind {
                Kind::Apply(Op::Session(it), _) => {
                    it.volatility == baton_values::Volatility::Volatile
                }
                Kind::Apply(Op::NextValue(..), _) => true,
                _ => false,
            }
        });
        found
    }

    /// Visits every part of every expression, those of its tables' rules included.
    fn each_part(&mut self, mut visit: impl FnMut(&Expr)) {
        let mut note = |expr: &Expr| {
            expr.any(&mut |part| {
                visit(part);
                false
            })
        };
        self.has(|operator| operator.rules().into_iter().flat_map(Rules::exprs).any(&mut note));
        self.each_expr(&mut |expr| _ = note(expr));
    }

    /// See [`Expr::names_relations`].
    pub fn names_relations(&mut self) -> bool {
        let mut found = self.has(|operator| operator.rules().is_some_and(Rules::names_relations));
        self.each_expr(&mut |expr| found |= expr.names_relations());
        found
    }
}

#[derive(Clone, Debug)]
pub struct Subquery {
    pub kind: SubqueryKind,
    pub node: Node,
    pub output: Expr,
    /// It is a plain `EXISTS`, or the right side of an `IN` or an `ANY`. The first pass narrows that
    /// to those written as a whole condition, which are all that PostgreSQL may make joins of.
    pub may_join: bool,
    /// See [`Expr::calls_volatile`].
    pub calls_volatile: bool,
}

/// How a subquery's rows become one value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubqueryKind {
    Scalar,
    Exists,
    Array,
    /// The second argument of [`Op::InSet`].
    Set {
        rows: bool,
    },
}
