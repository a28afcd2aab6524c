//! Carries out DDL within the session's transaction.
//!
//! Each statement locks what it changes, starts from the definition that it gets under that lock,
//! and saves a new one. Nothing points back from an object to what depends on it. Whoever makes a
//! dependency holds a weak lock on its object until it commits, so whoever holds the strongest
//! lock finds every dependent by reading the lists of relations and routines, and the directory.

mod alter;
mod build;
mod code;
mod column;
mod concurrently;
mod constraint;
mod database;
mod defaults;
mod directory;
mod drop;
pub(crate) mod events;
mod extension;
mod grant;
mod index;
mod like;
mod membership;
mod naming;
mod owned;
mod partition;
mod policy;
mod publication;
mod refill;
mod rename;
mod reservable;
mod resolve;
mod retype;
mod role;
pub(crate) mod routine;
mod sequence;
mod stored;
mod table;
pub(crate) mod temporary;
mod trigger;
mod types;
pub(crate) mod upgrade;
mod vacuum;
mod view;

use std::rc::Rc;
use std::sync::Arc;

use baton_catalog::{
    Header, Named, ObjectClass, Privileges, Relation, Schema, Table, to_sql_error,
};
use baton_syntax::{Alteration, Ddl, Disposal, Grant, GrantTarget, Kind, Name};
use baton_transactions::{CommitError, Error, Isolation, Need, Sight, TableLock, Wait};
use baton_values::{Oid, Result, SqlError, sql_error};

use crate::environment::Environment;
use crate::runner::Call;

pub(crate) use stored::stored_sql;
pub(crate) use vacuum::vacuum_full;

type Env = Rc<Environment>;

/// Returns the command's tag. Only the query of a `CREATE TABLE AS` can use the call's parameters.
pub(crate) async fn run(env: &Env, ddl: &Ddl, call: Call<'_>) -> Result<String> {
    let tag = tag(ddl);
    let _need = tag.starts_with("DROP").then(|| env.connection.declare_need(Need::Vital));

    match ddl {
        Ddl::CreateTable(create) => {
            if let Some(rows) = Box::pin(table::create(env, create, call)).await? {
                return Ok(format!("SELECT {rows}"));
            }
        }
        Ddl::CreateIndex(create) => Box::pin(index::create(env, create)).await?,
        Ddl::CreateView(create) => Box::pin(view::create(env, create)).await?,
        Ddl::CreateSequence { name, if_not_exists, options } => {
            if let Some(header) = new_header(env, Kind::Sequence, name, *if_not_exists).await? {
                Box::pin(sequence::create(env, header, options)).await?;
            }
        }
        Ddl::CreateSchema { name, if_not_exists, owner } => {
            directory::create_schema(env, name, *if_not_exists, owner.as_deref()).await?;
        }
        Ddl::CreateEnum { name, labels } => types::enums::create(env, name, labels).await?,
        Ddl::DefaultSetting(change) => Box::pin(defaults::change(env, change)).await?,
        Ddl::CreateRole { name, options } => role::create(env, name, options).await?,
        Ddl::Alter { kind, name, if_exists, alteration } => {
            Box::pin(alter(env, *kind, name, *if_exists, alteration)).await?;
        }
        Ddl::Drop { kind, names, if_exists, cascade } => {
            Box::pin(drop::run(env, *kind, names, *if_exists, *cascade)).await?;
        }
        Ddl::DropIndexConcurrently { name, if_exists } => {
            Box::pin(drop::index_concurrently(env, name, *if_exists)).await?;
        }
        Ddl::Truncate { tables, restart_identity, cascade } => {
            Box::pin(table::truncate(env, tables, *restart_identity, *cascade)).await?;
        }
        Ddl::Comment { target, text } => Box::pin(rename::comment(env, target, text)).await?,
        Ddl::Reindex { kind, name, concurrently: false } => {
            Box::pin(index::reindex(env, *kind, name)).await?
        }
        Ddl::Reindex { kind, name, concurrently: true } => {
            Box::pin(index::reindex_concurrently(env, *kind, name)).await?
        }
        Ddl::Grant(grant) => Box::pin(grant::run(env, grant)).await?,
        Ddl::Owned(roles, disposal) => Box::pin(owned::run(env, roles, disposal)).await?,
        Ddl::Database(name, action) => Box::pin(database::run(env, name, action)).await?,
        Ddl::Code(code) => Box::pin(code::run(env, code)).await?,
    }
    Ok(tag)
}

