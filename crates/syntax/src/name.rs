//! The names of objects in schemas, and how they are read from strings.

use std::fmt;

use baton_catalog::{Collation, PG_TEMP};
use baton_values::{Result, SqlError, quote_ident, sql_error};

/// The name of an object in a schema.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Name {
    pub schema: Option<String>,
    pub name: String,
    /// It follows `ONLY`, and so means a table without its partitions.
    pub only: bool,
}

impl Name {
    pub fn qualifier(&self) -> Option<&str> {
        self.schema.as_deref()
    }

    pub fn unqualified(name: &str) -> Self {
        Self { schema: None, name: name.to_owned(), only: false }
    }

    pub fn make_temporary(&mut self) -> Result<()> {
        if !self.schema.get_or_insert_with(|| PG_TEMP.to_owned()).starts_with(PG_TEMP) {
            let message = "cannot create temporary relation in non-temporary schema";
            return Err(sql_error!(INVALID_TABLE_DEFINITION, "{message}"));
        }
        Ok(())
    }

    /// The first of three parts must be the session's `database`. That is `None` for text that has been
    /// checked, or will be.
    pub fn from_parts(database: Option<&str>, parts: &[impl AsRef<str>]) -> Result<Self> {
        let whole = || parts.iter().map(AsRef::as_ref).collect::<Vec<_>>().join(".");
        let (schema, name) = match parts {
            [name] => (None, name),
            [schema, name] => (Some(schema), name),
            [first, schema, name] if database.is_none_or(|own| own == first.as_ref()) => {
                (Some(schema), name)
            }
            [_, _, _] => {
                let feature = format!("the cross-database reference \"{}\"", whole());
                return Err(SqlError::unsupported(feature));
            }
            _ => return Err(sql_error!(SYNTAX_ERROR, "improper qualified name: {}", whole())),
        };
        Ok(Self {
            schema: schema.map(|it| it.as_ref().to_owned()),
            name: name.as_ref().to_owned(),
            only: false,
        })
    }

    /// Fails unless it is one of the names of the only collation.
    pub fn collation(&self) -> Result<Collation> {
        let found = Collation::ALL.into_iter().find(|collation| collation.name() == self.name);
        found
            .filter(|_| matches!(self.qualifier(), None | Some("pg_catalog")))
            .ok_or_else(|| SqlError::unsupported(format_args!("the collation \"{self}\"")))
    }

    /// As SQL spells it.
    pub fn quoted(&self) -> String {
        match &self.schema {
            Some(schema) => format!("{}.{}", quote_ident(schema), quote_ident(&self.name)),
            None => quote_ident(&self.name),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.schema {
            Some(schema) => write!(f, "{schema}.{}", self.name),
            None => f.write_str(&self.name),
        }
    }
}

/// Reads a name from a string, as `regclass` and `nextval` do.
pub fn read_name(database: &str, text: &str) -> Result<Name> {
    let parts = read_name_list(text, '.').filter(|parts| !parts.is_empty());
    Name::from_parts(
        Some(database),
        &parts.ok_or_else(|| sql_error!(INVALID_NAME, "invalid name syntax"))?,
    )
}

/// Splits a string into identifiers, which are folded to lower case unless they are in quotes.
pub fn read_name_list(text: &str, separator: char) -> Option<Vec<String>> {
    // More than the longest setting can hold.
    const MAX_LISTED_NAMES: usize = 1 << 16;
    let (mut names, mut rest) = (Vec::new(), text.trim());
    while !rest.is_empty() {
        if names.len() == MAX_LISTED_NAMES {
            return None;
        }
        let mut name = String::new();
        if !rest.starts_with('"') {
            let end = rest.find(|c: char| c == separator || c.is_whitespace());
            let (word, after) = rest.split_at(end.unwrap_or(rest.len()));
            (name, rest) =
                (Some(word).filter(|word| !word.is_empty())?.to_ascii_lowercase(), after);
        }
        let mut pieces = Vec::new();
        while let Some(quoted) = rest.strip_prefix('"') {
            let (piece, after) = quoted.split_once('"')?;
            pieces.push(piece);
            rest = after;
        }
        names.push(name + &pieces.join("\""));
        rest = rest.trim_start();
        if !rest.is_empty() {
            rest =
                Some(rest.strip_prefix(separator)?.trim_start()).filter(|rest| !rest.is_empty())?;
        }
    }
    Some(names)
}
