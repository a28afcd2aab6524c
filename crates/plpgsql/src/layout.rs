//! The fields of a row, with all that an assignment to one of them must respect.

use std::sync::Arc;

use baton_catalog::Declared;
use baton_query::{Column, Shape};
use baton_values::{Result, RowType, Type, Value};

/// A record's own shape lacks modifiers and domains, yet `r.balance := 1.005` must round as the
/// column that `r` was read from would.
#[derive(Debug)]
pub(crate) struct Layout {
    pub shape: Shape,
    pub fields: Vec<Declared>,
    /// The composite type that has these fields, or else `record`.
    pub ty: Type,
}

impl Layout {
    pub fn of_columns(columns: &[Column]) -> Arc<Self> {
        let shape = columns.iter().map(|column| (column.name.clone(), column.ty)).collect();
        let fields = columns
            .iter()
            .map(|column| Declared { ty: column.ty, typmod: column.typmod, domain: column.domain })
            .collect();
        Arc::new(Self { shape, fields, ty: Type::Record })
    }

    pub fn of_type(row: &RowType) -> Arc<Self> {
        let fields = (0..row.shape.len()).map(|at| Declared::of_field(row, at)).collect();
        Arc::new(Self { shape: row.shape.clone(), fields, ty: Type::Composite(row.oid) })
    }

    pub fn of_shape(shape: &Shape) -> Arc<Self> {
        let fields = shape.iter().map(|&(_, ty)| ty.into()).collect();
        Arc::new(Self { shape: shape.clone(), fields, ty: Type::Record })
    }

    /// Whether a plan that reads the fields of the one holds for the other.
    pub fn has_fields_of(&self, other: &Self) -> bool {
        self.shape == other.shape
            && self.fields.iter().zip(&other.fields).all(|(a, b)| a.domain == b.domain)
    }

    pub fn position(&self, field: &str) -> Option<usize> {
        self.shape.iter().position(|(name, _)| name == field)
    }

    pub fn nulls(&self) -> Vec<Value> {
        vec![Value::Null; self.fields.len()]
    }

    /// Only such a row can come to hold itself, and so nest without bound in a loop.
    pub fn has_untyped_rows(&self) -> bool {
        self.fields.iter().any(|it| it.ty == Type::Record || Some(it.ty) == Type::Record.array())
    }

    pub fn record(&self, fields: Vec<Value>) -> Result<Value> {
        let record = Value::record(self.shape.clone(), fields);
        if self.has_untyped_rows() { record.checked() } else { Ok(record) }
    }
}
