//! Spells stored text as SQL that would make the same definition today, as a dump needs it.
//!
//! Its marks give today's names and typed literals. But those can change what the rest of the text
//! means: a cast names a column, and an alias captures another table's name. The binder's
//! [`Notes`] say where, and this puts it right.

pub(crate) mod notes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use baton_catalog::{
    Mark, Meaning, Relation, Source, Spelling, StoredSql, Table, spell_constant, spell_star,
};
use baton_values::{Context, Oid, Result, quote_ident};

use crate::{Environment, derived_name};
use notes::{Notes, Rewrite, StarColumn, Term};

/// A relation in `FROM`, as the spelled query has it.
pub struct Shown {
    /// With its alias, if it needs one.
    pub text: String,
    /// Its alias, or else its name.
    pub name: String,
    /// Its schema, unless it has an alias.
    pub schema: Option<String>,
}

/// The relations and routines of one moment.
pub trait Definitions {
    fn relation(&self, oid: Oid) -> Option<&Relation>;
    fn routine(&self, oid: Oid) -> Option<&baton_catalog::Routine>;
}

pub struct Speller<'a> {
    context: &'a dyn Context,
    sql: &'a StoredSql,
    notes: Notes,
    /// The table of a policy.
    own_table: Option<&'a Table>,
}

/// Text that no longer binds can't be used, so it has no meaning to keep, and needs no notes.
fn unless_broken(notes: Result<Notes>) -> Result<Notes> {
    notes.or_else(|error| match &error.state.code()[..2] {
        "0A" | "22" | "42" | "54" => Ok(Notes::default()),
        _ => Err(error),
    })
}

/// `context` gives the names in constants.
impl<'a> Speller<'a> {
    /// An expression over a row of `table`.
    pub fn expression(
        env: &dyn Environment,
        context: &'a dyn Context,
        listed: &dyn Definitions,
        sql: &'a StoredSql,
        table: &Table,
    ) -> Result<String> {
        let has_several = |mark: &Mark| matches!(&mark.meaning, Meaning::Constant { readings, .. } if readings.len() > 1);
        let may_need_cast = sql.text.to_ascii_lowercase().contains("nullif");
        let notes = match may_need_cast || sql.marks().iter().any(has_several) {
            true => {
                unless_broken(Notes::of_expression(env, listed, sql, &Arc::new(table.clone())))?
            }
            false => Notes::default(),
        };
        Ok(Self { context, sql, notes, own_table: None }.finish(sql.spelling_over(context, table)))
    }

    /// A view's query.
    pub fn of_query(
        env: &dyn Environment,
        context: &'a dyn Context,
        listed: &dyn Definitions,
        sql: &'a StoredSql,
    ) -> Result<Self> {
        let notes = Notes::of_query(env, listed, sql);
        Ok(Self { context, sql, notes: unless_broken(notes)?, own_table: None })
    }

    /// A statement in a routine's body.
    pub fn of_statement(
        env: &dyn Environment,
        context: &'a dyn Context,
        listed: &dyn Definitions,
        routine: &baton_catalog::Routine,
        sql: &'a StoredSql,
    ) -> Result<Self> {
        Ok(Self {
            context,
            sql,
            notes: unless_broken(Notes::of_statement(env, listed, routine, sql))?,
            own_table: None,
        })
    }

    /// A policy's condition, which may have subqueries.
    pub fn of_policy(
        env: &dyn Environment,
        context: &'a dyn Context,
        listed: &dyn Definitions,
        sql: &'a StoredSql,
        table: &'a Table,
    ) -> Result<Self> {
        let notes = Notes::of_policy(env, listed, sql, &Arc::new(table.clone()));
        Ok(Self { context, sql, notes: unless_broken(notes)?, own_table: Some(table) })
    }

    /// Beside a subquery's items, only the table's name keeps a column from being taken for theirs.
    fn own_name(&self, mark: &Mark) -> Option<String> {
        let table = self.own_table?;
        let name = self.sql.own_name(mark, table)?;
        let has_rivals = mark.meaning != Meaning::OwnTable && !self.notes.items.is_empty();
        Some(if has_rivals { format!("{}.{name}", quote_ident(&table.name)) } else { name })
    }

    /// Whether a parameter's name might now mean something else, or nothing.
    fn needs_number(&self, listed: &dyn Definitions, written: &str) -> bool {
        let has_it = |relation: &Relation| {
            let mut columns = relation.row_columns().into_iter().flatten();
            columns.any(|it| it.name.eq_ignore_ascii_case(written))
        };
        written.contains(['.', '"'])
            || self.sql.sources().filter_map(|it| listed.relation(it.oid)).any(has_it)
    }

