//! The fields of a composite type.

use std::cmp::Ordering;
use std::sync::Arc;

use crate::{
    Cast, CastContext, Context, Oid, Record, Result, SqlError, Text, Type, Typmod, Value,
    apply_typmod, sql_error,
};

/// What a [`Type::Composite`] is made of. Its values are records with this shape.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowType {
    /// The relation's.
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    /// The table that the relation is a partition of.
    pub parent: Option<Oid>,
    /// Dropped columns are left out.
    pub shape: Arc<[(Text, Type)]>,
    /// Pairs up with `shape`.
    pub fields: Vec<RowField>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowField {
    /// Among the relation's columns, dropped ones included. It never changes.
    pub position: usize,
    pub typmod: Typmod,
    /// The domain, or the array of one, that the field was declared with.
    pub domain: Option<Oid>,
    /// Whether it was declared with a collation other than the database's.
    pub is_collated_c: bool,
}

impl RowType {
    /// Fails unless a record with this many fields can be cast to it.
    pub fn require_width(&self, fields: usize) -> Result<()> {
        match fields.cmp(&self.fields.len()) {
            Ordering::Less => Err(self.cannot_cast("Input has too few columns.".into())),
            Ordering::Equal => Ok(()),
            Ordering::Greater => Err(self.cannot_cast("Input has too many columns.".into())),
        }
    }

    pub fn cannot_cast_field(&self, at: usize, from: Type) -> SqlError {
        self.cannot_cast(format!(
            "Cannot cast type {from} to {} in column {}.",
            self.shape[at].1,
            at + 1
        ))
    }

    fn cannot_cast(&self, detail: String) -> SqlError {
        sql_error!(CANNOT_COERCE, "cannot cast type record to {}", self.name).with_detail(detail)
    }

    /// Casts a record whose fields' types were not known before it was computed.
    pub(crate) fn convert(&self, cx: &dyn Context, record: &Record) -> Result<Value> {
        self.require_width(record.fields.len())?;
        let convert = |(at, value): (usize, &Value)| {
            let (from, to, context) =
                (record.shape[at].1, self.shape[at].1, CastContext::Assignment);
            let cast =
                Cast::find(from, to, context).ok_or_else(|| self.cannot_cast_field(at, from))?;
            apply_typmod(cast.apply(cx, value.clone())?, to, self.fields[at].typmod, context)
        };
        let fields = record.fields.iter().enumerate().map(convert).collect::<Result<_>>()?;
        Value::record(self.shape.clone(), fields).checked()
    }

    pub fn of(cx: &dyn Context, relation: Oid) -> Result<Arc<Self>> {
        cx.row_type(relation).ok_or_else(|| Self::missing(relation))
    }

    /// Fails if a record within the value has other fields than its type has now.
    pub fn require_current(cx: &dyn Context, value: &Value, ty: Type) -> Result<()> {
        match (value, ty.element()) {
            (Value::Array(array), Some(element)) if element.is_row() => {
                array.items.iter().try_for_each(|item| Self::require_current(cx, item, element))
            }
            (Value::Record(record), _) => {
                let types = record.shape.iter().map(|it| it.1);
                let now = ty.relation().and_then(|relation| cx.row_type(relation));
                if now.is_some_and(|now| !now.describes(record)) {
                    return Err(Self::outdated());
                }
                record
                    .fields
                    .iter()
                    .zip(types)
                    .try_for_each(|(it, ty)| Self::require_current(cx, it, ty))
            }
            _ => Ok(()),
        }
    }

    /// An alias may have renamed a field. But behind a dropped one, another name may be another field.
    fn describes(&self, record: &Record) -> bool {
        let agrees = |(at, (name, ty)): (usize, &(Text, Type))| {
            *ty == self.shape[at].1 && (*name == self.shape[at].0 || self.fields[at].position == at)
        };
        record.shape.len() == self.shape.len() && record.shape.iter().enumerate().all(agrees)
    }

    pub fn outdated() -> SqlError {
        SqlError::unsupported("using a row that was made before this change of its type")
    }

    pub fn missing(relation: Oid) -> SqlError {
        let oid = Type::Composite(relation).oid();
        sql_error!(UNDEFINED_OBJECT, "type with OID {oid} does not exist")
    }
}

/// A change of a composite type's fields.
pub struct Reshape {
    pub old: Arc<RowType>,
    pub new: Arc<RowType>,
}

impl Reshape {
    /// Gives each record of the type within a value its new fields. Those that were added are NULL.
    /// So are those that have another type now, and the result is false if that has lost a value.
    pub fn apply(&self, value: &mut Value, ty: Type) -> bool {
        let (Self { old, new }, mut is_whole) = (self, true);
        match (value, ty.element()) {
            (Value::Array(array), Some(element)) if element.is_row() => {
                for item in &mut Arc::make_mut(array).items {
                    is_whole &= self.apply(item, element);
                }
            }
            (Value::Record(record), _) if ty != Type::Composite(old.oid) => {
                let record = Arc::make_mut(record);
                for (field, (_, ty)) in record.fields.iter_mut().zip(&*record.shape) {
                    is_whole &= self.apply(field, *ty);
                }
            }
            (Value::Record(record), _) if record.shape == old.shape => {
                let record = Arc::make_mut(record);
                let mut fields = vec![Value::Null; new.fields.len()];
                for (at, field) in new.fields.iter().enumerate() {
                    match old.fields.binary_search_by_key(&field.position, |it| it.position) {
                        Ok(was_at) if old.shape[was_at].1 == new.shape[at].1 => {
                            fields[at] = std::mem::take(&mut record.fields[was_at]);
                        }
                        Ok(was_at) => is_whole &= record.fields[was_at].is_null(),
                        Err(_) => {}
                    }
                }
                (record.fields, record.shape) = (fields, new.shape.clone());
            }
            _ => {}
        }
        is_whole
    }

    pub fn adds_fields(&self) -> bool {
        let is_new =
            |new: &RowField| self.old.fields.iter().all(|old| old.position != new.position);
        self.new.fields.iter().any(is_new)
    }
}
