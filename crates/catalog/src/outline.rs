//! What a list keeps of a definition that it has no room for.
//!
//! Definitions may together be far larger than a node's memory, and every drop needs a list. So lists
//! have a huge definition only in *outline*, and once they have used up their allowance, all but the
//! smallest. An outline has the definition's kind, names, rights, trees and constraints, and a routine's
//! signature. It has no columns, not even those of `RETURNS TABLE`, and no comments, bounds, settings or SQL.

pub(crate) mod quota;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use baton_model::heap;
use baton_values::Oid;

use crate::{
    ColumnDefault, Key, ParameterMode, Relation, Routine, StoredSql, Table, Trigger, stored_sql,
};

/// A record of up to so many bytes is hardly larger than its outline.
const ALWAYS_WHOLE: usize = 512;
const NEVER_WHOLE: usize = 1 << 20;

/// The memory of the whole definitions in all of the process's lists.
static WHOLE_BYTES: AtomicUsize = AtomicUsize::new(0);

/// What is known of the parts that an outline lacks.
pub struct Omitted {
    pub columns: usize,
    /// Those of the constants.
    pub enums: BTreeSet<Oid>,
    /// See [`Listable::uses`].
    uses: Vec<Oid>,
}

/// One version of a definition, which all lists share.
pub(crate) struct Entry<T> {
    pub definition: T,
    /// It is there if the definition is an outline.
    pub omitted: Option<Box<Omitted>>,
    /// Its part of [`WHOLE_BYTES`].
    bytes: usize,
    outline_bytes: OnceLock<usize>,
}

impl<T: Listable> Entry<T> {
    /// For a definition that takes so many bytes as a record, and so many in memory.
    pub fn new(definition: T, stored: usize, bytes: usize) -> Self {
        let has_room = WHOLE_BYTES.load(Relaxed) + bytes <= heap::for_work() / 8;
        if stored <= ALWAYS_WHOLE || stored < NEVER_WHOLE && has_room {
            WHOLE_BYTES.fetch_add(bytes, Relaxed);
            return Self { definition, omitted: None, bytes, outline_bytes: OnceLock::new() };
        }
        baton_host::rare!("catalog: a definition is listed in outline");
        let ((definition, omitted), bytes) = heap::weigh(|| outline_of(&definition));
        Self { definition, omitted: Some(omitted), bytes: 0, outline_bytes: bytes.into() }
    }

    /// Its owner, and its [`outline_bytes`].
    pub fn outline_size(&self) -> (Oid, usize) {
        let bytes = self.outline_bytes.get_or_init(|| outline_bytes(&self.definition));
        (self.definition.owner(), *bytes)
    }

    pub fn uses(&self) -> Vec<Oid> {
        self.omitted.as_ref().map_or_else(|| self.definition.uses(), |it| it.uses.clone())
    }
}

/// It is cut from a copy, whose lists have no spare capacity.
fn outline_of<T: Listable>(whole: &T) -> (T, Box<Omitted>) {
    let uses = Vec::from_iter(BTreeSet::from_iter(whole.uses()));
    let enums = whole.sql().into_iter().flat_map(StoredSql::enums).collect();
    let mut outline = whole.clone();
    let columns = outline.cut_to_outline();
    (outline, Box::new(Omitted { uses, enums, columns }))
}

/// The least memory that a whole definition takes in a list.
pub(crate) fn outline_bytes(whole: &impl Listable) -> usize {
    heap::weigh(|| outline_of(whole)).1
}

impl Omitted {
    pub(crate) fn uses_any(&self, objects: &[Oid]) -> bool {
        objects.iter().any(|it| self.uses.binary_search(it).is_ok())
    }
}

impl<T> Drop for Entry<T> {
    fn drop(&mut self) {
        WHOLE_BYTES.fetch_sub(self.bytes, Relaxed);
    }
}

pub(crate) trait Listable: Clone {
    fn owner(&self) -> Oid;

    fn sql(&self) -> Vec<&StoredSql>;

    /// The objects that it depends on, other than as its schema, its owner, its parent, or by a foreign key.
    fn uses(&self) -> Vec<Oid>;

    /// Returns how many columns it had.
    fn cut_to_outline(&mut self) -> usize;
}

