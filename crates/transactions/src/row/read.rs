//! Choosing the version of a row that a reader sees, from an unchanging copy of its leaf.

use std::borrow::Cow;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use baton_model::Timestamp;
use baton_tree::{Leaf, Tree};
use futures::FutureExt;

use crate::commit::knowledge::{Knowledge, LATEST, Standing};
use crate::commit::pipeline::{Dependency, Snapshot};
use crate::database::NodeState;
use crate::row::addition::overflow::Fetcher;
use crate::row::addition::sheet::{self, Sheets};
use crate::row::addition::{Arrears, Pending};
use crate::row::cell::{Author, Body, Cell, Kind, Settled, Step};
use crate::{Error, Result, Row, Transaction, Xid};

#[derive(Clone, Copy, Debug)]
pub struct Viewpoint {
    /// Others' commits count up to this timestamp.
    pub as_of: Timestamp,
    /// The transaction's own writes count if they came before this step.
    pub before: Step,
}

impl Viewpoint {
    pub const LATEST: Self = Self { as_of: LATEST, before: Step(u64::MAX) };

    pub fn others_as_of(as_of: Timestamp) -> Self {
        Self { as_of, before: Step(0) }
    }
}

/// The version that a reader sees, which may be a delete.
pub struct Picked<'a> {
    pub kind: Kind,
    /// As [`Row::committed`].
    pub at: Option<Timestamp>,
    body: Body<'a>,
}

impl<'a> Picked<'a> {
    fn of(cell: &Cell<'a>, index: usize, at: Option<Timestamp>) -> Self {
        Self { kind: cell.versions[index].kind, at, body: cell.full_body(index) }
    }

    /// One that outlives the cell of a stamped version.
    pub fn copy_of(cell: &Cell<'_>, index: usize) -> Picked<'static> {
        let version = &cell.versions[index];
        let body = cell.full_body(index).into_owned();
        Picked { kind: version.kind, at: version.stamp(), body }
    }

    fn into_owned(self) -> Picked<'static> {
        Picked { kind: self.kind, at: self.at, body: self.body.into_owned() }
    }

    /// Changes the row, or its excerpt.
    fn edit(&mut self, change: impl FnOnce(&mut Vec<u8>) -> Result<()>) -> Result<()> {
        if let Body::Whole(row) = &mut self.body {
            return change(row.to_mut());
        }
        let mut excerpt = self.body.at_hand().ok_or_else(|| Error::malformed("row"))?.to_vec();
        change(&mut excerpt)?;
        self.body = self.body.with_at_hand(excerpt);
        Ok(())
    }

    pub async fn value(self, node: &NodeState, tree: Tree) -> Result<Cow<'a, [u8]>> {
        match self.body {
            Body::Whole(value) => Ok(value),
            Body::Overflow(_) | Body::Recipe(_) => {
                let value = Box::pin(node.read_big_value(tree, &self.body)).await?;
                value.map(Cow::Owned).ok_or(Error::SnapshotTooOld)
            }
            Body::Delta { .. } => unreachable!("a picked body is full"),
        }
    }
}

pub struct Reader {
    pub transaction: Transaction,
    pub viewpoint: Viewpoint,
    knowledge: Knowledge,
    /// The commit of the last intent that it picked. A large load leaves all its rows unstamped.
    last_commit: Option<(Xid, Timestamp)>,
    /// It has stepped over something that the sweeper should remove.
    pub saw_litter: bool,
    /// A leaf was not at hand.
    pub has_waited: bool,
    /// It reads only versions, for which a new snapshot is as good as the latest. For locks it isn't.
    pub may_take_snapshot: bool,
    /// It has had to read a leaf again.
    has_missed: bool,
    /// The one that it took in place of the latest versions.
    snapshot: Option<Arc<Snapshot>>,
    fetcher: Option<Box<Fetcher>>,
}

