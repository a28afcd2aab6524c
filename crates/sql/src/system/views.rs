//! A view's query as SQL that would make the same view today.
//!
//! Its text goes on calling tables and columns by the names that they had. So a table that has
//! changed gets an alias and a list of column names, which also keeps its new columns out of the way.

use baton_catalog::{Meaning, Relation, StoredSql, View};
use baton_values::quote_ident;

use super::Source;
use super::listing::columns_of;

fn list<'n>(names: impl IntoIterator<Item = &'n String>) -> String {
    names.into_iter().map(|name| quote_ident(name)).collect::<Vec<_>>().join(", ")
}

impl Source<'_> {
    pub(super) fn view_text(&self, view: &View) -> String {
        let Some(binding) = &view.query.binding else { return format!(" {};", view.query.text) };
        let query = view.query.spell_with(self, |mark| match &mark.meaning {
            Meaning::Relation(source) => {
                let (relation, alias) = self.source_text(&view.query, mark.bytes.start, source)?;
                Some(relation + &alias)
            }
            Meaning::SchemaOf(oid) => {
                let is_bare = binding.marks.iter().any(|mark| match &mark.meaning {
                    Meaning::Relation(source) if source.oid == *oid => self
                        .source_text(&view.query, mark.bytes.start, source)
                        .is_some_and(|(_, alias)| alias.is_empty()),
                    _ => false,
                });
                let schema = self.names.schema(self.listing.relation(*oid)?.schema);
                Some(if is_bare { quote_ident(schema) + "." } else { String::new() })
            }
            Meaning::Star(columns) => columns.clone(),
            _ => None,
        });
        let names = || view.columns.iter().map(|column| &column.name);
        // The spelled cast of a literal would give an unnamed column a name.
        if names().eq(&binding.results) && !names().any(|name| name == "?column?") {
            return format!(" {query};");
        }
        let names = list(names());
        format!(" SELECT {names} FROM ({query}) {}({names});", quote_ident(&view.name))
    }

    /// The relation whose mark begins at `start`, and the alias that it needs, if any, after a space.
    fn source_text(
        &self,
        query: &StoredSql,
        start: usize,
        source: &baton_catalog::Source,
    ) -> Option<(String, String)> {
        let (binding, implied) = (query.binding.as_ref()?, query.implied());
        let relation = self.listing.relation(source.oid)?;
        let (name, alias) =
            (self.names.qualify(relation.schema, &relation.name), quote_ident(&source.name));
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
        if is_expanded && kept < live.len() && !matches!(relation, Relation::Virtual(_)) {
            let columns = list(live[..kept].iter().map(|(_, column)| &column.name));
            let alias = format!(" {alias}({})", list(&known_as[..kept]));
            return Some((format!("(SELECT {columns} FROM {name})"), alias));
        }
        let alias = match known_as.iter().eq(live.iter().map(|(_, column)| &column.name)) {
            true if source.name == relation.name => String::new(),
            true => format!(" {alias}"),
            false => format!(" {alias}({})", list(&known_as)),
        };
        Some((name, alias))
    }
}
