//! Gives each addition the row that it was added to, in the order of the commits (rule 8).
//!
//! An adder never sees its row, so its note has only a [`Mark`]. The row is read as it was just before the first such
//! commit, and carried through the following ones, from lot to lot. That is a *run*. It ends where another writer has
//! marked the row as replaced, or where the table's writers may have stopped marking for a while. A mark that has the
//! new row begins the next run, so a hot row is read only once, however far behind the feed is.

use baton_host::{planted, rare};
use baton_model::{HashMap, LifeId, Timestamp};
use baton_tree::Tree;
use bytes::Bytes;

use super::PastRow;
use super::note::{Mark, Note, Part, Successor, malformed};
use crate::row::addition::add_terms;
use crate::row::fit::max_inline;
use crate::spans::Key;
use crate::{Result, Statement};

/// What a row takes in memory besides its bytes.
const ROW_OVERHEAD: usize = 128;

type RowId = (Tree, Key);

/// The rows whose runs may go on, as the notes so far have left them.
#[derive(Default)]
pub(super) struct Carried {
    rows: HashMap<RowId, CarriedRow>,
    bytes: usize,
    /// The longest row that was read of each tree.
    longest: HashMap<Tree, usize>,
}

struct CarriedRow {
    era: u64,
    row: Vec<u8>,
    /// Carrying it has saved a reading since rows were last shed.
    has_served: bool,
}

impl Carried {
    fn weigh((_, key): &RowId, carried: &CarriedRow) -> usize {
        ROW_OVERHEAD + key.len() + carried.row.len()
    }

    fn take(&mut self, id: &RowId) -> Option<CarriedRow> {
        self.rows.remove(id).inspect(|it| self.bytes -= Self::weigh(id, it))
    }

    /// It must not be there yet.
    fn put(&mut self, id: RowId, carried: CarriedRow) {
        self.bytes += Self::weigh(&id, &carried);
        self.rows.insert(id, carried);
    }

    fn shed_beyond(&mut self, most_bytes: usize) {
        if self.bytes <= most_bytes {
            return;
        }
        rare!("feed: carried rows are shed");
        while self.bytes > most_bytes / 2 {
            self.rows.retain(|_, it| std::mem::take(&mut it.has_served));
            self.bytes = self.rows.iter().map(|(id, it)| Self::weigh(id, it)).sum();
        }
        self.longest.retain(|tree, _| self.rows.keys().any(|id| id.0 == *tree));
    }
}

/// The rows of a lot's runs, and the run of each of its additions.
#[derive(Clone, Default)]
pub(super) struct Sums {
    rows: Vec<Vec<u8>>,
    runs: Vec<u32>,
    /// How many of the additions have been made.
    made: usize,
}

impl Sums {
    /// Call it for each part of each note in turn. For an addition, it puts the row before that in `before`.
    pub fn add(&mut self, part: &Part, before: &mut Vec<u8>) -> Result<()> {
        before.clear();
        let Part::Mark(mark) = part else { return Ok(()) };
        let Mark::Added { terms, .. } = Mark::open(mark)?.0 else { return Ok(()) };
        let row = &mut self.rows[*self.runs.get(self.made).ok_or_else(malformed)? as usize];
        self.made += 1;
        before.extend_from_slice(row);
        add_terms(terms, row)
    }
}

/// A run that has not ended.
struct Open {
    era: u64,
    run: u32,
    was_carried: bool,
}

/// Finds the runs of a lot.
pub(super) struct Survey<'s> {
    statement: &'s Statement,
    /// No row is both carried and open.
    carried: &'s mut Carried,
    open: HashMap<RowId, Open>,
    sums: Sums,
    /// The rows that must be read, each with its adder, and their runs.
    wanted: Vec<(PastRow, LifeId)>,
    waiting: Vec<u32>,
    /// About how much memory the runs will take.
    bytes: usize,
}

impl<'s> Survey<'s> {
    pub fn new(statement: &'s Statement, carried: &'s mut Carried) -> Self {
        let (open, sums, wanted, waiting, bytes) = Default::default();
        Self { statement, carried, open, sums, wanted, waiting, bytes }
    }

    fn most_bytes(&self) -> usize {
        self.statement.transaction().node().config.round_bytes / 2
    }

