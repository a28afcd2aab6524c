//! Guards what is stored from expressions whose results a release has [revised](super::revisions).
//!
//! 1. Until the view has the revision's level, no node of either release reads such an index. A node sees
//!    to that before it serves, when it commits DDL, and soon after another node has: see [`doubt`].
//!    Meanwhile it reads no index whose definition it has yet to look at.
//! 2. A unique one goes on taking keys unless it disagrees with its rows, since its table needs it.
//!    Its keys stay the earlier release's, because [`commits`](super::commits) refuses any other.
//! 3. Once no earlier node can write, each is [checked](check), and rebuilt if need be. So is any other index
//!    that calls a routine. [Generated values](super::generated) are then checked, and rows tested against checks.
//! 4. A unique index on such a generated column is treated alike, but that column is what is compared, and the
//!    index stays in use.

use std::sync::Arc;

use baton_catalog::{Index, IndexState, OrSqlError, Relation, Semantics, Table, UpgradeStep};
use baton_model::Level;
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Result, sql_error};

use super::reach::{Code, Owner};
use super::revisions::{Revision, checked_with};
use super::{begin, padding, pauses};
use crate::ddl::{Draft, Env};

/// A table or a domain, and what may be wrong with it.
pub(crate) type Suspect = (Oid, Part);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Part {
    Index(Oid),
    /// With whether its routines are known to compute from their arguments alone.
    Check(Oid, bool),
    GeneratedColumns,
    /// A unique index that reads one of those.
    GeneratedKey(Oid),
    /// See [`padding`].
    Padding,
}

/// Which suspects to list.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Listing {
    /// The indexes that are yet to be doubted.
    Undoubted,
    /// The unique indexes, also those that are being built.
    Unique,
    /// All that is to be checked.
    All,
}

fn is_doubted(index: &Index) -> bool {
    index.may_be_stale() || index.computed_by == Semantics::MIXED
}

/// What the `revisions` may affect in this database.
pub(crate) async fn suspects(
    env: &Env,
    revisions: &'static [Revision],
    listing: Listing,
) -> Result<Vec<Suspect>> {
    let Some(first) = revisions.first() else { return Ok(Vec::new()) };
    let revisions = if listing == Listing::All { checked_with(revisions) } else { revisions };
    let (listed, mut found) = (env.access.list(Sight::Latest).await?, Vec::new());
    let code = std::cell::LazyCell::new(|| Code::new(env, &listed, revisions));
    let is_listed = |index: &&Index| match listing {
        Listing::Undoubted => index.state == IndexState::Ready && !is_doubted(index),
        Listing::Unique => index.is_unique(),
        Listing::All => index.state == IndexState::Ready,
    };
    for relation in listed.relations.iter() {
        baton_query::end_long_turn().await;
        let Some(Relation::Table(table)) = &env.access.in_full(&listed, relation).await? else {
            continue;
        };
        if table.partitioning.is_some() {
            continue;
        }
        let owner = Owner::Table(table);
        let computed = table.indexes.iter().filter(|it| it.expressions().next().is_some());
        for index in computed.filter(is_listed) {
            if listing == Listing::All && index.expressions().any(|sql| code.is_called_by(sql))
                || code.reach(env, owner, index.expressions()).await?.may_have_changed
            {
                found.push((table.oid, Part::Index(index.oid)));
            } else if listing == Listing::Undoubted {
                env.access.catalog().clear_index(index.oid);
            }
        }
        let generated =
            |at: usize| table.columns[at].expression().filter(|_| table.columns[at].is_generated());
        let all = table.live_columns().filter_map(|(at, _)| generated(at));
        let reach = code.reach(env, owner, all).await?;
        // That a varying function now gives another value says nothing.
        if reach.may_have_changed && (!reach.may_vary || listing == Listing::Unique) {
            found.extend((listing == Listing::All).then_some((table.oid, Part::GeneratedColumns)));
            for index in table.indexes.iter().filter(|it| it.is_unique()).filter(is_listed) {
                let read = index.columns_used.iter().filter_map(|&at| generated(at));
                if code.reach(env, owner, read).await?.may_have_changed {
                    found.push((table.oid, Part::GeneratedKey(index.oid)));
                }
            }
        }
        if listing != Listing::All {
            continue;
        }
        for check in table.checks.iter().filter(|it| it.validated) {
            let reach = code.reach(env, owner, [&check.expression]).await?;
            let part = Part::Check(check.oid, !reach.may_vary);
            found.extend(reach.may_have_changed.then_some((table.oid, part)));
        }
        if first.level == Level::SECOND && padding::may_be_lost(table) {
            found.push((table.oid, Part::Padding));
        }
    }
    for domain in env.access.directory().domains.iter().filter(|_| listing == Listing::All) {
        for check in domain.checks.iter().filter(|it| it.validated) {
            let reach = code.reach(env, Owner::Domain(domain.base), [&check.expression]).await?;
            let part = Part::Check(check.oid, !reach.may_vary);
            found.extend(reach.may_have_changed.then_some((domain.oid, part)));
        }
    }
    Ok(found)
}

async fn lock(env: &Env, table: Oid) -> Result<Option<Arc<Table>>> {
    Ok(match env.access.by_oid(table, UpgradeStep::LOCK, Wait::Block).await? {
        Some(Relation::Table(table)) => Some(table),
        _ => None,
    })
}

