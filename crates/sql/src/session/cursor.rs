//! `DECLARE`, `FETCH` and `MOVE`.
//!
//! A cursor reads its query only as far as it is moved. It keeps the rows behind it if it was
//! declared `SCROLL`, and reads all those ahead at the commit if it was declared `WITH HOLD`.
//! Cursors and the protocol's portals share their names, and each can be read in the other's way.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::OrSqlError;
use baton_query::{Column, Execution};
use baton_syntax::{Declare, Movement};
use baton_values::{Oid, Result, SqlError, SqlState, Value, sql_error};

use super::execute::Ran;
use super::output::{MAX_KEPT_BYTES, Sink, too_much_kept};
use super::portal::{Portal, Progress, cannot_be_run};
use super::unconfirmed::Undo;
use super::{Conversation, Outcome, Plan, Stop};
use crate::environment::Environment;
use crate::{Format, Formats, Reply};

pub(super) struct Cursor {
    /// That of a `FETCH` in a simple query.
    format: Format,
    /// Those of an `Execute`.
    pub formats: Formats,
    pub hold: bool,
    /// Zero once the cursor has outlived its transaction.
    pub epoch: u64,
    held: bool,
    scroll: bool,
    /// An error has stopped it, and it can only be closed.
    failed: bool,
    pub plan: Arc<Plan>,
    /// `None` once it has given its last row.
    execution: Option<Execution>,
    /// The last of the rows that were read. Rows are numbered from 1.
    kept: VecDeque<Vec<Value>>,
    kept_bytes: usize,
    read: i64,
    /// The current row: 0 before the first, and one more than `read` after the last.
    position: i64,
    /// The position before the last movement. A held cursor can still return there.
    start: i64,
}

impl Cursor {
    fn new(plan: Arc<Plan>, execution: Option<Execution>, epoch: u64) -> Self {
        Self {
            format: Format::Text,
            formats: Formats::new(),
            hold: false,
            epoch,
            held: false,
            scroll: false,
            failed: false,
            plan,
            execution,
            kept: VecDeque::new(),
            kept_bytes: 0,
            read: 0,
            position: 0,
            start: 0,
        }
    }

    /// One that goes on from where the portal stands.
    fn of_portal(Portal { statement, formats, progress, epoch }: Portal) -> Result<Self> {
        const PAST_ANY_ROW: i64 = 1 << 62;
        let plan = statement.last_plan().filter(|_| statement.is_query());
        let (plan, read, execution) = match (progress, plan) {
            (Progress::Suspended(execution, plan), _) if plan.prepared.is_plain_select() => {
                (plan, execution.count() as i64, Some(*execution))
            }
            (Progress::Finished, Some(plan)) => (plan, PAST_ANY_ROW, None),
            (Progress::Failed, Some(plan)) => {
                return Ok(Self { failed: true, ..Self::new(plan, None, epoch) });
            }
            _ => {
                return Err(SqlError::unsupported("FETCH or MOVE in a portal other than a SELECT"));
            }
        };
        Ok(Self { formats, read, position: read, ..Self::new(plan, execution, epoch) })
    }

    /// Takes back a held cursor's last movement.
    pub fn return_to(&mut self, position: i64) {
        self.position = position;
    }

    pub fn columns(&self) -> &[Column] {
        self.plan.prepared.columns().unwrap_or_default()
    }

    pub fn is_held(&self) -> bool {
        self.held
    }

    pub fn outlive_transaction(&mut self) {
        (self.held, self.epoch) = (true, 0);
    }

    pub async fn read_to_end(&mut self, env: &Environment) -> Result<()> {
        if self.plan.names_relations {
            env.listing().await?;
        }
        while self.read_one().await? {}
        env.require_labels()
    }

