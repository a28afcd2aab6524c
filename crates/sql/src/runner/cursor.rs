//! One cursor, which reads its query only as far as it is moved. It keeps the rows behind it if it
//! was declared `SCROLL`, and reads all those ahead at the commit if it was declared `WITH HOLD`.

use std::borrow::Cow;
use std::sync::Arc;

use baton_query::Execution;
use baton_spill::{Bookmark, Spool};
use baton_syntax::{Declare, Movement};
use baton_values::{Result, RowType, SqlError, Value, sql_error};

use super::{Caller, Outcome, Plan, Portal, Progress, cannot_be_run};
use crate::environment::Environment;
use crate::{Format, Formats};

pub(crate) struct Cursor {
    /// That of a `FETCH` in a simple query.
    format: Format,
    /// Those of an `Execute`.
    pub formats: Formats,
    pub hold: bool,
    /// It is held only for a routine's loop, which may fail before it closes the cursor.
    pub ends_with_statement: bool,
    /// Zero once the cursor has outlived its transaction.
    pub epoch: u64,
    held: bool,
    pub scroll: bool,
    /// An error has stopped it, and it can only be closed.
    failed: bool,
    pub plan: Arc<Plan>,
    /// `None` once it has given its last row.
    execution: Option<Execution>,
    /// From then on it is here, since it keeps its indexes from being dropped until the cursor closes.
    ended: Option<Execution>,
    /// The last of the rows that were read. Rows are numbered from 1.
    kept: Spool,
    mark: Bookmark,
    /// It can't return to this row, or to any before it.
    forgotten: i64,
    read: i64,
    /// The current row: 0 before the first, and one more than `read` after the last.
    position: i64,
    /// The position before the last movement. A held cursor can still return there.
    start: i64,
}

impl Cursor {
    pub fn new(plan: Arc<Plan>, execution: Option<Execution>, epoch: u64) -> Self {
        Self {
            format: Format::Text,
            formats: Formats::new(),
            hold: false,
            ends_with_statement: false,
            epoch,
            held: false,
            scroll: false,
            failed: false,
            plan,
            execution,
            ended: None,
            kept: Spool::default(),
            mark: Bookmark::default(),
            forgotten: 0,
            read: 0,
            position: 0,
            start: 0,
        }
    }

    pub fn declared(self, declare: &Declare) -> Self {
        let format = if declare.binary { Format::Binary } else { Format::Text };
        Self {
            format,
            formats: Formats::from_slice(&[format]),
            hold: declare.hold,
            scroll: declare.scroll,
            ..self
        }
    }

    /// One that goes on from where the portal stands.
    pub fn of_portal(Portal { statement, formats, progress, epoch }: Portal) -> Result<Self> {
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
        Ok(Self {
            formats,
            read,
            forgotten: read,
            position: read,
            ..Self::new(plan, execution, epoch)
        })
    }

    /// Takes back a held cursor's last movement.
    pub fn return_to(&mut self, position: i64) {
        self.position = position;
    }

    pub fn position(&self) -> i64 {
        self.position
    }

    pub fn fail(&mut self) {
        (self.failed, self.execution) = (true, None);
    }

    /// Whether its query has yet to end.
    pub fn has_more(&self) -> bool {
        self.execution.is_some()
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
        while self.read_one(env).await? {}
        env.require_labels()
    }

    async fn read_one(&mut self, env: &Environment) -> Result<bool> {
        let Some(execution) = &mut self.execution else { return Ok(false) };
        let Some(row) = execution.next().await? else {
            self.ended = self.execution.take();
            return Ok(false);
        };
        self.kept.push(env, row).await?;
        self.read += 1;
        Ok(true)
    }

    /// Moves to a row, or as near as there is one, and says whether that is a row.
    async fn seek(&mut self, env: &Environment, target: i64) -> Result<bool> {
        let is_forgotten = (1..=self.forgotten).contains(&target);
        if is_forgotten || target < self.position && !self.scroll {
            return Err(only_forward());
        }
        let needed = if self.held { self.start } else { target };
        loop {
            if !self.scroll {
                self.forgotten = (needed - 1).clamp(self.forgotten, self.read);
            }
            if self.forgotten == self.read {
                self.kept.truncate(0);
            }
            if self.read >= target || !self.read_one(env).await? {
                break;
            }
        }
        self.position = target.clamp(0, self.read + 1);
        Ok((1..=self.read).contains(&self.position))
    }

    async fn current(&mut self, env: &Environment) -> Result<&[Value]> {
        let later = (self.read - self.position) as usize;
        self.kept.get(env, &mut self.mark, self.kept.len() - 1 - later).await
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

    /// Makes the movement, and counts the rows that it passes. They go to the caller, if one is given.
    pub async fn travel(
        &mut self,
        env: &Environment,
        name: &[u8],
        movement: Movement,
        mut caller: Option<&mut impl Caller>,
    ) -> Outcome<u64> {
        self.start = self.position;
        if self.failed {
            return Err(cannot_be_run(name).into());
        }
        let plan = self.plan.clone();
        let columns = plan.prepared.columns().unwrap_or_default();
        if plan.names_relations {
            env.listing().await?;
        }
        if let Some(caller) = &mut caller {
            caller.begin_rows(columns, Some(self.format));
        }
        // A held cursor has no lock that keeps its rows' types as they were.
        let has_rows = columns.iter().any(|it| it.ty.element().unwrap_or(it.ty).is_row());
        let changes = match self.held && has_rows {
            true => Box::pin(plan.changes_of_row_types(env)).await?,
            false => Vec::new(),
        };
        let (mut target, step, count) = self.route(env, movement).await?;
        let mut visited = 0;
        while visited < count && self.seek(env, target).await? {
            if let Some(caller) = &mut caller {
                let mut row = Cow::Borrowed(self.current(env).await?);
                for change in &changes {
                    let mut values = row.to_mut().iter_mut().zip(columns);
                    if !values.all(|(value, column)| change.apply(value, column.ty)) {
                        return Err(RowType::outdated().into());
                    }
                }
                caller.send_row(columns, &row).await?;
                caller.flush_if_full().await?;
            }
            (target, visited) = (target + step, visited + 1);
        }
        env.require_labels()?;
        Ok(visited)
    }
}

fn only_forward() -> SqlError {
    sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
        .with_hint("Declare it with SCROLL option to enable backward scan.")
}
