//! How definitions are laid out in the root tree.
//!
//! | Key | Value |
//! | --- | --- |
//! | `a`, OID | a table's [`crate::Survey`] |
//! | `b`, first OID of a [shelf](crate::shelves), transaction ID | that ID, as a stamp of that shelf |
//! | `c`, transaction ID | that ID, as a *stamp*: see [`Store::stamp`] |
//! | `d` | the [`Directory`] |
//! | `e`, OID | the ID of the last transaction that [changed](crate::revisions) that object |
//! | `f`, OID | a [`Routine`] |
//! | `g`, OID | that OID, while an upgrade has yet to succeed with the table's generated values |
//! | `h`, OID | that OID, if the table had row security when it was dropped, and the feed may have its rows |
//! | `i` to `l` | nothing: earlier releases left them, see `legacy` |
//! | `m` | the [`Semantics`] for which the tables have been checked |
//! | `mc`, level | nothing: stored values have been checked for the results that changed up to that level |
//! | `o`, schema's OID, name | the OIDs of the routines with that name |
//! | `p` | every [`crate::DefaultPrivileges`] |
//! | `q` | every [`crate::Publication`] |
//! | `s` | the directory's default settings |
//! | `sd` | the key from which salts are made up for users who don't exist |
//! | `t`, session | its [`Temporary`] schema |
//! | `u` | nothing: it is there if those checks had to pass over definitions that couldn't be read |
//! | `v` | the relations that they did check then |
//! | `w`, transaction ID | its postponed changes of the directory, which it deletes before it commits |
//! | `x`, database's OID, key | another database's record: see `databases` |
//! | `y`, OID | nothing: a temporary schema has the run of OIDs that starts there |
//! | `z` | the change feed's tree, in that crate's own form |
//! | `zc`, `zm` | the two lists of a [`crate::Capture`] |
//! | `r`, OID | a [`crate::Relation`] |
//! | `n`, schema's OID, name | the OID of the relation with that name, or with an index of that name |
//!
//! OIDs in keys are big-endian. A value is the format's version in one byte, then a message with
//! numbered fields. A record of an earlier format is converted as it is read, and stays in that format
//! until its definition changes.

mod databases;
mod directory;
mod legacy;
mod listing;
mod publications;
mod relations;
mod routines;
mod statistics;

use std::ops::Bound;

use baton_format::Stores;
use baton_format::legacy::{Positional, Reader};
use baton_model::Timestamp;
use baton_transactions::{Direction, Inserted, Scan, Sight, Statement, Tree};
use baton_values::{Oid, Result, SqlState, sql_error};

use prost::Message;

use crate::checked::Checked;
use crate::postponed::Postponed;
use crate::{
    DefaultPrivileges, Directory, OrSqlError, Relation, RoleChange, Routine, Semantics, Temporary,
};

pub(crate) use directory::Digest;
pub(crate) use legacy::CHECKED_BY_0_5_KEY;
pub(crate) use listing::{Entries, check_definitions};

const FORMAT: u8 = 3;

pub(crate) const SURVEY_PREFIX: u8 = b'a';
pub(crate) const STAMP_PREFIX: u8 = b'c';
pub(crate) const DIRECTORY_KEY: &[u8] = b"d";
pub(crate) const DUE_PREFIX: u8 = b'g';
pub(crate) const SEMANTICS_KEY: &[u8] = b"m";
const CODE_CHECKED_KEY: &[u8] = b"mc";
pub(crate) const DEFAULT_PRIVILEGES_KEY: &[u8] = b"p";
pub(crate) const PUBLICATIONS_KEY: &[u8] = b"q";
pub(crate) const CAPTURED_KEY: &[u8] = b"zc";
pub(crate) const MARKED_KEY: &[u8] = b"zm";
pub(crate) const SETTINGS_KEY: &[u8] = b"s";
pub(crate) const DECOY_KEY: &[u8] = b"sd";
pub(crate) const PASSED_OVER_KEY: &[u8] = b"u";
pub(crate) const CHECKED_KEY: &[u8] = b"v";
pub(crate) const NAME_PREFIX: u8 = b'n';
pub(crate) const RELATION_PREFIX: u8 = b'r';
pub(crate) const ROUTINE_PREFIX: u8 = b'f';
pub(crate) const TEMPORARY_PREFIX: u8 = b't';
const OVERLOADS_PREFIX: u8 = b'o';

/// What the root tree can hold.
pub(crate) trait Record: Sized {
    type Stored: Message + Default + Positional + Stores<Self>;
}

macro_rules! records {
    ($($live:ty => $stored:ty,)+) => {$(
        impl Record for $live {
            type Stored = $stored;
        }
    )+};
}

