//! Writes single rows of one table under its rules: generated columns, NOT NULL, CHECK and
//! foreign keys.

use baton_catalog::{Column, Conflict, Edit, Modified, Refused, Rows, Table};
use baton_transactions::{Approach, RowLock, Sight, Wait};
use baton_values::{Result, SqlError, Value, sql_error, to_text};

use super::{Cx, eval_immutable};
use crate::plan::{Rules, identical};
use crate::{Environment, TableExpressions};

pub(super) struct Writer<'a> {
    cx: Cx<'a>,
    rules: &'a Rules,
    table: &'a Table,
    pub rows: Rows<'a>,
    expressions: TableExpressions<'a>,
}

/// New rows that have met the constraints that need no waiting, and are yet to be written.
#[derive(Default)]
pub(super) struct Batch {
    rows: Vec<Vec<Value>>,
    bytes: usize,
}

impl Batch {
    pub fn is_full(&self) -> bool {
        self.bytes >= 128 << 10
    }
}

/// Values of `table` for an error's detail, unless the role may not read them.
pub(super) fn show<'v>(
    env: &dyn Environment,
    table: &Table,
    values: impl Iterator<Item = (&'v Column, &'v Value)>,
) -> Option<String> {
    let show = |(column, value): (&Column, &Value)| {
        let text = if value.is_null() { "null".to_owned() } else { to_text(env, column.ty, value) };
        if text.len() > 64 { format!("{}...", &text[..text.floor_char_boundary(64)]) } else { text }
    };
    env.access().may_read(table).then(|| values.map(show).collect::<Vec<_>>().join(", "))
}

impl<'a> Writer<'a> {
    pub fn new(cx: Cx<'a>, rules: &'a Rules) -> Self {
        let table = &*rules.row.table;
        let expressions = TableExpressions::new(cx.run.env, &rules.computed_indexes);
        Self { cx, rules, table, rows: Rows::new(table, cx.statement()), expressions }
    }

    /// Computes the generated columns, and applies the constraints that need no waiting.
    fn complete(&self, row: &mut [Value]) -> Result<()> {
        let (context, table) = (self.cx.run.env, &self.table.name);
        for (column, value) in &self.rules.generated {
            row[*column] = eval_immutable(context, value, row)?;
        }
        baton_values::check_row(row)?;
        if let Some((_, column)) =
            self.table.live_columns().find(|(at, column)| column.not_null && row[*at].is_null())
        {
            let name = &column.name;
            let error = sql_error!(
                NOT_NULL_VIOLATION,
                "null value in column \"{name}\" of relation \"{table}\" violates not-null constraint"
            );
            return Err(self.about(row, error).with_column(name));
        }
        for (name, check) in self.rules.checks.iter().filter(|(_, check)| !check.may_wait()) {
            self.judge(name, &eval_immutable(context, check, row)?, row)?;
        }
        Ok(())
    }

    fn judge(&self, check: &str, outcome: &Value, row: &[Value]) -> Result<()> {
        if *outcome != Value::Bool(false) {
            return Ok(());
        }
        let table = &self.table.name;
        let error = sql_error!(
            CHECK_VIOLATION,
            "new row for relation \"{table}\" violates check constraint \"{check}\""
        );
        Err(self.about(row, error).with_constraint(check))
    }

    fn about(&self, row: &[Value], mut error: SqlError) -> SqlError {
        let values = self.table.live_columns().map(|(at, column)| (column, &row[at]));
        error.detail = show(self.cx.run.env, self.table, values)
            .map(|row| format!("Failing row contains ({row})."));
        self.cx.run.env.access().naming(self.table, error)
    }

