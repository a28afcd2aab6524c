//! Spells stored text as SQL that would make the same definition today, as a dump needs it.
//!
//! Its marks give today's names and typed literals. But those can change what the rest of the text
//! means: a cast names a column, and an alias captures another table's name. The binder's
//! [`Notes`] say where, and this puts it right.

pub(crate) mod notes;

use std::collections::BTreeMap;
use std::ops::Range;

use baton_catalog::{
    Declared, Mark, Meaning, Relation, Source, Spelling, StoredSql, Table, spell_constant,
    spell_star,
};
use baton_values::{Context, Oid, Result, Type, quote_ident, to_text, unlimited_type_name};

use crate::{Environment, derived_name};
use notes::{Field, FunctionItem, Notes, Reading, Rewrite, StarColumn, Term};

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
    /// The routines of this name, in any schema.
    fn namesakes(&self, name: &str) -> Vec<&baton_catalog::Routine>;
}

/// What a stored text is part of.
#[derive(Clone, Copy)]
pub enum Holder<'a> {
    View,
    /// A statement in a routine's body.
    Body(&'a baton_catalog::Routine),
    /// A check, a generated column, or a part of an index.
    Table(&'a Table),
    Policy(&'a Table),
    Trigger(&'a Table),
    /// Of a domain over this type.
    DomainCheck(Declared),
    /// Any expression that can read no column.
    Default,
}

pub struct Speller<'a> {
    context: &'a dyn Context,
    listed: &'a dyn Definitions,
    sql: &'a StoredSql,
    notes: Notes,
    own_table: Option<&'a Table>,
    /// The name that finds that table from anywhere in the text.
    own_qualifier: String,
}

/// Text that no longer binds can't be used, so it has no meaning to keep, and needs no notes.
fn unless_broken(notes: Result<Notes>) -> Result<Notes> {
    notes.or_else(|error| match &error.state.code()[..2] {
        "0A" | "22" | "42" | "54" => Ok(Notes::default()),
        _ => Err(error),
    })
}

impl<'a> Speller<'a> {
    /// `context` gives the names in constants.
    pub fn new(
        env: &dyn Environment,
        context: &'a dyn Context,
        listed: &'a dyn Definitions,
        sql: &'a StoredSql,
        holder: Holder<'a>,
    ) -> Result<Self> {
        let notes = unless_broken(Notes::of(env, listed, sql, holder))?;
        let own_table = match holder {
            Holder::Table(table) | Holder::Policy(table) | Holder::Trigger(table) => Some(table),
            _ => None,
        };
        let qualifier = |table: &Table| {
            // A name with a schema passes over all other items.
            let is_rival =
                |(name, oid): &(_, Option<Oid>)| *name == *table.name && *oid != Some(table.oid);
            let schema = || to_text(context, Type::RegNamespace, &table.schema.into()) + ".";
            notes.items.iter().any(is_rival).then(schema).unwrap_or_default()
                + &quote_ident(&table.name)
        };
        let own_qualifier = own_table.map(qualifier).unwrap_or_default();
        Ok(Self { context, listed, sql, notes, own_table, own_qualifier })
    }

    /// The indexes of the constraints that must be there before the text is loaded.
    pub fn keys(&self) -> impl Iterator<Item = Oid> {
        self.notes.keys.iter().copied()
    }

    /// Beside a subquery's items, only the table's name keeps a column from being taken for theirs.
    fn own_name(&self, mark: &Mark) -> Option<String> {
        let name = self.sql.own_name(mark, self.own_table?)?;
        Some(match mark.meaning {
            Meaning::OwnTable => self.own_qualifier.clone(),
            _ if self.notes.items.is_empty() => name,
            _ => format!("{}.{name}", self.own_qualifier),
        })
    }

    /// A bare name would stand for a column that has it, and not for the row.
    fn own_row(&self, alias: Option<&str>, is_listed: bool) -> Option<String> {
        let table = self.own_table?;
        let name = alias.unwrap_or(&table.name);
        let is_safe =
            self.notes.items.is_empty() && table.live_columns().all(|(_, it)| it.name != name);
        let row = format!("{}.*", alias.unwrap_or(&self.own_qualifier));
        (!is_safe).then(|| if is_listed { format!("COALESCE({row})") } else { row })
    }

    /// Whether a parameter's name might now mean something else, or nothing.
    fn needs_number(&self, written: &str) -> bool {
        let has_it = |relation: &Relation| {
            let mut columns = relation.row_columns().into_iter().flatten();
            columns.any(|it| it.name.eq_ignore_ascii_case(written))
        };
        let row_types = self.sql.binding.iter().flat_map(|binding| &binding.row_types);
        let sources = self.sql.sources().chain(row_types);
        written.contains(['.', '"'])
            || sources.filter_map(|it| self.listed.relation(it.oid)).any(has_it)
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

    /// A routine that it calls, but that the spelled text would not reach if it were loaded.
    pub fn hidden_routine(&self) -> Option<Oid> {
        self.notes.hidden_routine
    }

    /// `relations` go by the starts of their marks.
    pub fn spell(&self, relations: &BTreeMap<usize, Shown>) -> String {
        let column = |it: &StarColumn| {
            it.spell(&self.own_qualifier, |start| Some(&relations.get(&start)?.name))
        };
        let mut spelling = self.sql.spelling(self.context, |mark| match &mark.meaning {
            Meaning::Relation(_) => Some(relations.get(&mark.bytes.start)?.text.clone()),
            Meaning::Parameter(at) if self.needs_number(&self.sql.text[mark.bytes.clone()]) => {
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
            // A `*` that no list stands for has a mark too, but that leaves it as it is.
            let at = self.sql.marks().binary_search_by_key(&bytes.start, |it| it.bytes.start);
            let is_marked = at.is_ok_and(|at| self.sql.marks()[at].meaning != Meaning::Star(None));
            if !is_marked {
                spelling.replace(bytes.clone(), self.own_qualifier.clone());
            }
        }
        for (bytes, alias) in self.notes.join_aliases.values() {
            spelling.replace(bytes.clone(), alias.clone());
        }
        self.finish(spelling)
    }

    /// A list of aliases gives the old fields their old names, and keeps the new ones out of the way.
    fn function_item(&self, spelling: &Spelling, item: &FunctionItem) -> String {
        let FunctionItem { call, name, columns, slots } = item;
        let kept = Vec::from_iter(columns.iter().filter_map(|it| match it {
            Field::Kept(name) => Some(quote_ident(name)),
            _ => None,
        }));
        let is_taken = |name: &str| {
            kept.contains(&quote_ident(name))
                || self.sql.binding.iter().flat_map(|it| &it.bare_names).any(|it| it == name)
                || self.sql.implied().is_some_and(|it| it.has_natural_join)
        };
        let text = self.sql.text.to_lowercase();
        let alias = |(at, field): (usize, &Field)| match field {
            Field::New(name) if is_taken(name) => (1..)
                .map(|number| format!("column_{}_{at}_{number}", call.start))
                .find(|it| !text.contains(it)),
            Field::New(name) | Field::Kept(name) => Some(quote_ident(name)),
            Field::Dropped => None,
        };
        let all = Vec::from_iter(columns.iter().enumerate().filter_map(alias)).join(", ");
        let name = quote_ident(name);
        let spelled = format!("{} {name}({all})", spelling.of(call.clone()));
        if !self.notes.expanded.iter().any(|it| it.start < slots.end && slots.start < it.end) {
            return spelled;
        }
        let is_lateral = self.sql.text[..call.start].trim_end().to_lowercase().ends_with("lateral");
        let lateral = if is_lateral { "" } else { "LATERAL " };
        format!("{lateral}(SELECT {} FROM {spelled}) {name}", kept.join(", "))
    }

    fn cast(&self, value: String, to: Declared) -> String {
        match to.domain {
            Some(_) => {
                format!("({value})::{}", to_text(self.context, Type::RegType, &to.oid().into()))
            }
            None => format!("({value})::{}", unlimited_type_name(self.context, to.ty)),
        }
    }

    fn constant(&self, Reading { ty, value, domain, .. }: &Reading) -> String {
        let constant = spell_constant(self.context, *ty, value, domain.is_some());
        match *domain {
            Some(oid) => {
                format!("{constant}::{}", to_text(self.context, Type::RegType, &oid.into()))
            }
            None => constant,
        }
    }

    fn comparison(&self, spelling: &mut Spelling, value: &Range<usize>, term: &Term) -> String {
        for it in &term.readings {
            spelling.replace(it.bytes.clone(), self.constant(it));
        }
        let operands: Vec<_> = term.operands.iter().map(|it| spelling.of(it.clone())).collect();
        format!("{} {} ({})", spelling.of(value.clone()), term.operator, operands.join(", "))
    }

    fn finish(&self, mut spelling: Spelling) -> String {
        for reading in self.notes.readings.values().filter(|reading| !reading.is_mixed) {
            spelling.replace(reading.bytes.clone(), self.constant(reading));
        }
        self.notes.counts.iter().for_each(|start| spelling.restore(*start));
        for (&(length, start, _), rewrite) in &self.notes.rewrites {
            let bytes = start..start + length;
            let rewritten = match rewrite {
                Rewrite::Name(name) => name.clone(),
                Rewrite::OwnRow { alias, is_listed } => {
                    let Some(row) = self.own_row(alias.as_deref(), *is_listed) else { continue };
                    row
                }
                Rewrite::OwnFields { columns, is_star } => {
                    let list = columns.iter().map(|it| it.spell(&self.own_qualifier, |_| None));
                    let row = format!("ROW({})", Vec::from_iter(list).join(", "));
                    if *is_star { format!("({row}).*") } else { row }
                }
                Rewrite::BuiltIn { name, rivals } => {
                    let name = quote_ident(name);
                    if !rivals
                        .iter()
                        .filter_map(|it| self.context.function_name(*it))
                        .any(|it| it == name)
                    {
                        continue;
                    }
                    format!("pg_catalog.{name}")
                }
                Rewrite::Field(name) => {
                    format!("({}).{}", spelling.of(bytes.clone()), quote_ident(name))
                }
                Rewrite::Argument(ty) => self.cast(spelling.of(bytes.clone()), *ty),
                Rewrite::Variadic(ty) => {
                    let array = format!("ARRAY[{}]", spelling.of(bytes.clone()));
                    format!("VARIADIC {}", ty.iter().fold(array, |it, ty| self.cast(it, *ty)))
                }
                Rewrite::Target(ty) => {
                    let ty = to_text(self.context, Type::RegType, &(*ty).into());
                    format!("{} AS {ty}", spelling.of(bytes.clone()))
                }
                Rewrite::PlainRow(_) if !self.notes.mixes_records => continue,
                Rewrite::PlainRow(columns) => {
                    let (row, alias) = (spelling.of(bytes.clone()), format!("whole_row_{start}"));
                    let columns =
                        Vec::from_iter(columns.iter().map(|it| quote_ident(it))).join(", ");
                    format!(
                        "(SELECT {alias} FROM (SELECT ({row}).*) {alias}({columns}) \
                         WHERE pg_catalog.num_nulls({row}) = 0)"
                    )
                }
                Rewrite::Function(item) => self.function_item(&spelling, item),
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
