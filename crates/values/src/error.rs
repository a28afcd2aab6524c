//! The error that a client sees: a SQLSTATE and the fields of an `ErrorResponse`.

use std::fmt;
use std::ops::{Deref, DerefMut};

use crate::SqlState;

pub type Result<T, E = SqlError> = std::result::Result<T, E>;

/// Makes a [`SqlError`] from the name of a [`SqlState`] constant and a format string.
#[macro_export]
macro_rules! sql_error {
    ($state:ident, $($message:tt)+) => {
        $crate::SqlError::new($crate::SqlState::$state, format!($($message)+))
    };
}

/// One pointer wide, so that a `Result` costs little. Derefs to its [`ErrorFields`].
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SqlError(Box<ErrorFields>);

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ErrorFields {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// Where in the client's text it arose, counting characters from 1.
    pub position: Option<usize>,
    /// What was being done, such as the line and column of a COPY.
    pub context: Option<String>,
    pub schema: Option<String>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub constraint: Option<String>,
    pub datatype: Option<String>,
    /// The function of PostgreSQL's that would raise the error, where drivers go by that.
    pub routine: Option<String>,
    /// A user has chosen it, so its state says nothing about this node.
    is_raised: bool,
    /// Another transaction has caused it. Other nodes only pass an error on, and are not told.
    #[serde(skip)]
    is_conflict: bool,
    /// It is a [refusal](ErrorCause::Refusal) of something that PostgreSQL refuses too.
    #[serde(skip)]
    is_shared_limit: bool,
}

/// What lies behind an error. A session goes by this and never by the SQLSTATE, which a user may choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCause {
    /// The statement, its data or its user.
    Statement,
    Unsupported,
    /// A stated limit, or a lack of memory.
    Refusal,
    /// The transaction could not be serialized with another, and may be tried again.
    Conflict,
    /// Any other `40001`: an outage, a lost node or a question has aborted the transaction.
    Fault,
    /// The node's life has ended.
    Eviction,
    /// Any other timeout, intervention, shortage or failed I/O, or a lock that was not granted.
    Trouble,
}

macro_rules! setters {
    ($($method:ident => $field:ident),+) => {$(
        #[must_use]
        pub fn $method(mut self, text: impl Into<String>) -> Self {
            self.0.$field = Some(text.into());
            self
        }
    )+};
}

impl From<baton_model::NotFinalized> for SqlError {
    fn from(refusal: baton_model::NotFinalized) -> Self {
        Self::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, refusal.to_string())
    }
}

impl SqlError {
    #[cold]
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self(Box::new(ErrorFields {
            state,
            message: message.into(),
            detail: None,
            hint: None,
            position: None,
            context: None,
            schema: None,
            table: None,
            column: None,
            constraint: None,
            datatype: None,
            routine: None,
            is_raised: false,
            is_conflict: false,
            is_shared_limit: false,
        }))
    }

    /// An error that a user has asked for.
    pub fn raised(state: SqlState, message: impl Into<String>) -> Self {
        let mut error = Self::new(state, message);
        error.is_raised = true;
        error
    }

    /// A `40001` that another transaction has caused.
    pub fn conflict(message: impl Into<String>) -> Self {
        let mut error = Self::new(SqlState::SERIALIZATION_FAILURE, message);
        error.is_conflict = true;
        error
    }

    /// A `54000` for input that PostgreSQL refuses too.
    pub fn shared_limit(message: impl Into<String>) -> Self {
        let mut error = Self::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
        error.is_shared_limit = true;
        error
    }

    /// Whether it is for a feature or a capacity that Baton lacks, and that PostgreSQL might have.
    pub fn is_shortcoming(&self) -> bool {
        matches!(self.cause(), ErrorCause::Unsupported | ErrorCause::Refusal)
            && !self.is_shared_limit
    }

    pub fn is_raised(&self) -> bool {
        self.is_raised
    }

    pub fn cause(&self) -> ErrorCause {
        match self.state {
            _ if self.is_raised => ErrorCause::Statement,
            SqlState::FEATURE_NOT_SUPPORTED => ErrorCause::Unsupported,
            SqlState::PROGRAM_LIMIT_EXCEEDED | SqlState::OUT_OF_MEMORY => ErrorCause::Refusal,
            SqlState::SERIALIZATION_FAILURE if self.is_conflict => ErrorCause::Conflict,
            SqlState::SERIALIZATION_FAILURE => ErrorCause::Fault,
            SqlState::LOCK_NOT_AVAILABLE => ErrorCause::Trouble,
            SqlState::ADMIN_SHUTDOWN => ErrorCause::Eviction,
            state if state.is_trouble_of_cluster() => ErrorCause::Trouble,
            _ => ErrorCause::Statement,
        }
    }

    /// Whether it really [tells of trouble in the cluster](SqlState::is_trouble_of_cluster).
    pub fn is_trouble_of_cluster(&self) -> bool {
        !self.is_raised && self.state.is_trouble_of_cluster()
    }

    /// About how many bytes it takes.
    pub fn memory_size(&self) -> usize {
        let ErrorFields {
            detail, hint, context, schema, table, column, constraint, datatype, ..
        } = &**self;
        let texts = [detail, hint, context, schema, table, column, constraint, datatype];
        size_of::<ErrorFields>()
            + texts.into_iter().flatten().chain([&self.message]).map(String::len).sum::<usize>()
    }

    /// `0A000`, with the message "`feature` is not supported".
    pub fn unsupported(feature: impl fmt::Display) -> Self {
        sql_error!(FEATURE_NOT_SUPPORTED, "{feature} is not supported")
    }

    setters!(
        with_detail => detail,
        with_hint => hint,
        with_context => context,
        with_schema => schema,
        with_table => table,
        with_column => column,
        with_constraint => constraint,
        with_datatype => datatype,
        with_routine => routine
    );
}

impl Deref for SqlError {
    type Target = ErrorFields;

    fn deref(&self) -> &ErrorFields {
        &self.0
    }
}

impl DerefMut for SqlError {
    fn deref_mut(&mut self) -> &mut ErrorFields {
        &mut self.0
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.state, self.message)
    }
}

impl std::error::Error for SqlError {}

pub(crate) fn invalid_input(ty: impl fmt::Display, text: &str) -> SqlError {
    sql_error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type {ty}: \"{text}\"")
}

pub(crate) fn division_by_zero() -> SqlError {
    sql_error!(DIVISION_BY_ZERO, "division by zero")
}

pub(crate) fn out_of_range(ty: impl fmt::Display) -> SqlError {
    sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "{ty} out of range")
}

/// [`out_of_range`] for dates, times and intervals, which has another SQLSTATE.
pub(crate) fn time_out_of_range(what: &str) -> SqlError {
    sql_error!(DATETIME_FIELD_OVERFLOW, "{what} out of range")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_error_that_a_user_raises_passes_for_one_of_the_node() {
        for code in ["57P01", "40001", "0A000", "54000", "53200", "55P03", "57014"] {
            let state = SqlState::from_code(code).unwrap();
            assert_ne!(SqlError::new(state, "").cause(), ErrorCause::Statement, "{code}");
            let raised = SqlError::raised(state, "");
            assert_eq!(
                (raised.cause(), raised.is_trouble_of_cluster()),
                (ErrorCause::Statement, false)
            );
        }
    }

    #[test]
    fn a_state_is_any_five_digits_or_capitals() {
        assert_eq!(SqlState::from_code("PAY01").unwrap().code(), "PAY01");
        for bad in ["pay01", "PAY0", "PAY012", "PAYé"] {
            assert_eq!(SqlState::from_code(bad), None);
        }
    }
}
