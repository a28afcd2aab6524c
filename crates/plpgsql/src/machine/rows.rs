//! The rows of a statement that a body has started.

use std::collections::VecDeque;
use std::sync::Arc;

use baton_query::{Command, Environment, Execution, Prepared, Set};
use baton_values::{Result, Type, Value};

use crate::UtilityResult;
use crate::layout::Layout;

#[derive(Default)]
pub(super) struct Rows {
    /// `None` if the statement returns no rows.
    pub layout: Option<Arc<Layout>>,
    /// `None` if it is no query.
    pub command: Option<Command>,
    /// Whether it changes rows, if only in its `WITH`.
    pub has_changes: bool,
    /// The rows that it has changed or given so far.
    pub count: u64,
    /// It stays after its last row, since a loop's tables are in use until the loop ends.
    execution: Option<Execution>,
    ready: VecDeque<Vec<Value>>,
    /// Those that come after `ready` and have outlasted their transaction, each as an array.
    held: Set,
}

impl Rows {
    pub fn of_query(
        prepared: &Prepared,
        layout: Option<Arc<Layout>>,
        execution: Execution,
    ) -> Self {
        let command = Some(prepared.command());
        let has_changes = prepared.changes_rows();
        Self { layout, command, has_changes, execution: Some(execution), ..Self::default() }
    }

    pub fn of_utility(UtilityResult { columns, rows, count }: UtilityResult) -> Self {
        let layout = columns.as_deref().map(Layout::of_columns);
        Self { layout, count: count.max(rows.len() as u64), ready: rows.into(), ..Self::default() }
    }

    pub fn types(&self) -> impl Iterator<Item = Type> {
        self.layout.iter().flat_map(|layout| &layout.fields).map(|field| field.ty)
    }

    /// Whether no running statement keeps their types as they are.
    pub fn is_held(&self) -> bool {
        self.execution.is_none()
    }

    pub fn changes_rows(&self) -> bool {
        matches!(self.command, Some(Command::Insert | Command::Update | Command::Delete))
    }

    /// Whether running it sets `FOUND`.
    pub fn finds_rows(&self) -> bool {
        self.changes_rows() || self.command == Some(Command::Select)
    }

    pub async fn next(&mut self, env: &dyn Environment) -> Result<Option<Vec<Value>>> {
        match self.ready.pop_front() {
            Some(row) => Ok(Some(row)),
            None => self.advance(env, <[Value]>::to_vec).await,
        }
    }

    /// Reads up to `count` rows, unless some have been read and not yet taken.
    pub async fn read_ahead(&mut self, env: &dyn Environment, count: usize) -> Result<()> {
        if self.ready.is_empty() {
            while self.ready.len() < count
                && let Some(row) = self.advance(env, <[Value]>::to_vec).await?
            {
                baton_values::check_row(&row)?;
                self.ready.push_back(row);
            }
        }
        Ok(())
    }

    pub async fn hold(&mut self, env: &dyn Environment, row: Vec<Value>) -> Result<()> {
        self.held.push(env, Value::array(row)).await
    }

    pub async fn hold_all(&mut self, env: &dyn Environment) -> Result<()> {
        let Some(mut execution) = self.execution.take() else { return Ok(()) };
        while let Some(row) = execution.next().await? {
            self.hold(env, row.to_vec()).await?;
        }
        Ok(())
    }

    /// Runs the statement to its end.
    pub async fn discard(&mut self, env: &dyn Environment) -> Result<()> {
        while self.advance(env, |_| ()).await?.is_some() {}
        Ok(())
    }

    async fn advance<T>(
        &mut self,
        env: &dyn Environment,
        take: impl FnOnce(&[Value]) -> T,
    ) -> Result<Option<T>> {
        let Some(execution) = &mut self.execution else {
            return Ok(self.held.next(env).await?.map(|row| take(&row.as_array().items)));
        };
        let row = execution.next().await?.map(take);
        self.count = execution.count();
        Ok(row)
    }
}