impl Reader {
    pub fn new(transaction: &Transaction, viewpoint: Viewpoint) -> Self {
        let knowledge = Knowledge::new(viewpoint.as_of);
        Self {
            transaction: transaction.clone(),
            viewpoint,
            knowledge,
            last_commit: None,
            saw_litter: false,
            has_waited: false,
            may_take_snapshot: false,
            has_missed: false,
            snapshot: None,
            fetcher: None,
        }
    }

    pub fn early(transaction: &Transaction, viewpoint: Viewpoint) -> Self {
        let mut reader = Self::new(transaction, viewpoint);
        reader.knowledge.is_early = true;
        reader
    }

    /// Call it where a later snapshot might show something else.
    fn require_tick(&self) -> Result<()> {
        if self.knowledge.is_early { Err(Error::SnapshotTooOld) } else { Ok(()) }
    }

    pub fn look(&mut self, xid: Xid) -> Standing {
        self.knowledge.look(self.transaction.node(), self.transaction.xid_if_assigned(), xid)
    }

    async fn learn(&mut self) -> Result<()> {
        self.require_tick()?;
        let learning = Box::pin(self.knowledge.learn(self.transaction.node()));
        self.transaction.connection().interruptible(learning).await?
    }

    /// Finds out about all the writers of some entries in one round of questions.
    pub async fn study(&mut self, leaf: &Leaf, entries: Range<usize>) -> Result<()> {
        let mut unknown = false;
        for stored in entries.map(|index| leaf.value(index)) {
            if Settled::below_lockers(stored, self.last_commit).is_none() {
                for xid in Cell::parse_head(stored)?.authors() {
                    unknown |= self.look(xid) == Standing::Unknown;
                }
            }
        }
        if unknown { self.learn().await } else { Ok(()) }
    }

    /// Checks a leaf that has just been read. False if it must be read again.
    ///
    /// A snapshot is older than the copy, so whatever commits within it had left its last word
    /// there. A reader of the latest versions has no such luck: a transaction that it now finds
    /// committed may have changed its intent again after the copy was made.
    pub async fn accept(&mut self, tree: Tree, leaf: &Leaf, entries: Range<usize>) -> Result<bool> {
        self.transaction.check_running()?;
        self.transaction.connection().note_data();
        self.transaction.check_mark(tree, leaf.pruned(), self.viewpoint.as_of)?;
        let is_settled = |at| Settled::below_lockers(leaf.value(at), None).is_some();
        if !self.is_latest() || entries.clone().all(is_settled) {
            return Ok(true);
        }
        Box::pin(self.accept_latest(tree, leaf, entries)).await
    }

    async fn accept_latest(
        &mut self,
        tree: Tree,
        leaf: &Leaf,
        entries: Range<usize>,
    ) -> Result<bool> {
        // Answers from several moments could add up to a balance that the row never had.
        let has_additions = |stored| {
            Settled::of(stored).is_none()
                && Cell::parse_head(stored).is_ok_and(|cell| cell.has_additions())
        };
        if self.may_take_snapshot && entries.clone().map(|at| leaf.value(at)).any(has_additions) {
            return self.take_snapshot().await.map(|()| false);
        }
        let commits = self.knowledge.commits();
        for stored in entries.clone().map(|at| leaf.value(at)).filter(|it| sheet::has_sheets(it)) {
            let Some(sheets) = self.sheets_of(tree, stored).await? else { return Ok(false) };
            Cell::parse_with(stored, &sheets)?.adders().for_each(|xid| _ = self.look(xid));
            self.learn().await?;
        }
        self.study(leaf, entries).await?;
        if self.knowledge.commits() == commits || self.is_current(leaf) {
            return Ok(true);
        }
        // Each copy of a busy leaf has new writers, so reading it again might never end.
        if std::mem::replace(&mut self.has_missed, true)
            && self.may_take_snapshot
            && !baton_host::planted!("latest-scan-reads-again-for-ever")
        {
            self.take_snapshot().await?;
        }
        Ok(false)
    }

    pub fn is_latest(&self) -> bool {
        self.viewpoint.as_of == LATEST
    }

