//! How `baton check` names the rows in which a column is wrong.

use std::collections::BTreeMap;

use baton_catalog::{Index, Table};
use baton_values::{Value, quote_ident, to_text};

use crate::environment::Environment;

/// For each column, the check names this many rows, and shows this many characters of each value.
const ROWS_NAMED: usize = 100;
const CHARACTERS_SHOWN: usize = 64;

/// For each column, how many rows there are, and the first ones' names.
#[derive(Default)]
pub(super) struct NamedRows(BTreeMap<usize, (u64, Vec<String>)>);

impl NamedRows {
    pub fn add(&mut self, env: &Environment, table: &Table, column: usize, row: &[Value]) {
        let (count, names) = self.0.entry(column).or_default();
        *count += 1;
        if names.len() < ROWS_NAMED {
            names.push(name_row(env, table, row));
        }
    }

    /// A line for each column, which begins with its `problem`.
    pub fn describe(self, problem: impl Fn(usize) -> String) -> Vec<String> {
        let describe = |(column, (count, names)): (usize, (u64, Vec<String>))| {
            let rows = match count {
                1 => "1 row".to_owned(),
                _ if count == names.len() as u64 => format!("{count} rows"),
                _ => format!("{count} rows, starting with"),
            };
            format!("{} in {rows}: {}", problem(column), names.join(", "))
        };
        self.0.into_iter().map(describe).collect()
    }
}

/// As `(a, b)=(1, 2)`, by the primary key, or else by all columns.
fn name_row(env: &Environment, table: &Table, row: &[Value]) -> String {
    let key = table.primary_key().and_then(Index::key_columns);
    let columns = key.unwrap_or_else(|| table.live_columns().map(|(at, _)| at).collect());
    let spell = |&at: &usize| {
        let column = &table.columns[at];
        let text =
            if row[at].is_null() { "null".into() } else { to_text(env, column.ty, &row[at]) };
        // A line break in a value would split the report's line.
        let shown =
            text.chars().take(CHARACTERS_SHOWN).map(|c| if c.is_control() { ' ' } else { c });
        let rest = if text.chars().nth(CHARACTERS_SHOWN).is_some() { "..." } else { "" };
        (quote_ident(&column.name), shown.chain(rest.chars()).collect::<String>())
    };
    let (names, values): (Vec<_>, Vec<_>) = columns.iter().map(spell).unzip();
    format!("({})=({})", names.join(", "), values.join(", "))
}
