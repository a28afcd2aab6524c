//! Cuts the stream's messages into batches. It does no I/O.
//!
//! A batch ends between transactions, except that a huge transaction comes by itself, in pieces. A transaction that
//! has a new description of a table starts a batch, so that all before a change of schema is applied first.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use baton_pgoutput::{Datum, Identity, Lsn, Message, Oid, Old, Relation, Time, Tuple};

use super::reduce;
use super::replay::Replay;
use crate::Result;
use crate::catalog::{Column, Kind, Type};
use crate::failure::stop;
use crate::progress::Commit;
use crate::sql::Name;
use crate::table::Described;

/// About a tenth of a second's work for the target.
const MAX_CHANGES: usize = 10_000;
const MAX_BYTES: usize = 4 << 20;

pub enum Change {
    Insert(Rc<Described>, Tuple),
    Update(Rc<Described>, Option<Old>, Tuple),
    Delete(Rc<Described>, Old),
    Truncate(Vec<Rc<Described>>),
}

/// A point that the target may stand at.
#[derive(Clone, Copy, Debug)]
pub struct End {
    /// How many of the batch's changes come before it.
    pub changes: usize,
    pub position: Lsn,
    /// `None` if no transaction ends there, and the source has only said that it has nothing for us before it.
    pub committed_at: Option<Time>,
}

#[derive(Default)]
pub struct Batch {
    pub changes: Vec<Change>,
    /// Empty for a piece of a transaction that goes on.
    pub ends: Vec<End>,
    bytes: usize,
}

pub struct Cutter {
    types: BTreeMap<Oid, Name>,
    tables: BTreeMap<Oid, Rc<Described>>,
    /// A table's copy has the transactions that committed before its position.
    copied_at: BTreeMap<Oid, Lsn>,
    /// The end of the first copy, which is kept as that of table 0. Any other table that was written to before then had been dropped by then.
    last_copy: Option<Lsn>,
    /// No transaction that commits here or later is taken.
    limit: Lsn,
    /// All transactions before it have been taken.
    pub position: Lsn,
    /// Where the open transaction commits.
    commit: Option<Lsn>,
    is_huge: bool,
    transaction: Batch,
    batch: Batch,
    /// The position of the last end in any batch.
    last_end: Lsn,
    pub full: VecDeque<Batch>,
    /// Until it is over, transactions only go to it.
    pub replay: Option<Replay>,
    /// The source sends a description again only if something may have changed, even if nothing in it has.
    pub heeds_repeats: bool,
}

impl End {
    pub fn commit(&self) -> Option<Commit> {
        self.committed_at.map(|time| Commit { end: self.position, time })
    }
}

impl Change {
    pub fn tables(&self) -> &[Rc<Described>] {
        match self {
            Self::Insert(table, _) | Self::Update(table, ..) | Self::Delete(table, _) => {
                std::slice::from_ref(table)
            }
            Self::Truncate(tables) => tables,
        }
    }

    pub fn of_row(&self) -> Option<reduce::Change<'_>> {
        match self {
            Self::Insert(_, new) => Some(reduce::Change::Insert(new)),
            Self::Update(_, old, new) => Some(reduce::Change::Update(old.as_ref(), new)),
            Self::Delete(_, old) => Some(reduce::Change::Delete(old)),
            Self::Truncate(_) => None,
        }
    }

    /// Whether its rows fit their table, and it has all the values that are needed to make it.
    fn is_sound(&self) -> bool {
        let (table, old, new) = match self {
            Self::Insert(table, new) => (table, None, Some(new)),
            Self::Update(table, old, new) => (table, old.as_ref(), Some(new)),
            Self::Delete(table, old) => (table, Some(old), None),
            Self::Truncate(_) => return true,
        };
        let is_whole = |tuple: &Tuple| tuple.values().all(|value| value != Datum::Unchanged);
        let has_key = |key: &[usize], tuple: &Tuple| {
            !key.is_empty()
                && tuple
                    .values()
                    .enumerate()
                    .all(|(at, value)| value != Datum::Unchanged || !key.contains(&at))
        };
        let names_its_row = match (self, &table.key, old) {
            (Self::Insert(_, new), ..) => is_whole(new),
            (_, _, Some(Old::Row(old))) => is_whole(old),
            (_, Some(key), _) => {
                old.map(Old::tuple).or(new).is_some_and(|tuple| has_key(key, tuple))
            }
            (_, None, _) => false,
        };
        names_its_row
            && old
                .map(Old::tuple)
                .into_iter()
                .chain(new)
                .all(|tuple| tuple.width() == table.columns.len())
    }
}

impl Batch {
    fn is_full(&self) -> bool {
        self.changes.len() >= MAX_CHANGES || self.bytes >= MAX_BYTES
    }
}

impl Cutter {
    /// `types` has the names of the built-in ones.
    pub fn new(
        types: BTreeMap<Oid, Name>,
        copied_at: BTreeMap<Oid, Lsn>,
        position: Lsn,
        limit: Lsn,
    ) -> Self {
        let (tables, transaction, batch, full) = Default::default();
        let (commit, is_huge, last_end) = (None, false, position);
        Self {
            types,
            tables,
            last_copy: copied_at.get(&0).copied(),
            copied_at,
            limit,
            position,
            commit,
            is_huge,
            transaction,
            batch,
            last_end,
            full,
            replay: None,
            heeds_repeats: false,
        }
    }

    pub fn is_at_limit(&self) -> bool {
        self.position >= self.limit && self.replay.is_none()
    }

    pub fn has_changes(&self) -> bool {
        !self.batch.changes.is_empty()
    }

