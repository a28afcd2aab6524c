//! Stamps, which tell whether definitions have changed, and the reading of those that have.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use baton_model::{HashMap, Timestamp, heap};
use baton_transactions::{Approach, Change, Current, Direction, Error, RowLock, Sight, Wait};
use baton_values::{Oid, Result, check_kept};
use parking_lot::Mutex;

use super::{ROUTINE_PREFIX, Record, STAMP_PREFIX, Store, decode, relation_key, stamp_key};
use crate::outline::{Entry, Listable};
use crate::shelves::{OIDS_PER_SHELF, Shelf, shelf_of};
use crate::{OrSqlError, Relation, Relations, Routine};

const SHELF_PREFIX: u8 = b'b';

/// The committed definitions that some list holds, by their OIDs and the times of their commits.
pub(crate) struct Entries<T>(Mutex<HashMap<Version, Weak<Entry<T>>>>);

type Version = (Oid, Timestamp);

impl<T> Default for Entries<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Entries<T> {
    fn get(&self, version: Version) -> Option<Arc<Entry<T>>> {
        self.0.lock().get(&version)?.upgrade()
    }

    /// Returns another list's entry instead, if that has read the same version meanwhile.
    fn share(&self, version: Version, entry: Arc<Entry<T>>) -> Arc<Entry<T>> {
        let mut all = self.0.lock();
        if let Some(same) = all.get(&version).and_then(Weak::upgrade) {
            return same;
        }
        if all.len() == all.capacity() {
            all.retain(|_, it| it.strong_count() > 0);
            let alive = all.len();
            all.reserve(alive);
        }
        all.insert(version, Arc::downgrade(&entry));
        entry
    }
}

impl Store {
    pub async fn stamps(&self, sight: Sight) -> Result<Vec<u64>> {
        self.list(STAMP_PREFIX, sight).await
    }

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

    /// The snapshot's relations. The shelves that are the same in a `known` list are shared with it.
    pub async fn relations(
        &self,
        known: Option<&Relations>,
        shared: &Entries<Relation>,
    ) -> Result<Relations> {
        let mut listed = Relations::default();
        let mut stamps = self.scan(&[SHELF_PREFIX], Direction::Forward, Sight::Snapshot);
        while let Some(stamp) = stamps.next().await.or_sql()? {
            let shelf = last_oid(&stamp.key[..stamp.key.len() - size_of::<u64>()]);
            listed.stamps.insert((shelf, decode(stamp.value)?));
        }
        let Some(known) = known else {
            self.read_shelves(0..=Oid::MAX, shared, &mut listed).await?;
            return Ok(listed);
        };
        listed.shelves.clone_from(&known.shelves);
        let changed = listed.stamps.symmetric_difference(&known.stamps).map(|(shelf, _)| *shelf);
        for first in BTreeSet::from_iter(changed) {
            listed.shelves.remove(&first);
            self.read_shelves(first..=first + (OIDS_PER_SHELF - 1), shared, &mut listed).await?;
        }
        Ok(listed)
    }

    /// The snapshot's routines.
    pub async fn routines(
        &self,
        shared: &Entries<Arc<Routine>>,
    ) -> Result<Vec<Arc<Entry<Arc<Routine>>>>> {
        let (mut routines, mut bytes) = (Vec::new(), 0);
        let scan = self.scan(&[ROUTINE_PREFIX], Direction::Forward, Sight::Snapshot);
        let mut scan = scan.without_big_values();
        while let Some(row) = scan.next().await.or_sql()? {
            routines.push(self.entry::<Routine, _>(row, shared, &mut bytes).await?);
        }
        Ok(routines)
    }

    async fn read_shelves(
        &self,
        oids: RangeInclusive<Oid>,
        shared: &Entries<Relation>,
        listed: &mut Relations,
    ) -> Result<()> {
        let [first, last] = [*oids.start(), *oids.end()].map(relation_key);
        let scan = self.scan_between(&first, &last, Direction::Forward, Sight::Snapshot);
        let mut scan = scan.without_big_values();
        let (mut shelves, mut bytes) = (BTreeMap::<_, Shelf>::new(), 0);
        while let Some(row) = scan.next().await.or_sql()? {
            baton_host::rare!("catalog: a listed relation is read");
            let entry = self.entry::<Relation, _>(row, shared, &mut bytes).await?;
            let shelf = shelves.entry(shelf_of(entry.definition.oid)).or_default();
            shelf.has_outlines |= entry.omitted.is_some();
            shelf.relations.push(entry);
        }
        listed.shelves.extend(shelves.into_iter().map(|(first, shelf)| (first, Arc::new(shelf))));
        Ok(())
    }

    /// What a list holds for a scanned row. It adds to `read` the bytes that no other list could spare it.
    async fn entry<R: Record + Into<T>, T: Listable>(
        &self,
        row: baton_transactions::Entry<'_>,
        shared: &Entries<T>,
        read: &mut usize,
    ) -> Result<Arc<Entry<T>>> {
        let version = row.committed.map(|date| (last_oid(row.key), date));
        if let Some(same) = version.and_then(|it| shared.get(it)) {
            return Ok(same);
        }
        baton_host::rare!("catalog: a listed relation is decoded");
        let record = match row.value {
            [] => {
                let record = Box::pin(self.read_large(row.key, Sight::Snapshot)).await?;
                Cow::Owned(record.expect("the snapshot has it"))
            }
            at_hand => Cow::Borrowed(at_hand),
        };
        *read += record.len();
        check_definitions(*read)?;
        let (definition, bytes) = heap::weigh(|| decode::<R>(&record));
        let entry = Arc::new(Entry::new(definition?.into(), record.len(), bytes));
        Ok(match version {
            Some(version) => shared.share(version, entry),
            None => entry,
        })
    }

    /// Reads a definition that may be one of many large ones.
    pub async fn get_large<T: Record>(&self, key: &[u8], sight: Sight) -> Result<Option<T>> {
        self.read_large(&self.placed(key), sight).await?.map(|record| decode(&record)).transpose()
    }

    async fn read_large(&self, placed_key: &[u8], sight: Sight) -> Result<Option<Vec<u8>>> {
        baton_host::yield_now().await;
        self.statement.transaction().connection().check().or_sql()?;
        let row = self.statement.get(self.tree, placed_key, sight).await.or_sql()?;
        row.map(|row| check_definitions(row.value.len()).map(|()| row.value)).transpose()
    }
}

/// Drops need definitions too, so these are refused only where the node would soon run out of memory.
pub(crate) fn check_definitions(bytes: usize) -> Result<()> {
    if heap::is_overdrawn() { check_kept(bytes, "definitions") } else { Ok(()) }
}

fn last_oid(key: &[u8]) -> Oid {
    key.last_chunk().copied().map_or(0, Oid::from_be_bytes)
}
