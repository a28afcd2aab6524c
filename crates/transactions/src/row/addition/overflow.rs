//! Writing, reading and freeing [sheets](super::sheet).
//!
//! A sheet is stored before its cell mentions it, and in the same log. It is freed some time after the last of its
//! additions has left the cell. Whoever then comes with an older copy of the leaf finds nothing, and reads the leaf again.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use baton_cache::{Linger, Seniority, Tally, Terms};
use baton_host::{planted, rare};
use baton_model::{HashMap, Level, Timestamp};
use baton_tree::{LeafMut, OverflowId, Tree};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::sheet::{self, Digest, Sheet, Sheets};
use crate::database::NodeState;
use crate::row::cell::{Cell, Step};
use crate::row::tidy::Litter;
use crate::session::SessionId;
use crate::{Error, Result, Xid};

/// A node keeps its latest sheets, with so many additions in all.
const MOST_KEPT: usize = 1 << 16;
/// A sheet lists one addition for each so many bytes of the largest cell, which is about two cells' worth.
const BYTES_PER_LINE: usize = 8;
/// A leaf stays for 64 ms while its sheets are read. If that was too short, it stays twice as long the next time.
const PATIENCE: std::ops::RangeInclusive<u8> = 5..=9;

/// The sheets that this node has written or read lately, or that anybody here holds.
#[derive(Default)]
pub struct KnownSheets(Mutex<Known>);

#[derive(Default)]
struct Known {
    by_id: HashMap<OverflowId, Weak<Sheet>>,
    latest: VecDeque<Arc<Sheet>>,
    additions: usize,
}

impl KnownSheets {
    fn keep(&self, sheet: Sheet) -> Arc<Sheet> {
        let (mut known, sheet) = (self.0.lock(), Arc::new(sheet));
        // Somebody may be counting on the one that another reader has just brought.
        if let Some(same) = known.by_id.get(&sheet.id).and_then(Weak::upgrade) {
            return same;
        }
        while known.additions > MOST_KEPT {
            known.additions -= known.latest.pop_front().map_or(0, |oldest| oldest.len());
        }
        if known.by_id.len() > 2 * known.latest.len() {
            known.by_id.retain(|_, sheet| sheet.strong_count() > 0);
        }
        known.by_id.insert(sheet.id, Arc::downgrade(&sheet));
        known.latest.push_back(sheet.clone());
        known.additions += sheet.len();
        sheet
    }

    /// `None` unless all that the cell mentions are here.
    #[inline]
    pub fn of(&self, stored: &[u8]) -> Option<Sheets> {
        if !sheet::has_sheets(stored) {
            return Some(Sheets::default());
        }
        let (sheets, lacking) = self.find(stored);
        lacking.is_empty().then_some(sheets)
    }

    fn find(&self, stored: &[u8]) -> (Sheets, Vec<OverflowId>) {
        let (known, mut sheets, mut lacking) = (self.0.lock(), Sheets::default(), Vec::new());
        for id in sheet::mentions(stored).map(|mention| mention.sheet) {
            match known.by_id.get(&id).and_then(Weak::upgrade) {
                Some(sheet) => sheets.0.push(sheet),
                None => lacking.push(id),
            }
        }
        (sheets, lacking)
    }
}

/// One operation's efforts to have all of a cell's sheets at once.
#[derive(Default)]
pub struct Fetcher {
    held: Sheets,
    lacking: Vec<OverflowId>,
    /// Those that were not there to be read.
    missing: Vec<OverflowId>,
    linger: Option<Linger>,
    tries: u8,
}

impl Fetcher {
    /// Call [`Self::fetch`] next. The leaf stays meanwhile, or its home might have new sheets each time that it came.
    pub fn want(&mut self, node: &NodeState, leaf: &LeafMut<'_>, key: &[u8]) -> Result<()> {
        let patience = PATIENCE.start().saturating_add(self.tries).min(*PATIENCE.end());
        self.linger = Some(leaf.block().linger_on(Terms { patience, ..Linger::BRIEF }));
        self.tries = self.tries.saturating_add(1);
        self.look_at(node, leaf.get(key).unwrap_or_default())
    }

    pub fn let_leaf_go(&mut self) {
        self.linger = None;
    }

    fn look_at(&mut self, node: &NodeState, stored: &[u8]) -> Result<()> {
        (self.held, self.lacking) = node.sheets.find(stored);
        if self.lacking.iter().any(|id| self.missing.contains(id)) {
            return Err(Error::Damaged("a row's additions are missing from overflow".into()));
        }
        Ok(())
    }

    /// If one has been freed, the cell has changed, and the next look at its leaf will show that.
    pub async fn fetch(&mut self, node: &NodeState, tree: Tree) -> Result<()> {
        let lacking = std::mem::take(&mut self.lacking);
        let values = try_join_all(lacking.iter().map(|&id| node.forest().read_overflow(tree, id)));
        self.missing.clear();
        for (&id, value) in lacking.iter().zip(values.await?) {
            rare!("addition: its sheet is read");
            match value {
                Some(stored) => self.held.0.push(node.sheets.keep(Sheet::new(id, stored)?)),
                None => self.missing.push(id),
            }
        }
        Ok(())
    }

