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

    pub fn missing(relation: Oid) -> SqlError {
        let oid = Type::Composite(relation).oid();
        sql_error!(UNDEFINED_OBJECT, "type with OID {oid} does not exist")
    }
}