records! {
    () => (),
    Oid => u32,
    u64 => u64,
    String => String,
    Semantics => u32,
    Checked => directory::StoredChecked,
    crate::Due => directory::StoredDue,
    Directory => directory::StoredDirectory,
    directory::Settings => directory::StoredSettings,
    Vec<DefaultPrivileges> => directory::StoredDefaults,
    Postponed => directory::StoredPostponed,
    Temporary => directory::StoredTemporary,
    Vec<RoleChange> => directory::StoredRoleChanges,
    Vec<crate::Publication> => publications::StoredPublications,
    Relation => relations::StoredRelation,
    Routine => routines::StoredRoutine,
    Vec<Oid> => routines::StoredOverloads,
    crate::Survey => statistics::StoredSurvey,
}

pub(crate) fn survey_key(table: Oid) -> Vec<u8> {
    [&[SURVEY_PREFIX], &table.to_be_bytes()[..]].concat()
}

fn stamp_key(prefix: &[u8], xid: u64) -> Vec<u8> {
    [prefix, &xid.to_be_bytes()].concat()
}

pub(crate) fn temporary_key(session: u64) -> Vec<u8> {
    [&[TEMPORARY_PREFIX], &session.to_be_bytes()[..]].concat()
}

pub(crate) fn run_key(first: Oid) -> Vec<u8> {
    [b"y", &first.to_be_bytes()[..]].concat()
}

/// The second level's has no number.
pub(crate) fn code_checked_key(level: baton_model::Level) -> Vec<u8> {
    let number = (level != baton_model::Level::SECOND).then(|| level.to_string());
    [CODE_CHECKED_KEY, number.unwrap_or_default().as_bytes()].concat()
}

pub(crate) fn due_key(table: Oid) -> Vec<u8> {
    [&[DUE_PREFIX], &table.to_be_bytes()[..]].concat()
}

pub(crate) fn relation_key(oid: Oid) -> Vec<u8> {
    [&[RELATION_PREFIX], &oid.to_be_bytes()[..]].concat()
}

pub(crate) fn revision_key(oid: Oid) -> Vec<u8> {
    [b"e", &oid.to_be_bytes()[..]].concat()
}

pub(crate) fn secured_key(oid: Oid) -> Vec<u8> {
    [b"h", &oid.to_be_bytes()[..]].concat()
}

pub(crate) fn routine_key(oid: Oid) -> Vec<u8> {
    [&[ROUTINE_PREFIX], &oid.to_be_bytes()[..]].concat()
}

pub(crate) fn overloads_key(schema: Oid, name: &str) -> Vec<u8> {
    [&[OVERLOADS_PREFIX], &schema.to_be_bytes()[..], name.as_bytes()].concat()
}

pub(crate) fn name_key(schema: Oid, name: &str) -> Vec<u8> {
    [&[NAME_PREFIX], &schema.to_be_bytes()[..], name.as_bytes()].concat()
}

/// One database's records as a transaction sees them: the latest commits, and its own changes.
pub(crate) struct Store {
    statement: Statement,
    tree: Tree,
    database: Oid,
}

impl Store {
    pub fn new(statement: Statement, database: Oid) -> Self {
        Self {
            tree: statement.transaction().connection().database().root_tree(),
            statement,
            database,
        }
    }

    /// A record with the time of its commit, unless it has none yet.
    pub async fn get_dated<T: Record>(
        &self,
        key: &[u8],
        sight: Sight,
    ) -> Result<Option<(T, Option<Timestamp>)>> {
        let row = self.statement.get(self.tree, &self.placed(key), sight).await.or_sql()?;
        row.map(|row| Ok((decode(&row.value)?, row.committed))).transpose()
    }

    pub async fn get<T: Record>(&self, key: &[u8]) -> Result<Option<T>> {
        self.get_in(key, Sight::Latest).await
    }

    async fn get_in<T: Record>(&self, key: &[u8], sight: Sight) -> Result<Option<T>> {
        let row = self.statement.get(self.tree, &self.placed(key), sight).await.or_sql()?;
        row.map(|row| decode(&row.value)).transpose()
    }

    /// Gives another database the same record under this key.
    pub async fn copy_to(&self, other: &Self, key: &[u8]) -> Result<()> {
        let row = self.statement.get(self.tree, &self.placed(key), Sight::Latest).await.or_sql()?;
        let Some(row) = row else { return Ok(()) };
        other.statement.put(self.tree, &other.placed(key), &row.value).await.or_sql()
    }

    pub async fn directory(&self) -> Result<Directory> {
        let mut directory = self.stored_directory(Sight::Latest).await?;
        self.postponed().await?.apply_to_directory(&mut directory);
        Ok(directory)
    }

    pub fn postponed_key(&self) -> Option<Vec<u8>> {
        let xid = self.statement.transaction().xid_if_assigned()?;
        Some([b"w", &xid.0.to_be_bytes()[..]].concat())
    }

