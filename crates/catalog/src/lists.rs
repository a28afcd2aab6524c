//! Lists of all relations and routines, and the search in them for an object's users.

use std::sync::Arc;

use baton_transactions::Sight;
use baton_values::{Oid, Result, sql_error};

use crate::outline::{Entry, Omitted};
use crate::store::{self, Record, Store};
use crate::{Access, OrSqlError, Relation, Relations, Routine};

/// The stored relations and routines of one moment, each in order of creation.
///
/// Any of them may be only an outline, which has no columns, comments or SQL. For those parts, use
/// [`Access::relations_using`], [`Access::routines_using`] or [`Access::in_full`].
#[derive(Clone)]
pub struct Listed {
    stamps: Vec<u64>,
    pub relations: Arc<Relations>,
    pub routines: Arc<[Arc<Routine>]>,
    /// Pairs up with `routines`.
    routine_entries: Arc<[Arc<Entry<Arc<Routine>>>]>,
    has_outlines: bool,
}

impl Listed {
    pub fn has_outlines(&self) -> bool {
        self.has_outlines
    }

    /// What it lacks of a relation or a routine, if it has only an outline of that.
    pub fn omitted_of(&self, oid: Oid) -> Option<&Omitted> {
        if !self.has_outlines {
            return None;
        }
        match self.routines.binary_search_by_key(&oid, |it| it.oid) {
            Ok(place) => self.routine_entries[place].omitted.as_deref(),
            Err(_) => self.relations.entry(oid)?.omitted.as_deref(),
        }
    }

    pub(crate) fn outline_sizes(&self) -> impl Iterator<Item = (Oid, usize)> {
        let relations = self.relations.shelves.values().flat_map(|shelf| &shelf.relations);
        let routines = self.routine_entries.iter().map(|it| it.outline_size());
        relations.map(|it| it.outline_size()).chain(routines)
    }

    pub fn all_omitted(&self) -> impl Iterator<Item = &Omitted> {
        let of_routines = self.routine_entries.iter().filter_map(|it| it.omitted.as_deref());
        self.relations.all_omitted().chain(of_routines)
    }
}

/// Reads whole definitions as they were when a list was made. It holds a snapshot.
pub struct Originals(Store);

impl Originals {
    pub async fn relation(&self, oid: Oid) -> Result<Relation> {
        self.get(&store::relation_key(oid)).await
    }

    pub async fn routine(&self, oid: Oid) -> Result<Routine> {
        self.get(&store::routine_key(oid)).await
    }

    async fn get<T: Record>(&self, key: &[u8]) -> Result<T> {
        let found = self.0.get_large(key, Sight::Snapshot).await?;
        found.ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "a listed definition was rolled back"))
    }
}

impl Access {
    pub async fn all_relations(&self, sight: Sight) -> Result<Arc<Relations>> {
        Ok(self.list(sight).await?.relations)
    }

    /// It takes no lock. While nothing in them changes, all sessions get the same lists.
    pub async fn list(&self, sight: Sight) -> Result<Listed> {
        let (known, store) = (self.catalog().listed.read().clone(), self.store());
        // Without a snapshot, a commit may come during a read, so the stamps are read twice.
        if let Some(known) = known.filter(|_| !self.has_changes())
            && store.stamps(sight).await? == known.stamps
            && store.stamps(sight).await? == known.stamps
        {
            return Ok(known);
        }
        Ok(Box::pin(self.list_with_originals(sight)).await?.0)
    }

    pub async fn list_with_originals(&self, sight: Sight) -> Result<(Listed, Originals)> {
        let (catalog, mut store) = (self.catalog(), self.store());
        if sight == Sight::Latest {
            store =
                Store::new(self.transaction().fresh_statement().await.or_sql()?, self.database());
        }
        let stamps = store.stamps(Sight::Snapshot).await?;
        let known = catalog.listed.read().clone();
        if let Some(same) = known.as_ref().filter(|it| it.stamps == stamps && !self.has_changes()) {
            return Ok((same.clone(), Originals(store)));
        }
        let known = known.as_ref().map(|it| &*it.relations);
        let relations = store.relations(known, &catalog.listed_relations).await?.into();
        let routine_entries = store.routines(&catalog.listed_routines).await?;
        let mut listed = Listed {
            stamps,
            relations,
            routines: routine_entries.iter().map(|it| it.definition.clone()).collect(),
            routine_entries: routine_entries.into(),
            has_outlines: false,
        };
        let has_outlines = listed.all_omitted().next().is_some();
        listed.has_outlines = has_outlines;
        let _earlier = match self.has_changes() {
            true => self.own_list.replace(Some(listed.clone())),
            false => catalog.listed.write().replace(listed.clone()),
        };
        Ok((listed, Originals(store)))
    }

    /// A listed relation with all of its parts. It may be newer than the list, or gone.
    pub async fn in_full(&self, listed: &Listed, relation: &Relation) -> Result<Option<Relation>> {
        match listed.omitted_of(relation.oid) {
            Some(_) => self.latest(&store::relation_key(relation.oid)).await,
            None => Ok(Some(relation.clone())),
        }
    }

    /// As [`Self::in_full`].
    pub async fn routine_in_full(
        &self,
        listed: &Listed,
        routine: &Arc<Routine>,
    ) -> Result<Option<Arc<Routine>>> {
        match listed.omitted_of(routine.oid) {
            Some(_) => Ok(self.latest(&store::routine_key(routine.oid)).await?.map(Arc::new)),
            None => Ok(Some(routine.clone())),
        }
    }

    async fn latest<T: Record>(&self, key: &[u8]) -> Result<Option<T>> {
        Box::pin(self.store().get_large(key, Sight::Latest)).await
    }

    /// The listed relations that pass a test, which only a user of one of these objects can pass. The
    /// test sees whole definitions.
    pub async fn relations_using<'l>(
        &self,
        listed: &'l Listed,
        objects: &[Oid],
        test: impl Fn(&Relation) -> bool,
    ) -> Result<Vec<&'l Relation>> {
        let mut users = Vec::new();
        for Entry { definition, omitted, .. } in listed.relations.possible_users(objects) {
            let passes = match omitted {
                None => test(definition),
                Some(omitted) => {
                    omitted.uses_any(objects)
                        && self.in_full(listed, definition).await?.is_some_and(|it| test(&it))
                }
            };
            users.extend(passes.then_some(definition));
        }
        Ok(users)
    }

    /// As [`Self::relations_using`].
    pub async fn routines_using<'l>(
        &self,
        listed: &'l Listed,
        objects: &[Oid],
        test: impl Fn(&Routine) -> bool,
    ) -> Result<Vec<&'l Arc<Routine>>> {
        let mut users = Vec::new();
        for Entry { definition, omitted, .. } in listed.routine_entries.iter().map(|it| &**it) {
            let passes = match omitted {
                None => test(definition),
                Some(omitted) => {
                    omitted.uses_any(objects)
                        && self
                            .routine_in_full(listed, definition)
                            .await?
                            .is_some_and(|it| test(&it))
                }
            };
            users.extend(passes.then_some(definition));
        }
        Ok(users)
    }
}
