//! The check of the trees and the indexes, which one node leads and all members share.
//!
//! The leader divides the work into pieces: ranges of blocks first, and then ranges of each table's
//! keys. It hands them out over the members' peer ports. A piece that another node fails to finish,
//! for whatever reason, goes back on the queue, so only the leader's own failure ends the check.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_model::Member;
use baton_sql::{SqlError, TablePiece, Tally};
use baton_tree::{CheckPiece, CheckedBlocks};
use futures::future::{Either, join_all, select};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::node::State;
use crate::operator::{Question, Unfinished, ask};

/// An answer lists at most this many problems.
const MOST_PROBLEMS: usize = 1000;
/// How many pieces each node works on at a time, for each of the leader's workers and at least. A piece
/// mostly waits for its reads.
const PIECES_PER_WORKER: usize = 2;
const LEAST_PIECES: usize = 4;
/// A busy node gives the check one part in this many of its clients' workers.
const BUSY_SHARE: usize = 4;
/// How long a node counts as busy after a commit has been noticed.
const STAYS_BUSY: Duration = Duration::from_millis(250);
/// How often the leader looks whether a node that owes it a piece has been evicted.
const EVICTION_POLL: Duration = Duration::from_millis(100);

/// The result of a check of the trees, the free space and the indexes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Findings {
    pub tree_blocks: u64,
    pub free_blocks: u64,
    pub entries: u64,
    /// Empty if all is sound.
    pub problems: Vec<String>,
}

/// How far a check has got with one of its tasks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Progress {
    /// Such as "the trees" or "table ledger".
    pub subject: String,
    pub percent: u8,
}

/// A part of the check that any node can do.
pub(crate) trait Piece: Clone + Send + 'static {
    type Done: Serialize + DeserializeOwned + Send;
    type Error: Send;

    fn question(self) -> Question;
    async fn run(self, state: Arc<State>) -> Result<Self::Done, Self::Error>;
}

impl Piece for CheckPiece {
    type Done = CheckedBlocks;
    type Error = Unfinished;

    fn question(self) -> Question {
        Question::CheckBlocks(self)
    }

    async fn run(self, state: Arc<State>) -> Result<CheckedBlocks, Unfinished> {
        state.serving()?.database.forest().check_piece(self).await.map_err(in_trees)
    }
}

impl Piece for TablePiece {
    type Done = Tally;
    type Error = SqlError;

    fn question(self) -> Question {
        Question::TallyRows(self)
    }

    async fn run(self, state: Arc<State>) -> Result<Tally, SqlError> {
        self.tally(&state.engine).await
    }
}

fn in_trees(error: impl ToString) -> Unfinished {
    Unfinished::Trees(error.to_string())
}

/// Does a piece on this node, on each of its clients' workers in turn. While clients are committing
/// here, pieces go one at a time and take at most a quarter of those workers' time.
pub(crate) async fn run_here<P: Piece>(state: &Arc<State>, piece: P) -> Result<P::Done, P::Error> {
    let (workers, pacing) = (baton_host::workers_for_clients(), &state.check_pacing);
    let mut alone = Some(pacing.alone.lock().await);
    let turns = alone.as_deref_mut().expect("it was just locked");
    let (commits, started) = (state.engine.statistics().commits, baton_host::now());
    if std::mem::replace(&mut turns.commits, commits) != commits {
        turns.busy_until = Some(started + STAYS_BUSY);
    }
    turns.pieces += 1;
    let worker = workers.start + turns.pieces % workers.len();
    if turns.busy_until.is_none_or(|until| until <= started) {
        alone = None;
    }

    let ((sender, done), own) = (oneshot::channel(), state.clone());
    baton_host::spawn_on(worker, move || async move {
        let _abandoned = sender.send(piece.run(own).await);
    });
    // The sender is dropped only when the process is ending.
    let Ok(done) = done.await else { return std::future::pending().await };
    if alone.is_some() && workers.len() < BUSY_SHARE {
        let rest = (BUSY_SHARE - workers.len()) as f64 / workers.len() as f64;
        baton_host::sleep(started.elapsed().mul_f64(rest)).await;
    }
    done
}

/// Keeps a check from crowding out a node's clients.
#[derive(Default)]
pub(crate) struct Pacing {
    /// A piece on a busy node holds it until it has ended and rested.
    alone: tokio::sync::Mutex<Turns>,
}

