//! A session's end of its client's connection: the requests that have arrived, and the replies that
//! wait to be sent. It does the I/O for [`Replies`], and takes the results of the client's statements.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_catalog::OrSqlError;
use baton_host::Keepalive;
use baton_query::Column;
use baton_syntax::Copy;
use baton_transactions::Transaction;
use baton_values::{Result, SqlError, Value};
use bytes::Bytes;
use futures::future::{Either, OptionFuture, select};

use super::output::{FLUSH_BYTES, RowEncoder, Sink, describe_columns, encode_huge_row};
use super::proxied::{Notes, Sequel, Stage};
use super::replies::{Position, Replies, Retraction};
use crate::engine::Signal;
use crate::runner::{Caller, Commit, Outcome, Plan, Progress, Purpose, Ran, Runner, Stop, Undo};
use crate::settings::{KNOWN, Values};
use crate::{
    Client, Disconnected, Format, Reply, Request, Requests, TransactionStatus, copy, huge,
};

type NamedUndo = (Box<[u8]>, Undo);

pub(crate) struct Link<'c> {
    pub(super) runner: &'c Runner,
    pub(super) client: &'c mut dyn Client,
    pub(super) requests: Requests,
    /// Where the replies begin to a `Bind` that has left the check of its plan to the `Execute` behind it.
    pub(super) unchecked_bind: Option<usize>,
    /// Where that portal's description begins, and the shape of the plan that it was taken from.
    pub(super) unchecked_description: Option<(usize, u64)>,
    pub(super) replies: Replies<NamedUndo>,
    /// The last statement's notices that are still in the buffer.
    buffered_notices: Vec<(&'static str, SqlError)>,
    /// Where the running statement's rows go.
    pub(super) sink: Sink,
    encoder: RowEncoder,
    /// What the connection was last given.
    keepalive: Option<Keepalive>,
    /// It has held locks while it waited for its client, and has sent no long result since.
    is_awaited: bool,
    /// The settings that the client was last told of.
    pub(super) reported: Option<Rc<Values>>,
    /// Only a session behind a proxy has them.
    pub(super) notes: Option<Box<Notes>>,
    /// How far the request that was taken last has got, unless it has had all its replies.
    pub(super) serving: Option<Stage>,
}

/// Runs a wait for the client, who may never come back. If a question aborts the running
/// transaction meanwhile, that gives up its table locks.
pub(super) async fn await_client<T>(runner: &Runner, wait: impl Future<Output = T>) -> T {
    let unlocking = running(runner).map(async |it| it.unlock_tables_once_aborted().await);
    match select(pin!(wait), pin!(OptionFuture::from(unlocking))).await {
        Either::Left((output, _)) => output,
        Either::Right((_, wait)) => wait.await,
    }
}

fn running(runner: &Runner) -> Option<Transaction> {
    runner.block.has_run_statement().then(|| runner.env.transaction())
}

impl<'c> Link<'c> {
    pub(super) fn new(
        runner: &'c Runner,
        client: &'c mut dyn Client,
        notes: Option<Box<Notes>>,
    ) -> Self {
        Self {
            runner,
            client,
            requests: Requests::default(),
            unchecked_bind: None,
            unchecked_description: None,
            replies: Replies::new(),
            buffered_notices: Vec::new(),
            sink: Sink::simple(),
            encoder: RowEncoder::default(),
            keepalive: None,
            is_awaited: false,
            reported: None,
            notes,
            serving: None,
        }
    }

    pub fn reply(&mut self, reply: Reply<'_>) {
        self.client.reply(reply);
    }

    pub fn reply_from(&mut self, owner: &Bytes, reply: Reply<'_>) {
        self.client.reply_from(owner, reply);
    }

    pub(super) fn buffered(&self) -> usize {
        self.client.buffered()
    }

    fn position(&self) -> Position {
        let lock_changes = self.runner.env.local.lock_changes.get();
        Position { buffered: self.buffered(), lock_changes }
    }

    pub(super) fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Disconnected>> {
        self.runner.env.connection.note_arrival();
        self.client.poll_receive(cx, &mut self.requests)
    }

