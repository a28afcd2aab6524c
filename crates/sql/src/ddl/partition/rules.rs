//! What keeps partitions like their parent: which tables may join it, and how either may be altered.

use baton_catalog::{Column, ColumnDefault, Relation, Table};
use baton_syntax::{ColumnChange, ConstraintKind, TableChange};
use baton_transactions::{TableLock, Wait};
use baton_values::{Oid, Result, SqlError, sql_error};

use super::inherit::{is_same, pass_on_switches};
use crate::ddl::{Draft, Env, alter, require_owner};

pub(super) fn require_supported(table: &Table) -> Result<()> {
    if table.is_temporary() {
        return Err(SqlError::unsupported("partitioning a temporary table"));
    }
    let triggers = || table.triggers.iter().filter(|it| it.transition_tables() != [None; 2]);
    if triggers().any(|it| it.for_each_row || table.partitioning.is_some()) {
        return Err(SqlError::unsupported("a transition table across partitions"));
    }
    let Some(by) = &table.partitioning else { return Ok(()) };
    let mut unique = table.indexes.iter().filter(|index| index.is_unique());
    let fault = if table.partition_of.is_some() {
        "partitioning a partition"
    } else if unique.any(|index| index.parts.iter().all(|part| part.column() != Some(by.column))) {
        "a unique constraint that lacks its table's partition key"
    } else if table.foreign_keys.iter().any(|it| !it.validated) {
        "a NOT VALID foreign key on a partitioned table"
    } else if !table.referenced_by.is_empty() {
        "a foreign key to a partitioned table"
    } else if table.primary_key().is_some() && table.clustered().is_none() {
        "USING INDEX on a partitioned table"
    } else {
        return Ok(());
    };
    Err(SqlError::unsupported(fault))
}

