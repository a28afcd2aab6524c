//! Turns a syntax tree into a plan: resolves names, infers types and checks SQL's rules.
//!
//! The binder is synchronous. When a look-up in the catalog has to wait, binding stops, and starts
//! again once the answer is in.

mod aggregate;
mod call;
mod change;
mod coerce;
mod combine;
mod compare;
mod domains;
mod expr;
mod from;
mod function_item;
mod generated;
mod insert;
mod join;
mod json;
mod literal;
mod lock;
mod lookups;
mod merging;
mod order;
mod overloads;
mod partitions;
mod policies;
mod polymorphs;
mod query;
mod rights;
mod routine;
mod rules;
mod scope;
mod select;
pub(crate) mod stored;
mod subquery;
mod triggers;
mod types;
pub(crate) mod variables;
mod window;
mod with;

pub use call::session_row;
use std::collections::BTreeMap;

use baton_catalog::{Declared, Relation};
use baton_syntax::ast;
use baton_transactions::TableLock;
use baton_values::meter::spend;
use baton_values::{NO_TYPMOD, Oid, Result, SqlError, Text, Type, sql_error};

pub(crate) use insert::no_arbiter;
pub(crate) use lookups::{Lookups, run};
pub use polymorphs::Polymorphs;
use scope::{Level, Place, SlotInfo};
pub(crate) use stored::strings::StringOperand;
pub use types::resolve_type;

use crate::plan::{Expr, Kind, Node, Plan, Shape, Subquery};
use crate::{Column, Command, Environment};

/// Levels of expressions, queries and joins within each other, views and CTEs included. Planning
/// and execution recurse this deep.
const MAX_DEPTH: usize = 400;
/// Bounds the memory that a statement can take by naming views that name views.
const MAX_SLOTS: usize = 200_000;
const MAX_COLUMNS: usize = 1664;

pub(crate) struct Binder<'a, 'e> {
    env: &'e dyn Environment,
    lookups: &'a mut Lookups<'e>,
    /// Whose privileges count: the session's role, or the owner of the view being read.
    role: Oid,
    /// `Unknown` until inferred. `None` where no parameter may stand.
    parameters: Option<Vec<Type>>,
    /// The same with their domains.
    declared_parameters: Vec<Option<Declared>>,
    slots: Vec<SlotInfo>,
    /// The enclosing queries, outermost first.
    levels: Vec<Level>,
    subqueries: Vec<Subquery>,
    /// The type modifier of a record is a position in this list, which also has its fields' domains.
    shapes: Vec<(Shape, Vec<Declared>)>,
    relations: Vec<Relation>,
    /// The views that have been bound, each after those within it.
    views: Vec<lock::ViewUse>,
    withheld: Vec<rights::Withheld>,
    /// The rows whose policies are being bound, outermost first.
    policy_rows: Vec<crate::plan::TableSlots>,
    /// The rows that scans find in partitions.
    partition_rows: Vec<crate::plan::TableSlots>,
    /// Whether [`merging::propose_reruns`] has proposed any.
    has_reruns: bool,
    /// See [`Plan::merged`].
    merged: Vec<crate::plan::Slot>,
    /// The expressions that stand for [generated] columns, each with its column's slot.
    stand_ins: Vec<(crate::plan::Slot, crate::plan::Expr)>,
    ctes: usize,
    /// The CTEs of subqueries that are to join the statement's own.
    moved_ctes: Vec<with::Definition>,
    depth: usize,
    /// The lock that a table in FROM gets.
    table_lock: TableLock,
    /// Set while a view's query or a table's expression is bound.
    stored: Option<stored::StoredText>,
    /// Set while a value is bound whose fields are about to be named.
    takes_rows_apart: bool,
    /// The first column of each subquery that has been bound, by the address of its tree.
    subquery_names: BTreeMap<*const ast::Query, Text>,
    /// Of the last `SELECT` that was bound.
    last_search: select::Search,
    /// See [`crate::Prepared::output_arguments`].
    output_arguments: Vec<Option<usize>>,
}

/// A bound query. The columns are computed from the frame after `node` emits a row.
struct Bound {
    node: Node,
    columns: Vec<Output>,
}

#[derive(Clone)]
struct Output {
    name: Text,
    expr: Expr,
    origin: Option<(Oid, usize)>,
}

pub(crate) struct Statement {
    pub plan: Plan,
    pub command: Command,
    pub parameters: Vec<Declared>,
    pub record_fields: Vec<Declared>,
    pub columns: Option<Vec<Column>>,
    pub relations: Vec<Relation>,
    pub output_arguments: Vec<Option<usize>>,
}