fn named_in(sql: &StoredSql) -> impl Iterator<Item = Oid> {
    let taken_apart = sql.binding.iter().flat_map(|binding| {
        binding.row_types.iter().map(|it| it.oid).chain(binding.expanded_types.iter().copied())
    });
    sql.sources().map(|source| source.oid).chain(sql.objects()).chain(taken_apart)
}

fn erase(sql: &mut StoredSql) {
    *sql = StoredSql { text: String::new(), binding: None };
}

impl Listable for Relation {
    fn owner(&self) -> Oid {
        self.owner
    }

    fn sql(&self) -> Vec<&StoredSql> {
        stored_sql(self)
    }

    fn uses(&self) -> Vec<Oid> {
        let mut objects = Vec::from_iter(self.sql().into_iter().flat_map(named_in));
        for column in self.row_columns().unwrap_or_default() {
            objects.extend(column.declared().object().into_iter().chain(column.ty.relation()));
            if let Some(ColumnDefault::Sequence { sequence, .. }) = column.default {
                objects.push(sequence);
            }
        }
        objects.extend(self.triggers().iter().map(|trigger| trigger.function));
        match self {
            Relation::View(view) => objects.extend(&view.sources),
            Relation::Sequence(sequence) => objects.extend(sequence.owned_by.map(|it| it.0)),
            Relation::Table(_) | Relation::Virtual(_) | Relation::Composite(_) => {}
        }
        objects
    }

    fn cut_to_outline(&mut self) -> usize {
        self.header_mut().comment = None;
        let columns = match self {
            Relation::Table(table) => {
                let table = Arc::make_mut(table);
                cut_parts(table);
                &mut table.columns
            }
            Relation::View(view) => {
                let view = Arc::make_mut(view);
                erase(&mut view.query);
                view.triggers.iter_mut().for_each(cut_trigger);
                &mut view.columns
            }
            Relation::Composite(composite) => &mut Arc::make_mut(composite).columns,
            Relation::Sequence(_) | Relation::Virtual(_) => return 0,
        };
        std::mem::take(columns).len()
    }
}

fn cut_trigger(trigger: &mut Trigger) {
    trigger.condition.iter_mut().for_each(erase);
    (trigger.columns, trigger.arguments, trigger.comment) = Default::default();
}

fn cut_parts(table: &mut Table) {
    table.constraint_comments = Vec::new();
    table.triggers.iter_mut().for_each(cut_trigger);
    for index in &mut table.indexes {
        (index.columns_used, index.comment) = Default::default();
        index.predicate.iter_mut().for_each(erase);
        for part in &mut index.parts {
            if let Key::Expression { sql, .. } = &mut part.key {
                erase(sql);
            }
        }
    }
    for check in &mut table.checks {
        erase(&mut check.expression);
        check.columns_used = Vec::new();
    }
    for policy in &mut table.security.policies {
        policy.using.iter_mut().chain(&mut policy.check).for_each(erase);
        policy.comment = None;
    }
    let partitions = table.partitioning.iter_mut().flat_map(|by| &mut by.partitions);
    for bound in partitions.flat_map(|partition| &mut partition.bound) {
        (bound.values, bound.from, bound.to) = Default::default();
    }
    if let Some(of) = &mut table.partition_of {
        of.bounds = Vec::new();
    }
}

impl Listable for Arc<Routine> {
    fn owner(&self) -> Oid {
        self.owner
    }

    fn sql(&self) -> Vec<&StoredSql> {
        self.parameters.iter().flat_map(|it| &it.default).chain(self.statements()).collect()
    }

    fn uses(&self) -> Vec<Oid> {
        self.objects().chain(self.sql().into_iter().flat_map(named_in)).collect()
    }

    fn cut_to_outline(&mut self) -> usize {
        let Routine { header, parameters, body, standard_body, settings, .. } = Arc::make_mut(self);
        parameters.retain(|it| it.mode != ParameterMode::Table);
        parameters.shrink_to_fit();
        parameters.iter_mut().flat_map(|it| &mut it.default).for_each(erase);
        (header.comment, *body, *standard_body, *settings) = Default::default();
        0
    }
}
