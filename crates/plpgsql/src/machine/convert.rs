//! Converts a value for a variable or a result.
//!
//! PL/pgSQL converts more freely than SQL does. Where there is no assignment cast, a value goes
//! through its text, and a row goes into another field by field, whatever their numbers.

use std::sync::Arc;

use baton_catalog::Declared;
use baton_values::meter::metered;
use baton_values::{
    Cast, CastContext, Context, Oid, Result, SqlError, Text, Type, Value, apply_typmod, parse_text,
    sql_error, to_text,
};

use super::{Machine, Operand};
use crate::layout::Layout;
use crate::{Host, Program};

impl Operand {
    /// Whether [`Operand::into_scalar`] is all that it takes to convert it.
    #[inline]
    pub fn converts_at_once(&self, to: Declared) -> bool {
        to.domain.is_none()
            && to.ty != Type::Record
            && (self.ty == to.ty
                || !(to.ty.relation().is_some()
                    || self.ty.names_listed_objects()
                    || to.ty.names_listed_objects()))
    }

    #[inline]
    pub fn into_scalar(self, context: &dyn Context, to: Declared) -> Result<Value> {
        if self.ty == to.ty && to.typmod < 0 || self.value.is_null() {
            return Ok(self.value);
        }
        self.cast(context, to)
    }

    fn cast(self, context: &dyn Context, to: Declared) -> Result<Value> {
        metered(|| {
            let value = match Cast::find(self.ty, to.ty, CastContext::Assignment) {
                Some(cast) => cast.apply(context, self.value)?,
                None => parse_text(context, to.ty, &to_text(context, self.ty, &self.value))?,
            };
            apply_typmod(value, to.ty, to.typmod, CastContext::Assignment)
        })
    }
}

pub(super) fn not_composite() -> SqlError {
    sql_error!(DATATYPE_MISMATCH, "cannot assign non-composite value to a record variable")
}

impl<H: Host> Machine<H> {
    pub(super) async fn convert(&mut self, host: &H, from: Operand, to: Declared) -> Result<Value> {
        match from.converts_at_once(to) {
            true => from.into_scalar(host.env(), to),
            false => Box::pin(self.convert_slowly(host, from, to)).await,
        }
    }

    async fn convert_slowly(&mut self, host: &H, from: Operand, to: Declared) -> Result<Value> {
        if from.ty.names_listed_objects() || to.ty.names_listed_objects() {
            host.env().load_relation_names().await?;
        }
        let value = match (from.value, to.ty) {
            (value @ (Value::Record(_) | Value::Null), Type::Record) => value,
            (_, Type::Record) => return Err(not_composite()),
            (Value::Record(record), Type::Composite(oid)) if from.ty != to.ty => {
                let (layout, record) =
                    (self.row_type(host, oid).await?, Arc::unwrap_or_clone(record));
                self.convert_row(host, &record.shape, record.fields, &layout).await?
            }
            (value, _) => Operand { value, ..from }.into_scalar(host.env(), to)?,
        };
        // Only a record has been converted field by field.
        if to.domain.is_some() || to.ty.relation().is_some() && !from.ty.is_row() {
            host.check_domain(&value, to).await?;
        }
        Ok(value)
    }

    /// Fields that are missing become NULL, and spare ones are dropped.
    pub(super) async fn convert_row(
        &mut self,
        host: &H,
        shape: &[(Text, Type)],
        mut fields: Vec<Value>,
        to: &Layout,
    ) -> Result<Value> {
        fields.resize(to.fields.len(), Value::Null);
        for (at, (field, &wanted)) in fields.iter_mut().zip(&to.fields).enumerate() {
            let (value, ty) = (std::mem::take(field), shape.get(at).map_or(wanted.ty, |it| it.1));
            *field = self.convert(host, Operand { value, ty }, wanted).await?;
        }
        to.record(fields)
    }

    pub(super) async fn row_type(&mut self, host: &H, oid: Oid) -> Result<Arc<Layout>> {
        if let Some((_, layout)) = self.row_types.iter().find(|(known, _)| *known == oid) {
            return Ok(layout.clone());
        }
        let layout = Layout::of_type(&*Box::pin(host.env().access().row_type(oid)).await?);
        self.row_types.push((oid, layout.clone()));
        Ok(layout)
    }

    /// Gives each row in a variable the fields that its type has now. A body may alter a table whose
    /// rows it holds, and its plans find fields by their positions.
    pub(super) async fn refit_rows(&mut self, host: &H, program: &Program) -> Result<()> {
        for (slot, variable) in program.variables.iter().enumerate() {
            self.values[slot] = self.refit(host, self.values[slot].clone(), variable.ty.ty).await?;
        }
        Ok(())
    }

    async fn refit(&mut self, host: &H, mut value: Value, ty: Type) -> Result<Value> {
        match &mut value {
            Value::Array(array) if let Some(element) = ty.element().filter(|it| it.is_row()) => {
                for item in &mut Arc::make_mut(array).items {
                    *item = Box::pin(self.refit(host, std::mem::take(item), element)).await?;
                    host.pace().await?;
                }
            }
            Value::Record(record) => {
                let record = Arc::make_mut(record);
                for (field, (_, ty)) in record.fields.iter_mut().zip(&*record.shape) {
                    *field = Box::pin(self.refit(host, std::mem::take(field), *ty)).await?;
                }
                let Type::Composite(oid) = ty else { return Ok(value) };
                // A row of a table that has been dropped can't be used, but may still be held.
                let now = match self.row_type(host, oid).await {
                    Ok(now) if now.shape != record.shape => now,
                    Err(error) if error.is_trouble_of_cluster() => return Err(error),
                    _ => return Ok(value),
                };
                let (mut shape, mut fields) = (now.shape.to_vec(), now.nulls());
                for (at, old) in old_positions(&record.shape, &now.shape) {
                    (shape[at].1, fields[at]) = (record.shape[old].1, record.fields[old].clone());
                }
                return self.convert_row(host, &shape, fields, &now).await;
            }
            _ => {}
        }
        Ok(value)
    }
}

/// Pairs the position of each field that is not new with the one that it had. A statement that
/// renames a column changes nothing else.
fn old_positions(old: &[(Text, Type)], new: &[(Text, Type)]) -> Vec<(usize, usize)> {
    let is_rename = old.iter().map(|it| it.1).eq(new.iter().map(|it| it.1))
        && old.iter().zip(new).filter(|(old, new)| old != new).count() == 1;
    let before = |at: usize| match is_rename {
        true => Some(at),
        false => old.iter().position(|(name, _)| *name == new[at].0),
    };
    (0..new.len()).filter_map(|at| Some((at, before(at)?))).collect()
}
