//! What rows that spill need of their session.

use baton_catalog::OrSqlError;
use baton_spill::{MemoryPool, Owner};
use baton_values::SqlError;
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use super::Environment;

impl Owner for Environment {
    fn memory(&self) -> &MemoryPool {
        &self.local.engine.memory
    }

    fn interruption(&self) -> LocalBoxFuture<'_, SqlError> {
        let forever = self.connection.interruptible(std::future::pending::<()>());
        forever.map(|ended| ended.or_sql().expect_err("only an error ends it")).boxed_local()
    }
}
