//! Where a block server keeps each of its extents.
//!
//! It holds a small share of the address space, in pieces. Files that followed the addresses would be
//! many and mostly holes, and each would need its own sync. So an extent gets the first vacant *place* in
//! the files, and the file `extents` lists the places. A place is durable there before it is written.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use baton_model::{BlockId, Version};
use parking_lot::{Mutex, RwLock};

use super::table::Table;
use crate::map::ExtentSize;
use crate::server::ServerError;

pub const FILE: &str = "extents";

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
        let taken = list.list(BlockId(0)..BlockId(u64::MAX), usize::MAX);
        let end = taken.last().map_or(0, |(place, _)| place.0 + 1);
        let freed = (0..end).filter(|&place| list.version(BlockId(place)) == Version(0)).collect();
        let of_extents = taken.into_iter().map(|(place, extent)| (extent.0, place.0)).collect();
        let vacancies = Mutex::new(Vacancies { freed, end });
        Ok(Self { size, of_extents: RwLock::new(of_extents), vacancies, list })
    }

    pub fn place_of(&self, extent: u64) -> Option<u64> {
        self.of_extents.read().get(&extent).copied()
    }

    /// The extents that have a place, in order.
    pub fn extents(&self) -> Vec<u64> {
        self.of_extents.read().keys().copied().collect()
    }

    pub fn count(&self) -> u64 {
        self.of_extents.read().len() as u64
    }

    /// The first extent from `from` on that has a place and is `chosen`.
    pub fn next(&self, from: u64, chosen: impl Fn(u64) -> bool) -> Option<u64> {
        self.of_extents.read().range(from..).map(|(&extent, _)| extent).find(|&it| chosen(it))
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
        make_room(place).and_then(|()| self.enter(&mut vacancies, extent, place))
    }

    /// Lists an extent that was found in a place.
    pub fn restore(&self, extent: u64, place: u64) -> Result<(), ServerError> {
        self.enter(&mut self.vacancies.lock(), extent, place)
    }

    fn enter(&self, vacancies: &mut Vacancies, extent: u64, place: u64) -> Result<(), ServerError> {
        let former = self.list.version(BlockId(place));
        self.list.apply(0, &[(BlockId(place), Version(extent))]);
        self.list.write_out().inspect_err(|_| self.list.apply(0, &[(BlockId(place), former)]))?;
        vacancies.freed.extend(vacancies.end..place);
        vacancies.freed.remove(&place);
        vacancies.end = vacancies.end.max(place + 1);
        let mut of_extents = self.of_extents.write();
        of_extents.remove(&former.0);
        of_extents.insert(extent, place);
        Ok(())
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
