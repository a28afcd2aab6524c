//! Literals, parameters, array constructors and the names of types.

use baton_syntax::ast;
use baton_values::{
    NO_TYPMOD, Oid, Result, SqlError, Type, Typmod, parse_number_literal, parse_type, sql_error,
};

use super::{Binder, refuse};
use crate::Environment;
use crate::plan::{Expr, Kind, Op};

const MAX_PARAMETERS: usize = u16::MAX as usize;

/// The type and modifier that a type's name stands for.
pub fn resolve_type(env: &dyn Environment, name: &ast::TypeName) -> Result<(Type, Typmod)> {
    resolve_type_or(env, name, None)
}

/// `known` is the enum or its array type that the name stands for, if that needs no looking up.
pub(super) fn resolve_type_or(
    env: &dyn Environment,
    name: &ast::TypeName,
    known: Option<Oid>,
) -> Result<(Type, Typmod)> {
    let built_in = if known.is_some() { None } else { parse_type(&name.element().to_string())? };
    let (ty, typmod) = match (built_in, &name.base) {
        (Some(built_in), _) => built_in,
        (None, ast::BaseType::Keywords(_)) => {
            return Err(SqlError::unsupported(format!("type {name}")));
        }
        (None, ast::BaseType::Named(named, _)) => {
            let found = match known {
                Some(oid) => Type::from_oid(oid),
                None => {
                    let find = |name| env.access().enum_named(named.qualifier(), name);
                    match (find(&named.name)?, named.name.strip_prefix('_')) {
                        (None, Some(element)) => find(element)?.and_then(Type::array),
                        (found, _) => found,
                    }
                }
            };
            let unknown = || sql_error!(UNDEFINED_OBJECT, "type \"{named}\" does not exist");
            let ty = found.ok_or_else(unknown)?;
            if !name.modifiers.is_empty() {
                let message = format_args!("type modifier is not allowed for type \"{named}\"");
                return Err(sql_error!(SYNTAX_ERROR, "{message}"));
            }
            (ty, NO_TYPMOD)
        }
    };
    Ok((if name.is_array { array_of(ty)? } else { ty }, typmod))
}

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
            ast::Literal::String(text, span) => self.quoted(text, *span),
            ast::Literal::Field(name) => Expr::constant(name.clone(), Type::Text),
        })
    }

    pub(super) fn parameter(&mut self, number: usize) -> Result<Expr> {
        let (Some(types), 1..=MAX_PARAMETERS) = (&mut self.parameters, number) else {
            return Err(sql_error!(UNDEFINED_PARAMETER, "there is no parameter ${number}"));
        };
        types.resize(types.len().max(number), Type::Unknown);
        Ok(Expr::new(Kind::Param(number - 1), types[number - 1]))
    }

    pub(super) fn cast_expr(&mut self, expr: &ast::Expr, ty: &ast::TypeName) -> Result<Expr> {
        let target = self.written_type(ty)?;
        let expr = match (expr.unnested(), target.0) {
            (ast::Expr::Array(array), Type::Array(_)) => self.array(array, target.0.element())?,
            _ => self.expr(expr)?,
        };
        self.cast(expr, target)
    }

    /// `ARRAY[...]`, whose elements take the type that it is cast to, if it is.
    pub(super) fn array(&mut self, elements: &[ast::Expr], element: Option<Type>) -> Result<Expr> {
        let is_nested = elements.iter().any(|item| matches!(item, ast::Expr::Array(_)));
        refuse([(is_nested, "an array of more than one dimension")])?;
        let mut items = self.exprs(elements)?;
        let (element, typmod) = match element {
            Some(element) => {
                for item in &mut items {
                    *item = self.cast(item.take(), (element, NO_TYPMOD))?;
                }
                (element, NO_TYPMOD)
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
        Ok(Expr::apply(Op::Array, items, array_of(element)?).with_typmod(typmod))
    }
}