    /// The last statement's replies have waited for a commit, which has not come.
    pub(super) async fn begin_statement(&mut self) -> Outcome {
        self.flush_if_full().await?;
        let at = self.position();
        self.replies.withheld.begin_statement(at);
        self.buffered_notices.clear();
        Ok(())
    }

    pub(super) fn end_statement(&mut self) {
        let block = &self.runner.block;
        let is_implicit = block.status() == TransactionStatus::Idle && block.has_run_statement();
        self.replies.withheld.end_statement(self.client.buffered(), is_implicit);
    }

    /// Sends a statement's last reply, and says what is left of it.
    pub(super) fn complete(&mut self, ran: Ran) -> Progress {
        let left = match ran {
            Ran::Bare(tag) => {
                self.send_notices();
                self.replies.note_bare_tag();
                self.reply(Reply::CommandComplete(&tag));
                return Progress::Finished;
            }
            Ran::Completed(tag) if self.sink.overflow.is_empty() => {
                self.complete_with(Reply::CommandComplete(&tag));
                return Progress::Finished;
            }
            Ran::Completed(tag) => {
                Progress::Overflowed(std::mem::take(&mut self.sink.overflow), tag.into())
            }
            Ran::Suspended(execution, plan) => Progress::Suspended(execution, plan),
        };
        self.complete_with(Reply::PortalSuspended);
        left
    }

    pub(super) fn complete_with(&mut self, last: Reply<'_>) {
        self.send_notices();
        self.replies.note_completion();
        self.reply(last);
    }

    /// Answers a `Describe`.
    pub(super) fn describe(&mut self, columns: Option<&[Column]>, formats: &[Format]) {
        if columns.is_some() {
            self.replies.withheld.note_description();
        }
        describe_columns(self.client, columns, formats);
    }

    /// Confirms the replies of an exchange that has ended without an error.
    pub(super) async fn confirm_exchange(&mut self) -> Result<()> {
        if !self.replies.withheld.has_only_bare_tags() {
            return self.confirm().await;
        }
        let confirmed = self.runner.confirm_bare_tags().await;
        self.keep_or_take_back(confirmed)
    }

    fn keep_or_take_back(&mut self, confirmed: Result<()>) -> Result<()> {
        match confirmed {
            Ok(()) => self.replies.withheld.note_confirmed(),
            Err(_) => {
                baton_host::rare!("sql: replies taken back");
                self.take_back_unconfirmed();
                // The error takes the place of those replies, so a clean-up behind them has not begun.
                self.replies.note_purpose(Purpose::Work, false);
            }
        }
        confirmed
    }

    /// Commits an implicit transaction. If that fails, its last statement's replies are taken back,
    /// and its notices wait for the error.
    pub(super) async fn commit_implicit(&mut self) -> Outcome {
        let committed = self.runner.block.commit(self).await;
        let now = self.position();
        if committed.is_err()
            && let Some(retraction) = self.replies.withheld.take_back_last_statement(now)
        {
            if matches!(&committed, Err(Stop::Error(error)) if !error.is_trouble_of_cluster()) {
                let notices = &mut self.runner.env.local.notices.borrow_mut();
                notices.splice(..0, self.buffered_notices.drain(..));
            }
            self.retract(retraction);
        }
        committed
    }

    /// Drivers prepare an outdated statement anew only if its error comes in answer to its `Bind`.
    pub(super) fn take_back_unchecked_bind(&mut self) {
        if let Some(start) = self.unchecked_bind.take() {
            self.replies.withheld.rewind(start);
            self.client.retract(start);
        }
    }

    pub(super) fn take_back_unconfirmed(&mut self) {
        let now = self.position();
        if let Some(retraction) = self.replies.withheld.take_back_unconfirmed(now) {
            self.runner.env.local.notices.take();
            self.retract(retraction);
        }
    }

    fn retract(&mut self, retraction: Retraction<NamedUndo>) {
        let Retraction { keep, undo, has_completion, block } = retraction;
        self.client.retract(keep);
        if let Some(status) = block {
            self.runner.block.set_status(status);
        }
        if has_completion {
            self.runner.block.portals.remove_portal(b"");
        }
        undo.into_iter().for_each(|(name, undo)| self.runner.undo(name, undo));
    }

