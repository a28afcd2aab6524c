//! The master's record of who holds each lock, and who keeps a past image.
//!
//! A death changes nothing here. A dead holder is recognised when its entry is next read, because
//! the entry names its life, or the view in which its set of holders was made (rule 13).

use baton_host::planted;
use baton_model::{BlockId, BlockMap, LifeId, Version, ViewNumber};
use smallvec::SmallVec;

use crate::Roster;
use crate::message::{Mode, Report};
use crate::roster::Members;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Directory {
    /// Nearly all of the directory's memory, so an entry is kept as small as the block's ID.
    entries: BlockMap<Entry>,
    /// The holders of each block whose entry is [`Entry::Several`].
    sets: BlockMap<(Members, ViewNumber)>,
    /// Lists every past image that storage may lack. It may also list some that are gone.
    images: BlockMap<SmallVec<[(LifeId, Version); 1]>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Entry {
    #[default]
    Nobody,
    /// The mode is kept only to check the reports of a rebuild against each other.
    One(LifeId, Mode),
    Several,
}

/// The most entries that a rebuild makes room for on the strength of one report.
const LARGEST_GUESS: usize = 14 << 10;

const _: () = assert!(size_of::<Entry>() <= size_of::<BlockId>());

impl Directory {
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.entries.allocation_size() + self.sets.allocation_size() + self.images.allocation_size()
    }

    /// The living holders, or `None` if the block has no entry.
    pub(super) fn holders(&self, roster: &Roster, block: BlockId) -> Option<Members> {
        Some(match *self.entries.get(&block)? {
            Entry::Nobody => 0,
            Entry::One(life, _) => roster.bit(life),
            Entry::Several => living(roster, self.sets[&block]),
        })
    }

    pub(super) fn grant(&mut self, roster: &Roster, block: BlockId, to: LifeId, mode: Mode) {
        let others = if mode == Mode::Shared { self.holders(roster, block) } else { None };
        self.set(roster, block, others.unwrap_or(0) | roster.bit(to), mode);
    }

    pub(super) fn remove_holder(&mut self, roster: &Roster, block: BlockId, holder: LifeId) {
        if let Some(holders) = self.holders(roster, block) {
            self.set(roster, block, holders & !roster.bit(holder), Mode::Shared);
        }
    }

    fn set(&mut self, roster: &Roster, block: BlockId, holders: Members, mode: Mode) {
        let entry = match roster.lives(holders).next() {
            None => Entry::Nobody,
            Some(life) if holders.is_power_of_two() => Entry::One(life, mode),
            Some(_) => Entry::Several,
        };
        let was = self.entries.insert(block, entry);
        if entry == Entry::Several {
            self.sets.insert(block, (holders, roster.view.number));
        } else if was == Some(Entry::Several) {
            self.sets.remove(&block);
        }
    }

    pub(super) fn remove(&mut self, block: BlockId) {
        if self.entries.remove(&block) == Some(Entry::Several) {
            self.sets.remove(&block);
        }
    }

    /// Makes the block an orphan, unless it has an entry already.
    pub(super) fn distrust_storage(&mut self, block: BlockId) {
        self.entries.entry(block).or_default();
    }

    pub(super) fn learn(&mut self, roster: &Roster, from: LifeId, report: Report) {
        let locks = report.shared.len() + report.exclusive.len();
        // Members hold similar shares, so the first report foretells the table's size.
        let expected = if self.entries.is_empty() { locks * roster.view.members.len() } else { 0 };
        self.entries.reserve(expected.min(LARGEST_GUESS).max(locks));
        for (blocks, mode) in [(report.shared, Mode::Shared), (report.exclusive, Mode::Exclusive)] {
            for block in blocks {
                let entry = self.entries.entry(block).or_default();
                if *entry == Entry::Nobody {
                    *entry = Entry::One(from, mode);
                    continue;
                }
                let is_exclusive =
                    mode == Mode::Exclusive || matches!(entry, Entry::One(_, Mode::Exclusive));
                let others = self.holders(roster, block).unwrap_or(0);
                let rivals = others != 0 && is_exclusive;
                assert!(!rivals, "block {block} has an exclusive holder and another");
                self.set(roster, block, others | roster.bit(from), mode);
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
        let mut deserted = Vec::new();
        for (&block, &entry) in self.entries.iter() {
            let is_held = match entry {
                Entry::Nobody => false,
                Entry::One(life, _) => roster.has(life),
                Entry::Several => living(roster, self.sets[&block]) != 0,
            };
            if !is_held && !self.images.contains_key(&block) && !keep(block) {
                deserted.push(block);
            }
        }
        deserted.into_iter().for_each(|block| self.remove(block));
    }
}

/// The members of a set that have not died since the view that it was made in.
fn living(roster: &Roster, (holders, made): (Members, ViewNumber)) -> Members {
    if made == roster.view.number {
        holders
    } else if planted!("rule-13-trust-a-reused-slot") {
        holders & roster.survivors_since(roster.view.number)
    } else {
        holders & roster.survivors_since(made)
    }
}