    /// Makes a batch of the whole transactions so far.
    pub fn cut(&mut self) {
        if self.position > self.last_end && !self.is_huge {
            self.end(None);
        }
        if !self.batch.ends.is_empty() {
            self.full.push_back(std::mem::take(&mut self.batch));
        }
    }

    fn end(&mut self, committed_at: Option<Time>) {
        self.last_end = self.position;
        self.batch.ends.push(End {
            changes: self.batch.changes.len(),
            position: self.position,
            committed_at,
        });
    }

    /// The source has sent every transaction that committed before this.
    pub fn pass(&mut self, position: Lsn) -> Result<()> {
        if self.commit.is_none() && self.has_replayed(position)? {
            self.position = self.position.max(position.min(self.limit));
        }
        Ok(())
    }

    /// Ends the replay, if it lies before the position.
    fn has_replayed(&mut self, position: Lsn) -> Result<bool> {
        if self.replay.as_ref().map_or(Ok(false), |it| it.is_over_at(position))? {
            self.replay = None;
        }
        Ok(self.replay.is_none())
    }

    /// `bytes` is the message's size.
    pub fn take(&mut self, message: Message, bytes: usize) -> Result<()> {
        let change = match (message, self.commit) {
            (Message::Begin { commit, .. }, None) if !self.has_replayed(commit)? => {
                self.commit = Some(commit);
                return Ok(());
            }
            (Message::Begin { commit, .. }, None) if commit >= self.limit => {
                return self.pass(commit);
            }
            (Message::Begin { commit, .. }, None) if commit >= self.position => {
                self.commit = Some(commit);
                return Ok(());
            }
            (Message::Commit { commit, end, time }, Some(announced))
                if commit == announced && end > commit =>
            {
                self.commit(end, time);
                return Ok(());
            }
            (Message::Type { oid, schema, name }, _) => {
                self.types.insert(oid, Name { schema: or_catalog(schema), name });
                return Ok(());
            }
            (Message::Relation(relation), _) => return self.describe(relation),
            (Message::Origin { .. } | Message::Emitted { .. }, _) => return Ok(()),
            (Message::Insert { table, new }, Some(_)) => {
                self.table(table)?.map(|it| Change::Insert(it, new))
            }
            (Message::Update { table, old, new }, Some(_)) => {
                self.table(table)?.map(|it| Change::Update(it, old, new))
            }
            (Message::Delete { table, old }, Some(_)) => {
                self.table(table)?.map(|it| Change::Delete(it, old))
            }
            (Message::Truncate { tables, .. }, Some(_)) => {
                let tables = tables.into_iter().filter_map(|it| self.table(it).transpose());
                Some(tables.collect::<Result<Vec<_>>>()?)
                    .filter(|it| !it.is_empty())
                    .map(Change::Truncate)
            }
            _ => stop!("the source has sent a transaction out of order, after {}", self.position),
        };
        let Some(change) = change else { return Ok(()) };
        if let Some(replay) = &mut self.replay {
            replay.change();
            return Ok(());
        }
        if !change.is_sound() {
            stop!(
                "the source has sent a change of {} that does not name its row",
                change.tables()[0].name
            );
        }
        self.transaction.changes.push(change);
        self.transaction.bytes += bytes;
        if self.transaction.is_full() {
            self.cut();
            self.is_huge = true;
            self.full.push_back(std::mem::take(&mut self.transaction));
        }
        Ok(())
    }

    fn commit(&mut self, end: Lsn, time: Time) {
        self.commit = None;
        if let Some(replay) = &mut self.replay {
            return replay.commit(Commit { end, time });
        }
        self.position = end;
        let was_huge = std::mem::take(&mut self.is_huge);
        if was_huge || !self.transaction.changes.is_empty() {
            self.batch.changes.append(&mut self.transaction.changes);
            self.batch.bytes += std::mem::take(&mut self.transaction.bytes);
            self.end(Some(time));
        }
        if was_huge || self.batch.is_full() {
            self.cut();
        }
    }

    /// `None` if the open transaction's changes of it are not wanted.
    fn table(&self, oid: Oid) -> Result<Option<Rc<Described>>> {
        let Some(table) = self.tables.get(&oid) else {
            stop!("the source has sent a change before its table's description")
        };
        let is_copied = self.commit < self.copied_at.get(&oid).copied().or(self.last_copy);
        Ok((!is_copied && table.name.schema != "baton_follow").then(|| table.clone()))
    }

    fn describe(
        &mut self,
        Relation { oid, schema, name, identity, columns }: Relation,
    ) -> Result<()> {
        let key = (0..columns.len()).filter(|at| columns[*at].is_key).collect();
        let column = |it: baton_pgoutput::Column| match self.types.get(&it.ty) {
            Some(name) => Ok(Column {
                name: it.name,
                ty: Type { name: name.clone(), modifier: it.modifier },
                number: 0,
                alias: None,
                operators: String::new(),
                kind: Kind::Plain,
            }),
            None => stop!("the source has sent a column before its type's description"),
        };
        let described = Described {
            oid,
            name: Name { schema: or_catalog(schema), name },
            types: Some(columns.iter().map(|it| it.ty).collect()),
            columns: columns.into_iter().map(column).collect::<Result<_>>()?,
            key: (identity != Identity::Full).then_some(key),
        };
        let is_new = self.tables.get(&oid).is_none_or(|known| **known != described);
        if is_new {
            self.cut();
        }
        if is_new || self.heeds_repeats {
            self.tables.insert(oid, Rc::new(described));
        }
        Ok(())
    }
}

fn or_catalog(schema: String) -> String {
    if schema.is_empty() { "pg_catalog".into() } else { schema }
}
