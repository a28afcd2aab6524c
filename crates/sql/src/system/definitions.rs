//! Definitions as SQL text, which tools show, parse, and run again when they restore a dump.
//!
//! The frame of each is exactly PostgreSQL's. An expression or a view's query is as it was written,
//! with today's names and with typed literals, but without PostgreSQL's other casts and parentheses.

use baton_catalog::{
    Check, ColumnDefault, Deferral, ForeignKey, Index, IndexKind, Key, ReferentialAction,
    StoredSql, Table,
};
use baton_query::Holder;
use baton_syntax::ast::Expr;
use baton_values::{quote_ident, quote_literal};

use super::Source;
use super::listing::Constraint;

/// Puts parentheses around an expression, unless it can stand anywhere without them.
pub fn enclosed(sql: &str) -> String {
    use Expr::*;
    match baton_syntax::expression(sql) {
        Ok(Literal(_) | Column(_) | Call(_) | Cast(..) | Nested(_) | Array(_)) => sql.into(),
        Ok(Subquery(baton_syntax::ast::SubqueryKind::Scalar, _)) => sql.into(),
        _ => format!("({sql})"),
    }
}

pub fn action_name(action: ReferentialAction) -> &'static str {
    match action {
        ReferentialAction::NoAction => "NO ACTION",
        ReferentialAction::Restrict => "RESTRICT",
        ReferentialAction::Cascade => "CASCADE",
        ReferentialAction::SetNull | ReferentialAction::SetNullIn(_) => "SET NULL",
        ReferentialAction::SetDefault | ReferentialAction::SetDefaultIn(_) => "SET DEFAULT",
    }
}

fn column_list(table: &Table, columns: &[usize]) -> String {
    let names = columns.iter().map(|&column| quote_ident(&table.columns[column].name));
    names.collect::<Vec<_>>().join(", ")
}

fn included(table: &Table, index: &Index) -> String {
    match index.include.is_empty() {
        true => String::new(),
        false => format!(" INCLUDE ({})", column_list(table, &index.include)),
    }
}

pub fn when(condition: bool, text: &str) -> &str {
    if condition { text } else { "" }
}

pub fn check_text(check: &Check, condition: String, pretty: bool) -> String {
    let condition = if pretty { condition } else { enclosed(&condition) };
    format!("CHECK ({condition}){}", when(!check.validated, " NOT VALID"))
}

fn deferral_text(deferral: Deferral) -> &'static str {
    match deferral {
        Deferral::NotDeferrable => "",
        Deferral::InitiallyImmediate => " DEFERRABLE",
        Deferral::InitiallyDeferred => " DEFERRABLE INITIALLY DEFERRED",
    }
}

