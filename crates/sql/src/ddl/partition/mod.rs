//! Makes a table partitioned, and creates, attaches and detaches its partitions.
//!
//! A parent is locked before any of its partitions, as by the statements that use them.

mod bound;
mod inherit;
mod rules;

use baton_catalog::{
    Column, Leaving, Named, OrSqlError, Partition, PartitionOf, Partitioning, Relation, Semantics,
    Strategy, Table,
};
use baton_syntax::{BoundSpec, Constraint, ConstraintKind, Detaching, Kind, Name, PartitionChange};
use baton_transactions::{Need, TableLock, Wait};
use baton_values::{Oid, Result, SqlError, Type, Value, sql_error};

pub(super) use inherit::{pass_on, pass_on_dropped_index};
pub(super) use rules::{alter_table, require_own};

use super::constraint::Contents;
use super::{Draft, Env, column_position, find_owned, owned_table, require_not_in_use};

const LOCK: TableLock = TableLock::AccessExclusive;

fn partitioning(table: &Table) -> Result<&Partitioning> {
    let name = &table.name;
    let found = table.partitioning.as_ref();
    found
        .ok_or_else(|| sql_error!(INVALID_OBJECT_DEFINITION, "table \"{name}\" is not partitioned"))
}

/// The lock under which a change starts.
pub(super) fn lock_for(change: &PartitionChange) -> TableLock {
    match change {
        PartitionChange::Detach(_, Detaching::AtOnce) | PartitionChange::AttachIndex(_) => LOCK,
        _ => TableLock::ShareUpdateExclusive,
    }
}

pub(super) async fn change(
    env: &Env,
    name: &Name,
    named: Named,
    change: &PartitionChange,
) -> Result<()> {
    match (change, named) {
        (PartitionChange::Attach(name, bound), Named::Relation(Relation::Table(parent))) => {
            partitioning(&parent)?;
            // It will lock the tables that these refer to, for which the parent's users may then wait.
            if !parent.foreign_keys.is_empty() {
                env.access.table(parent.oid, LOCK).await?;
            }
            let table = owned_table(env, name, LOCK).await?;
            require_not_in_use(env, "ALTER TABLE", &table)?;
            rules::require_fit(&table, &parent)?;
            Draft::of(env, &table).join(&parent, bound).await
        }
        (PartitionChange::Detach(name, how), Named::Relation(Relation::Table(parent))) => {
            // It is the usual step before a drop.
            let _need = env.connection.declare_need(Need::Vital);
            detach(env, &parent, name, *how).await
        }
        (PartitionChange::AttachIndex(name), Named::Index(parent, origin)) => {
            match find_owned(env, name, LOCK).await?.ok_or_else(|| super::no_relation(name))? {
                Named::Index(table, at) => {
                    Draft::of(env, &table).attach_index(at, &parent, origin).await
                }
                Named::Relation(_) => Err(super::wrong_kind(name, Kind::Index)),
            }
        }
        (PartitionChange::AttachIndex(_), _) => Err(super::wrong_kind(name, Kind::Index)),
        _ => Err(super::wrong_kind(name, Kind::Table)),
    }
}

impl Draft<'_> {
    pub(super) fn partition_by(&mut self, strategy: Strategy, column: &str) -> Result<()> {
        use Type::{
            Bool, Date, Int2, Int4, Int8, Numeric, Text, Timestamp, Timestamptz, Uuid, Varchar,
        };
        let column = column_position(&self.table, column)?;
        let key = &self.table.columns[column];
        if key.is_generated() {
            return Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "cannot use generated column in partition key"
            ));
        }
        let types =
            [Bool, Date, Int2, Int4, Int8, Numeric, Text, Timestamp, Timestamptz, Uuid, Varchar];
        if key.domain.is_some() || !types.contains(&key.ty) {
            return Err(SqlError::unsupported("a partition key of this type"));
        }
        self.table.partitioning =
            Some(Partitioning { strategy, column, partitions: Vec::new(), leaving: None });
        rules::require_supported(&self.table)
    }

    /// Gives a new table the columns of its parent, each in its place.
    pub(super) async fn take_columns_of(&mut self, parent: &Table) -> Result<()> {
        let copy = |column: &Column| Column {
            default: column.default.clone().filter(|_| column.identity().is_none()),
            missing: Value::Null,
            comment: None,
            computed_by: Semantics::VOUCHED,
            ..column.clone()
        };
        self.table.columns = parent.columns.iter().map(copy).collect();
        for (_, column) in self.table.live_columns() {
            super::column::admit_type(self.env, column).await?;
        }
        self.adopt_defaults(parent).await
    }

    /// Makes the table a partition. It needs the parent's strongest lock only at the end.
    pub(super) async fn join(&mut self, parent: &Table, spec: &BoundSpec) -> Result<()> {
        let (env, by) = (self.env, partitioning(parent)?);
        let bound = bound::compute(&Draft::of(env, parent), &self.table.name, spec).await?;
        self.table.partition_of = Some(PartitionOf {
            parent: parent.oid,
            column: by.column,
            is_default: bound.is_none(),
            bounds: bound.clone().map_or_else(|| by.bounds(), |own| vec![own]),
            inherited: Vec::new(),
        });
        rules::require_supported(&self.table)?;
        self.save().await?;
        self.verify_bound().await?;
        // A rewrite for the primary key would fail every older snapshot that reads the parent.
        let is_new = env.transaction().has_never_had_rows(self.table.tree).await.or_sql()?;
        let contents = if is_new { Contents::New } else { Contents::Existing };
        Box::pin(self.inherit(parent, &[], contents)).await?;
        let partition = Partition { table: self.table.oid, bound };
        change_partitions(env, parent.oid, LOCK, |by| by.add(partition)).await
    }

    async fn verify_bound(&self) -> Result<()> {
        let name = &self.table.name;
        let stray = || {
            sql_error!(
                CHECK_VIOLATION,
                "partition constraint of relation \"{name}\" is violated by some row"
            )
        };
        self.each_row(async |row| if self.table.admits(row) { Ok(()) } else { Err(stray()) })
            .await?;
        // The transaction goes on reading at its snapshot, which may show strays that others have removed.
        let transaction = self.env.transaction();
        if transaction.snapshot_if_taken().is_none() {
            return Ok(());
        }
        let outdated = || Err(baton_transactions::Error::ConcurrentUpdate).or_sql();
        let visit = async |row: &[Value]| if self.table.admits(row) { Ok(()) } else { outdated() };
        self.each_row_in(transaction.statement(), visit).await
    }
}

