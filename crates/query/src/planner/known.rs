//! What the planner knows beyond the schema: statistics, and the values of one run's parameters.
//!
//! The planner never sees a parameter's value. It asks a [`Question`], and the answer is noted. So a
//! plan is right, and as good, for every run whose values give the same answers.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;

use baton_catalog::TableStatistics;
use baton_values::{Context, Value, Volatility};

use super::share::{Measured, Test};
use super::{fold, implies};
use crate::exec::Inputs;
use crate::plan::*;

/// Estimates of up to this many rows get the same plan, and so do those within a power of four.
const FEW_ROWS: f64 = 256.0;

#[derive(Default)]
pub(crate) struct Known<'a> {
    /// `None` for a plan that must serve any values.
    pub values: Option<Values<'a>>,
    /// By the first slot of each scan.
    pub tables: BTreeMap<Slot, Size>,
    /// How many blocks the node's cache holds.
    pub cache_blocks: f64,
    /// Whether each node needs an estimate.
    pub is_explained: bool,
    pub assumptions: RefCell<Vec<Assumption>>,
    /// How often each slot is read.
    pub reads: OnceCell<Vec<usize>>,
}

/// Those of one run.
#[derive(Clone, Copy)]
pub(crate) struct Values<'a> {
    pub context: &'a dyn Context,
    pub parameters: &'a [Value],
}

pub(crate) enum Size {
    Sampled(TableSlots, Arc<TableStatistics>),
    /// It has at most about so many rows. Its own indexes are still preferred, since it may grow quickly.
    Small(f64),
}

#[derive(Debug)]
pub(crate) struct Assumption {
    question: Question,
    answer: Option<u32>,
}

/// Its expressions are [fixed](Expr::is_fixed), or are conditions with such parts.
#[derive(Debug, PartialEq)]
pub(super) enum Question {
    Truth(Expr),
    /// Whether these conditions imply a predicate.
    Implication(Vec<Expr>, Expr),
    /// What share of a table's rows passes a test.
    Share(Measured, Test),
}

impl Values<'_> {
    /// `None` if it fails. That is left to the run, which may never get there.
    pub(super) fn compute(self, fixed: &Expr) -> Option<Value> {
        Inputs::of_parameters(self.context, self.parameters).eval_now(fixed).ok()
    }

    fn write_in(self, expr: &mut Expr) {
        match expr.kind {
            Kind::Param(at) => expr.kind = Kind::Const(Constant(self.parameters[at].clone())),
            _ => expr.args_mut().iter_mut().for_each(|arg| self.write_in(arg)),
        }
    }
}

impl Question {
    /// A share, or else 1 for true and 0 for false.
    fn answer(&self, values: Values) -> Option<f64> {
        let truth = match self {
            Question::Truth(expr) => values.compute(expr).filter(|it| !it.is_null())?.is_true(),
            Question::Implication(conditions, predicate) => {
                let mut conditions = conditions.clone();
                for condition in &mut conditions {
                    values.write_in(condition);
                    fold(values.context, condition).ok()?;
                }
                implies(&conditions, predicate)
            }
            Question::Share(column, test) => return test.share(column.statistics(), values),
        };
        Some(f64::from(u8::from(truth)))
    }

    /// What an answer has in common with those that call for the same plan.
    fn class(&self, answer: Option<f64>) -> Option<u32> {
        answer.map(|answer| match self {
            Question::Share(column, _) => (answer * column.rows()).max(FEW_ROWS).log2() as u32 / 2,
            _ => answer as u32,
        })
    }
}

impl Assumption {
    pub fn holds(&self, values: Values) -> bool {
        self.question.class(self.question.answer(values)) == self.answer
    }
}

fn has_parameter(expr: &Expr) -> bool {
    expr.any(&mut |part| matches!(part.kind, Kind::Param(_)))
}

/// Whether it needs the parameters, and nothing that could change during the run.
fn follows_from_parameters(expr: &Expr) -> bool {
    has_parameter(expr) && expr.is_fixed() && expr.volatility() == Volatility::Immutable
}

impl Known<'_> {
    pub(super) fn ask(&self, question: Question) -> Option<f64> {
        let (answer, all) = (self.values.and_then(|it| question.answer(it)), &self.assumptions);
        if !all.borrow().iter().any(|known| known.question == question) {
            all.borrow_mut().push(Assumption { answer: question.class(answer), question });
        }
        answer
    }

    /// The value of a condition that the parameters decide, unless that is NULL.
    pub(super) fn truth(&self, condition: &Expr) -> Option<bool> {
        let question =
            follows_from_parameters(condition).then(|| Question::Truth(condition.clone()));
        self.ask(question?).map(|answer| answer > 0.0)
    }

    /// Whether every row that passes all of `conditions` passes a partial index's `predicate`.
    pub(super) fn implies(&self, conditions: &[Expr], predicate: &Expr) -> bool {
        let may_help = |condition: &&Expr| {
            has_parameter(condition)
                && condition.volatility() == Volatility::Immutable
                && condition.reads(|slot| predicate.reads(|other| other == slot))
        };
        implies(conditions, predicate) || {
            let helpful = Vec::from_iter(conditions.iter().filter(may_help).cloned());
            !helpful.is_empty()
                && self.ask(Question::Implication(helpful, predicate.clone())) == Some(1.0)
        }
    }

    /// Makes constants of the switches in a condition such as `$1 IS NULL OR id = $1`, or
    /// `id = coalesce($1, id)`, so that folding leaves what an index can serve.
    pub(super) fn settle_switches(&self, condition: &mut Expr) {
        let Kind::Apply(op, args) = &mut condition.kind else { return };
        match op {
            Op::Or | Op::Case => {
                let step = if *op == Op::Or { 1 } else { 2 };
                for switch in args.chunks_exact_mut(step).map(|branch| &mut branch[0]) {
                    if let Some(truth) = self.truth(switch) {
                        switch.kind = Kind::Const(Constant(truth.into()));
                    }
                }
            }
            Op::Coalesce if !args.iter().all(Expr::is_fixed) => {
                let is_null = Expr::test(Op::IsNull, [args[0].clone()]);
                if self.truth(&is_null) == Some(false) {
                    args.truncate(1);
                }
            }
            Op::And | Op::Compare(_) => {}
            _ => return,
        }
        let varying = args.iter_mut().filter(|arg| !arg.is_fixed());
        varying.for_each(|arg| crate::with_stack(|| self.settle_switches(arg)));
    }
}
