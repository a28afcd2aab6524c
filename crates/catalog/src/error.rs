//! Turns a transaction's errors into those that a client sees.

use baton_transactions::{Error, NeedsLocks};
use baton_values::{Result, SqlError, SqlState};

#[cold]
pub fn to_sql_error(error: Error) -> SqlError {
    let state = match error {
        Error::ConcurrentUpdate | Error::ReadsChanged | Error::TreeDropped => {
            return SqlError::conflict(error.to_string());
        }
        Error::SnapshotTooOld
        | Error::AbortedByQuestion
        | Error::Outage
        | Error::SettingUnconfirmed => SqlState::SERIALIZATION_FAILURE,
        Error::Evicted => SqlState::ADMIN_SHUTDOWN,
        Error::Ended => SqlState::NO_ACTIVE_SQL_TRANSACTION,
        Error::Deadlock => SqlState::DEADLOCK_DETECTED,
        Error::LockNotAvailable | Error::LockTimeout => SqlState::LOCK_NOT_AVAILABLE,
        Error::StatementTimeout | Error::Canceled => SqlState::QUERY_CANCELED,
        Error::KeyTooLong { .. }
        | Error::ValueTooLong { .. }
        | Error::TooManyAdvisoryLocks { .. }
        | Error::TooManyOwnVersions { .. } => SqlState::PROGRAM_LIMIT_EXCEEDED,
        Error::SequenceExhausted => SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
        Error::FutureXid(_) => SqlState::INVALID_PARAMETER_VALUE,
        Error::DiskFull => SqlState::DISK_FULL,
        Error::Format(_) => SqlState::FEATURE_NOT_SUPPORTED,
        Error::OutOfMemory | Error::NoRoomForLocks => SqlState::OUT_OF_MEMORY,
        Error::Damaged(_) => SqlState::DATA_CORRUPTED,
    };
    SqlError::new(state, error.to_string())
}

/// Lets `?` pass a transaction's error on: `statement.get(..).await.or_sql()?`.
pub trait OrSqlError<T> {
    fn or_sql(self) -> Result<T>;
}

impl<T> OrSqlError<T> for Result<T, Error> {
    #[inline]
    fn or_sql(self) -> Result<T> {
        self.map_err(to_sql_error)
    }
}

/// A session runs a tail again after any conflict.
impl<T> OrSqlError<T> for Result<T, NeedsLocks> {
    #[inline]
    fn or_sql(self) -> Result<T> {
        self.map_err(|NeedsLocks| to_sql_error(Error::ConcurrentUpdate))
    }
}

/// Carries either kind of error through `Statement::change`.
pub(crate) struct Failure(pub SqlError);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(to_sql_error(error))
    }
}

impl From<SqlError> for Failure {
    fn from(error: SqlError) -> Self {
        Self(error)
    }
}
