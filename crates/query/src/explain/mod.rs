//! EXPLAIN, in the layout of PostgreSQL's text format. It shows no costs, as there are no
//! statistics behind them.

mod names;

use std::cell::RefCell;
use std::time::Duration;

use baton_model::HashMap;
use baton_syntax::Explain;
use baton_values::{Context, NO_TYPMOD, Type, quote_ident};

use crate::Column;
use crate::plan::*;
use names::Names;

/// The one column of the result.
pub(crate) fn column() -> Column {
    Column {
        name: "QUERY PLAN".into(),
        ty: Type::Text,
        typmod: NO_TYPMOD,
        domain: None,
        origin: None,
    }
}

/// What one operator did, over all the times that it was started.
#[derive(Clone, Copy, Default)]
pub(crate) struct Measured {
    pub rows: u64,
    pub loops: u64,
    pub time: Duration,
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

pub(crate) fn describe(
    context: &dyn Context,
    plan: &Plan,
    options: Explain,
    measurements: Option<&Measurements>,
    totals: Option<Totals>,
) -> Vec<String> {
    let mut printer =
        Printer { names: Names::new(context, plan), options, measurements, lines: Vec::new() };
    printer.node(&plan.root, None);
    for (at, subquery) in plan.subqueries.iter().enumerate() {
        if !subquery.node.is_single() && !plan.joined.contains(&SubqueryId(at)) {
            printer.lines.push(format!("  SubPlan {}", at + 1));
            printer.node(&subquery.node, Some(4));
        }
    }
    if let Some(Totals { time, pauses, paused, counters }) = totals.filter(|_| options.summary) {
        printer.lines.extend(counters.iter().map(|(name, count)| format!("{name}: {count}")));
        printer.lines.push(format!("Waits: {pauses}, {:.3} ms", paused.as_secs_f64() * 1e3));
        printer.lines.push(format!("Execution Time: {:.3} ms", time.as_secs_f64() * 1e3));
    }
    printer.lines
}

struct Printer<'a> {
    names: Names<'a>,
    options: Explain,
    measurements: Option<&'a Measurements>,
    lines: Vec<String>,
}

