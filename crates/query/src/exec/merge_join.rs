//! Finishes a hash join whose inputs are both too large for memory, by sorting and merging them.

use baton_spill::{Bookmark, LastKey, Sorted, Sorter, Spool, Wait};
use baton_values::{Result, SortOrder, Value, encode_key};

use super::join::Side;
use super::{Cx, Reservation};
use crate::plan::{Join, Slot};

/// Stands for every key with a NULL in it, which matches nothing.
const NO_KEY: [Value; 1] = [Value::Null];

/// The right side's rows that have the current key.
#[derive(Default)]
struct Equals {
    rows: Spool,
    mark: Bookmark,
    /// A bit for each row, in a full join.
    matched: Vec<u64>,
}

impl<'a> Cx<'a> {
    /// `memory` is that of the rows which the sides have kept.
    pub(super) async fn merge_join(
        self,
        join: &'a Join,
        mut sides: [Side<'a>; 2],
        memory: Reservation,
    ) -> Result<()> {
        let (env, mut sorters) = (self.run.env, [Sorter::default(), Sorter::default()]);
        for (side, sorter) in sides.iter_mut().zip(&mut sorters) {
            self.sort_kept(side, sorter).await?;
        }
        drop(memory);
        let [of_left, of_right] = sorters;
        let mut rights = self.sort_rest(&mut sides[1], of_right).await?;
        let mut lefts = self.sort_rest(&mut sides[0], of_left).await?;
        let (mut equals, mut last, mut no_key) = (Equals::default(), LastKey::default(), vec![]);
        encode_key(&NO_KEY[0], SortOrder::ASCENDING, &mut no_key);
        let [left, right] = &sides;
        rights.next(env).await?;
        while lefts.next(env).await? {
            if last.changes_to(lefts.key()) {
                let key = Some(lefts.key()).filter(|key| *key != no_key);
                self.advance_right(&sides, &mut rights, &mut equals, key).await?;
            }
            let mut is_matched = false;
            self.move_in(&left.slots, lefts.row()?);
            for at in 0..equals.rows.len() {
                self.restore(&right.slots, equals.rows.get(env, &mut equals.mark, at).await?);
                if !self.holds(&join.conditions).await? {
                    self.step().await?;
                    continue;
                }
                is_matched = true;
                equals
                    .matched
                    .get_mut(at / 64)
                    .into_iter()
                    .for_each(|bits| *bits |= 1 << (at % 64));
                if !join.kind.emits_pairs() {
                    break;
                }
                self.emit().await?;
            }
            self.settle(left, is_matched, &right.slots).await?;
        }
        self.advance_right(&sides, &mut rights, &mut equals, None).await
    }

    /// Finishes with the right side's rows before `key`, or else with all, and collects those that have it.
    async fn advance_right(
        self,
        [left, right]: &[Side<'_>; 2],
        rights: &mut Sorted,
        Equals { rows, mark, matched }: &mut Equals,
        key: Option<&[u8]>,
    ) -> Result<()> {
        let env = self.run.env;
        for at in 0..if right.emits_unmatched { rows.len() } else { 0 } {
            self.restore(&right.slots, rows.get(env, mark, at).await?);
            self.settle(right, matched[at / 64] >> (at % 64) & 1 == 1, &left.slots).await?;
        }
        rows.truncate(0);
        matched.clear();
        while rights.has_row() && key.map_or(right.emits_unmatched, |key| rights.key() <= key) {
            if key == Some(rights.key()) {
                rows.push(env, rights.row()?).await?;
            } else if right.emits_unmatched {
                self.move_in(&right.slots, rights.row()?);
                self.settle(right, false, &left.slots).await?;
            }
            self.step().await?;
            rights.next(env).await?;
        }
        if right.emits_unmatched {
            matched.resize(rows.len().div_ceil(64), 0);
        }
        Ok(())
    }

    fn sort_by_key<'s>(
        self,
        side: &Side,
        sorter: &'s mut Sorter,
        key: &[Value],
        row: (&[Value], &[Slot]),
    ) -> Wait<'s>
    where
        'a: 's,
    {
        match key.iter().any(Value::is_null) {
            false => self.sort_row(sorter, key, row),
            true if side.emits_unmatched => self.sort_row(sorter, &NO_KEY, row),
            true => Wait::NONE,
        }
    }

    async fn sort_kept(self, side: &mut Side<'a>, sorter: &mut Sorter<'_>) -> Result<()> {
        let kept = std::mem::take(&mut side.kept);
        for at in 0..kept.len() {
            let (key, row) = kept.get(at).split_at(side.keys.len());
            self.sort_by_key(side, sorter, key, (row, &[])).await?;
            self.step().await?;
        }
        Ok(())
    }

    async fn sort_rest(self, side: &mut Side<'a>, mut sorter: Sorter<'_>) -> Result<Sorted> {
        let mut key = Vec::new();
        while side.rows.next().await? {
            key.clear();
            self.eval_all(side.keys, &mut key).await?;
            self.sort_by_key(side, &mut sorter, &key, (&[], &side.slots)).await?;
        }
        sorter.finish(self.run.env).await
    }
}
