//! What a routine's body names. Making the routine again only parses PL/pgSQL, and binds none of it.

use std::collections::{BTreeMap, BTreeSet};

use super::script::tokens;
use crate::Result;
use crate::client::Connection;
use crate::sql::IS_USERS;

/// A word after one of these is a variable's or a table's name, whatever follows it.
const BEFORE_NAMES: [&str; 16] = [
    ".", "as", "assert", "close", "continue", "end", "execute", "exit", "into", "open", "perform",
    "raise", "return", "select", "table", "with",
];

/// The words that stand where a function would, and those that stand where a type would.
fn named(body: &str) -> [BTreeSet<String>; 2] {
    let words =
        Vec::from_iter(["", ""].into_iter().chain(tokens(body)).chain([""]).map(str::to_lowercase));
    let [mut functions, mut types] = Default::default();
    for window in words.windows(4) {
        let found: &mut BTreeSet<_> = match [0, 1, 3].map(|at| &*window[at]) {
            [":", ":", _] => &mut types,
            [_, "." | "as" | "into" | "table" | "with", "("] => continue,
            [_, _, "("] => &mut functions,
            [";" | "declare", variable, ";" | ":" | "=" | "[" | "default"]
                if !BEFORE_NAMES.contains(&variable) =>
            {
                &mut types
            }
            _ => continue,
        };
        found.insert(window[2].clone());
    }
    [functions, types]
}

/// Queries that use a built-in function or type which the target doesn't list, each with the routines that name it.
pub async fn suspects(
    source: &mut Connection,
    target: &mut Connection,
) -> Result<BTreeMap<String, Vec<String>>> {
    let mut names = Vec::new();
    for (catalog, prefix) in [("pg_proc", "pro"), ("pg_type", "typ")] {
        let all = format!("SELECT DISTINCT {prefix}name FROM {catalog}");
        let built_in = format!("{all} WHERE {prefix}namespace = 'pg_catalog'::regnamespace");
        // Baton lists types that it can't use.
        let known =
            if catalog == "pg_proc" { target.rows::<1>(&all).await?.concat() } else { Vec::new() };
        let built_in = BTreeSet::from_iter(source.rows::<1>(&built_in).await?.concat());
        names.push(&built_in - &BTreeSet::from_iter(known));
    }
    let sql = format!(
        "SELECT p.oid::regprocedure, p.prosrc FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace
         JOIN pg_language l ON l.oid = p.prolang WHERE l.lanname IN ('sql', 'plpgsql') AND {IS_USERS}"
    );
    let mut suspects = BTreeMap::<_, Vec<_>>::new();
    for [routine, body] in target.rows(&sql).await? {
        let [functions, types] = named(&body);
        let calls = functions.intersection(&names[0]).map(|name| format!("SELECT {name}(NULL)"));
        for query in
            calls.chain(types.intersection(&names[1]).map(|name| format!("SELECT NULL::{name}")))
        {
            suspects.entry(query).or_default().push(routine.clone());
        }
    }
    Ok(suspects)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_calls_casts_and_declarations_count() {
        let body = "DECLARE span tsrange; path text := 'box(1)'; BEGIN INSERT INTO line (a) VALUES (Cash_Words(1::money));
            RETURN path; END";
        assert_eq!(
            named(body).map(Vec::from_iter),
            [vec!["cash_words", "values"], vec!["money", "text", "tsrange"]]
        );
    }
}
