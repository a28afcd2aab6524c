//! What a session keeps about the routines that it is running, and those that it has run lately.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use baton_catalog::Declared;
use baton_catalog::{Relation, Table};
use baton_plpgsql::Position;
use baton_query::Expression;
use baton_query::{Execution, Watch};
use baton_syntax::Ddl;
use baton_values::{Oid, Result, RowType, SqlError, Value, sql_error};

use super::bodies::Ready;
use super::footprint::Sample;
use crate::environment::Environment;
use crate::runner::{Plan, Runner};

/// How many idle machines a transaction keeps.
const MAX_IDLE: usize = 64;
const MAX_CONSTANTS: usize = 32;
const MAX_CONSTANT_BYTES: usize = 1024;

#[derive(Default)]
pub(crate) struct Frames {
    pub runner: RefCell<Weak<Runner>>,
    /// How many frames are open.
    pub(super) depth: Cell<usize>,
    pub triggers: baton_query::TriggerDepth,
    /// Where their bodies stand, the outermost first.
    pub(super) positions: RefCell<Vec<Rc<Position>>>,
    /// The owner of the innermost `SECURITY DEFINER` routine.
    pub definer: Cell<Option<Oid>>,
    /// What has fired the innermost event trigger, with the rows that tell of it.
    pub event: RefCell<Option<(baton_catalog::DdlEvent, Vec<Vec<Value>>)>>,
    /// Whether they have been called by DDL that is half-way through a change.
    pub(super) is_under_ddl: Cell<bool>,
    /// Whether all that is left of that change is to check the table's rows.
    pub(super) is_validating: Cell<bool>,
    /// How often they have been paced in this transaction.
    pub(super) paces: Cell<u64>,
    /// Present while the outermost statement is learning its footprint.
    pub sample: RefCell<Option<Sample>>,
    /// Numbers the cursors that have no name.
    pub(super) unnamed_cursors: Cell<u64>,
    epoch: Cell<u64>,
    /// Whose rights counted when a frame was last opened, and the generation of definitions then.
    pub(super) standpoint: Cell<(baton_catalog::Actor, Option<u64>)>,
    /// Machines that have run in this transaction, the latest last.
    #[expect(clippy::vec_box, reason = "each call takes one out and puts it back")]
    pub(super) idle: RefCell<Vec<Box<Ready>>>,
    /// That of the last trigger to fire, and the epoch in which it was looked up.
    row_type: RefCell<Option<(u64, Arc<RowType>)>>,
    /// What checks a value of each of these types, and the epoch in which it was bound.
    checks: RefCell<Vec<(u64, Declared, Rc<Expression>)>>,
    /// What constant expressions that call routines have given. Sessions share plans but not these, since
    /// an `IMMUTABLE` function may still read a session's settings.
    constants: RefCell<Vec<(std::sync::Weak<Plan>, Value)>>,
    /// Queries that have started, and may not have ended.
    queries: RefCell<Vec<(Watch, Arc<Plan>)>>,
    /// The relations that running statements of other kinds are using.
    relations: RefCell<Vec<Oid>>,
    /// How many of those were marked before the innermost DDL began.
    marked_before_ddl: Cell<usize>,
}

impl Frames {
    /// Whether whatever runs now is a part of another statement.
    pub fn are_any_open(&self) -> bool {
        self.depth.get() > 0
    }

    pub(super) fn constant(&self, plan: &Arc<Plan>) -> Option<Value> {
        let constants = self.constants.borrow();
        constants
            .iter()
            .find(|(of, _)| of.as_ptr() == Arc::as_ptr(plan))
            .map(|(_, value)| value.clone())
    }

    pub(super) fn keep_constant(&self, plan: &Arc<Plan>, value: &Value) {
        if value.memory_size() <= MAX_CONSTANT_BYTES {
            let mut constants = self.constants.borrow_mut();
            constants.insert(0, (Arc::downgrade(plan), value.clone()));
            constants.truncate(MAX_CONSTANTS);
        }
    }

