//! Applies the stream to the target, so that the target is always a prefix of the source.
//!
//! 1. A batch is whole transactions of the source's, and one transaction on the target.
//! 2. Several are open at once. Each first writes the rows that no earlier open batch has. It writes the rest once its
//!    predecessor has committed, and then moves the [progress row](crate::progress) and commits.
//! 3. Each statement must find exactly its rows, in a table that is defined as it was when the statement was made.
//! 4. After any failure the open batches roll back, and run one at a time, from where the progress row stands. What
//!    the target then refuses is tried change by change, and then in fewer transactions, down to the one at fault.
//! 5. The source is told only what the progress row has.

mod batch;
mod matching;
mod reduce;
mod replay;
mod stream;
mod tables;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use baton_pgoutput::Lsn;
use futures::future::LocalBoxFuture;
use futures::stream::{FuturesOrdered, StreamExt};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::Instant;

use self::batch::{Batch, Change, End};
use self::stream::Stream;
use self::tables::{Footprint, Plan, Tables};
use crate::client::Connection;
use crate::failure::stop;
use crate::progress::{Commit, Progress, overtaken};
use crate::sql::Name;
use crate::table::{Form, Statement};
use crate::{Failure, Follower, Outage, Result, copy};

/// A batch may wait for a value of a unique key that a later one holds, while that waits for its turn. No server
/// can see this deadlock.
const BEGIN: &str = "BEGIN; SET LOCAL lock_timeout = '1s'";
/// After a clash, writes that could free a value of a unique key keep their order for this long.
const WARINESS: Duration = Duration::from_secs(60);

/// How far applying has got.
pub struct Standing {
    /// What the progress row has.
    position: watch::Sender<Lsn>,
    pub transactions: Cell<u64>,
    /// The last of them.
    pub last: Cell<Option<Commit>>,
    /// How many changes of a huge transaction are written, while one is open.
    pub uncommitted: Cell<usize>,
    /// Someone waits for a position, so the source is asked for its own at once.
    is_awaited: Cell<bool>,
    /// Told once the slot is being read, and has no gap.
    pub started: Notify,
}

impl Standing {
    pub fn new(progress: &Progress) -> Self {
        let (transactions, last, uncommitted, is_awaited, started) = Default::default();
        Self {
            position: watch::Sender::new(progress.position),
            transactions,
            last,
            uncommitted,
            is_awaited,
            started,
        }
    }

    pub fn position(&self) -> Lsn {
        *self.position.borrow()
    }

    pub async fn reach(&self, position: Lsn) {
        self.is_awaited.set(true);
        drop(self.position.subscribe().wait_for(|now| *now >= position).await);
    }

    /// The target has committed all that comes before these ends.
    fn pass(&self, ends: &[End]) {
        for end in ends.iter().filter(|end| end.position > self.position()) {
            if let Some(commit) = end.commit() {
                self.transactions.update(|count| count + 1);
                self.last.set(Some(commit));
            }
        }
        let position = ends.last().map(|end| end.position).unwrap_or_default();
        self.position.send_modify(|now| *now = position.max(*now));
    }
}

/// Applies the transactions that committed before the limit. With none, only a failure ends it.
pub async fn apply(
    follower: &Follower,
    progress: &Progress,
    standing: &Standing,
    limit: Option<Lsn>,
) -> Result<()> {
    standing.is_awaited.set(limit.is_some() || standing.is_awaited.get());
    let stream = Stream::open(follower, progress, limit.unwrap_or(Lsn(u64::MAX))).await?;
    let (sender, batches) = mpsc::channel(1);
    let applier = Applier {
        follower,
        progress,
        standing,
        tables: Tables::default(),
        idle: Vec::new(),
        running: FuturesOrdered::new(),
        open: VecDeque::new(),
        footprints: VecDeque::new(),
        predecessor: None,
        wary_until: Instant::now(),
    };
    match futures::try_join!(stream.run(sender, standing), applier.run(batches)) {
        Err(failure) if let Some(table) = failure.stale_table => {
            follower.say(format_args!("{failure}, so the table is copied anew"));
            copy::again(follower, progress, table).await?;
            Err(Failure::passing("a table's new copy is ahead of the stream"))
        }
        ending => ending.map(drop),
    }
}