fn tag(ddl: &Ddl) -> String {
    let (verb, kind) = match ddl {
        Ddl::CreateTable(create) if create.from_query.is_some() => ("CREATE TABLE AS", None),
        Ddl::CreateTable(_) => ("CREATE", Some(Kind::Table)),
        Ddl::CreateIndex(_) => ("CREATE", Some(Kind::Index)),
        Ddl::CreateView(_) => ("CREATE", Some(Kind::View)),
        Ddl::CreateSequence { .. } => ("CREATE", Some(Kind::Sequence)),
        Ddl::CreateSchema { .. } => ("CREATE", Some(Kind::Schema)),
        Ddl::CreateEnum { .. } => ("CREATE", Some(Kind::Type)),
        Ddl::CreateRole { .. } => ("CREATE", Some(Kind::Role)),
        Ddl::Alter { kind, .. } => ("ALTER", Some(*kind)),
        Ddl::Drop { kind, .. } => ("DROP", Some(*kind)),
        Ddl::DropIndexConcurrently { .. } => ("DROP", Some(Kind::Index)),
        Ddl::Truncate { .. } => ("TRUNCATE", Some(Kind::Table)),
        Ddl::DefaultSetting(change) => (change.tag, None),
        Ddl::Code(code) => return code.tag(),
        Ddl::Comment { .. } => ("COMMENT", None),
        Ddl::Database(_, action) => (action.tag(), None),
        Ddl::Reindex { .. } => ("REINDEX", None),
        Ddl::Owned(_, Disposal::Reassign { .. }) => ("REASSIGN OWNED", None),
        Ddl::Owned(_, Disposal::Drop { .. }) => ("DROP OWNED", None),
        Ddl::Grant(Grant { target: GrantTarget::Future { .. }, .. }) => {
            ("ALTER DEFAULT PRIVILEGES", None)
        }
        Ddl::Grant(grant) => (
            if grant.revoke { "REVOKE" } else { "GRANT" },
            matches!(grant.target, GrantTarget::Roles(_)).then_some(Kind::Role),
        ),
    };
    kind.map_or(verb.to_owned(), |kind| format!("{verb} {}", kind.word()))
}

async fn alter(
    env: &Env,
    kind: Kind,
    name: &Name,
    if_exists: bool,
    how: &Alteration,
) -> Result<()> {
    let lock = match (kind, how) {
        (Kind::Schema, _) => return directory::alter_schema(env, &name.name, how).await,
        (Kind::Type, _) => return types::alter(env, name, how).await,
        (Kind::Role, _) => return role::alter(env, &name.name, how).await,
        (_, Alteration::Table(changes)) => alter::lock_for(changes),
        (_, Alteration::Partition(change)) => partition::lock_for(change),
        (_, Alteration::Sequence(_)) => TableLock::ShareRowExclusive,
        // No statement but DDL needs an index's name to stay as it is.
        (Kind::Index, Alteration::Rename(_)) => TableLock::ShareUpdateExclusive,
        _ => TableLock::AccessExclusive,
    };
    let mut named = find_owned(env, name, lock).await?;
    if kind == Kind::Index && matches!(named, Some(Named::Relation(_))) {
        named = find_owned(env, name, TableLock::AccessExclusive).await?;
    }
    let Some(named) = named else {
        let schema =
            name.qualifier().filter(|it| env.access.directory().schema_named(it).is_none());
        return skip_or_fail(env, if_exists, schema.map_or_else(|| no_relation(name), no_schema));
    };
    // For historical reasons, ALTER TABLE and ALTER INDEX rename anything, and dumps rely on it.
    if matches!(kind, Kind::View | Kind::Sequence) {
        require_kind(&named, kind, name)?;
    }
    match (how, named) {
        (_, Named::Relation(Relation::Composite(_))) => Err(wrong_kind(name, kind)),
        (Alteration::Table(changes), Named::Relation(Relation::Table(table))) => {
            if table.partitioning.is_some() || table.partition_of.is_some() {
                return Box::pin(partition::alter_table(env, &table, name.only, changes)).await;
            }
            alter::run(env, &table, changes).await
        }
        (Alteration::Partition(change), named) => {
            Box::pin(partition::change(env, name, named, change)).await
        }
        (Alteration::Table(_), _) => {
            Err(SqlError::unsupported("this ALTER TABLE of what is no table"))
        }
        (Alteration::Sequence(options), Named::Relation(Relation::Sequence(sequence))) => {
            sequence::alter(env, &sequence, options).await
        }
        (&Alteration::ViewOptions(options), Named::Relation(Relation::View(view))) => {
            env.access.save(view::with_options((*view).clone(), options)).await
        }
        (how, named) => rename::relation(env, named, how).await,
    }
}