/// None if the index is gone or not in use.
fn position(table: &Table, part: Part) -> Option<usize> {
    let (Part::Index(oid) | Part::GeneratedKey(oid)) = part else { return None };
    table.indexes.iter().position(|it| it.oid == oid && it.state == IndexState::Ready)
}

/// For the revisions up to `level`. Follow it with [`outwait_users`], in another transaction.
pub(crate) async fn doubt(env: &Env, (table, part): Suspect, level: Level) -> Result<()> {
    begin(env);
    let Some(table) = lock(env, table).await? else { return Ok(()) };
    let Some(at) = position(&table, part) else { return Ok(()) };
    env.adopt_defaults_of(table.owner)?;
    let (mut draft, index) = (Draft::of(env, &table), &table.indexes[at]);
    if is_doubted(index) || env.access.checked_level().await? >= level {
        return Ok(());
    }
    // An error is no verdict, and the later check gives one.
    if let Part::GeneratedKey(_) = part {
        let kept = draft.columns_on_routines().await?;
        let _compared = draft.attempt(async |it| it.compare_keys(&kept).await).await?;
        return hide(draft, at, true).await;
    }
    let stays_unique = index.is_unique() && draft.compare_index(at).await.unwrap_or(true);
    hide(draft, at, stays_unique).await
}

async fn hide(mut draft: Draft<'_>, at: usize, stays_unique: bool) -> Result<()> {
    // An earlier node could give one of its rows' values a second key.
    let has_revised_key = draft.env.revised.get() > draft.env.service.life.view().level;
    let index = &mut draft.table.indexes[at];
    let is_computed = index.expressions().next().is_some();
    let stays_unique = stays_unique && !(is_computed && has_revised_key);
    if is_computed {
        tracing::warn!(
            index = index.name,
            takes_keys = stays_unique || !index.is_unique(),
            "an index has an expression that an earlier release may compute differently. No query uses \
             it until it has been checked, which may take `baton finalize`"
        );
    }
    index.computed_by = if stays_unique { Semantics::MIXED } else { Semantics::UNRECORDED };
    draft.save().await
}

/// For a transaction with DDL that is about to commit.
pub(crate) async fn doubt_new(env: &Env) -> Result<()> {
    if env.access.has_changes()
        && let pending @ [_, ..] = env.service.pending()
    {
        for (table, part) in Box::pin(suspects(env, pending, Listing::Undoubted)).await? {
            if let Some(table) = lock(env, table).await?
                && let Some(at) = position(&table, part)
            {
                Box::pin(hide(Draft::of(env, &table), at, table.indexes[at].is_unique())).await?;
            }
        }
    }
    Ok(())
}

/// An open transaction goes on with the definition that it has read, and the keys that it has computed.
pub(crate) async fn outwait_users(env: &Env, (table, _): Suspect) -> Result<()> {
    let lock = env.access.lock_of(table);
    env.transaction().wait_for_users(lock, TableLock::AccessExclusive).await.or_sql()
}

/// What it puts back in use may still be affected by a later revision.
pub(crate) async fn check(env: &Env, suspect: Suspect) -> Result<()> {
    check_part(env, suspect).await?;
    doubt_new(env).await
}

async fn check_part(env: &Env, (table, part): Suspect) -> Result<()> {
    // A writer of an earlier release may have left a commit that is yet to be recovered.
    env.transaction().wait_for_users(env.access.lock_of(table), TableLock::Share).await.or_sql()?;
    env.start_statement().await?;
    begin(env);
    if let (Part::Check(check, is_pure), Some(_)) = (part, env.access.directory().domain(table)) {
        return super::checks::test_domain_check(env, table, check, is_pure).await;
    }
    let Some(table) = lock(env, table).await? else { return Ok(()) };
    env.adopt_defaults_of(table.owner)?;
    let mut draft = Draft::of(env, &table);
    if let (Some(at), Part::GeneratedKey(_)) = (position(&table, part), part) {
        draft.table.indexes[at].computed_by = Semantics::CURRENT;
        if table.indexes[at].computed_by == Semantics::MIXED { draft.save().await } else { Ok(()) }
    } else if let Some(at) = position(&table, part) {
        match draft.compare_index(at).await {
            Ok(true) => draft.note_agreement(at).await,
            Err(error) if error.is_trouble_of_cluster() => Err(error),
            _ => draft.check_index(at, true, &mut pauses()).await,
        }
    } else if let Part::Check(check, is_pure) = part
        && let Some(at) = table.checks.iter().position(|it| it.oid == check)
    {
        draft.test_check(at, is_pure, &mut pauses()).await
    } else if part == Part::Padding {
        draft.mend_padding(&mut pauses()).await
    } else if part != Part::GeneratedColumns || draft.mend_generated(true, &mut pauses()).await? {
        Ok(())
    } else {
        let name = &table.name;
        Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "table \"{name}\" is not up to date yet"))
    }
}

/// A node that started during the checks may have doubted an index that had had its own.
pub(crate) async fn check_if_doubted(env: &Env, suspect @ (table, part): Suspect) -> Result<()> {
    let Some(table) = lock(env, table).await? else { return Ok(()) };
    match position(&table, part) {
        Some(at) if is_doubted(&table.indexes[at]) => check(env, suspect).await,
        _ => Ok(()),
    }
}
