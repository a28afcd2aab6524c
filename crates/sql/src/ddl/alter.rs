//! `ALTER TABLE`'s changes of columns. They are made one after another, in PostgreSQL's order.

use baton_catalog::{Column, ColumnDefault, Relation, Table};
use baton_syntax::{
    ColumnChange, ColumnDefinition, Constraint, ConstraintKind, SequenceOption, TableChange,
};
use baton_transactions::{TableLock, Wait};
use baton_values::{Result, SqlError, Type, Volatility, sql_error};

use super::build::Fill;
use super::column::admit_type;
use super::constraint::Contents;
use super::drop::Dropping;
use super::naming::has_constraint;
use super::{Draft, Env, column_position, sequence, skip_or_fail, view};

/// The weakest lock under which all of the changes are safe.
pub(super) fn lock_for(changes: &[TableChange]) -> TableLock {
    let lock = |change: &TableChange| match change {
        TableChange::ValidateConstraint(_)
        | TableChange::Tune
        | TableChange::Column(_, ColumnChange::Tune) => TableLock::ShareUpdateExclusive,
        TableChange::SwitchTriggers { .. }
        | TableChange::AddConstraint(Constraint { kind: ConstraintKind::Foreign { .. }, .. }) => {
            TableLock::ShareRowExclusive
        }
        _ => TableLock::AccessExclusive,
    };
    changes.iter().map(lock).max().unwrap_or(TableLock::AccessExclusive)
}

/// When a change is made, among those of its statement.
fn pass(change: &TableChange) -> u8 {
    use ColumnChange::{Default, DropExpression, DropIdentity, NotNull};
    match change {
        TableChange::DropColumn { .. }
        | TableChange::DropConstraint { .. }
        | TableChange::Column(
            _,
            Default(None) | NotNull(false) | DropIdentity { .. } | DropExpression { .. },
        ) => 0,
        TableChange::Column(_, ColumnChange::Type { .. }) => 1,
        TableChange::AddColumn { .. } => 2,
        TableChange::Column(_, NotNull(true)) => 3,
        TableChange::AddConstraint(Constraint { kind: ConstraintKind::Key { .. }, .. }) => 4,
        TableChange::AddConstraint(_) | TableChange::Column(..) => 5,
        _ => 6,
    }
}

pub(super) async fn run(env: &Env, table: &Table, changes: &[TableChange]) -> Result<()> {
    let is_rename = |change: &TableChange| {
        matches!(
            change,
            TableChange::RenameConstraint { .. } | TableChange::Column(_, ColumnChange::Rename(_))
        )
    };
    if !changes.iter().all(is_rename) {
        super::require_not_in_use(env, "ALTER TABLE", table)?;
    }
    let mut draft = Draft::of(env, table);
    draft.require_independent_retypes(changes).await?;
    let mut changes: Vec<_> = changes.iter().collect();
    changes.sort_by_key(|change| pass(change));
    for change in changes {
        Box::pin(draft.change(change)).await?;
    }
    draft.save().await
}