    /// Whether the directory's record is still that of release 0.1.
    pub async fn has_first_format(&self) -> Result<bool> {
        let row = self.statement.get(self.tree, DIRECTORY_KEY, Sight::Latest).await.or_sql()?;
        Ok(row.is_some_and(|row| row.value.first() == Some(&legacy::FIRST_FORMAT)))
    }

    /// Whether some key lies from `first` on and before `end`.
    pub async fn has_any(&self, first: &[u8], end: &[u8]) -> Result<bool> {
        let (from, to) =
            (Bound::Included(self.placed(first).into()), Bound::Excluded(self.placed(end).into()));
        let mut scan = self.statement.scan(self.tree, from, to, Direction::Forward, Sight::Latest);
        Ok(scan.next().await.or_sql()?.is_some())
    }

    /// Every record whose key starts with `prefix`, in key order.
    pub async fn list<T: Record>(&self, prefix: u8, sight: Sight) -> Result<Vec<T>> {
        let mut records = Vec::new();
        self.list_into(&mut records, prefix, Direction::Forward, sight).await?;
        Ok(records)
    }

    /// Those records of [`Store::list`] that lie before the first damage or behind the last. Any of
    /// them may come twice.
    pub async fn list_around_damage<T: Record>(&self, prefix: u8) -> Result<Vec<T>> {
        let mut records = Vec::new();
        for direction in [Direction::Forward, Direction::Backward] {
            unless_damaged(self.list_into(&mut records, prefix, direction, Sight::Latest).await)?;
        }
        Ok(records)
    }

    /// Reads the keys that start with `prefix`.
    fn scan(&self, prefix: &[u8], direction: Direction, sight: Sight) -> Scan {
        self.scan_between(prefix, prefix, direction, sight)
    }

    /// Reads from `first` to the last key that starts with `last`.
    fn scan_between(&self, first: &[u8], last: &[u8], direction: Direction, sight: Sight) -> Scan {
        let mut beyond = self.placed(last).into_owned();
        while beyond.pop_if(|byte| *byte == u8::MAX).is_some() {}
        *beyond.last_mut().expect("a key starts with a letter") += 1;
        let (from, to) = (Bound::Included(self.placed(first).into()), Bound::Excluded(beyond));
        self.statement.scan(self.tree, from, to, direction, sight)
    }

    async fn list_into<T: Record>(
        &self,
        records: &mut Vec<T>,
        prefix: u8,
        direction: Direction,
        sight: Sight,
    ) -> Result<()> {
        let mut scan = self.scan(&[prefix], direction, sight);
        while let Some(entry) = scan.next().await.or_sql()? {
            records.push(decode(entry.value)?);
        }
        Ok(())
    }

    /// False if the key is taken. Waits for a rival that is taking it.
    pub async fn insert(&self, key: &[u8], record: &impl Record) -> Result<bool> {
        let inserted =
            self.statement.insert(self.tree, &self.placed(key), &encode(record)).await.or_sql()?;
        Ok(inserted == Inserted::Done)
    }

    pub async fn put(&self, key: &[u8], record: &impl Record) -> Result<()> {
        self.statement.put(self.tree, &self.placed(key), &encode(record)).await.or_sql()
    }

    pub async fn delete(&self, key: &[u8]) -> Result<()> {
        self.statement.delete(self.tree, &self.placed(key)).await.or_sql().map(drop)
    }
}

pub(crate) fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.state == SqlState::DATA_CORRUPTED => Ok(None),
        read => read.map(Some),
    }
}

/// How many bytes a record takes.
pub(crate) fn size<T: Record>(record: &T) -> usize {
    T::Stored::store(record).encoded_len()
}

impl crate::Relation {
    /// Its stored form, in which it can also be handed to another process.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        decode(bytes)
    }
}

fn encode<T: Record>(record: &T) -> Vec<u8> {
    let mut bytes = vec![FORMAT];
    baton_format::encode::<T::Stored, T>(record, &mut bytes);
    bytes
}

fn decode<T: Record>(bytes: &[u8]) -> Result<T> {
    let malformed = |cause| sql_error!(DATA_CORRUPTED, "a catalog record is malformed: {cause}");
    match bytes.split_first() {
        Some((&FORMAT, record)) => baton_format::decode::<T::Stored, T>(record).map_err(malformed),
        Some((legacy::FIRST_FORMAT..=legacy::LAST_FORMAT, record)) => {
            T::Stored::read(&mut Reader(record)).and_then(Stores::load).map_err(malformed)
        }
        Some((format, _)) => Err(sql_error!(
            FEATURE_NOT_SUPPORTED,
            "the catalog has format {format}, and this program reads only formats up to {FORMAT}"
        )),
        None => Err(sql_error!(DATA_CORRUPTED, "a catalog record is empty")),
    }
}