    /// Call it whenever another client may come to use these frames.
    pub fn forget_constants(&self) {
        self.constants.borrow_mut().clear();
    }

    pub fn epoch(&self) -> u64 {
        self.epoch.get()
    }

    /// Has each body check its plans again. Call it whenever a name may come to mean something else,
    /// or a table's lock may have been given up.
    pub fn start_epoch(&self) {
        self.epoch.update(|epoch| epoch + 1);
    }

    pub fn end_transaction(&self) {
        self.idle.borrow_mut().clear();
        self.queries.borrow_mut().clear();
        self.paces.set(0);
    }

    pub(super) fn keep(&self, machine: Box<Ready>) {
        let mut idle = self.idle.borrow_mut();
        if idle.len() == MAX_IDLE {
            idle.remove(0);
        }
        idle.push(machine);
    }

    pub fn note_query(&self, execution: &Execution, plan: &Arc<Plan>) {
        let mut queries = self.queries.borrow_mut();
        while queries.pop_if(|(query, _)| !query.is_alive()).is_some() {}
        if queries.len() == queries.capacity() {
            queries.retain(|(query, _)| query.is_alive());
        }
        queries.push((execution.watch(), plan.clone()));
    }

    /// Tells the running bodies, which may hold rows with these fields, that the type has others now.
    pub fn note_change_of(&self, former: &Arc<RowType>) {
        self.positions.borrow().iter().for_each(|body| _ = body.note_row_type(former));
    }

    /// Marks a relation as being in use until the DDL that is running ends.
    pub fn note_relation(&self, oid: Oid) {
        self.relations.borrow_mut().push(oid);
    }

    fn marking(&self) -> impl Drop {
        let before = self.relations.borrow().len();
        scopeguard::guard((), move |()| self.relations.borrow_mut().truncate(before))
    }

    pub fn using(&self, oid: Oid) -> impl Drop {
        let marking = self.marking();
        self.note_relation(oid);
        marking
    }

    /// Lets the functions that DDL calls read its table, until the result is dropped.
    pub fn validating(&self) -> impl Drop {
        self.is_validating.set(true);
        scopeguard::guard((), |()| self.is_validating.set(false))
    }

    pub(super) fn is_marked(&self, oid: Oid) -> bool {
        self.relations.borrow().contains(&oid)
    }

    pub fn permit_write(&self, table: Oid) -> Result<()> {
        if self.is_under_ddl.get() && self.is_marked(table) {
            let message = "cannot write to a table whose definition is being changed";
            return Err(sql_error!(OBJECT_IN_USE, "{message}"));
        }
        Ok(())
    }

    /// Whether a cursor, or a statement around the running DDL, would go on using this index.
    /// One that writes may need all of its tables' indexes.
    pub fn use_index(&self, table: &Table, index: Oid) -> bool {
        let uses = |(query, plan): &(Watch, Arc<Plan>)| match plan.prepared.changes_rows() {
            true => query.is_alive() && plan.dependencies.relations().any(|it| it == table.oid),
            false => query.reads_index(&plan.prepared, table, index),
        };
        self.relations.borrow()[..self.marked_before_ddl.get()].contains(&table.oid)
            || self.queries.borrow().iter().any(uses)
    }

    /// Those that the statements around the present one would go on using as they were.
    fn relations_in_use(&self) -> Vec<Oid> {
        if !self.are_any_open() || baton_host::planted!("ddl-ignores-enclosing-statements") {
            return Vec::new();
        }
        let (queries, relations) = (self.queries.borrow(), self.relations.borrow());
        let running = queries.iter().filter(|(query, _)| query.is_alive());
        let read = running.flat_map(|(_, plan)| plan.dependencies.relations());
        read.chain(relations.iter().copied()).collect()
    }
}

