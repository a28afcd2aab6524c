//! `ALTER TABLE`'s changes of columns. They are made in PostgreSQL's order, whatever the statement's.

use baton_catalog::{Column, ColumnDefault, Index, IndexPart, Relation, Table};
use baton_query::Expression;
use baton_syntax::{
    ColumnChange, ColumnDefinition, Constraint, ConstraintKind, SequenceOption, TableChange,
};
use baton_transactions::{TableLock, Wait};
use baton_values::{Result, SqlError, Volatility, sql_error};

use super::column::admit_type;
use super::constraint::Contents;
use super::drop::Dropping;
use super::naming::has_constraint;
use super::refill::Refill;
use super::stored::names_column;
use super::{Draft, Env, column_position, sequence, skip_or_fail, view};

/// The weakest lock under which all of the changes are safe.
pub(super) fn lock_for(changes: &[TableChange]) -> TableLock {
    let lock = |change: &TableChange| match change {
        TableChange::ValidateConstraint(_)
        | TableChange::Tune
        | TableChange::Column(_, ColumnChange::Tune) => TableLock::ShareUpdateExclusive,
        TableChange::SwitchTriggers(..)
        | TableChange::AddConstraint(Constraint { kind: ConstraintKind::Foreign { .. }, .. }) => {
            TableLock::ShareRowExclusive
        }
        _ => TableLock::AccessExclusive,
    };
    changes.iter().map(lock).max().unwrap_or(TableLock::AccessExclusive)
}

/// When a change is made, among those of its statement.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Drops,
    /// New types and new columns, which are made together.
    Columns,
    NotNull,
    KeysUsingIndex,
    Keys,
    Constraints,
    Rest,
}

fn pass(change: &TableChange) -> Pass {
    use ColumnChange::{Default, DropExpression, DropIdentity, NotNull};
    match change {
        TableChange::DropColumn { .. }
        | TableChange::DropConstraint { .. }
        | TableChange::Column(
            _,
            Default(None) | NotNull(false) | DropIdentity { .. } | DropExpression { .. },
        ) => Pass::Drops,
        TableChange::Column(_, ColumnChange::Type { .. }) | TableChange::AddColumn { .. } => {
            Pass::Columns
        }
        TableChange::Column(_, NotNull(true)) => Pass::NotNull,
        TableChange::AddConstraint(constraint) => pass_of_constraint(constraint),
        TableChange::Column(..) => Pass::Constraints,
        _ => Pass::Rest,
    }
}

fn pass_of_constraint(constraint: &Constraint) -> Pass {
    match constraint.kind {
        ConstraintKind::KeyUsingIndex { .. } => Pass::KeysUsingIndex,
        ConstraintKind::Key { .. } => Pass::Keys,
        ConstraintKind::Check(_) | ConstraintKind::Foreign { .. } => Pass::Constraints,
    }
}

pub(super) async fn run(env: &Env, table: &Table, changes: &[TableChange]) -> Result<()> {
    run_part(env, table, changes, None).await
}

/// In a partition, `repeated` says of each of its parent's changes whether to make it. Then new columns
/// get no constraints, since those are copied from the parent.
pub(super) async fn run_part(
    env: &Env,
    table: &Table,
    changes: &[TableChange],
    repeated: Option<&[bool]>,
) -> Result<()> {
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
    let retypes = Box::pin(draft.plan_retypes(changes)).await?;
    let made =
        || (0..changes.len()).filter(|at| repeated.is_none_or(|it| it[*at])).map(|at| &changes[at]);
    let of_pass = |now| made().filter(move |change| pass(change) == now);
    for change in of_pass(Pass::Drops) {
        Box::pin(draft.change(change)).await?;
    }
    let (stored, mut refill) = (draft.table.clone(), Refill::default());
    let mut referring = Vec::new();
    if !retypes.is_empty() {
        Box::pin(draft.retype(&retypes, &mut refill)).await?;
        referring = Box::pin(draft.lock_foreign_keys(&retypes)).await?;
    }
    let of_new_columns = Box::pin(draft.add_columns(changes, &mut refill)).await?;
    Box::pin(draft.refill(refill, table, stored)).await?;
    if !retypes.is_empty() {
        draft.save().await?;
        Box::pin(draft.recheck_foreign_keys(&retypes, &referring)).await?;
    }
    for now in [Pass::NotNull, Pass::KeysUsingIndex, Pass::Keys, Pass::Constraints, Pass::Rest] {
        for (constraint, contents) in &of_new_columns {
            if pass_of_constraint(constraint) == now && repeated.is_none() {
                Box::pin(draft.add_constraint(constraint, *contents)).await?;
            }
        }
        for change in of_pass(now) {
            Box::pin(draft.change(change)).await?;
        }
    }
    draft.save_columns_of(table, &|_| false).await
}

