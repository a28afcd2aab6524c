//! A session's portals and cursors. They share their names, and each can be read in the other's way.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use baton_model::{HashMap, heap};
use baton_query::Execution;
use baton_values::{Oid, Result, SqlError, Value, check_kept, sql_error};

use super::cursor::Cursor;
use super::names::{ByName, check_count};
use super::{Caller, Plan, Prepared, Undo};
use crate::Formats;
use crate::environment::Environment;

/// The most that the portal of a statement that has ended keeps of rows that the client has yet to ask for.
pub(crate) const MAX_KEPT_BYTES: usize = 64 << 20;
/// What a query may keep in parameters and rows without having asked for room.
const BYTES_PER_RUN: usize = 64 << 10;

/// A cursor is taken out while it is read, and a portal's progress is.
#[derive(Default)]
pub(crate) struct Portals {
    portals: RefCell<ByName<Portal>>,
    cursors: RefCell<HashMap<Box<[u8]>, Cursor>>,
}

pub(crate) struct Portal {
    pub statement: Rc<Prepared>,
    pub formats: Formats,
    pub progress: Progress,
    pub epoch: u64,
}

pub(crate) enum Progress {
    Bound(Vec<Value>),
    /// A query that has its snapshot, and waits for the client to ask for rows.
    Suspended(Box<Execution>, Arc<Plan>),
    /// A statement that has run, with its encoded rows beyond the limit, and its tag.
    Overflowed(VecDeque<Vec<u8>>, String),
    Finished,
    /// It is running, or an error stopped it and took its place among the rows.
    Failed,
}

impl Portals {
    pub fn has(&self, name: &[u8]) -> bool {
        self.portals.borrow().contains_key(name) || self.cursors.borrow().contains_key(name)
    }

    pub fn require_free_name(&self, name: &[u8]) -> Result<()> {
        if self.has(name) {
            let name = name.escape_ascii();
            return Err(sql_error!(DUPLICATE_CURSOR, "cursor \"{name}\" already exists"));
        }
        let (portals, cursors) = (self.portals.borrow(), self.cursors.borrow());
        check_count(portals.len() + cursors.len(), "cursors")?;
        if !heap::is_full() {
            return Ok(());
        }
        let plans = portals.values().map(|it| it.statement.bytes());
        let plans = plans.chain(cursors.values().map(|it| it.plan.bytes));
        check_kept(plans.map(|plan| plan + BYTES_PER_RUN).sum(), "cursors")
    }

    /// Its statement, and the formats of its results.
    pub fn portal(&self, name: &[u8]) -> Option<(Rc<Prepared>, Formats)> {
        self.portals
            .borrow()
            .get(name)
            .map(|it| (it.statement.clone(), Formats::from_slice(&it.formats)))
    }

    pub fn put_portal(&self, name: &[u8], portal: Portal) {
        self.portals.borrow_mut().insert(name, portal);
    }

    pub fn remove_portal(&self, name: &[u8]) -> Option<Portal> {
        self.portals.borrow_mut().remove(name)
    }

    /// Returns the progress that it had, or `None` if there is no such portal.
    pub fn replace_progress(&self, name: &[u8], progress: Progress) -> Option<Progress> {
        Some(std::mem::replace(&mut self.portals.borrow_mut().get_mut(name)?.progress, progress))
    }

    /// Its plan, and the formats in which an `Execute` gets its rows.
    pub fn cursor(&self, name: &[u8]) -> Option<(Arc<Plan>, Formats)> {
        self.cursors.borrow().get(name).map(|it| (it.plan.clone(), it.formats.clone()))
    }

    pub(super) fn has_cursors(&self) -> bool {
        !self.cursors.borrow().is_empty()
    }

    /// Whether a cursor will be left once the transaction has committed, or has rolled back.
    pub fn has_lasting_cursors(&self, commits: bool) -> bool {
        self.cursors.borrow().values().any(|it| it.is_held() || commits && it.hold)
    }

    /// Whether the client could yet ask a portal for anything.
    pub fn has_live_portals(&self) -> bool {
        let portals = self.portals.borrow();
        portals.names().next().is_some()
            || portals.get(b"").is_some_and(|it| !matches!(it.progress, Progress::Finished))
    }

