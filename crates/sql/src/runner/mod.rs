//! Runs statements, whoever asks: a client, another node that has forwarded a transaction, or a routine.
//!
//! A [`Runner`] knows transactions, savepoints, cursors and plans, and nothing of the protocol. Its
//! [`Caller`] takes the rows, decides when they may leave the node, and says when an implicit
//! transaction commits.
//!
//! Every method takes `&self`, and none keeps a borrow of the runner's state while it waits or while
//! a query runs. So a caller can use the runner from within a call, as it does to undo a statement
//! whose replies it has taken back, and so can a statement that is itself running.

mod account;
mod command;
mod cursor;
mod execute;
mod fetch;
mod habit;
mod loss;
mod names;
mod nested;
mod pause;
mod plan;
mod portals;
mod prepared;
mod reading;
mod savepoint;
mod statements;
mod steps;
mod transaction;

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use baton_catalog::OrSqlError;
use baton_query::Column;
use baton_syntax::Copy;
use baton_transactions::Error;
use baton_values::{ErrorCause, Result, SqlError, Value, sql_error};

pub(crate) use account::Stint;
use cursor::Cursor;
pub(crate) use execute::{Call, Ran};
pub(crate) use habit::Habit;
pub(crate) use loss::Purpose;
pub(crate) use plan::{Plan, PlanCache, Source, SourcesInUse, digest};
pub(crate) use portals::{MAX_KEPT_BYTES, Portal, Progress, cannot_be_run, too_much_kept};
pub(crate) use prepared::{Prepared, needs_catalog};
pub(crate) use savepoint::Savepoint;
pub(crate) use statements::{Kept, PreparedStatements};
use transaction::Block;
pub(crate) use transaction::in_failed_block;

use crate::environment::Environment;
use crate::{Disconnected, Format};

/// How much longer a round trip or an undo is awaited after a cancel or the statement's timeout.
/// While storage is well, that lets the error stand in its own place, behind the replies that came
/// before it.
const GRACE: Duration = Duration::from_millis(250);

pub(crate) struct Runner {
    pub env: Rc<Environment>,
    pub block: Block,
}

/// Whoever has asked for a statement, and gets its results.
pub(crate) trait Caller {
    /// What the caller is given from now on shows data (rules 17 and 18).
    fn expect_data(&mut self);

    /// Makes all that the caller has been given final, usually by [`Runner::confirm`]. The runner
    /// asks for this before a step that it could not undo.
    async fn confirm(&mut self) -> Result<()>;

    /// The running query has a plan that holds, and has done nothing yet. An error keeps it from running.
    fn admit_plan(&mut self, _: &Plan) -> Result<()> {
        Ok(())
    }

    /// The running statement has changed something that no rollback restores. A caller that takes
    /// back the statement's replies must pass this to [`Runner::undo`].
    fn note_undo(&mut self, name: &[u8], undo: Undo);

    /// The running statement will commit the open transaction next, and then has only this tag to give.
    async fn prepare_last_commit(&mut self, _tag: &str) -> Outcome {
        Ok(())
    }

    /// The open transaction is about to be stored, and has done all else.
    async fn prepare_commit(&mut self) -> Outcome {
        Ok(())
    }

    fn note_commit(&mut self, commit: Commit);

    /// How many more rows it takes for now, or `None` if it takes them all.
    fn rows_wanted(&self) -> Option<u64>;

    /// The running statement must not stop early, so the caller takes all of its rows now.
    fn take_all_rows(&mut self) {}

    /// Rows follow. Those of a cursor come with the `format` that it was declared with.
    fn begin_rows(&mut self, columns: &[Column], format: Option<Format>);

    async fn send_row(&mut self, columns: &[Column], row: &[Value]) -> Result<()>;

    /// Lets go of the rows so far, if they are many.
    async fn flush_if_full(&mut self) -> Outcome;

    /// Exchanges the data of a `COPY` whose statement has started, and counts its rows.
    async fn copy(&mut self, copy: &Copy) -> Outcome<u64>;
}

/// What has become of a commit that did not abort.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Commit {
    /// The transaction wrote nothing, and what it read is confirmed.
    ReadOnly,
    Stored,
    /// It may be stored or not.
    Unknown,
    /// The statement commits in steps of its own, any of which may be stored from now on.
    InSteps,
}

/// What a name stood for, among the things that outlast a rollback.
pub(crate) enum Undo {
    Statement(Option<Kept>),
    Cursor(Box<Cursor>),
    CursorPosition(i64),
    /// A portal, or a cursor that is not held, has been read from and can't go back.
    Read,
}

/// Why a request stopped short.
pub(crate) enum Stop {
    Error(SqlError),
    /// The session ends with this error.
    Fatal(SqlError),
    /// The session ends without a word.
    Close,
    /// The node's life has ended, and the session ends with it. One behind a proxy goes on elsewhere,
    /// and stops so whenever this node can't serve it.
    Evicted,
}

pub(crate) type Outcome<T = ()> = Result<T, Stop>;

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Self {
        Stop::Error(error)
    }
}

impl From<Disconnected> for Stop {
    fn from(_: Disconnected) -> Self {
        Stop::Close
    }
}

pub(crate) fn terminated(why: &str) -> SqlError {
    sql_error!(ADMIN_SHUTDOWN, "terminating connection because {why}")
}

impl Runner {
    pub fn new(env: Rc<Environment>) -> Rc<Self> {
        let runner = Rc::new(Self { block: Block::new(env.clone()), env });
        runner.env.frames.runner.replace(Rc::downgrade(&runner));
        runner
    }

    /// Waits until storage has vouched for all that the session has read (rules 17 and 18).
    pub async fn confirm(&self) -> Result<()> {
        if baton_host::planted!("rule-17-reply-unconfirmed") {
            return Ok(());
        }
        self.env.with_grace(self.env.connection.confirm()).await.flatten().or_sql()
    }

    /// The same for replies that are all [`Ran::Bare`].
    pub async fn confirm_bare_tags(&self) -> Result<()> {
        self.env.with_grace(self.env.connection.confirm_bare_tags()).await.flatten().or_sql()
    }

    pub fn undo(&self, name: Box<[u8]>, undo: Undo) {
        let portals = &self.block.portals;
        match undo {
            Undo::Statement(before) => self.env.session.statements.put(&name, before),
            Undo::Cursor(cursor) => portals.put_cursor(name, *cursor),
            Undo::CursorPosition(position) => portals.return_cursor_to(&name, position),
            Undo::Read => {
                portals.remove_portal(&name);
                portals.take_cursor(&name);
            }
        }
    }
}

impl Environment {
    pub fn require_life(&self) -> Outcome {
        if self.service.life.is_ended() && !baton_host::planted!("rule-5-session-stays") {
            return Err(Stop::Evicted);
        }
        Ok(())
    }

    /// Storage can refuse a life a moment before the life knows that it has ended.
    pub fn check_eviction(&self, error: &SqlError) -> Outcome {
        if error.cause() == ErrorCause::Eviction && !baton_host::planted!("rule-5-session-stays") {
            return Err(Stop::Evicted);
        }
        self.require_life()
    }

    /// That a statement was stopped shows no data, so the client can be told while storage is silent.
    async fn with_grace<T>(&self, wait: impl Future<Output = T>) -> Result<T, Error> {
        let mut wait = pin!(wait);
        match self.connection.interruptible(wait.as_mut()).await {
            Err(stopped) => baton_host::timeout(GRACE, wait).await.or(Err(stopped)),
            done => done,
        }
    }
}
