//! Reads the input of a grouping or a hash join some rows ahead, once its hash is large.
//!
//! A look-up then misses the processor's cache several times, and each miss depends on the last. Those of
//! different rows don't, so asking for a batch's memory together makes them overlap.

use std::slice::ChunksExact;

use baton_values::{Result, Value};

use super::Cx;
use super::relay::Stream;
use crate::plan::{Expr, Slot};

/// A hash of fewer keys stays in the processor's cache.
pub(super) const MANY_KEYS: usize = 4096;
pub(super) const BATCH_ROWS: usize = 32;

/// Rows that have been read and not used: each one's key, and then its slots.
#[derive(Default)]
pub(super) struct Lookahead {
    values: Vec<Value>,
    used: usize,
}

impl Lookahead {
    /// Reads a batch, once the last has been used. Gives its rows.
    pub async fn fill<'a>(
        &mut self,
        cx: Cx<'a>,
        rows: &mut Stream<'_>,
        (keys, slots): (impl Iterator<Item = &'a Expr> + Clone, &[Slot]),
    ) -> Result<ChunksExact<'_, Value>> {
        let width = keys.clone().count() + slots.len();
        baton_host::rare!("query: a batch is read ahead of a large hash");
        self.values.clear();
        self.used = 0;
        while self.values.len() < BATCH_ROWS * width && rows.next().await? {
            cx.eval_all(keys.clone(), &mut self.values).await?;
            cx.save(slots, &mut self.values);
            // No pool counts this memory.
            if self.values[self.values.len() - width..].iter().any(Value::is_bulky) {
                break;
            }
        }
        Ok(self.values.chunks_exact(width))
    }

    /// Puts the next row's key in `key`, and the row in the frame. The last of a batch thus leaves the slots
    /// as their stream expects them. False if there is none.
    #[inline]
    pub fn take(&mut self, cx: Cx, key: &mut [Value], slots: &[Slot]) -> bool {
        let end = self.used + key.len() + slots.len();
        let Some(row) = self.values.get_mut(self.used..end) else { return false };
        let (own_key, rest) = row.split_at_mut(key.len());
        key.swap_with_slice(own_key);
        cx.move_in(slots, rest);
        self.used = end;
        true
    }
}