    /// Has a reader of the latest versions go on at a snapshot, which shows every commit so far.
    /// Leaves that it has read before must be read again.
    pub async fn take_snapshot(&mut self) -> Result<()> {
        baton_host::rare!("latest-reader-takes-snapshot");
        let snapshot = Box::pin(self.transaction.connection().take_snapshot()).await?;
        self.viewpoint.as_of = self.snapshot.insert(snapshot).0;
        self.knowledge = Knowledge::new(self.viewpoint.as_of);
        Ok(())
    }

    pub fn is_current(&self, leaf: &Leaf) -> bool {
        let now = self.transaction.node().cache.try_read(leaf.block().id());
        now.is_some_and(|now| now.version() == leaf.block().version())
    }

    /// Call it between leaves.
    pub fn trim(&mut self) {
        self.knowledge.trim();
    }

    async fn fetch_leaf(&mut self, tree: Tree, key: &[u8]) -> Result<Leaf> {
        let mut reading = pin!(self.transaction.node().forest().read(tree, key));
        if let Some(leaf) = reading.as_mut().now_or_never() {
            return Ok(leaf?);
        }
        self.has_waited = true;
        Ok(self.transaction.connection().interruptible(reading).await??)
    }

    /// The leaf that covers `key`, ready to be picked from.
    pub async fn leaf_for(&mut self, tree: Tree, key: &[u8]) -> Result<Leaf> {
        loop {
            let leaf = match self.transaction.node().forest().read_at_once(tree, key) {
                Some(leaf) => leaf,
                None => Box::pin(self.fetch_leaf(tree, key)).await?,
            };
            let entries = match self.viewpoint.as_of {
                LATEST => leaf.search(key).map_or(0..0, |index| index..index + 1),
                _ => 0..0,
            };
            if self.accept(tree, &leaf, entries).await? {
                return Ok(leaf);
            }
        }
    }

    pub async fn row_in(&mut self, tree: Tree, leaf: &Leaf, key: &[u8]) -> Result<Option<Row>> {
        let Some(stored) = leaf.get(key) else { return Ok(None) };
        let Some(Settled { kind, at, value }) = self.pick_settled(stored) else {
            return Box::pin(self.assemble(tree, key, stored)).await;
        };
        Ok(kind.is_live().then(|| Row { value: stored[value].to_vec(), committed: Some(at) }))
    }

    async fn assemble(&mut self, tree: Tree, key: &[u8], stored: &[u8]) -> Result<Option<Row>> {
        match self.pick(tree, key, stored).await? {
            Some(picked) if picked.kind.is_live() => {
                let committed = picked.at;
                let value = picked.value(self.transaction.node(), tree).await?.into_owned();
                Ok(Some(Row { value, committed }))
            }
            _ => Ok(None),
        }
    }

    /// The common case of [`Self::pick`]: the newest version is stamped, and old enough.
    #[inline(always)]
    pub fn pick_settled(&mut self, stored: &[u8]) -> Option<Settled> {
        let settled = Settled::below_lockers(stored, self.last_commit);
        let settled = settled.filter(|settled| settled.at <= self.viewpoint.as_of)?;
        self.depend_on(Dependency { at: settled.at, ..Dependency::default() });
        if !settled.kind.is_live() {
            self.saw_litter |= settled.at <= self.transaction.node().horizon.get();
        }
        Some(settled)
    }

    #[inline]
    fn depend_on(&self, dependency: Dependency) {
        self.transaction.connection().depend_on(dependency);
    }

