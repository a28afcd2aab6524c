//! Literals, parameters, array constructors and the names of types.

use baton_values::{
    NO_TYPMOD, Oid, Result, SqlError, Type, Typmod, parse_number_literal, parse_type, sql_error,
};
use sqlparser::ast::{self, ArrayElemTypeDef, DataType};

use super::{Binder, qualified_name, refuse};
use crate::Environment;
use crate::plan::{Expr, Kind, Op};

const MAX_PARAMETERS: usize = u16::MAX as usize;

/// The type and modifier that a type's name stands for.
pub fn resolve_type(env: &dyn Environment, data_type: &DataType) -> Result<(Type, Typmod)> {
    resolve_type_or(env, data_type, None)
}

/// The name of a type, or of its elements' type, unless that is one of SQL's keywords.
pub(super) fn type_name(data_type: &DataType) -> Option<&ast::ObjectName> {
    use ArrayElemTypeDef::{Qualified, SquareBracket};
    match data_type {
        DataType::Array(SquareBracket(element, _) | Qualified(element, _)) => type_name(element),
        DataType::Custom(object, _) => Some(object),
        _ => None,
    }
}

/// `known` is the enum that the name stands for, if that needs no looking up.
pub(super) fn resolve_type_or(
    env: &dyn Environment,
    data_type: &DataType,
    known: Option<Oid>,
) -> Result<(Type, Typmod)> {
    if let DataType::Array(
        ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::Qualified(element, _),
    ) = data_type
    {
        let (element, typmod) = resolve_type_or(env, element, known)?;
        return Ok((array_of(element)?, typmod));
    }
    if let Some(oid) = known {
        return Ok((Type::Enum(oid), NO_TYPMOD));
    }
    if let Some(built_in) = parse_type(&data_type.to_string())? {
        return Ok(built_in);
    }
    let named = match data_type {
        DataType::Custom(object, modifiers) if modifiers.is_empty() => {
            let (schema, name) = qualified_name(object)?;
            env.access().enum_named(schema.as_deref(), &name)?
        }
        // sqlparser takes other databases' types, such as `string`, for keywords.
        other => env.access().enum_named(None, &other.to_string().to_lowercase())?,
    };
    let unknown = || sql_error!(UNDEFINED_OBJECT, "type \"{data_type}\" does not exist");
    Ok((named.ok_or_else(unknown)?, NO_TYPMOD))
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

pub(super) fn number(text: &str) -> Result<Expr> {
    parse_number_literal(text).map(|(ty, value)| Expr::constant(value, ty))
}

impl Binder<'_, '_> {
    pub(super) fn literal(&mut self, written: &ast::ValueWithSpan) -> Result<Expr> {
        use ast::Value::*;
        match &written.value {
            Number(text, false) => number(text),
            SingleQuotedString(text)
            | EscapedStringLiteral(text)
            | UnicodeStringLiteral(text)
            | DollarQuotedString(ast::DollarQuotedString { value: text, tag: _ }) => {
                baton_values::check_utf8(text.as_bytes())?;
                Ok(self.quoted(text, written))
            }
            NationalStringLiteral(text) => {
                self.coerce(Expr::constant(text.as_str(), Type::Unknown), Type::Bpchar)
            }
            Boolean(value) => Ok(Expr::constant(*value, Type::Bool)),
            Null => Ok(Expr::null(Type::Unknown)),
            Placeholder(text) => self.parameter(text),
            other => Err(SqlError::unsupported(format!("the literal {other}"))),
        }
    }

    fn parameter(&mut self, text: &str) -> Result<Expr> {
        let Some(Ok(number)) = text.strip_prefix('$').map(str::parse::<usize>) else {
            return Err(sql_error!(SYNTAX_ERROR, "syntax error at or near \"{text}\""));
        };
        let (Some(types), 1..=MAX_PARAMETERS) = (&mut self.parameters, number) else {
            return Err(sql_error!(UNDEFINED_PARAMETER, "there is no parameter {text}"));
        };
        types.resize(types.len().max(number), Type::Unknown);
        Ok(Expr::new(Kind::Param(number - 1), types[number - 1]))
    }

    pub(super) fn cast_expr(&mut self, expr: &ast::Expr, data_type: &DataType) -> Result<Expr> {
        let target = self.written_type(data_type)?;
        let mut inner = expr;
        while let ast::Expr::Nested(nested) = inner {
            inner = nested;
        }
        let expr = match (inner, target.0) {
            (ast::Expr::Array(array), Type::Array(_)) => self.array(array, target.0.element())?,
            _ => self.expr(expr)?,
        };
        self.cast(expr, target)
    }

    /// `ARRAY[...]`, whose elements take the type that it is cast to, if it is.
    pub(super) fn array(&mut self, array: &ast::Array, element: Option<Type>) -> Result<Expr> {
        let ast::Array { elem, named } = array;
        let is_nested = elem.iter().any(|item| matches!(item, ast::Expr::Array(_)));
        refuse([(is_nested, "an array of more than one dimension")])?;
        if !named {
            return Err(sql_error!(SYNTAX_ERROR, "syntax error at or near \"[\""));
        }
        let mut items = self.exprs(elem)?;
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

    /// `INTERVAL '1' DAY`.
    pub(super) fn interval(&mut self, interval: &ast::Interval) -> Result<Expr> {
        let ast::Interval {
            value,
            leading_field,
            leading_precision,
            last_field,
            fractional_seconds_precision,
        } = interval;
        let ast::Expr::Value(ast::ValueWithSpan { value: literal, .. }) = &**value else {
            return Err(sql_error!(SYNTAX_ERROR, "INTERVAL must be followed by a string"));
        };
        let Some(text) = literal.clone().into_string() else {
            return Err(sql_error!(SYNTAX_ERROR, "syntax error at or near \"{literal}\""));
        };
        let mut type_name = "interval".to_owned();
        type_name.extend(leading_field.iter().map(|first| format!(" {first}")));
        type_name.extend(last_field.iter().map(|last| format!(" to {last}")));
        let precision = fractional_seconds_precision.or(*leading_precision);
        type_name.extend(precision.map(|digits| format!("({digits})")));
        let target = parse_type(&type_name)?.ok_or_else(|| SqlError::unsupported(&type_name))?;
        self.cast(Expr::constant(text, Type::Unknown), target)
    }
}
