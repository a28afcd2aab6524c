//! How definitions are laid out in the root tree.
//!
//! | Key | Value |
//! | --- | --- |
//! | `c`, transaction ID | that ID, as a *stamp*: see [`Store::stamp`] |
//! | `d` | the [`Directory`] |
//! | `i` to `l` | nothing: each is there once the tables have been checked for one [`Revision`] |
//! | `p` | every [`crate::DefaultPrivileges`] |
//! | `s` | the directory's default settings |
//! | `u` | nothing: it is there if those checks had to pass over definitions that couldn't be read |
//! | `v` | the relations that they did check then, unless the release was before 0.5 |
//! | `w`, transaction ID | its postponed changes of the directory, which it deletes before it commits |
//! | `r`, OID | a [`crate::Relation`] |
//! | `n`, schema's OID, name | the OID of the relation with that name, or with an index of that name |
//!
//! OIDs in keys are big-endian. A value is the format's version in one byte, then postcard.
//! Format 1 lacks the bindings of [`crate::StoredSql`]. The directory's record keeps that format
//! until they have been made. It also lacks the last three lists of a [`crate::Table`].

use std::ops::Bound;

use baton_model::Timestamp;
use baton_transactions::{
    Approach, Change, Current, Direction, Error, Inserted, RowLock, Sight, Statement, Transaction,
    Tree, Wait,
};
use baton_values::{Oid, Result, SqlState, sql_error};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Directory, OrSqlError};

const FORMAT: u8 = 2;

pub(crate) const STAMP_PREFIX: u8 = b'c';
pub(crate) const DIRECTORY_KEY: &[u8] = b"d";
pub(crate) const DEFAULT_PRIVILEGES_KEY: &[u8] = b"p";
pub(crate) const SETTINGS_KEY: &[u8] = b"s";
pub(crate) const PASSED_OVER_KEY: &[u8] = b"u";
pub(crate) const CHECKED_KEY: &[u8] = b"v";
pub(crate) const NAME_PREFIX: u8 = b'n';
pub(crate) const RELATION_PREFIX: u8 = b'r';

/// A release's change to what some expressions mean, and so to what their indexes must hold.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Revision {
    /// Of some time zones, and of a table's whole row.
    ZonesAndWholeRows = b'i',
    /// Of the order of `"char"`s, and of a `CASE` that compares rows.
    CharsAndCases = b'j',
    /// No new meaning, but what the upgrades for those two passed over: generated columns, checks,
    /// and the unique indexes that were not ready.
    Leftovers = b'k',
    /// Of anything else. Single functions and forms of input changed too, and no list of them is
    /// known to be whole.
    Unlisted = b'l',
}

impl Revision {
    pub(crate) const ALL: [Self; 4] =
        [Self::ZonesAndWholeRows, Self::CharsAndCases, Self::Leftovers, Self::Unlisted];
}

pub(crate) fn relation_key(oid: Oid) -> Vec<u8> {
    [&[RELATION_PREFIX], &oid.to_be_bytes()[..]].concat()
}

pub(crate) fn name_key(schema: Oid, name: &str) -> Vec<u8> {
    [&[NAME_PREFIX], &schema.to_be_bytes()[..], name.as_bytes()].concat()
}

/// The root tree as one transaction sees it: the latest commits, and its own changes.
pub(crate) struct Store {
    statement: Statement,
    tree: Tree,
}

impl Store {
    pub fn of(transaction: &Transaction) -> Self {
        Self::read_by(transaction.statement())
    }

    pub fn read_by(statement: Statement) -> Self {
        Self { tree: statement.transaction().connection().database().root_tree(), statement }
    }

    /// A record with the time of its commit, unless it has none yet.
    pub async fn get_dated<T: DeserializeOwned>(
        &self,
        key: &[u8],
    ) -> Result<Option<(T, Option<Timestamp>)>> {
        let row = self.statement.get(self.tree, key, Sight::Latest).await.or_sql()?;
        row.map(|row| Ok((decode(&row.value)?, row.committed))).transpose()
    }

