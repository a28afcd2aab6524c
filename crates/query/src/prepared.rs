//! A statement that is bound and planned, and can be run any number of times.

use baton_catalog::{Declared, Relation};
use baton_syntax::{Explain, Query};
use baton_values::meter::metered;
use baton_values::{Oid, Result, SqlError, SqlState, Text, Type, Typmod, Value, Volatility};

use crate::bind::{self, Binder, Lookups};
use crate::exec::early::EarlyReads;
use crate::exec::holds;
use crate::plan::{Operator, Plan};
use crate::variants::Variants;
use crate::{Environment, planner};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Select,
    Insert,
    Update,
    Delete,
    Call,
    Explain,
}

/// A column of a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: Text,
    pub ty: Type,
    pub typmod: Typmod,
    /// Clients are told only `ty`.
    pub domain: Option<Oid>,
    /// The relation and the position in it, if the column is taken straight from one.
    pub origin: Option<(Oid, usize)>,
}

/// It holds no lock. Before each run, the session checks that what it took from the catalog still
/// holds (see `Access::still_hold`).
#[derive(Debug)]
pub struct Prepared {
    pub(crate) command: Command,
    pub(crate) parameters: Vec<Type>,
    declared_parameters: Vec<Declared>,
    record_fields: Vec<Declared>,
    pub(crate) columns: Option<Vec<Column>>,
    pub(crate) relations: Vec<Relation>,
    /// The general one. What the other fields say of it is also safe to say of any variant.
    pub(crate) plan: Plan,
    pub(crate) variants: Option<Box<Variants>>,
    pub(crate) explain: Option<Explain>,
    pub(crate) changes_rows: bool,
    pub(crate) deletes_rows: bool,
    pub(crate) locks_rows: bool,
    /// Whether it calls a user's routine, or has a trigger to fire.
    pub(crate) runs_code: bool,
    notifies: bool,
    acts_on_session: bool,
    output_arguments: Vec<Option<usize>>,
    constants: Vec<Value>,
    /// Whether it reads rows at a snapshot, or a stable routine does in its name. A plain `INSERT`
    /// and a change by key don't.
    pub(crate) reads_rows: bool,
    pub(crate) early: Option<EarlyReads>,
    /// Whether it leaves all reading and writing to volatile routines, which have their own points of view.
    pub(crate) only_calls: bool,
    /// See [`holds::is_for_one_row`].
    pub(crate) is_for_one_row: bool,
    /// See [`holds::bare_count`].
    pub(crate) bare_count: Option<u64>,
    is_blind: bool,
    names_relations: bool,
    reads_system_tables: bool,
    /// An error in a constant, such as `1/0`. As in PostgreSQL, it is raised by running the
    /// statement, even if no row is read, and not by preparing it.
    pub(crate) failure: Option<SqlError>,
    /// Whether the failure is for lack of a privilege on a relation.
    is_refused: bool,
}

/// Binds and plans a statement, and locks the relations that it names. If the role lacks a privilege
/// on one, only running it fails, since another role may be the one to do that.
/// A parameter that is `None` or beyond `parameters` gets its type from where it stands.
pub async fn prepare(
    env: &dyn Environment,
    statement: &Query,
    parameters: &[Option<Type>],
) -> Result<Prepared> {
    let refusal = std::cell::OnceCell::new();
    let lookups = Lookups::keeping_refusal(env, &refusal);
    let prepared = prepare_with(lookups, statement, parameters).await;
    match (prepared, refusal.into_inner()) {
        (Ok(prepared), failure @ Some(_)) => {
            Ok(Prepared { failure, is_refused: true, is_blind: false, ..prepared })
        }
        // The role could not have run it in any case.
        (Err(error), Some(refusal)) if error.state == SqlState::FEATURE_NOT_SUPPORTED => {
            Err(refusal)
        }
        (other, _) => other,
    }
}

/// For the query of a new view, which is not to be run: it has no policies.
pub async fn prepare_for_view(env: &dyn Environment, query: &Query) -> Result<Prepared> {
    prepare_with(Lookups::for_view(env), query, &[]).await
}

