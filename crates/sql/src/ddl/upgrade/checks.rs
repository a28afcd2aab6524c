//! Tests old rows against the checks whose meaning may have changed. A dump would otherwise fail to load.

use baton_query::Purpose;
use baton_values::{Result, Volatility};

use super::Pauses;
use crate::ddl::Draft;

impl Draft<'_> {
    /// The rows that fail it stay, since only their owner can mend them.
    pub(super) async fn test_check(&mut self, at: usize, pauses: &mut Pauses) -> Result<()> {
        let test = async |draft: &mut Self| {
            let check = &draft.table.checks[at..=at];
            // It may have effects, and has never said anything about old rows.
            match draft.bind(&check[0].expression, Purpose::Check, None).await?.volatility() {
                Volatility::Volatile => Ok(()),
                _ => draft.verify_rows(check).await,
            }
        };
        let Err(error) = self.persist(pauses, test).await? else { return Ok(()) };
        self.table.checks[at].validated = false;
        tracing::warn!(
            table = self.table.name,
            constraint = self.table.checks[at].name,
            cause = error.message,
            "old rows may fail a check, which is now NOT VALID: remove the cause and run \
             VALIDATE CONSTRAINT"
        );
        self.save().await
    }
}