impl<'a, 'e> Binder<'a, 'e> {
    fn new(lookups: &'a mut Lookups<'e>) -> Self {
        Self {
            env: lookups.env,
            role: lookups.role,
            lookups,
            parameters: None,
            declared_parameters: Vec::new(),
            slots: Vec::new(),
            levels: Vec::new(),
            subqueries: Vec::new(),
            shapes: Vec::new(),
            relations: Vec::new(),
            views: Vec::new(),
            withheld: Vec::new(),
            policy_rows: Vec::new(),
            partition_rows: Vec::new(),
            has_reruns: false,
            merged: Vec::new(),
            stand_ins: Vec::new(),
            ctes: 0,
            moved_ctes: Vec::new(),
            depth: 0,
            table_lock: TableLock::AccessShare,
            stored: None,
            takes_rows_apart: false,
            subquery_names: BTreeMap::new(),
            last_search: select::Search::default(),
            output_arguments: Vec::new(),
        }
    }

    pub fn statement(
        &mut self,
        statement: &ast::Query,
        parameters: &[Option<Type>],
    ) -> Result<Statement> {
        let directory = self.env.access().directory();
        // JDBC declares a procedure's outputs as `void`.
        let is_type = |ty: &Type| *ty != Type::Void || command(statement) != Command::Call;
        self.declared_parameters =
            parameters.iter().map(|ty| directory.declared(ty.filter(is_type)?.oid())).collect();
        self.parameters = Some(
            self.declared_parameters
                .iter()
                .map(|it| it.map_or(Type::Unknown, |it| it.ty))
                .collect(),
        );
        let mut bound = self.top_query(statement)?;
        self.resolve_unknowns(&mut bound)?;
        let parameters = self.parameters.take().unwrap_or_default();
        if let Some(at) = parameters.iter().position(|ty| *ty == Type::Unknown) {
            let number = at + 1;
            return Err(sql_error!(
                INDETERMINATE_DATATYPE,
                "could not determine data type of parameter ${number}"
            ));
        }
        let declared = |(at, ty): (usize, &Type)| {
            self.declared_parameters.get(at).copied().flatten().unwrap_or((*ty).into())
        };
        let parameters = Vec::from_iter(parameters.iter().enumerate().map(declared));
        let record_fields = match &bound.columns[..] {
            [only] => self.declared_fields(&only.expr).to_vec(),
            _ => Vec::new(),
        };
        let command = command(statement);
        let describe = |output: &Output| Column {
            name: output.name.clone(),
            ty: output.expr.ty,
            typmod: if output.expr.ty == Type::Record { NO_TYPMOD } else { output.expr.typmod },
            domain: output.expr.declared().domain,
            origin: output.origin,
        };
        let has_rows = command == Command::Select || !bound.columns.is_empty();
        let columns = has_rows.then(|| bound.columns.iter().map(describe).collect());
        let mut plan = Plan {
            root: bound.node,
            outputs: bound.columns.into_iter().map(|output| output.expr).collect(),
            subqueries: std::mem::take(&mut self.subqueries),
            merged: std::mem::take(&mut self.merged),
            search_depth: 0,
            joined: Vec::new(),
            earlier: Vec::new(),
            slots: self.slots.len(),
            sets: 0,
        };
        if self.has_reruns {
            merging::decide_reruns(&mut plan);
        }
        if !parameters.is_empty() {
            check_all_typed(&mut plan)?;
        }
        let relations = std::mem::take(&mut self.relations);
        let output_arguments = std::mem::take(&mut self.output_arguments);
        Ok(Statement {
            plan,
            command,
            parameters,
            record_fields,
            columns,
            relations,
            output_arguments,
        })
    }

    /// Counts a level of nesting, and gives it more stack if need be.
    fn nested<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.deepen(1)?;
        let bound = crate::with_stack(|| bind(self));
        self.depth -= 1;
        bound
    }

    fn deepen(&mut self, levels: usize) -> Result<()> {
        spend(8);
        self.depth += levels;
        if self.depth > MAX_DEPTH || self.slots.len() > MAX_SLOTS {
            return Err(baton_syntax::too_deep());
        }
        Ok(())
    }
}

/// Fails if a parameter stands untyped in one place, though a later one gave it a type.
fn check_all_typed(plan: &mut Plan) -> Result<()> {
    let mut is_untyped = false;
    plan.each_expr(&mut |expr| {
        is_untyped |=
            expr.any(&mut |part| part.ty == Type::Unknown && matches!(part.kind, Kind::Param(_)));
    });
    if is_untyped {
        return Err(sql_error!(
            AMBIGUOUS_PARAMETER,
            "could not determine the data type of a parameter"
        ));
    }
    Ok(())
}

fn command(statement: &ast::Query) -> Command {
    match &statement.body {
        ast::Body::Insert(_) => Command::Insert,
        ast::Body::Change(change) if change.assignments.is_some() => Command::Update,
        ast::Body::Change(_) => Command::Delete,
        ast::Body::Call(_) => Command::Call,
        _ => Command::Select,
    }
}

/// Fails with `0A000` on the first clause that is present.
fn refuse<const N: usize>(clauses: [(bool, &str); N]) -> Result<()> {
    match clauses.iter().find(|(present, _)| *present) {
        Some((_, clause)) => Err(SqlError::unsupported(clause)),
        None => Ok(()),
    }
}
