//! What operators apply to: literals, columns, rows, arrays, subqueries and `CASE`.

use baton_values::{KeywordClass, Result, Text, sql_error};

use crate::ast::{Access, BaseType, Expr, Ident, Literal, Operands, SubqueryKind, TypeName};
use crate::lexer::Kind;
use crate::parser::Parser;

impl Parser<'_> {
    pub(super) fn operand(&mut self) -> Result<Expr> {
        let start = self.place();
        let operand = match self.peek(0).kind {
            Kind::Number => Expr::Literal(Literal::Number(self.text())),
            Kind::String => self.string_literal(),
            Kind::Bits => Expr::Literal(Literal::Bits(self.text())),
            Kind::Parameter => {
                let parameter = self.parameter()?;
                self.with_path(parameter)?
            }
            Kind::Symbol if self.at("(") => self.parenthesized()?,
            Kind::Word(KeywordClass::Unreserved) | Kind::QuotedName
                if !self.at("DOUBLE PRECISION") =>
            {
                self.named()?
            }
            Kind::Word(_) => self.keyword_operand()?,
            _ => return Err(self.unexpected()),
        };
        if self.is_format_1() && matches!(self.peek(0).bare(), "[" | ".") {
            self.enclose(start);
            return self.with_path(operand);
        }
        Ok(operand)
    }

    fn string_literal(&mut self) -> Expr {
        let span = self.peek(0).span;
        Expr::Literal(Literal::String(self.text(), span))
    }

    fn parameter(&mut self) -> Result<Expr> {
        let digits = self.text();
        let missing = |_| sql_error!(UNDEFINED_PARAMETER, "there is no parameter ${digits}");
        digits.parse().map(Expr::Parameter).map_err(missing)
    }

    fn keyword_operand(&mut self) -> Result<Expr> {
        if let Some(call) = self.special_call()? {
            return Ok(call);
        }
        let literal = match self.peek(0).bare() {
            "null" => Literal::Null,
            "true" => Literal::Bool(true),
            "false" => Literal::Bool(false),
            "case" => return self.case(),
            "array" => return self.array(),
            "unique" if !self.is_format_1() => return self.unsupported("the UNIQUE predicate"),
            "grouping" if self.is_ahead(1, "(") => return self.unsupported("GROUPING"),
            "exists" if self.is_ahead(1, "(") => {
                self.skip();
                return Ok(Expr::Subquery(SubqueryKind::Exists, self.query_in_parens()?));
            }
            "row" if self.is_ahead(1, "(") => {
                let (fields, explicit) = self.row()?;
                return self.row_or_overlaps(fields, explicit);
            }
            _ if self.at_keyword_literal() => {
                let (text, span, ty) = self.keyword_literal()?;
                let value = Expr::Literal(Literal::String(text, span));
                return Ok(Expr::Cast(Box::new(value), Box::new(ty)));
            }
            _ => return self.named(),
        };
        self.skip();
        Ok(Expr::Literal(literal))
    }

    /// A column, a call, or a string after the name of its type.
    fn named(&mut self) -> Result<Expr> {
        let is_called = self.is_ahead(1, "(") || self.peek(1).kind == Kind::String;
        let fits = if is_called { self.is_function_name(0) } else { self.is_ident(0) };
        if !fits && !self.repair_name() {
            // A word that could start a call or be a column is not itself the fault.
            if self.is_function_name(0) || self.is_ident(0) {
                self.skip();
            }
            return Err(self.unexpected());
        }
        let start = self.place();
        let mut parts = vec![Ident { span: self.peek(0).span, name: self.text() }];
        while self.take(".") {
            if self.take("*") {
                return Ok(Expr::Star(parts, self.span_since(start)));
            }
            parts.push(Ident { span: self.peek(0).span, name: self.label()? });
        }
        if !self.at("(") && !self.at_string() {
            return self.with_path(Expr::Column(parts));
        }
        let name = self.name_of(&parts.iter().map(|part| &part.name).collect::<Vec<_>>())?;
        let after = self.after_parens(0).unwrap_or(0);
        if self.peek(after).kind != Kind::String {
            let span = parts[0].span.through(parts[parts.len() - 1].span);
            return self.call(name, span, true).map(Expr::Call);
        }
        let base = BaseType::Named(name, self.span_since(start));
        let ty = TypeName { base, modifiers: self.type_modifiers()?, is_array: false };
        Ok(Expr::Cast(Box::new(self.string_literal()), Box::new(ty)))
    }

    fn parenthesized(&mut self) -> Result<Expr> {
        if self.at_query_in_parens() {
            let subquery = Expr::Subquery(SubqueryKind::Scalar, self.query_in_parens()?);
            return self.with_path(subquery);
        }
        match <[Expr; 1]>::try_from(self.list_in_parens(Self::expression)?) {
            Ok([inner]) => self.with_path(Expr::Nested(Box::new(inner))),
            Err(fields) => self.row_or_overlaps(fields, false),
        }
    }

    /// The fields of `ROW(...)` or of `(a, b)`, and whether it is the first.
    fn row(&mut self) -> Result<(Vec<Expr>, bool)> {
        let explicit = self.take("ROW");
        Ok((self.items(Self::expression)?, explicit))
    }

    fn row_or_overlaps(&mut self, mut fields: Vec<Expr>, explicit: bool) -> Result<Expr> {
        if !self.take("OVERLAPS") {
            return Ok(Expr::Row { fields, explicit });
        }
        let width = fields.len();
        fields.extend(self.row()?.0);
        match fields.try_into() {
            Ok(ends) if width == 2 => Ok(Expr::Overlaps(ends)),
            _ => self.malformed("wrong number of parameters in OVERLAPS expression"),
        }
    }

    fn with_path(&mut self, value: Expr) -> Result<Expr> {
        let path = self.path()?;
        Ok(if path.is_empty() { value } else { Expr::Access(Box::new(value), path) })
    }

    /// Any fields and subscripts that come next.
    pub(crate) fn path(&mut self) -> Result<Vec<Access>> {
        let mut path = Vec::new();
        while self.peek(0).kind == Kind::Symbol {
            if self.take(".") {
                if self.take("*") {
                    path.push(Access::AllFields);
                    break;
                }
                let (name, span) = self.with_span(Self::label)?;
                path.push(Access::Field(Ident { name, span }));
            } else if self.take("[") {
                path.push(self.subscript()?);
                self.expect("]")?;
            } else {
                break;
            }
        }
        Ok(path)
    }

    fn subscript(&mut self) -> Result<Access> {
        let mut from = None;
        if !self.take(":") {
            let index = self.expression()?;
            if !self.take(":") {
                return Ok(Access::Index(index));
            }
            from = Some(index);
        }
        Ok(Access::Slice(from, (!self.at("]")).then(|| self.expression()).transpose()?))
    }

    fn case(&mut self) -> Result<Expr> {
        let ((), keyword) = self.with_span(|this| this.expect("CASE"))?;
        let operand = (!self.at("WHEN")).then(|| self.with_span(Self::expression)).transpose()?;
        let (mut branches, mut others) = (Vec::new(), Vec::new());
        while branches.is_empty() || self.at("WHEN") {
            self.expect("WHEN")?;
            let (condition, span) = self.with_span(Self::expression)?;
            self.expect("THEN")?;
            branches.push((condition, self.expression()?));
            others.push(span);
        }
        let otherwise = self.after("ELSE", Self::expression)?.map(Box::new);
        let whole = keyword.through(self.with_span(|this| this.expect("END"))?.1);
        let operand = operand.map(|(it, value)| Box::new((it, Operands { whole, value, others })));
        Ok(Expr::Case { operand, branches, otherwise })
    }

    fn array(&mut self) -> Result<Expr> {
        self.expect("ARRAY")?;
        match self.at("(") {
            true => Ok(Expr::Subquery(SubqueryKind::Array, self.query_in_parens()?)),
            false => self.elements(),
        }
    }

    /// `[a, b]`, or `[[a], [b]]`.
    fn elements(&mut self) -> Result<Expr> {
        self.expect("[")?;
        let elements = match self.peek(0).bare() {
            "]" => Vec::new(),
            "[" => self.list(|this| this.nested(Self::elements))?,
            _ => self.list(Self::expression)?,
        };
        self.expect("]")?;
        Ok(Expr::Array(elements))
    }
}

pub(super) fn number(digits: impl Into<Text>) -> Expr {
    Expr::Literal(Literal::Number(digits.into()))
}
