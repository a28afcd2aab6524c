//! `INSERT`, `UPDATE` and `DELETE`.

use baton_values::{Result, Text, sql_error};

use crate::ast::*;
use crate::parser::Parser;

impl Parser<'_> {
    pub(super) fn insert(&mut self) -> Result<Box<Insert>> {
        self.expect("INSERT INTO")?;
        let ((table, alias), span) =
            self.with_span(|this| Ok((this.name()?, this.after("AS", Self::ident)?)))?;
        let (mut columns, mut overriding, mut source) = (Vec::new(), None, None);
        if !self.take("DEFAULT VALUES") {
            if !self.is_ahead(1, "(") && !self.at_query_in_parens() {
                columns = self.optional_list(Self::assignee)?;
            }
            overriding = self.choose(&[
                ("OVERRIDING SYSTEM VALUE", Overriding::System),
                ("OVERRIDING USER VALUE", Overriding::User),
            ]);
            source = Some(self.query()?);
        }
        let (on_conflict, returning) = (self.after("ON", Self::on_conflict)?, self.returning()?);
        Ok(Box::new(Insert {
            table,
            alias,
            span,
            columns,
            overriding,
            source,
            on_conflict,
            returning,
        }))
    }

    fn on_conflict(&mut self) -> Result<OnConflict> {
        self.expect("CONFLICT")?;
        let arbiter = if self.at("(") {
            let keys = self.list_in_parens(Self::arbiter_key)?;
            Some(Arbiter::Index { keys, predicate: self.after("WHERE", Self::expression)? })
        } else {
            let name = |it: &mut Self| Ok(Ident { span: it.peek(0).span, name: it.ident()? });
            self.after("ON CONSTRAINT", name)?.map(Arbiter::Constraint)
        };
        self.expect("DO")?;
        if self.take("NOTHING") {
            return Ok(OnConflict { arbiter, assignments: Vec::new(), condition: None });
        }
        self.expect("UPDATE")?;
        let assignments = self.assignments()?;
        Ok(OnConflict { arbiter, assignments, condition: self.after("WHERE", Self::expression)? })
    }

    fn arbiter_key(&mut self) -> Result<Expr> {
        let (key, _) = (self.index_key()?, self.collation()?);
        if self.at("ASC") || self.at("DESC") || self.nulls_first().is_some() {
            let message = "ASC, DESC and NULLS are not allowed in ON CONFLICT clause";
            return Err(self.here(sql_error!(INVALID_COLUMN_REFERENCE, "{message}")));
        }
        // An index doesn't keep its classes, so one can't choose among indexes.
        if self.is_ident(0) {
            return self.unsupported("an operator class in ON CONFLICT");
        }
        Ok(key)
    }

    /// A column, a call, or an expression in parentheses.
    pub(crate) fn index_key(&mut self) -> Result<Expr> {
        if self.at("(") {
            self.in_parens(Self::expression)
        } else if self.at_call() {
            self.bare_call()
        } else {
            self.ident().map(Expr::column)
        }
    }

    pub(super) fn update(&mut self) -> Result<Box<Change>> {
        self.expect("UPDATE")?;
        let ((table, alias), span) =
            self.with_span(|this| Ok((this.table_name()?, this.target_alias()?)))?;
        let assignments = Some(self.assignments()?);
        let others = self.list_after("FROM", Self::table_reference)?;
        let (condition, returning) = (self.change_condition()?, self.returning()?);
        Ok(Box::new(Change { table, alias, span, assignments, others, condition, returning }))
    }

    pub(super) fn delete(&mut self) -> Result<Box<Change>> {
        self.expect("DELETE FROM")?;
        let ((table, alias), span) =
            self.with_span(|this| Ok((this.table_name()?, this.target_alias()?)))?;
        let others = self.list_after("USING", Self::table_reference)?;
        let (condition, returning) = (self.change_condition()?, self.returning()?);
        Ok(Box::new(Change { table, alias, span, assignments: None, others, condition, returning }))
    }

    fn target_alias(&mut self) -> Result<Option<Text>> {
        let has_alias = self.take("AS") || self.is_ident(0) && !self.at("SET");
        has_alias.then(|| self.ident()).transpose()
    }

    fn change_condition(&mut self) -> Result<Option<Expr>> {
        self.refuse(&["WHERE CURRENT OF"])?;
        self.after("WHERE", Self::expression)
    }

    fn returning(&mut self) -> Result<Vec<Target>> {
        self.list_after("RETURNING", Self::target)
    }

    fn assignments(&mut self) -> Result<Vec<Assignment>> {
        self.expect("SET")?;
        let value = |this: &mut Self| this.expect("=").and_then(|()| this.expression());
        self.list(|this| match this.at("(") {
            true => Ok(Assignment::Row(this.list_in_parens(Self::assignee)?, value(this)?)),
            false => Ok(Assignment::One(this.assignee()?, value(this)?)),
        })
    }

    fn assignee(&mut self) -> Result<Assignee> {
        Ok(Assignee { column: self.ident()?, path: self.path()? })
    }
}
