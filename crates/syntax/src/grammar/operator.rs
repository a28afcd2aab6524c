//! Operators, by precedence climbing.

use baton_values::{Result, Text, sql_error};

use crate::ast::{Expr, LikeKind, Literal, Operands, SubqueryKind, Test};
use crate::lexer::{Kind, Token};
use crate::limits::check_chain;
use crate::parser::Parser;

/// How tightly an operator binds, from the loosest up. It is PostgreSQL's table of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Lowest,
    Or,
    And,
    Not,
    Is,
    Comparison,
    /// `BETWEEN`, `IN`, `LIKE`, `ILIKE` and `SIMILAR TO`.
    Like,
    /// Every operator that has no rank of its own, such as `||` or `->`.
    Other,
    Sum,
    Product,
    Power,
    AtTimeZone,
    Collate,
    Sign,
    Cast,
}

impl Rank {
    fn of_infix(operator: &str) -> Self {
        match operator {
            "=" | "<" | ">" | "<=" | ">=" | "<>" => Rank::Comparison,
            "+" | "-" => Rank::Sum,
            "*" | "/" | "%" => Rank::Product,
            "^" => Rank::Power,
            _ => Rank::Other,
        }
    }

    /// Whether two of them may follow each other. `a = b = c` is an error.
    fn associates(self) -> bool {
        !matches!(self, Rank::Is | Rank::Comparison | Rank::Like)
    }
}

/// Which operators an expression may have outside parentheses.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Operators {
    All,
    /// Only symbols and `IS DISTINCT FROM`, so that `AND`, `IN` or `NOT NULL` can follow it.
    Restricted,
}

