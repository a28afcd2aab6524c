//! The master's record of who holds each lock, and who keeps a past image.
//!
//! A death changes nothing here. A dead holder is recognised when its entry is next read, because
//! the entry names its life, or the view in which its set of holders was made (rule 13).
//!
//! A rebuild does not even enter the locks that are reported. It keeps the lists as they came, and
//! searches them for each block that is asked about, until they are tabulated at leisure.

use baton_host::planted;
use baton_model::{BlockId, BlockMap, LifeId, Version, ViewNumber};
use smallvec::SmallVec;

use crate::Roster;
use crate::message::{BlockList, Mode, Report};
use crate::roster::Members;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Directory {
    /// Nearly all of the directory's memory, so an entry is kept as small as the block's ID.
    entries: BlockMap<Entry>,
    /// The holders of each block whose entry is [`Entry::Several`].
    sets: BlockMap<(Members, ViewNumber)>,
    /// They speak for the blocks that have no entry. A list with no holder is of possible orphans.
    lists: Vec<(Entry, BlockList)>,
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

const _: () = assert!(size_of::<Entry>() <= size_of::<BlockId>());

impl Directory {
    pub(super) fn len(&self) -> usize {
        self.entries.len() + self.listed()
    }

    /// The locks that await tabulation, with a shared one counted for each of its holders.
    fn listed(&self) -> usize {
        let locks = self.lists.iter().filter(|(entry, _)| *entry != Entry::Nobody);
        locks.map(|(_, list)| list.len()).sum()
    }

    pub(super) fn bytes(&self) -> usize {
        let tables = self.entries.allocation_size() + self.sets.allocation_size();
        tables + self.images.allocation_size() + self.listed() * size_of::<BlockId>()
    }

    /// The living holders, or `None` if the block has no entry.
    pub(super) fn holders(&self, roster: &Roster, block: BlockId) -> Option<Members> {
        let living = |entry| self.living(roster, block, entry);
        self.entries.get(&block).copied().map(living).or_else(|| {
            let lists = self.lists.iter().filter(|(_, list)| list.contains(block));
            lists.map(|&(entry, _)| living(entry)).reduce(|all, one| all | one)
        })
    }

    fn living(&self, roster: &Roster, block: BlockId, entry: Entry) -> Members {
        match entry {
            Entry::Nobody => 0,
            Entry::One(life, _) => roster.bit(life),
            Entry::Several => match self.sets[&block] {
                (holders, made) if made == roster.view.number => holders,
                (holders, _) if planted!("rule-13-trust-a-reused-slot") => {
                    holders & roster.survivors_since(roster.view.number)
                }
                (holders, made) => holders & roster.survivors_since(made),
            },
        }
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
        self.put(block, entry, (entry == Entry::Several).then_some((holders, roster.view.number)));
    }

    fn put(&mut self, block: BlockId, entry: Entry, set: Option<(Members, ViewNumber)>) {
        let was = self.entries.insert(block, entry);
        if let Some(set) = set {
            self.sets.insert(block, set);
        } else if was == Some(Entry::Several) {
            self.sets.remove(&block);
        }
    }

    pub(super) fn remove(&mut self, roster: &Roster, block: BlockId) {
        // A list would speak for the block again.
        self.tabulate(roster);
        if self.entries.remove(&block) == Some(Entry::Several) {
            self.sets.remove(&block);
        }
    }

    /// Makes these blocks orphans, unless they have a holder.
    pub(super) fn distrust_storage(&mut self, blocks: BlockList) {
        self.list(Entry::Nobody, blocks);
    }

    fn list(&mut self, entry: Entry, blocks: BlockList) {
        if blocks.len() > 0 {
            self.lists.push((entry, blocks));
        }
    }

    pub(super) fn learn(&mut self, roster: &Roster, from: LifeId, report: Report) {
        let Report { shared, exclusive, images } = report;
        for (blocks, mode) in [(shared, Mode::Shared), (exclusive, Mode::Exclusive)] {
            if self.entries.is_empty() {
                self.list(Entry::One(from, mode), blocks);
            } else {
                // An entry made since an earlier report would hide this one.
                self.tabulate(roster);
                self.merge(roster, Entry::One(from, mode), &blocks);
            }
        }
        self.distrust_storage(images.iter().map(|&(block, _)| block).collect());
        for (block, version) in images {
            self.note_image(block, from, Some(version));
        }
    }

    /// Turns the lists into entries.
    pub(super) fn tabulate(&mut self, roster: &Roster) {
        if self.lists.is_empty() {
            return;
        }
        let mut table = Self::default();
        table.entries.reserve(self.listed());
        for (entry, list) in std::mem::take(&mut self.lists) {
            table.merge(roster, entry, &list);
        }
        // The smaller table goes into the larger, and an entry overrules the lists.
        if table.entries.len() < self.entries.len() {
            for (&block, &entry) in table.entries.iter() {
                if !self.entries.contains_key(&block) {
                    self.put(block, entry, table.sets.get(&block).copied());
                }
            }
        } else {
            for (&block, &entry) in self.entries.iter() {
                table.put(block, entry, self.sets.get(&block).copied());
            }
            table.entries.shrink_to_fit();
            (self.entries, self.sets) = (table.entries, table.sets);
        }
    }

    fn merge(&mut self, roster: &Roster, listed: Entry, blocks: &BlockList) {
        for block in blocks.iter() {
            let entry = self.entries.entry(block).or_default();
            match (*entry, listed) {
                (Entry::Nobody, _) => *entry = listed,
                (known, Entry::One(life, mode)) if roster.has(life) => {
                    let others = self.living(roster, block, known);
                    let is_shared =
                        mode == Mode::Shared && !matches!(known, Entry::One(_, Mode::Exclusive));
                    assert!(
                        others == 0 || is_shared,
                        "block {block} has an exclusive holder and another"
                    );
                    self.set(roster, block, others | roster.bit(life), mode);
                }
                _ => {}
            }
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
        self.tabulate(roster);
        self.images.retain(|_, images| images.iter().any(|&(life, _)| roster.has(life)));
        let is_deserted = |&(&block, &entry): &(&BlockId, &Entry)| {
            self.living(roster, block, entry) == 0
                && !self.images.contains_key(&block)
                && !keep(block)
        };
        let deserted =
            Vec::from_iter(self.entries.iter().filter(is_deserted).map(|(&block, _)| block));
        deserted.into_iter().for_each(|block| self.remove(roster, block));
    }
}