/// Fails unless a table's definition lets it be attached.
pub(super) fn require_fit(table: &Table, parent: &Table) -> Result<()> {
    let name = &table.name;
    if table.partition_of.is_some() {
        return Err(sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is already a partition"));
    }

    let differs = |kind, part: &str| {
        Err(sql_error!(
            DATATYPE_MISMATCH,
            "table \"{name}\" differs from its parent in {kind} \"{part}\""
        ))
    };
    let fits = |own: &Column, origin: &Column| {
        (own.declared(), own.collation, own.is_generated())
            == (origin.declared(), origin.collation, origin.is_generated())
            && own.not_null >= origin.not_null
            && (!own.is_generated() || is_same(own.expression(), origin.expression()))
    };
    for (_, Column { name, .. }) in table.live_columns().chain(parent.live_columns()) {
        let places = table.column(name).zip(parent.column(name));
        if !places.is_some_and(|(own, origin)| fits(&table.columns[own], &parent.columns[origin])) {
            return differs("column", name);
        }
    }
    if let Some(check) =
        parent.checks.iter().find(|it| table.checks.iter().all(|own| own.name != it.name))
    {
        return differs("constraint", &check.name);
    }
    if parent.foreign_keys.iter().any(|key| key.parent == table.oid) {
        return Err(SqlError::unsupported("attaching a table that its parent refers to"));
    }
    let [own, origin] = [table, parent].map(|it| it.columns.iter().map(|column| &column.name));
    if !own.eq(origin) {
        return Err(SqlError::unsupported("a partition whose columns, dropped ones included, are in other places than its parent's")
            .with_hint("Make it with CREATE TABLE ... PARTITION OF."));
    }
    Ok(())
}

/// Fails if an index or a trigger, which is about to go, stands for one of the parent's.
pub(in crate::ddl) fn require_own(table: &Table, object: Oid, name: &str) -> Result<()> {
    match table.origin_of(object) {
        None => Ok(()),
        Some(_) => Err(sql_error!(
            DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop {name} because the parent of {} requires it",
            table.name
        )),
    }
}

/// `ALTER TABLE` of a partitioned table or of a partition.
pub(in crate::ddl) async fn alter_table(
    env: &Env,
    table: &Table,
    only: bool,
    changes: &[TableChange],
) -> Result<()> {
    let Some(by) = &table.partitioning else {
        let of = table.partition_of.as_ref().expect("it is one or the other");
        if let Some(Relation::Table(parent)) = env.access.peek_at(of.parent).await? {
            changes.iter().try_for_each(|change| require_local(table, &parent, change))?;
        }
        return Box::pin(alter::run(env, table, changes)).await;
    };
    for change in changes {
        if let TableChange::DropColumn { name, .. }
        | TableChange::Column(name, ColumnChange::Type { .. }) = change
            && table.column(name) == Some(by.column)
        {
            return Err(sql_error!(
                INVALID_TABLE_DEFINITION,
                "cannot drop or retype column \"{name}\" because it is the partition key"
            ));
        }
    }
    let is_repeated = |change| Ok(!by.partitions.is_empty() && is_repeated(table, change, only)?);
    let repeated = changes.iter().map(is_repeated).collect::<Result<Vec<_>>>()?;
    let lock = alter::lock_for(changes);
    for change in changes {
        if let TableChange::DropColumn { name, .. } = change
            && let Some(at) = table.column(name).filter(|at| !table.columns[*at].is_generated())
        {
            // The column's sequence goes with the parent's column, which is dropped first.
            for oid in table.staying_partitions() {
                let mut partition = Table::clone(&*env.access.table(oid, lock).await?);
                if partition.columns[at].default.take().is_some() {
                    env.access.save(partition).await?;
                }
            }
        }
    }
    Box::pin(alter::run(env, table, changes)).await?;
    let parent = env.access.table(table.oid, lock).await?;
    if parent.security.is_enabled && !table.security.is_enabled {
        keep_recording_writers_out(env, table).await?;
    }
    for oid in table.staying_partitions().filter(|_| repeated.contains(&true)) {
        // Each partition would get a sequence of its own.
        let added = &parent.columns[table.columns.len()..];
        if added.iter().any(|it| matches!(it.default, Some(ColumnDefault::Sequence { .. }))) {
            return Err(SqlError::unsupported("adding a serial column to a table with partitions"));
        }
        let partition = env.access.table(oid, lock).await?;
        require_owner(env, partition.owner, "table", &partition.name)?;
        env.frames.note_relation(oid);
        // A constraint that the statement drops must not stand in the way of its other changes.
        let mut draft = Draft::of(env, &partition);
        Box::pin(draft.disinherit(&parent)).await?;
        draft.save().await?;
        Box::pin(alter::run_part(env, &draft.table, changes, Some(&repeated))).await?;
    }
    for change in changes.iter().filter(|_| !only) {
        if let TableChange::SwitchTriggers(which, _) = change {
            pass_on_switches(env, &parent, which, lock).await?;
        }
    }
    super::pass_on(env, table, lock, only).await
}

/// A partition's writer tells the feed only at its first change whether the parent has row security.
async fn keep_recording_writers_out(env: &Env, parent: &Table) -> Result<()> {
    if env.access.is_captured().await? && !baton_host::planted!("feed-writers-outlast-a-securing") {
        for oid in parent.partitions() {
            env.access.by_oid(oid, TableLock::ShareRowExclusive, Wait::Block).await?;
        }
    }
    Ok(())
}

/// Whether a change of a parent is to be made in each partition too. Constraints are copied instead.
fn is_repeated(parent: &Table, change: &TableChange, only: bool) -> Result<bool> {
    use ColumnChange::{AddIdentity, Default, DropIdentity, SetIdentity};
    let is_required =
        |name: &String| parent.column(name).is_none_or(|at| parent.columns[at].not_null);
    match change {
        TableChange::Tune
        | TableChange::EnableRowSecurity(_)
        | TableChange::ForceRowSecurity(_)
        | TableChange::ReplicaIdentity(..)
        | TableChange::SwitchTriggers(..)
        | TableChange::ValidateConstraint(_)
        | TableChange::Column(_, AddIdentity(..) | SetIdentity(..) | DropIdentity { .. }) => {
            Ok(false)
        }
        TableChange::Column(_, Default(_) | ColumnChange::Tune) => Ok(!only),
        TableChange::AddConstraint(new) if matches!(&new.kind, ConstraintKind::Key { columns, .. } if columns.iter().all(is_required)) => {
            Ok(false)
        }
        TableChange::AddConstraint(new)
            if matches!(new.kind, ConstraintKind::Key { primary: false, .. }) =>
        {
            Ok(false)
        }
        TableChange::AddConstraint(_) | TableChange::DropConstraint { .. } if !only => Ok(false),
        // A check is known in the partitions by its name.
        TableChange::RenameConstraint { from, .. } if !only => {
            Ok(parent.checks.iter().any(|check| check.name == *from))
        }
        TableChange::AddColumn { .. }
        | TableChange::DropColumn { .. }
        | TableChange::Column(..)
            if !only =>
        {
            Ok(true)
        }
        _ => Err(SqlError::unsupported("this ALTER TABLE of a table with partitions")),
    }
}

/// Fails if a change of a partition would make it unlike its parent.
fn require_local(table: &Table, parent: &Table, change: &TableChange) -> Result<()> {
    use ColumnChange::{DropExpression, NotNull, Rename, Type};
    let is_inherited = |name: &str| {
        table.constraints().any(|(own, oid)| own == name && table.origin_of(oid & !1).is_some())
    };
    let (kind, name) = match change {
        TableChange::AddColumn { .. } => {
            return Err(sql_error!(WRONG_OBJECT_TYPE, "cannot add column to a partition"));
        }
        TableChange::DropColumn { name, .. }
        | TableChange::Column(name, Rename(_) | Type { .. } | DropExpression { .. }) => {
            ("column", name)
        }
        TableChange::Column(name, NotNull(false))
            if parent.column(name).is_some_and(|at| parent.columns[at].not_null) =>
        {
            ("column", name)
        }
        TableChange::RenameConstraint { from, .. }
            if table.checks.iter().all(|it| it.name != *from) =>
        {
            return Ok(());
        }
        TableChange::DropConstraint { name, .. }
        | TableChange::DeferConstraint(name, _)
        | TableChange::RenameConstraint { from: name, .. }
            if is_inherited(name) =>
        {
            ("constraint", name)
        }
        _ => return Ok(()),
    };
    Err(sql_error!(INVALID_TABLE_DEFINITION, "cannot change inherited {kind} \"{name}\""))
}
