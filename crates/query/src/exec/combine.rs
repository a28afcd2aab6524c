//! UNION, INTERSECT and EXCEPT.

use baton_spill::{LastKey, Sorter};
use baton_values::{Result, Value};

use super::Cx;
use super::distinct::Firsts;
use super::table::{Seen, Sighting};
use crate::plan::{Combine, CombineKind, Node};

impl Combine {
    /// Whether INTERSECT or EXCEPT has a row of its first input, which has `unmatched` equals left in
    /// the second.
    fn keeps(&self, unmatched: &mut usize) -> bool {
        let is_in_second = *unmatched > 0;
        *unmatched -= usize::from(is_in_second && self.all);
        is_in_second == (self.kind == CombineKind::Intersect)
    }
}

impl<'a> Cx<'a> {
    pub(super) async fn combine(self, combine: &'a Combine, inputs: &'a [Node]) -> Result<()> {
        let (mut firsts, mut row) = (Firsts::default(), Vec::new());
        match combine.kind {
            CombineKind::Recursive(work) => Box::pin(self.recursive(combine, work, inputs)).await?,
            CombineKind::Union => {
                for (input, source) in inputs.iter().zip(&combine.sources) {
                    let mut rows = self.open(input);
                    while rows.next().await? {
                        row.clear();
                        self.eval_all(source, &mut row).await?;
                        self.emit_combined(combine, &mut firsts, &mut row).await?;
                    }
                }
            }
            CombineKind::Intersect | CombineKind::Except => {
                Box::pin(self.compare_inputs(combine, inputs, &mut firsts)).await?;
            }
        }
        let Some(undecided) = ({ firsts }).undecided else { return Ok(()) };
        Box::pin(self.emit_sorted(*undecided, &combine.slots)).await
    }

    async fn emit_combined(
        self,
        combine: &Combine,
        firsts: &mut Firsts,
        row: &mut [Value],
    ) -> Result<()> {
        if combine.all || firsts.admit(self, row, (row, &[])).await? {
            self.move_in(&combine.slots, row);
            self.emit().await?;
        }
        Ok(())
    }

    /// Counts the second input's rows while there is room. Those of either input that are not among
    /// the counted ones are sorted together, where the second input's come before their equals.
    async fn compare_inputs(
        self,
        combine: &'a Combine,
        inputs: &'a [Node],
        firsts: &mut Firsts,
    ) -> Result<()> {
        let (env, mut others, mut row) = (self.run.env, Sorter::default(), Vec::new());
        let (mut second, mut counts) = (Seen::default(), Vec::new());
        let mut rows = self.open(&inputs[1]);
        while rows.next().await? {
            row.clear();
            self.eval_all(&combine.sources[1], &mut row).await?;
            match second.meet(self, &row, size_of::<usize>())? {
                Sighting::First(_) => counts.push(1),
                Sighting::Again(at) => counts[at] += 1,
                Sighting::NoRoom => {
                    others
                        .push(env, &row, std::iter::repeat_n(&Value::Null, row.len() + 1))
                        .await?;
                }
            }
        }
        let mut rows = self.open(&inputs[0]);
        while rows.next().await? {
            row.clear();
            self.eval_all(&combine.sources[0], &mut row).await?;
            second.like.add(&row)?;
            let count = second.find(&row)?.map(|at| &mut counts[at]);
            if count.is_none() && others.count() > 0 {
                others.push(env, &row, row.iter().chain([&Value::Bool(true)])).await?;
            } else if combine.keeps(count.unwrap_or(&mut 0)) {
                self.emit_combined(combine, firsts, &mut row).await?;
            }
        }
        drop((second, counts));
        let (mut sorted, mut last, mut count) = (others.finish(env).await?, LastKey::default(), 0);
        while sorted.next(env).await? {
            if last.changes_to(sorted.key()) {
                count = 0;
            }
            let (is_of_first, row) = sorted.row()?.split_last_mut().expect("it ends in its mark");
            if !is_of_first.is_true() {
                count += 1;
            } else if combine.keeps(&mut count) {
                self.emit_combined(combine, firsts, row).await?;
            }
            self.step().await?;
        }
        Ok(())
    }
}
