//! Spells a plan's expressions for a reader.

use baton_model::HashMap;
use baton_values::{Comparison, Context, Value, quote_ident, quote_literal, to_text};

use crate::plan::*;

/// A computed slot whose expression is longer than this is shown by its number.
const MAX_SPELLED: usize = 200;

pub(super) struct Names<'a> {
    context: &'a dyn Context,
    slots: HashMap<Slot, String>,
    /// Whether columns need their tables' names.
    is_qualified: bool,
}

impl<'a> Names<'a> {
    pub fn new(context: &'a dyn Context, plan: &Plan) -> Self {
        let trees = || {
            [&plan.root]
                .into_iter()
                .chain(plan.subqueries.iter().rev().map(|subquery| &subquery.node))
        };
        let mut first_scan = None;
        let is_qualified = trees().any(|tree| {
            tree.any(&mut |node| {
                matches!(&node.operator, Operator::Scan(scan) if *first_scan.get_or_insert(scan.row.first) != scan.row.first)
            })
        });
        let mut names = Self { context, slots: HashMap::default(), is_qualified };
        trees().for_each(|tree| names.learn(tree));
        names
    }

    fn learn(&mut self, node: &Node) {
        node.inputs.iter().for_each(|input| self.learn(input));
        let spelled = |values: &[(Slot, Expr)]| {
            values.iter().map(|(slot, value)| (*slot, self.expr(value))).collect::<Vec<_>>()
        };
        let numbered = |slots: &[Slot], prefix: &str| {
            slots.iter().zip(1..).map(|(slot, at)| (*slot, format!("{prefix}column{at}"))).collect()
        };
        let named: Vec<_> = match &node.operator {
            Operator::Scan(scan) => {
                let table = quote_ident(scan.alias.as_ref().unwrap_or(&scan.row.table.name)) + ".";
                let table = if self.is_qualified { &table } else { "" };
                let names = scan
                    .row
                    .table
                    .columns
                    .iter()
                    .map(|column| format!("{table}{}", quote_ident(&column.name)));
                scan.row.all().zip(names).collect()
            }
            Operator::Extend(values) => spelled(values),
            Operator::Aggregate { keys, calls, .. } => {
                let call = |(slot, call): &(Slot, AggregateCall)| {
                    let args = if call.args.is_empty() {
                        "*".to_owned()
                    } else {
                        self.list(&call.args, ", ")
                    };
                    (*slot, format!("{}({args})", call.function.name))
                };
                calls.iter().map(call).chain(spelled(keys)).collect()
            }
            Operator::Combine(Combine { slots, sources, .. }) => {
                slots.iter().copied().zip(self.each(sources.iter().take(1).flatten())).collect()
            }
            Operator::Values { slots, .. } => numbered(slots, ""),
            Operator::CteScan(scan) => numbered(&scan.slots, &(quote_ident(&scan.name) + ".")),
            Operator::Window(window) => {
                let name = |function: &WindowFunction| match function {
                    WindowFunction::Aggregate(it) => it.name.to_owned(),
                    other => format!("{other:?}"),
                };
                let call = |(slot, call): &(Slot, WindowCall)| {
                    (
                        *slot,
                        format!(
                            "{}({}) OVER (?)",
                            name(&call.function),
                            self.list(&call.args, ", ")
                        ),
                    )
                };
                window.calls.iter().map(call).collect()
            }
            Operator::Expand { calls, .. } => {
                calls.iter().map(|(slot, call)| (*slot, call.name().to_owned())).collect()
            }
            Operator::Virtual { relation: baton_catalog::Relation::Virtual(table), slots } => slots
                .iter()
                .zip(&table.columns)
                .map(|(slot, column)| (*slot, column.name.clone()))
                .collect(),
            _ => Vec::new(),
        };
        self.slots.extend(named.into_iter().filter(|(_, name)| name.len() <= MAX_SPELLED));
    }

    pub fn slot(&self, slot: Slot) -> String {
        self.slots.get(&slot).cloned().unwrap_or_else(|| format!("#{}", slot.0))
    }