    /// What is left to do once a row is written. An error takes the write back with the statement.
    async fn follow_up(
        &self,
        key: &[u8],
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Result<()> {
        for (name, check) in self.rules.checks.iter().filter(|(_, check)| check.may_wait()) {
            if let Some(new) = new {
                self.judge(name, &Box::pin(self.cx.eval_on(check, new)).await?, new)?;
            }
        }
        if !self.table.foreign_keys.is_empty() || !self.table.referenced_by.is_empty() {
            Box::pin(self.cx.note_write(self.table, key, old, new)).await?;
        }
        Ok(())
    }

    pub async fn insert(&self, row: &mut [Value]) -> Result<()> {
        self.complete(row)?;
        let key = self.rows.insert(row, &self.expressions).await?;
        self.follow_up(&key, None, Some(row)).await
    }

    pub fn gather(&self, mut row: Vec<Value>, batch: &mut Batch) -> Result<()> {
        self.complete(&mut row)?;
        batch.bytes += row.iter().map(Value::memory_size).sum::<usize>();
        batch.rows.push(row);
        Ok(())
    }

    /// Inserts the rows of a batch, which is much faster than one by one, and returns them.
    pub async fn insert_all(&self, batch: &mut Batch) -> Result<Vec<Vec<Value>>, Refused> {
        let Batch { rows, .. } = std::mem::take(batch);
        if rows.is_empty() {
            return Ok(rows);
        }
        let keys = self.rows.insert_all(&rows, &self.expressions).await?;
        for (at, (row, key)) in rows.iter().zip(keys).enumerate() {
            self.follow_up(&key, None, Some(row))
                .await
                .map_err(|error| Refused { row: at, error })?;
        }
        Ok(rows)
    }

    /// Inserts the row unless it has a duplicate in one of `arbiters`.
    pub async fn try_insert(
        &self,
        row: &mut [Value],
        arbiters: &[usize],
    ) -> Result<Option<Conflict>> {
        self.complete(row)?;
        match self.rows.try_insert(row, arbiters, &self.expressions).await? {
            Ok(key) => self.follow_up(&key, None, Some(row)).await.map(|()| None),
            Err(conflict) => Ok(Some(conflict)),
        }
    }

    /// Like `Rows::modify`, starting with `lock`. It takes the strongest lock if a key's value does
    /// change, and not just because a key is assigned, which ORMs do at every update.
    pub async fn modify(
        &self,
        key: &[u8],
        sight: Sight,
        mut lock: RowLock,
        mut decide: impl FnMut(&[Value], bool) -> Result<Edit>,
    ) -> Result<Modified> {
        let mut has_learnt = false;
        loop {
            let (mut is_too_weak, mut has_new_label) = (false, false);
            let approach = Approach { sight, lock, wait: Wait::Block };
            let modify = self.rows.modify(key, approach, &self.expressions, |old, changed| {
                // The lock keeps the row from getting yet another label meanwhile.
                has_new_label = !has_learnt && !self.cx.knows_labels(self.table, old);
                if has_new_label {
                    return Ok(Edit::Lock);
                }
                let mut edit = decide(old, changed)?;
                is_too_weak = false;
                if let Edit::Update(new) = &mut edit {
                    self.complete(new)?;
                    let changes_key =
                        |at: usize| old[at] != new[at] && self.table.is_key_column(at);
                    is_too_weak = lock < RowLock::Update && (0..old.len()).any(changes_key);
                }
                Ok(if is_too_weak { Edit::Leave } else { edit })
            });
            let modified = modify.await?;
            match &modified {
                Modified::Kept if has_new_label => {
                    Box::pin(self.cx.run.env.access().refresh()).await?;
                    has_learnt = true;
                    continue;
                }
                Modified::Kept if is_too_weak => {
                    lock = RowLock::Update;
                    continue;
                }
                Modified::Updated { old, new } => self.follow_up(key, Some(old), Some(new)).await?,
                Modified::Deleted { old } => self.follow_up(key, Some(old), None).await?,
                _ => {}
            }
            return Ok(modified);
        }
    }

    /// Whether the update that was just made would have succeeded too, and touched nothing but its
    /// row, on each version that a crash could leave in place of the one that it built on. Its tag
    /// then says nothing about which of them are durable (rule 18).
    pub fn would_update_any_base(
        &self,
        key: &[u8],
        decide: impl Fn(&[Value]) -> Result<Edit>,
    ) -> bool {
        let table = self.table;
        let succeeds_alone = |old: &Vec<Value>| {
            if !self.cx.knows_labels(table, old) {
                return false;
            }
            let Ok(Edit::Update(mut new)) = decide(old) else { return false };
            let indexed = table.indexes.iter().flat_map(|index| &index.columns_used);
            let referring = table.foreign_keys.iter().flat_map(|key| &key.columns);
            self.complete(&mut new).is_ok()
                && indexed.chain(referring).all(|&at| identical(&old[at], &new[at]))
        };
        !self.rules.checks.iter().any(|(_, check)| check.may_wait())
            && self.rows.possible_bases(key).is_some_and(|bases| bases.iter().all(succeeds_alone))
    }

    /// Emits the row that was written or deleted, if one was, for RETURNING and the count.
    pub async fn emit(&self, modified: Modified) -> Result<()> {
        match modified {
            Modified::Updated { new: row, .. } | Modified::Deleted { old: row } => {
                self.cx.load(self.rules.row.all(), row);
                self.cx.emit().await
            }
            _ => Ok(()),
        }
    }
}