impl Draft<'_> {
    async fn change(&mut self, change: &TableChange) -> Result<()> {
        let (env, table) = (self.env, self.table.name.clone());
        match change {
            TableChange::AddColumn { column, constraints, if_not_exists } => {
                if self.table.column(&column.name).is_some() {
                    return skip_or_fail(env, *if_not_exists, self.column_exists(&column.name));
                }
                Box::pin(self.add_column(column)).await?;
                let is_null = self.table.columns.last().is_some_and(|it| it.default.is_none());
                for constraint in constraints {
                    let contents = match constraint.kind {
                        ConstraintKind::Foreign { .. } if is_null => Contents::Nulls,
                        _ => Contents::Existing,
                    };
                    Box::pin(self.add_constraint(constraint, contents)).await?;
                }
                Ok(())
            }
            TableChange::DropColumn { name, if_exists, cascade } => {
                match column_position(&self.table, name) {
                    Ok(at) => {
                        let dropping =
                            Dropping::new(format!("column {name} of table {table}"), *cascade);
                        Box::pin(self.drop_column(at, &dropping)).await
                    }
                    Err(error) => skip_or_fail(env, *if_exists, error),
                }
            }
            TableChange::Column(name, change) => {
                Box::pin(self.change_column(column_position(&self.table, name)?, change)).await
            }
            TableChange::AddConstraint(constraint) => {
                Box::pin(self.add_constraint(constraint, Contents::Existing)).await
            }
            TableChange::DropConstraint { name, if_exists, .. }
                if !has_constraint(&self.table, name) =>
            {
                skip_or_fail(env, *if_exists, self.no_constraint(name))
            }
            TableChange::DropConstraint { name, cascade, .. } => {
                let dropping =
                    Dropping::new(format!("constraint {name} on table {table}"), *cascade);
                Box::pin(self.drop_constraint(name, &dropping)).await
            }
            TableChange::ValidateConstraint(name) => Box::pin(self.validate(name)).await,
            TableChange::DeferConstraint(name, deferral) => {
                let error = match has_constraint(&self.table, name) {
                    true => sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a foreign key"),
                    false => self.no_constraint(name),
                };
                let key = self.table.foreign_keys.iter_mut().find(|key| key.name == *name);
                key.map(|key| key.deferral = *deferral).ok_or(error)
            }
            TableChange::RenameConstraint { from, to } => self.rename_constraint(from, to),
            TableChange::SwitchTriggers { enable, all: true } => {
                Box::pin(self.switch_foreign_keys(*enable)).await
            }
            TableChange::SwitchTriggers { all: false, .. } | TableChange::Tune => Ok(()),
        }
    }

    /// PostgreSQL enforces foreign keys by triggers on both tables, which a superuser can disable.
    async fn switch_foreign_keys(&mut self, enable: bool) -> Result<()> {
        let table = &mut self.table;
        if !table.foreign_keys.is_empty() || !table.referenced_by.is_empty() {
            self.env.require_superuser("enable or disable the triggers of foreign keys")?;
        }
        table.disabled_as_child.clear();
        table.disabled_as_parent.clear();
        if enable {
            return Ok(());
        }
        let mut keys = table.foreign_keys.clone();
        table.disabled_as_child.extend(keys.iter().map(|key| key.oid));
        for &child in table.referenced_by.iter().filter(|child| **child != table.header.oid) {
            if let Some(Relation::Table(child)) = self.env.access.peek_at(child).await? {
                keys.extend_from_slice(&child.foreign_keys);
            }
        }
        let referring = keys.iter().filter(|key| key.parent == table.header.oid);
        table.disabled_as_parent.extend(referring.map(|key| key.oid));
        Ok(())
    }

    fn column_exists(&self, name: &str) -> SqlError {
        let table = &self.table.name;
        sql_error!(DUPLICATE_COLUMN, "column \"{name}\" of relation \"{table}\" already exists")
    }

    fn rename_constraint(&mut self, from: &str, to: &str) -> Result<()> {
        if has_constraint(&self.table, from) {
            self.require_free_constraint_name(to)?;
        }
        let (missing, table) = (self.no_constraint(from), &mut self.table);
        let keys = table.indexes.iter_mut().filter(|it| it.is_constraint()).map(|it| &mut it.name);
        let checks = table.checks.iter_mut().map(|check| &mut check.name);
        let mut names =
            keys.chain(checks).chain(table.foreign_keys.iter_mut().map(|key| &mut key.name));
        to.clone_into(names.find(|name| *name == from).ok_or(missing)?);
        Ok(())
    }

    /// Rewrites the table only if the rows need different values in the new column.
    async fn add_column(&mut self, definition: &ColumnDefinition) -> Result<()> {
        let at = self.append_column(definition).await?;
        self.set_generation(at, definition).await?;
        self.check_generated_columns().await?;
        let column = self.table.columns[at].clone();
        let fill = match (self.bind_default(at).await?, &column.default) {
            (_, Some(ColumnDefault::Sequence { sequence, identity })) => {
                Some(Fill::Sequence(*sequence, *identity))
            }
            (Some(default), _)
                if column.is_generated() || default.volatility() == Volatility::Volatile =>
            {
                Some(Fill::Expression(default))
            }
            (Some(default), _) => {
                self.table.columns[at].missing = default.eval(&**self.env, &[]).await?;
                None
            }
            (None, _) => None,
        };
        if let Some(fill) = fill {
            self.rewrite(&self.snapshot(), Some((at, fill))).await?;
        } else if column.not_null && self.table.columns[at].missing.is_null() {
            self.verify_rows(&[]).await?;
        }
        self.save().await?;
        view::require_room_for_column(self.env, self.table.oid).await?;
        view::require_none_broken(self.env, self.table.oid).await
    }

    pub(super) async fn drop_column(&mut self, at: usize, dropping: &Dropping) -> Result<()> {
        let (env, oid) = (self.env, self.table.oid);
        dropping.views(env, oid, |view| view.query.reads(oid, at)).await?;
        for (generated, read) in self.generated_columns().await? {
            if read.contains(&at) {
                dropping.allow(env, format!("column {}", self.table.columns[generated].name))?;
                Box::pin(self.drop_column(generated, dropping)).await?;
            }
        }
        self.table.checks.retain(|check| !check.columns_used.contains(&at));
        self.drop_foreign_keys(|key| key.columns.contains(&at)).await?;
        while let Some(index) = self.table.indexes.iter().rfind(|it| it.columns_used.contains(&at))
        {
            Box::pin(self.drop_index(index.oid, dropping)).await?;
        }
        let name = format!("........pg.dropped.{}........", at + 1);
        self.table.columns[at] = Column { dropped: true, ..Column::new(&name, Type::Int4) };
        self.saved_around(dropping.owned_sequences(env, oid, Some(at))).await?;
        for view in view::broken_views(env, oid).await? {
            dropping.relation(env, view.oid).await?;
        }
        Ok(())
    }

    async fn change_column(&mut self, at: usize, change: &ColumnChange) -> Result<()> {
        let (env, column) = (self.env, self.table.columns[at].clone());
        let it = format!("column \"{}\" of relation \"{}\"", column.name, self.table.name);
        let not_ready = |fault: &str| sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{it} {fault}");
        let in_primary_key = self
            .table
            .primary_key()
            .and_then(|key| key.key_columns())
            .is_some_and(|key| key.contains(&at));
        match (change, &column.default) {
            (ColumnChange::Tune, _) => {}
            (ColumnChange::Rename(to), _) => self.rename_column(at, to).await?,
            (ColumnChange::Type { ty, using }, _) => {
                Box::pin(self.retype(at, ty, using.as_ref())).await?
            }
            (ColumnChange::Default(_) | ColumnChange::NotNull(false), _)
                if column.identity().is_some() =>
            {
                return Err(sql_error!(SYNTAX_ERROR, "{it} is an identity column"));
            }
            (ColumnChange::Default(_), Some(ColumnDefault::Generated(_))) => {
                return Err(sql_error!(SYNTAX_ERROR, "{it} is a generated column"));
            }
            (ColumnChange::Default(Some(default)), _) => self.set_default(at, default).await?,
            (ColumnChange::Default(None), _)
            | (ColumnChange::DropExpression { .. }, Some(ColumnDefault::Generated(_))) => {
                self.table.columns[at].default = None;
            }
            (ColumnChange::DropExpression { if_exists }, _) => {
                skip_or_fail(env, *if_exists, not_ready("is not a stored generated column"))?;
            }
            (ColumnChange::NotNull(false), _) if in_primary_key => {
                let name = &column.name;
                return Err(sql_error!(
                    INVALID_TABLE_DEFINITION,
                    "column \"{name}\" is in a primary key"
                ));
            }
            (ColumnChange::NotNull(required), _) => {
                self.table.columns[at].not_null = *required;
                if *required && !column.not_null {
                    self.verify_not_null(&[at]).await?;
                }
            }
            (ColumnChange::AddIdentity(..), Some(_)) => {
                return Err(not_ready("already has a default value"));
            }
            (ColumnChange::AddIdentity(..), None) if !column.not_null => {
                return Err(not_ready("must be declared NOT NULL before identity can be added"));
            }
            (ColumnChange::AddIdentity(identity, options), None) => {
                self.give_sequence(at, Some(*identity), options).await?;
            }
            (
                ColumnChange::SetIdentity(kind, options),
                &Some(ColumnDefault::Sequence { sequence, identity: identity @ Some(_) }),
            ) => {
                let identity = kind.or(identity);
                self.table.columns[at].default =
                    Some(ColumnDefault::Sequence { sequence, identity });
                self.alter_sequence(sequence, options).await?;
            }
            (
                ColumnChange::DropIdentity { .. },
                &Some(ColumnDefault::Sequence { sequence, identity: Some(_) }),
            ) => {
                // The column may own another sequence too, from when it was a serial.
                self.table.columns[at].default = None;
                self.saved_around(Dropping::new(it, false).remove(env, sequence)).await?;
            }
            (ColumnChange::SetIdentity(..), _) => {
                return Err(not_ready("is not an identity column"));
            }
            (ColumnChange::DropIdentity { if_exists }, _) => {
                skip_or_fail(env, *if_exists, not_ready("is not an identity column"))?;
            }
        }
        Ok(())
    }

    pub(super) async fn alter_sequence(&self, oid: u32, options: &[SequenceOption]) -> Result<()> {
        match self.env.access.by_oid(oid, TableLock::ShareRowExclusive, Wait::Block).await? {
            Some(Relation::Sequence(found)) => sequence::alter(self.env, &found, options).await,
            _ => unreachable!("an identity column keeps its sequence from being dropped"),
        }
    }

    async fn rename_column(&mut self, at: usize, to: &str) -> Result<()> {
        if self.table.column(to).is_some() {
            return Err(self.column_exists(to));
        }
        to.clone_into(&mut self.table.columns[at].name);
        admit_type(self.env, &self.table.columns[at]).await?;
        self.save().await?;
        view::require_none_broken(self.env, self.table.oid).await
    }
}
