//! Collects the notes of a round. Each life reads its own, so their leaves stay with it, and all read at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_host::rare;
use baton_model::{LifeId, Timestamp};
use baton_tree::Tree;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::note::{self, Note};
use crate::database::NodeState;
use crate::peers::{Answer, Message};
use crate::{Database, Error, Isolation, Result};

/// An answer keeps its link from other messages while it is sent.
const MOST_ANSWER_BYTES: usize = 4 << 20;
const MOST_TOP_UPS: usize = 4;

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
    pub(super) notes: BTreeMap<Timestamp, Note>,
    /// Those that committed later are left to the next round.
    pub(super) until: Timestamp,
}

impl Harvest {
    pub(super) fn empty(until: Timestamp) -> Self {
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

impl NodeState {
    /// What these lives have committed in a span of time, or in as much of its start as a round has room for.
    pub(super) async fn harvest(
        self: &Arc<Self>,
        trees: &[(LifeId, Tree)],
        (after, until): (Timestamp, Timestamp),
    ) -> Result<Harvest> {
        let most_bytes = MOST_ANSWER_BYTES.min(self.config.round_bytes / trees.len().max(1));
        let ask = async |&(life, tree): &(LifeId, Tree), after, most_bytes| {
            let reaping = Reaping { tree, after, until, most_bytes };
            match self.ask_other(life, |number| Message::Reap(number, reaping)).await? {
                Some(Answer::Harvest(share)) => Ok(share),
                _ => self.reap(reaping).await,
            }
        };
        let mut shares = try_join_all(trees.iter().map(|it| ask(it, after, most_bytes))).await?;
        // The round ends where the first share does. If a few lives do all the work, that leaves most of its room empty.
        let enough = MOST_ANSWER_BYTES.min(self.config.round_bytes) / 2;
        for _ in 0..MOST_TOP_UPS {
            let first = shares.iter().enumerate().min_by_key(|(_, share)| share.until);
            let Some((index, end)) = first.map(|(index, share)| (index, share.until)) else {
                break;
            };
            let kept = shares.iter().flat_map(|share| share.notes.range(..=end));
            if end == until || kept.map(|(_, note)| size(note)).sum::<usize>() >= enough {
                break;
            }
            rare!("feed: a busy life's share of a round is topped up");
            let more = ask(&trees[index], end, enough).await?;
            shares[index].until = more.until;
            shares[index].notes.extend(more.notes);
        }
        let mut all = Harvest::empty(shares.iter().map(|it| it.until).fold(until, Ord::min));
        for note in shares.into_iter().flat_map(|it| it.notes.into_values()) {
            if note.committed <= all.until {
                all.add(note)?;
            }
        }
        Ok(all)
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
