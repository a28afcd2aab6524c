//! A view's query, or a routine's standard body, as SQL that would mean the same today.
//!
//! Its text goes on calling tables and columns by the names that they had. So a table that has
//! changed gets an alias and a list of column names, which also keeps its new columns out of the way.

use baton_catalog::{Mark, Meaning, Relation, Routine, StandardBody, StoredSql, View};
use baton_query::{Holder, Shown, Speller};
use baton_values::{Result, quote_ident};

use super::Source;
use super::listing::columns_of;

fn list<'n>(names: impl IntoIterator<Item = &'n String>) -> String {
    names.into_iter().map(|name| quote_ident(name)).collect::<Vec<_>>().join(", ")
}

impl Source<'_> {
    pub(super) fn view_text(&self, view: &View) -> Result<String> {
        let Some(binding) = &view.query.binding else {
            return Ok(format!(" {};", view.query.text));
        };
        let query = self.spelled(&view.query, Holder::View)?;
        let names = || view.columns.iter().map(|column| &column.name);
        if names().eq(&binding.results) {
            return Ok(format!(" {query};"));
        }
        let names = list(names());
        Ok(format!(" SELECT {names} FROM ({query}) {}({names});", quote_ident(&view.name)))
    }

    pub(super) fn standard_body_text(&self, routine: &Routine) -> Result<Option<String>> {
        let Some(body) = &routine.standard_body else { return Ok(None) };
        let mut text = "BEGIN ATOMIC\n".to_owned();
        for sql in &body.statements {
            let statement = self.spelled(sql, Holder::Body(routine))?;
            if body.is_return {
                let [before, after] = StandardBody::AROUND_RESULT.map(str::len);
                return Ok(Some(format!("RETURN {}", &statement[before..statement.len() - after])));
            }
            text += &format!(" {statement};\n");
        }
        Ok(Some(text + "END"))
    }

    pub(super) fn spelled(&self, sql: &StoredSql, holder: Holder) -> Result<String> {
        let speller = &Speller::new(self.env, self, self.listing, sql, holder)?;
        let relations = sql.marks().iter().filter_map(|Mark { bytes, meaning }| {
            let Meaning::Relation(source) = meaning else { return None };
            Some((bytes.start, self.shown(sql, speller, bytes.start, source)?))
        });
        self.hidden.set(self.hidden.get().or(speller.hidden_routine()));
        Ok(speller.spell(&relations.collect()))
    }

    /// The relation whose mark begins at `start`, with an alias if it needs one.
    fn shown(
        &self,
        query: &StoredSql,
        speller: &Speller,
        start: usize,
        source: &baton_catalog::Source,
    ) -> Option<Shown> {
        let (binding, implied) = (query.binding.as_ref()?, query.implied());
        let relation = self.listing.whole(source.oid)?.relation(source.oid)?;
        if implied.is_some_and(|it| it.targets.contains(&start)) {
            let mut text = self.names.qualify(relation.schema, &relation.name);
            text.extend(
                (source.name != relation.name)
                    .then(|| format!(" AS {}", quote_ident(&source.name))),
            );
            return Some(Shown { text, name: source.name.clone(), schema: None });
        }
        let columns = columns_of(relation);
        let live: Vec<_> = columns.iter().enumerate().filter(|(_, it)| !it.dropped).collect();
        let then = |at: usize| source.columns.iter().find(|column| column.position == at);
        let is_taken = |name: &String| {
            binding.bare_names.contains(name) || source.columns.iter().any(|it| it.name == *name)
        };
        let mut known_as = Vec::new();
        for (at, column) in &live {
            // A natural join would match a new column to any other of the same name.
            let own = Some(column.name.clone());
            let own = own.filter(|_| !implied.is_some_and(|it| it.has_natural_join));
            let fresh = (1..).map(|number| format!("column_{start}_{at}_{number}"));
            let mut free = own.into_iter().chain(fresh);
            known_as.push(match then(*at) {
                Some(then) => then.name.clone(),
                None => free.find(|name| !is_taken(name) && !known_as.contains(name))?,
            });
        }
        let is_expanded = implied.is_some_and(|it| it.expanded.contains(&start));
        let kept = live.iter().take_while(|(at, _)| then(*at).is_some()).count();
        let needs_subquery = live.iter().any(|(at, _)| source.reads_host_of(*at))
            || is_expanded && kept < live.len() && !matches!(relation, Relation::Virtual(_));
        let has_own_names = known_as.iter().eq(live.iter().map(|(_, column)| &column.name));
        let mut text = self.names.qualify(relation.schema, &relation.name);
        if !needs_subquery && has_own_names && source.name == relation.name {
            let schema = Some(self.names.schema(relation.schema).to_owned());
            return Some(Shown { text, name: source.name.clone(), schema });
        }
        if needs_subquery {
            let columns = live[..kept].iter().map(|(at, column)| match quote_ident(&column.name) {
                name if source.reads_host_of(*at) => format!("pg_catalog.host({name})"),
                name => name,
            });
            let columns = Vec::from_iter(columns).join(", ");
            text = format!("(SELECT {columns} FROM {text})");
            known_as.truncate(kept);
        }
        let name = match speller.shares_its_name(start, source) {
            true => self.fresh_alias(query, start)?,
            false => source.name.clone(),
        };
        text += &format!(" {}", quote_ident(&name));
        if !known_as.is_empty() && (needs_subquery || !has_own_names) {
            text += &format!("({})", list(&known_as));
        }
        Some(Shown { text, name, schema: None })
    }

    /// A name that no item and no column of the query has.
    fn fresh_alias(&self, query: &StoredSql, start: usize) -> Option<String> {
        let text = query.text.to_lowercase();
        let has_column = |source: &baton_catalog::Source, name: &String| {
            let now = self.listing.relation(source.oid).map(columns_of).unwrap_or_default();
            source.columns.iter().any(|it| it.name == *name)
                || now.iter().any(|it| it.name == *name)
        };
        let mut names = (1..).map(|number| format!("table_{start}_{number}"));
        names.find(|name| !text.contains(name) && !query.sources().any(|it| has_column(it, name)))
    }
}
