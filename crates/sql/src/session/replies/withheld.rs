//! Replies that may yet be taken back, and with them whatever their requests did.
//!
//! Replies wait in the client's buffer, and there are two reasons to take some back:
//!
//! - Those that show data are *unconfirmed* until a storage round trip that began after their
//!   statement has succeeded (rules 17 and 18), and the buffer is flushed only when none is.
//! - Those of an implicit transaction's last statement come before its commit. Some drivers take a
//!   row or a tag for success, and miss the error of the commit behind it.
//!
//! Either way the client sees an error where the first of them stood, and believes that the later
//! requests were skipped. A rollback undoes most of what they did, and the undo entries the rest.

use crate::TransactionStatus;

/// How far the session has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Position {
    /// The size of the buffered replies.
    pub buffered: usize,
    /// How often it has taken or released a session-level advisory lock.
    pub lock_changes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Mark {
    at: Position,
    undo: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Unconfirmed {
    /// Where the first reply that awaits its round trip begins.
    mark: Mark,
    status: TransactionStatus,
    /// Whether a statement has got its last reply since.
    has_completion: bool,
    shown: Shown,
}

/// The most that the unconfirmed replies are known to show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Shown {
    /// No statement has ended, so they may be of any kind.
    Unknown,
    BareTags,
    Data,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct LastStatement {
    mark: Mark,
    /// Where its replies end. `None` while it runs.
    end: Option<usize>,
}

/// `U` says how to undo one change that outlasts a rollback.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Withheld<U> {
    unconfirmed: Option<Unconfirmed>,
    last_statement: Option<LastStatement>,
    /// Since the earlier of the two marks, oldest first.
    undo: Vec<U>,
    /// Replies were taken back, and the client can no longer know which advisory locks it has.
    lost_locks: bool,
}

/// What the session must do to take replies back.
#[must_use]
pub(crate) struct Retraction<U> {
    /// How much of the buffer stays.
    pub keep: usize,
    /// In the order in which to apply them.
    pub undo: Vec<U>,
    /// A statement that had completed is among them, so its portal can't go on.
    pub has_completion: bool,
    /// The block in which the client will believe itself to be.
    pub block: Option<TransactionStatus>,
}

impl<U> Default for Withheld<U> {
    fn default() -> Self {
        Self { unconfirmed: None, last_statement: None, undo: Vec::new(), lost_locks: false }
    }
}

impl<U> Withheld<U> {
    fn may_take_back(&self) -> bool {
        self.unconfirmed.is_some() || self.last_statement.is_some()
    }

    fn mark(&mut self, at: Position) -> Mark {
        self.forget_undo_if_final();
        Mark { at, undo: self.undo.len() }
    }

    fn forget_undo_if_final(&mut self) {
        if !self.may_take_back() {
            self.undo = Vec::new();
        }
    }

    /// The replies from here on show data.
    pub fn expect_data(&mut self, at: Position, status: TransactionStatus) {
        if self.unconfirmed.is_none() {
            let mark = self.mark(at);
            let (has_completion, shown) = (false, Shown::Unknown);
            self.unconfirmed = Some(Unconfirmed { mark, status, has_completion, shown });
        }
    }

    /// Call this before the reply of the request that made the change.
    pub fn note_undo(&mut self, undo: impl FnOnce() -> U) {
        if self.may_take_back() {
            self.undo.push(undo());
        }
    }

    pub(super) fn note_completion(&mut self, shown: Shown) {
        if let Some(unconfirmed) = &mut self.unconfirmed {
            (unconfirmed.has_completion, unconfirmed.shown) = (true, unconfirmed.shown.max(shown));
        }
    }

    /// A reply describes a result's columns.
    pub fn note_description(&mut self) {
        if let Some(unconfirmed) = &mut self.unconfirmed {
            unconfirmed.shown = Shown::Data;
        }
    }

    /// Ask only at the end of an exchange without an error. At any other time, a statement may have
    /// said something and not completed.
    pub fn has_only_bare_tags(&self) -> bool {
        self.unconfirmed.as_ref().is_some_and(|it| it.shown == Shown::BareTags)
    }

    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed.is_none()
    }

    /// The round trip has succeeded.
    pub fn note_confirmed(&mut self) {
        self.unconfirmed = None;
    }

    /// The round trip has failed, or the session ends without one.
    pub fn take_back_unconfirmed(&mut self, now: Position) -> Option<Retraction<U>> {
        let Unconfirmed { mark, status, has_completion, .. } = self.unconfirmed.take()?;
        // A block stays even if its `BEGIN` is taken back, or what the client has already sent
        // behind the next `Sync` would commit without the rest.
        let block = Some(status).filter(|&status| status != TransactionStatus::Idle);
        Some(Retraction { block, ..self.take_back(mark, now, has_completion) })
    }

    pub fn begin_statement(&mut self, at: Position) {
        self.last_statement = None;
        self.last_statement = Some(LastStatement { mark: self.mark(at), end: None });
    }

    /// `is_implicit` says that the statement has left an implicit transaction to be committed.
    pub fn end_statement(&mut self, buffered: usize, is_implicit: bool) {
        match &mut self.last_statement {
            Some(last) if is_implicit => last.end = Some(buffered),
            last => *last = None,
        }
    }

    /// A failed commit closes any portal too, so the reply to a portal's `Close` may be taken back
    /// with the statement before it.
    pub fn note_portal_closed(&mut self, reply: std::ops::Range<usize>) {
        if self.awaits_commit(reply.start) {
            self.end_statement(reply.end, true);
        }
    }

    /// Whether the buffer ends with a statement's replies that should wait for a `Sync` that may be next.
    pub fn awaits_commit(&self, buffered: usize) -> bool {
        self.last_statement.as_ref().is_some_and(|last| last.end == Some(buffered))
    }

    /// The implicit transaction has failed to commit.
    pub fn take_back_last_statement(&mut self, now: Position) -> Option<Retraction<U>> {
        let last = self.last_statement.take().filter(|last| last.end == Some(now.buffered))?;
        Some(self.take_back(last.mark, now, true))
    }

    /// Its replies stand, whatever comes next.
    pub fn release_last_statement(&mut self) {
        self.last_statement = None;
    }

    fn take_back(&mut self, mark: Mark, now: Position, has_completion: bool) -> Retraction<U> {
        self.last_statement = None;
        // Neither taking an advisory lock nor letting it go can be undone.
        self.lost_locks |= has_completion && mark.at.lock_changes != now.lock_changes;
        if let Some(Unconfirmed { mark: later, .. }) = &mut self.unconfirmed {
            later.at.buffered = later.at.buffered.min(mark.at.buffered);
            later.undo = later.undo.min(mark.undo);
        }
        let undo = self.undo.drain(mark.undo..).rev().collect();
        Retraction { keep: mark.at.buffered, undo, has_completion, block: None }
    }

    /// The replies past this size are dropped, and their requests will be served anew.
    pub fn rewind(&mut self, buffered: usize) {
        self.last_statement = None;
        if let Some(Unconfirmed { mark, .. }) = &mut self.unconfirmed {
            mark.at.buffered = mark.at.buffered.min(buffered);
        }
    }

    /// The whole buffer is about to be sent.
    pub fn note_flush(&mut self) {
        assert!(self.is_confirmed(), "a reply would be sent before its round trip");
        match &mut self.last_statement {
            // From now on, all that is in the buffer is the running statement's.
            Some(LastStatement { mark, end: None }) => mark.at.buffered = 0,
            last => *last = None,
        }
        self.forget_undo_if_final();
    }

    pub(super) fn has_lost_locks(&self) -> bool {
        self.lost_locks
    }
}