impl Draft<'_> {
    /// Saves the table, whose columns may differ from the `old` one's.
    pub(super) async fn save_columns_of(
        &self,
        old: &Table,
        is_going: &dyn Fn(baton_values::Oid) -> bool,
    ) -> Result<()> {
        self.save().await?;
        Box::pin(super::types::reshape::follow(
            self.env,
            &old.clone().into(),
            &self.table.columns,
            is_going,
        ))
        .await
    }

    /// Returns their constraints, which may need a column or a key that comes later.
    async fn add_columns<'c>(
        &mut self,
        changes: &'c [TableChange],
        refill: &mut Refill,
    ) -> Result<Vec<(&'c Constraint, Contents)>> {
        let (mut later, width) = (Vec::new(), self.table.columns.len());
        for change in changes {
            let TableChange::AddColumn { column, constraints, if_not_exists } = change else {
                continue;
            };
            if self.table.column(&column.name).is_some() {
                skip_or_fail(self.env, *if_not_exists, self.column_exists(&column.name))?;
                continue;
            }
            self.add_column(column, refill).await?;
            let is_null = self.table.columns.last().is_some_and(|it| it.default.is_none());
            later.extend(constraints.iter().map(|constraint| match constraint.kind {
                ConstraintKind::Foreign { .. } if is_null => (constraint, Contents::Nulls),
                _ => (constraint, Contents::Existing),
            }));
        }
        if self.table.columns.len() > width {
            if !baton_host::planted!("stale-indexes") {
                refill.indexes.extend(self.follow_whole_rows().await?);
            }
            self.save().await?;
            view::require_room_for_column(self.env, self.table.oid).await?;
            view::require_none_broken(self.env, self.table.oid, Some(&self.table.columns)).await?;
        }
        Ok(later)
    }

    async fn change(&mut self, change: &TableChange) -> Result<()> {
        let (env, table) = (self.env, self.table.name.clone());
        match change {
            TableChange::AddColumn { .. } => unreachable!("new columns are added together"),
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
            TableChange::RenameConstraint { from, to } => {
                Box::pin(self.rename_constraint(from, to)).await
            }
            TableChange::SwitchTriggers(which, enabled) => {
                Box::pin(self.switch_triggers(which, *enabled)).await
            }
            TableChange::EnableRowSecurity(is_on) => {
                self.table.security.is_enabled = *is_on;
                Ok(())
            }
            TableChange::ForceRowSecurity(is_on) => {
                self.table.security.is_forced = *is_on;
                Ok(())
            }
            TableChange::ReplicaIdentity(identity, index) => {
                self.set_identity(*identity, index.as_deref())
            }
            TableChange::Tune => Ok(()),
        }
    }

    fn column_exists(&self, name: &str) -> SqlError {
        let table = &self.table.name;
        sql_error!(DUPLICATE_COLUMN, "column \"{name}\" of relation \"{table}\" already exists")
    }

    async fn rename_constraint(&mut self, from: &str, to: &str) -> Result<()> {
        self.require_no_trigger_named(from)?;
        if has_constraint(&self.table, from) {
            self.require_free_constraint_name(to)?;
        }
        if let Some(key) =
            self.table.indexes.iter().find(|it| it.is_constraint() && it.name == from)
        {
            super::routine::standard::follow_key_rename(self.env, self.table.oid, key.oid, to)
                .await?;
        }
        let (missing, table) = (self.no_constraint(from), &mut self.table);
        let keys = table.indexes.iter_mut().filter(|it| it.is_constraint()).map(|it| &mut it.name);
        let checks = table.checks.iter_mut().map(|check| &mut check.name);
        let mut names =
            keys.chain(checks).chain(table.foreign_keys.iter_mut().map(|key| &mut key.name));
        to.clone_into(names.find(|name| *name == from).ok_or(missing)?);
        Ok(())
    }

    /// Asks for a rewrite only if the rows need different values in the new column, or a domain may
    /// refuse the one value.
    async fn add_column(
        &mut self,
        definition: &ColumnDefinition,
        refill: &mut Refill,
    ) -> Result<()> {
        let at = self.append_column(definition).await?;
        self.set_generation(at, definition).await?;
        self.check_generated_columns().await?;
        let is_generated = self.table.columns[at].is_generated();
        let value = match self.bind_default(at).await? {
            Some(value) => value,
            None => Expression::default_of(&**self.env, &self.table, at).await?,
        };
        if is_generated && baton_host::planted!("stale-indexes") {
            return Ok(());
        }
        let has_domain = self.table.columns[at].domain.is_some();
        if is_generated || has_domain || value.volatility() == Volatility::Volatile {
            refill.fills.push((at, value));
        } else {
            let column = &mut self.table.columns[at];
            column.missing = value.eval(&**self.env, &[]).await?;
            refill.lacks_values |= column.not_null && column.missing.is_null();
            baton_values::check_digits(self.table.columns.iter().map(|it| &it.missing))?;
        }
        Ok(())
    }

    pub(super) async fn drop_column(&mut self, at: usize, dropping: &Dropping) -> Result<()> {
        let (env, oid) = (self.env, self.table.oid);
        dropping.users_of_column(env, oid, at).await?;
        for generated in 0..self.table.columns.len() {
            // The expression may no longer bind, as when its function has become volatile.
            let column = &self.table.columns[generated];
            if column.is_generated()
                && column.expression().is_some_and(|sql| names_column(sql, &[at], at))
            {
                dropping.allow(env, format!("column {}", self.table.columns[generated].name))?;
                Box::pin(self.drop_column(generated, dropping)).await?;
            }
        }
        for trigger in self.table.triggers.extract_if(.., |it| super::trigger::needs_column(it, at))
        {
            dropping.allow(
                env,
                format!("trigger {} on table {}", trigger.name, self.table.header.name),
            )?;
        }
        dropping.policies(env, &mut self.table, |it| it.reads(oid, at))?;
        self.table.checks.retain(|it| !names_column(&it.expression, &it.columns_used, at));
        self.drop_foreign_keys(|key| key.columns.contains(&at)).await?;
        let needs_it = |index: &&Index| {
            index.parts.iter().filter_map(IndexPart::column).any(|column| column == at)
                || index.include.contains(&at)
                || index.expressions().any(|sql| names_column(sql, &index.columns_used, at))
        };
        while let Some(index) = self.table.indexes.iter().rfind(needs_it) {
            Box::pin(self.drop_index(index.oid, dropping)).await?;
        }
        self.table.columns[at] = Column::dropped(at);
        self.table.header.acl.forget_column(at);
        for index in self.follow_whole_rows().await? {
            self.rebuild_index(index).await?;
        }
        self.saved_around(dropping.owned_sequences(env, oid, Some(at))).await?;
        for view in view::broken_views(env, oid, Some(&self.table.columns)).await? {
            dropping.relation(env, view.oid).await?;
        }
        Box::pin(dropping.broken_policies(env, oid)).await?;
        self.table.security = env.access.table(oid, TableLock::AccessShare).await?.security.clone();
        Ok(())
    }

    async fn change_column(&mut self, at: usize, change: &ColumnChange) -> Result<()> {
        let (env, column) = (self.env, self.table.columns[at].clone());
        let it = format!("column \"{}\" of relation \"{}\"", column.name, self.table.name);
        let not_ready = |fault: &str| sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{it} {fault}");
        let has_it = |key: &Index| key.key_columns().is_some_and(|key| key.contains(&at));
        let in_primary_key = self.table.primary_key().is_some_and(has_it);
        let in_identity =
            self.table.identity_index().is_some_and(|it| has_it(&self.table.indexes[it]))
                && !baton_host::planted!("identity-may-take-nulls");
        match (change, &column.default) {
            (ColumnChange::Tune, _) => {}
            (ColumnChange::Reservable(is_on), _) => self.set_reservable(at, *is_on)?,
            (ColumnChange::Rename(to), _) => self.rename_column(at, to).await?,
            (ColumnChange::Type { .. }, _) => unreachable!("types are changed together"),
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
            (ColumnChange::NotNull(false), _) if in_identity => {
                let name = &column.name;
                return Err(sql_error!(
                    INVALID_TABLE_DEFINITION,
                    "column \"{name}\" is in index used as replica identity"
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
        view::require_none_broken(self.env, self.table.oid, Some(&self.table.columns)).await
    }
}
