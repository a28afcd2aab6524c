//! Gives each addition the row that it was added to, in the order of the commits (rule 8).
//!
//! An adder never sees its row, so its note has only a [`Mark`]. A round reads the row as it was just before the
//! first such commit, and carries it through the following ones. That is one *run*. It ends where another writer has
//! marked the row as replaced, or where the table's writers may have stopped marking for a while.
//!
//! A row is read on the node that is likely to have its leaf, so that a hot leaf stays where it is.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::{HashMap, LifeId, Timestamp};
use baton_tree::Tree;
use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::note::{Mark, Note, Part, malformed};
use crate::database::NodeState;
use crate::peers::{Answer, Message};
use crate::row::addition::add_terms;
use crate::row::read::{Reader, Viewpoint};
use crate::spans::Key;
use crate::{Error, Result, Statement};

/// A round takes its notes in batches with about this many runs. Each has a row that fits in a leaf.
const MOST_RUNS: usize = 8192;
/// A node works on several such lists at once, and fetches so many leaves of each side by side.
const ROWS_PER_QUESTION: usize = 128;
const LEAVES_AT_ONCE: usize = 16;

/// A row as it was at some time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastRow {
    tree: Tree,
    key: Bytes,
    as_of: Timestamp,
}

/// The runs of one row.
#[derive(Default)]
struct Track {
    /// Each one's first commit, and its number.
    runs: smallvec::SmallVec<[(Timestamp, usize); 1]>,
    /// The era of the last one, unless that has ended.
    era: Option<u64>,
}

/// The runs of a batch of notes.
#[derive(Default)]
pub(super) struct Runs {
    tracks: HashMap<(Tree, Key), Track>,
    /// What each starts from, and where its first addition was made.
    starts: Vec<(PastRow, LifeId)>,
}

impl Runs {
    pub fn is_full(&self) -> bool {
        self.starts.len() >= MOST_RUNS
    }

    /// Call it for each note in turn.
    pub async fn survey(&mut self, statement: &Statement, note: &Note) -> Result<()> {
        if self.starts.is_empty() && !note.cover.has_additions {
            return Ok(());
        }
        let mut parts = note.parts(statement);
        while let Some(part) = parts.next().await? {
            let Part::Mark(mark) = part else { continue };
            match Mark::open(&mark)?.0 {
                Mark::Replaced { .. } if planted!("feed-rule-8-run-passes-an-update") => {}
                Mark::Replaced { tree, key } => {
                    if let Some(track) = self.tracks.get_mut(&(tree, key.into())) {
                        rare!("feed: an update ends a run of additions");
                        track.era = None;
                    }
                }
                Mark::Added { tree, key, era, .. } => {
                    let era = if planted!("feed-rule-8-run-passes-an-era") { 0 } else { era };
                    let track = self.tracks.entry((tree, key.into())).or_default();
                    if track.era.replace(era) != Some(era) {
                        track.runs.push((note.committed, self.starts.len()));
                        let (key, as_of) =
                            (Bytes::copy_from_slice(key), Timestamp(note.committed.0 - 1));
                        self.starts.push((PastRow { tree, key, as_of }, note.xid.life()));
                    }
                }
            }
        }
        Ok(())
    }

    /// The row that each run starts from.
    pub async fn fetch(&self, node: &Arc<NodeState>) -> Result<Vec<Vec<u8>>> {
        let mut by_life = BTreeMap::<_, Vec<_>>::new();
        for (run, (row, adder)) in self.starts.iter().enumerate() {
            let life = node.addition_target(row.tree, &row.key).map_or(*adder, |it| it.home);
            by_life.entry(life).or_default().push(run);
        }
        let lists = by_life
            .iter()
            .flat_map(|(&life, runs)| runs.chunks(ROWS_PER_QUESTION).map(move |it| (life, it)));
        let answers = lists.map(|(life, runs)| async move {
            let wanted = Vec::from_iter(runs.iter().map(|&run| self.starts[run].0.clone()));
            node.ask_for_past_rows(life, wanted).await.map(|rows| runs.iter().zip(rows))
        });
        let mut rows = vec![Vec::new(); self.starts.len()];
        for (&run, row) in try_join_all(answers).await?.into_iter().flatten() {
            rows[run] = row.into();
        }
        Ok(rows)
    }

    /// For a part of the note that committed `at`. If it is an addition, this returns the row before it.
    pub fn add(&self, rows: &mut [Vec<u8>], at: Timestamp, part: &Part) -> Result<Vec<u8>> {
        let Part::Mark(mark) = part else { return Ok(Vec::new()) };
        let Mark::Added { tree, key, terms, .. } = Mark::open(mark)?.0 else {
            return Ok(Vec::new());
        };
        let runs = &self.tracks.get(&(tree, key.into())).ok_or_else(malformed)?.runs;
        let &(_, run) =
            runs[..runs.partition_point(|it| it.0 <= at)].last().ok_or_else(malformed)?;
        let before = rows[run].clone();
        add_terms(terms, &mut rows[run]).map(|()| before)
    }
}

impl NodeState {
    async fn ask_for_past_rows(
        self: &Arc<Self>,
        life: LifeId,
        wanted: Vec<PastRow>,
    ) -> Result<Vec<Bytes>> {
        match self.ask_other(life, |number| Message::PastRows(number, wanted.clone())).await {
            Ok(Some(Answer::Rows(rows))) if rows.len() == wanted.len() => Ok(rows),
            // A node of 0.9.0 says that of a table that has taken another's name, too.
            Err(error) if error != Error::SnapshotTooOld => Err(error),
            _ => self.read_past_rows(wanted).await,
        }
    }

    /// Their times must be past what is sealed, so that rule 1 has kept them.
    pub(crate) async fn read_past_rows(
        self: &Arc<Self>,
        wanted: Vec<PastRow>,
    ) -> Result<Vec<Bytes>> {
        self.until_open().await;
        let (statement, mut rows) = (self.own_statement(), Vec::with_capacity(wanted.len()));
        // This life then knows the times of all its commits up to theirs.
        statement.snapshot().await?;
        for (index, &PastRow { tree, ref key, as_of }) in wanted.iter().enumerate() {
            if index % LEAVES_AT_ONCE == 0 {
                let fetch =
                    async |row: &PastRow| self.forest().read(row.tree, &row.key).await.map(drop);
                try_join_all(wanted[index..].iter().take(LEAVES_AT_ONCE).map(fetch)).await?;
            }
            let mut reader = Reader::new(statement.transaction(), Viewpoint::others_as_of(as_of));
            // A birth hides only from statements what a tree had under another name, so it doesn't count here.
            let leaf = self.forest().read(tree, key).await?;
            let is_unborn =
                planted!("feed-rule-9-birth-counts-as-a-gap") && self.births.is_after(tree, as_of);
            if leaf.pruned() > as_of || is_unborn {
                return Err(Error::SnapshotTooOld);
            }
            rows.push(reader.row_in(tree, &leaf, key).await?.ok_or_else(malformed)?.value.into());
        }
        statement.transaction().connection().confirm().await.map(|()| rows)
    }
}
