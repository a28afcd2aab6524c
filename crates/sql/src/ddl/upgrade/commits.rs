//! Keeps a unique index from having the keys of two releases, under which it could take one value twice.

use baton_catalog::Relation;
use baton_values::{Result, SqlError, sql_error};

use super::code::{self, Listing, Part};
use super::revisions;
use crate::ddl::Env;

/// For a transaction that is about to commit what it has stored.
pub(crate) async fn require_sound_keys(env: &Env) -> Result<()> {
    match env.revised.get() > env.service.checked_level() {
        true => Box::pin(require_no_revised_key(env)).await,
        false => Ok(()),
    }
}

/// A row with the same values may lie under the key that an earlier release gave it. Until the view has the
/// revision's level, a node of that release may also put one there.
async fn require_no_revised_key(env: &Env) -> Result<()> {
    let (service, revised) = (&env.service, env.revised.get());
    let is_pending = revised > service.life.view().level;
    let committed = service.begin_in(env.access.catalog());
    committed.refresh().await?;
    // An earlier node reads an index that it has built until this release has hidden it.
    for (oid, part) in code::suspects(env, service.pending(), Listing::Undoubted).await? {
        if let (Part::Index(_), Some(Relation::Table(table))) =
            (part, env.access.peek_at(oid).await?)
            && env.transaction().has_written(table.tree)
        {
            let message =
                format!("the upgrade has yet to look at a new index of \"{}\"", table.name);
            return Err(SqlError::conflict(message).with_hint("Try again in a moment."));
        }
    }
    let revisions = revisions::between(service.checked_level(), revised);
    for (oid, part) in code::suspects(env, revisions, Listing::Unique).await? {
        let (Part::Index(index) | Part::GeneratedKey(index)) = part else { continue };
        let Some(Relation::Table(table)) = env.access.peek_at(oid).await? else { continue };
        let Some(index) = table.indexes.iter().find(|it| it.oid == index) else { continue };
        let is_filled_anew = !matches!(committed.peek_at(oid).await?, Some(Relation::Table(old))
            if old.indexes.iter().any(|it| (it.tree, it.state) == (index.tree, index.state)));
        let is_written = [table.tree, index.tree].map(|it| env.transaction().has_written(it));
        let (name, is_written) = (&index.name, is_written.contains(&true));
        let error = if is_pending && (is_written || is_filled_anew) {
            sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "unique index \"{name}\" can't take this change until the upgrade is finalized"
            )
            .with_hint("Upgrade every process, and then run `baton finalize`.")
        } else if is_written && !is_filled_anew {
            SqlError::conflict(format!("the upgrade has yet to check unique index \"{name}\""))
                .with_hint("Try again in a moment.")
        } else {
            continue;
        };
        return Err(error.with_detail(
            "This transaction has computed a result that an earlier release gives otherwise.",
        ));
    }
    Ok(())
}
