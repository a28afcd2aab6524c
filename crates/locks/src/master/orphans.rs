//! The master's part in recovery: rebuilding blocks that have no living holder.
//!
//! The master replays an orphan itself, as a job, and grants the finished page. So nobody else
//! ever has a half-replayed block, and a new view restarts the work by dropping its result.

use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::{BlockId, BlockMap, Damage, LifeId, Lsn, Page, Version, View};
use baton_recovery::{History, Replayed};

use super::{Job, Master, Stage, Step};
use crate::effect::{Context, Effect, Event, Replay};
use crate::message::{Cargo, Grant, ToHolder};

/// What the unretired dead logs hold for this bucket.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct DeadLogs {
    lives: Arc<[LifeId]>,
    /// `None` until pass one ends. A block leaves the map once storage is known to hold its changes.
    scan: Option<Result<BlockMap<History>, Damage>>,
    /// Whether a life has died since the directory was last swept.
    unswept: bool,
}

impl DeadLogs {
    pub(super) fn new(view: &View) -> Self {
        let scan = view.unretired.is_empty().then(|| Ok(BlockMap::default()));
        Self { lives: view.unretired.as_slice().into(), scan, unswept: !view.unretired.is_empty() }
    }

    pub(super) fn adopt(&mut self, view: &View) {
        if view.unretired.iter().any(|life| !self.lives.contains(life)) {
            if !planted!("rule-14-no-second-scan") || self.lives.is_empty() {
                *self = Self::new(view);
            }
        } else if view.unretired.is_empty() {
            *self = Self { unswept: self.unswept, ..Self::new(view) };
        }
    }

    /// `None` until pass one ends.
    pub(super) fn is_readable(&self) -> Option<bool> {
        self.scan.as_ref().map(Result::is_ok)
    }

    pub(super) fn history(&self, block: BlockId) -> Option<&History> {
        self.scan.as_ref()?.as_ref().ok()?.get(&block)
    }

    pub(super) fn stored(&mut self, cx: &mut Context, block: BlockId, version: Version) {
        if let Some(Ok(histories)) = &mut self.scan
            && histories.get(&block).is_some_and(|history| history.last_version() <= version)
        {
            histories.remove(&block);
            if histories.is_empty() {
                *histories = BlockMap::default();
                cx.emit(Effect::Event(Event::Settled));
            }
        }
    }
}

impl Master {
    pub(crate) fn scanned(&mut self, cx: &mut Context, scan: Result<BlockMap<History>, Damage>) {
        if !matches!(self.dead.scan, Some(Ok(_))) {
            self.dead.scan = Some(scan);
            self.resume(cx);
        }
    }

    /// Each block whose dead changes storage may lack, with the last of them. `None` before pass one.
    pub(crate) fn unsettled(&self) -> Option<impl Iterator<Item = (BlockId, Version)>> {
        let histories = self.dead.scan.as_ref()?.as_ref().ok()?;
        Some(histories.iter().map(|(&block, history)| (block, history.last_version())))
    }

    /// Has the dead logs' changes to a block stored, by its holder or through a replay.
    pub(crate) fn settle(&mut self, cx: &mut Context, block: BlockId) {
        let Some(last) = self.dead.history(block).map(History::last_version) else { return };
        let held = self.directory.holders(&cx.roster, block).is_some_and(|holders| holders != 0);
        if held && planted!("rule-16-a-survivor-has-it") {
            return self.dead.stored(cx, block, last);
        }
        self.enqueue(block, Job::Store(last));
        self.advance(cx, block);
    }

    /// After a rebuild and pass one, gives an entry to every block that storage may be behind on.
    pub(super) fn complete_directory(&mut self) {
        if let Some(Ok(histories)) = &self.dead.scan {
            self.directory.distrust_storage(histories.keys().copied().collect());
            self.stage = Stage::Complete;
        }
    }

    /// Starts the front job of an orphan. Returns false if it must wait for pass one.
    pub(super) fn recover(&mut self, cx: &mut Context, block: BlockId) -> bool {
        match &self.dead.scan {
            None => {
                rare!("a request waits for pass one");
                return false;
            }
            Some(Err(cause)) => self.refuse(cx, block, cause.clone()),
            Some(Ok(_)) => {
                cx.emit(Effect::Event(Event::LockRepaired));
                match self.directory.newest_image(&cx.roster, block) {
                    Some((keeper, _)) => {
                        cx.tell(keeper, block, ToHolder::FetchImage(cx.view()));
                        *self.step(block) = Step::FetchingImage;
                    }
                    None if self.dead.history(block).is_some() => self.replay(cx, block, None),
                    None => self.serve_from_storage(cx, block),
                }
            }
        }
        true
    }

    /// The stored block is read after this, since an image vanishes once it is stored (rule 15).
    pub(super) fn replay(&mut self, cx: &mut Context, block: BlockId, image: Option<Page>) {
        let history = self.dead.history(block).cloned().unwrap_or_default();
        let is_awaited = self.work[&block].jobs.iter().any(|job| matches!(job, Job::Serve(..)));
        cx.emit(Effect::Replay(Replay { block, view: cx.view(), image, history, is_awaited }));
        *self.step(block) = Step::Replaying;
    }

    pub(crate) fn replayed(
        &mut self,
        cx: &mut Context,
        block: BlockId,
        result: Result<Replayed, Damage>,
    ) {
        assert_eq!(*self.step(block), Step::Replaying);
        match result {
            Err(cause) => self.refuse(cx, block, cause),
            Ok(Replayed { page, stored, .. }) => {
                self.stored(cx, block, stored, None);
                match self.finish_job(block) {
                    Job::Serve(to, need, _) => {
                        let cargo = Some(Cargo { page, stored });
                        self.grant(cx, block, to, Grant { mode: need.mode(), cargo });
                    }
                    // The block stays an orphan, so a request need not wait for this write.
                    Job::Store(_) if page.version > stored => cx.emit(Effect::Write(page, Lsn(0))),
                    Job::Store(_) => {}
                }
            }
        }
        self.advance(cx, block);
    }

    fn refuse(&mut self, cx: &mut Context, block: BlockId, cause: Damage) {
        if let Job::Serve(requester, ..) = self.finish_job(block) {
            cx.tell(requester, block, ToHolder::Refuse(cause));
        }
    }

    /// Forgets dead holders' locks, once storage holds all that they changed (rule 13).
    pub(crate) fn sweep(&mut self, cx: &Context) -> usize {
        let is_safe = cx.roster.view.unretired.is_empty() || planted!("rule-13-sweep-early");
        if !(self.dead.unswept && is_safe && self.stage == Stage::Complete) {
            return 0;
        }
        self.dead.unswept = false;
        self.directory.sweep(&cx.roster, |block| self.work.contains_key(&block));
        self.locks()
    }
}
