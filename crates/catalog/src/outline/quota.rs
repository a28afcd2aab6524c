//! Keeps the roles' definitions within what a node can list.
//!
//! The system tables and every drop need at least the [outlines](crate::outline) of all relations and routines
//! in memory. So a commit fails if it leaves one owner with too many, unless a superuser made them.
//!
//! Adding them up takes a list. So a node does that only once an owner's outlines have grown by a [`STEP`] on
//! it, and from then on at each commit that adds to them, until they pass.

use std::collections::BTreeMap;

use baton_model::heap;
use baton_transactions::{Sight, TableLock, Wait};
use baton_values::{Oid, Result, sql_error};
use parking_lot::Mutex;

use super::{Listable, outline_bytes};
use crate::routines::name_lock;
use crate::{Access, Pace};

/// Every owner may have this much, however much the others have.
const STEP: usize = 256 << 10;

/// Bytes of outlines, by their owners.
pub(crate) type Tally = BTreeMap<Oid, usize>;

/// What this process has committed since it last added them up, by database and owner.
static UNCHECKED: Mutex<BTreeMap<(Oid, Oid), usize>> = Mutex::new(BTreeMap::new());

impl Access {
    /// Call this for each definition that is stored.
    pub(crate) fn note_growth<T: Listable>(&self, old: Option<&T>, new: &T) {
        if self.is_upgrading.get() || self.directory().is_superuser(self.role()) {
            return;
        }
        let before = old.filter(|it| it.owner() == new.owner()).map_or(0, outline_bytes);
        if let grown @ 1.. = outline_bytes(new).saturating_sub(before) {
            *self.growth.borrow_mut().entry(new.owner()).or_default() += grown;
        }
    }

    /// For a transaction that is about to commit.
    pub(crate) async fn require_quota(&self) -> Result<()> {
        let mut due = self.growth.take();
        due.retain(|owner, grown| {
            let mut unchecked = UNCHECKED.lock();
            let sum = unchecked.entry((self.database(), *owner)).or_default();
            *sum += *grown;
            *sum >= STEP
        });
        if due.is_empty() {
            return Ok(());
        }
        // Else many transactions could each take all the room that is left.
        self.lock(name_lock(b"quota"), TableLock::ShareUpdateExclusive, Wait::Block).await?;
        let (listed, mut tally) = (self.list(Sight::Latest).await?, Tally::new());
        let (transaction, mut pace) = (self.transaction(), Pace::start());
        for (owner, bytes) in listed.outline_sizes() {
            *tally.entry(owner).or_default() += bytes;
            pace.step(transaction.connection()).await?;
        }
        let (total, most) = (tally.values().sum::<usize>(), heap::for_work() / 4);
        for owner in due.keys() {
            let own = tally.get(owner).copied().unwrap_or(0);
            if own > most || own > STEP && total / 2 > most {
                let directory = self.directory();
                let name = directory.role(*owner).map_or("", |it| &it.name);
                let detail = format!(
                    "To list them takes {} KiB, and to list all of the database's {} KiB. \
                     This node allows {} KiB for one owner, and twice that for all.",
                    own >> 10,
                    total >> 10,
                    most >> 10
                );
                let message =
                    format!("role \"{name}\" owns too many tables, routines or parts of them");
                return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}")
                    .with_detail(detail)
                    .with_hint("Drop some, or give the nodes more memory."));
            }
            UNCHECKED.lock().remove(&(self.database(), *owner));
        }
        Ok(())
    }
}