pub(crate) async fn prepare_with(
    lookups: Lookups<'_>,
    statement: &Query,
    parameters: &[Option<Type>],
) -> Result<Prepared> {
    let (env, role) = (lookups.env, lookups.role);
    crate::end_long_turn().await;
    let explain = statement.explain;
    let bound = bind::run(lookups, |binder: &mut Binder| binder.parsed(statement, parameters));
    let bind::Statement {
        mut plan,
        command,
        parameters,
        record_fields,
        columns,
        relations,
        output_arguments,
    } = bound.await?;
    let runs = explain.is_none_or(|options| options.analyze);
    let changes_rows =
        runs && plan.has(|op| matches!(op, Operator::Insert(_) | Operator::Change(_)));
    let deletes_rows =
        plan.has(|op| matches!(op, Operator::Change(it) if it.assignments.is_none()));
    let locks_rows = runs && plan.has(|op| matches!(op, Operator::Lock(_)));
    let names_relations = plan.names_relations();
    let reads_system_tables =
        plan.has(|op| matches!(op, Operator::Virtual { relation: Relation::Virtual(_), .. }));
    crate::end_long_turn().await;
    let (mut known, mut bound) = (planner::Known::default(), None);
    known.is_explained = explain.is_some();
    let planned = metered(|| {
        bound = plan
            .has(|op| matches!(op, Operator::Scan(_)))
            .then(|| crate::with_stack(|| plan.clone()));
        planner::plan(env, &mut known, &mut plan).map(|()| planner::find_change_by_key(&mut plan))
    });
    let variants = bound.and_then(|bound| Variants::new(bound, &plan, known));
    let mut failure = match planned {
        // Other sessions share the plan, and may run it when the node has room again.
        Err(error) if error.state.may_pass() => return Err(error),
        planned => planned.err(),
    };
    crate::end_long_turn().await;
    let is_by_key = matches!(&plan.root.operator, Operator::Change(change) if change.by_key);
    let mut routines = plan.routines();
    // As in PostgreSQL, a call needs its privilege even if no row gets as far as that.
    let own = if routines.is_empty() { Vec::new() } else { plan.routines_of_role() };
    failure =
        failure.or_else(|| own.iter().find_map(|it| env.access().require_execute(role, it).err()));
    plan.has(|op| {
        let rules = op.rules().into_iter().flat_map(|it| it.with_partitions());
        routines.extend(rules.flat_map(|it| &it.triggers).map(|it| it.routine.clone()));
        false
    });
    let notifies = runs && plan.notifies();
    let acts_on_session = runs && plan.acts_on_session();
    let runs_code = runs && !routines.is_empty();
    let shares_snapshot = routines.iter().any(|it| it.volatility == Volatility::Stable);
    let reads_rows =
        shares_snapshot || !is_by_key && plan.has(|op| matches!(op, Operator::Scan(_)));
    let only_calls = runs_code
        && !(reads_rows || changes_rows || locks_rows)
        && routines.iter().all(|it| it.volatility == Volatility::Volatile);
    let (command, columns) = match explain {
        Some(options) => (Command::Explain, Some(vec![Column::of_plan(options)])),
        None => (command, columns),
    };
    let is_for_one_row = explain.is_none() && !runs_code && holds::is_for_one_row(&plan);
    let bare_count = holds::bare_count(&plan).filter(|_| columns.is_none() && !runs_code);
    let is_blind = explain.is_none() && failure.is_none() && !runs_code && plan.find_addition();
    let constants = if runs_code && parameters.is_empty() { plan.constants() } else { Vec::new() };
    let early = (reads_rows && explain.is_none()).then(|| EarlyReads::of(&mut plan)).flatten();
    Ok(Prepared {
        constants,
        command,
        parameters: parameters.iter().map(|it| it.ty).collect(),
        declared_parameters: parameters,
        record_fields,
        columns,
        relations,
        plan,
        variants,
        explain,
        changes_rows,
        deletes_rows,
        locks_rows,
        runs_code,
        notifies,
        acts_on_session,
        output_arguments,
        reads_rows,
        early,
        only_calls,
        is_for_one_row,
        bare_count,
        is_blind,
        names_relations,
        reads_system_tables,
        failure,
        is_refused: false,
    })
}

impl Prepared {
    pub fn require_privileges(&self) -> Result<()> {
        self.failure.as_ref().filter(|_| self.is_refused).cloned().map_or(Ok(()), Err)
    }

    pub fn command(&self) -> Command {
        self.command
    }

    pub fn parameters(&self) -> &[Type] {
        &self.parameters
    }

    /// With their domains. Clients are told only the base types, and the plan fits and checks the values.
    pub fn declared_parameters(&self) -> &[Declared] {
        &self.declared_parameters
    }

    /// The types of the fields of its only column, if that is a record of known shape.
    pub fn record_fields(&self) -> &[Declared] {
        &self.record_fields
    }

    /// `None` for a change without `RETURNING`.
    pub fn columns(&self) -> Option<&[Column]> {
        self.columns.as_deref()
    }

    /// The relations that the statement's own text names, each once.
    pub fn relations(&self) -> &[Relation] {
        &self.relations
    }

    /// Whether it reads the rows of a table for which `test` holds.
    pub fn scans(&self, test: impl Fn(Oid) -> bool) -> bool {
        self.plan.has(
            |op| matches!(op, Operator::Scan(scan) if scan.row.table.with_partitions().any(&test)),
        )
    }

    /// Whether running it may turn a `regclass` into a name, or a name into one.
    pub fn names_relations(&self) -> bool {
        self.names_relations
    }

    pub fn reads_system_tables(&self) -> bool {
        self.reads_system_tables
    }

    /// Whether it is a `SELECT` that changes no rows, though it may lock them.
    pub fn is_plain_select(&self) -> bool {
        self.command == Command::Select && !self.changes_rows
    }

    /// Whether it reads nothing, and so may be in a pipeline's tail, where updates can be additions.
    pub fn is_blind(&self) -> bool {
        self.is_blind
    }

    /// Whether it is an update that only adds, and to a reservable column.
    pub fn is_reservable(&self) -> bool {
        let Operator::Change(change) = &self.plan.root.operator else { return false };
        change.additive.as_ref().is_some_and(|it| it.is_reservable)
    }

    pub fn changes_rows(&self) -> bool {
        self.changes_rows
    }

    /// Whether it changes or locks rows, which a read-only transaction may not.
    pub fn writes(&self) -> bool {
        self.changes_rows || self.locks_rows
    }

    /// Whether it [writes](Self::writes), or calls code that might. Even a stable function may call
    /// a volatile one.
    pub fn may_write(&self) -> bool {
        self.writes() || self.runs_code || self.notifies
    }

    /// Whether it may do more than give rows, so that it matters how far it is run.
    pub fn has_effects(&self) -> bool {
        self.may_write() || self.acts_on_session
    }

    pub fn runs_code(&self) -> bool {
        self.runs_code
    }

    /// What tells one run of code from another: its `parameters`, or else the constants in its text.
    pub fn arguments<'a>(&'a self, parameters: &'a [Value]) -> &'a [Value] {
        if parameters.is_empty() { &self.constants } else { parameters }
    }

    /// For each column of a `CALL`, the position of its argument as written, unless that was left out.
    pub fn output_arguments(&self) -> &[Option<usize>] {
        &self.output_arguments
    }
}