/// The tables that the slot has changes of, from the target's position to the limit. It applies nothing.
pub async fn unapplied(
    follower: &Follower,
    progress: &Progress,
    limit: Lsn,
) -> Result<BTreeSet<Name>> {
    let (standing, (sender, mut batches)) = (Standing::new(progress), mpsc::channel::<Batch>(1));
    standing.is_awaited.set(true);
    let stream = Stream::open(follower, progress, limit).await?;
    let collect = async {
        let mut names = BTreeSet::new();
        while let Some(batch) = batches.recv().await {
            names.extend(batch.changes.iter().flat_map(Change::tables).map(|it| it.name.clone()));
        }
        Ok(names)
    };
    futures::try_join!(stream.run(sender, &standing), collect).map(|((), names)| names)
}

struct Applier<'a> {
    follower: &'a Follower,
    progress: &'a Progress,
    standing: &'a Standing,
    tables: Tables,
    idle: Vec<Connection>,
    /// One for each open batch, in order. It gives its session back once it has committed.
    running: FuturesOrdered<LocalBoxFuture<'a, Result<Connection>>>,
    open: VecDeque<Batch>,
    footprints: VecDeque<Footprint>,
    /// Hears when the last open batch has committed.
    predecessor: Option<oneshot::Receiver<()>>,
    wary_until: Instant,
}

/// Runs the statements in one exchange, after any that are queued.
async fn write(target: &mut Connection, queued: usize, statements: &[Statement]) -> Result<()> {
    statements.iter().for_each(|it| target.queue(&it.sql, &it.parameters));
    let replies = target.sync().await?;
    for (statement, &found) in statements.iter().zip(replies.counts.iter().skip(queued)) {
        if statement.rows.is_some_and(|rows| rows != found) {
            stop!("{}: the target has {found} such rows", statement.subject);
        }
    }
    let refused = replies.counts.len().checked_sub(queued).and_then(|at| statements.get(at));
    match (replies.refusal, refused) {
        (Some(refusal), Some(statement)) if !refusal.is_passing() => {
            let refusal = refusal.during(&statement.subject);
            Err(statement.owner.iter().fold(refusal, |it, owner| owner.explain(it)))
        }
        (Some(refusal), _) => Err(refusal),
        (None, Some(statement)) => stop!("{}: the target has not answered", statement.subject),
        (None, None) => Ok(()),
    }
}

fn advance(progress: &Progress, from: Lsn, ends: &[End]) -> Statement {
    let to = ends.last().expect("it is no piece").position;
    let sql = progress.advance(from, to, ends.iter().rev().find_map(End::commit));
    Statement { rows: Some(1), ..Statement::plain(sql, "recording the progress") }
}

