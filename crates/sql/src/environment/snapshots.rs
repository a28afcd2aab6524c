//! Exported snapshots, with which sessions on any nodes read the database as of one moment.

use baton_catalog::OrSqlError;
use baton_model::Timestamp;
use baton_transactions::Isolation;
use baton_values::{Result, SqlError, SqlState, sql_error};
use serde::{Deserialize, Serialize};

use super::Environment;
use crate::engine::Which;
use crate::settings::Modes;

/// For one transaction.
const MAX_EXPORTED: usize = 1000;

/// A snapshot that its transaction holds for others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Exported {
    at: Timestamp,
    modes: Modes,
}

/// The exporter's connection, the snapshot's timestamp, and its number within the transaction.
fn read_name(name: &str) -> Option<[u64; 3]> {
    let parts = name.splitn(3, '-').map(|part| u64::from_str_radix(part, 16).ok());
    parts.collect::<Option<Vec<_>>>()?.try_into().ok()
}

impl Environment {
    /// `pg_export_snapshot()`.
    pub(super) async fn export_snapshot(&self) -> Result<String> {
        if self.savepoints.get() > 0 {
            let message = "cannot export a snapshot from a subtransaction";
            return Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}"));
        } else if self.exported.borrow().len() == MAX_EXPORTED {
            let message = format!("a transaction may export at most {MAX_EXPORTED} snapshots");
            return Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        }
        self.export_snapshot_of(self.statement()).await
    }

    /// Lets others import a statement's snapshot, until the session's next end of a transaction.
    pub async fn export_snapshot_of(
        &self,
        holder: baton_transactions::Statement,
    ) -> Result<String> {
        let at = holder.snapshot().await.or_sql()?;
        self.exported.borrow_mut().push(holder);
        let exported = &mut self.local.handle.activity.lock().exported;
        exported.push(Exported { at, modes: self.session.modes() });
        Ok(format!(
            "{:08X}-{:08X}-{:X}",
            self.connection.handle().connection(),
            at.0,
            exported.len()
        ))
    }

    pub(super) fn withdraw_snapshots(&self) {
        if !self.exported.take().is_empty() {
            self.local.handle.activity.lock().exported.clear();
        }
    }

    /// `SET TRANSACTION SNAPSHOT`. If it fails, so does the whole transaction, which has no savepoint.
    pub async fn import_snapshot(&self, name: &str) -> Result<()> {
        let (modes, refuse) = (self.session.modes(), |why: &str| {
            Err(SqlError::raised(SqlState::FEATURE_NOT_SUPPORTED, why))
        });
        if self.queried.get()
            || self.savepoints.get() > 0
            || self.transaction().xid_if_assigned().is_some()
        {
            let message = "SET TRANSACTION SNAPSHOT must be called before any query";
            return Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{message}"));
        } else if modes.isolation == Isolation::ReadCommitted {
            return refuse(
                "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ",
            );
        } else if !name.chars().all(|it| matches!(it, '0'..='9' | 'A'..='F' | '-')) {
            return Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "invalid snapshot identifier: \"{name}\""
            ));
        }
        let (database, exported) = self.find_exported(name).await?;
        let is_serializable = modes.isolation == Isolation::Serializable;
        if is_serializable && exported.modes.isolation != Isolation::Serializable {
            return refuse(
                "a serializable transaction cannot import a snapshot from a non-serializable transaction",
            );
        } else if is_serializable && exported.modes.read_only && !modes.read_only {
            return refuse(
                "a non-read-only serializable transaction cannot import a snapshot from a read-only transaction",
            );
        } else if database != self.access.database() {
            return refuse("cannot import a snapshot from a different database");
        }
        self.queried.set(true);
        self.transaction().import_snapshot(exported.at).await.or_sql()?;
        // Its row versions are safe only if the exporter has held it until now.
        self.find_exported(name).await.map(drop)
    }

    /// With the OID of its database.
    async fn find_exported(&self, name: &str) -> Result<(baton_values::Oid, Exported)> {
        let missing = || sql_error!(UNDEFINED_OBJECT, "snapshot \"{name}\" does not exist");
        let [connection, at, number] = read_name(name).ok_or_else(missing)?;
        let exporter =
            self.sessions(Which::Connection(connection)).await?.pop().ok_or_else(missing)?;
        let exported = exporter.exported.get((number as usize).wrapping_sub(1));
        Ok((exporter.database, *exported.filter(|it| it.at.0 == at).ok_or_else(missing)?))
    }
}
