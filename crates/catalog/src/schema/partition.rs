//! How a table's rows are divided among its partitions.
//!
//! A partition is a table like any other, and its parent's trees stay empty. Invariant: both have the
//! same columns at the same positions, so a row or a bound expression of one serves for the other.

use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;

use baton_model::Timestamp;
use baton_values::{Context, Oid, Type, Value, quote_ident};

use super::{Table, spell_constant};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    Range,
    List,
}

/// The parent's side. Only a concurrent `DETACH` changes it without the strongest lock.
#[derive(Clone, Debug, PartialEq)]
pub struct Partitioning {
    pub strategy: Strategy,
    pub column: usize,
    /// In the order of their bounds, with the default one last.
    pub partitions: Vec<Partition>,
    pub leaving: Option<Leaving>,
}

/// The partition whose concurrent `DETACH` has begun. Until that ends it stays on the list, so its bound
/// stays taken, but [newer queries](crate::Access::with_visible_partitions) pass it over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leaving {
    pub table: Oid,
    /// When that was committed. It is filled in as the definition is loaded, and later ones keep it.
    pub since: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Partition {
    pub table: Oid,
    /// `None` for the default partition.
    pub bound: Option<PartitionBound>,
}

/// A list of values, or else a range, which never holds NULL.
#[derive(Clone, Debug, PartialEq)]
pub struct PartitionBound {
    pub values: Vec<Value>,
    /// The first value in the range. `None` is `MINVALUE`.
    pub from: Option<Value>,
    /// The first value beyond it. `None` is `MAXVALUE`.
    pub to: Option<Value>,
}

/// The partition's side, which lets it be written without a lock on its parent.
#[derive(Clone, Debug, PartialEq)]
pub struct PartitionOf {
    pub parent: Oid,
    pub column: usize,
    pub is_default: bool,
    /// Its own one, or for the default partition those of all the others.
    pub bounds: Vec<PartitionBound>,
    pub inherited: Vec<Inherited>,
}

/// An index, a check, a foreign key or a trigger that stands for one of the parent's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inherited {
    pub own: Oid,
    pub origin: Oid,
}

impl PartitionBound {
    pub fn contains(&self, value: &Value) -> bool {
        match value {
            Value::Null => self.counted_values().any(Value::is_null),
            _ => self.meets(Included(value), Included(value)),
        }
    }

    /// A list may be so long that a search of it should end the turn.
    fn counted_values(&self) -> impl Iterator<Item = &Value> {
        baton_values::meter::spend(self.values.len());
        self.values.iter()
    }

    /// Whether it may hold a value within these limits, other than NULL.
    pub fn meets(&self, low: Bound<&Value>, high: Bound<&Value>) -> bool {
        if !self.values.is_empty() {
            return self.counted_values().any(|it| !it.is_null() && (low, high).contains(it));
        }
        let ends_later = match (low, &self.to) {
            (Included(low) | Excluded(low), Some(to)) => low < to,
            _ => true,
        };
        ends_later && self.from.as_ref().is_none_or(|from| (Unbounded, high).contains(from))
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let Self { values, from, to } = other;
        match values.is_empty() {
            true => self.meets(
                from.as_ref().map_or(Unbounded, Included),
                to.as_ref().map_or(Unbounded, Excluded),
            ),
            false if self.values.is_empty() => values.iter().any(|value| self.contains(value)),
            false => {
                let own = std::collections::BTreeSet::from_iter(&self.values);
                values.iter().any(|value| own.contains(value))
            }
        }
    }
}

impl Partitioning {
    /// The position of the partition for a row with this key.
    pub fn route(&self, key: &Value) -> Option<usize> {
        self.partitions.iter().position(|it| it.bound.as_ref().is_none_or(|it| it.contains(key)))
    }

    pub fn add(&mut self, partition: Partition) {
        let least = |it: &PartitionBound| it.values.iter().min().or(it.from.as_ref()).cloned();
        self.partitions.push(partition);
        self.partitions.sort_by_cached_key(|it| (it.bound.is_none(), it.bound.as_ref().map(least)));
    }

    pub fn is_leaving(&self, partition: Oid) -> bool {
        self.leaving.is_some_and(|it| it.table == partition)
    }

