//! How `SKIP LOCKED` gets past the locked rows at the head of a queue.
//!
//! A lock of another node's may be void, so it takes a question before its row can be skipped. But
//! while a question is out, the queue's other workers lock further rows, and a worker that asked row
//! by row would never catch up with them. So it asks about a whole leaf at once, and the answers also
//! say which IDs each node had issued. A lock with a later ID was taken during this statement, and is
//! skipped with no question. The transactions that it can have to ask about are thus a fixed set.
//!
//! A row is skipped only if it was locked at some moment of the statement, and a recent one.

use std::time::Duration;

use baton_cache::{Linger, Terms};
use baton_host::Instant;
use baton_model::{BlockId, HashMap, HashSet, LifeId};
use baton_tree::{LeafMut, Tree};
use futures::future::try_join_all;

use crate::commit::knowledge::Standing;
use crate::commit::status::{Inquiry, Report};
use crate::locks::mode::Modes;
use crate::row::cell::{Cell, Settled, Step};
use crate::row::request::Expects;
use crate::row::requester::Requester;
use crate::{Result, Rivals, Wait, Xid};

/// A statement that has run on for this long since its first question asks anew.
const FRESH_FOR: Duration = Duration::from_millis(500);

/// The leaf stays for 4 ms once it is wanted, which is usually long enough for a question.
const FOR_A_QUESTION: Terms = Terms { patience: 1, ..Linger::BRIEF };

/// What a statement has found out while skipping rows.
#[derive(Default)]
pub struct Skipping {
    /// The connection's serial number and the transaction's step. One or the other changes with
    /// each statement, each fetch from a cursor and each wait for a lock.
    moment: (u64, Step),
    first_answer: Option<Instant>,
    open: HashSet<Xid>,
    /// For each life that has answered, the first serial number that it had not issued by then.
    issued: HashMap<LifeId, u64>,
    /// The leaf of the last row that it passed, which probably has the next too.
    leaf: Option<(Tree, Linger)>,
}

impl Skipping {
    /// Whether a transaction is known to have been open at some moment of the statement.
    fn was_open(&self, xid: Xid) -> bool {
        if baton_host::planted!("void-lock-is-skipped") {
            return true;
        }
        let is_new = self.issued.get(&xid.life()).is_some_and(|&issued| xid.serial() >= issued);
        is_new || self.open.contains(&xid)
    }
}

impl Requester<'_> {
    pub fn skips_locked_rows(&self) -> bool {
        self.request.wait == Wait::SkipLocked && self.request.expects == Expects::Row
    }

    /// Call it before a row's first visit. Returns the leaf that the row is probably in.
    pub fn begin_skipping(&self) -> Option<BlockId> {
        let state = &self.transaction.0;
        let moment = (self.connection().0.serial.get(), state.boundaries.borrow().current());
        let mut skipping = state.skipping.borrow_mut();
        let is_stale = skipping.first_answer.is_some_and(|at| at.elapsed() > FRESH_FOR);
        if is_stale || skipping.moment != moment {
            *skipping = Skipping { moment, ..Skipping::default() };
        }
        let leaf = skipping.leaf.as_ref().filter(|(tree, _)| *tree == self.request.tree);
        leaf.map(|(_, linger)| linger.id())
    }

    /// Keeps the leaf here for a moment, if the row was not taken, or else lets it go.
    pub fn keep_for_next_row(&self, leaf: &LeafMut<'_>, is_passed: bool) {
        let kept = &mut self.transaction.0.skipping.borrow_mut().leaf;
        if !is_passed {
            *kept = None;
        } else if kept.as_ref().is_none_or(|(_, linger)| linger.id() != leaf.block().id()) {
            self.connection().note_rivals(Rivals::Somewhere);
            *kept = Some((self.request.tree, leaf.block().linger_on(FOR_A_QUESTION)));
        }
    }

    /// Takes the strangers in its way for open if they were. If that doesn't settle the row, it
    /// returns all the strangers in the leaf, for [`Self::survey`].
    pub fn strangers_to_survey(
        &mut self,
        leaf: &LeafMut<'_>,
        cell: &Cell<'_>,
    ) -> Result<Option<Vec<Xid>>> {
        let (skipping, mode) = (self.transaction.0.skipping.borrow(), self.request.mode);
        let mut is_in_doubt = false;
        // One that has been written over has committed, though its lock may still be listed. The
        // visit asks how, as it does about any writer.
        let newest = cell.writers().next();
        let is_written_over = |xid| {
            Some(xid) != newest
                && cell.writers().any(|it| it == xid)
                && !baton_host::planted!("skipper-reopens-a-written-over-writer")
        };
        for (xid, held) in cell.locks().filter(|&(xid, _)| !is_written_over(xid)) {
            if mode.conflicts_with(held)
                && !Modes::BACKFILL.has(held)
                && self.look(xid) == Standing::Unknown
            {
                match skipping.was_open(xid) {
                    true => self.knowledge.note(xid, Standing::Open),
                    false => is_in_doubt = true,
                }
            }
        }
        if !is_in_doubt {
            return Ok(None);
        }
        let mut strangers = Vec::from_iter(cell.adders());
        for stored in (0..leaf.len()).map(|index| leaf.value(index)) {
            if Settled::of(stored).is_none() {
                strangers.extend(Cell::parse_head(stored)?.parties());
            }
        }
        strangers.sort_unstable();
        strangers.dedup();
        strangers.retain(|&xid| self.look(xid) == Standing::Unknown && !skipping.was_open(xid));
        Ok(Some(strangers))
    }

    /// Asks about these transactions, which must be sorted, with one question to each life.
    pub async fn survey(&mut self, strangers: &[Xid]) -> Result<()> {
        baton_host::rare!("skipper-surveys-a-leaf");
        let by_life = || strangers.chunk_by(|a, b| a.life() == b.life());
        let asking = try_join_all(by_life().map(|xids| self.node.inquire_all(xids, Inquiry::Now)));
        let answers = self.connection().interruptible(asking).await??;
        let mut skipping = self.transaction.0.skipping.borrow_mut();
        skipping.first_answer.get_or_insert_with(baton_host::now);
        for (xids, answer) in by_life().zip(answers) {
            self.connection().note_rivals(Rivals::Somewhere);
            skipping.issued.entry(xids[0].life()).or_insert(answer.issued);
            for (&xid, report) in xids.iter().zip(answer.reports) {
                match report {
                    Report::Ended(_) => self.knowledge.note(xid, report.into()),
                    _ => drop(skipping.open.insert(xid)),
                }
            }
        }
        Ok(())
    }
}
