//! Tells a proxy where its session stands, and makes each commit one that another node can answer for.

use std::future::poll_fn;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_catalog::OrSqlError;
use baton_continuity::{Blob, FromNode, Mobility, Note, Seat};
use baton_host::{Instant, planted, rare};
use baton_model::Level;
use baton_model::waits::Cause;
use baton_transactions::{Promises, ReceiptKey, Xid};
use baton_values::{Oid, Result, Text};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use super::affinity::Affinity;
use super::changes::{Change, Noted};
use super::mark::{Mark, Stage, Standing, Work};
use super::reminders::LastNote;
use super::resume::Ticket;
use crate::engine::Signal;
use crate::environment::Environment;
use crate::runner::{Outcome, Runner, Stop};
use crate::session::Link;
use crate::session::parting::check_signal;
use crate::settings::Settings;
use crate::{CancelKey, Disconnected, Proxy, Reply, TransactionStatus, Word};

/// A commit with more to say keeps nothing, and its client is reset if the reply is lost.
const MAX_RECEIPT_BYTES: usize = 40 << 10;
/// An ID's outcome block was in the cache when the ID was issued, and is still there so much later.
const FRESH_ID: Duration = Duration::from_secs(1);

pub(crate) struct Notes {
    pub promises: Promises,
    pub(super) ticket: Ticket,
    /// That of the last note, and the position that it answered.
    pub(super) mark: Mark,
    answered: u64,
    promised: Promised,
    pub(super) noted: Noted,
    pub last: Rc<LastNote>,
    pub carried: Carried,
    pub affinity: Affinity,
    /// What the next commit will be answered with, if that is known before it.
    pub sequel: Option<Sequel>,
    /// The last statement began a block, which had run nothing before.
    pub has_only_begun: bool,
    /// As of the last note.
    pub(super) is_tied_amid_upgrade: bool,
    /// Those that the session may forget, if the commit that it has last signed succeeds.
    dropped_sequences: Option<Vec<Oid>>,
    /// How many it was left with when it last did so.
    kept_sequences: usize,
    buffer: Vec<u8>,
}

/// The last promise, in a note or since.
#[derive(Clone, Copy)]
struct Promised {
    promise: u64,
    xid: Xid,
    /// When this ID was first promised, and whether any promise of it has been echoed.
    since: Instant,
    is_echoed: bool,
}

/// What a resumed session has brought along, and has yet to act on.
#[derive(Default)]
pub(crate) struct Carried {
    /// Those of a commit whose note was lost.
    pub(super) changes: Vec<Change>,
    /// The transaction that the client believes it still has.
    pub(in crate::session) untold_loss: Option<Work>,
    pub is_cancelled: bool,
    /// The requests before this position may have run on a lost node.
    pub tried: u64,
    /// The next exchange is a rerun, and has not been searched for the statement that took its time.
    pub(super) has_time_to_charge: bool,
    pub idle_time: Duration,
}

/// How a request goes on once its commit has succeeded.
pub(crate) struct Sequel {
    pub tag: Option<Text>,
    pub stage: Stage,
    /// It begins another block.
    pub chains: bool,
}

/// The replies and the note that would follow a commit. A [`heading`] comes before it.
#[derive(Serialize, Deserialize)]
pub(super) struct Receipt<'a> {
    pub answered: u64,
    pub changes: Vec<Change>,
    pub standing: Standing,
    #[serde(borrow)]
    pub replies: Blob<'a>,
}

/// Says whose a receipt is, and which note it follows. That of an errand has a digest of the `shapes`
/// of its statements, and then the home's reply.
pub(super) fn heading(connection: u64, mark: &Mark, shapes: Option<u64>) -> Vec<u8> {
    let mut heading = Vec::with_capacity(256);
    baton_wire::encode(&(mark.serial, connection, shapes), &mut heading);
    heading
}

/// The sequences that the session has drawn from, and that its open transaction no longer finds.
async fn dropped_sequences(env: &Environment) -> Result<Vec<Oid>> {
    let (drawn, mut dropped) = (env.session.drawn.borrow().sequences(), Vec::new());
    for sequence in drawn {
        env.connection.pace().await.or_sql()?;
        dropped.extend(env.access.peek_at(sequence).await?.is_none().then_some(sequence));
    }
    Ok(dropped)
}

impl Notes {
    /// `ticket` is given the place of the session's receipts.
    pub(super) fn new(env: &Environment, ticket: impl FnOnce(u32) -> Ticket) -> Self {
        let promises = Promises::new(&env.connection);
        let (xid, since) = (Xid(0), baton_host::now());
        Self {
            ticket: ticket(promises.place()),
            promises,
            mark: Mark { serial: 0, promise: 0, xid, standing: Standing::default() },
            answered: 0,
            promised: Promised { promise: 0, xid, since, is_echoed: false },
            noted: Noted::default(),
            last: Rc::default(),
            carried: Carried::default(),
            affinity: Affinity::default(),
            sequel: None,
            has_only_begun: false,
            is_tied_amid_upgrade: false,
            dropped_sequences: None,
            kept_sequences: 0,
            buffer: Vec::new(),
        }
    }

