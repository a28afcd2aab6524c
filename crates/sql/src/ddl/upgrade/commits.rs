//! Refuses the commits that the checks in [`code`] would come too late or too early for.

use baton_catalog::{Index, Relation, Semantics};
use baton_values::{Floats, Result, SqlError};

use super::code;
use crate::ddl::Env;

/// For a transaction that is about to commit what it has stored.
pub(crate) async fn require_sound_floats(env: &Env) -> Result<()> {
    if env.access.has_changes() && env.has_outlasted_c_library() {
        Box::pin(require_no_new_suspect(env)).await?;
    }
    if env.float_watch.has_changed.get() && env.service.floats() == Floats::Unchecked {
        Box::pin(require_no_unchecked_key(env)).await?;
    }
    Ok(())
}

/// The checks list only what has committed, and may have done so already.
async fn require_no_new_suspect(env: &Env) -> Result<()> {
    let committed = env.service.begin_in(env.access.catalog());
    committed.refresh().await?;
    for (oid, _) in code::suspects(env).await? {
        if env.access.peek_at(oid).await? != committed.peek_at(oid).await?
            || env.access.directory().domain(oid) != committed.directory().domain(oid)
        {
            return Err(SqlError::conflict(
                "an upgrade was finalized during this change of a definition",
            )
            .with_hint("Run it again."));
        }
    }
    Ok(())
}

/// An old row with the same values may still lie under the key that the C library gave it.
async fn require_no_unchecked_key(env: &Env) -> Result<()> {
    for (oid, part) in code::suspects(env).await? {
        if let Some(Relation::Table(table)) = env.access.peek_at(oid).await?
            && let Some(at) = code::position(&table, part)
            && let Index { name, computed_by: Semantics::MIXED, .. } = &table.indexes[at]
            && env.transaction().has_written(table.tree)
        {
            return Err(SqlError::conflict(format!(
                "the upgrade has yet to check unique index \"{name}\""
            ))
            .with_detail(
                "This transaction has computed a float that release 0.7 rounds differently.",
            )
            .with_hint("Try again in a moment."));
        }
    }
    Ok(())
}
