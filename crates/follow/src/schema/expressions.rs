//! The expressions in defaults, checks, indexes, policies, triggers, views and routines.
//!
//! PostgreSQL prints them from its parse trees, and Baton much as they were written. So where two texts differ,
//! Baton plans both, and they are the same if their plans are.

use std::collections::{BTreeMap, BTreeSet};

use super::script::tokens;
use crate::Result;
use crate::client::Connection;
use crate::rights::AS_NOBODY;
use crate::sql::{BRIEFLY, IS_USERS, list};

#[derive(PartialEq, Eq)]
struct Expression {
    text: String,
    /// A query that computes it. It is empty for a routine's body or settings, which are compared as words.
    query: String,
}

/// By the description of their places.
#[derive(PartialEq, Eq)]
pub struct Expressions(BTreeMap<String, Expression>);

/// Each gives a place, its expression, and what comes before and after that in a query.
fn queries() -> Vec<String> {
    let relations = "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace";
    let (relation, name) =
        ("n.nspname || '.' || c.relname", "format('%I.%I', n.nspname, c.relname)");
    let (of_row, domains) = (
        format!("'SELECT ', ' FROM ' || {name}"),
        "pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace",
    );
    let routines = "pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace";
    let mut queries = vec![
        format!(
            "'the default of ' || {relation} || '.' || a.attname, pg_get_expr(adbin, adrelid),
                 'SELECT (', format(')::%s FROM %s', format_type(a.atttypid, NULL), {name})
             FROM {relations} JOIN pg_attrdef ON adrelid = c.oid JOIN pg_attribute a ON attrelid = c.oid AND attnum = adnum WHERE true"
        ),
        format!(
            "'constraint ' || conname || ' on ' || {relation}, pg_get_expr(conbin, conrelid), {of_row}
             FROM {relations} JOIN pg_constraint ON conrelid = c.oid WHERE contype = 'c'"
        ),
        format!(
            "'constraint ' || conname || ' on ' || n.nspname || '.' || t.typname, pg_get_expr(conbin, 0),
                 'SELECT ', format(' FROM unnest(ARRAY[NULL::%s]) v (value)', format_type(t.typbasetype, NULL))
             FROM {domains} JOIN pg_constraint ON contypid = t.oid WHERE contype = 'c'"
        ),
        format!(
            "'the default of ' || n.nspname || '.' || t.typname, pg_get_expr(t.typdefaultbin, 0),
                 'SELECT (', ')::' || format_type(t.typbasetype, NULL)
             FROM {domains} WHERE t.typdefaultbin IS NOT NULL"
        ),
        format!(
            "'the condition of trigger ' || tgname || ' on ' || {relation},
                 substring(pg_get_triggerdef(g.oid) FROM ' FOR EACH \\w+ WHEN (.*) EXECUTE FUNCTION '),
                 'SELECT ', format(' FROM %s \"old\", %1$s \"new\"', {name})
             FROM {relations} JOIN pg_trigger g ON tgrelid = c.oid WHERE tgqual IS NOT NULL AND tgparentid = 0"
        ),
        format!(
            "'the transition tables of trigger ' || tgname || ' on ' || {relation}, format('old %s, new %s', tgoldtable, tgnewtable), '', ''
             FROM {relations} JOIN pg_trigger ON tgrelid = c.oid WHERE NOT tgisinternal AND tgparentid = 0"
        ),
        format!("'view ' || {relation}, rtrim(pg_get_viewdef(c.oid), ';'), '(', ')' FROM {relations} WHERE c.relkind = 'v'"),
        format!(
            "'the body of ' || p.oid::regprocedure::text, pg_get_function_sqlbody(p.oid), '', '' FROM {routines} WHERE p.prosrc = ''"
        ),
        format!(
            "'the settings of ' || p.oid::regprocedure::text, array_to_string(p.proconfig, ', '), '', ''
             FROM {routines} WHERE p.proconfig IS NOT NULL"
        ),
    ];
    for (what, column) in [("expression", "indexprs"), ("condition", "indpred")] {
        queries.push(format!(
            "'the {what} of index ' || n.nspname || '.' || i.relname, pg_get_expr({column}, indrelid), {of_row}
             FROM {relations} JOIN pg_index ON indrelid = c.oid JOIN pg_class i ON i.oid = indexrelid
             WHERE {column} IS NOT NULL AND NOT i.relispartition"
        ));
    }
    for (what, column) in [("USING", "polqual"), ("WITH CHECK", "polwithcheck")] {
        queries.push(format!(
            "'the {what} of policy ' || polname || ' on ' || {relation}, coalesce(pg_get_expr({column}, polrelid), 'NULL'), {of_row}
             FROM {relations} JOIN pg_policy ON polrelid = c.oid WHERE true"
        ));
    }
    queries
}

