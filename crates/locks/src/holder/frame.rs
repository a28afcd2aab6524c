//! One node's copy of one block.
//!
//! Under a lock the copy is *current*. Without one it is a *past image* while it is dirty, and
//! afterwards at most a hint.

use baton_host::planted;
use baton_model::{Lsn, Page, Version, ViewNumber};

use super::glimpses::Peeks;
use super::lingering::{Keepers, Seniority};
use super::transfer::Pending;
use super::waiters::{Waiter, Want};
use crate::message::Mode;

/// A page, and how far this node's log must be durable before anything in it is shown (rule 8).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Copy {
    pub page: Page,
    pub lsn: Lsn,
}

/// Why a block can't be had at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Miss {
    /// Another thread has it, for a few microseconds.
    Pinned,
    Absent,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Frame {
    pub mode: Option<Mode>,
    pub content: Content,
    pub version: Version,
    /// Storage holds this version or a later one.
    pub stored: Version,
    /// The end of this node's last change.
    pub lsn: Lsn,
    /// This node's log is needed from here on, for changes that storage may lack.
    pub log_from: Option<Lsn>,
    pub mark: Option<Mark>,
    /// The newest version that this node has started to write.
    pub writing: Version,
    /// The past image that the master has been asked to have stored. A new view may lose the request.
    pub asked: (ViewNumber, Version),
    pub last_lent: Version,
    /// A bit for each life that has been lent that version. Some lives share a bit.
    pub borrowers: u16,
    pub usage: Usage,
    /// Someone has read this as a hint, so an old copy is worth keeping.
    pub hint: bool,
    pub keepers: Keepers,
    pub traffic: Option<Box<Traffic>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Content {
    #[default]
    Absent,
    Present(Page),
    Pinned,
}

/// The states of the clock algorithm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Usage {
    #[default]
    Recent,
    /// Not used since the hand last passed, which will pass it over this many more times.
    Idle(u8),
    /// Chosen for eviction, and dropped as soon as it is stored.
    Doomed,
}

/// Once storage holds `version`, the block needs none of the log before `log_end`. This is what
/// lets the log be trimmed under a hot block, which is never clean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Mark {
    pub version: Version,
    pub log_end: Lsn,
    /// Checkpoint sweeps since the block was found dirty.
    pub age: u32,
}

/// What is under way for a block. Most frames have none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Traffic {
    pub waiters: Vec<Waiter>,
    /// A request is out, and the master knows it to have this seniority.
    pub requested: Option<Seniority>,
    pub peeks: Peeks,
    pub loading: bool,
    /// A lock has arrived, and those who waited for it have not had their turn yet (rule 10).
    pub unused: bool,
    pub order: Option<Pending>,
    /// The master wants this version stored, and the block was pinned when it said so.
    pub write: Option<Version>,
}

impl Frame {
    pub(super) fn new(mode: Option<Mode>) -> Self {
        Self { mode, ..Self::default() }
    }

    pub(super) fn traffic(&mut self) -> &mut Traffic {
        self.traffic.get_or_insert_default()
    }

    pub(super) fn is_dirty(&self) -> bool {
        self.version > self.stored
    }

    /// Whether eviction must leave the frame alone for now.
    pub(super) fn is_in_use(&self) -> bool {
        self.keepers.stop_eviction() || self.traffic.is_some() || self.content == Content::Pinned
    }

    /// The version of the past image, if that is what this is.
    pub(super) fn image(&self) -> Option<Version> {
        (self.mode.is_none() && self.is_dirty()).then_some(self.version)
    }

    pub(super) fn page(&self) -> Option<&Page> {
        match &self.content {
            Content::Present(page) => Some(page),
            Content::Absent | Content::Pinned => None,
        }
    }

    /// Invariant: a dirty copy stays until storage holds that version or a later one (rule 9).
    /// Recovery replays only dead logs, so it needs the copy for this node's own changes.
    pub(super) fn is_droppable(&self) -> bool {
        let kept = self.is_dirty() && !(self.mode.is_none() && planted!("rule-9-no-past-images"));
        !kept && !self.is_in_use()
    }

    pub(super) fn read(&mut self, want: Want) -> Result<Copy, Miss> {
        self.hint |= want == Want::Hint;
        match &self.content {
            Content::Present(page) if self.mode.is_some() || want == Want::Hint => {
                Ok(Copy { page: page.clone(), lsn: self.lsn })
            }
            Content::Pinned => Err(Miss::Pinned),
            _ => Err(Miss::Absent),
        }
    }

    /// Whether a writer who has only just come may go ahead of another node's claim.
    pub(super) fn admits(&self, want: Want) -> bool {
        let order = self.traffic.as_ref().and_then(|traffic| traffic.order.as_ref());
        self.mode == Some(Mode::Exclusive) && order.is_none_or(|order| order.admits(want))
    }

    pub(super) fn pin(&mut self, log_end: Lsn) -> Result<Copy, Miss> {
        assert_eq!(self.mode, Some(Mode::Exclusive));
        match std::mem::replace(&mut self.content, Content::Pinned) {
            Content::Present(page) => {
                // Set before the change is logged, so that no sweep can trim the log past it.
                self.log_from.get_or_insert(log_end);
                Ok(Copy { page, lsn: self.lsn })
            }
            Content::Pinned => Err(Miss::Pinned),
            Content::Absent => {
                self.content = Content::Absent;
                Err(Miss::Absent)
            }
        }
    }

    pub(super) fn unpin(&mut self, Copy { page, lsn }: Copy) {
        assert_eq!(self.content, Content::Pinned);
        self.lsn = lsn;
        self.install(self.stored, page);
    }

    /// Makes `page` the copy. Storage holds `stored` or a later version.
    pub(super) fn install(&mut self, stored: Version, page: Page) {
        assert!(page.version >= self.version, "{page:?} follows v{}", self.version);
        self.version = page.version;
        self.content = Content::Present(page);
        self.note_stored(stored);
    }

    /// Takes a newer page in place of a copy that has no lock. The frame's version stays, so what
    /// it owes storage is the same, and a past image that is newer than promised serves as well.
    pub(super) fn take_hint(&mut self, page: &Page) {
        self.hint = true;
        let newest = self.page().map_or(self.version, |known| known.version);
        if self.mode.is_none() && page.version > newest {
            self.content = Content::Present(page.clone());
        }
    }

    pub(super) fn note_stored(&mut self, version: Version) {
        self.stored = self.stored.max(version);
        if let Some(mark) = self.mark.take_if(|mark| mark.version <= self.stored) {
            self.log_from = self.log_from.map(|from| from.max(mark.log_end));
        }
        if !self.is_dirty() && self.content != Content::Pinned {
            self.log_from = None;
        }
    }
}
