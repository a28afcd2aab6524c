//! How a write by key that has no snapshot tells the row that it waits for from a later one with
//! the same key.
//!
//! A snapshot would do, but its tick would slow every wait for a hot row. So before it waits, the
//! write takes a *mark*: a timestamp that has been issued already, and that no stamp in the cell is
//! above. Whoever ends the row from then on commits after the mark, which thus serves as a snapshot
//! for this one purpose. It serves for no read, since it may lack commits that have been confirmed.

use std::cell::OnceCell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use baton_tree::LeafMut;
use futures::future::{Either, select};

use crate::commit::pipeline::Snapshot;
use crate::marks::Seeker;
use crate::row::cell::{Cell, Version};
use crate::row::request::Request;
use crate::row::requester::Requester;
use crate::{Result, RowLock};

/// A leaf that takes longer to come may be lingering for a pipeline that has the row.
const SLOW_LEAF: Duration = Duration::from_millis(5);

/// Where a write keeps its snapshot or its mark, so that those last for all its statement's tries.
#[derive(Clone, Copy, Debug)]
pub struct Hold<'s> {
    pub snapshot: &'s OnceCell<Arc<Snapshot>>,
    pub seeker: &'s Seeker,
}

impl Requester<'_> {
    /// Waits for the row's leaf. No mark can be had without that, so if it is slow to come, this
    /// takes a snapshot meanwhile. It never waits for the snapshot alone.
    pub async fn hold_during<T>(
        &mut self,
        mut pinning: Pin<&mut impl Future<Output = Result<T>>>,
    ) -> Result<T> {
        if let Poll::Ready(leaf) = futures::poll!(&mut pinning) {
            return leaf;
        }
        if self.request.holds_to_row.is_none() || self.request.snapshot.is_some() {
            return pinning.await;
        }
        let holding = Box::pin(async {
            baton_host::sleep(SLOW_LEAF).await;
            self.hold_to_row().await
        });
        match select(pinning, holding).await {
            Either::Left((leaf, _)) => leaf,
            Either::Right((held, pinning)) => {
                held?;
                pinning.await
            }
        }
    }

    /// Call it with the leaf still pinned, after a visit that ends in a wait.
    pub fn mark_row(&mut self, leaf: &LeafMut<'_>) -> Result<()> {
        if self.request.holds_to_row.is_none() || self.request.snapshot.is_some() {
            self.keep_mark();
            return Ok(());
        }
        let cell = Cell::parse_head(leaf.get(self.request.key).unwrap_or_default())?;
        let own = self.transaction.xid_if_assigned();
        if cell.writers().any(|xid| Some(xid) == own) {
            return Ok(());
        }
        // It may have committed already, at a timestamp that this node has not heard of.
        if cell.versions.iter().any(|it| it.intent().is_some() && it.kind.is_break()) {
            self.needs_snapshot = true;
            return Ok(());
        }
        // A foreign key's check goes on to read at its snapshot, and seldom waits.
        if self.request.mode == RowLock::KeyShare.into() {
            return Ok(());
        }
        let latest = self.node.pipeline.hold_horizon();
        let stamps = cell.versions.iter().filter_map(Version::stamp);
        let mark = stamps.fold(latest.0, Ord::max);
        if self.transaction.lacks_past(self.request.tree, leaf.pruned(), mark) {
            self.needs_snapshot = true;
        } else {
            self.request.snapshot = Some(mark);
            self.keep_mark();
        }
        Ok(())
    }

    /// Takes the statement's snapshot, unless it has that or a mark.
    pub async fn hold_to_row(&mut self) -> Result<()> {
        if let (Some(hold), None) = (self.request.holds_to_row, self.request.snapshot) {
            let snapshot = self.transaction.connection().take_snapshot().await?;
            self.request.snapshot = Some(hold.snapshot.get_or_init(|| snapshot).0);
        }
        self.keep_mark();
        Ok(())
    }

    fn keep_mark(&self) {
        if let Request { tree, key, holds_to_row: Some(hold), snapshot: Some(at), .. } =
            self.request
        {
            self.transaction.keep_mark(hold.seeker, tree, key, at);
        }
    }
}
