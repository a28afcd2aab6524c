//! Queries: `WITH`, `SELECT`, `VALUES`, set operations, and the clauses that follow them.

use baton_transactions::{RowLock, Wait};
use baton_values::{Result, sql_error};

use super::operand::number;
use crate::Name;
use crate::ast::*;
use crate::lexer::Kind;
use crate::limits::{MAX_QUERIES, check_chain};
use crate::parser::Parser;

impl Parser<'_> {
    fn starts_query(&self, ahead: usize) -> bool {
        match self.peek(ahead).bare() {
            "select" | "with" | "table" => true,
            "values" => self.is_ahead(ahead + 1, "("),
            _ => false,
        }
    }

    /// Whether a word stands `ahead` that can follow a whole operand of a set operation.
    fn continues_query(&self, ahead: usize) -> bool {
        matches!(
            self.peek(ahead).bare(),
            "union" | "intersect" | "except" | "order" | "limit" | "offset" | "fetch" | "for"
        )
    }

    /// Whether parentheses come next that hold a query and nothing else. `((SELECT 1) UNION ...)`
    /// does and `((SELECT 1) + 1)` doesn't, which only what follows the inner pair can tell.
    pub(crate) fn at_query_in_parens(&mut self) -> bool {
        if !self.at("(") || self.place() < self.no_query_before {
            return false;
        }
        let mut inside = 1;
        let holds_query = loop {
            match self.after_parens(inside) {
                Some(after) if self.is_ahead(after, ")") => inside += 1,
                Some(after) => break self.continues_query(after),
                None => break self.starts_query(inside),
            }
        };
        // The answer is the same for each pair that was passed, and asking again would be quadratic.
        if !holds_query {
            self.no_query_before = self.place() + inside;
        }
        holds_query
    }

    pub(super) fn query_in_parens(&mut self) -> Result<Box<Query>> {
        self.in_parens(Self::query).map(Box::new)
    }

    /// A query that changes no rows, unless it does so in its `WITH`.
    pub(crate) fn query(&mut self) -> Result<Query> {
        self.nested(|this| {
            let with = this.after("WITH", Self::with)?;
            this.query_after(with)
        })
    }

    /// A query, or an `INSERT`, `UPDATE` or `DELETE`.
    pub(crate) fn query_or_change(&mut self) -> Result<Query> {
        self.nested(|this| {
            let with = this.after("WITH", Self::with)?;
            let body = match this.peek(0).bare() {
                "insert" => Body::Insert(this.insert()?),
                "update" => Body::Change(this.update()?),
                "delete" => Body::Change(this.delete()?),
                "merge" => return this.unsupported("MERGE"),
                _ => return this.query_after(with),
            };
            Ok(Query { with, ..body.into() })
        })
    }

    fn query_after(&mut self, with: Option<With>) -> Result<Query> {
        let is_repaired = with.is_some() && self.repair_second_with();
        let mut query = self.combined(
            &[("UNION", SetOperator::Union), ("EXCEPT", SetOperator::Except)],
            |this| this.combined(&[("INTERSECT", SetOperator::Intersect)], Self::query_operand),
        )?;
        if self.continues_query(0) {
            self.tail(&mut query.tail)?;
        }
        match (with, &mut query.with) {
            (None, _) => {}
            (with, None) => query.with = with,
            _ if is_repaired => {}
            _ => return self.malformed("multiple WITH clauses not allowed"),
        }
        Ok(query)
    }

    fn with(&mut self) -> Result<With> {
        let recursive = self.take_before_name("RECURSIVE");
        Ok(With { recursive, ctes: self.list(Self::cte)? })
    }

    fn cte(&mut self) -> Result<Cte> {
        let alias = self.alias_with_columns(false)?;
        self.expect("AS")?;
        let materialized = self.choose(&[("MATERIALIZED", true), ("NOT MATERIALIZED", false)]);
        let query = self.in_parens(Self::query_or_change)?;
        if let word @ ("search" | "cycle") = self.peek(0).bare() {
            return self.unsupported(format_args!("{} in a recursive query", word.to_uppercase()));
        }
        Ok(Cte { alias, materialized, query })
    }

    /// A chain of the set operations that have one precedence.
    fn combined(
        &mut self,
        operators: &[(&str, SetOperator)],
        operand: fn(&mut Self) -> Result<Query>,
    ) -> Result<Query> {
        let (first, mut rest) = (operand(self)?, Vec::new());
        while let Some(operator) = self.choose(operators) {
            let all = !self.take("DISTINCT") && self.take("ALL");
            rest.push(SetOperation { operator, all, right: operand(self)? });
            check_chain(rest.len() + 1)?;
        }
        Ok(if rest.is_empty() { first } else { Body::Combined(Box::new(first), rest).into() })
    }

    fn query_operand(&mut self) -> Result<Query> {
        if self.at("(") {
            return self.in_parens(Self::query);
        }
        self.queries += 1;
        if self.queries > MAX_QUERIES {
            let message = format_args!("text has more than {MAX_QUERIES} queries and subqueries");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        let body = if self.take("VALUES") {
            Body::Values(self.list(|this| this.list_in_parens(Self::expression))?)
        } else if self.at("TABLE") {
            let targets = vec![self.star()];
            let from = vec![FromItem { source: self.relation()?, alias: None }];
            Body::Select(Box::new(Select { targets, from, ..Select::default() }))
        } else {
            Body::Select(self.select()?)
        };
        Ok(body.into())
    }

    fn select(&mut self) -> Result<Box<Select>> {
        self.expect("SELECT")?;
        let mut select = Box::<Select>::default();
        if self.take("DISTINCT") {
            let keys = self.after("ON", |this| this.list_in_parens(Self::expression))?;
            select.distinct = Some(keys.map_or(Distinct::Rows, Distinct::On));
        } else {
            self.take("ALL");
        }
        if select.distinct.is_some() || !self.ends_target(0) {
            select.targets = self.list(Self::target)?;
        }
        select.into = self.after("INTO", Self::new_table)?;
        select.from = self.list_after("FROM", Self::table_reference)?;
        select.condition = self.after("WHERE", Self::expression)?;
        if self.take("GROUP") {
            self.expect("BY")?;
            // These choose among equal grouping sets, and there is only ever one set.
            self.choose(&[("ALL", ()), ("DISTINCT", ())]);
            select.group_by = self.list(Self::group_key)?;
        }
        select.having = self.after("HAVING", Self::expression)?;
        select.windows = self.list_after("WINDOW", |this| {
            let name = this.ident()?;
            this.expect("AS")?;
            Ok((name, this.window()?))
        })?;
        Ok(select)
    }

    /// The table of `SELECT ... INTO`.
    fn new_table(&mut self) -> Result<Name> {
        let has_more = self.is_ident(1) || self.is_ahead(1, "TABLE");
        let is_temporary = has_more && !self.take("UNLOGGED") && self.temporary()?;
        self.take("TABLE");
        let mut name = self.name()?;
        if is_temporary {
            name.make_temporary()?;
        }
        Ok(name)
    }

    fn group_key(&mut self) -> Result<Expr> {
        self.refuse(&["ROLLUP (", "CUBE (", "GROUPING SETS"])?;
        match self.take("( )") {
            true => Ok(Expr::Row { fields: Vec::new(), explicit: false }),
            false => self.expression(),
        }
    }

    /// Whether what stands `ahead` can follow an item of a select list.
    pub(super) fn ends_target(&self, ahead: usize) -> bool {
        self.is_end(ahead)
            || self.continues_query(ahead)
            || matches!(
                self.peek(ahead).bare(),
                "," | ")"
                    | "from"
                    | "into"
                    | "where"
                    | "group"
                    | "having"
                    | "window"
                    | "on"
                    | "returning"
                    | "with"
            )
    }

    /// Whether the keyword that stands `ahead` is a column's label only after `AS`.
    pub(super) fn needs_as(&self, ahead: usize) -> bool {
        const WORDS: [&str; 23] = [
            "array",
            "as",
            "char",
            "character",
            "create",
            "day",
            "filter",
            "grant",
            "hour",
            "isnull",
            "minute",
            "month",
            "notnull",
            "over",
            "overlaps",
            "precision",
            "second",
            "to",
            "varying",
            "with",
            "within",
            "without",
            "year",
        ];
        self.ends_target(ahead) || WORDS.contains(&self.peek(ahead).bare())
    }

    /// Takes the next token as one that stands for every column.
    fn star(&mut self) -> Target {
        let span = self.peek(0).span;
        self.skip();
        Target { expr: Expr::Star(Vec::new(), span), alias: None, span }
    }

    pub(super) fn target(&mut self) -> Result<Target> {
        if self.at("*") {
            return Ok(self.star());
        }
        let (expr, span) = self.with_span(Self::expression)?;
        let has_label = self.take("AS") || self.is_label(0) && !self.needs_as(0);
        Ok(Target { expr, alias: has_label.then(|| self.label()).transpose()?, span })
    }

    /// Adds the clauses that come next to those that stood inside the query's parentheses.
    fn tail(&mut self, tail: &mut Tail) -> Result<()> {
        if self.at("ORDER") {
            self.once(!tail.order.is_empty(), "ORDER BY")?;
            tail.order = self.order_by()?;
        }
        let locks_first = self.locks(&mut tail.locks)?;
        loop {
            if self.at("LIMIT") || self.at("FETCH") {
                self.once(tail.limit.is_some(), "LIMIT")?;
                (tail.limit, tail.with_ties) = self.limit()?;
            } else if self.at("OFFSET") {
                self.once(tail.offset.is_some(), "OFFSET")?;
                self.skip();
                tail.offset = Some(Box::new(self.expression()?));
                self.choose(&[("ROW", ()), ("ROWS", ())]);
            } else {
                break;
            }
        }
        if !locks_first {
            self.locks(&mut tail.locks)?;
        }
        if tail.with_ties && tail.order.is_empty() {
            return self.malformed("WITH TIES cannot be specified without ORDER BY clause");
        }
        if tail.with_ties && tail.locks.iter().any(|lock| lock.wait == Wait::SkipLocked) {
            return self.malformed("SKIP LOCKED and WITH TIES options cannot be used together");
        }
        Ok(())
    }

    fn once(&self, is_repeated: bool, clause: &str) -> Result<()> {
        match is_repeated {
            true => self.malformed(format_args!("multiple {clause} clauses not allowed")),
            false => Ok(()),
        }
    }

    /// `LIMIT` or `FETCH FIRST`, and whether it says `WITH TIES`.
    fn limit(&mut self) -> Result<(Option<Box<Expr>>, bool)> {
        if self.take("LIMIT") {
            let count =
                if self.take("ALL") { Expr::Literal(Literal::Null) } else { self.expression()? };
            if self.at(",") {
                return self.malformed("LIMIT #,# syntax is not supported");
            }
            return Ok((Some(Box::new(count)), false));
        }
        self.expect("FETCH")?;
        self.expect_one_of(&[("FIRST", ()), ("NEXT", ())])?;
        let count = match (self.peek(0).bare(), self.peek(1).bare()) {
            ("row" | "rows", "only" | "with") => number("1"),
            ("+" | "-", _) if self.peek(1).kind == Kind::Number => number(self.number()?),
            _ => self.nested(Self::operand)?,
        };
        self.expect_one_of(&[("ROW", ()), ("ROWS", ())])?;
        Ok((Some(Box::new(count)), self.expect_one_of(&[("ONLY", false), ("WITH TIES", true)])?))
    }

    /// Says whether there were any.
    fn locks(&mut self, locks: &mut Vec<Lock>) -> Result<bool> {
        let has_any = self.at("FOR");
        if self.take("FOR READ ONLY") {
            return Ok(true);
        }
        while self.take("FOR") {
            let mode = self.expect_one_of(&[
                ("UPDATE", RowLock::Update),
                ("NO KEY UPDATE", RowLock::NoKeyUpdate),
                ("SHARE", RowLock::Share),
                ("KEY SHARE", RowLock::KeyShare),
            ])?;
            let of = self.list_after("OF", Self::ident)?;
            if self.at(".") {
                return self.malformed("FOR UPDATE must specify unqualified relation names");
            }
            let wait = self.choose(&[("NOWAIT", Wait::NoWait), ("SKIP LOCKED", Wait::SkipLocked)]);
            locks.push(Lock { mode, of, wait: wait.unwrap_or(Wait::Block) });
        }
        Ok(has_any)
    }
}
