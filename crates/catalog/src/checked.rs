//! What the upgrade has checked of the tables that earlier releases wrote.
//!
//! It passes over a definition that it can't read. If that can be read later, its table may have a
//! wrong index, so it is refused until the upgrade has run again, which that refusal asks for.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use baton_model::{Level, Levels};
use baton_transactions::Sight;
use baton_values::{Oid, Result, SqlError, sql_error};

use crate::store;
use crate::{Access, Catalog, Relation, Semantics, Table};

/// Which relations have been checked, while that is not all of them.
pub struct Checked {
    /// From this OID on, they are younger than the upgrade.
    pub(crate) first_new: Oid,
    pub(crate) older: BTreeSet<Oid>,
}

impl Checked {
    pub fn has(&self, relation: Oid) -> bool {
        relation >= self.first_new || self.older.contains(&relation)
    }
}

/// Says that some table is yet to be checked for today's [`Semantics`].
#[derive(Clone, Copy)]
pub struct Unchecked {
    /// Whether some table may not have been through the upgrade to release 0.5 either. The earlier
    /// ones passed over checks, and over the unique indexes that were not ready.
    pub predates_0_5: bool,
}

fn has_expressions(table: &Table) -> bool {
    table.indexes.iter().any(|index| index.expressions().next().is_some())
        || table.columns.iter().any(|column| column.expression().is_some())
        || !table.checks.is_empty()
}

impl Catalog {
    /// Whether a table has been refused since the last call, because it is yet to be checked.
    pub fn has_met_unchecked(&self) -> bool {
        self.met_unchecked.swap(false, Ordering::Relaxed)
    }
}

impl Access {
    pub async fn needs_upgrade(&self) -> Result<bool> {
        Ok(self.has_first_format().await? || self.unchecked().await?.is_some())
    }

    /// Stored values have been checked for the results that changed up to this level.
    pub async fn checked_level(&self) -> Result<Level> {
        for level in (Level::SECOND.0..=Levels::SUPPORTED.newest.0).rev().map(Level) {
            if self.store().get::<()>(&store::code_checked_key(level)).await?.is_some() {
                return Ok(level);
            }
        }
        Ok(Level::FIRST)
    }

    pub async fn note_checked_level(&self, level: Level) -> Result<()> {
        self.store().put(&store::code_checked_key(level.min(Levels::SUPPORTED.newest)), &()).await
    }

    /// Lets this transaction use the tables that are yet to be checked, and cache them for nobody else.
    pub fn begin_upgrade(&self) {
        self.is_upgrading.set(true);
        self.changed();
    }

    pub fn is_upgrading(&self) -> bool {
        self.is_upgrading.get()
    }

    /// Call this after the upgrade and before the life serves. True if some tables may be refused.
    pub async fn guard_unchecked(&self) -> Result<bool> {
        let is_partial = self.checked().await?.is_some();
        self.catalog().has_unchecked.store(is_partial, Ordering::Relaxed);
        Ok(is_partial)
    }

    pub(crate) async fn require_checked(&self, relation: &Relation) -> Result<()> {
        if !self.catalog().has_unchecked.load(Ordering::Relaxed) || self.is_upgrading() {
            return Ok(());
        }
        let ask = || self.catalog().met_unchecked.store(true, Ordering::Relaxed);
        let table = match relation {
            Relation::Table(table) if has_expressions(table) => table,
            // It can't be used as it is, perhaps for want of a table that can be read by now.
            Relation::View(view) if view.query.binding.is_none() => {
                ask();
                return Ok(());
            }
            _ => return Ok(()),
        };
        if self.checked().await?.is_none_or(|checked| checked.has(table.oid)) {
            return Ok(());
        }
        ask();
        let message = format!("table \"{}\" has yet to be checked by the upgrade", table.name);
        Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}")
            .with_detail("Its definition could not be read when the nodes started.")
            .with_hint("The check begins now. Try again in a moment."))
    }

    /// Whether the definitions are still those of catalog format 1. Changing the directory says
    /// that they have been upgraded.
    pub async fn has_first_format(&self) -> Result<bool> {
        self.store().has_first_format().await
    }

    /// Whether only releases up to 0.6 have served the database.
    pub async fn predates_0_7(&self) -> Result<bool> {
        Ok(self.store().get::<Semantics>(store::SEMANTICS_KEY).await?.is_none())
    }

    pub async fn was_served_by_0_5_or_0_6(&self) -> Result<bool> {
        Ok(self.store().get::<()>(store::CHECKED_BY_0_5_KEY).await?.is_some())
    }

    /// `None` unless this release's upgrade has had to pass over some relations.
    pub async fn checked(&self) -> Result<Option<Checked>> {
        // An earlier release's list vouches only for that release's checks.
        match self.store().get(store::SEMANTICS_KEY).await? {
            Some(Semantics::CURRENT) => self.store().get(store::CHECKED_KEY).await,
            _ => Ok(None),
        }
    }

    pub async fn unchecked(&self) -> Result<Option<Unchecked>> {
        let has = async |key| Ok::<_, SqlError>(self.store().get::<()>(key).await?.is_some());
        if !has(store::DIRECTORY_KEY).await? {
            return Ok(None);
        }
        if has(store::PASSED_OVER_KEY).await? && self.can_check_more().await? {
            return Ok(Some(Unchecked { predates_0_5: true }));
        }
        Ok(match self.store().get::<Semantics>(store::SEMANTICS_KEY).await? {
            Some(checked) => checked.is_outdated().then_some(Unchecked { predates_0_5: false }),
            None => Some(Unchecked { predates_0_5: !has(store::CHECKED_BY_0_5_KEY).await? }),
        })
    }

    async fn can_check_more(&self) -> Result<bool> {
        let Some(checked) = self.checked().await? else { return Ok(true) };
        let (readable, is_whole) = self.readable_relations().await?;
        Ok(is_whole || readable.iter().any(|relation| !checked.has(relation.oid)))
    }

    /// The stored relations whose definitions can be read, and whether those are all of them.
    pub async fn readable_relations(&self) -> Result<(Vec<Relation>, bool)> {
        let store = self.store();
        if let Some(all) =
            store::unless_damaged(store.list(store::RELATION_PREFIX, Sight::Latest).await)?
        {
            return Ok((all, true));
        }
        // One that lies between two damaged blocks is still found by its name.
        let mut oids = BTreeSet::from_iter(store.list_around_damage(store::NAME_PREFIX).await?);
        let outer = store.list_around_damage::<Relation>(store::RELATION_PREFIX).await?;
        oids.extend(outer.iter().map(|relation| relation.oid));
        let mut readable = Vec::new();
        for oid in oids {
            let read = store.get::<Relation>(&store::relation_key(oid)).await;
            readable.extend(store::unless_damaged(read)?.flatten());
        }
        Ok((readable, false))
    }

    /// Notes that every relation has been checked, or else `only` these and those noted before.
    pub async fn note_checked(&self, only: Option<&[Relation]>) -> Result<()> {
        let store = self.store();
        if let Some(relations) = only {
            let mut checked = match self.checked().await? {
                Some(checked) => checked,
                None => Checked { first_new: self.new_oid().await?, older: BTreeSet::new() },
            };
            checked.older.extend(relations.iter().map(|relation| relation.oid));
            store.put(store::CHECKED_KEY, &checked).await?;
            store.put(store::PASSED_OVER_KEY, &()).await?;
        } else {
            store.delete(store::CHECKED_KEY).await?;
            store.delete(store::PASSED_OVER_KEY).await?;
        }
        store.put(store::SEMANTICS_KEY, &Semantics::CURRENT).await
    }
}
