//! Creates, alters and drops publications, and sets a table's `REPLICA IDENTITY`.

use baton_catalog::{
    Actions, Database, IndexState, OrSqlError, Privileges, Publication, Relation, ReplicaIdentity,
};
use baton_model::HashSet;
use baton_query::Existence;
use baton_syntax::Name;
use baton_syntax::code::{PublicationChange, PublicationCommand};
use baton_transactions::{Sight, TableLock};
use baton_values::{Oid, Result, sql_error};

use super::{Draft, Env, owned_table, require_owner, role, skip_or_fail};
use crate::replication::no_publication;

pub(super) async fn run(env: &Env, command: &PublicationCommand) -> Result<()> {
    // The lock holds up others, so the right to it comes first.
    require_right(env, command).await?;
    env.access.lock_publishing().await?;
    env.access.refresh().await?;
    require_right(env, command).await?;
    let mut all = env.access.publications().await?;
    match command {
        PublicationCommand::Create { name, tables, actions } => {
            let mut new = Publication {
                oid: env.access.new_oid().await?,
                name: name.clone(),
                owner: env.access.role(),
                has_all_tables: tables.is_none(),
                tables: Default::default(),
                actions: actions.unwrap_or(Actions::all()),
                comment: None,
                revision: 0,
            };
            env.access.pin(new.owner).await?;
            add_tables(env, &mut new, tables.as_deref().unwrap_or_default()).await?;
            add(&mut all, new)?;
        }
        PublicationCommand::Alter(name, change) => {
            let found = all.extract_if(.., |it| it.name == *name).next();
            let mut publication = found.ok_or_else(|| no_publication(name))?;
            alter(env, &mut publication, change).await?;
            publication.revision += u64::from(!matches!(change, PublicationChange::Comment(_)));
            add(&mut all, publication)?;
        }
        PublicationCommand::Drop { names, if_exists } => {
            let mut kept = HashSet::from_iter(all.iter().map(|it| it.name.clone()));
            for name in names {
                env.pace().await?;
                if !kept.remove(name) {
                    skip_or_fail(env, *if_exists, no_publication(name))?;
                }
            }
            all.retain(|it| kept.contains(&it.name));
        }
    }
    save(env, all).await
}

async fn save(env: &Env, all: Vec<Publication>) -> Result<()> {
    let before = env.access.publications().await?;
    env.access.set_publications(all.clone()).await?;
    if !env.access.is_captured().await? {
        return Ok(());
    }
    for (some, others, exists) in [(&before, &all, false), (&all, &before, true)] {
        let others = HashSet::from_iter(others.iter().map(|it| &it.name));
        for Publication { name, .. } in some.iter().filter(|it| !others.contains(&it.name)) {
            env.pace().await?;
            let changes = env.access.changes_counted();
            Existence { publication: name, exists, changes }.record(&**env).await?;
        }
    }
    update_audiences(env, &before).await
}

/// Gives the publications of some roles to an heir, or else drops them.
pub(super) async fn dispose(env: &Env, owners: &[Oid], heir: Option<Oid>) -> Result<()> {
    let owners = HashSet::from_iter(owners);
    let is_theirs = |it: &Publication| owners.contains(&it.owner);
    if !env.access.publications().await?.iter().any(is_theirs) {
        return Ok(());
    }
    env.access.lock_publishing().await?;
    let mut all = env.access.publications().await?;
    match heir {
        Some(heir) => {
            for publication in all.iter_mut().filter(|it| is_theirs(it)) {
                env.pace().await?;
                give(env, publication, heir).await?;
            }
        }
        None => all.retain(|it| !is_theirs(it)),
    }
    save(env, all).await
}

async fn give(env: &Env, publication: &mut Publication, heir: Oid) -> Result<()> {
    let directory = env.access.directory();
    let may_create = |it: &Database| directory.allows(heir, Privileges::CREATE, it.owner, &it.acl);
    let is_fit = directory.is_member(env.access.role(), heir)
        && directory.own_database().is_some_and(may_create)
        && (!publication.has_all_tables || directory.is_superuser(heir));
    if !is_fit {
        env.require_superuser(&format!("change owner of publication \"{}\"", publication.name))?;
    }
    publication.owner = heir;
    env.access.pin(heir).await
}

async fn require_right(env: &Env, command: &PublicationCommand) -> Result<()> {
    let names = match command {
        PublicationCommand::Create { tables: None, .. } => {
            return env.require_superuser("publish all tables");
        }
        PublicationCommand::Create { .. } => {
            return env.access.require_on_database(Privileges::CREATE);
        }
        PublicationCommand::Alter(name, _) => std::slice::from_ref(name),
        PublicationCommand::Drop { names, .. } => names,
    };
    let (all, wanted) = (env.access.publications().await?, HashSet::from_iter(names));
    let mut named = all.iter().filter(|it| wanted.contains(&it.name)).peekable();
    match (named.peek(), command) {
        (None, PublicationCommand::Drop { if_exists: true, .. }) => {
            env.access.require_on_database(Privileges::CREATE)
        }
        (None, _) => Err(no_publication(&names[0])),
        _ => named.try_for_each(|it| require_owner(env, it.owner, "publication", &it.name)),
    }
}

