//! Reads a table by two indexes that serve different conditions, when only the data can tell which
//! of them has fewer rows.
//!
//! The favourite starts, and its rows are emitted as they come. If it goes on for long, the rival is
//! read as well, more slowly, and its rows are kept. If the rival ends first, it has every row, and
//! those that are not yet emitted finish the scan. So the race takes at most a few times as long as
//! the better index alone.

use baton_spill::{RowList, row_size};
use baton_values::Result;

use super::table::Seen;
use super::{Cx, Reservation};
use crate::plan::{Expr, Node, Operator};

/// The rows that the favourite reads before the rival starts, and then for each of the rival's.
const HEAD_START: usize = 64;
const PACE: usize = 4;
/// With this many rows from either index, both are long, and the favourite goes on alone.
const MAX_ROWS: usize = 10_000;

impl<'a> Cx<'a> {
    pub(super) async fn race(self, conditions: &'a [Expr], inputs: &'a [Node]) -> Result<()> {
        let Operator::Scan(scan) = &inputs[0].operator else { unreachable!("scans race") };
        let (key, slots) = (scan.row.key(), inputs[0].row_slots());
        let (mut favourite, mut rival) = (self.open(&inputs[0]), Some(self.open(&inputs[1])));
        let (mut emitted, mut kept, mut row) = (Seen::default(), RowList::default(), Vec::new());
        let mut memory = Reservation::default();
        // Both fill the same slots, and each row of a scan fills them all anew.
        for read in 1.. {
            if !favourite.next().await? {
                return Ok(());
            }
            let mut has_room = true;
            if self.holds(conditions).await? {
                has_room = rival.is_some() && emitted.add(self, &[self.get(key)]).is_ok();
                self.emit().await?;
            }
            if let Some(rival) =
                rival.as_mut().filter(|_| has_room && read > HEAD_START && read % PACE == 0)
            {
                if !rival.next().await? {
                    break;
                }
                if self.holds(conditions).await? {
                    self.save(&slots, &mut row);
                    has_room = self.reserve(&mut memory, row_size(&row)).is_ok();
                    kept.push(row.drain(..));
                }
            }
            if rival.is_some() && (!has_room || emitted.rows.len().max(kept.len()) >= MAX_ROWS) {
                (rival, emitted, kept, memory) = Default::default();
            }
        }
        for at in 0..kept.len() {
            self.restore(&slots, kept.get(at));
            if emitted.find(&[self.get(key)])?.is_none() {
                self.emit().await?;
            }
        }
        Ok(())
    }
}
