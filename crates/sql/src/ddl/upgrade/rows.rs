//! Brings generated columns and checks into line with what their expressions mean now. A dump
//! holds neither's outcome, so loading it would otherwise give other values, or fail.

use baton_query::Purpose;
use baton_values::{Result, SqlState, Volatility, sql_error};

use super::Pauses;
use crate::ddl::Draft;

impl Draft<'_> {
    /// The rows stay as they are if a constraint refuses the new values, or a row refers to an old one.
    pub(super) async fn mend_generated(
        &mut self,
        has_room: bool,
        pauses: &mut Pauses,
    ) -> Result<()> {
        let regenerate = async |draft: &mut Self| {
            let (env, table) = (draft.env, draft.snapshot());
            // Nothing looks for the children of a parent whose triggers are disabled.
            let may_update = |column| match has_room {
                true if table.is_key_column(column) && !table.disabled_as_parent.is_empty() => {
                    Err(sql_error!(DEPENDENT_OBJECTS_STILL_EXIST, "a foreign key may refer to it"))
                }
                true => Ok(()),
                false => Err(sql_error!(DISK_FULL, "the disk has no room to update it")),
            };
            // Deferred checks would wait in memory, one for each row.
            env.deferred.set(&**env, None, false).await?;
            baton_query::regenerate(&**env, &table, env.statement(), may_update).await
        };
        let outcome = self.persist(pauses, regenerate).await?;
        let table = &self.table.name;
        match outcome {
            Ok(0) => {}
            Ok(rows) => {
                tracing::warn!(
                    table,
                    rows,
                    "generated values were out of date, and were computed anew"
                )
            }
            Err(error) if error.state == SqlState::DISK_FULL && has_room => return Err(error),
            Err(error) => tracing::warn!(
                table,
                cause = error.message,
                "a generated column may differ from its expression: remove the cause, and update \
                 those rows with SET column = DEFAULT"
            ),
        }
        Ok(())
    }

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
