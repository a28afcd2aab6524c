//! The names of types, and literals that start with one of SQL's keywords for a type.

use baton_values::{Result, Text};

use crate::ast::{BaseType, Expr, Literal, Span, TypeName};
use crate::lexer::Kind;
use crate::parser::Parser;

/// What may follow a type's keywords.
#[derive(Clone, Copy, PartialEq)]
enum Modifiers {
    None,
    One,
    Any,
    /// A precision, and then `WITH TIME ZONE` or `WITHOUT TIME ZONE`.
    Zone,
    Interval,
}

/// Each spelling comes before those that it starts with.
const KEYWORD_TYPES: [(&str, Modifiers); 25] = [
    ("int", Modifiers::None),
    ("integer", Modifiers::None),
    ("bigint", Modifiers::None),
    ("smallint", Modifiers::None),
    ("boolean", Modifiers::None),
    ("real", Modifiers::None),
    ("double precision", Modifiers::None),
    ("numeric", Modifiers::Any),
    ("decimal", Modifiers::Any),
    ("dec", Modifiers::Any),
    ("float", Modifiers::One),
    ("varchar", Modifiers::One),
    ("character varying", Modifiers::One),
    ("character", Modifiers::One),
    ("char varying", Modifiers::One),
    ("char", Modifiers::One),
    ("nchar varying", Modifiers::One),
    ("nchar", Modifiers::One),
    ("timestamp", Modifiers::Zone),
    ("time", Modifiers::Zone),
    ("interval", Modifiers::Interval),
    ("bit varying", Modifiers::Any),
    ("bit", Modifiers::Any),
    ("national character", Modifiers::One),
    ("national char", Modifiers::One),
];

/// Likewise. The last word may take a precision if it is `second`.
const INTERVALS: [&str; 13] = [
    "interval year to month",
    "interval day to hour",
    "interval day to minute",
    "interval day to second",
    "interval hour to minute",
    "interval hour to second",
    "interval minute to second",
    "interval year",
    "interval month",
    "interval day",
    "interval hour",
    "interval minute",
    "interval second",
];

impl Parser<'_> {
    pub(crate) fn type_name(&mut self) -> Result<TypeName> {
        self.refuse(&["SETOF"])?;
        let mut ty = self.scalar_type()?;
        if self.take("ARRAY") {
            ty.is_array = true;
            if self.take("[") {
                self.unsigned()?;
                self.expect("]")?;
            }
            return Ok(ty);
        }
        while self.take("[") {
            if !self.at("]") {
                self.unsigned()?;
            }
            self.expect("]")?;
            ty.is_array = true;
        }
        Ok(ty)
    }

    /// A type without the brackets of an array.
    pub(crate) fn scalar_type(&mut self) -> Result<TypeName> {
        if let Some(mut ty) = self.keyword_type()? {
            self.interval_fields(&mut ty)?;
            return Ok(ty);
        }
        if !self.is_function_name(0) && !self.repair_name() {
            return Err(self.unexpected());
        }
        let (start, mut parts) = (self.place(), vec![self.text()]);
        while self.take(".") {
            parts.push(self.label()?);
        }
        let base = BaseType::Named(self.name_of(&parts)?, self.span_since(start));
        Ok(TypeName { base, modifiers: self.type_modifiers()?, is_array: false })
    }

    /// Empty if no list comes next.
    pub(super) fn type_modifiers(&mut self) -> Result<Vec<i32>> {
        self.optional_list(|this| match this.expression()?.unnested() {
            Expr::Literal(Literal::Number(text) | Literal::String(text, _))
                if let Ok(number) = text.trim().parse() =>
            {
                Ok(number)
            }
            _ => this.unsupported("a type modifier that is not an integer"),
        })
    }

    fn precision(&mut self) -> Result<Vec<i32>> {
        if self.at("(") { Ok(vec![self.in_parens(Self::unsigned)?]) } else { Ok(Vec::new()) }
    }

    /// A type that is spelled with keywords, if one comes next, without an interval's fields.
    fn keyword_type(&mut self) -> Result<Option<TypeName>> {
        let Some(&(mut words, takes)) = KEYWORD_TYPES.iter().find(|ty| self.take(ty.0)) else {
            return Ok(None);
        };
        if words.starts_with("national") {
            words = if self.take("VARYING") { "character varying" } else { "character" };
        }
        let modifiers = match takes {
            Modifiers::None => Vec::new(),
            Modifiers::Any => self.type_modifiers()?,
            Modifiers::One | Modifiers::Zone | Modifiers::Interval => self.precision()?,
        };
        if takes == Modifiers::Zone {
            let zoned = self.choose(&[("WITH TIME ZONE", true), ("WITHOUT TIME ZONE", false)]);
            words = match (words, zoned) {
                (_, None) => words,
                ("time", Some(true)) => "time with time zone",
                ("time", Some(false)) => "time without time zone",
                (_, Some(true)) => "timestamp with time zone",
                (_, Some(false)) => "timestamp without time zone",
            };
        }
        Ok(Some(TypeName { base: BaseType::Keywords(words), modifiers, is_array: false }))
    }

    /// `DAY TO SECOND(3)` and the like, if the type is an interval that can still take them.
    fn interval_fields(&mut self, ty: &mut TypeName) -> Result<()> {
        if ty.base == BaseType::Keywords("interval")
            && ty.modifiers.is_empty()
            && let Some(words) =
                INTERVALS.iter().find(|words| self.take(&words["interval ".len()..]))
        {
            ty.base = BaseType::Keywords(words);
            if words.ends_with("second") {
                ty.modifiers = self.precision()?;
            }
        }
        Ok(())
    }

    /// Whether the word that comes next starts a literal, as opposed to naming a column.
    pub(super) fn at_keyword_literal(&self) -> bool {
        let goes_on = self.peek(1).kind == Kind::String
            || matches!(self.peek(1).bare(), "(" | "varying" | "precision" | "character" | "char")
            || self.is_ahead(1, "WITH TIME")
            || self.is_ahead(1, "WITHOUT TIME");
        goes_on && KEYWORD_TYPES.iter().any(|ty| self.at(ty.0))
    }

    /// The string and the type of `TIMESTAMP '...'`, `INTERVAL '1' DAY` and the like.
    pub(crate) fn keyword_literal(&mut self) -> Result<(Text, Span, TypeName)> {
        let mut ty = self.keyword_type()?.ok_or_else(|| self.unexpected())?;
        let (span, text) = (self.peek(0).span, self.string()?);
        self.interval_fields(&mut ty)?;
        // Here alone, `char` without a length doesn't mean `char(1)`, and likewise for `bit`.
        match ty.base {
            _ if !ty.modifiers.is_empty() => {}
            BaseType::Keywords("character" | "char" | "nchar") => {
                ty.base = BaseType::Keywords("bpchar")
            }
            BaseType::Keywords("bit") => ty.base = BaseType::Keywords("\"bit\""),
            _ => {}
        }
        Ok((text.into(), span, ty))
    }
}
