//! Writes names and values in SQL, and reads them from replies.

use std::fmt::{self, Display};
use std::str::FromStr;

use crate::{Failure, Result};

/// Whether the schema `n` holds users' objects.
pub const IS_USERS: &str =
    "n.nspname !~ '^pg_' AND n.nspname NOT IN ('information_schema', 'baton_follow')";

/// For reading that locks many objects. It gives way to DDL before a deadlock could end that.
pub const BRIEFLY: &str = "SET LOCAL lock_timeout = '500ms'";

/// A name in a schema. It is displayed as SQL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub schema: String,
    pub name: String,
}

impl Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_plain = |it: &str| {
            it.starts_with(|first: char| first.is_ascii_lowercase())
                && it.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        };
        // A keyword may stand after the dot, but not before it. PostgreSQL reads `not in` as one word even there.
        let schema = if self.schema == "public" { "public".into() } else { quote(&self.schema) };
        let name = if is_plain(&self.name) && self.name != "not" {
            self.name.clone()
        } else {
            quote(&self.name)
        };
        write!(f, "{schema}.{name}")
    }
}

pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Every session has `standard_conforming_strings`.
pub fn literal(text: impl Display) -> String {
    format!("'{}'", text.to_string().replace('\'', "''"))
}

pub fn list<T: Display>(items: impl IntoIterator<Item = T>, separator: &str) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

pub fn parse<T: FromStr>(text: &str) -> Result<T> {
    text.parse().map_err(|_| Failure::lasting(format!("a server has answered with {text:?}")))
}

/// The start of a text, on one line.
pub fn abridged(text: &str) -> String {
    let line = list(text.split_whitespace().take(100), " ");
    match line.char_indices().nth(100) {
        Some((end, _)) => format!("{}...", &line[..end]),
        None => line,
    }
}
