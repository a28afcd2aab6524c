//! Serializable transactions: a writer re-checks its reads at its commit timestamp.
//!
//! If nothing that it read has changed between its snapshot and that timestamp, it might as well
//! have run at that instant. So writers are serial in timestamp order, and a transaction that only
//! reads and locks has a place in that order at its snapshot, with no check. So has one whose writes no
//! other can read.

use std::sync::Arc;

use baton_model::Timestamp;

use crate::commit::writers::Writer;
use crate::row::read::{Reader, Viewpoint};
use crate::row::sealing::Walk;
use crate::spans::Span;
use crate::{Direction, Error, Result, Transaction};

impl Transaction {
    pub(crate) async fn certify(&self, writer: &Arc<Writer>, reads: Vec<Span>) -> Result<()> {
        if self.0.has_outdated_read.get() {
            return Err(Error::ReadsChanged);
        }
        let connection = self.connection();
        let snapshot = self.snapshot_if_taken().expect("it has read");
        let at = connection.interruptible(self.node().pipeline.timestamp(writer)).await??;
        let mut reader = Reader::new(self, Viewpoint::others_as_of(at));
        for span in reads {
            let mut walk = Walk::new(connection, &span, Direction::Forward);
            while let Some((leaf, entries)) = walk.next(connection).await? {
                self.check_mark(span.tree, leaf.pruned(), snapshot)?;
                reader.study(&leaf, entries.clone()).await?;
                for index in entries {
                    let (key, stored) = leaf.entry(index);
                    let newest = reader.pick(span.tree, key, stored).await?;
                    if newest.and_then(|version| version.at).unwrap_or(Timestamp(0)) > snapshot {
                        return Err(Error::ReadsChanged);
                    }
                }
                walk.leave(leaf, &mut reader).await?;
            }
        }
        Ok(())
    }
}
