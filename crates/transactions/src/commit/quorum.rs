//! Keeps a minority of the members from committing (rule 4).
//!
//! A node can't tell that it has been cut off until it misses an answer. So before a batch of commits is
//! recorded, half of the members must have answered a question that was sent after the batch was taken.
//! This node counts as one of them. The questions go out beside the batch's tick.

use std::cell::RefCell;
use std::pin::pin;
use std::time::Duration;

use baton_host::{planted, rare};
use baton_model::{LifeId, View};
use futures::StreamExt;
use futures::future::{Either, pending, select};
use futures::stream::FuturesUnordered;

use crate::Result;
use crate::database::NodeState;
use crate::peers::{Message, Question};

/// How long the usual members have to answer, before all the others are asked too.
const PATIENCE: Duration = Duration::from_millis(2);

pub struct Quorum<'a> {
    node: &'a NodeState,
    /// Those who answered first the last time.
    usual: RefCell<Vec<LifeId>>,
}

impl<'a> Quorum<'a> {
    pub fn new(node: &'a NodeState) -> Self {
        Self { node, usual: RefCell::default() }
    }

    /// Waits until half of the members of some view have been heard from, after this call.
    pub async fn hear_from_half(&self) -> Result<()> {
        let life = &self.node.life;
        loop {
            let view = life.view();
            let needed = view.members.len().div_ceil(2) - 1;
            if needed == 0 || planted!("rule-4-minority-commits") {
                return Ok(());
            }
            let next_view = pin!(life.wait_for_view(|next| next.number > view.number));
            match select(pin!(self.hear_from(needed, &view)), next_view).await {
                Either::Left(_) => return Ok(()),
                Either::Right((next, _)) => next?,
            };
        }
    }

    /// Never ends if too few can answer.
    async fn hear_from(&self, needed: usize, view: &View) {
        let others = view.lives().filter(|&life| life != self.node.id);
        let (usual, rest): (Vec<_>, Vec<_>) =
            others.partition(|it| self.usual.borrow().contains(it));
        let (is_enough, mut heard) = (usual.len() >= needed, Vec::with_capacity(needed));
        let ask = |life| self.ask(life);
        let mut answers = FuturesUnordered::from_iter(usual.into_iter().map(ask));
        let mut listen = async |answers: &mut FuturesUnordered<_>| {
            while heard.len() < needed {
                heard.extend(answers.next().await?);
            }
            Some(())
        };
        if !is_enough
            || !matches!(baton_host::timeout(PATIENCE, listen(&mut answers)).await, Ok(Some(())))
        {
            rare!("commit-asks-all-members");
            answers.extend(rest.into_iter().map(ask));
            if listen(&mut answers).await.is_none() {
                pending::<()>().await;
            }
        }
        self.usual.replace(heard);
    }

    /// Gives the life back once it has answered, and nothing if it is fenced first.
    async fn ask(&self, life: LifeId) -> Option<LifeId> {
        let number = self.node.unique_number();
        let answer =
            self.node.call(life, number, &Message::Question(number, Question::HasView)).await;
        answer.ok()?.map(|_| life)
    }
}