impl Environment {
    pub(super) async fn checks_of(&self, ty: Declared) -> Result<Rc<Expression>> {
        let (kept, epoch) = (&self.frames.checks, self.frames.epoch());
        kept.borrow_mut().retain(|(then, ..)| *then == epoch);
        if let Some((.., checks)) = kept.borrow().iter().find(|(_, of, _)| *of == ty) {
            return Ok(checks.clone());
        }
        let checks = Rc::new(Box::pin(Expression::constrained(self, ty)).await?);
        kept.borrow_mut().push((epoch, ty, checks.clone()));
        Ok(checks)
    }

    pub(super) async fn row_type_of(&self, relation: &Relation) -> Result<Arc<RowType>> {
        let (kept, epoch) = (&self.frames.row_type, self.frames.epoch());
        match &*kept.borrow() {
            Some((then, row)) if (*then, row.oid) == (epoch, relation.oid) => {
                return Ok(row.clone());
            }
            _ => {}
        }
        let row = Box::pin(self.access.row_type(relation.oid)).await?;
        kept.replace(Some((epoch, row.clone())));
        Ok(row)
    }

    /// Notes that DDL is running, until the result is dropped. Most DDL works on copies of
    /// definitions, so a change by a routine that it calls would be overwritten. `None` is `DISCARD`.
    pub fn start_defining(&self, ddl: Option<&Ddl>, mut in_use: Vec<Oid>) -> Result<impl Drop> {
        let frames = &self.frames;
        if frames.is_under_ddl.get() {
            return Err(SqlError::unsupported("DDL in a routine that other DDL has called"));
        }
        let only_writes_rows = matches!(ddl, Some(Ddl::Truncate { .. }))
            || matches!(ddl, Some(Ddl::CreateTable(create)) if create.from_query.is_some());
        frames.is_under_ddl.set(!only_writes_rows);
        in_use.extend(frames.relations_in_use());
        let marked = frames.marked_before_ddl.replace(frames.relations.borrow().len());
        let outer = (self.read_by_cursors.replace(in_use), marked, frames.marking());
        Ok(scopeguard::guard(outer, |(in_use, marked, _marking)| {
            frames.marked_before_ddl.set(marked);
            self.read_by_cursors.replace(in_use);
            frames.is_under_ddl.set(false);
        }))
    }

    /// Makes a role the current one, until the result is dropped.
    pub(super) fn become_definer(&self, owner: Oid) -> impl Drop {
        let outer = self.frames.definer.replace(Some(owner));
        self.apply_settings();
        scopeguard::guard((), move |()| {
            self.frames.definer.set(outer);
            self.apply_settings();
        })
    }

    /// Takes back every change of a setting when the result is dropped.
    pub(super) fn preserve_settings(&self) -> impl Drop {
        scopeguard::guard(self.session.settings.borrow().clone(), |before| {
            self.session.settings.borrow_mut().roll_back_to(before);
            self.apply_settings();
        })
    }

    /// Applies a routine's `SET` clauses, with the current role's rights, until the result is dropped.
    pub(super) fn set_for_call(&self, clauses: &[(String, String)]) -> Result<impl Drop> {
        if self.access.is_acting() {
            clauses
                .iter()
                .try_for_each(|(name, _)| crate::settings::refuse_change_of_role(name))?;
        }
        let (settings, directory) = (&self.session.settings, self.access.directory());
        for (name, _) in clauses {
            crate::settings::Settings::require_right(self.access.role(), name, &directory)?;
        }
        let modes = self.session.modes();
        let outer = settings.borrow_mut().enter_routine(clauses, &directory)?;
        self.apply_settings();
        let restore = scopeguard::guard(outer, move |outer| {
            settings.borrow_mut().leave_routine(clauses, outer, &directory);
            self.apply_settings();
        });
        self.adopt_modes(modes).map(|()| restore)
    }
}