    pub async fn pick<'a>(
        &mut self,
        tree: Tree,
        key: &[u8],
        stored: &'a [u8],
    ) -> Result<Option<Picked<'a>>> {
        if let Some(Settled { kind, at, value }) = self.pick_settled(stored) {
            return Ok(Some(Picked {
                kind,
                at: Some(at),
                body: Body::Whole(stored[value].into()),
            }));
        }
        if sheet::has_sheets(stored) {
            return Box::pin(self.pick_with_sheets(tree, key, stored)).await;
        }
        let earlier = self.transaction.0.absorbed.borrow().undo(
            (tree, key),
            self.viewpoint.before,
            stored,
        )?;
        let Some(earlier) = earlier else {
            return self.pick_unsettled(tree, key, Cell::parse(stored)?).await;
        };
        let picked = Box::pin(self.pick_unsettled(tree, key, Cell::parse(&earlier)?)).await?;
        Ok(picked.map(Picked::into_owned))
    }

    /// `None` if one has been freed since the leaf was copied.
    async fn sheets_of(&mut self, tree: Tree, stored: &[u8]) -> Result<Option<Sheets>> {
        let reading =
            self.fetcher.get_or_insert_default().read(self.transaction.node(), tree, stored);
        self.transaction.connection().interruptible(reading).await?
    }

    async fn pick_with_sheets(
        &mut self,
        tree: Tree,
        key: &[u8],
        stored: &[u8],
    ) -> Result<Option<Picked<'static>>> {
        if let Some(sheets) = self.sheets_of(tree, stored).await? {
            let mut cell = Cell::parse_with(stored, &sheets)?;
            if baton_host::planted!("rule-26-reader-overlooks-sheets") {
                cell.additions.retain(|it| it.line.is_none());
            }
            return Ok(self.pick_unsettled(tree, key, cell).await?.map(Picked::into_owned));
        }
        baton_host::rare!("addition: its sheet has gone before its reader");
        self.require_tick()?;
        let leaf = self.leaf_for(tree, key).await?;
        let Some(stored) = leaf.get(key) else { return Ok(None) };
        Ok(self.pick(tree, key, stored).await?.map(Picked::into_owned))
    }

    async fn pick_unsettled<'a>(
        &mut self,
        tree: Tree,
        key: &[u8],
        cell: Cell<'a>,
    ) -> Result<Option<Picked<'a>>> {
        let mut arrears = Arrears::default();
        let Some(mut picked) = self.pick_version(tree, key, &cell, &mut arrears).await? else {
            return Ok(None);
        };
        // The version may have gone to overflow since its additions left the cell.
        let has_own = || cell.adders().any(|xid| Some(xid) == self.transaction.xid_if_assigned());
        if !matches!(picked.body, Body::Whole(_)) && (!arrears.is_empty() || has_own()) {
            let Picked { kind, at, .. } = picked;
            let row = picked.value(self.transaction.node(), tree).await?;
            picked = Picked { kind, at, body: Body::Whole(row) };
        }
        if !arrears.is_empty() {
            baton_host::rare!("addition: a reader needs its slip");
            self.depend_on(Dependency { at: arrears.at, ..Dependency::default() });
            picked.at = picked.at.max(Some(arrears.at));
            picked.edit(|row| arrears.add_to(row))?;
        }
        if !cell.additions.is_empty() {
            Box::pin(self.add_pending(&cell, &mut picked)).await?;
        }
        Ok(Some(picked))
    }

    /// Adds the additions that it can see to the version that it has picked (rule 26).
    async fn add_pending(&mut self, cell: &Cell<'_>, picked: &mut Picked<'_>) -> Result<()> {
        let Viewpoint { as_of, before } = self.viewpoint;
        let own = self.transaction.xid_if_assigned();
        // One that is still pending may have committed before the newest version, and so before any.
        let is_behind = || cell.versions[0].stamp() > Some(as_of);
        let sees_others = !(baton_host::planted!("rule-26-reader-skips-additions")
            || baton_host::planted!("rule-26-old-reader-skips-additions") && is_behind());
        let matters = |it: &&Pending<'_>| sees_others || Some(it.xid) == own;
        let additions = || cell.additions.iter().rev().filter(matters);
        if additions().fold(false, |any, it| any | (self.look(it.xid) == Standing::Unknown)) {
            self.learn().await?;
        }
        for addition in additions() {
            let standing = self.look(addition.xid);
            picked.at = match standing {
                Standing::Own if addition.step < before => None,
                Standing::Committed(at)
                | Standing::CommittedBy(at)
                | Standing::Queued(_, Some(at))
                    if at <= as_of =>
                {
                    picked.at.map(|so_far| so_far.max(at))
                }
                Standing::CommittedBy(_) => return Err(Error::SnapshotTooOld),
                _ => continue,
            };
            self.depend_on(standing.dependency());
            picked.edit(|row| cell.apply(addition, as_of, row))?;
        }
        Ok(())
    }

    async fn pick_version<'a>(
        &mut self,
        tree: Tree,
        key: &[u8],
        cell: &Cell<'a>,
        arrears: &mut Arrears,
    ) -> Result<Option<Picked<'a>>> {
        if let Some(own) = self.pick_own(tree, key, cell) {
            return Ok(Some(own));
        }
        let as_of = self.viewpoint.as_of;
        arrears.collect(cell, as_of);
        for (index, version) in cell.versions.iter().enumerate() {
            let standing = match version.author {
                Author::Stamp(at) => Standing::Committed(at),
                Author::Intent(xid) => self.standing(xid).await?,
            };
            let at = match standing {
                Standing::Committed(at) | Standing::CommittedBy(at) => Some(at),
                Standing::Queued(_, at) => at,
                _ => {
                    self.saw_litter |= standing == Standing::Aborted;
                    continue;
                }
            };
            if at.unwrap_or(LATEST) <= as_of {
                if let (Some(xid), Standing::Committed(at)) = (version.intent(), standing) {
                    self.last_commit = Some((xid, at));
                }
                self.depend_on(standing.dependency());
                self.saw_litter |= !version.kind.is_live() && version.intent().is_some();
                return Ok(Some(Picked::of(cell, index, at)));
            } else if matches!(standing, Standing::CommittedBy(_)) {
                return Err(Error::SnapshotTooOld);
            } else if !baton_host::planted!("rule-20-early-read-passes-a-later-commit") {
                self.require_tick()?;
            }
        }
        let (mut picked, mut has_passed) = (None, false);
        let node = self.transaction.node();
        let walk = node.walk_history(cell.spill, as_of, |chunk, index| {
            if index == 0 && !baton_host::planted!("rule-26-spilled-slips-are-lost") {
                arrears.collect(chunk, as_of);
            }
            let is_seen = chunk.versions[index].stamp().is_some_and(|at| at <= as_of);
            has_passed |= !is_seen;
            picked = is_seen.then(|| Picked::copy_of(chunk, index));
            is_seen
        });
        self.transaction.connection().interruptible(Box::pin(walk)).await??;
        if has_passed {
            self.require_tick()?;
        }
        let at = picked.as_ref().and_then(|picked| picked.at).unwrap_or_default();
        self.depend_on(Dependency { at, ..Dependency::default() });
        Ok(picked)
    }

    pub async fn standing(&mut self, xid: Xid) -> Result<Standing> {
        if self.look(xid) == Standing::Unknown {
            self.learn().await?;
        }
        Ok(self.look(xid))
    }

    fn pick_own<'a>(&self, tree: Tree, key: &[u8], cell: &Cell<'a>) -> Option<Picked<'a>> {
        let own = self.transaction.xid_if_assigned()?;
        let count = cell.writers().take_while(|&xid| xid == own).count();
        let before = self.viewpoint.before;
        match cell.versions[..count].iter().position(|version| version.step < before) {
            Some(index) => Some(Picked::of(cell, index, None)),
            None if count == 0 => None,
            None => {
                let shelved = self.transaction.0.shelf.borrow().get(tree, key, before)?;
                Some(Picked { kind: shelved.kind, at: None, body: shelved.body })
            }
        }
    }

    /// Whether any of a cell's writers takes a question to find out about.
    pub fn is_puzzled_by(&mut self, stored: &[u8]) -> Result<bool> {
        Ok(Cell::parse_head(stored)?.authors().any(|xid| self.look(xid) == Standing::Unknown))
    }
}
