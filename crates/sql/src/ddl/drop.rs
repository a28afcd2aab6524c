//! `DROP`, and what depends on what.

use std::cell::OnceCell;

use baton_catalog::{ColumnDefault, DefaultPrivileges, Named, Relation, Schema, Table};
use baton_model::HashSet;
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Result, SqlError, SqlState, sql_error};

use super::stored::{self, Use};
use super::{
    Draft, Env, directory, find_owned, is_owned_by, is_view_of, no_schema, relations_where,
    require_kind, require_owner, role, skip_or_fail,
};
use crate::syntax::{Kind, Name};

const LOCK: TableLock = TableLock::AccessExclusive;

pub(super) async fn run(
    env: &Env,
    kind: Kind,
    names: &[Name],
    if_exists: bool,
    cascade: bool,
) -> Result<()> {
    let mut found = Vec::new();
    for name in names {
        let dropping = Dropping::new(format!("{} {}", kind.noun(), name.name), cascade);
        let outcome = match kind {
            Kind::Schema => dropping.schema(env, &name.name).await?,
            Kind::Role => role::drop(env, &name.name).await?,
            Kind::Type => match directory::owned_enum(env, name)? {
                Ok(oid) => Ok(dropping.enum_type(env, oid).await?),
                Err(missing) => Err(missing),
            },
            _ => match find_owned(env, name, LOCK).await? {
                Some(named) => {
                    require_kind(&named, kind, name)?;
                    found.push((named, dropping));
                    continue;
                }
                None => Err(missing(env, kind, name)),
            },
        };
        outcome.or_else(|missing| skip_or_fail(env, if_exists, missing))?;
    }
    let listed = found.iter().filter_map(|(named, _)| match named {
        Named::Relation(relation) => Some(relation.oid),
        Named::Index(..) => None,
    });
    let listed: Vec<_> = listed.collect();
    for (named, dropping) in found {
        let dropping = Dropping { listed: listed.clone(), ..dropping };
        match named {
            Named::Relation(relation) => dropping.remove(env, relation.oid).await?,
            Named::Index(table, at) => dropping.index(env, &table, at).await?,
        }
    }
    Ok(())
}

/// The inner error says that the object does not exist, which `IF EXISTS` passes over.
pub(super) type Found<T = ()> = Result<Result<T>>;

fn missing(env: &Env, kind: Kind, name: &Name) -> SqlError {
    if let Some(schema) =
        name.qualifier().filter(|it| env.access.directory().schema_named(it).is_none())
    {
        return no_schema(schema);
    }
    let state =
        if kind == Kind::Index { SqlState::UNDEFINED_OBJECT } else { SqlState::UNDEFINED_TABLE };
    SqlError::new(state, format!("{} \"{}\" does not exist", kind.noun(), name.name))
}

/// The removal of one object, and with `CASCADE` of all that depends on it.
pub(super) struct Dropping {
    subject: String,
    cascade: bool,
    /// The relations that the statement drops anyway.
    listed: Vec<Oid>,
    /// Relations that are locked, so that they get no new dependents, and all the relations that
    /// there were then. It spares reading the list again for each relation of a schema.
    survey: OnceCell<(HashSet<Oid>, Vec<Relation>)>,
}

impl Dropping {
    pub fn new(subject: String, cascade: bool) -> Self {
        Self { subject, cascade, listed: Vec::new(), survey: OnceCell::new() }
    }

    /// The relations that may depend on a locked one in the way that `test` looks for.
    async fn dependents(
        &self,
        env: &Env,
        of: Oid,
        test: impl Fn(&Relation) -> bool,
    ) -> Result<Vec<Oid>> {
        match self.survey.get().filter(|(locked, _)| locked.contains(&of)) {
            Some((_, all)) => Ok(all.iter().filter(|it| test(it)).map(|it| it.oid).collect()),
            None => relations_where(env, test).await,
        }
    }

