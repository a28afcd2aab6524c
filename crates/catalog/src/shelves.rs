//! A list of all relations, which shares with an earlier list whatever has not changed.
//!
//! Each step of a migration needs a new list. So relations lie on *shelves* by their OIDs, each shelf has
//! stamps of its own, and only the shelves whose stamps differ are read again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use baton_model::HashSet;
use baton_values::Oid;

use crate::outline::{Entry, Omitted};
use crate::temporary::FIRST_TEMPORARY_OID;
use crate::{Column, Index, Relation, StoredSql};

pub(crate) const OIDS_PER_SHELF: Oid = 512;

/// The stored relations of one moment, in the order of their OIDs.
#[derive(Clone, Default)]
pub struct Relations {
    /// By their first OIDs. None is empty.
    pub(crate) shelves: BTreeMap<Oid, Arc<Shelf>>,
    /// Each with its shelf.
    pub(crate) stamps: BTreeSet<(Oid, u64)>,
}

#[derive(Default)]
pub(crate) struct Shelf {
    pub relations: Vec<Arc<Entry<Relation>>>,
    pub has_outlines: bool,
    /// What they use.
    objects: OnceLock<HashSet<Oid>>,
}

pub(crate) fn shelf_of(oid: Oid) -> Oid {
    oid - oid % OIDS_PER_SHELF
}

impl Shelf {
    fn iter(&self) -> impl Iterator<Item = &Relation> + Clone {
        self.relations.iter().map(|it| &it.definition)
    }
}

impl Relations {
    pub fn iter(&self) -> impl Iterator<Item = &Relation> + Clone {
        self.shelves.values().flat_map(|shelf| shelf.iter())
    }

    pub fn to_vec(&self) -> Vec<Relation> {
        self.iter().cloned().collect()
    }

    pub fn count(&self) -> usize {
        self.shelves.values().map(|shelf| shelf.relations.len()).sum()
    }

    pub fn get(&self, oid: Oid) -> Option<&Relation> {
        self.entry(oid).map(|it| &it.definition)
    }

    pub(crate) fn entry(&self, oid: Oid) -> Option<&Arc<Entry<Relation>>> {
        let relations = &self.shelves.get(&shelf_of(oid))?.relations;
        Some(&relations[relations.binary_search_by_key(&oid, |it| it.definition.oid).ok()?])
    }

    pub fn temporary(&self) -> impl Iterator<Item = &Relation> {
        let last = self.shelves.range(shelf_of(FIRST_TEMPORARY_OID)..);
        last.flat_map(|(_, shelf)| shelf.iter()).filter(|it| it.is_temporary())
    }

    pub(crate) fn all_omitted(&self) -> impl Iterator<Item = &Omitted> {
        let shelves = self.shelves.values().filter(|shelf| shelf.has_outlines);
        shelves.flat_map(|shelf| &shelf.relations).filter_map(|it| it.omitted.as_deref())
    }

    /// Those that use any of these objects, and some others.
    pub(crate) fn possible_users(&self, objects: &[Oid]) -> Vec<&Entry<Relation>> {
        let has_user = |shelf: &&Arc<Shelf>| {
            let all = || shelf.relations.iter().flat_map(|it| it.uses()).collect();
            objects.iter().any(|it| shelf.objects.get_or_init(all).contains(it))
        };
        let shelves = self.shelves.values().filter(has_user);
        shelves.flat_map(|shelf| &shelf.relations).map(|it| &**it).collect()
    }

    /// Those that `other` lacks, or may have in another state.
    pub fn not_in<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Relation> {
        let differs = |(first, own): &(&Oid, &Arc<Shelf>)| {
            other.shelves.get(first).is_none_or(|theirs| !Arc::ptr_eq(own, theirs))
        };
        let unshared = self.shelves.iter().filter(differs).flat_map(|(_, shelf)| shelf.iter());
        unshared.filter(|own| other.get(own.oid).is_none_or(|it| !std::ptr::eq(&**it, &***own)))
    }
}

/// All the SQL that a definition holds.
pub fn stored_sql(relation: &Relation) -> Vec<&StoredSql> {
    let conditions = relation.triggers().iter().flat_map(|trigger| &trigger.condition);
    match relation {
        Relation::Table(table) => {
            let defaults = table.columns.iter().filter_map(Column::expression);
            let keys = table.indexes.iter().flat_map(Index::expressions);
            let checks = table.checks.iter().map(|check| &check.expression);
            let policies = table.security.policies.iter().flat_map(|it| it.expressions());
            defaults.chain(keys).chain(checks).chain(conditions).chain(policies).collect()
        }
        Relation::View(view) => conditions.chain([&view.query]).collect(),
        Relation::Sequence(_) | Relation::Virtual(_) | Relation::Composite(_) => Vec::new(),
    }
}
