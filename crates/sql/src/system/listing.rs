//! The catalog as one statement sees it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use baton_catalog::{
    Access, Check, Column, Directory, ForeignKey, Index, Listed, Originals, Relation, Routine,
    Schema, Sequence, StoredSql, Table, Trigger, View,
};
use baton_model::HashMap;
use baton_model::heap::Cached;
use baton_syntax::{Name, read_name};
use baton_transactions::Sight;
use baton_values::{Oid, Result, Type, Value, quote_ident, sql_error};
use parking_lot::Mutex;

use super::lookup::Lookup;
use super::names::missing;
use super::{Names, Source};
use crate::environment::Environment;

/// After so many listings that lack an enum, whatever needs its labels fails.
const MAX_ATTEMPTS: u32 = 20;

/// Every routine and every relation, the system tables included.
///
/// Any stored one may be only an outline, without columns, comments or SQL. Whoever needs those asks
/// for the [whole](Self::whole) first, within [`Self::completing`].
pub(crate) struct Listing {
    all: Arc<All>,
    /// These take the places of their outlines.
    whole_relations: BTreeMap<Oid, Relation>,
    whole_routines: BTreeMap<Oid, Arc<Routine>>,
    /// Those that were needed whole, and are not.
    missed: Mutex<BTreeSet<Oid>>,
}

struct All {
    /// The catalog's own lists, by which a later statement can tell that nothing has changed.
    listed: Listed,
    /// These and the routines are in the order of their OIDs.
    system: Vec<Relation>,
    /// The system tables and then the stored ones, for a statement that needs them all.
    relations: OnceLock<Vec<Relation>>,
    /// The routines' places, by name.
    overloads: HashMap<String, Vec<usize>>,
    lookup: Lookup,
    /// For each of `relations`, how many columns those before it have.
    columns_before: OnceLock<Vec<usize>>,
    /// Those of all sessions, if they hold a relation or a routine.
    temporary_schemas: BTreeMap<Oid, Schema>,
    /// It has the enums of the relations' constants, which may have been dropped since.
    directory: Arc<Directory>,
}