    pub fn is_full(&self) -> bool {
        self.bytes > self.most_bytes()
    }

    /// Call it for each note in turn.
    pub async fn take(&mut self, note: &Note) -> Result<()> {
        if !note.cover.has_additions {
            if note.cover.stored > 0 {
                // It costs less to read the rows again than to search so long a note for them.
                (self.open, *self.carried) = Default::default();
            }
            if self.open.is_empty() && self.carried.rows.is_empty() {
                return Ok(());
            }
        }
        let mut parts = note.parts(self.statement);
        while let Some(part) = parts.next().await? {
            let Part::Mark(mark) = part else { continue };
            match Mark::open(mark)? {
                (Mark::Replaced { .. }, _) if planted!("feed-rule-8-run-passes-an-update") => {}
                (Mark::Replaced { tree, key }, rest) => {
                    self.replace((tree, key.into()), Successor::open(rest)?);
                }
                (Mark::Added { tree, key, era, .. }, _) => self.add(note, (tree, key.into()), era),
            }
        }
        Ok(())
    }

    fn replace(&mut self, id: RowId, successor: Option<Successor<'_>>) {
        if self.open.remove(&id).is_none() && self.carried.take(&id).is_none() {
            return;
        }
        rare!("feed: an update ends a run of additions");
        if let Some(Successor { era, row }) = successor {
            self.carried.put(id, CarriedRow { era, row: row.to_vec(), has_served: false });
        }
    }

    fn add(&mut self, note: &Note, id: RowId, era: u64) {
        let is_of_era = |other| other == era || planted!("feed-rule-8-run-passes-an-era");
        if let Some(open) = self.open.get(&id).filter(|it| is_of_era(it.era)) {
            return self.sums.runs.push(open.run);
        }
        let run = self.sums.rows.len() as u32;
        let row = self.carried.take(&id).filter(|it| is_of_era(it.era)).map(|it| it.row);
        let length = row.as_ref().map(Vec::len).unwrap_or_else(|| {
            let (key, as_of) = (Bytes::copy_from_slice(&id.1), Timestamp(note.committed.0 - 1));
            self.wanted.push((PastRow { tree: id.0, key, as_of }, note.xid.life()));
            self.waiting.push(run);
            let at_most = || max_inline(self.statement.transaction().node().forest().limits());
            self.carried.longest.get(&id.0).copied().unwrap_or_else(at_most)
        });
        self.bytes += ROW_OVERHEAD + id.1.len() + length;
        self.open.insert(id, Open { era, run, was_carried: row.is_some() });
        self.sums.rows.push(row.unwrap_or_default());
        self.sums.runs.push(run);
    }

    /// For the notes that it has taken. Also returns each one's length in the stream.
    pub async fn finish(mut self, notes: &[Note]) -> Result<(Sums, Vec<u64>)> {
        let transaction = self.statement.transaction();
        let rows = transaction.node().fetch_past_rows(&self.wanted).await?;
        for ((row, run), (wanted, _)) in rows.into_iter().zip(&self.waiting).zip(&self.wanted) {
            let longest = self.carried.longest.entry(wanted.tree).or_default();
            *longest = row.len().max(*longest);
            self.sums.rows[*run as usize] = row.into();
        }
        // A transaction's stamp says where it ends, so each sum is made once ahead, for its length.
        let (mut trial, mut before) = (self.sums.clone(), Vec::new());
        let mut lengths = Vec::from_iter(notes.iter().map(Note::length));
        for (note, length) in notes.iter().zip(&mut lengths).filter(|it| it.0.cover.has_additions) {
            let mut parts = note.parts(self.statement);
            while let Some(part) = parts.next().await? {
                trial.add(&part, &mut before)?;
                *length += before.len() as u64;
            }
            transaction.connection().pace().await?;
        }
        let most_bytes = self.most_bytes();
        for (id, Open { era, run, was_carried }) in self.open {
            let row = std::mem::take(&mut trial.rows[run as usize]);
            self.carried.put(id, CarriedRow { era, row, has_served: was_carried });
            transaction.connection().pace().await?;
        }
        self.carried.shed_beyond(most_bytes);
        Ok((self.sums, lengths))
    }
}
