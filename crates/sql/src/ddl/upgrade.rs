//! Upgrades the definitions of earlier releases, in one transaction and before any node serves.
//! It reads only rows that name [functions]: it lists the other tables that need reading, and
//! [`take_step`] sees to them beside the clients.
//!
//! Catalog format 1 kept expressions and views' queries as text alone, so each is bound. That format
//! qualified nearly every name and spelled out nearly every time. What it missed is read in UTC,
//! and looked for in `public` and in the schemas of the relations that the view was made from.

mod checks;
pub(crate) mod code;
pub(crate) mod commits;
pub(crate) mod functions;
pub(crate) mod generated;
mod indexes;
pub(crate) mod leftovers;
pub(crate) mod modifiers;
mod named_rows;
mod padding;
mod reach;
pub(crate) mod revisions;
mod suspects;

use std::sync::Arc;
use std::time::Duration;

use baton_catalog::{
    ColumnDefault, Declared, Due, Key, Relation, StoredSql, Table, Unchecked, UpgradeStep, View,
    Viewpoint,
};
use baton_query::{Purpose, TableExpressions};
use baton_syntax::legacy;
use baton_transactions::{TableLock, Wait};
use baton_values::{Result, SqlError, SqlState, sql_error};

use super::{Draft, Env, stored, view};
use suspects::Suspects;

/// What is left of the pauses before a step is repeated. One upgrade's steps share them, since an
/// error that lasts must not keep the writers of other tables waiting.
pub(crate) type Pauses = std::array::IntoIter<Duration, 3>;

pub(crate) fn pauses() -> Pauses {
    [1, 2, 4].map(Duration::from_secs).into_iter()
}

/// Leaves its transaction for the caller to commit.
pub(crate) async fn run(env: &Env) -> Result<()> {
    begin(env);
    env.access.lock_directory().await?;
    let (mut relations, is_whole) = env.access.readable_relations().await?;
    if !is_whole {
        tracing::warn!("the upgrade passes over definitions that are damaged: run `baton check`");
    }
    if env.access.has_first_format().await? {
        env.access.change_directory(|_| Ok(())).await?;
    }
    let Some(unchecked) = env.access.unchecked().await? else { return Ok(()) };
    if env.access.predates_0_7().await? {
        Box::pin(functions::translate_all(env, &mut relations)).await?;
    }
    // An earlier upgrade may have left some unbound: it could not read them, or didn't look in `public`.
    Box::pin(bind_tables(env, &mut relations)).await?;
    Box::pin(bind_views(env, &relations)).await?;
    Box::pin(list_due_tables(env, &relations, unchecked)).await?;
    env.access.note_checked((!is_whole).then_some(&relations)).await
}

fn begin(env: &Env) {
    env.access.set_viewpoint(Arc::new(Viewpoint::default()));
    env.access.begin_upgrade();
}

async fn list_due_tables(env: &Env, relations: &[Relation], unchecked: Unchecked) -> Result<()> {
    let checked = env.access.checked().await?;
    let is_due = |relation: &&Relation| {
        matches!(relation, Relation::Table(it) if Suspects::of(it, unchecked) != Suspects::default())
            && checked.as_ref().is_none_or(|checked| !checked.has(relation.oid))
    };
    for listed in relations.iter().filter(is_due) {
        let Some(Relation::Table(table)) = lock(env, listed).await? else { continue };
        // A table with a text that no longer binds can't be written, and has been warned of.
        if let Err(error) = TableExpressions::bind(&**env, &table).await
            && error.state != SqlState::DATA_CORRUPTED
        {
            require_fault_of_text(error)?;
            continue;
        }
        let mut draft = Draft::of(env, &table);
        // A build reads only the columns that the index lists, and those releases added no new ones.
        match draft.follow_whole_rows().await {
            Ok(widened) if widened.is_empty() => {}
            Ok(_) => draft.save().await?,
            Err(error) => drop(require_fault_of_text(error)?),
        }
        let indexes = Suspects::of(&table, unchecked).indexes;
        let step = match indexes.iter().map(|&at| table.indexes[at].is_unique()).max() {
            _ if table.stale_keys().next().is_some() => UpgradeStep::UniqueValues,
            Some(true) => UpgradeStep::UniqueIndexes,
            Some(false) => UpgradeStep::Indexes,
            None => UpgradeStep::Values,
        };
        let due = Due { table: table.oid, step, predates_0_5: unchecked.predates_0_5 };
        env.access.set_due(table.oid, Some(due)).await?;
    }
    Ok(())
}

