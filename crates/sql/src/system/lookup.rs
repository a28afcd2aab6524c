//! Finds a listing's relations by their names, and by the OIDs of their parts.
//!
//! Each step of a migration needs a new listing, which differs from the last in a relation or two. So
//! listings share the maps of an earlier list, and each has small ones of its own for what has changed.

use std::sync::Arc;

use baton_catalog::{Relation, Relations, StoredSql};
use baton_model::{HashMap, HashSet};
use baton_values::Oid;

use super::listing::Constraint;
use super::relations::row_type;
use crate::ddl::stored_sql;

/// The shared maps are made anew once one relation in this many has changed.
const MOST_CHANGED: usize = 32;

pub(super) struct Lookup {
    shared: Arc<Maps>,
    /// The list that those were made of, with the system tables.
    base: Arc<Relations>,
    /// Those of its relations that have been changed or dropped since.
    stale: HashSet<Oid>,
    own: Maps,
}

#[derive(Default)]
struct Maps {
    /// For each relation, index, constraint, trigger, policy and row type, its relation.
    owners: HashMap<Oid, Oid>,
    /// Each relation and index, by schema and name.
    by_name: HashMap<Oid, HashMap<String, Oid>>,
    /// The enums of their constants, each with its relation.
    enums: Vec<(Oid, Oid)>,
}

impl Maps {
    fn of<'a>(relations: impl IntoIterator<Item = &'a Relation>) -> Self {
        let Self { mut owners, mut by_name, mut enums } = Self::default();
        for relation in relations {
            let owner = relation.oid;
            let indexes = relation.indexes().iter().map(|index| (index.oid, &index.name));
            for (oid, name) in indexes.chain([(owner, &relation.name)]) {
                owners.insert(oid, owner);
                by_name.entry(relation.schema).or_default().insert(name.clone(), oid);
            }
            owners.extend(relation.triggers().iter().map(|trigger| (trigger.oid, owner)));
            owners.extend(relation.policies().iter().map(|policy| (policy.oid, owner)));
            if let Some(row_type) = row_type(relation).filter(|it| *it != owner) {
                owners.extend([(row_type, owner), (row_type + 1, owner)]);
            }
            if let Relation::Table(table) = relation {
                owners.extend(Constraint::all_of(table).map(|it| (it.oid(), owner)));
            }
            let used = stored_sql(relation).into_iter().flat_map(StoredSql::enums);
            enums.extend(used.map(|oid| (oid, owner)));
        }
        Self { owners, by_name, enums }
    }
}

impl Lookup {
    pub fn new(system: &[Relation], stored: &Arc<Relations>, earlier: Option<&Self>) -> Self {
        if let Some(Self { shared, base, .. }) = earlier {
            let stale = HashSet::from_iter(base.not_in(stored).map(|gone| gone.oid));
            let changed = Vec::from_iter(stored.not_in(base));
            if (changed.len() + stale.len()) * MOST_CHANGED <= system.len() + stored.count() {
                let (shared, base) = (shared.clone(), base.clone());
                return Self { shared, base, stale, own: Maps::of(changed) };
            }
        }
        let (shared, base) = (Maps::of(system.iter().chain(stored.iter())).into(), stored.clone());
        Self { shared, base, stale: HashSet::default(), own: Maps::default() }
    }

    fn shared_owner(&self, oid: Oid) -> Option<Oid> {
        self.shared.owners.get(&oid).copied().filter(|owner| !self.stale.contains(owner))
    }

    /// The relation that is or has this object.
    pub fn owner(&self, oid: Oid) -> Option<Oid> {
        self.own.owners.get(&oid).copied().or_else(|| self.shared_owner(oid))
    }

    /// A relation or an index.
    pub fn find(&self, schema: Oid, name: &str) -> Option<Oid> {
        let find = |maps: &Maps| maps.by_name.get(&schema)?.get(name).copied();
        find(&self.own)
            .or_else(|| find(&self.shared).filter(|&oid| self.shared_owner(oid).is_some()))
    }

    pub fn find_in_any_schema(&self, name: &str) -> Vec<Oid> {
        let new = self.own.by_name.keys().filter(|it| !self.shared.by_name.contains_key(*it));
        self.shared
            .by_name
            .keys()
            .chain(new)
            .filter_map(|&schema| self.find(schema, name))
            .collect()
    }

    pub fn enums(&self) -> impl Iterator<Item = Oid> {
        let shared = self.shared.enums.iter().filter(|(_, owner)| !self.stale.contains(owner));
        shared.chain(&self.own.enums).map(|&(oid, _)| oid)
    }
}
