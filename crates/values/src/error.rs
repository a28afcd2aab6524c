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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SqlError(Box<ErrorFields>);

#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// The function of PostgreSQL's that would raise the error, where drivers go by that.
    pub routine: Option<String>,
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
            routine: None,
        }))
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
