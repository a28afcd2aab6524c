//! Adds, validates and drops keys, checks and foreign keys.

use std::sync::Arc;

use baton_catalog::{
    Check, ForeignKey, Index, IndexKind, IndexPart, IndexState, Key, Privileges, ReferentialAction,
    Relation, Table,
};
use baton_query::Purpose;
use baton_syntax::{Constraint, ConstraintKind, Reference};
use baton_transactions::TableLock;
use baton_values::{Oid, Result, SortOrder, SqlError, sql_error};

use super::naming::has_constraint;
use super::{Draft, Env, drop, granted_table};

/// Whether the table may have rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Contents {
    New,
    Existing,
    /// It may, but they are all NULL in the column that a foreign key is being added with.
    Nulls,
}

impl Draft<'_> {
    pub(super) async fn add_constraint(
        &mut self,
        constraint: &Constraint,
        contents: Contents,
    ) -> Result<()> {
        let name = constraint.name.as_deref();
        // PostgreSQL looks at a key's or a check's columns before its name.
        match &constraint.kind {
            ConstraintKind::Key { columns, primary, .. } => {
                positions(&self.table, columns)?;
                if *primary {
                    self.require_no_primary_key()?;
                }
                if let Some(name) =
                    name.filter(|name| self.table.indexes.iter().any(|it| it.name == *name))
                {
                    return Err(super::name_taken(name));
                }
            }
            ConstraintKind::Check(condition) if name.is_some() => {
                self.store(condition, Purpose::Check, None).await?;
            }
            _ => {}
        }
        name.map_or(Ok(()), |name| self.require_free_constraint_name(name))?;
        let validated = contents == Contents::New || !constraint.not_valid;
        let added = match &constraint.kind {
            ConstraintKind::Key { primary, columns, include, nulls_distinct } => {
                let index =
                    self.key_index(name, *primary, columns, include, *nulls_distinct).await?;
                return self.add_key(index, contents).await;
            }
            ConstraintKind::KeyUsingIndex { primary, index } => {
                return self.promote_index(index, name, *primary).await;
            }
            ConstraintKind::Check(condition) => {
                let (expression, bound) = self.store(condition, Purpose::Check, None).await?;
                let columns_used = bound.columns();
                let about = if columns_used.len() == 1 { &columns_used[..] } else { &[] };
                let name = self.name_or(name, about, "check").await?;
                let oid = self.env.access.new_oid_in(self.table.oid).await?;
                self.table.checks.push(Check {
                    oid,
                    name: name.clone(),
                    expression,
                    columns_used,
                    validated,
                });
                name
            }
            ConstraintKind::Foreign { columns, to } => {
                self.add_foreign_key(name, columns, to, validated).await?
            }
        };
        if contents == Contents::Existing && validated {
            self.validate(&added).await?;
        }
        Ok(())
    }

    pub(super) fn require_free_constraint_name(&self, name: &str) -> Result<()> {
        if has_constraint(&self.table, name) {
            let message = format!(
                "constraint \"{name}\" for relation \"{}\" already exists",
                self.table.name
            );
            return Err(sql_error!(DUPLICATE_OBJECT, "{message}"));
        }
        Ok(())
    }

    async fn name_or(&self, given: Option<&str>, columns: &[usize], label: &str) -> Result<String> {
        match given {
            Some(name) => Ok(name.to_owned()),
            None => self.unused_name(&self.column_names(columns), label).await,
        }
    }

    async fn key_index(
        &self,
        name: Option<&str>,
        primary: bool,
        columns: &[String],
        include: &[String],
        nulls_distinct: bool,
    ) -> Result<Index> {
        let (columns, include) =
            (positions(&self.table, columns)?, positions(&self.table, include)?);
        if let Some(twice) = (1..columns.len()).find(|&at| columns[..at].contains(&columns[at])) {
            let name = &self.table.columns[columns[twice]].name;
            return Err(sql_error!(DUPLICATE_COLUMN, "column \"{name}\" appears twice in a key"));
        }
        super::require_right_to_name(self.env, self.table.schema)?;
        let (kind, name) = match primary {
            true => (IndexKind::PrimaryKey, self.name_or(name, &[], "pkey").await?),
            false => {
                let named_after = [&columns[..], &include].concat();
                (IndexKind::UniqueConstraint, self.name_or(name, &named_after, "key").await?)
            }
        };
        let part = |&column: &usize| IndexPart {
            key: Key::Column(column),
            order: SortOrder::ASCENDING,
            class: None,
            collation: None,
        };
        let index = self.new_index(name, kind, columns.iter().map(part).collect(), include).await?;
        Ok(Index { nulls_distinct, ..index })
    }

    pub(super) async fn add_key(&mut self, index: Index, contents: Contents) -> Result<()> {
        if contents != Contents::New {
            self.require_current_values(&index).await?;
        }
        if index.kind == IndexKind::PrimaryKey {
            self.prepare_primary_key(&index)?;
            self.table.indexes.push(index);
            return if contents == Contents::New {
                Ok(())
            } else {
                self.rewrite(&self.unclustered(), None).await
            };
        }
        self.add_index(index).await
    }

    fn require_no_primary_key(&self) -> Result<()> {
        if self.table.primary_key().is_some() {
            let message =
                format!("multiple primary keys for table \"{}\" are not allowed", self.table.name);
            return Err(sql_error!(INVALID_TABLE_DEFINITION, "{message}"));
        }
        Ok(())
    }

    fn prepare_primary_key(&mut self, index: &Index) -> Result<()> {
        self.require_no_primary_key()?;
        for column in index.parts.iter().filter_map(IndexPart::column) {
            self.table.columns[column].not_null = true;
        }
        Ok(())
    }

    /// The table as its rows are still stored, just after it was given a primary key.
    fn unclustered(&self) -> Arc<Table> {
        Arc::new(Table { indexes: Vec::new(), ..self.table.clone() })
    }

    /// `USING INDEX`. A primary key made so doesn't become the table's order, which spares a
    /// rewrite: avoiding one is what this form is for.
    async fn promote_index(
        &mut self,
        index: &str,
        name: Option<&str>,
        primary: bool,
    ) -> Result<()> {
        let at = self.table.indexes.iter().position(|it| it.name == index);
        let at =
            at.ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "index \"{index}\" does not exist"))?;
        let found = self.table.indexes[at].clone();
        if found.is_constraint() || found.state != IndexState::Ready {
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "index \"{index}\" is not valid, or is a constraint's already"
            ));
        }
        if !found.can_be_referenced()
            || found.parts.iter().any(|part| {
                part.order != SortOrder::ASCENDING
                    || part.class.is_some()
                    || part.collation.is_some()
            })
        {
            return Err(sql_error!(WRONG_OBJECT_TYPE, "index \"{index}\" can't serve as a key"));
        }
        if primary {
            let mut nullable = found.key_columns().unwrap_or_default();
            nullable.retain(|at| !self.table.columns[*at].not_null);
            self.prepare_primary_key(&found)?;
            self.verify_not_null(&nullable).await?;
        }
        self.require_free_constraint_name(name.unwrap_or(index))?;
        let promoted = &mut self.table.indexes[at];
        promoted.kind = if primary { IndexKind::PrimaryKey } else { IndexKind::UniqueConstraint };
        promoted.name = name.unwrap_or(index).to_owned();
        Ok(())
    }

    /// Returns its name.
    async fn add_foreign_key(
        &mut self,
        name: Option<&str>,
        columns: &[String],
        to: &Reference,
        validated: bool,
    ) -> Result<String> {
        let (env, columns) = (self.env, positions(&self.table, columns)?);
        self.save().await?;
        let parent =
            granted_table(env, &to.table, Privileges::REFERENCES, TableLock::ShareRowExclusive)
                .await?;
        if parent.partitioning.is_some() {
            return Err(SqlError::unsupported("a foreign key to a partitioned table"));
        }
        super::temporary::require_like_parent(&self.table, &parent)?;
        let (parent_index, parent_columns) = referenced_key(&parent, &to.columns)?;
        let (role, referenced) =
            (env.access.role(), baton_catalog::Relation::Table(parent.clone()));
        env.access.require_on_columns(
            role,
            Privileges::REFERENCES,
            &referenced,
            &parent_columns,
        )?;
        if parent_columns.len() != columns.len() {
            let message = "number of referencing and referenced columns for foreign key disagree";
            return Err(sql_error!(INVALID_FOREIGN_KEY, "{message}"));
        }
        let Reference { match_full, on_update, on_delete, deferral, .. } = *to;
        let sets =
            |action| matches!(action, ReferentialAction::SetNull | ReferentialAction::SetDefault);
        if columns.iter().any(|at| self.table.columns[*at].is_generated())
            && (sets(on_update) || sets(on_delete) || on_update == ReferentialAction::Cascade)
        {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "a foreign key's action can't change a generated column"
            ));
        }
        let on_delete = narrowed(on_delete, &self.table, &columns, &to.set_columns)?;
        let name = self.name_or(name, &columns, "fkey").await?;
        let key = ForeignKey {
            oid: env.access.new_oid_in(self.table.oid).await?,
            name: name.clone(),
            columns,
            parent: parent.oid,
            parent_columns,
            parent_index,
            match_full,
            on_update,
            on_delete,
            deferral,
            validated,
        };
        check_key_types(&self.table, &key, &parent)?;
        self.table.foreign_keys.push(key);
        self.link_parent(parent.oid, TableLock::ShareRowExclusive).await.map(|()| name)
    }

    /// Brings a parent's `referenced_by` into line with this table's foreign keys.
    pub(super) async fn link_parent(&mut self, oid: Oid, lock: TableLock) -> Result<()> {
        let (env, child) = (self.env, self.table.oid);
        let refers = self.table.foreign_keys.iter().any(|key| key.parent == oid);
        self.saved_around(async {
            let mut parent = Table::clone(&*env.access.table(oid, lock).await?);
            parent.referenced_by.retain(|other| *other != child);
            parent.referenced_by.extend(refers.then_some(child));
            env.access.save(parent).await
        })
        .await
    }

    /// Checks the rows against a check or a foreign key, and marks it valid.
    pub(super) async fn validate(&mut self, name: &str) -> Result<()> {
        if let Some(at) = self.table.checks.iter().position(|check| check.name == name) {
            if !std::mem::replace(&mut self.table.checks[at].validated, true) {
                Box::pin(self.validate_copies(self.table.checks[at].oid)).await?;
            }
            self.verify_rows(&self.table.checks[at..=at]).await
        } else if let Some(at) = self.table.foreign_keys.iter().position(|key| key.name == name) {
            self.table.foreign_keys[at].validated = true;
            self.save().await?;
            self.verify_foreign_key(&self.table.foreign_keys[at]).await
        } else if has_constraint(&self.table, name) {
            Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "constraint \"{name}\" is not a foreign key or check constraint"
            ))
        } else {
            Err(self.no_constraint(name))
        }
    }

    pub(super) fn no_constraint(&self, name: &str) -> SqlError {
        let table = &self.table.name;
        sql_error!(UNDEFINED_OBJECT, "constraint \"{name}\" of relation \"{table}\" does not exist")
    }

    pub(super) async fn drop_constraint(
        &mut self,
        name: &str,
        dropping: &drop::Dropping,
    ) -> Result<()> {
        self.require_no_trigger_named(name)?;
        // Earlier releases let a key take another constraint's name, so only one may go.
        if self.table.checks.extract_if(.., |check| check.name == name).next().is_some() {
            return Ok(());
        }
        if let Some(key) = self.table.foreign_keys.iter().find(|key| key.name == name) {
            let parent = self.env.access.table(key.parent, TableLock::AccessExclusive).await?;
            super::require_not_in_use(self.env, "ALTER TABLE", &parent)?;
            return self.drop_foreign_keys(|key| key.name == name).await;
        }
        let index = self.table.indexes.iter().find(|it| it.is_constraint() && it.name == name);
        match index.map(|index| index.oid) {
            Some(index) => self.drop_index(index, dropping).await,
            None => Ok(()),
        }
    }

    pub(super) async fn drop_foreign_keys(
        &mut self,
        test: impl Fn(&ForeignKey) -> bool,
    ) -> Result<()> {
        let dropped: Vec<_> = self.table.foreign_keys.extract_if(.., |key| test(key)).collect();
        for key in dropped {
            // An inherited key acts only through its origin, so the parent's users need not know at once that
            // it is gone.
            let is_unused = self.table.origin_of(key.oid).is_some();
            let lock = match is_unused {
                true => TableLock::ShareUpdateExclusive,
                false => TableLock::AccessExclusive,
            };
            self.link_parent(key.parent, lock).await?;
        }
        Ok(())
    }
}

