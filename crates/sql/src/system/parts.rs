//! Makes a system table's rows in parts, so that they need few whole definitions at a time.

use std::sync::Arc;

use baton_catalog::{Relation, Routine};
use baton_values::{Oid, Value};

use super::Listing;

/// There may be millions of columns, so those of only so many relations make one part.
const RELATIONS_PER_PART: usize = 16;

/// The objects whose rows are made together.
#[derive(Default)]
pub(super) struct Part {
    pub relations: Vec<Relation>,
    pub routines: Vec<Arc<Routine>>,
    /// The first part also has the rows that are of no relation or routine. Outlines are enough for it.
    pub is_first: bool,
}

impl Part {
    /// The definitions that it needs whole.
    pub fn needs(&self) -> impl Iterator<Item = Oid> {
        let routines = self.routines.iter().map(|it| it.oid);
        self.relations.iter().map(|it| it.oid).chain(routines).filter(|_| !self.is_first)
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

pub(super) fn of(table: &str, listing: &Listing, key: Option<&Value>) -> Vec<Part> {
    let is_wanted = |routine: &&Arc<Routine>| match (table, key) {
        ("pg_proc", Some(Value::Int(wanted))) => *wanted == i64::from(routine.oid),
        ("pg_proc", Some(Value::Text(wanted))) => wanted == routine.name.as_str(),
        _ => true,
    };
    let mut routines = match table {
        "pg_proc" | "pg_depend" | "pg_description" | "routines" | "parameters"
        | "routine_privileges" => listing.routines().iter().filter(is_wanted).cloned().collect(),
        _ => Vec::new(),
    };
    let mut relations =
        key.map_or_else(|| listing.relations().to_vec(), |key| listing.with_key(key));
    let mut later = Vec::new();
    if listing.has_outlines() {
        let detailed = relations.extract_if(.., |it| shows_details(table, it));
        later.extend(detailed.map(|it| Part { relations: vec![it], ..Part::default() }));
        later.extend(routines.drain(..).map(|it| Part { routines: vec![it], ..Part::default() }));
    } else if matches!(
        table,
        "pg_attribute" | "columns" | "column_privileges" | "role_column_grants"
    ) {
        let rest = relations.split_off(relations.len().min(RELATIONS_PER_PART));
        let chunks = rest.chunks(RELATIONS_PER_PART);
        later.extend(chunks.map(|it| Part { relations: it.to_vec(), ..Part::default() }));
    }
    std::iter::once(Part { relations, routines, is_first: true }).chain(later).collect()
}
