//! Blocks that are lost because a step failed which would not fail in PostgreSQL.
//!
//! Drivers swallow the failure of a clean-up or a savepoint, and go on as if it had worked. So the
//! block remembers the error, and gives it again to whatever would let the transaction go on.

use baton_values::{ErrorCause, SqlError};

/// What a driver sends a statement for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    #[default]
    Work,
    /// A `CLOSE`, a `RELEASE` or the like.
    CleanUp,
    Savepoint,
}

#[derive(Default)]
pub(super) struct Loss {
    /// Why the block is lost. Its `COMMIT` fails with this too.
    pub error: Option<SqlError>,
    /// The client has been told that a clean-up failed. It may go on to take back a wider part, as
    /// if it had been asked to, so that fails as well.
    pub has_failed_clean_up: bool,
    /// The transaction was lost with another node.
    pub is_with_node: bool,
    /// The savepoint whose rollback was stopped, and may be asked for again.
    pub stopped_at: Option<usize>,
}

impl Loss {
    /// The client is told that this error has failed its block.
    pub fn note_error(&mut self, purpose: Purpose, error: &SqlError) {
        let is_refusal = error.cause() == ErrorCause::Refusal;
        match purpose {
            Purpose::CleanUp if is_refusal || error.is_trouble_of_cluster() => {
                self.has_failed_clean_up = true;
            }
            // A driver may answer that with a rollback to an older savepoint of the same name.
            Purpose::Savepoint if is_refusal => {}
            _ => return,
        }
        self.error.get_or_insert_with(|| error.clone());
    }
}