/// Changes a parent's list, and with it what its default partition may hold.
async fn change_partitions(
    env: &Env,
    parent: Oid,
    lock: TableLock,
    change: impl FnOnce(&mut Partitioning),
) -> Result<()> {
    let mut parent = Draft::of(env, &*env.access.table(parent, lock).await?);
    require_not_in_use(env, "change the partitions of", &parent.table)?;
    let by = parent.table.partitioning.as_mut().expect("a parent is partitioned");

    change(by);
    if let Some(default) = by.default_partition() {
        let mut default = Draft::of(env, &*env.access.table(default, LOCK).await?);
        let of = default.table.partition_of.as_mut().expect("it is a partition");
        if std::mem::replace(&mut of.bounds, by.bounds()).len() < of.bounds.len() {
            default.verify_bound().await?;
        }
        default.save().await?;
    }
    parent.save().await
}

/// Takes a table off its parent's list, if it is on one.
pub(super) async fn delist(env: &Env, table: &Table, lock: TableLock) -> Result<()> {
    if let Some(of) = &table.partition_of
        && env.access.by_oid(of.parent, lock, Wait::Block).await?.is_some()
    {
        change_partitions(env, of.parent, lock, |by| by.remove(table.oid)).await?;
    }
    Ok(())
}

async fn detach(env: &Env, parent: &Table, name: &Name, how: Detaching) -> Result<()> {
    let by = partitioning(parent)?;

    let stranger = || {
        sql_error!(
            UNDEFINED_TABLE,
            "relation \"{}\" is not a partition of relation \"{}\"",
            name.name,
            parent.name
        )
    };
    let table =
        match env.access.relation(name.qualifier(), &name.name, TableLock::AccessShare).await? {
            Relation::Table(table) if table.is_partition_of(parent.oid) => table,
            _ => return Err(stranger()),
        };
    let not_ready = |fault| {
        Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot detach \"{name}\": {fault}"))
    };
    let weak = TableLock::ShareUpdateExclusive;
    match (how, by.is_leaving(table.oid)) {
        (Detaching::Finalize, false) => return not_ready("no concurrent detach is pending"),
        (Detaching::Finalize, true) | (Detaching::AtOnce, false) => {}
        _ if by.leaving.is_some() => {
            return not_ready("a concurrent detach is pending, which FINALIZE completes");
        }
        _ if by.default_partition().is_some() => {
            return not_ready("CONCURRENTLY rules out a default partition");
        }
        _ => {
            let leaving = Some(Leaving { table: table.oid, since: None });
            change_partitions(env, parent.oid, weak, |by| by.leaving = leaving).await?;
            super::commit_and_begin(env).await?;
        }
    }
    // It stays a partition for as long as anyone may know the old list.
    if how != Detaching::AtOnce {
        let waited_from =
            env.transaction().fresh_statement().await.or_sql()?.snapshot().await.or_sql()?;
        env.transaction().wait_for_users(env.access.lock_of(parent.oid), LOCK).await.or_sql()?;
        // Meanwhile another may have finished this, attached the table again, and even begun anew.
        let now = env.access.by_oid(parent.oid, weak, Wait::Block).await?;
        if !matches!(&now, Some(Relation::Table(it)) if partitioning(it)?.leaving.is_some_and(|it| it.table == table.oid && it.since <= Some(waited_from)))
        {
            return Err(stranger());
        }
    }
    let mut draft = Draft::of(env, &*env.access.table(table.oid, LOCK).await?);
    delist(env, &table, weak).await?;
    require_not_in_use(env, "ALTER TABLE", &draft.table)?;
    // An earlier release may have left it copies of what the parent has dropped.
    Box::pin(draft.disinherit(&*env.access.table(parent.oid, weak).await?)).await?;
    // As in PostgreSQL, a concurrent one leaves the bound behind as a check.
    if how != Detaching::AtOnce
        && let Some(condition) = draft.table.bound_condition(&**env)
        && let text = baton_syntax::without_parentheses(&condition)?
        && draft.table.checks.iter().all(|check| check.expression.text != text)
    {
        let check = Constraint {
            name: None,
            kind: ConstraintKind::Check(text.to_owned()),
            not_valid: false,
        };
        Box::pin(draft.add_constraint(&check, Contents::New)).await?;
    }
    let of = draft.table.partition_of.take().expect("it is a partition");
    draft.table.triggers.retain(|trigger| of.inherited.iter().all(|it| it.own != trigger.oid));
    draft.save().await
}