/// Takes a listed step, and leaves its transaction for the caller to commit. It fails with `55P03` if
/// another node is at it. Unless the disk `has_room`, it only sets wrong indexes aside, and updates no row.
pub(crate) async fn take_step(
    env: &Env,
    due: Due,
    has_room: bool,
    pauses: &mut Pauses,
) -> Result<()> {
    begin(env);
    if due.step.holds_up_writers() {
        // The writer would go on waiting for the next try, and keep what that needs.
        env.connection.spare_in_deadlocks();
    }
    let found = env.access.by_oid(due.table, UpgradeStep::LOCK, Wait::NoWait).await;
    let found = match found {
        // Nobody can use a table whose trees can't be opened.
        Err(error) if error.state == SqlState::DATA_CORRUPTED && due.step < UpgradeStep::Retry => {
            return env
                .access
                .set_due(due.table, Some(Due { step: UpgradeStep::Retry, ..due }))
                .await;
        }
        found => found?,
    };
    if env.access.due(due.table).await?.is_none_or(|now| now.step != due.step) {
        return Ok(());
    }
    let Some(Relation::Table(table)) = found else {
        return env.access.set_due(due.table, None).await;
    };
    env.adopt_defaults_of(table.owner)?;
    let (mut draft, unchecked) =
        (Draft::of(env, &table), Unchecked { predates_0_5: due.predates_0_5 });
    let Suspects { indexes, checks, has_generated } = Suspects::of(&table, unchecked);
    // An update needs right indexes, and a check may read a generated column.
    for at in indexes {
        draft.check_index(at, has_room, pauses).await?;
    }
    if due.step == UpgradeStep::UniqueValues {
        // If this fails, the next step tries again beside the writers, who may have to remove the cause.
        draft.mend_generated(has_room, pauses).await?;
    }
    let next = if due.step < UpgradeStep::Values {
        (has_generated || !checks.is_empty()).then_some(Due { step: UpgradeStep::Values, ..due })
    } else {
        let is_done = !has_generated || draft.mend_generated(has_room, pauses).await?;
        for at in checks {
            draft.test_check(at, false, pauses).await?;
        }
        (!is_done).then_some(Due { step: UpgradeStep::Retry, predates_0_5: false, ..due })
    };
    env.access.set_due(due.table, next).await
}

/// Locks a relation. One whose trees can't be opened can't be used either, and stays as it is listed.
async fn lock(env: &Env, listed: &Relation) -> Result<Option<Relation>> {
    match env.access.by_oid(listed.oid, TableLock::AccessExclusive, Wait::Block).await {
        Err(error) if error.state == SqlState::DATA_CORRUPTED => Ok(Some(listed.clone())),
        found => found,
    }
}

fn is_unbound(relation: &Relation) -> bool {
    stored::stored_sql(relation).iter().any(|sql| sql.binding.is_none())
}

/// Each table that it binds takes the place of the listed one.
async fn bind_tables(env: &Env, relations: &mut [Relation]) -> Result<()> {
    for relation in
        relations.iter_mut().filter(|it| matches!(it, Relation::Table(_)) && is_unbound(it))
    {
        if let Some(Relation::Table(table)) = lock(env, relation).await? {
            *relation = Draft::of(env, &table).upgrade(&table).await?.into();
        }
    }
    Ok(())
}

async fn bind_views(env: &Env, relations: &[Relation]) -> Result<()> {
    let mut views = Vec::new();
    for relation in relations.iter().filter(|it| matches!(it, Relation::View(_)) && is_unbound(it))
    {
        if let Some(Relation::View(view)) = lock(env, relation).await? {
            views.push(view);
        }
    }
    // A view that was replaced may read one that is younger, which has to be bound first.
    loop {
        let (before, mut failed) = (views.len(), Vec::new());
        for view in std::mem::take(&mut views) {
            if let Err(error) = upgrade_view(env, &view).await {
                failed.push((view, require_fault_of_text(error)?));
            }
        }
        if failed.len() == before {
            failed.iter().for_each(|(view, error)| warn(&view.name, &view.query, error));
            return Ok(());
        }
        views.extend(failed.into_iter().map(|(view, _)| view));
    }
}

/// Text that no longer binds, or names something damaged, could not be used before either. Any other
/// error stops the upgrade.
fn require_fault_of_text(error: SqlError) -> Result<SqlError> {
    let classes = ["0A", "22", "3F", "42", "54", "XX"];
    if classes.contains(&&error.state.code()[..2]) { Ok(error) } else { Err(error) }
}

fn warn(relation: &str, sql: &StoredSql, error: &SqlError) {
    let (text, cause) = (&sql.text, &error.message);
    tracing::warn!(relation, text, cause, "a definition is not valid, and must be made again");
}

/// A name in a `regclass` or its like was looked up along the reader's search path, so `public`
/// comes first. But a table that lacks its schema is one of the view's sources, wherever that is.
async fn upgrade_view(env: &Env, view: &View) -> Result<()> {
    let mut schemas = Vec::new();
    for &oid in &view.sources {
        let source = env.access.by_oid(oid, TableLock::AccessShare, Wait::Block).await?;
        let directory = env.access.directory();
        schemas.extend(source.map(|it| directory.schema_name(it.schema).to_owned()));
    }
    let public = ["public".to_owned()];
    let usual = bind_view(env, view, [&public[..], &schemas].concat()).await;
    let nearby = bind_view(env, view, [&schemas[..], &public].concat()).await;
    let bound = match (usual, nearby) {
        (Ok(usual), Ok(nearby)) if usual.query != nearby.query => {
            tracing::warn!(
                view = view.name,
                text = view.query.text,
                "a constant names an object in public and one in another schema, and now means the first"
            );
            usual
        }
        (Ok(usual), Ok(_)) => usual,
        (Ok(usual), Err(error)) => require_fault_of_text(error).and(Ok(usual))?,
        (Err(error), nearby) => require_fault_of_text(error).and(nearby)?,
    };
    env.access.save(bound).await
}

