//! The plans of a body's SQL, which are made when each piece first runs.
//!
//! Sessions share the plans of a [`Compiled`] body. A machine checks each against the catalog once in
//! an epoch, and from then on uses it with no lock and no count of references.

use std::sync::Arc;

use baton_query::Formula;
use baton_syntax::Query;
use baton_values::{Result, Type};
use parking_lot::Mutex;

use super::Machine;
use crate::layout::Layout;
use crate::program::{PieceId, Slot};
use crate::scope::InSight;
use crate::{Host, Planned, Program};

/// A program, with the last plan that any session made of each of its pieces.
pub struct Compiled<P> {
    pub(crate) program: Arc<Program>,
    plans: Vec<Mutex<Option<Arc<Bound<P>>>>>,
}

/// A plan, with what a machine needs to know of it.
pub(super) struct Bound<P> {
    pub plan: Arc<P>,
    /// Present if the piece is one expression that never waits.
    pub formula: Option<Formula>,
    /// See [`Formula::as_append`].
    pub append: Option<(Slot, Formula)>,
    pub layout: Option<Arc<Layout>>,
    /// The `record` variables that it reads, and the fields that each had.
    records: Vec<(Slot, Option<Arc<Layout>>)>,
}

pub(super) struct Checked<P> {
    epoch: u64,
    bound: Arc<Bound<P>>,
}

impl<P> Compiled<P> {
    pub fn new(program: Program) -> Self {
        let plans = program.pieces.iter().map(|_| Mutex::default()).collect();
        Self { program: Arc::new(program), plans }
    }
}

impl<P: Planned> Bound<P> {
    fn new(plan: Arc<P>, layouts: &[Option<Arc<Layout>>]) -> Self {
        let prepared = plan.prepared();
        let formula = prepared.formula();
        let records =
            prepared.parameters().iter().enumerate().filter(|(_, ty)| **ty == Type::Record);
        Self {
            append: formula.as_ref().and_then(Formula::as_append),
            formula,
            layout: prepared.columns().map(Layout::of_columns),
            records: records.map(|(slot, _)| (slot, layouts[slot].clone())).collect(),
            plan,
        }
    }

    #[inline]
    fn suits(&self, layouts: &[Option<Arc<Layout>>]) -> bool {
        self.records.iter().all(|(slot, layout)| match (&layouts[*slot], layout) {
            (Some(now), Some(then)) => Arc::ptr_eq(now, then) || now.has_fields_of(then),
            (now, then) => now.is_none() && then.is_none(),
        })
    }
}

impl<H: Host> Machine<H> {
    #[inline]
    pub(super) fn checked(&self, piece: PieceId) -> Option<&Arc<Bound<H::Plan>>> {
        let Checked { epoch, bound } = self.plans[piece.0].as_ref()?;
        (*epoch == self.epoch && bound.suits(&self.layouts)).then_some(bound)
    }

    /// The plan by which the piece last ran, which may no longer hold.
    pub(super) fn last_bound(&self, piece: PieceId) -> Option<&Arc<Bound<H::Plan>>> {
        Some(&self.plans[piece.0].as_ref()?.bound)
    }

    pub(super) fn in_sight<'a>(&'a self, program: &'a Program, piece: PieceId) -> InSight<'a> {
        let scope = program.pieces[piece.0].scope;
        InSight { program, scope, values: &self.values, layouts: &self.layouts }
    }

    /// A plan of the piece that holds now, with its locks taken.
    pub(super) async fn bind(
        &mut self,
        host: &H,
        program: &Program,
        (piece, query): (PieceId, &Query),
    ) -> Result<Arc<Bound<H::Plan>>> {
        if let Some(bound) = self.checked(piece).filter(|it| host.suits(&it.plan)) {
            return Ok(bound.clone());
        }
        let shared = self.compiled.plans[piece.0].lock().clone();
        let bound = match shared {
            Some(bound) if bound.suits(&self.layouts) && host.holds(&bound.plan).await? => bound,
            _ => {
                let plan = Box::pin(host.plan(query, &self.in_sight(program, piece))).await?;
                let bound = Arc::new(Bound::new(plan, &self.layouts));
                *self.compiled.plans[piece.0].lock() =
                    bound.plan.is_shareable().then(|| bound.clone());
                bound
            }
        };
        self.require_whole_for(bound.plan.prepared())?;
        self.plans[piece.0] = Some(Checked { epoch: self.epoch, bound: bound.clone() });
        Ok(bound)
    }
}
