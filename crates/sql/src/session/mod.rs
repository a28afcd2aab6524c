//! One client's conversation: its requests in order, and what a failure does to them.
//!
//! A [`Conversation`] only takes each request to the part that serves it:
//!
//! - A `batch` is an exchange as it was first read, or a query `string`. It is routed and fetched for (`prefetch`), and
//!   then sent to another node (`errand`) or run here (`driver`, `serving`), which may end in its `departure`.
//! - The [`Runner`] runs statements, and has the transaction.
//! - The [`Link`] has the connection, and `replies` decides what the client may hear on it.
//! - The [`SessionState`](crate::environment::SessionState) has what outlasts transactions.
//! - `proxied` lets a session behind a proxy outlast its node.

mod admission;
mod ahead;
mod batch;
mod copying;
mod departure;
mod driver;
mod errand;
mod extended;
mod guest;
mod hindrance;
mod link;
mod listening;
mod output;
mod parameters;
mod parting;
mod planning;
mod prefetch;
mod proxied;
mod replication;
mod replies;
mod resets;
mod serving;
mod startup;
mod string;
mod tail;

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use baton_host::Instant;
use baton_model::waits::Cause;
use baton_syntax::{Control, Statement};
use baton_values::{ErrorCause, SqlError, SqlState, check_utf8, sql_error};
use futures::FutureExt;

pub(crate) use guest::receive_errands;
pub(crate) use link::Link;
use link::await_client;
use output::Sink;
pub(crate) use output::write_value;
use parting::{check_signal, leaving};
pub(crate) use proxied::lost;
use proxied::{Forerunner, Notes, Sequel, Stage, Work};
pub use proxied::{Identity, Refusal, Reminders, Resumption, kept_text};
pub use replication::is_for_replication;
use replies::Verdict;
pub use resets::is_reset_text;
use resets::{LONGEST_RESET, only_resets, purpose_of};

use crate::environment::Environment;
use crate::runner::{Call, Caller, Outcome, Purpose, Ran, Runner, Stop, terminated};
use crate::{CancelKey, Client, Reply, Request, TransactionStatus};

/// A busy worker sends the replies of a pass over its sessions one after another, while the kernel's code
/// for that is in the processor's cache (journal/processor-time.md).
const REPLY_SLACK: std::time::Duration = std::time::Duration::from_micros(20);

/// A client that has logged in. Give it its connection with [`Session::serve`].
pub struct Session {
    env: Rc<Environment>,
    notes: Option<Box<Notes>>,
    forerunner: Option<Box<Forerunner>>,
}

struct Conversation<'c> {
    runner: &'c Runner,
    link: Link<'c>,
    /// When the client was last given the answer to a stored commit.
    answered_at: Instant,
    /// Its transaction's, among those under way behind a full link.
    place: Option<crate::Place>,
    /// Counts the transactions that could have taken a detour.
    routed: Cell<u32>,
}

impl Session {
    pub fn key(&self) -> CancelKey {
        self.env.local.handle.key
    }

    /// The number under which it holds locks.
    pub fn number(&self) -> u64 {
        self.env.connection.handle().connection()
    }

    /// Converses until the client leaves or must be sent away. The caller then closes the
    /// connection.
    pub async fn serve(self, client: &mut dyn Client) {
        // Sessions that began together must not all take their turns at once, and then leave a long gap.
        let routed = Cell::new(self.number() as u32);
        let runner = &Runner::new(self.env);
        let link = Link::new(runner, client, self.notes);
        let mut conversation =
            Conversation { runner, link, answered_at: baton_host::now(), place: None, routed };
        let stop = {
            let conversing = pin!(conversation.converse(self.forerunner));
            match runner.env.local.run(pin!(runner.env.supervise(conversing))).await {
                Ok(Err(stop)) => stop,
                Err(bug) => Stop::Fatal(sql_error!(INTERNAL_ERROR, "internal error: {bug}")),
            }
        };
        conversation.end(stop).await;
    }
}

