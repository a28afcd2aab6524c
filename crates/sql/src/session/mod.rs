//! One client's conversation: its requests in order, and what a failure does to them.

mod command;
mod cursor;
mod errand;
mod execute;
mod guest;
mod names;
mod output;
mod parameters;
mod parting;
mod plan;
mod portal;
mod prefetch;
mod resets;
mod startup;
mod transaction;
mod unconfirmed;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use baton_catalog::OrSqlError;
use baton_host::Keepalive;
use baton_model::HashMap;
use baton_model::waits::Cause;
use baton_transactions::Transaction;
use baton_values::{SqlError, SqlState, check_utf8, sql_error};
use futures::FutureExt;
use futures::future::{Either, OptionFuture, select};

use cursor::Cursor;
pub(crate) use guest::receive_errands;
use names::ByName;
use output::FLUSH_BYTES;
pub(crate) use output::write_value;
use parting::{Exchange, LastCommit, PARTING_SILENCE, leaving, terminated};
pub(crate) use plan::{Plan, PlanCache};
use portal::{Portal, Prepared};
use transaction::Block;
use unconfirmed::{Mark, Unconfirmed, Undo};

use crate::engine::{Phase, Signal};
use crate::environment::{Environment, SessionState, wall_clock};
use crate::settings::Values;
use crate::{Client, Disconnected, Reply, Request, TransactionStatus};

/// A client that has logged in. Give it its connection with [`Session::serve`].
pub struct Session(Rc<Environment>);

/// Why a request stopped short.
pub(crate) enum Stop {
    Error(SqlError),
    /// The session ends with this error.
    Fatal(SqlError),
    /// The session ends without a word.
    Close,
    /// The node's life has ended, and the session ends with it.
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

pub(crate) struct Conversation<'c> {
    client: &'c mut dyn Client,
    requests: VecDeque<Request>,
    /// How many of `requests` have had their blocks fetched.
    prefetched: usize,
    /// After an error in the extended protocol, everything up to `Sync` is ignored.
    skipping: bool,
    statements: ByName<Rc<Prepared>>,
    portals: ByName<Portal>,
    cursors: HashMap<Box<[u8]>, Cursor>,
    block: Block,
    unconfirmed: Option<Unconfirmed>,
    /// Replies were taken back, and the client can no longer know which advisory locks it has.
    lost_locks: bool,
    /// Where in the buffer the rows and the tag of an implicit transaction's last statement begin,
    /// and where they end, once the statement has.
    uncommitted: Option<(Mark, Option<usize>)>,
    undo: Vec<(Box<[u8]>, Undo)>,
    last_commit: LastCommit,
    exchange: Exchange,
    /// The exchange has begun on something other than a reset of the session.
    has_worked: bool,
    /// No request has been taken since the last `ReadyForQuery`.
    is_ready: bool,
    /// A statement has been refused because the node is leaving.
    was_refused: bool,
    /// What the connection was last given.
    keepalive: Option<Keepalive>,
    /// It has held locks while it waited for its client, and has sent no long result since.
    is_awaited: bool,
    /// The settings that the client was last told of.
    reported: Option<Rc<Values>>,
    /// Room for encoding one row.
    scratch: Vec<u8>,
    env: Rc<Environment>,
    state: Rc<SessionState>,
}

impl Session {
    /// Converses until the client leaves or must be sent away. The caller then closes the
    /// connection.
    pub async fn serve(self, client: &mut dyn Client) {
        let mut conversation = Conversation::new(self.0.clone(), client);
        let stop = {
            let conversing = pin!(conversation.converse());
            match self.0.session.run(pin!(baton_host::contain(conversing))).await {
                Ok(Err(stop)) => stop,
                Err(bug) => Stop::Fatal(sql_error!(INTERNAL_ERROR, "internal error: {bug}")),
            }
        };
        conversation.end(stop).await;
    }
}

impl SessionState {
    /// Polls a client's or a guest's work.
    async fn run<T>(&self, work: std::pin::Pin<&mut impl Future<Output = T>>) -> T {
        self.stopwatch.time(std::pin::pin!(baton_query::taking_turns(work))).await
    }
}

/// Runs a wait for the client, who may never come back. If a question aborts the `running`
/// transaction meanwhile, that gives up its table locks.
async fn await_client<T>(running: Option<Transaction>, wait: impl Future<Output = T>) -> T {
    let unlocking = running.map(async |it| it.unlock_tables_once_aborted().await);
    match select(pin!(wait), pin!(OptionFuture::from(unlocking))).await {
        Either::Left((output, _)) => output,
        Either::Right((_, wait)) => wait.await,
    }
}