/// Ends one step of a statement that takes several transactions.
async fn commit_and_begin(env: &Env) -> Result<()> {
    upgrade::code::doubt_new(env).await?;
    env.access.finish_changes().await?;
    upgrade::commits::require_sound_keys(env).await?;
    let committed = env.transaction().commit().await;
    env.access.set_transaction(Some(env.connection.begin(Isolation::ReadCommitted)));
    // Whatever became of this step, the later ones are not done, so the statement has failed.
    committed.map_err(|error| match error {
        CommitError::Aborted(error) => to_sql_error(error),
        CommitError::Unknown(_) => to_sql_error(Error::Evicted),
    })?;
    env.access.refresh().await
}

/// Finds and locks a relation or an index that the session's role may change.
async fn find_owned(env: &Env, name: &Name, lock: TableLock) -> Result<Option<Named>> {
    find_allowed(env, name, lock, |it| require_owner(env, it.owner, it.kind(), &it.name)).await
}

/// Like [`find_owned`], with `own` to say whether the role may.
async fn find_allowed(
    env: &Env,
    name: &Name,
    lock: TableLock,
    own: impl Fn(&Relation) -> Result<()>,
) -> Result<Option<Named>> {
    if let Some(relation) = env.access.peek(name.qualifier(), &name.name).await? {
        own(&relation)?;
    }
    let named = env.access.find(name.qualifier(), &name.name, lock, Wait::Block).await?;
    match &named {
        Some(Named::Relation(Relation::Virtual(_))) => {
            let message = format!("permission denied: \"{}\" is a system catalog", name.name);
            return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "{message}"));
        }
        Some(Named::Relation(relation)) => own(relation)?,
        Some(Named::Index(table, _)) => own(&Relation::Table(table.clone()))?,
        None => {}
    }
    named.iter().for_each(|named| match named {
        Named::Relation(relation) => env.frames.note_relation(relation.oid),
        Named::Index(table, _) => env.frames.note_relation(table.oid),
    });
    Ok(named)
}

async fn owned_table(env: &Env, name: &Name, lock: TableLock) -> Result<Arc<Table>> {
    match find_owned(env, name, lock).await? {
        Some(Named::Relation(Relation::Table(table))) => Ok(table),
        Some(_) => Err(wrong_kind(name, Kind::Table)),
        None => Err(no_relation(name)),
    }
}

/// Finds and locks a table on which, or on a column of which, the session's role needs a privilege, but need not own.
async fn granted_table(
    env: &Env,
    name: &Name,
    needed: Privileges,
    lock: TableLock,
) -> Result<Arc<Table>> {
    let require = |it: &Relation| env.access.require_on_columns(env.access.role(), needed, it, &[]);
    if let Some(relation) = env.access.peek(name.qualifier(), &name.name).await? {
        require(&relation)?;
    }
    let relation = env.access.relation(name.qualifier(), &name.name, lock).await?;
    require(&relation)?;
    env.frames.note_relation(relation.oid);
    match relation {
        Relation::Table(table) => Ok(table),
        _ => Err(wrong_kind(name, Kind::Table)),
    }
}

fn require_owner(env: &Env, owner: Oid, kind: &str, name: &str) -> Result<()> {
    if env.access.directory().acts_as(env.access.role(), owner) {
        return Ok(());
    }
    Err(sql_error!(INSUFFICIENT_PRIVILEGE, "must be owner of {kind} {name}"))
}

/// The session's own locks don't keep it from changing a table. But an open cursor would go on
/// locking and returning rows that are gone.
fn require_no_cursor(env: &Env, action: &str, table: &Header) -> Result<()> {
    if env.read_by_cursors.borrow().contains(&table.oid) {
        return Err(sql_error!(
            OBJECT_IN_USE,
            "cannot {action} \"{}\" because it is being used by active queries in this session",
            table.name
        ));
    }
    Ok(())
}

