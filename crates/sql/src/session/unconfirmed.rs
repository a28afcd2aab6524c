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
use crate::environment::Environment;

/// How much longer a round trip is awaited after a cancel or the statement's timeout. While storage
/// is well, that lets the error stand in its own place, behind the replies that came before it.
const GRACE: Duration = Duration::from_millis(250);

/// How things stood before the first reply that awaits its round trip.
pub(super) struct Unconfirmed {
    connection: Connection,
    buffered: usize,
    status: TransactionStatus,
    held_advisory_locks: bool,
    /// Whether a statement has got its last reply since.
    has_completion: bool,
    undo: Vec<(Box<[u8]>, Undo)>,
}

/// What a name stood for, among the things that outlast a rollback.
pub(super) enum Undo {
    Statement(Option<Rc<Prepared>>),
    Cursor(Box<Cursor>),
    CursorPosition(i64),
}

impl Conversation<'_> {
    /// Notes that the replies from here on show data.
    pub(super) fn expect_data(&mut self, env: &Environment) {
        if self.unconfirmed.is_none() {
            self.unconfirmed = Some(Unconfirmed {
                connection: env.connection.clone(),
                buffered: self.client.buffered(),
                status: self.block.status,
                held_advisory_locks: env.connection.holds_advisory_locks(),
                has_completion: false,
                undo: Vec::new(),
            });
        }
    }

    /// Call this before the reply of the request that made the change.
    pub(super) fn note_undo(&mut self, name: &[u8], undo: Undo) {
        if let Some(unconfirmed) = &mut self.unconfirmed {
            unconfirmed.undo.push((name.into(), undo));
        }
    }

    pub(super) fn note_completion(&mut self) {
        if let Some(unconfirmed) = &mut self.unconfirmed {
            unconfirmed.has_completion = true;
        }
    }

    pub(super) fn is_unconfirmed_by_dead_life(&self) -> bool {
        let is_dead = |it: &Unconfirmed| matches!(it.connection.check(), Err(Error::Evicted));
        self.unconfirmed.as_ref().is_some_and(is_dead)
    }

    /// Makes the buffered replies fit to be sent, or takes them back.
    pub(super) async fn confirm(&mut self) -> Result<(), SqlError> {
        let Some(unconfirmed) = &self.unconfirmed else { return Ok(()) };
        let confirmed = match baton_host::planted!("rule-17-reply-unconfirmed") {
            true => Ok(()),
            false => round_trip(&unconfirmed.connection).await.or_sql(),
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
        let is_dead = self.is_unconfirmed_by_dead_life();
        let Some(unconfirmed) = self.unconfirmed.take() else { return };
        self.client.retract(unconfirmed.buffered);
        self.state.notices.take();
        self.block.status = unconfirmed.status;
        // Neither taking an advisory lock nor letting it go can be undone, nor reading from a portal.
        if is_dead || unconfirmed.has_completion {
            self.lost_locks |=
                unconfirmed.held_advisory_locks || unconfirmed.connection.holds_advisory_locks();
            self.portals.clear();
            self.cursors.retain(|_, cursor| cursor.is_held());
        }
        for (name, undo) in unconfirmed.undo.into_iter().rev() {
            match undo {
                Undo::Statement(Some(prepared)) => self.statements.insert(&name, prepared),
                Undo::Statement(None) => drop(self.statements.remove(&name)),
                Undo::Cursor(cursor) => drop(self.cursors.insert(name, *cursor)),
                Undo::CursorPosition(position) => {
                    self.cursors.entry(name).and_modify(|cursor| cursor.return_to(position));
                }
            }
        }
    }
}

/// That a statement was stopped shows no data, so the client can be told while storage is silent.
async fn round_trip(connection: &Connection) -> Result<(), Error> {
    let mut confirming = pin!(connection.confirm());
    match connection.interruptible(confirming.as_mut()).await {
        Ok(confirmed) => confirmed,
        Err(stopped) => baton_host::timeout(GRACE, confirming).await.unwrap_or(Err(stopped)),
    }
}
