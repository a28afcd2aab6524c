//! Replies that may yet be taken back, and with them whatever their requests did.
//!
//! Replies wait in the client's buffer. Those that show data are *unconfirmed* until a storage
//! round trip that began after their statement has succeeded (rules 17 and 18), and the buffer is
//! flushed only when none is. If that round trip fails they are taken back, and the client sees
//! an error where the first of them stood. It then believes that the later requests were skipped.
//! A rollback undoes most of what they did, and an [`Undo`] the rest.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use baton_catalog::OrSqlError;
use baton_transactions::{Connection, Error};
use baton_values::SqlError;

use super::Conversation;
use super::cursor::Cursor;
use super::portal::Prepared;
use crate::TransactionStatus;

/// How much longer a round trip or an undo is awaited after a cancel or the statement's timeout. While storage
/// is well, that lets the error stand in its own place, behind the replies that came before it.
const GRACE: Duration = Duration::from_millis(250);

/// A place in the replies, and how things stood there.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    pub buffered: usize,
    undo: usize,
    lock_changes: u64,
}

/// How things stood before the first reply that awaits its round trip.
pub(super) struct Unconfirmed {
    mark: Mark,
    status: TransactionStatus,
    /// Whether a statement has got its last reply since.
    has_completion: bool,
}

/// What a name stood for, among the things that outlast a rollback.
pub(super) enum Undo {
    Statement(Option<Rc<Prepared>>),
    Cursor(Box<Cursor>),
    CursorPosition(i64),
    /// A portal, or a cursor that is not held, has been read from and can't go back.
    Read,
}

impl Conversation<'_> {
    /// Notes that the replies from here on show data.
    pub(super) fn expect_data(&mut self) {
        if self.unconfirmed.is_none() {
            self.unconfirmed = Some(Unconfirmed {
                mark: self.mark(),
                status: self.block.status,
                has_completion: false,
            });
        }
    }

    /// Call this before the reply of the request that made the change.
    pub(super) fn note_undo(&mut self, name: &[u8], undo: Undo) {
        if self.unconfirmed.is_some() || self.uncommitted.is_some() {
            self.undo.push((name.into(), undo));
        }
    }

    pub(super) fn mark(&mut self) -> Mark {
        if self.unconfirmed.is_none() && self.uncommitted.is_none() {
            self.undo = Vec::new();
        }
        let (buffered, lock_changes) = (self.client.buffered(), self.state.lock_changes.get());
        Mark { buffered, undo: self.undo.len(), lock_changes }
    }

    pub(super) fn note_completion(&mut self) {
        if let Some(unconfirmed) = &mut self.unconfirmed {
            unconfirmed.has_completion = true;
        }
    }

    /// Makes the buffered replies fit to be sent, or takes them back.
    pub(super) async fn confirm(&mut self) -> Result<(), SqlError> {
        if self.unconfirmed.is_none() {
            return Ok(());
        }
        let confirmed = match baton_host::planted!("rule-17-reply-unconfirmed") {
            true => Ok(()),
            false => with_grace(&self.env.connection, self.env.connection.confirm())
                .await
                .flatten()
                .or_sql(),
        };
        match confirmed {
            Ok(()) => self.unconfirmed = None,
            Err(_) => {
                baton_host::rare!("sql: replies taken back");
                self.retract();
            }
        }
        confirmed
    }

    pub(super) fn retract(&mut self) {
        let Some(unconfirmed) = self.unconfirmed.take() else { return };
        self.state.notices.take();
        // A block stays even if its `BEGIN` is taken back, or what the client has already sent
        // behind the next `Sync` would commit without the rest.
        if unconfirmed.status != TransactionStatus::Idle {
            self.block.status = unconfirmed.status;
        }
        self.uncommitted = None;
        self.take_back(unconfirmed.mark, unconfirmed.has_completion);
    }

    /// Takes back the replies after the mark, and undoes what their requests did.
    pub(super) fn take_back(&mut self, mark: Mark, has_completion: bool) {
        self.client.retract(mark.buffered.min(self.client.buffered()));
        // Neither taking an advisory lock nor letting it go can be undone.
        if has_completion {
            self.lost_locks |= mark.lock_changes != self.state.lock_changes.get();
            self.portals.remove(&b""[..]);
        }
        for (name, undo) in self.undo.split_off(mark.undo.min(self.undo.len())).into_iter().rev() {
            match undo {
                Undo::Statement(Some(prepared)) => self.statements.insert(&name, prepared),
                Undo::Statement(None) => drop(self.statements.remove(&name)),
                Undo::Cursor(cursor) => drop(self.cursors.insert(name, *cursor)),
                Undo::Read => {
                    self.portals.remove(&name);
                    self.cursors.remove(&name);
                }
                Undo::CursorPosition(position) => {
                    self.cursors.entry(name).and_modify(|cursor| cursor.return_to(position));
                }
            }
        }
    }
}

/// That a statement was stopped shows no data, so the client can be told while storage is silent.
pub(super) async fn with_grace<T>(
    connection: &Connection,
    wait: impl Future<Output = T>,
) -> Result<T, Error> {
    let mut wait = pin!(wait);
    match connection.interruptible(wait.as_mut()).await {
        Err(stopped) => baton_host::timeout(GRACE, wait).await.or(Err(stopped)),
        done => done,
    }
}
