//! Checks the list of places against the blocks at start-up, and rebuilds it if it is wrong.
//!
//! The table of versions is proved by its digest, so it says what exists. The list has no digest, and may
//! be lost or older. A place is wiped when its extent leaves, so one page shows that an extent is there.
//! Releases before 0.8 left the pages behind, and so a rebuild weighs every page of every place.

use std::collections::{BTreeMap, BTreeSet};

use baton_host::{planted, rare};
use baton_model::{BlockId, Page, Version};

use super::files::BlockFiles;
use super::places::Places;
use super::table::Table;
use crate::server::ServerError;

/// How many blocks of an extent are tried, so that one damaged block casts no doubt on the list.
const PROBES: usize = 2;

struct Search<'a> {
    table: &'a Table,
    files: &'a BlockFiles,
    places: &'a Places,
    /// They may not be in place yet, so they prove nothing.
    staged: BTreeSet<BlockId>,
}

/// For each extent, how many of its blocks each place holds.
type Holdings = BTreeMap<u64, BTreeMap<u64, usize>>;

/// A place that could not all be read.
struct Unread {
    error: ServerError,
    /// The extents of the pages that could.
    shown: Vec<u64>,
}

/// The `staged` pages are about to be written again. The blocks of an extent that is found nowhere read as
/// damaged. But while they may lie in a place that can't be read, this fails and changes nothing, since that
/// place would be given out and overwritten. Blocks.
pub fn check_places(table: &Table, files: &BlockFiles, staged: &[Page]) -> Result<(), ServerError> {
    let Some(places) = &files.places else { return Ok(()) };
    let search = Search { table, files, places, staged: staged.iter().map(|it| it.id).collect() };
    let mut extents = table.extents(places.size, BlockId(0));
    let Some(extent) = extents.find(|&it| !search.is_as_listed(it)) else { return Ok(()) };
    rare!("slices-looks-for-extents");
    tracing::warn!(
        extent,
        "an extent is not where `extents` says, so every block is read to find it"
    );
    let (holdings, unread) = search.weigh();
    let chosen = search.choose(&holdings);
    let is_whole = |extent: u64| {
        let found = chosen.get(&extent).map_or(0, |place| holdings[&extent][place]);
        found >= search.expected(extent).len()
    };
    // A page that a place has shown may be one that an earlier extent left behind.
    let proven = chosen
        .iter()
        .filter(|&(extent, place)| unread.get(place).is_some_and(|it| it.shown.contains(extent)));
    let proven = BTreeSet::from_iter(proven.map(|(_, &place)| place));
    let doubtful = unread.into_iter().find(|(place, _)| !proven.contains(place));
    match doubtful.filter(|_| !planted!("slices-vacate-an-unread-place")) {
        Some((_, Unread { error, .. }))
            if !table.extents(places.size, BlockId(0)).all(is_whole) =>
        {
            Err(error)
        }
        _ => places.replace_all(chosen),
    }
}

impl Search<'_> {
    /// The blocks that the extent's place must hold.
    fn expected(&self, extent: u64) -> Vec<BlockId> {
        let written = self.table.list(self.places.size.blocks_of(extent), usize::MAX);
        written.into_iter().map(|(id, _)| id).filter(|id| !self.staged.contains(id)).collect()
    }

    fn is_expected(&self, page: &Page) -> bool {
        (Version(1)..=page.version).contains(&self.table.version(page.id))
            && !self.staged.contains(&page.id)
    }

    /// A sector that can't be read says nothing against the list.
    fn is_as_listed(&self, extent: u64) -> bool {
        let (size, expected) = (self.places.size.0, self.expected(extent));
        let Some(place) = self.places.place_of(extent) else { return false };
        let may_be_there = |id: &BlockId| match self.files.read_any(place * size + id.0 % size, 1) {
            Ok(pages) => pages.iter().any(|page| page.id == *id && self.is_expected(page)),
            Err(_) => true,
        };
        // An extent's ends are the likeliest to be unwritten, and so to show the pages of an earlier one.
        let middle = expected.len().saturating_sub(PROBES) / 2;
        expected.is_empty()
            || expected[middle..].iter().take(PROBES).any(may_be_there)
            || planted!("slices-trust-the-list-of-extents")
    }

    fn weigh(&self) -> (Holdings, BTreeMap<u64, Unread>) {
        let mut unread = BTreeMap::new();
        let (size, mut holdings) = (self.places.size, Holdings::new());
        let mut listed = BTreeMap::new();
        for (extent, place) in self.places.all() {
            holdings.insert(extent, [(place, 0)].into());
            listed.insert(place, extent);
        }
        let owners = |pages: Vec<Page>| {
            let expected = pages.into_iter().filter(|page| self.is_expected(page));
            Vec::from_iter(expected.map(|page| size.extent_of(page.id)))
        };
        for place in 0..self.files.end().div_ceil(size.0) {
            let first = place * size.0;
            // One bad sector fails the whole read, so each block is then read by itself.
            let mut errors = Vec::new();
            let owner =
                |address| self.files.read_any(address, 1).map_err(|it| errors.push(it)).ok();
            let mut found = match self.files.read_any(first, size.0) {
                Ok(pages) => owners(pages),
                Err(_) => (first..first + size.0).filter_map(owner).flat_map(owners).collect(),
            };
            let presumed = listed.get(&place).map(|&extent| vec![extent; errors.len()]);
            unread
                .extend(errors.pop().map(|error| (place, Unread { error, shown: found.clone() })));
            found.extend(presumed.unwrap_or_default());
            for extent in found {
                *holdings.entry(extent).or_default().entry(place).or_default() += 1;
            }
        }
        (holdings, unread)
    }

    /// Gives each extent the place that lacks the fewest of its blocks. If several have them all, it takes
    /// the one that the fewest others could use, after the extents that have less choice.
    fn choose(&self, holdings: &Holdings) -> BTreeMap<u64, u64> {
        let mut claimants = BTreeMap::<u64, usize>::new();
        for (&place, &count) in holdings.values().flatten() {
            *claimants.entry(place).or_default() += usize::from(count > 0);
        }
        let mut ranked = Vec::new();
        for (&extent, places) in holdings {
            let (expected, listed) = (self.expected(extent).len(), self.places.place_of(extent));
            for (&place, &count) in places {
                let lacking = expected.saturating_sub(count);
                let choices = places.values().filter(|&&other| other == count).count();
                let rank = (count == 0, lacking, choices, claimants[&place], listed != Some(place));
                ranked.push((rank, extent, place));
            }
        }
        ranked.sort_unstable();
        let (mut chosen, mut taken) = (BTreeMap::new(), BTreeSet::new());
        for (_, extent, place) in ranked {
            if !chosen.contains_key(&extent) && taken.insert(place) {
                chosen.insert(extent, place);
            }
        }
        chosen
    }
}