#[derive(Default)]
struct Turns {
    pieces: usize,
    /// The node's count of commits when the last piece began.
    commits: u64,
    busy_until: Option<baton_host::Instant>,
}

/// `None` if the node fails, or is evicted first.
async fn run_there<P: Piece>(state: &State, member: &Member, piece: P) -> Option<P::Done> {
    let storage = state.membership().storage();
    let asked = ask::<Option<P::Done>>(storage, &member.peer, &state.secret, piece.question());
    let evicted = async {
        while state.view().has(member.life) {
            baton_host::sleep(EVICTION_POLL).await;
        }
    };
    match select(pin!(asked), pin!(evicted)).await {
        Either::Left((answer, _)) => answer.ok().flatten(),
        Either::Right(_) => None,
    }
}

struct Leader<'a> {
    state: &'a Arc<State>,
    tell: &'a dyn Fn(Progress),
}

impl Leader<'_> {
    /// Has the members do the pieces, and gives `each` their results in any order, until it breaks.
    async fn share<P: Piece>(
        &self,
        subject: &str,
        pieces: Vec<P>,
        each: impl FnMut(P::Done) -> ControlFlow<()>,
    ) -> Result<(), P::Error> {
        let (all, finished, each) = (pieces.len(), Cell::new(0), RefCell::new(each));
        let (queue, outcome) = (RefCell::new(VecDeque::from(pieces)), RefCell::new(None));
        let next = || queue.borrow_mut().pop_front().filter(|_| outcome.borrow().is_none());
        let stop = |result| _ = outcome.borrow_mut().get_or_insert(result);
        let work = async |member: Option<&Member>| {
            while let Some(piece) = next() {
                let done = match member {
                    None => match run_here(self.state, piece).await {
                        Ok(done) => done,
                        Err(error) => return stop(Err(error)),
                    },
                    Some(member) => match run_there(self.state, member, piece.clone()).await {
                        Some(done) => done,
                        None => return queue.borrow_mut().push_front(piece),
                    },
                };
                if each.borrow_mut()(done).is_break() {
                    return stop(Ok(()));
                }
                let before = finished.replace(finished.get() + 1);
                let percent = finished.get() * 100 / all;
                if percent > before * 100 / all {
                    (self.tell)(Progress { subject: subject.into(), percent: percent as u8 });
                }
            }
        };
        // The leader takes the first pieces of each round, and so those that have come back.
        while !queue.borrow().is_empty() && outcome.borrow().is_none() {
            let (view, own) = (self.state.view(), self.state.current().map(|it| it.life.id()));
            let others = view.members.iter().filter(|member| Some(member.life) != own);
            let nodes = [None].into_iter().chain(others.map(Some));
            let each = LEAST_PIECES.max(PIECES_PER_WORKER * baton_host::workers());
            join_all(nodes.flat_map(|node| std::iter::repeat_n(node, each)).map(&work)).await;
        }
        outcome.take().unwrap_or(Ok(()))
    }
}

/// Checks the whole database, with the help of the other members.
pub(crate) async fn lead(
    state: &Arc<State>,
    tell: &dyn Fn(Progress),
) -> Result<Findings, Unfinished> {
    let (parts, leader) = (state.serving()?, Leader { state, tell });
    let mut check = parts.database.forest().begin_check().await.map_err(in_trees)?;
    let mut subject = "the trees";
    while let Some(pieces) = check.next_round() {
        leader.share(subject, pieces, |blocks| check.add(blocks)).await?;
        subject = "the trees' remaining links";
    }
    let trees = check.finish().await.map_err(in_trees)?;
    let mut problems: Vec<_> = trees.problems.iter().map(ToString::to_string).collect();

    let tally = async |table: &str, pieces: Vec<TablePiece>| {
        let mut sum = Tally::default();
        let add = |tally| {
            sum.add(&tally);
            ControlFlow::Continue(())
        };
        leader.share(&format!("table {table}"), pieces, add).await?;
        Ok(sum)
    };
    let of_indexes = baton_sql::check_indexes_by(&state.engine, tally).await;
    problems.extend(of_indexes.map_err(|error| Unfinished::Indexes(error.to_string()))?);
    if parts.life.is_ended() {
        return Err(Unfinished::Evicted);
    }
    problems.truncate(MOST_PROBLEMS);
    let (tree_blocks, free_blocks) = (trees.leaves + trees.inner_blocks, trees.free_blocks);
    Ok(Findings { tree_blocks, free_blocks, entries: trees.entries, problems })
}
