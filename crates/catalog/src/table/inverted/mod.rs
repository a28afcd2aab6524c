//! Inverted indexes, which SQL calls GIN: they find rows by what is inside a `jsonb` or an array.
//!
//! A row has an entry for each of its [`tokens`]. That is laid out as a plain index's entry whose key
//! is the token, so it is versioned, built and checked like any other, and writers of one token never
//! wait for each other. A token's entries are in the order of their rows' keys, and a search merges
//! those lists as it reads them. It may find too many rows, so its caller tests each one.

mod postings;
mod tokens;

use baton_values::{Result, Value};

pub(super) use postings::Matches;
pub use tokens::{Probe, Sought};
use tokens::{Token, Tokens};

use super::backlog::Upkeep;
use super::layout::{self, Entry};
use super::{IndexExpressions, Rows};
use crate::{IndexState, Key, OrSqlError, Pace, Table};

/// A row with its key in the table's tree.
pub(super) type Keyed<'r> = (&'r [u8], &'r [Value]);

fn tokens_of(
    table: &Table,
    at: usize,
    row: &[Value],
    expressions: &dyn IndexExpressions,
) -> Result<Tokens> {
    let (index, mut tokens) = (&table.indexes[at], Tokens::default());
    if index.predicate.is_none() || expressions.predicate(at, row)? {
        for (number, part) in index.parts.iter().enumerate() {
            let value = match part.key {
                Key::Column(column) => row[column].clone(),
                Key::Expression { .. } => expressions.part(at, number, row)?,
            };
            baton_values::meter::run(|| tokens.add(index, number, &value))?;
        }
    }
    Ok(tokens)
}

fn entry(table: &Table, at: usize, row: Keyed<'_>, token: &Token) -> Result<Entry> {
    let mut entry = Entry { key: token.to_vec(), value: Vec::new() };
    layout::finish_entry(table, &table.indexes[at], row, true, &mut entry)?;
    Ok(entry)
}

/// The entries that a row must have in `table.indexes[at]`.
pub(super) fn entries<'r>(
    table: &'r Table,
    at: usize,
    row: Keyed<'r>,
    expressions: &dyn IndexExpressions,
) -> Result<impl Iterator<Item = Result<Entry>> + use<'r>> {
    let tokens = tokens_of(table, at, row.1, expressions)?.sorted()?;
    Ok(tokens.into_iter().map(move |token| entry(table, at, row, &token)))
}

impl Rows<'_> {
    /// Changes a row's entries from those of one version to those of another. A token that both
    /// have is left alone, so an update costs only as much as it changes of a document.
    pub(super) async fn invert(
        &self,
        at: usize,
        old: Option<Keyed<'_>>,
        new: Option<Keyed<'_>>,
        expressions: &dyn IndexExpressions,
    ) -> Result<()> {
        let (table, index) = (self.table, &self.table.indexes[at]);
        let new = new.filter(|_| index.state != IndexState::Announced);
        let tokens = |row: Option<Keyed<'_>>| {
            row.map(|(_, row)| tokens_of(table, at, row, expressions)).transpose()
        };
        // A row with too many tokens has never been given any.
        let before = layout::unless_unindexed(index, tokens(old))?
            .unwrap_or_default()
            .sorted()
            .unwrap_or_default();
        let after = tokens(new)?.unwrap_or_default().sorted()?;
        let stays = old.zip(new).is_some_and(|(old, new)| old.0 == new.0)
            || baton_host::planted!("inverted-entries-stay-behind-a-moved-row");
        let differs =
            |token: &Token, others: &[Token]| !stays || others.binary_search(token).is_err();
        let (connection, mut pace) = (self.statement.transaction().connection(), Pace::start());
        if let Some(old) = old {
            for token in before.iter().filter(|it| differs(it, &after)) {
                self.delete_entry(at, &entry(table, at, old, token)?).await?;
                pace.step(connection).await?;
            }
        }
        if let Some(new) = new {
            for token in after.iter().filter(|it| differs(it, &before)) {
                let added = entry(table, at, new, token)?;
                pace.step(connection).await?;
                if index.takes_any_entry() {
                    self.keep_up(at, Upkeep::Insert, &added).await?;
                } else {
                    // While the index is being built, a writer or the builder may have added it already.
                    _ = self
                        .statement
                        .insert(index.tree, &added.key, &added.value)
                        .await
                        .or_sql()?;
                }
            }
        }
        Ok(())
    }
}
