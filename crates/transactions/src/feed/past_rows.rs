//! Reads the rows that runs of additions start from, all side by side.
//!
//! A row is read on the node that is likely to have its leaf, so that a hot leaf stays where it is.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::{LifeId, Timestamp};
use baton_tree::Tree;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::note::malformed;
use crate::database::NodeState;
use crate::peers::{Answer, Message};
use crate::row::read::{Reader, Viewpoint};
use crate::{Error, Result, Transaction};

/// A node works on several such lists at once, and waits for so many rows of each side by side.
const ROWS_PER_QUESTION: usize = 256;
const ROWS_AT_ONCE: usize = 64;

/// A row as it was at some time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastRow {
    pub(super) tree: Tree,
    pub(super) key: Bytes,
    pub(super) as_of: Timestamp,
}

impl NodeState {
    /// Each row comes with the life that has added to it.
    pub(super) async fn fetch_past_rows(
        self: &Arc<Self>,
        wanted: &[(PastRow, LifeId)],
    ) -> Result<Vec<Bytes>> {
        let mut by_life = BTreeMap::<_, Vec<_>>::new();
        for (index, (row, adder)) in wanted.iter().enumerate() {
            let life = self.addition_target(row.tree, &row.key).map_or(*adder, |it| it.home);
            by_life.entry(life).or_default().push(index);
        }
        let lists = by_life
            .iter()
            .flat_map(|(&life, all)| all.chunks(ROWS_PER_QUESTION).map(move |it| (life, it)));
        let answers = lists.map(|(life, list)| async move {
            let asked = || Vec::from_iter(list.iter().map(|&index| wanted[index].0.clone()));
            self.ask_for_past_rows(life, asked).await.map(|rows| list.iter().zip(rows))
        });
        let mut rows = vec![Bytes::new(); wanted.len()];
        for (&index, row) in try_join_all(answers).await?.into_iter().flatten() {
            rows[index] = row;
        }
        Ok(rows)
    }

    async fn ask_for_past_rows(
        self: &Arc<Self>,
        life: LifeId,
        wanted: impl Fn() -> Vec<PastRow>,
    ) -> Result<Vec<Bytes>> {
        let mut count = 0;
        let question = |number| {
            let wanted = wanted();
            count = wanted.len();
            Message::PastRows(number, wanted)
        };
        match self.ask_other(life, question).await {
            Ok(Some(Answer::Rows(rows))) if rows.len() == count => Ok(rows),
            // A node of 0.9.0 says that of a table that has taken another's name, too.
            Err(error) if error != Error::SnapshotTooOld => Err(error),
            _ => self.read_past_rows(wanted()).await,
        }
    }

    /// Their times must be past what is sealed, so that rule 1 has kept them.
    pub(crate) async fn read_past_rows(
        self: &Arc<Self>,
        wanted: Vec<PastRow>,
    ) -> Result<Vec<Bytes>> {
        self.until_open().await;
        let (statement, mut rows) = (self.own_statement(), vec![Bytes::new(); wanted.len()]);
        rare!("feed: past rows are asked for");
        // This life then knows the times of all its commits up to theirs.
        statement.snapshot().await?;
        let transaction = statement.transaction();
        let read = async |(index, row)| transaction.read_past_row(row).await.map(|it| (index, it));
        let mut reads =
            stream::iter(wanted.iter().enumerate()).map(read).buffer_unordered(ROWS_AT_ONCE);
        while let Some((index, row)) = reads.try_next().await? {
            rows[index] = row;
        }
        transaction.connection().confirm().await.map(|()| rows)
    }
}

impl Transaction {
    async fn read_past_row(&self, &PastRow { tree, ref key, as_of }: &PastRow) -> Result<Bytes> {
        rare!("feed: a past row is read");
        let leaf = self.node().forest().read(tree, key).await?;
        // A birth hides only from statements what a tree had under another name, so it doesn't count here.
        let is_unborn = planted!("feed-rule-9-birth-counts-as-a-gap")
            && self.node().births.is_after(tree, as_of);
        if leaf.pruned() > as_of || is_unborn {
            return Err(Error::SnapshotTooOld);
        }
        let mut reader = Reader::new(self, Viewpoint::others_as_of(as_of));
        Ok(reader.row_in(tree, &leaf, key).await?.ok_or_else(malformed)?.value.into())
    }
}