    pub fn each<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Vec<String> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    pub fn list<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>, separator: &str) -> String {
        self.each(exprs).join(separator)
    }

    pub fn sort_keys(&self, keys: &[SortKey]) -> Vec<String> {
        let key = |SortKey { expr, order }: &SortKey| {
            let suffix = match (order.descending, order.nulls_first) {
                (false, false) => "",
                (false, true) => " NULLS FIRST",
                (true, true) => " DESC",
                (true, false) => " DESC NULLS LAST",
            };
            self.expr(expr) + suffix
        };
        keys.iter().map(key).collect()
    }

    pub fn expr(&self, expr: &Expr) -> String {
        match &expr.kind {
            Kind::Const(Constant(Value::Null)) => "NULL".to_owned(),
            Kind::Const(Constant(Value::Bool(value))) => value.to_string(),
            Kind::Const(Constant(Value::Int(value))) => value.to_string(),
            Kind::Const(Constant(value)) => quote_literal(&to_text(self.context, expr.ty, value)),
            Kind::Param(at) => format!("${}", at + 1),
            Kind::Slot(slot) => self.slot(*slot),
            Kind::Subject => "value".to_owned(),
            Kind::Element => "element".to_owned(),
            Kind::Subquery(used) => format!("(SubPlan {})", used.id.0 + 1),
            Kind::Apply(op, args) => self.application(op, args),
        }
    }

    fn application(&self, op: &Op, args: &[Expr]) -> String {
        let call = |name: &str| format!("{name}({})", self.list(args, ", "));
        let infix = |name: &str| format!("({})", self.list(args, &format!(" {name} ")));
        let arg = |at: usize| self.expr(&args[at]);
        match op {
            Op::Cast(cast) => format!("({})::{}", arg(0), cast.to),
            Op::Read(to) => format!("({})::{}", arg(0), to.ty),
            Op::Fit(..) | Op::Constrain(_) => arg(0),
            Op::Call(function)
                if args.len() == 2 && !function.name.starts_with(char::is_alphabetic) =>
            {
                infix(function.name)
            }
            Op::Call(function) => call(function.name),
            Op::Session(function) => call(function.name),
            Op::Routine(routine) => call(&quote_ident(&routine.routine.name)),
            Op::NextValue(sequence, _) => format!("nextval({sequence})"),
            Op::Compare(comparison) => infix(match comparison {
                Comparison::Eq => "=",
                Comparison::Ne => "<>",
                Comparison::Lt => "<",
                Comparison::Le => "<=",
                Comparison::Gt => ">",
                Comparison::Ge => ">=",
            }),
            Op::And => infix("AND"),
            Op::Or => infix("OR"),
            Op::Not => format!("(NOT {})", arg(0)),
            Op::IsNull | Op::FieldsNull(true) => format!("({} IS NULL)", arg(0)),
            Op::FieldsNull(false) => format!("({} IS NOT NULL)", arg(0)),
            Op::Is(truth) => format!("({} IS {})", arg(0), if *truth { "TRUE" } else { "FALSE" }),
            Op::InSet { .. } => format!("({} = ANY ({}))", arg(0), arg(1)),
            Op::Quantified { all } => {
                let quantified = format!("{} ({}))", if *all { "ALL" } else { "ANY" }, arg(1));
                match arg(2).strip_prefix("(value ").and_then(|test| test.strip_suffix(" element)"))
                {
                    Some(operator) => format!("({} {operator} {quantified}", arg(0)),
                    None => format!("({} FOR {} AND {quantified}", arg(2), arg(0)),
                }
            }
            Op::With => format!("({} FOR {})", arg(1), arg(0)),
            Op::Array => format!("ARRAY[{}]", self.list(args, ", ")),
            Op::Field(at) => format!("({}).f{}", arg(0), at + 1),
            Op::FieldOfEach(at) => format!("({})[:].f{}", arg(0), at + 1),
            Op::Subscript => format!("{}[{}]", arg(0), arg(1)),
            Op::Slice { .. } => call("SLICE"),
            Op::FixedSet(_) => self.expr(&args[0]),
            Op::Row(_) | Op::WholeRow(_) => call("ROW"),
            Op::Serial => call("row_number"),
            Op::Case => call("CASE"),
            Op::Coalesce => call("COALESCE"),
            Op::Greatest => call("GREATEST"),
            Op::Least => call("LEAST"),
        }
    }
}
