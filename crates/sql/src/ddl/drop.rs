//! `DROP`, and what depends on what.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{
    Column, ColumnDefault, Index, Named, OrSqlError, Relation, Schema, StoredSql, Table, View,
};
use baton_model::HashSet;
use baton_syntax::{Kind, Name};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Result, SqlError, SqlState, sql_error};

use super::constraint::children;
use super::{
    Draft, Env, directory, find_allowed, is_owned_by, is_view_of, no_schema, relations_where,
    require_kind, require_owner, resolve, role, skip_or_fail, stored,
};

const LOCK: TableLock = TableLock::AccessExclusive;
/// How many removals may be within each other. Views add none, however long their chain is.
const MAX_DEPTH: usize = 16;

pub(super) async fn run(
    env: &Env,
    kind: Kind,
    names: &[Name],
    if_exists: bool,
    cascade: bool,
) -> Result<()> {
    // A name that is looked up after a drop could mean another object, further along the search path.
    let (mut found, mut enums) = (Vec::new(), Vec::new());
    for name in names {
        let dropping = Dropping::new(format!("{} {}", kind.noun(), name.name), cascade);
        let outcome = match kind {
            Kind::Schema => dropping.schema(env, &name.name).await?,
            Kind::Role => role::drop(env, &name.name).await?,
            Kind::Type => match resolve::seized(env, || droppable_enum(env, name)).await? {
                Some(oid) => {
                    enums.push((oid, dropping));
                    continue;
                }
                None => Err(directory::no_type(name)),
            },
            _ => match find_droppable(env, name, LOCK).await? {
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
    for (oid, dropping) in enums {
        if env.access.directory().has(oid) {
            dropping.enum_type(env, oid).await?;
        }
    }
    let listed = found.iter().filter_map(|(named, _)| match named {
        Named::Relation(relation) => Some(relation.oid),
        Named::Index(..) => None,
    });
    let (listed, survey) = (Rc::new(HashSet::from_iter(listed)), Rc::new(OnceCell::new()));
    if listed.len() > 1 {
        let goes_too = |it: &Relation| matches!(it, Relation::Sequence(it) if it.owned_by.is_some_and(|(table, _)| listed.contains(&table)));
        let _ = survey.set(take_survey(env, |it| listed.contains(&it.oid) || goes_too(it)).await?);
    }
    for (named, dropping) in found {
        let dropping = Dropping { listed: listed.clone(), survey: survey.clone(), ..dropping };
        match named {
            Named::Relation(relation) => dropping.remove(env, relation.oid).await?,
            Named::Index(table, at) => dropping.index(env, &table, at).await?,
        }
    }
    Ok(())
}

/// A schema's owner may drop whatever is in it.
fn require_right_to_drop(env: &Env, schema: Oid, owner: Oid, kind: &str, name: &str) -> Result<()> {
    let directory = env.access.directory();
    match directory.schema(schema) {
        Some(schema) if directory.acts_as(env.access.role(), schema.owner) => Ok(()),
        _ => require_owner(env, owner, kind, name),
    }
}

async fn find_droppable(env: &Env, name: &Name, lock: TableLock) -> Result<Option<Named>> {
    let may = |it: &Relation| require_right_to_drop(env, it.schema, it.owner, it.kind(), &it.name);
    find_allowed(env, name, lock, may).await
}

fn droppable_enum(env: &Env, name: &Name) -> Result<Option<Oid>> {
    let Some(found) = directory::find_enum(env, name)? else { return Ok(None) };
    require_right_to_drop(env, found.schema, found.owner, "type", &name.name)?;
    Ok(Some(found.oid))
}

pub(super) async fn index_concurrently(env: &Env, name: &Name, if_exists: bool) -> Result<()> {
    let Some(named) = find_droppable(env, name, TableLock::ShareUpdateExclusive).await? else {
        return skip_or_fail(env, if_exists, missing(env, Kind::Index, name));
    };
    let Named::Index(table, at) = named else { return Err(super::wrong_kind(name, Kind::Index)) };
    super::concurrently::retire(env, table.oid, table.indexes[at].oid).await
}

/// Fails if a constraint needs the index.
pub(super) async fn require_unneeded(env: &Env, table: &Table, at: usize) -> Result<()> {
    let index = &table.indexes[at];
    let dropping = Dropping::new(format!("index {}", index.name), false);
    dropping.require_no_constraint(table, index)?;
    for child in children(env, table, |key| key.parent_index == index.oid).await? {
        if let Some(key) = child.foreign_keys.iter().find(|key| key.parent_index == index.oid) {
            return Err(
                dropping.refusal(&format!("constraint {} on table {}", key.name, child.name))
            );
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

/// Relations that are locked, so that they get no new dependents, and all the relations that there
/// were then. It spares reading the list again for each of them.
type Survey = (HashSet<Oid>, Arc<[Relation]>);

async fn take_survey(env: &Env, is_to_go: impl Fn(&Relation) -> bool) -> Result<Survey> {
    let mut locked = HashSet::default();
    for oid in relations_where(env, is_to_go).await? {
        env.access.by_oid(oid, LOCK, Wait::Block).await?;
        locked.insert(oid);
    }
    Ok((locked, env.access.all_relations(Sight::Latest).await?))
}

/// The removal of one object, and with `CASCADE` of all that depends on it.
pub(super) struct Dropping {
    subject: String,
    cascade: bool,
    /// The relations that the statement drops anyway.
    listed: Rc<HashSet<Oid>>,
    survey: Rc<OnceCell<Survey>>,
    depth: Cell<usize>,
}

impl Dropping {
    pub fn new(subject: String, cascade: bool) -> Self {
        Self { subject, cascade, listed: Rc::default(), survey: Rc::default(), depth: Cell::new(0) }
    }

    /// Locks the relations that depend on a locked one in the way that `test` looks for.
    async fn dependents(
        &self,
        env: &Env,
        of: Oid,
        test: impl Fn(&Relation) -> bool,
    ) -> Result<Vec<Relation>> {
        let listed = match self.survey.get().filter(|(locked, _)| locked.contains(&of)) {
            Some((_, all)) => all.iter().filter(|it| test(it)).map(|it| it.oid).collect(),
            None => relations_where(env, &test).await?,
        };
        let mut dependents = Vec::new();
        for oid in listed {
            // Whoever held it may have ended the dependency, as by replacing a view.
            dependents.extend(env.access.by_oid(oid, LOCK, Wait::Block).await?.filter(&test));
        }
        Ok(dependents)
    }

    /// Fails unless a dependent may be dropped too.
    pub fn allow(&self, env: &Env, dependent: String) -> Result<()> {
        if !self.cascade {
            return Err(self
                .refusal(&dependent)
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        env.notice(sql_error!(SUCCESSFUL_COMPLETION, "drop cascades to {dependent}"));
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

    /// Drops the views of a locked table that pass a test.
    pub async fn views(&self, env: &Env, table: Oid, test: impl Fn(&View) -> bool) -> Result<()> {
        let test = |it: &Relation| matches!(it, Relation::View(view) if test(view));
        for view in self.dependents(env, table, test).await? {
            self.relation(env, view.oid).await?;
        }
        Ok(())
    }

    /// Drops a relation that was found, under a lock on it, to depend on the subject.
    pub async fn relation(&self, env: &Env, oid: Oid) -> Result<()> {
        let Some(relation) = env.access.by_oid(oid, LOCK, Wait::Block).await? else {
            return Ok(());
        };
        self.allow_relation(env, &relation)?;
        self.remove(env, oid).await
    }

    fn allow_relation(&self, env: &Env, relation: &Relation) -> Result<()> {
        match self.listed.contains(&relation.oid) {
            true => Ok(()),
            false => self.allow(env, format!("{} {}", relation.kind(), relation.name)),
        }
    }

    /// Drops a relation that is to go in any case, with what depends on it.
    pub async fn remove(&self, env: &Env, oid: Oid) -> Result<()> {
        let depth = self.depth.replace(self.depth.get() + 1);
        if depth == MAX_DEPTH {
            let message = format!("the objects that depend on {} nest too deeply", self.subject);
            let error = sql_error!(STATEMENT_TOO_COMPLEX, "{message}");
            return Err(error.with_hint("Drop the last ones of the chain first."));
        }
        Box::pin(self.remove_views(env, oid)).await?;
        Box::pin(self.remove_itself(env, oid)).await?;
        self.depth.set(depth);
        Ok(())
    }

    /// Drops the views that need a relation, directly or through each other.
    async fn remove_views(&self, env: &Env, oid: Oid) -> Result<()> {
        env.access.by_oid(oid, LOCK, Wait::Block).await?;
        let (mut pending, mut views) = (vec![oid], BTreeMap::new());
        while let Some(source) = pending.pop() {
            let needs = |it: &Relation| {
                is_view_of(it, source)
                    || matches!(it, Relation::View(_)) && stored::refers_to(it, source)
            };
            for view in self.dependents(env, source, needs).await? {
                if view.oid != oid && !views.contains_key(&view.oid) {
                    self.allow_relation(env, &view)?;
                    pending.push(view.oid);
                    views.insert(view.oid, view);
                }
            }
            env.connection.pace().await.or_sql()?;
        }
        for view in views.values() {
            env.access.remove(view).await?;
        }
        for &view in views.keys() {
            self.users_of(env, view).await?;
            env.connection.pace().await.or_sql()?;
        }
        Ok(())
    }

    async fn remove_itself(&self, env: &Env, oid: Oid) -> Result<()> {
        let Some(relation) = env.access.by_oid(oid, LOCK, Wait::Block).await? else {
            return Ok(());
        };
        match &relation {
            Relation::Table(table) => {
                super::require_not_in_use(env, "DROP TABLE", table)?;
                let mut draft = Draft::of(env, table);
                draft.drop_foreign_keys(|_| true).await?;
                draft.table.columns.iter_mut().for_each(|column| column.default = None);
                draft.saved_around(self.foreign_keys_to(env, oid, None)).await?;
                Box::pin(self.owned_sequences(env, oid, None)).await?;
            }
            Relation::Sequence(_)
            | Relation::View(_)
            | Relation::Virtual(_)
            | Relation::Composite(_) => {}
        }
        self.users_of(env, oid).await?;
        env.access.remove(&relation).await
    }

    fn require_no_constraint(&self, table: &Table, index: &Index) -> Result<()> {
        if index.is_constraint() {
            return Err(self.refusal(&format!("constraint {} on table {}", index.name, table.name)));
        }
        Ok(())
    }

    async fn index(&self, env: &Env, table: &Table, at: usize) -> Result<()> {
        let index = &table.indexes[at];
        self.require_no_constraint(table, index)?;
        super::require_no_cursor(env, "DROP INDEX", table)?;
        let mut draft = Draft::of(env, &*env.access.table(table.oid, LOCK).await?);
        draft.drop_index(index.oid, self).await?;
        draft.save().await
    }

    /// Drops the foreign keys that refer to a table, or only to one of its indexes.
    pub async fn foreign_keys_to(&self, env: &Env, parent: Oid, index: Option<Oid>) -> Result<()> {
        let refers = |key: &baton_catalog::ForeignKey| {
            key.parent == parent && index.is_none_or(|index| key.parent_index == index)
        };
        for child in children(env, &*env.access.table(parent, LOCK).await?, refers).await? {
            let mut child = Draft::of(env, &*env.access.table(child.oid, LOCK).await?);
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
            self.remove(env, sequence.oid).await?;
        }
        Ok(())
    }

    /// Drops the columns, defaults, checks, indexes and views that need an enum, or that have a
    /// relation or a schema as a constant, as `nextval` has its sequence.
    async fn users_of(&self, env: &Env, object: Oid) -> Result<()> {
        let draws = |it: &Column| matches!(it.default, Some(ColumnDefault::Sequence { sequence, .. }) if sequence == object);
        let uses = |it: &Relation| {
            matches!(it, Relation::Table(table) if table.columns.iter().any(draws))
                || directory::has_column_of(it, object)
                || it.oid != object && stored::refers_to(it, object)
        };
        let refers = |sql: &StoredSql| sql.objects().contains(&object);
        for user in self.dependents(env, object, uses).await?.iter().map(|it| it.oid) {
            let Some(Relation::Table(table)) = env.access.by_oid(user, LOCK, Wait::Block).await?
            else {
                self.relation(env, user).await?;
                continue;
            };
            let allow = |part: String| match self.listed.contains(&user) {
                true => Ok(()),
                false => self.allow(env, format!("{part} of table {}", table.name)),
            };
            let mut draft = Draft::of(env, &table);
            for at in 0..table.columns.len() {
                let column = &draft.table.columns[at];
                let (name, in_default) = (&column.name, column.expression().is_some_and(refers));
                if column.enum_type() == Some(object) || in_default && column.is_generated() {
                    allow(format!("column {name}"))?;
                    Box::pin(draft.drop_column(at, self)).await?;
                } else if in_default || draws(column) {
                    if column.identity().is_some() && !self.listed.contains(&user) {
                        return Err(self.refusal(&format!("column {name} of table {}", table.name)));
                    }
                    allow(format!("default value for column {name}"))?;
                    draft.table.columns[at].default = None;
                }
            }
            for check in draft.table.checks.extract_if(.., |check| refers(&check.expression)) {
                allow(format!("constraint {}", check.name))?;
            }
            while let Some(index) =
                draft.table.indexes.iter().find(|it| it.expressions().any(refers))
            {
                allow(format!("index {}", index.name))?;
                Box::pin(draft.drop_index(index.oid, self)).await?;
            }
            draft.save().await?;
        }
        Ok(())
    }

    /// The caller has seized it.
    async fn enum_type(&self, env: &Env, oid: Oid) -> Result<()> {
        self.users_of(env, oid).await?;
        let old = env.access.directory().enum_type(oid).expect("it has been seized").clone();
        directory::replace_enum(env, &old, None).await
    }

    async fn schema(&self, env: &Env, name: &str) -> Found {
        let find = || {
            let Some(schema) = env.access.directory().schema_named(name).cloned() else {
                return Ok(None);
            };
            require_owner(env, schema.owner, "schema", name)?;
            if Schema::is_system(schema.oid) {
                return Err(self.refusal("the database system"));
            }
            Ok(Some(schema.oid))
        };
        let Some(schema) = resolve::seized(env, find).await? else {
            return Ok(Err(no_schema(name)));
        };
        let _ = self.survey.set(take_survey(env, |relation| relation.schema == schema).await?);
        // Tables go first, and take their identity sequences with them.
        for tables in [true, false] {
            let test = |it: &Relation| {
                it.schema == schema && (!tables || matches!(it, Relation::Table(_)))
            };
            for oid in relations_where(env, test).await? {
                self.relation(env, oid).await?;
            }
        }
        for listed in env.access.directory().enums.iter().filter(|it| it.schema == schema) {
            // During the wait it may be dropped, or go to another schema.
            env.access.seize(listed.oid).await?;
            if let Some(found) = env.access.directory().enum_type(listed.oid)
                && found.schema == schema
            {
                self.allow(env, format!("type {}", found.definition.name))?;
                Box::pin(self.enum_type(env, found.oid)).await?;
            }
        }
        Box::pin(self.users_of(env, schema)).await?;
        env.access.set_schema(schema, None).await.map(Ok)
    }
}
