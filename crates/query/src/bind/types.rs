//! The names of types, and values of composite types.

use std::sync::Arc;

use baton_catalog::Declared;
use baton_syntax::{Name, ast};
use baton_values::{
    CastContext, Oid, Result, RowType, SqlError, Text, Type, parse_type, sql_error,
};

use super::literal::array_of;
use super::{Binder, Lookups, Output, run};
use crate::Environment;
use crate::plan::{Expr, Kind, Op};

pub async fn resolve_type(env: &dyn Environment, name: &ast::TypeName) -> Result<Declared> {
    run(Lookups::new(env), |binder| binder.written_type(name)).await
}

fn declared_array(element: Declared) -> Result<Declared> {
    Ok(Declared { ty: array_of(element.ty)?, domain: element.domain.map(|oid| oid + 1), ..element })
}

impl Binder<'_, '_> {
    /// `known` is the OID that the name stands for, if that needs no looking up.
    pub(super) fn resolve_type(
        &mut self,
        name: &ast::TypeName,
        known: Option<Oid>,
    ) -> Result<Declared> {
        let built_in =
            if known.is_some() { Ok(None) } else { parse_type(&name.element().to_string()) };
        let element = match (built_in?, &name.base) {
            (Some(built_in), _) => built_in.into(),
            (None, ast::BaseType::Keywords(_)) => {
                return Err(SqlError::unsupported(format!("type {name}")));
            }
            (None, ast::BaseType::Named(named, _)) => {
                let found = match known {
                    Some(oid) => self.env.access().directory().declared(oid),
                    None => self.users_type(named)?,
                };
                let found = found.ok_or_else(|| {
                    sql_error!(UNDEFINED_OBJECT, "type \"{named}\" does not exist")
                })?;
                if !name.modifiers.is_empty() {
                    let message = format_args!("type modifier is not allowed for type \"{named}\"");
                    return Err(sql_error!(SYNTAX_ERROR, "{message}"));
                }
                self.look_up_rows_of(found.ty).map(|()| found)?
            }
        };
        if name.is_array { declared_array(element) } else { Ok(element) }
    }

    fn users_type(&mut self, name: &Name) -> Result<Option<Declared>> {
        let mut find = |own: &str| self.type_named(Name { name: own.to_owned(), ..name.clone() });
        if let Some(found) = find(&name.name)? {
            return Ok(Some(found));
        }
        match baton_catalog::element_name(&name.name, |own| find(own).map(|it| it.is_some()))? {
            Some(element) => find(element)?.map(declared_array).transpose(),
            None => Ok(None),
        }
    }

    pub(super) fn row_type(&mut self, relation: Oid) -> Result<Arc<RowType>> {
        self.find_row_type(relation)?.ok_or_else(|| RowType::missing(relation))
    }

    pub(super) fn has_function_of_a_row(&mut self, name: &str) -> Result<bool> {
        let overloads = self.routines_named(&Name::unqualified(name))?;
        Ok(overloads.iter().any(|it| it.inputs().next().is_some_and(|first| first.ty.ty.is_row())))
    }

    /// Lets the plan read and print values of this type, if it is a composite or the array of one.
    pub(super) fn look_up_rows_of(&mut self, ty: Type) -> Result<()> {
        ty.relation().map_or(Ok(()), |relation| self.row_type(relation).map(drop))
    }

    /// The fields of a composite, or of a record whose shape is known.
    pub(super) fn fields(&mut self, record: &Expr) -> Result<Vec<Output>> {
        let row = match record.ty {
            Type::Composite(relation) => Some(self.row_type(relation)?),
            Type::Record => None,
            other => return Err(sql_error!(WRONG_OBJECT_TYPE, "type {other} is not composite")),
        };
        row.iter().for_each(|row| self.note_row_type(row));
        let shape = row.as_ref().map(|row| row.shape.clone()).or_else(|| self.shape_of(record));
        let shape =
            shape.ok_or_else(|| SqlError::unsupported("taking apart a record of unknown shape"))?;
        let field = |(at, (name, ty)): (usize, &(Text, Type))| {
            let declared = match &row {
                Some(row) => Declared::of_field(row, at),
                None => self.declared_fields(record)[at],
            };
            let mut expr = match &record.kind {
                Kind::Apply(Op::WholeRow(_), columns) => columns[at].clone(),
                _ => Expr::apply(Op::Field(at), vec![record.clone()], *ty).declared_as(declared),
            };
            expr.collation.is_c |= row.as_ref().is_some_and(|row| row.fields[at].is_collated_c);
            Output { name: name.clone(), expr, origin: None }
        };
        Ok(shape.iter().enumerate().map(field).collect())
    }

    /// Makes a value of a composite type from the items of a row constructor.
    pub(super) fn composite(
        &mut self,
        items: Vec<Expr>,
        relation: Oid,
        context: CastContext,
    ) -> Result<Expr> {
        let (row, mut fields) = (self.row_type(relation)?, Vec::new());
        row.require_width(items.len())?;
        for (at, item) in items.into_iter().enumerate() {
            let from = item.ty;
            let field =
                self.nested(|it| it.convert(item, Declared::of_field(&row, at), context))?;
            fields.push(field.ok_or_else(|| row.cannot_cast_field(at, from))?);
        }
        Ok(Expr::apply(Op::WholeRow(row.shape.clone()), fields, Type::Composite(relation)))
    }
}