    /// As of the last note.
    pub fn is_free(&self) -> bool {
        self.mark.standing.is_free()
    }

    pub fn is_tied(&self) -> bool {
        self.mark.standing.is_tied
    }

    pub(super) fn is_id_echoed(&self) -> bool {
        self.promised.is_echoed
    }

    /// The promised ID is used up.
    pub fn note_commit(&mut self, env: &Environment) {
        self.promised.is_echoed = false;
        if let Some(dropped) = self.dropped_sequences.take() {
            self.kept_sequences = env.session.drawn.borrow_mut().forget(&dropped);
        }
    }

    fn promise(&mut self, promise: u64, xid: Xid) {
        if xid != self.promised.xid {
            self.promised = Promised { promise, xid, since: baton_host::now(), is_echoed: false };
        }
        self.promised.promise = promise;
        self.last.forget();
    }
}

impl Link<'_> {
    pub(in crate::session) fn notes(&mut self) -> &mut Notes {
        self.notes.as_mut().expect("the session is behind a proxy")
    }

    pub(in crate::session) fn proxy(&mut self) -> &mut dyn Proxy {
        self.client.proxy().expect("the session is behind a proxy")
    }

    pub(super) fn poll_word(
        &mut self,
        cx: &mut Context<'_>,
        promise: u64,
    ) -> Poll<Result<Word, Disconnected>> {
        self.runner.env.connection.note_arrival();
        let proxy = self.client.proxy().expect("the session is behind a proxy");
        proxy.poll_word(cx, promise, &mut self.requests)
    }

    /// Whether no request has been taken since the last note.
    pub(in crate::session) fn is_at_note(&mut self) -> bool {
        self.requests.taken() == self.notes().answered
    }

    /// Whether the proxy will give the next node all the requests that have yet to be taken.
    pub(in crate::session) fn is_rest_kept(&mut self) -> bool {
        self.requests.taken() >= self.proxy().unkept()
    }

    /// Whether the next request may have run on a lost node.
    pub(in crate::session) fn is_rerun_next(&mut self) -> bool {
        self.notes.is_some() && self.requests.taken() < self.notes().carried.tried
    }

    /// Forgets what a resumption had carried for an exchange that is now over.
    pub(in crate::session) fn leave_exchange(&mut self) {
        let is_rerun = self.is_rerun_next();
        self.runner.env.local.rerun.set(is_rerun.then(Default::default));
        if let Some(notes) = &mut self.notes {
            self.runner.env.connection.set_lost_run(None);
            // A cancel that did not stop a commit was for what the lost node ran next.
            notes.carried.is_cancelled &= is_rerun && self.replies.is_behind_commit();
        }
    }

    fn work(&mut self, stage: Stage) -> Work {
        let Runner { env, block } = self.runner;
        let untold = self.notes().carried.untold_loss;
        let is_under_way = stage.is_within_request()
            || block.portals.has_live_portals()
            || block.is_open() && env.queried.get();
        let lost = |has_failed| Work::Block { has_failed, modes: block.modes_after_rollback() };
        match block.status() {
            TransactionStatus::Idle if let Some(work) = untold => work,
            TransactionStatus::Idle if is_under_way || block.has_run_statement() => {
                if block.has_effects() { Work::Implicit } else { Work::Reading }
            }
            TransactionStatus::Idle => Work::Nothing,
            TransactionStatus::InTransaction if self.notes().has_only_begun && !is_under_way => {
                Work::Begun(env.session.modes())
            }
            TransactionStatus::InTransaction => lost(false),
            TransactionStatus::Failed if block.is_open() || block.lost().is_some() => {
                lost(untold.is_none())
            }
            TransactionStatus::Failed => Work::Failed(block.modes_after_rollback()),
        }
    }

    /// Where the session would stand on another node, with the lasting part of these `settings`.
    fn standing(&mut self, stage: Stage, work: Work, settings: &Settings) -> Standing {
        let Runner { env, block } = self.runner;
        let level = env.service.life.view().level;
        let is_tied = env.connection.holds_advisory_locks()
            || block.portals.has_lasting_cursors(false)
            || block.has_failed_clean_up()
            || env.local.handle.has(Signal::Terminate)
            || !self.notes().noted.is_complete()
            || env.session.statements.would_change_meaning(level, &settings.lasting)
            || level < Level::FOURTH && settings.needs_voucher(&env.access.directory())
            // A cursor is out of sight while it is read.
            || stage.is_within_request() && self.notes().is_tied();
        let is_reported =
            self.reported.as_ref().is_some_and(|it| Rc::ptr_eq(it, &settings.lasting));
        Standing {
            stage,
            work,
            has_committed: self.replies.owes_answer(),
            has_shown_id: env.connection.has_shown_next_xid(),
            is_tied,
            has_unreported_settings: !is_reported,
            home: self.notes().affinity.home(),
            idle_time: self.notes().carried.idle_time,
        }
        .at(level)
    }

    /// Ends the buffered replies, which are confirmed, with their note.
    pub(in crate::session) fn append_note(&mut self) {
        let Runner { env, block } = self.runner;
        let (settings, notes) = (block.settings_at_start(), self.notes());
        let mut changes = std::mem::take(&mut notes.carried.changes);
        changes.extend(notes.noted.changes(env, &settings));
        changes.extend(env.take_shown_time().map(Change::of_time));
        notes.noted.record(&mut changes, env, settings.clone());

        let stage = match self.serving {
            Some(stage) => stage,
            None if self.replies.is_ready() => Stage::Ready,
            None if self.replies.is_skipping() => Stage::Skipping,
            None => Stage::Open,
        };
        let work = self.work(stage);
        let (standing, answered) = (self.standing(stage, work, &settings), self.requests.taken());
        let notes = self.notes.as_mut().expect("the session is behind a proxy");
        let xid = notes.promises.promise(block.is_open().then(|| env.transaction()).as_ref());
        // The pieces of a long result would each be answered with an echo. The first is, since a
        // receipt is of use only to a proxy that has the note before it.
        let repeats = stage.is_within_request()
            && notes.answered == answered
            && (notes.promised.promise, notes.promised.xid) == (notes.mark.promise, xid);
        let promise = notes.mark.promise.wrapping_add(if repeats { 0 } else { 2 });
        notes.promise(promise, xid);
        notes.mark = Mark { serial: notes.mark.serial.wrapping_add(1), promise, xid, standing };
        notes.answered = answered;
        notes.is_tied_amid_upgrade =
            standing.is_tied && env.service.life.view().level < Level::FOURTH;

        notes.buffer.clear();
        baton_wire::encode(&notes.mark, &mut notes.buffer);
        let (ticket, life) = (notes.ticket.take_unsent(), env.service.life.id());
        if let Some(ticket) = &ticket {
            // A receipt is of use only to a proxy that has the note before it, and so this ticket.
            notes.promises.encrypt_with(ReceiptKey::of_ticket(ticket));
        }
        let CancelKey { pid, secret } = env.local.handle.key;
        let is_busy = stage != Stage::Ready;
        let noted = &env.local.handle.noted[..if is_busy { 1 } else { 2 }];
        noted.iter().for_each(|it| it.store(answered, Ordering::Relaxed));
        let note = Note {
            answered,
            is_busy,
            promise,
            mobility: if is_busy || !standing.is_free() {
                Mobility::Pinned
            } else {
                standing.home.map_or(Mobility::Free, Mobility::Near)
            },
            is_tied: standing.is_tied,
            mark: Blob(&notes.buffer),
            changes: changes.iter().map(Change::entry).collect(),
            seat: ticket.as_deref().map(|it| Seat { life, pid, secret, ticket: Blob(it) }),
        };
        notes.last.set(&note, notes.noted.subscription.as_ref());
        self.client.proxy().expect("the session is behind a proxy").append(&FromNode::Note(note));
    }

    /// Waits for the echo of the last promise. A proxy reads no faster than its client, so it has as
    /// long as that has for a reply. The session then lets go of its locks, and may be resumed.
    pub(super) async fn await_echo(&mut self) -> Outcome {
        let (env, promise, mut timer) = (&self.runner.env, self.notes().promised.promise, None);
        let echo = poll_fn(|cx| {
            if planted!("proxy-commit-before-its-echo")
                || self.proxy().poll_echo(cx, promise)?.is_ready()
            {
                return Poll::Ready(Ok(()));
            }
            env.local.handle.waker.register(cx.waker());
            check_signal(env)?;
            let timer = timer.get_or_insert_with(|| {
                self.patience(self.runner.block.may_block_others()).map(baton_host::sleep)
            });
            timer
                .as_mut()
                .map_or(Poll::Pending, |it| it.poll_unpin(cx).map(|()| Err(Stop::Evicted)))
        });
        Cause::Client.during(echo).await?;
        self.notes().promised.is_echoed = true;
        Ok(())
    }

    /// Waits until the promised ID may commit.
    async fn clear_for_commit(&mut self) -> Outcome {
        self.notes().dropped_sequences = None;
        self.await_echo().await?;
        let Notes { promises, promised, .. } = self.notes();
        if promised.since.elapsed() > FRESH_ID {
            Box::pin(promises.fetch_outcome_block(promised.xid)).await.or_sql()?;
        }
        Ok(())
    }

    /// For an errand that is sent [at a note](Self::is_at_note). Returns the heading for its receipt.
    pub(in crate::session) async fn prepare_errand(&mut self, shapes: u64) -> Outcome<Vec<u8>> {
        // A run that has departed may have spent the promised ID.
        let notes = self.notes();
        let xid = notes.promises.promise(None);
        if xid != notes.promised.xid && !planted!("departure-keeps-its-spent-promise") {
            rare!("proxy: an ID is promised anew for an errand");
            notes.promise(xid.0, xid);
            self.proxy().interject(&FromNode::Promise(xid.0));
        }
        self.clear_for_commit().await?;
        let connection = self.runner.env.connection.handle().connection();
        Ok(heading(connection, &self.notes().mark, Some(shapes)))
    }

    /// Lets the last commit of a statement that stands alone keep its tag.
    pub(in crate::session) async fn foresee_tag(&mut self, tag: &str) -> Outcome {
        // A receipt must follow a note, and needs a commit even if the earlier steps have done all the work.
        if self.notes().promises.has_committed() {
            self.runner.env.transaction().xid().or_sql()?;
            self.flush_midway().await?;
        }
        let stage = if self.serving == Some(Stage::InQuery) { Stage::Ending } else { Stage::Open };
        self.notes().sequel = Some(Sequel { tag: Some(tag.into()), stage, chains: false });
        Ok(())
    }

    /// Has the open transaction's ID echoed, and writes its receipt.
    pub(in crate::session) async fn sign_commit(&mut self) -> Outcome {
        let (transaction, notes) = (self.runner.env.transaction(), self.notes());
        let (xid, mut sequel) = (transaction.xid().or_sql()?, notes.sequel.take());
        if xid != notes.promised.xid {
            let several = notes.mark.promise_of_several();
            let promise = if notes.promised.promise == several || notes.promises.has_committed() {
                rare!("proxy: two commits between notes");
                sequel = None;
                several
            } else {
                rare!("proxy: an ID is promised between notes");
                xid.0
            };
            notes.promises.promise(Some(&transaction));
            notes.promise(promise, xid);
            self.proxy().interject(&FromNode::Promise(promise));
        }
        self.clear_for_commit().await?;
        if self.runner.env.session.drawn.borrow().is_crowded(self.notes().kept_sequences) {
            self.notes().dropped_sequences =
                Some(Box::pin(dropped_sequences(&self.runner.env)).await?);
        }
        if let Some(receipt) = sequel.and_then(|sequel| self.receipt(sequel)) {
            self.notes().promises.keep_reply(&transaction, &receipt).await.or_sql()?;
        }
        Ok(())
    }

    /// `None` if it would be too long.
    fn receipt(&mut self, Sequel { tag, stage, chains }: Sequel) -> Option<Vec<u8>> {
        let Runner { env, block } = self.runner;
        let before = Some(self.buffered()).filter(|&size| size < MAX_RECEIPT_BYTES)?;
        let mut replies = Vec::with_capacity(before + 32);
        for (severity, notice) in &*env.local.notices.borrow() {
            self.reply(Reply::Notice { severity, notice });
        }
        tag.inspect(|tag| self.reply(Reply::CommandComplete(tag)));
        self.proxy().copy_replies(&mut replies);
        self.client.retract(before);

        let settings = env.session.settings.borrow();
        let changes = self.notes().noted.changes(env, &settings);
        let work = if chains { Work::Begun(settings.modes) } else { Work::Nothing };
        let mut standing =
            Standing { has_committed: true, ..self.standing(stage, work, &settings) };
        standing.is_tied |= block.portals.has_lasting_cursors(true);
        let mut receipt =
            Receipt { replies: Blob(&replies), standing, changes, answered: self.requests.taken() };
        // The reply matters more than the session's state.
        let mut room = MAX_RECEIPT_BYTES.checked_sub(replies.len())?;
        receipt.changes.sort_by_key(Change::size);
        let fitting = receipt.changes.iter_mut().map_while(|it| it.fit_into(&mut room)).count();
        receipt.standing.is_tied |=
            fitting < receipt.changes.len() || receipt.changes.iter().any(Change::is_missing);
        receipt.changes.truncate(fitting);
        let mut encoded = heading(env.connection.handle().connection(), &self.notes().mark, None);
        baton_wire::encode(&receipt, &mut encoded);
        Some(encoded)
    }
}