/// The words, without what PostgreSQL adds as it prints: parentheses, casts, qualifiers and aliases.
fn bare(text: &str) -> Vec<String> {
    const OF_TYPES: [&str; 9] =
        ["varying", "precision", "with", "without", "time", "zone", "[", "]", ":"];
    let (mut words, mut skips, mut is_in_type) = (Vec::new(), false, false);
    for token in tokens(text) {
        let word = if token.starts_with('\'') {
            token.into()
        } else {
            token.to_lowercase().replace('"', "")
        };
        match &*word {
            ":" => (skips, is_in_type) = (true, true),
            "as" => skips = true,
            "." if is_in_type => skips = true,
            "." => drop(words.pop()),
            _ if std::mem::take(&mut skips) || is_in_type && OF_TYPES.contains(&&*word) => {}
            "(" | ")" | ";" => is_in_type = false,
            _ => {
                is_in_type = false;
                words.push(word);
            }
        }
    }
    words
}

/// The schemas and names of the users' routines that it calls, since a plan shows only the names.
fn called(text: &str) -> BTreeSet<[String; 2]> {
    let words = Vec::from_iter(tokens(text).map(|it| it.to_lowercase().replace('"', "")));
    let calls = words
        .windows(5)
        .filter(|it| it[0] != ":" && it[1] != "pg_catalog" && it[2] == "." && it[4] == "(");
    let first = words.first_chunk().filter(|[_, dot, _, open]| dot == "." && open == "(");
    let first = first.filter(|it| it[0] != "pg_catalog").map(|it| [it[0].clone(), it[2].clone()]);
    calls.map(|it| [it[1].clone(), it[3].clone()]).chain(first).collect()
}

/// `None` if Baton can't plan it. Nothing is run, and whatever the text is, it is one statement.
async fn plan(baton: &mut Connection, query: &str) -> Result<Option<Vec<[String; 1]>>> {
    let (begin, end) = match baton.is_in_transaction {
        true => ("SAVEPOINT plan", "ROLLBACK TO plan; RELEASE plan"),
        false => ("BEGIN", "ROLLBACK"),
    };
    [begin, AS_NOBODY, &format!("EXPLAIN (VERBOSE, COSTS OFF) {query}")]
        .iter()
        .for_each(|sql| baton.queue(sql, &[]));
    let plan = match baton.synced_rows().await {
        Err(failure) if failure.is_passing() => return Err(failure),
        ending => ending.ok(),
    };
    baton.run(end).await.map(|_| plan)
}

impl Expression {
    async fn means(&self, other: &Self, baton: Option<&mut Connection>) -> Result<bool> {
        if self.text == other.text || self.query.is_empty() {
            return Ok(bare(&self.text) == bare(&other.text));
        }
        let Some(baton) = baton.filter(|_| called(&self.text) == called(&other.text)) else {
            return Ok(false);
        };
        let ours = plan(baton, &self.query).await?;
        Ok(ours.is_some() && ours == plan(baton, &other.query).await?)
    }
}

impl Expressions {
    pub async fn read(server: &mut Connection) -> Result<Self> {
        let queries = list(queries().iter().map(|it| format!("SELECT {it} AND {IS_USERS}")), ";");
        let placed = |[place, text, before, after]: [String; 4]| {
            let query = if before.is_empty() { before } else { format!("{before}{text}{after}") };
            (place, Expression { text, query })
        };
        Ok(Self(
            server.rows(&format!("{BRIEFLY}; {queries}")).await?.into_iter().map(placed).collect(),
        ))
    }

    /// In the places that both sides have.
    pub async fn differences(
        &self,
        target: &Self,
        mut baton: Option<&mut Connection>,
    ) -> Result<Vec<String>> {
        let mut found = Vec::new();
        for (place, ours) in &self.0 {
            if let Some(theirs) = target.0.get(place)
                && !ours.means(theirs, baton.as_deref_mut()).await?
            {
                let [ours, theirs] =
                    [ours, theirs].map(|it| list(it.text.lines().map(str::trim), " "));
                found.push(format!("{place} is {ours} on the source, and {theirs} on the target"));
            }
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_is_the_same_without_what_postgres_adds() {
        let written = "BEGIN ATOMIC select id+1 from t where name = 'A'; END";
        let printed = "BEGIN ATOMIC\n SELECT (t.id + 1) AS next FROM public.t WHERE ((t.name)::text = 'A'::character varying);\nEND";
        assert_eq!(bare(written), bare(printed));
        for other in ["id+2", "id-1", "other+1"].map(|it| written.replace("id+1", it)) {
            assert_ne!(bare(&other), bare(printed));
        }
        assert_ne!(bare(&written.replace("'A'", "'a'")), bare(printed));
    }
}