/// Like [`require_no_cursor`], for the removal of one index, which matters only to those who use it.
fn require_unused_index(env: &Env, table: &Table, index: Oid) -> Result<()> {
    match require_no_cursor(env, "DROP INDEX", table) {
        Err(refusal) if env.frames.use_index(table, index) => Err(refusal),
        _ => Ok(()),
    }
}

/// Like [`require_no_cursor`], for a change that deferred events outlast, but no statement that writes the table.
fn require_no_statement(env: &Env, action: &str, table: &Table) -> Result<()> {
    match env.deferred.is_held(table.oid) {
        true => require_not_in_use(env, action, table),
        false => require_no_cursor(env, action, table),
    }
}

/// Like [`require_no_cursor`], for a change that a pending check can't outlast either, since that
/// names its row by a key.
fn require_not_in_use(env: &Env, action: &str, table: &Table) -> Result<()> {
    require_no_cursor(env, action, table)?;
    if env.deferred.concern(table.oid) {
        let message =
            format!("cannot {action} \"{}\" because it has pending trigger events", table.name);
        return Err(sql_error!(OBJECT_IN_USE, "{message}").with_hint(
            "Run the deferred foreign-key checks first, with SET CONSTRAINTS ALL IMMEDIATE.",
        ));
    }
    Ok(())
}

fn require_kind(named: &Named, kind: Kind, name: &Name) -> Result<()> {
    let actual = match named {
        Named::Index(..) => Kind::Index,
        Named::Relation(Relation::View(_)) => Kind::View,
        Named::Relation(Relation::Sequence(_)) => Kind::Sequence,
        Named::Relation(Relation::Composite(_)) => Kind::Type,
        Named::Relation(Relation::Table(_) | Relation::Virtual(_)) => Kind::Table,
    };
    if actual == kind { Ok(()) } else { Err(wrong_kind(name, kind)) }
}

fn wrong_kind(name: &Name, kind: Kind) -> SqlError {
    let article = if kind == Kind::Index { "an" } else { "a" };
    sql_error!(WRONG_OBJECT_TYPE, "\"{}\" is not {article} {}", name.name, kind.noun())
}

pub(crate) fn no_relation(name: &Name) -> SqlError {
    sql_error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")
}

fn no_schema(name: &str) -> SqlError {
    sql_error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist")
}

pub(crate) fn column_position(table: &Table, name: &str) -> Result<usize> {
    table.column(name).ok_or_else(|| {
        sql_error!(
            UNDEFINED_COLUMN,
            "column \"{name}\" of relation \"{}\" does not exist",
            table.name
        )
    })
}

/// What `IF EXISTS` and `IF NOT EXISTS` make of an error.
fn skip_or_fail(env: &Env, skip: bool, mut error: SqlError) -> Result<()> {
    if !skip {
        return Err(error);
    }
    error.message.push_str(", skipping");
    env.notice(error);
    Ok(())
}

/// The schema in which a new object of this name goes, kept from being dropped or renamed.
async fn creation_schema(env: &Env, qualifier: Option<&str>) -> Result<Oid> {
    if env.access.creates_temporary(qualifier) {
        Box::pin(temporary::open(env)).await?;
    }
    let pin = async |schema: &Oid| resolve::pin(env, [*schema]).await;
    let schema = resolve::locked(env, || find_creation_schema(env, qualifier), pin).await?;
    env.access.pin(env.access.role()).await.map(|()| schema)
}

fn find_creation_schema(env: &Env, qualifier: Option<&str>) -> Result<Oid> {
    let directory = env.access.directory();
    let schema = match qualifier {
        Some(name) => directory.schema_named(name).ok_or_else(|| no_schema(name))?,
        None => {
            env.access.search_path().first().and_then(|oid| directory.schema(*oid)).ok_or_else(
                || sql_error!(INVALID_SCHEMA_NAME, "no schema has been selected to create in"),
            )?
        }
    };
    if Schema::is_system(schema.oid) {
        return Err(sql_error!(
            INSUFFICIENT_PRIVILEGE,
            "permission denied to create in {}",
            schema.name
        ));
    }
    env.access.require_on_schema(schema, Privileges::CREATE).map(|()| schema.oid)
}

