//! `DROP`, and what depends on what.

mod chain;
mod nesting;
mod users;

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use baton_catalog::{Index, Listed, Named, Relation, Routine, Schema, Table, View};
use baton_model::HashSet;
use baton_syntax::{Kind, Name};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Result, SqlError, SqlState, sql_error};

use self::nesting::{Nesting, Removal};
use super::constraint::children;
use super::{
    Draft, Env, find_allowed, is_owned_by, is_view_of, no_schema, relations_where, require_kind,
    require_owner, resolve, role, skip_or_fail, types,
};

const LOCK: TableLock = TableLock::AccessExclusive;

pub(super) async fn run(
    env: &Env,
    kind: Kind,
    names: &[Name],
    if_exists: bool,
    cascade: bool,
) -> Result<()> {
    // A name that is looked up after a drop could mean another object, further along the search path.
    let (mut found, mut types) = (Vec::new(), Vec::new());
    for name in names {
        env.pace().await?;
        let dropping = Dropping::new(format!("{} {}", kind.noun(), name.name), cascade);
        let outcome = match kind {
            Kind::Schema => dropping.schema(env, &name.name).await?,
            Kind::Role => role::drop(env, &name.name).await?,
            Kind::Type if !is_composite(env, name, &dropping).await? => {
                match resolve::seized(env, || droppable_type(env, name)).await? {
                    Some(oid) => {
                        types.push((oid, dropping));
                        continue;
                    }
                    None => Err(types::no_type(name)),
                }
            }
            _ => match find_after_parent(env, name).await? {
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
    let listed = Rc::new(HashSet::from_iter(listed.chain(types.iter().map(|(oid, _)| *oid))));
    for (oid, dropping) in types {
        env.pace().await?;
        Dropping { listed: listed.clone(), ..dropping }.directory_type(env, oid).await?;
    }
    let survey = Rc::new(OnceCell::new());
    if found.len() > 1 && listed.len() > 1 {
        let goes_too = |it: &Relation| matches!(it, Relation::Sequence(it) if it.owned_by.is_some_and(|(table, _)| listed.contains(&table)));
        let _ = survey
            .set(take_survey(env, None, |it| listed.contains(&it.oid) || goes_too(it)).await?);
    }
    for (named, dropping) in found {
        env.pace().await?;
        let dropping = Dropping { listed: listed.clone(), survey: survey.clone(), ..dropping };
        match named {
            Named::Relation(relation) => dropping.remove(env, relation.oid).await?,
            Named::Index(table, at) => dropping.index(env, &table, at).await?,
        }
    }
    Ok(())
}

/// A schema's owner may drop whatever is in it.
pub(super) fn require_right_to_drop(
    env: &Env,
    schema: Oid,
    owner: Oid,
    kind: &str,
    name: &str,
) -> Result<()> {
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

/// A partition's users lock its parent first, so any other order would deadlock with them.
async fn find_after_parent(env: &Env, name: &Name) -> Result<Option<Named>> {
    if let Some(Relation::Table(table)) = env.access.peek(name.qualifier(), &name.name).await?
        && let Some(of) = table.partition_of.as_ref().filter(|_| table.name == name.name)
    {
        require_right_to_drop(env, table.schema, table.owner, "table", &table.name)?;
        env.access.by_oid(of.parent, LOCK, Wait::Block).await?;
    }
    find_droppable(env, name, LOCK).await
}

async fn is_composite(env: &Env, name: &Name, dropping: &Dropping) -> Result<bool> {
    types::is_composite(env, name).await.map_err(|error| match error.state {
        SqlState::WRONG_OBJECT_TYPE => dropping.refusal(&format!("relation {name}")),
        _ => error,
    })
}

fn droppable_type(env: &Env, name: &Name) -> Result<Option<Oid>> {
    let Some(found) = types::find(env, name)? else { return Ok(None) };
    require_right_to_drop(env, found.schema, found.owner, "type", &name.name)?;
    Ok(Some(found.oid))
}

pub(super) async fn index_concurrently(env: &Env, name: &Name, if_exists: bool) -> Result<()> {
    let Some(named) = find_droppable(env, name, TableLock::ShareUpdateExclusive).await? else {
        return skip_or_fail(env, if_exists, missing(env, Kind::Index, name));
    };
    let Named::Index(table, at) = named else { return Err(super::wrong_kind(name, Kind::Index)) };
    super::index::require_unpartitioned(&table, "DROP INDEX CONCURRENTLY")?;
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

/// Objects that are to go, locked so that they get no new dependents, and all the relations and routines
/// that there were then. It spares reading the lists again for each of them.
type Survey = (HashSet<Oid>, Listed);

/// The routines of `schema` are to go too.
async fn take_survey(
    env: &Env,
    schema: Option<Oid>,
    is_to_go: impl Fn(&Relation) -> bool,
) -> Result<Survey> {
    let (mut locked, listed) = (HashSet::default(), env.access.list(Sight::Latest).await?);
    for relation in listed.relations.iter().filter(|it| is_to_go(it)) {
        env.pace().await?;
        env.access.by_oid(relation.oid, LOCK, Wait::Block).await?;
        locked.insert(relation.oid);
    }
    for listed in listed.routines.iter().filter(|it| Some(it.schema) == schema) {
        env.pace().await?;
        super::routine::held(env, listed.oid).await?;
        env.access.seize_routine(listed.oid).await?;
        locked.insert(listed.oid);
    }
    Ok((locked, env.access.list(Sight::Latest).await?))
}

/// A relation that the statement has found under its lock, and has not dropped since.
async fn locked(env: &Env, oid: Oid) -> Result<Relation> {
    Ok(env.access.by_oid(oid, LOCK, Wait::Block).await?.expect("it is locked"))
}

/// The removal of one object, and with `CASCADE` of all that depends on it.
pub(super) struct Dropping {
    subject: String,
    cascade: bool,
    is_silent: bool,
    /// The objects that the statement drops anyway.
    listed: Rc<HashSet<Oid>>,
    survey: Rc<OnceCell<Survey>>,
    /// The routines and domains whose removal has begun. These may depend on each other in a circle.
    begun: RefCell<HashSet<Oid>>,
    nesting: Nesting,
}

impl Dropping {
    pub fn new(subject: String, cascade: bool) -> Self {
        Self {
            subject,
            cascade,
            is_silent: false,
            listed: Rc::default(),
            survey: Rc::default(),
            begun: RefCell::default(),
            nesting: Nesting::default(),
        }
    }

    /// For temporary objects whose time is up, which take their dependents along without a notice.
    pub fn silently() -> Self {
        Self { is_silent: true, ..Self::new("temporary objects".to_owned(), true) }
    }

    /// For a statement that drops all of these objects.
    pub fn among(self, listed: &Rc<HashSet<Oid>>) -> Self {
        Self { listed: listed.clone(), ..self }
    }

    /// Lists that have every dependent of a locked object.
    async fn candidates(&self, env: &Env, of: Oid) -> Result<Listed> {
        match self.survey.get().filter(|(locked, _)| locked.contains(&of)) {
            Some((_, listed)) => Ok(listed.clone()),
            None => env.access.list(Sight::Latest).await,
        }
    }

    /// Locks the relations that depend on a locked one in the way that `test` looks for.
    async fn dependents(
        &self,
        env: &Env,
        of: Oid,
        test: impl Fn(&Relation) -> bool,
    ) -> Result<Vec<Oid>> {
        let (candidates, mut dependents) = (self.candidates(env, of).await?, Vec::new());
        for listed in env.access.relations_using(&candidates, &[of], &test).await? {
            // Whoever held it may have ended the dependency, as by replacing a view.
            let locked = env.access.by_oid(listed.oid, LOCK, Wait::Block).await?;
            dependents.extend(locked.filter(&test).map(|it| it.oid));
        }
        Ok(dependents)
    }

    /// The routines that seem to depend on a locked object in the way that `test` looks for.
    async fn routines_using(
        &self,
        env: &Env,
        object: Oid,
        test: impl Fn(&Routine) -> bool,
    ) -> Result<Vec<Oid>> {
        let candidates = self.candidates(env, object).await?;
        let users = env.access.routines_using(&candidates, &[object], test).await?;
        Ok(users.iter().map(|it| it.oid).collect())
    }

    /// Fails unless a dependent may be dropped too.
    pub fn allow(&self, env: &Env, dependent: String) -> Result<()> {
        if !self.cascade {
            return Err(self
                .refusal(&dependent)
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        if !self.is_silent {
            env.notice(sql_error!(SUCCESSFUL_COMPLETION, "drop cascades to {dependent}"));
        }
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
            self.relation(env, view).await?;
        }
        Ok(())
    }

    /// Drops a relation that was found, under a lock on it, to depend on the subject.
    pub async fn relation(&self, env: &Env, oid: Oid) -> Result<()> {
        // A view may read a column of its own row type, and so depend on its own dependent.
        if self.nesting.is_open(oid) {
            return Ok(());
        }
        let Some(relation) = env.access.by_oid(oid, LOCK, Wait::Block).await? else {
            return Ok(());
        };
        self.allow_relation(env, &relation)?;
        self.remove(env, oid).await
    }

    fn allow_relation(&self, env: &Env, relation: &Relation) -> Result<()> {
        self.allow_unlisted(env, relation.oid, format!("{} {}", relation.kind(), relation.name))
    }

    /// Like [`Self::allow`], unless the statement drops the object that is or has the dependent.
    fn allow_unlisted(&self, env: &Env, object: Oid, dependent: String) -> Result<()> {
        if self.listed.contains(&object) { Ok(()) } else { self.allow(env, dependent) }
    }

    /// Drops a relation that is to go in any case, with what depends on it.
    pub async fn remove(&self, env: &Env, oid: Oid) -> Result<()> {
        self.nested(env, Removal::Relation(oid)).await
    }

    /// Drops the views that need a relation, directly or through each other.
    async fn remove_views(&self, env: &Env, oid: Oid) -> Result<()> {
        env.access.by_oid(oid, LOCK, Wait::Block).await?;
        let (mut pending, mut views) = (vec![oid], BTreeSet::new());
        while let Some(source) = pending.pop() {
            let needs = |it: &Relation| {
                is_view_of(it, source)
                    || matches!(it, Relation::View(view) if view.query.objects().contains(&source))
            };
            for view in self.dependents(env, source, needs).await? {
                if view != oid && views.insert(view) {
                    self.allow_relation(env, &locked(env, view).await?)?;
                    pending.push(view);
                }
            }
            env.pace().await?;
        }
        for &view in &views {
            env.access.remove(&locked(env, view).await?).await?;
        }
        for view in views {
            self.users_of(env, view).await?;
            env.pace().await?;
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
                for partition in table.partitions() {
                    Box::pin(self.remove(env, partition)).await?;
                }
                Box::pin(super::partition::delist(env, table, LOCK)).await?;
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
        super::partition::require_own(table, index.oid, &index.name)
    }

    async fn index(&self, env: &Env, table: &Table, at: usize) -> Result<()> {
        let index = &table.indexes[at];
        self.require_no_constraint(table, index)?;
        super::require_unused_index(env, table, index.oid)?;
        let mut draft = Draft::of(env, &*env.access.table(table.oid, LOCK).await?);
        draft.drop_index(index.oid, self).await?;
        draft.save().await?;
        super::partition::pass_on_dropped_index(env, table, index.oid).await
    }

    /// Drops the foreign keys that refer to a table, or only to one of its indexes.
    pub async fn foreign_keys_to(&self, env: &Env, parent: Oid, index: Option<Oid>) -> Result<()> {
        let refers = |key: &baton_catalog::ForeignKey| {
            key.parent == parent && index.is_none_or(|index| key.parent_index == index)
        };
        for child in children(env, &*env.access.table(parent, LOCK).await?, refers).await? {
            let mut child = Draft::of(env, &*env.access.table(child.oid, LOCK).await?);
            for key in child.table.foreign_keys.iter().filter(|key| refers(key)) {
                // A partition's copy of a key goes with its parent's.
                if !self.listed.contains(&child.table.oid)
                    && child.table.origin_of(key.oid).is_none()
                {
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
            self.remove(env, sequence).await?;
        }
        Ok(())
    }

    /// Drops an enum or a domain that the caller has seized, unless it is gone already.
    pub async fn directory_type(&self, env: &Env, oid: Oid) -> Result<()> {
        if !env.access.directory().has(oid) || !self.begun.borrow_mut().insert(oid) {
            return Ok(());
        }
        self.nested(env, Removal::UsersOf(oid)).await?;
        types::remove(env, oid).await
    }

    pub async fn schema(&self, env: &Env, name: &str) -> Found {
        let find = || {
            let Some(schema) = env.access.directory().schema_named(name).cloned() else {
                return Ok(None);
            };
            require_owner(env, schema.owner, "schema", name)?;
            if Schema::is_system(schema.oid) || Schema::is_temporary(schema.oid) {
                return Err(self.refusal("the database system"));
            }
            Ok(Some(schema.oid))
        };
        let Some(schema) = resolve::seized(env, find).await? else {
            return Ok(Err(no_schema(name)));
        };
        self.contents(env, schema).await?;
        env.access.set_schema(schema, None).await.map(Ok)
    }

    /// Drops all that is in a schema, to which nobody else can add anything.
    pub async fn contents(&self, env: &Env, schema: Oid) -> Result<()> {
        let _ = self
            .survey
            .set(take_survey(env, Some(schema), |relation| relation.schema == schema).await?);
        // Tables go first, and take their identity sequences with them.
        for tables in [true, false] {
            let test = |it: &Relation| {
                it.schema == schema && (!tables || matches!(it, Relation::Table(_)))
            };
            for oid in relations_where(env, test).await? {
                self.relation(env, oid).await?;
            }
        }
        for listed in env.access.directory().extensions.iter().filter(|it| it.schema == schema) {
            env.access.seize(listed.oid).await?;
            if env.access.directory().extension(listed.oid).is_some_and(|it| it.schema == schema) {
                self.allow(env, format!("extension {}", listed.name))?;
                Box::pin(super::extension::remove(env, listed.oid, self)).await?;
            }
        }
        for listed in self.survey.get().iter().flat_map(|(_, listed)| listed.routines.iter()) {
            if listed.schema == schema {
                Box::pin(self.dependent_routine(env, listed.oid, |_| true)).await?;
            }
        }
        for listed in env.access.directory().enums.iter().filter(|it| it.schema == schema) {
            // During the wait it may be dropped, or go to another schema.
            env.access.seize(listed.oid).await?;
            if let Some(found) = env.access.directory().enum_type(listed.oid)
                && found.schema == schema
            {
                self.allow(env, format!("type {}", found.definition.name))?;
                Box::pin(self.directory_type(env, found.oid)).await?;
            }
        }
        Box::pin(self.dependent_domains(env, |domain| domain.schema == schema)).await?;
        Box::pin(self.users_of(env, schema)).await
    }
}
