//! Where a block server keeps each of its extents.
//!
//! It holds a small share of the address space, in pieces. Files that followed the addresses would be
//! many and mostly holes, and each would need its own sync. So an extent gets the first vacant *place* in
//! the files, and the file `extents` lists the places. A place is durable there before it is written.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use baton_model::{BlockId, Version};
use parking_lot::{Mutex, RwLock};

use super::table::Table;
use crate::map::ExtentSize;
use crate::server::ServerError;

pub const FILE: &str = "extents";
const EVERY_PLACE: Range<BlockId> = BlockId(0)..BlockId(u64::MAX);

/// Calls that return a result block.
pub struct Places {
    pub size: ExtentSize,
    of_extents: RwLock<BTreeMap<u64, u64>>,
    /// Held while the list changes.
    vacancies: Mutex<Vacancies>,
    /// It has the form of a table of versions, in which a place's entry is its extent's number. Zero
    /// marks a vacant one, since the first extent stays on the root.
    list: Table,
}

struct Vacancies {
    freed: BTreeSet<u64>,
    /// Every place from this one on is vacant too.
    end: u64,
}

impl Places {
    pub fn open(folder: &Path, size: ExtentSize) -> Result<Self, ServerError> {
        let list = Table::open(folder.join(FILE), 0)?;
        let (of_extents, vacancies) = read(&list);
        Ok(Self {
            size,
            of_extents: RwLock::new(of_extents),
            vacancies: Mutex::new(vacancies),
            list,
        })
    }

    pub fn place_of(&self, extent: u64) -> Option<u64> {
        self.of_extents.read().get(&extent).copied()
    }

    /// The place of each extent that has one.
    pub fn all(&self) -> BTreeMap<u64, u64> {
        self.of_extents.read().clone()
    }

    pub fn count(&self) -> u64 {
        self.of_extents.read().len() as u64
    }

    /// How many places have been freed, and not given out again.
    pub fn vacant(&self) -> usize {
        self.vacancies.lock().freed.len()
    }

    /// The first extent from `from` on that has a place.
    pub fn next(&self, from: u64) -> Option<u64> {
        self.of_extents.read().range(from..).next().map(|(&extent, _)| extent)
    }

    /// Slices are dealt out in turn, so a server's extents lie evenly over the addresses.
    pub fn percent_below(&self, limit: BlockId) -> u8 {
        let last = self.of_extents.read().last_key_value().map_or(0, |(&extent, _)| extent);
        (100 * self.size.extent_of(limit).min(last) / (last + 1)) as u8
    }

    /// Gives `extent` a place, unless it has one. `make_room` is called with the place first.
    pub fn assign(
        &self,
        extent: u64,
        make_room: impl FnOnce(u64) -> Result<(), ServerError>,
    ) -> Result<(), ServerError> {
        let mut vacancies = self.vacancies.lock();
        if self.place_of(extent).is_some() {
            return Ok(());
        }
        let place = vacancies.freed.first().copied().unwrap_or(vacancies.end);
        make_room(place)?;
        self.list.apply(0, &[(BlockId(place), Version(extent))]);
        self.list
            .write_out()
            .inspect_err(|_| self.list.apply(0, &[(BlockId(place), Version(0))]))?;
        vacancies.freed.remove(&place);
        vacancies.end = vacancies.end.max(place + 1);
        self.of_extents.write().insert(extent, place);
        Ok(())
    }

    /// Lists these extents in these places, and no others.
    pub fn replace_all(&self, found: BTreeMap<u64, u64>) -> Result<(), ServerError> {
        let mut vacancies = self.vacancies.lock();
        let mut entries = self.list.erasure(&[EVERY_PLACE]);
        entries.extend(found.into_iter().map(|(extent, place)| (BlockId(place), Version(extent))));
        self.list.apply(0, &entries);
        (*self.of_extents.write(), *vacancies) = read(&self.list);
        self.list.write_out()
    }

    /// Makes the places of these extents vacant. After an error, the list's next write does that.
    pub fn release(&self, extents: &[u64]) -> Result<(), ServerError> {
        let mut vacancies = self.vacancies.lock();
        for place in extents.iter().filter_map(|extent| self.of_extents.write().remove(extent)) {
            self.list.apply(0, &[(BlockId(place), Version(0))]);
            vacancies.freed.insert(place);
        }
        self.list.write_out()
    }
}

/// The place of each extent, and the vacant ones.
fn read(list: &Table) -> (BTreeMap<u64, u64>, Vacancies) {
    let taken = list.list(EVERY_PLACE, usize::MAX);
    let end = taken.last().map_or(0, |(place, _)| place.0 + 1);
    let freed = (0..end).filter(|&place| list.version(BlockId(place)) == Version(0)).collect();
    let of_extents = taken.into_iter().map(|(place, extent)| (extent.0, place.0)).collect();
    (of_extents, Vacancies { freed, end })
}
