//! The bodies of PL/pgSQL routines, by the grammar of PostgreSQL 15.
//!
//! The SQL inside a body stays text ([`Sql`]), because its names can be bound only when it first
//! runs, and only then may it be refused as unsupported. Its syntax is checked at once. Variables are
//! not resolved here, since that needs the routine's arguments and the catalog.

mod blocks;
mod embedded;
mod steps;
mod tree;

use baton_values::{Result, Text};

pub use tree::*;

use crate::parser::Parser;

/// Reads a body. An error's position counts from its start.
pub fn parse(body: &str) -> Result<Program> {
    parse_in(None, body)
}

/// The same, with the `database` of [`Name::from_parts`](crate::Name::from_parts).
pub fn parse_in(database: Option<&str>, body: &str) -> Result<Program> {
    let mut parser = Parser::new(body)?;
    parser.database = database;
    Reader { parser, enclosures: Vec::new(), declared: Vec::new(), depth: 0 }.program()
}

/// A parser that knows what encloses its place.
struct Reader<'s> {
    parser: Parser<'s>,
    enclosures: Vec<Enclosure>,
    /// Each declared name in scope, and whether it is a cursor with a query of its own.
    declared: Vec<(Text, bool)>,
    /// How many lists of steps enclose it.
    depth: usize,
}

/// A block or a loop that `EXIT` or `CONTINUE` could name.
struct Enclosure {
    label: Option<Text>,
    is_loop: bool,
}