    /// For a copy of a leaf. `None` if that is out of date.
    pub async fn read(
        &mut self,
        node: &NodeState,
        tree: Tree,
        stored: &[u8],
    ) -> Result<Option<Sheets>> {
        self.look_at(node, stored)?;
        self.fetch(node, tree).await?;
        Ok(self.missing.is_empty().then(|| self.held.clone()))
    }
}

impl NodeState {
    pub async fn pin_with_sheets(
        &self,
        (tree, key): (Tree, &[u8]),
        seniority: Seniority,
    ) -> Result<(LeafMut<'_>, Sheets)> {
        let (mut fetcher, mut kept) = (Fetcher::default(), None);
        loop {
            let leaf = match kept.and_then(|block| self.forest().as_leaf(tree, block, key)) {
                Some(leaf) => leaf,
                None => self.pin_among_loads(tree, key, Some(seniority), |_| false).await?,
            };
            if let Some(sheets) = self.sheets.of(leaf.get(key).unwrap_or_default()) {
                return Ok((leaf, sheets));
            }
            fetcher.want(self, &leaf, key)?;
            let id = leaf.block().id();
            drop(leaf);
            Box::pin(fetcher.fetch(self, tree)).await?;
            kept = self.cache.resume(id).await;
        }
    }

    pub(super) fn may_write_sheets(&self) -> bool {
        self.life.view().level >= Level::FOURTH && !planted!("additions-never-leave-their-cell")
    }

    /// Moves some of a row's additions to a new sheet. False if that has made no room.
    pub(super) async fn write_sheet(&self, row @ (tree, key): (Tree, &[u8])) -> Result<bool> {
        let draft = {
            let (leaf, sheets) = self.pin_with_sheets(row, Seniority::BLOCKER).await?;
            let cell = Cell::parse_with(leaf.get(key).unwrap_or_default(), &sheets)?;
            cell.draft_sheet(self.forest().limits().cell / BYTES_PER_LINE)
        };
        let Some(draft) = draft else { return Ok(false) };
        baton_host::observe!("written-at", Level::FOURTH.0.into());
        // The vacuum leaves a value alone for as long as its storer is open.
        let storer = self.writers.begin_holder(SessionId::NONE);
        let has_gained = async {
            let id = self.put_overflow(self.forest(), storer.xid, row, &draft).await?;
            let is_adopted = self.adopt_sheet(row, Sheet::new(id, draft)?).await;
            if is_adopted != Ok(true) {
                self.sweeper.free_sheet_after(Timestamp(0), tree, id);
            }
            is_adopted
        };
        let has_gained = has_gained.await.inspect_err(|_| self.vacuum.ask());
        self.writers.abort(&storer);
        has_gained
    }

    async fn adopt_sheet(&self, row @ (tree, key): (Tree, &[u8]), sheet: Sheet) -> Result<bool> {
        let sheet = self.sheets.keep(sheet);
        let (mut leaf, sheets) = self.pin_with_sheets(row, Seniority::BLOCKER).await?;
        let (stored, mut encoded) = (leaf.get(key).unwrap_or_default().to_vec(), Vec::new());
        let mut cell = Cell::parse_with(&stored, &sheets)?;
        let growth = |cell: &Cell<'_>| cell.growth_by_settings(&Digest::default());
        let before = stored.len() + growth(&cell);
        if !cell.adopt(&sheet) {
            return Ok(false);
        }
        cell.encode(&mut encoded);
        let is_stored = encoded.len() + growth(&cell) < before
            && self.store(tree, &mut leaf, key, &encoded, &Litter::default());
        if is_stored {
            rare!("addition: it moves to a sheet");
        }
        Ok(is_stored)
    }

    /// Frees those that a cell has ceased to mention, once the snapshots that may be about to read them have ended.
    #[cold]
    pub(in crate::row) fn free_sheets(&self, tree: Tree, before: &[u8], after: &[u8]) {
        for id in sheet::mentions(before).map(|it| it.sheet) {
            if sheet::mentions(after).all(|it| it.sheet != id) {
                self.sweeper.free_sheet_after(self.cache.latest_heard_of(), tree, id);
            }
        }
    }

    /// Takes a transaction's additions from `step` on out of a row, wherever they lie.
    pub(crate) async fn withdraw_additions(
        &self,
        row @ (tree, key): (Tree, &[u8]),
        (xid, step): (Xid, Step),
        logged: &Tally,
    ) -> Result<()> {
        if self.cache.is_disk_full() {
            self.cache.wait_for_disk().await?;
        }
        self.cache.pace(logged, self.forest().limits().cell).await?;
        let (mut leaf, sheets) = self.pin_with_sheets(row, self.cache.seniority_now()).await?;
        let (stored, mut encoded) = (leaf.get(key).unwrap_or_default().to_vec(), Vec::new());
        let mut cell = Cell::parse_with(&stored, &sheets)?;
        cell.additions.retain(|it| {
            let is_spared = it.line.is_some() && planted!("rule-22-savepoint-overlooks-sheets");
            it.xid != xid || it.step < step || is_spared
        });
        cell.encode(&mut encoded);
        let is_stored = self.store(tree, &mut leaf, key, &encoded, &Litter::default());
        assert!(is_stored, "a cell has grown by losing an addition");
        Ok(())
    }
}
