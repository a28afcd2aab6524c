//! `DECLARE`, `FETCH` and `MOVE`.
//!
//! A cursor reads its query only as far as it is moved. It keeps the rows behind it if it was
//! declared `SCROLL`, and reads all those ahead at the commit if it was declared `WITH HOLD`.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::OrSqlError;
use baton_query::{Column, Execution};
use baton_values::{Result, SqlError, Value, sql_error};

use super::execute::Ran;
use super::output::{MAX_KEPT_BYTES, Sink, too_much_kept};
use super::{Conversation, Outcome, Plan};
use crate::Format;
use crate::environment::Environment;
use crate::syntax::{Declare, Fetch, Movement};

pub(super) struct Cursor {
    pub format: Format,
    pub hold: bool,
    /// Zero once the cursor has outlived its transaction.
    pub epoch: u64,
    held: bool,
    scroll: bool,
    plan: Arc<Plan>,
    /// `None` once it has given its last row.
    execution: Option<Execution>,
    /// The last of the rows that were read. Rows are numbered from 1.
    kept: VecDeque<Vec<Value>>,
    kept_bytes: usize,
    read: i64,
    /// The current row: 0 before the first, and one more than `read` after the last.
    position: i64,
}

impl Cursor {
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
        Ok(())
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
        if self.kept_bytes > MAX_KEPT_BYTES { Err(too_much_kept()) } else { Ok(true) }
    }

    /// Moves to a row, or as near as there is one, and says whether that is a row.
    async fn seek(&mut self, target: i64) -> Result<bool> {
        if target < self.position && !self.scroll {
            return Err(only_forward());
        }
        loop {
            while !self.scroll && !self.kept.is_empty() && self.first_kept() < target {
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
        if plan.prepared.writes() && (declare.hold || declare.scroll) {
            return Err(SqlError::unsupported("a SCROLL or WITH HOLD cursor that locks rows"));
        }
        let statement = env.statement();
        statement.snapshot().await.or_sql()?;
        let cursor = Cursor {
            format: if declare.binary { Format::Binary } else { Format::Text },
            hold: declare.hold,
            epoch: self.block.epoch,
            held: false,
            scroll: declare.scroll,
            execution: Some(plan.start(env, params, statement).await?),
            plan,
            kept: VecDeque::new(),
            kept_bytes: 0,
            read: 0,
            position: 0,
        };
        self.cursors.insert(declare.name.as_bytes().into(), cursor);
        Ok(())
    }

    /// A cursor whose query fails is closed.
    pub(super) async fn fetch(
        &mut self,
        env: &Environment,
        fetch: &Fetch,
        sink: &mut Sink,
    ) -> Outcome<Ran> {
        let found = self.cursors.remove_entry(fetch.cursor.as_bytes());
        let (name, mut cursor) = found.ok_or_else(|| no_cursor(&fetch.cursor))?;
        let plan = cursor.plan.clone();
        let columns = plan.prepared.columns().unwrap_or_default();
        if plan.names_relations {
            env.listing().await?;
        }
        if sink.describes && !fetch.discard {
            sink.formats.push(cursor.format);
            self.begin_rows(columns, sink);
        }
        let (mut target, step, count) = cursor.route(env, fetch.movement).await?;
        let mut visited = 0;
        while visited < count && cursor.seek(target).await? {
            if !fetch.discard {
                self.send_row(env, columns, cursor.current(), sink)?;
                self.flush_if_full().await?;
            }
            (target, visited) = (target + step, visited + 1);
        }
        self.cursors.insert(name, cursor);
        Ok(Ran::counted(if fetch.discard { "MOVE" } else { "FETCH" }, visited))
    }
}

fn size_of_row(row: &[Value]) -> usize {
    size_of::<Vec<Value>>() + row.iter().map(Value::memory_size).sum::<usize>()
}

pub(super) fn no_cursor(name: &str) -> SqlError {
    sql_error!(INVALID_CURSOR_NAME, "cursor \"{name}\" does not exist")
}

fn only_forward() -> SqlError {
    sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
        .with_hint("Declare it with SCROLL option to enable backward scan.")
}