    pub fn remove(&mut self, partition: Oid) {
        self.partitions.retain(|it| it.table != partition);
        self.leaving.take_if(|it| it.table == partition);
    }

    pub fn default_partition(&self) -> Option<Oid> {
        self.partitions.last().filter(|it| it.bound.is_none()).map(|it| it.table)
    }

    pub fn bounds(&self) -> Vec<PartitionBound> {
        self.partitions.iter().filter_map(|it| it.bound.clone()).collect()
    }
}

impl Table {
    pub fn partitions(&self) -> impl Iterator<Item = Oid> {
        self.partitioning.iter().flat_map(|it| &it.partitions).map(|it| it.table)
    }

    /// Those that all changes of its definition reach. One that is being detached keeps its columns and
    /// inherits nothing new, but what it has inherited still ends with its origin.
    pub fn staying_partitions(&self) -> impl Iterator<Item = Oid> {
        self.partitions().filter(|oid| self.partitioning.iter().all(|by| !by.is_leaving(*oid)))
    }

    pub fn with_partitions(&self) -> impl Iterator<Item = Oid> {
        std::iter::once(self.oid).chain(self.partitions())
    }

    /// Whether a row of one serves for the other.
    pub fn has_shape_of(&self, other: &Table) -> bool {
        let [own, other] = [self, other].map(|it| it.columns.iter().map(|it| (it.dropped, it.ty)));
        own.eq(other)
    }

    /// It stays true until a concurrent `DETACH` has been finished.
    pub fn is_partition_of(&self, parent: Oid) -> bool {
        self.partition_of.as_ref().is_some_and(|of| of.parent == parent)
    }

    /// False if it is a partition, and the row belongs in another.
    pub fn admits(&self, row: &[Value]) -> bool {
        self.partition_of.as_ref().is_none_or(|of| {
            of.bounds.iter().any(|bound| bound.contains(&row[of.column])) != of.is_default
        })
    }

    /// The parent's object that one of this partition's stands for.
    pub fn origin_of(&self, own: Oid) -> Option<Oid> {
        self.partition_of.as_ref()?.inherited.iter().find(|it| it.own == own).map(|it| it.origin)
    }

    /// What a partition must have a copy of.
    pub fn heritage(&self) -> Vec<Oid> {
        let indexes = self.indexes.iter().map(|it| it.oid);
        let triggers = self.triggers.iter().filter(|it| it.for_each_row).map(|it| it.oid);
        let keys = self.foreign_keys.iter().map(|it| it.oid);
        indexes.chain(self.checks.iter().map(|it| it.oid)).chain(keys).chain(triggers).collect()
    }

    /// The position of the index that stands for one of the parent's.
    pub fn index_for(&self, origin: Oid) -> Option<usize> {
        self.indexes.iter().position(|index| self.origin_of(index.oid) == Some(origin))
    }

    /// A condition that holds for just the rows which a partition admits.
    pub fn bound_condition(&self, context: &dyn Context) -> Option<String> {
        let of = self.partition_of.as_ref().filter(|of| !of.bounds.is_empty())?;
        let column = &self.columns[of.column];
        let each =
            of.bounds.iter().map(|it| it.condition(context, &quote_ident(&column.name), column.ty));
        let any = joined(each, " OR ");
        Some(if of.is_default { format!("(NOT {any})") } else { any })
    }
}

impl PartitionBound {
    fn condition(&self, context: &dyn Context, key: &str, ty: Type) -> String {
        let test = |how, value: &Value| match value {
            Value::Null => format!("({key} IS NULL)"),
            _ => format!("({key} {how} {})", spell_constant(context, ty, value, false)),
        };
        let mut tests =
            Vec::from_iter((!self.contains(&Value::Null)).then(|| format!("({key} IS NOT NULL)")));
        tests.extend(self.from.iter().map(|from| test(">=", from)));
        tests.extend(self.to.iter().map(|to| test("<", to)));
        if !self.values.is_empty() {
            tests.push(joined(self.values.iter().map(|value| test("=", value)), " OR "));
        }
        joined(tests.into_iter(), " AND ")
    }
}

fn joined(tests: impl Iterator<Item = String>, word: &str) -> String {
    match &Vec::from_iter(tests)[..] {
        [only] => only.clone(),
        all => format!("({})", all.join(word)),
    }
}