impl Applier<'_> {
    async fn run(mut self, mut batches: mpsc::Receiver<Batch>) -> Result<()> {
        loop {
            let batch = tokio::select! {
                biased;
                Some(ending) = self.running.next() => {
                    self.close(ending).await?;
                    continue;
                }
                batch = batches.recv(), if self.open.len() < self.follower.options.jobs => batch,
            };
            match batch {
                Some(batch)
                    if !batch.ends.is_empty() && self.tables.are_ordinary(&batch.changes) =>
                {
                    self.start(batch)
                }
                other => {
                    while let Some(ending) = self.running.next().await {
                        self.close(ending).await?;
                    }
                    match other {
                        Some(piece) if piece.ends.is_empty() => {
                            self.apply_huge(piece, &mut batches).await?
                        }
                        Some(batch) => self.apply_alone(&batch).await?,
                        None => return Ok(()),
                    }
                    self.tables.prune();
                }
            }
        }
    }

    fn start(&mut self, batch: Batch) {
        let is_wary = Instant::now() < self.wary_until;
        let Plan { guard, early, mut late, footprint } =
            self.tables.beside(&batch.changes, &self.footprints, is_wary);
        let before = self.open.back().and_then(|it| it.ends.last());
        late.push(advance(
            self.progress,
            before.map_or(self.standing.position(), |end| end.position),
            &batch.ends,
        ));
        let (committed, successor) = oneshot::channel();
        let (predecessor, kept, follower) =
            (self.predecessor.replace(successor), self.idle.pop(), self.follower);
        self.running.push_back(Box::pin(async move {
            let mut target = follower.writer(kept).await?;
            guard.enter(&mut target, BEGIN).await?;
            write(&mut target, 0, &early).await?;
            if let Some(predecessor) = predecessor {
                predecessor.await.map_err(Failure::passing)?;
            }
            write(&mut target, 0, &late).await?;
            target.run("COMMIT").await?;
            let _ = committed.send(());
            Ok(target)
        }));
        self.open.push_back(batch);
        self.footprints.push_back(footprint);
    }

    /// The first open batch has ended.
    async fn close(&mut self, ending: Result<Connection>) -> Result<()> {
        let failure = match ending {
            Ok(target) => {
                self.idle.push(target);
                self.footprints.pop_front();
                self.standing.pass(&self.open.pop_front().expect("it was open").ends);
                return Ok(());
            }
            Err(failure) => failure,
        };
        // Closing their sessions rolls the others back.
        (self.running, self.predecessor) = (FuturesOrdered::new(), None);
        self.footprints.clear();
        if failure.is_passing() && !failure.is_conflict() {
            self.idle.clear();
            self.follower.say(format_args!("{failure}; trying again"));
        } else {
            self.wary_until = Instant::now() + WARINESS;
        }
        while let Some(batch) = self.open.pop_front() {
            self.apply_alone(&batch).await?;
        }
        Ok(())
    }

    /// Begins a transaction, and finds where the target stands.
    async fn begin(&mut self) -> Result<(Connection, Lsn)> {
        let mut target = self.follower.writer(self.idle.pop()).await?;
        target.run("BEGIN").await?;
        let position = self.progress.lock(&mut target).await?;
        Ok((target, position))
    }

    async fn write_in_order(&mut self, target: &mut Connection, changes: &[Change]) -> Result<()> {
        self.tables.learn(self.follower, target, changes).await?;
        target.queue("SAVEPOINT reduced", &[]);
        match write(target, 1, &self.tables.in_order(changes, Form::Sets)).await {
            // The target may also lack the memory or the time for so many large values at once.
            Err(failure) if !failure.is_passing() || failure.has_code(&["53000", "53200"]) => {
                target.run("ROLLBACK TO reduced").await?;
                for part in changes.chunks(1000) {
                    write(target, 0, &self.tables.in_order(part, Form::Singly)).await?;
                }
            }
            ending => ending?,
        }
        self.tables.note_truncations(target, changes).await?;
        target.run("RELEASE reduced").await.map(drop)
    }

    async fn commit(&mut self, mut target: Connection, from: Lsn, ends: &[End]) -> Result<()> {
        write(&mut target, 0, &[advance(self.progress, from, ends)]).await?;
        target.run("COMMIT").await?;
        self.idle.push(target);
        self.standing.pass(ends);
        Ok(())
    }

    /// Applies whatever of the batch the target lacks.
    async fn apply_alone(&mut self, Batch { changes, ends, .. }: &Batch) -> Result<()> {
        let (mut outage, mut most) = (Outage::default(), ends.len());
        while ends.last().is_some_and(|end| end.position > self.standing.position()) {
            let attempt = async {
                let (mut target, position) = self.begin().await?;
                let (done, left) =
                    ends.split_at(ends.partition_point(|end| end.position <= position));
                self.standing.pass(done);
                // A later batch may have committed too, unknown to us.
                if left.is_empty() {
                    return target.run("ROLLBACK").await.map(|_| self.idle.push(target));
                }
                if position != self.standing.position() {
                    return Err(overtaken());
                }
                let taken = &left[..most.min(left.len())];
                let range =
                    done.last().map_or(0, |end| end.changes)..taken[taken.len() - 1].changes;
                self.write_in_order(&mut target, &changes[range]).await?;
                self.commit(target, position, taken).await
            };
            let Err(failure) = attempt.await else { continue };
            self.tables.forget();
            if failure.is_passing() {
                self.idle.clear();
                outage.wait_out(self.follower, failure).await?;
            } else if most > 1 {
                most /= 2;
            } else {
                return Err(self.stopped_by(failure));
            }
        }
        Ok(())
    }

    /// Its pieces aren't kept, so the stream starts again after a failure.
    async fn apply_huge(
        &mut self,
        mut piece: Batch,
        batches: &mut mpsc::Receiver<Batch>,
    ) -> Result<()> {
        let (mut target, _) = self.begin().await?;
        loop {
            self.write_in_order(&mut target, &piece.changes)
                .await
                .map_err(|it| self.stopped_by(it))?;
            self.standing.uncommitted.update(|count| count + piece.changes.len());
            if !piece.ends.is_empty() {
                self.standing.uncommitted.take();
                return self.commit(target, self.standing.position(), &piece.ends).await;
            }
            piece = batches.recv().await.expect("the stream ends only between transactions");
        }
    }

    fn stopped_by(&self, failure: Failure) -> Failure {
        let is_overtaken = failure.to_string() == overtaken().to_string();
        if failure.is_passing() || failure.stale_table.is_some() || is_overtaken {
            return failure;
        }
        let position = self.standing.position();
        Failure::lasting(format!(
            "{failure}. The target has every transaction before that one, up to {position}. Mend it, and run this command again"
        ))
    }
}
