//! Stamps, which tell whether definitions have changed, and the reading of those that have.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use baton_model::{Timestamp, heap};
use baton_transactions::{Approach, Change, Current, Direction, Error, RowLock, Sight, Wait};
use baton_values::{Oid, Result, check_kept};
use parking_lot::Mutex;

use super::{ROUTINE_PREFIX, STAMP_PREFIX, Store, decode, relation_key, stamp_key};
use crate::shelves::{OIDS_PER_SHELF, Shelf, shelf_of};
use crate::{OrSqlError, Relations, Routine};

const SHELF_PREFIX: u8 = b'b';

/// The routines that some list holds, by their OIDs and the times of their commits.
#[derive(Default)]
pub(crate) struct ListedRoutines(Mutex<BTreeMap<(Oid, Timestamp), Weak<Routine>>>);

impl Store {
    /// Notes that this transaction changes some relation or routine.
    pub async fn stamp(&self) -> Result<()> {
        self.stamp_under(&[STAMP_PREFIX]).await
    }

    pub async fn stamp_relation(&self, oid: Oid) -> Result<()> {
        self.stamp().await?;
        self.stamp_under(&[&[SHELF_PREFIX], &shelf_of(oid).to_be_bytes()[..]].concat()).await
    }

    /// Adds a stamp that no other transaction has had, and removes the earlier ones, so two states of what is
    /// stamped never have the same stamps. One counter would do as well, but would make all DDL run in turn.
    async fn stamp_under(&self, prefix: &[u8]) -> Result<()> {
        let (own, key) =
            (self.statement.transaction().xid().or_sql()?.0, |xid| stamp_key(prefix, xid));
        if !self.insert(&key(own), &own).await? {
            return Ok(());
        }
        let unless_taken =
            Approach { sight: Sight::Latest, lock: RowLock::Update, wait: Wait::SkipLocked };
        let mut stamps = self.scan(prefix, Direction::Forward, Sight::Latest);
        while let Some(stamp) = stamps.next().await.or_sql()? {
            let earlier = decode(stamp.value)?;
            if earlier != own {
                let delete = |_: Current<'_>| Ok::<_, Error>(Change::Delete);
                self.statement
                    .change(self.tree, &self.placed(&key(earlier)), unless_taken, delete)
                    .await
                    .or_sql()?;
            }
        }
        Ok(())
    }

    /// The snapshot's relations. Those that are the same in a `known` list are shared with it.
    pub async fn relations(&self, known: Option<&Relations>) -> Result<Relations> {
        let mut listed = Relations::default();
        let mut stamps = self.scan(&[SHELF_PREFIX], Direction::Forward, Sight::Snapshot);
        while let Some(stamp) = stamps.next().await.or_sql()? {
            let shelf = last_oid(&stamp.key[..stamp.key.len() - size_of::<u64>()]);
            listed.stamps.insert((shelf, decode(stamp.value)?));
        }
        let Some(known) = known else {
            self.read_shelves(0..=Oid::MAX, &Relations::default(), &mut listed).await?;
            return Ok(listed);
        };
        listed.shelves.clone_from(&known.shelves);
        let changed = listed.stamps.symmetric_difference(&known.stamps).map(|(shelf, _)| *shelf);
        for first in BTreeSet::from_iter(changed) {
            listed.shelves.remove(&first);
            self.read_shelves(first..=first + (OIDS_PER_SHELF - 1), known, &mut listed).await?;
        }
        Ok(listed)
    }

    /// The snapshot's routines. Those that are committed are shared with every other list that has them.
    pub async fn routines(
        &self,
        ListedRoutines(shared): &ListedRoutines,
    ) -> Result<Vec<Arc<Routine>>> {
        let (mut routines, mut bytes) = (Vec::new(), 0);
        let mut scan = self.scan(&[ROUTINE_PREFIX], Direction::Forward, Sight::Snapshot);
        while let Some(entry) = scan.next().await.or_sql()? {
            let version = entry.committed.map(|date| (last_oid(entry.key), date));
            let routine = match version.and_then(|it| shared.lock().get(&it)?.upgrade()) {
                Some(same) => same,
                None => {
                    count(&mut bytes, entry.value)?;
                    Arc::new(decode(entry.value)?)
                }
            };
            shared.lock().extend(version.map(|it| (it, Arc::downgrade(&routine))));
            routines.push(routine);
        }
        shared.lock().retain(|_, routine| routine.strong_count() > 0);
        Ok(routines)
    }

    async fn read_shelves(
        &self,
        oids: RangeInclusive<Oid>,
        known: &Relations,
        listed: &mut Relations,
    ) -> Result<()> {
        let [first, last] = [*oids.start(), *oids.end()].map(relation_key);
        let mut scan = self.scan_between(&first, &last, Direction::Forward, Sight::Snapshot);
        let (mut shelves, mut bytes) = (BTreeMap::<_, Shelf>::new(), 0);
        while let Some(entry) = scan.next().await.or_sql()? {
            let (oid, date) = (last_oid(entry.key), entry.committed);
            let relation = match known.dated(oid).filter(|it| it.1 == date && date.is_some()) {
                Some((same, _)) => same.clone(),
                None => {
                    baton_host::rare!("catalog: a listed relation is decoded");
                    count(&mut bytes, entry.value)?;
                    decode(entry.value)?
                }
            };
            baton_host::rare!("catalog: a listed relation is read");
            shelves.entry(shelf_of(oid)).or_default().relations.push((relation, date));
        }
        listed.shelves.extend(shelves.into_iter().map(|(first, shelf)| (first, Arc::new(shelf))));
        Ok(())
    }
}

/// Drops need a list too, so one is refused only where the node would soon run out of memory.
fn count(listed: &mut usize, definition: &[u8]) -> Result<()> {
    *listed += definition.len();
    if heap::is_overdrawn() { check_kept(*listed, "listed definitions") } else { Ok(()) }
}

fn last_oid(key: &[u8]) -> Oid {
    key.last_chunk().copied().map_or(0, Oid::from_be_bytes)
}