async fn bind_view(env: &Env, view: &View, search_path: Vec<String>) -> Result<View> {
    let viewpoint = env.access.viewpoint();
    env.access.set_viewpoint(Arc::new(Viewpoint { search_path, ..Viewpoint::clone(&viewpoint) }));
    let query = async { stored::query(env, &legacy::query(&view.query.text)?).await }.await;
    env.access.set_viewpoint(viewpoint);
    let view = View { query: query?, ..view.clone() };
    let is_system = |oid| env.access.catalog().virtual_tables().iter().any(|it| it.oid == oid);
    if view.query.sources().any(|it| !view.sources.contains(&it.oid) && !is_system(it.oid)) {
        return Err(sql_error!(UNDEFINED_TABLE, "its query no longer names its relations"));
    }
    if !view::binds(env, &view).await? {
        return Err(sql_error!(DATATYPE_MISMATCH, "its query no longer gives its columns"));
    }
    Ok(view)
}

/// Whether an error says nothing about the rows. A full disk stays full until someone makes room.
fn may_pass(error: &SqlError) -> bool {
    error.state == SqlState::DATA_CORRUPTED
        || error.state.is_trouble_of_cluster() && error.state != SqlState::DISK_FULL
}

impl Draft<'_> {
    /// Like [`Draft::attempt`], but repeats `work` after an error that may pass.
    async fn persist<T>(
        &mut self,
        pauses: &mut Pauses,
        work: impl AsyncFn(&mut Self) -> Result<T>,
    ) -> Result<Result<T>> {
        loop {
            let outcome = self.attempt(&work).await?;
            if let Err(error) = &outcome
                && may_pass(error)
                && let Some(pause) = pauses.next()
            {
                let (table, cause) = (&self.table.name, &error.message);
                tracing::warn!(
                    table,
                    cause,
                    "the upgrade could not check a table, and tries again"
                );
                baton_host::sleep(pause).await;
            } else {
                return Ok(outcome);
            }
        }
    }

    /// Undoes `work` if it fails, and returns its error inside. The outer one ends the upgrade.
    async fn attempt<T>(
        &mut self,
        work: impl AsyncFnOnce(&mut Self) -> Result<T>,
    ) -> Result<Result<T>> {
        let (transaction, before) = (self.env.transaction(), self.table.clone());
        let savepoint = transaction.savepoint();
        let error = match Box::pin(work(self)).await {
            Err(error) => error,
            done => return Ok(done),
        };
        if error.state == SqlState::ADMIN_SHUTDOWN
            || transaction.rollback_to(&savepoint).await.is_err()
        {
            return Err(error);
        }
        self.env.access.rolled_back();
        self.table = before;
        Ok(Err(error))
    }

    async fn upgrade(mut self, old: &Table) -> Result<Table> {
        let mut new = old.clone();
        for column in &mut new.columns {
            let target = Some(column.ty.into());
            match &mut column.default {
                Some(ColumnDefault::Expression(sql)) => {
                    self.bind_text(sql, Purpose::Default, target).await?
                }
                Some(ColumnDefault::Generated(sql)) => {
                    self.bind_text(sql, Purpose::Generated, target).await?
                }
                Some(ColumnDefault::Sequence { .. }) | None => {}
            }
        }
        for check in &mut new.checks {
            self.bind_text(&mut check.expression, Purpose::Check, None).await?;
        }
        for index in &mut new.indexes {
            for part in &mut index.parts {
                if let Key::Expression { sql, .. } = &mut part.key {
                    self.bind_text(sql, Purpose::IndexKey, None).await?;
                }
            }
            if let Some(sql) = &mut index.predicate {
                self.bind_text(sql, Purpose::IndexPredicate, None).await?;
            }
        }
        self.table = new;
        if self.table != *old {
            self.save().await?;
        }
        Ok(self.table)
    }

    async fn bind_text(
        &self,
        sql: &mut StoredSql,
        purpose: Purpose,
        target: Option<Declared>,
    ) -> Result<()> {
        if sql.binding.is_some() {
            return Ok(());
        }
        match async { self.store(&legacy::expression(&sql.text)?, purpose, target).await }.await {
            Ok((bound, _)) => *sql = bound,
            Err(error) => warn(&self.table.name, sql, &require_fault_of_text(error)?),
        }
        Ok(())
    }
}
