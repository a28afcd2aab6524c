//! The expressions in defaults, checks, indexes, policies, triggers, views and routines.
//!
//! PostgreSQL prints them from its parse trees, and Baton much as they were written. So where two texts differ,
//! Baton plans both. A plan shows no schemas, no types' modifiers and only a part of a subquery, so those are
//! compared as words.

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
pub struct Expressions {
    places: BTreeMap<String, Expression>,
    schemas: BTreeSet<String>,
}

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
            "'the default of ' || {relation} || '.' || a.attname, coalesce(pg_get_expr(adbin, adrelid), 'NULL'),
                 'SELECT (', format(')::%s FROM %s', format_type(a.atttypid, NULL), {name})
             FROM {relations} JOIN pg_attribute a ON attrelid = c.oid LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum
             WHERE c.relkind IN ('r', 'p', 'v') AND attnum > 0 AND NOT attisdropped AND (adbin IS NOT NULL OR NOT c.relispartition)"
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
            "'the default of ' || n.nspname || '.' || t.typname, coalesce(pg_get_expr(t.typdefaultbin, 0), 'NULL'),
                 'SELECT (', ')::' || format_type(t.typbasetype, NULL)
             FROM {domains} WHERE t.typtype = 'd'"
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
        // Words alone would miss parentheses and casts. Its arguments stand as columns, if they have names.
        format!(
            "'the result of ' || p.oid::regprocedure::text, substring(pg_get_function_sqlbody(p.oid) FROM 7),
                 'SELECT ', format(' FROM jsonb_to_record(''{{}}'') %I (%s)', proname, pg_get_function_identity_arguments(p.oid))
             FROM {routines} WHERE p.prosrc = '' AND pg_get_function_sqlbody(p.oid) ~* '^RETURN'
                 AND pg_get_function_sqlbody(p.oid) !~ '\\$\\d' AND p.proargmodes IS NULL AND '' <> ALL (p.proargnames)
                 AND NOT EXISTS (SELECT FROM pg_type WHERE typtype = 'p' AND oid = ANY (p.proargtypes::oid[]))"
        ),
        format!(
            "'the settings of ' || p.oid::regprocedure::text, replace(array_to_string(p.proconfig, ', '), '.', ' dot '), '', ''
             FROM {routines} WHERE p.proconfig IS NOT NULL"
        ),
    ];
    let keys = "(SELECT string_agg(pg_get_indexdef(indexrelid, k, false), ', ' ORDER BY k) FROM generate_series(1, indnkeyatts) k)";
    for (what, column, text) in
        [("key", "indexprs", keys), ("condition", "indpred", "pg_get_expr(indpred, indrelid)")]
    {
        queries.push(format!(
            "'the {what} of index ' || n.nspname || '.' || i.relname, {text}, {of_row}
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
    let mut was_name = false;
    for token in tokens(text) {
        let word = if token.starts_with('\'') {
            token.into()
        } else {
            token.to_lowercase().replace('"', "")
        };
        let follows_name = std::mem::replace(
            &mut was_name,
            token.starts_with(|it: char| it.is_alphabetic() || "_\"".contains(it)),
        );
        match &*word {
            ":" => (skips, is_in_type) = (true, true),
            "as" => skips = true,
            "." if is_in_type => skips = true,
            "." if !follows_name => words.push(word),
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

/// Whether they have the same words, apart from how PostgreSQL spells out `IN`, `BETWEEN` and their like.
fn have_same_words(one: &str, other: &str) -> bool {
    const SPELLINGS: [(&str, &[&str]); 10] = [
        ("between", &["between", "not", "and", "or", "<", ">", "="]),
        ("in", &["in", "not", "any", "all", "array", "[", "]", "<", ">", "="]),
        ("like", &["like", "not", "!", "~"]),
        ("ilike", &["ilike", "not", "!", "~", "*"]),
        ("!", &["!", "=", "<", ">"]),
        ("cast", &["cast"]),
        ("else", &["else", "null"]),
        ("trim", &["both", "from"]),
        ("asc", &["asc"]),
        ("inner", &["inner"]),
    ];
    // An alias may have been written without its `AS`.
    let all = Vec::from_iter(
        tokens(one).chain(tokens(other)).map(|it| it.to_lowercase().replace('"', "")),
    );
    let aliases = BTreeSet::from_iter(all.windows(2).filter(|it| it[0] == "as").map(|it| &it[1]));
    let sides = [one, other].map(|text| {
        // It may quote a number, and always says which kind of join is outer.
        let is_number = |it: &&str| it.parse::<f64>().is_ok();
        let unquoted = |word: String| match Some(word.trim_matches('\'')).filter(is_number) {
            Some(number) => tokens(number).map(str::to_owned).collect(),
            None => vec![word],
        };
        Vec::from_iter(
            bare(text)
                .into_iter()
                .filter(|it| it != "outer" && !aliases.contains(it))
                .flat_map(unquoted),
        )
    });
    let count = |side: usize, word: &str| sides[side].iter().filter(|it| *it == word).count();
    let respelled =
        Vec::from_iter(SPELLINGS.iter().filter(|(word, _)| count(0, word) != count(1, word)));
    // `BETWEEN` names its operand twice.
    let repeats = count(0, "between") != count(1, "between");
    let [one, other] = sides.each_ref().map(|words| {
        let mut seen = BTreeSet::new();
        let kept = words
            .iter()
            .filter(|word| !respelled.iter().any(|(_, parts)| parts.contains(&word.as_str())));
        Vec::from_iter(kept.filter(|word| seen.insert(*word) || !repeats))
    });
    one == other
}

/// The names in users' schemas, and the modifiers of types that it casts to.
fn unplanned(text: &str, schemas: &BTreeSet<String>) -> BTreeSet<String> {
    let words = Vec::from_iter(
        tokens(text)
            .map(|it| if it.starts_with('"') { it.replace('"', "") } else { it.to_lowercase() }),
    );
    let mut found = BTreeSet::new();
    for at in 0..words.len() {
        let rest = Vec::from_iter(words[at..].iter().take(9).map(String::as_str));
        match &rest[..] {
            [schema, ".", name, ..] if schemas.contains(*schema) => {
                found.insert(format!("{schema}.{name}"))
            }
            [":" | "as", _, "(", modifier @ ..]
            | [":" | "as", _, "varying", "(", modifier @ ..]
                if modifier.first().is_some_and(|it| it.parse::<u32>().is_ok()) =>
            {
                found.insert(
                    modifier
                        .iter()
                        .take_while(|it| **it != ")")
                        .copied()
                        .collect::<String>()
                        .trim_end_matches(",0")
                        .into(),
                )
            }
            _ => continue,
        };
    }
    found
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
    async fn means(
        &self,
        other: &Self,
        schemas: &BTreeSet<String>,
        baton: Option<&mut Connection>,
    ) -> Result<bool> {
        if self.text == other.text {
            return Ok(true);
        }
        let is_query = tokens(&self.text)
            .any(|it| ["select", "values"].iter().any(|word| it.eq_ignore_ascii_case(word)));
        let is_worded = is_query || self.query.is_empty();
        if unplanned(&self.text, schemas) != unplanned(&other.text, schemas)
            || is_worded && !have_same_words(&self.text, &other.text)
        {
            return Ok(false);
        }
        let Some(baton) = baton.filter(|_| !self.query.is_empty()) else {
            return Ok(self.query.is_empty());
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
        let places =
            server.rows(&format!("{BRIEFLY}; {queries}")).await?.into_iter().map(placed).collect();
        let schemas = server
            .rows::<1>(&format!("SELECT nspname FROM pg_namespace n WHERE {IS_USERS}"))
            .await?;
        Ok(Self { places, schemas: schemas.concat().into_iter().collect() })
    }

    /// In the places that both sides have.
    pub async fn differences(
        &self,
        target: &Self,
        mut baton: Option<&mut Connection>,
    ) -> Result<Vec<String>> {
        let mut found = Vec::new();
        for (place, ours) in &self.places {
            if let Some(theirs) = target.places.get(place)
                && !ours.means(theirs, &self.schemas, baton.as_deref_mut()).await?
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
        assert!(!have_same_words("RETURN x * 1.05", "RETURN (x * 2.05)"));
        assert!(have_same_words(
            "RETURN x in (1, -2)",
            "RETURN (x = ANY (ARRAY[1, '-2'::integer]))"
        ));
        assert!(have_same_words("RETURN x between 1 and 2", "RETURN ((x >= 1) AND (x <= 2))"));
    }
}
