//! The items of `FROM`, and joins.

use baton_values::{Result, Text};

use crate::ast::{Alias, Expr, FromItem, Join, JoinCondition, JoinKind, Source};
use crate::parser::Parser;

impl Parser<'_> {
    /// An item with the joins that follow it.
    pub(super) fn table_reference(&mut self) -> Result<FromItem> {
        self.nested(|this| {
            let (first, mut joins) = (this.item()?, Vec::new());
            while let Some(join) = this.join()? {
                joins.push(join);
            }
            Ok(match joins.is_empty() {
                true => first,
                false => FromItem { source: Source::Joined(Box::new(first), joins), alias: None },
            })
        })
    }

    fn join(&mut self) -> Result<Option<Join>> {
        let implied =
            self.choose(&[("CROSS", JoinCondition::Cross), ("NATURAL", JoinCondition::Natural)]);
        let mut kind = None;
        if implied != Some(JoinCondition::Cross) {
            kind = self.choose(&[
                ("INNER", JoinKind::Inner),
                ("LEFT", JoinKind::Left),
                ("RIGHT", JoinKind::Right),
                ("FULL", JoinKind::Full),
            ]);
        }
        match kind {
            None if implied.is_none() && !self.at("JOIN") => return Ok(None),
            None | Some(JoinKind::Inner) => {}
            Some(_) => _ = self.take("OUTER"),
        }
        self.expect("JOIN")?;
        // What stands before a condition may be a join itself: `a JOIN b JOIN c ON x ON y`.
        let (right, condition) = match implied {
            Some(condition) => (self.item()?, condition),
            None => (self.table_reference()?, self.join_condition()?),
        };
        Ok(Some(Join { kind: kind.unwrap_or(JoinKind::Inner), right, condition }))
    }

    fn join_condition(&mut self) -> Result<JoinCondition> {
        if let Some(condition) = self.after("ON", Self::expression)? {
            return Ok(JoinCondition::On(condition));
        }
        self.expect("USING")?;
        let columns = self.list_in_parens(Self::ident)?;
        Ok(JoinCondition::Using { columns, alias: self.after("AS", Self::ident)? })
    }

    fn item(&mut self) -> Result<FromItem> {
        let lateral = self.take("LATERAL");
        self.refuse(&["ROWS FROM (", "XMLTABLE ("])?;
        if self.at_query_in_parens() {
            let source = Source::Subquery { lateral, query: self.query_in_parens()? };
            return match self.alias()? {
                None => self.malformed("subquery in FROM must have an alias"),
                alias => Ok(FromItem { source, alias }),
            };
        }
        if lateral || self.at_call() && !self.at("ONLY") {
            return self.function_item();
        }
        let start = self.place();
        if self.take("(") {
            let joined = self.table_reference()?;
            if joined.alias.is_some() && self.repair_parentheses(start) {
                return self.expect(")").map(|()| joined);
            }
            if !matches!(joined, FromItem { source: Source::Joined(..), alias: None }) {
                return Err(self.unexpected());
            }
            self.expect(")")?;
            return Ok(FromItem { alias: self.alias()?, ..joined });
        }
        let item = FromItem { source: self.relation()?, alias: self.alias()? };
        self.refuse(&["TABLESAMPLE"])?;
        Ok(item)
    }

    pub(super) fn relation(&mut self) -> Result<Source> {
        let (start, name) = (self.place(), self.table_name()?);
        Ok(Source::Relation(name, self.span_since(start)))
    }

    fn alias(&mut self) -> Result<Option<Alias>> {
        self.finds_alias().then(|| self.alias_with_columns(false)).transpose()
    }

    /// Takes any `AS`, and says whether an alias comes next.
    fn finds_alias(&mut self) -> bool {
        const JOINING: [&str; 8] =
            ["cross", "natural", "inner", "left", "right", "full", "join", "using"];
        let is_free = |this: &Self| !this.ends_target(0) && !JOINING.contains(&this.peek(0).bare());
        self.take("AS") || self.is_ident(0) || self.is_format_1() && is_free(self)
    }

    fn function_item(&mut self) -> Result<FromItem> {
        let (start, (call, span)) = (self.place(), self.with_span(Self::bare_call)?);
        let with_ordinality = self.take("WITH ORDINALITY");
        let spans = [span, self.span_since(start)];
        let alias = match &call {
            Expr::Call(call) if self.at("AS (") => {
                self.skip();
                Some(self.columns_of(call.name.name.as_str().into(), self.place(), true)?)
            }
            _ if self.finds_alias() => {
                Some(self.alias_with_columns(!matches!(self.peek(3).bare(), "," | ")"))?)
            }
            _ => None,
        };
        Ok(FromItem { source: Source::Function { call, with_ordinality, spans }, alias })
    }

    /// Its columns, if it lists any, have types if it `defines` them.
    pub(super) fn alias_with_columns(&mut self, defines: bool) -> Result<Alias> {
        let (start, name) = (self.place(), self.ident()?);
        self.columns_of(name, start, defines)
    }

    fn columns_of(&mut self, name: Text, start: usize, defines: bool) -> Result<Alias> {
        let mut types = Vec::new();
        let columns = self.optional_list(|this| {
            let column = this.ident()?;
            if defines {
                types.push(this.type_name()?);
                this.collation()?;
            }
            Ok(column)
        })?;
        Ok(Alias { name, columns, types, span: self.span_since(start) })
    }
}
