//! A list of all relations, which shares with an earlier list whatever has not changed.
//!
//! Each step of a migration needs a new list. So relations lie on *shelves* by their OIDs, each shelf has
//! stamps of its own, and only the shelves whose stamps differ are read again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use baton_model::{HashSet, Timestamp};
use baton_values::Oid;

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
    /// Each with the time of its commit.
    pub relations: Vec<(Relation, Option<Timestamp>)>,
    /// What they [use](objects_used_by).
    objects: OnceLock<HashSet<Oid>>,
}

pub(crate) fn shelf_of(oid: Oid) -> Oid {
    oid - oid % OIDS_PER_SHELF
}

impl Shelf {
    fn iter(&self) -> impl Iterator<Item = &Relation> + Clone {
        self.relations.iter().map(|(relation, _)| relation)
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
        self.dated(oid).map(|(relation, _)| relation)
    }

    pub(crate) fn dated(&self, oid: Oid) -> Option<&(Relation, Option<Timestamp>)> {
        let relations = &self.shelves.get(&shelf_of(oid))?.relations;
        Some(&relations[relations.binary_search_by_key(&oid, |(it, _)| it.oid).ok()?])
    }

    pub fn temporary(&self) -> impl Iterator<Item = &Relation> {
        let last = self.shelves.range(shelf_of(FIRST_TEMPORARY_OID)..);
        last.flat_map(|(_, shelf)| shelf.iter()).filter(|it| it.is_temporary())
    }

    /// Those whose columns or stored SQL use any of these objects, and some others.
    pub fn possible_users(&self, objects: &HashSet<Oid>) -> Vec<&Relation> {
        let has_user = |shelf: &&Arc<Shelf>| {
            let all = || shelf.iter().flat_map(objects_used_by).collect();
            !shelf.objects.get_or_init(all).is_disjoint(objects)
        };
        self.shelves.values().filter(has_user).flat_map(|shelf| shelf.iter()).collect()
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

/// The types of its columns, and the relations, types and routines that its stored SQL names.
fn objects_used_by(relation: &Relation) -> Vec<Oid> {
    let columns = relation.row_columns().unwrap_or_default().iter();
    let types = columns.flat_map(|it| [it.declared().object(), it.ty.relation()]);
    let mut objects = Vec::from_iter(types.flatten());
    for sql in stored_sql(relation) {
        objects.extend(sql.sources().map(|source| source.oid).chain(sql.objects()));
    }
    if let Relation::View(view) = relation {
        objects.extend(&view.sources);
    }
    objects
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
