//! Limits that keep a statement's tree small and shallow, so that whatever reads it may recurse.

use baton_values::{Result, SqlError, check_room, sql_error};

/// Levels in a tree. `a + b + c` has one for each operator, though it is parsed in a loop.
pub(crate) const MAX_DEPTH: usize = 500;
/// Terms in one chain of `AND`, `OR` or set operations, which is flat in the tree.
pub(crate) const MAX_CHAIN: usize = 6_000;
/// Tokens in one text.
pub(crate) const MAX_TOKENS: usize = 600_000;
/// Queries and subqueries in one text. Each takes kilobytes once it is planned.
pub(crate) const MAX_QUERIES: usize = 30_000;
/// What a token may cost by the time that its statement is planned.
const BYTES_PER_TOKEN: usize = 1024;

/// `54001`, for a statement that is nested past a limit.
pub fn too_deep() -> SqlError {
    sql_error!(STATEMENT_TOO_COMPLEX, "statement is nested too deeply")
}

pub(crate) fn check_text(sql: &str) -> Result<()> {
    if u32::try_from(sql.len()).is_err() {
        return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "text is longer than 4 GiB"));
    }
    check_room(4 * sql.len() + sql.len().min(MAX_TOKENS) * size_of::<crate::lexer::Token>())
}

pub(crate) fn check_tree(tokens: usize) -> Result<()> {
    check_room(tokens * BYTES_PER_TOKEN)
}

pub(crate) fn check_chain(terms: usize) -> Result<()> {
    if terms > MAX_CHAIN {
        return Err(sql_error!(STATEMENT_TOO_COMPLEX, "chain has more than {MAX_CHAIN} terms"));
    }
    Ok(())
}
