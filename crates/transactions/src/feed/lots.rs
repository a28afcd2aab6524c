//! A *lot* is what one round appends: the notes of a span of time, with the rows of their additions.
//!
//! It states facts about the past, so it can be gathered with no lock, while the round before it is still being stored.

use std::collections::VecDeque;

use baton_host::{planted, rare};
use baton_model::{LifeId, Timestamp};
use baton_tree::Tree;

use super::harvest::Yields;
use super::note::Note;
use super::sums::{Carried, Sums, Survey};
use crate::{Result, Statement};

pub(super) struct Lot {
    /// It has the notes that committed after the one time, and by the other.
    pub after: Timestamp,
    pub until: Timestamp,
    pub notes: Vec<Note>,
    /// Those of the notes, with their rows.
    pub lengths: Vec<u64>,
    pub sums: Sums,
}

/// Gathers successive lots, and keeps what one has left for the next.
#[derive(Default)]
pub(super) struct Gatherer {
    /// Where the last lot ended.
    pub reached: Timestamp,
    /// How far the notes have been harvested, and those that no lot has had room for.
    harvested: Timestamp,
    left: VecDeque<Note>,
    yields: Yields,
    carried: Carried,
    /// The last lot ended before its statement's snapshot.
    pub is_behind: bool,
}

impl Gatherer {
    /// The lot that follows a time. `trees` are those whose notes are wanted, as the statement sees them.
    pub async fn gather(
        &mut self,
        statement: &Statement,
        trees: &[(LifeId, Tree)],
        after: Timestamp,
    ) -> Result<Lot> {
        // What it keeps is right only if it has seen every note. So a failure, too, leaves nothing.
        let mut this = std::mem::take(self);
        if this.reached != after && !planted!("feed-rule-8-row-is-carried-over-a-gap")
            || trees.is_empty()
        {
            this = Self::default();
        }
        let (transaction, now) = (statement.transaction(), statement.snapshot().await?);
        if this.left.is_empty() {
            let (notes, until) =
                transaction.node().harvest(trees, (after, now), &mut this.yields).await?;
            (this.left, this.harvested) = (notes.into(), until);
        }
        let (mut survey, mut notes) =
            (Survey::new(statement, &mut this.carried), Vec::with_capacity(this.left.len()));
        while let Some(note) = this.left.pop_front_if(|_| !survey.is_full()) {
            survey.take(&note).await?;
            notes.push(note);
            transaction.connection().pace().await?;
        }
        if planted!("feed-sealed-in-order-of-ids") {
            notes.sort_by_key(|note| note.xid);
        }
        let (sums, lengths) = survey.finish(&notes).await?;
        let until = this.left.front().map_or(this.harvested, |it| Timestamp(it.committed.0 - 1));
        (this.reached, this.is_behind) = (until, until < now);
        if this.is_behind {
            rare!("feed: a round leaves notes to the next");
        }
        *self = this;
        Ok(Lot { after, until, notes, lengths, sums })
    }
}
