//! Whether a session has temporary objects, and what it must do without while it has.

use std::cell::Cell;

use baton_catalog::OrSqlError;
use baton_model::heap::Cached;
use baton_transactions::TableLock;
use baton_values::Result;
use parking_lot::MutexGuard;

use super::Environment;
use crate::runner::PlanCache;

#[derive(Default)]
pub(crate) struct Temporaries {
    /// Whether the session can outlast its node.
    pub is_resumable: Cell<bool>,
    have_committed: Cell<bool>,
    /// Whether it will have any, once that is known for the commit that is under way.
    prepared: Cell<Option<bool>>,
    /// Its plans hold for no other session, and would only push theirs out.
    plans: Cached<PlanCache>,
}

impl Temporaries {
    /// As of the last commit, or of one that is under way.
    pub fn exist(&self) -> bool {
        self.prepared.get().unwrap_or(self.have_committed.get())
    }

    pub fn prepare(&self, will_exist: bool) {
        self.prepared.set(Some(will_exist));
    }

    pub fn note_commit(&self) {
        self.have_committed.set(self.exist());
    }
}

impl Environment {
    pub fn plans(&self) -> MutexGuard<'_, PlanCache> {
        if self.access.may_see_temporary() {
            &self.temporaries.plans
        } else {
            self.database.plans()
        }
        .lock()
    }

    /// Whether a commit has to call [`crate::ddl::temporary::prepare_commit`].
    pub fn has_touched_temporaries(&self) -> bool {
        self.access.may_see_temporary() && self.transaction().xid_if_assigned().is_some()
    }

    pub(super) fn settle_temporaries(&self) {
        self.temporaries.prepared.take();
        if self.access.may_see_temporary() && !self.temporaries.exist() {
            self.access.see_temporary_of(None);
            self.temporaries.plans.empty();
        }
    }

    /// For a resumed session that had temporary objects. Says whether they are still there.
    pub async fn claim_temporaries(&self) -> Result<bool> {
        self.access.see_temporary_of(Some(self.local.handle.activity.lock().origin));
        self.temporaries.have_committed.set(true);
        self.begin();
        scopeguard::defer!(self.end());
        self.access.refresh().await?;
        if let Some(own) = &self.access.directory().temporary {
            self.access.lock_object(own.schema, TableLock::AccessShare).await?;
            self.access.see_temporary_of(Some(own.session));
            self.access.refresh().await?;
        }
        self.connection.confirm().await.or_sql()?;
        Ok(self.access.directory().temporary.is_some())
    }
}
