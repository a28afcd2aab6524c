//! Holds a statement to the columns that its role has been granted.
//!
//! An item of `FROM` that the role may read only in part keeps all its names, but each other column is
//! *withheld*: it stands for a slot that nothing fills. To name one fails the statement, and no way of
//! reading it could give a value.

use std::ops::Range;

use baton_catalog::{Extent, Privileges, Relation};
use baton_values::{Oid, Result, SqlError};

use super::Binder;
use super::scope::{Item, Source};
use crate::plan::{Kind, Slot, TableSlots};

/// What a role may not read of one item.
pub(super) struct Withheld {
    relation: Relation,
    /// The first stands for its system columns.
    slots: Range<usize>,
}

impl Binder<'_, '_> {
    pub(super) fn withhold(&mut self, relation: &Relation, item: &mut Item) {
        let (role, directory) = (self.role, self.env.access().directory());
        let may_read = |extent| directory.allows_within(role, Privileges::SELECT, relation, extent);
        if may_read(Extent::Whole) || !may_read(Extent::AnyColumn) || !self.needs_rights() {
            return;
        }
        let first = self.new_slot(Source::Input);
        for column in &mut item.columns {
            if !column.origin.is_some_and(|(_, at)| may_read(Extent::Column(at))) {
                column.expr.kind = Kind::Slot(self.new_slot(Source::Input));
            }
        }
        let (relation, slots) = (relation.clone(), first.0..self.slots.len());
        self.withheld.push(Withheld { relation, slots });
    }

    /// A system column takes the right to read the whole of the item that has these slots.
    pub(super) fn mark_system_column(&mut self, relation: Oid, slots: Range<usize>) {
        for withheld in &self.withheld {
            if withheld.relation.oid == relation && slots.contains(&withheld.slots.start) {
                self.slots[withheld.slots.start].named = true;
            }
        }
        // The schema's own reading takes no right. The slot of a target's key is of no column.
        if !slots.is_empty() && !self.is_in_stored_text() {
            let key = self.found_table(relation).map_or(0, |table| table.columns.len());
            self.slots[slots.start + key].named = true;
        }
    }

    /// The refusal for the first item of which a withheld column has been named.
    pub(super) fn first_refusal(&self) -> Option<SqlError> {
        let is_named = |it: &&Withheld| self.slots[it.slots.clone()].iter().any(|slot| slot.named);
        let Withheld { relation, .. } = self.withheld.iter().find(is_named)?;
        Some(baton_catalog::denied(relation))
    }

    /// Fails unless the role may select the columns of the target that the statement reads in `rows`.
    pub(super) fn require_select(&self, rows: &[&TableSlots]) -> Result<()> {
        let slots = rows.iter().flat_map(|row| row.all().enumerate());
        let named = slots.filter(|(_, slot): &(usize, Slot)| self.slots[slot.0].named);
        match &Vec::from_iter(named.map(|(at, _)| at))[..] {
            [] => Ok(()),
            named => self.require_on_columns(Privileges::SELECT, &rows[0].table, named),
        }
    }
}
