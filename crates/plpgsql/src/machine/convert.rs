//! Converts a value for a variable or a result.
//!
//! PL/pgSQL converts more freely than SQL does. Where there is no assignment cast, a value goes
//! through its text, and a row goes into another field by field, whatever their numbers.

use std::sync::Arc;

use baton_catalog::{Access, Declared};
use baton_values::meter::metered;
use baton_values::{
    Cast, CastContext, Context, Oid, Result, SqlError, Text, Type, Value, apply_typmod, parse_text,
    sql_error, to_text,
};

use super::{Machine, Operand};
use crate::Host;
use crate::layout::Layout;

impl Operand {
    #[inline]
    pub fn new(value: Value, ty: impl Into<Declared>) -> Self {
        let Declared { ty, domain, .. } = ty.into();
        Self { value, ty, domain }
    }

    /// Whether [`Operand::into_scalar`] is all that it takes to convert it.
    #[inline]
    pub fn converts_at_once(&self, to: Declared) -> bool {
        to.domain.is_none()
            && to.ty != Type::Record
            && (self.ty == to.ty
                || !(to.ty.relation().is_some()
                    || self.ty == Type::Unknown && to.ty == Type::Interval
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

/// A record's value doesn't tell the domains of its fields.
pub(super) fn bare_types(shape: &[(Text, Type)]) -> impl Iterator<Item = Declared> {
    shape.iter().map(|&(_, ty)| ty.into())
}

/// As in SQL, and also for anonymous rows that are not taken apart.
fn goes_as_input(access: &Access, from: Type, to: Declared) -> bool {
    to.takes_as_input(from, &access.directory())
        || from.element().unwrap_or(from) == Type::Record && from != to.ty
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
        // An outer join's NULL, or a value older than a NOT VALID check, stays one of its domain.
        if to.domain.is_some() && from.domain == to.domain {
            return Ok(from.value);
        }
        let env = host.env();
        if from.ty.names_listed_objects() || to.ty.names_listed_objects() {
            env.load_relation_names().await?;
        }
        let value = match (from.value, to.ty) {
            (value @ (Value::Record(_) | Value::Null), Type::Record) => value,
            (_, Type::Record) => return Err(not_composite()),
            (Value::Record(record), Type::Composite(oid)) if from.ty != to.ty => {
                let (layout, record) =
                    (self.row_type(host, oid).await?, Arc::unwrap_or_clone(record));
                self.convert_row(host, bare_types(&record.shape), record.fields, &layout).await?
            }
            (value, _) if !value.is_null() && goes_as_input(env.access(), from.ty, to) => {
                let now = metered(|| to.read(env, &to_text(env, from.ty, &value)))?;
                baton_values::revised(env, baton_model::Level::THIRD, now.clone(), || {
                    match from.ty {
                        Type::Unknown => Ok(now),
                        _ => Operand { value, ..from }.into_scalar(env, to),
                    }
                })?
            }
            (value, _) => Operand { value, ..from }.into_scalar(env, to)?,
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
        mut types: impl Iterator<Item = Declared>,
        mut fields: Vec<Value>,
        to: &Layout,
    ) -> Result<Value> {
        fields.resize(to.fields.len(), Value::Null);
        for (field, &wanted) in fields.iter_mut().zip(&to.fields) {
            let (value, ty) = (std::mem::take(field), types.next().unwrap_or(wanted.ty.into()));
            *field = self.convert(host, Operand::new(value, ty), wanted).await?;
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
}
