//! The master's record of who holds each lock, and who keeps a past image.
//!
//! A death changes nothing here. A dead holder is recognised when its entry is next read, because
//! the entry names the view in which its set of holders was made (rule 13).

use baton_host::planted;
use baton_model::{BlockId, BlockMap, LifeId, Version, ViewNumber};
use smallvec::SmallVec;

use crate::Roster;
use crate::message::{Mode, Report};
use crate::roster::Members;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Directory {
    entries: BlockMap<Entry>,
    /// Lists every past image that storage may lack. It may also list some that are gone.
    images: BlockMap<SmallVec<[(LifeId, Version); 1]>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    holders: Members,
    made: ViewNumber,
    /// Kept only to check the reports of a rebuild against each other.
    reported_exclusive: bool,
}

impl Entry {
    fn living(self, roster: &Roster) -> Members {
        if self.made == roster.view.number {
            self.holders
        } else if planted!("rule-13-trust-a-reused-slot") {
            self.holders & roster.survivors_since(roster.view.number)
        } else {
            self.holders & roster.survivors_since(self.made)
        }
    }

    fn set(&mut self, roster: &Roster, holders: Members) {
        (self.holders, self.made) = (holders, roster.view.number);
    }
}

impl Directory {
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    /// The living holders, or `None` if the block has no entry.
    pub(super) fn holders(&self, roster: &Roster, block: BlockId) -> Option<Members> {
        self.entries.get(&block).map(|entry| entry.living(roster))
    }

    pub(super) fn grant(&mut self, roster: &Roster, block: BlockId, to: LifeId, mode: Mode) {
        let entry = self.entries.entry(block).or_default();
        let others = if mode == Mode::Shared { entry.living(roster) } else { 0 };
        entry.set(roster, others | roster.bit(to));
    }

    pub(super) fn remove_holder(&mut self, roster: &Roster, block: BlockId, holder: LifeId) {
        if let Some(entry) = self.entries.get_mut(&block) {
            entry.set(roster, entry.living(roster) & !roster.bit(holder));
        }
    }

    pub(super) fn remove(&mut self, block: BlockId) {
        self.entries.remove(&block);
    }

    /// Makes the block an orphan, unless it has an entry already.
    pub(super) fn distrust_storage(&mut self, block: BlockId) {
        self.entries.entry(block).or_default();
    }

    pub(super) fn learn(&mut self, roster: &Roster, from: LifeId, report: Report) {
        let (bit, locks) = (roster.bit(from), report.shared.len() + report.exclusive.len());
        // Members hold similar shares, so the first report foretells the table's size.
        let expected = if self.entries.is_empty() { locks * roster.view.members.len() } else { 0 };
        self.entries.reserve(expected.min(16 * 1024).max(locks));
        for (blocks, exclusive) in [(report.shared, false), (report.exclusive, true)] {
            for block in blocks {
                let entry = self.entries.entry(block).or_default();
                let others = entry.living(roster);
                let rivals = others != 0 && (exclusive || entry.reported_exclusive);
                assert!(!rivals, "block {block} has an exclusive holder and another");
                entry.reported_exclusive = exclusive;
                entry.set(roster, others | bit);
            }
        }
        for (block, version) in report.images {
            self.distrust_storage(block);
            self.note_image(block, from, Some(version));
        }
    }

    pub(super) fn note_image(&mut self, block: BlockId, keeper: LifeId, image: Option<Version>) {
        let Some(version) = image else { return };
        let images = self.images.entry(block).or_default();
        match images.iter_mut().find(|(life, _)| *life == keeper) {
            Some((_, known)) => *known = version.max(*known),
            None => images.push((keeper, version)),
        }
    }

    pub(super) fn newest_image(
        &self,
        roster: &Roster,
        block: BlockId,
    ) -> Option<(LifeId, Version)> {
        let living = self.images.get(&block)?.iter().copied().filter(|&(life, _)| roster.has(life));
        if planted!("rule-15-oldest-past-image") {
            return living.min_by_key(|&(_, version)| version);
        }
        living.max_by_key(|&(_, version)| version)
    }

    /// Forgets the images that `stored` makes needless. Returns everyone who had any image.
    pub(super) fn free_images(
        &mut self,
        roster: &Roster,
        block: BlockId,
        stored: Version,
    ) -> Members {
        let Some(images) = self.images.get_mut(&block) else { return 0 };
        let keepers = images.iter().fold(0, |set, &(life, _)| set | roster.bit(life));
        images.retain(|&mut (life, version)| version > stored && roster.has(life));
        if images.is_empty() {
            self.images.remove(&block);
        }
        keepers
    }

    /// Removes the entries that have no living holder and no past image, unless `keep` objects.
    pub(super) fn sweep(&mut self, roster: &Roster, keep: impl Fn(BlockId) -> bool) {
        self.images.retain(|_, images| images.iter().any(|&(life, _)| roster.has(life)));
        self.entries.retain(|&block, entry| {
            entry.set(roster, entry.living(roster));
            entry.holders != 0 || self.images.contains_key(&block) || keep(block)
        });
    }
}
