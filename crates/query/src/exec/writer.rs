//! Writes single rows of one table under its rules: triggers, generated columns, NOT NULL, CHECK
//! and foreign keys.

use baton_catalog::{Column, Conflict, Edit, LockedRow, Modified, Refused, Rows, Table};
use baton_transactions::{Approach, RowLock, Sight, Wait};
use baton_values::{Result, SqlError, Value, sql_error, to_text};

use super::decision::Decision;
use super::partitions::split_key;
use super::triggers::Transition;
use super::{Cx, eval_immutable};
use crate::plan::{PolicyCheck, Rules, identical, stays_in_its_row};
use crate::{Environment, TableExpressions};

pub(super) struct Writer<'a> {
    pub cx: Cx<'a>,
    rules: &'a Rules,
    pub table: &'a Table,
    pub rows: Rows<'a>,
    expressions: TableExpressions<'a>,
    reached: Reached<'a>,
}

/// How a statement came to a table, which decides what becomes of a row that is outside its bound.
#[derive(Clone, Copy)]
enum Reached<'a> {
    Directly,
    /// With a new row of the parent that has these rules.
    ThroughRouting(&'a Rules),
    /// With an updated row that has left another partition of that parent.
    ByMove(&'a Rules),
    /// By a scan of that parent.
    InScan(&'a Rules),
}

/// What a visit is to do with a row.
pub(super) enum Intent {
    Make(Edit),
    /// Only to take the lock that this write will need, though its row is not yet complete. To wait for that
    /// lock while holding a weaker one would deadlock with a sharer of the key that goes on to update the row.
    LockFor(Edit),
}

impl From<Edit> for Intent {
    fn from(edit: Edit) -> Self {
        Self::Make(edit)
    }
}

/// What has been done to a row.
#[derive(Clone, Copy)]
pub(super) enum Written<'r> {
    /// An insert has no old version, and a delete no new one.
    Version(Option<&'r [Value]>, Option<&'r [Value]>),
    /// It knows neither, and so is made only where nothing needs them: see [`crate::plan::Additive`].
    Addition(&'r baton_transactions::Addition),
}

/// New rows that have been admitted, and are yet to be written.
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

/// To skip such a row would lose the statement's change, and to write it would lose the code's.
pub(super) fn written_by_code() -> SqlError {
    sql_error!(
        TRIGGERED_DATA_CHANGE_VIOLATION,
        "row to be changed was already modified by an operation triggered by the current command"
    )
    .with_hint("Change other rows from an AFTER trigger, and not from a BEFORE trigger.")
}

impl<'a> Writer<'a> {
    pub fn new(cx: Cx<'a>, rules: &'a Rules) -> Self {
        let table = &*rules.row.table;
        let expressions = TableExpressions::new(cx.run.env, &rules.computed_indexes);
        Self {
            cx,
            rules,
            table,
            rows: Rows::new(table, cx.statement()),
            expressions,
            reached: Reached::Directly,
        }
    }

    fn of_partition(&self, at: usize, reached: Reached<'a>) -> Box<Self> {
        Box::new(Self { reached, ..Self::new(self.cx, &self.rules.partitions[at]) })
    }

    /// The rules of the table that the statement names. Only that one's policies and privileges count.
    fn named(&self) -> &'a Rules {
        match self.reached {
            Reached::Directly => self.rules,
            _ if baton_host::planted!("partition-escapes-its-parents-policies") => self.rules,
            Reached::ThroughRouting(parent) | Reached::ByMove(parent) | Reached::InScan(parent) => {
                parent
            }
        }
    }

    /// The position and the writer of a new row's partition, if the table is partitioned.
    pub fn route(&self, row: &[Value]) -> Result<Option<(usize, Box<Self>)>> {
        let Some(by) = &self.table.partitioning else { return Ok(None) };
        let (env, key) = (self.cx.run.env, &row[by.column]);
        let Some(at) = by.route(key) else {
            let (table, column) = (&self.table.name, &self.table.columns[by.column]);
            let mut error =
                sql_error!(CHECK_VIOLATION, "no partition of relation \"{table}\" found for row");
            error.detail = show(env, self.table, std::iter::once((column, key))).map(|key| {
                format!("Partition key of the failing row contains ({}) = ({key}).", column.name)
            });
            return Err(env.access().naming(self.table, error));
        };
        Ok(Some((at, self.of_partition(at, Reached::ThroughRouting(self.rules)))))
    }

    /// Locks the row whose key a scan gave, and gives its key of now in the same form.
    pub async fn lock(&self, key: &[u8], approach: Approach) -> Result<Option<LockedRow>> {
        if self.table.partitioning.is_none() {
            return self.rows.lock(key, approach).await;
        }
        let (at, own) = split_key(key);
        let rows = Rows::new(&self.rules.partitions[at].row.table, self.cx.statement());
        let mut locked = rows.lock(own, approach).await?;
        locked.iter_mut().for_each(|it| it.key.insert_from_slice(0, &key[..key.len() - own.len()]));
        Ok(locked)
    }

    /// The parent's rules, if an updated row is to go on in another of its partitions.
    fn departs(&self, new: &[Value]) -> Option<&'a Rules> {
        match self.reached {
            Reached::InScan(parent) if !self.table.admits(new) => Some(parent),
            _ => None,
        }
    }

    /// Deletes a locked row, and inserts its new version through the parent.
    async fn relocate(
        &self,
        parent: &'a Rules,
        key: &[u8],
        old: Vec<Value>,
        mut new: Vec<Value>,
    ) -> Result<Modified> {
        if !self.run_ahead(Some(&old), None).await? {
            return Ok(Modified::Absent);
        }
        let edit = if baton_host::planted!("moved-row-seems-deleted") {
            Edit::Delete
        } else {
            Edit::Depart
        };
        let left =
            self.visit(key, Sight::Occupant, RowLock::Update, |_, _| Ok(edit.clone())).await?;
        if !matches!(left, Modified::Deleted { .. }) {
            return Ok(left);
        }
        let (_, mut to) = Self::new(self.cx, parent).route(&new)?.expect("a parent is partitioned");
        to.reached = Reached::ByMove(parent);
        if !to.admit(&mut new).await? {
            return Ok(Modified::Absent);
        }
        to.insert(&new).await?;
        Ok(Modified::Updated { old, new, was_own: false })
    }

    /// Computes the generated columns and applies the constraints, none of which waits.
    pub fn complete(&self, row: &mut [Value], is_update: bool) -> Result<()> {
        let context = self.cx.run.env;
        for (column, value) in self.rules.computed(is_update) {
            row[*column] = eval_immutable(context, value, row)?;
        }
        self.require_values(row)?;
        for (name, check) in &self.rules.checks {
            self.judge(name, &eval_immutable(context, check, row)?, row)?;
        }
        Ok(())
    }

    /// Does all that comes before a write, for rules that [run ahead](Rules::run_ahead). False if
    /// a trigger has called the write off.
    async fn run_ahead(
        &self,
        old: Option<&[Value]>,
        mut new: Option<&mut Vec<Value>>,
    ) -> Result<bool> {
        let Self { cx, rules, .. } = *self;
        if let (None, Some(row)) = (old, &mut new) {
            rules.generated.iter().for_each(|(column, _)| row[*column] = Value::Null);
        }
        if !cx.fire_for_row(rules, old, new.as_deref_mut()).await? {
            return Ok(false);
        }
        if let Some(row) = &mut new {
            if self.departs(row).is_some() {
                return Ok(true);
            } else if old.is_some() {
                self.require_bound(row)?;
            }
            for (column, value) in rules.computed(old.is_some()) {
                row[*column] = cx.eval_on(value, row).await?;
            }
            let Rules { row: slots, policies, .. } = self.named();
            let is_update = old.is_some() || matches!(self.reached, Reached::ByMove(_));
            let policies = if is_update { &policies.updated } else { &policies.inserted };
            if !policies.is_empty() && !baton_host::planted!("new-row-escapes-its-policies") {
                cx.load(slots.all(), row.iter().cloned());
                self.require_policies(policies, "").await?;
            }
            self.require_values(row)?;
            for (name, check) in rules.checks.iter().filter(|it| !cx.waives(&it.1)) {
                self.judge(name, &cx.eval_on(check, row).await?, row)?;
            }
        }
        let rows = Vec::from_iter(old.into_iter().chain(new.as_deref().map(Vec::as_slice)));
        cx.nesting(self.expressions.compute(None, &rows)).await.map(|()| true)
    }

    /// For the row that an upsert would update, which is in the frame.
    pub async fn require_right_to_update(&self) -> Result<()> {
        self.require_policies(&self.named().policies.conflicting, " (USING expression)").await
    }

    async fn require_policies(&self, checks: &'a [PolicyCheck], clause: &str) -> Result<()> {
        for PolicyCheck { name, condition } in checks {
            if !self.cx.eval(condition).await?.is_true() {
                let name = name.as_ref().map(|name| format!(" \"{name}\"")).unwrap_or_default();
                return Err(sql_error!(
                    INSUFFICIENT_PRIVILEGE,
                    "new row violates row-level security policy{name}{clause} for table \"{}\"",
                    self.named().row.table.name
                ));
            }
        }
        Ok(())
    }

    /// Makes a new row ready to be written. False if a trigger has called that off.
    pub async fn admit(&self, row: &mut Vec<Value>) -> Result<bool> {
        match self.rules.run_ahead {
            true => Box::pin(self.run_ahead(None, Some(row))).await,
            false => self.complete(row, false).map(|()| true),
        }
    }

    fn require_values(&self, row: &[Value]) -> Result<()> {
        let table = &self.table.name;
        baton_values::check_stored_row(row)?;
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
        self.require_bound(row)
    }

    fn require_bound(&self, row: &[Value]) -> Result<()> {
        let table = &self.table.name;
        match self.reached {
            _ if self.table.admits(row) => Ok(()),
            Reached::Directly => Err(self.about(
                row,
                sql_error!(
                    CHECK_VIOLATION,
                    "new row for relation \"{table}\" violates partition constraint"
                ),
            )),
            _ => Err(SqlError::unsupported(
                "moving a row to another partition by ON CONFLICT or a BEFORE INSERT trigger",
            )),
        }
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
        error.detail = show(self.cx.run.env, &self.named().row.table, values)
            .map(|row| format!("Failing row contains ({row})."));
        self.cx.run.env.access().naming(self.table, error)
    }

    /// The last step of every write, by any statement and any route. An error takes the write back with the statement.
    pub async fn finish(&self, key: &[u8], written: Written<'_>) -> Result<()> {
        let Table { foreign_keys, referenced_by, partition_of, .. } = self.table;
        self.cx.run.env.count_usage(self.table.oid, crate::Usage::of_write(written));
        self.cx.run.env.access().count_change();
        if !self.table.publishing.audiences.is_empty() {
            Box::pin(self.capture(key, written)).await?;
        }
        let Written::Version(old, new) = written else { return Ok(()) };
        if let (Some(new), Some(_)) = (new, partition_of)
            && let Some(default) = self.cx.former_default(self.table).await?
        {
            Box::pin(self.rows.require_unseen_in(&default, new, &self.expressions)).await?;
        }
        if !(foreign_keys.is_empty() && referenced_by.is_empty() && self.rules.triggers.is_empty())
        {
            Box::pin(self.cx.queue_for_row(self.rules, key, Transition { old, new })).await?;
        }
        Ok(())
    }

    /// Admits a new row, and inserts it where it belongs. False if a trigger has called that off.
    pub async fn place(&self, row: &mut Vec<Value>) -> Result<bool> {
        let routed = self.route(row)?;
        let to = routed.as_ref().map_or(self, |(_, to)| to);
        Ok(to.admit(row).await? && to.insert(row).await.map(|()| true)?)
    }

    /// For a row that has been admitted.
    pub async fn insert(&self, row: &[Value]) -> Result<()> {
        if self.rules.is_for_view() {
            return Ok(());
        }
        assert!(
            self.table.partitioning.is_none(),
            "no scan would find a row in a parent's own tree"
        );
        let key = self.rows.insert(row, &self.expressions).await?;
        self.finish(&key, Written::Version(None, Some(row))).await
    }

    pub fn gather(&self, mut row: Vec<Value>, batch: &mut Batch) -> Result<()> {
        self.route(&row)?.as_ref().map_or(self, |(_, to)| to).complete(&mut row, false)?;
        batch.bytes += row.iter().map(Value::memory_size).sum::<usize>();
        batch.rows.push(row);
        Ok(())
    }

    /// Inserts the rows of a batch, which is much faster than one by one, and returns them.
    pub async fn insert_all(&self, batch: &mut Batch) -> Result<Vec<Vec<Value>>, Refused> {
        let Batch { rows, .. } = std::mem::take(batch);
        let mut partitions = Vec::new();
        if let Some(by) = &self.table.partitioning {
            for (row, values) in rows.iter().enumerate() {
                self.cx.step().await.map_err(|error| Refused { row, error })?;
                partitions.push(by.route(&values[by.column]));
            }
        }
        let (mut done, mut pairs) = (0, partitions.windows(2));
        for run in rows.chunk_by(|_, _| pairs.next().is_none_or(|pair| pair[0] == pair[1])) {
            let routed = self.route(&run[0]).map_err(|error| Refused { row: done, error })?;
            let written = routed.as_ref().map_or(self, |(_, to)| to).insert_run(run).await;
            written.map_err(|Refused { row, error }| Refused { row: done + row, error })?;
            done += run.len();
        }
        Ok(rows)
    }

    async fn insert_run(&self, rows: &[Vec<Value>]) -> Result<(), Refused> {
        let keys = self.rows.insert_all(rows, &self.expressions).await?;
        for (at, (row, key)) in rows.iter().zip(keys).enumerate() {
            self.finish(&key, Written::Version(None, Some(row)))
                .await
                .map_err(|error| Refused { row: at, error })?;
        }
        Ok(())
    }

    /// Inserts an admitted row unless it has a duplicate in one of `arbiters`.
    pub async fn try_insert(&self, row: &[Value], arbiters: &[usize]) -> Result<Option<Conflict>> {
        match self.rows.try_insert(row, arbiters, &self.expressions).await? {
            Ok(key) => self.finish(&key, Written::Version(None, Some(row))).await.map(|()| None),
            Err(conflict) => Ok(Some(conflict)),
        }
    }

    /// Like `Rows::modify`, starting with `lock`. It takes the strongest lock if a key's value does
    /// change. That a key is assigned, as ORMs do at every update, counts only before a trigger.
    pub async fn modify<I: Into<Intent>>(
        &self,
        key: &[u8],
        sight: Sight,
        lock: RowLock,
        decide: impl FnMut(&[Value], bool) -> Result<I>,
    ) -> Result<Modified> {
        if self.table.partitioning.is_some() {
            let (at, key) = split_key(key);
            let partition = self.of_partition(at, Reached::InScan(self.rules));
            return Box::pin(partition.modify_in_two_visits(key, sight, lock, decide)).await;
        }
        match self.rules.run_ahead {
            true => Box::pin(self.modify_in_two_visits(key, sight, lock, decide)).await,
            false => self.visit(key, sight, lock, decide).await,
        }
    }

    /// Locks the row, runs what comes before its write, and then writes it. `decide` may run many
    /// times with the leaf pinned, and a user's code must do neither.
    async fn modify_in_two_visits<I: Into<Intent>>(
        &self,
        key: &[u8],
        sight: Sight,
        lock: RowLock,
        mut decide: impl FnMut(&[Value], bool) -> Result<I>,
    ) -> Result<Modified> {
        let mut wanted = None;
        let take = |old: &[Value], changed| {
            wanted = None;
            let new = match decide(old, changed)?.into() {
                Intent::Make(Edit::Update(new)) => Some(new),
                Intent::Make(Edit::Delete) => None,
                no_write => return Ok(no_write),
            };
            wanted = Some((old.to_vec(), new.clone()));
            Ok(if baton_host::planted!("trigger-fires-before-the-lock") {
                Intent::Make(Edit::Leave)
            } else {
                Intent::LockFor(new.map_or(Edit::Delete, Edit::Update))
            })
        };
        let first_lock = if self.rules.fires_before_key { RowLock::Update } else { lock };
        let locked = self.visit(key, sight, first_lock, take).await?;
        let (Modified::Kept, Some((old, mut new))) = (&locked, wanted) else { return Ok(locked) };
        if !self.run_ahead(Some(&old), new.as_mut()).await? {
            return Ok(Modified::Absent);
        }
        // The lock may have followed the row to another key.
        let moved = self.rows.key_of(&old);
        let key = moved.as_deref().unwrap_or(key);
        let edit = match new {
            Some(new) if let Some(parent) = self.departs(&new) => {
                return Box::pin(self.relocate(parent, key, old, new)).await;
            }
            new => new.map_or(Edit::Delete, Edit::Update),
        };
        self.visit(key, Sight::Occupant, lock, |_, _| Ok(edit.clone())).await
    }

    /// Whether an updated row that is yet to be completed may get a generated key, or leave its partition.
    fn may_lose_key(&self, old: &[Value], new: &[Value]) -> bool {
        self.departs(new).is_some() || self.rules.derives_key(|at| old[at] != new[at])
    }

    async fn visit<I: Into<Intent>>(
        &self,
        key: &[u8],
        sight: Sight,
        mut lock: RowLock,
        mut decide: impl FnMut(&[Value], bool) -> Result<I>,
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
                let (mut edit, only_locks) = match decide(old, changed)?.into() {
                    Intent::Make(edit) => (edit, false),
                    Intent::LockFor(edit) => (edit, true),
                };
                is_too_weak = false;
                if let Edit::Update(new) = &mut edit {
                    if !self.rules.run_ahead && !only_locks {
                        self.complete(new, true)?;
                    }
                    let changes_key =
                        |at: usize| old[at] != new[at] && self.table.is_key_column(at);
                    is_too_weak = lock < RowLock::Update
                        && ((0..old.len()).any(changes_key)
                            || only_locks && self.may_lose_key(old, new));
                }
                Ok(match edit {
                    _ if is_too_weak => Edit::Leave,
                    _ if only_locks => Edit::Lock,
                    edit => edit,
                })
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
                Modified::Updated { old, new, was_own } => {
                    self.finish(key, Written::Version(Some(old), Some(new))).await?;
                    if *was_own && self.rules.run_ahead {
                        Box::pin(self.cx.recheck_kept_keys(self.rules, key, old, new)).await?;
                    }
                }
                Modified::Deleted { old } => {
                    self.finish(key, Written::Version(Some(old), None)).await?
                }
                _ => {}
            }
            return Ok(modified);
        }
    }

    /// Whether the update that was just made would have succeeded too, and touched nothing but its
    /// row, on each version that a crash could leave in place of the one that it built on. Its tag
    /// then says nothing about which of them are durable (rule 18).
    pub fn would_update_any_base(&self, key: &[u8], decision: &Decision) -> bool {
        let table = self.table;
        let succeeds_alone = |old: &Vec<Value>| {
            if !self.cx.knows_labels(table, old) {
                return false;
            }
            let Ok(Edit::Update(mut new)) = decision.edit(old) else { return false };
            self.complete(&mut new, true).is_ok()
                && stays_in_its_row(table, |at| !identical(&old[at], &new[at]))
        };
        !self.rules.run_ahead
            && self.rows.possible_bases(key).is_some_and(|bases| bases.iter().all(succeeds_alone))
    }

    /// Emits the row that was written or deleted, if one was, for RETURNING and the count.
    pub async fn emit(&self, modified: Modified) -> Result<()> {
        match modified {
            Modified::Updated { new: row, .. } | Modified::Deleted { old: row } => {
                self.cx.load(self.rules.row.all(), row);
                self.cx.emit().await
            }
            Modified::WrittenByCode => Err(written_by_code()),
            Modified::Kept | Modified::Absent | Modified::AlreadyWritten => Ok(()),
        }
    }
}
