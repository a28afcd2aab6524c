//! UNION, INTERSECT and EXCEPT.

use baton_values::Result;

use super::table::Seen;
use super::{Cx, Reservation};
use crate::plan::{Combine, CombineKind, Node};

impl<'a> Cx<'a> {
    pub(super) async fn combine(self, combine: &'a Combine, inputs: &'a [Node]) -> Result<()> {
        let (mut seen, mut memory, mut row) = (Seen::default(), Reservation::default(), Vec::new());
        // How many times each row is in the second input of INTERSECT or EXCEPT.
        let (mut second, mut counts) = (Seen::default(), Vec::<usize>::new());
        let streamed = match combine.kind {
            CombineKind::Recursive(work) => {
                return Box::pin(self.recursive(combine, work, inputs)).await;
            }
            CombineKind::Union => inputs,
            CombineKind::Intersect | CombineKind::Except => {
                let mut rows = self.open(&inputs[1]);
                while rows.next().await? {
                    row.clear();
                    self.eval_all(&combine.sources[1], &mut row).await?;
                    let (at, _) = second.add(self, &mut memory, &row)?;
                    counts.resize(second.rows.len(), 0);
                    counts[at] += 1;
                }
                &inputs[..1]
            }
        };
        for (input, source) in streamed.iter().zip(&combine.sources) {
            let mut rows = self.open(input);
            while rows.next().await? {
                row.clear();
                self.eval_all(source, &mut row).await?;
                if combine.kind != CombineKind::Union {
                    second.like.add(&row)?;
                    let count =
                        second.find(&row).map(|at| &mut counts[at]).filter(|count| **count > 0);
                    let is_in_second =
                        count.map(|count| *count -= usize::from(combine.all)).is_some();
                    if is_in_second != (combine.kind == CombineKind::Intersect) {
                        continue;
                    }
                }
                if combine.all || seen.insert(self, &mut memory, &row)? {
                    self.load(combine.slots.iter().copied(), row.drain(..));
                    self.emit().await?;
                }
            }
        }
        Ok(())
    }
}
