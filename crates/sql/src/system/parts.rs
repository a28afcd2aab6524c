//! Makes a system table's rows in parts, so that each takes a short turn and needs few whole definitions.
//!
//! A part is made under the meter, which refuses work and can't pause it. So the size of a part must not grow
//! with the catalog. A table that no list here names is made in one part.

use std::ops::Range;
use std::sync::Arc;

use baton_catalog::{Directory, Relation, Routine, StoredSql, stored_sql};
use baton_values::{Oid, Value};

use super::{Listing, Source};

/// The most [weight] of a part that has several relations or routines. It takes some tens of milliseconds.
const MOST_WEIGHT: usize = 16_384;
/// Of each list in the directory, and of one relation's constraints, indexes, triggers and policies.
const PLACES_PER_PART: usize = 1024;
pub(super) const EVERY_PLACE: Range<usize> = 0..usize::MAX;

/// The tables whose rows come from [`Part::relations`] and [`Part::routines`].
const OF_RELATIONS: &str = "pg_class pg_attribute pg_attrdef pg_inherits pg_partitioned_table
    pg_sequence pg_rewrite pg_depend pg_tables pg_views pg_type pg_description pg_stat_all_tables
    pg_stat_user_tables pg_stat_all_indexes pg_stat_user_indexes pg_statio_all_tables
    pg_statio_user_tables pg_statio_all_indexes pg_statio_user_indexes tables columns views sequences
    table_privileges role_table_grants column_privileges role_column_grants attributes
    column_domain_usage";
const OF_ROUTINES: &str = "pg_proc pg_depend pg_description routines parameters routine_privileges";
/// Those whose rows come from the [`Part::members`] of relations, and from nothing else of them.
const OF_MEMBERS: &str = "pg_index pg_indexes pg_constraint pg_trigger pg_policy pg_policies
    table_constraints key_column_usage constraint_column_usage referential_constraints
    check_constraints triggers triggered_update_columns";
/// Those that have rows for [`Part::places`].
const OF_DIRECTORY: &str = "pg_namespace pg_roles pg_authid pg_user pg_auth_members pg_type pg_enum
    pg_constraint pg_depend pg_description schemata enabled_roles domains domain_constraints
    check_constraints";

/// The objects whose rows are made together.
#[derive(Clone, Default)]
pub(super) struct Part {
    pub relations: Vec<Relation>,
    pub routines: Vec<Arc<Routine>>,
    /// The positions of the wanted constraints, indexes, triggers and policies of each relation.
    pub members: Range<usize>,
    /// The positions of the wanted objects in each of the directory's lists.
    pub places: Range<usize>,
    /// The first part also has the rows that are of none of these.
    pub is_first: bool,
    /// If not, outlines are enough for it.
    needs_details: bool,
}

impl Part {
    /// The definitions that it needs whole.
    pub fn needs(&self) -> impl Iterator<Item = Oid> {
        let routines = self.routines.iter().map(|it| it.oid);
        self.relations.iter().map(|it| it.oid).chain(routines).filter(|_| self.needs_details)
    }
}

impl Source<'_> {
    /// This part's share of a list in the directory.
    pub(super) fn share<I: IntoIterator>(&self, all: I) -> impl Iterator<Item = I::Item> + use<I> {
        all.into_iter().skip(self.places.start).take(self.places.len())
    }

    /// This part's share of one relation's constraints, indexes, triggers or policies.
    pub(super) fn members<I: IntoIterator>(
        &self,
        all: I,
    ) -> impl Iterator<Item = I::Item> + use<I> {
        all.into_iter().skip(self.members.start).take(self.members.len())
    }
}

/// Whether a table shows anything of this relation that an outline lacks.
fn shows_details(table: &str, relation: &Relation) -> bool {
    match (table, relation) {
        (_, Relation::Virtual(_)) => false,
        (
            "pg_attribute"
            | "columns"
            | "column_domain_usage"
            | "column_privileges"
            | "role_column_grants"
            | "pg_depend"
            | "pg_description",
            _,
        ) => true,
        ("pg_trigger" | "triggers" | "triggered_update_columns", _) => {
            !relation.triggers().is_empty()
        }
        ("pg_index" | "pg_indexes", _) => !relation.indexes().is_empty(),
        ("pg_policy" | "pg_policies", _) => !relation.policies().is_empty(),
        ("pg_class", Relation::Table(it)) => it.partition_of.is_some(),
        ("pg_partitioned_table", Relation::Table(it)) => it.partitioning.is_some(),
        (
            "pg_constraint" | "key_column_usage" | "constraint_column_usage" | "check_constraints",
            Relation::Table(it),
        ) => it.constraints().next().is_some(),
        ("pg_attrdef" | "pg_publication_tables", Relation::Table(_))
        | ("pg_views" | "views", Relation::View(_))
        | ("sequences", Relation::Sequence(_))
        | ("attributes", Relation::Composite(_)) => true,
        _ => false,
    }
}