    async fn read_one(&mut self) -> Result<bool> {
        let Some(execution) = &mut self.execution else { return Ok(false) };
        let Some(row) = execution.next().await? else {
            self.execution = None;
            return Ok(false);
        };
        self.kept_bytes += size_of_row(row);
        self.kept.push_back(row.to_vec());
        self.read += 1;
        // Any row that can be stored can be fetched.
        let is_too_much = self.kept_bytes > MAX_KEPT_BYTES && self.kept.len() > 1;
        if is_too_much { Err(too_much_kept()) } else { Ok(true) }
    }

    /// Moves to a row, or as near as there is one, and says whether that is a row.
    async fn seek(&mut self, target: i64) -> Result<bool> {
        let is_forgotten = (1..self.first_kept()).contains(&target);
        if is_forgotten || target < self.position && !self.scroll {
            return Err(only_forward());
        }
        let needed = if self.held { self.start } else { target };
        loop {
            while !self.scroll && !self.kept.is_empty() && self.first_kept() < needed {
                self.kept_bytes -= self.kept.pop_front().map_or(0, |row| size_of_row(&row));
            }
            if self.read >= target || !self.read_one().await? {
                break;
            }
        }
        self.position = target.clamp(0, self.read + 1);
        Ok((1..=self.read).contains(&self.position))
    }

    fn first_kept(&self) -> i64 {
        self.read + 1 - self.kept.len() as i64
    }

    fn current(&self) -> &[Value] {
        &self.kept[(self.position - self.first_kept()) as usize]
    }

    /// The row that a movement reaches first, the step to the next, and how many it visits.
    async fn route(&mut self, env: &Environment, movement: Movement) -> Result<(i64, i64, u64)> {
        Ok(match movement {
            Movement::By(count) => {
                (self.position + count.signum(), count.signum(), count.unsigned_abs())
            }
            Movement::Relative(offset) => (self.position.saturating_add(offset), 0, 1),
            Movement::Absolute(row @ 0..) => (row, 0, 1),
            Movement::Absolute(_) if !self.scroll => return Err(only_forward()),
            Movement::Absolute(from_end) => {
                self.read_to_end(env).await?;
                (self.read + 1 + from_end, 0, 1)
            }
        })
    }
}