    /// Whether only a schema may tell this relation from another item of its name, so that the name
    /// won't do as an alias. `start` is that of its mark.
    pub fn shares_its_name(&self, start: usize, source: &Source) -> bool {
        let Notes { items, aliased, references, .. } = &self.notes;
        self.own_table.is_some_and(|table| table.name == source.name)
            || items.iter().any(|(name, oid)| *name == *source.name && *oid != Some(source.oid))
                && (!aliased.contains(&start)
                    || references.values().any(|it| it.relation == start && it.has_schema))
    }

    /// `relations` go by the starts of their marks.
    pub fn query(&self, listed: &dyn Definitions, relations: &BTreeMap<usize, Shown>) -> String {
        let column = |it: &StarColumn| it.spell(|start| Some(&relations.get(&start)?.name));
        let mut spelling = self.sql.spelling(self.context, |mark| match &mark.meaning {
            Meaning::Relation(_) => Some(relations.get(&mark.bytes.start)?.text.clone()),
            Meaning::Parameter(at)
                if self.needs_number(listed, &self.sql.text[mark.bytes.clone()]) =>
            {
                Some(format!("(${})", at + 1))
            }
            Meaning::Star(Some(recorded)) => Some(match self.notes.stars.get(&mark.bytes.start) {
                Some(columns) => {
                    spell_star(&self.sql.text[mark.bytes.clone()], columns.iter().map(column))
                }
                None => recorded.clone(),
            }),
            _ => self.own_name(mark),
        });
        for reference in self.notes.references.values() {
            let Some(Shown { name, schema, .. }) = relations.get(&reference.relation) else {
                continue;
            };
            let schema = schema.iter().filter(|_| reference.has_schema);
            let parts: Vec<_> = schema.chain([name]).map(|part| quote_ident(part)).collect();
            spelling.replace(reference.bytes.clone(), parts.join("."));
        }
        for bytes in &self.notes.own_references {
            let is_marked =
                self.sql.marks().binary_search_by_key(&bytes.start, |it| it.bytes.start).is_ok();
            if let Some(table) = self.own_table.filter(|_| !is_marked) {
                spelling.replace(bytes.clone(), quote_ident(&table.name));
            }
        }
        for (bytes, alias) in self.notes.join_aliases.values() {
            spelling.replace(bytes.clone(), alias.clone());
        }
        self.finish(spelling)
    }

    fn comparison(&self, spelling: &mut Spelling, value: &Range<usize>, term: &Term) -> String {
        for it in &term.readings {
            spelling
                .replace(it.bytes.clone(), spell_constant(self.context, it.ty, &it.value, false));
        }
        let operands: Vec<_> = term.operands.iter().map(|it| spelling.of(it.clone())).collect();
        format!("{} {} ({})", spelling.of(value.clone()), term.operator, operands.join(", "))
    }

    fn finish(&self, mut spelling: Spelling) -> String {
        for reading in self.notes.readings.values().filter(|reading| !reading.is_mixed) {
            let constant = spell_constant(self.context, reading.ty, &reading.value, false);
            spelling.replace(reading.bytes.clone(), constant);
        }
        self.notes.counts.iter().for_each(|start| spelling.restore(*start));
        for (&(length, start, _), rewrite) in &self.notes.rewrites {
            let bytes = start..start + length;
            let rewritten = match rewrite {
                Rewrite::Named { expr, name } => {
                    let spelled = spelling.of(expr.clone());
                    if spelled == self.sql.text[expr.clone()]
                        || baton_syntax::expression(&spelled)
                            .is_ok_and(|expr| derived_name(&expr) == *name)
                    {
                        continue;
                    }
                    format!("{} AS {}", spelling.of(bytes.clone()), quote_ident(name))
                }
                Rewrite::Cast(ty) => format!("CAST({} AS {ty})", spelling.of(bytes.clone())),
                Rewrite::Split { value, negated, terms } => {
                    let mut all = String::new();
                    for term in terms {
                        if !all.is_empty() {
                            all += &format!(" {} ", term.junction);
                        }
                        all += &self.comparison(&mut spelling, value, term);
                    }
                    if *negated { format!("(NOT ({all}))") } else { format!("({all})") }
                }
                Rewrite::Branches { value, terms } => {
                    for term in terms {
                        let comparison = self.comparison(&mut spelling, value, term);
                        spelling.replace(term.operands[0].clone(), comparison);
                    }
                    spelling.replace(value.clone(), String::new());
                    spelling.of(bytes.clone())
                }
            };
            spelling.replace(bytes, rewritten);
        }
        spelling.whole()
    }
}
