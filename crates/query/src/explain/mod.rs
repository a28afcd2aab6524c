//! EXPLAIN. A plan becomes a tree of [`Step`]s, which is laid out as PostgreSQL's text or its JSON.

mod json;
mod names;
mod step;
mod text;

use std::cell::RefCell;
use std::time::Duration;

use baton_model::HashMap;
use baton_syntax::Explain;
use baton_values::{Context, NO_TYPMOD, Type, quote_ident};

use crate::Column;
use crate::plan::*;
use names::Names;
use step::{Detail, Role, Step};

impl Column {
    /// The one column of an `EXPLAIN`.
    pub fn of_plan(options: Explain) -> Self {
        let ty = if options.json { Type::Json } else { Type::Text };
        Self { name: "QUERY PLAN".into(), ty, typmod: NO_TYPMOD, domain: None, origin: None }
    }
}

/// What one operator did, over all the times that it was started.
#[derive(Clone, Copy, Default)]
pub(crate) struct Measured {
    pub rows: u64,
    pub loops: u64,
    pub time: Duration,
}

impl Measured {
    fn rows_per_loop(&self) -> u64 {
        (self.rows + self.loops / 2) / self.loops.max(1)
    }

    fn milliseconds_per_loop(&self) -> f64 {
        milliseconds(self.time.div_f64(self.loops.max(1) as f64))
    }
}

fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

/// Keyed by the address of the node.
#[derive(Default)]
pub(crate) struct Measurements(RefCell<HashMap<usize, Measured>>);

impl Measurements {
    pub fn update<T>(&self, node: &Node, update: impl FnOnce(&mut Measured) -> T) -> T {
        update(self.0.borrow_mut().entry(std::ptr::from_ref(node).addr()).or_default())
    }
}

pub(crate) struct Totals {
    pub time: Duration,
    /// How often it waited for a tick, a block, a lock or its turn, and for how long in all.
    pub pauses: u64,
    pub paused: Duration,
    pub counters: Vec<(&'static str, u64)>,
}

/// The rows of the result.
pub(crate) fn describe(
    context: &dyn Context,
    plan: &Plan,
    options: Explain,
    measurements: Option<&Measurements>,
    totals: Option<Totals>,
) -> Vec<String> {
    let walk = Walk { names: &Names::new(context, plan), options, measurements };
    let mut root = walk.step(&plan.root);
    root.output = options.verbose.then(|| walk.names.each(&plan.outputs));
    for (at, subquery) in plan.subqueries.iter().enumerate() {
        if !subquery.node.is_single() && !plan.joined.contains(&SubqueryId(at)) {
            let role = Role::Subplan(format!("SubPlan {}", at + 1));
            root.inputs.push((role, walk.step(&subquery.node)));
        }
    }
    let totals = totals.filter(|_| options.summary);
    match options.json {
        true => vec![json::document(&root, options, totals)],
        false => text::lines(&root, options, totals),
    }
}

#[derive(Clone, Copy)]
struct Walk<'a> {
    names: &'a Names<'a>,
    options: Explain,
    measurements: Option<&'a Measurements>,
}

impl Walk<'_> {
    fn step(mut self, top: &Node) -> Step {
        // Filters and computed values are shown with the operator that they follow.
        let (mut node, mut filters) = (top, Vec::new());
        while let Operator::Filter(_) | Operator::Extend(_) | Operator::Derived(_) = &node.operator
        {
            if let Operator::Filter(conditions) = &node.operator {
                filters.splice(0..0, conditions);
            }
            node = &node.inputs[0];
        }
        let mut step = Step::of(node, self.names);
        step.note("Filter", Detail::Text(self.names.list(filters, " AND ")));
        let output = || top.row_slots().into_iter().map(|slot| self.names.slot(slot)).collect();
        step.output = self.options.verbose.then(output);
        step.expected = top.expected.filter(|_| self.options.costs);
        step.measured = self.measurements.map(|all| all.update(top, |measured| *measured));
        let (mut inputs, mut ctes) = (&node.inputs[..], &[][..]);
        match &node.operator {
            Operator::Lock(_) => inputs = &inputs[..1],
            Operator::Change(change) => {
                // A change by key does its scan's work itself.
                self.measurements.take_if(|_| change.by_key);
                inputs = &inputs[..1];
            }
            Operator::Expand { .. } if inputs[0].is_single() => inputs = &[],
            Operator::With { ctes: own, .. } => ctes = own,
            _ => {}
        }
        for (at, input) in inputs.iter().enumerate() {
            let role = match (ctes.get(at), &node.operator) {
                (Some(cte), _) => Role::Subplan(format!("CTE {}", quote_ident(&cte.name))),
                (_, Operator::Combine(_) | Operator::Race(_)) => Role::Member,
                (_, Operator::Join(_)) if at > 0 => Role::Inner,
                _ => Role::Outer,
            };
            step.inputs.push((role, crate::with_stack(|| self.step(input))));
        }
        step
    }
}