    /// Sends the buffered replies.
    pub(super) async fn flush(&mut self) -> Outcome {
        self.runner.env.connection.stay();
        if self.runner.block.is_open() {
            self.runner.env.transaction().leave_tail().or_sql()?;
        }
        self.confirm().await?;
        self.replies.withheld.note_flush();
        self.buffered_notices.clear();
        self.watch_client();
        if self.notes.is_some() {
            self.append_note();
        }
        if self.replies.is_ready() && self.has_next_exchange() && self.client.flush_soon() {
            return Ok(());
        }
        let (client, env) = (&mut *self.client, &self.runner.env);
        // A client that doesn't read must not keep a session that has been told to end.
        let flushing = poll_fn(|cx| match client.poll_flush(cx) {
            Poll::Pending => {
                env.local.handle.waker.register(cx.waker());
                if env.local.handle.has(Signal::Release) || env.service.life.is_ended() {
                    Poll::Ready(Err(Disconnected))
                } else {
                    Poll::Pending
                }
            }
            ready => ready,
        });
        Ok(await_client(self.runner, flushing).await?)
    }

    /// Between two requests. A statement's last replies wait for a `Sync` that may be next, and so for the
    /// commit's outcome.
    pub(super) fn is_flush_due(&self) -> bool {
        let buffered = self.buffered();
        buffered >= FLUSH_BYTES
            && match self.requests.front() {
                Some(Request::Sync) => false,
                None | Some(Request::ClosePortal(_))
                    if self.replies.withheld.awaits_commit(buffered) =>
                {
                    false
                }
                None => buffered >= 2 * FLUSH_BYTES,
                _ => true,
            }
    }

    /// Whether all of another exchange has arrived.
    fn has_next_exchange(&self) -> bool {
        self.requests.iter().any(|request| matches!(request, Request::Sync))
    }

    /// Flushes while a statement may still have more to say, which is unconfirmed again.
    pub async fn flush_midway(&mut self) -> Outcome {
        self.flush().await?;
        self.expect_data();
        self.check_not_aborted()
    }

    /// A statement must not go on without the table locks that [`await_client`] has given up.
    pub(super) fn check_not_aborted(&self) -> Outcome {
        Ok(running(self.runner).map_or(Ok(()), |it| it.check_running()).or_sql()?)
    }

    /// Keepalives find a vanished client only once it has acknowledged every reply. So while others
    /// may wait for its locks, a reply that it doesn't take gets the same time, unless
    /// `tcp_user_timeout` gives another. A client with no such locks may read as slowly as it likes.
    fn watch_client(&mut self) {
        let mut wanted = self.runner.env.session.settings.borrow().current.keepalive;
        // Only a long result can fill the client's window, so short ones save the system calls.
        self.is_awaited = self.runner.block.may_block_others()
            || self.is_awaited && self.buffered() < FLUSH_BYTES;
        if self.is_awaited {
            wanted.user_timeout = self.patience(true);
        }
        if self.keepalive.replace(wanted) != Some(wanted) {
            self.client.set_keepalive(wanted);
        }
    }

    /// How long the client has to take a reply, depending on whether others may wait for its locks.
    pub(super) fn patience(&self, is_awaited: bool) -> Option<Duration> {
        let Keepalive { idle, interval, count, user_timeout } =
            self.runner.env.session.settings.borrow().current.keepalive;
        user_timeout.or_else(|| is_awaited.then(|| idle + interval * count))
    }

    pub(super) fn send_notices(&mut self) {
        for (severity, notice) in self.runner.env.local.notices.borrow_mut().drain(..) {
            self.client.reply(Reply::Notice { severity, notice: &notice });
            self.buffered_notices.push((severity, notice));
        }
    }

    /// For a resumed session, whose client may know its settings already.
    pub(super) fn adopt_settings(&mut self, is_known: bool) {
        let size = self.buffered();
        self.report_settings();
        self.client.retract(size);
        self.reported.take_if(|_| !is_known);
    }

    /// Says how the request goes on if it commits next.
    pub(super) fn foresee(&mut self, sequel: impl FnOnce() -> Option<Sequel>) {
        if let Some(notes) = &mut self.notes {
            notes.sequel = sequel();
        }
    }