    pub async fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        Ok(self.get_dated(key).await?.map(|(record, _)| record))
    }

    pub async fn directory(&self) -> Result<Directory> {
        let mut directory: Directory = self.get(DIRECTORY_KEY).await?.unwrap_or_default();
        directory.settings = self.get(SETTINGS_KEY).await?.unwrap_or_default();
        self.postponed().await?.apply_to_directory(&mut directory);
        Ok(directory)
    }

    pub fn postponed_key(&self) -> Option<Vec<u8>> {
        let xid = self.statement.transaction().xid_if_assigned()?;
        Some([b"w", &xid.0.to_be_bytes()[..]].concat())
    }

    /// Whether there is a record under this key that an earlier format wrote.
    pub async fn is_outdated(&self, key: &[u8]) -> Result<bool> {
        let row = self.statement.get(self.tree, key, Sight::Latest).await.or_sql()?;
        Ok(row.is_some_and(|row| row.value.first().is_some_and(|format| *format < FORMAT)))
    }

    /// Every record whose key starts with `prefix`, in key order.
    pub async fn list<T: DeserializeOwned>(&self, prefix: u8, sight: Sight) -> Result<Vec<T>> {
        let mut records = Vec::new();
        self.list_into(&mut records, prefix, Direction::Forward, sight).await?;
        Ok(records)
    }

    /// Those records of [`Store::list`] that lie before the first damage or behind the last. Any of
    /// them may come twice.
    pub async fn list_around_damage<T: DeserializeOwned>(&self, prefix: u8) -> Result<Vec<T>> {
        let mut records = Vec::new();
        for direction in [Direction::Forward, Direction::Backward] {
            unless_damaged(self.list_into(&mut records, prefix, direction, Sight::Latest).await)?;
        }
        Ok(records)
    }

    async fn list_into<T: DeserializeOwned>(
        &self,
        records: &mut Vec<T>,
        prefix: u8,
        direction: Direction,
        sight: Sight,
    ) -> Result<()> {
        let (from, to) = (Bound::Included(vec![prefix]), Bound::Excluded(vec![prefix + 1]));
        let mut scan = self.statement.scan(self.tree, from, to, direction, sight);
        while let Some(entry) = scan.next().await.or_sql()? {
            records.push(decode(entry.value)?);
        }
        Ok(())
    }

    /// Notes that this transaction changes some relation. It adds a stamp that no other has had,
    /// and removes the earlier ones, so two states of the relations never have the same stamps.
    /// One counter would do as well, but would make all DDL run in turn.
    pub async fn stamp(&self) -> Result<()> {
        let key = |id: u64| [&[STAMP_PREFIX], &id.to_be_bytes()[..]].concat();
        let own = self.statement.transaction().xid().or_sql()?.0;
        if !self.insert(&key(own), &own).await? {
            return Ok(());
        }
        let unless_taken =
            Approach { sight: Sight::Latest, lock: RowLock::Update, wait: Wait::SkipLocked };
        for earlier in self.list::<u64>(STAMP_PREFIX, Sight::Latest).await? {
            if earlier != own {
                let delete = |_: Current<'_>| Ok::<_, Error>(Change::Delete);
                self.statement
                    .change(self.tree, &key(earlier), unless_taken, delete)
                    .await
                    .or_sql()?;
            }
        }
        Ok(())
    }

    /// False if the key is taken. Waits for a rival that is taking it.
    pub async fn insert(&self, key: &[u8], record: &impl Serialize) -> Result<bool> {
        let inserted = self.statement.insert(self.tree, key, &encode(record)).await.or_sql()?;
        Ok(inserted == Inserted::Done)
    }

    pub async fn put(&self, key: &[u8], record: &impl Serialize) -> Result<()> {
        self.statement.put(self.tree, key, &encode(record)).await.or_sql()
    }

    pub async fn delete(&self, key: &[u8]) -> Result<()> {
        self.statement.delete(self.tree, key).await.or_sql().map(drop)
    }
}

pub(crate) fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.state == SqlState::DATA_CORRUPTED => Ok(None),
        read => read.map(Some),
    }
}

/// How many bytes a record takes.
pub(crate) fn size(record: &impl Serialize) -> usize {
    let counted = postcard::serialize_with_flavor(record, postcard::ser_flavors::Size::default());
    counted.expect("a definition always encodes")
}

fn encode(record: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(record, vec![FORMAT]).expect("a definition always encodes")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let read = |record: &[u8]| {
        postcard::from_bytes(record)
            .map_err(|cause| sql_error!(DATA_CORRUPTED, "a catalog record is malformed: {cause}"))
    };
    match bytes.split_first() {
        // An empty list is a zero, and other records ignore what follows them.
        Some((1, record)) => read(&[record, &[0; 3]].concat()),
        Some((&FORMAT, record)) => read(record),
        Some((format, _)) => Err(sql_error!(
            FEATURE_NOT_SUPPORTED,
            "the catalog has format {format}, and this program reads only formats up to {FORMAT}"
        )),
        None => Err(sql_error!(DATA_CORRUPTED, "a catalog record is empty")),
    }
}