fn add(all: &mut Vec<Publication>, new: Publication) -> Result<()> {
    if all.iter().any(|it| it.name == new.name) {
        return Err(sql_error!(DUPLICATE_OBJECT, "publication \"{}\" already exists", new.name));
    }
    all.insert(all.partition_point(|it| it.oid < new.oid), new);
    Ok(())
}

async fn alter(env: &Env, publication: &mut Publication, change: &PublicationChange) -> Result<()> {
    use PublicationChange::*;
    let name = publication.name.clone();
    let existing =
        Vec::from_iter(env.access.all_relations(Sight::Latest).await?.iter().map(|it| it.oid));
    let existing = HashSet::from_iter(existing);
    publication.tables.retain(|table, _| existing.contains(table));
    match change {
        AddTables(_) | SetTables(_) | DropTables(_) if publication.has_all_tables => {
            let message = format!("publication \"{name}\" is defined as FOR ALL TABLES");
            return Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}"));
        }
        AddTables(names) => add_tables(env, publication, names).await?,
        SetTables(names) => {
            publication.tables.clear();
            add_tables(env, publication, names).await?;
        }
        DropTables(names) => {
            for name in names {
                env.pace().await?;
                let table = env
                    .access
                    .relation(name.qualifier(), &name.name, TableLock::AccessShare)
                    .await?;
                if publication.tables.remove(&table.oid).is_none() {
                    let message =
                        format!("relation \"{}\" is not part of the publication", table.name);
                    return Err(sql_error!(UNDEFINED_OBJECT, "{message}"));
                }
            }
        }
        SetActions(actions) => publication.actions = actions.unwrap_or(publication.actions),
        // The stream names publications, so its readers would pass over the changes from before.
        Rename(_) if has_slot(env).await? => {
            return Err(baton_values::SqlError::unsupported(
                "renaming a publication while its database has a slot",
            ));
        }
        Rename(name) => publication.name.clone_from(name),
        Comment(text) => publication.comment.clone_from(text),
        SetOwner(owner) => give(env, publication, role::resolve(env, owner)?).await?,
    }
    Ok(())
}

/// The database stays captured for a while after its last slot.
async fn has_slot(env: &Env) -> Result<bool> {
    let Some(feed) = env.transaction().feed().await.or_sql()? else { return Ok(false) };
    Ok(feed.slots().await.or_sql()?.iter().any(|slot| slot.database == env.access.database()))
}

async fn add_tables(env: &Env, publication: &mut Publication, names: &[Name]) -> Result<()> {
    let earlier = HashSet::from_iter(publication.tables.keys().copied());
    for name in names {
        env.pace().await?;
        let found =
            env.access.relation(name.qualifier(), &name.name, TableLock::AccessShare).await?;
        if !matches!(&found, Relation::Table(table) if !table.is_temporary()) {
            let message = format!("cannot add relation \"{}\" to publication", found.name);
            return Err(sql_error!(INVALID_PARAMETER_VALUE, "{message}")
                .with_detail("Only permanent tables can be published."));
        }
        let table = owned_table(env, name, TableLock::AccessShare).await?;
        if earlier.contains(&table.oid) {
            let (table, name) = (&table.name, &publication.name);
            let message =
                format!("relation \"{table}\" is already member of publication \"{name}\"");
            return Err(sql_error!(DUPLICATE_OBJECT, "{message}"));
        } else if !publication.lists(table.oid) {
            publication.tables.insert(table.oid, env.access.new_oid().await?);
        }
    }
    Ok(())
}

async fn update_audiences(env: &Env, before: &[Publication]) -> Result<()> {
    let (level, lock_timeout) = (env.service.life.view().level, env.connection.timeouts().lock);
    let tables = env.access.lock_outdated_tables(before, level, lock_timeout).await?;
    for &table in &tables {
        env.pace().await?;
        // A statement that is writing it would go on by its old definition.
        super::require_no_cursor(
            env,
            "publish",
            &*env.access.table(table, TableLock::AccessShare).await?,
        )?;
    }
    let mut left = &tables[..];
    while !left.is_empty() {
        left = &left[env.access.update_audiences(left).await?..];
    }
    Ok(())
}

impl Draft<'_> {
    pub(super) fn set_identity(
        &mut self,
        identity: ReplicaIdentity,
        index: Option<&str>,
    ) -> Result<()> {
        let index = index.map(|name| self.identifying_index(name)).transpose()?;
        (self.table.publishing.identity, self.table.publishing.index) = (identity, index);
        Ok(())
    }

    fn identifying_index(&self, name: &str) -> Result<Oid> {
        let table = &self.table;
        let Some(index) = table.indexes.iter().find(|index| index.name == name) else {
            let message = format!("index \"{name}\" for table \"{}\" does not exist", table.name);
            return Err(sql_error!(UNDEFINED_OBJECT, "{message}"));
        };
        let is_required = |at: &usize| table.columns[*at].not_null;
        let is_key = index.can_be_referenced() && index.state == IndexState::Ready;
        if is_key && index.key_columns().is_some_and(|key| key.iter().all(is_required)) {
            return Ok(index.oid);
        }
        Err(sql_error!(WRONG_OBJECT_TYPE, "index \"{name}\" cannot be used as replica identity")
            .with_detail("It must be unique and valid, have no expression or condition, and have only columns that are NOT NULL."))
    }
}