impl<'c> Conversation<'c> {
    fn new(env: Rc<Environment>, client: &'c mut dyn Client) -> Self {
        Self {
            client,
            requests: VecDeque::new(),
            prefetched: 0,
            skipping: false,
            statements: ByName::default(),
            portals: ByName::default(),
            cursors: HashMap::default(),
            block: Block::default(),
            unconfirmed: None,
            lost_locks: false,
            uncommitted: None,
            undo: Vec::new(),
            last_commit: LastCommit::Settled,
            exchange: Exchange::Fresh,
            has_worked: false,
            is_ready: true,
            was_refused: false,
            keepalive: None,
            is_awaited: false,
            reported: None,
            scratch: Vec::new(),
            state: env.session.clone(),
            env,
        }
    }

    async fn converse(&mut self) -> Outcome<std::convert::Infallible> {
        self.client.reply(Reply::BackendKey(self.state.handle.key));
        self.send_notices();
        self.ready().await?;
        loop {
            baton_query::end_long_turn().await;
            if let Err(stop) = self.wait_for_request().await {
                Box::pin(self.let_commit_sink_in()).await;
                return Err(stop);
            }
            if self.is_dismissed() {
                Box::pin(self.refuse_if_dismissed()).await?;
            }
            self.state.statement_time.set(wall_clock());
            if self.prefetched == 0 && !self.skipping {
                match self.send_or_fetch().await {
                    Err(Stop::Error(error)) => {
                        self.has_worked = true;
                        Box::pin(self.fail(error)).await?;
                    }
                    other => other?,
                }
            }
            self.prefetched = self.prefetched.saturating_sub(1);
            let request = self.requests.pop_front().expect("a request has arrived");
            self.is_ready = false;
            let ends_exchange = match request {
                Request::Sync => true,
                _ if self.skipping => continue,
                ref other => matches!(other, Request::Query(_) | Request::InvalidQuery(_)),
            };
            let mut outcome = self.handle(request).await;
            if ends_exchange && outcome.is_ok() {
                outcome = self.end_exchange().await;
            }
            match outcome {
                Err(Stop::Error(error)) => Box::pin(self.fail(error)).await?,
                other => other?,
            }
            if ends_exchange {
                self.ready().await?;
            } else if self.skipping {
                self.flush().await?;
            }
        }
    }

    async fn handle(&mut self, request: Request) -> Outcome {
        self.note_request(&request);
        match request {
            Request::Bind(bind) => self.bind(bind).await?,
            Request::DescribePortal(name) => self.describe_portal(&name)?,
            Request::Execute { portal, max_rows } => self.execute(&portal, max_rows).await?,
            Request::Sync => {}
            Request::Query(sql) => Box::pin(self.simple_query(check_utf8(&sql)?)).await?,
            Request::Parse { statement, sql, param_types } => {
                Box::pin(self.parse(&statement, check_utf8(&sql)?, &param_types)).await?;
            }
            Request::DescribeStatement(name) => self.describe_statement(&name)?,
            Request::CloseStatement(name) => {
                self.close_statement(&name);
                self.client.reply(Reply::CloseComplete);
            }
            Request::ClosePortal(name) => {
                // A failed commit closes any portal too, so this reply may be taken back with the rest.
                let (was_portal, end) =
                    (self.portals.remove(&name[..]).is_some(), self.client.buffered());
                self.close_cursor(&name);
                self.client.reply(Reply::CloseComplete);
                if let Some(replies) =
                    self.uncommitted.as_mut().filter(|it| was_portal && it.1 == Some(end))
                {
                    replies.1 = Some(self.client.buffered());
                }
            }
            Request::Flush => self.flush().await?,
            // What is left of a COPY that has failed.
            Request::CopyData(_) | Request::CopyDone | Request::CopyFail(_) => {}
            Request::Invalid(error) | Request::InvalidQuery(error) => return Err(error.into()),
        }
        // A statement's last replies wait for a `Sync` that may be next, and so for the commit's outcome.
        let awaits_commit =
            self.uncommitted.as_ref().is_some_and(|it| it.1 == Some(self.client.buffered()));
        match self.requests.front() {
            Some(Request::Sync) => Ok(()),
            None | Some(Request::ClosePortal(_)) if awaits_commit => Ok(()),
            None if self.client.buffered() < 2 * FLUSH_BYTES => Ok(()),
            _ => self.flush_if_full().await,
        }
    }

