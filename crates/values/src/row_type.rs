//! The fields of a composite type.

use std::sync::Arc;

use crate::{Context, Oid, Result, Text, Type, Typmod, sql_error};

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
    pub fn of(cx: &dyn Context, relation: Oid) -> Result<Arc<Self>> {
        let oid = Type::Composite(relation).oid();
        cx.row_type(relation)
            .ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "type with OID {oid} does not exist"))
    }
}