impl Parser<'_> {
    pub(crate) fn expression(&mut self) -> Result<Expr> {
        self.above(Rank::Lowest, Operators::All)
    }

    pub(crate) fn restricted_expression(&mut self) -> Result<Expr> {
        let (start, expr) = (self.place(), self.above(Rank::Lowest, Operators::Restricted)?);
        let is_word = |token: &Token| matches!(token.bare(), "at" | "collate" | "not");
        if self.is_format_1() && self.since(start).iter().any(is_word) {
            self.enclose(start);
        }
        Ok(expr)
    }

    /// An expression whose operators all bind more tightly than `floor`.
    fn above(&mut self, floor: Rank, allowed: Operators) -> Result<Expr> {
        self.nested(|this| {
            let (start, mut left, mut last) = (this.place(), this.prefixed(allowed)?, Rank::Lowest);
            while let Some(rank) = this.next_rank(allowed).filter(|rank| *rank > floor) {
                this.push_down()?;
                if this.is_format_1() && (last == rank && !rank.associates() || this.at("OPERATOR"))
                {
                    this.enclose(start);
                }
                left = this.placed(start, left);
                (left, last) = (this.operation(start, left, rank, allowed)?, rank);
            }
            Ok(this.placed(start, left))
        })
    }

    fn placed(&self, start: usize, expr: Expr) -> Expr {
        match self.places_operands && !matches!(expr.unnested(), Expr::Literal(_)) {
            true => Expr::Placed(Box::new(expr), self.span_since(start)),
            false => expr,
        }
    }

    /// The last operand of an operator of this rank.
    fn right_operand(&mut self, rank: Rank, allowed: Operators) -> Result<Box<Expr>> {
        let right = self.above(rank, allowed)?;
        if !rank.associates() && self.next_rank(allowed) == Some(rank) && !self.is_format_1() {
            return Err(self.unexpected());
        }
        Ok(Box::new(right))
    }

    fn prefixed(&mut self, allowed: Operators) -> Result<Expr> {
        let (kind, text) = (self.peek(0).kind, self.peek(0).bare());
        let rank = match text {
            "not" if self.is_format_1() && self.is_ahead(1, "EXISTS (") => {
                let start = self.place();
                self.skip();
                let negated = Expr::Not(Box::new(self.operand()?));
                if self.next_rank(allowed) > Some(Rank::Not) {
                    self.enclose(start);
                }
                return Ok(negated);
            }
            "not" if allowed == Operators::All => {
                self.skip();
                return Ok(Expr::Not(self.right_operand(Rank::Not, allowed)?));
            }
            "default" if allowed == Operators::All => {
                self.skip();
                return Ok(Expr::Default);
            }
            "+" | "-" => Rank::Sign,
            "operator" if self.is_ahead(1, "(") => Rank::Other,
            _ if kind == Kind::Operator && Rank::of_infix(text) == Rank::Other => Rank::Other,
            _ => return self.operand(),
        };
        let (operator, operand) = (self.operator()?, self.right_operand(rank, allowed)?);
        Ok(match operand.unnested() {
            Expr::Literal(Literal::Number(digits)) if rank == Rank::Sign && operator == "-" => {
                let negated = digits.strip_prefix('-').map(Text::from);
                Expr::Literal(Literal::Number(negated.unwrap_or_else(|| operator + digits.clone())))
            }
            _ => Expr::Prefix(operator, operand),
        })
    }

    /// An operator's symbol, which may be written as `OPERATOR(schema.symbol)`.
    pub(super) fn operator(&mut self) -> Result<Text> {
        let is_spelled_out = self.take("OPERATOR (");
        let mut schemas = Vec::new();
        while is_spelled_out && self.is_ident(0) {
            schemas.push(self.text());
            self.expect(".")?;
        }
        if self.peek(0).kind != Kind::Operator {
            return Err(self.unexpected());
        }
        let symbol = self.text();
        if is_spelled_out {
            self.expect(")")?;
        }
        if !schemas.is_empty() && schemas != ["pg_catalog"] {
            let schema = schemas.join(".");
            return Err(sql_error!(
                UNDEFINED_FUNCTION,
                "operator does not exist: {schema}.{symbol}"
            ));
        }
        Ok(symbol)
    }

    /// The rank of the operator that comes next, if one does.
    fn next_rank(&self, allowed: Operators) -> Option<Rank> {
        let token = self.peek(0);
        let rank = match (token.kind, token.text.as_str()) {
            (Kind::Operator, operator) => return Some(Rank::of_infix(operator)),
            (Kind::Symbol, symbol) => return (symbol == "::").then_some(Rank::Cast),
            (Kind::Word(_), "operator") if self.is_ahead(1, "(") => {
                return Some(if self.is_format_1() { Rank::Like } else { Rank::Other });
            }
            (Kind::Word(_), word) => match word {
                "or" => Rank::Or,
                "and" => Rank::And,
                "is" | "isnull" | "notnull" => Rank::Is,
                "between" | "in" | "like" | "ilike" => Rank::Like,
                "similar" if self.is_ahead(1, "TO") => Rank::Like,
                "not" => match self.peek(1).bare() {
                    "between" | "in" | "like" | "ilike" | "similar" => Rank::Like,
                    _ => return None,
                },
                "at" if self.is_ahead(1, "TIME") => Rank::AtTimeZone,
                "collate" => Rank::Collate,
                _ => return None,
            },
            _ => return None,
        };
        // In `SELECT a is FROM t`, the word is the column's label.
        let is_label = self.ends_target(1) && !self.needs_as(0) && !self.is_format_1();
        let is_allowed = allowed == Operators::All
            || token.text == "is"
            || self.is_format_1() && rank > Rank::Like;
        (is_allowed && !is_label).then_some(rank)
    }

    /// Reads the operator that comes next, and what it takes on its right. `left` began at `start`.
    fn operation(
        &mut self,
        start: usize,
        left: Expr,
        rank: Rank,
        allowed: Operators,
    ) -> Result<Expr> {
        if let Rank::And | Rank::Or = rank {
            return self.junction(left, rank);
        }
        let left = Box::new(left);
        if self.peek(0).kind == Kind::Operator || self.at("OPERATOR") {
            let (was_looser, operator) = (self.at_operator_that_was_looser(), self.operator()?);
            if allowed == Operators::All && self.at_quantifier() {
                return self.quantified(left, operator);
            }
            if was_looser {
                return Ok(Expr::Binary(left, operator, self.format_1_operand()?));
            }
            return Ok(Expr::Binary(left, operator, self.right_operand(rank, allowed)?));
        }
        match rank {
            Rank::Is => self.test(left, allowed),
            Rank::Like => self.predicate(start, left),
            Rank::AtTimeZone => {
                self.expect("AT TIME ZONE")?;
                Ok(Expr::AtTimeZone(left, self.right_operand(rank, allowed)?))
            }
            Rank::Collate => {
                self.skip();
                Ok(Expr::Collate(left, Box::new(self.name()?)))
            }
            _ => {
                self.expect("::")?;
                Ok(Expr::Cast(left, Box::new(self.type_name()?)))
            }
        }
    }

    /// The right operand of an operator that format 1 ranked lower.
    fn format_1_operand(&mut self) -> Result<Box<Expr>> {
        let (start, pattern) = (self.place(), self.right_operand(Rank::Like, Operators::All)?);
        if matches!(*pattern, Expr::Binary(..)) {
            self.enclose(start);
        }
        Ok(pattern)
    }

    fn junction(&mut self, first: Expr, rank: Rank) -> Result<Expr> {
        let mut terms = vec![first];
        while self.next_rank(Operators::All) == Some(rank) {
            self.skip();
            terms.push(self.above(rank, Operators::All)?);
            check_chain(terms.len())?;
        }
        Ok(if rank == Rank::And { Expr::And(terms) } else { Expr::Or(terms) })
    }

    fn at_quantifier(&self) -> bool {
        matches!(self.peek(0).bare(), "any" | "some" | "all")
    }

    fn quantified(&mut self, value: Box<Expr>, operator: Text) -> Result<Expr> {
        let all = self.text() == "all";
        let among = match self.at_query_in_parens() {
            true => Expr::Subquery(SubqueryKind::Scalar, self.query_in_parens()?),
            false => self.in_parens(Self::expression)?,
        };
        Ok(Expr::Quantified { value, operator, all, among: Box::new(among) })
    }

    /// `IS ...`, `ISNULL` or `NOTNULL`.
    fn test(&mut self, value: Box<Expr>, allowed: Operators) -> Result<Expr> {
        if let Some(negated) = self.choose(&[("ISNULL", false), ("NOTNULL", true)]) {
            return Ok(Expr::Is { value, negated, test: Test::Null });
        }
        self.expect("IS")?;
        let negated = self.take("NOT");
        if self.at("DOCUMENT") {
            return self.unsupported("IS DOCUMENT");
        }
        if self.at("DISTINCT") || allowed == Operators::Restricted {
            self.expect("DISTINCT FROM")?;
            let right = self.right_operand(Rank::Is, allowed)?;
            return Ok(Expr::IsDistinct { left: value, negated, right });
        }
        if matches!(self.peek(0).bare(), "normalized" | "nfc" | "nfd" | "nfkc" | "nfkd") {
            return self.unsupported("IS NORMALIZED");
        }
        let test = self.expect_one_of(&[
            ("NULL", Test::Null),
            ("TRUE", Test::True),
            ("FALSE", Test::False),
            ("UNKNOWN", Test::Unknown),
        ])?;
        Ok(Expr::Is { value, negated, test })
    }

    /// `BETWEEN`, `IN`, `LIKE`, `ILIKE` or `SIMILAR TO`, with or without `NOT`.
    fn predicate(&mut self, start: usize, value: Box<Expr>) -> Result<Expr> {
        let (span, negated) = (self.span_since(start), self.take("NOT"));
        let written = |this: &Self, others| {
            Box::new(Operands { whole: this.span_since(start), value: span, others })
        };
        if self.take("IN") {
            return Ok(match self.at_query_in_parens() {
                true => Expr::InQuery { value, negated, query: self.query_in_parens()? },
                false => {
                    let items = self.list_in_parens(|this| this.with_span(Self::expression))?;
                    let (list, spans) = items.into_iter().unzip();
                    Expr::InList { value, negated, list, written: written(self, spans) }
                }
            });
        }
        if self.take("BETWEEN") {
            let symmetric = !self.take("ASYMMETRIC") && self.take("SYMMETRIC");
            let (low, first) = self.with_span(|this| this.restricted_expression().map(Box::new))?;
            self.expect("AND")?;
            let (high, second) =
                self.with_span(|this| this.right_operand(Rank::Like, Operators::All))?;
            let written = written(self, vec![first, second]);
            return Ok(Expr::Between { value, negated, symmetric, low, high, written });
        }
        let kind = self.expect_one_of(&[
            ("LIKE", LikeKind::Like),
            ("ILIKE", LikeKind::ILike),
            ("SIMILAR TO", LikeKind::Similar),
        ])?;
        if kind != LikeKind::Similar && self.at_quantifier() {
            return self.quantified(value, kind.operator(negated).into());
        }
        let pattern = self.right_operand(Rank::Like, Operators::All)?;
        let has_escape = !self.ends_target(1) && self.take("ESCAPE");
        let escape = has_escape.then(|| self.right_operand(Rank::Like, Operators::All));
        Ok(Expr::Like { value, negated, kind, pattern, escape: escape.transpose()? })
    }
}