/// A new name in a schema hides whatever has that name further along anyone's search path.
fn require_right_to_name(env: &Env, schema: Oid) -> Result<()> {
    let directory = env.access.directory();
    let schema = directory.schema(schema).ok_or_else(|| no_schema(&schema.to_string()))?;
    env.access.require_on_schema(schema, Privileges::CREATE)
}

fn require_no_type_named(env: &Env, schema: Oid, name: &str) -> Result<()> {
    match env.access.directory().type_named(schema, name) {
        Some(_) => Err(sql_error!(DUPLICATE_OBJECT, "type \"{name}\" already exists")),
        None => Ok(()),
    }
}

/// For a table or a view that has just got its name, perhaps after waiting for a type of that name.
async fn require_own_type_name(env: &Env, header: &Header) -> Result<()> {
    env.access.refresh().await?;
    require_no_type_named(env, header.schema, &header.name)
}

/// The header of a new relation. `None` if it exists, and that is to be passed over.
async fn new_header(
    env: &Env,
    kind: Kind,
    name: &Name,
    if_not_exists: bool,
) -> Result<Option<Header>> {
    let schema = creation_schema(env, name.qualifier()).await?;
    if env.access.name_is_taken(schema, &name.name).await? {
        return skip_or_fail(env, if_not_exists, name_taken(&name.name)).map(|()| None);
    }
    require_no_type_named(env, schema, &name.name)?;
    let class = if kind == Kind::Sequence { ObjectClass::Sequences } else { ObjectClass::Tables };
    let header = env.access.new_header(schema, &name.name, env.access.role(), class).await?;
    temporary::forget_past(env, header.oid);
    Ok(Some(header))
}

fn name_taken(name: &str) -> SqlError {
    sql_error!(DUPLICATE_TABLE, "relation \"{name}\" already exists")
}

/// The OIDs of the stored relations that pass a test, as they are now. It may see only outlines.
async fn relations_where(env: &Env, test: impl Fn(&Relation) -> bool) -> Result<Vec<Oid>> {
    let relations = env.access.all_relations(Sight::Latest).await?;
    Ok(relations.iter().filter(|relation| test(relation)).map(|relation| relation.oid).collect())
}

/// [`relations_where`], for a test that only users of `source` can pass. It sees whole definitions.
async fn users_where(env: &Env, source: Oid, test: impl Fn(&Relation) -> bool) -> Result<Vec<Oid>> {
    let listed = env.access.list(Sight::Latest).await?;
    Ok(env
        .access
        .relations_using(&listed, &[source], test)
        .await?
        .iter()
        .map(|it| it.oid)
        .collect())
}

/// Locks the relations that pass a test, before the wait and after it. The session's role must own them.
async fn owned_relations(
    env: &Env,
    lock: TableLock,
    test: impl Fn(&Relation) -> bool,
) -> Result<Vec<Relation>> {
    let own = |it: &Relation| require_owner(env, it.owner, it.kind(), &it.name);
    let mut locked = Vec::new();
    for listed in env.access.all_relations(Sight::Latest).await?.iter().filter(|it| test(it)) {
        own(listed)?;
        locked.extend(env.access.by_oid(listed.oid, lock, Wait::Block).await?.filter(&test));
    }
    locked.iter().try_for_each(own).map(|()| locked)
}

fn is_owned_by(relation: &Relation, table: Oid) -> bool {
    matches!(relation, Relation::Sequence(it) if it.owned_by.is_some_and(|(owner, _)| owner == table))
}

fn is_view_of(relation: &Relation, source: Oid) -> bool {
    matches!(relation, Relation::View(view) if view.sources.contains(&source))
}

/// A table's definition while a statement changes it.
struct Draft<'e> {
    env: &'e Env,
    table: Table,
}

impl<'e> Draft<'e> {
    fn of(env: &'e Env, table: &Table) -> Self {
        Self { env, table: table.clone() }
    }

    fn snapshot(&self) -> Arc<Table> {
        Arc::new(self.table.clone())
    }

    async fn save(&self) -> Result<()> {
        self.env.access.save(self.table.clone()).await
    }

    /// Lets `work` change any stored definition, this table's included.
    async fn saved_around(&mut self, work: impl Future<Output = Result<()>>) -> Result<()> {
        self.save().await?;
        Box::pin(work).await?;
        self.table =
            Table::clone(&*self.env.access.table(self.table.oid, TableLock::AccessShare).await?);
        Ok(())
    }
}
