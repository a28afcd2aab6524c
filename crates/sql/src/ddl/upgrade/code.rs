//! Guards the indexes whose functions may give other keys than under release 0.7, which lost domains and
//! the fields of intervals in their bodies. Until the level is raised, nodes of both releases write keys.
//!
//! 1. Before a node serves, it [doubts](doubt) such an index, and then no node of either release reads it.
//! 2. A doubted unique index takes no new key. So that is doubted only if it disagrees with its rows.
//! 3. Once no earlier node can write, each is [checked](check), and rebuilt if need be.

use std::sync::Arc;

use baton_catalog::{
    Declared, IndexState, Language, OrSqlError, Relation, Routine, Semantics, Table,
};
use baton_model::{HashMap, HashSet};
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Category, Oid, Result, Type};

use super::{begin, pauses};
use crate::ddl::{Draft, Env};

/// A table, and one of its indexes.
pub(crate) type Suspect = (Oid, Oid);

/// A body's names are looked up only when it runs, so this goes by its words, and errs towards suspicion.
fn words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.filter(|word| !word.is_empty()).map(str::to_lowercase)
}

fn types_of(routine: &Routine) -> impl Iterator<Item = Declared> {
    routine.parameters.iter().map(|it| it.ty).chain([routine.result])
}

/// The indexes of this database that reach, through any chain of routines, something that has changed.
pub(crate) async fn suspects(env: &Env) -> Result<Vec<Suspect>> {
    let (listed, directory) = (env.access.list(Sight::Latest).await?, env.access.directory());
    let written = listed.routines.iter().filter(|it| it.language != Language::C);
    let routines = HashSet::from_iter(written.map(|it| it.oid));
    let relations = HashMap::from_iter(listed.relations.iter().map(|it| (it.oid, it)));
    let mut named = HashMap::<String, Vec<Oid>>::default();
    let objects = listed.routines.iter().map(|it| (&it.name, it.oid));
    let objects = objects.chain(listed.relations.iter().map(|it| (&it.name, it.oid)));
    for (name, oid) in objects.chain(directory.domains.iter().map(|it| (&it.name, it.oid))) {
        named.entry(words(name).next().unwrap_or_default()).or_default().push(oid);
    }
    let is_overloaded = |routine: &&Routine| {
        let namesakes = &named[&words(&routine.name).next().unwrap_or_default()];
        namesakes.iter().any(|oid| *oid != routine.oid && routines.contains(oid))
            || baton_values::function_kind(&routine.name).is_some()
    };
    let choosing = listed.routines.iter().map(Arc::as_ref).filter(is_overloaded).flat_map(types_of);
    let choosing = HashSet::from_iter(choosing.filter_map(|it| Some(it.domain? & !1)));
    let matters = |ty: Declared| match ty.domain {
        Some(oid) => ty.typmod >= 0 || choosing.contains(&(oid & !1)),
        None => ty.typmod >= 0 && ty.ty.element().unwrap_or(ty.ty) == Type::Interval,
    };
    let reaches_change = async |table: Oid, mut left: Vec<Oid>| -> Result<bool> {
        let mut seen = HashSet::default();
        while let Some(oid) = left.pop() {
            baton_query::end_long_turn().await;
            let mut types = Vec::new();
            if !seen.insert(oid) {
                continue;
            } else if let Some(domain) = directory.domain(oid) {
                types.extend([Declared { domain: Some(oid), ..domain.base }, domain.base]);
            } else if let Some(relation) = relations.get(&oid) {
                types.extend(relation.row_columns().into_iter().flatten().map(|it| it.declared()));
                if let Relation::View(view) = relation {
                    left.extend(view.sources.iter().copied().chain(view.query.objects()));
                }
            } else if routines.contains(&oid) {
                let routine = env.access.routine(oid).await?;
                let texts =
                    routine.statements().iter().map(|sql| &*sql.text).chain([&*routine.body]);
                let words = HashSet::from_iter(texts.flat_map(words));
                let has_any = |some: &[&str]| some.iter().any(|word| words.contains(*word));
                if has_any(&["execute", "pg_typeof"])
                    || has_any(&["interval"])
                        && has_any(&["year", "month", "day", "hour", "minute"])
                {
                    return Ok(true);
                }
                left.extend(words.iter().filter_map(|word| named.get(word)).flatten());
                left.extend(routine.objects());
                types.extend(types_of(&routine));
                // A polymorphic routine gets the types of the columns that it is given.
                left.extend(
                    types.iter().any(|it| it.ty.category() == Category::Pseudo).then_some(table),
                );
            }
            if types.iter().copied().any(matters) {
                return Ok(true);
            }
            left.extend(types.into_iter().filter_map(Declared::object));
        }
        Ok(false)
    };
    let mut found = Vec::new();
    for relation in listed.relations.iter() {
        let Relation::Table(table) = relation else { continue };
        for index in table.indexes.iter().filter(|_| table.partitioning.is_none()) {
            let used = Vec::from_iter(index.expressions().flat_map(|sql| sql.objects()));
            if used.iter().any(|it| routines.contains(it))
                && reaches_change(table.oid, used).await?
            {
                found.push((table.oid, index.oid));
            }
        }
    }
    Ok(found)
}

/// The locked table and the index's position, unless that is gone or not in use.
async fn open(env: &Env, (table, index): Suspect) -> Result<Option<(Arc<Table>, usize)>> {
    begin(env);
    let found = env.access.by_oid(table, baton_catalog::UpgradeStep::LOCK, Wait::Block).await?;
    let Some(Relation::Table(table)) = found else { return Ok(None) };
    env.adopt_defaults_of(table.owner)?;
    let at = table.indexes.iter().position(|it| it.oid == index && it.state == IndexState::Ready);
    Ok(at.map(|at| (table, at)))
}

/// Follow it with [`outwait_readers`], in another transaction.
pub(crate) async fn doubt(env: &Env, suspect: Suspect) -> Result<()> {
    let Some((table, at)) = open(env, suspect).await? else { return Ok(()) };
    let (mut draft, index) = (Draft::of(env, &table), &table.indexes[at]);
    if index.may_be_stale()
        || env.access.has_checked_code().await?
        || index.is_unique() && draft.index_agrees(at).await?
    {
        return Ok(());
    }
    tracing::warn!(
        index = index.name,
        "an index calls a function that release 0.7 may compute differently. Until `baton finalize`, \
         no query uses it, and if it is unique it takes no new key"
    );
    draft.table.indexes[at].computed_by = Semantics::UNRECORDED;
    draft.save().await
}

/// An open transaction goes on with the definition that it has read.
pub(crate) async fn outwait_readers(env: &Env, (table, _): Suspect) -> Result<()> {
    let lock = env.access.lock_of(table);
    env.transaction().wait_for_users(lock, TableLock::AccessExclusive).await.or_sql()
}

pub(crate) async fn check(env: &Env, suspect: Suspect) -> Result<()> {
    let Some((table, at)) = open(env, suspect).await? else { return Ok(()) };
    Draft::of(env, &table).check_index(at, true, &mut pauses()).await
}

/// A node that started during the checks may have doubted an index that had had its own.
pub(crate) async fn check_if_doubted(env: &Env, suspect: Suspect) -> Result<()> {
    match open(env, suspect).await? {
        Some((table, at)) if table.indexes[at].may_be_stale() => check(env, suspect).await,
        _ => Ok(()),
    }
}
