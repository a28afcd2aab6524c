//! Literals, parameters, casts and array constructors.

use baton_catalog::Declared;
use baton_syntax::ast;
use baton_values::{
    CastContext, NO_TYPMOD, Result, SqlError, Type, parse_number_literal, sql_error,
};

use super::coerce::fit;
use super::{Binder, refuse};
use crate::plan::{Expr, Kind, Op};

const MAX_PARAMETERS: usize = u16::MAX as usize;

pub(super) fn array_of(element: Type) -> Result<Type> {
    match element.array() {
        Some(array) => Ok(array),
        None if element.element().is_some() => {
            Err(SqlError::unsupported("an array of more than one dimension"))
        }
        None => {
            Err(sql_error!(UNDEFINED_OBJECT, "could not find array type for data type {element}"))
        }
    }
}

impl Binder<'_, '_> {
    pub(super) fn literal(&mut self, literal: &ast::Literal) -> Result<Expr> {
        Ok(match literal {
            ast::Literal::Null => Expr::null(Type::Unknown),
            ast::Literal::Bool(value) => Expr::constant(*value, Type::Bool),
            ast::Literal::Number(digits) => {
                let (ty, value) = parse_number_literal(digits)?;
                Expr::constant(value, ty)
            }
            ast::Literal::String(text, span) => match self.quoted(text, *span) {
                // Stored text gives it a type at once, so no conversion will check its fields.
                rows @ Expr { ty, .. } if ty.relation().is_some() => {
                    self.constrain(rows, ty.into())?
                }
                other => other,
            },
            ast::Literal::Bits(digits) => {
                Expr::constant(baton_values::parse_text(self.env, Type::Bit, digits)?, Type::Bit)
            }
            ast::Literal::Field(name) => Expr::constant(name.clone(), Type::Text),
        })
    }

    pub(super) fn parameter(&mut self, number: usize) -> Result<Expr> {
        let (Some(types), 1..=MAX_PARAMETERS) = (&mut self.parameters, number) else {
            return Err(sql_error!(UNDEFINED_PARAMETER, "there is no parameter ${number}"));
        };
        types.resize(types.len().max(number), Type::Unknown);
        let value = Expr::new(Kind::Param(number - 1), types[number - 1]);
        match self.declared_parameters.get(number - 1) {
            Some(&Some(to)) => self.constrain(fit(value, to.typmod, CastContext::Assignment), to),
            _ => Ok(value),
        }
    }

    pub(super) fn cast_expr(&mut self, expr: &ast::Expr, ty: &ast::TypeName) -> Result<Expr> {
        let target = self.written_type(ty)?;
        let expr = match (expr.unnested(), target.ty) {
            (ast::Expr::Array(array), Type::Array(_)) => {
                // These modifiers steer how an item is read, so they can't be applied afterwards.
                let element =
                    target.element(&self.env.access().directory()).map(|it| match it.ty {
                        Type::Bit | Type::Interval => it,
                        _ => it.unmodified(),
                    });
                self.array(array, element)?
            }
            _ => self.expr(expr)?,
        };
        self.cast(expr, target)
    }

    /// `ARRAY[...]`, whose elements take the type that it is cast to, if it is.
    pub(super) fn array(
        &mut self,
        elements: &[ast::Expr],
        element: Option<Declared>,
    ) -> Result<Expr> {
        let is_nested = elements.iter().any(|item| matches!(item, ast::Expr::Array(_)));
        refuse([(is_nested, "an array of more than one dimension")])?;
        let mut items = self.exprs(elements)?;
        let Declared { ty: element, typmod, domain } = match element {
            Some(element) => {
                for item in &mut items {
                    *item = self.cast(item.take(), element)?;
                }
                element.unmodified()
            }
            None if items.is_empty() => {
                return Err(sql_error!(
                    INDETERMINATE_DATATYPE,
                    "cannot determine type of empty array"
                ));
            }
            None => self.unify("ARRAY", items.iter_mut().collect())?,
        };
        let typmod = if element == Type::Record { NO_TYPMOD } else { typmod };
        let (ty, domain) = (array_of(element)?, domain.map(|it| it + 1));
        Ok(Expr::apply(Op::Array, items, ty).declared_as(Declared { ty, typmod, domain }))
    }
}
