//! Serializable transactions: a writer re-checks its reads at its commit timestamp.
//!
//! If nothing that it read has changed between its snapshot and that timestamp, it might as well
//! have run at that instant. So writers are serial in timestamp order, and a transaction that only
//! reads and locks has a place in that order at its snapshot, with no check. So has one whose writes no
//! other can read.
//!
//! A writer that notifies gets its timestamp under the lock that orders notifications, where a long check
//! would hold up all the others. So it rehearses the check first. Under the lock it then passes over the
//! leaves in which it found nothing new, if the cache shows that they have not changed since.

use std::sync::Arc;

use baton_host::planted;
use baton_model::{BlockId, Timestamp, Version, heap};
use baton_tree::Leaf;

use crate::commit::knowledge::Standing;
use crate::commit::writers::Writer;
use crate::row::cell::{Author, Cell, Settled};
use crate::row::read::{Reader, Viewpoint};
use crate::row::sealing::Walk;
use crate::spans::Span;
use crate::{Direction, Error, Result, Transaction};

/// A rehearsal of more leaves is repeated for those that changed while it ran, as long as that halves them.
const FEW_LEAVES: usize = 32;

/// A part of a read that holds at any timestamp, for as long as its leaf has this version.
struct Proof {
    /// Which of the reads it is a part of.
    read: usize,
    part: Span,
    leaf: BlockId,
    version: Version,
}

impl Transaction {
    pub(crate) async fn certify(&self, writer: &Arc<Writer>, reads: Vec<Span>) -> Result<()> {
        let snapshot = self.snapshot_to_certify()?;
        let mut reader = self.reader_at_commit(writer).await?;
        for span in reads {
            check(&mut reader, &span, snapshot, |_, _| {}).await?;
        }
        Ok(())
    }

    /// Takes the lock that orders notifications, and certifies under it.
    pub(crate) async fn certify_in_turn(
        &self,
        writer: &Arc<Writer>,
        reads: Vec<Span>,
    ) -> Result<()> {
        let snapshot = self.snapshot_to_certify()?;
        let (mut proofs, mut before) = (Vec::new(), usize::MAX);
        loop {
            let leaves = self.rehearse(&reads, snapshot, &mut proofs).await?;
            if leaves <= FEW_LEAVES || leaves > before / 2 {
                break;
            }
            before = leaves;
        }
        self.lock_order_of_notifications().await?;
        // The timestamp comes first: whatever commits below it has changed its leaves by then.
        let mut reader = self.reader_at_commit(writer).await?;
        for (_, span) in self.unproven(&reads, &mut proofs).await? {
            check(&mut reader, &span, snapshot, |_, _| {}).await?;
        }
        Ok(())
    }

    fn snapshot_to_certify(&self) -> Result<Timestamp> {
        if self.0.has_outdated_read.get() {
            return Err(Error::ReadsChanged);
        }
        Ok(self.snapshot_if_taken().expect("it has read"))
    }

    /// Fixes the commit's timestamp.
    async fn reader_at_commit(&self, writer: &Arc<Writer>) -> Result<Reader> {
        let at = self.connection().interruptible(self.node().pipeline.timestamp(writer)).await??;
        Ok(Reader::new(self, Viewpoint::others_as_of(at)))
    }

    /// Checks what has no proof as of now, and adds the proofs that it can. Says how many leaves it read.
    async fn rehearse(
        &self,
        reads: &[Span],
        snapshot: Timestamp,
        proofs: &mut Vec<Proof>,
    ) -> Result<usize> {
        let now = self.connection().interruptible(self.node().pipeline.snapshot()).await??;
        let (mut reader, mut leaves) = (Reader::new(self, Viewpoint::others_as_of(now.0)), 0);
        // A proof is of no use once its leaf has left the cache.
        let most = self.node().cache.capacity() + reads.len();
        for (read, span) in self.unproven(reads, proofs).await? {
            let prove = |reader: &mut Reader, leaf: &Leaf| {
                leaves += 1;
                if proofs.len() < most
                    && heap::has_room(size_of_val(&proofs[..]))
                    && span
                        .entries(leaf)
                        .all(|at| stays_as_it_was(reader, leaf.value(at), snapshot))
                {
                    let (part, block) = (span.within(leaf), leaf.block());
                    proofs.push(Proof { read, part, leaf: block.id(), version: block.version() });
                }
            };
            check(&mut reader, &span, snapshot, prove).await?;
        }
        proofs.sort_by(|a, b| (a.read, &a.part.start).cmp(&(b.read, &b.part.start)));
        Ok(leaves)
    }

