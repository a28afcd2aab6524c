//! Collects the notes of a round. Each life reads its own, so their leaves stay with it, and all read at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_host::rare;
use baton_model::{HashMap, LifeId, Timestamp};
use baton_tree::Tree;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::note::{self, Note};
use crate::database::NodeState;
use crate::peers::{Answer, Message};
use crate::{Database, Error, Isolation, Result};

/// An answer keeps its link from other messages while it is sent.
const MOST_ANSWER_BYTES: usize = 4 << 20;

/// Asks for the notes in a tree that committed after one time, and by another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reaping {
    tree: Tree,
    after: Timestamp,
    until: Timestamp,
    most_bytes: usize,
}

/// Notes, by the times of their commits.
#[derive(Debug, Serialize, Deserialize)]
pub struct Harvest {
    notes: BTreeMap<Timestamp, Note>,
    /// Those that committed later are left to the next round.
    until: Timestamp,
}

impl Harvest {
    fn empty(until: Timestamp) -> Self {
        Self { notes: BTreeMap::new(), until }
    }

    fn add(&mut self, note: Note) -> Result<()> {
        // Only commits whose times have been forgotten share one.
        self.notes.insert(note.committed, note).map_or(Ok(()), |_| Err(Error::SnapshotTooOld))
    }
}

fn size(note: &Note) -> usize {
    2 * size_of::<Note>() + note.length() as usize
}

/// How many bytes each tree gave to the last harvest.
#[derive(Default)]
pub(super) struct Yields(HashMap<Tree, usize>);

impl Yields {
    /// A harvest ends where the first tree's room does, so most of the room is dealt out as it was last used.
    fn room_for(&self, tree: Tree, trees: usize, all: usize) -> usize {
        let (own, total) = (self.0.get(&tree).copied().unwrap_or(0), self.0.values().sum());
        let earned = (all * own).checked_div(total).unwrap_or(all / trees);
        MOST_ANSWER_BYTES.min((all / trees + 3 * earned) / 4)
    }
}

impl NodeState {
    /// What these lives have committed in a span of time, in order, and where that ends. A round may have room
    /// only for its start.
    pub(super) async fn harvest(
        self: &Arc<Self>,
        trees: &[(LifeId, Tree)],
        (after, until): (Timestamp, Timestamp),
        yields: &mut Yields,
    ) -> Result<(Vec<Note>, Timestamp)> {
        let ask = async |&(life, tree): &(LifeId, Tree)| {
            let most_bytes = yields.room_for(tree, trees.len(), self.config.round_bytes);
            let reaping = Reaping { tree, after, until, most_bytes };
            match self.ask_other(life, |number| Message::Reap(number, reaping)).await? {
                Some(Answer::Harvest(share)) => Ok(share),
                _ => self.reap(reaping).await,
            }
        };
        let shares = try_join_all(trees.iter().map(ask)).await?;
        let until = shares.iter().map(|it| it.until).fold(until, Ord::min);
        let mut all = Vec::with_capacity(shares.iter().map(|it| it.notes.len()).sum());
        yields.0.clear();
        for (share, &(_, tree)) in shares.into_iter().zip(trees) {
            let start = all.len();
            all.extend(share.notes.into_values().take_while(|note| note.committed <= until));
            yields.0.insert(tree, all[start..].iter().map(size).sum());
            baton_host::yield_now().await;
        }
        all.sort_by_cached_key(|note| note.committed);
        // See `Harvest::add`.
        let are_apart = all.is_sorted_by(|a, b| a.committed < b.committed);
        are_apart.then_some((all, until)).ok_or(Error::SnapshotTooOld)
    }

    /// `None` if this life must do the work itself, since the other is no member, or is this one.
    pub(super) async fn ask_other(
        &self,
        life: LifeId,
        question: impl FnOnce(u64) -> Message,
    ) -> Result<Option<Answer>> {
        if life == self.id || !self.life.view().has(life) {
            return Ok(None);
        }
        let number = self.unique_number();
        let answer = self.call(life, number, &question(number)).await?;
        if answer.is_none() {
            rare!("feed: a life dies while a round asks it");
        }
        Ok(answer)
    }

    pub(crate) async fn reap(self: &Arc<Self>, reaping: Reaping) -> Result<Harvest> {
        self.until_open().await;
        let Reaping { tree, after, until, most_bytes } = reaping;
        let (statement, mut harvest) = (self.own_statement(), Harvest::empty(until));
        let mut bytes = 0;
        let mut covers = note::covers(&statement, tree, until);
        while let Some(entry) = covers.next().await? {
            let committed = entry.committed.ok_or_else(note::malformed)?;
            if note::floor_of(&entry)? >= harvest.until {
                break;
            } else if committed > after && committed <= harvest.until {
                let note = Note::of(tree, &entry)?;
                bytes += size(&note);
                harvest.add(note)?;
            }
            while bytes > most_bytes
                && harvest.notes.len() > 1
                && let Some((last, note)) = harvest.notes.pop_last()
            {
                (bytes, harvest.until) = (bytes - size(&note), Timestamp(last.0 - 1));
            }
            statement.transaction().connection().pace().await?;
        }
        // The sealer would otherwise fetch the pieces' leaves one note after another, and take them from their writer.
        for note in harvest.notes.values_mut().filter(|_| bytes <= most_bytes) {
            match note.take_in_pieces(&statement).await {
                // Whoever needs the pieces meets it too, and a search for additions may not.
                Err(Error::Damaged(_)) => break,
                outcome => outcome?,
            }
        }
        // A commit whose time has been forgotten shows a later one. By rule 21 of the architecture, a reader as of
        // the last round is refused if any of these notes could be such a one.
        let earlier = Database(self.clone()).connect().begin(Isolation::RepeatableRead);
        earlier.read_as_of(after);
        let mut covers = note::covers(&earlier.statement(), tree, harvest.until);
        while covers.next().await?.is_some() {}
        statement.transaction().connection().confirm().await.map(|()| harvest)
    }
}
