//! Function calls, and the functions that have a syntax of their own.

use baton_values::Result;

use super::operand::number;
use crate::Name;
use crate::ast::{BaseType, Call, CallForm, Expr, Literal, Span, TypeName};
use crate::lexer::Kind;
use crate::parser::Parser;

fn built_in(name: &str, form: CallForm, args: Vec<Expr>) -> Expr {
    Expr::Call(Box::new(Call::new(Name::unqualified(name), form, args)))
}

fn special(name: &str, args: Vec<Expr>) -> Result<Expr> {
    Ok(built_in(name, CallForm::Special, args))
}

impl Parser<'_> {
    /// Whether a call that [`Self::bare_call`] can read comes next.
    pub(crate) fn at_call(&self) -> bool {
        self.is_label(0) && self.is_ahead(self.after_dotted(0), "(")
            || self.at_keyword_function()
            || self.at("COLLATION FOR")
    }

    /// A call without `FILTER`, `OVER` and the like, as in `FROM` or in an index.
    pub(crate) fn bare_call(&mut self) -> Result<Expr> {
        self.nested(|this| match this.special_call()? {
            Some(call) => Ok(call),
            None => this.named_call().map(Expr::Call),
        })
    }

    /// A name and its arguments.
    pub(crate) fn named_call(&mut self) -> Result<Box<Call>> {
        let start = self.place();
        let name = match self.is_function_name(0) && self.is_ahead(1, "(") {
            true => Name::unqualified(&self.text()),
            false => Some(self.name()?)
                .filter(|it| it.schema.is_some())
                .ok_or_else(|| self.unexpected())?,
        };
        self.call(name, self.span_since(start), false)
    }

    /// What follows a function's name, which is at `span`.
    pub(super) fn call(
        &mut self,
        name: Name,
        span: Span,
        takes_clauses: bool,
    ) -> Result<Box<Call>> {
        let mut call = Box::new(Call { span, ..Call::new(name, CallForm::Plain, Vec::new()) });
        call.star = self.take("( * )");
        if !call.star && !self.take("( )") {
            self.expect("(")?;
            call.distinct = !self.take("ALL") && self.take("DISTINCT");
            call.args = self.list(|this| this.argument(&mut call))?;
            call.order = self.order_by()?;
            self.expect(")")?;
        }
        if takes_clauses && self.is_label(0) {
            self.call_clauses(&mut call)?;
        }
        Ok(call)
    }

    fn at_argument_name(&self) -> bool {
        self.is_function_name(0) && matches!(self.peek(1).bare(), "=>" | ":=")
    }

    fn argument(&mut self, call: &mut Call) -> Result<Expr> {
        if call.is_variadic {
            return self.malformed("VARIADIC must stand before the last argument");
        }
        call.is_variadic = !call.distinct && self.take("VARIADIC");
        if self.at_argument_name() {
            call.arg_names.push(self.text());
            self.skip();
        } else if !call.arg_names.is_empty() {
            return self.malformed("positional argument cannot follow named argument");
        }
        let (value, span) = self.with_span(Self::expression)?;
        call.arg_spans.push(span);
        Ok(value)
    }

    fn call_clauses(&mut self, call: &mut Call) -> Result<()> {
        if self.take("WITHIN") {
            self.expect("GROUP ( ORDER BY")?;
            call.within_group = self.list(Self::sort_item)?;
            self.expect(")")?;
            if call.distinct || !call.order.is_empty() {
                return self.malformed("cannot use DISTINCT or ORDER BY with WITHIN GROUP");
            }
        }
        if self.take("FILTER") {
            self.expect("( WHERE")?;
            call.filter = Some(self.expression()?);
            self.expect(")")?;
        }
        call.over = self.after("OVER", Self::over)?;
        Ok(())
    }

    pub(crate) fn at_keyword_function(&self) -> bool {
        match self.peek(0).bare() {
            "current_date" | "current_time" | "current_timestamp" | "localtime"
            | "localtimestamp" | "current_role" | "current_user" | "session_user" | "user"
            | "current_catalog" => true,
            "current_schema" => !self.is_ahead(1, "(") && self.peek(1).kind != Kind::String,
            _ => false,
        }
    }

    fn keyword_function(&mut self) -> Result<Expr> {
        let (name, mut args) = (self.text(), Vec::new());
        if name.contains("time") && self.at("(") {
            args.push(number(self.in_parens(Self::unsigned)?.to_string()));
        }
        Ok(built_in(&name, CallForm::Keyword, args))
    }

    /// A cast, or a call of a function that has its own syntax, if one comes next.
    pub(super) fn special_call(&mut self) -> Result<Option<Expr>> {
        if self.at_keyword_function() {
            return self.keyword_function().map(Some);
        }
        if self.take("COLLATION FOR") {
            let value = self.in_parens(Self::expression)?;
            return Ok(Some(built_in("pg_collation_for", CallForm::Plain, vec![value])));
        }
        if !self.is_ahead(1, "(") {
            return Ok(None);
        }

        let read: fn(&mut Self, &str) -> Result<Expr> = match self.peek(0).bare() {
            "coalesce" | "greatest" | "least" => {
                |this, name| special(name, this.list(Self::expression)?)
            }
            "nullif" => |this, name| {
                let value = this.expression()?;
                this.expect(",")?;
                special(name, vec![value, this.expression()?])
            },
            "position" => |this, name| {
                let sought = this.restricted_expression()?;
                this.expect("IN")?;
                special(name, vec![this.restricted_expression()?, sought])
            },
            "cast" => |this, _| {
                let value = Box::new(this.expression()?);
                this.expect("AS")?;
                Ok(Expr::Cast(value, Box::new(this.type_name()?)))
            },
            "extract" => Self::extract,
            "trim" => |this, _| this.trim(),
            "substring" | "overlay" => Self::part_of_string,

            name @ ("normalize" | "treat" | "xmlconcat" | "xmlelement" | "xmlexists"
            | "xmlforest" | "xmlparse" | "xmlpi" | "xmlroot" | "xmlserialize") => {
                return self.unsupported(name.to_uppercase());
            }
            _ => return Ok(None),
        };
        let (start, name) = (self.place(), self.text());
        let name_span = self.span_since(start);
        let mut expr = self.in_parens(|this| read(this, &name))?;
        if let Expr::Call(call) = &mut expr {
            call.span =
                if call.form == CallForm::Plain { name_span } else { self.span_since(start) };
        }
        Ok(Some(expr))
    }

    fn extract(&mut self, name: &str) -> Result<Expr> {
        if !self.is_function_name(0) && self.peek(0).kind != Kind::String {
            return Err(self.unexpected());
        }
        let field = Expr::Literal(Literal::Field(self.text()));
        self.expect("FROM")?;
        special(name, vec![field, self.expression()?])
    }

    fn trim(&mut self) -> Result<Expr> {
        let name = self.choose(&[("BOTH", "btrim"), ("LEADING", "ltrim"), ("TRAILING", "rtrim")]);
        let has_from = self.take("FROM");
        let mut args = self.list(Self::expression)?;
        if !has_from && args.len() == 1 && self.take("FROM") {
            args.splice(..0, self.list(Self::expression)?);
        }
        special(name.unwrap_or("btrim"), args)
    }

    /// `SUBSTRING` or `OVERLAY`, which may also be called like any other function.
    fn part_of_string(&mut self, name: &str) -> Result<Expr> {
        let mut call = Call::new(Name::unqualified(name), CallForm::Plain, Vec::new());
        if !self.at(")") {
            call.args = self.list(|this| this.argument(&mut call))?;
        }
        if self.at(")") || call.args.len() > 1 || !call.arg_names.is_empty() {
            return Ok(Expr::Call(Box::new(call)));
        }
        let mut args = call.args;
        let mut after = |this: &mut Self, word| {
            this.expect(word)?;
            this.expression().map(|arg| args.push(arg))
        };
        if name == "overlay" {
            after(self, "PLACING")?;
        } else if self.at("SIMILAR") {
            after(self, "SIMILAR")?;
            after(self, "ESCAPE")?;
            return special("substring", args);
        } else if let Some(length) = self.after("FOR", Self::expression)? {
            let base = BaseType::Keywords("integer");
            let integer = Box::new(TypeName { base, modifiers: Vec::new(), is_array: false });
            args.extend(match self.after("FROM", Self::expression)? {
                Some(start) => [start, length],
                None => [number("1"), Expr::Cast(Box::new(length), integer)],
            });
            return special("substring", args);
        }
        after(self, "FROM")?;
        args.extend(self.after("FOR", Self::expression)?);
        special(if name == "overlay" { name } else { "substring" }, args)
    }
}