    /// Fails unless a dependent may be dropped too.
    pub fn allow(&self, env: &Env, dependent: String) -> Result<()> {
        if !self.cascade {
            return Err(self
                .refusal(&dependent)
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        env.session.notice(sql_error!(SUCCESSFUL_COMPLETION, "drop cascades to {dependent}"));
        Ok(())
    }

    fn refusal(&self, dependent: &str) -> SqlError {
        let subject = &self.subject;
        sql_error!(
            DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop {subject} because other objects depend on it"
        )
        .with_detail(format!("{dependent} depends on {subject}"))
    }

    /// Drops a relation that depends on the subject.
    pub async fn relation(&self, env: &Env, oid: Oid) -> Result<()> {
        let Some(relation) = env.access.by_oid(oid, LOCK, Wait::Block).await? else {
            return Ok(());
        };
        if !self.listed.contains(&oid) {
            self.allow(env, format!("{} {}", relation.kind(), relation.name))?;
        }
        Box::pin(self.remove(env, oid)).await
    }

    async fn remove(&self, env: &Env, oid: Oid) -> Result<()> {
        let Some(relation) = env.access.by_oid(oid, LOCK, Wait::Block).await? else {
            return Ok(());
        };
        for view in self.dependents(env, oid, |other| is_view_of(other, oid)).await? {
            self.relation(env, view).await?;
        }
        match &relation {
            Relation::Table(table) => {
                let mut draft = Draft::of(env, table);
                draft.drop_foreign_keys(|_| true).await?;
                draft.table.columns.iter_mut().for_each(|column| column.default = None);
                draft.saved_around(self.foreign_keys_to(env, oid, None)).await?;
                Box::pin(self.owned_sequences(env, oid, None)).await?;
            }
            Relation::Sequence(_) => self.users_of_sequence(env, &relation).await?,
            Relation::View(_) | Relation::Virtual(_) => {}
        }
        env.access.remove(&relation).await
    }

    async fn index(&self, env: &Env, table: &Table, at: usize) -> Result<()> {
        let index = &table.indexes[at];
        if index.is_constraint() {
            return Err(self.refusal(&format!("constraint {} on table {}", index.name, table.name)));
        }
        let mut draft = Draft::of(env, &*env.access.table(table.oid, LOCK).await?);
        draft.drop_index(index.oid, self).await?;
        draft.save().await
    }

    /// Drops the foreign keys that refer to a table, or only to one of its indexes.
    pub async fn foreign_keys_to(&self, env: &Env, parent: Oid, index: Option<Oid>) -> Result<()> {
        let refers = |key: &baton_catalog::ForeignKey| {
            key.parent == parent && index.is_none_or(|index| key.parent_index == index)
        };
        for &child in &env.access.table(parent, LOCK).await?.referenced_by {
            let mut child = Draft::of(env, &*env.access.table(child, LOCK).await?);
            for key in child.table.foreign_keys.iter().filter(|key| refers(key)) {
                if !self.listed.contains(&child.table.oid) {
                    self.allow(
                        env,
                        format!("constraint {} on table {}", key.name, child.table.name),
                    )?;
                }
            }
            child.drop_foreign_keys(refers).await?;
        }
        Ok(())
    }

    /// Drops the sequences that go with a table, or only with one of its columns.
    pub async fn owned_sequences(
        &self,
        env: &Env,
        table: Oid,
        column: Option<usize>,
    ) -> Result<()> {
        let owned = |relation: &Relation| match (relation, column) {
            (Relation::Sequence(it), Some(column)) => it.owned_by == Some((table, column)),
            _ => is_owned_by(relation, table),
        };
        for sequence in self.dependents(env, table, owned).await? {
            Box::pin(self.remove(env, sequence)).await?;
        }
        Ok(())
    }

    async fn users_of_sequence(&self, env: &Env, sequence: &Relation) -> Result<()> {
        let name = stored::full_name(env, sequence.schema, &sequence.name);
        let calls = |used: Use<'_>| matches!(used, Use::Sequence(found) if *found == name);
        let may_call = |sql: &str| sql.contains("('");
        let draws = |default: &Option<ColumnDefault>| match default {
            Some(ColumnDefault::Sequence { sequence: oid, .. }) => *oid == sequence.oid,
            Some(ColumnDefault::Expression(sql)) if may_call(sql) => {
                let mut found = false;
                stored::rewrite_expression(&mut sql.clone(), &mut |used| found |= calls(used))
                    .is_ok()
                    && found
            }
            _ => false,
        };
        let uses = |relation: &Relation| match relation {
            Relation::Table(table) => table.columns.iter().any(|column| draws(&column.default)),
            Relation::View(view) => may_call(&view.query) && stored::uses(relation, calls),
            _ => false,
        };
        for oid in self.dependents(env, sequence.oid, uses).await? {
            let Some(Relation::Table(table)) = env.access.by_oid(oid, LOCK, Wait::Block).await?
            else {
                self.relation(env, oid).await?;
                continue;
            };
            let mut draft = Draft::of(env, &table);
            for column in draft.table.columns.iter_mut().filter(|column| draws(&column.default)) {
                let dependent =
                    format!("default value for column {} of table {}", column.name, table.name);
                match (self.listed.contains(&oid), column.identity()) {
                    (true, _) => {}
                    (false, Some(_)) => return Err(self.refusal(&dependent)),
                    (false, None) => self.allow(env, dependent)?,
                }
                column.default = None;
            }
            draft.save().await?;
        }
        Ok(())
    }

    async fn enum_type(&self, env: &Env, oid: Oid) -> Result<()> {
        env.access.seize(oid).await?;
        let Some(found) = env.access.directory().enum_type(oid).cloned() else { return Ok(()) };
        let name = stored::full_name(env, found.schema, &found.definition.name);
        let names_it = |it: &Relation| {
            stored::uses(it, |used| matches!(used, Use::Type(found) if *found == name))
        };
        let holds_it = |it: &Relation| directory::has_column_of(it, oid);
        for user in relations_where(env, |it| holds_it(it) || names_it(it)).await? {
            let Some(Relation::Table(table)) = env.access.by_oid(user, LOCK, Wait::Block).await?
            else {
                self.relation(env, user).await?;
                continue;
            };
            let mut draft = Draft::of(env, &table);
            for (at, column) in table.live_columns().filter(|(_, it)| it.enum_type() == Some(oid)) {
                self.allow(env, format!("column {} of table {}", column.name, table.name))?;
                Box::pin(draft.drop_column(at, self)).await?;
            }
            if names_it(&draft.table.into()) {
                return Err(self.refusal(&format!("an expression of table {}", table.name)));
            }
        }
        env.access
            .change_directory(|directory| {
                directory.enums.retain(|it| it.oid != oid);
                Ok(())
            })
            .await
    }

    async fn schema(&self, env: &Env, name: &str) -> Found {
        let Some(schema) = env.access.directory().schema_named(name).cloned() else {
            return Ok(Err(no_schema(name)));
        };
        require_owner(env, schema.owner, "schema", name)?;
        if Schema::is_system(schema.oid) {
            return Err(self.refusal("the database system"));
        }
        env.access.seize(schema.oid).await?;
        let mut locked = HashSet::default();
        for oid in relations_where(env, |relation| relation.schema == schema.oid).await? {
            env.access.by_oid(oid, LOCK, Wait::Block).await?;
            locked.insert(oid);
        }
        let _ = self.survey.set((locked, env.access.all_relations(Sight::Latest).await?));
        // Tables go first, and take their identity sequences with them.
        for tables in [true, false] {
            let test = |it: &Relation| {
                it.schema == schema.oid && (!tables || matches!(it, Relation::Table(_)))
            };
            for oid in relations_where(env, test).await? {
                self.relation(env, oid).await?;
            }
        }
        let forget = |defaults: &mut Vec<DefaultPrivileges>| {
            defaults.retain(|default| default.schema != Some(schema.oid));
            Ok(())
        };
        env.access.change_default_privileges(forget).await?;
        for found in env.access.directory().enums.iter().filter(|it| it.schema == schema.oid) {
            self.allow(env, format!("type {}", found.definition.name))?;
            Box::pin(self.enum_type(env, found.oid)).await?;
        }
        env.access
            .change_directory(|directory| {
                directory.schemas.retain(|it| it.oid != schema.oid);
                Ok(Ok(()))
            })
            .await
    }
}