    /// Ends a simple query, or what a `Sync` ends.
    async fn end_exchange(&mut self) -> Outcome {
        if self.block.status == TransactionStatus::Idle {
            self.commit_or_retract().await?;
        }
        Ok(self.confirm().await?)
    }

    /// The last statement's replies have waited for a commit, which has not come.
    async fn begin_replies(&mut self) -> Outcome {
        self.flush_if_full().await?;
        self.uncommitted = None;
        self.uncommitted = Some((self.mark(), None));
        Ok(())
    }

    fn end_replies(&mut self) {
        let waits = self.block.status == TransactionStatus::Idle && self.block.has_run_statement();
        let begun = self.uncommitted.take().filter(|_| waits);
        self.uncommitted = begun.map(|(start, _)| (start, Some(self.client.buffered())));
    }

    /// Some drivers take a row or a tag for success, and miss the error of the commit behind it.
    async fn commit_or_retract(&mut self) -> Outcome {
        let committed = self.commit_implicit().await;
        let replies = self.uncommitted.take();
        if let Some((start, _)) =
            replies.filter(|it| committed.is_err() && it.1 == Some(self.client.buffered()))
        {
            self.take_back(start, true);
        }
        committed
    }

    async fn ready(&mut self) -> Outcome {
        (self.skipping, self.exchange, self.has_worked) = (false, Exchange::Fresh, false);
        if self.block.is_idle() {
            self.state.engine.waits.enter(&self.state.stopwatch, false);
        }
        self.last_commit = match self.last_commit {
            LastCommit::Unanswered => LastCommit::AnsweredAt(baton_host::now()),
            _ => LastCommit::Settled,
        };
        (self.is_ready, self.block.purpose) = (true, transaction::Purpose::Work);
        self.env.connection.forget_cancel();
        self.report_settings();
        self.client.reply(Reply::ReadyForQuery(self.shown_status()));
        {
            let mut activity = self.state.handle.activity.lock();
            activity.phase_started = wall_clock();
            activity.phase = match self.block.status {
                TransactionStatus::Idle => Phase::Idle,
                TransactionStatus::InTransaction => Phase::IdleInTransaction,
                TransactionStatus::Failed => Phase::IdleInFailedTransaction,
            };
            if activity.phase != Phase::IdleInTransaction {
                activity.transaction_started = None;
            }
        }
        self.uncommitted = None;
        self.flush().await
    }

    /// Rolls back what the error spoils, and reports it.
    async fn fail(&mut self, mut error: SqlError) -> Outcome {
        self.check_eviction(&error)?;
        self.check_signal()?;
        // An error is data too: that a key is taken, or that a table is missing.
        let confirmed = match self.abort_statement().await {
            Ok(()) => self.confirm().await,
            stopped => stopped.inspect_err(|_| self.retract()),
        };
        if let Err(unconfirmed) = confirmed {
            error = unconfirmed;
            self.fail_block();
        }
        self.check_eviction(&error)?;
        self.check_reset(&error)?;
        self.block.note_error(&error);
        if self.lost_locks {
            let fatal = terminated("a failure has left its advisory locks in doubt");
            return Err(Stop::Fatal(fatal.with_detail(error.message.clone())));
        }
        self.send_notices();
        self.client.reply(Reply::Error(&error));
        self.skipping = true;
        Ok(())
    }

    /// Sends the buffered replies. What follows them in the same statement is unconfirmed again.
    pub(crate) async fn flush(&mut self) -> Outcome {
        self.confirm().await?;
        match &mut self.uncommitted {
            // From now on, all that is in the buffer is the running statement's.
            Some((start, None)) => start.buffered = 0,
            _ => (self.uncommitted, self.undo) = (None, Vec::new()),
        }
        self.watch_client();
        let running = self.running_transaction();
        let (client, handle, life) =
            (&mut *self.client, &self.state.handle, &self.env.service.life);
        // A client that doesn't read must not keep a session that has been told to end.
        let flushing = poll_fn(|cx| match client.poll_flush(cx) {
            Poll::Pending => {
                handle.waker.register(cx.waker());
                if handle.has(Signal::Terminate) || life.is_ended() {
                    Poll::Ready(Err(Disconnected))
                } else {
                    Poll::Pending
                }
            }
            ready => ready,
        });
        Ok(await_client(running, flushing).await?)
    }