impl Printer<'_> {
    /// `indent` is where the node's arrow goes. The root has none.
    fn node(&mut self, top: &Node, indent: Option<usize>) {
        // Filters and computed values are shown with the operator that they follow.
        let (mut node, mut filters, mut is_direct) = (top, Vec::new(), false);
        while let Operator::Filter(_) | Operator::Extend(_) | Operator::Derived(_) = &node.operator
        {
            if let Operator::Filter(conditions) = &node.operator {
                filters.splice(0..0, conditions);
            }
            node = &node.inputs[0];
        }
        let (title, mut details) = self.heading(node);
        details.push(("Filter", self.names.list(filters, " AND ")));
        let arrow = indent.map_or(String::new(), |indent| format!("{:indent$}->  ", ""));
        self.lines.push(format!("{arrow}{title}{}", self.actual(top)));
        let inner = arrow.len() + 2;
        for (label, text) in details.into_iter().filter(|(_, text)| !text.is_empty()) {
            self.lines.push(format!("{:inner$}{label}: {text}", ""));
        }
        let mut inputs = &node.inputs[..];
        match &node.operator {
            Operator::Lock(_) => inputs = &inputs[..1],
            Operator::Change(change) => (inputs, is_direct) = (&inputs[..1], change.by_key),
            Operator::Expand { .. } if inputs[0].is_single() => inputs = &[],
            Operator::With { ctes, .. } => {
                for (cte, query) in ctes.iter().zip(inputs) {
                    self.lines.push(format!("{:inner$}CTE {}", "", quote_ident(&cte.name)));
                    self.node(query, Some(inner + 2));
                }
                inputs = &inputs[ctes.len()..];
            }
            _ => {}
        }
        // A change by key does its scan's work itself.
        let measurements = self.measurements.take_if(|_| is_direct);
        inputs.iter().for_each(|input| self.node(input, Some(inner)));
        self.measurements = self.measurements.or(measurements);
    }

    fn actual(&self, node: &Node) -> String {
        match self.measurements.map(|all| all.update(node, |measured| *measured)) {
            None => String::new(),
            Some(Measured { loops: 0, .. }) => " (never executed)".to_owned(),
            Some(Measured { rows, loops, time }) => {
                let time = format!("time={:.3} ", time.as_secs_f64() * 1e3 / loops as f64);
                let time = if self.options.timing { &time } else { "" };
                format!(" (actual {time}rows={} loops={loops})", (rows + loops / 2) / loops)
            }
        }
    }

    fn heading(&self, node: &Node) -> (String, Vec<(&'static str, String)>) {
        let names = &self.names;
        let on =
            |verb: &str, row: &TableSlots| format!("{verb} on {}", quote_ident(&row.table.name));
        let mut details = Vec::new();
        let title = match &node.operator {
            Operator::Current(_)
            | Operator::Filter(_)
            | Operator::Extend(_)
            | Operator::Derived(_) => "Result".to_owned(),
            Operator::Materialize(_) => "Materialize".to_owned(),
            Operator::Scan(scan) => {
                let alias = scan
                    .alias
                    .as_ref()
                    .map_or(String::new(), |alias| format!(" {}", quote_ident(alias)));
                let method = scan.path.as_ref().map_or("Seq Scan".to_owned(), |path| {
                    details.push(("Index Cond", names.list(&path.conditions, " AND ")));
                    let index = quote_ident(&scan.row.table.indexes[path.index].name);
                    format!(
                        "Index Scan{} using {index}",
                        if path.backward { " Backward" } else { "" }
                    )
                });
                on(&method, &scan.row) + &alias
            }
            Operator::Virtual { relation, .. } => {
                format!("Catalog Scan on {}", quote_ident(&relation.name))
            }
            Operator::Race(_) => "Index Race".to_owned(),
            Operator::AutoIndex(conditions) => {
                details.push(("Hash Cond", names.list(conditions, " AND ")));
                "Automatic Index".to_owned()
            }
            Operator::Values { .. } => "Values Scan".to_owned(),
            Operator::Expand { calls, .. } if node.inputs[0].is_single() => {
                format!("Function Scan on {}", calls[0].1.name())
            }
            Operator::Expand { .. } => "ProjectSet".to_owned(),
            Operator::Join(Join { kind, conditions, hash_keys }) => {
                let pairs = hash_keys.iter().flat_map(|[left, right]| left.iter().zip(right));
                let pairs = pairs
                    .map(|(left, right)| format!("({} = {})", names.expr(left), names.expr(right)));
                details.push(("Hash Cond", pairs.collect::<Vec<_>>().join(" AND ")));
                details.push(("Join Filter", names.list(conditions, " AND ")));
                let method = if node.inputs.len() > 2 { "Adaptive" } else { "Hash" };
                match (hash_keys, kind) {
                    (None, JoinKind::Inner) => "Nested Loop".to_owned(),
                    (None, _) => format!("Nested Loop {kind:?} Join"),
                    (Some(_), JoinKind::Inner) => format!("{method} Join"),
                    (Some(_), _) => format!("{method} {kind:?} Join"),
                }
            }
            Operator::Aggregate { keys, sorted, .. } => {
                details.push(("Group Key", names.list(keys.iter().map(|(_, key)| key), ", ")));
                let method = if keys.is_empty() {
                    ""
                } else if *sorted {
                    "Group"
                } else {
                    "Hash"
                };
                format!("{method}Aggregate")
            }
            Operator::Window(window) => {
                details.push(("Partition Key", names.list(&window.partition, ", ")));
                details.push(("Sort Key", names.sort_keys(&window.order)));
                "WindowAgg".to_owned()
            }
            Operator::Sort(keys) => {
                details.push(("Sort Key", names.sort_keys(keys)));
                "Sort".to_owned()
            }
            Operator::Distinct { .. } => "Unique".to_owned(),
            Operator::Limit(_) => "Limit".to_owned(),
            Operator::Combine(Combine { kind: CombineKind::Union, all: true, .. }) => {
                "Append".to_owned()
            }
            Operator::Combine(Combine { kind: CombineKind::Recursive(_), .. }) => {
                "Recursive Union".to_owned()
            }
            Operator::Combine(Combine { kind, all, .. }) => {
                format!("{kind:?}{}", if *all { " All" } else { "" })
            }
            Operator::With { .. } => "With".to_owned(),
            Operator::CteScan(scan) => format!("CTE Scan on {}", quote_ident(&scan.name)),
            Operator::Lock(_) => "LockRows".to_owned(),
            Operator::Insert(insert) => {
                let resolution = |on: &OnConflict| {
                    if on.update.is_some() { "UPDATE" } else { "NOTHING" }.to_owned()
                };
                details.extend(
                    insert.on_conflict.iter().map(|on| ("Conflict Resolution", resolution(on))),
                );
                on("Insert", &insert.rules.row)
            }
            Operator::Change(change) => {
                let verb = if change.assignments.is_some() { "Update" } else { "Delete" };
                on(verb, &change.old) + if change.by_key { " by key" } else { "" }
            }
        };
        (title, details)
    }
}