impl Conversation<'_> {
    pub(super) async fn declare(
        &mut self,
        env: &Rc<Environment>,
        declare: &Declare,
        plan: Arc<Plan>,
        params: Vec<Value>,
    ) -> Result<()> {
        self.require_free_portal_name(declare.name.as_bytes())?;
        let mut with = declare.query.tree.with.iter().flat_map(|with| &with.ctes);
        if with.any(|cte| cte.query.body.changes_rows()) {
            return Err(SqlError::unsupported("a cursor that changes rows in its WITH"));
        }
        if plan.prepared.writes() && (declare.hold || declare.scroll) {
            return Err(SqlError::unsupported("a SCROLL or WITH HOLD cursor that locks rows"));
        }
        let statement = env.statement();
        statement.snapshot().await.or_sql()?;
        let execution = plan.start(env, params, statement).await?;
        let format = if declare.binary { Format::Binary } else { Format::Text };
        let cursor = Cursor {
            format,
            formats: Formats::from_slice(&[format]),
            hold: declare.hold,
            scroll: declare.scroll,
            ..Cursor::new(plan, Some(execution), self.block.epoch)
        };
        self.cursors.insert(declare.name.as_bytes().into(), cursor);
        Ok(())
    }

    /// A held cursor has all its rows already, and so reads nothing.
    pub(super) fn read_by_cursors(&self) -> Vec<Oid> {
        let of_portals = self.portals.values().filter_map(|portal| match &portal.progress {
            Progress::Suspended(_, plan) => Some(plan),
            _ => None,
        });
        let of_cursors = self.cursors.values().filter(|it| !it.held).map(|it| &it.plan);
        of_portals.chain(of_cursors).flat_map(|plan| plan.dependencies.relations()).collect()
    }

    /// Says whether there was one.
    pub(super) fn close_cursor(&mut self, name: &[u8]) -> bool {
        let Some(cursor) = self.cursors.remove(name) else { return false };
        if cursor.held {
            self.note_undo(name, Undo::Cursor(Box::new(cursor)));
        }
        true
    }

    pub(super) fn close_all_cursors(&mut self) {
        self.portals.retain(|name, _| name.is_empty());
        for name in self.cursors.keys().cloned().collect::<Vec<_>>() {
            self.close_cursor(&name);
        }
    }

    /// Serves an `Execute` that names a cursor.
    pub(super) async fn execute_cursor(&mut self, name: &[u8], max_rows: u32) -> Outcome {
        self.has_worked = true;
        self.confirm().await?;
        let env = self.start_statement().await?;
        let cursor = self.cursors.get(name).ok_or_else(|| no_cursor(name))?;
        let mut sink = Sink::portal(&cursor.formats, 0);
        let wanted = if max_rows == 0 { i64::MAX } else { max_rows.into() };
        let count = self.fetch(&env, name, Movement::By(wanted), Some(&mut sink)).await?;
        if count == wanted as u64 {
            self.send_notices();
            self.note_completion();
            self.client.reply(Reply::PortalSuspended);
        } else {
            self.complete(Ran::counted("SELECT", count), sink);
        }
        Ok(())
    }

    /// Moves a cursor or a portal, and counts the rows that it passes, which go to `sink` if there
    /// is one. After a failure it can only be closed.
    pub(super) async fn fetch(
        &mut self,
        env: &Environment,
        name: &[u8],
        movement: Movement,
        sink: Option<&mut Sink>,
    ) -> Outcome<u64> {
        let mut cursor = match self.cursors.remove(name) {
            Some(cursor) => cursor,
            None => Cursor::of_portal(self.portals.remove(name).ok_or_else(|| no_cursor(name))?)?,
        };
        cursor.start = cursor.position;
        let moved = match cursor.failed {
            true => Err(cannot_be_run(name).into()),
            false => self.move_cursor(env, &mut cursor, movement, sink).await,
        };
        let is_retried = |error: &SqlError| error.state == SqlState::SERIALIZATION_FAILURE;
        if cursor.held && matches!(&moved, Err(Stop::Error(error)) if is_retried(error)) {
            cursor.return_to(cursor.start);
        } else if moved.is_err() {
            (cursor.failed, cursor.execution) = (true, None);
        } else if cursor.held {
            self.note_undo(name, Undo::CursorPosition(cursor.start));
        } else {
            self.note_undo(name, Undo::Read);
        }
        self.cursors.insert(name.into(), cursor);
        moved
    }

    async fn move_cursor(
        &mut self,
        env: &Environment,
        cursor: &mut Cursor,
        movement: Movement,
        mut sink: Option<&mut Sink>,
    ) -> Outcome<u64> {
        let plan = cursor.plan.clone();
        let columns = plan.prepared.columns().unwrap_or_default();
        if plan.names_relations {
            env.listing().await?;
        }
        if let Some(sink) = sink.as_mut().filter(|sink| sink.describes) {
            sink.formats.push(cursor.format);
            self.begin_rows(columns, sink);
        }
        let (mut target, step, count) = cursor.route(env, movement).await?;
        let mut visited = 0;
        while visited < count && cursor.seek(target).await? {
            if let Some(sink) = &mut sink {
                self.send_row(env, columns, cursor.current(), sink).await?;
                self.flush_if_full().await?;
            }
            (target, visited) = (target + step, visited + 1);
        }
        env.require_labels()?;
        Ok(visited)
    }
}

fn size_of_row(row: &[Value]) -> usize {
    size_of::<Vec<Value>>() + row.iter().map(Value::memory_size).sum::<usize>()
}

pub(super) fn no_cursor(name: &[u8]) -> SqlError {
    let name = String::from_utf8_lossy(name);
    sql_error!(INVALID_CURSOR_NAME, "cursor \"{name}\" does not exist")
}

fn only_forward() -> SqlError {
    sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
        .with_hint("Declare it with SCROLL option to enable backward scan.")
}
