//! Finds the rows that have some tokens, by merging their lists of entries.
//!
//! Lists that must all have a row take turns to jump to the furthest key that any has reached. So a
//! search costs about as much as its rarest token, with no statistics to say which that is.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use baton_transactions::{Direction, Sight, Statement, Tree};
use baton_values::Result;

use super::{Sought, Token};
use crate::table::long::{self, Entries};
use crate::table::{RowKey, layout};
use crate::{Pace, Table};

/// How many keys a list reads ahead after a jump, and at most.
const LEAST_BATCH: usize = 4;
const MOST_BATCH: usize = 256;
/// Lists read less ahead when there are so many that they would hold more keys than this.
const MOST_HELD: usize = 1 << 14;

struct Source {
    table: Arc<Table>,
    statement: Statement,
    tree: Tree,
    most_batch: usize,
    pace: Pace,
}

/// The whole keys of the rows that have one token. It holds no leaf between its batches.
struct List {
    token: Token,
    ahead: VecDeque<RowKey>,
    batch: usize,
    is_at_end: bool,
}

impl List {
    /// Takes the first key that is not below `from`. `last` is the one that it took before.
    async fn take(
        &mut self,
        source: &mut Source,
        last: &[u8],
        from: &[u8],
    ) -> Result<Option<RowKey>> {
        let passed = self.ahead.partition_point(|key| **key < *from);
        self.ahead.drain(..passed);
        if self.ahead.is_empty() && !self.is_at_end {
            // It reads further ahead for as long as it gets to use what it reads.
            let has_jumped = last.is_empty() || passed > self.batch / 2;
            self.batch =
                if has_jumped { LEAST_BATCH } else { 2 * self.batch }.min(source.most_batch);
            Box::pin(self.read(source, from)).await?;
        }
        Ok(self.ahead.pop_front())
    }

    async fn read(&mut self, source: &mut Source, from: &[u8]) -> Result<()> {
        let Source { table, statement, tree, pace, .. } = source;
        pace.step(statement.transaction().connection()).await?;
        // No key starts with 0xFF, and no hidden row ID has more than eight bytes.
        let range = [&self.token, from].concat()..[&self.token[..], &[0xFF; 9]].concat();
        let mut entries =
            Entries::new(table, statement, *tree, Some(range), Direction::Forward, Sight::Snapshot);
        while self.ahead.len() < self.batch && !self.is_at_end {
            let key = entries.next(|key, value| match long::is_long(key) {
                true => Ok(layout::restore_entry(key, &value)?.0[size_of::<Token>()..].into()),
                false => Ok(RowKey::from_slice(&key[size_of::<Token>()..])),
            });
            let key = key.await?;
            self.is_at_end = key.is_none();
            self.ahead.extend(key);
        }
        Ok(())
    }
}

/// The rows that are in any of some lists.
struct Union {
    lists: Vec<List>,
    /// The key that each list has reached, unless it has ended. At first that is empty, as no row's is.
    heads: BinaryHeap<Reverse<(RowKey, usize)>>,
}

impl Union {
    /// The first key that is not below `from`.
    async fn seek(&mut self, source: &mut Source, from: &[u8]) -> Result<Option<RowKey>> {
        while let Some(mut least) = self.heads.peek_mut() {
            let (key, list) = &least.0;
            if **key >= *from {
                return Ok(Some(key.clone()));
            }
            match self.lists[*list].take(source, key, from).await? {
                Some(next) => least.0.0 = next,
                None => drop(PeekMut::pop(least)),
            }
        }
        Ok(None)
    }
}

/// The rows that a search finds at its statement's snapshot, in the order of their keys.
pub(in crate::table) struct Matches {
    source: Source,
    unions: Vec<Union>,
    /// Those below this have been given out.
    from: RowKey,
}

impl Matches {
    pub fn new(table: &Arc<Table>, statement: &Statement, tree: Tree, sought: Sought) -> Self {
        assert!(!sought.is_everything(), "rows without tokens have no entries");
        let lists = sought.0.iter().map(Vec::len).sum::<usize>();
        let most_batch = (MOST_HELD / lists.max(1)).clamp(2, MOST_BATCH);
        let list = |token| List { token, ahead: VecDeque::new(), batch: 0, is_at_end: false };
        let union = |tokens: Vec<Token>| Union {
            heads: (0..tokens.len()).map(|at| Reverse((RowKey::new(), at))).collect(),
            lists: tokens.into_iter().map(list).collect(),
        };
        let (table, statement, pace) = (table.clone(), statement.clone(), Pace::start());
        Self {
            source: Source { table, statement, tree, most_batch, pace },
            unions: sought.0.into_iter().map(union).collect(),
            from: RowKey::from_slice(&[0]),
        }
    }

    pub fn skip_through(&mut self, key: &RowKey) {
        if *key >= self.from {
            self.from.clone_from(key);
            self.from.push(0);
        }
    }

    /// The next row's key in its table's tree.
    pub async fn next(&mut self) -> Result<Option<RowKey>> {
        let (mut agreeing, mut turn) = (0, 0);
        while agreeing < self.unions.len() {
            let Some(key) = self.unions[turn].seek(&mut self.source, &self.from).await? else {
                return Ok(None);
            };
            agreeing = if key == self.from { agreeing + 1 } else { 1 };
            (self.from, turn) = (key, (turn + 1) % self.unions.len());
        }
        let key = long::stored_row_key(&self.from);
        self.from.push(0);
        Ok(Some(key))
    }
}
