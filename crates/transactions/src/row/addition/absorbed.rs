//! Additions that their own transaction has turned into versions, because it has locked their row.
//!
//! Such a version lies on all that others had committed by then. A statement that began earlier, such as a
//! cursor, must not see those commits. It still reads the row as its snapshot's version plus the additions.

use std::collections::BTreeMap;

use baton_tree::Tree;

use super::Pending;
use crate::row::cell::{Cell, Step};
use crate::spans::Key;
use crate::{Result, Xid};

/// For each row, the steps at which that happened, each with a cell that has just those additions.
#[derive(Default)]
pub struct Absorbed(BTreeMap<(Tree, Key, Step), Vec<u8>>);

impl Absorbed {
    pub fn note(&mut self, (tree, key): (Tree, &[u8]), step: Step, cell: &Cell<'_>) {
        let encoded = self.0.entry((tree, key.into(), step)).or_default();
        Cell {
            additions: cell.additions.iter().map(|it| Pending { line: None, ..*it }).collect(),
            winners: cell.winners.clone(),
            ..Cell::default()
        }
        .encode(encoded);
    }

    /// The cell as it would be for a statement that began at `step`, if that differs from `stored`.
    pub fn undo(
        &self,
        (tree, key): (Tree, &[u8]),
        step: Step,
        stored: &[u8],
    ) -> Result<Option<Vec<u8>>> {
        if self.0.is_empty()
            || baton_host::planted!("rule-26-cursor-sees-what-its-addition-is-put-on")
        {
            return Ok(None);
        }
        let mut later = self.0.range((tree, key.into(), step)..=(tree, key.into(), Step(u64::MAX)));
        let Some((_, additions)) = later.next() else { return Ok(None) };
        let (mut cell, mut encoded) = (Cell::parse_head(stored)?, Vec::new());
        let Cell { additions, winners, .. } = Cell::parse(additions)?;
        let own: Xid = additions[0].xid;
        // Otherwise they have been rolled back, or the reader's copy of the leaf is older.
        if cell.writers().next() != Some(own) {
            return Ok(None);
        }
        while cell.writers().next() == Some(own) {
            cell.remove(0);
        }
        Cell { additions, winners, ..cell }.encode(&mut encoded);
        Ok(Some(encoded))
    }
}