impl Source<'_> {
    pub(super) fn held_text(&self, sql: &StoredSql, holder: Holder) -> String {
        let spelled = self.spelled(sql, holder);
        let text = spelled.map_err(|error| self.failure.set(Some(error))).unwrap_or_default();
        // Text that an upgrade could not read is shown as it is.
        baton_syntax::in_usual_form(&text).unwrap_or(text)
    }

    /// That of an expression that can read no column.
    pub(super) fn lone_expression_text(&self, sql: &StoredSql) -> String {
        self.held_text(sql, Holder::Default)
    }

    pub(super) fn expression_text(&self, table: &Table, sql: &StoredSql) -> String {
        let sees_row = sql.binding.as_ref().is_some_and(|it| it.own_table.is_some());
        self.held_text(sql, if sees_row { Holder::Table(table) } else { Holder::Default })
    }

    /// One column of an index, counted from 0 and on through its included columns.
    pub(super) fn index_column(&self, table: &Table, index: &Index, at: usize) -> Option<String> {
        match index.parts.get(at).map(|part| &part.key) {
            Some(Key::Column(column)) => Some(column_list(table, &[*column])),
            Some(Key::Expression { sql, .. }) => {
                let sql = self.expression_text(table, sql);
                let is_call = matches!(baton_syntax::expression(&sql), Ok(Expr::Call(_)));
                Some(if is_call { sql } else { format!("({sql})") })
            }
            None => index.include.get(at - index.parts.len()).map(|&it| column_list(table, &[it])),
        }
    }

    /// What `pg_attrdef` holds for a column. An identity has nothing there.
    pub(super) fn default_text(&self, table: &Table, default: &ColumnDefault) -> Option<String> {
        match default {
            ColumnDefault::Expression(sql) | ColumnDefault::Generated(sql) => {
                Some(self.expression_text(table, sql))
            }
            ColumnDefault::Sequence { identity: Some(_), .. } => None,
            ColumnDefault::Sequence { sequence, identity: None } => {
                let name = self.listing.spell(&self.names, *sequence)?;
                Some(format!("nextval({}::regclass)", quote_literal(&name)))
            }
        }
    }

    pub(super) fn index_text(&self, table: &Table, index: &Index, pretty: bool) -> String {
        let part = |at: usize| {
            let order = index.parts[at].order;
            let nulls = if order.nulls_first { " NULLS FIRST" } else { " NULLS LAST" };
            let nulls = when(order.nulls_first != order.descending, nulls);
            let class = index.parts[at].class.map(|class| format!(" {}", class.name()));
            let collation =
                index.parts[at].collation.map(|it| format!(" COLLATE {}", quote_ident(it.name())));
            let key = self.index_column(table, index, at)?
                + &collation.unwrap_or_default()
                + &class.unwrap_or_default();
            Some(key + when(order.descending, " DESC") + nulls)
        };
        let parts = (0..index.parts.len()).filter_map(part).collect::<Vec<_>>().join(", ");
        let short = self.listing.spell(&self.names, table.oid).filter(|_| pretty);
        let predicate =
            |sql: String| format!(" WHERE {}", if pretty { sql } else { enclosed(&sql) });
        format!(
            "CREATE {}INDEX {} ON {}{} USING {} ({parts}){}{}{}",
            when(index.is_unique(), "UNIQUE "),
            quote_ident(&index.name),
            when(table.partitioning.is_some(), "ONLY "),
            short.unwrap_or_else(|| self.names.qualify(table.schema, &table.name)),
            index.kind.method(),
            included(table, index),
            when(!index.nulls_distinct, " NULLS NOT DISTINCT"),
            index
                .predicate
                .as_ref()
                .map(|sql| predicate(self.expression_text(table, sql)))
                .unwrap_or_default(),
        )
    }

    pub(super) fn constraint_text(
        &self,
        table: &Table,
        constraint: Constraint<'_>,
        pretty: bool,
    ) -> Option<String> {
        let columns = column_list(table, &constraint.columns());
        Some(match constraint {
            Constraint::Key(index) => {
                let kind =
                    if index.kind == IndexKind::PrimaryKey { "PRIMARY KEY" } else { "UNIQUE" };
                let nulls = when(!index.nulls_distinct, " NULLS NOT DISTINCT");
                format!("{kind}{nulls} ({columns}){}", included(table, index))
            }
            Constraint::Check(check) => {
                check_text(check, self.expression_text(table, &check.expression), pretty)
            }
            Constraint::Foreign(key) => {
                let reference = self.reference_text(table, key)?;
                format!("FOREIGN KEY ({columns}) {reference}{}", when(!key.validated, " NOT VALID"))
            }
            Constraint::Trigger(trigger) => format!("TRIGGER{}", deferral_text(trigger.deferral?)),
        })
    }

    fn reference_text(&self, table: &Table, key: &ForeignKey) -> Option<String> {
        let action = |event, action| match action {
            ReferentialAction::NoAction => String::new(),
            action => format!(" ON {event} {}", action_name(action)),
        };
        let set = key.columns_set_on_delete().map(|set| format!(" ({})", column_list(table, &set)));
        Some(format!(
            "REFERENCES {}({}){}{}{}{}",
            self.listing.spell(&self.names, key.parent)?,
            column_list(self.listing.whole(key.parent)?.table(key.parent)?, &key.parent_columns),
            when(key.match_full, " MATCH FULL"),
            action("UPDATE", key.on_update),
            action("DELETE", key.on_delete) + &set.unwrap_or_default(),
            deferral_text(key.deferral),
        ))
    }
}