/// At least as many as it has of any one kind.
fn count_members(relation: &Relation) -> usize {
    let constraints = match relation {
        Relation::Table(table) => table.checks.len() + table.foreign_keys.len(),
        _ => 0,
    };
    constraints + relation.indexes().len() + relation.triggers().len() + relation.policies().len()
}

fn weight_of_sql<'s>(all: impl IntoIterator<Item = &'s StoredSql>) -> usize {
    all.into_iter().map(|sql| 32 + sql.text.len() / 4).sum()
}

/// Roughly the most rows that a relation may have in a table, or their equal in other work.
fn weight(table: &str, listing: &Listing, relation: &Relation) -> usize {
    let (width, grants) = (listing.width(relation), 1 + relation.acl.on(None).len());
    let of_grants = match table {
        "column_privileges" | "role_column_grants" => 4 * width * grants,
        _ => 8 * grants,
    };
    16 + 4 * (width + relation.acl.on_columns().count())
        + of_grants
        + 16 * count_members(relation)
        + weight_of_sql(stored_sql(relation))
}

fn weight_of_routine(routine: &Routine) -> usize {
    let defaults = routine.parameters.iter().flat_map(|it| &it.default);
    16 + 4 * (routine.parameters.len() + routine.acl.on(None).len())
        + routine.body.len() / 256
        + weight_of_sql(defaults.chain(routine.statements()))
}

fn longest_list(directory: &Directory) -> usize {
    let Directory { schemas, enums, domains, .. } = directory;
    let checks = domains.iter().map(|it| it.checks.len()).sum();
    let lengths = [schemas.len(), enums.len(), domains.len(), checks];
    lengths.into_iter().fold(directory.all_roles().count(), usize::max)
}

fn ranges(length: usize) -> impl Iterator<Item = Range<usize>> {
    (0..length).step_by(PLACES_PER_PART).map(|first| first..first + PLACES_PER_PART)
}

/// Parts that are being filled, and the weight of the last.
struct Packing(Vec<Part>, usize);

impl Packing {
    /// The part for one more object. A definition that must be read whole gets one of its own.
    fn room_for(&mut self, weight: usize, needs_details: bool) -> &mut Part {
        let weight = if needs_details { MOST_WEIGHT } else { weight };
        self.1 += weight;
        if self.1 > MOST_WEIGHT {
            self.0.push(Part { members: EVERY_PLACE, needs_details, ..Part::default() });
            self.1 = weight;
        }
        self.0.last_mut().expect("there is a first part")
    }
}

pub(super) fn of(
    table: &str,
    listing: &Listing,
    directory: &Directory,
    key: Option<&Value>,
) -> Vec<Part> {
    let is_among = |names: &str| names.split_ascii_whitespace().any(|it| it == table);
    let first = Part { members: EVERY_PLACE, is_first: true, ..Part::default() };
    let mut packing = Packing(vec![first], 1);
    if is_among(OF_DIRECTORY) {
        let mut all = ranges(longest_list(directory));
        packing.0[0].places = all.next().unwrap_or_default();
        packing.0.extend(all.map(|places| Part {
            places,
            members: EVERY_PLACE,
            ..Part::default()
        }));
    }
    let relations = key.map_or_else(|| listing.relations().to_vec(), |key| listing.with_key(key));
    let (of_members, has_outlines) = (is_among(OF_MEMBERS), listing.has_outlines());
    let is_divided = of_members || is_among(OF_RELATIONS);
    for relation in relations {
        let needs_details = has_outlines && shows_details(table, &relation);
        if of_members && count_members(&relation) > PLACES_PER_PART {
            let whole =
                Part { relations: vec![relation.clone()], needs_details, ..Part::default() };
            let slices = ranges(count_members(&relation));
            packing.0.extend(slices.map(|members| Part { members, ..whole.clone() }));
            packing.1 = MOST_WEIGHT;
        } else if is_divided || needs_details {
            let weight = weight(table, listing, &relation);
            packing.room_for(weight, needs_details).relations.push(relation);
        } else {
            packing.0[0].relations.push(relation);
        }
    }
    let is_wanted = |routine: &&Arc<Routine>| match (table, key) {
        ("pg_proc", Some(Value::Int(wanted))) => *wanted == i64::from(routine.oid),
        ("pg_proc", Some(Value::Text(wanted))) => wanted == routine.name.as_str(),
        _ => true,
    };
    let routines = if is_among(OF_ROUTINES) { listing.routines() } else { &[] };
    for routine in routines.iter().filter(is_wanted) {
        packing.room_for(weight_of_routine(routine), has_outlines).routines.push(routine.clone());
    }
    packing.0
}