    fn running_transaction(&self) -> Option<Transaction> {
        self.block.has_run_statement().then(|| self.env.transaction())
    }

    /// A statement must not go on without the table locks that [`await_client`] has given up.
    fn check_not_aborted(&self) -> Outcome {
        Ok(self.running_transaction().map_or(Ok(()), |it| it.check_running()).or_sql()?)
    }

    /// Keepalives find a vanished client only once it has acknowledged every reply. So while others
    /// may wait for its locks, a reply that it doesn't take gets the same time, unless
    /// `tcp_user_timeout` gives another. A client with no such locks may read as slowly as it likes.
    fn watch_client(&mut self) {
        let mut wanted = self.state.settings.borrow().current.keepalive;
        // Only a long result can fill the client's window, so short ones save the system calls.
        self.is_awaited =
            self.may_block_others() || self.is_awaited && self.client.buffered() < FLUSH_BYTES;
        if self.is_awaited {
            wanted.user_timeout.get_or_insert(wanted.idle + wanted.interval * wanted.count);
        }
        if self.keepalive.replace(wanted) != Some(wanted) {
            self.client.set_keepalive(wanted);
        }
    }

    pub(crate) async fn flush_if_full(&mut self) -> Outcome {
        if self.client.buffered() >= FLUSH_BYTES {
            Box::pin(self.flush_midway()).await?;
        }
        Ok(())
    }

    /// Flushes while a statement may still have more to say.
    pub(crate) async fn flush_midway(&mut self) -> Outcome {
        self.flush().await?;
        self.expect_data();
        self.check_not_aborted()
    }

    /// Waits for the client, as long as the session may last.
    async fn wait_for_request(&mut self) -> Outcome {
        // A stored commit gets the rest of its answer, even if the session has been told to end.
        if self.last_commit == LastCommit::Unanswered
            && matches!(self.requests.front(), Some(Request::Sync))
        {
            return Ok(());
        }
        self.check_signal()?;
        if !self.requests.is_empty() {
            return Ok(());
        }
        self.forget_last_read();
        self.watch_transaction();
        let (limit, state, what) = {
            let settings = &self.state.settings.borrow().current;
            match self.block.status {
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
        let limit = limit.filter(|_| self.is_ready || self.may_block_others());
        let (mut timer, mut parting) = (limit.map(baton_host::sleep), None);
        let running = self.running_transaction();
        let arrival = poll_fn(|cx| {
            self.state.handle.waker.register(cx.waker());
            self.check_signal()?;
            if self.client.poll_receive(cx, &mut self.requests)?.is_ready() {
                return Poll::Ready(Ok(()));
            }
            let wait = || baton_host::sleep(PARTING_SILENCE);
            if self.is_dismissed() && parting.get_or_insert_with(wait).poll_unpin(cx).is_ready() {
                return Poll::Ready(Err(Stop::Fatal(leaving())));
            }
            match timer.as_mut().map(|timer| timer.poll_unpin(cx)) {
                Some(Poll::Ready(())) => {
                    let message = format!("terminating connection due to {what} timeout");
                    Poll::Ready(Err(Stop::Fatal(SqlError::new(state, message))))
                }
                _ => Poll::Pending,
            }
        });
        Cause::Client.during(await_client(running, arrival)).await?;
        // A cancel that came while the client had all its replies was too late for its target.
        if self.client.buffered() == 0 {
            self.env.connection.forget_cancel();
            self.check_signal()?;
        }
        if self.block.is_idle() {
            self.state.stopwatch.take();
            self.state.engine.worker().turnstile.pass().await;
        }
        Ok(())
    }

    /// The next request of a `COPY`, whose wait a cancel or the statement's timeout cuts short.
    pub(crate) async fn next_request(&mut self, env: &Environment) -> Outcome<Request> {
        self.prefetched = 0;
        if self.requests.is_empty() {
            let running = self.running_transaction();
            let receive = poll_fn(|cx| self.client.poll_receive(cx, &mut self.requests));
            env.connection.interruptible(await_client(running, receive)).await.or_sql()??;
            self.check_not_aborted()?;
        }
        Ok(self.requests.pop_front().expect("a request has arrived"))
    }
}