    /// Tells the client of the reported settings that have changed.
    pub(super) fn report_settings(&mut self) {
        let env = &self.runner.env;
        let current = &env.session.settings.borrow().current;
        if self.reported.as_ref().is_some_and(|reported| Rc::ptr_eq(reported, current)) {
            return;
        }
        let before = self.reported.replace(current.clone());
        let application = current.get("application_name").unwrap_or_default();
        if env.local.handle.activity.lock().application != application
            || before.as_ref().is_some_and(|it| it.get("application_name") != Some(application))
        {
            application.clone_into(&mut env.local.handle.activity.lock().application);
            env.service.peers.rewrite_entry(&env.local.handle);
        }
        for name in KNOWN.iter().filter(|known| known.reported).map(|known| known.name) {
            if let Some(value) = current.get(name)
                && before.as_ref().is_none_or(|before| before.get(name) != Some(value))
            {
                self.client.reply(Reply::ParameterStatus { name, value });
            }
        }
    }
}

impl Caller for Link<'_> {
    fn expect_data(&mut self) {
        let at = self.position();
        self.replies.withheld.expect_data(at, self.runner.block.status());
    }

    /// Makes the buffered replies fit to be sent, or takes them back.
    async fn confirm(&mut self) -> Result<()> {
        if self.replies.withheld.is_confirmed() {
            return Ok(());
        }
        let confirmed = self.runner.confirm().await;
        self.keep_or_take_back(confirmed)
    }

    fn admit_plan(&mut self, plan: &Plan) -> Result<()> {
        if let (Some(_), Some((start, shape))) =
            (self.unchecked_bind.take(), self.unchecked_description.take())
            && shape != plan.shape
        {
            // Only its columns' origins can differ, so it has the same length.
            self.client.retract(start);
            describe_columns(self.client, plan.prepared.columns(), &self.sink.formats);
        }
        Ok(())
    }

    fn note_undo(&mut self, name: &[u8], undo: Undo) {
        self.replies.withheld.note_undo(|| (name.into(), undo));
    }

    async fn prepare_last_commit(&mut self, tag: &str) -> Outcome {
        if self.notes.is_some() { Box::pin(self.foresee_tag(tag)).await } else { Ok(()) }
    }

    async fn prepare_commit(&mut self) -> Outcome {
        if self.notes.is_some() { Box::pin(self.sign_commit()).await } else { Ok(()) }
    }

    fn note_commit(&mut self, commit: Commit) {
        match (&mut self.notes, commit) {
            (Some(notes), Commit::Stored) => notes.note_commit(&self.runner.env),
            // Only another node can find out.
            (Some(_), Commit::Unknown) => self.runner.env.local.handle.send(Signal::Release),
            _ => {}
        }
        self.replies.note_commit(commit);
    }

    fn rows_wanted(&self) -> Option<u64> {
        self.sink.room.filter(|_| self.sink.may_suspend)
    }

    fn take_all_rows(&mut self) {
        self.sink.may_suspend = false;
    }

    fn begin_rows(&mut self, columns: &[Column], format: Option<Format>) {
        if self.sink.describes {
            self.sink.formats.extend(format);
            describe_columns(self.client, Some(columns), &self.sink.formats);
        }
    }

    async fn send_row(&mut self, columns: &[Column], row: &[Value]) -> Result<()> {
        let (env, is_huge) = (&self.runner.env, huge::is_huge(row)?);
        self.send_notices();
        if is_huge {
            let encoded = Box::pin(encode_huge_row(env, columns, row, &self.sink.formats)).await?;
            return self.sink.put_huge(self.client, &encoded);
        }
        let encoded = self.encoder.encode(env, columns, row, &self.sink.formats)?;
        self.sink.put(self.client, &encoded)
    }

    async fn flush_if_full(&mut self) -> Outcome {
        if self.buffered() >= FLUSH_BYTES && self.unchecked_bind.is_none() {
            Box::pin(self.flush_midway()).await?;
        }
        Ok(())
    }

    async fn copy(&mut self, copy: &Copy) -> Outcome<u64> {
        let env = &self.runner.env;
        copy::run(self, env, copy).await
    }
}
