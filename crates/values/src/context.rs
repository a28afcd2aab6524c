//! What values need from the session: its time zone, its clocks, randomness and catalog names.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use baton_model::HashSet;

use baton_model::{Level, Levels};

use crate::{IntervalStyle, Oid, Result, RowType, Text, TimeZone, Type, Value, sql_error};

/// The session, as functions and codecs see it. Times are [`crate::Value::Timestamp`] numbers.
pub trait Context {
    fn time_zone(&self) -> TimeZone;
    /// `now()`.
    fn transaction_time(&self) -> i64;
    fn statement_time(&self) -> i64;
    /// `clock_timestamp()`.
    fn clock_time(&self) -> i64;
    fn random_u64(&self) -> u64;

    fn interval_style(&self) -> IntervalStyle {
        IntervalStyle::default()
    }

    /// Stored values are known to be right by the results of this level.
    fn checked_level(&self) -> Level {
        Levels::SUPPORTED.newest
    }

    /// It has been given a result that may differ from the one before `level`: see [`crate::revised`].
    fn note_revised(&self, _level: Level) {}

    fn enum_type(&self, _oid: Oid) -> Option<Arc<EnumType>> {
        None
    }

    /// The row type of a relation that the running statement has looked up.
    fn row_type(&self, _relation: Oid) -> Option<Arc<RowType>> {
        None
    }

    /// Says that a value's label was needed and is gone, as no lock keeps an enum from being dropped
    /// under a statement or a cursor. Whatever is computed from it must not be used.
    fn note_missing_label(&self, _enum: Oid) {}

    /// Whether the label at this position was added by the transaction that is running.
    fn is_label_uncommitted(&self, _oid: Oid, _position: i64) -> bool {
        false
    }

    /// How an OID alias such as `regclass` prints, if its object exists. Built-in types are not
    /// asked about.
    fn object_name(&self, _alias: Type, _oid: Oid) -> Option<String> {
        None
    }

    /// A partitioned table and then its partitions, if the relation is one of them.
    fn partition_family(&self, _relation: Oid) -> Vec<Oid> {
        Vec::new()
    }

    /// What there is to tell of the running event trigger's event, unless that is not the named one.
    fn report_of(&self, _event: &str) -> Option<Vec<Vec<Value>>> {
        None
    }

    /// How a call of a user's function must spell its name.
    fn function_name(&self, _oid: Oid) -> Option<String> {
        None
    }

    /// Reads an OID alias from a name, which may be quoted or qualified. Numbers and built-in
    /// types are not asked about.
    fn object_oid(&self, _alias: Type, name: &str) -> Result<Oid> {
        Err(sql_error!(UNDEFINED_OBJECT, "object \"{name}\" does not exist"))
    }
}

/// A context outside any session: UTC, no catalog, and clocks that stand at 2000-01-01.
/// It suits whatever is immutable.
#[derive(Clone, Copy, Debug, Default)]
pub struct NoSession;

impl Context for NoSession {
    fn time_zone(&self) -> TimeZone {
        TimeZone::default()
    }

    fn transaction_time(&self) -> i64 {
        0
    }

    fn statement_time(&self) -> i64 {
        0
    }

    fn clock_time(&self) -> i64 {
        0
    }

    fn random_u64(&self) -> u64 {
        0
    }
}

/// The value of a label. One that a rollback to a savepoint could take back is refused, since a
/// later label could get its position.
pub(crate) fn enum_value(cx: &dyn Context, oid: Oid, position: i64) -> Result<Value> {
    if cx.is_label_uncommitted(oid, position) {
        let error =
            sql_error!(UNSAFE_NEW_ENUM_VALUE_USAGE, "unsafe use of a new value of an enum type");
        return Err(error.with_hint("New enum values must be committed before they can be used."));
    }
    Ok(Value::Enum(position))
}

/// An enum's labels. A value is its label's position, which never changes, so rows and keys
/// need no catalog. Positions leave gaps for labels that are added in between.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnumType {
    pub name: String,
    /// In rising order of position.
    pub labels: Vec<(i64, Text)>,
}

impl EnumType {
    const GAP: i64 = 1 << 40;

    pub fn new(name: String, labels: &[String]) -> Result<Self> {
        let (mut new, mut seen) = (Self { name, labels: Vec::new() }, HashSet::default());
        for (index, label) in labels.iter().enumerate() {
            new.place(index, label, !seen.insert(label))?;
        }
        Ok(new)
    }

    /// Adds `label` so that it becomes `labels[index]`.
    pub fn insert(&mut self, index: usize, label: &str) -> Result<()> {
        self.place(index, label, self.position(label).is_some())
    }

    fn place(&mut self, index: usize, label: &str, is_taken: bool) -> Result<()> {
        if is_taken {
            return Err(sql_error!(DUPLICATE_OBJECT, "enum label \"{label}\" already exists"));
        }
        if label.len() > 63 {
            return Err(sql_error!(INVALID_NAME, "invalid enum label \"{label}\""));
        }
        let before = index.checked_sub(1).map(|index| self.labels[index].0);
        let position = match (before, self.labels.get(index).map(|label| label.0)) {
            (None, None) => Some(0),
            (Some(before), None) => before.checked_add(Self::GAP),
            (None, Some(after)) => after.checked_sub(Self::GAP),
            (Some(before), Some(after)) => (after - before > 1).then(|| before.midpoint(after)),
        };
        let position = position.ok_or_else(|| {
            sql_error!(PROGRAM_LIMIT_EXCEEDED, "no room for enum label \"{label}\" at this place")
        })?;
        self.labels.insert(index, (position, label.into()));
        Ok(())
    }

    pub fn position(&self, label: &str) -> Option<i64> {
        crate::meter::spend(self.labels.len() / 2);
        self.labels.iter().find(|entry| entry.1 == label).map(|entry| entry.0)
    }

    pub fn label(&self, position: i64) -> Option<&Text> {
        let index = self.labels.binary_search_by_key(&position, |entry| entry.0).ok()?;
        Some(&self.labels[index].1)
    }
}