    /// Drops the proofs whose leaves may have changed, and gives each read's parts that the others leave out.
    async fn unproven(
        &self,
        reads: &[Span],
        proofs: &mut Vec<Proof>,
    ) -> Result<Vec<(usize, Span)>> {
        let (mut parts, mut next, mut kept) = (Vec::new(), 0, 0);
        for (read, span) in reads.iter().enumerate() {
            let mut rest = Some(span.start.clone());
            while let Some(Proof { part, leaf, version, .. }) =
                proofs.get(next).filter(|it| it.read == read)
            {
                self.connection().pace().await?;
                if self.node().cache.try_read(*leaf).is_some_and(|now| now.version() == *version)
                    || planted!("certification-trusts-a-changed-leaf")
                {
                    if let Some(start) = rest.filter(|start| *start < part.start) {
                        parts.push((read, Span::new(span.tree, &start, Some(part.start.clone()))));
                    }
                    rest = part.end.clone();
                    proofs.swap(kept, next);
                    kept += 1;
                }
                next += 1;
            }
            parts.extend(rest.map(|start| (read, Span::new(span.tree, &start, span.end.clone()))));
        }
        proofs.truncate(kept);
        Ok(parts)
    }
}

/// Fails if the reader sees a commit in the span that came after the snapshot. `passed` gets each leaf.
async fn check(
    reader: &mut Reader,
    span: &Span,
    snapshot: Timestamp,
    mut passed: impl FnMut(&mut Reader, &Leaf),
) -> Result<()> {
    let transaction = reader.transaction.clone();
    let mut walk = Walk::new(transaction.connection(), span, Direction::Forward);
    while let Some((leaf, entries)) = walk.next(transaction.connection()).await? {
        transaction.check_mark(span.tree, leaf.pruned(), snapshot)?;
        reader.study(&leaf, entries.clone()).await?;
        for index in entries {
            let (key, stored) = leaf.entry(index);
            let newest = reader.pick(span.tree, key, stored).await?;
            if newest.and_then(|version| version.at).unwrap_or(Timestamp(0)) > snapshot {
                return Err(Error::ReadsChanged);
            }
        }
        passed(reader, &leaf);
        walk.leave(leaf, reader).await?;
    }
    Ok(())
}

/// True only if nothing of another's in the cell has committed after the snapshot, or still can.
fn stays_as_it_was(reader: &mut Reader, stored: &[u8], snapshot: Timestamp) -> bool {
    if let Some(row) = Settled::of(stored) {
        return row.at <= snapshot;
    }
    let Ok(cell) = Cell::parse(stored) else { return false };
    let counts = |standing: &Standing| match standing {
        Standing::Own | Standing::Aborted => false,
        Standing::Open => !planted!("certification-trusts-an-open-writer"),
        _ => true,
    };
    let is_old = |standing: Standing| standing.timestamp().is_some_and(|at| at <= snapshot);
    let mut writers = cell.versions.iter().map(|version| match version.author {
        Author::Stamp(at) => Standing::Committed(at),
        Author::Intent(xid) => reader.look(xid),
    });
    writers.find(counts).map_or(cell.spill.is_none(), is_old)
        && cell.slips.is_empty()
        && cell.adders().map(|xid| reader.look(xid)).filter(counts).all(is_old)
}