impl Conversation<'_> {
    async fn converse(
        &mut self,
        forerunner: Option<Box<Forerunner>>,
    ) -> Outcome<std::convert::Infallible> {
        let local = &self.runner.env.local;
        if let Some(forerunner) = forerunner {
            Box::pin(self.take_over(forerunner)).await?;
        } else {
            if self.link.notes.is_some() {
                Box::pin(self.sit_down()).await;
            }
            self.link.reply(Reply::BackendKey(local.handle.key));
            self.link.send_notices();
            self.ready().await?;
        }
        loop {
            self.serve_batch().await?;
        }
    }

    /// Serves a request that neither binds nor runs a statement.
    async fn handle(&mut self, request: &Request) -> Outcome {
        match request {
            Request::Parse { statement, sql, param_types } => {
                let sql = self.read_text(sql)?;
                self.parse(statement, sql, param_types).await?;
            }
            Request::DescribeStatement(name) => {
                self.wake(name).await?;
                self.describe_statement(name).await?;
            }
            Request::CloseStatement(name) => {
                self.runner.env.session.statements.close(&mut self.link, name);
                self.link.reply(Reply::CloseComplete);
            }
            Request::ClosePortal(name) => self.close_portal(name),
            Request::Flush => self.link.flush().await?,
            // What is left of a COPY that has failed.
            Request::CopyData(_) | Request::CopyDone | Request::CopyFail(_) | Request::CopyLost => {
            }
            Request::Forgotten { .. } => return Err(Stop::Fatal(lost())),
            Request::Invalid(error) | Request::InvalidQuery(error) => {
                // A proxy's gap would ask the client to retry an exchange that has committed.
                if error.is_trouble_of_cluster() && self.link.replies.owes_answer() {
                    return Err(Stop::Close);
                }
                self.link.replies.note_work();
                return Err(error.clone().into());
            }
            Request::Bind(_)
            | Request::DescribePortal(_)
            | Request::Execute { .. }
            | Request::Sync
            | Request::Query(_) => {
                unreachable!("its step serves it")
            }
        }
        Ok(())
    }

    /// Parsing a text may fail before its purpose is known.
    fn read_text<'t>(&mut self, sql: &'t [u8]) -> Outcome<&'t str> {
        self.link.replies.note_purpose(Purpose::Work, sql.len() > LONGEST_RESET);
        Ok(check_utf8(sql)?)
    }

    /// `then` is the stage that the statement's tag brings the exchange to, if it ends its request.
    fn run(
        &mut self,
        statement: &Statement,
        call: Call<'_>,
        then: Option<Stage>,
    ) -> impl Future<Output = Outcome<Ran>> {
        if let Some(notes) = &mut self.link.notes {
            (notes.sequel, notes.has_only_begun) = match *statement {
                Statement::Control(Control::Commit { chain }) => {
                    let sequel =
                        |stage| Sequel { tag: Some("COMMIT".into()), stage, chains: chain };
                    (then.map(sequel), chain)
                }
                Statement::Control(Control::Rollback { chain }) => {
                    notes.carried.untold_loss = None;
                    (None, chain)
                }
                Statement::Control(Control::RollbackTo(_))
                    if self.runner.block.spares(statement) =>
                {
                    let modes = self.runner.block.modes_after_rollback();
                    notes.carried.untold_loss = Some(Work::Block { has_failed: false, modes });
                    (None, false)
                }
                Statement::Control(Control::Begin { .. }) => {
                    (None, !self.runner.block.has_run_statement())
                }
                _ => (None, false),
            };
        }
        self.link.replies.note_run();
        self.note_purpose(Some(statement));
        self.runner.run(&mut self.link, statement, call)
    }

    /// Call this before anything is done for a statement.
    fn note_purpose(&mut self, statement: Option<&Statement>) {
        let purpose = statement.map_or(Purpose::Work, purpose_of);
        self.link.replies.note_purpose(purpose, !statement.is_none_or(only_resets));
    }

    /// Ends a simple query, or what a `Sync` ends.
    async fn end_exchange(&mut self) -> Outcome {
        if self.runner.block.status() == TransactionStatus::Idle {
            self.link.foresee(|| Some(Sequel { tag: None, stage: Stage::Ending, chains: false }));
            self.link.commit_implicit().await?;
        }
        Ok(self.link.confirm_exchange().await?)
    }

    async fn ready(&mut self) -> Outcome {
        let Runner { env, block } = self.runner;
        if let Some(listener) = self.idle_listener() {
            Box::pin(self.catch_up(listener)).await?;
        }
        if let Some(notes) = &mut self.link.notes {
            notes.affinity.observe(env, block.is_idle());
        }
        if block.is_idle() {
            env.local.engine.waits.enter(&env.local.stopwatch, false);
            self.place = None;
        }
        let shown = match &self.link.notes {
            Some(notes) if notes.carried.untold_loss.is_some() => TransactionStatus::InTransaction,
            _ => block.status(),
        };
        let shown = self.link.replies.end_exchange(shown);
        self.link.serving = None;
        self.link.leave_exchange();
        if self.link.replies.is_behind_commit() {
            self.answered_at = baton_host::now();
        }
        env.connection.end_exchange();
        env.connection.forget_cancel();
        // Those of deferred triggers come after the last tag.
        self.link.send_notices();
        self.link.report_settings();
        self.link.reply(Reply::ReadyForQuery(shown));
        self.runner.show_pause();
        if self.link.requests.is_empty() {
            self.link.client.expect_flush(true);
            baton_host::lull(baton_host::now() + REPLY_SLACK).await;
            self.link.client.expect_flush(false);
        }
        self.link.flush().await
    }

    /// An exchange that fails in a reset is no pool's if work was to follow.
    async fn fail_midway(&mut self, error: SqlError) -> Outcome {
        if error.is_trouble_of_cluster()
            && self.link.replies.is_reset_so_far(self.runner.block.status())
        {
            self.runner.env.check_eviction(&error)?;
            check_signal(&self.runner.env)?;
            self.look_ahead_to(u64::MAX).await;
            if self.has_work_ahead() {
                self.link.replies.note_work();
            }
        }
        self.fail(error).await
    }

    /// Rolls back what the error spoils, and reports it.
    async fn fail(&mut self, mut error: SqlError) -> Outcome {
        let Runner { env, block } = self.runner;
        env.audit_failure(&error);
        env.check_eviction(&error)?;
        check_signal(env)?;
        let is_before_data = self.link.serving.take() == Some(Stage::BeforeData);
        let untold = self.link.notes.as_mut().and_then(|it| it.carried.untold_loss.take());
        if untold.is_some() {
            self.link.replies.note_work();
            error = block.lost().unwrap_or(error);
        }
        // The rows that a failed statement had kept for later would stay until the next one.
        self.link.sink = Sink::simple();
        // An error is data too: that a key is taken, or that a table is missing.
        let confirmed = match block.abort_statement().await {
            Ok(()) => self.link.confirm().await,
            stopped => stopped.inspect_err(|_| self.link.take_back_unconfirmed()),
        };
        if let Err(unconfirmed) = confirmed {
            error = unconfirmed;
            block.fail();
        }
        env.check_eviction(&error)?;
        if is_before_data {
            self.wait_for_data().await?;
        }
        check_signal(env)?;
        // A fault's error asks for a retry, and a client would repeat the commit before it too.
        if error.cause() == ErrorCause::Fault && self.link.replies.owes_answer() {
            return Err(Stop::Close);
        }
        match self.link.replies.fail(error.is_trouble_of_cluster(), block.status()) {
            Verdict::Report(purpose) => {
                block.note_error(purpose, &error);
                self.link.send_notices();
                self.link.reply(Reply::Error(&error));
                Ok(())
            }
            Verdict::End => {
                let fatal = terminated("a failure has left its advisory locks in doubt");
                Err(Stop::Fatal(fatal.with_detail(error.message.clone())))
            }
            Verdict::Close => Err(Stop::Close),
        }
    }

    /// Fails if the session may not last until its next request.
    fn has_request(&mut self) -> Outcome<bool> {
        // A stored commit gets the rest of its answer, even if the session has been told to end.
        if self.link.replies.owes_answer()
            && matches!(self.link.requests.front(), Some(Request::Sync))
        {
            return Ok(true);
        }
        check_signal(&self.runner.env)?;
        self.waiting_listener().map_or(Ok(()), |it| it.check())?;
        if self.must_move() { Err(Stop::Evicted) } else { Ok(!self.link.requests.is_empty()) }
    }

    /// Waits for the client, as long as the session may last.
    async fn wait_for_request(&mut self) -> Outcome {
        let runner @ Runner { env, block } = self.runner;
        let listener = self.waiting_listener();
        runner.forget_last_read();
        if env.shows_transaction() && !block.is_open() {
            self.runner.show_pause();
        }
        block.follow_timeout();
        let (limit, state, what) = {
            let settings = &env.session.settings.borrow().current;
            match block.status() {
                TransactionStatus::Idle => {
                    (settings.idle_timeout, SqlState::IDLE_SESSION_TIMEOUT, "idle-session")
                }
                _ => (
                    settings.idle_in_transaction_timeout,
                    SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                    "idle-in-transaction",
                ),
            }
        };
        // Within an exchange PostgreSQL has no such limit. Ours stays while others may have to wait.
        let limit = limit.filter(|_| self.link.replies.is_ready() || block.may_block_others());
        let spent = || self.link.notes.as_ref().map(|it| it.carried.idle_time).unwrap_or_default();
        let limit = limit.map(|limit| limit.saturating_sub(spent()));
        let (mut timer, mut parting) = (limit.map(baton_host::sleep), None);
        loop {
            let period = self.period_of_idle_notes();
            let (since, mut report) =
                (period.map(|_| baton_host::now()), period.map(baton_host::sleep));
            let has_request = poll_fn(|cx| {
                env.local.handle.waker.register(cx.waker());
                check_signal(env)?;
                // What arrives may be a recall.
                let has_arrived = !self.must_move() && self.link.poll_receive(cx)?.is_ready();
                if self.must_move() {
                    return Poll::Ready(Err(Stop::Evicted));
                } else if has_arrived {
                    return Poll::Ready(Ok(true));
                }
                let wait = || baton_host::sleep_until(self.end_of_silence());
                if self.is_dismissed() && parting.get_or_insert_with(wait).poll_unpin(cx).is_ready()
                {
                    return Poll::Ready(Err(Stop::Fatal(leaving())));
                }
                match timer.as_mut().map(|timer| timer.poll_unpin(cx)) {
                    Some(Poll::Ready(())) => {
                        let message = format!("terminating connection due to {what} timeout");
                        Poll::Ready(Err(Stop::Fatal(SqlError::new(state, message))))
                    }
                    _ if self.has_notifications(cx.waker())?
                        || report.as_mut().is_some_and(|it| it.poll_unpin(cx).is_ready()) =>
                    {
                        Poll::Ready(Ok(false))
                    }
                    _ => Poll::Pending,
                }
            });
            if Cause::Client.during(await_client(runner, has_request)).await? {
                break;
            }
            if let Some((notes, since)) = self.link.notes.as_mut().zip(since) {
                notes.carried.idle_time += since.elapsed();
            }
            listener.inspect(|it| self.pass_notifications(it));
            Box::pin(self.link.flush()).await?;
            baton_query::end_long_turn().await;
        }
        // A cancel that came while the client had all its replies was too late for its target.
        if self.link.buffered() == 0 {
            env.connection.forget_cancel();
            check_signal(env)?;
        }
        if block.is_idle() {
            self.pass_turnstile().await?;
        }
        Ok(())
    }
}
