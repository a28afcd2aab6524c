//! Passes on the first row with each key.
//!
//! Keys are hashed while there is room. The rows with other keys are then sorted, and come at the end.

use baton_spill::Sorter;
use baton_values::{Result, Value, meter};

use super::Cx;
use super::table::{Seen, Sighting};
use crate::plan::{Expr, Node, Slot};

/// Tells which rows are the first with their keys.
#[derive(Default)]
pub(super) struct Firsts {
    seen: Seen,
    /// Those that it can tell only at the end. Its sorted rows are then the rest of the firsts.
    pub undecided: Option<Box<Sorter<'static>>>,
}

impl Firsts {
    /// Whether the row is known to be a first. `row` is as for [`Cx::sort_row`].
    #[inline]
    pub async fn admit(
        &mut self,
        cx: Cx<'_>,
        key: &[Value],
        row: (&[Value], &[Slot]),
    ) -> Result<bool> {
        let sighting = self.seen.meet(cx, key, 0)?;
        if let Sighting::NoRoom = sighting {
            let sorter = self.undecided.get_or_insert_with(|| Sorter::default().unique().into());
            cx.sort_row(sorter, key, row).await?;
        }
        Ok(matches!(sighting, Sighting::First(_)))
    }
}

impl<'a> Cx<'a> {
    /// Keeps the order of its input, which the planner may rely on.
    pub(super) async fn distinct(self, input: &'a Node, keys: &'a [Expr]) -> Result<()> {
        let (env, slots) = (self.run.env, input.row_slots());
        let (mut rows, mut key, mut firsts) = (self.open(input), Vec::new(), Firsts::default());
        let mut position = 0;
        while rows.next().await? {
            key.clear();
            self.eval_all(keys, &mut key).await?;
            position += 1;
            if firsts.admit(self, &key, (&[Value::Int(position)], &slots)).await? {
                self.emit().await?;
            }
        }
        let Some(undecided) = ({ firsts }).undecided else { return Ok(()) };
        let (mut by_key, mut by_position) = (undecided.finish(env).await?, Sorter::default());
        while by_key.next(env).await? {
            let (position, row) = by_key.row()?.split_at(1);
            by_position.push(env, position, row.iter()).await?;
            self.step().await?;
        }
        drop(by_key);
        self.emit_sorted(by_position, &slots).await
    }

    /// For an input whose equal keys come together.
    pub(super) async fn distinct_sorted(self, input: &'a Node, keys: &'a [Expr]) -> Result<()> {
        let (mut rows, mut key, mut last) = (self.open(input), Vec::new(), None);
        while rows.next().await? {
            key.clear();
            self.eval_all(keys, &mut key).await?;
            if meter::run(|| last.as_ref() != Some(&key))? {
                key = last.replace(key).unwrap_or_default();
                self.emit().await?;
            }
        }
        Ok(())
    }
}