    pub(super) fn put_cursor(&self, name: Box<[u8]>, cursor: Cursor) {
        self.cursors.borrow_mut().insert(name, cursor);
    }

    pub(super) fn take_cursor(&self, name: &[u8]) -> Option<Cursor> {
        self.cursors.borrow_mut().remove(name)
    }

    pub(super) fn return_cursor_to(&self, name: &[u8], position: i64) {
        if let Some(cursor) = self.cursors.borrow_mut().get_mut(name) {
            cursor.return_to(position);
        }
    }

    fn cursor_names(&self) -> Vec<Box<[u8]>> {
        self.cursors.borrow().keys().cloned().collect()
    }

    /// Says whether there was one.
    pub fn close_cursor(&self, caller: &mut impl Caller, name: &[u8]) -> bool {
        let Some(cursor) = self.take_cursor(name) else { return false };
        if cursor.is_held() {
            caller.note_undo(name, Undo::Cursor(Box::new(cursor)));
        }
        true
    }

    pub(super) fn close_all_named(&self, caller: &mut impl Caller) {
        self.portals.borrow_mut().retain(|name, _| name.is_empty());
        for name in self.cursor_names() {
            self.close_cursor(caller, &name);
        }
    }

    pub(super) fn close_portals(&self) {
        self.portals.borrow_mut().clear();
    }

    pub(super) fn close_portals_not_running(&self) {
        self.portals.borrow_mut().retain(|_, portal| matches!(portal.progress, Progress::Failed));
    }

    pub(super) fn close_cursors_not_held(&self) {
        self.cursors.borrow_mut().retain(|_, cursor| cursor.is_held());
    }

    /// Closes all that were opened after the savepoint with this epoch.
    pub(super) fn close_since(&self, epoch: u64) {
        self.portals.borrow_mut().retain(|_, portal| portal.epoch < epoch);
        self.cursors.borrow_mut().retain(|_, cursor| cursor.epoch < epoch);
    }

    /// Before a commit, those declared `WITH HOLD` read all their rows, and the others close. Says
    /// whether any had a query left to run.
    pub(super) async fn read_cursors_to_hold(&self, env: &Environment) -> Result<bool> {
        self.cursors.borrow_mut().retain(|_, cursor| cursor.hold);
        let runs_any = self.cursors.borrow().values().any(Cursor::has_more);
        for name in self.cursor_names() {
            let Some(mut cursor) = self.take_cursor(&name) else { continue };
            let read = cursor.read_to_end(env).await;
            self.put_cursor(name, cursor);
            read?;
        }
        Ok(runs_any)
    }

    pub async fn hold_for_statement(&self, env: &Environment, name: &[u8]) -> Result<()> {
        let mut cursor = self.take_cursor(name).ok_or_else(|| super::fetch::no_cursor(name))?;
        cursor.read_to_end(env).await?;
        (cursor.hold, cursor.ends_with_statement) = (true, true);
        cursor.outlive_transaction();
        self.put_cursor(name.into(), cursor);
        Ok(())
    }

    pub(super) fn close_cursors_of_statement(&self) {
        self.cursors.borrow_mut().retain(|_, cursor| !cursor.ends_with_statement);
    }

    pub(super) fn outlive_transaction(&self) {
        self.cursors.borrow_mut().values_mut().for_each(Cursor::outlive_transaction);
    }

    /// A held cursor has all its rows already, and so reads nothing.
    pub(super) fn relations_being_read(&self) -> Vec<Oid> {
        let (portals, cursors) = (self.portals.borrow(), self.cursors.borrow());
        let of_portals = portals.values().filter_map(|portal| match &portal.progress {
            Progress::Suspended(_, plan) => Some(plan),
            _ => None,
        });
        let of_cursors = cursors.values().filter(|it| !it.is_held()).map(|it| &it.plan);
        of_portals.chain(of_cursors).flat_map(|plan| plan.dependencies.relations()).collect()
    }
}

pub(crate) fn cannot_be_run(name: &[u8]) -> SqlError {
    sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"{}\" cannot be run", name.escape_ascii())
}

pub(crate) fn too_much_kept() -> SqlError {
    let megabytes = MAX_KEPT_BYTES >> 20;
    sql_error!(PROGRAM_LIMIT_EXCEEDED, "a portal may keep at most {megabytes} MiB of rows")
}