#[derive(Clone, Copy)]
pub(super) enum Constraint<'a> {
    Key(&'a Index),
    Check(&'a Check),
    Foreign(&'a ForeignKey),
    Trigger(&'a Trigger),
}

impl<'a> Constraint<'a> {
    pub fn all_of(table: &'a Table) -> impl Iterator<Item = Self> {
        let keys = table.indexes.iter().filter(|index| index.is_constraint()).map(Self::Key);
        let checks = table.checks.iter().map(Self::Check);
        let triggers = table.constraint_triggers().map(Self::Trigger);
        keys.chain(checks).chain(table.foreign_keys.iter().map(Self::Foreign)).chain(triggers)
    }

    pub fn oid(self) -> Oid {
        match self {
            Self::Key(index) => index.oid + 1,
            Self::Check(check) => check.oid,
            Self::Foreign(key) => key.oid,
            Self::Trigger(trigger) => trigger.oid + 1,
        }
    }

    pub fn name(self) -> &'a str {
        match self {
            Self::Key(index) => &index.name,
            Self::Check(check) => &check.name,
            Self::Foreign(key) => &key.name,
            Self::Trigger(trigger) => &trigger.name,
        }
    }

    /// The positions of the columns that it constrains.
    pub fn columns(self) -> Vec<usize> {
        match self {
            Self::Key(index) => index.key_columns().unwrap_or_default(),
            Self::Check(check) => {
                // As in PostgreSQL, they come in the order in which the text names them.
                let own = check.expression.binding.iter().flat_map(|it| &it.own_table);
                let named: Vec<_> = own.flat_map(|it| &it.columns).map(|it| it.position).collect();
                let mut columns = check.columns_used.clone();
                columns.sort_by_key(|column| named.iter().position(|it| it == column));
                columns
            }
            Self::Foreign(key) => key.columns.clone(),
            Self::Trigger(_) => Vec::new(),
        }
    }
}

pub(super) fn columns_of(relation: &Relation) -> Cow<'_, [Column]> {
    relation.row_columns().map_or_else(|| Cow::Owned(Sequence::columns()), Cow::Borrowed)
}

impl All {
    fn has_its_enums(&self) -> bool {
        let defaults =
            self.listed.routines.iter().flat_map(|it| &it.parameters).flat_map(|it| &it.default);
        let omitted = self.listed.all_omitted().flat_map(|it| it.enums.iter().copied());
        let mut enums =
            self.lookup.enums().chain(defaults.flat_map(StoredSql::enums)).chain(omitted);
        enums.all(|oid| self.directory.enum_type(oid).is_some())
    }

    fn new(access: &Access, listed: Listed, earlier: Option<&Self>) -> Self {
        let Listed { relations: stored, routines, .. } = &listed;
        let system = access.catalog().virtual_tables().iter().cloned().map(Relation::Virtual);
        let mut system = Vec::from_iter(system);
        system.sort_by_key(|relation| relation.oid);
        let last_system = system.last().map(|it| it.oid);
        assert!(
            stored.iter().next().is_none_or(|first| Some(first.oid) > last_system),
            "users' OIDs are higher"
        );
        let mut overloads = HashMap::<_, Vec<_>>::default();
        for (place, routine) in routines.iter().enumerate() {
            overloads.entry(routine.name.clone()).or_default().push(place);
        }
        let schemas =
            stored.temporary().map(|it| it.schema).chain(routines.iter().map(|it| it.schema));
        let temporary = schemas.filter(|oid| Schema::is_temporary(*oid));
        Self {
            temporary_schemas: temporary.map(|oid| (oid, Schema::temporary(oid))).collect(),
            lookup: Lookup::new(&system, stored, earlier.map(|it| &it.lookup)),
            listed,
            overloads,
            columns_before: OnceLock::new(),
            system,
            relations: OnceLock::new(),
            directory: access.directory(),
        }
    }
}

impl Listing {
    fn of(all: Arc<All>) -> Self {
        let (whole_relations, whole_routines, missed) = Default::default();
        Self { all, whole_relations, whole_routines, missed }
    }

    /// It is the `shared` one, if nothing has changed since that was made. One with outlines comes with
    /// their originals.
    pub async fn read_now(
        access: &Access,
        sight: Sight,
        shared: &Cached<Option<Arc<Self>>>,
    ) -> Result<(Arc<Self>, Option<Originals>)> {
        let mut attempts = 0;
        loop {
            let (listed, originals) = match access.list(sight).await? {
                listed if !listed.has_outlines() => (listed, None),
                _ => {
                    let (listed, originals) = Box::pin(access.list_with_originals(sight)).await?;
                    (listed, Some(originals))
                }
            };
            // They may use schemas and labels that are newer than the statement.
            access.refresh().await?;
            let known = shared.lock().clone();
            let is_same =
                |it: &&Arc<Self>| Arc::ptr_eq(&it.all.listed.relations, &listed.relations);
            if let Some(known) = known.as_ref().filter(is_same) {
                return Ok((known.clone(), originals));
            }
            let mut all = All::new(access, listed, known.as_ref().map(|it| &*it.all));
            attempts += 1;
            match sight {
                _ if all.has_its_enums() => {}
                Sight::Snapshot => all.directory = Arc::new(access.directory_at_snapshot().await?),
                // One was dropped in between, and so was what used it.
                _ if attempts < MAX_ATTEMPTS => continue,
                _ => {}
            }
            return Ok((Self::of(all.into()).into(), originals));
        }
    }

    pub(super) fn has_outlines(&self) -> bool {
        self.all.listed.has_outlines()
    }

    /// Makes something from a copy of the listing in which the `needed` definitions are whole. If that
    /// turns out to need others too, it is made again.
    pub(super) async fn completing<T>(
        self: &Arc<Self>,
        env: &Environment,
        needed: impl IntoIterator<Item = Oid>,
        make: impl AsyncFn(&Self) -> Result<T>,
    ) -> Result<T> {
        let mut copy = Self::of(self.all.clone());
        let mut missed = BTreeSet::from_iter(needed.into_iter().filter(|it| self.is_outline(*it)));
        loop {
            for oid in missed {
                let originals = env.originals_of(self)?;
                if self.routine(oid).is_some() {
                    copy.whole_routines.insert(oid, Box::pin(originals.routine(oid)).await?.into());
                } else {
                    copy.whole_relations.insert(oid, Box::pin(originals.relation(oid)).await?);
                }
            }
            let made = make(&copy).await;
            missed = std::mem::take(copy.missed.get_mut());
            if missed.is_empty() {
                return made;
            }
        }
    }

    fn is_outline(&self, oid: Oid) -> bool {
        self.all.listed.omitted_of(oid).is_some()
            && !self.whole_relations.contains_key(&oid)
            && !self.whole_routines.contains_key(&oid)
    }

    /// Itself, unless it has only an outline of the definition that is or has this object.
    pub(super) fn whole(&self, oid: Oid) -> Option<&Self> {
        let owner = self.all.lookup.owner(oid).unwrap_or(oid);
        if self.is_outline(owner) {
            self.missed.lock().insert(owner);
            return None;
        }
        Some(self)
    }

    /// How many columns a relation has, though it may be an outline.
    pub(super) fn width(&self, relation: &Relation) -> usize {
        let omitted = self.all.listed.omitted_of(relation.oid);
        columns_of(relation).len().max(omitted.map_or(0, |it| it.columns))
    }

    pub(super) fn routines(&self) -> &[Arc<Routine>] {
        &self.all.listed.routines
    }

    pub(super) fn temporary_schemas(&self) -> &BTreeMap<Oid, Schema> {
        &self.all.temporary_schemas
    }

    pub(super) fn directory(&self) -> &Directory {
        &self.all.directory
    }

    /// The relations that are or have an object with this OID or this name.
    pub(super) fn with_key(&self, key: &Value) -> Vec<Relation> {
        let oids = match key {
            // An array of a relation's rows has this as its `typrelid`.
            Value::Int(0) => return self.relations().to_vec(),
            Value::Int(oid) => vec![*oid as Oid],
            Value::Text(name) => self.all.lookup.find_in_any_schema(name),
            _ => Vec::new(),
        };
        let mut found: Vec<_> = oids.iter().filter_map(|oid| self.owner(*oid).cloned()).collect();
        found.sort_by_key(|relation| relation.oid);
        found
    }

    /// A number for a column that no other in the listing has.
    pub(super) fn column_number(&self, relation: Oid, position: usize) -> usize {
        let before = self.all.columns_before.get_or_init(|| {
            let widths = self.relations().iter().map(|relation| self.width(relation));
            widths.scan(0, |sum, width| Some(std::mem::replace(sum, *sum + width))).collect()
        });
        let place = self.relations().binary_search_by_key(&relation, |it| it.oid);
        before[place.expect("it is listed")] + position
    }

    pub(super) fn relations(&self) -> &[Relation] {
        let All { relations, system, listed, .. } = &*self.all;
        relations.get_or_init(|| system.iter().chain(listed.relations.iter()).cloned().collect())
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.all.listed.relations.iter().filter_map(as_table)
    }

    /// The relation that is or has this object.
    pub(super) fn owner(&self, oid: Oid) -> Option<&Relation> {
        let All { lookup, system, listed, .. } = &*self.all;
        let owner = lookup.owner(oid)?;
        match system.binary_search_by_key(&owner, |it| it.oid) {
            Ok(place) => Some(&system[place]),
            Err(_) => self.whole_relations.get(&owner).or_else(|| listed.relations.get(owner)),
        }
    }

    pub(super) fn relation(&self, oid: Oid) -> Option<&Relation> {
        self.owner(oid).filter(|relation| relation.oid == oid)
    }

    pub(super) fn routine(&self, oid: Oid) -> Option<&Routine> {
        self.shared_routine(oid).map(|it| &**it)
    }

    pub(super) fn shared_routine(&self, oid: Oid) -> Option<&Arc<Routine>> {
        let place = self.routines().binary_search_by_key(&oid, |it| it.oid).ok()?;
        self.whole_routines.get(&oid).or(self.routines().get(place))
    }

    /// In any schema.
    pub(super) fn routines_named(&self, name: &str) -> impl Iterator<Item = &Routine> + use<'_> {
        self.all.overloads.get(name).into_iter().flatten().map(|place| &*self.routines()[*place])
    }

    pub(super) fn trigger(&self, oid: Oid) -> Option<(&Relation, &Trigger)> {
        let relation = self.owner(oid)?;
        Some((relation, relation.triggers().iter().find(|trigger| trigger.oid == oid)?))
    }

    pub(super) fn table(&self, oid: Oid) -> Option<&Table> {
        self.relation(oid).and_then(as_table).map(|table| &**table)
    }

    pub(super) fn sequence(&self, oid: Oid) -> Option<&Sequence> {
        self.relation(oid).and_then(as_sequence)
    }

    pub(super) fn index(&self, oid: Oid) -> Option<(&Table, &Index)> {
        let table = as_table(self.owner(oid)?)?;
        Some((table, table.indexes.iter().find(|index| index.oid == oid)?))
    }

    pub(super) fn constraint(&self, oid: Oid) -> Option<(&Table, Constraint<'_>)> {
        let table = as_table(self.owner(oid)?)?;
        Some((table, Constraint::all_of(table).find(|constraint| constraint.oid() == oid)?))
    }

    /// The schema and name of a relation or an index.
    fn name(&self, oid: Oid) -> Option<(Oid, &str)> {
        let index = || self.index(oid).map(|(table, index)| (table.schema, index.name.as_str()));
        self.relation(oid).map(|found| (found.schema, found.name.as_str())).or_else(index)
    }

    pub(super) fn find(&self, schemas: &[Oid], name: &str) -> Option<Oid> {
        schemas.iter().find_map(|&schema| self.all.lookup.find(schema, name))
    }

    /// Whether its name alone finds this relation or index.
    pub(super) fn is_visible(&self, names: &Names, oid: Oid) -> Option<bool> {
        Some(self.find(&names.path, self.name(oid)?.1) == Some(oid))
    }

    /// How a `regclass` prints.
    pub fn spell(&self, names: &Names, oid: Oid) -> Option<String> {
        let (schema, name) = self.name(oid)?;
        Some(if self.is_visible(names, oid)? {
            quote_ident(name)
        } else {
            names.qualify(schema, name)
        })
    }

    /// Reads a `regclass`.
    pub fn read(&self, access: &Access, text: &str) -> Result<Oid> {
        let name = read_name(access.directory().database_name(), text)?;
        if let Some(schema) =
            name.qualifier().filter(|it| access.directory().schema_named(it).is_none())
        {
            return Err(missing(Type::RegNamespace, schema));
        }
        self.look_up(access, &name)?
            .ok_or_else(|| sql_error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist"))
    }

    pub(super) fn look_up(&self, access: &Access, name: &Name) -> Result<Option<Oid>> {
        Ok(self.find(&access.schemas_for(name.qualifier())?, &name.name))
    }
}

impl baton_query::Definitions for Listing {
    fn namesakes(&self, name: &str) -> Vec<&Routine> {
        self.routines_named(name).collect()
    }

    fn relation(&self, oid: Oid) -> Option<&Relation> {
        self.whole(oid)?.relation(oid)
    }

    fn routine(&self, oid: Oid) -> Option<&Routine> {
        self.whole(oid)?.routine(oid)
    }
}

/// What a system table lists: the parts of the relations that are in scope.
impl Source<'_> {
    pub(super) fn each_table(&self) -> impl Iterator<Item = &Table> {
        self.scope.iter().filter_map(as_table).map(|table| &**table)
    }

    pub(super) fn each_view(&self) -> impl Iterator<Item = &View> {
        self.scope.iter().filter_map(|relation| match relation {
            Relation::View(view) => Some(&**view),
            _ => None,
        })
    }

    pub(super) fn each_sequence(&self) -> impl Iterator<Item = &Sequence> {
        self.scope.iter().filter_map(as_sequence)
    }

    pub(super) fn each_index(&self) -> impl Iterator<Item = (&Table, &Index)> {
        self.each_table().flat_map(|table| self.members(&table.indexes).map(move |it| (table, it)))
    }

    pub(super) fn each_constraint(&self) -> impl Iterator<Item = (&Table, Constraint<'_>)> {
        self.each_table().flat_map(|table| {
            self.members(Constraint::all_of(table)).map(move |found| (table, found))
        })
    }
}

pub(super) fn as_table(relation: &Relation) -> Option<&Arc<Table>> {
    match relation {
        Relation::Table(table) => Some(table),
        _ => None,
    }
}

fn as_sequence(relation: &Relation) -> Option<&Sequence> {
    match relation {
        Relation::Sequence(sequence) => Some(sequence),
        _ => None,
    }
}
