//! The expressions in defaults, checks, indexes, policies, triggers, views and routines.
//!
//! PostgreSQL prints them from its parse trees, and Baton much as they were written. So where two texts differ,
//! PostgreSQL reads each into a temporary routine or view and prints that, in a transaction that is rolled back. It runs
//! nothing for that, and its text has all that the tree has. Between two Batons, the words must be the same.

use std::collections::BTreeMap;

use super::script::{spans, tokens};
use crate::Result;
use crate::client::Connection;
use crate::sql::{BRIEFLY, IS_USERS, list};

/// PostgreSQL's text can change when it is read again, as an `IN` of `varchar`s does, but not for long.
const READINGS: usize = 3;

#[derive(PartialEq, Eq)]
struct Expression {
    text: String,
    /// With the text between them, they define a temporary object. They are empty if the text is no SQL.
    before: String,
    after: String,
}

/// By the description of their places.
#[derive(PartialEq, Eq)]
pub struct Expressions(BTreeMap<String, Expression>);

/// A place, with the source's text and the target's.
pub struct Difference<'a>(&'a str, [&'a str; 2]);

/// Each gives a place, and the fields of its expression.
fn queries() -> Vec<String> {
    let relations = "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace";
    let (relation, name) =
        ("n.nspname || '.' || c.relname", "format('%I.%I', n.nspname, c.relname)");
    let body = "RETURNS void BEGIN ATOMIC";
    let select = format!("'FUNCTION pg_temp.f() {body} SELECT ROW('");
    let of_row = format!("{select}, format(') FROM %s; END', {name})");
    let domains = "pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace";
    let routines = "pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace";
    let routine = "format('%s pg_temp.%I(', CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END, proname)";
    let result = "concat(') ', 'RETURNS ' || pg_get_function_result(p.oid), ' LANGUAGE sql ')";
    let mut queries = vec![
        format!(
            "'the default of ' || {relation} || '.' || a.attname, coalesce(pg_get_expr(adbin, adrelid), 'NULL'),
                 {select} || '(', format(')::%s) FROM %s; END', format_type(a.atttypid, -1), {name})
             FROM {relations} JOIN pg_attribute a ON attrelid = c.oid LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum
             WHERE c.relkind IN ('r', 'p', 'v') AND attnum > 0 AND NOT attisdropped"
        ),
        format!(
            "'constraint ' || conname || ' on ' || {relation}, pg_get_expr(conbin, conrelid), {of_row}
             FROM {relations} JOIN pg_constraint ON conrelid = c.oid WHERE contype = 'c'"
        ),
        format!(
            "'constraint ' || conname || ' on ' || n.nspname || '.' || t.typname, pg_get_expr(conbin, 0),
                 format('FUNCTION pg_temp.f(value %s) {body} SELECT ROW(', format_type(t.typbasetype, -1)), '); END'
             FROM {domains} JOIN pg_constraint ON contypid = t.oid WHERE contype = 'c'"
        ),
        format!(
            "'the default of ' || n.nspname || '.' || t.typname, coalesce(pg_get_expr(t.typdefaultbin, 0), 'NULL'),
                 {select} || '(', format(')::%s); END', format_type(t.typbasetype, -1))
             FROM {domains} WHERE t.typtype = 'd'"
        ),
        format!(
            "'the condition of trigger ' || tgname || ' on ' || {relation},
                 substring(pg_get_triggerdef(g.oid) FROM ' FOR EACH \\w+ WHEN (.*) EXECUTE FUNCTION '),
                 {select}, format(') FROM %s \"old\", %1$s \"new\"; END', {name})
             FROM {relations} JOIN pg_trigger g ON tgrelid = c.oid WHERE tgqual IS NOT NULL AND tgparentid = 0"
        ),
        format!(
            "'the transition tables of trigger ' || tgname || ' on ' || {relation},
                 format('old %I, new %I', coalesce(tgoldtable, ''), coalesce(tgnewtable, '')), '', ''
             FROM {relations} JOIN pg_trigger ON tgrelid = c.oid WHERE NOT tgisinternal AND tgparentid = 0"
        ),
        format!(
            "'view ' || {relation}, rtrim(pg_get_viewdef(c.oid), ';'), format('VIEW pg_temp.v (%s) AS ',
                 (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)), ''
             FROM {relations} WHERE c.relkind = 'v'"
        ),
        format!(
            "'the body of ' || p.oid::regprocedure::text, pg_get_function_sqlbody(p.oid),
                 {routine} || pg_get_function_arguments(p.oid) || {result}, '' FROM {routines} WHERE p.prosrc = ''"
        ),
        format!(
            "'the list of arguments of ' || p.oid::regprocedure::text, pg_get_function_arguments(p.oid),
                 {routine}, {result} || 'AS ''SELECT''' FROM {routines} WHERE p.prokind IN ('f', 'p')"
        ),
        format!(
            "'the settings of ' || p.oid::regprocedure::text, 
                 (SELECT string_agg(format('%s = %L', split_part(s, '=', 1), substring(s FROM '=(.*)')), ', ' ORDER BY lower(s) COLLATE \"C\")
                  FROM unnest(p.proconfig) s), '', ''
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

/// Without the case of those that aren't quoted.
fn words(text: &str) -> Vec<String> {
    let word = |it: &str| match it.ends_with(['\'', '"', '$']) {
        true => it.to_owned(),
        false => it.to_ascii_lowercase(),
    };
    tokens(text).map(word).collect()
}

/// Puts `NULL` for each literal that may be an array, a row or a range, and returns those too. To read one,
/// PostgreSQL would run the checks of any domain in it.
fn without_containers(text: &str) -> (String, Vec<&str>) {
    let (mut rest, mut literals) = (String::new(), Vec::new());
    for (span, counts) in spans(text) {
        let may_contain = match span.strip_prefix('\'') {
            Some(plain) => plain.trim_start().starts_with(['{', '(', '[']) || rest.ends_with('&'),
            None => {
                counts
                    && span.len() > 1
                    && span.ends_with(['\'', '$'])
                    && span.starts_with(['e', 'E', '$'])
            }
        };
        literals.extend(may_contain.then_some(span));
        rest += if may_contain { " NULL " } else { span };
    }
    (rest, literals)
}

/// How PostgreSQL prints the object, once that has settled. `None` if it refuses it.
async fn printed(postgres: &mut Connection, definition: &str) -> Result<Option<String>> {
    let (begin, end) = match postgres.is_in_transaction {
        true => ("SAVEPOINT printing", "ROLLBACK TO printing; RELEASE printing"),
        false => ("BEGIN", "ROLLBACK"),
    };
    // It is none of the event triggers' business, if the role may say so.
    let prepare = format!(
        "{begin}; {BRIEFLY}; SET LOCAL check_function_bodies = off; SET LOCAL search_path = pg_catalog, pg_temp;
         SELECT set_config('session_replication_role', 'replica', true) WHERE current_setting('is_superuser') = 'on';
         DISCARD TEMP"
    );
    let print = "SELECT pg_get_functiondef(oid) FROM pg_proc WHERE pronamespace = pg_my_temp_schema()
        UNION ALL SELECT 'CREATE OR REPLACE VIEW pg_temp.v AS ' || pg_get_viewdef(oid) FROM pg_class WHERE relnamespace = pg_my_temp_schema()";
    postgres.run(&prepare).await?;
    let mut text = Some(format!("CREATE {definition}"));
    for _ in 0..READINGS {
        let Some(read) = text.take() else { break };
        // Whatever the text is, it is one statement.
        [&read, print].iter().for_each(|sql| postgres.queue(sql, &[]));
        match postgres.synced_rows().await {
            Err(failure) if failure.is_passing() => return Err(failure),
            ending => text = ending.unwrap_or_default().pop().map(|[it]| it),
        }
        if text.as_ref() == Some(&read) {
            break;
        }
    }
    postgres.run(end).await.map(|_| text)
}

/// Baton may name a view's columns by a query around its own.
fn inner_query(view: &str) -> Option<&str> {
    let (columns, rest) = view.trim().strip_prefix("SELECT ")?.split_once(" FROM (")?;
    let (query, alias) = rest.strip_suffix(&format!("({columns})"))?.rsplit_once(") ")?;
    (tokens(alias).count() == 1).then_some(query)
}

impl Expression {
    /// How PostgreSQL prints each of its spellings, with the literals that it wasn't shown.
    async fn forms(&self, postgres: &mut Connection) -> Result<Vec<(String, String)>> {
        let mut forms = Vec::new();
        for text in [&*self.text].into_iter().chain(inner_query(&self.text)) {
            let definition = format!("{}{text}{}", self.before, self.after);
            let (definition, literals) = without_containers(&definition);
            forms.extend(printed(postgres, &definition).await?.map(|it| (it, list(literals, " "))));
        }
        Ok(forms)
    }

    async fn means(&self, other: &Self, postgres: &mut Connection) -> Result<bool> {
        if self.before.is_empty() {
            return Ok(false);
        }
        let (ours, theirs) = (self.forms(postgres).await?, other.forms(postgres).await?);
        Ok(ours.iter().any(|it| theirs.contains(it)))
    }
}

impl Difference<'_> {
    /// Whether the texts would be the same, if the source's had the second of each pair of types for the first.
    pub fn follows_from(&self, types: &[[&str; 2]]) -> bool {
        let cast = |ty: &str| format!(" : : {} ", list(words(ty), " "));
        let [ours, theirs] = self.1.map(|text| format!(" {} ", list(words(text), " ")));
        types.iter().fold(ours, |text, [old, new]| text.replace(&cast(old), &cast(new))) == theirs
    }
}

impl std::fmt::Display for Difference<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [ours, theirs] = self.1.map(|it| list(it.lines().map(str::trim), " "));
        write!(f, "{} is {ours} on the source, and {theirs} on the target", self.0)
    }
}

impl Expressions {
    pub async fn read(server: &mut Connection) -> Result<Self> {
        let queries = list(queries().iter().map(|it| format!("SELECT {it} AND {IS_USERS}")), ";");
        let placed =
            |[place, text, before, after]: [String; 4]| (place, Expression { text, before, after });
        let rows = server.rows(&format!("{BRIEFLY}; {queries}")).await?;
        Ok(Self(rows.into_iter().map(placed).collect()))
    }

    /// In the places that both sides have.
    pub async fn differences<'a>(
        &'a self,
        target: &'a Self,
        mut postgres: Option<&mut Connection>,
    ) -> Result<Vec<Difference<'a>>> {
        let pairs =
            self.0.iter().filter_map(|(place, ours)| Some((place, ours, target.0.get(place)?)));
        let mut found = Vec::new();
        for (place, ours, theirs) in pairs.filter(|it| words(&it.1.text) != words(&it.2.text)) {
            if let Some(postgres) = postgres.as_deref_mut()
                && ours.means(theirs, postgres).await?
            {
                continue;
            }
            found.push(Difference(place, [&ours.text, &theirs.text]));
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_spelling_of_a_container_is_left() {
        let literals = ["' {1}'", "'(1)'", "'[0:0]={1}'", r"E'\x7b1}'", "$a${1}$a$", r"'\007b1}'"];
        let text = format!("f('a', $1, {}, U&{})", literals[..5].join(", "), literals[5]);
        let (rest, found) = without_containers(&text);
        assert_eq!(found, literals);
        assert_eq!(words(&rest), words("F('a', $1, NULL, NULL, NULL, NULL, NULL, U& null)"));
    }
}
