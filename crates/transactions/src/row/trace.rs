//! Reading a row's history for a write, to find what has become of the row that its snapshot shows.

use crate::commit::knowledge::LATEST;
use crate::row::cell::{Cell, Kind, Spill};
use crate::row::read::Picked;
use crate::row::request::{Expects, Request};
use crate::row::requester::Requester;
use crate::{Error, Found, Isolation, Result};

impl Requester<'_> {
    pub async fn refuse_later_rekey(&self, history: Option<Spill>) -> Result<()> {
        let mut is_rekeyed = false;
        let is_last = |cell: &Cell<'_>, index: usize| {
            let version = &cell.versions[index];
            let is_seen = version.stamp() <= self.request.snapshot;
            is_rekeyed = !is_seen && version.kind == Kind::Rekey;
            is_seen || is_rekeyed
        };
        self.node.walk_history(history, LATEST, is_last).await?;
        if is_rekeyed { Err(Error::ConcurrentUpdate) } else { Ok(()) }
    }

    /// Finds what first happened to the snapshot's row, given that a later version is a break.
    pub async fn trace(&self, versions: &[u8]) -> Result<Found<()>> {
        let snapshot = self.request.snapshot.expect("only a snapshot's row is traced");
        let cell = Cell::parse_head(versions)?;
        let (mut existed, mut first_break) = (false, None);
        let mut is_last = |cell: &Cell<'_>, index: usize| {
            let version = &cell.versions[index];
            let is_seen = version.stamp().is_some_and(|at| at <= snapshot);
            if is_seen {
                existed = version.kind.is_live();
            } else if version.kind.is_break() {
                first_break = Some(Picked::copy_of(cell, index));
            }
            is_seen
        };
        if !(0..cell.versions.len()).any(|index| is_last(&cell, index)) {
            self.node.walk_history(cell.spill, LATEST, is_last).await?;
        }
        let Some(first_break) = first_break.filter(|_| existed) else { return Ok(Found::Absent) };
        let Request { tree, key, expects, .. } = self.request;
        let at = first_break.at.expect("traced versions are stamped");
        if self.transaction.isolation() != Isolation::ReadCommitted {
            return Err(self.transaction.lose_track());
        } else if expects == Expects::NoRow
            || matches!(first_break.kind, Kind::Delete | Kind::Insert)
        {
            return Ok(Found::Absent);
        }
        let last = match Box::pin(self.transaction.forwarded(tree, key, snapshot, at)).await? {
            Some(last) if last.is_empty() => return Ok(Found::Absent),
            Some(last) => last,
            None if first_break.kind == Kind::Move => {
                first_break.value(self.node, tree).await?.into_owned()
            }
            None => return Err(self.transaction.lose_track()),
        };
        Ok(Found::Moved(last, crate::Sight::MovedAt(at)))
    }
}
