//! Turns a transaction's errors into those that a client sees.

use baton_transactions::Error;
use baton_values::{Result, SqlError, SqlState};

#[cold]
pub fn to_sql_error(error: Error) -> SqlError {
    SqlError::new(SqlState::from_code(error.sqlstate()), error.to_string())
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
