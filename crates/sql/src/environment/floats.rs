//! What a session must know while its cluster leaves the C library. See `ddl::upgrade::commits`.

use std::cell::Cell;

use baton_values::Floats;

use super::Environment;

#[derive(Default)]
pub(crate) struct FloatWatch {
    /// Whether the transaction has a result that the C library would not have given.
    pub has_changed: Cell<bool>,
    /// The time of the last statement that began a transaction under the C library.
    began_earlier: Cell<Option<i64>>,
}

impl Environment {
    /// Call it as a transaction begins.
    pub(super) fn watch_floats(&self) {
        self.float_watch.has_changed.set(false);
        if self.service.floats() == Floats::CLibrary {
            self.float_watch.began_earlier.set(Some(self.local.statement_time.get()));
        }
    }

    /// Whether the level has been raised during the transaction, or during a command of several.
    pub fn has_outlasted_c_library(&self) -> bool {
        let start = self.local.transaction_time.get().min(self.local.statement_time.get());
        self.float_watch.began_earlier.get() >= Some(start)
            && self.service.floats() != Floats::CLibrary
    }
}