pub(super) fn positions(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    let missing =
        |name| sql_error!(UNDEFINED_COLUMN, "column \"{name}\" named in key does not exist");
    names.iter().map(|name| table.column(name).ok_or_else(|| missing(name))).collect()
}

/// The unique index that a foreign key refers to, and the columns in the key's own order.
fn referenced_key(parent: &Table, names: &[String]) -> Result<(Oid, Vec<usize>)> {
    let name = &parent.name;
    if names.is_empty() {
        let key = parent.primary_key().and_then(|index| Some((index.oid, index.key_columns()?)));
        let message = format!("there is no primary key for referenced table \"{name}\"");
        return key.ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "{message}"));
    }
    let columns = positions(parent, names)?;
    let matches = |index: &&Index| {
        let keys = index.key_columns().filter(|keys| keys.len() == columns.len());
        index.can_be_referenced()
            && index.state == IndexState::Ready
            && keys.is_some_and(|keys| keys.iter().all(|key| columns.contains(key)))
    };
    match parent.indexes.iter().find(matches) {
        Some(index) => Ok((index.oid, columns)),
        None => Err(sql_error!(
            INVALID_FOREIGN_KEY,
            "there is no unique constraint matching given keys for referenced table \"{name}\""
        )),
    }
}

/// An action with the list of the key's columns that it sets, if one is given.
fn narrowed(
    action: ReferentialAction,
    table: &Table,
    key: &[usize],
    names: &[String],
) -> Result<ReferentialAction> {
    let mut places = 0;
    for (name, column) in names.iter().zip(positions(table, names)?) {
        let place = key.iter().position(|own| *own == column).ok_or_else(|| {
            sql_error!(
                INVALID_COLUMN_REFERENCE,
                "column \"{name}\" referenced in ON DELETE SET action must be part of foreign key"
            )
        })?;
        places |= 1 << place;
    }
    Ok(match action {
        ReferentialAction::SetNull if places != 0 => ReferentialAction::SetNullIn(places),
        ReferentialAction::SetDefault if places != 0 => ReferentialAction::SetDefaultIn(places),
        other => other,
    })
}

pub(super) fn check_key_types(child: &Table, key: &ForeignKey, parent: &Table) -> Result<()> {
    for (&from, &to) in key.columns.iter().zip(&key.parent_columns) {
        let (from, to) = (child.columns[from].ty, parent.columns[to].ty);
        if baton_query::can_refer(from, to) {
            continue;
        }
        let message = format!("foreign key constraint \"{}\" cannot be implemented", key.name);
        return Err(sql_error!(DATATYPE_MISMATCH, "{message}")
            .with_detail(format!("Key columns are of incompatible types: {from} and {to}.")));
    }
    Ok(())
}

/// The tables with a foreign key to `parent` that passes a test. They are not locked, since their
/// writers hold them while they wait for the parent. Its own lock keeps those keys as they are.
pub(super) async fn children(
    env: &Env,
    parent: &Table,
    test: impl Fn(&ForeignKey) -> bool,
) -> Result<Vec<Arc<Table>>> {
    let mut children = Vec::new();
    for &child in &parent.referenced_by {
        if let Some(Relation::Table(child)) = env.access.peek_at(child).await?
            && child.foreign_keys.iter().any(|key| key.parent == parent.oid && test(key))
        {
            children.push(child);
        }
    }
    Ok(children)
}
